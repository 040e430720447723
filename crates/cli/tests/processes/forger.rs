//! Someone with the run of the disks, who knows the formats and makes every checksum good.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use hopwire_audit::{Export, Exporter, Programs, Source};
use hopwire_model::encoding::decode;
use hopwire_model::{
    Checkpoint, Checkpoints, ControllerId, Digest, Entry, Gathering, HistoryId, HistoryStore, Item,
    ObjectId, Placement, Record, Seq, Time, Transaction,
};
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Options, Owner, Storage};

/// A cluster's whole record, in memory.
#[derive(Clone)]
pub struct Books {
    pub transactions: Vec<Transaction>,
    pub programs: Programs,
    pub cut: HistoryId,
}

impl Books {
    /// From an export of a single part.
    pub fn load(export: &Path) -> Self {
        let mut export = Export::open(export, None).unwrap();
        let window = export.read(HistoryId::default(), export.end()).unwrap();
        assert_eq!(window.through, export.end());
        Self {
            transactions: window.transactions,
            programs: export.programs().clone(),
            cut: export.end(),
        }
    }

    pub fn entry(&mut self, transaction: usize, object: &str) -> &mut Entry {
        let mut entries = self.transactions[transaction].entries.iter_mut();
        &mut entries.find(|(found, _)| found.as_str() == object).unwrap().1
    }

    pub fn drop_entry(&mut self, transaction: usize, object: &str) {
        self.transactions[transaction].entries.retain(|(found, _)| found.as_str() != object);
    }

    /// Gives every history fresh numbers and a fresh chain.
    pub fn rechain(&mut self) {
        let mut heads = BTreeMap::<ObjectId, (Seq, Digest)>::new();
        for (object, entry) in self.transactions.iter_mut().flat_map(|t| &mut t.entries) {
            let head = heads.get(object);
            entry.seq = Seq(head.map_or(0, |(seq, _)| seq.0) + 1);
            entry.hash = entry.chained_hash(object, head.map(|(_, hash)| *hash));
            heads.insert(object.clone(), (entry.seq, entry.hash));
        }
    }

    pub fn export(&self, dir: &Path) {
        let mut exporter = Exporter::create(dir, self.programs.clone()).unwrap();
        exporter.add(&self.transactions).unwrap();
        exporter.finish(self.cut).unwrap();
    }

    /// Replaces a stopped replica's histories, records and indexes, and keeps its log.
    pub fn store(&self, placement: &Placement, controller: u16, dir: &Path, owner: Owner) {
        let checkpoint = open(dir, None).2.unwrap();
        fs::remove_dir_all(dir).unwrap();
        let (storage, mut store, _) = open(dir, Some(owner));
        for item in self.share_of(placement, controller) {
            match item {
                Item::Entry(object, entry) => store.append(&object, entry),
                Item::Record(id, record) => store.record(record.call.receipt_key(), id, &record),
            }
            .unwrap();
        }
        store.begin_checkpoint(checkpoint).unwrap();
        storage.run_jobs();
    }

    /// Whether the last checkpoint in a copy of a replica's store has all of its share. If not, the
    /// replica's log would put back what a forgery had taken out.
    pub fn is_checkpointed_in(&self, placement: &Placement, controller: u16, copy: &Path) -> bool {
        let all = Gathering::new(HistoryId::default(), HistoryId::cut_at(Time::MAX), usize::MAX);
        let Ok(all) = open(copy, None).1.stretch(all) else { return false };
        // An export does not say which send a record was.
        let as_exported = |item| match item {
            Item::Record(id, record) => {
                Item::Record(id, Record { send: Default::default(), ..record })
            }
            entry => entry,
        };
        let saved = Vec::from_iter(
            all.rows().unwrap().iter().map(|row| as_exported(decode(row.1).unwrap())),
        );
        self.share_of(placement, controller).all(|item| saved.contains(&item))
    }

    fn share_of(&self, placement: &Placement, controller: u16) -> impl Iterator<Item = Item> {
        let items =
            self.transactions.iter().cloned().flat_map(|Transaction { id, records, entries }| {
                let entries = entries.into_iter().map(|(object, entry)| Item::Entry(object, entry));
                entries.chain(records.into_iter().map(move |record| Item::Record(id, record)))
            });
        items.filter(move |item| placement.owner(item.object()) == ControllerId(controller))
    }
}

fn open(dir: &Path, owner: Option<Owner>) -> (Storage, FileStore, Option<Checkpoint>) {
    let storage = Storage::new(Arc::new(OsFileSystem), Options { owner, ..Options::default() });
    let (store, checkpoint) = storage.open(dir, || {}).unwrap();
    (storage, store, checkpoint)
}
