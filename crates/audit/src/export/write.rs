//! Writing an export.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::Write;
use std::mem;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use hopwire_model::{Digest, HistoryId, Retentions, Transaction};
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use rayon::prelude::*;
use serde::Serialize;

use super::manifest::{FirstRuns, Manifest, Part};
use super::part::Rows;
use super::{Export, FOLDERS, MANIFEST, TABLES, module_path, part_path};
use crate::error::At;
use crate::source::Pass;
use crate::{Error, Migration, Programs, Result, Source, Watcher};

/// Each holds a few hundred megabytes.
const PARTS_AT_ONCE_MAX: usize = 3;
/// So many threads make rows as fast as one encodes them.
const THREADS_PER_PART: usize = 3;

pub struct Exporter {
    dir: PathBuf,
    programs: Programs,
    manifest: Manifest,
    /// Of the part being filled.
    rows: Rows,
    /// The full parts that are not in the manifest yet, oldest first. One thread does most of each.
    writing: Writing,
    exported: Exported,
}

/// It waits for its threads when it is dropped, since the folder may then be emptied.
#[derive(Default)]
struct Writing(VecDeque<JoinHandle<Result<Part>>>);

impl Drop for Writing {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

#[derive(Default, Serialize)]
pub struct Exported {
    pub at: String,
    pub transactions: usize,
    pub entries: usize,
    /// As the source told them. The export does not keep them.
    #[serde(skip)]
    pub retentions: Retentions,
}

impl Exporter {
    /// Copies what follows `after` to `dir`, sound or not. What it cannot copy faithfully it refuses.
    /// The export that ends there, if it is given as `previous`, may save it from reading the past.
    pub fn copy(
        source: &mut dyn Source,
        after: HistoryId,
        previous: Option<&Export>,
        dir: &Path,
        watcher: Watcher,
    ) -> Result<Exported> {
        if after != HistoryId::default() && after >= source.end() {
            return Err(Error::EmptySpan);
        }
        let known = (after == HistoryId::default()).then(FirstRuns::default);
        match Self::copy_with(source, after, known, dir, watcher) {
            Err(Error::UnnamedField) => {}
            exported => return exported,
        }
        FOLDERS.iter().try_for_each(|folder| fs::remove_dir_all(dir.join(folder))).at(dir)?;
        let listed = previous.and_then(|previous| previous.versions_run_by(after));
        let earlier = match listed.or_else(|| source.versions_run_by(after)) {
            Some(listed) => listed,
            None => read_versions_run_by(after, source, watcher)?,
        };
        Self::copy_with(source, after, Some(earlier.inherited_at(after)), dir, watcher)
    }

    /// Without the `earlier` versions, it stops at a field that only they can name.
    fn copy_with(
        source: &mut dyn Source,
        after: HistoryId,
        earlier: Option<FirstRuns>,
        dir: &Path,
        watcher: Watcher,
    ) -> Result<Exported> {
        let (mut exporter, end) = (Self::create(dir, source.programs().clone())?, source.end());
        let has_every_version = earlier.is_some();
        (exporter.manifest.after, exporter.manifest.versions) =
            (after, earlier.unwrap_or_default());
        Pass::new(end, watcher).read_well_formed(source, (after, end), |window| {
            exporter.begin_adding(&window.transactions)?;
            let Self { manifest, programs, exported, .. } = &mut exporter;
            exported.retentions.extend(window.retentions.iter());
            let is_named =
                has_every_version || manifest.versions.name_all_in(&window.transactions, programs);
            window.transactions.into_par_iter().for_each(drop);
            is_named.then_some(()).ok_or(Error::UnnamedField)
        })?;
        exporter.finish(end)
    }

    pub fn create(dir: &Path, programs: Programs) -> Result<Self> {
        // It holds every firm's histories.
        let mut private = fs::DirBuilder::new();
        private.mode(0o700).recursive(true).create(dir).at(dir)?;
        if fs::read_dir(dir).at(dir)?.next().is_some() {
            return Err("this folder is not empty; name a new one").at(dir);
        }
        for folder in FOLDERS {
            private.create(dir.join(folder)).at(dir)?;
        }
        let (manifest, rows, writing, exported) = Default::default();
        Ok(Self { dir: dir.into(), programs, manifest, rows, writing, exported })
    }

    /// `transactions` are in order, and follow those added before.
    pub fn add(&mut self, transactions: &[Transaction]) -> Result<()> {
        self.begin_adding(transactions)?;
        self.await_parts(0)
    }

    /// The parts that they fill may still be on their way to the disk.
    fn begin_adding(&mut self, transactions: &[Transaction]) -> Result<()> {
        let each =
            Rows::of_each(transactions, &self.programs, &mut self.manifest.versions, usize::MAX);
        for later in each.at(&self.dir)? {
            self.rows.append(later);
            if let Some(last) = self.rows.filled_by() {
                self.end_part(last)?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self, cut: HistoryId) -> Result<Exported> {
        self.await_parts(0)?;
        if self.manifest.cut() < cut {
            self.end_part(cut)?;
            self.await_parts(0)?;
        }
        for hash in self.manifest.modules() {
            let missing = || Error::Program { hash, reason: "is missing".into() };
            let module = self.programs.module(hash).ok_or_else(missing)?;
            write(&self.dir.join(module_path(hash)), module)?;
        }
        for folder in FOLDERS {
            OsFileSystem.sync_dir(&self.dir.join(folder)).at(&self.dir)?;
        }
        self.read_back()?;
        self.manifest.eras = self.programs.eras.up_to(cut);
        self.manifest.migration = Migration { cut: self.programs.migration.cut.min(cut) };
        self.manifest.window_seconds =
            self.programs.migration.named_window(cut, self.programs.dated_id_window);
        write(&self.dir.join(MANIFEST), &self.manifest.encode())?;
        OsFileSystem.sync_path(&self.dir).at(&self.dir)?;
        Ok(Exported { at: self.programs.eras.publish(cut).to_string(), ..self.exported })
    }

    /// An export can take hours, in which its folder may be moved or lose files.
    fn read_back(&self) -> Result<()> {
        let parts = self.manifest.parts.iter().enumerate().flat_map(|(number, part)| {
            TABLES.map(|table| part_path(&table, number)).into_iter().zip(part.hashes)
        });
        let files =
            Vec::from_iter(parts.chain(self.manifest.modules().map(|it| (module_path(it), it))));
        files.into_par_iter().try_for_each(|(file, hash)| {
            let path = self.dir.join(file);
            match Digest::of(&fs::read(&path).at(&path)?) == hash {
                true => Ok(()),
                false => {
                    Err("it has changed since it was written; export to a new folder").at(&path)
                }
            }
        })
    }

    fn end_part(&mut self, through: HistoryId) -> Result<()> {
        let rows = mem::take(&mut self.rows);
        self.exported.transactions += rows.records.len();
        self.exported.entries += rows.entries.len();
        let at_once = rayon::current_num_threads().div_ceil(THREADS_PER_PART);
        self.await_parts(at_once.min(PARTS_AT_ONCE_MAX) - 1)?;
        let (dir, number) = (self.dir.clone(), self.manifest.parts.len() + self.writing.0.len());
        self.writing.0.push_back(thread::spawn(move || {
            let files = rows.encode().at(&dir)?;
            rows.free();
            for (table, file) in TABLES.iter().zip(&files) {
                write(&dir.join(part_path(table, number)), file)?;
            }
            Ok(Part { through, hashes: files.map(|file| Digest::of(&file)) })
        }));
        Ok(())
    }

    /// Until at most `left` are being written.
    fn await_parts(&mut self, left: usize) -> Result<()> {
        while self.writing.0.len() > left
            && let Some(thread) = self.writing.0.pop_front()
        {
            self.manifest.parts.push(thread.join().unwrap_or_else(|it| resume_unwind(it))?);
        }
        Ok(())
    }
}

fn read_versions_run_by(
    cut: HistoryId,
    source: &mut dyn Source,
    watcher: Watcher,
) -> Result<FirstRuns> {
    let mut versions = FirstRuns::default();
    Pass::new(cut, watcher).read_well_formed(source, (HistoryId::default(), cut), |window| {
        window.transactions.iter().for_each(|it| versions.note(it));
        Ok(())
    })?;
    Ok(versions)
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path).at(path)?;
    file.write_all(bytes).and_then(|()| file.sync_all()).at(path)
}
