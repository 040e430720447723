//! Someone with the run of the disks, who knows the formats and makes every checksum good.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use hopwire_audit::{Export, Exporter, Programs, Source};
use hopwire_model::encoding::decode;
use hopwire_model::{
    Archive, Checkpoints, ControllerId, Digest, Entry, Gathering, HistoryId, Item, ObjectId,
    Placement, Seq, Time, Topology, Transaction,
};
use hopwire_store::Options;

use crate::harness::copy_dir;

const TOPOLOGY: Topology = Topology { controllers: 3, placement: Placement::Spread };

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
    pub fn store(&self, controller: u16, data_dir: &Path) {
        let checkpoint = hopwire_store::open(data_dir, Options::default()).unwrap().checkpoint;
        let (checkpoint, scratch) = (checkpoint.unwrap(), tempfile::tempdir().unwrap());
        let mut store = hopwire_store::open(scratch.path(), Options::default()).unwrap().store;
        for item in self.share_of(controller) {
            match item {
                Item::Entry(object, entry) => store.append(&object, entry),
                Item::Record(id, record) => store.record(record.call.receipt_key(), id, &record),
            }
            .unwrap();
        }
        store.begin_checkpoint(checkpoint.clone()).unwrap();
        while store.checkpointed().unwrap() != checkpoint.position {
            std::thread::yield_now();
        }
        drop(store);
        let (theirs, ours) = (data_dir.join("data"), scratch.path().join("data"));
        fs::remove_dir_all(theirs.join("archive")).unwrap();
        copy_dir(&ours.join("archive"), &theirs.join("archive"));
        fs::copy(ours.join("manifest"), theirs.join("manifest")).unwrap();
    }

    /// Whether a running replica's last checkpoint has all of its share. If not, its log would
    /// put back what a forgery had taken out.
    pub fn is_checkpointed_in(&self, controller: u16, data_dir: &Path) -> bool {
        let copy = tempfile::tempdir().unwrap();
        let mut cp = std::process::Command::new("cp");
        cp.arg("-R").arg(data_dir.join("data")).arg(copy.path()).output().unwrap();
        let Ok(opened) = hopwire_store::open(copy.path(), Options::default()) else {
            return false;
        };
        let all = Gathering::new(HistoryId::default(), HistoryId::cut_at(Time::MAX), usize::MAX);
        let all = opened.store.stretch(all).unwrap();
        let saved: Vec<Item> =
            all.rows().unwrap().iter().map(|row| decode(row.1).unwrap()).collect();
        self.share_of(controller).all(|item| saved.contains(&item))
    }

    fn share_of(&self, controller: u16) -> impl Iterator<Item = Item> {
        let items =
            self.transactions.iter().cloned().flat_map(|Transaction { id, records, entries }| {
                let entries = entries.into_iter().map(|(object, entry)| Item::Entry(object, entry));
                entries.chain(records.into_iter().map(move |record| Item::Record(id, record)))
            });
        items.filter(move |item| TOPOLOGY.owner(item.object()) == ControllerId(controller))
    }
}
