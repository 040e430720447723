//! A whole store in the archive, from which a tool can make another without reading its history.
//!
//! Only the files that a vote reads are fetched. All the rest are read in place, as dropped files
//! are. These calls block, and are for a store with no log and no peers.

use std::collections::BTreeMap;

use hopwire_model::{
    Archived, Checkpoint, Checkpoints, FileId, FileKind, StoreError, StoreResult, Upkeep,
};
use serde::{Deserialize, Serialize};

use super::FileStore;
use crate::Storage;
use crate::files::catalog::Progress;
use crate::files::copies::{fetch, upload, verify};
use crate::files::manifest::{Manifest, OnDisk, STAGED};
use crate::files::remote;
use crate::files::stored::{Reach, Stored};
use crate::format::contents::Description;
use crate::maintenance::Source;

const FILES_AT_ONCE: usize = 256;

/// Where the archive has each of a store's files. The default is an empty store's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Image {
    progress: Progress,
    files: Vec<ImageFile>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ImageFile {
    description: Description,
    copy: Archived,
    /// A store must have it on its own disk.
    is_needed: bool,
}

impl FileStore {
    /// Uploads each file that the `earlier` image lacks, under its `name`, and reads it back.
    pub fn into_image(
        mut self,
        storage: &Storage,
        earlier: &Image,
        name: impl Fn(FileId) -> String,
    ) -> StoreResult<Image> {
        self.seal_all(storage)?;
        let known = BTreeMap::from_iter(earlier.files.iter().map(|it| (it.copy.file, &it.copy)));
        let (catalog, mut files) = (&self.catalog, Vec::new());
        let recent_from = catalog.first_recent_segment();
        let is_listed = |id: FileId| id.kind == FileKind::Segment && id.first < recent_from;
        for file in catalog.all().filter(|file| !is_listed(file.id())) {
            let description = Description { archived: None, ..file.description.clone() };
            let id = description.id;
            let copy = match known.get(&id).filter(|copy| copy.digest == description.digest) {
                Some(&copy) => copy.clone(),
                None => {
                    let copy = upload(file, &name(id))?;
                    fetch(file, &copy, |_, _| Ok(())).map(|()| copy)?
                }
            };
            let is_needed = catalog.is_hot(id) || id.end > catalog.progress.indexed;
            files.push(ImageFile { description, copy, is_needed });
        }
        Ok(Image { progress: catalog.progress.clone(), files })
    }

    /// Afterwards every row is in a sealed file, and the receipts that have expired are gone.
    fn seal_all(&mut self, storage: &Storage) -> StoreResult<()> {
        self.obey(&Upkeep::Seal { segment: self.open_segment(), previous: None })?;
        storage.run_jobs();
        self.take_news()?;
        if self.is_worth_closing() {
            self.obey(&Upkeep::CloseIndex { segments: self.open_segment() })?;
        }
        self.begin_checkpoint(Checkpoint::default())?;
        storage.run_jobs();
        self.shared.finish_tasks();
        self.take_news()
    }

    /// For a store that is empty.
    pub fn load_image(&mut self, image: &Image) -> StoreResult<()> {
        let (checkpoint, progress) = (Some(Checkpoint::default()), image.progress.clone());
        let mut manifest = Manifest { checkpoint, progress, ..Manifest::default() };
        let mut sources = Vec::new();
        for ImageFile { mut description, copy, is_needed } in image.files.iter().cloned() {
            let (contents, size) = (Some(copy.contents), copy.contents.end());
            sources.push(if is_needed {
                self.stage(&description, &copy)?
            } else {
                Source::Archive
            });
            // A store never looks for a run in the archive.
            description.archived = Some(copy).filter(|it| !FileKind::RUNS.contains(&it.file.kind));
            let on_disk = is_needed.then_some(OnDisk { serial: 0, contents, size });
            manifest.files.push((description, on_disk));
        }
        manifest.check_consistency()?;
        self.adopt(manifest, sources)?;
        let repair = self.shared.health().repairs.pop();
        repair
            .map_or_else(|| self.check_archived(), |repair| Err(StoreError::Damaged(repair.damage)))
    }

    /// Reads the table of contents, which comes last, of each file that stays in the archive.
    fn check_archived(&self) -> StoreResult<()> {
        let catalog = &self.catalog;
        let indexes = catalog.of(FileKind::Index).iter().cloned().map(Ok);
        let segments = catalog.spans().flat_map(|(numbers, _)| numbers);
        let mut files = indexes
            .chain(segments.map(|number| catalog.segment(number, Reach::Archive)))
            .peekable();
        while files.peek().is_some() {
            let some: Vec<_> = files.by_ref().take(FILES_AT_ONCE).collect::<StoreResult<_>>()?;
            let archived = some.iter().filter(|file| file.local.is_none());
            let tables = Vec::from_iter(
                archived.map(|it| (&**it, it.contents_extent().unwrap_or_default())),
            );
            for ((file, _), table) in tables.iter().zip(remote::get_all(&tables)) {
                file.decode_contents(&table?)?;
            }
        }
        Ok(())
    }

    /// Reads segments and indexes that stay in the archive from end to end, until it has read `bytes`. It goes
    /// round from the one that `start` falls on. Returns the name of the first that reads back wrongly.
    pub fn scrub_archived(&self, start: usize, bytes: u64) -> StoreResult<Option<String>> {
        let (catalog, mut read) = (&self.catalog, 0);
        let indexes = catalog.of(FileKind::Index);
        let segments = Vec::from_iter(catalog.spans().flat_map(|(numbers, _)| numbers));
        let count = indexes.len() + segments.len();
        for place in (0..count).map(|step| (start % count + step) % count) {
            let file = match place.checked_sub(indexes.len()) {
                Some(place) => catalog.segment(segments[place], Reach::Archive)?,
                None => indexes[place].clone(),
            };
            if let Some(copy) = file.description.archived.as_ref().filter(|_| file.local.is_none())
            {
                if !verify(&file, copy)? {
                    return Ok(Some(copy.name.to_string()));
                }
                read += copy.contents.end();
            }
            if read >= bytes {
                break;
            }
        }
        Ok(None)
    }

    fn stage(&self, description: &Description, copy: &Archived) -> StoreResult<Source> {
        let folder = &self.shared.folder;
        let path = folder.path.join(format!("{STAGED}{}", description.id));
        let (file, wanted) = (folder.create(&path)?, Stored::archived(description.clone(), folder));
        fetch(&wanted, copy, |bytes, offset| folder.write(&*file, bytes, offset))?;
        folder.sync(&*file).map(|()| Source::Staged { path, has_hole: false })
    }
}
