//! Holds a record against the promises.
//!
//! Deciding serializability is hard in general, because the order has to be searched for. Hopwire
//! states its order, in history identifiers, so here it only has to be verified: run every decided
//! request through the sequential model in that order, demand that each answer, read and history
//! matches, and demand that the order agrees with real time. That takes O(n log n). A second
//! check, for dependency cycles, reaches its verdict without looking at identifiers at all.

pub(crate) mod audit;
mod cycles;
mod feed;
mod histories;
pub(crate) mod letters;
pub(crate) mod lists;
mod reads;
mod real_time;
mod rejections;
mod replay;
pub(crate) mod transactions;
mod versions;

use crate::answer::Answer;
use crate::record::{Exchange, Record};
use crate::report::{Promise, Report};
use audit::Audit;
use real_time::Frontier;

/// An exchange, with the meaning of its reply.
pub(crate) struct Event<'a> {
    pub exchange: &'a Exchange,
    pub answer: Answer,
}

pub(crate) fn events(record: &Record) -> Vec<Event<'_>> {
    let event = |exchange: &'_ Exchange| Answer::of(&exchange.call, &exchange.reply);
    record.exchanges.iter().map(|exchange| Event { exchange, answer: event(exchange) }).collect()
}

pub fn check(record: &Record) -> Report {
    let mut report = Report::default();
    report.counts.exchanges = record.exchanges.len();
    let events = events(record);
    for event in events.iter().filter(|event| event.answer == Answer::Illegal) {
        report.violate(Promise::Interface, event.exchange);
    }
    let transactions = transactions::gather(&events, &mut report);
    rejections::check(&events, &transactions, &mut report);
    let handed_out = Frontier::of(&events, Answer::latest_identifier);
    real_time::check(&transactions, &handed_out, &mut report);

    // Without the whole audit, some requests have no known fate, and the rest would blame the
    // cluster for effects that it had every right to show.
    let Some(audit) = Audit::gather(&events, &transactions, &mut report) else { return report };
    let letters = letters::gather(&transactions, &audit, &mut report);
    let model = replay::replay(&transactions, &letters, &handed_out, audit.cut, &mut report);
    letters::check(&letters, &audit, &model, &mut report);
    versions::check(&events, &mut report);
    histories::check(&audit, &transactions, &model, &mut report);
    feed::check(&events, &transactions, &audit, &mut report);
    feed::check_leased_reads(&audit, &mut report);
    reads::check(&events, &transactions, &letters, &audit, &mut report);
    cycles::check(&lists::operations(&events, &transactions, &letters), &mut report);
    report
}
