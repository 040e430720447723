//! Measures this node's load for the balancer, and runs the balancer if the directory is here.

#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopwire_balancer::{Action, Balancer, DiskUse, Findings, ReplicaLoad, Report, Rules};
use hopwire_directory::{Command, Switch};
use hopwire_model::{EntryKind, GroupId, LogEntry, LogWrite, Moment, NodeId, Standing, Store};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::{Outputs, View};
use parking_lot::Mutex;

use crate::Node;

/// A threshold that stands for less than such a part of a round delays no request by much.
const HICCUPS_PER_ROUND: u32 = 4;

/// Added to by any thread, and emptied once a round.
#[derive(Default)]
#[repr(align(128))]
pub struct Meter {
    busy_nanos: AtomicU64,
    /// Requests for a node, and bytes of log for a replica.
    work: AtomicU64,
}

/// For the node's status.
#[derive(Default)]
pub struct Published(Mutex<(Report, Option<Findings>)>);

pub struct Balancing {
    balancer: Balancer,
    last_round: Moment,
    /// For how much of this round there was an admission threshold, and when that was last looked at.
    held_back: (Duration, Moment),
}

impl Meter {
    pub fn add_time(&self, span: Duration) {
        self.busy_nanos.fetch_add(span.as_nanos() as u64, Relaxed);
    }

    pub fn add_work(&self, work: usize) {
        self.work.fetch_add(work as u64, Relaxed);
    }

    /// Threads that were busy, and work a second.
    fn take(&self, span: Duration) -> (f32, f64) {
        let busy = Duration::from_nanos(self.busy_nanos.swap(0, Relaxed));
        (busy.div_duration_f32(span), self.work.swap(0, Relaxed) as f64 / span.as_secs_f64())
    }
}

impl Published {
    pub fn get(&self) -> (Report, Option<Findings>) {
        self.0.lock().clone()
    }
}

impl<S: Store> Node<S> {
    /// For its next reports.
    pub fn note_disk_use(&self, disk: DiskUse) {
        self.load.0.lock().0.disk = Some(disk);
    }
}

impl Balancing {
    pub fn new(rules: Rules, now: Moment) -> Self {
        Self { balancer: Balancer::new(rules), last_round: now, held_back: (Duration::ZERO, now) }
    }

    pub fn note_admission(
        &mut self,
        has_threshold: bool,
        laggards: impl Iterator<Item = NodeId>,
        now: Moment,
    ) {
        laggards.for_each(|node| self.balancer.note_lag(node));
        let (span, noted_at) = &mut self.held_back;
        *span += now.since(std::mem::replace(noted_at, now)) * u32::from(has_threshold);
    }

    pub fn hear(&mut self, from: NodeId, report: Report) {
        self.balancer.hear(from, report);
    }

    pub fn next_wakeup(&self) -> Moment {
        self.last_round + self.balancer.rules().round
    }

    /// It plans only if `may_plan`, which is once all its last commands have been answered.
    pub fn round<S: Store>(
        &mut self,
        may_plan: bool,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
    ) -> Vec<Command> {
        let span = view.now.since(std::mem::replace(&mut self.last_round, view.now));
        let has_held_back = std::mem::take(&mut self.held_back.0) > span / HICCUPS_PER_ROUND;
        let (map, report) = (view.placement(), measure(node, span, has_held_back, view));
        let directory = map.replicas(GroupId::Directory);
        for to in directory.hosted.nodes() {
            out.send(to, Message::Node(ToNode::Load(Box::new(report.clone()))));
        }
        let leads = node.slots.get(GroupId::Directory).is_some_and(|it| it.leads.load(Relaxed));
        let revoked = map.nodes().filter(|&node| view.catalog().is_revoked(node));
        revoked.for_each(|node| self.balancer.write_off(node));
        let aside = map.nodes().filter(|&node| !view.peers.service(node).is_full());
        aside.for_each(|node| self.balancer.note_aside(node));
        match directory.hosts(view.me) {
            true => self.balancer.observe(map, leads),
            false => self.balancer = Balancer::new(*self.balancer.rules()),
        }
        *node.load.0.lock() = (report, leads.then(|| self.balancer.findings(map)));
        if !leads || !may_plan || view.catalog().unconfirmed().is_some() {
            return Vec::new();
        }
        self.balancer.keep_layout_for(view.catalog().drains_keeping_layout());
        let actions = self.balancer.plan(map, view.catalog().is_on(Switch::Balancer));
        let command = |action| match action {
            Action::Place(step) => Command::Place(step),
            Action::Split(parent) => Command::Place(map.split_step(parent, None)),
            Action::Retire(node) => Command::SetStanding { node, standing: Standing::Retired },
        };
        actions.into_iter().map(command).collect()
    }
}

/// A replica's work is the bytes that it logs, before compression.
pub(crate) fn work_in(group: GroupId, write: &LogWrite) -> usize {
    let work = |entry: &LogEntry| match (group, entry.kind) {
        (GroupId::Controller(_), EntryKind::Command) => {
            hopwire_controller::plain_bytes(&entry.data)
        }
        _ => entry.data.len(),
    };
    write.entries.iter().map(work).sum()
}

fn measure<S: Store>(node: &Node<S>, span: Duration, has_held_back: bool, view: &View) -> Report {
    let (threads, requests) = node.meter.take(span);
    let cores = node.settings.program_threads as u16;
    let replicas = node.slots.iter().filter_map(|slot| {
        let ((busy, bytes), controller) = (slot.meter.take(span), slot.group.controller()?);
        (bytes >= 1.0).then_some(ReplicaLoad {
            controller,
            log_bytes_per_second: bytes as u64,
            // Time spent waiting for a core is no reason to split: a second thread would wait too.
            busy: busy * node.gauges.granted(),
        })
    });
    Report {
        is_ready: node.serves_all(view),
        cannot_store: view.peers.has_full_disk(view.me, view.now)
            || node.slots.iter().any(|slot| slot.is_disk_stalled.load(Relaxed)),
        has_held_back,
        cores,
        busy: threads / f32::from(cores),
        requests_per_second: requests as u32,
        replicas: replicas.collect(),
        disk: node.load.0.lock().0.disk.clone(),
    }
}
