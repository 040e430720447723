//! One object at each point of a lane's order.

use hopwire_model::{Time, Version};
use smallvec::SmallVec;

#[derive(Clone)]
pub struct Versions {
    /// After the batches that have committed.
    pub committed: Version,
    /// After each batch in the vote that may change it, by that batch's date. Oldest first.
    voting: SmallVec<[(Time, Version); 1]>,
    /// After the open batch as well. The next transaction runs on this.
    pub latest: Version,
}

impl Versions {
    pub fn new(version: Version) -> Self {
        Self { committed: version.clone(), voting: SmallVec::new(), latest: version }
    }

    /// After the batches in the vote that are dated up to `time`.
    pub fn through(&self, time: Time) -> &Version {
        let last = self.voting.iter().rfind(|(date, _)| *date <= time);
        last.map_or(&self.committed, |(_, version)| version)
    }

    pub fn begin_vote(&mut self, date: Time) {
        if self.voting.last().is_none_or(|(last, _)| *last != date) {
            self.voting.push((date, self.latest.clone()));
        }
    }

    /// Returns the version that the batch of this `date` replaces, the first time that it is told.
    pub fn commit(&mut self, date: Time) -> Option<Version> {
        self.voting.first().filter(|(first, _)| *first == date)?;
        Some(std::mem::replace(&mut self.committed, self.voting.remove(0).1))
    }

    /// Undoes the open batch, and those in the vote that are dated after `kept`.
    pub fn roll_back(&mut self, kept: Time) {
        self.voting.retain(|(date, _)| *date <= kept);
        self.latest = self.through(Time::MAX).clone();
    }

    /// Whether nothing that is undecided has changed it.
    pub fn is_settled(&self) -> bool {
        self.undecided().all(|other| {
            other.revision == self.committed.revision
                && differences(&self.committed, other).next().is_none()
        })
    }

    /// Takes the leader's word on what has committed, and keeps the undecided changes on top.
    pub fn rebase(&mut self, committed: Version) {
        if self.is_settled() {
            *self = Self::new(committed);
            return;
        }
        // If the revision differs, those changes are doomed, and go when their batch falls.
        self.take_adds_of_others(Time(0), &committed);
        self.committed = committed;
    }

    /// The leader expects `version` once the batches up to `time` have committed.
    pub fn take_adds_of_others(&mut self, time: Time, version: &Version) {
        for (index, by) in SmallVec::<[_; 2]>::from_iter(differences(self.through(time), version)) {
            let voting = self.voting.iter_mut().map(|(_, version)| version);
            let all = voting.chain([&mut self.committed, &mut self.latest]);
            all.for_each(|version| version.shift_tally(index, by));
        }
    }

    /// What each undecided batch adds to each tally.
    pub fn undecided_adds(&self) -> impl Iterator<Item = (u8, i128)> {
        let before = std::iter::once(&self.committed).chain(self.undecided());
        before.zip(self.undecided()).flat_map(|(from, to)| differences(from, to))
    }

    fn undecided(&self) -> impl Iterator<Item = &Version> {
        self.voting.iter().map(|(_, version)| version).chain([&self.latest])
    }
}

fn differences<'a>(from: &'a Version, to: &'a Version) -> impl Iterator<Item = (u8, i128)> + 'a {
    let count = |version: &Version| version.state.as_ref().map_or(0, |state| state.tallies.len());
    let difference = |index| (index, i128::from(to.tally(index)) - i128::from(from.tally(index)));
    (0..count(from).max(count(to)) as u8).map(difference).filter(|&(_, by)| by != 0)
}
