//! Answers that may not leave yet.
//!
//! Once a client has seen an identifier, every transaction that begins later must get a higher
//! one, even if it shares no object with this one. Holding each answer until the cluster's clock
//! has surely passed its identifier is what makes the serial order follow real time.

use std::collections::BTreeMap;

use hopwire_model::{HistoryId, Moment, Time};

use crate::api::{Answer, Failure, Ticket};
use crate::context::Context;
use crate::limits::Footprint;

#[derive(Default)]
pub struct Answers {
    unpassed: BTreeMap<(Time, Ticket), Held>,
}

struct Held {
    answer: Answer,
    deadline: Moment,
}

impl Answers {
    pub fn hold(&mut self, ticket: Ticket, answer: Answer, until: HistoryId, deadline: Moment) {
        self.unpassed.insert((until.time, ticket), Held { answer, deadline });
    }

    pub fn release_passed(&mut self, cx: &mut Context) {
        while let Some(first) = self.unpassed.first_entry()
            && Some(first.key().0) <= cx.passed_time()
        {
            let ((_, ticket), held) = first.remove_entry();
            cx.answer(ticket, held.answer);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.release_passed(cx);
        let now = cx.now;
        for ((_, ticket), held) in self.unpassed.extract_if(.., |_, held| now >= held.deadline) {
            let is_settled = matches!(held.answer, Answer::Settled { .. });
            cx.answer(
                ticket,
                Answer::Failed(if is_settled { Failure::Unknown } else { Failure::NoClock }),
            );
        }
    }

    pub fn next_wakeup(&self, cx: &Context) -> Moment {
        let first = self.unpassed.keys().next();
        first.and_then(|&(time, _)| cx.passes_at(time)).unwrap_or(Moment::MAX)
    }

    pub fn is_idle(&self) -> bool {
        self.unpassed.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("held answers", self.unpassed.len());
    }
}
