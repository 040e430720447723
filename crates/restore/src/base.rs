//! A base is a restore's pass over a backup, stopped at one cut and kept in an archive.
//!
//! ```text
//! CLUSTER_ID.prepared-FORMAT/series             which series of bases is in use
//! CLUSTER_ID.prepared-FORMAT/latest-SERIES      the hash and the length of its latest base
//! CLUSTER_ID.prepared-FORMAT/damaged-SERIES     a run has found a damaged file in that series
//! CLUSTER_ID.prepared-FORMAT/base-HASH          a base, which names the one before it
//! CLUSTER_ID.prepared-FORMAT/controller-N/...   the stores' files, which later bases share
//! ```
//!
//! Only the first two are ever replaced, and only once all that they name has been read back. A run
//! from the beginning of history starts a series, and any other adds to the one that it found. So
//! no run can bring back what `--afresh` has replaced, and two writers need no lock.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopwire_backup::{Backup, Expiry, Hash, Id};
use hopwire_machine::ObjectArchive;
use hopwire_machine::config::ArchiveUrl;
use hopwire_model::encoding::{FORMAT, decode, encode};
use hopwire_model::letter::Letter;
use hopwire_model::{HistoryId, KeyRange, ObjectId};
use hopwire_storage::{Bucket, Image};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::terms::{history_id, id_of};
use crate::{Cut, Error, Progress, Result};

const SERIES: &str = "series";
const SERIES_BYTES: u64 = 8;
const LINK_BYTES: u64 = 40;

/// All that the pass knows at a cut. The default is the beginning of history.
#[derive(Default, Serialize, Deserialize)]
pub struct Base {
    /// It has every transaction up to here, and no other.
    pub through: HistoryId,
    pub previous: Option<Link>,
    /// Of each of the backup's ranges. They tell this past from another of the same cluster.
    pub last_transactions: Vec<LastTransaction>,
    /// The stores have dropped tombstones by it.
    pub dated_id_window: Duration,
    pub progress: Progress,
    /// The lines of `halves.jsonl`.
    pub halves: String,
    /// Each is encoded, with the transaction that last wrote it.
    pub letters: Vec<(ObjectId, Vec<u8>, HistoryId)>,
    pub controllers: Vec<ControllerBase>,
}

#[derive(Serialize, Deserialize)]
pub struct ControllerBase {
    pub keys: KeyRange,
    pub expiry: Expiry,
    /// The state machine, with no letter in it yet.
    pub state: Bytes,
    pub image: Image,
}

/// The last that one range of a backup has, up to some cut.
#[derive(Serialize, Deserialize)]
pub struct LastTransaction {
    keys: hopwire_backup::KeyRange,
    /// Where the range begins.
    after: HistoryId,
    id: HistoryId,
}

/// The bases that descend from one pass over the beginning of history.
#[derive(Clone, Copy, PartialEq)]
pub struct Series(u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Link {
    hash: [u8; 32],
    length: u64,
}

/// One cluster's bases in one archive.
#[derive(Clone)]
pub struct Bases {
    pub bucket: Arc<ObjectArchive>,
    /// It begins with a slash, so that names in it mean the same to a restored cluster.
    folder: String,
    url: String,
}

/// A base that a cut can be built on.
pub struct Prepared {
    pub(crate) bases: Bases,
    pub(crate) base: Base,
    pub(crate) link: Link,
    pub(crate) series: Series,
}

impl Base {
    pub fn letters(&self) -> impl Iterator<Item = (ObjectId, (Letter, HistoryId))> {
        self.letters.iter().map(|(id, plain, sent)| {
            (id.clone(), (Letter::decode(plain).expect("it passed its checksum"), *sent))
        })
    }
}

impl Prepared {
    /// The latest at or below `cut`, whose sources must have a backup.
    pub fn find(cut: &Cut, url: &ArchiveUrl) -> Result<Self> {
        // Above the backup's cut, transactions are judged and not merely copied.
        let at = cut.at.min(backup_of(cut).cut().unwrap_or_default());
        let found = Bases::open(cut, url)?.find(cut, at)?;
        found.ok_or_else(|| Error::NotPrepared(url.to_string()))
    }

    /// A cluster that is built on it must have as many.
    pub fn controllers(&self) -> u16 {
        self.base.controllers.len() as u16
    }

    pub(crate) fn check_window(&self, dated_id_window: Duration) -> Result<()> {
        let other = || self.bases.unusable("it has another window for dated ids");
        (self.base.dated_id_window == dated_id_window).then_some(()).ok_or_else(other)
    }
}

impl Bases {
    pub fn open(cut: &Cut, url: &ArchiveUrl) -> Result<Self> {
        // Not within the nodes' folder, which a run would then make while the archive is unmounted.
        let name = format!("{}.prepared-{FORMAT}", backup_of(cut).identity().cluster);
        let archive = ObjectArchive::open(url, Path::new("."), &name).map_err(failed)?;
        let folder = format!("/{name}");
        Ok(Self { bucket: Arc::new(archive.patient()), folder, url: url.to_string() })
    }

    /// For a run that begins a series.
    pub fn create(&self) -> Result<()> {
        self.bucket.create().map_err(failed)
    }

    /// The latest at or below `at`. It must be of the past that the backup of `cut` has.
    pub fn find(&self, cut: &Cut, at: Id) -> Result<Option<Prepared>> {
        let Some(series) = self.series()? else { return Ok(None) };
        match self.bucket.get(&self.name(&series.damaged()), 0..1) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(failed(error)),
            Ok(_) => return Err(self.unusable("a run has found one of its files damaged")),
        }
        let mut next = Some(self.latest(series)?);
        while let Some(link) = next {
            let base = self.read(link)?;
            if id_of(base.through) <= at {
                self.check_past(cut, &base)?;
                return Ok(Some(Prepared { bases: self.clone(), base, link, series }));
            }
            next = base.previous;
        }
        Ok(None)
    }

    /// Two backups of one past may have other ranges, since each splits a range when it learns of
    /// the split. But each has the other's last transactions, in some range that covers them.
    fn check_past(&self, cut: &Cut, base: &Base) -> Result<()> {
        let copied = last_transactions(cut, id_of(base.through))?;
        let covers = |ours: &[LastTransaction], theirs: &[LastTransaction]| {
            theirs.iter().all(|their| ours.iter().any(|our| our.covers(their)))
        };
        match covers(&copied, &base.last_transactions) && covers(&base.last_transactions, &copied) {
            true => Ok(()),
            false if backup_of(cut).cut() < Some(id_of(base.through)) => {
                Err(self.unusable("it reaches further than this backup does"))
            }
            false => Err(self.unusable("it has other transactions than this backup")),
        }
    }

    /// `continued` is the series of the base that this one was built on, if any.
    pub fn publish(&self, base: &Base, continued: Option<Series>) -> Result<()> {
        let bytes = encode(base);
        let link = Link { hash: Hash::of(&bytes).0, length: bytes.len() as u64 };
        self.put(&link.name(), bytes)?;
        self.read(link)?;
        let series = continued.unwrap_or_else(|| Series(rand::random()));
        self.put(&series.latest(), [&link.hash[..], &link.length.to_le_bytes()].concat())?;
        match continued {
            None => self.put(SERIES, series.0.to_le_bytes().into()),
            Some(_) if self.series()? == continued => Ok(()),
            Some(_) => Err(Error::Overtaken(self.url.clone())),
        }
    }

    /// Keeps every later run and restore from building on a `series` whose `file` is damaged.
    pub fn condemn(&self, series: Series, file: &str) -> Error {
        let noted = self.put(&series.damaged(), file.into());
        noted.err().unwrap_or_else(|| self.unusable(&format!("{file} is damaged")))
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let (name, mut parts) = (self.name(name), std::iter::once(Ok(bytes.into())));
        self.bucket.put(&name, &mut parts).map_err(failed)
    }

    fn series(&self) -> Result<Option<Series>> {
        let bytes = match self.bucket.get(&self.name(SERIES), 0..SERIES_BYTES) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            other => other.map_err(failed)?,
        };
        let number = bytes[..].try_into().map_err(|_| self.unusable("`series` is cut short"))?;
        Ok(Some(Series(u64::from_le_bytes(number))))
    }

    fn latest(&self, series: Series) -> Result<Link> {
        let bytes = self.bucket.get(&self.name(&series.latest()), 0..LINK_BYTES).map_err(failed)?;
        let link = bytes.split_first_chunk().and_then(|(&hash, length)| {
            Some(Link { hash, length: u64::from_le_bytes(length.try_into().ok()?) })
        });
        link.ok_or_else(|| self.unusable(&format!("{} is cut short", series.latest())))
    }

    fn read(&self, link: Link) -> Result<Base> {
        let bytes = self.bucket.get(&self.name(&link.name()), 0..link.length).map_err(failed)?;
        let base = (Hash::of(&bytes).0 == link.hash).then(|| decode(&bytes).ok());
        base.flatten().ok_or_else(|| self.unusable(&format!("{} is damaged", link.name())))
    }

    pub fn name(&self, within: &str) -> String {
        format!("{}/{within}", self.folder)
    }

    fn unusable(&self, why: &str) -> Error {
        Error::UnusableBase { archive: self.url.clone(), why: why.into() }
    }
}

impl Series {
    fn damaged(self) -> String {
        format!("damaged-{:016x}", self.0)
    }

    fn latest(self) -> String {
        format!("latest-{:016x}", self.0)
    }
}

impl LastTransaction {
    fn covers(&self, other: &Self) -> bool {
        self.keys.overlaps(other.keys) && self.after < other.id && other.id <= self.id
    }
}

impl Link {
    fn name(self) -> String {
        format!("base-{}", Hash(self.hash))
    }
}

/// Of each of the backup's ranges, at or below `through`.
pub fn last_transactions(cut: &Cut, through: Id) -> Result<Vec<LastTransaction>> {
    let backup = backup_of(cut);
    let last_of = |range: &hopwire_backup::Range| {
        let (keys, after) = (range.keys, history_id(range.after));
        let id = backup.last_transaction(range, through)?.map(history_id);
        Ok(id.map(|id| LastTransaction { keys, after, id }))
    };
    backup.ranges().par_iter().map(last_of).filter_map(Result::transpose).collect()
}

fn backup_of<'a>(cut: &Cut<'a>) -> &'a Backup {
    cut.sources.backup().expect("a base is of a backup")
}

fn failed(error: io::Error) -> Error {
    Error::Archive(error.to_string())
}
