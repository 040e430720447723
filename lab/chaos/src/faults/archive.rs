//! An archive that is away, or has wrong bytes, for a while.
//!
//! The nodes reach its folder through a link, which can be pointed elsewhere in one step.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use hopwire_local::{ArchiveConfig, ArchiveUrl, LocalCluster, files_under};
use rand::Rng;

use super::Nemesis;
use crate::diary::Diary;

const LINK: &str = "archive";
const FOLDER: &str = "archived";
/// So many bytes apart, which is less than most blocks take.
const GARBLED_EVERY: usize = 500;

/// Makes an archive in `dir`, with periods so short that history leaves the nodes within seconds.
pub fn create(dir: &Path) -> Result<ArchiveConfig> {
    fs::create_dir_all(dir.join(FOLDER))?;
    point_link(dir, FOLDER)?;
    Ok(ArchiveConfig {
        url: ArchiveUrl::Folder(LINK.into()),
        seal_every: Duration::from_millis(500),
        close_index_every: Duration::from_secs(2),
        drop_local_copies: true,
    })
}

/// Says whether the run was long enough to test dropping.
pub fn note_what_was_dropped(cluster: &LocalCluster, diary: &Diary) {
    let folder = cluster.folder();
    let mut dropped = segments_under(&folder.path().join(FOLDER));
    let archived = dropped.len();
    for node in cluster.manifest().nodes {
        dropped = &dropped - &segments_under(&node.data_dir);
    }
    diary.note(format_args!(
        "{} of {archived} archived segments have left the nodes",
        dropped.len()
    ));
}

/// Each as `controller-N/segment-N`.
fn segments_under(folder: &Path) -> BTreeSet<PathBuf> {
    let name = |path: PathBuf| {
        let segment = path.file_prefix()?.to_str().filter(|it| it.starts_with("segment-"))?;
        Some(Path::new(path.parent()?.file_name()?).join(segment))
    };
    files_under(folder).into_iter().flatten().filter_map(name).collect()
}

impl Nemesis<'_> {
    pub(super) async fn spoil_archive(&mut self) -> Result<()> {
        let dir = self.cluster.folder().path();
        if self.random.random() {
            self.diary.fault("the archive is away");
            point_link(dir, "/dev/null")?;
            self.linger().await;
            point_link(dir, FOLDER)?;
        } else {
            let mut objects = files_under(&dir.join(FOLDER)).context("cannot list the archive")?;
            // These are still being written, and will be renamed.
            objects.retain(|path| !path.to_string_lossy().contains('#'));
            self.diary.fault(format_args!("{} objects in the archive are wrong", objects.len()));
            let sound = objects.iter().map(|path| garble(path)).collect::<io::Result<Vec<_>>>()?;
            self.linger().await;
            // A node may have replaced some meanwhile.
            objects.iter().zip(sound).try_for_each(|(path, bytes)| overwrite(path, &bytes))?;
        }
        self.diary.note("the archive is sound again");
        Ok(())
    }
}

fn point_link(dir: &Path, target: &str) -> io::Result<()> {
    let draft = dir.join(LINK).with_extension("new");
    symlink(target, &draft)?;
    fs::rename(draft, dir.join(LINK))
}

/// Returns what the file held.
fn garble(path: &Path) -> io::Result<Vec<u8>> {
    let sound = fs::read(path)?;
    let mut bytes = sound.clone();
    bytes.iter_mut().step_by(GARBLED_EVERY).for_each(|byte| *byte ^= 0x5a);
    overwrite(path, &bytes).map(|()| sound)
}

fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::File::options().write(true).open(path)?.write_all_at(bytes, 0)
}
