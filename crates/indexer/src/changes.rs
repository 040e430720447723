//! The changes to watched objects in one range of keys, filed under those who may read them.

use std::collections::VecDeque;

use hopwire_model::encoding::{Malformed, decode, encode_into};
use hopwire_model::{Change, Entry, Gathering, HistoryId, KeyRange, ObjectId, Seq, State, Stretch};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Audiences, MemberTag};

/// Bounds the time of one question, for a member that has few changes among very many.
const LOOKED_AT_MAX: usize = 1 << 17;

/// As much of an entry as an index or a watcher needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    pub id: HistoryId,
    pub object: ObjectId,
    pub seq: Seq,
    pub change: Change,
    /// The state after it. For a destroy it is the state before, which only says whom to tell.
    pub state: State,
}

/// Every such change after one identifier, and up to another.
pub struct ChangeLog {
    audiences: Audiences,
    after: HistoryId,
    through: HistoryId,
    filed: VecDeque<Filed>,
    bytes: usize,
}

#[derive(Clone)]
struct Filed {
    id: HistoryId,
    readers: SmallVec<[MemberTag; 4]>,
    /// A [`Changed`].
    encoded: Box<[u8]>,
}

impl Changed {
    /// A destroy's state is left empty.
    pub fn of(object: ObjectId, entry: Entry) -> Self {
        let Entry { history_id: id, seq, change, version, .. } = entry;
        Self { id, object, seq, change, state: version.state.unwrap_or_default() }
    }

    /// `None` after a destroy.
    pub fn state_after(&self) -> Option<&State> {
        (self.change != Change::Destroyed).then_some(&self.state)
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.object.as_str().len() + self.state.plain.len()
    }
}

impl ChangeLog {
    pub fn new(audiences: Audiences, after: HistoryId) -> Self {
        Self { audiences, after, through: after, filed: VecDeque::new(), bytes: 0 }
    }

    pub fn audiences(&self) -> &Audiences {
        &self.audiences
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it knows what comes next after `place`.
    pub fn continues(&self, place: HistoryId, audiences: &Audiences) -> bool {
        (self.after..self.through).contains(&place) && self.audiences == *audiences
    }

    /// `changes` are all that follow what it has, up to `through`, in order.
    pub fn extend(&mut self, changes: &[Changed], through: HistoryId) {
        let mut scratch = Vec::new();
        for changed in changes {
            let names = self.audiences.names_in(changed.object.kind(), &changed.state.plain);
            let readers = SmallVec::from_iter(names.map(MemberTag::of));
            if !readers.is_empty() {
                scratch.clear();
                encode_into(changed, &mut scratch);
                self.push(Filed { id: changed.id, readers, encoded: scratch[..].into() });
            }
        }
        self.through = through;
    }

    fn push(&mut self, filed: Filed) {
        self.bytes += filed.bytes();
        self.filed.push_back(filed);
    }

    /// Forgets the oldest.
    pub fn shrink_to(&mut self, bytes: usize) {
        while let Some(oldest) = self.filed.pop_front_if(|_| self.bytes > bytes) {
            (self.after, self.bytes) = (oldest.id, self.bytes - oldest.bytes());
        }
        if self.filed.capacity() > 4 * self.filed.len().max(64) {
            self.filed.shrink_to_fit();
        }
    }

    /// Those that follow `after` and are for any of `members`, which are in order. It holds whole
    /// transactions, and ends with the one that brings it to `bytes_max`.
    pub fn read(&self, after: HistoryId, members: &[MemberTag], bytes_max: usize) -> Stretch {
        let first = self.filed.partition_point(|filed| filed.id <= after);
        let (mut found, mut bytes, mut through) = (Vec::new(), 0, self.through);
        for (looked_at, filed) in self.filed.range(first..).enumerate() {
            if filed.id > through {
                break;
            }
            if filed.readers.iter().any(|reader| members.binary_search(reader).is_ok()) {
                bytes += filed.encoded.len();
                found.push(filed);
            }
            if bytes >= bytes_max || looked_at >= LOOKED_AT_MAX {
                through = filed.id;
            }
        }
        let mut gathering = Gathering::new(after, through, usize::MAX);
        found.into_iter().for_each(|filed| gathering.offer(filed.id, &filed.encoded));
        gathering.finish()
    }

    /// A copy with only the objects that have these keys.
    pub(crate) fn part(&self, keys: KeyRange) -> Self {
        let belongs = |filed: &&Filed| {
            decode::<Changed>(&filed.encoded).is_ok_and(|it| keys.contains(it.object.key()))
        };
        let mut part = Self::new(self.audiences.clone(), self.after);
        self.filed.iter().filter(belongs).for_each(|filed| part.push(filed.clone()));
        Self { through: self.through, ..part }
    }
}

impl Filed {
    /// Its queue may be half empty.
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.encoded.len()
    }
}

/// What [`ChangeLog::read`] gave for every range: in order of identifier and then of object, as far
/// as all of them reach, but not past `until`. With the identifier that it reaches.
pub fn merge_changes(
    stretches: &[Stretch],
    until: HistoryId,
) -> Result<(Vec<Changed>, HistoryId), Malformed> {
    let through = stretches.iter().map(|stretch| stretch.through).fold(until, HistoryId::min);
    let mut changes = Vec::<Changed>::new();
    for stretch in stretches {
        for (_, encoded) in stretch.rows()?.into_iter().take_while(|(id, _)| *id <= through) {
            changes.push(decode(encoded)?);
        }
    }
    changes.sort_by(|a, b| (a.id, &a.object).cmp(&(b.id, &b.object)));
    Ok((changes, through))
}
