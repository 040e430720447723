//! The record as Elle sees one: reads of and appends to lists, with no identifiers.

use super::Event;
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

pub fn operations<'a>(events: &'a [Event], transactions: &'a Transactions) -> Vec<Operation<'a>> {
    let audit = events.iter().find(|event| event.exchange.audit);
    let audit_began_us = audit.map(|event| event.exchange.invoked_us);
    let reads = events.iter().filter_map(|event| read(event, audit_began_us));
    let operations = transactions.values().filter_map(transaction).chain(reads);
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
