//! Killing and pausing.

use anyhow::Result;

use super::Nemesis;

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
