//! Two of the directory's three replicas are away.

use hopwire_consensus::{Role, Tuning};
use hopwire_model::NodeId;
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Failure, Found, Query};
use hopwire_sim::await_service;
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};

use crate::stage::*;

const AWAY: [NodeId; 2] = [DIRECTORY[1], DIRECTORY[2]];

fn gateway() -> NodeId {
    spread(1)[0]
}

fn absences() -> [fn(&mut World, u64); 2] {
    [
        |world, span| AWAY.into_iter().for_each(|node| world.pause(node, ms(span))),
        |world, span| {
            world.isolate(&AWAY, Cut { until: world.now() + ms(span), holds_messages: false })
        },
    ]
}

#[test]
fn a_send_is_clearly_aborted_and_service_is_back_with_the_majority() {
    // Nothing is dated until the log shows the present. Replicas that were paused must elect first.
    for (leave, must_elect) in absences().into_iter().zip([true, false]) {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let (began, back) = (world.now(), world.now() + ms(4_000));
        leave(&mut world, 4_000);
        let answer = world.ask(gateway(), append(&[&cell], "meanwhile"));
        assert!(matches!(answer, Answer::Failed(Failure::NoClock)), "{answer:?}");
        assert!(world.now() - began < ms(1_700));
        let (query, priority) = (Query::Object(cell.parse().unwrap()), Priority::FIRST);
        let answer = world.ask(
            gateway(),
            Request::Read {
                query,
                at: None,
                priority,
                timeout: ms(2_000),
                reader: hopwire_protocol::Reader::unlimited(),
            },
        );
        assert!(matches!(answer, Answer::Failed(Failure::NoClock)), "{answer:?}");

        assert!(world.now() < back);
        world.run_for(back - world.now());
        let ticket = world.request(gateway(), append(&[&cell], "afterwards"));
        let Tuning { election_timeout, election_stagger, .. } = Tuning::default();
        while !DIRECTORY.iter().any(|&it| replica_on(&world, it).consensus.role == Role::Leader) {
            assert!(world.run_for(ms(1)).is_empty(), "it was answered with no leader");
            assert!(world.now() - back < election_timeout + election_stagger, "nobody leads");
        }
        let answer = world.run_until(if must_elect { world.now() } else { back } + ms(399));
        assert!(
            matches!(&answer, Some(Notice::Answered(to, it)) if Some(*to) == ticket && is_committed(it)),
            "{answer:?}"
        );
        assert_eq!(history(&mut world, &cell), ["open", "afterwards"]);
    }
}

/// Open: see journal/bugs/bounds-that-the-release-met.md.
#[test]
#[should_panic(expected = "it took")]
fn service_is_back_within_400_ms_after_a_pause() {
    let (mut world, [pause, _]) = (stage(), absences());
    let [cell, ..] = open_cells(&mut world);
    pause(&mut world, 4_000);
    world.run_for(ms(4_000));
    let back = world.now();
    settled(world.ask(gateway(), append(&[&cell], "afterwards")));
    assert!(world.now() - back < ms(400), "it took {:?}", world.now() - back);
}

/// Open: see journal/bugs/short-loss-of-the-directory.md.
#[test]
#[should_panic(expected = "it did not carry on: Failed(NoClock)")]
fn the_cluster_carries_on_through_a_loss_of_three_seconds() {
    for leave in absences() {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let back = world.now() + ms(3_000);
        leave(&mut world, 3_000);
        let answer = world.ask(gateway(), append(&[&cell], "meanwhile"));
        assert!(is_committed(&answer) && world.now() < back, "it did not carry on: {answer:?}");
    }
}

#[test]
fn a_loss_of_a_second_only_delays() {
    for leave in absences() {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        leave(&mut world, 1_000);
        world.request(gateway(), append(&[&cell], "meanwhile"));
        world.request(gateway(), get(&cell));
        assert!(world.run_for(ms(1_000)).is_empty());
        let is_served = |notice: &&Notice| match notice {
            Notice::Answered(_, Answer::Found { found: Found::Object(found), .. }) => {
                found.is_some()
            }
            Notice::Answered(_, answer) => is_committed(answer),
            _ => false,
        };
        assert_eq!(world.run_for(ms(500)).iter().filter(is_served).count(), 2);
    }
}

/// They sync entries, but can commit none.
#[test]
fn two_replicas_that_reach_only_each_other_pile_up_no_entries_and_serve_again_afterwards() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let first = leader(&world, 0);
    let pair = [first, sibling(&world, first, 1)];
    world.crash(sibling(&world, first, 2), Death::Killed, FOR_GOOD);
    world.run_for(ms(1_500));
    world.request(GATEWAY, append(&[&cell], "meanwhile"));
    run_until_shown(&mut world, Sign::Prepare, 1);
    world.run_for(ms(35));
    world.isolate(&pair, Cut { until: world.now() + FOR_GOOD, holds_messages: false });
    world.run_for(ms(10_000));
    let log = replica_on(&world, first).consensus;
    assert!(log.committed < log.last.index);
    assert_eq!(world.footprint(first).unwrap().get("proposed entries"), None);
    world.heal();
    await_service(&mut world, |_, _| {});
    settled(world.ask(GATEWAY, append(&[&cell], "afterwards")));
}
