//! The moves that safety asks for. They come first, and go on while the balancer is paused.

use std::cmp::Reverse;

use hopwire_model::{GroupId, NodeId, Placement, REPLICAS, Reason, Standing};

use crate::Action;
use crate::board::Board;

/// How many replicas are copied to one node at a time.
const ARRIVALS_MAX: usize = 2;

/// Why a node should not be drained.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Objection {
    /// Too few working nodes would be left to hold it.
    NoRoom(GroupId),
    /// It would lose a region, or for a homed controller its home.
    WorseLayout(GroupId),
    /// Too few of its replicas are up to agree on any change.
    NoMajority(GroupId),
}

/// `is_up` need only be a guess: whatever happens, no replica leaves before its heir is ready.
pub fn objection_to_draining(
    map: &Placement,
    node: NodeId,
    is_up: impl Fn(NodeId) -> bool,
) -> Option<Objection> {
    let stays = |&it: &NodeId| it != node && map.standing(it) == Standing::Active;
    let objection = |group| {
        let replicas = map.replicas(group);
        let is_free = |&it: &NodeId| is_up(it) && replicas.wanted.on(it).is_none();
        let heirs = Vec::from_iter(map.nodes().filter(stays).filter(is_free));
        let leaving = replicas.wanted.nodes().filter(|it| !stays(it));
        let fitness = |heir| {
            let nodes = replicas.wanted.nodes().map(|it| if it == node { heir } else { it });
            map.fitness(group, &Vec::from_iter(nodes))
        };
        let is_as_fit = |&&heir: &&NodeId| fitness(heir) >= fitness(node);
        let rivals = leaving.clone().filter(|&it| map.share_a_region(it, node)).count();
        if 2 * replicas.nodes().filter(|&it| is_up(it)).count() <= replicas.serving.len() {
            Some(Objection::NoMajority(group))
        } else if replicas.wanted.len() - leaving.clone().count() + heirs.len() < REPLICAS.into() {
            Some(Objection::NoRoom(group))
        } else {
            let may_shrink = replicas.wanted.len() > REPLICAS.into();
            let is_worse = heirs.iter().filter(is_as_fit).count() < rivals && !may_shrink;
            is_worse.then_some(Objection::WorseLayout(group))
        }
    };
    let objections = Vec::from_iter(map.groups_on(node).filter_map(objection));
    objections.into_iter().min_by_key(|it| matches!(it, Objection::WorseLayout(_)))
}

/// Returns the retirements that are due.
pub fn plan(board: &mut Board) -> Vec<Action> {
    let mut groups = Vec::from_iter(board.map.groups().filter(|&it| board.map.can_move(it)));
    // The largest first, so that the small ones fill the gaps.
    groups.sort_by(|&a, &b| {
        board.loads.of_replica(b, false).total_cmp(&board.loads.of_replica(a, false))
    });
    groups.iter().for_each(|&group| take_back_if_stalled(group, board));
    repair_directory(board);
    groups.retain(|&group| group != GroupId::Directory);
    for reason in [Reason::Dead, Reason::Drain, Reason::Safety] {
        groups.iter().for_each(|&group| repair(group, reason, board));
    }
    let is_drained = |&node: &NodeId| {
        (board.map.standing(node) == Standing::Draining || board.silence.is_revoked(node))
            && board.map.groups_on(node).count() == 0
    };
    board.map.nodes().filter(is_drained).map(Action::Retire).collect()
}

fn take_back_if_stalled(group: GroupId, board: &mut Board) {
    let replicas = *board.map.replicas(group);
    let newcomers = replicas.wanted.without(&replicas.serving);
    if newcomers.nodes().any(|node| board.silence.has_stalled(node)) {
        take_back(group, board);
    }
}

/// Orders the group to stay on the nodes that serve it.
pub fn take_back(group: GroupId, board: &mut Board) {
    let replicas = *board.map.replicas(group);
    let is_here = |&node: &NodeId| !board.silence.is_away(node);
    let leader = replicas
        .starting_at(replicas.preferred_leader)
        .filter(|&it| replicas.serves(it))
        .find(is_here);
    if let Some(leader) = leader {
        board.order(group, replicas.nodes().collect(), leader, Reason::Stalled);
    }
}

/// An order that cannot be carried out would only stand in the way of a better one. The directory
/// needs a majority for that, and a controller one survivor.
fn takes_orders(group: GroupId, board: &Board) -> bool {
    let replicas = board.map.replicas(group);
    let here = replicas.nodes().filter(|&node| !board.silence.is_away(node)).count();
    let is_given_up = |node| board.silence.is_given_up(node);
    match group {
        GroupId::Directory => {
            let left = replicas.nodes().filter(|&node| !board.silence.is_revoked(node)).count();
            !board.is_moving(group) && 2 * here > left
        }
        // A move ends only once all its replicas have the log, which a dead one never will.
        GroupId::Controller(_) => {
            let is_stranded =
                replicas.serving == replicas.wanted && replicas.nodes().any(is_given_up);
            here > 0 && (!board.is_moving(group) || is_stranded)
        }
    }
}

/// Each of its moves takes a lease, so one order makes all the changes that are due. Three replicas
/// also become five, or five three, as nodes come and go.
fn repair_directory(board: &mut Board) {
    let (group, map, silence) = (GroupId::Directory, &board.map, board.silence);
    let replicas = map.replicas(group);
    let stays =
        |&node: &NodeId| map.standing(node) == Standing::Active && !silence.is_given_up(node);
    let able = map.nodes().filter(stays).filter(|&it| replicas.serves(it) || board.may_take(it));
    let (mut able, size) = (Vec::from_iter(able), map.directory_size(map.nodes().filter(stays)));
    // It waits for nodes in the right places, however many are free elsewhere.
    let has_room = able.len() >= size && map.directory_size(able.iter().copied()) == size;
    if !has_room || !takes_orders(group, board) {
        return;
    }
    let mut nodes = Vec::new();
    while nodes.len() < size {
        able.sort_by_cached_key(|&node| {
            let fitness = map.fitness(group, &[&nodes[..], &[node]].concat());
            let (leads, groups) =
                (node == replicas.preferred_leader, board.groups_on(node).count());
            (fitness, replicas.serves(node), board.may_take(node), leads, Reverse(groups))
        });
        nodes.extend(able.pop());
    }
    let is_fitter = map.fitness(group, &nodes)
        > map.fitness(group, &Vec::from_iter(replicas.nodes()))
        && !replicas.nodes().any(|node| silence.is_away(node));
    let reason = if replicas.nodes().any(|node| silence.is_given_up(node)) {
        Reason::Dead
    } else if !replicas.nodes().all(|node| stays(&node)) {
        Reason::Drain
    } else if size != replicas.serving.len() || is_fitter {
        Reason::Safety
    } else {
        return;
    };
    let leader = nodes[0];
    board.order(group, nodes, leader, reason);
}

/// Moves at most one of the group's replicas.
fn repair(group: GroupId, reason: Reason, board: &mut Board) {
    let replicas = *board.map.replicas(group);
    if !takes_orders(group, board) {
        return;
    }
    if replicas.is_moving() && reason != Reason::Dead {
        return;
    }
    let is_whole = !replicas.nodes().any(|it| board.silence.is_away(it));
    if reason == Reason::Drain && is_whole && board.has_enough_moving() {
        return;
    }
    let must_go = |&node: &NodeId| match reason {
        Reason::Dead => board.silence.is_given_up(node),
        Reason::Drain => board.map.standing(node) == Standing::Draining,
        _ => is_whole,
    };
    let heirs = |from| board.takers().filter(|&to| !replicas.hosts(to)).map(move |to| (from, to));
    let fitness = |&(from, to): &(NodeId, NodeId)| board.gain_in_fitness(group, from, to);
    let moves = Vec::from_iter(replicas.nodes().filter(must_go).flat_map(heirs));
    // It waits for a node in the right place, however many are free elsewhere.
    let best_fitness = moves.iter().map(fitness).max();
    if reason == Reason::Safety && best_fitness <= Some(0) {
        return;
    }
    let burden = |&(from, to): &(NodeId, NodeId)| {
        let discount = 0.03 * board.affinity(group, from, to) as f64;
        board.share(to, board.work(group, from)) * (1.0 - discount)
    };
    let fittest = moves.into_iter().filter(|it| Some(fitness(it)) == best_fitness);
    let best = fittest.min_by(|one, other| burden(one).total_cmp(&burden(other)));
    if let Some((from, to)) = best.filter(|&(_, to)| board.arriving(to) < ARRIVALS_MAX) {
        board.move_replica(group, from, to, reason);
    }
}
