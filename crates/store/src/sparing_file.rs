//! A file of the archive, in which no write destroys what the disk refuses to read. A refusal may
//! pass, and this may be the last copy.
//!
//! A page that cannot be read can only be written whole. So what belongs in a part of one is kept
//! *aside*, in memory and in a small file of its own, and every read sees it. It goes to its place
//! once the rest of the page can be read again, or has been written too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

use hopwire_model::StoreResult;
use hopwire_model::encoding::decode;

use crate::directory::sync_directory;
use crate::fault::{self, At, synced};
use crate::held_file::{HeldFile, Unread, set_aside};
use crate::room::with_room;
use crate::sealed;
use crate::sectors::{self, PAGE_BYTES, Salvaged, without};

const UNPOISONED: &str = "nothing panics while it holds the lock";

/// Bytes by their offsets. There are at most a few pages for each bad sector.
type Aside = BTreeMap<u64, u8>;

/// One thread writes, and any may read.
pub(crate) struct SparingFile {
    held: HeldFile,
    aside: RwLock<Aside>,
    has_aside_file: Mutex<bool>,
    /// What could not be read when the file was put back, and has not been written since.
    unread: Mutex<Vec<Unread>>,
}

impl SparingFile {
    /// Makes it if it is missing.
    pub fn open(path: PathBuf) -> StoreResult<Self> {
        let aside_path = aside_path(&path);
        let saved = sectors::read_file_around(&aside_path).at(&aside_path)?;
        let aside = sealed::get(&saved.bytes, 0).and_then(|frame| decode(&frame.body).ok());
        if aside.is_none() {
            // What it had is then damage like any other.
            set_aside(&aside_path)?;
        }
        Ok(Self {
            held: HeldFile::open(path)?,
            has_aside_file: aside.is_some().into(),
            aside: RwLock::new(aside.unwrap_or_default()),
            unread: Mutex::default(),
        })
    }

    pub fn path(&self) -> &Path {
        &self.held.path
    }

    pub fn is_in_place(&self) -> StoreResult<bool> {
        self.held.is_in_place()
    }

    pub fn length(&self) -> StoreResult<u64> {
        let beyond = self.aside().last_key_value().map_or(0, |(offset, _)| offset + 1);
        Ok(self.held.get().metadata().at(self.path())?.len().max(beyond))
    }

    pub fn cut(&self, length: u64) -> StoreResult<()> {
        self.aside_mut().split_off(&length);
        self.held.get().set_len(length).at(self.path())
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let aside = self.aside();
        sectors::read_exact_at(&self.held.get(), bytes, offset)?;
        for (at, &byte) in aside.range(offset..offset + bytes.len() as u64) {
            bytes[(at - offset) as usize] = byte;
        }
        Ok(())
    }

    pub fn read_around(&self, range: Range<u64>) -> io::Result<Salvaged> {
        self.read_with(sectors::read_around, range)
    }

    pub fn read_device(&self, range: Range<u64>) -> io::Result<Salvaged> {
        self.read_with(sectors::read_device, range)
    }

    /// Returns what it has found unreadable beside `data`, and has left as it is.
    pub fn write(&self, data: &[u8], offset: u64) -> StoreResult<Vec<Range<u64>>> {
        let range = offset..offset + data.len() as u64;
        let left = self.write_around(data, offset)?;
        if !left.is_empty() || self.aside().range(range.clone()).next().is_some() {
            let mut aside = self.aside_mut();
            aside.retain(|at, _| !range.contains(at));
            let offsets = left.iter().cloned().flatten();
            aside.extend(offsets.map(|at| (at, data[(at - offset) as usize])));
        }
        self.forget_unread(&range);
        let unreadable = left.iter().map(|part| self.move_in(part.start / PAGE_BYTES));
        Ok(unreadable.collect::<StoreResult<Vec<_>>>()?.concat())
    }

    pub fn sync(&self) -> StoreResult<()> {
        self.read_again()?;
        let pages: BTreeSet<_> = self.aside().keys().map(|at| at / PAGE_BYTES).collect();
        pages.into_iter().try_for_each(|page| self.move_in(page).map(drop))?;
        synced(self.held.get().sync_data(), self.path())?;
        self.save_aside()
    }

    /// Writes it at its path again, unless it is there. Returns what it could not read.
    pub fn put_back(&self) -> StoreResult<Vec<Range<u64>>> {
        let unread = self.held.put_back()?;
        let ranges = unread.iter().map(|it| it.range.clone()).collect();
        self.unread().extend(unread);
        if !self.aside().is_empty() {
            self.aside().keys().for_each(|&at| self.forget_unread(&(at..at + 1)));
            self.save_aside()?;
        }
        Ok(ranges)
    }

    /// Fetches from a deleted file what the disk will now give of it.
    pub fn read_again(&self) -> StoreResult<()> {
        let all = self.unread().clone();
        for Unread { file, range } in all {
            let Salvaged { bytes, unreadable } =
                sectors::read_around(&file, range.clone()).at(self.path())?;
            let there = range.start..range.start + bytes.len() as u64;
            for Range { start, end } in sectors::without_any(there, &unreadable) {
                let part = (start - range.start) as usize..(end - range.start) as usize;
                self.write(&bytes[part], start)?;
                synced(self.held.get().sync_data(), self.path())?;
            }
        }
        Ok(())
    }

    fn read_with(
        &self,
        read: fn(&File, Range<u64>) -> io::Result<Salvaged>,
        range: Range<u64>,
    ) -> io::Result<Salvaged> {
        // Held throughout, or a page could be moved in between the two looks.
        let aside = self.aside();
        let Salvaged { mut bytes, mut unreadable } = read(&self.held.get(), range.clone())?;
        for (&at, &byte) in aside.range(range.start..range.end.max(range.start)) {
            let place = (at - range.start) as usize;
            bytes.resize(bytes.len().max(place + 1), 0);
            bytes[place] = byte;
            unreadable = unreadable.iter().flat_map(|it| without(it, &(at..at + 1))).collect();
        }
        Ok(Salvaged { bytes, unreadable })
    }

    fn write_around(&self, data: &[u8], offset: u64) -> StoreResult<Vec<Range<u64>>> {
        with_room(|| sectors::write_around(&self.held.get(), data, offset).at(self.path()))
    }

    /// Writes the page with what was kept aside for it, or returns what it still lacks.
    fn move_in(&self, page: u64) -> StoreResult<Vec<Range<u64>>> {
        let range = page * PAGE_BYTES..(page + 1) * PAGE_BYTES;
        let Salvaged { bytes, unreadable } = self.read_around(range.clone()).at(self.path())?;
        if unreadable.is_empty() && self.write_around(&bytes, range.start)?.is_empty() {
            self.aside_mut().retain(|at, _| !range.contains(at));
        }
        Ok(unreadable)
    }

    /// Only once what has been moved in is durable.
    fn save_aside(&self) -> StoreResult<()> {
        let (aside, path) = (self.aside().clone(), aside_path(self.path()));
        let mut has_file = self.has_aside_file.lock().expect(UNPOISONED);
        if aside.is_empty() && !*has_file {
            return Ok(());
        }
        synced(self.held.get().sync_data(), self.path())?;
        if aside.is_empty() {
            fault::delete(&path)?;
        } else {
            let (draft, mut bytes) = (path.with_extension("new"), Vec::new());
            sealed::put(&aside, 0, &mut bytes);
            with_room(|| {
                let mut file = File::create(&draft).at(&draft)?;
                file.write_all(&bytes).at(&draft)?;
                synced(file.sync_data(), &draft)
            })?;
            fs::rename(&draft, &path).at(&path)?;
        }
        *has_file = !aside.is_empty();
        sync_directory(path.parent().expect("a file lies in a directory"))
    }

    fn forget_unread(&self, written: &Range<u64>) {
        let mut unread = self.unread();
        let rests = unread.iter().flat_map(|Unread { file, range }| {
            without(range, written).map(|range| Unread { file: file.clone(), range })
        });
        *unread = rests.collect();
    }

    fn aside(&self) -> RwLockReadGuard<'_, Aside> {
        self.aside.read().expect(UNPOISONED)
    }

    fn aside_mut(&self) -> RwLockWriteGuard<'_, Aside> {
        self.aside.write().expect(UNPOISONED)
    }

    fn unread(&self) -> MutexGuard<'_, Vec<Unread>> {
        self.unread.lock().expect(UNPOISONED)
    }
}

fn aside_path(path: &Path) -> PathBuf {
    path.with_extension("aside")
}
