//! Bits that flip under running nodes, on all three of a group's at once.
//!
//! Each file gets one flip at most, so every group on those nodes keeps a sound copy of everything
//! even if one of the disks is lost as well.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, bail};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::disks::{flip_bit_in, used_files};
use super::{CONTROL_TIMEOUT, Nemesis, READY_POLL_INTERVAL};

impl Nemesis<'_> {
    pub(super) async fn rot(&mut self) -> Result<()> {
        self.await_ready().await?;
        let mut group = self.choose_group().await;
        group.rotate_left(self.random.random_range(0..3));
        group.iter().try_for_each(|name| self.flip_bits(name))?;
        match self.random.random_range(0..3) {
            0 => self.linger().await,
            // Some files are read only at a start.
            1 => {
                self.diary.note(format_args!("kill {}", group.join(" ")));
                self.kill_together(&group)?;
                self.restart(&group)?;
            }
            _ => self.empty_disk(&group[0])?,
        }
        self.await_ready().await?;
        self.await_scrubbed(&group).await
    }

    fn flip_bits(&mut self, name: &str) -> Result<()> {
        let disk = self.cluster.folder().data_dir(name);
        // How many numbers this draws depends on the files, so it has a generator of its own.
        let mut random = ChaCha8Rng::from_rng(&mut self.random);
        let files = used_files(&disk).with_context(|| format!("cannot read {}", disk.display()))?;
        // After a split, one file has a name in each half's store.
        let mut inodes = BTreeSet::new();
        for file in files {
            let is_new = file.0.metadata().is_ok_and(|it| inodes.insert(it.ino()));
            if random.random_bool(0.5) || !is_new {
                continue;
            }
            match flip_bit_in(&disk, &file, &mut random) {
                Ok(what) => self.diary.fault(format_args!("the disk of running {name} {what}")),
                // The node has deleted or replaced it since.
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {}
                Err(error) => bail!("cannot damage {}: {error}", file.0.display()),
            }
        }
        Ok(())
    }

    /// Waits until each node has read its whole disk again, and has nothing left to repair.
    async fn await_scrubbed(&self, group: &[String]) -> Result<()> {
        let deadline = Instant::now() + self.settle;
        let (mut first_seen, mut looked_at) = (BTreeMap::new(), BTreeSet::new());
        loop {
            let mut awaited = None;
            for name in group {
                let client = self.manifest.client_of(name)?.with_timeout(CONTROL_TIMEOUT);
                let status = client.node_status().await.unwrap_or_default();
                let is_first_look = status.is_object() && looked_at.insert(name);
                for (place, part) in parts_of_disk(&status) {
                    // A replica that has moved here since has had no flips.
                    if status.is_object()
                        && !is_first_look
                        && !first_seen.contains_key(&(name, place))
                    {
                        continue;
                    }
                    let scrubs = part["scrubs"].as_u64();
                    // A replica that starts again counts from zero.
                    let first = first_seen.entry((name, place)).or_insert(u64::MAX);
                    *first = scrubs.unwrap_or(u64::MAX).min(*first);
                    // The one under way may have passed the place before its bit flipped.
                    let is_scrubbed = scrubs.is_some_and(|scrubs| scrubs >= *first + 2);
                    if !is_scrubbed || part["damage"] != json!([]) {
                        awaited = Some((name, place, part.clone()));
                    }
                }
            }
            let Some((name, place, disk)) = awaited else { return Ok(()) };
            if Instant::now() > deadline {
                bail!("{name} has not repaired {place:?} after {:?}: {disk}", self.settle);
            }
            self.revive_the_fallen()?;
            sleep(READY_POLL_INTERVAL).await;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Log,
    /// A controller's, or the directory's.
    Store(Option<u64>),
}

/// What a node says of its log, and of each replica's store.
fn parts_of_disk(status: &Value) -> impl Iterator<Item = (Place, &Value)> {
    let stores = status["replicas"].as_array().into_iter().flatten();
    let stores = stores.map(|it| (Place::Store(it["controller"].as_u64()), &it["disk"]));
    [(Place::Log, &status["log"])].into_iter().chain(stores)
}
