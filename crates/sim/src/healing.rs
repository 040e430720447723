//! What a cluster must do by itself once the faults have ended.

use std::time::Duration;

use hopwire_clock::LEASE;
use hopwire_controller::{Counter, Status};
use hopwire_model::{NodeId, Time};

use crate::chance::ms;
use crate::memory;
use crate::simulation::LEAP_MIN;
use crate::world::{Notice, World};

/// Covers a witness's silence after a restart, or the most patient client.
const SERVICE_WITHIN: Duration = ms(25_000);
/// Covers the closing of the last attempt, and the word of it going round.
const DRAINED_WITHIN: Duration = ms(10_000);
/// Covers the longest wait before a delivery that lost is tried again.
const DELIVERY_WITHIN: Duration = ms(5_000);
/// Enough for over a thousand letters, at a few a second.
const DELIVERIES_END_WITHIN: Duration = ms(300_000);
const LOOK_EVERY: Duration = ms(250);

type Fault = fn(&World, &Status) -> Option<&'static str>;

/// Runs for as long as letters keep arriving. They are load that outlasts the clients, and those of
/// a generated program may all want the same objects. Only a delivery puts off the deadline, and
/// only for what load can explain.
pub fn await_end_of_deliveries(world: &mut World, mut on_notice: impl FnMut(Notice, &mut World)) {
    let delivered = |world: &World| world.coverage().times(Counter::DeliverySettled);
    let (began, deadline) = (world.now(), world.now() + DELIVERIES_END_WITHIN);
    await_no_complaint(world, SERVICE_WITHIN, &mut on_notice, |world| complain(world, unwell));
    loop {
        assert!(world.now() < deadline, "after {DELIVERIES_END_WITHIN:?} letters still arrive");
        if world.now() > began + SERVICE_WITHIN {
            complain(world, long_in_doubt).inspect(|complaint| panic!("amid letters, {complaint}"));
        }
        let before = delivered(world);
        await_no_complaint(world, SERVICE_WITHIN, &mut on_notice, |world| {
            complain(world, out_of_service).filter(|_| delivered(world) == before)
        });
        let look_at = world.now() + DELIVERY_WITHIN;
        while let Some(notice) = world.run_until(look_at) {
            on_notice(notice, world);
        }
        if delivered(world) == before {
            return;
        }
    }
}

/// Runs until every node is ready, has a leader, owes no answer and holds nothing.
pub fn await_service(world: &mut World, on_notice: impl FnMut(Notice, &mut World)) {
    await_no_complaint(world, SERVICE_WITHIN, on_notice, |world| complain(world, out_of_service));
}

/// Runs until nothing is left of past transactions but their histories, alike on all replicas.
pub fn await_drained(world: &mut World) {
    let left = |world: &mut World| what_is_left(world, out_of_service);
    let Some(complaint) = lasting_complaint(world, DRAINED_WITHIN, |_, _| {}, left) else { return };
    // A leap is the last of a fault of wall clocks. A witness that makes it first is no help to the
    // others until their leases have run out too, and says so. Nothing else is excused.
    let (began, by_cluster) = (world.now(), world.cluster_time());
    let was_a_leap = by_cluster > Time(0)
        && what_is_left(world, out_of_service_but_as_a_witness).is_none()
        && lasting_complaint(world, LEASE, |_, _| {}, left).is_none()
        && world.cluster_time() > by_cluster + (world.now() - began) + LEAP_MIN;
    assert!(was_a_leap, "after {DRAINED_WITHIN:?} of calm, {complaint}");
}

fn what_is_left(world: &mut World, fault: Fault) -> Option<String> {
    complain(world, fault)
        .or_else(|| complain(world, undrained))
        .or_else(|| world.topology().nodes().find_map(|node| memory::leftover(world, node)))
        .or_else(|| world.laggard().map(|node| format!("{node} lacks what was once applied")))
}

fn out_of_service_but_as_a_witness(world: &World, status: &Status) -> Option<&'static str> {
    let has_leapt = |shown| shown > world.cluster_time() + LEAP_MIN;
    let is_excused = status.consensus.ready && world.shown_time(status.node).is_some_and(has_leapt);
    out_of_service(world, &Status { ready: status.ready || is_excused, ..status.clone() })
}

fn unwell(world: &World, status: &Status) -> Option<&'static str> {
    first([
        (!status.ready, "is not ready"),
        (status.leader.is_none(), "has no leader"),
        (world.unanswered(status.node) > 0, "has not answered every request"),
        (!status.disk.repairs.is_empty(), "has not repaired its disk"),
    ])
}

/// Load keeps some holds in place at all times, but never the same ones.
fn long_in_doubt(_: &World, status: &Status) -> Option<&'static str> {
    first([(status.in_doubt.iter().any(|it| it.waited > SERVICE_WITHIN), "still has an old hold")])
}

fn out_of_service(world: &World, status: &Status) -> Option<&'static str> {
    unwell(world, status).or(first([
        (status.pending > 0, "still has holds"),
        (world.knows_of_a_bar(status.node), "still turns work away"),
    ]))
}

fn undrained(world: &World, status: &Status) -> Option<&'static str> {
    let preferred = world.topology().preferred_leader(status.node);
    first([
        (status.leader != Some(preferred), "has not got its preferred leader back"),
        (!status.is_idle, "still has work"),
        (status.remembered > 0, "still remembers outcomes"),
        (world.is_exporting(status.node), "still keeps a checkpoint for a peer"),
    ])
}

fn first<const N: usize>(faults: [(bool, &'static str); N]) -> Option<&'static str> {
    faults.into_iter().find_map(|(applies, fault)| applies.then_some(fault))
}

fn complain(world: &World, fault: Fault) -> Option<String> {
    world.topology().nodes().find_map(|node: NodeId| match world.status(node) {
        Some(status) => fault(world, &status).map(|fault| format!("{node} {fault}: {status:?}")),
        None => Some(format!("{node} is down")),
    })
}

fn await_no_complaint(
    world: &mut World,
    within: Duration,
    on_notice: impl FnMut(Notice, &mut World),
    complaint: impl Fn(&mut World) -> Option<String>,
) {
    if let Some(complaint) = lasting_complaint(world, within, on_notice, complaint) {
        panic!("after {within:?} of calm, {complaint}");
    }
}

fn lasting_complaint(
    world: &mut World,
    within: Duration,
    mut on_notice: impl FnMut(Notice, &mut World),
    complaint: impl Fn(&mut World) -> Option<String>,
) -> Option<String> {
    let deadline = world.now() + within;
    loop {
        let look_at = world.now() + LOOK_EVERY;
        while let Some(notice) = world.run_until(look_at) {
            on_notice(notice, world);
        }
        let complaint = complaint(world)?;
        if world.now() >= deadline {
            return Some(complaint);
        }
    }
}
