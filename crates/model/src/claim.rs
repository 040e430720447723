//! What a finished program asks of the objects it touched.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{ObjectId, Plain, ReceiptKey, Revision, State, Time, Version};

/// Everything one transaction relied on in one object, and everything it does to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub object: ObjectId,
    /// The revision of the plain fields that the program read. Absence is a read too.
    pub revision: Revision,
    /// At most one for each tally, in their order.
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

/// Each carries the revision that it gives the object: that of the run which made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Creates the object, or replaces its plain fields.
    Put(Revision, Plain),
    Destroy(Revision),
}

/// What a program was given for an object at a cut between its request and its own `now()`. Nobody
/// could wait for that cut to close, so the version is a guess until its owner has voted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentRead {
    pub object: ObjectId,
    /// The cut has every transaction of this time.
    pub at: Time,
    /// Whether the program looked at any tally. If not, adds are nothing to it, and must not show in its attempts.
    pub saw_tallies: bool,
    /// The revision and any tallies that count, unless the object was absent.
    found: Option<(Revision, Vec<i64>)>,
}

impl RecentRead {
    pub fn new(object: ObjectId, at: Time, version: &Version, saw_tallies: bool) -> Self {
        let found = Self::outline(version, saw_tallies)
            .map(|(revision, tallies)| (revision, tallies.into()));
        Self { object, at, saw_tallies, found }
    }

    pub fn is_true_of(&self, version: &Version) -> bool {
        let found = self.found.as_ref().map(|(revision, tallies)| (*revision, &tallies[..]));
        found == Self::outline(version, self.saw_tallies)
    }

    /// About what it adds to a message.
    pub fn bytes(&self) -> usize {
        let tallies = self.found.as_ref().map_or(0, |(_, tallies)| size_of_val(&tallies[..]));
        size_of::<Self>() + self.object.as_str().len() + tallies
    }

    fn outline(version: &Version, saw_tallies: bool) -> Option<(Revision, &[i64])> {
        let state = version.state.as_ref()?;
        let tallies = if saw_tallies { &state.tallies[..] } else { &[] };
        let end = tallies.iter().rposition(|&value| value != 0).map_or(0, |last| last + 1);
        Some((version.revision, &tallies[..end]))
    }
}

/// Something that a transaction can change, and so that another can wait for or reserve.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Object(ObjectId),
    Receipt(ReceiptKey),
}

impl Subject {
    pub fn object(&self) -> Option<&ObjectId> {
        let Self::Object(object) = self else { return None };
        Some(object)
    }
}

impl Write {
    pub fn revision(&self) -> Revision {
        let (Self::Put(revision, _) | Self::Destroy(revision)) = self;
        *revision
    }

    /// The fields that it leaves, or `None` if it destroys the object.
    pub fn plain(&self) -> Option<&Plain> {
        match self {
            Self::Put(_, plain) => Some(plain),
            Self::Destroy(_) => None,
        }
    }
}

impl TallyClaim {
    /// Whether it asks more of the starting value than that the add should not overflow.
    pub fn is_bounded(&self) -> bool {
        self.min > i64::MIN - self.delta.min(0) || self.max < i64::MAX - self.delta.max(0)
    }

    /// Whether its range has a value, and none that overflows.
    fn is_sound(&self) -> bool {
        self.min <= self.max
            && self.min.checked_add(self.delta).and(self.max.checked_add(self.delta)).is_some()
    }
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

    pub fn creates(&self) -> bool {
        self.write.is_some() && self.revision == Revision::UNBORN
    }

    /// Whether the program would do just the same if it found the object as `version`.
    pub fn is_true_of(&self, version: &Version) -> bool {
        let is_in_range = |t: &TallyClaim| (t.min..=t.max).contains(&version.tally(t.index));
        let is_as_read = match self.revision {
            Revision::ABSENT => version.state.is_none() && !self.appends(),
            revision => revision == version.revision,
        };
        is_as_read && self.fits(version) && self.tallies.iter().all(is_in_range)
    }

    /// Whether it can be applied to `version`, for any values of the tallies within its ranges.
    ///
    /// This holds of any claim that a program made from that version. A vote asks all the same,
    /// without trusting the revision, since a commit that cannot be applied stops every replica
    /// each time it reads its log.
    pub fn fits(&self, version: &Version) -> bool {
        let can_change = match &self.write {
            Some(Write::Put(..)) => !version.is_destroyed(),
            _ => version.state.is_some() || !self.appends(),
        };
        let is_old = |write: &Write| {
            [Revision::UNBORN, Revision::ABSENT, version.revision].contains(&write.revision())
        };
        can_change
            && !self.write.as_ref().is_some_and(is_old)
            && self.tallies.is_sorted_by(|one, next| one.index < next.index)
            && self.tallies.iter().all(TallyClaim::is_sound)
    }

    /// The object after this is done to `before`, which it [`fits`](Self::fits).
    pub fn applied_to(&self, before: &Version) -> Version {
        let revision = self.write.as_ref().map_or(before.revision, Write::revision);
        let mut state = match (&self.write, before.state.clone()) {
            (Some(Write::Destroy(_)), _) => return Version { revision, state: None },
            (Some(Write::Put(_, plain)), state) => {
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
