//! One file of a store, whether it lies on this disk, in the archive, or both. Every piece is
//! checked as it is read.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hopwire_model::{Damage, Digest, Extent, FileId, FileKind, Part, StoreError, StoreResult};

use xxhash_rust::xxh3::xxh3_64;

use super::folder::{self, Folder, Name};
use super::remote;
use crate::format::contents::{Block, Contents, Description, fills};
use crate::format::filter::{Filter, Probe};
use crate::format::keyed::KeyedBlock;
use crate::node::budget::{Charge, Use};
use crate::node::cache::{self, Cached, Key};
use crate::node::descriptors::Held;
use crate::sectors::read_around;

/// A scan of the archive fetches so many blocks at once.
const READ_AHEAD_BLOCKS: usize = 32;

/// How long a read may take. One that would take longer answers [`StoreError::Pending`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Disk,
    Archive,
}

/// It never changes. When anything about the file does, another takes its place.
#[derive(Clone)]
pub struct Stored {
    pub description: Description,
    pub folder: Arc<Folder>,
    pub local: Option<Local>,
    /// The open segment has this, and so does every file that a vote may read.
    pub resident: Option<Arc<Resident>>,
}

#[derive(Clone)]
pub struct Local {
    pub name: Arc<Name>,
    /// Where its table of contents lies. The open segment's is in the manifest.
    pub contents: Option<Extent>,
    /// Old files are opened for each read, since there may be more than a process can hold.
    pub held: Option<Held>,
}

pub struct Resident {
    pub contents: Arc<Contents>,
    filter: Filter,
    _charge: Charge,
}

impl Resident {
    pub fn new(contents: Arc<Contents>, filter: Filter, folder: &Folder) -> Arc<Self> {
        let bytes = contents.memory_bytes() + filter.memory_bytes();
        let _charge = Charge::new(&folder.node.budget, Use::Filters, bytes);
        Arc::new(Self { contents, filter, _charge })
    }
}

impl Stored {
    pub fn id(&self) -> FileId {
        self.description.id
    }

    /// The copy in the archive.
    pub fn archived(description: Description, folder: &Arc<Folder>) -> Self {
        Self { description, folder: folder.clone(), local: None, resident: None }
    }

    /// Keeps it open, so that it can be written again if it is deleted.
    pub fn held(mut self, found: &mut Vec<Damage>) -> StoreResult<Self> {
        if let Some(local) = &self.local {
            let opened =
                self.folder.node.fs.open(&local.name.path).map_err(|it| self.unreadable(it));
            let held = noting_damage(opened, found)?;
            let held = held.map(|file| self.folder.node.descriptors.hold(file));
            self.local = Some(Local { held, ..local.clone() });
        }
        Ok(self)
    }

    /// Closes it, if it is sealed and the node has too many files open.
    pub fn held_if_room(mut self) -> Self {
        let has_room = self.folder.node.descriptors.has_room_for(self.id().kind);
        if let Some(local) = self.local.as_mut().filter(|it| it.contents.is_some() && !has_room) {
            local.held = None;
        }
        self
    }

    /// Reads the contents and the filter of a sorted file into memory, as far as they are sound. If another
    /// store has them there already, this copy's filter is left to the scrubber.
    pub fn loaded(mut self, found: &mut Vec<Damage>) -> StoreResult<Self> {
        self.resident = None;
        let table = self.read(self.contents_extent().unwrap_or_default());
        let Some(table) = noting_damage(table, found)? else { return Ok(self) };
        let (node, damaged_before) = (self.folder.node.clone(), found.len());
        let likeness = (self.description.digest, xxh3_64(&table));
        if let Some(shared) = node.residents.get(likeness) {
            return Ok(Self { resident: Some(shared), ..self });
        }
        let contents = noting_damage(self.decode_contents(&table), found)?;
        drop(table);
        let Some(contents) = contents.filter(|_| self.description.has_filter()) else {
            return Ok(self);
        };
        let blocks = contents.guide.fences.pages()..contents.blocks.len();
        let bytes = |number: usize| contents.blocks[number].plain_length as usize;
        let mut filter = Filter::with_room_for(blocks.clone().map(bytes).sum());
        for number in blocks {
            match noting_damage(self.read_block(&contents, number), found)? {
                Some(block) => filter.push_block(&block),
                None => filter.push_lost_block(bytes(number)),
            }
        }
        let own = Resident::new(Arc::new(contents), filter, &self.folder);
        let is_sound = found.len() == damaged_before;
        self.resident = Some(if is_sound { node.residents.share(likeness, own) } else { own });
        Ok(self)
    }

    /// Neither open nor in memory.
    pub fn released(&self) -> Self {
        let local = self.local.clone().map(|local| Local { held: None, ..local });
        Self { local, resident: None, ..self.clone() }
    }

    /// Whether it has another name on this disk, as a file from before a split has.
    pub fn is_linked(&self) -> bool {
        let names = |local: &Local| match &local.held {
            Some(file) => file.names(),
            None => self.folder.node.fs.open(&local.name.path)?.names(),
        };
        self.local.as_ref().is_some_and(|local| names(local).is_ok_and(|names| names > 1))
    }

    pub fn may_hold(&self, key: Probe) -> bool {
        self.resident.as_ref().is_none_or(|resident| resident.filter.may_hold(key))
    }

    pub fn prefetch_filter(&self, key: Probe) {
        self.resident.iter().for_each(|resident| resident.filter.prefetch(key));
    }

    pub fn contents_extent(&self) -> Option<Extent> {
        match &self.local {
            Some(local) => local.contents,
            None => self.description.archived.as_ref().map(|archived| archived.contents),
        }
    }

    pub fn size(&self) -> u64 {
        let of_blocks = || self.resident.as_ref().map_or(0, |it| it.contents.end_of_blocks());
        self.contents_extent().map_or_else(of_blocks, Extent::end)
    }

    pub fn contents(&self, reach: Reach) -> StoreResult<Arc<Contents>> {
        if let Some(contents) = self.contents_in_memory() {
            return Ok(contents);
        }
        self.check_within(reach)?;
        let node = &self.folder.node;
        if self.has_large_table() {
            let load = || self.read_contents();
            return node.large_tables.get_or_load(self.contents_key(), &node.budget, load);
        }
        Ok(self.cache_contents(self.read_contents()?))
    }

    /// Only a closed index has a table of contents that grows without bound.
    fn has_large_table(&self) -> bool {
        let bytes_max = cache::item_bytes_max(self.folder.node.budget.cache_bytes());
        self.id().kind == FileKind::Index
            && self.contents_extent().is_some_and(|it| it.length as usize > bytes_max)
    }

    pub fn contents_in_memory(&self) -> Option<Arc<Contents>> {
        if let Some(resident) = &self.resident {
            return Some(resident.contents.clone());
        }
        if self.has_large_table() {
            return self.folder.node.large_tables.get(self.contents_key());
        }
        match self.folder.node.cache.get(&self.contents_key())? {
            Cached::Contents(contents) => Some(contents),
            _ => None,
        }
    }

    pub fn cache_contents(&self, contents: Contents) -> Arc<Contents> {
        let contents = Arc::new(contents);
        self.folder.node.cache.insert(self.contents_key(), Cached::Contents(contents.clone()));
        contents
    }

    fn contents_key(&self) -> Key {
        let offset = self.contents_extent().unwrap_or_default().offset;
        let serial = self.local.as_ref().map(|local| local.name.serial);
        Key::Contents { folder: self.folder.serial, file: self.id(), serial, offset }
    }

    pub fn read_contents(&self) -> StoreResult<Contents> {
        self.decode_contents(&self.read(self.contents_extent().unwrap_or_default())?)
    }

    pub fn decode_contents(&self, bytes: &[u8]) -> StoreResult<Contents> {
        let is_intact = self.contents_extent().is_some_and(|extent| fills(extent, bytes));
        let contents = is_intact.then(|| Contents::decode(bytes, self.description.digest));
        contents.flatten().ok_or_else(|| self.bad("its table of contents is not as it was written"))
    }

    /// A block, through the cache. One that is on this disk uncompressed is left to the system's.
    pub fn block(&self, contents: &Contents, number: usize, reach: Reach) -> StoreResult<Bytes> {
        let is_cheap = contents.blocks.get(number).is_some_and(|block| !block.is_compressed());
        if is_cheap && self.local.is_some() {
            return self.read_block(contents, number);
        }
        if let Some(block) = cached_block(&self.folder, self.id(), number as u32) {
            return Ok(block);
        }
        self.check_within(reach)?;
        let block = self.read_block(contents, number)?;
        cache_block(&self.folder, self.id(), number as u32, block.clone());
        Ok(block)
    }

    /// As [`Self::block`], for a reader that will want the blocks after it too.
    pub fn block_in_scan(
        &self,
        contents: &Contents,
        number: usize,
        reach: Reach,
    ) -> StoreResult<Bytes> {
        if self.local.is_some() || cached_block(&self.folder, self.id(), number as u32).is_some() {
            return self.block(contents, number, reach);
        }
        self.check_within(reach)?;
        let blocks = self.read_blocks(contents, number..number + READ_AHEAD_BLOCKS)?;
        for (number, block) in (number as u32..).zip(&blocks) {
            cache_block(&self.folder, self.id(), number, block.clone());
        }
        Ok(blocks[0].clone())
    }

    /// A segment's block, for a scan.
    pub fn keyed_block(
        &self,
        contents: &Contents,
        number: usize,
        reach: Reach,
    ) -> StoreResult<Arc<KeyedBlock>> {
        let (cache, segment) = (&self.folder.node.cache, self.description.digest);
        let is_open = segment == Digest::default();
        if is_open {
            return KeyedBlock::of(self.block_in_scan(contents, number, reach)?).map(Arc::new);
        }
        let key = Key::Keyed { segment, block: number as u32 };
        let keyed = |block| KeyedBlock::of(block).map(|it| Cached::Keyed(it.into()));
        let cached = if self.local.is_some() {
            // The parts of a split are read in step, so the others wait for the one that came first.
            cache.get_or_insert_with(&key, || keyed(self.block_once(contents, number)?))?
        } else if let Some(cached) = cache.get(&key) {
            cached
        } else {
            // Nobody may be made to wait for the archive.
            let read = keyed(self.block_in_scan(contents, number, reach)?)?;
            cache.insert(key, read.clone());
            read
        };
        let Cached::Keyed(block) = cached else { unreachable!("the key says what is kept") };
        Ok(block)
    }

    /// As [`Self::block_in_scan`], for one that nobody is likely to want again.
    pub fn block_once(&self, contents: &Contents, number: usize) -> StoreResult<Bytes> {
        match cached_block(&self.folder, self.id(), number as u32) {
            Some(block) => Ok(block),
            None if self.local.is_some() => self.read_block(contents, number),
            None => self.block_in_scan(contents, number, Reach::Archive),
        }
    }

    /// For a segment. About its last `kept_bytes` stay.
    pub fn uncache_blocks_but(&self, kept_bytes: u64) {
        let (node, folder, file) = (&self.folder.node, self.folder.serial, self.id());
        let bytes = self.description.plain_bytes.saturating_sub(kept_bytes);
        for block in 0..bytes.div_ceil(node.options.block_bytes as u64) as u32 {
            node.cache.remove(&Key::Block { folder, file, block });
        }
    }

    pub fn read_block(&self, contents: &Contents, number: usize) -> StoreResult<Bytes> {
        let block = contents.blocks.get(number).ok_or_else(|| self.bad_block(number))?;
        block.unpack(self.read(block.extent)?).ok_or_else(|| self.bad_block(number))
    }

    /// In one read, the first of these blocks and as many more as lie end to end with it.
    pub fn read_blocks(
        &self,
        contents: &Contents,
        numbers: Range<usize>,
    ) -> StoreResult<Vec<Bytes>> {
        let wanted = contents.blocks.get(numbers.start..numbers.end.min(contents.blocks.len()));
        let adjoining =
            wanted.and_then(|it| it.chunk_by(|a, b| a.extent.end() == b.extent.offset).next());
        let blocks = adjoining.ok_or_else(|| self.bad_block(numbers.start))?;
        let length = blocks.iter().map(|block| block.extent.length).sum();
        let mut bytes = self.read(Extent { length, ..blocks[0].extent })?;
        let unpack = |(number, block): (usize, &Block)| {
            let stored = bytes.split_to(block.extent.length as usize);
            block.unpack(stored).ok_or_else(|| self.bad_block(number))
        };
        numbers.zip(blocks).map(unpack).collect()
    }

    /// Stored bytes for a peer or the archive. Every piece that they touch has passed its CRC.
    pub fn read_checked(&self, range: Range<u64>) -> StoreResult<Bytes> {
        let contents = self.contents(Reach::Disk)?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let extents =
            contents.blocks.iter().map(|block| block.extent).chain(self.contents_extent());
        for extent in extents.filter(|it| it.offset < range.end && range.start < it.end()) {
            let stored = self.read(extent)?;
            if !fills(extent, &stored) {
                return Err(self.bad(format_args!("it has changed at offset {}", extent.offset)));
            }
            let (start, end) = (extent.offset.max(range.start), extent.end().min(range.end));
            let part = &stored[(start - extent.offset) as usize..(end - extent.offset) as usize];
            bytes[(start - range.start) as usize..][..part.len()].copy_from_slice(part);
        }
        Ok(bytes.into())
    }

    /// Unchecked, with zeros for whatever is missing or refused.
    pub fn read_as_it_is(&self, range: Range<u64>) -> StoreResult<Bytes> {
        let local = self.local.as_ref().expect("only files on this disk are sent");
        let read = match &local.held {
            Some(file) => read_around(&**file, range.clone()),
            None => (self.folder.node.fs.open(&local.name.path))
                .and_then(|file| read_around(&*file, range.clone())),
        };
        let mut bytes = match read {
            Err(error) if folder::is_damage(&error) => Vec::new(),
            read => read.map_err(|error| self.unreadable(error))?.bytes,
        };
        bytes.resize((range.end - range.start) as usize, 0);
        Ok(bytes.into())
    }

    /// Where a piece lies: the block with this number, or else the table of contents.
    pub fn extent_of(&self, block: Option<u32>, reach: Reach) -> Option<Extent> {
        let Some(number) = block else { return self.contents_extent() };
        Some(self.contents(reach).ok()?.blocks.get(number as usize)?.extent)
    }

    /// Unchecked.
    pub fn read(&self, extent: Extent) -> StoreResult<Bytes> {
        let Some(local) = &self.local else { return remote::get_all(&[(self, extent)]).remove(0) };
        let read = match &local.held {
            Some(file) => folder::read(&**file, extent),
            None => {
                self.folder.node.fs.open(&local.name.path).and_then(|it| folder::read(&*it, extent))
            }
        };
        read.map(Bytes::from).map_err(|error| self.unreadable(error))
    }

    /// That the device has these blocks, and with block 0 the table of contents, under the file's name.
    /// That is how the next start will find them. A run's compressed blocks need only be as they were
    /// written. If one never did unpack, its first reader finds that, and the run is made again.
    pub fn check_on_device(&self, blocks: &[Block], first: usize) -> StoreResult<()> {
        let local = self.local.as_ref().expect("only this disk is scrubbed");
        let file = self.folder.node.fs.open(&local.name.path).map_err(|it| self.unreadable(it))?;
        let read =
            |extent| folder::read_from_device(&*file, extent).map_err(|it| self.unreadable(it));
        if let Some(extent) = local.contents.filter(|_| first == 0) {
            self.decode_contents(&read(extent)?)?;
        }
        let (mut numbers, is_run) = (first.., FileKind::RUNS.contains(&self.id().kind));
        for adjoining in blocks.chunk_by(|a, b| a.extent.end() == b.extent.offset) {
            let length = adjoining.iter().map(|block| block.extent.length).sum();
            let mut bytes = Bytes::from(read(Extent { length, ..adjoining[0].extent })?);
            for (block, number) in adjoining.iter().zip(&mut numbers) {
                let stored = bytes.split_to(block.extent.length as usize);
                let is_sound = match is_run && block.is_compressed() {
                    true => fills(block.extent, &stored),
                    false => block.unpack(stored).is_some(),
                };
                is_sound.then_some(()).ok_or_else(|| self.bad_block(number))?;
            }
        }
        Ok(())
    }

    pub fn check_within(&self, reach: Reach) -> StoreResult<()> {
        if self.local.is_none() && reach < Reach::Archive {
            Err(StoreError::Pending)
        } else {
            Ok(())
        }
    }

    fn unreadable(&self, error: io::Error) -> StoreError {
        match folder::is_damage(&error) {
            true => self.bad(error),
            false => StoreError::Failed(format!("{}: {error}", self.folder.path.display())),
        }
    }

    pub fn bad_block(&self, number: usize) -> StoreError {
        self.bad(format_args!("block {number} is not as it was written"))
    }

    /// What is wrong on this disk is repaired. What is wrong in the archive only fails the read.
    pub fn bad(&self, what: impl Display) -> StoreError {
        if let Some(local) = &self.local {
            return StoreError::damaged(
                Part::File(self.id()),
                format!("{}: {what}", local.name.path.display()),
            );
        }
        self.folder.node.counters.archive_failures.fetch_add(1, Relaxed);
        StoreError::Unavailable(format!("{}: {what}", self.name_in_archive()))
    }

    pub fn name_in_archive(&self) -> &str {
        self.description.archived.as_ref().map_or("", |archived| &archived.name)
    }
}

pub fn cached_block(folder: &Folder, file: FileId, block: u32) -> Option<Bytes> {
    match folder.node.cache.get(&Key::Block { folder: folder.serial, file, block })? {
        Cached::Block(bytes) => Some(bytes),
        _ => None,
    }
}

pub fn cache_block(folder: &Folder, file: FileId, block: u32, bytes: Bytes) {
    folder
        .node
        .cache
        .insert(Key::Block { folder: folder.serial, file, block }, Cached::Block(bytes));
}

fn noting_damage<T>(result: StoreResult<T>, found: &mut Vec<Damage>) -> StoreResult<Option<T>> {
    match result {
        Err(StoreError::Damaged(damage)) => {
            found.push(damage);
            Ok(None)
        }
        other => other.map(Some),
    }
}
