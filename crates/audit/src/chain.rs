//! What must hold between an entry and the one before it.

use hopwire_model::{Change, Entry, ObjectId};

use crate::{Check, Finding};

pub(crate) fn check(
    object: &ObjectId,
    before: Option<&Entry>,
    entry: &Entry,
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
    let is_chained = entry.hash == entry.chained_hash(object, before.map(|before| before.hash));
    let unchained = "its hash does not follow from its contents and the entry before it";
    let findings = [
        out_of_turn.map(|detail| Check::Sequence.failed(detail)),
        (!is_chained).then(|| Check::Chain.failed(unchained)),
    ];
    findings.into_iter().flatten().map(|finding| finding.at_entry(object, entry))
}
