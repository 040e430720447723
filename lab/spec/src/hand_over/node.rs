//! A process that may host a lane: what it takes in, and what it replies.

use super::{EXPIRY, HandOver, HandOvers, Reply, Rule, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    Waiting,
    /// With its batch's date.
    Voting(Time),
    /// Unknown to the lane, as yet.
    Committed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// The true time at which the process started, which it does not know.
    pub born: Time,
    /// The lowest and highest that its clock has said.
    pub clock: Option<(Time, Time)>,
    /// A bit for each hand-over.
    pub seen: u8,
    /// They all have one key, so a lane keeps only one.
    pub member: Option<(usize, Stage)>,
}

impl HandOvers {
    pub(super) fn tell_time(&self, node: &mut Node, time: Time, all: &[HandOver]) {
        let (started, passed) = node.clock.unwrap_or((time, time));
        node.clock = Some((started.min(time), passed.max(time)));
        for (number, _) in all.iter().enumerate().filter(|(_, it)| it.deadline <= time) {
            node.seen &= !(1 << number);
        }
    }

    fn admits(&self, node: &Node, number: usize, it: &HandOver) -> bool {
        node.clock.is_some_and(|(started, passed)| {
            (started < it.sent || !self.keeps(Rule::IgnoreWhatWasSentBeforeTheStart))
                && (passed < it.deadline || !self.keeps(Rule::IgnoreWhatMayBeForgotten))
                && (node.seen & 1 << number == 0 || !self.keeps(Rule::IgnoreWhatWasSeen))
        })
    }

    /// It may be turned away at once, since the node does not lead or the lane is full.
    pub(super) fn receive(
        &self,
        node: &mut Node,
        number: usize,
        it: &mut HandOver,
        has_room: bool,
    ) {
        if !self.admits(node, number, it) {
            if !self.keeps(Rule::WhatIsIgnoredGetsNoReply) {
                it.reply(Reply::Returned);
            }
        } else if has_room && node.member.is_none() {
            node.seen |= 1 << number;
            node.member = Some((number, Stage::Waiting));
        } else {
            node.seen |= u8::from(self.keeps(Rule::WhatIsTurnedAwayIsRemembered)) << number;
            it.reply(Reply::Returned);
        }
    }

    pub(super) fn close_batch(&self, node: &mut Node, all: &[HandOver], now: Time) -> Option<()> {
        let (number, Stage::Waiting) = node.member? else { return None };
        let is_in_time = now <= all[number].deadline || !self.keeps(Rule::DatedByTheDeadline);
        is_in_time.then(|| node.member = Some((number, Stage::Voting(now))))
    }

    /// The lane sheds its transaction, or hears the outcome, or ends.
    pub(super) fn dismiss(&self, node: &mut Node, all: &mut [HandOver]) -> Option<()> {
        let (number, stage) = node.member?;
        all[number].reply(match stage {
            Stage::Waiting => Reply::Returned,
            _ if !self.keeps(Rule::WhatIsInAVoteIsNeverReturned) => Reply::Returned,
            Stage::Voting(_) | Stage::Committed => Reply::Unknown,
        });
        node.abandon(all);
        Some(())
    }
}

impl Node {
    /// A batch that was sent may commit without its lane.
    pub fn abandon(&mut self, all: &mut [HandOver]) {
        if let Some((number, Stage::Voting(date))) = self.member.take() {
            all[number].orphan = Some(date);
        }
    }
}

/// Whether a batch of this date can get every Yes. By the time a receipt expires, older attempts
/// are closed.
pub fn may_commit(date: Time, now: Time, commits: u8) -> bool {
    if now < EXPIRY { commits == 0 } else { date >= EXPIRY }
}
