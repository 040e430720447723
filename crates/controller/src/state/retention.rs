//! When receipts expire.
//!
//! Cluster time cannot say. It may leap, and an identifier may be long past before anybody knows
//! that its transaction committed. So a controller keeps its own *uptime*, which its leaders
//! measure and log, and notes now and then which outcomes it has. A receipt expires when such a
//! note is old enough. This is all in the state machine, so replicas agree whatever their settings.
//!
//! Each node has a setting of its own, and one may be out of date. So a leader goes by the longest among
//! the replicas, and lets nothing expire on its own word alone.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_directory::since;
use hopwire_model::{ControllerId, Moment, Retentions, Sent, Time};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::{Outputs, View};
use serde::{Deserialize, Serialize};

/// About as many notes are kept, and a receipt may outlive its retention by three such parts.
const PARTS: u32 = 64;
/// What a leader has counted and not logged is lost with it. An idle one logs only once a part,
/// since every entry wakes its group and calls for a checkpoint.
const LOG_EVERY_MAX: Duration = Duration::from_secs(10);
/// Two polls of the witnesses.
const SILENCE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retention {
    uptime: Duration,
    /// By that uptime, every receipt from before that time was here. Oldest first.
    notes: VecDeque<(Duration, Time)>,
    expired_before: Time,
    /// The setting under which receipts last expired.
    expired_under: Duration,
    used: Retentions,
}

/// What a leader logs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Aging {
    /// All of it passed after the last such command had committed.
    pub elapsed: Duration,
    pub keep_for: Duration,
    /// The setting, which is that without the grace.
    pub retention: Duration,
}

/// A leader's measure of the time in which it could have served a resend.
#[derive(Default)]
pub struct Stopwatch {
    counted: Duration,
    read_at: Option<Moment>,
    /// The latest cluster time that it has seen pass.
    passed: Time,
    /// Its last count is on its way through the log.
    is_stopped: bool,
    /// Nothing has been applied since its last count was.
    is_idle: bool,
}

impl Retention {
    pub fn resumed(expired_before: Time, expired_under: Duration, used: Retentions) -> Self {
        Self { expired_before, expired_under, used, ..Self::default() }
    }

    pub fn used(&self) -> &Retentions {
        &self.used
    }

    pub fn expired_under(&self) -> Duration {
        self.expired_under
    }

    pub fn expired_before(&self) -> Time {
        self.expired_before
    }

    /// Whether a request of that `age`, which finds no receipt, may yet have been applied. Settings
    /// differ between nodes and change, so this goes by what has in fact expired.
    pub fn may_have_forgotten(&self, sent: Sent, age: Duration, view: &View) -> bool {
        let grace = view.timing.grace_under(self.expired_under.min(view.timing.receipt_retention));
        self.expired_before > Time(0)
            && (age > grace || sent.doubt_after.is_some_and(|time| time < self.expired_before))
    }

    /// No receipt from before `complete_before` is still to come.
    pub fn age(&mut self, Aging { elapsed, keep_for, retention }: Aging, complete_before: Time) {
        self.uptime = self.uptime.saturating_add(elapsed);
        let age = |(noted_at, _): &(Duration, Time)| self.uptime.saturating_sub(*noted_at);
        while let Some((_, time)) = self.notes.pop_front_if(|note| age(note) >= keep_for) {
            (self.expired_before, self.expired_under) = (time, retention);
            self.used.extend([(retention, time)]);
        }
        let is_due = self.notes.back().is_none_or(|last| age(last) >= keep_for / PARTS);
        if is_due && complete_before > self.noted_before() {
            self.notes.push_back((self.uptime, complete_before));
        }
    }

    /// If not, an idle controller need log nothing.
    pub fn has_more_to_expire(&self, complete_before: Time) -> bool {
        self.noted_before().max(complete_before) > self.expired_before
    }

    /// Every receipt from before this time is here, or has expired.
    pub fn noted_before(&self) -> Time {
        self.notes.back().map_or(self.expired_before, |&(_, time)| time)
    }
}

impl Stopwatch {
    /// Called at every `forget_every`. A longer gap was a pause, which nobody saw pass.
    ///
    /// A request grows old by the `closed` timestamp, so receipts must not age while the witnesses
    /// stand still. Nor must they while any `is_withheld` by the archive.
    pub fn read(
        &mut self,
        controller: ControllerId,
        closed: Time,
        is_withheld: bool,
        view: &View,
        out: &mut Outputs,
    ) -> Option<Aging> {
        let last = self.read_at.replace(view.now).filter(|_| !self.is_stopped)?;
        let before = if self.passed == Time(0) { closed } else { self.passed };
        self.passed = view.passed_time()?.max(before);
        let elapsed = view.now.since(last).min(self.passed.since(before));
        if !is_withheld && are_resends_served(self.passed, view) {
            self.counted += elapsed.min(2 * view.timing.forget_every);
        }
        let part = view.timing.receipt_retention / PARTS;
        if self.counted < if self.is_idle { part } else { part.min(LOG_EVERY_MAX) } {
            return None;
        }
        let retention = consult_replicas(controller, view, out)?;
        let keep_for = retention.saturating_add(view.timing.grace_under(retention));
        self.is_stopped = true;
        Some(Aging { elapsed: self.counted, keep_for, retention })
    }

    pub fn restart(&mut self, now: Moment) {
        *self = Self { read_at: Some(now), passed: self.passed, is_idle: true, ..Self::default() };
    }

    pub fn note_activity(&mut self) {
        self.is_idle = false;
    }
}

/// The longest retention of the nodes that hold `controller`, or `None` unless another has just told its own.
/// It asks them again, so that the next call knows of any edit.
fn consult_replicas(controller: ControllerId, view: &View, out: &mut Outputs) -> Option<Duration> {
    let own = view.timing.receipt_retention;
    let hosts = &view.placement().replicas(controller).hosted;
    let others = || hosts.nodes().filter(|&node| node != view.me);
    if !view.catalog().may_use(since::RETENTIONS) || others().next().is_none() {
        return Some(own);
    }
    others().for_each(|node| out.send(node, Message::Node(ToNode::AskRetention)));
    Some(view.peers.retentions.longest_of(others(), view.now)?.max(own))
}

/// A resend needs an open cluster, and a date from most witnesses. This node's clock runs on for
/// some seconds without them, in which it would not hear of a halt either.
fn are_resends_served(passed: Time, view: &View) -> bool {
    passed.since(view.said_time()) <= SILENCE_MAX
        && view.time_if_current().is_some()
        && !view.catalog().is_closed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_last_for_their_uptime_in_few_notes_however_their_times_leap() {
        let mut retention = Retention::default();
        let aging = Aging {
            elapsed: Duration::from_secs(1),
            keep_for: Duration::from_secs(640),
            retention: Duration::from_secs(580),
        };
        let time = |second: u64| Time(second.pow(4));
        for second in 1..3_000 {
            retention.age(aging, time(second));
            let [earliest, latest] = [650, 640].map(|ago| time(second.saturating_sub(ago)));
            assert!((earliest..=latest).contains(&retention.expired_before()), "at {second}");
            assert!(retention.notes.len() <= 65);
        }
        (0..660).for_each(|_| retention.age(aging, time(3_000)));
        assert!(!retention.has_more_to_expire(time(3_000)));
    }
}
