//! Controller 2 has two replicas running and no leader, since both have restarted, and neither
//! can claim a term without the vote of the third.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::ControllerId;
use hopwire_node::Request;
use hopwire_protocol::{Answer, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Death, FOUNDER, Notice, Sign, World};

use crate::stage::*;

const LEADERLESS: ControllerId = ControllerId(2);

/// Returns one of its cells.
fn stage_without_majority(link_delay: Duration) -> (World, String) {
    let mut world = stage_planned(Plan { link_delay, ..Plan::ordinary(1, 3) });
    let [.., cell] = open_cells(&mut world);
    let [first, second, dead] = world.replicas(LEADERLESS);
    world.crash(dead, Death::Killed, FOR_GOOD);
    [first, second].into_iter().for_each(|node| world.crash(node, Death::Killed, ms(1)));
    world.run_for(ms(3_000));
    (world, cell)
}

#[test]
fn a_program_that_no_replica_will_run_is_not_sent_round_them_again_and_again() {
    for link_delay in [ms(0), ms(30)] {
        let (mut world, cell) = stage_without_majority(link_delay);
        world.ambush = Some((Sign::Hop, u32::MAX));
        let asked_at = world.now();
        let answer = world.ask(GATEWAY, append(&[&cell], "in vain"));
        let hops = u32::MAX - world.ambush.unwrap().1;
        assert!(matches!(answer, Answer::Failed(Failure::Unreachable(LEADERLESS))), "{answer:?}");
        assert!(hops <= 20, "it was sent {hops} times over links of {link_delay:?}");
        assert!(world.now() - asked_at < ms(1_700));
    }
}

#[test]
fn a_program_that_found_no_leader_still_commits_if_there_is_one_before_its_gateway_gives_up() {
    let (mut world, cell) = stage_without_majority(ms(30));
    world.request(GATEWAY, append(&[&cell], "patient"));
    world.run_for(ms(500));
    world.heal();
    let notices = world.run_for(ms(2_000));
    assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
}

/// After each deployment, launches wait a moment for the witnesses. Some requests give up just then.
#[test]
fn requests_that_wait_for_it_in_vain_do_not_blame_the_directory_for_a_deployment() {
    let mut world = stage();
    let [.., cell] = open_cells(&mut world);
    cut_off(&mut world, LEADERLESS.0);
    let (gateways, mut notices) = (world.others(&world.replicas(LEADERLESS)), Vec::new());
    for number in 0..1_000 {
        if number % 50 == 0 {
            // A custom section makes it another version.
            let module = [probe::MODULE, &[0, 3, 1, b'v', (number / 50) as u8]].concat();
            let deploy = hopwire_sim::deployment_of(module);
            world.request(GATEWAY, Request::Command(deploy, FOUNDER));
        }
        world.request(gateways[number % gateways.len()], append(&[&cell], &number.to_string()));
        notices.extend(world.run_for(ms(5)));
    }
    notices.extend(world.run_for(ms(5_000)));
    assert_eq!(notices.len(), 1_020);
    notices.retain(|notice| match notice {
        Notice::Answered(_, Answer::Failed(failure)) => {
            *failure != Failure::Unreachable(LEADERLESS)
        }
        other => !matches!(other, Notice::Answered(_, Answer::Directory(Ok(())))),
    });
    assert!(notices.is_empty(), "{notices:?}");
}

/// It wakes without the time, which the directory gives it as soon as it asks.
#[test]
fn a_gateway_that_was_paused_does_not_blame_the_directory() {
    for paused_after in [10, 100, 700] {
        let mut world = stage();
        let [healthy, _, lost] = open_cells(&mut world);
        cut_off(&mut world, LEADERLESS.0);
        let gateway = world.replicas(ControllerId(1))[1];
        let [_, in_vain] = [&healthy, &lost].map(|cell| {
            let mut request = append(&[cell], "patient");
            let Request::Send { timeout, .. } = &mut request else { unreachable!() };
            *timeout = ms(30_000);
            world.request(gateway, request).unwrap()
        });
        let mut notices = world.run_for(ms(paused_after));
        world.pause(gateway, ms(10_000));
        notices.extend(world.run_for(ms(14_000)));
        let is_right = |notice: &Notice| match notice {
            Notice::Answered(ticket, Answer::Failed(failure)) => {
                (*ticket, failure) == (in_vain, &Failure::Unreachable(LEADERLESS))
            }
            other => matches!(other, Notice::Answered(_, answer) if is_committed(answer)),
        };
        assert!(notices.len() == 2 && notices.iter().all(is_right), "{paused_after}: {notices:?}");
    }
}
