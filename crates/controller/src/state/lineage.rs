//! Which keys a controller owns, and what its log has said to the directory's orders to split.

use hopwire_consensus::Founding;
use hopwire_model::{ControllerId, KeyRange, Split};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SplitCommand {
    /// Nothing in the child's half is pending at this place in the log.
    Split(Split, Box<Founding>),
    /// The order for this child will never be carried out.
    Forgo(ControllerId),
    /// The directory has heard that a majority of this child's replicas have its state.
    Confirmed(ControllerId),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// `None` on a child's replica that is empty, and waits for a snapshot.
    pub keys: Option<KeyRange>,
    /// The child of the last order that was carried out or forgone. Their ids rise.
    pub answered: Option<ControllerId>,
    pub last_split: Option<Split>,
    /// That child's state may so far be on only a minority of disks, but for this log.
    pub is_unconfirmed: bool,
}

impl Lineage {
    pub fn of(keys: Option<KeyRange>) -> Self {
        Self { keys, ..Self::default() }
    }

    pub fn owns(&self, keys: KeyRange) -> bool {
        self.keys.is_some_and(|own| own.includes(keys))
    }

    /// Returns the keys that it gives away, if any.
    pub fn apply(&mut self, command: &SplitCommand) -> Option<KeyRange> {
        match *command {
            SplitCommand::Split(split, _) => {
                let halves = self.keys.and_then(|keys| keys.split_at(split.at));
                let (kept, given) = halves.expect("a split leaves keys on each side");
                let (answered, last_split) = (Some(split.child), Some(split));
                *self = Self { keys: Some(kept), answered, last_split, is_unconfirmed: true };
                return Some(given);
            }
            SplitCommand::Forgo(child) => self.answered = Some(child),
            SplitCommand::Confirmed(child) => {
                self.is_unconfirmed &= self.last_split.is_some_and(|it| it.child != child)
            }
        }
        None
    }
}
