//! The groups that are stopped for want of nodes, and what can start them again.

use std::collections::BTreeSet;

use hopwire_consensus::{Configuration, Refusal};
use hopwire_model::{GroupId, NodeId, Placement, ReplicaId, Standing};
use hopwire_protocol::Status;
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct OutageView<'a> {
    /// Null for the directory.
    controller: Option<u16>,
    /// The nodes that are down, and that it waits for.
    needs: Vec<&'a str>,
    /// Empty disks in the place of all those could lose what was acknowledged.
    at_risk: bool,
    /// Nodes that have restarted, and wait. It goes on if one of them is started with `--gone` for
    /// each node that it needs.
    waiting: Vec<&'a str>,
    /// No replica that is up has all that was committed.
    lacks_commits: bool,
    /// A controller's replica that is up has every commit, and can fill new ones.
    has_survivor: bool,
    /// The balancer will give that replica a node to fill, so no operator is needed.
    mends_itself: bool,
}

impl<'a> OutageView<'a> {
    pub fn all(map: &'a Placement, revoked: &[NodeId], statuses: &[Status]) -> Vec<Self> {
        let mut all =
            Vec::from_iter(map.groups().filter_map(|it| Self::of(it, map, revoked, statuses)));
        if all.iter().any(|it| it.controller.is_none()) {
            all.iter_mut().for_each(|it| it.mends_itself = false);
        }
        all
    }

    fn of(
        group: GroupId,
        map: &'a Placement,
        revoked: &[NodeId],
        statuses: &[Status],
    ) -> Option<Self> {
        let of_node = |node: NodeId| statuses.iter().find(|status| status.node == node);
        let replica = |id: ReplicaId| of_node(id.node)?.replica(group);
        let status = |id| Some(&replica(id)?.consensus);
        let is_node_down = |node: NodeId| of_node(node).is_none();
        let is_down = |id: ReplicaId| is_node_down(id.node);
        let awaited = |id| replica(id).into_iter().flat_map(|it| it.waiting_for());
        let is_waiting = |id| awaited(id).any(is_node_down);

        let replicas = map.replicas(group);
        let running = || replicas.hosted.into_iter().filter_map(status);
        let newest =
            running().filter(|it| !it.configuration.voters.is_empty()).max_by_key(|it| it.last);
        let placed = Configuration::settled(replicas.epoch, replicas.serving);
        let configuration = newest.map_or(placed, |it| it.configuration);
        let is_unable = |it: &hopwire_consensus::Status| {
            it.leader.is_none() && (it.lacks_commits() || it.refusal == Some(Refusal::LacksVotes))
        };
        let is_led = running().any(|it| it.leader.is_some());
        // Empty disks never found a directory, and none of them can know what it had committed.
        let is_emptied =
            group == GroupId::Directory && running().map(|it| it.last.index).max() == Some(0);
        // A controller's laggard says so in any election, so all its replicas must be unable.
        let lacks_commits = !is_led
            && (group == GroupId::Directory || running().all(is_unable))
            && (is_emptied || running().any(|it| it.lacks_commits()))
            && !replicas.hosted.into_iter().any(is_waiting);
        // The directory's log can run while its time cannot: see `hopwire_clock::Testimony`.
        let latest =
            replicas.hosted.into_iter().filter_map(replica).max_by_key(|it| it.consensus.applied);
        let seats = latest.map_or(&[][..], |it| &it.seats_need);
        let stop_time = time_waits_for(seats, is_node_down);
        // One replica of a controller that need not wait is enough to claim a term.
        let goes_on = match group {
            GroupId::Directory => {
                stop_time.is_empty()
                    && configuration
                        .is_quorum_without(revoked, |id| !is_down(id) && !is_waiting(id))
            }
            GroupId::Controller(_) => {
                configuration.is_quorum(|id| !is_down(id)) && !running().all(is_unable)
            }
        };
        let voters = || replicas.hosted.into_iter().filter(|&id| configuration.is_voter(id));
        // A demoted member may stand in for one of two voters.
        let wants_a_stand_in = configuration.voters.len() == 2
            && configuration.voters.nodes().any(|node| revoked.contains(&node));
        let stand_ins = configuration.members.nodes().filter(|_| wants_a_stand_in);
        let needed = voters().map(|id| id.node).chain(voters().flat_map(awaited)).chain(stand_ins);
        let down = Vec::from_iter(needed.filter(|&node| is_node_down(node)).chain(stop_time));
        if !lacks_commits && (goes_on || down.is_empty()) {
            return None;
        }

        let could_go_on = !lacks_commits
            && (group != GroupId::Directory || configuration.is_quorum_without(&down, |_| true));
        let is_stuck = |&id: &ReplicaId| match group {
            GroupId::Directory => !is_down(id),
            GroupId::Controller(_) => is_waiting(id),
        };
        let has_survivor =
            group != GroupId::Directory && running().any(|it| it.last.index > 0 && !is_unable(it));
        Some(Self {
            controller: group.controller().map(|controller| controller.0),
            needs: names(down.into_iter(), map),
            at_risk: lacks_commits || configuration.is_quorum(is_down),
            waiting: names(
                voters().filter(|id| could_go_on && is_stuck(id)).map(|id| id.node),
                map,
            ),
            lacks_commits,
            has_survivor,
            mends_itself: has_survivor && will_get_a_second(group, map, statuses),
        })
    }
}

/// The absent nodes among those that time's seats need, unless most seats can speak without them.
pub fn time_waits_for(seats_need: &[NodeId], is_absent: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let absent = Vec::from_iter(seats_need.iter().copied().filter(|&node| is_absent(node)));
    if 2 * absent.len() < seats_need.len() { Vec::new() } else { absent }
}

/// Whether a controller that has one member left is wanted on another node that is up, or soon will be.
fn will_get_a_second(group: GroupId, map: &Placement, statuses: &[Status]) -> bool {
    let replicas = map.replicas(group);
    let is_up = |node| statuses.iter().any(|status| status.node == node);
    let is_free = |&Status { node, ref load, .. }: &Status| {
        map.has_node(node)
            && replicas.wanted.on(node).is_none()
            && (replicas.hosts(node) || map.standing(node) == Standing::Active)
            && !load.cannot_store
    };
    let will_be_given_up = |node| {
        let mut findings = statuses.iter().filter_map(|status| status.findings.as_ref());
        findings
            .any(|it| it.given_up.contains(&node) || !it.lost_regions.contains(&map.region(node)))
    };
    replicas.wanted.nodes().filter(|&node| is_up(node)).count() >= 2
        || (statuses.iter().any(is_free)
            && replicas.wanted.nodes().any(|node| !is_up(node) && will_be_given_up(node)))
}

/// A replica may know of a node that this map does not have yet.
fn names(nodes: impl Iterator<Item = NodeId>, map: &Placement) -> Vec<&str> {
    let nodes = BTreeSet::from_iter(nodes.filter(|&node| map.has_node(node)));
    nodes.into_iter().map(|node| map.name(node)).collect()
}
