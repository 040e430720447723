//! Disks that lie. The promise covers one lost disk in a group at a time, and a node's disk
//! serves many groups. So only one is spoiled at a time, and every node must be ready before and after.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::slice;

use anyhow::{Context, Result};
use hopwire_local::files_under;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Nemesis;

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    Empty,
    Old,
    Truncated,
    Flipped,
}

impl Nemesis<'_> {
    pub(super) async fn spoil_disk(&mut self) -> Result<()> {
        let damages = [Damage::Empty, Damage::Old, Damage::Truncated, Damage::Flipped];
        let damage = damages[self.random.random_range(0..damages.len())];
        self.await_ready().await?;
        let mut group = self.choose_group().await;
        if self.random.random_bool(0.5) {
            group.swap(0, 1);
        }
        if damage == Damage::Old {
            self.back_up(&group[0]).await?;
        }
        match self.random.random_range(0..4) {
            0 => self.spoil_in_a_blackout(&group[0], damage).await?,
            1 => self.spoil_beside_a_laggard(&group, damage).await?,
            _ => {
                self.kill_together(&group[..1])?;
                self.damage(&group[0], damage)?;
                self.linger().await;
                self.restart(&group[..1])?;
            }
        }
        self.await_ready().await
    }

    pub(super) fn empty_disk(&mut self, victim: &String) -> Result<()> {
        self.kill_together(slice::from_ref(victim))?;
        self.damage(victim, Damage::Empty)?;
        self.restart(slice::from_ref(victim))
    }

    async fn spoil_in_a_blackout(&mut self, victim: &str, damage: Damage) -> Result<()> {
        let everyone = self.names_where(|_| true);
        self.diary.note("kill everything");
        self.kill_together(&everyone)?;
        self.damage(victim, damage)?;
        self.restart(&everyone)
    }

    /// The case that plain Raft loses. Two replicas commit without the third; one of them forgets,
    /// and the other is away. The forgetful one and the laggard must not carry on as a majority.
    async fn spoil_beside_a_laggard(&mut self, group: &[String], damage: Damage) -> Result<()> {
        let (majority, laggards) = group.split_at(group.len() / 2 + 1);
        self.diary.note(format_args!("kill {}, to leave it behind", laggards.join(" ")));
        self.kill_together(laggards)?;
        self.linger().await;
        self.diary.note(format_args!("kill {}", majority.join(" ")));
        self.kill_together(majority)?;
        self.damage(&majority[0], damage)?;
        self.restart(&[&majority[..1], laggards].concat())?;
        self.linger().await;
        self.restart(&majority[1..])
    }

    /// An earlier backup is kept if there is one: the older it is, the more it has missed.
    async fn back_up(&mut self, victim: &String) -> Result<()> {
        let (disk, backup) = self.disk_and_backup(victim);
        if !backup.exists() {
            self.diary.note(format_args!("kill {victim}, to copy its disk"));
            self.kill_together(slice::from_ref(victim))?;
            copy_folder(&disk, &backup)
                .with_context(|| format!("cannot copy {}", disk.display()))?;
            self.restart(slice::from_ref(victim))?;
            self.await_ready().await?;
        }
        self.linger().await;
        Ok(())
    }

    fn damage(&mut self, victim: &str, damage: Damage) -> Result<()> {
        let (disk, backup) = self.disk_and_backup(victim);
        // How many numbers this draws depends on the files, so it has a generator of its own.
        let mut random = ChaCha8Rng::from_rng(&mut self.random);
        let what = match damage {
            Damage::Empty => fs::remove_dir_all(&disk).map(|()| "is emptied".to_owned()),
            Damage::Old => fs::remove_dir_all(&disk)
                .and_then(|()| copy_folder(&backup, &disk))
                .map(|()| "is put back to an old copy".to_owned()),
            Damage::Truncated => truncate(&disk, &mut random),
            Damage::Flipped => flip_bit(&disk, &mut random),
        };
        let what = what.with_context(|| format!("cannot damage {}", disk.display()))?;
        self.diary.fault(format_args!("the disk of {victim} {what}"));
        Ok(())
    }

    fn disk_and_backup(&self, name: &str) -> (PathBuf, PathBuf) {
        let disk = self.cluster.folder().data_dir(name);
        let backup = disk.with_extension("backup");
        (disk, backup)
    }
}

fn truncate(disk: &Path, random: &mut impl Rng) -> io::Result<String> {
    let (path, length) = choose_file(disk, random)?;
    let kept = random.random_range(0..length);
    File::options().write(true).open(&path)?.set_len(kept)?;
    Ok(format!("has {} cut from {length} to {kept} bytes", relative(&path, disk)))
}

fn flip_bit(disk: &Path, random: &mut impl Rng) -> io::Result<String> {
    flip_bit_in(disk, &choose_file(disk, random)?, random)
}

pub(super) fn flip_bit_in(
    disk: &Path,
    (path, length): &(PathBuf, u64),
    random: &mut impl Rng,
) -> io::Result<String> {
    let (offset, bit) = (random.random_range(0..*length), random.random_range(0..8));
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset)?;
    Ok(format!("has bit {bit} of byte {offset} flipped in {}", relative(path, disk)))
}

fn choose_file(disk: &Path, random: &mut impl Rng) -> io::Result<(PathBuf, u64)> {
    let candidates = used_files(disk)?;
    // Large files hold the data, but small ones get their turn too.
    let chosen = candidates.choose_weighted(random, |(_, length)| length.isqrt());
    chosen.cloned().map_err(|_| io::Error::other("it holds no data"))
}

/// Each file and its length, less any zeros at its end: damage to unused space would test nothing.
pub(super) fn used_files(disk: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut used = Vec::new();
    for path in files_under(disk)? {
        let bytes = match fs::read(&path) {
            // A running node deletes files.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            read => read?,
        };
        used.extend(bytes.iter().rposition(|&byte| byte != 0).map(|last| (path, last as u64 + 1)));
    }
    Ok(used)
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to)? } else { fs::copy(from, to).map(drop)? }
    }
    Ok(())
}

fn relative(path: &Path, disk: &Path) -> String {
    path.strip_prefix(disk).unwrap_or(path).display().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_falls_on_data_and_not_on_unused_space() {
        let original = [vec![7; 10], vec![0; 10_000]].concat();
        for seed in 0..20 {
            let disk = tempfile::tempdir().unwrap();
            let log = disk.path().join("log");
            fs::write(disk.path().join("lock"), b"").unwrap();
            fs::write(&log, &original).unwrap();
            let mut random = ChaCha8Rng::seed_from_u64(seed);

            flip_bit(disk.path(), &mut random).unwrap();
            assert_ne!(fs::read(&log).unwrap()[..10], original[..10]);
            truncate(disk.path(), &mut random).unwrap();
            assert!(fs::read(&log).unwrap().len() < 10);
        }
    }
}
