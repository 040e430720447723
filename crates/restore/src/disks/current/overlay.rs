//! A file system that keeps every write in memory. A log and a store tidy and repair their files, and
//! on this the server's own code can do so while the source stays as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_storage::fs::{File, FileSystem, Lock, OsFileSystem};
use parking_lot::{Mutex, RwLock};

const PAGE_BYTES: u64 = 4096;

/// Each name that has been used, with `None` if it was removed.
#[derive(Default)]
pub struct Overlay(Mutex<BTreeMap<PathBuf, Option<Arc<Inode>>>>);

#[derive(Default)]
struct Inode {
    source: Option<PathBuf>,
    changes: RwLock<Changes>,
}

#[derive(Default)]
struct Changes {
    size: u64,
    /// How much of the source has not been cut off.
    source_bytes: u64,
    pages: BTreeMap<u64, Vec<u8>>,
}

struct Opened {
    inode: Arc<Inode>,
    source: Option<std::fs::File>,
}

impl Overlay {
    fn inode(&self, path: &Path) -> io::Result<Arc<Inode>> {
        let mut names = self.0.lock();
        if let Some(known) = path.ancestors().find_map(|name| names.get(name)) {
            return Ok(known.clone().ok_or(ErrorKind::NotFound)?);
        }
        let size = std::fs::metadata(path)?.len();
        let changes = Changes { size, source_bytes: size, pages: BTreeMap::new() }.into();
        let inode = Arc::new(Inode { source: Some(path.into()), changes });
        names.insert(path.into(), Some(inode.clone()));
        Ok(inode)
    }
}

impl FileSystem for Overlay {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let inode = self.inode(path)?;
        let source = inode.source.as_ref().map(std::fs::File::open).transpose()?;
        Ok(Arc::new(Opened { inode, source }))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.0.lock().insert(path.into(), Some(Arc::default()));
        self.open(path)
    }

    /// Only files. No folder is moved to open or repair a store.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.link(from, to).and_then(|()| self.remove(from))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let inode = self.inode(from)?;
        self.0.lock().insert(to.into(), Some(inode));
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut names = self.0.lock();
        names.retain(|name, _| !name.starts_with(path));
        names.insert(path.into(), None);
        Ok(())
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        let names = self.0.lock();
        let known = path.ancestors().find_map(|name| names.get(name));
        known.map_or_else(|| OsFileSystem.exists(path), |known| Ok(known.is_some()))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let mut listed = BTreeSet::from_iter(OsFileSystem.list(dir)?);
        for (path, inode) in self.0.lock().iter().filter(|(path, _)| path.parent() == Some(dir)) {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            match inode {
                Some(_) => listed.insert(name.into()),
                None => listed.remove(&*name),
            };
        }
        Ok(listed.into_iter().collect())
    }

    fn create_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn lock(&self, _: &Path) -> io::Result<Option<Lock>> {
        Ok(Some(Box::new(())))
    }
}

impl Opened {
    /// With zeros beyond the part of it that counts.
    fn read_source(&self, bytes: &mut [u8], offset: u64, source_bytes: u64) -> io::Result<()> {
        let length = source_bytes.saturating_sub(offset).min(bytes.len() as u64);
        let (own, beyond) = bytes.split_at_mut(length as usize);
        beyond.fill(0);
        self.source.as_ref().map_or(Ok(()), |source| source.read_exact_at(own, offset))
    }
}

impl File for Opened {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let (changes, end) = (self.inode.changes.read(), offset.saturating_add(bytes.len() as u64));
        if end > changes.size && !bytes.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        } else if changes.pages.range(offset / PAGE_BYTES..=end / PAGE_BYTES).next().is_none() {
            return self.read_source(bytes, offset, changes.source_bytes);
        }
        for (number, in_page, in_bytes) in pages(offset, bytes.len()) {
            let offset = offset + in_bytes.start as u64;
            match changes.pages.get(&number) {
                Some(page) => bytes[in_bytes].copy_from_slice(&page[in_page]),
                None => self.read_source(&mut bytes[in_bytes], offset, changes.source_bytes)?,
            }
        }
        Ok(())
    }

    /// The cache may hold the last sound copy.
    fn read_from_device(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_at(bytes, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let Changes { size, source_bytes, pages: written } = &mut *self.inode.changes.write();
        for (number, in_page, in_bytes) in pages(offset, bytes.len()) {
            let page = written.entry(number).or_insert_with(|| {
                let mut page = vec![0; PAGE_BYTES as usize];
                // An unreadable sector stays zeros, which the checksums over it show.
                drop(self.read_source(&mut page, number * PAGE_BYTES, *source_bytes));
                page
            });
            page[in_page].copy_from_slice(&bytes[in_bytes]);
        }
        *size = (offset + bytes.len() as u64).max(*size);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.changes.read().size)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut changes = self.inode.changes.write();
        (changes.size, changes.source_bytes) = (size, changes.source_bytes.min(size));
        changes.pages.retain(|number, _| number * PAGE_BYTES < size);
        if let Some(last) = changes.pages.get_mut(&(size / PAGE_BYTES)) {
            last[(size % PAGE_BYTES) as usize..].fill(0);
        }
        Ok(())
    }

    fn preallocate(&self, size: u64) -> io::Result<()> {
        self.write_at(&[], size)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn names(&self) -> io::Result<u64> {
        Ok(1)
    }
}

/// Each page that those bytes touch, with where the common part lies in the page and in the bytes.
fn pages(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |number| {
        let start = number * PAGE_BYTES;
        let (from, to) = (offset.max(start), end.min(start + PAGE_BYTES));
        let within = |origin: u64| (from - origin) as usize..(to - origin) as usize;
        (number, within(start), within(offset))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shows_what_a_real_file_would_and_leaves_the_source_as_it_is() {
        let dir = tempfile::tempdir().unwrap();
        let first = Vec::from_iter((0..20_000).map(|it| (it % 251) as u8));
        let change = |fs: &dyn FileSystem| {
            let (old, new) = (dir.path().join("old"), dir.path().join("new"));
            let file = fs.open(&old).unwrap();
            file.write_at(&[1; 5_000], 4_000).unwrap();
            file.write_at(&[2; 10], 18_000).unwrap();
            file.truncate(18_005).unwrap();
            file.write_at(&[3; 10], 30_000).unwrap();
            file.preallocate(40_001).unwrap();
            fs.rename(&old, &new).unwrap();
            (fs.read(&new).unwrap(), fs.exists(&old).unwrap(), fs.list(dir.path()).unwrap())
        };
        std::fs::write(dir.path().join("old"), &first).unwrap();
        let seen = change(&Overlay::default());
        assert_eq!(std::fs::read(dir.path().join("old")).unwrap(), first);
        assert_eq!(seen, change(&OsFileSystem));
    }
}
