//! Killing and pausing.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use tokio::time::sleep;

use super::Nemesis;

/// A silent voter is demoted after five.
const ABSENCE_MS: std::ops::Range<u64> = 4_500..7_500;

impl Nemesis<'_> {
    /// The next fault does not wait for the victims to recover, so it may strike in the middle.
    pub(super) async fn kill(&mut self) -> Result<()> {
        let victims = self.choose_victims().await;
        self.diary.fault(format_args!("kill {victims}"));
        self.kill_together(&victims.names)?;
        self.linger().await;
        self.restart(&victims.names)
    }

    pub(super) async fn pause(&mut self) -> Result<()> {
        let victims = self.choose_victims().await;
        self.diary.fault(format_args!("pause {victims}"));
        victims.names.iter().try_for_each(|name| self.cluster.pause(name))?;
        self.linger().await;
        self.diary.note("resume them");
        Ok(victims.names.iter().try_for_each(|name| self.cluster.resume(name))?)
    }

    /// The second restart falls before, during or after the demotion.
    pub(super) async fn keep_away(&mut self) -> Result<()> {
        self.await_ready().await?;
        let mut group = self.choose_group().await;
        group.rotate_left(self.random.random_range(0..3));
        let (absent, peer) = (&group[..1], &group[1..2]);
        self.diary.fault(format_args!("kill {}, for long", absent[0]));
        self.kill_together(absent)?;
        sleep(Duration::from_millis(self.random.random_range(ABSENCE_MS))).await;
        if self.random.random_bool(0.3) {
            self.empty_disk(&peer[0])?;
        } else {
            self.diary.fault(format_args!("kill {}", peer[0]));
            self.kill_together(peer)?;
            self.restart(peer)?;
        }
        self.linger().await;
        self.restart(absent)?;
        self.await_ready().await
    }

    /// All are frozen first, so that none gets to react to another's end.
    pub(super) fn kill_together(&self, names: &[String]) -> Result<()> {
        // Killing a node that had already crashed would hide the crash.
        self.revive_the_fallen()?;
        names.iter().try_for_each(|name| self.cluster.pause(name))?;
        Ok(names.iter().try_for_each(|name| self.cluster.kill(name))?)
    }

    pub(super) fn restart(&self, names: &[String]) -> Result<()> {
        self.diary.note(format_args!("restart {}", names.join(" ")));
        Ok(names.iter().try_for_each(|name| self.cluster.restart(name))?)
    }
}
