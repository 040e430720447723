//! Reading a backup. It changes nothing, and may go on beside a writer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::path::Path;

use bytes::Bytes;

use crate::error::At;
use crate::manifest::Manifest;
use crate::{
    Catalog, Error, Hash, Id, Identity, Pages, Place, Range, Result, Retentions, Row, Scrub,
    ScrubPosition, document, files, inventory,
};

/// A backup as it was when it was opened.
pub struct Backup {
    place: Place,
    manifest: Manifest,
    catalog: Catalog,
}

impl Backup {
    /// Checks the manifest and the catalog. The rest is checked as it is read.
    pub fn open(folder: &Path) -> Result<Self> {
        Self::open_at(&Place::folder(folder))
    }

    /// As [`Self::open`], in a folder or a bucket.
    pub fn open_at(place: &Place) -> Result<Self> {
        let manifest = Manifest::read(place)?.filter(|it| it.catalog_version.is_some());
        let manifest = manifest.ok_or_else(|| Error::NoBackup(place.path().into()))?;
        let place = place.with(&manifest.inline);
        // In this order, a writer can only make the catalog newer than the manifest demands.
        let catalog = read_catalog(&place, &manifest)?;
        Ok(Self { place, manifest, catalog })
    }

    /// Checks every module, and that no file of history is missing or has changed in size. In a
    /// bucket that takes a request for every thousand objects.
    pub fn check_inventory(&self) -> Result<()> {
        inventory::check(&self.place, &self.manifest)?;
        self.catalog.programs.iter().try_for_each(|it| self.module(it.hash).map(drop))
    }

    pub fn scrub(&self) -> Scrub {
        Scrub::new(&self.place, &self.manifest, ScrubPosition::default())
    }

    /// The rest of the pass that [`crate::Writer::note_scrubbed`] was last told of, or else a new one.
    pub fn resume_scrub(&self) -> Scrub {
        Scrub::new(&self.place, &self.manifest, self.manifest.scrubbed)
    }

    pub fn identity(&self) -> Identity {
        self.manifest.identity
    }

    /// It has every program that any row ran.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn module(&self, hash: Hash) -> Result<Bytes> {
        read_module(&self.place, hash)
    }

    /// The latest cut that is complete for every key, as every earlier one is too. `None` if some
    /// keys have not been copied at all.
    pub fn cut(&self) -> Option<Id> {
        self.manifest.cut()
    }

    /// Of the directory's log, from after every page was fetched. `None` if the cluster never gave one.
    pub fn landmark(&self) -> Option<&crate::Landmark> {
        self.manifest.witnessed.as_ref().map(|it| &it.landmark)
    }

    pub fn retentions(&self) -> &Retentions {
        &self.manifest.retentions
    }

    /// Some may be complete beyond the cut.
    pub fn ranges(&self) -> &[Range] {
        &self.manifest.ranges
    }

    /// The pages of one of [`Self::ranges`], with only the rows above `after`.
    pub fn pages(&self, range: &Range, after: Id) -> Pages {
        Pages::new(&self.place, &self.manifest, range, after)
    }

    /// A range's last transaction at or below `cut`. It reads only a few of the range's files.
    pub fn last_transaction(&self, range: &Range, cut: Id) -> Result<Option<Id>> {
        self.pages(range, cut).last_unwanted()
    }

    /// The rows of all ranges above `after`, in identifier order, so that a transaction's are
    /// together. Those above the cut come too, and may be only part of their transaction.
    pub fn rows(&self, after: Id) -> Rows {
        let feed = |range| Feed { pages: self.pages(range, after), rows: Vec::new().into_iter() };
        let feeds = Vec::from_iter(self.ranges().iter().map(feed));
        Rows { drained: (0..feeds.len()).collect(), feeds, fronts: BinaryHeap::new() }
    }
}

/// The file says whose catalog it is, so that another backup's cannot pass for it.
pub(crate) fn read_catalog(place: &Place, manifest: &Manifest) -> Result<Catalog> {
    let path = place.path().join(files::CATALOG);
    let (identity, catalog): (Identity, Catalog) = document::read(place, &path)?;
    if identity != manifest.identity {
        return Err(Error::damaged(&path, format!("it is of cluster {}", identity.cluster)));
    }
    if Some(catalog.version) < manifest.catalog_version {
        return Err(Error::damaged(&path, "it is older than the manifest"));
    }
    Ok(catalog)
}

pub(crate) fn read_module(place: &Place, hash: Hash) -> Result<Bytes> {
    let path = files::module(place.path(), hash);
    let module = place.read(&path).promised_at(&path)?;
    match Hash::of(&module) == hash {
        true => Ok(module),
        false => Err(Error::damaged(&path, "it does not match its hash")),
    }
}

/// See [`Backup::rows`]. It holds a page of each range in memory, and ends after an error.
pub struct Rows {
    feeds: Vec<Feed>,
    /// The next row of each feed that is not in `drained`.
    fronts: BinaryHeap<Reverse<(Id, usize, Bytes)>>,
    drained: Vec<usize>,
}

struct Feed {
    pages: Pages,
    rows: std::vec::IntoIter<Row>,
}

impl Feed {
    fn next(&mut self) -> Result<Option<Row>> {
        while self.rows.len() == 0 {
            let Some(page) = self.pages.next() else { break };
            self.rows = Vec::from_iter(page?.rows()).into_iter();
        }
        Ok(self.rows.next())
    }
}

impl Iterator for Rows {
    type Item = Result<Row>;

    fn next(&mut self) -> Option<Self::Item> {
        while let Some(feed) = self.drained.pop() {
            match self.feeds[feed].next() {
                Ok(row) => self.fronts.extend(row.map(|row| Reverse((row.id, feed, row.item)))),
                Err(error) => {
                    (self.drained, self.fronts) = Default::default();
                    return Some(Err(error));
                }
            }
        }
        let Reverse((id, feed, item)) = self.fronts.pop()?;
        self.drained.push(feed);
        Some(Ok(Row { id, item }))
    }
}
