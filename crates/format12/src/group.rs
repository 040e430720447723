//! What the surviving disks of one Raft group say together.

use std::collections::BTreeSet;

use crate::disk::Disk;
use crate::lineage::{Landmark, Position};
use crate::{Error, Result};

pub struct Group {
    /// The one with the highest log, unless that was passed over.
    pub best: Disk,
    /// The highest log last.
    others: Vec<Disk>,
    /// Their state cannot be read, but they still tell how far the group had come.
    passed_over: Vec<Disk>,
}

impl Group {
    /// `None` if there are no disks.
    pub fn of(mut disks: Vec<Disk>) -> Result<Option<Self>> {
        disks.sort_by_key(|disk| (disk.last, !disk.has_damaged_log, disk.checkpoint));
        let Some(best) = disks.pop() else { return Ok(None) };
        // Raft would put the highest log in the place of the other, but only that has true commits.
        let is_forked = |other: &&Disk| {
            let index = other.committed_by(other.extent.committed);
            let known = Position { index, ..other.extent.committed };
            let commit = if index > other.checkpoint.index { known } else { other.checkpoint };
            other.lineage.landmark(commit).is_some_and(|landmark| !best.has_landmark(landmark))
        };
        match disks.iter().find(is_forked) {
            Some(other) => Err(Error::Forked { one: best.path.clone(), other: other.path.clone() }),
            None => Ok(Some(Self { best, others: disks, passed_over: Vec::new() })),
        }
    }

    pub fn disks(&self) -> impl Iterator<Item = &Disk> {
        [&self.best].into_iter().chain(self.others())
    }

    pub fn others(&self) -> impl Iterator<Item = &Disk> {
        self.others.iter().chain(&self.passed_over)
    }

    /// Takes the next highest log for the best. False if there is none.
    pub fn pass_over_best(&mut self) -> bool {
        let Some(next) = self.others.pop() else { return false };
        self.passed_over.push(std::mem::replace(&mut self.best, next));
        true
    }

    /// How many replicas vouch that no commit that rested on them is above the best log. A disk that
    /// is empty, still being refilled, or damaged does not.
    pub fn survivors(&self) -> usize {
        let vouches = |disk: &&Disk| {
            !disk.has_damaged_log
                && !disk.extent.accepts_loss
                && disk.extent.reach <= self.best.last
        };
        BTreeSet::from_iter(self.disks().filter(vouches).map(|disk| disk.stamp.node)).len()
    }

    /// Whether the best log has `landmark`, and every commit that any of the disks has heard of.
    pub fn has_all_known_commits(&self, landmark: Landmark) -> bool {
        let has_those_of = |Disk { extent, .. }: &Disk| {
            [extent.committed].into_iter().chain(extent.went_on_without).all(|it| self.best.has(it))
        };
        self.best.has_landmark(landmark) && self.disks().all(has_those_of)
    }

    /// The index up to which the best log is known to be committed.
    pub fn committed(&self, landmark: Landmark) -> u64 {
        let landmark = (!self.best.lineage.contradicts(landmark)).then_some(landmark.position);
        let commits = self.disks().map(|disk| disk.extent.committed).chain(landmark);
        commits.map(|it| self.best.committed_by(it)).fold(self.best.checkpoint.index, u64::max)
    }
}
