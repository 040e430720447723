//! What must hold between an entry and the one before it.

use std::time::Duration;

use hopwire_model::{Change, Entry, ObjectId};

use crate::{Check, Finding, Migration};

pub(crate) fn check(
    object: &ObjectId,
    before: Option<&Entry>,
    entry: &Entry,
    migration: Migration,
) -> impl Iterator<Item = Finding> {
    let due = before.map_or(0, |before| before.seq.0) + 1;
    let out_of_turn = match (before.map(|before| before.change), entry.change) {
        _ if entry.seq.0 != due => {
            Some(format!("entry {due} was due here; one is missing, or they are out of order"))
        }
        (Some(Change::Destroyed), _) => Some("the object had been destroyed".into()),
        (Some(_), Change::Created) => Some("the object had been created already".into()),
        (None, Change::Created) | (Some(_), _) => None,
        (None, _) => Some("the object had not been created".into()),
    };
    let is_chained = entry.hash == migration.entry_hash(before.map(|it| it.hash), object, entry);
    let unchained = "its hash does not follow from its contents and the entry before it";
    let findings = [
        out_of_turn.map(|detail| Check::Sequence.failed(detail)),
        (!is_chained).then(|| Check::Chain.failed(unchained)),
    ];
    findings.into_iter().flatten().map(|finding| finding.at_entry(object, entry))
}

/// Replicas forget a dated id once its window has closed, so a later birth could be a second.
pub(crate) fn check_birth(object: &ObjectId, entry: &Entry, window: Duration) -> Option<Finding> {
    let creatable = object.creatable(window).filter(|_| entry.change == Change::Created)?;
    let detail = "it was created too far from the date in its id";
    let is_timely = creatable.contains(&entry.history_id.time);
    (!is_timely).then(|| Check::Time.failed(detail).at_entry(object, entry))
}
