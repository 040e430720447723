//! Load, the moves that even it, and taking nodes out of the cluster.

use std::collections::BTreeMap;

use http::Method;
use serde::{Deserialize, Serialize};

use crate::{Client, Error};

/// How hard a node is working.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// How many it uses.
    pub cores: u16,
    /// The time that its workers spent working or waiting for a core, over that of all its cores.
    pub busy: f32,
    /// From its own clients.
    pub requests_per_second: u32,
}

/// What the balancer is doing, and what it has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balancer {
    /// It then moves and splits nothing for the sake of load, but still drains and replaces.
    pub paused: bool,
    /// Those that are under way.
    pub moves: Vec<Move>,
    /// Nodes that have been silent for so long that their replicas are made again on others.
    pub given_up: Vec<String>,
    /// Regions most of whose nodes are silent. Their replicas are left where they are.
    pub lost_regions: Vec<String>,
    /// Nodes that are given less than their cores would suggest, with their speed in percent.
    pub slow: BTreeMap<String, u8>,
}

/// A change of one group's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// `None` for the directory.
    pub controller: Option<u16>,
    /// The nodes that will lose their replicas.
    pub from: Vec<String>,
    /// The nodes that are gaining one.
    pub to: Vec<String>,
    /// `load`, `dead`, `drain`, `safety` or `stalled`.
    pub reason: String,
}

/// How far a node has been drained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// Whether it is being drained at all.
    pub standing: Standing,
    /// How many it still holds.
    pub replicas: usize,
}

/// Whether a node is staying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is.
    Active,
    /// Its replicas are being moved away.
    Draining,
    /// It has left for good.
    Retired,
}

impl Client {
    /// Begins to move every replica off a node, which is then retired. With `force`, even if some
    /// controllers will then lie in fewer regions.
    pub async fn drain(&self, node: &str, force: bool) -> Result<Drain, Error> {
        let path = format!("/v1/nodes/{node}/drain?force={force}");
        self.replace(Method::PUT, &path, Default::default()).await?.success()?.json()
    }

    /// Keeps a node that is being drained.
    pub async fn cancel_drain(&self, node: &str) -> Result<Drain, Error> {
        let path = format!("/v1/nodes/{node}/drain");
        self.replace(Method::DELETE, &path, Default::default()).await?.success()?.json()
    }

    /// Of the latest node of that name.
    pub async fn drain_progress(&self, node: &str) -> Result<Drain, Error> {
        self.fetch(&format!("/v1/nodes/{node}/drain")).await?.success()?.json()
    }
}
