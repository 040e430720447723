//! The final histories must be well formed by themselves, and hold exactly what the replay wrote.

use std::collections::{BTreeMap, BTreeSet};

use super::audit::Audit;
use super::transactions::{Transaction, Transactions};
use crate::answer::Entry;
use crate::probe::{Model, Verdict};
use crate::report::{Promise, Report};

pub fn check(audit: &Audit, transactions: &Transactions, model: &Model, report: &mut Report) {
    for (object, entries) in &audit.histories {
        report.counts.entries += entries.len();
        check_sequence(object, entries, report);
    }
    check_money(audit, report);
    check_nothing_is_missing(audit, model, report);
    check_nothing_is_extra(audit, transactions, model, report);
}

fn check_sequence(object: &str, entries: &[&Entry], report: &mut Report) {
    if let Some((entry, seq)) = entries.iter().zip(1..).find(|(entry, seq)| entry.seq != *seq) {
        report.violate(Promise::Gapless, format_args!("entry {seq} of {object} is {entry:?}"));
    }
    if let Some(first) = entries.first().filter(|first| first.fields.is_none()) {
        report.violate(Promise::CreatedOnce, format_args!("{object} begins destroyed: {first:?}"));
    }
    for (earlier, later) in entries.iter().zip(entries.iter().skip(1)) {
        let promise = match (&earlier.fields, &later.fields) {
            _ if later.history_id <= earlier.history_id => Promise::Gapless,
            (None, _) => Promise::CreatedOnce,
            (Some(old), Some(new)) if !new.list.starts_with(&old.list) => Promise::Serializable,
            _ => continue,
        };
        report
            .violate(promise, format_args!("in {object},\n{earlier:?}\nis followed by\n{later:?}"));
    }
}

/// If each transaction's changes sum to zero, so does every cut. This does not use the model.
fn check_money(audit: &Audit, report: &mut Report) {
    let mut changes = BTreeMap::<&str, Vec<(&str, i128)>>::new();
    for (object, entries) in &audit.histories {
        let mut before = 0;
        for entry in entries {
            let after = entry.fields.as_ref().map_or(0, |cell| i128::from(cell.balance));
            changes.entry(&entry.history_id).or_default().push((object, after - before));
            before = after;
        }
    }
    for (history_id, changes) in changes {
        if changes.iter().map(|(_, change)| change).sum::<i128>() != 0 {
            let evidence = format_args!("at {history_id} balances change by {changes:?}");
            report.violate(Promise::MoneyConserved, evidence);
        }
    }
}

fn check_nothing_is_missing(audit: &Audit, model: &Model, report: &mut Report) {
    let mut stored = BTreeMap::new();
    for (&object, entries) in &audit.histories {
        stored.extend(entries.iter().map(|&entry| ((object, entry.history_id.as_str()), entry)));
    }
    let seen_anywhere: BTreeSet<&str> = stored.keys().map(|&(_, history_id)| history_id).collect();
    let mut expected: Vec<_> = model
        .histories()
        .flat_map(|(object, versions)| versions.iter().map(move |version| (object, version)))
        .collect();
    // The earliest difference is the cause, and later ones its echoes.
    expected.sort_by_key(|(_, version)| &version.history_id);
    for (object, version) in expected {
        let found = stored.get(&(object, version.history_id.as_str()));
        let promise = match found {
            Some(entry) if entry.fields == version.cell && entry.request == version.key => continue,
            Some(_) => Promise::Serializable,
            None if seen_anywhere.contains(version.history_id.as_str()) => Promise::Atomic,
            None => Promise::Durable,
        };
        report
            .violate(promise, format_args!("{object} should hold\n{version:?}\nbut has {found:?}"));
    }
}

fn check_nothing_is_extra(
    audit: &Audit,
    transactions: &Transactions,
    model: &Model,
    report: &mut Report,
) {
    let mut by_key = BTreeMap::<&str, Vec<&Transaction>>::new();
    for (&(_, key), transaction) in transactions {
        by_key.entry(key).or_default().push(transaction);
    }
    for (object, entries) in &audit.histories {
        let mut before = None;
        for entry in entries {
            let is_unchanged = std::mem::replace(&mut before, entry.fields.as_ref()) == before;
            let latest = model.history_at(object, &entry.history_id).last();
            if latest.is_some_and(|version| version.history_id == entry.history_id) {
                continue;
            }
            let authors = by_key.get(entry.request.as_str()).map_or(&[][..], Vec::as_slice);
            if let Some(promise) = blame(entry, is_unchanged, authors) {
                let sends: String = authors.iter().map(|author| author.to_string()).collect();
                report.violate(promise, format_args!("{object} should not hold {entry:?}{sends}"));
            }
        }
    }
}

/// Which promise an entry breaks, given that the replay did not write it.
fn blame(entry: &Entry, is_unchanged: bool, authors: &[&Transaction]) -> Option<Promise> {
    let commits: Vec<&str> = authors
        .iter()
        .filter_map(|author| author.fate)
        .filter(|fate| matches!(fate.decision.verdict, Verdict::Returned(_)))
        .map(|fate| fate.decision.history_id.as_str())
        .collect();
    let lacks_receipt =
        |author: &&Transaction| author.fate.is_none() && author.began_us().is_some();
    if commits.contains(&entry.history_id.as_str()) {
        // Adds that cancel out may or may not leave an entry. Nothing promises either.
        (!is_unchanged).then_some(Promise::Serializable)
    } else if !commits.is_empty() {
        Some(Promise::ExactlyOnce)
    } else if authors.iter().any(lacks_receipt) {
        Some(Promise::Atomic)
    } else {
        Some(Promise::NoTraceOfFailures)
    }
}
