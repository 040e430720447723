//! Finding an attempt's outcome without its coordinator.
//!
//! A leader whose Yes has waited too long asks every participant, itself included. One that has
//! not voted durably votes No. One that has voted Yes durably seals it against withdrawal. Any No
//! aborts; all sealed commits, at the identifier the coordinator would have found. A bookmark aborts.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{AttemptId, ControllerId, Moment, Subject, Time};

use super::ledger::Ledger;
use crate::api::{Counter, InDoubt};
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Errand, Origin, Outcome, Participants, Standing};

const IN_DOUBT_LISTED_MAX: usize = 100;

#[derive(Default)]
pub struct Recovery {
    inquiries: BTreeMap<AttemptId, Inquiry>,
}

struct Inquiry {
    /// Empty once the outcome is known.
    unsealed: Participants,
    highest_proposal: Time,
    ask_at: Moment,
    rounds: u32,
}

impl Recovery {
    pub fn tick(&mut self, ledger: &Ledger, cx: &mut Context) {
        self.inquiries.retain(|attempt, _| ledger.pending().contains_key(attempt));
        let mut due = Vec::new();
        for (&attempt, pending) in ledger.pending() {
            let extra = match pending.vote.prepare.origin {
                Origin::Bookmark(patience) => patience.min(cx.timing.close_after),
                _ => Duration::ZERO,
            };
            if cx.now < pending.since + cx.timing.inquire_after + extra {
                continue;
            }
            let inquiry = self.inquiries.entry(attempt).or_insert_with(|| Inquiry {
                unsealed: pending.vote.prepare.participants.clone(),
                highest_proposal: Time(0),
                ask_at: cx.now,
                rounds: 0,
            });
            if cx.now >= inquiry.ask_at {
                due.push((inquiry.ask_at, attempt));
            }
        }
        due.sort_unstable();
        for (_, attempt) in due.into_iter().take(cx.limits.inquiries_per_tick) {
            let inquiry = self.inquiries.get_mut(&attempt).expect("it was just seen");
            // Keen through an election, then slower: a lost majority may be gone for hours.
            inquiry.ask_at =
                cx.now + cx.timing.resend_after * if inquiry.rounds < 10 { 1 } else { 5 };
            inquiry.rounds += 1;
            for &participant in &inquiry.unsealed {
                cx.press_leader(participant, Errand::Inquire(attempt));
            }
        }
    }

    /// The outcome, if this report settles it.
    pub fn count(
        &mut self,
        from: ControllerId,
        attempt: AttemptId,
        standing: &Standing,
        cx: &mut Context,
    ) -> Option<Outcome> {
        let inquiry = self.inquiries.get_mut(&attempt).filter(|i| !i.unsealed.is_empty())?;
        let outcome = match standing {
            Standing::Yes(_) => return None,
            Standing::Sealed(proposal) => {
                inquiry.unsealed.retain(|participant| *participant != from);
                inquiry.highest_proposal = inquiry.highest_proposal.max(*proposal);
                if !inquiry.unsealed.is_empty() {
                    return None;
                }
                Outcome::Committed(attempt.committed_at(inquiry.highest_proposal))
            }
            Standing::Committed(id) => Outcome::Committed(*id),
            // A commit is not forgotten while we are in doubt, so this one never had the vote.
            Standing::Aborted(_) | Standing::Mistimed(_) | Standing::Forgotten => Outcome::Aborted,
        };
        inquiry.unsealed.clear();
        cx.count(match outcome {
            Outcome::Committed(_) => Counter::RecoveredCommit,
            Outcome::Aborted => Counter::RecoveredAbort,
        });
        Some(outcome)
    }

    /// A participant that has left an inquiry unanswered, about an attempt to change `subject`.
    pub fn silent_about(&self, subject: &Subject, ledger: &Ledger) -> Option<ControllerId> {
        let repeated = self.inquiries.iter().filter(|(_, inquiry)| inquiry.rounds > 1);
        repeated.take(IN_DOUBT_LISTED_MAX).find_map(|(attempt, inquiry)| {
            let mut changes = ledger.pending().get(attempt)?.vote.changes();
            inquiry.unsealed.first().copied().filter(|_| changes.any(|other| other == *subject))
        })
    }

    pub fn in_doubt(&self, ledger: &Ledger, now: Moment) -> Vec<InDoubt> {
        let describe = |(attempt, inquiry): (&AttemptId, &Inquiry)| {
            let pending = ledger.pending().get(attempt)?;
            Some(InDoubt {
                attempt: *attempt,
                waited: now.since(pending.since),
                holds: pending.vote.prepare.claims().map(|c| c.object.clone()).collect(),
                waiting_for: inquiry.unsealed.to_vec(),
            })
        };
        self.inquiries.iter().filter_map(describe).take(IN_DOUBT_LISTED_MAX).collect()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("inquiries", self.inquiries.len());
    }
}
