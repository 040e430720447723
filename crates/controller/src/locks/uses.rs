//! An attempt's claims, object by object.
//!
//! A batch may claim one object many times, each on what the one before left. It is validated claim
//! by claim, and then holds the object once, as a single transaction would.

use hopwire_model::{Claim, Version};
use smallvec::SmallVec;

use super::escrow::Escrow;
use super::holds::Mode;
use super::table::{RowId, Table};

/// Each claim with its row and its transaction's place, sorted by row. Each has pinned that row.
pub struct Uses<'a>(SmallVec<[(RowId, u16, &'a Claim); 16]>);

/// All the claims on one object, in order.
#[derive(Clone, Copy)]
pub struct Use<'a>(&'a [(RowId, u16, &'a Claim)]);

/// The rows of the claims that append, in the order of those claims.
pub type AppendRows = SmallVec<[RowId; 4]>;

impl<'a> Uses<'a> {
    pub fn pin(
        claims: impl Iterator<Item = (u16, &'a Claim)>,
        table: &mut Table,
    ) -> (Self, AppendRows) {
        let mut all = SmallVec::<[_; 16]>::from_iter(
            claims.map(|(place, claim)| (table.pin(&claim.object), place, claim)),
        );
        let append_rows = all.iter().filter(|(.., claim)| claim.appends()).map(|it| it.0).collect();
        all.sort_by_key(|&(row, ..)| row);
        (Self(all), append_rows)
    }

    pub fn iter(&self) -> impl Iterator<Item = Use<'_>> {
        self.0.chunk_by(|one, other| one.0 == other.0).map(Use)
    }

    pub fn unpin(self, table: &mut Table) {
        self.0.into_iter().for_each(|(row, ..)| table.unpin(row));
    }
}

impl<'a> Use<'a> {
    pub fn row(self) -> RowId {
        self.0[0].0
    }

    /// Of the first transaction that claims it.
    pub fn place(self) -> u16 {
        self.0[0].1
    }

    pub fn appends(self) -> bool {
        self.claims().any(Claim::appends)
    }

    pub fn writes(self) -> bool {
        self.claims().any(|claim| claim.write.is_some())
    }

    /// Whether each claim is true of what those before it make of `version`. No transaction claims
    /// an object twice: it would append two entries under one identifier.
    pub fn is_valid(self, version: &Version) -> bool {
        let (&(.., last), earlier) = self.0.split_last().expect("a use has a claim");
        let mut changed = None;
        for (.., claim) in earlier {
            let version = changed.as_ref().unwrap_or(version);
            if !claim.is_true_of(version) {
                return false;
            }
            changed = claim.appends().then(|| claim.applied_to(version)).or(changed);
        }
        last.is_true_of(changed.as_ref().unwrap_or(version))
            && self.0.is_sorted_by(|(_, one, _), (_, next, _)| one < next)
    }

    /// For a use that is valid of `version`.
    pub fn applied_to(self, version: Version) -> Version {
        let appends = self.claims().filter(|claim| claim.appends());
        appends.fold(version, |version, claim| claim.applied_to(&version))
    }

    /// For a valid use.
    pub fn mode(self) -> Mode {
        if self.writes() {
            return Mode::Exclusive;
        }
        let mut escrows = SmallVec::<[Escrow; 1]>::new();
        for tally in self.claims().flat_map(|claim| &claim.tallies) {
            match escrows.iter_mut().find(|escrow| escrow.index == tally.index) {
                Some(escrow) => *escrow = escrow.then(tally),
                None => escrows.push(Escrow::unused(tally.index).then(tally)),
            }
        }
        Mode::Shared(escrows)
    }

    fn claims(self) -> impl Iterator<Item = &'a Claim> {
        self.0.iter().map(|(.., claim)| *claim)
    }
}
