//! What can be done to the world. A harm that is given a span ends by itself. The others last until
//! the world is healed, unless they say otherwise.

use std::time::Duration;

use hopwire_model::NodeId;

use super::{Cut, Event, Notice, Sign, World};
use crate::disk::Ailment;

/// The last news of a full disk lapses after two seconds, and so does a leader's word that it needs one.
const FULL_DISK_HEEDED: Duration = Duration::from_millis(4_200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// Its peers see their connections reset.
    Killed,
    /// Its peers hear nothing more.
    PowerCut,
}

impl World {
    pub fn crash(&mut self, node: NodeId, death: Death, span: Duration) {
        self.trace(format_args!("FAULT {node:?} is down for {span:?}: {death:?}"));
        if let Some(status) = self.status(node) {
            self.coverage.count(&status);
        }
        if death == Death::PowerCut {
            self.note_time_of_service();
        }
        let machine = &mut self.machines[usize::from(node.0)];
        (machine.down_until, machine.refuses) = (self.now + span, death == Death::Killed);
        machine.paused_until = self.now;
        if let Some(process) = machine.stop(death, &mut self.random) {
            self.coverage.count_disk(&process.wal, &process.storage, process.stores.values());
            self.notices.extend(process.unanswered.into_iter().map(Notice::Unanswered));
        }
        if death == Death::Killed {
            self.others(&[node]).into_iter().for_each(|peer| self.reset(node, peer));
        }
        self.schedule(self.now + span, node, Event::Start);
    }

    /// Cuts short the time for which a node is down.
    pub fn start_now(&mut self, node: NodeId) {
        self.machine_mut(node).down_until = self.now;
        self.schedule(self.now, node, Event::Start);
    }

    pub fn pause(&mut self, node: NodeId, span: Duration) {
        self.trace(format_args!("FAULT {node:?} is paused for {span:?}"));
        let until = self.now + span;
        let paused_until = &mut self.machine_mut(node).paused_until;
        *paused_until = until.max(*paused_until);
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.now < self.machine(node).paused_until
    }

    /// Pauses a machine together with its monotonic clock, as a hypervisor does.
    pub fn freeze(&mut self, node: NodeId, span: Duration) {
        self.pause(node, span);
        self.trace(format_args!("FAULT {node:?}'s clock stands still meanwhile"));
        let now = self.now;
        self.machine_mut(node).clocks.freeze(now, now + span);
        if let Some(timekeeping) = &mut self.timekeeping {
            timekeeping.excused_until.insert(node, now + span + hopwire_clock::LEASE);
        }
        // A short freeze within a long one does not end it.
        let excused_until = &mut self.revocations.excused_until;
        *excused_until = (now + span + super::tokens::REVOKED_WITHIN).max(*excused_until);
    }

    /// A machine's monotonic clock gains so much at once.
    pub fn advance_clock(&mut self, node: NodeId, by: Duration) {
        self.trace(format_args!("FAULT {node:?}'s clock gains {by:?}"));
        self.machine_mut(node).clocks.jump(by);
    }

    /// It outlasts healing.
    pub fn set_wall_error(&mut self, node: NodeId, error_ns: i64) {
        self.trace(format_args!("FAULT {node:?}'s wall clock is {error_ns} ns off"));
        self.machine_mut(node).clocks.wall_error_ns = error_ns;
    }

    pub fn stall_disk(&mut self, node: NodeId, span: Duration) {
        self.trace(format_args!("FAULT {node:?}'s disk stalls for {span:?}"));
        let until = self.now + span;
        let stalled_until = &mut self.machine_mut(node).disk_stalled_until;
        *stalled_until = until.max(*stalled_until);
    }

    pub fn slow_disk(&mut self, node: NodeId, extra: Duration, span: Duration) {
        self.trace(format_args!("FAULT {node:?}'s syncs take {extra:?} longer for {span:?}"));
        self.machine_mut(node).disk_slowed = (self.now + span, extra);
    }

    /// Its host withholds all but one part in `times` of its processor time.
    pub fn slow_machine(&mut self, node: NodeId, times: u32, span: Duration) {
        self.trace(format_args!("FAULT {node:?} is {times} times slower for {span:?}"));
        self.machine_mut(node).slowed = (self.now + span, times);
    }

    /// Its watch keeps saying that it is nearly full, whether or not the node restarts.
    pub fn fill_disk(&mut self, node: NodeId, span: Duration) {
        self.trace(format_args!("FAULT {node:?}'s disk is nearly full for {span:?}"));
        let until = self.now + span;
        let full_until = &mut self.machine_mut(node).full_until;
        *full_until = until.max(*full_until);
        self.schedule(self.now, node, Event::DiskWatch(until));
    }

    /// It strikes one request in so many.
    pub fn ail_archive(&mut self, ailment: Ailment, one_in: usize, span: Duration) {
        self.trace(format_args!(
            "FAULT the archive, one time in {one_in}, for {span:?}: {ailment:?}"
        ));
        self.archive.set_ailment(Some((ailment, one_in)));
        self.archive_ails_until = self.now + span;
    }

    /// Cuts the links from `senders` to `receivers`, and not the other way.
    pub fn cut(&mut self, senders: &[NodeId], receivers: &[NodeId], cut: Cut) {
        self.trace(format_args!("FAULT {senders:?} cannot reach {receivers:?}: {cut:?}"));
        for &from in senders {
            receivers.iter().for_each(|&to| self.network.cut(from, to, cut));
        }
    }

    /// Also cuts what `senders` say to `receivers` by way of other nodes. No network does that by
    /// itself, but any message may be lost, and this leaves the protocol to cope with no detour.
    pub fn sever(&mut self, senders: &[NodeId], receivers: &[NodeId], cut: Cut) {
        self.cut(senders, receivers, cut);
        self.trace(format_args!("FAULT nor through any other node"));
        for &from in senders {
            receivers.iter().for_each(|&to| self.network.cut_detours(from, to, cut));
        }
    }

    /// All that `senders` send straight to `receivers` arrives, but only after it has queued.
    pub fn throttle(&mut self, senders: &[NodeId], receivers: &[NodeId], queue: Duration) {
        self.trace(format_args!("FAULT from {senders:?} to {receivers:?} takes {queue:?} longer"));
        for &from in senders {
            receivers.iter().for_each(|&to| self.network.throttle(from, to, queue));
        }
    }

    /// As after a change of route. It outlasts healing.
    pub fn set_link_delay(&mut self, one_way: Duration) {
        self.trace(format_args!("FAULT links between regions take {one_way:?}"));
        self.network.link_delay = one_way;
    }

    /// No message of this sort gets from one node to another.
    pub fn lose_all(&mut self, sort: Sign) {
        self.trace(format_args!("FAULT every {sort:?} is lost"));
        self.network.deaf_to.extend(self.placement.nodes().map(|node| (node, sort)));
    }

    /// Its clock is not corrected, though its requests are still dated.
    pub fn lose_polls_of(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT the polls of {node:?} are lost"));
        self.network.muted.push((node, Sign::Poll));
    }

    /// Loses every message that is on its way.
    pub fn drop_in_flight(&mut self) {
        self.trace(format_args!("FAULT all that is on its way is lost"));
        self.events.retain(|_, (_, event)| !matches!(event, Event::Arrival { .. }));
    }

    pub fn isolate(&mut self, side: &[NodeId], cut: Cut) {
        let others = self.others(side);
        self.cut(side, &others, cut);
        self.cut(&others, side, cut);
    }

    pub fn others(&self, side: &[NodeId]) -> Vec<NodeId> {
        self.placement().nodes().filter(|node| !side.contains(node)).collect()
    }

    /// Mends the network, starts what is down, makes room, and scrubs. Returns when the last harm will have ended.
    pub fn heal(&mut self) -> Duration {
        self.trace(format_args!("FAULT no more"));
        self.network.heal();
        self.archive.set_ailment(None);
        (self.ambush, self.false_hints) = (None, 0.0);
        let (mut end, mut was_any_full) = (self.last_arrival, false);
        for node in self.placement().nodes() {
            let machine = self.machine_mut(node);
            machine.down_until = Duration::ZERO;
            (machine.disk_slowed, machine.slowed) = Default::default();
            was_any_full |= !std::mem::take(&mut machine.full_until).is_zero();
            end = end.max(machine.paused_until).max(machine.disk_stalled_until);
            self.start(node);
            self.scrub(node);
        }
        if was_any_full { end.max(self.now) + FULL_DISK_HEEDED } else { end }
    }
}
