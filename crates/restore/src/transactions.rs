//! Merges the rows of all ranges into transactions, in identifier order. Each range is read and
//! decoded by a thread of its own, a few pages ahead.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::{thread, vec};

use hopwire_backup::{Id, Row};
use hopwire_model::{Entry, Item, ObjectId, Record, encoding};

use crate::terms::id_of;
use crate::{Error, Result};

/// A backup's name for today's encoding of an [`Item`].
pub const ENCODING: u32 = 17;
const PAGES_AHEAD: usize = 2;

/// All that the sources have of one transaction.
pub struct Transaction {
    pub id: Id,
    pub parts: Vec<Item>,
}

/// `source` is for errors.
pub fn decode(
    rows: impl IntoIterator<Item = Row>,
    encoding: u32,
    source: &Path,
) -> Result<Vec<Item>> {
    let decode = |Row { id, item }| {
        let item = match encoding {
            ENCODING => encoding::decode(&item).ok(),
            _ => hopwire_rules12::item::decode(&item),
        };
        item.ok_or_else(|| Error::Malformed { path: source.into(), id })
    };
    rows.into_iter().map(decode).collect()
}

impl Transaction {
    pub fn record(&self) -> Option<&Record> {
        self.parts.iter().find_map(|part| match part {
            Item::Record(_, record) => Some(record),
            Item::Entry(..) => None,
        })
    }

    pub fn entries(&self) -> impl Iterator<Item = (&ObjectId, &Entry)> {
        self.parts.iter().filter_map(|part| match part {
            Item::Entry(object, entry) => Some((object, entry)),
            Item::Record(..) => None,
        })
    }

    /// It has its record, and as many entries as that names.
    pub fn is_whole(&self) -> bool {
        self.record().is_some_and(|record| record.appended.len() + 1 == self.parts.len())
    }

    /// The objects that its record names, and that lack their entry.
    pub fn missing(&self) -> impl Iterator<Item = &ObjectId> {
        let named = self.record().into_iter().flat_map(|record| &record.appended);
        named.filter(|object| self.entries().all(|(found, _)| found != *object))
    }
}

/// One range's rows.
pub struct Feed {
    /// `None` follows the last page, so that a thread's death cannot pass for the end.
    pages: Receiver<Result<Option<Vec<Item>>>>,
    page: vec::IntoIter<Item>,
}

impl Feed {
    /// Its thread ends when this is dropped.
    pub fn start(pages: impl Iterator<Item = Result<Vec<Item>>> + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::sync_channel(PAGES_AHEAD);
        thread::spawn(move || {
            pages
                .map(|page| page.map(Some))
                .chain([Ok(None)])
                .try_for_each(|it| sender.send(it).ok())
        });
        Self { pages: receiver, page: Vec::new().into_iter() }
    }

    /// The identifier of its next row. Not to be asked again after `None`.
    fn next_id(&mut self) -> Result<Option<Id>> {
        while self.page.len() == 0 {
            let Some(page) = self.pages.recv().expect("a reader says when it ends")? else {
                return Ok(None);
            };
            self.page = page.into_iter();
        }
        Ok(Some(id_of(self.page.as_slice()[0].history_id())))
    }
}

/// Not to be used after an error.
pub struct Transactions {
    feeds: Vec<Feed>,
    /// Each feed that has more, by its next identifier. The lowest stands for one that is not known.
    fronts: BinaryHeap<Reverse<(Option<Id>, usize)>>,
}

impl Transactions {
    pub fn merging(feeds: Vec<Feed>) -> Self {
        Self { fronts: (0..feeds.len()).map(|feed| Reverse((None, feed))).collect(), feeds }
    }

    fn gather(&mut self) -> Result<Option<Transaction>> {
        let (mut id, mut parts) = (None, Vec::with_capacity(8));
        while let Some(&Reverse((front, number))) = self.fronts.peek()
            && (id.is_none() || front == id)
        {
            self.fronts.pop();
            id = front;
            let feed = &mut self.feeds[number];
            let mut next = feed.next_id()?;
            while front.is_some() && next == front {
                parts.extend(feed.page.next());
                next = feed.next_id()?;
            }
            self.fronts.extend(next.map(|next| Reverse((Some(next), number))));
        }
        Ok(id.map(|id| Transaction { id, parts }))
    }
}

impl Iterator for Transactions {
    type Item = Result<Transaction>;

    fn next(&mut self) -> Option<Self::Item> {
        self.gather().transpose()
    }
}
