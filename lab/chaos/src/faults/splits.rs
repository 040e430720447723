//! Splits in the midst of the other faults. One that cannot be ordered is no failure of the run, but
//! every order must end once the cluster has healed.

use anyhow::{Result, bail};
use hopwire_client::Split;
use rand::Rng;
use tokio::time::{Instant, sleep};

use super::{Nemesis, READY_POLL_INTERVAL};

/// Nothing joins controllers again, so a long run must stop somewhere.
const CONTROLLERS_MAX: usize = 64;

impl Nemesis<'_> {
    pub(super) async fn split(&mut self) {
        let (client, choice) = (self.cluster.client(), self.random.random::<u32>() as usize);
        let Ok(map) = client.placement().await else { return };
        let parent = map.controllers[choice % map.controllers.len()].id.expect("a controller");
        if map.controllers.len() < CONTROLLERS_MAX
            && let Ok(order) = client.split(parent, None).await
        {
            let Split { parent, child } = order.split;
            self.diary.fault(format_args!("controller {parent} is to split off {child}"));
        }
    }

    pub(super) async fn await_end_of_splits(&self) -> Result<()> {
        let deadline = Instant::now() + self.settle;
        loop {
            self.revive_the_fallen()?;
            match self.cluster.client().placement().await.map(|map| map.splits) {
                Ok(splits) if splits.is_empty() => return Ok(()),
                left if Instant::now() > deadline => bail!("splits have not ended: {left:?}"),
                _ => sleep(READY_POLL_INTERVAL).await,
            }
        }
    }
}
