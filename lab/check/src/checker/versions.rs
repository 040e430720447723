//! While two versions of the probe run side by side.
//!
//! The second adds the field `marks`, and counts its appends in it. The first knows nothing of it.
//! So each entry shows which version wrote it, and whether that version kept what it did not know.

use std::collections::BTreeMap;

use super::Event;
use crate::record::{Call, Reply};
use crate::report::{Promise, Report};

const MARKS_DEFAULT: i64 = 7;

pub fn check(events: &[Event], report: &mut Report) {
    let mut latest = BTreeMap::new();
    let mut is_by_second = BTreeMap::new();
    for Event { exchange, .. } in events.iter().filter(|event| event.exchange.audit) {
        let (Call::History { object, .. }, Reply::Http { body, .. }) =
            (&exchange.call, &exchange.reply)
        else {
            continue;
        };
        for entry in body["entries"].as_array().into_iter().flatten() {
            let (fields, transaction) = (&entry["fields"], entry["history_id"].as_str());
            let Some((list, marks)) = fields["list"].as_array().zip(fields["marks"].as_i64())
            else {
                continue;
            };
            let length = list.len() as i64;
            let before = latest.insert(object, (length, marks)).unwrap_or((0, MARKS_DEFAULT));
            let (appended, marked) = (length - before.0, marks.saturating_sub(before.1));
            if marked != 0 && marked != appended {
                let evidence = format_args!("{object} had {} marks before {entry}", before.1);
                report.violate(Promise::AddedFieldsAreKept, evidence);
            } else if appended > 0
                && *is_by_second.entry(transaction).or_insert(marked > 0) != (marked > 0)
            {
                let evidence = format_args!("another version wrote the rest of {object}'s {entry}");
                report.violate(Promise::OneVersion, evidence);
            }
        }
    }
    report.counts.by_second_version = is_by_second.values().filter(|&&is| is).count();
}
