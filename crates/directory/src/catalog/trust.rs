//! What a disk is evidence of. The closure after reboots and the restore both take that from here.
//!
//! Starting old disks makes them look newer: time goes on, controllers log it, and the catalog's version
//! rises with every closure and refusal. So there is one rule, in two halves:
//!
//! - **Nothing that a node writes while it is unproven, or while its cluster awaits a confirmation, counts as evidence.**
//! - **Two catalogs are ordered by their history, and never by their versions alone.** No token is obeyed in
//!   either of those states, so the history that counts is what tokens have commanded.

#[cfg(test)]
mod tests;

use hopwire_clock::DATES_BEYOND_ITS_LOG;
use hopwire_model::{HistoryId, LoggedChange, Time};

use super::{Catalog, CatalogVersion, Evidence, Unconfirmed};
use crate::since;

/// Where the history on the disks ends, for a closure that begins now.
pub(super) struct End {
    pub time: Time,
    pub is_the_cut_of_a_restore: bool,
}

/// The history of one catalog, as far as it can be held against another's.
#[derive(Clone, Debug)]
pub struct Past {
    /// Empty before protocol 27, and in a backup that a release from before then has written.
    log: Vec<LoggedChange>,
    /// Without whatever a closure has added.
    version: CatalogVersion,
}

impl Catalog {
    /// Whether a node that has this catalog from the directory, and has a time, is part of the cluster's
    /// true history. Only then may it mark its folder as its own latest.
    pub fn vouches_for_a_node(&self, is_proven: bool) -> bool {
        is_proven && self.unconfirmed().is_none()
    }

    /// `dated_through` is `None` if the cluster has never told the time. A restored cluster tells it under
    /// `hopwire dev` too, and that makes up for nothing that the restore has lost.
    pub(super) fn end_of_history(&self, dated_through: Option<Time>) -> End {
        let is_unvouched = self.may_use(since::CONFIRMED_RESTORES) && self.awaits_its_first_word();
        match (dated_through.filter(|_| !is_unvouched), self.eras().iter().next_back()) {
            (None, Some(era)) => End { time: era.after.time, is_the_cut_of_a_restore: true },
            _ => End { time: dated_through.unwrap_or_default(), is_the_cut_of_a_restore: false },
        }
    }

    pub fn past(&self) -> Past {
        let version = match self.unconfirmed() {
            Some(_) => self.changes.last_commanded_in().unwrap_or_default(),
            None => self.version(),
        };
        Past { log: self.changes_after(0).cloned().collect(), version }
    }
}

impl Unconfirmed {
    /// Whether a controller that has logged this time and this deployment had done so before the closure.
    pub fn is_preceded_by(&self, time: Time, deployment: CatalogVersion) -> bool {
        self.reaches(time) && self.is_later_than(deployment)
    }

    /// The latest cut that the disks are known to have lived to see. A confirmation allows a margin beyond that.
    pub fn last_sure_cut(&self) -> HistoryId {
        let margin = if self.is_restored { Default::default() } else { DATES_BEYOND_ITS_LOG };
        self.below_any_loss(HistoryId::cut_at(self.ends_by - margin))
    }

    /// No restore from these disks may have a later cut, whatever its controllers have logged.
    pub fn last_possible_cut(&self) -> HistoryId {
        self.below_any_loss(HistoryId::cut_at(self.ends_by))
    }

    fn below_any_loss(&self, cut: HistoryId) -> HistoryId {
        match self.refused {
            Some(Evidence::LostTransaction(lost)) => cut.min(lost.previous()),
            _ => cut,
        }
    }
}

impl Past {
    /// For a catalog that cannot be from within a closure, such as a backup's.
    pub fn of(log: Vec<LoggedChange>, version: CatalogVersion) -> Self {
        Self { log, version }
    }

    /// Whether `other` has obeyed a command that this has not. If each lacks the other, they have forked.
    pub fn lacks(&self, other: &Self) -> bool {
        if self.log.is_empty() || other.log.is_empty() {
            return self.version < other.version;
        }
        other.log.iter().rfind(|it| it.by.is_some()).is_some_and(|last| !self.has(last))
    }

    /// Whether it has all of the `earlier` log, and more. A closure in that one is then out of date.
    pub fn goes_on_from(&self, earlier: &Self) -> bool {
        self.length() > earlier.length() && earlier.log.last().is_none_or(|last| self.has(last))
    }

    /// The place among `all` of the one that lacks the fewest others. Of several, it has the longest log.
    pub fn newest(all: &[&Self]) -> Option<usize> {
        (0..all.len()).rev().max_by_key(|&place| {
            let own = all[place];
            (all.iter().filter(|other| !own.lacks(other)).count(), own.length(), own.version)
        })
    }

    fn length(&self) -> u64 {
        self.log.last().map_or(0, |last| last.number)
    }

    /// An entry has the hash of the one before, so it stands for all up to itself. One that has been
    /// dropped for room cannot be compared.
    fn has(&self, entry: &LoggedChange) -> bool {
        let same_or_later = self.log.iter().find(|own| own.number >= entry.number);
        same_or_later.is_some_and(|own| own.number > entry.number || own == entry)
    }
}
