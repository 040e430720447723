//! What a finished program asks of the objects it touched.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{HistoryId, ObjectId, Plain, Revision, State, Version};

/// Everything one transaction relied on in one object, and everything it does to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub object: ObjectId,
    /// The revision of the plain fields that the program read. Absence is a read too.
    pub revision: Revision,
    /// At most one for each tally.
    pub tallies: SmallVec<[TallyClaim; 1]>,
    pub write: Option<Write>,
}

/// A transaction's whole use of one tally: the program does just the same for any starting value
/// in `min..=max`, and leaves it changed by `delta`. Reading the exact value is `min == max`.
/// No value in the range overflows when `delta` is added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TallyClaim {
    pub index: u8,
    #[serde(with = "crate::encoding::bound")]
    pub min: i64,
    #[serde(with = "crate::encoding::bound")]
    pub max: i64,
    pub delta: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Creates the object, or replaces its plain fields.
    Put(Plain),
    Destroy,
}

impl Claim {
    /// Whether committing this appends an entry to the object's history.
    pub fn appends(&self) -> bool {
        self.write.is_some() || self.tallies.iter().any(|tally| tally.delta != 0)
    }

    /// The objects that committing `claims` appends to.
    pub fn appended(claims: &[Self]) -> Vec<ObjectId> {
        claims.iter().filter(|claim| claim.appends()).map(|claim| claim.object.clone()).collect()
    }

    /// Whether it changes the plain fields of an object that already exists.
    pub fn rewrites(&self) -> bool {
        matches!(self.write, Some(Write::Put(_))) && self.revision != Revision::UNBORN
    }

    /// The object after `transaction` has done this to `before`.
    pub fn applied_to(&self, before: &Version, transaction: HistoryId) -> Version {
        let revision = match &self.write {
            Some(Write::Put(plain)) => Revision::written_by(transaction, plain),
            Some(Write::Destroy) => Revision::written_by(transaction, b"destroyed"),
            None => before.revision,
        };
        let mut state = match (&self.write, before.state.clone()) {
            (Some(Write::Destroy), _) => return Version { revision, state: None },
            (Some(Write::Put(plain)), state) => {
                State { plain: plain.clone(), ..state.unwrap_or_default() }
            }
            (None, state) => state.expect("only a living object's tallies are added to"),
        };
        for tally in self.tallies.iter().filter(|tally| tally.delta != 0) {
            let index = usize::from(tally.index);
            if state.tallies.len() <= index {
                state.tallies.resize(index + 1, 0);
            }
            state.tallies[index] =
                state.tallies[index].checked_add(tally.delta).expect("the vote ruled out overflow");
        }
        Version { revision, state: Some(state) }
    }
}
