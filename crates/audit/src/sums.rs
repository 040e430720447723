//! Sums of tallies, and the messages that change them. Money is conserved if only the messages
//! that are meant to issue or retire it are among those.

use std::collections::BTreeMap;

use hopwire_model::schema::Type;
use hopwire_model::{Transaction, Version};
use serde::{Deserialize, Serialize};

use crate::past::Before;
use crate::{Check, Error, Finding, Programs, Result};

/// Tallies to be added up over all objects.
#[derive(Clone, Debug)]
pub struct Sum {
    name: String,
    /// A kind, and the index of one of its tallies.
    terms: Vec<(String, u8)>,
    expected: Option<i128>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    pub sum: String,
    pub total: i128,
    /// The transactions that did not leave the total as it was, by `kind.message`.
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
                let terms = self.terms.iter().filter(|(kind, _)| kind == object.kind());
                terms.map(|(_, index)| i128::from(version.tally(*index))).sum()
            };
            share(&entry.version) - before.get().map_or(0, |before| share(&before.version))
        });
        changes.sum()
    }

    pub(crate) fn check(&self, Total { sum, total, .. }: &Total) -> Option<Finding> {
        let expected = self.expected.filter(|expected| expected != total)?;
        Some(Check::Sum.failed(format_args!("{sum} is {total}, and not {expected}")))
    }
}

fn tally(term: &str, programs: &Programs) -> Option<(String, u8)> {
    let (kind, name) = term.split_once('.')?;
    let mut tallies = programs.kind(kind)?.fields.iter().filter(|f| f.r#type == Type::Tally);
    Some((kind.into(), tallies.position(|field| field.name == name)? as u8))
}

impl Total {
    pub(crate) fn add(&mut self, message: String, amount: i128) {
        self.total += amount;
        let changes = self.changed_by.entry(message).or_default();
        changes.transactions += 1;
        changes.amount += amount;
    }
}
