//! Controller 2 has two replicas running and no leader, since one of them has restarted and must
//! hear from the third before it votes.

use std::time::Duration;

use hopwire_model::ControllerId;
use hopwire_protocol::{Answer, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Death, Notice, Sign, World};

use crate::stage::*;

const LEADERLESS: ControllerId = ControllerId(2);

/// Returns one of its cells.
fn stage_without_majority(link_delay: Duration) -> (World, String) {
    let mut world = stage_planned(Plan { link_delay, ..Plan::ordinary(1, 3) });
    let [.., cell] = open_cells(&mut world);
    let [restarted, _, dead] = world.replicas(LEADERLESS);
    world.crash(dead, Death::Killed, FOR_GOOD);
    world.crash(restarted, Death::Killed, ms(1));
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
