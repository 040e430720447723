//! Sorted files: writing one, looking a key up in it, and walking through it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{FileKind, StoreResult};
use xxhash_rust::xxh3::xxh3_64;

use super::folder::{Folder, Name};
use super::stored::{Local, Reach, Resident, Stored};
use crate::format::contents::{Block, Contents, Description, extent_of, is_short_lived};
use crate::format::filter::{Filter, Probe};
use crate::format::page;
use crate::fs::File;

/// Runs of used keys grow long, so their pages are so many times the usual size.
const USED_KEYS_STRETCH: usize = 8;
const WRITE_BYTES: usize = 256 << 10;
/// A walk reads twice as many pages each time, up to so many. A short one over many runs then reads little.
const READ_AHEAD_PAGES: usize = 16;

pub struct Writer {
    description: Description,
    folder: Arc<Folder>,
    name: Arc<Name>,
    file: Arc<dyn File>,
    contents: Contents,
    probes: Vec<Probe>,
    page: Vec<u8>,
    page_bytes: usize,
    compresses: bool,
    unwritten: Vec<u8>,
    written: u64,
}

impl Writer {
    pub fn new(description: Description, folder: &Arc<Folder>) -> StoreResult<Self> {
        let (name, options) = (folder.fresh_name(description.id), &folder.node.options);
        // The digest covers the plain pages, so replicas and releases must agree on where those end.
        // They need not agree on which are compressed. The keys of the last two arms are hashes.
        let (stretch, compresses) = match description.id.kind {
            _ if is_short_lived(description.id) => {
                (1, options.compresses_runs && !(options.may_have_old_peers)())
            }
            // Larger pages compress better.
            FileKind::Index | FileKind::Tombstones => (2, true),
            FileKind::UsedKeys => (USED_KEYS_STRETCH, false),
            _ => (1, false),
        };
        Ok(Self {
            description,
            folder: folder.clone(),
            file: folder.try_create(&name.path)?,
            name,
            contents: Contents::default(),
            probes: Vec::new(),
            page: Vec::new(),
            page_bytes: options.page_bytes * stretch,
            compresses,
            unwritten: Vec::new(),
            written: 0,
        })
    }

    /// Keys must rise.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        if self.page.is_empty() {
            self.contents.guide.fences.push(key);
        }
        self.description.keys += 1;
        if self.description.has_filter() {
            self.probes.push(Probe::of(key));
        }
        page::push(key, value, &mut self.page);
        if self.page.len() >= self.page_bytes { self.end_page() } else { Ok(()) }
    }

    pub fn list(&mut self, segments: Vec<Description>) {
        let span = segments.iter().map(|it| it.span).reduce(|a, b| a.join(b));
        let numbers = segments.first().zip(segments.last()).map(|(a, z)| a.id.first..z.id.end);
        self.description.lists = numbers.zip(span);
        self.contents.guide.listed = segments;
    }

    /// Its bytes are durable afterwards, and its name is with the next manifest.
    pub fn finish(mut self) -> StoreResult<Stored> {
        if !self.page.is_empty() {
            self.end_page()?;
        }
        let filter = Filter::of(&self.probes);
        filter.blocks().try_for_each(|block| self.add_block(&block, false))?;
        let encoded = self.contents.encode();
        let (extent, table_hash) = (extent_of(&encoded, self.end()), xxh3_64(&encoded));
        self.unwritten.extend(encoded);
        self.write()?;
        self.folder.sync(&*self.file)?;

        let Self { mut description, folder, name, file, mut contents, .. } = self;
        contents.blocks.shrink_to_fit();
        description.plain_bytes = contents.blocks.iter().map(|it| u64::from(it.plain_length)).sum();
        description.digest = contents.digest();
        let held = Some(folder.node.descriptors.hold(file));
        let local = Some(Local { name, contents: Some(extent), held });
        let resident = description.has_filter().then(|| {
            let own = Resident::new(Arc::new(contents), filter, &folder);
            folder.node.residents.share((description.digest, table_hash), own)
        });
        Ok(Stored { description, folder, local, resident }.held_if_room())
    }

    fn end_page(&mut self) -> StoreResult<()> {
        let mut page = std::mem::take(&mut self.page);
        self.add_block(&page, self.compresses)?;
        page.clear();
        self.page = page;
        Ok(())
    }

    fn add_block(&mut self, plain: &[u8], compresses: bool) -> StoreResult<()> {
        let (block, stored) = Block::pack(plain, self.description.id, self.end(), compresses);
        self.contents.blocks.push(block);
        self.unwritten.extend(stored);
        if self.unwritten.len() >= WRITE_BYTES { self.write() } else { Ok(()) }
    }

    fn end(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    fn write(&mut self) -> StoreResult<()> {
        self.folder.try_write(&*self.file, &self.unwritten, self.written)?;
        self.written = self.end();
        self.unwritten.clear();
        Ok(())
    }
}

impl Stored {
    /// The value under `key`, in a sorted file.
    pub fn find(&self, key: &[u8], reach: Reach) -> StoreResult<Option<Bytes>> {
        let contents = self.contents(reach)?;
        let Some(number) = contents.guide.fences.page_of(key) else { return Ok(None) };
        let page = self.block(&contents, number, reach)?;
        Ok(page::find(&page, key)?.map(|value| page.slice_ref(value)))
    }
}

/// The value under `key` in the first of `files` that has one. They are all on this disk.
pub fn find_in<'a>(
    files: impl Iterator<Item = &'a Arc<Stored>>,
    key: &[u8],
) -> StoreResult<Option<Bytes>> {
    let probe = Probe::of(key);
    let mut likely = files.filter(|file| file.may_hold(probe));
    likely.find_map(|file| file.find(key, Reach::Disk).transpose()).transpose()
}

/// Walks a sorted file's rows, past the cache.
pub struct Cursor {
    file: Arc<Stored>,
    contents: Arc<Contents>,
    /// The pages that have been read, the current one last.
    pages: Vec<Bytes>,
    unread: Range<usize>,
    read_ahead: usize,
    key: Range<usize>,
    value: Range<usize>,
}

impl Cursor {
    /// At the first row whose key is above `after`.
    pub fn new(file: Arc<Stored>, after: &[u8]) -> StoreResult<Self> {
        let contents = file.contents(Reach::Archive)?;
        let fences = &contents.guide.fences;
        let unread = fences.page_of(after).unwrap_or(0)..fences.pages();
        // The archive charges for each request.
        let read_ahead = if file.local.is_some() { 2 } else { READ_AHEAD_PAGES };
        let mut cursor =
            Self { file, contents, pages: Vec::new(), unread, read_ahead, key: 0..0, value: 0..0 };
        cursor.advance()?;
        while cursor.key().is_some_and(|key| key <= after) {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    /// `None` at the end.
    pub fn key(&self) -> Option<&[u8]> {
        self.pages.last().map(|page| &page[self.key.clone()])
    }

    pub fn value(&self) -> &[u8] {
        self.pages.last().map_or(&[], |page| &page[self.value.clone()])
    }

    pub fn advance(&mut self) -> StoreResult<()> {
        if self.pages.pop_if(|page| page.len() == self.value.end).is_some() {
            self.value = 0..0;
        }
        if self.pages.is_empty() && !self.unread.is_empty() {
            let end = self.unread.end.min(self.unread.start + self.read_ahead);
            self.read_ahead = READ_AHEAD_PAGES.min(2 * self.read_ahead);
            self.pages = self.file.read_blocks(&self.contents, self.unread.start..end)?;
            self.pages.reverse();
            self.unread.start += self.pages.len();
        }
        if let Some(page) = self.pages.last() {
            let (key, value) = page::pop(&mut &page[self.value.end..])?;
            let range_of = |part: &[u8]| {
                let start = part.as_ptr().addr() - page.as_ptr().addr();
                start..start + part.len()
            };
            (self.key, self.value) = (range_of(key), range_of(value));
        }
        Ok(())
    }
}
