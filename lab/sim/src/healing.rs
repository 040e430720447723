//! What a cluster must do by itself once the faults have ended.

use std::time::Duration;

use hopwire_model::{GroupId, NodeId};
use hopwire_protocol::{Counter, ReplicaStatus, Status};

use crate::chance::ms;
use crate::memory;
use crate::world::{Notice, World};

/// Covers a witness's silence after a restart, or the most patient client.
const SERVICE_WITHIN: Duration = ms(25_000);
/// Covers the closing of the last attempt, and the word of it going round.
const DRAINED_WITHIN: Duration = ms(10_000);
/// Covers the longest wait before a delivery that lost is tried again.
const DELIVERY_WITHIN: Duration = ms(5_000);
/// Enough for over a thousand letters, at a few a second.
const DELIVERIES_END_WITHIN: Duration = ms(300_000);
/// Covers the longest rest after a failure of the archive, and then the backlog.
const ARCHIVED_WITHIN: Duration = ms(60_000);
/// Of the directory's replicas, after the faults have ended. More would mean a balancer that never rests.
const FURTHER_ORDERS_MAX: u32 = 2;
const LOOK_EVERY: Duration = ms(250);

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

/// The same, and until the map has stood for two of the balancer's rounds. A node is sent only two
/// replicas at a time, so all may be well for a moment between two waves of moves.
pub fn await_last_move(world: &mut World, round: Duration) {
    let (mut version, mut rests_at) = (world.placement().version(), world.now());
    await_no_complaint(
        world,
        SERVICE_WITHIN,
        |_, _| {},
        |world| {
            if world.placement().version() > version {
                (version, rests_at) = (world.placement().version(), world.now() + 2 * round);
            }
            let unrest = || (world.now() < rests_at).then(|| "the map still changes".into());
            complain(world, out_of_service).or_else(unrest)
        },
    );
}

/// Runs until the directory is spread over the regions as well as it can be, and has stopped moving.
///
/// An order may have crowded it into one region. The balancer undoes that only after the order has
/// been carried out, so the cluster looks healed for a moment between the two moves. The second
/// move takes a lease for every two seats of time, which is longer than draining may take.
pub fn await_directory_spread(world: &mut World) {
    if unsettled_directory(world).is_some() {
        await_no_complaint(world, SERVICE_WITHIN, |_, _| {}, |world| unsettled_directory(world));
    }
}

fn unsettled_directory(world: &World) -> Option<String> {
    let (map, group) = (world.placement(), GroupId::Directory);
    let (replicas, nodes) = (map.replicas(group), world.members(group));
    let is_better = |from: NodeId, to: NodeId| {
        let swapped = Vec::from_iter(nodes.iter().map(|&it| if it == from { to } else { it }));
        map.fitness(group, &swapped) > map.fitness(group, &nodes)
    };
    let is_crowded =
        world.others(&nodes).into_iter().any(|to| nodes.iter().any(|&from| is_better(from, to)));
    first([(replicas.is_moving(), "has not finished a move"), (is_crowded, "is crowded")])
        .map(|fault| format!("the directory {fault}: {replicas:?}"))
}

/// Runs until every sealed file is in the archive, if there is one.
pub fn await_archived(world: &mut World) {
    let lags = |_: &World, status: &Status| {
        any(status, |replica| replica.archive.files_waiting > 0).then_some("has files to archive")
    };
    if complain(world, lags).is_some() {
        await_no_complaint(world, ARCHIVED_WITHIN, |_, _| {}, |world| complain(world, lags));
    }
}

/// Runs until nothing is left of past transactions but their histories, alike on all replicas.
pub fn await_drained(world: &mut World) {
    let complaint = |world: &mut World| {
        complain(world, out_of_service)
            .or_else(|| complain(world, undrained))
            .or_else(|| world.placement().nodes().find_map(|node| memory::leftover(world, node)))
            .or_else(|| world.laggard().map(|it| format!("{it:?} lacks what was once applied")))
    };
    await_no_complaint(world, DRAINED_WITHIN, |_, _| {}, complaint);
}

fn unwell(world: &World, status: &Status) -> Option<&'static str> {
    let groups = world.placement().groups_on(status.node).count();
    let is_moving = |replica: &ReplicaStatus| {
        let replicas = *world.placement().replicas(replica.group);
        replicas.is_moving() || !replicas.hosts(status.node)
    };
    first([
        (!status.ready, "is not ready"),
        (!world.placement().split_orders().is_empty(), "has a split that has not ended"),
        (status.replicas.len() < groups, "has a replica that is stopped"),
        (any(status, |replica| replica.leader.is_none()), "has no leader"),
        (any(status, is_moving), "has not finished a move"),
        (world.unanswered(status.node) > 0, "has not answered every request"),
        (any(status, |replica| !replica.disk.repairs.is_empty()), "has not repaired its disk"),
    ])
}

/// Load keeps some holds in place at all times, but never the same ones.
fn long_in_doubt(_: &World, status: &Status) -> Option<&'static str> {
    let is_old =
        |replica: &ReplicaStatus| replica.in_doubt.iter().any(|it| it.waited > SERVICE_WITHIN);
    any(status, is_old).then_some("still has an old hold")
}

fn out_of_service(world: &World, status: &Status) -> Option<&'static str> {
    unwell(world, status).or(first([
        (any(status, |replica| replica.pending > 0), "still has holds"),
        (world.has_threshold(status.node), "still turns work away"),
    ]))
}

fn undrained(world: &World, status: &Status) -> Option<&'static str> {
    let is_misled = |replica: &ReplicaStatus| {
        replica.leader != Some(world.placement().replicas(replica.group).preferred_leader)
    };
    let is_exporting = |replica: &ReplicaStatus| world.is_exporting(status.node, replica.group);
    first([
        (any(status, is_misled), "has not got its preferred leader back"),
        (!status.is_idle, "still has work"),
        (
            !status.detours.is_empty() && !world.network.has_cuts(world.now()),
            "still takes a detour",
        ),
        (any(status, |replica| replica.remembered > 0), "still remembers outcomes"),
        (any(status, is_exporting), "still keeps a checkpoint for a peer"),
    ])
}

fn any(status: &Status, is_so: impl Fn(&ReplicaStatus) -> bool) -> bool {
    status.replicas.iter().any(is_so)
}

fn first<const N: usize>(faults: [(bool, &'static str); N]) -> Option<&'static str> {
    faults.into_iter().find_map(|(applies, fault)| applies.then_some(fault))
}

fn complain(world: &World, fault: fn(&World, &Status) -> Option<&'static str>) -> Option<String> {
    world.placement().nodes().find_map(|node: NodeId| match world.status(node) {
        Some(status) => fault(world, &status).map(|fault| format!("{node:?} {fault}: {status:?}")),
        None => Some(format!("{node:?} is down")),
    })
}

fn await_no_complaint(
    world: &mut World,
    within: Duration,
    mut on_notice: impl FnMut(Notice, &mut World),
    mut complaint: impl FnMut(&mut World) -> Option<String>,
) {
    let order = |world: &World| world.placement().replicas(GroupId::Directory).epoch;
    let (mut deadline, first_order) = (world.now() + within, order(world));
    let mut last_order = first_order;
    loop {
        let look_at = world.now() + LOOK_EVERY;
        while let Some(notice) = world.run_until(look_at) {
            on_notice(notice, world);
        }
        let Some(complaint) = complaint(world) else { return };
        // A move of the directory takes up to three leases. The balancer may order another for
        // safety only when that has ended, so each order has its own time.
        if (last_order + 1..=first_order + FURTHER_ORDERS_MAX).contains(&order(world)) {
            (last_order, deadline) = (order(world), world.now() + within);
        }
        assert!(world.now() < deadline, "after {within:?} of calm, {complaint}");
    }
}
