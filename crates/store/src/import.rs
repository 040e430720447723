//! Builds a peer's checkpoint in a directory beside the archive that it will replace.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use hopwire_model::StoreResult;

use crate::block::{BlockFiles, Extent};
use crate::directory::{create_afresh, sync_directory};
use crate::export::Piece;
use crate::fault::{At, damaged};
use crate::index::{Checksums, Shelf};
use crate::manifest::Manifest;
use crate::snapshot::Snapshot;

/// The replica waits for the last sync, so there is never much left for it to do.
const BLOCKS_PER_SYNC: u64 = 32;

pub(crate) struct Import {
    shelf: Shelf,
    files: BlockFiles,
    extent: Extent,
    /// The run that is arriving.
    run: Option<(u64, File)>,
    /// The runs that have arrived, and are synced.
    runs: Vec<(u64, Checksums)>,
    manifest: Vec<u8>,
}

impl Import {
    pub fn start(shelf: Shelf) -> StoreResult<Self> {
        create_afresh(&shelf.dir)?;
        let (files, extent) = (BlockFiles::create(&shelf.dir)?, Extent::default());
        Ok(Self { shelf, files, extent, run: None, runs: Vec::new(), manifest: Vec::new() })
    }

    pub fn take(&mut self, piece: Piece) -> StoreResult<()> {
        match piece {
            Piece::Block(block) => {
                if block.summary.start != self.extent.bytes || !block.is_intact() {
                    return Err(damaged(&self.shelf.dir, "a peer sent a block that does not fit"));
                }
                self.files.append(&mut self.extent, &block)?;
                if self.extent.blocks.is_multiple_of(BLOCKS_PER_SYNC) {
                    self.files.sync()?;
                }
            }
            Piece::Run { number, data } => self.extend_run(number, &data)?,
            Piece::Manifest(data) => self.manifest.extend_from_slice(&data),
        }
        Ok(())
    }

    /// Checks that all has arrived, and makes it the archive of `data`.
    pub fn finish(mut self, data: &Path) -> StoreResult<(Snapshot, Shelf)> {
        self.finish_run()?;
        let theirs = Manifest::decode(&self.manifest, &self.shelf.dir)?;
        let manifest = Manifest { generation: self.shelf.generation, ..theirs };
        if !self.has_all_of(&manifest) {
            return Err(damaged(&self.shelf.dir, "a peer's chunks do not match its manifest"));
        }
        self.files.sync()?;
        sync_directory(&self.shelf.dir)?;
        sync_directory(data)?;
        let snapshot = Snapshot::open(&self.shelf, manifest)?;
        snapshot.manifest.save(data)?;
        Ok((snapshot, self.shelf))
    }

    fn has_all_of(&self, manifest: &Manifest) -> bool {
        let listed = manifest.runs().map(|run| (run.label.number, &run.checksums));
        manifest.checkpoint.is_some()
            && manifest.history == self.extent
            && listed.eq(self.runs.iter().map(|(number, checksums)| (*number, checksums)))
    }

    fn extend_run(&mut self, number: u64, data: &[u8]) -> StoreResult<()> {
        let path = self.shelf.run_path(number);
        let file = match &mut self.run {
            Some((arriving, file)) if *arriving == number => file,
            _ => {
                self.finish_run()?;
                &mut self.run.insert((number, File::create(&path).at(&path)?)).1
            }
        };
        file.write_all(data).at(&path)
    }

    fn finish_run(&mut self) -> StoreResult<()> {
        if let Some((number, file)) = self.run.take() {
            let path = self.shelf.run_path(number);
            file.sync_data().at(&path)?;
            self.runs.push((number, Checksums::of(&path)?));
        }
        Ok(())
    }
}
