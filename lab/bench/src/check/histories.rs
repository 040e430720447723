//! Following all the histories on one controller, entry by entry. No I/O.

use foldhash::HashMap;
use hopwire_model::HistoryId;

use super::holdings::{Holdings, effect_between};
use super::judge::{Fault, Findings, Judge, ensure};
use crate::job::Object;

/// An entry, as far as the check cares.
pub struct Sighting<'a> {
    /// `None` if it is no object that a trade of this run could change.
    pub object: Option<Object>,
    pub id: &'a str,
    pub request: &'a str,
    pub head: Head,
}

/// The end of a history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    pub seq: u64,
    pub history_id: HistoryId,
    /// `None` before it is created and after it is destroyed.
    pub holdings: Option<Holdings>,
}

#[derive(Default)]
pub struct Histories {
    pub heads: HashMap<Object, Head>,
    pub findings: Findings,
}

impl Histories {
    /// Takes the next entry of some history.
    pub fn examine(&mut self, judge: &Judge, entry: &Sighting) {
        let faults = match entry.object {
            Some(object) => {
                let before = self.heads.insert(object, entry.head).unwrap_or_default();
                let effect = effect_between(before.holdings, entry.head.holdings);
                self.findings.entries += 1;
                self.findings.histories += u64::from(before.seq == 0);
                let belongs = judge.belongs(object, entry, effect, &mut self.findings.surplus);
                [follows(&before, &entry.head).err(), belongs.err()]
            }
            None => [judge.is_foreign(entry.request).err(), None],
        };
        for fault in faults.into_iter().flatten() {
            let Sighting { id, request, head, .. } = entry;
            self.findings.report(format!("{id}, entry {} by {request}: {fault}", head.seq));
        }
    }

    /// Call after the last entry, with the objects that were loaded here.
    pub fn close(&mut self, judge: &Judge, loaded: impl Iterator<Item = Object>) {
        for object in loaded {
            if self.heads.get(&object).is_none_or(|head| head.holdings.is_none()) {
                let id = judge.id(object);
                self.findings.report(format!("{id}: it was loaded, but does not exist"));
            }
        }
    }
}

fn follows(before: &Head, entry: &Head) -> Result<(), Fault> {
    if entry.seq != before.seq + 1 {
        return Err(format!("it follows entry {}, so the history is not gapless", before.seq));
    }
    let rises = before.seq == 0 || entry.history_id > before.history_id;
    ensure(rises, "its identifier is not above the one before")?;
    ensure(before.seq == 0 || before.holdings.is_some(), "it follows the object's destruction")
}
