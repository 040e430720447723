//! The directory's state as a restore reads it from stopped disks, and writes it for a new cluster.

use bytes::Bytes;
use hopwire_consensus::{GroupRecord, Remains};
use hopwire_model::encoding::encode;
use hopwire_model::{ControllerId, EntryKind, StoreResult, Time};

use crate::state::{Entry, State};
use crate::{Catalog, LEASE, Landmark};

pub struct StoppedDirectory(State);

impl StoppedDirectory {
    pub fn founded(catalog: Catalog) -> Self {
        Self(State::new(catalog))
    }

    pub fn at_checkpoint(memory: &[u8]) -> StoreResult<Self> {
        State::restore(memory).map(Self)
    }

    /// Applies all of `log`, as its replica would if it were elected.
    pub fn replay(&mut self, log: &Remains) -> StoreResult<()> {
        let commands = log.entries.iter().filter(|it| it.kind == EntryKind::Command);
        for entry in commands.filter(|entry| !entry.data.is_empty()) {
            self.0.apply(Entry::read(&entry.data)?, None);
        }
        Ok(())
    }

    pub fn catalog(&self) -> &Catalog {
        &self.0.catalog
    }

    pub fn record(&self, controller: ControllerId) -> Option<&GroupRecord> {
        self.0.records.get(controller)
    }

    /// Whether it shows that the node `name` ran after the `earlier` log ended.
    pub fn has_seen_since(&self, name: &str, earlier: &Self) -> bool {
        let map = self.catalog().placement();
        let mut named = map.nodes().filter(|&node| map.name(node) == name);
        named.any(|node| self.0.roster.has_seated_since(node, &earlier.0.roster))
    }

    /// No node has shown a later time.
    pub fn time_ceiling(&self) -> Time {
        self.0.roster.logged_time() + LEASE
    }

    /// Whether `log`, which it has replayed, has what a node remembers.
    pub fn has(&self, remembered: Landmark, log: &Remains) -> bool {
        self.0.lineage.is_in(remembered, log)
    }
}

/// What the directory of a restored cluster starts from. Its time begins at `time`.
pub fn restored_memory(catalog: Catalog, time: Time) -> Bytes {
    let mut state = State::new(catalog);
    state.roster.start_at(time);
    encode(&state).into()
}
