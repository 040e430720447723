//! A stopped cluster's data folders, in the same terms whichever release wrote them.

mod current;
mod format12;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use hopwire_backup::{Backup, Expiry, Hash, Id, Identity, KeyRange};
use hopwire_machine::StoppedDir;
use hopwire_model::{
    Entry, HistoryStore, Item, Layout, ObjectId, Record, Retentions, Revision, StoreResult,
};

use crate::catalog::Found;
use crate::{Error, Result};

/// Entries and records in identifier order.
pub type Pages = Box<dyn Iterator<Item = Result<Vec<Item>>> + Send>;

/// No node can start on them for as long as this exists.
pub struct Disks {
    pub identity: Identity,
    /// One of them.
    pub path: PathBuf,
    /// One that is not known to be as its node last left it, so that the cluster may have gone on.
    pub possible_copy: Option<PathBuf>,
    /// If they are of a cluster that awaits a confirmation, the cut above which they are no evidence.
    pub unconfirmed_above: Option<Id>,
    /// They cover all keys. Elsewhere a share is named by its place here.
    pub shares: Vec<Share>,
    /// The directory's, if it survives, and then each different copy that a node had cached.
    pub catalogs: Vec<Found>,
    /// Whether the directory survives, and is no older than any node or the backup remembers it.
    pub has_current_directory: bool,
    /// Whether so many of its disks survive that one has every command that it obeyed.
    pub has_whole_directory: bool,
    /// Whether they are of a restored cluster whose old tokens were still suspended.
    pub suspends_tokens: bool,
    /// The latest time that the directory had let any node show, in nanoseconds, or zero.
    pub time_ceiling: u64,
    /// The last that any controller has heard of, as a version of the catalog.
    pub last_deployment: u64,
    /// Up to here, a loss that an operator accepted may have left transactions half done.
    pub accepted_losses_through: Id,
    pub format12_through: Id,
    pub layout: Layout,
    /// These three are as the nodes last ran with them, or failing that as `cluster.toml` has them.
    pub founding_tokens: BTreeSet<Hash>,
    pub receipt_retention: Option<Duration>,
    pub dated_id_window: Option<Duration>,
    /// Whether the nodes themselves say so.
    pub are_settings_noted: bool,
    /// These two are known if `cluster.toml` survives.
    pub used_tls: bool,
    pub is_for_rehearsal: bool,
    /// What was done without, in a salvage.
    pub damage: Vec<hopwire_format12::Error>,
    pub votes: Box<dyn Votes>,
}

/// The keys of one controller, as a rule.
#[derive(Clone)]
pub struct Share {
    pub controller: u16,
    pub keys: KeyRange,
    pub disk: Option<Holding>,
}

/// What the best disk for a share has.
#[derive(Clone)]
pub struct Holding {
    pub path: PathBuf,
    /// Whether its group's disks and the directory's give no reason to think that it has lost a commit.
    pub seems_whole: bool,
    /// It has everything at or below this, even if it is old.
    pub surely_complete_through: Id,
    /// If it was ever shown to be complete beyond this, it is old.
    pub at_most_complete_through: Id,
    pub expiry: Expiry,
    pub retentions: Retentions,
}

/// Settles what was pending at the stop, given that only the shares in `short` have lost anything.
pub trait Votes {
    /// The other shares that some log shows to have lost a vote.
    fn lacking(&self, short: &BTreeSet<usize>) -> BTreeSet<usize>;

    /// By share, with `None` for one that has no disk.
    fn settle(&self, short: &BTreeSet<usize>) -> Result<Vec<Option<Settled>>>;
}

pub struct Settled {
    /// It has everything at or below this. [`Id::MAX`] if it has lost nothing, and has no doubts.
    pub complete_through: Id,
    /// It has used no later time, in nanoseconds.
    pub newest_time: u64,
    /// Transactions whose outcome no disk has, each with the least identifier that it could have.
    pub doubts: Vec<(Id, Record)>,
    pub history: Box<dyn History>,
}

pub trait History {
    /// Those above the point of completeness may be wrong in their sequence numbers, tallies and hashes.
    fn pages(&self, after: Id) -> Pages;

    /// About how much those pages hold.
    fn bytes(&self, after: Id) -> u64;

    /// An object's last entry. It is asked only of a history of which part has gone to an archive.
    fn head(&self, _object: &ObjectId) -> Result<Option<Entry>> {
        Ok(None)
    }
}

impl Disks {
    /// Each of `given`, of which there is at least one, is a node's data directory or a folder that
    /// holds some. Every log and history is checked. Damage is an error, unless this is a `salvage`.
    pub fn open(given: &[PathBuf], backup: Option<&Backup>, salvage: bool) -> Result<Self> {
        let (mut stamped, mut others, mut seen) = (Vec::new(), Vec::new(), BTreeSet::new());
        for given in given {
            for path in hopwire_format12::find(given)? {
                if seen.insert(path.canonicalize().unwrap_or_else(|_| path.clone())) {
                    match StoppedDir::lock(&path).map_err(Error::reading(&path))? {
                        Some(dir) => stamped.push(dir),
                        None => others.push(path),
                    }
                }
            }
        }
        match stamped.is_empty() {
            true => format12::open(given, salvage),
            false => current::open(stamped, others, backup, salvage),
        }
    }
}

/// For the head of a dated id that never lived, a store might search its whole past.
pub fn head(object: &ObjectId, store: &mut impl HistoryStore) -> StoreResult<Option<Entry>> {
    let is_unborn = store.version(object)?.revision == Revision::UNBORN;
    if is_unborn { Ok(None) } else { store.head(object) }
}
