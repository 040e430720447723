//! Keeps what an earlier life left in the history file, before something else is written there.
//!
//! It is usually written again as it was. After a loss it may be the only copy of confirmed
//! transactions, and nothing here can tell. `history.left-N` holds what the file had from byte N on.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hopwire_model::StoreResult;
use tracing::warn;

use crate::directory::sync_directory;
use crate::fault::{At, synced};
use crate::held_file::set_aside;
use crate::room::with_room;

/// The last file that was begun in this life, and the part of the history that it holds.
#[derive(Default)]
pub(crate) struct Leftovers(Option<(File, PathBuf, Range<u64>)>);

impl Leftovers {
    /// Durably. `history` has `bytes` at `start`.
    pub fn keep(&mut self, history: &Path, start: u64, bytes: &[u8]) -> StoreResult<()> {
        let (file, path, held) = match self.0.take().filter(|(.., held)| held.end == start) {
            Some(continued) => continued,
            None => {
                let path = history.with_extension(format!("left-{start}"));
                warn!(path = %path.display(), "history that is about to be written over is kept here");
                set_aside(&path)?;
                let file = with_room(|| File::create(&path).at(&path))?;
                sync_directory(&path.with_file_name(""))?;
                (file, path, start..start)
            }
        };
        with_room(|| file.write_all_at(bytes, start - held.start).at(&path))?;
        synced(file.sync_data(), &path)?;
        self.0 = Some((file, path, held.start..start + bytes.len() as u64));
        Ok(())
    }
}
