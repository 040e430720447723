//! Tells the operator's log when a node's readiness or a replica's role changes, and counts repairs.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use hopwire_directory::WallOffset;
use hopwire_model::{GroupId, Health, Moment, NodeId, Placement};
use hopwire_protocol::{Counter, ReplicaStatus, Status};
use tracing::{error, info, warn};

use crate::metrics::Metrics;

const REMIND_EVERY: Duration = Duration::from_secs(10);
const WARN_EVERY: Duration = Duration::from_secs(60);

/// What was last reported.
#[derive(Default)]
pub struct Progress {
    ready: bool,
    restored: u64,
    wrong_clock: Option<NodeId>,
    next_reminder: Option<Moment>,
    next_clock_warning: Moment,
    next_drift_warning: Moment,
    next_archive_warning: Moment,
    log_damage: DamageCounts,
    replicas: BTreeMap<GroupId, ReplicaProgress>,
}

#[derive(Default)]
struct ReplicaProgress {
    leader: Option<NodeId>,
    /// `None` if there is no gap in the log.
    is_gap_stuck: Option<bool>,
    letters_refused: i64,
    damage: DamageCounts,
}

#[derive(Default)]
struct DamageCounts {
    found: u64,
    repaired: u64,
}

impl Progress {
    pub fn report(&mut self, status: &Status, map: &Placement, metrics: &Metrics, now: Moment) {
        count_damage(&status.log, &mut self.log_damage, metrics);
        for replica in &status.replicas {
            let progress = self.replicas.entry(replica.group).or_default();
            progress.report_leader(replica, status.node, map);
            progress.report_gap(replica);
            progress.report_letters(replica, status.node);
            count_damage(&replica.disk, &mut progress.damage, metrics);
        }
        let restored = status.counters.get(&Counter::Restored).copied().unwrap_or(0);
        if restored > replace(&mut self.restored, restored) {
            info!("caught up from a peer's checkpoint");
        }
        match (replace(&mut self.ready, status.ready), status.ready) {
            (false, true) => info!("ready: rejoined, caught up and telling the time"),
            (true, false) => warn!("no longer ready"),
            _ => {}
        }
        self.remind_of_trouble(status, now);
        self.warn_of_wall_clocks(status, now);
        self.warn_of_drift(status, map, now);
        if status.wrong_clock != replace(&mut self.wrong_clock, status.wrong_clock)
            && let Some(node) = status.wrong_clock.map(|node| map.name(node))
        {
            warn!(%node, "a monotonic clock has stood still, jumped or run at a wrong rate");
        }
        self.warn_of_archive(status, now);
    }

    fn warn_of_archive(&mut self, status: &Status, now: Moment) {
        let failure = status.replicas.iter().find_map(|it| it.archive.failure.as_deref());
        if let Some(failure) = failure.filter(|_| now >= self.next_archive_warning) {
            self.next_archive_warning = now + WARN_EVERY;
            warn!(failure, "the archive is failing: old reads may fail, and history piles up here");
        }
    }

    fn warn_of_drift(&mut self, status: &Status, map: &Placement, now: Moment) {
        let Some(&(peer, ppm)) = status.drifts.first() else { return };
        if now >= self.next_drift_warning {
            self.next_drift_warning = now + WARN_EVERY;
            warn!(
                peer = map.name(peer),
                ppm,
                "that peer's clock parts from ours too fast; `hopwire status` says which is off"
            );
        }
    }

    fn warn_of_wall_clocks(&mut self, status: &Status, now: Moment) {
        let Some(offset) = status.wall_offset.filter(WallOffset::is_large) else { return };
        if now >= self.next_clock_warning {
            self.next_clock_warning = now + WARN_EVERY;
            warn!("{offset}");
        }
    }

    fn remind_of_trouble(&mut self, status: &Status, now: Moment) {
        let doubts = status.replicas.iter().filter_map(|it| Some((it.group, it.in_doubt.first()?)));
        let oldest_doubt = doubts.max_by_key(|(_, doubt)| doubt.waited);
        if status.ready && oldest_doubt.is_none() {
            self.next_reminder = None;
            return;
        }
        if now < *self.next_reminder.get_or_insert(now + REMIND_EVERY) {
            return;
        }
        self.next_reminder = None;
        let mut unready = status.replicas.iter().filter(|replica| !replica.consensus.ready);
        match (oldest_doubt, unready.next()) {
            (Some((group, oldest)), _) => warn!(
                %group,
                waited = ?oldest.waited,
                waiting_for = ?oldest.waiting_for,
                "objects are held for attempts in doubt until those controllers answer"
            ),
            (None, Some(ReplicaStatus { group, consensus, awaited_nodes, .. })) => warn!(
                %group,
                others = unready.count(),
                ?awaited_nodes,
                ?consensus,
                "not ready yet: each replica needs to hear from both others once"
            ),
            (None, None) => warn!("not ready yet: it needs a majority of the directory"),
        }
    }
}

impl ReplicaProgress {
    fn report_leader(&mut self, status: &ReplicaStatus, me: NodeId, map: &Placement) {
        let group = status.group;
        match status.leader {
            leader if leader == replace(&mut self.leader, leader) => {}
            Some(leader) if leader == me => info!(%group, "leading"),
            Some(leader) => info!(%group, leader = map.name(leader), "following"),
            None => warn!(%group, "lost touch with the leader"),
        }
    }

    fn report_letters(
        &mut self,
        ReplicaStatus { group, leader, letters, .. }: &ReplicaStatus,
        me: NodeId,
    ) {
        let count = letters.refused - replace(&mut self.letters_refused, letters.refused);
        if count > 0 && *leader == Some(me) {
            warn!(%group, count, "letters were refused; `hopwire letters --refused` lists them");
        }
    }

    fn report_gap(&mut self, ReplicaStatus { group, consensus, .. }: &ReplicaStatus) {
        let is_stuck = consensus.gap.map(|gap| gap.is_stuck);
        let before = consensus.gap.map(|gap| gap.before.index);
        match is_stuck {
            _ if is_stuck == replace(&mut self.is_gap_stuck, is_stuck) => {}
            Some(false) => {
                warn!(%group, before, "entries are missing from the log; asking both peers");
            }
            Some(true) => error!(
                %group,
                before,
                "cannot repair the log: neither peer has the missing entries, and one has lost \
                 data of its own; they may have been committed, so this group waits"
            ),
            None => info!(%group, "the log is whole again"),
        }
    }
}

/// Storage logs its own damage. A store that is opened again counts from zero, and the metrics do not.
fn count_damage(health: &Health, counted: &mut DamageCounts, metrics: &Metrics) {
    let more = |now: u64, before: &mut u64| now.checked_sub(replace(before, now)).unwrap_or(now);
    metrics.damage_found.inc_by(more(health.found, &mut counted.found));
    metrics.repairs.inc_by(more(health.repaired, &mut counted.repaired));
}
