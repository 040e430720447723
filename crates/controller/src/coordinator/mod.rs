//! Coordinating one attempt: ask every participant at once, and count the votes.
//!
//! The attempt is committed the moment every vote is a durable Yes, whether or not anyone has
//! counted them (parallel commits). The coordinator only finds out, so it needs no log. A gateway
//! coordinates one transaction at a time, and a lane a batch. They do it alike.

mod attempt;

use hopwire_model::{AttemptId, Claim, ControllerId, HistoryId, Moment, NodeId, Time};

pub use self::attempt::{Attempt, Route};
use crate::api::Counter;
use crate::context::Context;
use crate::message::{Errand, Objection, Outcome, Prepare, Standing};

pub struct Coordinator {
    attempt: AttemptId,
    shares: Vec<Share>,
    stage: Stage,
}

enum Stage {
    Voting {
        withdraw_at: Moment,
    },
    /// Every vote is in, and is Yes.
    Agreed,
    /// An unsealed Yes may turn into a No, and no longer counts.
    Withdrawn {
        silent: Vec<ControllerId>,
    },
}

struct Share {
    controller: ControllerId,
    prepare: Prepare,
    proposal: Option<Time>,
    /// It passes errands on to the leader, except those that are sent again.
    relay: Option<NodeId>,
    resend_at: Moment,
}

pub enum Decision {
    Committed(HistoryId),
    Aborted {
        objections: Vec<Objection>,
        /// Those that had not voted, if it was withdrawn.
        silent: Vec<ControllerId>,
    },
    /// Aborted, since this controller had got to a time that `now()` did not suit.
    Mistimed(ControllerId, Time),
    /// The participants have moved on. Only the receipts can tell what happened.
    Forgotten,
}

impl Coordinator {
    pub fn attempt(&self) -> AttemptId {
        self.attempt
    }

    /// Sends the prepares that `is_due` picks.
    pub fn ask(&self, is_due: impl Fn(&Prepare) -> bool, cx: &mut Context) {
        for share in self.shares.iter().filter(|share| is_due(&share.prepare)) {
            let (to, prepare) = cx.route(share.controller, share.relay, share.errand());
            cx.send(to, prepare);
        }
    }

    /// Counts one report. If that decides the attempt, [`Self::announce`] it.
    pub fn count(&mut self, from: ControllerId, standing: Standing) -> Option<Decision> {
        let proposal = match (standing, &self.stage) {
            (Standing::Yes(proposal), Stage::Voting { .. }) => proposal,
            (Standing::Sealed(proposal), Stage::Voting { .. } | Stage::Withdrawn { .. }) => {
                proposal
            }
            (Standing::Yes(_) | Standing::Sealed(_), _) => return None,
            (Standing::Committed(id), _) => return Some(Decision::Committed(id)),
            (Standing::Aborted(objections), Stage::Withdrawn { silent }) => {
                return Some(Decision::Aborted { objections, silent: silent.clone() });
            }
            (Standing::Aborted(objections), _) => {
                return Some(Decision::Aborted { objections, silent: Vec::new() });
            }
            (Standing::Mistimed(reached), _) => return Some(Decision::Mistimed(from, reached)),
            (Standing::Forgotten, _) => return Some(Decision::Forgotten),
        };
        self.shares.iter_mut().find(|share| share.controller == from)?.proposal = Some(proposal);
        let highest = self.shares.iter().try_fold(Time(0), |t, s| Some(t.max(s.proposal?)))?;
        self.stage = Stage::Agreed;
        Some(Decision::Committed(self.attempt.committed_at(highest)))
    }

    /// Sent once. A participant that misses it asks the others.
    pub fn announce(&self, decision: &Decision, cx: &mut Context) {
        let outcome = match *decision {
            Decision::Committed(id) => Outcome::Committed(id),
            Decision::Aborted { .. } | Decision::Mistimed(..) => Outcome::Aborted,
            Decision::Forgotten => return,
        };
        for &Share { controller, relay, .. } in &self.shares {
            let (to, message) = cx.route(controller, relay, Errand::Outcome(self.attempt, outcome));
            // No client waits for it, and a busy replica will soon be sent something else.
            if relay.is_some() && matches!(outcome, Outcome::Committed(_)) {
                cx.send_unhurried(to, message);
            } else {
                cx.send(to, message);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if matches!(self.stage, Stage::Voting { withdraw_at } if cx.now >= withdraw_at) {
            self.withdraw(cx);
        }
        let (attempt, now) = (self.attempt, cx.now);
        for share in self.shares.iter_mut().filter(|share| now >= share.resend_at) {
            let errand = match self.stage {
                Stage::Voting { .. }
                    if share.proposal.is_none()
                        && cx.reminders.allow(share.controller, attempt, now) =>
                {
                    share.errand()
                }
                Stage::Withdrawn { .. } => Errand::Withdraw(attempt),
                _ => continue,
            };
            share.resend_at = now + cx.timing.resend_after;
            cx.press_leader(share.controller, errand);
        }
    }

    /// Stops waiting, so that the participants can drop their holds.
    pub fn withdraw(&mut self, cx: &mut Context) {
        cx.count(Counter::Withdrawn);
        let silent = self.shares.iter().filter(|share| share.proposal.is_none());
        self.stage = Stage::Withdrawn { silent: silent.map(|share| share.controller).collect() };
        for share in &mut self.shares {
            (share.proposal, share.resend_at) = (None, cx.now);
        }
    }

    pub fn into_claims(self) -> Vec<Claim> {
        let parts = self.shares.into_iter().flat_map(|share| share.prepare.parts);
        parts.flat_map(|part| part.claims).collect()
    }
}

impl Share {
    fn errand(&self) -> Errand {
        Errand::Prepare(Box::new(self.prepare.clone()))
    }
}
