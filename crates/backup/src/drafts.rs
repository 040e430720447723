//! The drafts that a power cut or a kill has left in a folder.
//!
//! A follower reports a commit once its history and its drafts are durable, and does not wait until
//! their new names are. So a draft counts, if all that it names beyond the manifest passes its checksums.
//! A commit that is still running holds a lock on its drafts, and one that fails empties them.

use std::fs::{self, File, TryLockError};
use std::io::Read;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::error::At;
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::reader::read_module;
use crate::{Catalog, Error, Identity, Pages, Place, Result, document, files};

#[derive(Default)]
pub(crate) struct Drafts {
    /// The latest that is whole, if that is later than the folder's manifest.
    pub manifest: Option<(PathBuf, Manifest)>,
    /// The same for the catalog.
    pub catalog: Option<(PathBuf, Catalog)>,
    /// Whether they count or not.
    pub all: Vec<PathBuf>,
}

impl Drafts {
    pub fn beside(place: &Place, base: &Manifest) -> Result<Self> {
        let (folder, mut drafts) = (place.path(), Self::default());
        let (mut manifests, mut catalogs) = (Vec::new(), Vec::new());
        for entry in fs::read_dir(folder).at(folder)? {
            let path = entry.at(folder)?.path();
            let Some((of, bytes)) = read_if_abandoned(&path)? else { continue };
            if of == files::MANIFEST {
                let found = if_sound(Manifest::decode(&path, bytes))?;
                manifests.extend(found.filter(|it| extends(it, base)).map(|it| (path.clone(), it)));
            } else {
                let found = if_sound(document::decode::<(Identity, Catalog)>(&path, &bytes))?;
                let found = found.filter(|(identity, _)| *identity == base.identity);
                catalogs.extend(found.map(|(_, catalog)| (path.clone(), catalog)));
            }
            drafts.all.push(path);
        }
        if manifests.is_empty() && catalogs.is_empty() {
            return Ok(drafts);
        }
        let stored = document::read::<(Identity, Catalog)>(place, &folder.join(files::CATALOG));
        let mut version = if_sound(stored)?.map(|(_, stored)| stored.version);
        catalogs.sort_by_key(|(_, catalog)| catalog.version);
        for (path, catalog) in catalogs.into_iter().rev() {
            if Some(catalog.version) >= version && has_modules(place, &catalog)? {
                version = Some(catalog.version);
                drafts.catalog = Some((path, catalog));
                break;
            }
        }
        manifests.sort_by_key(|(_, manifest)| progress(manifest));
        for (path, manifest) in manifests.into_iter().rev() {
            if manifest.catalog_version <= version && has_history(place, &manifest, base)? {
                drafts.manifest = Some((path, manifest));
                break;
            }
        }
        Ok(drafts)
    }
}

/// Which file `path` is a draft of, and its contents, unless it is none or its commit is running.
fn read_if_abandoned(path: &Path) -> Result<Option<(&'static str, Bytes)>> {
    let Some(of) = files::drafted_in(path).filter(|_| path.is_file()) else { return Ok(None) };
    let Some(mut file) = if_found(File::open(path)).at(path)? else { return Ok(None) };
    if let Err(TryLockError::WouldBlock) = file.try_lock_shared() {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).at(path)?;
    Ok(Some((of, bytes.into())))
}

fn if_sound<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}

/// It rises with each commit that adds history or changes the catalog.
fn progress(manifest: &Manifest) -> (u128, Option<u64>) {
    let times = manifest.ranges.iter().map(|range| u128::from(range.complete_through.time()));
    (times.sum(), manifest.catalog_revision.map(|it| it.version).or(manifest.catalog_version))
}

fn extends(draft: &Manifest, base: &Manifest) -> bool {
    let keeps_ranges = base.ranges.iter().all(|old| {
        let new = draft.range(old.keys);
        new.is_some_and(|new| {
            new.complete_through >= old.complete_through && new.bytes >= old.bytes
        })
    });
    draft.identity == base.identity
        && draft.catalog_version >= base.catalog_version
        && keeps_ranges
        && progress(draft) > progress(base)
}

fn has_modules(place: &Place, catalog: &Catalog) -> Result<bool> {
    let read = catalog.programs.iter().try_for_each(|it| read_module(place, it.hash).map(drop));
    Ok(if_sound(read)?.is_some())
}

fn has_history(place: &Place, draft: &Manifest, base: &Manifest) -> Result<bool> {
    let read = draft.grown_since(base).try_for_each(|(range, old_end)| {
        let after = old_end.map_or(range.after, |end| end.last);
        Pages::new(place, draft, range, after).try_for_each(|page| page.map(drop))
    });
    Ok(if_sound(read)?.is_some())
}
