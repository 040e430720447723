//! The manifests in a bucket's slots, and which of them counts.
//!
//! Commits overlap, so they may arrive in any order. A commit holds its own new history inline, and may
//! rely on the [`Manifest::pending`] commits before it to hold theirs. It counts once those have arrived.

use std::cmp::Reverse;
use std::io;
use std::path::Path;

use bytes::Bytes;

use crate::error::At;
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::{Error, Result, files};

/// By slot. The first is always there.
pub(crate) struct Slots(Vec<Option<Manifest>>);

impl Slots {
    /// The `others` must be read after the `first`. They are not read if that says that none counts.
    pub fn decode(
        root: &Path,
        first: Manifest,
        others: impl Iterator<Item = io::Result<Bytes>>,
    ) -> Result<Self> {
        let (identity, has_others) = (first.identity, first.sequence > 0);
        let path_of = |slot| root.join(files::manifest_in(slot));
        let mut slots = Self(vec![Some(first)]);
        for (slot, found) in (1..).zip(others.take(if has_others { usize::MAX } else { 0 })) {
            let path = path_of(slot);
            let found = if_found(found).at(&path)?.map(|it| Manifest::decode(&path, it));
            let manifest = found.transpose()?;
            if manifest.as_ref().is_some_and(|it| it.identity != identity) {
                return Err(Error::damaged(&path, "it is of another cluster"));
            }
            slots.0.push(manifest);
        }
        // The sequence passes 1 only once every slot is there.
        match slots.0.iter().position(Option::is_none).filter(|_| slots.last_sequence() > 1) {
            Some(slot) => Err(Error::damaged(&path_of(slot), "it is missing")),
            None => Ok(slots),
        }
    }

    /// All but the first slot.
    pub fn into_others(self) -> impl Iterator<Item = Option<Manifest>> {
        self.0.into_iter().skip(1)
    }

    /// The highest of any manifest, whether or not that counts.
    pub fn last_sequence(&self) -> u64 {
        self.manifests().map(|it| it.sequence).max().unwrap_or(0)
    }

    /// The latest manifest that counts, with all the inline copies that it relies on.
    pub fn counting(&self) -> Manifest {
        let mut latest_first = Vec::from_iter(self.manifests());
        latest_first.sort_by_key(|it| Reverse(it.sequence));
        let found = latest_first.into_iter().find_map(|it| self.completed(it));
        let found = found.expect("the first slot relies on no other");
        // If the writer went on while the slots were read or copied, they may all miss a commit that had ended.
        let carriers = self.manifests().filter(|it| it.carries_through() > found.sequence);
        carriers.max_by_key(|it| it.carries_through()).map_or(found, Manifest::alone)
    }

    fn completed(&self, manifest: &Manifest) -> Option<Manifest> {
        let mut whole =
            Manifest { pending: 0, carried: Vec::new(), fenced_by: None, ..manifest.clone() };
        if manifest.pending == 0 {
            return Some(whole);
        }
        // Another claim's commits may have other history under the same names.
        let of_its_claim = || self.manifests().filter(|it| it.claim == manifest.claim);
        // The slot of a commit that has ended is used again, by a commit that says that it has ended.
        let carrier = of_its_claim().max_by_key(|it| it.carries_through())?;
        let relied_on = (carrier.carries_through() + 1..manifest.sequence)
            .map(|sequence| of_its_claim().find(|it| it.sequence == sequence));
        for other in relied_on.chain([Some(carrier)]) {
            whole.inline.borrow_from(&other?.inline, |name| manifest.names_history(name));
        }
        Some(whole)
    }

    fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.0.iter().flatten()
    }
}
