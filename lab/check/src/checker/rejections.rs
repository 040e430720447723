//! A deployment may turn new requests away, but never the resend of one that is settled.

use super::Event;
use super::transactions::Transactions;
use crate::answer::Answer;
use crate::record::Call;
use crate::report::{Promise, Report};

pub fn check(events: &[Event], transactions: &Transactions, report: &mut Report) {
    let first_strict = events
        .iter()
        .map(|event| event.exchange)
        .find(|exchange| matches!(exchange.call, Call::Deploy { edition } if edition.is_strict()));
    for transaction in transactions.values() {
        for send in transaction.sends.iter().filter(|send| *send.answer == Answer::Rejected) {
            report.counts.rejected_sends += 1;
            let is_settled = transaction
                .fate
                .is_some_and(|fate| fate.exchange.completed_us < send.exchange.invoked_us);
            let is_resend = transaction.suspects().all(|won| won.request.tag == send.request.tag);
            if first_strict.is_none_or(|first| send.exchange.completed_us < first.invoked_us) {
                report.violate(Promise::Interface, send.exchange);
            } else if is_settled && is_resend {
                let evidence = format_args!("a settled request was rejected:{transaction}");
                report.violate(Promise::ExactlyOnce, evidence);
            }
        }
    }
}
