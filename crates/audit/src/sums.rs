//! Sums of tallies, and the messages that change them. Money is conserved if only the messages
//! that are meant to issue or retire it are among those.

use std::collections::BTreeMap;

use hopwire_model::letter::Letter;
use hopwire_model::schema::{CurrencyField, Kind, Type};
use hopwire_model::{Record, Transaction};
use serde::{Deserialize, Serialize};

use crate::past::Before;
use crate::{Check, Error, Finding, Programs, Result};

/// Stands between the name of a sum and a currency, in the name of that currency's part of it.
const PART: &str = " in ";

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
    /// The field by which the sum is divided, and its name.
    by: Option<(CurrencyField, String)>,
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

    /// Has it also give a total for each value of a field. Each kind must have one of these `fields`.
    pub fn divided_by(mut self, fields: &[String], programs: &Programs) -> Result<Self> {
        if fields.is_empty() {
            return Ok(self);
        }
        for term in &mut self.terms {
            let kind =
                programs.kind(&term.kind).ok_or_else(|| Error::NoCurrency(term.kind.clone()))?;
            term.by = Some(term.currency_among(fields, kind)?);
        }
        Ok(Self { name: format!("{} by {}", self.name, fields.join(",")), ..self })
    }

    pub(crate) fn kinds(&self) -> impl Iterator<Item = &str> {
        self.terms.iter().map(|term| term.kind.as_str())
    }

    pub(crate) fn zero(&self) -> Total {
        Total::zero(self.name.clone())
    }

    /// Each [`Total`] that `transaction` changes, by its name, and by how much. A destroyed object takes
    /// its tallies with it, and one whose currency changes takes them to the other.
    pub(crate) fn changes(
        &self,
        transaction: &Transaction,
        before: &[Before],
    ) -> Vec<(String, i128)> {
        let (mut whole, mut parts) = (0, BTreeMap::<&str, i128>::new());
        for ((object, entry), before) in transaction.entries.iter().zip(before) {
            let before = before.get().map(|before| (&before.version, -1));
            for (version, sign) in before.into_iter().chain([(&entry.version, 1)]) {
                for term in self.terms.iter().filter(|term| term.kind == object.kind()) {
                    let amount = sign * i128::from(version.tally(term.index));
                    whole += amount;
                    if let (Some((field, _)), Some(state)) = (&term.by, &version.state) {
                        *parts.entry(field.read(&state.plain)).or_default() += amount;
                    }
                }
            }
        }
        let changed = parts.into_iter().filter(|(_, amount)| *amount != 0);
        let parts = changed.map(|(it, amount)| (format!("{}{PART}{it:?}", self.name), amount));
        parts.chain((whole != 0).then(|| (self.name.clone(), whole))).collect()
    }

    /// The tallies were found by name in whatever modules the source gave. Only those that ran are
    /// part of the record, so each of them must agree.
    pub(crate) fn check_names(&self, record: &Record, programs: &Programs) -> Option<Finding> {
        let Term { kind, name, .. } = self.terms.iter().find(|term| {
            let declared = programs.kind_in(record.program, &term.kind);
            let moves_currency =
                declared.zip(term.by.as_ref()).is_some_and(|(kind, (by, name))| {
                    kind.currency_field(name).is_some_and(|field| field.place != by.place)
                });
            let mut names = declared.into_iter().flat_map(tally_names).enumerate();
            moves_currency
                || names.any(|(index, name)| match index == usize::from(term.index) {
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

impl Term {
    /// The field that its conserved rule names, or else the only one of `fields` that could be its currency.
    fn currency_among(&self, fields: &[String], kind: &Kind) -> Result<(CurrencyField, String)> {
        let named = fields.iter().filter_map(|it| Some((it.as_str(), kind.currency_field(it)?)));
        let mut named = BTreeMap::from_iter(named);
        if named.is_empty() {
            return Err(Error::NoCurrency(self.kind.clone()));
        }
        let own_rule = kind.conserved.iter().find(|rule| rule.tally == self.names[0]);
        if let Some(own) = own_rule.and_then(|rule| rule.by.as_deref()) {
            let is_named = named.contains_key(own);
            let is_anothers = |name| kind.conserved.iter().any(|it| it.by.as_deref() == Some(name));
            named.retain(|&name, _| name == own || !is_named && !is_anothers(name));
        }
        match (named.pop_first(), named.is_empty()) {
            (Some((name, field)), true) => Ok((field, name.into())),
            _ => Err(Error::UnclearCurrency(format!("{}.{}", self.kind, self.name))),
        }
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
    Some(Term { kind: kind.into(), name: name.into(), names, index, by: None })
}

fn tally_names(kind: &Kind) -> impl Iterator<Item = &str> {
    let tallies = kind.fields.iter().filter(|field| field.r#type == Type::Tally);
    tallies.map(|field| field.name.as_str())
}

/// Counts a change to the total called `name`. `totals` has those of the sums, and then their parts in
/// the order of their names.
pub(crate) fn count(totals: &mut Vec<Total>, name: String, message: String, amount: i128) {
    let wholes = totals.partition_point(|total| !total.is_part());
    if !name.contains(PART) {
        // The same sum may be asked for twice.
        let total = totals[..wholes].iter_mut().filter(|total| total.sum == name);
        return total.for_each(|total| total.add(message.clone(), amount));
    }
    let place = wholes + totals[wholes..].partition_point(|total| total.sum < name);
    if totals.get(place).is_none_or(|total| total.sum != name) {
        totals.insert(place, Total::zero(name));
    }
    totals[place].add(message, amount);
}

impl Total {
    fn zero(sum: String) -> Self {
        Self { sum, total: 0, changed_by: BTreeMap::new() }
    }

    /// Whether it is that of one currency.
    pub(crate) fn is_part(&self) -> bool {
        self.sum.contains(PART)
    }

    /// A work folder of `c4310433` has every delivery under this one name.
    pub(crate) fn lumps_letters(&self) -> bool {
        self.changed_by.contains_key("letter.deliver")
    }

    fn add(&mut self, message: String, amount: i128) {
        self.total += amount;
        let changes = self.changed_by.entry(message).or_default();
        changes.transactions += 1;
        changes.amount += amount;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn each_tally_is_divided_by_its_own_currency_and_an_unclear_choice_is_refused() {
        let field = |name, of| json!({"name": name, "type": of});
        let rule = |tally, by| json!({"tally": tally, "total": "money", "by": by});
        let strings = ["firm", "sells", "buys"].map(|name| field(name, "string"));
        let fields =
            [strings, ["sold", "bought", "fees"].map(|name| field(name, "tally"))].concat();
        let conserved = [rule("sold", "sells"), rule("bought", "buys")];
        let deal =
            json!({"name": "deal", "fields": fields, "messages": [], "conserved": conserved});
        let deal: Kind = serde_json::from_value(deal).unwrap();
        for (tally, by, chosen) in [
            ("sold", "currency,sells,buys", Some("sells")),
            ("bought", "currency,sells,buys", Some("buys")),
            ("bought", "firm,buys", Some("buys")),
            ("bought", "firm", Some("firm")),
            ("bought", "currency,sells", None),
            ("fees", "sells,sells", Some("sells")),
            ("fees", "sells,buys", None),
        ] {
            let (name, names) = (tally.into(), vec![tally.into()]);
            let term = Term { kind: "deal".into(), name, names, index: 0, by: None };
            let found =
                term.currency_among(&Vec::from_iter(by.split(',').map(String::from)), &deal);
            assert_eq!(found.ok().map(|it| it.1).as_deref(), chosen, "{tally} by {by}");
        }
    }
}
