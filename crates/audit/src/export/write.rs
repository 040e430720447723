//! Writing an export.

use std::fs::{self, File};
use std::io::Write;
use std::mem;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use hopwire_model::{Digest, HistoryId, Item, Transaction};
use rayon::prelude::*;
use serde::Serialize;

use super::rows::{ENTRIES, TRANSACTIONS, row};
use super::table::{Cell, Row, Table};
use super::{FORMAT, MANIFEST, Manifest, Part, module_path, part_path};
use crate::error::At;
use crate::source::Pass;
use crate::{Programs, Result, Source, Watcher};

/// Of cells, before compression.
const PART_BYTES: usize = 64 << 20;

pub struct Exporter {
    dir: PathBuf,
    programs: Programs,
    parts: Vec<Part>,
    /// The part being filled.
    records: Vec<Row>,
    entries: Vec<Row>,
    bytes: usize,
    exported: Exported,
}

#[derive(Default, Serialize)]
pub struct Exported {
    pub at: String,
    pub transactions: usize,
    pub entries: usize,
}

impl Exporter {
    /// Copies `source` to `dir` as it is, sound or not. What it cannot copy faithfully it refuses.
    pub fn copy(source: &mut dyn Source, dir: &Path, watcher: Watcher) -> Result<Exported> {
        let (mut exporter, end) = (Self::create(dir, source.programs().clone())?, source.end());
        Pass::new(end, watcher).stream(source, (HistoryId::default(), end), |window| {
            if let Some(finding) = window.findings.first() {
                return Err(format!("{finding}; run `hopwire audit` on the cluster")).at(dir);
            }
            exporter.add(window.transactions).map(ControlFlow::Continue)
        })?;
        exporter.finish(end)
    }

    pub fn create(dir: &Path, programs: Programs) -> Result<Self> {
        fs::create_dir_all(dir).at(dir)?;
        if fs::read_dir(dir).at(dir)?.next().is_some() {
            return Err("this folder is not empty; name a new one").at(dir);
        }
        for folder in ["programs", TRANSACTIONS.name, ENTRIES.name] {
            fs::create_dir(dir.join(folder)).at(dir)?;
        }
        for (hash, module) in programs.modules() {
            write(&module_path(dir, &hash.to_string()), module)?;
        }
        let (parts, records, entries, bytes, exported) = Default::default();
        Ok(Self { dir: dir.into(), programs, parts, records, entries, bytes, exported })
    }

    /// `transactions` are in order, and follow those added before.
    pub fn add(&mut self, transactions: Vec<Transaction>) -> Result<()> {
        let rows_of = |Transaction { id, records, entries }| {
            let row = |item| row(&item, &self.programs);
            let records = records.into_iter().map(|record| row(Item::Record(id, record)));
            let entries =
                entries.into_iter().map(|(object, entry)| row(Item::Entry(object, entry)));
            (id, records.collect(), entries.collect())
        };
        let rows: Vec<(_, Vec<_>, Vec<_>)> = transactions.into_par_iter().map(rows_of).collect();
        for (id, records, entries) in rows {
            if self.bytes >= PART_BYTES {
                self.end_part(id.previous())?;
            }
            let cells = records.iter().chain(&entries).flatten();
            self.bytes += cells.filter_map(Cell::bytes).map(|bytes| bytes.len()).sum::<usize>();
            self.records.extend(records);
            self.entries.extend(entries);
        }
        Ok(())
    }

    pub fn finish(mut self, cut: HistoryId) -> Result<Exported> {
        self.end_part(cut)?;
        let programs = self.programs.modules().map(|(hash, _)| hash.to_string()).collect();
        let manifest = Manifest { format: FORMAT, programs, parts: self.parts };
        for folder in ["programs", TRANSACTIONS.name, ENTRIES.name] {
            sync_folder(&self.dir.join(folder))?;
        }
        let path = self.dir.join(MANIFEST);
        write(&path, &serde_json::to_vec_pretty(&manifest).at(&path)?)?;
        sync_folder(&self.dir)?;
        Ok(Exported { at: cut.to_string(), ..self.exported })
    }

    fn end_part(&mut self, through: HistoryId) -> Result<()> {
        let (records, entries) = (mem::take(&mut self.records), mem::take(&mut self.entries));
        self.bytes = 0;
        self.exported.transactions += records.len();
        self.exported.entries += entries.len();
        let (transactions, entries) = rayon::join(
            || self.write_table(&TRANSACTIONS, records),
            || self.write_table(&ENTRIES, entries),
        );
        let through = through.to_string();
        self.parts.push(Part { through, transactions: transactions?, entries: entries? });
        Ok(())
    }

    /// Returns the file's hash.
    fn write_table(&self, table: &Table, rows: Vec<Row>) -> Result<String> {
        let path = part_path(&self.dir, table, self.parts.len());
        let bytes = table.encode(&rows).at(&path)?;
        rows.into_par_iter().for_each(drop);
        write(&path, &bytes).map(|()| Digest::of(&bytes).to_string())
    }
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::create_new(path).at(path)?;
    file.write_all(bytes).and_then(|()| file.sync_all()).at(path)
}

fn sync_folder(dir: &Path) -> Result<()> {
    File::open(dir).and_then(|dir| dir.sync_all()).at(dir)
}
