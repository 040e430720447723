//! All that a node keeps for one controller's keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use compact_str::CompactString;
use hopwire_model::{Change, Digest, Entry, HistoryId, KeyRange, ObjectId};

use crate::table::{CUTS_LAST, Table};
use crate::{Audiences, ChangeLog, Changed, Definition, Refusal, Row, Search, Share};

/// What the deployed programs want kept.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub indexes: Vec<Arc<Definition>>,
    /// What is left out of them for lack of memory.
    pub dropped: BTreeSet<Share>,
    pub audiences: Audiences,
}

pub struct Shard {
    keys: KeyRange,
    /// It has applied every entry up to here, of the kinds in its plan.
    through: HistoryId,
    tables: BTreeMap<Digest, Table>,
    pub log: ChangeLog,
    seed: u64,
}

impl Plan {
    pub fn without(mut self, dropped: BTreeSet<Share>) -> Self {
        self.indexes.retain(|index| !dropped.contains(&Share::whole(index.id)));
        Self { dropped, ..self }
    }

    /// Those whose entries a shard must be given.
    pub fn kinds(&self) -> Vec<CompactString> {
        let indexed = self.indexes.iter().map(|index| &index.kind);
        BTreeSet::from_iter(indexed.chain(self.audiences.kinds())).into_iter().cloned().collect()
    }
}

impl Shard {
    /// It is to be given the entries that follow `after`. `seed` is for its hash tables.
    pub fn new(keys: KeyRange, after: HistoryId, seed: u64) -> Self {
        let log = ChangeLog::new(Audiences::default(), after);
        Self { keys, through: after, tables: BTreeMap::new(), log, seed }
    }

    pub fn keys(&self) -> KeyRange {
        self.keys
    }

    pub fn through(&self) -> HistoryId {
        self.through
    }

    /// Keeps what is still wanted, and begins to build what is new. No listed page may be on its way.
    pub fn adopt(&mut self, plan: &Plan) {
        self.tables.retain(|id, _| plan.indexes.iter().any(|index| index.id == *id));
        for index in &plan.indexes {
            let table =
                self.tables.entry(index.id).or_insert_with(|| Table::new(index.clone(), self.seed));
            let dropped = plan.dropped.iter().filter(|share| share.index == index.id);
            table.leave_out(&dropped.map(|share| &share.prefix).collect());
        }
        if *self.log.audiences() != plan.audiences {
            self.log = ChangeLog::new(plan.audiences.clone(), self.through);
        }
    }

    /// `changes` are all that follow [`Self::through`], up to `through`, in order.
    pub fn apply(&mut self, changes: &[Changed], through: HistoryId) {
        assert!(through >= self.through, "a shard never goes back");
        for table in self.tables.values_mut() {
            for changed in changes.iter().filter(|it| it.change != Change::Added) {
                if changed.object.kind() == table.definition.kind {
                    let plain = changed.state_after().map(|state| &state.plain[..]);
                    table.apply(&changed.object, plain, changed.id);
                }
            }
            table.forget_before(oldest_cut(through));
        }
        self.log.extend(changes, through);
        self.through = through;
    }

    /// An index that is being built, and the id after which to list its kind at [`Self::through`].
    pub fn begin_listing(&mut self) -> Option<(Arc<Definition>, Option<ObjectId>)> {
        // Each is told, since that lets it forget what has changed so far.
        let building = |table: &mut Table| Some((table.definition.clone(), table.begin_listing()?));
        self.tables.values_mut().filter_map(building).reduce(|first, _| first)
    }

    /// Takes the page that [`Self::begin_listing`] last asked for.
    pub fn take_listed(
        &mut self,
        index: Digest,
        living: &[(ObjectId, Entry)],
        stopped_at: Option<ObjectId>,
    ) {
        if let Some(table) = self.tables.get_mut(&index) {
            table.take_listed(living, stopped_at, self.through);
        }
    }

    pub fn page(&self, index: Digest, search: &Search, at: HistoryId) -> Result<Vec<Row>, Refusal> {
        if at < oldest_cut(self.through) {
            return Err(Refusal::Expired);
        }
        let table = self.tables.get(&index).ok_or(Refusal::Building)?;
        if at > self.through { Err(Refusal::Behind) } else { table.page(search, at) }
    }

    /// About the memory that this index takes here.
    pub fn bytes_of(&self, index: Digest) -> usize {
        self.tables.get(&index).map_or(0, Table::bytes)
    }

    /// Each row that this index keeps here, with the memory that it takes.
    pub(crate) fn rows_of(&self, index: Digest) -> impl Iterator<Item = (&Row, usize)> {
        self.tables.get(&index).into_iter().flat_map(Table::rows)
    }

    /// For one side of a split, so that nothing need be built again.
    pub fn part(&self, keys: KeyRange) -> Self {
        assert!(self.keys.includes(keys), "a part has no keys that the whole lacks");
        let tables = self.tables.iter().map(|(&id, table)| (id, table.part(keys))).collect();
        Self { keys, tables, log: self.log.part(keys), ..*self }
    }
}

fn oldest_cut(through: HistoryId) -> HistoryId {
    HistoryId::cut_at(through.time - CUTS_LAST)
}
