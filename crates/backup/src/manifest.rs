//! What a backup holds. Its size follows the number of ranges, and not the length of history.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::inline::Inline;
use crate::place::if_found;
use crate::uploader::Claim;
use crate::{
    ClusterId, Error, Hash, Id, KeyRange, KeySpace, Landmark, Place, Result, ScrubPosition,
    document, files,
};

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
    /// Zero in the first slot means that no other counts. Otherwise the slot with the highest does.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub sequence: u64,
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
    /// How far the backup had come before its first landmark, which proves nothing about that part.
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
            is_suspect,
            scrubbed,
            inline,
        }
    }

    pub fn encode(&self) -> Bytes {
        let inline = self.inline.objects().map(|(_, contents)| contents);
        Vec::from_iter([document::encode(self)].into_iter().chain(inline)).concat().into()
    }

    pub fn decode(path: &Path, mut bytes: Bytes) -> Result<Self> {
        let document = bytes.split_to(document::length_in(&bytes));
        let mut manifest: Self = document::decode(path, &document)?;
        manifest.inline.fill(path, bytes).map(|()| manifest)
    }

    /// `None` if the place has none.
    pub fn read(place: &Place) -> Result<Option<Self>> {
        let folder = place.path();
        let path = folder.join(files::MANIFEST);
        if let Some(bytes) = if_found(place.read(&path)).at(&path)? {
            let others = (1..files::SLOTS).map(|slot| folder.join(files::manifest_in(slot)));
            return Self::decode(&path, bytes)?.or_later(folder, place.read_all(others)).map(Some);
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

    /// The one that counts, given that this is the first slot's and that the `others` are read after it.
    pub fn or_later(
        self,
        root: &Path,
        others: impl Iterator<Item = io::Result<Bytes>>,
    ) -> Result<Self> {
        let (first, mut latest) = (self.sequence, self);
        if first == 0 {
            return Ok(latest);
        }
        for (slot, found) in (1..).zip(others) {
            let path = root.join(files::manifest_in(slot));
            // The sequence passes 1 only once every slot is there.
            let bytes = if first == 1 {
                if_found(found).at(&path)?
            } else {
                Some(found.promised_at(&path)?)
            };
            match bytes.map(|bytes| Self::decode(&path, bytes)).transpose()? {
                Some(other) if other.identity != latest.identity => {
                    return Err(Error::damaged(&path, "it is of another cluster"));
                }
                Some(other) if other.sequence > latest.sequence => latest = other,
                _ => {}
            }
        }
        Ok(latest)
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
