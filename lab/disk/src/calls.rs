//! The disk as storage sees it.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, MutexGuard};

use hopwire_storage::fs::{File, FileSystem, Lock};

use crate::tree::{Inode, parts};
use crate::{Disk, Fault, State, StoredFile};

const EIO: i32 = 5;
const PAGE_BYTES: u64 = 4096;
/// What a disk with no capacity says is free.
const PLENTY_BYTES: u64 = 1 << 40;

fn failure() -> io::Error {
    io::Error::from_raw_os_error(EIO)
}

impl State {
    /// Counts an operation, which fails if a fault is due.
    fn operate(&mut self, is_sync: bool) -> io::Result<()> {
        self.operations += 1;
        match self.fault.filter(|(from, _)| self.operations > *from) {
            Some((_, Fault::Stop)) => Err(failure()),
            Some((_, fault)) if fault == Fault::Error || is_sync => {
                self.fault = None;
                Err(failure())
            }
            _ => Ok(()),
        }
    }

    fn is_stopped(&self) -> bool {
        matches!(self.fault, Some((from, Fault::Stop)) if self.operations > from)
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.map_or(PLENTY_BYTES, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    /// The size that a file could grow to.
    fn room_for(&mut self, file: u64) -> u64 {
        self.free_bytes() + self.file(file).contents.bytes().len() as u64
    }
}

impl Disk {
    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        state.operate(false).map(|()| state)
    }

    fn handle(&self, state: &mut State, number: u64) -> Arc<dyn File> {
        state.file(number).handles += 1;
        Arc::new(Handle { disk: self.clone(), epoch: state.epoch, number })
    }
}

impl FileSystem for Disk {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut state = self.state();
        state.tree.find_file(path).map(|number| self.handle(&mut state, number))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut state = self.operate()?;
        if let Ok(number) = state.tree.find_file(path) {
            state.file(number).contents.resize(0);
            state.file(number).unreadable.clear();
            state.file(number).rotten.clear();
            return Ok(self.handle(&mut state, number));
        }
        let number = state.tree.new_number();
        state.tree.link(path, Inode::File(number))?;
        state.files.insert(number, StoredFile::default());
        Ok(self.handle(&mut state, number))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.operate()?.tree.rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let tree = &mut self.operate()?.tree;
        tree.link(to, Inode::File(tree.find_file(from)?))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.operate()?.tree.remove(path)
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.state().tree.find(path).is_ok())
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.state().tree.list(dir)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let mut parent = PathBuf::from("/");
        for part in parts(dir) {
            let path = parent.join(part);
            if !self.exists(&path)? {
                let number = self.state().tree.new_number();
                self.operate()?.tree.link(&path, Inode::Dir(number))?;
                self.sync_dir(&parent)?;
            }
            parent = path;
        }
        Ok(())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let mut state = self.operate()?;
        state.tree.sync(dir).map(|()| state.forget_the_nameless())
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(self.state().free_bytes())
    }

    fn lock(&self, path: &Path) -> io::Result<Option<Lock>> {
        let mut state = self.state();
        let is_free = state.locks.insert(path.into());
        let held = || HeldLock { disk: self.clone(), epoch: state.epoch, path: path.into() };
        Ok(is_free.then(|| Box::new(held()) as Lock))
    }
}

struct HeldLock {
    disk: Disk,
    epoch: u64,
    path: PathBuf,
}

impl Drop for HeldLock {
    fn drop(&mut self) {
        let mut state = self.disk.state();
        if state.epoch == self.epoch {
            state.locks.remove(&self.path);
        }
    }
}

struct Handle {
    disk: Disk,
    epoch: u64,
    number: u64,
}

impl Handle {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.state();
        let is_open = state.epoch == self.epoch;
        is_open.then_some(state).ok_or_else(|| io::Error::other("its process has ended"))
    }
}

impl File for Handle {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let (mut state, end) = (self.state()?, offset.saturating_add(bytes.len() as u64));
        let file = state.file(self.number);
        if file.unreadable.iter().any(|bad| bad.start < end && offset < bad.end) {
            return Err(failure());
        }
        if !bytes.is_empty() {
            let found = file.contents.bytes().get(offset as usize..end as usize);
            bytes.copy_from_slice(found.ok_or(ErrorKind::UnexpectedEof)?);
        }
        Ok(())
    }

    fn read_from_device(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_at(bytes, offset)?;
        let end = offset + bytes.len() as u64;
        for rot in &self.state()?.file(self.number).rotten {
            (rot.start.max(offset)..rot.end.min(end))
                .for_each(|at| bytes[(at - offset) as usize] = 0);
        }
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.state()?;
        if state.reads_before_writing {
            let edges = [offset, offset + bytes.len() as u64].into_iter();
            let mut pages = edges.filter(|it| it % PAGE_BYTES != 0).map(|it| it - it % PAGE_BYTES);
            let bad = &state.file(self.number).unreadable;
            if pages.any(|page| bad.iter().any(|it| it.start < page + PAGE_BYTES && page < it.end))
            {
                return Err(failure());
            }
        }
        let room = state.room_for(self.number).saturating_sub(offset) as usize;
        let (length, outcome) = match state.operate(false) {
            Err(error) if state.is_stopped() => (0, Err(error)),
            Err(error) => (room.min(bytes.len() / 2), Err(error)),
            Ok(()) if room < bytes.len() => (room, Err(ErrorKind::StorageFull.into())),
            Ok(()) => (bytes.len(), Ok(())),
        };
        let file = state.file(self.number);
        file.contents.write(offset as usize, &bytes[..length]);
        let written = offset..offset + length as u64;
        file.unreadable.retain(|bad| bad.start < written.start || written.end < bad.end);
        let rest = |rot: &Range<u64>| {
            [rot.start..rot.end.min(written.start), rot.start.max(written.end)..rot.end]
        };
        file.rotten = file.rotten.iter().flat_map(rest).filter(|it| !it.is_empty()).collect();
        outcome
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.state()?.file(self.number).contents.bytes().len() as u64)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut state = self.state()?;
        state.operate(false)?;
        if size > state.room_for(self.number) {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = state.file(self.number);
        file.contents.resize(size as usize);
        file.unreadable.retain(|bad| bad.start < size);
        Ok(())
    }

    fn preallocate(&self, size: u64) -> io::Result<()> {
        if size > self.size()? { self.truncate(size) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state()?;
        let outcome = state.operate(true);
        match outcome {
            Ok(()) => state.file(self.number).contents.sync(),
            Err(_) if state.is_stopped() => {}
            Err(_) => state.file(self.number).contents.fail_sync(),
        }
        outcome
    }

    fn names(&self) -> io::Result<u64> {
        Ok(self.state()?.tree.names(self.number))
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if let Ok(mut state) = self.state() {
            state.file(self.number).handles -= 1;
        }
    }
}
