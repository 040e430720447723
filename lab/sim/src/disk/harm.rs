//! What can befall a file, whatever its format.

use std::path::{Path, PathBuf};

use hopwire_storage::fs::FileSystem;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Disk;
use crate::chance::Chance;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    FlippedBit,
    RuinedSector,
    Shortened,
    Deleted,
}

impl Harm {
    pub const ALL: [Self; 4] =
        [Self::FlippedBit, Self::RuinedSector, Self::Shortened, Self::Deleted];
}

impl Disk {
    pub fn harm(&self, file: &Path, harm: Harm, random: &mut impl Rng) {
        let (disk, seed) = (&self.files, random.random());
        match harm {
            Harm::FlippedBit => _ = disk.flip_bit(file, seed),
            Harm::RuinedSector => _ = disk.ruin_sector(file, random.pick(&[64, 4096]), seed),
            Harm::Shortened => {
                disk.corrupt(file, |bytes| bytes.truncate(random.random_range(0..=bytes.len())));
            }
            Harm::Deleted => disk.remove(file).expect("it was listed"),
        }
    }

    /// Returns which of the log's files it chose.
    pub fn harm_log(&self, harm: Harm, random: &mut impl Rng) -> Option<PathBuf> {
        self.log_files().choose(random).inspect(|file| self.harm(file, harm, random)).cloned()
    }
}
