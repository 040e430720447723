//! The file that says what the last checkpoint consists of. It is kept twice, since no peer has
//! the same one, and without it the archive cannot be read.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use hopwire_model::encoding::FORMAT;
use hopwire_model::{Checkpoint, Damage, Part, StoreError, StoreResult, Time, decode_stored};
use serde::{Deserialize, Serialize};

use crate::block::Extent;
use crate::directory::sync_directory;
use crate::fault::{At, Within, damaged};
use crate::index::Description;
use crate::{frame, sealed};

/// They are read in this order and written in the other, so the second is never the older.
const COPIES: [&str; 2] = ["manifest", "manifest.copy"];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// `None` only on a new disk.
    pub checkpoint: Option<Checkpoint>,
    pub history: Extent,
    pub newest_record: Time,
    pub heads: Vec<Description>,
    pub receipts: Vec<Description>,
    pub next_run: u64,
}

impl Manifest {
    /// Makes both copies sound and alike. `None` if neither can be read.
    pub fn load(data: &Path, found: &mut Vec<Damage>) -> StoreResult<Option<Self>> {
        let mut readable = Vec::new();
        for path in COPIES.map(|name| data.join(name)) {
            match Self::read(&path) {
                Ok((manifest, bytes)) => readable.push((manifest, bytes)),
                Err(StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let checked = Self::check(data);
        let are_alike = matches!(&readable[..], [(_, one), (_, other)] if one == other);
        let manifest = readable.into_iter().next().map(|(manifest, _)| manifest);
        if let Some(manifest) = manifest.as_ref().filter(|_| checked.is_err() || !are_alike) {
            manifest.save(data)?;
        }
        if let Err(StoreError::Damaged(damage)) = checked {
            found.push(damage);
        }
        Ok(manifest)
    }

    /// That both copies are as they were written. Returns how much it read.
    pub fn check(data: &Path) -> StoreResult<u64> {
        let check = |path: std::path::PathBuf| {
            let bytes = fs::read(&path).at(&path)?;
            let is_intact = sealed::get(&bytes, 0).is_some_and(|frame| frame.is_intact);
            is_intact.then_some(bytes.len() as u64).ok_or_else(|| damaged(&path, "bad manifest"))
        };
        COPIES.iter().map(|name| check(data.join(name)).within(Part::Checkpoint)).sum()
    }

    /// Replaces the manifest, atomically and durably.
    pub fn save(&self, data: &Path) -> StoreResult<()> {
        let (draft, mut bytes) = (data.join("manifest.new"), Vec::new());
        sealed::put(&(FORMAT, self), 0, &mut bytes);
        for name in COPIES.iter().rev() {
            let mut file = File::create(&draft).at(&draft)?;
            file.write_all(&bytes).and_then(|()| file.sync_data()).at(&draft)?;
            fs::rename(&draft, data.join(name)).at(&draft)?;
        }
        sync_directory(data)
    }

    fn read(path: &Path) -> StoreResult<(Self, Vec<u8>)> {
        let bytes = fs::read(path).at(path)?;
        // Another version's data is not damaged, and must not be repaired as if it were.
        if let Some(format) = frame::get::<u32>(&bytes, 0).filter(|&format| format != FORMAT) {
            let path = path.display();
            let what = format!("{path} is in format {format}, and this version reads {FORMAT}");
            return Err(StoreError::OtherVersion(what));
        }
        let frame = sealed::get(&bytes, 0).ok_or_else(|| damaged(path, "bad manifest"))?;
        let (_, manifest) = decode_stored::<(u32, Self)>(&frame.body, "the manifest")?;
        Ok((manifest, bytes))
    }

    pub fn runs(&self) -> impl Iterator<Item = &Description> {
        self.heads.iter().chain(&self.receipts)
    }
}
