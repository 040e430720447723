//! An export as a source. Nothing in it is believed, the manifest included.

use std::fs;
use std::path::{Path, PathBuf};

use hopwire_model::{Digest, HistoryId, Item};
use rayon::prelude::*;

use super::rows::{ENTRIES, TRANSACTIONS, row};
use super::table::{Cell, Columns, Table};
use super::{FORMAT, MANIFEST, Manifest, Part, module_path, part_path};
use crate::error::At;
use crate::source::{Reading, decode_item};
use crate::{Check, Error, Programs, Result, Source, Window};

pub struct Export {
    dir: PathBuf,
    programs: Programs,
    parts: Vec<Part>,
    /// Where each part ends.
    ends: Vec<HistoryId>,
    end: HistoryId,
}

impl Export {
    /// Reads up to `end`, or else all of it.
    pub fn open(dir: &Path, end: Option<HistoryId>) -> Result<Self> {
        let path = dir.join(MANIFEST);
        let unfinished = |error| format!("{error}; this is not an export, or not a finished one");
        let manifest = fs::read(&path).map_err(unfinished).at(&path)?;
        let Manifest { format, programs: hashes, parts } =
            serde_json::from_slice(&manifest).at(&path)?;
        if format != FORMAT {
            return Err(format!("it is in format {format}, and this reads {FORMAT}")).at(&path);
        }
        let ends = parts.iter().map(|part| part.through.parse().at(&path));
        let ends: Vec<HistoryId> = ends.collect::<Result<_>>()?;
        let last = ends.last().filter(|_| ends.is_sorted_by(|a, b| a < b));
        let last = *last.ok_or("its parts are not in order").at(&path)?;
        if end.is_some_and(|end| end > last) {
            return Err(Error::BeyondTheCut { what: "that identifier", end: last });
        }
        let mut programs = Programs::default();
        for hash in hashes {
            let (hash, path) = (hash.parse().at(&path)?, module_path(dir, &hash));
            programs.add(hash, fs::read(&path).at(&path)?.into())?;
        }
        let export = Self { dir: dir.into(), programs, parts, ends, end: end.unwrap_or(last) };
        [TRANSACTIONS, ENTRIES].iter().try_for_each(|table| export.check_no_strays(table))?;
        Ok(export)
    }

    /// A query over `entries/*.parquet` would show the rows of a file that no audit had read.
    fn check_no_strays(&self, table: &Table) -> Result<()> {
        let folder = self.dir.join(table.name);
        let files = fs::read_dir(&folder).at(&folder)?.count();
        if files > self.parts.len() {
            return Err("it holds files that the manifest does not list; remove them").at(&folder);
        }
        Ok(())
    }

    fn read_table(&self, table: &Table, number: usize, hash: &str) -> Result<Vec<Reading>> {
        let path = part_path(&self.dir, table, number);
        let bytes = fs::read(&path).at(&path)?;
        if Digest::of(&bytes).to_string() != hash {
            return Err("its hash is not the one in the manifest; copy it again").at(&path);
        }
        let columns = table.decode(bytes.into()).at(&path)?;
        let read = |index| self.read_row(table, number, &columns, index);
        Ok((0..columns.rows()).into_par_iter().map(read).collect())
    }

    fn read_row(&self, table: &Table, number: usize, columns: &Columns, index: usize) -> Reading {
        let failed = |what: &str| {
            let path = part_path("".as_ref(), table, number);
            Check::Form.failed(format_args!("row {} of {} {what}", index + 1, path.display()))
        };
        let encoded = columns.row(index).next_back().and_then(Cell::bytes);
        let Some(item) = encoded.and_then(|bytes| decode_item(bytes)) else {
            return (None, Some(failed("cannot be decoded")));
        };
        let start = number.checked_sub(1).map_or(HistoryId::default(), |last| self.ends[last]);
        let is_in_its_table = matches!(item, Item::Entry(..)) == (table.name == ENTRIES.name);
        if !is_in_its_table || item.history_id() <= start || item.history_id() > self.ends[number] {
            return (None, Some(failed("does not belong in that file").at_item(&item)));
        }
        let derived = row(&item, &self.programs);
        let altered =
            columns.row(index).zip(&derived).position(|(found, derived)| found != derived);
        let finding = altered.map(|column| {
            let (name, _) = table.columns[column];
            failed(&format!("shows in `{name}` what was not recorded")).at_item(&item)
        });
        (Some(item), finding)
    }
}

impl Source for Export {
    fn end(&self) -> HistoryId {
        self.end
    }

    fn programs(&self) -> &Programs {
        &self.programs
    }

    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window> {
        let number = self.ends.partition_point(|end| *end <= after);
        let beyond = Error::BeyondTheCut { what: "that identifier", end: self.end };
        let part = self.parts.get(number).ok_or(beyond)?;
        let through = through.min(self.ends[number]);
        let (records, entries) = rayon::join(
            || self.read_table(&TRANSACTIONS, number, &part.transactions),
            || self.read_table(&ENTRIES, number, &part.entries),
        );
        let is_wanted = |item: &Item| after < item.history_id() && item.history_id() <= through;
        let mut readings: Vec<_> = records?.into_par_iter().chain(entries?).collect();
        readings.retain(|(item, _)| item.as_ref().is_none_or(is_wanted));
        Ok(Window::of(through, readings))
    }
}
