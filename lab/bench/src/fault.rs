//! Harm done in the middle of a run, to measure what it costs.

use std::str::FromStr;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use hopwire_local::LocalCluster;
use serde::{Deserialize, Serialize};

use crate::drive::{Nodes, scrape};

/// The event that a node counts for each batch that its lanes commit.
const LANE_BATCHES: &str = "batch_committed";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL for the node that leads controller 0, whose peers see its connections reset
    KillLeader,
    /// SIGSTOP for it, so that it only falls silent, like a machine that lost its power
    PauseLeader,
    /// SIGKILL for the node whose lanes have been busiest
    KillLane,
    /// SIGSTOP for every node of the first region, which also has the directory's leader
    LoseRegion,
}

/// When a fault struck, and whom.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub unix_ms: u64,
    /// `None` if it struck several.
    pub node: Option<String>,
}

impl FaultKind {
    /// Nothing is healed afterwards, so the check too must do without the victims.
    pub async fn inflict(self, cluster: &LocalCluster, nodes: &Nodes) -> Result<Fault> {
        let victims = match self {
            Self::KillLeader | Self::PauseLeader => {
                let leader = cluster.client().placement().await?.controllers.swap_remove(0).leader;
                vec![leader.context("controller 0 had no leader even before the fault")?]
            }
            Self::KillLane => vec![busiest_lane(nodes).await?],
            Self::LoseRegion => {
                let map = nodes.map();
                let region = map.serving().map(|(_, node)| node).filter(|node| node.region == 0);
                region.map(|node| node.name.clone()).collect()
            }
        };
        let unix_ms = crate::bench::unix_now().as_millis() as u64;
        for victim in &victims {
            match self {
                Self::KillLeader | Self::KillLane => cluster.kill(victim)?,
                Self::PauseLeader | Self::LoseRegion => cluster.pause(victim)?,
            }
        }
        Ok(Fault { unix_ms, node: victims.into_iter().next().filter(|_| self != Self::LoseRegion) })
    }
}

async fn busiest_lane(nodes: &Nodes) -> Result<String> {
    let map = nodes.map();
    let all = || map.serving().map(|(_, node)| node);
    let totals = all().map(async |node| scrape::totals(&nodes.client(node)?).await);
    let totals = try_join_all(totals).await?;
    let batches = totals.iter().map(|it| it.events.get(LANE_BATCHES).map_or(0, |&n| n as u64));
    let busiest = batches.zip(all()).filter(|(count, _)| *count > 0).max_by_key(|it| it.0);
    Ok(busiest.context("no lane has run: use a workload such as rewrite")?.1.name.clone())
}

impl FromStr for Fault {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write a Unix time in seconds, and for one node /NAME after it";
        let (time, node) =
            text.split_once('/').map_or((text, None), |(time, node)| (time, Some(node.into())));
        let seconds = time.parse::<f64>().ok().filter(|seconds| (0.0..1e11).contains(seconds));
        Ok(Self { unix_ms: (seconds.ok_or(FORM)? * 1e3).round() as u64, node })
    }
}
