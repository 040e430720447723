//! Programs that travel for longer than a lease lasts.

use hopwire_check::probe;
use hopwire_model::Layout;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::Notice;
use hopwire_sim::{Cluster, Plan};

use crate::leases::{Play, eager, usual};
use crate::stage::*;

/// With its first cell leased, and steps that take so many hops between regions.
fn play_with_detour(hops: usize) -> (Play, Vec<String>) {
    let mut play = Play::new(eager(Plan { cluster: Cluster::apart(3, Layout::Homed), ..usual() }));
    let mut owned = [1, 2].map(|owner| cells(&play.world, owner).skip(1));
    let detour = Vec::from_iter((0..hops).map(|hop| owned[hop % 2].next().unwrap()));
    for cell in &detour {
        settled(play.world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    play.gap = ms(10);
    play.read_until(|play| play.times(Counter::CommittedUnderLease) > 20);
    (play, detour.iter().map(|cell| format!("read {cell}")).collect())
}

/// Readers keep the first cell leased meanwhile.
fn ask_beside_readers(play: &mut Play, first: &str, detour: &[String], timeout_ms: u64) -> Answer {
    let steps = Vec::from_iter([first].into_iter().chain(detour.iter().map(String::as_str)));
    let slow = play.world.request(GATEWAY, within(ms(timeout_ms), play.request(2, &steps)));
    loop {
        play.begin(OTHER_GATEWAY, 1, &["read $0"]);
        for notice in play.world.run_for(play.gap) {
            match notice {
                Notice::Answered(ticket, answer) if Some(ticket) == slow => return answer,
                _ => {}
            }
        }
    }
}

#[test]
fn a_reader_that_outlasts_its_lease_is_not_run_twice_but_put_to_the_owners_vote() {
    let (mut play, detour) = play_with_detour(100);
    let answer = ask_beside_readers(&mut play, "read $0", &detour, 5_000);
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    assert_eq!((receipt.record.leased.len(), receipt.record.attempts), (0, 1));
    play.end();
}

#[test]
fn and_the_owner_finds_out_if_what_it_read_has_been_changed_since() {
    let (mut play, detour) = play_with_detour(100);
    play.begin(OTHER_GATEWAY, 0, &["append $0"]);
    let answer = ask_beside_readers(&mut play, "read $0", &detour, 30_000);
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    assert!(receipt.record.attempts > 1, "{receipt:?}");
    play.end();
}

#[test]
fn a_writer_keeps_its_object_free_of_leases_however_long_it_runs() {
    let (mut play, detour) = play_with_detour(350);
    settled(ask_beside_readers(&mut play, "append $0", &detour, 60_000));
    play.end();
}
