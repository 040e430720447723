//! What a backup says of itself: how far it has come, and each trouble once.

use std::collections::BTreeSet;
use std::fmt::{Arguments, Display};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use hopwire_backup::{Id, KeyRange, Writer};
use hopwire_model::Time;
use hopwire_restore::{eras_of, history_id};
use serde::Serialize;

use crate::watchdog::Watchdog;

pub const BEHIND_MAX: Duration = Duration::from_secs(5);
const SAY_EVERY_WHILE_BEHIND: Duration = Duration::from_secs(5);
const SAY_EVERY: Duration = Duration::from_secs(60);

pub struct Progress {
    folder: PathBuf,
    json: bool,
    /// Prints one line of the command's output.
    say: fn(Arguments),
    troubled: BTreeSet<Subject>,
    /// The latest cut that the cluster has told.
    newest: Id,
    /// When that was asked for.
    newest_at: Instant,
    watchdog: Option<Watchdog>,
    said_at: Instant,
    said_cut: Option<Id>,
    was_behind: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    All,
    Keys(KeyRange),
    Inspection,
}

#[derive(Serialize)]
struct Standing {
    /// The latest that a restore can take.
    cut: String,
    /// The same, in RFC 3339.
    time: String,
    /// The size of all its history.
    bytes: u64,
    /// From the cut to the latest that the cluster has told.
    #[serde(skip_serializing_if = "Option::is_none")]
    behind_ms: Option<u128>,
}

impl Progress {
    pub fn new(folder: &Path, json: bool, say: fn(Arguments)) -> Self {
        let (folder, troubled, said_at) = (folder.into(), BTreeSet::new(), Instant::now());
        Self {
            folder,
            json,
            say,
            troubled,
            newest: Id::default(),
            newest_at: said_at,
            watchdog: None,
            said_at,
            said_cut: None,
            was_behind: true,
        }
    }

    pub fn warn_when_behind(&mut self) {
        self.watchdog = Some(Watchdog::start());
    }

    pub fn failed(&mut self, subject: Subject, error: &dyn Display) {
        if self.troubled.insert(subject) {
            note(format_args!("warning: {subject} is held up, and will be tried again: {error}"));
        }
    }

    pub fn recovered(&mut self, subject: Subject) {
        if self.troubled.remove(&subject) {
            note(format_args!("{subject} goes on"));
        }
    }

    pub fn fetched(&mut self, keys: KeyRange, cut: Id, asked_at: Instant) {
        if cut > self.newest {
            (self.newest, self.newest_at) = (cut, asked_at);
        }
        self.recovered(Subject::Keys(keys));
    }

    /// After each commit.
    pub fn advanced(&mut self, writer: &Writer, follows: bool) -> Result<()> {
        let behind = writer.cut().map(|cut| Time(self.newest.time()).since(Time(cut.time())));
        if let Some((watchdog, behind)) = self.watchdog.as_ref().zip(behind) {
            watchdog.note_age_of_cut(behind + self.newest_at.elapsed());
        }
        let is_behind = behind.is_none_or(|behind| behind > BEHIND_MAX);
        let standing = Standing::of(writer, behind);
        if follows && self.json {
            let has_moved = std::mem::replace(&mut self.said_cut, writer.cut()) != writer.cut();
            return standing
                .filter(|_| has_moved)
                .map_or(Ok(()), |standing| self.say_json(&standing));
        }
        let every = if is_behind { SAY_EVERY_WHILE_BEHIND } else { SAY_EVERY };
        let has_caught_up = std::mem::replace(&mut self.was_behind, is_behind) && !is_behind;
        if let Some(Standing { time, bytes, .. }) = standing
            && (self.said_at.elapsed() >= every || (follows && has_caught_up))
        {
            let (behind, size) = (behind.unwrap_or_default().as_secs_f64(), ByteSize(bytes));
            note(format_args!("complete through {time}, {behind:.1} s behind, {size}"));
            self.said_at = Instant::now();
        }
        Ok(())
    }

    fn say_json(&self, standing: &Standing) -> Result<()> {
        (self.say)(format_args!("{}", serde_json::to_string(standing)?));
        Ok(())
    }

    pub fn finished(&self, writer: &Writer) -> Result<()> {
        let standing = Standing::of(writer, None).context("the cluster left out some keys")?;
        if self.json {
            return self.say_json(&standing);
        }
        let (Standing { cut, time, bytes, .. }, folder) = (standing, self.folder.display());
        (self.say)(format_args!(
            "{folder} holds {} of history, complete through {time} ({cut}).",
            ByteSize(bytes)
        ));
        (self.say)(format_args!("  Restore it:  hopwire restore --from {folder} --dir NEW_FOLDER"));
        Ok(())
    }
}

impl Standing {
    fn of(writer: &Writer, behind: Option<Duration>) -> Option<Self> {
        let cut = writer.cut()?;
        let time = UNIX_EPOCH + Duration::from_nanos(cut.time());
        Some(Self {
            cut: eras_of(&writer.catalog()?.eras).publish(history_id(cut)).to_string(),
            time: humantime::format_rfc3339_millis(time).to_string(),
            bytes: writer.ranges().iter().map(|range| range.bytes).sum(),
            behind_ms: behind.map(|behind| behind.as_millis()),
        })
    }
}

impl Display for Subject {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::All => f.write_str("the backup"),
            Self::Inspection => f.write_str("the check of the backup's files"),
            Self::Keys(keys) => write!(f, "the copying of keys {keys}"),
        }
    }
}

/// Its log may be on the disk that has just filled up, and that must not end the backup.
pub fn note(line: Arguments) {
    let _ = writeln!(io::stderr(), "{line}");
}
