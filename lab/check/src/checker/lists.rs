//! The record as Elle sees one: reads of and appends to lists, with no identifiers.

use std::collections::{BTreeMap, HashMap};

use super::Event;
use super::letters::Letter;
use super::transactions::{Transaction, Transactions};
use crate::answer::Answer;
use crate::probe::{Request, Step, Verdict, is_scripted};
use crate::record::{Call, Exchange};

pub struct Operation<'a> {
    pub invoked_us: u64,
    pub completed_us: u64,
    pub outcome: Outcome,
    pub accesses: Vec<Access<'a>>,
    /// For evidence.
    pub exchange: &'a Exchange,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    Happened,
    Failed,
    Unknown,
}

pub enum Access<'a> {
    Read { cell: &'a str, list: Vec<i64> },
    Append { cell: &'a str, value: i64 },
}

pub fn operations<'a>(
    events: &'a [Event],
    transactions: &'a Transactions,
    letters: &[Letter],
) -> Vec<Operation<'a>> {
    let audit = events.iter().find(|event| event.exchange.audit);
    let audit_began_us = audit.map(|event| event.exchange.invoked_us);
    let reads = events.iter().filter_map(|event| read(event, audit_began_us));
    let fates: HashMap<_, _> = letters.iter().map(|l| (l.tag(), l.outcome())).collect();
    let end_us = events.iter().map(|event| event.exchange.completed_us).max().unwrap_or(0);
    let deliveries = transactions.values().flat_map(|sender| deliveries(sender, &fates, end_us));
    let operations = transactions.values().filter_map(transaction).chain(deliveries).chain(reads);
    operations.filter(|operation| !operation.accesses.is_empty()).collect()
}

fn read<'a>(event: &'a Event, audit_began_us: Option<u64>) -> Option<Operation<'a>> {
    let Event { exchange, answer: Answer::Object(found) } = event else { return None };
    let Call::Get { object, at } = &exchange.call else { return None };
    if is_scripted(object) {
        return None;
    }
    // A pinned read may lie anywhere in the past, but the audit's cut was fresh when it began.
    let invoked_us = match at {
        None => exchange.invoked_us,
        Some(_) => audit_began_us.filter(|_| exchange.audit)?,
    };
    Some(Operation {
        invoked_us,
        completed_us: exchange.completed_us,
        outcome: Outcome::Happened,
        accesses: vec![Access::Read { cell: object, list: found.fields.list.clone() }],
        exchange,
    })
}

fn transaction<'a>(transaction: &'a Transaction) -> Option<Operation<'a>> {
    if let Some(fate) = transaction.fate
        && let Verdict::Returned(result) = &fate.decision.verdict
    {
        let (tag, observations) = result.split_first()?;
        let send = transaction.suspects().find(|send| send.request.tag.to_string() == *tag)?;
        return Some(Operation {
            invoked_us: send.exchange.invoked_us,
            completed_us: fate.exchange.completed_us,
            outcome: Outcome::Happened,
            accesses: send.request.steps.iter().zip(observations).filter_map(observed).collect(),
            exchange: fate.exchange,
        });
    }
    let send = transaction.sends.first()?;
    let may_yet_happen = transaction.fate.is_none() && transaction.began_us().is_some();
    Some(Operation {
        invoked_us: send.exchange.invoked_us,
        completed_us: send.exchange.completed_us,
        outcome: if may_yet_happen { Outcome::Unknown } else { Outcome::Failed },
        accesses: intended(&send.request),
        exchange: send.exchange,
    })
}

/// What a transaction's letters append. No client sees a delivery, so it is an operation that begins
/// with its sender and lasts until the record ends. `fates` has those that the audit found, by tag.
fn deliveries<'a>(
    sender: &'a Transaction,
    fates: &HashMap<i64, Outcome>,
    end_us: u64,
) -> Vec<Operation<'a>> {
    let mut deliveries = BTreeMap::new();
    for send in sender.suspects() {
        for (post, letter) in send.request.posts() {
            let Step::Post { step, .. } = post else { continue };
            let Step::Append(cell) = &**step else { continue };
            deliveries.entry(letter.tag).or_insert(Operation {
                invoked_us: send.exchange.invoked_us,
                completed_us: end_us,
                outcome: fates.get(&letter.tag).copied().unwrap_or(Outcome::Unknown),
                accesses: vec![Access::Append { cell, value: letter.value(0, 0) }],
                exchange: send.exchange,
            });
        }
    }
    deliveries.into_values().collect()
}

fn observed<'a>((step, observation): (&'a Step, &String)) -> Option<Access<'a>> {
    match step {
        Step::Read(cell) | Step::Destroy { cell, .. } => {
            let values = observation.split_terminator(',').map(|value| value.parse().ok());
            Some(Access::Read { cell, list: values.collect::<Option<_>>()? })
        }
        Step::Append(cell) | Step::Copy { to: cell, .. } => {
            Some(Access::Append { cell, value: observation.parse().ok()? })
        }
        _ => None,
    }
}

/// Without a result, only the values of plain appends are known.
fn intended(request: &Request) -> Vec<Access<'_>> {
    let appends = request.steps.iter().enumerate().filter_map(|(index, step)| match step {
        Step::Append(cell) => Some(Access::Append { cell, value: request.value(index, 0) }),
        _ => None,
    });
    appends.collect()
}
