//! Seeded harm to a local cluster. Faults of processes and disks follow one another, as do
//! partitions, an operator's commands, its switches, moves, splits and faults of the archive, but the series
//! overlap freely.

pub mod archive;
mod disks;
mod moves;
mod network;
mod operator;
mod processes;
mod rot;
mod splits;
mod victims;

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, bail};
use hopwire_check::Edition;
use hopwire_local::{DevManifest, LocalCluster, LocalError};
use hopwire_model::Placement;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Args;
use crate::args::FaultKind;
use crate::diary::Diary;

const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONTROL_TIMEOUT: Duration = Duration::from_millis(500);

/// One series of faults.
struct Nemesis<'a> {
    cluster: &'a LocalCluster,
    manifest: DevManifest,
    placement: Placement,
    random: ChaCha8Rng,
    settle: Duration,
    diary: &'a Diary,
    /// The programs of the load.
    modules: &'a [&'a [u8]],
    revoked: &'a RefCell<Vec<operator::Revoked>>,
}

/// Begins no fault after `until`, and returns with every node running, ready and connected.
pub async fn inflict(
    cluster: &LocalCluster,
    args: &Args,
    modules: &[&[u8]],
    seed: u64,
    until: Instant,
    diary: &Diary,
) {
    let revoked = &RefCell::default();
    let nemesis = |stream| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(stream);
        Nemesis {
            cluster,
            manifest: cluster.manifest(),
            placement: args.shape().placement().expect("the cluster was founded with it"),
            random,
            settle: args.settle,
            diary,
            modules,
            revoked,
        }
    };
    let [mut machines, mut links, mut operator, mut thief, mut archive, mut switcher, mut mover] =
        [1, 2, 3, 4, 5, 6, 7].map(nemesis);
    let mut splitter = nemesis(8);
    let (partitions, others): (Vec<_>, Vec<_>) =
        args.faults.iter().partition(|kind| **kind == FaultKind::Partition);
    let (commands, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|kind| matches!(kind, FaultKind::Deploy | FaultKind::Token));
    let (outages, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|kind| *kind == FaultKind::Archive);
    let (switches, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|kind| *kind == FaultKind::Lease);
    let (moves, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|kind| *kind == FaultKind::Move);
    let (splits, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|kind| *kind == FaultKind::Split);
    let (first, second, third, fourth, fifth, sixth, seventh, eighth) = tokio::join!(
        machines.series(&others, until),
        links.series(&partitions, until),
        operator.series(&commands, until),
        thief.try_revoked_tokens(until),
        archive.series(&outages, until),
        switcher.series(&switches, until),
        mover.series(&moves, until),
        splitter.series(&splits, until),
    );
    let healed = async {
        first.and(second).and(third).and(fourth).and(fifth).and(sixth).and(seventh).and(eighth)?;
        links.heal_links().await?;
        splitter.await_end_of_splits().await?;
        machines.await_ready().await?;
        if commands.contains(&FaultKind::Deploy) && !operator.deploy_edition(Edition::Plain).await {
            bail!("the healed cluster takes no deployment");
        }
        Ok(())
    };
    if let Err(error) = healed.await {
        diary.fail(error);
    }
}

impl Nemesis<'_> {
    async fn series(&mut self, kinds: &[FaultKind], until: Instant) -> Result<()> {
        loop {
            // The calm lets work pile up on the new leaders, for the next fault to catch.
            let longest_calm_ms = if kinds == [FaultKind::Partition] { 6_000 } else { 2_500 };
            let calm = Duration::from_millis(self.random.random_range(500..longest_calm_ms));
            sleep_until(until.min(Instant::now() + calm)).await;
            if Instant::now() >= until {
                return Ok(());
            }
            match kinds.choose(&mut self.random) {
                Some(FaultKind::Kill) => self.kill().await?,
                Some(FaultKind::Pause) => self.pause().await?,
                Some(FaultKind::Disk) => self.spoil_disk().await?,
                Some(FaultKind::Rot) => self.rot().await?,
                Some(FaultKind::Partition) => self.partition().await?,
                Some(FaultKind::Archive) => self.spoil_archive().await?,
                Some(FaultKind::Split) => self.split().await,
                Some(FaultKind::Deploy) => self.deploy().await,
                Some(FaultKind::Token) => self.issue_and_revoke().await,
                Some(FaultKind::Lease) => self.switch_leases().await,
                Some(FaultKind::Absence) => self.keep_away().await?,
                Some(FaultKind::Move) => self.order_move(until).await,
                Some(FaultKind::None) | None => {}
            }
        }
    }

    /// From too short for anyone to notice, to long enough for every timeout to fire.
    async fn linger(&mut self) {
        let longest_ms = [100, 1_000, 3_000, 3_000][self.random.random_range(0..4)];
        sleep(Duration::from_millis(self.random.random_range(longest_ms / 4..longest_ms))).await;
    }

    async fn await_ready(&self) -> Result<()> {
        let deadline = Instant::now() + self.settle;
        for node in &self.manifest.nodes {
            let client = self.manifest.client_of(&node.name)?.with_timeout(CONTROL_TIMEOUT);
            while !client.is_ready().await {
                self.revive_the_fallen()?;
                if Instant::now() > deadline {
                    bail!("{} is not ready {:?} after its fault ended", node.name, self.settle);
                }
                sleep(READY_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// A node that stops by itself fails the run. It is started again, so that the run can go on
    /// to tell whether anything was lost.
    fn revive_the_fallen(&self) -> Result<()> {
        for exit in self.cluster.take_exits() {
            self.diary.fail(&exit);
            if let LocalError::Exited { name, .. } = exit {
                self.cluster.restart(&name)?;
            }
        }
        Ok(())
    }
}
