//! The histories of dated ids whose tombstones have been dropped.
//!
//! Only the index still knows of them. An id's date says in which few periods it can have been born,
//! and from there on it has a row in every closed index until the one in which it was destroyed.

use std::ops::RangeInclusive;

use hopwire_model::{Entry, FileKind, HistoryId, ObjectId, StoreResult, Time};

use super::FileStore;
use super::cold::Query;
use super::past::{END_OF_TIME, Past, Row, missing};
use crate::format::index::Tombstone;
use crate::format::row::Address;

impl FileStore {
    /// For an object with no head and no tombstone: when it would have been born, if it may have
    /// been forgotten, and how far forgetting has got. An id that can still be created never has.
    fn possible_birth(&self, object: &ObjectId) -> Option<(RangeInclusive<Time>, Time)> {
        let through = self.catalog.progress.forgotten_through?;
        let birth = object.creatable(self.options().dated_id_window?)?;
        (*birth.start() <= through).then_some((birth, through))
    }

    /// For an object with no head and no tombstone. `None` if it never lived.
    pub(super) fn recall_tombstone(&self, object: &ObjectId) -> StoreResult<Option<Tombstone>> {
        let Some((birth, through)) = self.possible_birth(object) else { return Ok(None) };
        let object = object.clone();
        self.cold(Query::Tombstone(object.clone(), through), false, move |past| {
            Ok(past.destruction(&object, &birth)?.map(|(entry, address)| Tombstone {
                revision: entry.version.revision,
                seq: entry.seq,
                millisecond: entry.history_id.time.millisecond(),
                address,
            }))
        })
    }

    /// For an object with no head and no tombstone.
    pub(super) fn recall_entry_at(
        &self,
        object: &ObjectId,
        cut: HistoryId,
    ) -> StoreResult<Option<Entry>> {
        let birth = self.possible_birth(object).filter(|(birth, _)| *birth.start() <= cut.time);
        let Some((birth, through)) = birth else { return Ok(None) };
        let object = object.clone();
        self.cold(Query::ForgottenAt(object.clone(), cut, through), false, move |past| {
            if let found @ Some(_) = past.entry_at(&object, cut)? {
                return Ok(found);
            }
            let last = past.destruction(&object, &birth)?.map(|(entry, _)| entry);
            Ok(last.filter(|entry| entry.history_id <= cut))
        })
    }
}

impl Past {
    /// The last entry of an object that does not live, and its block.
    fn destruction(
        &self,
        object: &ObjectId,
        birth: &RangeInclusive<Time>,
    ) -> StoreResult<Option<(Entry, Address)>> {
        let Some(row) = self.last_row(object, birth)? else { return Ok(None) };
        let address = row.places.last().ok_or_else(|| missing(object))?.address;
        let entry = self.entry_in_block(address, object, END_OF_TIME)?;
        let entry = entry.filter(|entry| entry.version.is_destroyed());
        Ok(Some((entry.ok_or_else(|| missing(object))?, address)))
    }

    fn last_row(
        &self,
        object: &ObjectId,
        birth: &RangeInclusive<Time>,
    ) -> StoreResult<Option<Row>> {
        for run in self.catalog.of(FileKind::Heads).iter().rev() {
            if let found @ Some(_) = self.row(run, object)? {
                return Ok(found);
            }
        }
        let indexes = self.catalog.of(FileKind::Index);
        let span = |place: usize| indexes[place].description.span;
        let mut periods = Vec::from_iter((0..indexes.len()).filter(|&place| {
            span(place).lowest.time <= *birth.end() && *birth.start() <= span(place).highest.time
        }));
        // Most ids are created within moments of their dates.
        let date = object.date().unwrap_or_default();
        periods.sort_by_key(|&it| {
            span(it).lowest.time.since(date).max(date.since(span(it).highest.time))
        });
        for place in periods {
            match self.row(&indexes[place], object)? {
                Some(row) if row.head.is_some() => {
                    return self.row_of_death(object, place).map(Some);
                }
                Some(row) => return Ok(Some(row)),
                None => {}
            }
        }
        Ok(None)
    }

    /// It lived at the end of the index at `living`. Most lives are short, so the steps start small.
    fn row_of_death(&self, object: &ObjectId, mut living: usize) -> StoreResult<Row> {
        let indexes = self.catalog.of(FileKind::Index);
        let (mut gone, mut step) = (indexes.len(), 1);
        while living + 1 < gone {
            let place = (living + step).min(living.midpoint(gone));
            match self.row(&indexes[place], object)? {
                Some(row) if row.head.is_none() => return Ok(row),
                Some(_) => (living, step) = (place, (2 * step).min(indexes.len())),
                None => gone = place,
            }
        }
        Err(missing(object))
    }
}
