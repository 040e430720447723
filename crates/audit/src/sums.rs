//! Sums of tallies, and the messages that change them. Money is conserved if only the messages
//! that are meant to issue or retire it are among those.

use std::collections::BTreeMap;

use hopwire_model::letter::Letter;
use hopwire_model::schema::{Kind, Type};
use hopwire_model::{Record, Transaction, Version};
use serde::{Deserialize, Serialize};

use crate::past::Before;
use crate::{Check, Error, Finding, Programs, Result};

/// Tallies to be added up over all objects.
#[derive(Clone, Debug)]
pub struct Sum {
    name: String,
    terms: Vec<Term>,
    expected: Option<i128>,
}

/// One tally of a kind.
#[derive(Clone, Debug)]
struct Term {
    kind: String,
    name: String,
    /// That, and those that it had in earlier versions.
    names: Vec<String>,
    index: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    pub sum: String,
    pub total: i128,
    /// The transactions that did not leave the total as it was, by the `kind.message` that ran.
    pub changed_by: BTreeMap<String, Changes>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub transactions: u64,
    pub amount: i128,
}

impl Sum {
    /// From `account.balance+escrow.balance`, perhaps followed by `=` and the total expected.
    pub fn parse(text: &str, programs: &Programs) -> Result<Self> {
        let invalid = |text: &str| Error::NotATally(text.into());
        let (name, expected) = match text.split_once('=') {
            Some((name, total)) => (name, Some(total.parse().map_err(|_| invalid(text))?)),
            None => (text, None),
        };
        let terms = name.split('+').map(|term| tally(term, programs).ok_or_else(|| invalid(term)));
        Ok(Self { name: name.into(), terms: terms.collect::<Result<_>>()?, expected })
    }

    pub(crate) fn zero(&self) -> Total {
        Total { sum: self.name.clone(), total: 0, changed_by: BTreeMap::new() }
    }

    /// By how much `transaction` changes it. A destroyed object takes its tallies with it.
    pub(crate) fn change(&self, transaction: &Transaction, before: &[Before]) -> i128 {
        let changes = transaction.entries.iter().zip(before).map(|((object, entry), before)| {
            let share = |version: &Version| -> i128 {
                let terms = self.terms.iter().filter(|term| term.kind == object.kind());
                terms.map(|term| i128::from(version.tally(term.index))).sum()
            };
            share(&entry.version) - before.get().map_or(0, |before| share(&before.version))
        });
        changes.sum()
    }

    /// The tallies were found by name in whatever modules the source gave. Only those that ran are
    /// part of the record, so each of them must agree.
    pub(crate) fn check_names(&self, record: &Record, programs: &Programs) -> Option<Finding> {
        let Term { kind, name, .. } = self.terms.iter().find(|term| {
            let declared = programs.kind_in(record.program, &term.kind).into_iter();
            let mut names = declared.flat_map(tally_names).enumerate();
            names.any(|(index, name)| match index == usize::from(term.index) {
                true => !term.names.iter().any(|known| known == name),
                false => name == term.name,
            })
        })?;
        let detail =
            format!("the version that it ran and another disagree on which is {kind}.{name}");
        Some(Check::Sum.failed(detail))
    }

    pub(crate) fn check(&self, Total { sum, total, .. }: &Total) -> Option<Finding> {
        let expected = self.expected.filter(|expected| expected != total)?;
        Some(Check::Sum.failed(format_args!("{sum} is {total}, and not {expected}")))
    }
}

/// The handler that ran, as `kind.message`. A delivery's record is addressed to its letter, and only
/// the letter, as it was before the delivery, names the handler.
pub(crate) fn message_of(transaction: &Transaction, before: &[Before]) -> String {
    let Some(Record { call, .. }) = transaction.records.first() else {
        return "(no record)".into();
    };
    let delivered = || {
        let place = transaction.entries.iter().position(|(object, _)| *object == call.object)?;
        Letter::decode(&before[place].get()?.version.state.as_ref()?.plain)
    };
    match call.is_delivery().then(delivered).flatten() {
        Some(letter) => format!("{}.{}", letter.target.kind(), letter.message),
        None => format!("{}.{}", call.object.kind(), call.message),
    }
}

fn tally(term: &str, programs: &Programs) -> Option<Term> {
    let (kind, name) = term.split_once('.')?;
    let declared = programs.kind(kind)?;
    let all_names = |tally| Vec::from_iter(declared.names_of(tally).map(String::from));
    let mut tallies = (0..).zip(tally_names(declared).map(all_names));
    let (index, names) = tallies.find(|(_, names)| names.iter().any(|found| found == name))?;
    Some(Term { kind: kind.into(), name: name.into(), names, index })
}

fn tally_names(kind: &Kind) -> impl Iterator<Item = &str> {
    let tallies = kind.fields.iter().filter(|field| field.r#type == Type::Tally);
    tallies.map(|field| field.name.as_str())
}

impl Total {
    /// A work folder of `c4310433` has every delivery under this one name.
    pub(crate) fn lumps_letters(&self) -> bool {
        self.changed_by.contains_key("letter.deliver")
    }

    pub(crate) fn add(&mut self, message: String, amount: i128) {
        self.total += amount;
        let changes = self.changed_by.entry(message).or_default();
        changes.transactions += 1;
        changes.amount += amount;
    }
}
