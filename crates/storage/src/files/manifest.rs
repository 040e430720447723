//! The file that says what the last checkpoint consists of. Replacing it is a store's one commit
//! point. It is kept twice, since no peer has the same one, and nothing can be read without it.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::encoding::{FORMAT, decode};
use hopwire_model::{
    Checkpoint, Damage, Extent, FileKind, Part, StoreError, StoreResult, decode_stored,
};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::catalog::{Catalog, Progress, SEGMENTS_HELD};
use super::folder::{self, Folder};
use super::stored::{Local, Resident, Stored};
use crate::format::contents::{Contents, Description};
use crate::format::filter::Filter;
use crate::format::mend::splices;
use crate::{frame, sealed};

/// They are read in this order and written in the other, so the second is never the older.
const COPIES: [&str; 2] = ["manifest", "manifest.copy"];
/// How the files of a transfer begin. They outlive a restart, so that it can resume.
pub const STAGED: &str = "incoming-";

/// A checkpoint, with the store as it then was.
#[derive(Clone, Default)]
pub struct Snapshot {
    /// `None` only on a new disk.
    pub checkpoint: Option<Checkpoint>,
    pub catalog: Catalog,
    /// The rows of the block that was not yet full. Blocks end alike on all replicas, and
    /// checkpoints do not.
    pub tail: Bytes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub checkpoint: Option<Checkpoint>,
    pub progress: Progress,
    pub files: Vec<(Description, Option<OnDisk>)>,
    /// The open segment's contents.
    pub open: Option<Contents>,
    pub tail: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OnDisk {
    pub serial: u64,
    pub contents: Option<Extent>,
    pub size: u64,
}

impl Snapshot {
    pub fn manifest(&self) -> Manifest {
        let Self { checkpoint, catalog, tail } = self.clone();
        let describe = |file: &Arc<Stored>| {
            let on_disk = |local: &Local| OnDisk {
                serial: local.name.serial,
                contents: local.contents,
                size: file.size(),
            };
            (file.description.clone(), file.local.as_ref().map(on_disk))
        };
        let resident = catalog.open.as_ref().and_then(|open| open.resident.as_ref());
        let open = resident.map(|resident| Contents::clone(&resident.contents));
        let files = catalog.all().map(describe).collect();
        Manifest { checkpoint, progress: catalog.progress, files, open, tail }
    }

    /// Reads a store's directory, whatever has happened to it, and deletes what does not count.
    /// `None` if it has no manifest yet.
    pub fn open(folder: &Arc<Folder>, found: &mut Vec<Damage>) -> StoreResult<Option<Self>> {
        let names = folder.list()?;
        if names.is_empty() {
            return Ok(None);
        }
        // A process that died may have left renames that only the page cache knows of.
        folder.sync_names()?;
        let Some(manifest) = Manifest::load(folder, found)? else {
            return begin_again(folder, &names, found).map(|()| None);
        };
        let local = |(description, on_disk): &(Description, Option<OnDisk>)| {
            let OnDisk { serial, contents, .. } = (*on_disk)?;
            Some(Local { name: folder.name(description.id, serial), contents, held: None })
        };
        let locals: Vec<_> = manifest.files.iter().map(local).collect();
        if let Some(open) = locals.iter().flatten().find(|local| local.contents.is_none()) {
            folder.unshare(&open.name.path)?;
        }
        let snapshot = manifest.into_snapshot(locals, folder, found)?;

        let locals = snapshot.catalog.all().filter_map(|file| file.local.as_ref());
        let kept: BTreeSet<_> = locals.map(|local| &local.name.path).collect();
        let others =
            names.iter().filter(|it| !COPIES.contains(&it.as_str()) && !it.starts_with(STAGED));
        let paths = others.map(|name| folder.path.join(name));
        paths.filter(|path| !kept.contains(path)).try_for_each(|path| folder.delete(&path))?;
        if let Some(open) = &snapshot.catalog.open
            && let Some(Local { held: Some(file), .. }) = &open.local
            && folder.or_fail(file.size())? > open.size()
        {
            folder.or_fail(file.truncate(open.size()))?;
        }
        Ok(Some(snapshot))
    }
}

/// Without a manifest nothing says what counts. Consensus fetches a checkpoint from a peer.
fn begin_again(folder: &Folder, names: &[String], found: &mut Vec<Damage>) -> StoreResult<()> {
    // A crash while the first manifest was written has lost nothing.
    if names.iter().all(|name| name == "manifest.new") {
        return Ok(());
    }
    let aside = folder.path.with_added_extension("lost");
    error!(kept_in = %aside.display(), "both manifests are lost; the store will be fetched again");
    folder.delete(&aside)?;
    folder.or_fail(folder.node.fs.rename(&folder.path, &aside))?;
    let what = format!("{}: both manifests are lost", folder.path.display());
    found.push(Damage { part: Part::Checkpoint, what });
    Ok(())
}

impl Manifest {
    /// Opens the files, of which `locals` says where each lies on this disk.
    pub fn into_snapshot(
        self,
        locals: Vec<Option<Local>>,
        folder: &Arc<Folder>,
        found: &mut Vec<Damage>,
    ) -> StoreResult<Snapshot> {
        let Self { checkpoint, progress, files, mut open, tail } = self;
        let held_from = progress.sealed.saturating_sub(SEGMENTS_HELD);
        let mut catalog = Catalog::default();
        catalog.progress = progress;
        let ids = files.iter().map(|(description, _)| description.id);
        let last_index = ids.filter(|id| id.kind == FileKind::Index).max();
        for ((description, _), local) in files.into_iter().zip(locals) {
            let id = description.id;
            let mut file = Stored { description, folder: folder.clone(), local, resident: None };
            if FileKind::RUNS.contains(&id.kind) || Some(id) == last_index {
                file = file.held(found)?.loaded(found)?;
            } else if id.kind == FileKind::Segment && id.first >= held_from {
                file = file.held(found)?;
                let contents = open.take_if(|_| id.first == catalog.progress.sealed);
                file.resident =
                    contents.map(|it| Resident::new(it.into(), Filter::default(), folder));
            }
            catalog.put(file.held_if_room());
        }
        Ok(Snapshot { checkpoint, catalog, tail })
    }

    /// Replaces the manifest, atomically and durably.
    pub fn save(&self, folder: &Folder) -> StoreResult<()> {
        let (draft, mut bytes) = (folder.path.join("manifest.new"), Vec::new());
        sealed::put(&(FORMAT, self), 0, &mut bytes);
        for name in COPIES.iter().rev() {
            let file = folder.create(&draft)?;
            folder.write(&*file, &bytes, 0)?;
            folder.sync(&*file)?;
            folder.or_fail(folder.node.fs.rename(&draft, &folder.path.join(name)))?;
            folder.sync_names()?;
        }
        Ok(())
    }

    /// That both copies are as they were written. Returns how much it read.
    pub fn check(folder: &Folder) -> StoreResult<u64> {
        let copies = read_copies(folder)?;
        match first_damage(&copies, folder) {
            Some(damage) => Err(StoreError::Damaged(damage)),
            None => Ok(copies.iter().flatten().map(|copy| copy.len() as u64).sum()),
        }
    }

    /// Makes both copies sound and alike. `None` if not even the two together can be read.
    fn load(folder: &Folder, found: &mut Vec<Damage>) -> StoreResult<Option<Self>> {
        let copies = read_copies(folder)?;
        let present: Vec<_> = copies.iter().flatten().map(Vec::as_slice).collect();
        let mut intact = present.iter().filter_map(|copy| frame::body(copy, 0));
        intact.try_for_each(|body| check_format(body, folder))?;
        let mut guesses =
            present.iter().map(|&copy| Cow::from(copy)).chain(splices(&present).map(Cow::from));
        let Some(body) = guesses.find_map(|it| Some(sealed::get(&it, 0)?.body.into_owned())) else {
            return Ok(None);
        };
        check_format(&body, folder)?;
        let (_, manifest): (u32, Self) = decode_stored(&body, "the manifest")?;
        manifest.check_consistency()?;
        // The first manifest's second copy may never have been written.
        let damage = first_damage(&copies, folder)
            .filter(|_| manifest.checkpoint.is_some() || copies[0].is_some());
        if damage.is_some() || copies[0] != copies[1] {
            manifest.save(folder)?;
        }
        found.extend(damage);
        Ok(Some(manifest))
    }
}

fn read_copies(folder: &Folder) -> StoreResult<[Option<Vec<u8>>; 2]> {
    let read = |name| match folder.node.fs.read(&folder.path.join(name)) {
        Err(error) if folder::is_damage(&error) => Ok(None),
        read => folder.or_fail(read).map(Some),
    };
    Ok([read(COPIES[0])?, read(COPIES[1])?])
}

fn first_damage(copies: &[Option<Vec<u8>>; 2], folder: &Folder) -> Option<Damage> {
    let is_intact = |copy: &[u8]| sealed::get(copy, 0).is_some_and(|frame| frame.is_intact);
    let (name, _) =
        COPIES.iter().zip(copies).find(|(_, it)| !it.as_deref().is_some_and(is_intact))?;
    let what = format!("{}: it is not as it was written", folder.path.join(name).display());
    Some(Damage { part: Part::Checkpoint, what })
}

/// Another version's data is not damaged, and must not be repaired as if it were.
fn check_format(body: &[u8], folder: &Folder) -> StoreResult<()> {
    let Some(format) = decode::<u32>(body).ok().filter(|&format| format != FORMAT) else {
        return Ok(());
    };
    let dir = folder.path.display();
    Err(StoreError::OtherVersion(format!(
        "{dir} is in format {format}, and this version reads {FORMAT}"
    )))
}
