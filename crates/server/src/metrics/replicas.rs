//! The metrics of a node's replicas.
//!
//! A node may hold a thousand, so they are summed. A group is named only while it has a problem.

use hopwire_model::GroupId;
use hopwire_protocol::{ReplicaStatus, Status};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

/// When a node is cut off every group has a problem, and the sums say so.
const PROBLEMS_NAMED_MAX: usize = 64;

type Reading = fn(&ReplicaStatus) -> u64;

const SUMS: &[(&str, &str, Reading)] = &[
    ("replicas_running", "Replicas that have started, and have not stopped", |_| 1),
    ("replicas_ready", "Replicas that have caught up", |it| it.consensus.ready.into()),
    ("replicas_asleep", "Replicas whose group is idle", |it| it.consensus.asleep.into()),
    ("term", "The sum of its groups' terms, which rises with each election", |it| {
        it.consensus.term
    }),
    ("pending_votes", "Yes votes whose outcome is not known here", |it| it.pending.into()),
    ("in_doubt", "Overdue attempts that /v1/node lists", |it| it.in_doubt.len() as u64),
    ("remembered_outcomes", "Outcomes that a participant may still ask for", |it| {
        it.remembered.into()
    }),
    ("leases", "Leased objects of its replicas' controllers", |it| it.leases.into()),
    ("letters_waiting", "Letters and timers that are still to be delivered", |it| {
        it.letters.waiting.into()
    }),
    ("letters_blocked", "Letters whose turn came over 5 s ago, on leaders", |it| {
        it.letters.blocked.into()
    }),
    ("damaged", "Damaged places that await repair", |it| it.disk.repairs.len() as u64),
    ("unrepairable", "Damaged places of which neither peer has a sound copy", unrepairable),
    ("archive_files_waiting", "Sealed files that are not yet verified in the archive", |it| {
        it.archive.files_waiting.into()
    }),
    ("archive_failing", "Replicas that the archive has lately failed", |it| {
        it.archive.failure.is_some().into()
    }),
    ("log_committed_index", "The sum of the last entries known to be committed", |it| {
        it.consensus.committed
    }),
    ("log_applied_index", "The sum of the last entries applied here", |it| it.consensus.applied),
    ("log_checkpoint_index", "The sum of the last entries in a checkpoint", |it| {
        it.consensus.checkpoint
    }),
    ("log_memory_bytes", "The part of the logs that is held in memory", |it| {
        it.consensus.log_bytes
    }),
];

/// `placed` are the groups of which the node should have a replica.
pub fn register(registry: &mut Registry, status: &Status, placed: &[GroupId]) {
    let replicas = || status.replicas.iter();
    let sums = SUMS.iter().map(|&(name, help, read)| (name, help, replicas().map(read).sum()));
    let leaders = replicas().filter(|it| it.leader == Some(status.node)).count();
    let are_led = replicas().all(|it| it.leader.is_some());
    let is_stalled = replicas().any(|it| it.consensus.disk_stalled);
    for (name, help, value) in sums.chain([
        ("replicas", "Replicas that are placed on this node", placed.len() as u64),
        ("leader", "How many groups it leads", leaders as u64),
        ("has_leader", "Whether each of its replicas knows of a leader", are_led.into()),
        ("disk_stalled", "Whether a write to the log is overdue", is_stalled.into()),
    ]) {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let led = replicas().filter(|it| it.leader == Some(status.node));
    registry.register(
        "letters_refused",
        "Summed over all nodes: the letters that were refused, and wait for an operator",
        ConstGauge::new(led.map(|it| it.letters.refused).sum::<i64>()),
    );
    let doubts = replicas().flat_map(|it| &it.in_doubt).map(|doubt| doubt.waited);
    let blocks = replicas().flat_map(|it| &it.letters.oldest_blocked).map(|letter| letter.waited);
    for (name, help, longest) in [
        (
            "in_doubt_longest_seconds",
            "How long the oldest overdue attempt has held its objects",
            doubts.max(),
        ),
        (
            "letters_blocked_longest_seconds",
            "How long ago the turn of the oldest blocked letter came",
            blocks.max(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(longest.unwrap_or_default().as_secs_f64()));
    }
    registry.register("replica_problem", "What is wrong with a replica", problems(status, placed));
}

fn problems(status: &Status, placed: &[GroupId]) -> Family<[(&'static str, String); 2], Gauge> {
    let family = Family::<_, Gauge>::default();
    let found = placed.iter().filter_map(|&group| Some((group, problem(status.replica(group))?)));
    for (group, problem) in found.take(PROBLEMS_NAMED_MAX) {
        let group = group.controller().map_or("directory".into(), |id| id.to_string());
        family.get_or_create(&[("group", group), ("problem", problem.into())]).set(1);
    }
    family
}

/// The worst that it has.
fn problem(replica: Option<&ReplicaStatus>) -> Option<&'static str> {
    let Some(replica) = replica else { return Some("stopped") };
    let problems = [
        (replica.disk.diverged_at.is_some(), "diverged"),
        (unrepairable(replica) > 0, "unrepairable"),
        (replica.leader.is_none(), "leaderless"),
        (!replica.consensus.ready, "catching_up"),
        (!replica.disk.repairs.is_empty(), "damaged"),
        (replica.archive.failure.is_some(), "archive_failing"),
        (!replica.in_doubt.is_empty(), "in_doubt"),
        (replica.letters.blocked > 0, "letters_blocked"),
    ];
    problems.into_iter().find_map(|(has_it, name)| has_it.then_some(name))
}

fn unrepairable(ReplicaStatus { disk, consensus, .. }: &ReplicaStatus) -> u64 {
    let stuck = disk.repairs.iter().filter(|repair| repair.is_stuck).count() as u64;
    stuck + u64::from(consensus.gap.is_some_and(|gap| gap.is_stuck))
}
