//! Gathers the sends and receipts of each key into one transaction with one fate.

use std::collections::BTreeMap;
use std::fmt;

use serde::Deserialize;
use serde_json::Value;

use super::Event;
use crate::answer::{Answer, Decision};
use crate::probe::{Request, Verdict, is_scripted};
use crate::record::{Call, Exchange};
use crate::report::{Promise, Report};

/// By addressed object and key.
pub type Transactions<'a> = BTreeMap<(&'a str, &'a str), Transaction<'a>>;

#[derive(Default)]
pub struct Transaction<'a> {
    pub sends: Vec<Send<'a>>,
    /// The earliest final answer, to a send or to a request for the receipt.
    pub fate: Option<Fate<'a>>,
}

pub struct Send<'a> {
    pub exchange: &'a Exchange,
    pub answer: &'a Answer,
    pub message: &'a str,
    pub request: Request,
}

#[derive(Clone, Copy)]
pub struct Fate<'a> {
    pub exchange: &'a Exchange,
    pub decision: &'a Decision,
}

impl<'a> Transaction<'a> {
    /// The sends that could be the one that took effect, earliest first.
    pub fn suspects(&self) -> impl Iterator<Item = &Send<'a>> {
        let answered = self.sends.iter().find(|send| matches!(send.answer, Answer::Decided(_)));
        let winning_tag = answered.map(|send| send.request.tag);
        self.sends.iter().filter(move |send| {
            !matches!(send.answer, Answer::Aborted | Answer::KeyReused | Answer::Rejected)
                && winning_tag.is_none_or(|tag| tag == send.request.tag)
        })
    }

    /// The earliest moment at which it could have taken effect.
    pub fn began_us(&self) -> Option<u64> {
        self.suspects().next().map(|send| send.exchange.invoked_us)
    }
}

impl fmt::Display for Transaction<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for send in &self.sends {
            write!(f, "\n{}", send.exchange)?;
        }
        match self.fate {
            Some(Fate { exchange, .. }) if matches!(exchange.call, Call::Receipt { .. }) => {
                write!(f, "\n{exchange}")
            }
            _ => Ok(()),
        }
    }
}

pub fn gather<'a>(events: &'a [Event<'a>], report: &mut Report) -> Transactions<'a> {
    let mut transactions = Transactions::new();
    for event in events {
        let (Call::Send { object, key, .. } | Call::Receipt { object, key }) = &event.exchange.call
        else {
            continue;
        };
        let transaction = transactions.entry((object, key)).or_default();
        if let Call::Send { message, arguments, .. } = &event.exchange.call {
            add_send(transaction, event, message, arguments, report);
        }
        if let Answer::Decided(decision) = &event.answer {
            add_fate(transaction, Fate { exchange: event.exchange, decision }, report);
        }
    }
    for (&(object, _), transaction) in &mut transactions {
        transaction.sends.sort_by_key(|send| send.exchange.invoked_us);
        check_key_reuse(transaction, report);
        if transaction.fate.is_some() && transaction.began_us().is_none() {
            let evidence = format_args!("no send could have taken effect:{transaction}");
            report.violate(Promise::NoTraceOfFailures, evidence);
        }
        count(transaction, report);
        report.counts.scripted += usize::from(is_scripted(object) && transaction.fate.is_some());
    }
    transactions
}

fn add_send<'a>(
    transaction: &mut Transaction<'a>,
    Event { exchange, answer }: &'a Event<'a>,
    message: &'a str,
    arguments: &Value,
    report: &mut Report,
) {
    match Request::deserialize(arguments) {
        Ok(request) => transaction.sends.push(Send { exchange, answer, message, request }),
        Err(error) => report.violate(Promise::Interface, format_args!("{error}:\n{exchange}")),
    }
}

fn add_fate<'a>(transaction: &mut Transaction<'a>, fate: Fate<'a>, report: &mut Report) {
    let known = transaction.fate.get_or_insert(fate);
    if known.decision != fate.decision {
        let evidence = format_args!("two answers:\n{}\n{}", known.exchange, fate.exchange);
        report.violate(Promise::ExactlyOnce, evidence);
    } else if fate.exchange.completed_us < known.exchange.completed_us {
        *known = fate;
    }
}

/// Only one set of arguments may win a key, and only a rival's may cause a 409.
fn check_key_reuse(transaction: &Transaction, report: &mut Report) {
    let sends = &transaction.sends;
    let winner = sends.iter().find(|send| matches!(send.answer, Answer::Decided(_)));
    for send in sends {
        let is_rival = |other: &Send| other.request.tag != send.request.tag;
        let is_wrong = match send.answer {
            Answer::Decided(_) => winner.is_some_and(is_rival),
            Answer::KeyReused => {
                let was_sent =
                    |other: &Send| other.exchange.invoked_us <= send.exchange.completed_us;
                let has_won = |winner: &Send| {
                    !is_rival(winner) && winner.exchange.completed_us < send.exchange.invoked_us
                };
                winner.is_some_and(has_won)
                    || !sends.iter().any(|other| is_rival(other) && was_sent(other))
            }
            _ => false,
        };
        if is_wrong {
            let evidence = format_args!("the key's arguments were mistaken:{transaction}");
            return report.violate(Promise::ExactlyOnce, evidence);
        }
    }
}

fn count(transaction: &Transaction, report: &mut Report) {
    let counts = &mut report.counts;
    let answers = || transaction.sends.iter().map(|send| send.answer);
    counts.aborted_sends += answers().filter(|answer| **answer == Answer::Aborted).count();
    counts.unknown_sends += answers().filter(|answer| **answer == Answer::Unknown).count();
    match transaction.fate.map(|fate| &fate.decision.verdict) {
        Some(Verdict::Returned(_)) => counts.committed += 1,
        Some(Verdict::Refused { .. }) => counts.refused += 1,
        None => counts.abandoned += 1,
    }
    if transaction.fate.is_some() && !answers().any(|answer| matches!(answer, Answer::Decided(_))) {
        counts.decided_unheard += 1;
    }
}
