//! The file that says what the last checkpoint consists of.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use hopwire_model::encoding::FORMAT;
use hopwire_model::{Checkpoint, StoreError, StoreResult, Time, decode_stored};
use serde::{Deserialize, Serialize};

use crate::block::Extent;
use crate::directory::sync_directory;
use crate::fault::{At, damaged};
use crate::frame;
use crate::index::Description;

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
    pub fn load(data: &Path) -> StoreResult<Self> {
        let path = data.join("manifest");
        Self::decode(&fs::read(&path).at(&path)?, &path)
    }

    /// Replaces the manifest, atomically and durably.
    pub fn save(&self, data: &Path) -> StoreResult<()> {
        let draft = data.join("manifest.new");
        let mut file = File::create(&draft).at(&draft)?;
        file.write_all(&self.encode()).and_then(|()| file.sync_data()).at(&draft)?;
        fs::rename(&draft, data.join("manifest")).at(&draft)?;
        sync_directory(data)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::put(&(FORMAT, self), 0, &mut bytes);
        bytes
    }

    fn decode(bytes: &[u8], origin: &Path) -> StoreResult<Self> {
        // Another version's data is not damaged, and must not be set aside as if it were.
        if let Some(format) = frame::get::<u32>(bytes, 0).filter(|&format| format != FORMAT) {
            let origin = origin.display();
            let what = format!("{origin} is in format {format}, and this version reads {FORMAT}");
            return Err(StoreError::OtherVersion(what));
        }
        let body = frame::body(bytes, 0).ok_or_else(|| damaged(origin, "bad manifest"))?;
        decode_stored::<(u32, Self)>(body, "the manifest").map(|(_, manifest)| manifest)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Description> {
        self.heads.iter().chain(&self.receipts)
    }
}
