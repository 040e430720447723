//! How one object's entries are linked through the history file.
//!
//! Entry n points to entry n - 1, and to every entry whose number is n - 1 with some of its low
//! bits cleared: entry 12 points to 11 (1011), 10 (1010) and 8 (1000). That is all a binary search
//! from the head needs. And a new entry's links follow from those of the entry before it, so
//! appending reads nothing and updates no index.

use hopwire_model::{Change, Entry, HistoryId, ObjectId, Seq, StoreResult, Version, encoding};
use smallvec::SmallVec;

use crate::history::{History, Kind};

/// How many bytes back each linked entry is, nearest first.
pub(crate) type Links = SmallVec<[u64; 16]>;

/// An entry's frame, still encoded.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    pub offset: u64,
    pub body: &'a [u8],
}

impl<'a> Stored<'a> {
    /// The id of its object. Empty if the frame is not an entry's.
    pub fn object(self) -> &'a [u8] {
        encoding::decode::<(Kind, &[u8])>(self.body).map_or(&[], |(_, object)| object)
    }

    pub fn decode(self, history: &History, object: &ObjectId) -> StoreResult<Linked> {
        let (owner, links, entry): (&str, Links, Entry) =
            history.decode(Kind::Entry, self.offset, self.body)?;
        let expected_links = entry.seq.0.checked_sub(1).map(|before| before.count_ones() as usize);
        if owner != object.as_str() || Some(links.len()) != expected_links {
            return Err(history.bad_frame(self.offset));
        }
        Ok(Linked { offset: self.offset, links, entry })
    }

    /// Decodes no more of the entry than it must.
    pub fn version(self, history: &History) -> StoreResult<Version> {
        type UpToVersion<'a> = (&'a [u8], Links, Seq, HistoryId, &'a [u8], Change, Version);
        let (.., version): UpToVersion = history.decode(Kind::Entry, self.offset, self.body)?;
        Ok(version)
    }

    /// The links of the entry numbered `next`, which follows this one and will be at `offset`.
    fn links_of_next(self, history: &History, next: Seq, offset: u64) -> StoreResult<Links> {
        let (_, links, seq): (&[u8], Links, Seq) =
            history.decode(Kind::Entry, self.offset, self.body)?;
        assert_eq!(next.0, seq.0 + 1, "histories have no gaps");
        let distance = offset - self.offset;
        let inherited = links.iter().skip(seq.0.trailing_zeros() as usize);
        Ok([&0].into_iter().chain(inherited).map(|link| link + distance).collect())
    }
}

/// Adds `entry` after `head`, which is the last entry of `object`.
pub(crate) fn append<'a>(
    history: &'a mut History,
    object: &ObjectId,
    head: Option<Stored>,
    entry: &Entry,
) -> StoreResult<Stored<'a>> {
    let offset = history.end();
    assert_eq!(head.is_none(), entry.seq == Seq(1), "{object} has just one first entry");
    let links = head.map(|head| head.links_of_next(history, entry.seq, offset)).transpose()?;
    let value = (object, links.unwrap_or_default(), entry);
    Ok(Stored { offset, body: history.append(Kind::Entry, entry.history_id, &value) })
}

pub(crate) struct Linked {
    offset: u64,
    links: Links,
    pub entry: Entry,
}

impl Linked {
    /// The number of the entry that link `index` leads to.
    fn target(&self, index: usize) -> Seq {
        Seq((0..index).fold(self.entry.seq.0 - 1, |seq, _| seq & (seq - 1)))
    }

    /// The longest link that leads to an entry above `floor`.
    fn longest_link_above(&self, floor: Seq) -> Option<usize> {
        (0..self.links.len()).take_while(|&index| self.target(index) > floor).last()
    }
}

/// Searches the history of one object.
pub(crate) struct Chain<'a> {
    pub history: &'a History,
    pub object: &'a ObjectId,
}

impl Chain<'_> {
    pub fn entry_at(&self, head: Linked, cut: HistoryId) -> StoreResult<Option<Entry>> {
        if head.entry.history_id <= cut {
            return Ok(Some(head.entry));
        }
        let (mut below, mut above) = (None::<Entry>, head);
        // Most cuts are recent, so the entry before the head is tried before the search begins.
        let mut link = (!above.links.is_empty()).then_some(0);
        while let Some(index) = link {
            let probed = self.follow(&above, index)?;
            if probed.entry.history_id <= cut {
                below = Some(probed.entry);
            } else {
                above = probed;
            }
            link = above.longest_link_above(below.as_ref().map_or(Seq(0), |entry| entry.seq));
        }
        Ok(below)
    }

    pub fn entries(&self, head: Linked, after: Seq, limit: usize) -> StoreResult<Vec<Entry>> {
        let last = after.0.saturating_add(limit as u64).min(head.entry.seq.0);
        if last <= after.0 {
            return Ok(Vec::new());
        }
        let mut current = head;
        while let Some(index) = current.longest_link_above(Seq(last - 1)) {
            current = self.follow(&current, index)?;
        }
        let mut entries = Vec::new();
        while current.entry.seq.0 > after.0 + 1 {
            let previous = self.follow(&current, 0)?;
            entries.push(std::mem::replace(&mut current, previous).entry);
        }
        entries.push(current.entry);
        entries.reverse();
        Ok(entries)
    }

    fn follow(&self, from: &Linked, index: usize) -> StoreResult<Linked> {
        let bad_link = || self.history.bad_frame(from.offset);
        let offset = from.offset.checked_sub(from.links[index]).ok_or_else(bad_link)?;
        let body = self.history.read(offset)?;
        let found = Stored { offset, body: &body }.decode(self.history, self.object)?;
        if found.entry.seq == from.target(index) { Ok(found) } else { Err(bad_link()) }
    }
}
