//! History that has left the replicas for the archive.

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{Caller, ControllerId, HistoryId, KeyRange, Role};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Query, Scan};
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Ailment, Plan, StoragePlan};

use crate::retention::{RETENTION, SLACK};
use crate::stage::*;

const OWNER: ControllerId = ControllerId(0);

/// With a cell, and the cut of its first append.
fn archiving_stage() -> (World, String, HistoryId) {
    archiving_stage_planned(Plan::ordinary(1, 3))
}

fn archiving_stage_planned(plan: Plan) -> (World, String, HistoryId) {
    let storage =
        StoragePlan { has_archive: true, close_index_every: ms(300), ..StoragePlan::forgetful() };
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    let mut world = stage_planned(Plan { storage, tuning, ..plan });
    let [cell, ..] = open_cells(&mut world);
    let first = settled(world.ask(GATEWAY, append(&[&cell], "first")));
    (world, cell, first)
}

fn age(world: &mut World, cell: &String, round: u32) {
    for key in 0..15 {
        settled(world.ask(GATEWAY, append(&[cell], &format!("{round}-{key}"))));
        world.run_for(ms(400));
    }
}

/// A read at a cut, a page of the feed, a program that reads at a cut, and a resend.
pub fn needing_the_past(cell: &String, cut: HistoryId) -> [Request; 4] {
    let read = |query| Request::Read {
        query,
        at: Some(cut),
        priority: Priority::FIRST,
        timeout: ms(5_000),
        reader: hopwire_protocol::Reader::unlimited(),
    };
    [
        read(Query::Object(cell.parse().unwrap())),
        read(Query::Scan(
            KeyRange::ALL,
            Scan::Stretch { after: HistoryId::default(), bytes: 1 << 16 },
        )),
        send(cell, probe::RUN, &[format!("recall {cell} {cut}")], "recall"),
        append(&[cell], "first"),
    ]
}

#[test]
fn a_failing_archive_fails_only_what_needs_it_and_says_so() {
    for ailment in [Ailment::Down, Ailment::ReturnsWrongBytes] {
        let (mut world, cell, first) = archiving_stage();
        age(&mut world, &cell, 0);
        world.ail_archive(ailment, 1, FOR_GOOD);
        for request in needing_the_past(&cell, first) {
            let answer = world.ask(GATEWAY, request);
            let is_told = matches!(answer, Answer::Failed(Failure::ArchiveUnavailable(OWNER)));
            assert!(is_told, "{ailment:?}: {answer:?}");
        }
        age(&mut world, &cell, 1);
        let status = world.replica(leader(&world, 0), OWNER).unwrap().archive;
        assert!(status.failure.is_some() && status.files_waiting > 0, "{status:?}");
        world.heal();
        for request in needing_the_past(&cell, first) {
            let answer = world.ask(GATEWAY, request);
            assert!(!matches!(answer, Answer::Failed(_)), "{ailment:?}: {answer:?}");
        }
    }
}

#[test]
fn nothing_is_dropped_for_a_copy_that_the_archive_lost_or_changed() {
    for ailment in [Ailment::LosesObjects, Ailment::StoresWrongBytes] {
        let (mut world, cell, _) = archiving_stage();
        world.run_for(ms(2_000));
        world.ail_archive(ailment, 1, FOR_GOOD);
        age(&mut world, &cell, 0);
        assert_eq!(history(&mut world, &cell).len(), 17);
        assert!(world.coverage().times(Counter::ArchiveCopyRejected) > 0);
        world.heal();
        world.run_for(ms(40_000));
        age(&mut world, &cell, 1);
        assert_eq!(history(&mut world, &cell).len(), 32);
        world.demand_a_whole_record();
    }
}

/// The controller is idle meanwhile, so neither an upload nor a resend tells it of the outage.
#[test]
fn a_key_does_not_age_while_its_receipt_is_in_an_archive_that_fails() {
    for ailment in [Ailment::Down, Ailment::ReturnsWrongBytes] {
        let plan = with_retention(RETENTION, Plan::ordinary(1, 3));
        let (mut world, cell, first) = archiving_stage_planned(plan);
        let resend = |world: &mut World| world.ask(GATEWAY, append(&[&cell], "first"));
        age(&mut world, &cell, 0);
        world.run_for(ms(2_000));
        world.ail_archive(ailment, 1, FOR_GOOD);
        world.run_for(3 * RETENTION);
        let answer = resend(&mut world);
        assert!(matches!(answer, Answer::Failed(Failure::ArchiveUnavailable(OWNER))), "{answer:?}");
        world.heal();
        assert_eq!(settled(resend(&mut world)), first);
        world.run_for(RETENTION + SLACK);
        assert_ne!(settled(resend(&mut world)), first, "it never expires");
    }
}

/// Fills every replica's places at a slow archive with reads at so many cuts after `first`.
fn crowd(world: &mut World, first: HistoryId, request: impl Fn(HistoryId) -> Request) {
    world.ail_archive(Ailment::Slow, 1, FOR_GOOD);
    for place in 1..=900 {
        world.request(DIRECTORY[usize::from(place) % 3], request(first.of_place(place)));
    }
    world.run_for(ms(300));
    assert!(world.coverage().times(Counter::ArchiveReadFailed) > 0, "there was room for all");
}

#[test]
fn one_callers_programs_leave_anothers_a_place_at_the_archive() {
    let (mut world, cell, first) = archiving_stage();
    age(&mut world, &cell, 0);
    let recall = |name: &str, cut: HistoryId| {
        let caller = Caller { role: Role::Operator, name: name.into() };
        send_as(caller, &cell, probe::RUN, &[format!("recall {cell} {cut}")], &cut.to_string())
    };
    // Their reads keep their places long after they have timed out.
    crowd(&mut world, first, |cut| within(ms(150), recall("heavy", cut)));
    let failed = world.coverage().times(Counter::ArchiveReadFailed);
    let light = |place| world.request(GATEWAY, recall("light", first.of_place(place))).unwrap();
    let tickets = Vec::from_iter((1_000..1_008).map(light));
    let mut notices = world.run_for(ms(100));
    world.heal();
    notices.extend(world.run_for(ms(5_000)));
    notices.retain(|it| matches!(it, Notice::Answered(of, answer) if tickets.contains(of) && is_committed(answer)));
    assert_eq!((notices.len(), world.coverage().times(Counter::ArchiveReadFailed)), (8, failed));
}

#[test]
fn a_callers_own_flood_is_not_blamed_on_the_archive() {
    let (mut world, cell, first) = archiving_stage();
    age(&mut world, &cell, 0);
    crowd(&mut world, first, |cut| {
        let [read, ..] = needing_the_past(&cell, cut);
        read
    });
    for node in world.replicas(OWNER) {
        assert_eq!(world.replica(node, OWNER).unwrap().archive.failure, None);
    }
}
