//! A digest of the whole cluster at a cut.
//!
//! Its root is a hash chained through every transaction in order, records and entries alike, and
//! is all the proof there is. A root can only say that *something* differs, so signposts go with
//! it. Landmarks along the chain say *when* two records part, and sums over buckets of objects
//! say *whose* histories differ. A forgery is where the two cross.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hopwire_model::{
    DATED_ID_WINDOW_DEFAULT, Digest, Eras, HistoryId, ObjectId, PublicId, Transaction, encoding,
};
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::error::At;
use crate::source::Pass;
use crate::{Check, Finding, Migration, Programs, Result, Source, Watcher};

const LANDMARKS_MAX: usize = 8192;
const BUCKETS: usize = 8192;
const SUSPECTS_MAX: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterDigest {
    pub at: HistoryId,
    pub transactions: u64,
    migration: Migration,
    dated_id_window: Duration,
    chain: Digest,
    signposts: Signposts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Signposts {
    /// Transactions from one landmark to the next. It doubles whenever there are too many.
    spacing: u64,
    /// A transaction, and the start of the chain's hash after it.
    landmarks: Vec<(HistoryId, u64)>,
    buckets: Vec<u64>,
}

/// What one transaction adds to a digest. It can be made on any core.
pub(crate) struct Fingerprint {
    pub id: HistoryId,
    pub hash: Digest,
    /// A bucket, and what to add to it. Inline, since one thread has to read them all.
    marks: SmallVec<[(usize, u64); 6]>,
}

/// A digest from an earlier day. Only the root is needed to catch a forgery.
#[derive(Clone, Debug)]
pub struct KeptDigest {
    pub at: HistoryId,
    /// The same cut, as its line has it.
    pub cut: PublicId,
    root: Digest,
    signposts: Option<Signposts>,
}

#[derive(Serialize, Deserialize)]
struct DigestFile {
    digest: String,
    transactions: u64,
    signposts: String,
}

impl Fingerprint {
    pub fn of(transaction: &Transaction, migration: Migration) -> Self {
        let Transaction { id, records, entries } = transaction;
        let hash = migration.transaction_hash(transaction);
        let records = records.iter().map(|r| (&r.call.object, migration.record_hash(*id, r)));
        let entries = entries.iter().map(|(object, entry)| (object, entry.hash));
        let marks = records.chain(entries).map(|(object, hash)| (bucket(object), start_of(hash)));
        Self { id: *id, hash, marks: marks.collect() }
    }
}

impl Default for ClusterDigest {
    fn default() -> Self {
        let signposts = Signposts { spacing: 1, landmarks: Vec::new(), buckets: vec![0; BUCKETS] };
        let ((at, migration, chain), dated_id_window) =
            (Default::default(), DATED_ID_WINDOW_DEFAULT);
        Self { at, transactions: 0, migration, dated_id_window, chain, signposts }
    }
}

impl ClusterDigest {
    /// For going on in another source. An export that ends before a migration says neither how much
    /// later that was, nor which window followed.
    pub(crate) fn under(self, programs: &Programs) -> Self {
        Self { migration: programs.migration, dated_id_window: programs.dated_id_window, ..self }
    }

    /// Reads everything up to `end`, and checks only its form.
    pub fn of(source: &mut dyn Source, end: HistoryId, watcher: Watcher) -> Result<Self> {
        Self::default().continued(source, end, watcher)
    }

    /// The same, from this one's cut on.
    pub(crate) fn continued(
        self,
        source: &mut dyn Source,
        end: HistoryId,
        watcher: Watcher,
    ) -> Result<Self> {
        let migration = source.programs().migration;
        let mut digest = self.under(source.programs());
        Pass::new(end, watcher).read_well_formed(source, (digest.at, end), |window| {
            let prints: Vec<_> = window
                .transactions
                .into_par_iter()
                .map(|found| Fingerprint::of(&found, migration))
                .collect();
            prints.iter().for_each(|print| digest.add(print));
            digest.at = window.through;
            Ok(())
        })?;
        Ok(digest)
    }

    pub(crate) fn add(&mut self, print: &Fingerprint) {
        self.chain = self.migration.link(self.chain, print.id, print.hash);
        self.transactions += 1;
        let signposts = &mut self.signposts;
        for &(bucket, mark) in &print.marks {
            signposts.buckets[bucket] = signposts.buckets[bucket].wrapping_add(mark);
        }
        if self.transactions.is_multiple_of(signposts.spacing) {
            signposts.landmarks.push((print.id, start_of(self.chain)));
        }
        if signposts.landmarks.len() == LANDMARKS_MAX {
            signposts.landmarks = signposts.landmarks_every(2 * signposts.spacing).collect();
            signposts.spacing *= 2;
        }
    }

    pub(crate) fn root(&self, eras: &Eras) -> Digest {
        self.migration.root(self.at, self.transactions, self.chain, eras, self.dated_id_window)
    }

    /// `CUT:ROOT`, short enough to print, sign or publish.
    pub fn line(&self, eras: &Eras) -> String {
        format!("{}:{}", eras.publish(self.at), self.root(eras))
    }

    /// Writes the line with its signposts. It never replaces a file: that may be a kept digest.
    pub fn save(&self, eras: &Eras, path: &Path) -> Result<()> {
        let signposts = hex::encode(encoding::encode(&self.signposts));
        let content =
            DigestFile { digest: self.line(eras), transactions: self.transactions, signposts };
        let mut file = fs::File::create_new(path).at(path)?;
        let text = serde_json::to_string_pretty(&content).at(path)? + "\n";
        std::io::Write::write_all(&mut file, text.as_bytes())
            .and_then(|()| file.sync_all())
            .and_then(|()| OsFileSystem.sync_path(&std::path::absolute(path)?.with_file_name("")))
            .at(path)
    }
}

impl KeptDigest {
    /// From a digest's line, or else from the file of that name.
    pub fn load(line_or_path: &str) -> Result<Self> {
        if let Some(kept) = Self::from_line(line_or_path) {
            return Ok(kept);
        }
        let path = Path::new(line_or_path);
        Self::from_file(&fs::read(path).at(path)?).ok_or("this is not a digest's file").at(path)
    }

    fn from_line(line: &str) -> Option<Self> {
        let (at, root) = hopwire_model::text::trimmed(line).split_once(':')?;
        let cut: PublicId = at.parse().ok()?;
        Some(Self { at: cut.unchecked(), cut, root: root.parse().ok()?, signposts: None })
    }

    fn from_file(bytes: &[u8]) -> Option<Self> {
        let file: DigestFile =
            serde_json::from_value(hopwire_model::json::parse(bytes).ok()?).ok()?;
        let signposts: Signposts = encoding::decode(&hex::decode(file.signposts).ok()?).ok()?;
        let is_sound = signposts.spacing.is_power_of_two() && signposts.buckets.len() == BUCKETS;
        let kept = Self::from_line(&file.digest).filter(|_| is_sound)?;
        Some(Self { signposts: Some(signposts), ..kept })
    }

    /// Stands for its cut and its root together.
    pub(crate) fn name(&self) -> Digest {
        Digest::of(&hopwire_model::encoding::encode(&(self.at, self.root)))
    }

    /// Compares it with the digest of `source` at the same cut.
    pub(crate) fn check(
        &self,
        found: &ClusterDigest,
        source: &mut dyn Source,
    ) -> Result<Vec<Finding>> {
        let eras = source.programs().eras.clone();
        if let Err(abandoned) = eras.resolve(self.cut) {
            let detail = format_args!("the kept digest is not of this record: {abandoned}");
            return Ok(vec![Check::Digest.failed(detail)]);
        }
        if found.root(&eras) == self.root {
            return Ok(Vec::new());
        }
        let differs = format!("the record up to {} is not the one in the kept digest", self.cut);
        let Some(kept) = &self.signposts else {
            return Ok(vec![Check::Digest.failed(differs + "; the digest's file would say where")]);
        };
        let (mut after, through) = kept.parting(&found.signposts, self.at);
        let [first, last] = [after, through].map(|id| eras.publish(id));
        let detail = format!("{differs}; they part after {first}, and no later than {last}");
        let mut findings = vec![Check::Digest.failed(detail)];
        let is_suspect = |object: &ObjectId| {
            kept.buckets[bucket(object)] != found.signposts.buckets[bucket(object)]
        };
        while after < through && findings.len() <= SUSPECTS_MAX {
            let window = source.read(after, through)?;
            findings.extend(window.transactions.iter().flat_map(|t| suspects(t, &is_suspect)));
            after = window.through;
        }
        findings.truncate(1 + SUSPECTS_MAX);
        Ok(findings)
    }
}

impl Signposts {
    fn landmarks_every(&self, spacing: u64) -> impl Iterator<Item = (HistoryId, u64)> {
        let step = (spacing / self.spacing) as usize;
        self.landmarks.iter().copied().skip(step - 1).step_by(step)
    }

    /// The last landmark that the two share, and an identifier by which they differ.
    fn parting(&self, other: &Self, cut: HistoryId) -> (HistoryId, HistoryId) {
        let spacing = self.spacing.max(other.spacing);
        let mut shared = HistoryId::default();
        for (ours, theirs) in self.landmarks_every(spacing).zip(other.landmarks_every(spacing)) {
            if ours != theirs {
                return (shared, ours.0.min(theirs.0));
            }
            shared = ours.0;
        }
        (shared, cut)
    }
}

fn suspects(transaction: &Transaction, is_suspect: &impl Fn(&ObjectId) -> bool) -> Vec<Finding> {
    let suspect = |what| {
        Check::Digest.failed(format_args!("this {what} is in that span, on an object that differs"))
    };
    let entries = transaction.entries.iter().filter(|(object, _)| is_suspect(object));
    let entries = entries.map(|(object, entry)| suspect("entry").at_entry(object, entry));
    let addressed = transaction.records.iter().map(|record| &record.call.object);
    let records = addressed.filter(|object| is_suspect(object));
    entries.chain(records.map(|object| suspect("record").on(object, transaction.id))).collect()
}

fn bucket(object: &ObjectId) -> usize {
    xxhash_rust::xxh3::xxh3_64(object.as_str().as_bytes()) as usize % BUCKETS
}

fn start_of(Digest(hash): Digest) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("a digest is longer than a word"))
}

#[cfg(test)]
mod tests {
    use hopwire_model::Time;

    use super::*;

    fn id(time: u64) -> HistoryId {
        HistoryId::cut_at(Time(time))
    }

    fn signposts(times: impl Iterator<Item = u64>) -> Signposts {
        let mut digest = ClusterDigest::default();
        times.for_each(|time| {
            digest.add(&Fingerprint::of(&Transaction::of(id(time), []), Migration::default()))
        });
        digest.signposts
    }

    #[test]
    fn landmarks_bracket_a_dropped_transaction_even_if_it_changes_their_spacing() {
        let count = 4 * LANDMARKS_MAX as u64;
        let kept = signposts(1..=count);
        for dropped in [1, 8, 9, 20_001, count] {
            let found = signposts((1..=count).filter(|&time| time != dropped));
            assert_ne!(kept.spacing, found.spacing);
            let (after, through) = kept.parting(&found, id(count));
            assert!(after < id(dropped) && id(dropped) <= through, "{dropped}");
            assert!(through.time.0 - after.time.0 <= kept.spacing);
        }
    }
}
