//! What the nodes' services and speeds mean for the lead of each group.
//!
//! A lead is about as much work as all else that a node does, and moving one interrupts its group. So leads
//! move one at a time, and each to the replica that would have most time for it.

use std::collections::BTreeMap;

use hopwire_consensus::{Rank, Willingness};
use hopwire_model::{GroupId, Impairment, NodeId, Placement, ServiceState};
use hopwire_task::View;

/// A node is clearly quicker than another if it gets this many times as much of its processor time. Two
/// nodes that are slowed alike can measure a quarter apart.
const CLEARLY_QUICKER: f32 = 1.4;
/// A node with too much work passes on a lead only if that gives the lead this many times as much time.
const CLEARLY_MORE_ROOM: f32 = 1.3;

/// How `peer` compares with this node, as a place for the lead of `group`.
pub fn rank(group: GroupId, peer: NodeId, view: &View) -> Rank {
    let [own, theirs] = [view.me, peer].map(|it| f32::from(view.peers.speed(it)));
    let [own_service, their_service] = [view.me, peer].map(|it| view.peers.service(it));
    let has_more_room = || {
        let leads = |node| led_by(node, view).count();
        group != GroupId::Directory
            && view.peers.leads_allowed().is_some()
            && their_service.is_full()
            && room(peer, leads(peer) + 1, view)
                >= CLEARLY_MORE_ROOM * room(view.me, leads(view.me), view)
    };
    match their_service.state {
        _ if their_service.cause == Some(Impairment::Disk) => Rank::Aside,
        _ if own_service.cause == Some(Impairment::Disk) => Rank::Stronger,
        _ if own >= CLEARLY_QUICKER * theirs => Rank::Weaker,
        _ if theirs >= CLEARLY_QUICKER * own || has_more_room() => Rank::Stronger,
        ServiceState::Serving => Rank::Equal,
        ServiceState::FollowerOnly | ServiceState::Out => Rank::Aside,
    }
}

/// Which follower should take `group` from a leader that has stepped aside. That leader's other groups may
/// move at the same moment, so every replica deals them all out in the same way.
pub fn heir(group: GroupId, view: &View) -> Option<NodeId> {
    let leader = view.leader(group.controller()?);
    if view.peers.service(leader).is_full() && view.peers.speed(leader) >= super::SPEED_IN_DOUBT {
        return None;
    }
    let mut leads = BTreeMap::new();
    let mut deal = |group: GroupId| {
        let followers = view.placement().replicas(group).other_than(leader);
        let burdens = followers.filter(|&it| !view.peers.is_suspect(it)).map(|node| {
            let leads = *leads.entry(node).or_insert_with(|| led_by(node, view).count());
            (
                view.peers.service(node).state != ServiceState::Serving,
                leads,
                !view.peers.service(node).is_full(),
                node,
            )
        });
        let (.., heir) = burdens.min()?;
        leads.entry(heir).and_modify(|it| *it += 1);
        Some(heir)
    };
    let order = Vec::from_iter(claims(leader, view).filter(|&it| is_led_by(it, leader, view)));
    order.into_iter().rev().map(|it| (it, deal(it))).find(|&(it, _)| it == group)?.1
}

/// Whether this node's replica of `group` should lead.
pub fn willingness(group: GroupId, view: &View) -> Willingness {
    let cause = || view.peers.service(view.me).cause;
    if group == GroupId::Directory {
        // While a group is short, each of its commits waits for the directory's leader, which is cheap to move.
        let is_weak = cause() == Some(Impairment::Cores);
        return if is_weak { Willingness::Yielding } else { Willingness::Willing };
    }
    let Some(allowed) = view.peers.leads_allowed() else { return Willingness::Willing };
    let is_allowed = claims(view.me, view).take(allowed.into()).any(|it| it == group);
    match cause() {
        _ if is_allowed || !has_a_stand_in(group, view) => Willingness::Willing,
        Some(Impairment::Cores | Impairment::Disk | Impairment::Busy) => Willingness::Yielding,
        _ => Willingness::Reluctant,
    }
}

/// The leads that `node` has or should have, in the order in which it keeps them.
pub fn claims(node: NodeId, view: &View) -> impl Iterator<Item = GroupId> {
    let map = view.placement();
    let borrowed = led_by(node, view).filter(move |&it| map.replicas(it).preferred_leader != node);
    preferred_leads(map, node).chain(borrowed)
}

pub fn is_led_by(group: GroupId, node: NodeId, view: &View) -> bool {
    group.controller().is_some_and(|it| view.leader(it) == node)
}

pub fn preferred_leads(map: &Placement, node: NodeId) -> impl Iterator<Item = GroupId> {
    let controllers = map.controllers().map(GroupId::from);
    controllers.filter(move |&it| map.replicas(it).preferred_leader == node)
}

/// Whether `group` has another replica that serves, and is staying.
pub fn has_a_stand_in(group: GroupId, view: &View) -> bool {
    let replicas = view.placement().replicas(group);
    replicas.wanted.nodes().filter(|&it| it != view.me && replicas.serves(it)).any(|it| {
        !view.peers.is_suspect(it) && view.peers.service(it).state == ServiceState::Serving
    })
}

fn led_by(node: NodeId, view: &View) -> impl Iterator<Item = GroupId> {
    view.placement().controllers().filter(move |&it| view.leader(it) == node).map(GroupId::from)
}

/// The time that `node` would have for each of so many leads.
fn room(node: NodeId, leads: usize, view: &View) -> f32 {
    f32::from(view.peers.speed(node)) / (leads + 1) as f32
}
