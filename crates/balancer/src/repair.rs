//! The moves that safety asks for. They come first, and go on while the balancer is paused.
//!
//! **They follow from the nodes that a group wants now, whatever it was ordered before.** A wanted node
//! gives way as soon as one with a better [`Prospect`] is at hand. So an order that cannot be carried out
//! is overtaken, and none is ever given onto a node that is silent.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hopwire_model::{GroupId, NodeId, Placement, REPLICAS, Reason, ReplicaSet, Standing};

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
    lacks_room: impl Fn(NodeId, GroupId) -> bool,
) -> Option<Objection> {
    let stays = |&it: &NodeId| it != node && map.standing(it) == Standing::Active;
    let objection = |group| {
        let replicas = map.replicas(group);
        let is_free =
            |&it: &NodeId| is_up(it) && !lacks_room(it, group) && replicas.wanted.on(it).is_none();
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
            let left = replicas.wanted.nodes().filter(stays).chain(heirs.iter().copied());
            let may_shrink = replicas.wanted.len() > REPLICAS.into()
                && spread(map, left) >= spread(map, replicas.wanted.nodes());
            let is_worse = heirs.iter().filter(is_as_fit).count() < rivals && !may_shrink;
            is_worse.then_some(Objection::WorseLayout(group))
        }
    };
    let objections = Vec::from_iter(map.groups_on(node).filter_map(objection));
    objections.into_iter().min_by_key(|it| matches!(it, Objection::WorseLayout(_)))
}

/// How many regions these lie in, up to the three that let a group lose any one.
fn spread(map: &Placement, nodes: impl IntoIterator<Item = NodeId>) -> usize {
    BTreeSet::from_iter(nodes.into_iter().map(|it| map.region(it))).len().min(REPLICAS.into())
}

/// How good a place a node is for a replica of one group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    /// It is dead, or a move would wait for it in vain.
    Useless,
    /// It is being drained, or is not ready. Either is better than a group that lacks a member.
    Stopgap,
    Good,
}

fn prospect(group: GroupId, node: NodeId, board: &Board) -> Prospect {
    let (replicas, silence) = (board.map.replicas(group), board.silence);
    // A controller's move ends only once all its members store the log. One that is merely silent gets
    // the same patience as at any other time.
    let is_awaited = !replicas.serves(node)
        || (replicas.is_moving() && group != GroupId::Directory && !silence.is_away(node));
    let is_active = board.map.standing(node) == Standing::Active;
    let is_useless = match replicas.wanted.on(node) {
        Some(_) => silence.is_given_up(node) || (is_awaited && silence.has_stalled(node)),
        None if replicas.hosts(node) => !silence.can_store(node),
        None => !(silence.can_store(node) && is_active && board.has_disk_for(group, node)),
    };
    // A host may be unready only because this very group is stopped.
    let is_ready = silence.is_ready(node) || replicas.hosts(node);
    if is_useless {
        Prospect::Useless
    } else if is_ready && is_active {
        Prospect::Good
    } else {
        Prospect::Stopgap
    }
}

/// Returns the retirements that are due.
pub fn plan(board: &mut Board) -> Vec<Action> {
    repair_directory(board);
    let controllers = board.map.controllers().map(GroupId::from);
    let mut groups = Vec::from_iter(controllers.filter(|&it| board.map.can_move(it, Reason::Dead)));
    // The largest first, so that the small ones fill the gaps.
    groups.sort_by(|&a, &b| {
        board.loads.of_replica(b, false).total_cmp(&board.loads.of_replica(a, false))
    });
    for repair in [replace_useless, drain, improve_layout] {
        // One order for each group, since two commands may reach the directory in either order.
        groups.retain(|&group| !repair(group, board));
    }
    let is_drained = |&node: &NodeId| {
        (board.map.standing(node) == Standing::Draining || board.silence.is_revoked(node))
            && board.map.holds_nothing(node)
    };
    board.map.nodes().filter(is_drained).map(Action::Retire).collect()
}

/// A group with no replica left to copy stays where it is, for its nodes to return.
fn replace_useless(group: GroupId, board: &mut Board) -> bool {
    let replicas = board.map.replicas(group);
    replicas.wanted.nodes().any(|node| prospect(group, node, board) == Prospect::Useless)
        && replicas.hosted.nodes().any(|node| !board.silence.is_away(node))
        && swap(group, board, |from, to, _| from == Prospect::Useless && to > from)
}

/// It lets a copy that is under way finish, since a group takes in all its newcomers together. One to a
/// node that is itself being drained is of no use, and may be one that never ends.
fn drain(group: GroupId, board: &mut Board) -> bool {
    let replicas = *board.map.replicas(group);
    let is_urgent = replicas.is_moving() || replicas.nodes().any(|it| board.silence.is_away(it));
    let newcomers = replicas.wanted.without(&replicas.serving);
    let first_to_go = if newcomers.is_empty() { replicas.wanted } else { newcomers };
    first_to_go.nodes().any(|node| board.map.standing(node) == Standing::Draining)
        && (is_urgent || !board.has_enough_moving())
        && swap(group, board, |from, to, _| from == Prospect::Stopgap && to > from)
}

/// It overtakes nothing.
fn improve_layout(group: GroupId, board: &mut Board) -> bool {
    let replicas = board.map.replicas(group);
    !replicas.is_moving()
        && board.map.can_move(group, Reason::Load)
        && !replicas.nodes().any(|it| board.silence.is_away(it))
        && swap(group, board, |_, to, gain| to == Prospect::Good && gain > 0)
}

/// Orders the best move of one replica that `is_due`, given the prospects of the two nodes and the gain
/// in fitness. Says whether it did.
fn swap(group: GroupId, board: &mut Board, is_due: fn(Prospect, Prospect, isize) -> bool) -> bool {
    let replicas = *board.map.replicas(group);
    let has_room =
        |&to: &NodeId| replicas.hosts(to) || replicas.hosted.len() < ReplicaSet::CAPACITY;
    let heirs = board.map.nodes().filter(|&to| replicas.wanted.on(to).is_none()).filter(has_room);
    let heirs = Vec::from_iter(heirs.map(|to| (to, prospect(group, to, board))));
    let merit = |(from, (to, heir))| {
        let (holder, gain) = (prospect(group, from, board), board.gain_in_fitness(group, from, to));
        // Without force, the layout counts for more than the drain.
        let is_kept = gain < 0
            && (holder == Prospect::Stopgap && board.unforced.contains(&from)
                || holder == Prospect::Useless && waits_for_region(group, from, board));
        let is_as_good = heir == Prospect::Good || board.unforced.contains(&to);
        // A host has the log already.
        let merit = (is_as_good, gain, heir, replicas.hosts(to));
        (is_due(holder, heir, gain) && !is_kept).then_some((merit, (from, to)))
    };
    let moves = replicas.wanted.nodes().flat_map(|from| heirs.iter().map(move |&to| (from, to)));
    let moves = Vec::from_iter(moves.filter_map(merit));
    // It waits for a node in the right place, however many are free elsewhere.
    let most = moves.iter().map(|&(merit, _)| merit).max();
    let burden = |&(from, to): &(NodeId, NodeId)| {
        let discount = 0.03 * board.affinity(group, from, to) as f64;
        board.share(to, board.work(group, from)) * (1.0 - discount)
    };
    let fittest = moves.into_iter().filter(|&(merit, _)| Some(merit) == most).map(|(_, it)| it);
    let best = fittest.min_by(|one, other| burden(one).total_cmp(&burden(other)));
    let best = best.filter(|&(_, to)| replicas.hosts(to) || board.arriving(to) < ARRIVALS_MAX);
    best.is_some_and(|(from, to)| order_move(group, from, to, board))
}

/// A move into a lost region waits for it, as that region's replicas do, unless the group has lost a member
/// for good or is to leave one by force. Any other heir would cost two copies, and a region meanwhile.
fn waits_for_region(group: GroupId, newcomer: NodeId, board: &Board) -> bool {
    let (map, silence) = (&board.map, board.silence);
    let may_wait = |node| {
        !silence.is_given_up(node)
            && (map.standing(node) == Standing::Active || board.unforced.contains(&node))
    };
    group != GroupId::Directory
        && silence.is_lost(map.region(newcomer), map)
        && map.replicas(group).nodes().chain([newcomer]).all(may_wait)
}

/// A busy leader that is drained hands over at once, when it is its turn to pause, and not whenever the
/// copy ends. Says whether the order was given.
fn order_move(group: GroupId, from: NodeId, to: NodeId, board: &mut Board) -> bool {
    let (replicas, nodes) = (*board.map.replicas(group), board.swapped(group, from, to));
    let reason = reason(group, &nodes, board);
    let is_pause = reason == Reason::Drain
        && from == replicas.preferred_leader
        && replicas.serves(from)
        && board.silence.is_well(from)
        && !board.loads.is_idle(group);
    if !is_pause {
        board.move_replica(group, from, to, reason);
    } else if board.may_move_lead(group) {
        let stand_ins =
            nodes.iter().copied().filter(|&it| replicas.serves(it) && board.may_take(it));
        let leader = stand_ins.min_by(|&a, &b| board.share(a, 0.0).total_cmp(&board.share(b, 0.0)));
        board.order(group, nodes, leader.unwrap_or(to), reason);
    } else {
        return false;
    }
    true
}

/// Why the group is to go from those that serve it to `nodes`.
fn reason(group: GroupId, nodes: &[NodeId], board: &Board) -> Reason {
    let replicas = board.map.replicas(group);
    let leaving = || replicas.nodes().filter(|node| !nodes.contains(node));
    if leaving().any(|node| board.silence.is_given_up(node)) {
        Reason::Dead
    } else if leaving().any(|node| board.map.standing(node) == Standing::Draining) {
        Reason::Drain
    } else if leaving().next().is_none() && nodes.len() == replicas.serving.len() {
        Reason::Stalled
    } else {
        Reason::Safety
    }
}

/// Each of its moves takes a lease, so one order makes all the changes that are due. Three replicas
/// also become five, or five three, as nodes come and go.
fn repair_directory(board: &mut Board) {
    let (group, replicas) = (GroupId::Directory, *board.map.replicas(GroupId::Directory));
    let fits = |nodes: &Vec<NodeId>| {
        let newcomers = nodes.iter().filter(|&&node| !replicas.hosts(node));
        replicas.hosted.len() + newcomers.count() <= ReplicaSet::CAPACITY
    };
    // Where overtaken orders have left the map no room, one that needs none clears them away.
    let choose = |kept: &[NodeId]| {
        let is_there = |it| replicas.is_moving() && replicas.hosts(it);
        (choose_directory(|_| true, kept, board).filter(fits))
            .or_else(|| choose_directory(is_there, kept, board))
    };
    // A node that is drained without force stays while the directory would lose a region with it.
    let without = choose(&[]);
    let is_kept = |&it: &NodeId| {
        let adds_a_region = |nodes: &Vec<NodeId>| {
            spread(&board.map, nodes.iter().copied().chain([it]))
                > spread(&board.map, nodes.clone())
        };
        board.unforced.contains(&it)
            && prospect(group, it, board) == Prospect::Stopgap
            && without.as_ref().is_some_and(adds_a_region)
    };
    let kept = Vec::from_iter(replicas.hosted.nodes().filter(is_kept));
    let Some(nodes) = (if kept.is_empty() { without } else { choose(&kept) }) else {
        _ = replicas.is_moving() && replace_useless(group, board);
        return;
    };
    let wanted = Vec::from_iter(replicas.wanted.nodes());
    let is_fitter = board.map.fitness(group, &nodes) > board.map.fitness(group, &wanted)
        && !wanted.iter().any(|&node| board.silence.is_away(node));
    if wanted.iter().any(|it| prospect(group, *it, board) < Prospect::Good && !nodes.contains(it))
        || (!replicas.is_moving() && (nodes.len() != wanted.len() || is_fitter))
    {
        let (leader, reason) = (nodes[0], reason(group, &nodes, board));
        board.order(group, nodes, leader, reason);
    }
}

/// The best nodes for the directory, its leader first. `None` if it should wait for some.
fn choose_directory(
    is_eligible: impl Fn(NodeId) -> bool,
    kept: &[NodeId],
    board: &Board,
) -> Option<Vec<NodeId>> {
    let (group, map, silence) = (GroupId::Directory, &board.map, board.silence);
    let (replicas, eligible) = (map.replicas(group), || map.nodes().filter(|&it| is_eligible(it)));
    let is_good = |it: &NodeId| prospect(group, *it, board) == Prospect::Good || kept.contains(it);
    let may_soon_be = |node| {
        map.standing(node) == Standing::Active
            && !(silence.is_given_up(node) || silence.has_stalled(node))
    };
    let size = map.directory_size(eligible().filter(|it| is_good(it) || may_soon_be(*it)));
    let mut able = Vec::from_iter(eligible().filter(is_good));
    // It waits for nodes in the right places, however many are free elsewhere.
    if able.len() < size || map.directory_size(able.iter().copied()) != size {
        return None;
    }
    let mut nodes = Vec::new();
    while nodes.len() < size {
        able.sort_by_cached_key(|&node| {
            let fitness = map.fitness(group, &[&nodes[..], &[node]].concat());
            let has_it = (replicas.wanted.on(node).is_some(), replicas.serves(node));
            let (leads, groups) =
                (node == replicas.preferred_leader, board.groups_on(node).count());
            (fitness, has_it, board.is_in_service(node), leads, Reverse(groups))
        });
        nodes.extend(able.pop());
    }
    Some(nodes)
}
