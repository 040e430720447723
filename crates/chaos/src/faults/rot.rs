//! Bits that flip under running nodes, on every replica of a group at once.
//!
//! Each file gets one flip at most, so the group keeps a sound copy of everything even if it loses
//! a whole disk as well.

use std::io::ErrorKind;

use anyhow::{Context, Result, bail};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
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
        for file in files {
            if random.random_bool(0.5) {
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
        let mut first_seen = vec![u64::MAX; group.len()];
        loop {
            let mut awaited = None;
            for (name, first) in group.iter().zip(&mut first_seen) {
                let client = self.manifest.client_of(name)?.with_timeout(CONTROL_TIMEOUT);
                let disk = client.node_status().await.unwrap_or_default()["disk"].take();
                let scrubs = disk["scrubs"].as_u64();
                *first = scrubs.unwrap_or(u64::MAX).min(*first);
                // The one under way may have passed the place before its bit flipped.
                let is_scrubbed = scrubs.is_some_and(|scrubs| scrubs >= *first + 2);
                if !is_scrubbed || disk["damage"] != serde_json::json!([]) {
                    awaited = Some((name, disk));
                }
            }
            let Some((name, disk)) = awaited else { return Ok(()) };
            if Instant::now() > deadline {
                bail!("{name} has not repaired its disk after {:?}: {disk}", self.settle);
            }
            self.revive_the_fallen()?;
            sleep(READY_POLL_INTERVAL).await;
        }
    }
}
