//! Writes the new cluster's disks.
//!
//! Each controller has a thread that fills its first replica, which is then sent to the others as it
//! would be to new peers. Every group begins with one checkpoint, and an empty log.

mod controller;
mod directory;
mod draft;
mod group;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use foldhash::HashMap;
use hopwire_backup::{Expiry, Id, KeyRange};
use hopwire_consensus::restored_log;
use hopwire_controller::{StateMachine, outbox_key};
use hopwire_format12::Listed;
use hopwire_local::ClusterFolder;
use hopwire_model::letter::Letter;
use hopwire_model::{Caller, Charge, Entry, Eras, GroupId, HistoryId, ObjectId, Placement, Time};
use hopwire_server::config::ClusterConfig;
use hopwire_storage::Room;

use self::controller::ControllerWriter;
pub use self::directory::{Outdated, program_name};
use self::draft::Draft;
use self::group::{GroupWriter, NewDisks};
use crate::restoring::letter_sent;
use crate::terms::{history_id, keys_of};
use crate::transactions::Transaction;
use crate::{Error, Result};

/// The cluster that is to be made.
pub struct Destination {
    pub folder: ClusterFolder,
    pub config: ClusterConfig,
    pub operator_token: String,
}

impl Destination {
    /// Says at once what would otherwise be found only after the sources have been checked.
    pub fn check_folder(folder: &ClusterFolder, sources: &[PathBuf]) -> Result<()> {
        draft::check(folder, sources)
    }
}

pub(crate) struct Written {
    pub letters_waiting: u64,
    pub outdated: Vec<Outdated>,
}

/// Unless it is finished, dropping it removes all that it wrote.
pub(crate) struct Writer<'a> {
    // Fields drop in order: the threads must have ended before their files are removed.
    controllers: Vec<(ControllerWriter, StateMachine)>,
    disks: Arc<NewDisks>,
    draft: Draft,
    destination: &'a Destination,
    format12_through: HistoryId,
    letters: HashMap<ObjectId, (Letter, HistoryId)>,
}

impl<'a> Writer<'a> {
    pub fn begin(
        destination: &'a mut Destination,
        format12_through: Id,
        expiry_of: impl Fn(KeyRange) -> Expiry,
    ) -> Result<Self> {
        let (draft, format12_through) = (Draft::begin(destination)?, history_id(format12_through));
        let disks = Arc::new(NewDisks::lock(destination)?);
        let controllers = disks.map.controller_ids().map(|id| {
            let keys = disks.map.range(id);
            let Expiry { expired_before, expired_under, .. } = expiry_of(keys_of(keys));
            let state = StateMachine::restored(keys, Time(expired_before), expired_under);
            (
                ControllerWriter::start(disks.clone(), id, Time(expired_before), format12_through),
                state,
            )
        });
        let (controllers, letters) = (controllers.collect(), HashMap::default());
        Ok(Self { controllers, disks, draft, destination, format12_through, letters })
    }

    pub fn report_path(&self) -> PathBuf {
        draft::report_path(&self.destination.folder)
    }

    /// In identifier order.
    pub fn put(&mut self, transaction: Transaction, payer: Option<Caller>) -> Result<()> {
        let map = &self.disks.map;
        let charge =
            payer.and_then(|it| Charge::to(&it, transaction.entries().map(bytes_of).sum()));
        if let Some(charge) = charge {
            for entry @ (object, _) in transaction.entries() {
                self.controllers[owner(map, object)]
                    .1
                    .restore_written(&charge.member, bytes_of(entry));
            }
            if let Some(record) = transaction.record() {
                self.controllers[owner(map, &record.call.object)].1.restore_charge(&charge, record);
            }
        }
        for (id, entry) in transaction.entries().filter(|(object, _)| object.is_letter()) {
            match letter_sent(entry) {
                Some(letter) => self.letters.insert(id.clone(), (letter, entry.history_id)),
                None => self.letters.remove(id),
            };
        }
        let mut parts = transaction.parts.into_iter();
        parts.try_for_each(|item| self.controllers[owner(map, item.object())].0.put(item))
    }

    /// The last that it has been given, at or below `cut`.
    pub fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> Result<Option<Entry>> {
        self.controllers[owner(&self.disks.map, object)].0.entry_at(object, cut)
    }

    /// Makes it a cluster, closed, whose time begins at `resumes_at`, in the last of `eras`.
    pub fn finish(mut self, old: Listed, eras: Eras, resumes_at: SystemTime) -> Result<Written> {
        let time = Time(0) + resumes_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let map = &self.disks.map;
        let kept_through = eras.iter().next_back().map(|era| era.kept_through).unwrap_or_default();
        for (id, (letter, sent)) in &self.letters {
            let owner = map.owner_of_key(outbox_key(id, letter));
            self.controllers[usize::from(owner.0)].1.restore_letter(id, letter, *sent);
        }
        for (writer, state) in &mut self.controllers {
            state.resume_at(time);
            writer.end_with(state.save())?;
        }
        let (mut catalog, outdated) = directory::catalog(map.clone(), old, eras)?;
        catalog.set_format12_through(self.format12_through.min(kept_through));
        let memory = hopwire_directory::restored_memory(catalog.clone(), time);
        GroupWriter::open(&self.disks, GroupId::Directory)?.finish(memory)?;
        self.controllers.iter_mut().try_for_each(|(writer, _)| writer.wait())?;
        for (node, dir) in map.nodes().zip(&self.disks.dirs) {
            let logs = map.groups_on(node).map(|it| (it, restored_log(map.replicas(it).into()).0));
            dir.open_log(Room::default())?.0.write(&Vec::from_iter(logs))?;
            if !dir.cache_catalog(&catalog) {
                return Err(Error::NewDisk(format!("the catalog of {}", map.name(node))));
            }
        }
        self.draft.publish(self.destination)?;
        Ok(Written { letters_waiting: self.letters.len() as u64, outdated })
    }
}

fn owner(map: &Placement, object: &ObjectId) -> usize {
    map.owner(object).0.into()
}

fn bytes_of((object, entry): (&ObjectId, &Entry)) -> u64 {
    let state = entry.version.state.as_ref();
    Charge::for_entry(object, state.map_or(0, |it| it.plain.len() + size_of_val(&it.tallies[..])))
}
