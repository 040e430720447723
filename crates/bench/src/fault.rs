//! Harm done in the middle of a run, to measure what it costs.

use std::str::FromStr;

use anyhow::{Context, Result};
use hopwire_local::LocalCluster;
use serde::{Deserialize, Serialize};

const VICTIM_CONTROLLER: u16 = 0;
/// It also has the directory's leader.
const VICTIM_REGION: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL for one controller's leader, whose peers see its connections reset
    KillLeader,
    /// SIGSTOP for it, so that it only falls silent, like a machine that lost its power
    PauseLeader,
    /// SIGSTOP for every node of one region
    LoseRegion,
}

/// When a fault struck, and whom.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub unix_ms: u64,
    /// `None` if it struck them all.
    pub controller: Option<u16>,
}

impl FaultKind {
    /// Nothing is healed afterwards, so the check too must do without the victims.
    pub async fn inflict(self, cluster: &LocalCluster) -> Result<Fault> {
        let controller = (self != Self::LoseRegion).then_some(VICTIM_CONTROLLER);
        let mut victims = cluster.client().cluster().await?.nodes;
        victims.retain(|node| match controller {
            Some(_) => node.controller == controller && node.leader,
            None => node.region == VICTIM_REGION,
        });
        victims.first().context("the controller had no leader even before the fault")?;
        let unix_ms = crate::bench::unix_now().as_millis() as u64;
        for victim in victims {
            match self {
                Self::KillLeader => cluster.kill(&victim.name)?,
                Self::PauseLeader | Self::LoseRegion => cluster.pause(&victim.name)?,
            }
        }
        Ok(Fault { unix_ms, controller })
    }
}

impl FromStr for Fault {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write a Unix time in seconds, and for a leader /CONTROLLER after it";
        let (time, controller) = match text.split_once('/') {
            Some((time, controller)) => (time, Some(controller.parse().map_err(|_| FORM)?)),
            None => (text, None),
        };
        let seconds = time.parse::<f64>().ok().filter(|seconds| (0.0..1e11).contains(seconds));
        Ok(Self { unix_ms: (seconds.ok_or(FORM)? * 1e3).round() as u64, controller })
    }
}
