//! One index of one range of keys, at any cut in the last minute.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashTable;
use hopwire_model::{Entry, HistoryId, KeyRange, ObjectId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::row::Prefix;
use crate::{Definition, Refusal, Row, Search};

/// How long pages can be read at one cut, at the least.
pub const CUTS_LAST: Duration = Duration::from_secs(60);
/// What a row takes besides its bytes: its counts, and its places in the tree and the hash table.
const ROW_BYTES: usize = 112;

pub struct Table {
    pub definition: Arc<Definition>,
    /// Each with the transaction that added it.
    living: BTreeMap<Row, HistoryId>,
    /// The same rows, by their objects' names. An entry does not say what it replaces.
    by_name: HashTable<Row>,
    /// Members choose the names, so they must not know this.
    seed: u64,
    /// In the order of their ends, so that a page at a fresh cut looks at none.
    ended: VecDeque<Ended>,
    phase: Phase,
    /// The shares that have been dropped, or were within the last minute, by their first value.
    gaps: BTreeMap<Prefix, Phase>,
    /// While the table or any of its gaps is being built.
    listing: Option<Listing>,
    bytes: usize,
}

#[derive(Clone)]
struct Ended {
    row: Row,
    since: HistoryId,
    until: HistoryId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Dropped,
    Building,
    Ready { earliest_cut: HistoryId },
}

/// The kind's objects are being listed, while later entries are applied as they come.
#[derive(Clone, Default)]
struct Listing {
    through: Option<ObjectId>,
    /// Since the cut of the page that is being listed, which is out of date for these.
    changed: BTreeSet<ObjectId>,
}

impl Phase {
    fn serves(self, cut: HistoryId) -> Result<(), Refusal> {
        match self {
            Self::Dropped => Err(Refusal::TooLarge),
            Self::Building => Err(Refusal::Building),
            Self::Ready { earliest_cut } if cut < earliest_cut => Err(Refusal::BuiltLater),
            Self::Ready { .. } => Ok(()),
        }
    }
}

impl Table {
    pub fn new(definition: Arc<Definition>, seed: u64) -> Self {
        let (living, by_name, ended, gaps) = Default::default();
        let (phase, listing) = (Phase::Building, Some(Listing::default()));
        Self { definition, living, by_name, seed, ended, phase, gaps, listing, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Living or ended, each with the memory that it takes.
    pub fn rows(&self) -> impl Iterator<Item = (&Row, usize)> {
        let ended = self.ended.iter().map(|ended| &ended.row);
        self.living.keys().chain(ended).map(|row| (row, bytes_of(row)))
    }

    /// Drops the rows with these first values, and builds again any others that were dropped.
    /// All the rest can be read throughout.
    pub fn leave_out(&mut self, dropped: &BTreeSet<&Prefix>) {
        for (prefix, phase) in &mut self.gaps {
            if *phase == Phase::Dropped && !dropped.contains(prefix) {
                (*phase, self.listing) = (Phase::Building, Some(Listing::default()));
            }
        }
        let mut has_new_gap = false;
        for &prefix in dropped {
            has_new_gap |= self.gaps.insert(prefix.clone(), Phase::Dropped) != Some(Phase::Dropped);
        }
        if has_new_gap {
            self.living.retain(|row, _| is_kept(&self.gaps, row));
            self.by_name.retain(|row| is_kept(&self.gaps, row));
            self.ended.retain(|ended| is_kept(&self.gaps, &ended.row));
            self.bytes = self.rows().map(|(_, bytes)| bytes).sum();
        }
    }

    /// `plain` is `None` after a destroy.
    pub fn apply(&mut self, object: &ObjectId, plain: Option<&[u8]>, id: HistoryId) {
        if let Some(listing) = &mut self.listing {
            listing.changed.insert(object.clone());
        }
        self.replace_rows(object, plain, id);
    }

    fn replace_rows(&mut self, object: &ObjectId, plain: Option<&[u8]>, id: HistoryId) {
        let rows = plain.map(|plain| self.definition.rows(object, plain)).unwrap_or_default();
        let name = object.name().as_bytes();
        let hash = xxh3_64_with_seed(name, self.seed);
        let ends = |row: &Row| row.name() == name && !rows.contains(row);
        while let Ok(found) = self.by_name.find_entry(hash, ends) {
            let (row, _) = found.remove();
            let since = self.living.remove(&row).expect("both have the same rows");
            self.ended.push_back(Ended { row, since, until: id });
        }
        for row in rows {
            if is_kept(&self.gaps, &row) && self.by_name.find(hash, |kept| *kept == row).is_none() {
                self.insert(row, id);
            }
        }
    }

    fn insert(&mut self, row: Row, since: HistoryId) {
        let hash = |row: &Row| xxh3_64_with_seed(row.name(), self.seed);
        self.bytes += bytes_of(&row);
        self.by_name.insert_unique(hash(&row), row.clone(), hash);
        self.living.insert(row, since);
    }

    pub fn forget_before(&mut self, cut: HistoryId) {
        while let Some(ended) = self.ended.pop_front_if(|ended| ended.until <= cut) {
            self.bytes -= bytes_of(&ended.row);
        }
        if self.ended.capacity() > 4 * self.ended.len().max(64) {
            self.ended.shrink_to_fit();
        }
        if self.by_name.capacity() > 8 * self.by_name.len().max(64) {
            self.by_name.shrink_to_fit(|row| xxh3_64_with_seed(row.name(), self.seed));
        }
        self.gaps.retain(|_, phase| phase.serves(cut).is_err());
    }

    /// While it is being built: the id after which to list objects, at the cut that it has reached.
    pub fn begin_listing(&mut self) -> Option<Option<ObjectId>> {
        let listing = self.listing.as_mut()?;
        listing.changed.clear();
        Some(listing.through.clone())
    }

    /// Takes the page that [`Self::begin_listing`] last asked for. It has applied all up to `now`.
    pub fn take_listed(
        &mut self,
        living: &[(ObjectId, Entry)],
        stopped_at: Option<ObjectId>,
        now: HistoryId,
    ) {
        let Listing { changed, .. } = self.listing.take().expect("it asked for this list");
        if stopped_at.is_some() {
            self.listing = Some(Listing { through: stopped_at, ..Listing::default() });
        } else {
            let phases = self.gaps.values_mut().chain([&mut self.phase]);
            for phase in phases.filter(|phase| **phase == Phase::Building) {
                *phase = Phase::Ready { earliest_cut: now };
            }
        }
        for (object, entry) in living.iter().filter(|(object, _)| !changed.contains(object)) {
            let plain = entry.version.state.as_ref().map(|state| &state.plain[..]);
            self.replace_rows(object, plain, entry.history_id);
        }
    }

    /// It must have applied all up to `cut`, and forgotten nothing after it.
    pub fn page(&self, search: &Search, cut: HistoryId) -> Result<Vec<Row>, Refusal> {
        self.phase.serves(cut)?;
        if search.from >= search.to {
            return Ok(Vec::new());
        }
        let mut gaps = self.gaps.iter().filter(|(prefix, _)| search.meets(prefix));
        gaps.try_for_each(|(_, phase)| phase.serves(cut))?;
        let span = (Included(&search.from[..]), Excluded(&search.to[..]));
        let mut living = (self.living.range::<[u8], _>(span))
            .filter(|&(row, &since)| since <= cut && search.is_at_home(row));
        let next = || if search.is_descending { living.next_back() } else { living.next() };
        let living = std::iter::from_fn(next).take(search.limit).map(|(row, _)| row);
        let ended = self.ended.iter().rev().take_while(|ended| ended.until > cut);
        let ended = ended.filter(|it| it.since <= cut && search.finds(&it.row)).map(|it| &it.row);
        Ok(search.first_of(living.chain(ended).cloned()))
    }

    /// A copy with only the objects that have these keys.
    pub fn part(&self, keys: KeyRange) -> Self {
        let kind = &self.definition.kind;
        let belongs = |row: &Row| row.object(kind).is_some_and(|it| keys.contains(it.key()));
        let mut part = Self::new(self.definition.clone(), self.seed);
        (part.phase, part.gaps, part.listing) =
            (self.phase, self.gaps.clone(), self.listing.clone());
        part.ended.extend(self.ended.iter().filter(|ended| belongs(&ended.row)).cloned());
        part.bytes = part.ended.iter().map(|ended| bytes_of(&ended.row)).sum();
        for (row, &since) in self.living.iter().filter(|(row, _)| belongs(row)) {
            part.insert(row.clone(), since);
        }
        part
    }
}

fn is_kept(gaps: &BTreeMap<Prefix, Phase>, row: &Row) -> bool {
    gaps.get(row.first_string()) != Some(&Phase::Dropped)
}

fn bytes_of(row: &Row) -> usize {
    ROW_BYTES + row.as_bytes().len()
}
