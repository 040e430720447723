//! One object at three points of a lane's order.

use hopwire_model::Version;

#[derive(Clone)]
pub struct Versions {
    /// After the batches that have committed.
    pub committed: Version,
    /// After the batch in the vote as well.
    pub voting: Version,
    /// After the open batch as well. The next transaction runs on this.
    pub latest: Version,
}

impl Versions {
    pub fn new(version: Version) -> Self {
        Self { committed: version.clone(), voting: version.clone(), latest: version }
    }

    /// Whether nothing that is undecided has changed it.
    pub fn is_settled(&self) -> bool {
        let is_same = |other: &Version| {
            other.revision == self.committed.revision
                && differences(&self.committed, other).next().is_none()
        };
        is_same(&self.voting) && is_same(&self.latest)
    }

    /// Takes the leader's word on what has committed, and keeps the undecided changes on top.
    pub fn rebase(&mut self, committed: Version) {
        if self.is_settled() {
            *self = Self::new(committed);
            return;
        }
        // If the revision differs, those changes are doomed, and go when their batch falls.
        for (index, by) in differences(&self.committed, &committed) {
            for state in [&mut self.voting.state, &mut self.latest.state].into_iter().flatten() {
                let shifted = i128::from(state.tally(index)) + by;
                let length = state.tallies.len().max(usize::from(index) + 1);
                state.tallies.resize(length, 0);
                state.tallies[usize::from(index)] =
                    shifted.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            }
        }
        self.committed = committed;
    }

    /// What each undecided batch adds to each tally.
    pub fn undecided_adds(&self) -> impl Iterator<Item = (u8, i128)> {
        differences(&self.committed, &self.voting).chain(differences(&self.voting, &self.latest))
    }
}

fn differences<'a>(from: &'a Version, to: &'a Version) -> impl Iterator<Item = (u8, i128)> + 'a {
    let count = |version: &Version| version.state.as_ref().map_or(0, |state| state.tallies.len());
    let difference = |index| (index, i128::from(to.tally(index)) - i128::from(from.tally(index)));
    (0..count(from).max(count(to)) as u8).map(difference).filter(|&(_, by)| by != 0)
}
