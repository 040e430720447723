//! A durable checkpoint with its files open. It never changes, and outlives its runs' deletion.

use std::fs;

use std::sync::Arc;

use hopwire_model::{Damage, LogPosition, StoreResult};

use crate::Options;
use crate::block::BlockFiles;
use crate::directory::{list, sync_directory};
use crate::fault::At;
use crate::index::{Index, Shelf};
use crate::manifest::Manifest;

pub(crate) struct Snapshot {
    pub manifest: Manifest,
    pub files: Arc<BlockFiles>,
    /// From an object's id to its last entry.
    pub heads: Index,
    /// From a receipt's key to its record.
    pub receipts: Index,
}

impl Snapshot {
    /// Whatever is missing or unreadable is added to `found`, and is an error only when it is read.
    pub fn open(
        shelf: &Shelf,
        manifest: Manifest,
        options: &Options,
        found: &mut Vec<Damage>,
    ) -> StoreResult<Self> {
        fs::create_dir_all(&shelf.dir).at(&shelf.dir)?;
        let files = BlockFiles::open(&shelf.dir, manifest.history, found)?;
        let mut files = files.with(options, manifest.outline.clone());
        if files.is_another_groups() {
            files.give_up(manifest.history)?;
            files = BlockFiles::open(&shelf.dir, manifest.history, found)?
                .with(options, manifest.outline.clone());
        }
        let files = Arc::new(files);
        sync_directory(&shelf.dir)?;
        Ok(Self {
            files,
            heads: Index::open(shelf, &manifest.heads, found)?,
            receipts: Index::open(shelf, &manifest.receipts, found)?,
            manifest,
        })
    }

    pub fn position(&self) -> LogPosition {
        self.manifest.checkpoint.as_ref().map(|saved| saved.position).unwrap_or_default()
    }

    /// Deletes every run that this checkpoint does not list.
    pub fn delete_the_rest(&self, shelf: &Shelf) -> StoreResult<()> {
        for path in list(&shelf.dir, "run-")? {
            if self.manifest.runs().all(|run| shelf.run_path(run.label.number) != path) {
                fs::remove_file(&path).at(&path)?;
            }
        }
        Ok(())
    }
}
