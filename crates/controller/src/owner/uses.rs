//! An attempt's claims, object by object.
//!
//! A batch may claim one object many times, each on what the one before left. It is validated claim
//! by claim, and then holds the object once, as a single transaction would.

use hopwire_model::{Claim, ObjectId, TallyClaim, Version};
use smallvec::SmallVec;

use super::escrow::Escrow;
use super::holds::Mode;
use crate::message::Prepare;

/// Each claim with its transaction's place, sorted by object.
pub struct Uses<'a>(SmallVec<[(u16, &'a Claim); 8]>);

/// All the claims on one object, in order.
#[derive(Clone, Copy)]
pub struct Use<'a>(&'a [(u16, &'a Claim)]);

impl<'a> Uses<'a> {
    pub fn of(prepare: &'a Prepare) -> Self {
        let parts = prepare.parts.iter();
        let mut claims: SmallVec<[_; 8]> =
            parts.flat_map(|part| part.claims.iter().map(|c| (part.place, c))).collect();
        claims.sort_by(|(_, one), (_, other)| one.object.cmp(&other.object));
        Self(claims)
    }

    pub fn iter(&self) -> impl Iterator<Item = Use<'_>> {
        self.0.chunk_by(|(_, one), (_, other)| one.object == other.object).map(Use)
    }
}

impl<'a> Use<'a> {
    pub fn object(self) -> &'a ObjectId {
        &self.0[0].1.object
    }

    /// Of the first transaction that claims it.
    pub fn place(self) -> u16 {
        self.0[0].0
    }

    pub fn appends(self) -> bool {
        self.claims().any(Claim::appends)
    }

    /// Whether it relies on the value of a tally, and changes nothing.
    pub fn only_asks(self) -> bool {
        !self.appends() && self.claims().flat_map(|it| &it.tallies).any(TallyClaim::is_bounded)
    }

    /// How many entries it appends, if it shares the object.
    pub fn adds(self) -> usize {
        match self.claims().any(|claim| claim.write.is_some()) {
            true => 0,
            false => self.claims().filter(|claim| claim.appends()).count(),
        }
    }

    /// Whether each claim is true of what those before it make of `version`. No transaction claims
    /// an object twice: it would append two entries under one identifier.
    pub fn is_valid(self, version: &Version) -> bool {
        let (&(_, last), earlier) = self.0.split_last().expect("a use has a claim");
        let mut changed = None;
        for (_, claim) in earlier {
            let version = changed.as_ref().unwrap_or(version);
            if !claim.is_true_of(version) {
                return false;
            }
            changed = claim.appends().then(|| claim.applied_to(version)).or(changed);
        }
        last.is_true_of(changed.as_ref().unwrap_or(version))
            && self.0.is_sorted_by(|(one, _), (next, _)| one < next)
    }

    /// For a valid use.
    pub fn applied_to(self, version: Version) -> Version {
        self.claims()
            .filter(|claim| claim.appends())
            .fold(version, |version, claim| claim.applied_to(&version))
    }

    /// For a valid use.
    pub fn mode(self) -> Mode {
        if self.claims().any(|claim| claim.write.is_some()) {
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
        self.0.iter().map(|(_, claim)| *claim)
    }
}
