//! Coordinating one attempt: ask every participant at once, and count the votes.
//!
//! The attempt is committed the moment every vote is a durable Yes, whether or not anyone has
//! counted them. The coordinator only finds out, so it needs no log.

use hopwire_model::{AttemptId, Claim, ControllerId, HistoryId, Moment, NodeId, Record, Time};

use crate::api::{Counter, Failure};
use crate::context::Context;
use crate::message::{Age, Asker, Contest, Errand, Outcome, Participants, Prepare, Standing, Stop};
use crate::timing::{RESEND_AFTER, WITHDRAW_AFTER};

pub struct Commit {
    pub record: Record,
    shares: Vec<Share>,
    resend_at: Moment,
    withdraw_at: Moment,
    /// Once set, an unsealed Yes may turn into a No, and no longer counts.
    withdrawn_over: Option<ControllerId>,
}

struct Share {
    controller: ControllerId,
    prepare: Prepare,
    proposal: Option<Time>,
}

pub enum Decision {
    Committed(HistoryId),
    Aborted {
        failure: Failure,
        contested: Vec<Contest>,
    },
    /// The participants have moved on. Only the receipt can tell what happened.
    Forgotten,
}

/// What a finished program asks for.
pub struct Plan {
    pub age: Age,
    pub record: Record,
    pub claims: Vec<Claim>,
    pub stops: Vec<Stop>,
    pub insist: bool,
}

impl Commit {
    pub fn begin(plan: Plan, cx: &mut Context) -> Self {
        let Plan { age, record, claims, stops, insist } = plan;
        // Every controller it read from votes, even if it read only at a past identifier.
        let mut participants = Participants::new();
        for stop in &stops {
            cx.links.learn_leader(stop.leader);
            participants.extend(stop.node.controller().filter(|c| !participants.contains(c)));
        }
        let home = cx.topology.owner(&record.call.object);
        let share = |&controller| Share {
            controller,
            proposal: None,
            prepare: Prepare {
                attempt: record.attempt,
                age,
                coordinator: Asker { node: cx.me, reporter: reporter(controller, &stops, cx) },
                participants: participants.clone(),
                request: record.call.key.clone(),
                claims: Vec::new(),
                receipt: (controller == home)
                    .then(|| (record.call.receipt_key(), Box::new(record.clone()))),
                insist,
            },
        };
        let mut shares: Vec<Share> = participants.iter().map(share).collect();
        for claim in claims {
            let owner = cx.topology.owner(&claim.object);
            let share = shares.iter_mut().find(|share| share.controller == owner);
            share.expect("a claim's owner is a participant").prepare.claims.push(claim);
        }
        for share in &shares {
            cx.tell_leader(share.controller, Errand::Prepare(Box::new(share.prepare.clone())));
        }
        Self {
            record,
            shares,
            resend_at: cx.now + RESEND_AFTER,
            withdraw_at: cx.now + WITHDRAW_AFTER,
            withdrawn_over: None,
        }
    }

    pub fn attempt(&self) -> AttemptId {
        self.record.attempt
    }

    /// Counts one report. If that decides the attempt, tells the participants.
    pub fn count(
        &mut self,
        from: ControllerId,
        standing: Standing,
        cx: &mut Context,
    ) -> Option<Decision> {
        let proposal = match standing {
            Standing::Yes(_) if self.withdrawn_over.is_some() => return None,
            Standing::Yes(proposal) | Standing::Sealed(proposal) => proposal,
            Standing::Committed(id) => return Some(self.commit(id, cx)),
            Standing::Aborted(contested) => return Some(self.abort(contested, cx)),
            Standing::Forgotten => return Some(Decision::Forgotten),
        };
        self.shares.iter_mut().find(|share| share.controller == from)?.proposal = Some(proposal);
        let highest = self.shares.iter().try_fold(Time(0), |t, s| Some(t.max(s.proposal?)))?;
        Some(self.commit(self.attempt().committed_at(highest), cx))
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.withdrawn_over.is_none() && cx.now >= self.withdraw_at {
            self.withdraw(cx);
        }
        if cx.now < self.resend_at {
            return;
        }
        self.resend_at = cx.now + RESEND_AFTER;
        for share in &self.shares {
            if self.withdrawn_over.is_some() {
                cx.press_leader(share.controller, Errand::Withdraw(self.attempt()));
            } else if share.proposal.is_none() {
                cx.press_leader(share.controller, Errand::Prepare(Box::new(share.prepare.clone())));
            }
        }
    }

    /// Stops waiting for a silent participant, so that the others can drop their holds.
    fn withdraw(&mut self, cx: &mut Context) {
        cx.count(Counter::Withdrawn);
        let silent = self.shares.iter().find(|share| share.proposal.is_none());
        self.withdrawn_over = Some(silent.expect("undecided, so a vote is missing").controller);
        self.shares.iter_mut().for_each(|share| share.proposal = None);
        self.resend_at = cx.now;
    }

    fn commit(&self, id: HistoryId, cx: &mut Context) -> Decision {
        self.announce(Outcome::Committed(id), cx);
        Decision::Committed(id)
    }

    fn abort(&self, contested: Vec<Contest>, cx: &mut Context) -> Decision {
        self.announce(Outcome::Aborted, cx);
        let failure = match (contested.first(), self.withdrawn_over) {
            (Some(contest), _) => Failure::Contended(contest.object.clone()),
            (None, Some(silent)) => Failure::Unreachable(silent),
            (None, None) => Failure::Contended(self.record.call.object.clone()),
        };
        Decision::Aborted { failure, contested }
    }

    /// Sent once. A participant that misses it asks the others.
    fn announce(&self, outcome: Outcome, cx: &mut Context) {
        for share in &self.shares {
            cx.tell_leader(share.controller, Errand::Outcome(self.attempt(), outcome));
        }
    }
}

/// A replica in our region that has just run the program, and so is alive and in touch with its
/// leader. Should it fail to report, the prepare is sent again and the leader answers.
fn reporter(controller: ControllerId, stops: &[Stop], cx: &Context) -> Option<NodeId> {
    let region = |node| cx.topology.region(node);
    let mut nodes = stops.iter().map(|stop| stop.node);
    nodes.find(|&node| node.controller() == Some(controller) && region(node) == region(cx.me))
}
