//! Bytes that a store cannot use and is about to lose, but that may be the last copy of something. They
//! go to a folder beside the store's, which only the operator empties.

use hopwire_model::StoreResult;
use tracing::warn;
use xxhash_rust::xxh3::Xxh3;

use super::folder::Folder;
use crate::fault::At;
use crate::fs::File;
use crate::sectors::read_around;

const PART_BYTES: u64 = 1 << 20;

impl Folder {
    pub fn keep_file(&self, file: &dyn File, name: &str) -> StoreResult<()> {
        let starts = (0..self.or_fail(file.size())?).step_by(PART_BYTES as usize);
        let read = |start| Ok(self.or_fail(read_around(file, start..start + PART_BYTES))?.bytes);
        self.keep(starts.map(read), name)
    }

    pub fn keep_bytes(&self, bytes: &[u8], name: &str) -> StoreResult<()> {
        self.keep([Ok(bytes.to_vec())].into_iter(), name)
    }

    /// The copy's name ends with its hash, so the same bytes are kept once. Mere zeros are not kept.
    fn keep(
        &self,
        parts: impl Iterator<Item = StoreResult<Vec<u8>>> + Clone,
        name: &str,
    ) -> StoreResult<()> {
        let (mut hash, mut is_blank) = (Xxh3::new(), true);
        for part in parts.clone() {
            let bytes = part?;
            hash.update(&bytes);
            is_blank &= bytes.iter().all(|&byte| byte == 0);
        }
        if is_blank {
            return Ok(());
        }
        let folder = self.path.with_added_extension("kept");
        let path = folder.join(format!("{name}.{:016x}", hash.digest()));
        self.change(|fs| fs.create_dir(&folder))?;
        let (copy, mut offset) = (self.open_or_create(&path)?, 0);
        for part in parts {
            let bytes = part?;
            self.write(&*copy, &bytes, offset)?;
            offset += bytes.len() as u64;
        }
        self.sync(&*copy)?;
        warn!(kept_as = %path.display(), "data that this replica cannot use has been kept");
        self.node.fs.sync_dir(&folder).synced(&folder)
    }
}
