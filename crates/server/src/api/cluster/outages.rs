//! The groups that nothing but an operator, or a node's return, can start again.

use std::collections::BTreeSet;

use hopwire_consensus::Configuration;
use hopwire_model::{GroupId, NodeId, Placement, ReplicaId};
use hopwire_protocol::Status;
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct OutageView<'a> {
    /// Null for the directory.
    controller: Option<u16>,
    /// The nodes that are down, and that it waits for.
    needs: Vec<&'a str>,
    /// They are a quorum, so empty disks in the place of all could lose what was acknowledged.
    at_risk: bool,
    /// Nodes that have restarted, and with whose disks trusted it would go on without those.
    trustable: Vec<&'a str>,
}

impl<'a> OutageView<'a> {
    pub fn all(map: &'a Placement, statuses: &[Status]) -> Vec<Self> {
        map.groups().filter_map(|group| Self::of(group, map, statuses)).collect()
    }

    fn of(group: GroupId, map: &'a Placement, statuses: &[Status]) -> Option<Self> {
        let of_node = |node: NodeId| statuses.iter().find(|status| status.node == node);
        let status = |id: ReplicaId| Some(&of_node(id.node)?.replica(group)?.consensus);
        let is_down = |id: ReplicaId| of_node(id.node).is_none();
        let awaited = |id| status(id).into_iter().flat_map(|it| it.waiting_for.iter().copied());
        let is_waiting = |id| awaited(id).any(is_down);

        let replicas = map.replicas(group);
        let informed = replicas.hosted.into_iter().filter_map(status);
        let newest =
            informed.filter(|it| !it.configuration.voters.is_empty()).max_by_key(|it| it.last);
        let placed = Configuration { voters: replicas.serving, ..Configuration::default() };
        let configuration = newest.map_or(placed, |it| it.configuration);
        if configuration.is_quorum(|id| !is_down(id) && !is_waiting(id)) {
            return None;
        }

        let voters = || replicas.hosted.into_iter().filter(|&id| configuration.is_voter(id));
        let needs = voters().chain(voters().flat_map(awaited)).filter(|&id| is_down(id));
        let could_go_on = configuration.is_quorum(|id| !is_down(id));
        let trustable = voters().filter(|&id| could_go_on && is_waiting(id));
        Some(Self {
            controller: group.controller().map(|controller| controller.0),
            needs: names(needs, map),
            at_risk: configuration.is_quorum(is_down),
            trustable: names(trustable, map),
        })
    }
}

/// A replica may know of a node that this map does not have yet.
fn names(replicas: impl Iterator<Item = ReplicaId>, map: &Placement) -> Vec<&str> {
    let nodes = BTreeSet::from_iter(replicas.map(|id| id.node).filter(|&node| map.has_node(node)));
    nodes.into_iter().map(|node| map.name(node)).collect()
}
