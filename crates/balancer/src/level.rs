//! Evens the load, since the busiest node sets the rate for all.
//!
//! A move is made only if it leaves both nodes clearly below where the busier was. So the largest
//! shares only ever fall, and under a steady load the moves come to an end.

use std::collections::BTreeSet;

use hopwire_model::{GroupId, NodeId, Reason};

use crate::board::Board;

/// How long an imbalance must last. A burst is over before any copy would be.
pub const PATIENCE_ROUNDS: u32 = 5;
/// Nodes whose shares differ by less than this part of the fair share are even.
const GAP_MIN: f64 = 0.12;
/// A move must gain this part of the fair share, or else half of all that it moves.
const GAIN_MIN: f64 = 0.04;
/// It takes this much more to begin than to go on, so that noise does not begin anything.
const INERTIA: f64 = 1.4;
/// Each link that it saves makes a move this much more attractive.
const AFFINITY_BONUS: f64 = 0.5;
/// So many of the least loaded nodes are considered for each move.
const TARGETS_MAX: usize = 48;

struct Move {
    group: GroupId,
    to: NodeId,
    is_only_the_lead: bool,
    merit: f64,
}

/// Returns whether it found any move. It leaves alone those that `will_split`.
pub fn plan(board: &mut Board, is_at_rest: bool, will_split: &BTreeSet<GroupId>) -> bool {
    let (fair, mut has_moved) = (board.fair_share(), false);
    let fair = if is_at_rest { INERTIA * fair } else { fair };
    for from in by_share(board).into_iter().rev() {
        if board.has_enough_moving() {
            break;
        }
        match best_move(from, fair, will_split, board) {
            Some(Move { group, to, is_only_the_lead: true, .. }) => board.move_lead(group, to),
            Some(Move { group, to, .. }) => board.move_replica(group, from, to, Reason::Load),
            None => continue,
        }
        has_moved = true;
    }
    has_moved
}

fn by_share(board: &Board) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(board.takers());
    nodes.sort_by(|&a, &b| board.share(a, 0.0).total_cmp(&board.share(b, 0.0)));
    nodes
}

/// A leader moves if that gains at least half as much as any replica, since nothing is copied.
fn best_move(
    from: NodeId,
    fair: f64,
    will_split: &BTreeSet<GroupId>,
    board: &Board,
) -> Option<Move> {
    let before = board.share(from, 0.0);
    let gain = |to: NodeId, work: f64| {
        let relieved = board.share(from, -work);
        let gain = before - relieved.max(board.share(to, work));
        let is_worthwhile =
            gain > (GAIN_MIN * fair).min((before - relieved) / 2.0).max(1e-6 * fair);
        (is_worthwhile && before - board.share(to, 0.0) > GAP_MIN * fair).then_some(gain)
    };
    let mut targets = by_share(board);
    targets.retain(|&to| before - board.share(to, 0.0) > GAP_MIN * fair);
    targets.retain(|&to| board.arriving(to) == 0 && board.leaving(from) < 2);
    targets.truncate(TARGETS_MAX);
    let mut moves = Vec::new();
    for group in
        board.groups_on(from).filter(|&it| it.controller().is_some() && !board.is_moving(it))
    {
        let (replicas, work) = (board.map.replicas(group), board.work(group, from));
        if will_split.contains(&group)
            || !board.map.can_move(group)
            || !replicas.nodes().all(|node| board.silence.is_well(node))
        {
            continue;
        }
        for to in replicas.other_than(from).filter(|&to| board.may_take(to)) {
            let merit = gain(to, work - board.work(group, to))
                .filter(|_| from == replicas.preferred_leader);
            moves.extend(merit.map(|it| Move {
                group,
                to,
                is_only_the_lead: true,
                merit: 2.0 * it,
            }));
        }
        for &to in targets.iter().filter(|&&to| !replicas.hosts(to)) {
            let Some(gain) = gain(to, work) else { continue };
            if board.gain_in_fitness(group, from, to) >= 0 {
                let merit = gain * (1.0 + AFFINITY_BONUS * board.affinity(group, from, to) as f64);
                moves.push(Move { group, to, is_only_the_lead: false, merit });
            }
        }
    }
    moves.into_iter().max_by(|one, other| one.merit.total_cmp(&other.merit))
}
