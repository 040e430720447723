//! What a backup holds. Its size follows the number of ranges, and not the length of history.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::inline::Inline;
use crate::place::if_found;
use crate::slots::Slots;
use crate::uploader::Claim;
use crate::{
    ClusterId, Error, Hash, Id, KeyRange, KeySpace, Landmark, Place, Result, ScrubPosition,
    document, files,
};

/// How often a reader reads the slots if one seems to be damaged.
const READS_MAX: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub identity: Identity,
    /// The catalog's version is at least this. `None` until there is a catalog.
    pub catalog_version: Option<u64>,
    pub ranges: Vec<Range>,
    #[serde(default)]
    pub retentions: Retentions,
    /// `None` until the cluster has given a landmark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witnessed: Option<Witnessed>,
    /// Only a backup that was written to a bucket has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<Claim>,
    /// Zero in the first slot means that no other counts. Otherwise [`Slots`] says which does.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub sequence: u64,
    /// How many of the commits just before this one have history that is neither in its place nor inline here.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub pending: u64,
    /// If any are pending, the ranges of the last commit before those. Its slot may have been used again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub carried: Vec<Range>,
    /// A later claim has stored this manifest again, so that its writer can no longer swap the slot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fenced_by: Option<Claim>,
    /// See [`crate::Writer::mark_as_suspect`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_suspect: bool,
    /// Where a follower's scrub goes on after a restart.
    #[serde(default)]
    pub scrubbed: ScrubPosition,
    #[serde(default, skip_serializing_if = "Inline::is_empty")]
    pub inline: Inline,
}

/// What shows whether the cluster still has the past that the backup has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witnessed {
    /// It was given after every committed page was fetched.
    pub landmark: Landmark,
    /// How far the backup had come before its first landmark, or before one that the cluster could not
    /// judge. The landmark proves nothing about that part.
    pub after: Id,
}

/// Whose backup it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub key_space: KeySpace,
    /// The first `FORMAT` that encoded entries and records as the rows have them.
    pub item_encoding: u32,
}

/// All that some keys' objects stored in a span of history. No two ranges share a key at the same
/// time: when a range is split, it ends, and its parts begin there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub keys: KeyRange,
    /// Zero, unless it continues other ranges.
    pub after: Id,
    /// Every entry and record up to here is in the backup, and no more can come to be.
    pub complete_through: Id,
    /// The size of its files.
    pub bytes: u64,
    /// The latest that holds at the backup's cut, and perhaps a later one.
    pub(crate) expiries: Vec<Expiry>,
    /// `None` while it has no rows.
    pub(crate) end: Option<End>,
}

/// Where a range's files end. Whatever follows was written by a backup that was interrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct End {
    /// The number of the last file. The first has zero.
    pub file: u32,
    pub length: u64,
    /// The last transaction, and a hash of its rows.
    pub last: Id,
    pub fingerprint: Hash,
}

/// Which receipts had expired. That goes by a controller's uptime, so history does not show it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The cluster time, in nanoseconds, by which this was so.
    pub as_of: u64,
    /// Receipts from before this cluster time were gone.
    pub expired_before: u64,
    /// The retention that was set when they went.
    pub expired_under: Duration,
}

/// For each retention that was ever set, in milliseconds, the latest [`Expiry::expired_before`] under it.
pub type Retentions = BTreeMap<u64, u64>;

impl Range {
    /// What had expired by `cut`, or less. To keep a receipt for longer never repeats a payment.
    pub fn expiry_at(&self, cut: Id) -> Expiry {
        self.expiries.iter().rfind(|it| it.as_of <= cut.time()).copied().unwrap_or_default()
    }

    pub(crate) fn note_expiry(&mut self, expiry: Expiry) {
        let known = self.expiries.last().map_or(0, |last| last.expired_before);
        if expiry.expired_before > known && self.expiries.len() < 2 {
            self.expiries.push(expiry);
        }
    }

    pub(crate) fn forget_expiries_superseded_at(&mut self, cut: Id) {
        let holding = self.expiries.partition_point(|it| it.as_of <= cut.time());
        self.expiries.drain(..holding.saturating_sub(1));
    }
}

impl Manifest {
    pub fn empty(identity: Identity) -> Self {
        let (catalog_version, ranges, retentions, claim, is_suspect, scrubbed, inline) =
            Default::default();
        Self {
            identity,
            catalog_version,
            ranges,
            retentions,
            witnessed: None,
            claim,
            sequence: 0,
            pending: 0,
            carried: Vec::new(),
            fenced_by: None,
            is_suspect,
            scrubbed,
            inline,
        }
    }

    pub fn encode(&self) -> Bytes {
        let inline = self.inline.objects().map(|(_, contents)| contents);
        let version = if self.pending > 0 { 2 } else { 1 };
        Vec::from_iter([document::encode(version, self)].into_iter().chain(inline)).concat().into()
    }

    pub fn decode(path: &Path, mut bytes: Bytes) -> Result<Self> {
        let document = bytes.split_to(document::length_in(&bytes));
        let mut manifest: Self = document::decode(path, &document)?;
        if manifest.pending > 0 && path.ends_with(files::MANIFEST) {
            return Err(Error::damaged(path, "it belongs in another slot"));
        }
        manifest.inline.fill(path, bytes).map(|()| manifest)
    }

    /// The one that counts. `None` if the place has none.
    pub fn read(place: &Place) -> Result<Option<Self>> {
        for _ in 1..READS_MAX {
            match Self::read_slots(place) {
                // A slot may have been read just before it was made.
                Err(Error::Damaged { .. }) => {}
                slots => return Ok(slots?.map(|slots| slots.counting())),
            }
        }
        Ok(Self::read_slots(place)?.map(|slots| slots.counting()))
    }

    fn read_slots(place: &Place) -> Result<Option<Slots>> {
        let folder = place.path();
        let path = folder.join(files::MANIFEST);
        if let Some(bytes) = if_found(place.read(&path)).at(&path)? {
            let others = (1..files::SLOTS).map(|slot| folder.join(files::manifest_in(slot)));
            let first = Self::decode(&path, bytes)?;
            return Slots::decode(folder, first, place.read_all(others)).map(Some);
        }
        // A writer saves a manifest before anything else.
        match place.is_folder()
            && folder.join(files::CATALOG).exists()
            && folder.join(files::LOCK).exists()
        {
            true => Err(Error::damaged(&path, "it is missing")),
            false => Ok(None),
        }
    }

    /// The history of every commit up to this sequence is in its place, or inline here.
    pub fn carries_through(&self) -> u64 {
        self.sequence.saturating_sub(self.pending + 1)
    }

    /// What this manifest shows without any other, which is the commit of [`Self::carries_through`].
    pub fn alone(&self) -> Self {
        let mut alone = Self {
            ranges: self.carried.clone(),
            sequence: self.carries_through(),
            pending: 0,
            carried: Vec::new(),
            fenced_by: None,
            inline: Inline::default(),
            ..self.clone()
        };
        let mut inline = Inline::default();
        let is_wanted =
            |name: &str| files::split_history(name).is_none() || alone.names_history(name);
        inline.borrow_from(&self.inline, is_wanted);
        alone.inline = inline;
        alone
    }

    /// Whether the object with this name holds some of the history that this manifest has committed.
    pub fn names_history(&self, name: &str) -> bool {
        files::split_history(name).is_some_and(|(keys, number)| {
            let range = self.ranges.iter().find(|it| it.keys == keys);
            range.and_then(|it| it.end).is_some_and(|end| number <= end.file)
        })
    }

    /// The latest cut that is complete for every key.
    pub fn cut(&self) -> Option<Id> {
        let (least, _) = self.reach(KeyRange::ALL);
        (least > Id::default() && self.catalog_version.is_some()).then_some(least)
    }

    /// How far the least and the most complete of `keys` are complete.
    pub fn reach(&self, keys: KeyRange) -> (Id, Id) {
        let ranges = Vec::from_iter(self.ranges.iter().filter(|it| it.keys.overlaps(keys)));
        let reach_of = |key: u64| {
            let holders = ranges.iter().filter(|it| it.keys.contains(key));
            holders.map(|it| it.complete_through).max().unwrap_or_default()
        };
        // It can differ from one key to the next only where a range begins or ends.
        let edges = ranges.iter().flat_map(|it| [it.keys.first, it.keys.last.wrapping_add(1)]);
        let reaches = edges.chain([keys.first]).filter(|&key| keys.contains(key)).map(reach_of);
        reaches.fold((Id::MAX, Id::default()), |(least, most), it| (least.min(it), most.max(it)))
    }
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}
