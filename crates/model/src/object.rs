//! Objects: their ids and their state.

use std::borrow::Borrow;
use std::fmt;
use std::str::FromStr;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::dated::split_date;
use crate::{Key, Plain, Time};

const KIND_BYTES_MAX: usize = 32;
const NAME_BYTES_MAX: usize = 128;

/// `kind:name`. An object is placed by the hash of what follows `@`, or else of its whole id.
/// A letter's id names its key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(CompactString);

#[derive(Debug, thiserror::Error)]
#[error(
    "an object id is kind:name, with a kind of up to {KIND_BYTES_MAX} lower-case letters, digits \
     or '_', and a name of up to {NAME_BYTES_MAX} letters, digits or any of '-_.@'; a dated name \
     begins with ~MILLISECONDS-"
)]
pub struct InvalidObjectId;

impl ObjectId {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn kind(&self) -> &str {
        split_at(&self.0, b':').map_or("", |(kind, _)| kind)
    }

    pub fn name(&self) -> &str {
        split_at(&self.0, b':').map_or("", |(_, name)| name)
    }

    /// The kind of the object that `text` names, if it is a valid id.
    pub fn kind_of(text: &str) -> Option<&str> {
        let (kind, name) = split_at(text, b':')?;
        let undated = split_date(name).map_or(name, |(_, rest)| rest);
        let is_valid = (1..=KIND_BYTES_MAX).contains(&kind.len())
            && name.len() <= NAME_BYTES_MAX
            && !undated.is_empty()
            && consists_of(kind, |b| b.is_ascii_lowercase() | b.is_ascii_digit() | (b == b'_'))
            && consists_of(undated, |b| {
                b.is_ascii_alphanumeric() | matches!(b, b'-' | b'_' | b'.' | b'@')
            });
        is_valid.then_some(kind)
    }

    /// What follows the first `@`.
    pub fn home(&self) -> Option<&str> {
        split_at(&self.0, b'@').map(|(_, home)| home)
    }

    pub fn key(&self) -> Key {
        self.letter_address().map_or_else(|| Key::of(&self.0, self.home()), |address| address.key)
    }

    /// The same for an id that is still text, and is seldom worth copying.
    pub fn key_of(text: &str) -> Key {
        match text.starts_with(crate::letter::KIND) {
            true => Self(text.into()).key(),
            false => Key::of(text, split_at(text, b'@').map(|(_, home)| home)),
        }
    }
}

impl FromStr for ObjectId {
    type Err = InvalidObjectId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::kind_of(text).map(|_| Self(text.into())).ok_or(InvalidObjectId)
    }
}

/// On text as short as an id, `str::split_once` spends most of its time getting ready.
fn split_at(text: &str, mark: u8) -> Option<(&str, &str)> {
    let place = text.bytes().position(|byte| byte == mark)?;
    Some((&text[..place], &text[place + 1..]))
}

/// Looks at every byte without branching, so that it can take many at a time.
fn consists_of(text: &str, is_allowed: impl Fn(u8) -> bool) -> bool {
    text.bytes().fold(true, |so_far, byte| so_far & is_allowed(byte))
}

impl Borrow<str> for ObjectId {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub type Tallies = SmallVec<[i64; 2]>;

/// What a living object holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The plain fields, encoded by the program. Controllers never look inside.
    pub plain: Plain,
    /// The tallies, in the order the program declares them. One beyond the end is zero.
    pub tallies: Tallies,
}

impl State {
    pub fn tally(&self, index: u8) -> i64 {
        self.tallies.get(usize::from(index)).copied().unwrap_or(0)
    }
}

/// Names the run of a program that wrote an object's plain fields; adds leave it alone. A read is
/// valid if the object still has the revision that was read, so no two writes may share one.
///
/// Whoever runs a program draws a new one, and running it again draws another. Nothing less will
/// do. A hash collides. A count, or the name of the request or the attempt, is given again to the
/// write that replaces one that was read from a leader's log and then lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revision {
    time: Time,
    #[serde(with = "crate::encoding::word")]
    serial: u64,
}

impl Revision {
    /// The revision of an object that was never created.
    pub const UNBORN: Self = Self { time: Time(0), serial: 0 };
    /// Only in a claim on a dated id: it was unborn or destroyed, and the program could not tell which.
    pub const ABSENT: Self = Self { time: Time(0), serial: u64::MAX };

    /// `serial` must be fresh, and `time` recent: it tells apart the lives of a node, whose serials
    /// may overlap.
    pub const fn new(time: Time, serial: u64) -> Self {
        Self { time, serial }
    }

    pub const fn parts(self) -> (Time, u64) {
        (self.time, self.serial)
    }
}

/// An object as a reader finds it. The default is an object that was never created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub revision: Revision,
    /// `None` before the object is created and after it is destroyed.
    pub state: Option<State>,
}

impl Version {
    pub fn is_destroyed(&self) -> bool {
        self.state.is_none() && self.revision != Revision::UNBORN
    }

    pub fn tally(&self, index: u8) -> i64 {
        self.state.as_ref().map_or(0, |state| state.tally(index))
    }

    /// Adds the sum of many adds to a living object's tally, as far as a tally can hold it.
    pub fn shift_tally(&mut self, index: u8, by: i128) {
        let Some(state) = self.state.as_mut().filter(|_| by != 0) else { return };
        let shifted = (i128::from(state.tally(index)) + by).clamp(i64::MIN.into(), i64::MAX.into());
        state.tallies.resize(state.tallies.len().max(usize::from(index) + 1), 0);
        state.tallies[usize::from(index)] = shifted as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_with_the_same_home_lie_side_by_side() {
        let home = |id: &str| id.parse::<ObjectId>().unwrap().key().0 >> 32;
        assert_eq!(home("order:991@acme"), home("account:main@acme"));
        assert_ne!(home("order:991"), home("order:992"));
    }

    #[test]
    fn malformed_ids_are_refused() {
        for id in ["", "account", ":a", "account:", "Account:a", "account:a/b", "account:a:b"] {
            assert!(id.parse::<ObjectId>().is_err(), "{id:?}");
        }
    }
}
