//! Whom a fault strikes. A node is chosen for its part in one group, and takes all its replicas with it.

use std::fmt;
use std::time::Duration;

use hopwire_local::DevNode;
use hopwire_model::RegionId;
use rand::Rng;

use super::{CONTROL_TIMEOUT, Nemesis};

pub struct Victims {
    pub names: Vec<String>,
    role: &'static str,
}

impl fmt::Display for Victims {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.role, self.names.join(" "))
    }
}

impl Nemesis<'_> {
    pub(super) async fn choose_victims(&mut self) -> Victims {
        let group = self.choose_group().await;
        let region = self.random.random_range(0..3);
        let (role, names) = match self.random.random_range(0..20) {
            0..7 => ("a leader", group[..1].to_vec()),
            7..10 => ("a follower", group[1..2].to_vec()),
            10..12 => ("a leader and a follower", group[..2].to_vec()),
            12 => ("a whole group", group),
            // A coordinator and a participant's majority together, which is when holds must stay.
            13..15 => {
                let mut names =
                    [&group[..=group.len() / 2], &self.choose_group().await[..1]].concat();
                names.sort();
                names.dedup();
                ("a majority and another leader", names)
            }
            15..18 => ("a region", self.names_in_region(region)),
            _ => ("everything", self.names_where(|_| true)),
        };
        Victims { names, role }
    }

    /// The nodes of one controller or of the directory, with the leader first if one is known.
    /// It draws the same numbers whoever leads, so that a seed keeps its series of faults.
    pub(super) async fn choose_group(&mut self) -> Vec<String> {
        let groups: Vec<_> = self.placement.groups().collect();
        let chosen = groups[self.random.random_range(0..groups.len())];
        let nodes = self.placement.replicas(chosen).nodes();
        let mut group = Vec::from_iter(nodes.map(|node| self.placement.name(node).to_owned()));
        let client = self.cluster.client().clone();
        let client = client.with_timeout(CONTROL_TIMEOUT).with_patience(Duration::ZERO);
        let cluster = client.cluster().await.ok();
        let controller = chosen.controller().map(|controller| controller.0);
        let replicas = || cluster.iter().flat_map(|cluster| cluster.replicas_of(controller));
        // It may have moved, or be moving.
        if cluster.is_some() {
            group = replicas().map(|(node, _)| node.name.clone()).collect();
        }
        group.rotate_left(self.random.random_range(0..3));
        group.sort_by_key(|name| !replicas().any(|(node, it)| node.name == *name && it.leader));
        group
    }

    pub(super) fn names_in_region(&self, region: u8) -> Vec<String> {
        let region = self.placement.region_name(RegionId(region));
        self.names_where(|node| node.region == region)
    }

    pub(super) fn names_where(&self, wanted: impl Fn(&DevNode) -> bool) -> Vec<String> {
        self.manifest
            .nodes
            .iter()
            .filter(|node| wanted(node))
            .map(|node| node.name.clone())
            .collect()
    }
}
