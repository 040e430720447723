//! Histories and records, kept as the list of all additions, which is cheap to copy.

use std::collections::BTreeMap;
use std::rc::Rc;

use hopwire_model::{Entry, HistoryId, Item, ObjectId, ReceiptKey, Record};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Addition {
    Entry(ObjectId, Rc<Entry>),
    Record(ReceiptKey, HistoryId, Rc<Record>),
}

impl Addition {
    pub fn item(&self) -> Item {
        match self {
            Self::Entry(object, entry) => Item::Entry(object.clone(), Entry::clone(entry)),
            Self::Record(_, id, record) => Item::Record(*id, Record::clone(record)),
        }
    }
}

#[derive(Default)]
pub struct Contents {
    pub additions: Vec<Addition>,
    pub histories: BTreeMap<ObjectId, Vec<Rc<Entry>>>,
    pub records: BTreeMap<ReceiptKey, (HistoryId, Rc<Record>)>,
}

impl Contents {
    pub fn of(additions: &[Addition]) -> Self {
        let mut contents = Self::default();
        additions.iter().cloned().for_each(|addition| contents.add(addition));
        contents
    }

    pub fn history(&self, object: &ObjectId) -> &[Rc<Entry>] {
        self.histories.get(object).map_or(&[], Vec::as_slice)
    }

    pub fn add(&mut self, addition: Addition) {
        match addition.clone() {
            Addition::Entry(object, entry) => {
                let history = self.history(&object);
                assert_eq!(entry.seq.0, history.len() as u64 + 1, "a gap in {object}");
                let rises = history.last().is_none_or(|head| head.history_id < entry.history_id);
                assert!(rises, "the identifiers of {object} do not rise");
                self.histories.entry(object).or_default().push(entry);
            }
            Addition::Record(key, id, record) => {
                self.records.insert(key, (id, record));
            }
        }
        self.additions.push(addition);
    }
}
