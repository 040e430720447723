//! Writes the new cluster's disks.
//!
//! Each controller has a thread that fills its first replica, which is then sent to the others as it
//! would be to new peers. Every group begins with one checkpoint, and an empty log.

mod controller;
mod directory;
mod draft;
mod filling;
mod group;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use hopwire_consensus::restored_log;
use hopwire_format12::Listed;
use hopwire_local::ClusterFolder;
use hopwire_machine::config::ClusterConfig;
use hopwire_model::{ControllerId, Eras, GroupId, HistoryId, Time};
use hopwire_storage::{Bucket, Room};

pub use self::directory::{Outdated, program_name, program_of};
use self::draft::Draft;
pub(crate) use self::filling::Filling;
use self::group::NewDisks;
pub(crate) use self::group::{NewStore, store_options};
use crate::base::Base;
use crate::lists::Lists;
use crate::terms::history_id;
use crate::{Cut, Error, Result};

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
    pub filling: Filling,
    disks: Arc<NewDisks>,
    draft: Draft,
    destination: &'a Destination,
    format12_through: HistoryId,
    suspends_tokens: bool,
}

impl<'a> Writer<'a> {
    pub fn begin(
        destination: &'a mut Destination,
        cut: &Cut,
        base: &Base,
        bucket: Option<Arc<dyn Bucket>>,
    ) -> Result<Self> {
        let draft = Draft::begin(destination)?;
        let disks = Arc::new(NewDisks::lock(destination, bucket)?);
        let theirs = disks.clone();
        let open = move |id: ControllerId| theirs.open_first(id.into());
        let filling = Filling::begin(cut, base, disks.map.clone(), open)?;
        let format12_through = history_id(cut.sources.format12_through());
        let suspends_tokens = cut.sources.may_lack_a_revocation();
        Ok(Self { filling, disks, draft, destination, format12_through, suspends_tokens })
    }

    pub fn report_path(&self) -> PathBuf {
        draft::report_path(&self.destination.folder)
    }

    /// Makes it a cluster, closed, whose time begins at `resumes_at`, in the last of `eras`.
    pub fn finish(
        mut self,
        old: Listed,
        eras: Eras,
        resumes_at: SystemTime,
        lists: &Lists,
    ) -> Result<Written> {
        let time = Time(0) + resumes_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let map = &self.disks.map;
        let kept_through = eras.iter().next_back().map(|era| era.kept_through).unwrap_or_default();
        let (mut catalog, outdated) = directory::catalog(map.clone(), old, eras, time)?;
        catalog.set_format12_through(self.format12_through.min(kept_through));
        catalog.await_opening(if self.suspends_tokens { time } else { Time(0) });
        let memory = hopwire_directory::restored_memory(catalog.clone(), time);
        let directory = self.disks.open_first(GroupId::Directory)?;
        self.disks.finish(GroupId::Directory, directory, memory)?;
        self.filling.post_letters();
        self.filling.finish(|id, store, mut state| {
            state.resume_at(time);
            self.disks.finish(id.into(), store, state.save())
        })?;
        for (node, dir) in map.nodes().zip(&self.disks.dirs) {
            let logs = map.groups_on(node).map(|it| (it, restored_log(map.replicas(it).into()).0));
            dir.open_log(Room::default())?.0.write(&Vec::from_iter(logs))?;
            if !(dir.cache_catalog(&catalog) && dir.note_settings(&self.destination.config)) {
                self.draft.check_is_in_place()?;
                return Err(Error::NewDisk(format!("the catalog of {}", map.name(node))));
            }
        }
        lists.check_are_whole()?;
        self.draft.publish(self.destination)?;
        let waiting = self.filling.letters.values().filter(|(letter, _)| letter.refusal.is_none());
        Ok(Written { letters_waiting: waiting.count() as u64, outdated })
    }
}
