//! Answers that may not leave yet.
//!
//! Once a client has seen an identifier, every transaction that begins later must get a higher
//! one, even if it shares no object with this one. Holding each answer until the cluster's clock
//! has surely passed its identifier is what makes the serial order follow real time.
//!
//! A transaction that was amended after its votes also waits until the amended controllers have
//! their changes durably. Both waits apply just the same to an answer from a receipt.

use std::collections::BTreeMap;

use hopwire_model::{AttemptId, ControllerId, HistoryId, Moment, Time};

use crate::api::{Answer, Counter, Failure, Ticket};
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Errand, Standing};

#[derive(Default)]
pub struct Answers {
    unconfirmed: BTreeMap<(AttemptId, Ticket), Unconfirmed>,
    unpassed: BTreeMap<(Time, Ticket), Held>,
}

struct Held {
    answer: Answer,
    deadline: Moment,
}

struct Unconfirmed {
    held: Held,
    time: Time,
    by: Vec<ControllerId>,
    ask_at: Moment,
}

impl Answers {
    pub fn hold(&mut self, ticket: Ticket, answer: Answer, until: HistoryId, deadline: Moment) {
        let amended = answer.receipt().map(|receipt| &receipt.record);
        let amended = amended.filter(|r| !r.amended.is_empty());
        match amended.map(|record| (record.attempt, record.amended.clone())) {
            Some((attempt, by)) => {
                let (held, time) = (Held { answer, deadline }, until.time);
                let unconfirmed = Unconfirmed { held, time, by, ask_at: Moment::default() };
                self.unconfirmed.insert((attempt, ticket), unconfirmed);
            }
            None => drop(self.unpassed.insert((until.time, ticket), Held { answer, deadline })),
        }
    }

    pub fn handle_report(&mut self, from: ControllerId, attempt: AttemptId, standing: &Standing) {
        // A controller forgets a commit only after it has had it.
        if !matches!(standing, Standing::Committed(_) | Standing::Forgotten) {
            return;
        }
        let tickets = (attempt, Ticket(0))..=(attempt, Ticket(u64::MAX));
        let confirmed = self.unconfirmed.extract_if(tickets, |_, unconfirmed| {
            unconfirmed.by.retain(|&controller| controller != from);
            unconfirmed.by.is_empty()
        });
        self.unpassed.extend(confirmed.map(|((_, ticket), u)| ((u.time, ticket), u.held)));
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
        self.unconfirmed.retain(|&(attempt, ticket), unconfirmed| {
            if now >= unconfirmed.held.deadline {
                cx.answer(ticket, Answer::Failed(Failure::Unknown));
                return false;
            }
            if now >= unconfirmed.ask_at {
                unconfirmed.ask(attempt, cx);
            }
            true
        });
    }

    pub fn next_wakeup(&self, cx: &Context) -> Moment {
        let first = self.unpassed.keys().next();
        first.and_then(|&(time, _)| cx.passes_at(time)).unwrap_or(Moment::MAX)
    }

    pub fn is_idle(&self) -> bool {
        self.unpassed.is_empty() && self.unconfirmed.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("held answers", self.unconfirmed.len() + self.unpassed.len());
    }
}

impl Unconfirmed {
    fn ask(&mut self, attempt: AttemptId, cx: &mut Context) {
        // A coordinator has just asked, along with the outcome. Anyone else has yet to.
        let is_coordinator =
            matches!(&self.held.answer, Answer::Settled { route, .. } if !route.is_empty());
        if !is_coordinator || self.ask_at != Moment::default() {
            cx.count(Counter::AmendmentAskedAfter);
            for &controller in &self.by {
                cx.press_leader(controller, Errand::Inquire(attempt));
            }
        }
        self.ask_at = cx.now + cx.timing.resend_after;
    }
}
