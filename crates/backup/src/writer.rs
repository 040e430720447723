//! Writing a backup. Nothing counts until it is committed.

use std::path::Path;
use std::time::Duration;

use crate::error::At;
use crate::folder::Folder;
use crate::manifest::{End, Manifest, Witnessed};
use crate::reader::read_catalog;
use crate::uploader::{Until, Uploader};
use crate::{
    Catalog, Error, Expiry, Hash, Id, Identity, KeyRange, Landmark, Offer, Page, Place, Range,
    Result, Retentions, Scrub, ScrubPosition, document, files, history, inventory,
};

/// A file that has reached this size is never written again.
const FILE_BYTES: u64 = 64 << 20;
/// The directory learns how far a controller has come only a few times a second. So a controller whose
/// disks all go back by a moment can lose a transaction of about this age, and contradict no landmark.
const UNWITNESSED_FOR: Duration = Duration::from_secs(5);
/// For each page of a suspect backup, so that one refusal does not undo hours of reading.
const SCRUB_PATIENCE: Duration = Duration::from_secs(300);

/// After an [`Error::Io`], what was written cannot be trusted to reach the disk. Call
/// [`Self::roll_back`] before anything else.
pub struct Writer {
    place: Place,
    output: Output,
    committed: Manifest,
    draft: Manifest,
    catalog: Option<Catalog>,
    file_bytes: u64,
}

enum Output {
    Folder(Folder),
    Bucket(Box<Uploader>),
}

impl Writer {
    /// Begins a backup in a new or empty folder, or goes on with the one that is there.
    pub fn open(folder: &Path, identity: Identity) -> Result<Self> {
        Self::open_at(&Place::folder(folder), identity)
    }

    /// As [`Self::open`]. In a bucket it takes over from any other writer, which then fails.
    pub fn open_at(place: &Place, identity: Identity) -> Result<Self> {
        let output = match &place.bucket {
            Some(bucket) => Output::Bucket(Box::new(Uploader::new(place, bucket.clone()))),
            None => Output::Folder(Folder::lock(place, identity)?),
        };
        let mut writer = Self {
            place: place.clone(),
            output,
            committed: Manifest::empty(identity),
            draft: Manifest::empty(identity),
            catalog: None,
            file_bytes: FILE_BYTES,
        };
        writer.roll_back()?;
        Ok(writer)
    }

    /// For tests of what happens where files meet.
    #[doc(hidden)]
    pub fn with_files_of(self, file_bytes: u64) -> Self {
        Self { file_bytes, ..self }
    }

    /// Forgets all that was not committed, and checks that the rest is there to build on.
    pub fn roll_back(&mut self) -> Result<()> {
        let (place, offered) = (&self.place, self.draft.identity);
        let mut manifest = match &mut self.output {
            Output::Folder(folder) => {
                folder.roll_back()?;
                let manifest =
                    Manifest::read(place)?.ok_or(Error::NoBackup(place.path().into()))?;
                check_identity(place.path(), manifest.identity, offered)?;
                manifest
            }
            Output::Bucket(uploader) => uploader.claim(offered)?,
        };
        self.place = place.with(&std::mem::take(&mut manifest.inline));
        let place = &self.place;
        let is_suspect = std::mem::take(&mut manifest.is_suspect);
        match place.is_folder() || is_suspect {
            true => inventory::check(place, &manifest)?,
            false => check_last_objects(place, &manifest.ranges)?,
        }
        if is_suspect {
            Scrub::new(place, &manifest, ScrubPosition::default()).finish(SCRUB_PATIENCE)?;
        }
        let catalog = manifest.catalog_version.map(|_| read_catalog(place, &manifest));
        self.catalog = catalog.transpose()?;
        (self.committed, self.draft) = (manifest.clone(), manifest);
        Ok(())
    }

    /// For when a check has found damage. The next writer then reads all of history before it goes on.
    pub fn mark_as_suspect(&mut self) -> Result<()> {
        self.settle(Until::AllHaveEnded)?;
        let manifest = Manifest { is_suspect: true, ..self.committed.clone() };
        match &mut self.output {
            Output::Bucket(uploader) => {
                uploader.forget_uncommitted();
                uploader.commit(&manifest)
            }
            Output::Folder(folder) => folder.commit(&manifest, None),
        }
    }

    /// The next commit saves it, for [`crate::Backup::resume_scrub`].
    pub fn note_scrubbed(&mut self, position: ScrubPosition) {
        self.draft.scrubbed = position;
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    pub fn identity(&self) -> Identity {
        self.draft.identity
    }

    /// Fails unless this is a backup of that cluster.
    pub fn check_is_of(&self, offered: Identity) -> Result<()> {
        check_identity(self.place.path(), self.draft.identity, offered)
    }

    /// The latest cut that is complete for every key, as committed.
    pub fn cut(&self) -> Option<Id> {
        self.committed.cut()
    }

    /// As committed.
    pub fn ranges(&self) -> &[Range] {
        &self.committed.ranges
    }

    /// Whether a commit has ended that makes this a backup which can be opened.
    pub fn can_be_read(&self) -> bool {
        self.committed.catalog_version.is_some()
    }

    pub fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref()
    }

    pub fn lists_module(&self, hash: Hash) -> bool {
        self.catalog.iter().flat_map(|it| &it.programs).any(|it| it.hash == hash)
    }

    /// Those of `hashes` that are missing or damaged.
    pub fn lacking_modules(&self, hashes: &[Hash]) -> Vec<Hash> {
        let paths = hashes.iter().map(|&hash| files::module(self.place.path(), hash));
        let found = self.place.read_all(paths).map(|module| module.ok().map(|it| Hash::of(&it)));
        hashes.iter().zip(found).filter(|&(&hash, it)| it != Some(hash)).map(|it| *it.0).collect()
    }

    pub fn add_module(&mut self, module: &[u8]) -> Result<()> {
        let path = files::module(self.place.path(), Hash::of(module));
        self.replace(&path, module)
    }

    fn replace(&mut self, path: &Path, contents: &[u8]) -> Result<()> {
        match &mut self.output {
            Output::Folder(folder) => folder.replace(path, contents)?,
            Output::Bucket(uploader) => uploader.replace(path, contents),
        }
        Ok(())
    }

    /// Its modules come first. It must be no older than any row that is then committed.
    pub fn set_catalog(&mut self, catalog: Catalog) -> Result<()> {
        if let Some(what) = self.catalog.as_ref().and_then(|kept| catalog.first_lost_of(kept)) {
            return Err(self.went_back(what));
        }
        for program in &catalog.programs {
            let path = files::module(self.place.path(), program.hash);
            // To look in a bucket is to fetch the module.
            let is_known = matches!(&self.output, Output::Bucket(uploader)
                if uploader.is_open(&path) || self.lists_module(program.hash));
            if !is_known && !self.place.has(&path).at(&path)? {
                return Err(Error::ModuleMissing(program.hash));
            }
        }
        let contents = document::encode(catalog.least_version(), &(self.draft.identity, &catalog));
        self.replace(&self.place.path().join(files::CATALOG), &contents)?;
        self.draft.catalog_version = Some(catalog.version);
        self.catalog = Some(catalog);
        Ok(())
    }

    /// The landmark to show in the next request for an [`Offer`].
    pub fn landmark(&self) -> Option<&Landmark> {
        self.draft.witnessed.as_ref().map(|it| &it.landmark)
    }

    /// Fails unless the offer is of this backup's cluster, and that still has [`Self::landmark`]. Commit
    /// a page only once an offer that was asked for after it has passed this check. An offer that
    /// [cannot tell](Offer::cannot_tell) vouches for no page, so roll back any that is not committed.
    pub fn accept(&mut self, offer: &Offer) -> Result<()> {
        self.check_is_of(offer.identity)?;
        // An upgrade is never undone, so a cluster that has given one landmark always gives one.
        if offer.went_back || (self.landmark().is_some() && offer.landmark.is_none()) {
            return Err(self.went_back("the latest history".into()));
        }
        // Until its upgrade is finished a cluster can go back to a release that reads no chain of commits.
        if let Output::Bucket(uploader) = &mut self.output {
            uploader.may_chain = offer.landmark.is_some();
        }
        let known = self.draft.witnessed.as_ref().filter(|_| !offer.cannot_tell).map(|it| it.after);
        let after = known.unwrap_or_else(|| self.draft.reach(KeyRange::ALL).1);
        self.draft.witnessed = offer.landmark.clone().map(|landmark| Witnessed { landmark, after });
        Ok(())
    }

    fn went_back(&self, what: String) -> Error {
        Error::WentBack { path: self.place.path().into(), what }
    }

    /// Where the next page of `keys` should begin. That is where they are complete, unless no landmark
    /// covers their last transaction yet. The page then repeats it, to show that the cluster still has it.
    pub fn resume_after(&self, keys: KeyRange) -> Id {
        let reach = self.reach(keys);
        let last = self.last_transaction(keys, reach);
        last.filter(|&last| !self.is_witnessed(last, reach)).map_or(reach, Id::previous)
    }

    /// Whether the landmark covers `last`, which is the last transaction of keys that are complete through `reach`.
    fn is_witnessed(&self, last: Id, reach: Id) -> bool {
        Duration::from_nanos(reach.time().saturating_sub(last.time())) >= UNWITNESSED_FOR
            && self.draft.witnessed.as_ref().is_some_and(|it| it.after < reach)
    }

    /// Unless the landmark covers the last transaction that is kept here for the page's keys, or the page
    /// repeats it: the range that has that transaction, which may since have been split, and the span of
    /// the page that [`Self::check_past`] needs.
    pub fn past_to_check(&self, page: &Page) -> Option<(KeyRange, (Id, Id))> {
        let ranges = self.draft.ranges.iter().filter(|it| it.keys.overlaps(page.keys));
        let (last, holder, through) =
            ranges.filter_map(|it| Some((it.end?.last, it.keys, it.complete_through))).max()?;
        let is_repeated = holder == page.keys && page.after < last;
        (!is_repeated && !self.is_witnessed(last, self.reach(page.keys)))
            .then_some((holder, (last.previous(), through)))
    }

    /// Of the range that has exactly `keys`, if it is complete through `reach`.
    fn last_transaction(&self, keys: KeyRange, reach: Id) -> Option<Id> {
        let range = self.draft.ranges.iter().find(|it| it.keys == keys)?;
        Some(range.end.filter(|_| range.complete_through == reach)?.last)
    }

    /// How far all of `keys` are complete, committed or not.
    pub fn reach(&self, keys: KeyRange) -> Id {
        self.draft.reach(keys).0
    }

    /// Fails unless the page has the last transaction that is kept here for its keys, and no other
    /// between that and where those are complete.
    pub fn check_past(&self, page: &Page) -> Result<()> {
        let range = self.draft.ranges.iter().find(|it| it.keys == page.keys);
        let Some(&Range { keys, complete_through: reach, end, .. }) = range else { return Ok(()) };
        let kept = end.map(|end| (end.last, end.fingerprint));
        let expected = kept.filter(|&(last, _)| page.after < last && last <= page.through);
        if page.split_at(reach).0.last_transaction() != expected {
            return Err(self.went_back(format!("the history of keys {keys} up to {reach}")));
        }
        Ok(())
    }

    /// Takes a page that begins where its keys are complete, or anywhere from just before their last
    /// transaction to there. Returns where the next should begin.
    pub fn append(&mut self, page: &Page, expiry: Expiry) -> Result<Id> {
        let (keys, after) = (page.keys, page.after);
        let (reach, furthest) = self.draft.reach(keys);
        let place = self.draft.ranges.iter().position(|it| it.keys == keys);
        let has_ended = place.is_some_and(|it| self.draft.ranges[it].complete_through != reach);
        let earliest = self.last_transaction(keys, reach).map_or(reach, Id::previous);
        let continues = (earliest..=reach).contains(&after);
        if reach != furthest || has_ended || !continues || !page.is_sound() {
            return Err(Error::Misplaced { keys, after });
        }
        let place = place.unwrap_or_else(|| {
            let (after, complete_through, expiries) = (reach, reach, Vec::new());
            let range = Range { keys, after, complete_through, bytes: 0, expiries, end: None };
            self.draft.ranges.push(range);
            self.draft.ranges.len() - 1
        });
        self.check_past(page)?;
        // A transaction that fills a page by itself would else be all that any page holds.
        let is_stuck = self.draft.ranges[place].end.is_some_and(|end| end.last == page.through);
        let (_, new) = page.split_at(reach);
        if let Some((last, fingerprint)) = new.last_transaction() {
            self.write_frame(place, new, last, fingerprint)?;
        }
        let range = &mut self.draft.ranges[place];
        range.complete_through = reach.max(page.through);
        range.note_expiry(expiry);
        Ok(if is_stuck { page.through } else { self.resume_after(keys) })
    }

    /// Those that came with a page.
    pub fn note_retentions(&mut self, retentions: Retentions) {
        for (retention, before) in retentions {
            let known = self.draft.retentions.entry(retention).or_default();
            *known = before.max(*known);
        }
    }

    fn write_frame(&mut self, place: usize, page: Page, last: Id, fingerprint: Hash) -> Result<()> {
        let range = &mut self.draft.ranges[place];
        let (folder, keys) = (self.place.path(), range.keys);
        let is_closed = |end: End| match &self.output {
            Output::Folder(_) => false,
            Output::Bucket(uploader) => !uploader.is_open(&files::history(folder, keys, end.file)),
        };
        let (number, offset) = match range.end {
            None => (0, 0),
            Some(end) if end.length >= self.file_bytes || is_closed(end) => (end.file + 1, 0),
            Some(end) => (end.file, end.length),
        };
        let path = files::history(folder, keys, number);
        let after = range.end.map_or(range.after, |end| end.last);
        let frame = Page { after, through: last, ..page };
        let head = history::head(self.draft.identity.cluster, &frame);
        match &mut self.output {
            Output::Bucket(uploader) => uploader.append(&path, [&head, &frame.rows]),
            Output::Folder(folder) => folder.append(path, offset, [&head, &frame.rows])?,
        }
        let bytes = (head.len() + frame.rows.len()) as u64;
        range.bytes += bytes;
        range.end = Some(End { file: number, length: offset + bytes, last, fingerprint });
        Ok(())
    }

    /// Makes all that was given so far durable, and visible to readers.
    pub fn commit(&mut self) -> Result<()> {
        self.settle(Until::AllHaveEnded)?;
        if self.draft != self.committed {
            match &mut self.output {
                Output::Bucket(uploader) => uploader.commit(&self.draft)?,
                Output::Folder(folder) => folder.commit(&self.draft, self.catalog.as_ref())?,
            }
            self.committed = self.draft.clone();
        }
        Ok(())
    }

    /// Makes what a bucket needs for [`Self::keep_up`], whose first call would otherwise wait for that.
    pub fn prepare_to_keep_up(&mut self) -> Result<()> {
        if let Output::Bucket(uploader) = &mut self.output
            && !uploader.has_slots()
        {
            uploader.make_slots(&self.draft)?;
            self.committed = self.draft.clone();
        }
        Ok(())
    }

    /// As [`Self::commit`], for a follower that calls it several times a second. It waits only for a
    /// bucket whose link is full, so only [`Self::cut`] shows what is durable.
    pub fn keep_up(&mut self) -> Result<()> {
        let spacing = match &self.output {
            Output::Bucket(uploader) => uploader.spacing(),
            Output::Folder(_) => Some(Duration::ZERO),
        };
        match spacing {
            Some(spacing) => self.overlap(spacing),
            None => self.commit(),
        }
    }

    /// Begins a commit beside those on their way, unless the last began within `spacing`.
    #[doc(hidden)]
    pub fn overlap(&mut self, spacing: Duration) -> Result<()> {
        self.settle(Until::RoomForAnother)?;
        self.prepare_to_keep_up()?;
        let uploader = match &mut self.output {
            Output::Bucket(uploader) => uploader,
            Output::Folder(folder) => {
                return folder.overlap([&self.draft, &self.committed], self.catalog.as_ref());
            }
        };
        let is_due = match uploader.last_begun() {
            Some((manifest, began)) => self.draft != *manifest && began.elapsed() >= spacing,
            None => self.draft != self.committed,
        };
        if is_due {
            uploader.begin(&self.draft, &self.committed);
        }
        Ok(())
    }

    /// Takes in the commits of [`Self::keep_up`] that have ended meanwhile, and says whether there were any.
    pub fn collect_commits(&mut self) -> Result<bool> {
        self.collect(Until::Now)
    }

    fn collect(&mut self, until: Until) -> Result<bool> {
        match &mut self.output {
            Output::Bucket(uploader) => uploader.settle(&mut self.committed, until),
            Output::Folder(folder) => {
                let ended = folder.collect(matches!(until, Until::AllHaveEnded))?;
                Ok(ended.map(|it| self.committed = it).is_some())
            }
        }
    }

    /// Before any commit. It takes in those that have ended.
    fn settle(&mut self, until: Until) -> Result<()> {
        if let Some(cut) = self.draft.cut() {
            self.draft.ranges.iter_mut().for_each(|it| it.forget_expiries_superseded_at(cut));
        }
        self.collect(until).map(drop)
    }
}

pub(crate) fn check_identity(folder: &Path, kept: Identity, offered: Identity) -> Result<()> {
    let (path, is_same) = (folder.into(), kept == offered);
    let (kept, offered) = (kept.cluster, offered.cluster);
    is_same.then_some(()).ok_or(Error::OtherCluster { path, kept, offered })
}

/// A range has too many objects to ask after each. Nothing is saved meanwhile, so they go together.
fn check_last_objects(place: &Place, ranges: &[Range]) -> Result<()> {
    let last_of = |range: &Range| {
        range.end.map(|end| (files::history(place.path(), range.keys, end.file), end.length))
    };
    let lasts = ranges.iter().filter_map(last_of);
    for ((path, length), found) in lasts.clone().zip(place.read_all(lasts.map(|it| it.0))) {
        if found.promised_at(&path)?.len() as u64 != length {
            return Err(Error::damaged(&path, "it has changed in size"));
        }
    }
    Ok(())
}
