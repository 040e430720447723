//! What a restore has to tell of single transactions, as files of JSON lines in the new folder.
//!
//! ```text
//! report/dropped/ROLE-NAME.jsonl   one caller's transactions above the cut
//! report/dropped/unknown.jsonl     those whose record, and so whose caller, is lost
//! report/halves.jsonl              those below the cut that were half done in the old cluster
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use hopwire_model::{Caller, ObjectId, PublicId, Record, Role, Verdict};
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use serde::Serialize;

use crate::transactions::Transaction;
use crate::{Error, Result};

const HALVES: &str = "halves.jsonl";
/// Lines wait in memory, since there may be more members than a process may have open files.
const UNWRITTEN_BYTES_MAX: usize = 32 << 20;

/// One caller's share of what was found above the cut.
pub struct Tally {
    /// `None`, as the name is, for transactions whose record is lost.
    pub role: Option<Role>,
    pub name: Option<String>,
    pub dropped: u64,
    /// Transactions that were voted on, and whose outcome no source has.
    pub in_doubt: u64,
    pub file: PathBuf,
}

/// The transactions that were half done in the old cluster, and are so in the new one.
pub struct Halves {
    pub count: u64,
    pub file: PathBuf,
}

#[derive(Serialize)]
struct Line<'a> {
    /// As the old cluster showed it. One in doubt has none.
    history_id: Option<String>,
    /// `committed`, `refused` or `unknown`.
    outcome: &'static str,
    key: &'a str,
    object: Option<&'a str>,
    message: Option<&'a str>,
    /// The objects whose entries were found.
    changed: Vec<&'a str>,
    /// Those whose entries were not.
    missing: Vec<&'a str>,
}

pub struct Lists {
    folder: PathBuf,
    tallies: BTreeMap<PathBuf, Tally>,
    unwritten: BTreeMap<PathBuf, Vec<u8>>,
    unwritten_bytes: usize,
    halves: u64,
    /// The bytes that each file has been given.
    lengths: BTreeMap<PathBuf, u64>,
}

impl Lists {
    /// `halves` are the lines that an earlier pass has made.
    pub fn new(folder: PathBuf, halves: &str) -> Self {
        let earlier = (!halves.is_empty()).then(|| (folder.join(HALVES), halves.into()));
        let (unwritten, halves) = (BTreeMap::from_iter(earlier), halves.lines().count() as u64);
        let (tallies, lengths) = Default::default();
        Self { folder, tallies, unwritten, unwritten_bytes: 0, halves, lengths }
    }

    pub fn add_half(&mut self, id: PublicId, transaction: &Transaction) -> Result<()> {
        self.halves += 1;
        self.add(self.folder.join(HALVES), &Line::of(id, transaction))
    }

    pub fn add_dropped(
        &mut self,
        id: PublicId,
        transaction: &Transaction,
        payer: Option<&Caller>,
    ) -> Result<()> {
        let tally = self.tally_of(payer);
        tally.dropped += 1;
        let file = tally.file.clone();
        self.add(file, &Line::of(id, transaction))
    }

    pub fn add_doubt(&mut self, record: &Record, payer: &Caller) -> Result<()> {
        let tally = self.tally_of(Some(payer));
        tally.in_doubt += 1;
        let (file, call) = (tally.file.clone(), &record.call);
        let line = Line {
            history_id: None,
            outcome: "unknown",
            key: &call.key,
            object: Some(call.object.as_str()),
            message: Some(&call.message),
            changed: Vec::new(),
            missing: record.appended.iter().map(ObjectId::as_str).collect(),
        };
        self.add(file, &line)
    }

    /// Each caller's tally, and the halves if there are any.
    pub fn finish(&mut self) -> Result<(Vec<Tally>, Option<Halves>)> {
        self.write()?;
        let halves = (self.halves > 0)
            .then(|| Halves { count: self.halves, file: self.folder.join(HALVES) });
        Ok((std::mem::take(&mut self.tallies).into_values().collect(), halves))
    }

    /// A list that was deleted between two writes has been made again, without its beginning.
    pub fn check_are_whole(&self) -> Result<()> {
        let mut files = self.lengths.iter();
        let short =
            files.find(|&(path, &length)| !fs::metadata(path).is_ok_and(|it| it.len() == length));
        short.map_or(Ok(()), |(path, _)| Err(Error::Disturbed(path.clone())))
    }

    fn tally_of(&mut self, caller: Option<&Caller>) -> &mut Tally {
        let name = caller.map_or("unknown".into(), |Caller { role, name }| {
            // A token's name has no slash, but this one comes from a file.
            format!("{role:?}-").to_lowercase() + &name.replace('/', "%2F")
        });
        let file = self.folder.join("dropped").join(name + ".jsonl");
        self.tallies.entry(file.clone()).or_insert_with(|| Tally {
            role: caller.map(|caller| caller.role),
            name: caller.map(|caller| caller.name.to_string()),
            dropped: 0,
            in_doubt: 0,
            file,
        })
    }

    fn add(&mut self, file: PathBuf, line: &Line) -> Result<()> {
        let line = serde_json::to_string(line).expect("a line is plain data") + "\n";
        self.unwritten.entry(file).or_default().extend_from_slice(line.as_bytes());
        self.unwritten_bytes += line.len();
        if self.unwritten_bytes < UNWRITTEN_BYTES_MAX { Ok(()) } else { self.write() }
    }

    fn write(&mut self) -> Result<()> {
        self.unwritten_bytes = 0;
        let append = |path: &Path, lines: &[u8]| {
            let folder = path.with_file_name("");
            OsFileSystem.create_dir(&folder)?;
            let mut file = File::options().create(true).append(true).open(path)?;
            file.write_all(lines).and_then(|()| file.sync_data())?;
            OsFileSystem.sync_dir(&folder)
        };
        for (path, lines) in std::mem::take(&mut self.unwritten) {
            append(&path, &lines).map_err(Error::writing(&path))?;
            *self.lengths.entry(path).or_default() += lines.len() as u64;
        }
        Ok(())
    }
}

impl<'a> Line<'a> {
    fn of(id: PublicId, transaction: &'a Transaction) -> Self {
        let record = transaction.record();
        let is_refused = record.is_some_and(|it| matches!(it.verdict, Verdict::Refused { .. }));
        let request = transaction.entries().next().map(|(_, entry)| &entry.request);
        Self {
            history_id: Some(id.to_string()),
            outcome: if is_refused { "refused" } else { "committed" },
            key: record.map(|record| &record.call.key).or(request).map_or("", |key| key),
            object: record.map(|record| record.call.object.as_str()),
            message: record.map(|record| record.call.message.as_str()),
            changed: transaction.entries().map(|(object, _)| object.as_str()).collect(),
            missing: transaction.missing().map(ObjectId::as_str).collect(),
        }
    }
}
