//! Answers that wait for their identifier to pass.
//!
//! Once a client has seen an identifier, every transaction that begins later must get a higher
//! one, even if it shares no object with this one. Holding each answer until the cluster's clock
//! has surely passed its identifier is what makes the serial order follow real time.

use std::collections::BTreeMap;

use hopwire_model::{HistoryId, Moment, Time};

use crate::api::{Answer, Failure, Ticket};
use crate::context::Context;

#[derive(Default)]
pub struct Answers {
    held: BTreeMap<(Time, Ticket), (Answer, Moment)>,
}

impl Answers {
    pub fn hold(&mut self, ticket: Ticket, answer: Answer, until: HistoryId, deadline: Moment) {
        self.held.insert((until.time, ticket), (answer, deadline));
    }

    pub fn release_passed(&mut self, cx: &mut Context) {
        while let Some(first) = self.held.first_entry()
            && Some(first.key().0) <= cx.passed_time()
        {
            let ((_, ticket), (answer, _)) = first.remove_entry();
            cx.answer(ticket, answer);
        }
    }

    /// Gives up on answers that a stopped clock keeps from their clients.
    pub fn tick(&mut self, cx: &mut Context) {
        self.release_passed(cx);
        let now = cx.now;
        let overdue = self.held.extract_if(.., |_, (_, deadline)| now >= *deadline);
        for ((_, ticket), (answer, _)) in overdue {
            let failure = match answer {
                Answer::Settled { .. } => Failure::Unknown,
                _ => Failure::NoClock,
            };
            cx.answer(ticket, Answer::Failed(failure));
        }
    }

    pub fn next_wakeup(&self, cx: &Context) -> Moment {
        self.held.keys().next().and_then(|&(time, _)| cx.passes_at(time)).unwrap_or(Moment::MAX)
    }

    pub fn is_idle(&self) -> bool {
        self.held.is_empty()
    }
}
