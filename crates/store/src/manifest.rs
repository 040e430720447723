//! The file that says what the last checkpoint consists of. It is kept twice, since no peer has
//! the same one, and without it the archive cannot be read.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use hopwire_model::encoding::{FORMAT, decode};
use hopwire_model::{Checkpoint, Damage, Part, StoreError, StoreResult, Time, decode_stored};
use serde::{Deserialize, Serialize};
use tracing::error;

use crate::block::Extent;
use crate::directory::{restore_directory, sync_directory};
use crate::fault::{At, Within, damaged, synced};
use crate::held_file::set_aside;
use crate::index::Description;
use crate::outline::Outline;
use crate::repair::blend;
use crate::room::with_room;
use crate::sectors::{read_file_around, read_from_device};
use crate::{OpenError, Owner, frame, sealed};

/// They are read in this order and written in the other, so the second is never the older.
const COPIES: [&str; 2] = ["manifest", "manifest.copy"];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// `None` only on a new disk.
    pub checkpoint: Option<Checkpoint>,
    pub history: Extent,
    pub outline: Outline,
    pub newest_record: Time,
    pub heads: Vec<Description>,
    pub receipts: Vec<Description>,
    pub next_run: u64,
    pub owner: Owner,
    /// For copies that the disk refuses. A later start may read them, so only a checkpoint replaces them.
    #[serde(skip)]
    pub is_stand_in: bool,
}

impl Manifest {
    /// Makes both copies sound and alike. `None` if not even the two together can be read.
    pub fn load(
        data: &Path,
        owner: Owner,
        found: &mut Vec<Damage>,
    ) -> Result<Option<Self>, OpenError> {
        let read = |name| read_file_around(&data.join(name)).at(&data.join(name));
        let salvaged = [read(COPIES[0])?, read(COPIES[1])?];
        let copies = salvaged.each_ref().map(|it| &it.bytes[..]);
        let mut intact = copies.iter().filter_map(|copy| frame::body(copy, 0));
        intact.try_for_each(|body| Self::check_format(body, data))?;
        for (copy, name) in copies.iter().zip(COPIES) {
            if let Some(frame) = sealed::get(copy, 0) {
                owner.check(Self::decode(&frame.body, data)?.owner, &data.join(name))?;
            }
        }
        let corrected =
            copies.iter().find_map(|copy| Some(sealed::get(copy, 0)?.body.into_owned()));
        let joined = || Self::join(copies);
        let manifest =
            corrected.or_else(joined).map(|body| Self::decode(&body, data)).transpose()?;
        manifest.iter().try_for_each(|joined| owner.check(joined.owner, data))?;
        let (checked, are_alike) = (Self::check(data), copies[0] == copies[1]);
        if let Some(manifest) = manifest.as_ref().filter(|_| checked.is_err() || !are_alike) {
            manifest.save(data)?;
        }
        if let Err(StoreError::Damaged(damage)) = checked {
            found.push(damage);
        }
        let is_stand_in = salvaged.iter().any(|it| !it.unreadable.is_empty());
        if manifest.is_none() && is_stand_in {
            error!(
                "the disk refuses the manifests; they are kept until the archive is fetched again"
            );
            return Ok(Some(Self { owner, is_stand_in, ..Self::default() }));
        }
        Ok(manifest)
    }

    /// Keeps copies that cannot be read. Most of each may be sound, and no peer may have another.
    pub fn set_aside(data: &Path) -> StoreResult<()> {
        COPIES.iter().try_for_each(|name| set_aside(&data.join(name)))
    }

    /// A body out of two damaged copies, if the seal of either confirms it.
    fn join(copies: [&[u8]; 2]) -> Option<Vec<u8>> {
        let is_sealed = |body: &[u8]| copies.iter().any(|copy| sealed::has_seal_of(copy, body, 0));
        // A copy that is cut short within its seal is whole all the same.
        let whole = copies.iter().find_map(|copy| frame::whole(copy, 0)).map(Vec::from);
        Some(whole.or_else(|| blend(&copies, 0, is_sealed))?.split_off(frame::HEADER_BYTES))
    }

    /// That both copies are as they were written. Returns how much it read.
    pub fn check(data: &Path) -> StoreResult<u64> {
        let check = |path: PathBuf| {
            let bytes = read_from_device(&path).read_from(&path)?;
            let is_intact = sealed::get(&bytes, 0).is_some_and(|frame| frame.is_intact);
            is_intact.then_some(bytes.len() as u64).ok_or_else(|| damaged(&path, "bad manifest"))
        };
        COPIES.iter().map(|name| check(data.join(name)).within(Part::Checkpoint)).sum()
    }

    /// Replaces the manifest, atomically and durably.
    pub fn save(&self, data: &Path) -> StoreResult<()> {
        if self.is_stand_in {
            return Ok(());
        }
        let (draft, mut bytes) = (data.join("manifest.new"), Vec::new());
        sealed::put(&(FORMAT, self), 0, &mut bytes);
        restore_directory(data)?;
        for name in COPIES.iter().rev() {
            with_room(|| {
                let mut file = File::create(&draft).at(&draft)?;
                file.write_all(&bytes).at(&draft)?;
                synced(file.sync_data(), &draft)?;
                fs::rename(&draft, data.join(name)).at(&draft)
            })?;
        }
        sync_directory(data)
    }

    fn decode(body: &[u8], data: &Path) -> StoreResult<Self> {
        Self::check_format(body, data)?;
        decode_stored::<(u32, Self)>(body, "the manifest").map(|(_, manifest)| manifest)
    }

    /// Another version's data is not damaged, and must not be repaired as if it were.
    fn check_format(body: &[u8], data: &Path) -> StoreResult<()> {
        let Some(format) = decode::<u32>(body).ok().filter(|&format| format != FORMAT) else {
            return Ok(());
        };
        let what =
            format!("{} is in format {format}, and this version reads {FORMAT}", data.display());
        Err(StoreError::OtherVersion(what))
    }

    pub fn runs(&self) -> impl Iterator<Item = &Description> {
        self.heads.iter().chain(&self.receipts)
    }
}
