//! What the nodes' services and speeds mean for the lead of each group.

use hopwire_consensus::{Rank, Willingness};
use hopwire_model::{GroupId, Impairment, NodeId, Placement, ServiceState};
use hopwire_task::View;

/// A node is clearly quicker than another if it gets this many times as much of its processor time. Two
/// nodes that are slowed alike can measure a quarter apart.
const CLEARLY_QUICKER: f32 = 1.4;

/// How `peer` compares with this node, as a place for a lead.
pub fn rank(peer: NodeId, view: &View) -> Rank {
    let [own, theirs] = [view.me, peer].map(|it| f32::from(view.peers.speed(it)));
    let has_slow_disk = |node| view.peers.service(node).cause == Some(Impairment::Disk);
    match view.peers.service(peer).state {
        _ if has_slow_disk(peer) => Rank::Aside,
        _ if has_slow_disk(view.me) || theirs >= CLEARLY_QUICKER * own => Rank::Stronger,
        _ if own >= CLEARLY_QUICKER * theirs => Rank::Weaker,
        ServiceState::Serving => Rank::Equal,
        ServiceState::FollowerOnly | ServiceState::Out => Rank::Aside,
    }
}

/// Whether this node's replica of `group` should lead.
pub fn willingness(group: GroupId, view: &View) -> Willingness {
    let Some(allowed) = view.peers.leads_allowed() else { return Willingness::Willing };
    let rank = preferred_leads(view.placement(), view.me).position(|it| it == group);
    match view.peers.service(view.me).cause {
        _ if rank.unwrap_or(0) < allowed.into() || !has_a_stand_in(group, view) => {
            Willingness::Willing
        }
        Some(Impairment::Cores | Impairment::Disk) => Willingness::Yielding,
        _ => Willingness::Reluctant,
    }
}

pub fn preferred_leads(map: &Placement, node: NodeId) -> impl Iterator<Item = GroupId> {
    let controllers = map.groups_on(node).filter(|&it| it != GroupId::Directory);
    controllers.filter(move |&it| map.replicas(it).preferred_leader == node)
}

/// Whether `group` has another replica that serves, and is staying.
pub fn has_a_stand_in(group: GroupId, view: &View) -> bool {
    let replicas = view.placement().replicas(group);
    replicas.wanted.nodes().filter(|&it| it != view.me && replicas.serves(it)).any(|it| {
        !view.peers.is_suspect(it) && view.peers.service(it).state == ServiceState::Serving
    })
}
