//! The file that says what the last checkpoint consists of. Replacing it is a store's one commit
//! point. It is kept twice, since no peer has the same one, and nothing can be read without it.

use std::collections::BTreeSet;
use std::io;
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
use super::leftovers::{folder_beside, segment_number};
use super::stored::{Local, Resident, Stored};
use crate::fault::{At, check_format};
use crate::format::contents::{Contents, Description};
use crate::format::filter::Filter;
use crate::format::mend::splices;
use crate::fs::File;
use crate::sectors::read_around;
use crate::{Owner, corrected_frame, frame};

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

    /// Reads a store's directory, whatever has happened to it, and clears away what does not count.
    /// `None` if it has no manifest yet.
    pub fn open(folder: &Arc<Folder>, found: &mut Vec<Damage>) -> StoreResult<Option<Self>> {
        let mut names = folder.list()?;
        if names.is_empty() && take_back(folder)? {
            names = folder.list()?;
        }
        if names.is_empty() {
            return folder.keep_leftovers(&[]).map(|()| None);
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
        let others = others.filter(|name| !kept.contains(&folder.path.join(name)));
        let sealed = snapshot.catalog.progress.sealed;
        let (later, needless): (Vec<_>, Vec<_>) =
            others.map(String::as_str).partition(|name| segment_number(name) >= Some(sealed));
        needless.iter().try_for_each(|name| folder.delete(&folder.path.join(name)))?;
        // What the open segment has beyond the checkpoint stays too, until it is written over.
        folder.keep_leftovers(&later)?;
        Ok(Some(snapshot))
    }
}

/// A store was set aside because the disk refused its manifests. If the disk gives one now, and nothing has
/// taken the store's place, it comes back. Returns whether it did.
fn take_back(folder: &Folder) -> StoreResult<bool> {
    let aside = Folder::new(folder.node.clone(), folder_beside(&folder.path));
    if !salvage_copies(&aside)?.iter().flatten().any(|it| corrected_frame::get(it, 0).is_some()) {
        return Ok(false);
    }
    folder.delete(&folder.path)?;
    folder.change(|fs| fs.rename(&aside.path, &folder.path))?;
    folder.node.fs.sync_path(&folder.path).synced(&folder.path).map(|()| true)
}

/// Without a manifest nothing says what counts. Consensus fetches a checkpoint from a peer.
fn begin_again(folder: &Folder, names: &[String], found: &mut Vec<Damage>) -> StoreResult<()> {
    // A crash while the first manifest was written has lost nothing.
    if names.iter().all(|name| name == "manifest.new") {
        return folder.keep_leftovers(&[]);
    }
    let aside = folder_beside(&folder.path);
    error!(kept_in = %aside.display(), "both manifests are lost; the store will be fetched again");
    folder.keep_leftovers(&Vec::from_iter(names.iter().map(String::as_str)))?;
    let what = format!("{}: both manifests are lost", folder.path.display());
    found.push(Damage { part: Part::Checkpoint, what });
    folder.sync_names()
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
        corrected_frame::put(&(FORMAT, folder.owner(), self), 0, &mut bytes);
        for name in COPIES.iter().rev() {
            let file = folder.create(&draft)?;
            folder.write(&*file, &bytes, 0)?;
            folder.sync(&*file)?;
            folder.change(|fs| fs.rename(&draft, &folder.path.join(name)))?;
            folder.sync_names()?;
        }
        Ok(())
    }

    /// That the device has both copies as they were written. Returns how much it read.
    pub fn check(folder: &Folder) -> StoreResult<u64> {
        let copies = read_copies(folder, |file| {
            let length = u32::try_from(file.size()?).unwrap_or(u32::MAX);
            folder::read_from_device(file, Extent { length, ..Extent::default() })
        })?;
        match first_damage(&copies, folder) {
            Some(damage) => Err(StoreError::Damaged(damage)),
            None => Ok(copies.iter().flatten().map(|copy| copy.len() as u64).sum()),
        }
    }

    /// That neither copy is another version's or another owner's. It changes nothing.
    pub fn check_origin(folder: &Folder) -> StoreResult<()> {
        check_origins(&salvage_copies(folder)?, folder)
    }

    /// `None` if not even the two copies together can be read. It changes nothing.
    pub fn read(folder: &Folder) -> StoreResult<Option<Self>> {
        Self::decode(&salvage_copies(folder)?, folder)
    }

    fn decode(copies: &Copies, folder: &Folder) -> StoreResult<Option<Self>> {
        check_origins(copies, folder)?;
        let present: Vec<_> = copies.iter().flatten().map(Vec::as_slice).collect();
        let whole = present
            .iter()
            .filter_map(|copy| Some(corrected_frame::get(copy, 0)?.body.into_owned()));
        // So many are tried that one may pass the CRC by chance, so the seal must confirm it.
        let blends = splices(&present, 0).filter_map(|blend| {
            Some(corrected_frame::get(&blend, 0).filter(|frame| frame.is_intact)?.body.into_owned())
        });
        let Some(body) = whole.chain(blends).next() else { return Ok(None) };
        check_origin(&body, folder)?;
        let (_, _, manifest): (u32, Owner, Self) = decode_stored(&body, "the manifest")?;
        manifest.check_consistency().map(|()| Some(manifest))
    }

    /// As [`Self::read`], and makes both copies sound and alike.
    fn load(folder: &Folder, found: &mut Vec<Damage>) -> StoreResult<Option<Self>> {
        let copies = salvage_copies(folder)?;
        let Some(manifest) = Self::decode(&copies, folder)? else { return Ok(None) };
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

type Copies = [Option<Vec<u8>>; 2];

fn read_copies(
    folder: &Folder,
    read: impl Fn(&dyn File) -> io::Result<Vec<u8>>,
) -> StoreResult<Copies> {
    let read = |name| match folder.node.fs.open(&folder.path.join(name)).and_then(|it| read(&*it)) {
        Err(error) if folder::is_damage(&error) => Ok(None),
        read => folder.or_fail(read).map(Some),
    };
    Ok([read(COPIES[0])?, read(COPIES[1])?])
}

fn salvage_copies(folder: &Folder) -> StoreResult<Copies> {
    read_copies(folder, |file| Ok(read_around(file, 0..u64::MAX)?.bytes))
}

fn first_damage(copies: &Copies, folder: &Folder) -> Option<Damage> {
    let is_intact =
        |copy: &[u8]| corrected_frame::get(copy, 0).is_some_and(|frame| frame.is_intact);
    let (name, _) =
        COPIES.iter().zip(copies).find(|(_, it)| !it.as_deref().is_some_and(is_intact))?;
    let what = format!("{}: it is not as it was written", folder.path.join(name).display());
    Some(Damage { part: Part::Checkpoint, what })
}

fn check_origins(copies: &Copies, folder: &Folder) -> StoreResult<()> {
    let mut intact = copies.iter().flatten().filter_map(|copy| frame::body(copy, 0));
    intact.try_for_each(|body| check_origin(body, folder))
}

fn check_origin(body: &[u8], folder: &Folder) -> StoreResult<()> {
    check_format(body, &folder.path)?;
    decode::<(u32, Owner)>(body).map_or(Ok(()), |(_, owner)| folder.check_owner(owner))
}
