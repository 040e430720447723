//! Writes the new cluster's disks. Nothing else in a restore knows how today's server stores anything.
//!
//! Each controller has a thread that fills its first replica, whose files are then copied to the
//! other two. Every group begins with one checkpoint, and a log that has nothing to apply.

mod controller;
mod directory;
mod draft;
mod group;

use std::path::PathBuf;
use std::time::SystemTime;

use hopwire_backup::{Expiry, Id};
use hopwire_format12::Listed;
use hopwire_format12::item::{self, Role};
use hopwire_local::ClusterFolder;
use hopwire_model::{Caller, Era, Eras, HistoryId, Time};
use hopwire_node::config::ClusterConfig;

use self::controller::ControllerWriter;
pub use self::directory::program_name;
use self::draft::Draft;
use crate::transactions::Transaction;
use crate::{Error, Result};

/// The cluster that is to be made.
#[derive(Clone)]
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

/// Unless it is finished, dropping it removes all that it wrote.
pub(crate) struct Writer<'a> {
    // Fields drop in order: the threads must have ended before their files are removed.
    controllers: Vec<ControllerWriter>,
    draft: Draft,
    destination: &'a Destination,
}

impl<'a> Writer<'a> {
    /// `expiries` are the old controllers', by number.
    pub fn begin(destination: &'a Destination, expiries: &[Expiry]) -> Result<Self> {
        let (draft, topology) = (Draft::begin(destination)?, destination.config.topology());
        let earliest = expiries.iter().min_by_key(|it| it.expired_before).copied();
        let controllers = topology.controller_ids().map(|id| {
            // With another count, each new controller has keys of many old ones.
            let is_same = expiries.len() == usize::from(topology.controllers);
            let expiry = if is_same { Some(expiries[usize::from(id.0)]) } else { earliest };
            ControllerWriter::start(destination.clone(), id, expiry.unwrap_or_default())
        });
        Ok(Self { controllers: controllers.collect(), draft, destination })
    }

    pub fn report_path(&self) -> PathBuf {
        draft::report_path(&self.destination.folder)
    }

    /// In identifier order.
    pub fn put(&mut self, transaction: Transaction, payer: Option<item::Caller>) -> Result<()> {
        // Only members' bytes are counted.
        let member = payer.filter(|payer| payer.role == Role::Member);
        let member = member.map(|it| Caller { role: hopwire_model::Role::Member, name: it.name });
        let topology = self.destination.config.topology();
        transaction.parts.into_iter().try_for_each(|part| {
            let owner = usize::from(topology.owner_of_slot(part.slot).0);
            self.controllers[owner].put(part.encoded, member.clone())
        })
    }

    /// Makes it a cluster, closed, whose time begins at `resumes_at`. Returns how many letters wait.
    pub fn finish(mut self, catalog: Listed, cut: Id, resumes_at: SystemTime) -> Result<u64> {
        let since_1970 = resumes_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let time = Time(0) + since_1970;
        self.controllers.iter_mut().try_for_each(|controller| controller.end_at(time))?;
        directory::write(self.destination, catalog, history_id(cut), time)?;
        let letters = self.controllers.iter_mut().map(ControllerWriter::wait);
        let letters = letters.sum::<Result<u64>>()?;
        self.draft.publish(self.destination).map(|()| letters)
    }
}

pub fn history_id(id: Id) -> HistoryId {
    HistoryId { time: Time(id.time()), serial: id.serial() }
}

pub(crate) fn id_of(id: HistoryId) -> Id {
    Id::new(id.time.0, id.serial)
}

pub fn eras_of(eras: &[hopwire_backup::Era]) -> Eras {
    Vec::from_iter(eras.iter().map(|era| Era { after: history_id(era.after), tag: era.tag })).into()
}

fn broken_chain(object: &hopwire_model::ObjectId, id: HistoryId) -> Error {
    Error::BrokenChain { object: object.to_string(), id: id_of(id) }
}
