//! The repair of one file, in place: finds its bad pieces, and writes a sound copy over each.
//!
//! A copy comes from this process if it can: from the system's cache, from a file that is still open
//! though it was deleted, or by correcting one flipped bit. Otherwise it comes from peers or the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Extent, FileId, FileKind, Piece, StoreResult};

use crate::files::folder;
use crate::files::stored::{Local, Reach, Stored};
use crate::format::contents::{Block, Contents, extent_of, fills};
use crate::format::mend::mend;
use crate::fs::File;
use crate::sectors::Patches;

/// So many pieces are asked for at once.
const WANTED_MAX: usize = 32;
/// A run of so few segments is made again without waiting to hear from a peer.
const QUICK_REBUILD_SEGMENTS: usize = 4;
const PEERS: usize = 2;
/// As the source of a copy: what this disk had before it took a peer's checkpoint.
pub const FORMER: u8 = u8::MAX - 1;

pub struct Mending {
    id: FileId,
    /// What is under the file's name now, which need not be what readers have open.
    file: Arc<dyn File>,
    has_written: bool,
    /// `None` until the table of contents is known to be sound.
    contents: Option<Contents>,
    /// The CRC of what this disk gave for a bad table of contents, when that was last tried.
    table_tried: Option<u32>,
    is_sealed: bool,
    /// Blocks lie elsewhere than the file's table of contents says.
    is_rearranged: bool,
    blocks_checked: usize,
    /// Each bad piece, with the copies that others have given.
    bad: BTreeMap<Option<u32>, BTreeMap<u8, Bytes>>,
    /// Pieces are asked for in turn, from this one, so that those which nobody has hold up no other.
    asked_from: Option<u32>,
    /// Sound copies that the disk would not take yet.
    patches: Patches,
    /// The archive has been asked since the last tick.
    pub has_fetched: bool,
    /// A job holds a clone of this while it asks, so that an archive that hangs gets only one.
    pub fetching: Arc<()>,
}

impl Mending {
    pub fn new(stored: &Stored, local: &Local) -> StoreResult<Self> {
        Ok(Self {
            id: stored.id(),
            file: stored.folder.open_or_create(&local.name.path)?,
            has_written: false,
            contents: None,
            table_tried: None,
            is_sealed: false,
            is_rearranged: false,
            blocks_checked: 0,
            bad: BTreeMap::new(),
            asked_from: None,
            patches: Patches::default(),
            has_fetched: false,
            fetching: Arc::default(),
        })
    }

    /// Checks some more of the file. True if there is still more.
    pub fn step(&mut self, stored: &Stored) -> StoreResult<bool> {
        self.follow(stored)?;
        self.write_patches(stored)?;
        // The disk may only have refused it for a while. But to try the same bytes again is slow, and in vain.
        if let Some(extent) = stored.contents_extent().filter(|_| self.bad.contains_key(&None))
            && self.table_tried != Some(crc32fast::hash(&self.read(extent)))
        {
            self.mend_contents(stored)?;
        }
        let step_bytes = stored.folder.node.options.step_bytes;
        let (mut bytes, mut read_ahead) = (0, self.read_next_blocks(step_bytes).into_iter());
        while let Some(&block) =
            self.contents.as_ref().and_then(|it| it.blocks.get(self.blocks_checked))
        {
            if bytes >= step_bytes {
                return Ok(true);
            }
            let number = self.blocks_checked as u32;
            let alone = || folder::read_from_device(&*self.file, block.extent).unwrap_or_default();
            if block.unpack(read_ahead.next().unwrap_or_else(|| alone().into())).is_none() {
                self.bad.entry(Some(number)).or_default();
                self.mend_block(number, stored)?;
            } else {
                // The disk may only have refused it for a while.
                self.bad.remove(&Some(number));
            }
            (self.blocks_checked, bytes) =
                (self.blocks_checked + 1, bytes + u64::from(block.extent.length));
        }
        Ok(false)
    }

    /// In one read from the device, about so many bytes of the next blocks that lie end to end. A closed
    /// index has millions. It gives none if the disk refuses any.
    fn read_next_blocks(&self, bytes: u64) -> Vec<Bytes> {
        let rest = self.contents.as_ref().and_then(|it| it.blocks.get(self.blocks_checked..));
        let Some(rest @ [first, ..]) = rest else { return Vec::new() };
        let is_next = |pair: &&[Block]| {
            pair[0].extent.end() == pair[1].extent.offset
                && pair[1].extent.offset < first.extent.offset + bytes
        };
        let blocks = &rest[..=rest.windows(2).take_while(is_next).count()];
        let length = blocks.iter().map(|block| block.extent.length).sum();
        let read = folder::read_from_device(&*self.file, Extent { length, ..first.extent });
        let Ok(mut all) = read.map(Bytes::from) else { return Vec::new() };
        blocks.iter().map(|block| all.split_to(block.extent.length as usize)).collect()
    }

    pub fn check_again(&mut self) {
        if self.contents.as_ref().is_some_and(|it| self.blocks_checked >= it.blocks.len()) {
            self.blocks_checked = 0;
        }
    }

    /// The open segment grows, and may be sealed, while it is being mended.
    fn follow(&mut self, stored: &Stored) -> StoreResult<()> {
        if stored.contents_extent().is_none() {
            self.contents = Some(Contents::clone(&*stored.contents(Reach::Disk)?));
        } else if !std::mem::replace(&mut self.is_sealed, true) {
            self.contents = None;
            self.bad.insert(None, BTreeMap::new());
            self.mend_contents(stored)?;
        }
        Ok(())
    }

    /// Returns the open segment's new contents, if a block of it has had to move.
    pub fn take_copy(
        &mut self,
        source: u8,
        block: Option<u32>,
        bytes: Bytes,
        stored: &Stored,
    ) -> StoreResult<Option<Contents>> {
        self.follow(stored)?;
        if self.wanted(stored).last().is_some_and(|last| last.block == block) {
            self.asked_from = Some(block.map_or(0, |number| number + 1));
        }
        let Some(copies) = self.bad.get_mut(&block) else { return Ok(None) };
        copies.insert(source, bytes);
        match block {
            Some(number) => self.mend_block(number, stored)?,
            None => self.mend_contents(stored)?,
        }
        let has_moved = !self.is_sealed && std::mem::take(&mut self.is_rearranged);
        Ok(self.contents.as_ref().filter(|_| has_moved).cloned())
    }

    fn mend_contents(&mut self, stored: &Stored) -> StoreResult<()> {
        let extent = stored.contents_extent().expect("it is sealed");
        let remembered = stored.contents(Reach::Disk).map(|contents| contents.encode());
        let own = [self.read(extent), remembered.unwrap_or_default()];
        self.table_tried = Some(crc32fast::hash(&own[0]));
        let copies = self.copies(&own, None);
        let decode = |bytes: &[u8]| Contents::decode(bytes, stored.description.digest);
        // A table ends with its own CRC, so any sound one of this length fills the extent. One that lists
        // blocks beyond its own place here is a peer's, and those blocks would be written over it.
        let fits =
            |bytes: &[u8]| decode(bytes).is_some_and(|it| it.end_of_blocks() <= extent.offset);
        if let Some(sound) = mend(extent, &copies, fits) {
            self.contents = decode(&sound);
            self.write(sound, extent.offset, stored)?;
        } else if let Some(foreign) = copies.iter().find_map(|copy| decode(copy)) {
            // Its replica compressed otherwise. Its blocks will all be fetched, and lie as there.
            (self.contents, self.is_rearranged, self.blocks_checked) = (Some(foreign), true, 0);
            self.bad.clear();
        } else {
            return Ok(());
        }
        self.bad.remove(&None);
        Ok(())
    }

    fn mend_block(&mut self, number: u32, stored: &Stored) -> StoreResult<()> {
        let Some(contents) = &self.contents else { return Ok(()) };
        let block = contents.blocks[number as usize];
        let own = [self.read(block.extent), stored.read(block.extent).unwrap_or_default().into()];
        let copies = self.copies(&own, Some(number));
        let unpack = |bytes: &[u8]| block.unpack_any_copy(Bytes::copy_from_slice(bytes));
        if let Some(sound) = mend(block.extent, &copies, |bytes| unpack(bytes).is_some()) {
            self.write(sound, block.extent.offset, stored)?;
        } else if let Some(plain) = copies.iter().find_map(|copy| unpack(copy)) {
            // Another version of zstd made that copy, and perhaps this replica's too.
            let end = contents.end_of_blocks().max(stored.size());
            let (mut packed, bytes) = Block::pack(&plain, stored.id(), end, block.is_compressed());
            if fills(block.extent, &bytes) {
                packed = block;
            }
            self.write(bytes, packed.extent.offset, stored)?;
            self.is_rearranged |= packed.extent != block.extent;
            self.contents.iter_mut().for_each(|it| it.blocks[number as usize] = packed);
        } else {
            return Ok(());
        }
        self.bad.remove(&Some(number));
        Ok(())
    }

    fn copies<'a>(&'a self, own: &'a [Vec<u8>; 2], block: Option<u32>) -> Vec<&'a [u8]> {
        // Two views of one damaged copy must not outvote a peer.
        let own = own.iter().take(if own[0] == own[1] { 1 } else { 2 }).map(Vec::as_slice);
        own.chain(self.bad[&block].values().map(|copy| &copy[..])).collect()
    }

    fn write(&mut self, bytes: Vec<u8>, offset: u64, stored: &Stored) -> StoreResult<()> {
        if !std::mem::replace(&mut self.has_written, true) && self.may_be_foreign(stored) {
            stored.folder.keep_file(&*self.file, &self.id.to_string())?;
        }
        self.patches.add(offset, bytes);
        self.write_patches(stored)
    }

    /// An operator may have put the wrong file here, which may be the last copy of something else. It
    /// has displaced the one that is open, or else has no piece that belongs here.
    fn may_be_foreign(&self, stored: &Stored) -> bool {
        let Some(Local { name, held, contents }) = &stored.local else { return false };
        let blocks = self.contents.iter().flat_map(|it| &it.blocks).map(|block| block.extent);
        let mut pieces = contents.iter().copied().chain(blocks);
        held.as_ref().is_some_and(|open| stored.folder.has_replaced(&**open, &name.path))
            || (self.is_sealed && !pieces.any(|extent| fills(extent, &self.read(extent))))
    }

    fn write_patches(&mut self, stored: &Stored) -> StoreResult<()> {
        stored.folder.change(|_| self.patches.write_to(&*self.file, stored.size()))
    }

    fn read(&self, extent: Extent) -> Vec<u8> {
        folder::read(&*self.file, extent).unwrap_or_default()
    }

    pub fn file(&self) -> &dyn File {
        &*self.file
    }

    pub fn is_fetching(&self) -> bool {
        Arc::strong_count(&self.fetching) > 1
    }

    pub fn wanted(&self, stored: &Stored) -> Vec<Piece> {
        self.all_wanted(stored).take(WANTED_MAX).collect()
    }

    pub fn all_wanted(&self, stored: &Stored) -> impl Iterator<Item = Piece> {
        let from = self.asked_from.filter(|_| self.bad.len() > WANTED_MAX);
        let in_turn = self.bad.range(from..).chain(self.bad.range(..from));
        let extent = |block: Option<u32>| match block {
            Some(number) => Some(self.contents.as_ref()?.blocks.get(number as usize)?.extent),
            None => stored.contents_extent(),
        };
        let piece =
            move |block| Piece { file: self.id, block, extent: extent(block).unwrap_or_default() };
        in_turn.map(move |(&block, _)| piece(block))
    }

    pub fn lacks(&self, block: u32) -> bool {
        self.bad.contains_key(&Some(block)) || self.bad.contains_key(&None)
    }

    pub fn bad_pieces(&self) -> usize {
        self.bad.len()
    }

    pub fn calls_for_a_rebuild(&self) -> bool {
        let is_quick = self.id.segments().len() <= QUICK_REBUILD_SEGMENTS;
        FileKind::RUNS.contains(&self.id.kind)
            && self.bad.values().any(|it| is_quick || !it.is_empty())
    }

    pub fn is_stuck(&self) -> bool {
        let mut answers = self.bad.values().map(|it| it.keys().filter(|&&it| it != FORMER).count());
        !FileKind::RUNS.contains(&self.id.kind) && answers.any(|count| count >= PEERS)
    }

    /// After a step that left nothing to check: the file as readers should now see it, if it is sound.
    pub fn finish(&self, stored: &Stored) -> StoreResult<Option<Stored>> {
        let (Some(contents), Some(mut local)) = (&self.contents, stored.local.clone()) else {
            return Ok(None);
        };
        if !self.bad.is_empty() || !self.patches.is_empty() {
            return Ok(None);
        }
        if self.is_rearranged {
            let encoded = contents.encode();
            let extent = extent_of(&encoded, contents.end_of_blocks().max(stored.size()));
            stored.folder.write(&*self.file, &encoded, extent.offset)?;
            local.contents = Some(extent);
        }
        stored.folder.sync(&*self.file)?;
        stored.folder.sync_names()?;
        local.held = Some(stored.folder.node.descriptors.hold(self.file.clone()));
        Ok(Some(Stored { local: Some(local), ..stored.clone() }))
    }
}
