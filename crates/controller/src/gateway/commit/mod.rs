//! Coordinating one attempt: ask every participant at once, and count the votes.
//!
//! The attempt is committed the moment every vote is a durable Yes, whether or not anyone has
//! counted them. The coordinator only finds out, so it needs no log.
//!
//! If the attempt has a *decider*, the owner of a hot object, that one is asked last. It runs the
//! program again, and its vote is the outcome. If it changes nothing, it may be a [`bookmark`].

mod ahead;
mod bookmark;
mod plan;

use hopwire_model::{AttemptId, ControllerId, HistoryId, Moment, NodeId, Record, Time};

pub use self::ahead::send_ahead;
pub use self::plan::Plan;
use crate::api::{Counter, Failure, Receipt};
use crate::context::Context;
use crate::message::{Commitment, Contest, Errand, Outcome, Participants, Prepare, Standing};

pub struct Commit {
    record: Record,
    shares: Vec<Share>,
    /// Where a bookmarked program is expected to read.
    sources: Participants,
    stage: Stage,
}

enum Stage {
    Voting {
        withdraw_at: Moment,
    },
    /// The decider may commit at any moment, so there is no withdrawing.
    Referred,
    /// A bookmark is in place, and the program is running at its cut.
    Reading {
        cut: HistoryId,
        withdraw_at: Moment,
    },
    /// The bookmark's owner has been asked to commit it, which an inquiry may yet forestall.
    Closing(Commitment),
    /// An unsealed Yes may turn into a No, and no longer counts.
    Withdrawn(Failure),
}

struct Share {
    controller: ControllerId,
    prepare: Prepare,
    proposal: Option<Time>,
    /// If the controller is busy, its replica in our region. It passes errands on to the leader,
    /// except those that are sent again.
    relay: Option<NodeId>,
    resend_at: Moment,
}

pub enum Decision {
    Committed(Box<Receipt>),
    Aborted {
        failure: Failure,
        contested: Vec<Contest>,
    },
    /// Aborted, since this controller had got to a time that `now()` did not suit.
    Mistimed(ControllerId, Time),
    /// The participants have moved on. Only the receipt can tell what happened.
    Forgotten,
}

impl Commit {
    pub fn begin(plan: Plan, cx: &mut Context) -> Self {
        plan.learn_leaders(cx);
        let (record, shares) = plan.divide(cx);
        shares.iter().filter(|share| share.is_awaited()).for_each(|share| share.ask(cx));
        let mut commit = Self::voting(record, shares, cx);
        commit.refer_if_due(cx);
        commit
    }

    fn voting(record: Record, shares: Vec<Share>, cx: &Context) -> Self {
        let stage = Stage::Voting { withdraw_at: cx.now + cx.timing.withdraw_after };
        Self { record, shares, sources: Participants::new(), stage }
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
            Standing::Yes(_) if !matches!(self.stage, Stage::Voting { .. }) => return None,
            Standing::Yes(proposal) | Standing::Sealed(proposal) => proposal,
            Standing::Committed(commitment) => return Some(self.commit(commitment, cx)),
            Standing::Aborted(contested) => return Some(self.abort(contested, cx)),
            Standing::Mistimed(reached) => {
                self.announce(&Outcome::Aborted, &[], cx);
                return Some(Decision::Mistimed(from, reached));
            }
            Standing::Forgotten => return Some(Decision::Forgotten),
        };
        self.shares.iter_mut().find(|share| share.controller == from)?.proposal = Some(proposal);
        self.refer_if_due(cx);
        let highest = self.shares.iter().try_fold(Time(0), |t, s| Some(t.max(s.proposal?)))?;
        let id = self.attempt().committed_at(highest);
        if self.shares[0].prepare.is_bookmark {
            self.read_at(id, cx);
            return None;
        }
        Some(self.commit(Commitment::as_voted(id), cx))
    }

    fn refer_if_due(&mut self, cx: &mut Context) {
        if !matches!(self.stage, Stage::Voting { .. }) || self.shares.iter().any(Share::is_awaited)
        {
            return;
        }
        let highest = self.shares.iter().filter_map(|share| share.proposal).max();
        for share in &mut self.shares {
            if let Some(referral) = &mut share.prepare.referral {
                referral.highest_proposal = highest.unwrap_or_default();
                cx.tell_leader(share.controller, share.errand());
                self.stage = Stage::Referred;
                share.resend_at = cx.now + cx.timing.resend_after;
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        match self.stage {
            Stage::Voting { withdraw_at } if cx.now >= withdraw_at => {
                let silent = self.shares.iter().find(|share| share.is_awaited());
                let silent = silent.expect("a vote is missing").controller;
                self.withdraw(Failure::Unreachable(silent), cx);
            }
            Stage::Reading { withdraw_at, .. } if cx.now >= withdraw_at => {
                self.withdraw(Failure::Contended(self.record.call.object.clone()), cx);
            }
            _ => {}
        }
        let attempt = self.attempt();
        let now = cx.now;
        for share in self.shares.iter_mut().filter(|share| now >= share.resend_at) {
            let errand = match &self.stage {
                Stage::Voting { .. }
                    if share.is_awaited() && cx.reminders.allow(share.controller, attempt, now) =>
                {
                    share.errand()
                }
                Stage::Referred if share.prepare.referral.is_some() => share.errand(),
                Stage::Closing(commitment) => Errand::Outcome {
                    attempt,
                    outcome: Outcome::Committed(commitment.clone()),
                    asker: Some(share.prepare.coordinator),
                },
                Stage::Withdrawn(_) => Errand::Withdraw(attempt),
                _ => continue,
            };
            share.resend_at = now + cx.timing.resend_after;
            cx.press_leader(share.controller, errand);
        }
    }

    /// Stops waiting, so that the participants can drop their holds.
    fn withdraw(&mut self, failure: Failure, cx: &mut Context) {
        cx.count(Counter::Withdrawn);
        self.stage = Stage::Withdrawn(failure);
        for share in &mut self.shares {
            (share.proposal, share.resend_at) = (None, cx.now);
        }
    }

    fn commit(&self, commitment: Commitment, cx: &mut Context) -> Decision {
        let record = commitment.record(&self.record).clone();
        let history_id = commitment.id;
        if !matches!(self.stage, Stage::Closing(_)) {
            self.announce(&Outcome::Committed(commitment), &record.amended, cx);
        }
        Decision::Committed(Box::new(Receipt { history_id, record }))
    }

    fn abort(&self, contested: Vec<Contest>, cx: &mut Context) -> Decision {
        self.announce(&Outcome::Aborted, &[], cx);
        let failure = match (contested.first(), &self.stage) {
            (Some(contest), _) => Failure::Contended(contest.object.clone()),
            (None, Stage::Withdrawn(failure)) => failure.clone(),
            (None, _) => Failure::Contended(self.record.call.object.clone()),
        };
        Decision::Aborted { failure, contested }
    }

    /// After an abort, asks every participant to keep all that the attempt claimed for the next.
    pub fn reserve_everything(&self, cx: &mut Context) {
        for Share { controller, prepare, .. } in &self.shares {
            let wanted = prepare.claims.iter().map(|claim| Contest::over(claim, false)).collect();
            cx.tell_leader(*controller, Errand::Reserve(prepare.age, wanted));
        }
    }

    /// Sent once. A participant that misses it asks the others.
    fn announce(&self, outcome: &Outcome, to_confirm: &[ControllerId], cx: &mut Context) {
        for Share { controller, prepare, relay, .. } in &self.shares {
            let asker = to_confirm.contains(controller).then_some(prepare.coordinator);
            let errand =
                Errand::Outcome { attempt: self.attempt(), outcome: outcome.clone(), asker };
            let (to, message) = cx.route(*controller, *relay, errand);
            // No client waits for it, and a busy replica will soon be sent something else.
            if relay.is_some() && asker.is_none() && matches!(outcome, Outcome::Committed(_)) {
                cx.send_unhurried(to, message);
            } else {
                cx.send(to, message);
            }
        }
    }
}

impl Share {
    /// Whether its vote is wanted before anything else can happen.
    fn is_awaited(&self) -> bool {
        self.proposal.is_none() && self.prepare.referral.is_none()
    }

    fn ask(&self, cx: &mut Context) {
        let (to, prepare) = cx.route(self.controller, self.relay, self.errand());
        cx.send(to, prepare);
    }

    fn errand(&self) -> Errand {
        Errand::Prepare(Box::new(self.prepare.clone()))
    }
}
