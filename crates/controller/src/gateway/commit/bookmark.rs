//! A transaction that changes nothing need not contend with anyone.
//!
//! Only its receipt ties it to an identifier. So the owner of the addressed object votes on the
//! receipt alone, which is a *bookmark*, and its proposal is the identifier. The program then runs
//! with every read pinned to that cut, which needs no holds and no validation. The commit brings
//! the record of that run in place of the one that was voted on.
//!
//! Nobody but the coordinator has that record. So a bookmark is never sealed: an inquiry aborts
//! it, and the coordinator believes in its commit only when the owner reports it.

use std::sync::Arc;

use hopwire_model::{Claim, HistoryId, Record};
use hopwire_vm::Invocation;

use super::{Commit, Plan, Stage};
use crate::admission::Rank;
use crate::api::{Counter, Failure};
use crate::context::Context;
use crate::message::{
    Amendment, Commitment, Ending, Errand, Homecoming, Journey, Message, Outcome, Participants, Run,
};

impl Commit {
    /// `plan` is from an ordinary run, which shows where the pinned one is likely to go.
    pub fn bookmark(plan: Plan, cx: &mut Context) -> Self {
        cx.count(Counter::Bookmarked);
        plan.learn_leaders(cx);
        let home = cx.topology.owner(&plan.record.call.object);
        let mut share = plan.share(home, &Participants::from_slice(&[home]), cx);
        (share.prepare.is_bookmark, share.prepare.insist) = (true, false);
        share.ask(cx);
        let sources = plan.participants();
        Self { sources, ..Self::voting(plan.record, vec![share], cx) }
    }

    pub(super) fn read_at(&mut self, cut: HistoryId, cx: &mut Context) {
        self.stage = Stage::Reading { cut, withdraw_at: cx.now + cx.timing.withdraw_after };
        // Otherwise the program would wait for one floor after another.
        for &source in &self.sources {
            cx.tell_leader(source, Errand::RaiseFloor(cut.time));
        }
        let Record { call, program, time, .. } = self.record.clone();
        let journey = Journey { cut: Some(cut), ..Journey::new(self.shares[0].prepare.age, 0) };
        let invocation = Invocation { call, program, time, now: cut.time };
        let run = Run::new(cx.me, invocation, journey, Rank::FIRST);
        if let Some(first_stop) = cx.next_stop(&run) {
            cx.send_watched(first_stop, Message::Run(Box::new(run)));
        }
    }

    /// Takes what a pinned run brought home.
    pub fn close_bookmark(&mut self, Homecoming { journey, ending }: Homecoming, cx: &mut Context) {
        let id = match self.stage {
            Stage::Reading { cut, .. } if journey.cut == Some(cut) => cut,
            _ => return,
        };
        match ending {
            Ending::Finished { finished, .. } if !finished.claims.iter().any(Claim::appends) => {
                let (verdict, hops) = (finished.verdict, journey.hops());
                let record = Record { verdict, hops, ..self.record.clone() };
                let amendment = Some(Arc::new(Amendment { claims: Vec::new(), record }));
                let commitment = Commitment { id, amendment };
                let home = self.shares[0].controller;
                self.announce(&Outcome::Committed(commitment.clone()), &[home], cx);
                self.stage = Stage::Closing(commitment);
                self.shares[0].resend_at = cx.now + cx.timing.resend_after;
            }
            Ending::Stopped(failure) | Ending::TurnedAway(failure) => self.withdraw(failure, cx),
            _ => {
                cx.count(Counter::BookmarkDropped);
                self.withdraw(Failure::Contended(self.record.call.object.clone()), cx);
            }
        }
    }
}
