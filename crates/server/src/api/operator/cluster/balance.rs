//! How the API shows load, and what the balancer is doing about it.

use std::collections::BTreeMap;

use hopwire_balancer::Report;
use hopwire_directory::{Catalog, Switch};
use hopwire_model::{GroupId, NodeId, Reason, ReplicaSet};
use hopwire_protocol::Status;
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct LoadView {
    cores: u16,
    /// The time that its workers spent working or waiting for a core, over that of all its cores.
    busy: f32,
    requests_per_second: u32,
}

#[derive(Serialize, ToSchema)]
pub struct BalancerView<'a> {
    /// It then moves and splits nothing for the sake of load, but still drains and replaces.
    paused: bool,
    moves: Vec<MoveView<'a>>,
    /// Nodes that have been silent for so long that their replicas are made again on others.
    given_up: Vec<&'a str>,
    /// Regions most of whose nodes are silent. Their replicas are left where they are.
    lost_regions: Vec<&'a str>,
    /// Nodes that are given less than their cores would suggest, with their speed in percent.
    slow: BTreeMap<&'a str, u8>,
}

#[derive(Serialize, ToSchema)]
struct MoveView<'a> {
    /// Null for the directory.
    controller: Option<u16>,
    from: Vec<&'a str>,
    to: Vec<&'a str>,
    /// `load`, `dead`, `drain`, `safety` or `stalled`.
    #[schema(value_type = String)]
    reason: Reason,
}

impl LoadView {
    pub fn of(&Report { cores, busy, requests_per_second, .. }: &Report) -> Self {
        Self { cores, busy, requests_per_second }
    }
}

impl<'a> BalancerView<'a> {
    pub fn new(catalog: &'a Catalog, statuses: &[Status]) -> Self {
        let map = catalog.placement();
        let names = |ids: ReplicaSet| ids.nodes().map(|node| map.name(node)).collect();
        let describe = |group: GroupId| {
            let replicas = map.replicas(group);
            Some(MoveView {
                controller: group.controller().map(|controller| controller.0),
                from: names(replicas.hosted.without(&replicas.wanted)),
                to: names(replicas.wanted.without(&replicas.serving)),
                reason: replicas.reason?,
            })
        };
        let findings = statuses.iter().find_map(|it| it.findings.clone()).unwrap_or_default();
        // The balancer's map may be ahead of this node's.
        let name = |node: NodeId| map.has_node(node).then(|| map.name(node));
        let lost = map.regions().filter(|region| findings.lost_regions.contains(region));
        Self {
            paused: !catalog.is_on(Switch::Balancer),
            moves: map.groups().filter_map(describe).collect(),
            given_up: findings.given_up.iter().copied().filter_map(name).collect(),
            lost_regions: lost.map(|region| map.region_name(region)).collect(),
            slow: findings.slow.iter().filter_map(|&(node, it)| Some((name(node)?, it))).collect(),
        }
    }
}
