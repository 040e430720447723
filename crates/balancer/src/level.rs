//! Evens the load, since the busiest node sets the rate for all.
//!
//! A move is made only if it leaves both nodes clearly below where the busier was. So the largest
//! shares only ever fall, and under a steady load the moves come to an end. On machines whose
//! speeds keep changing they would not, so [`Fatigue`] asks ever more of a move.

use std::collections::BTreeSet;

use hopwire_model::{GroupId, NodeId, Reason, Standing};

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

/// A gap of so many times the least is always worth closing, such as that to a new machine.
const FATIGUE_MAX: f64 = 5.0;
/// The load is a new one once this part of it has gone to other controllers, for longer than a
/// node's stall would explain.
const SHIFT: f64 = 0.04;
const SHIFT_ROUNDS: u32 = 20;
/// So many small moves for each node cause no fatigue, and each as many again add the least gap.
const MOVES_PER_NODE: f64 = 0.3;

/// The moves that have been made to close small gaps, since the load or the nodes last changed.
#[derive(Clone, Default)]
pub struct Fatigue {
    moves: usize,
    nodes: usize,
    /// Each controller's part of the work when the count began, by its id.
    parts: Vec<f64>,
    rounds_shifted: u32,
}

impl Fatigue {
    pub fn follow(&mut self, board: &Board) {
        let work = board.map.controller_ids().map(|it| board.loads.of_replica(it.into(), false));
        let work = Vec::from_iter(work);
        let stays = |&node: &NodeId| {
            board.map.standing(node) == Standing::Active && !board.silence.is_given_up(node)
        };
        let (all, nodes) = (work.iter().sum::<f64>(), board.map.nodes().filter(stays).count());
        let parts = Vec::from_iter(work.into_iter().map(|it| it / all));
        let before = self.parts.iter().chain(std::iter::repeat(&0.0));
        let shift: f64 = parts.iter().zip(before).map(|(now, then)| (now - then).max(0.0)).sum();
        self.rounds_shifted = if shift > SHIFT { self.rounds_shifted + 1 } else { 0 };
        if self.rounds_shifted >= SHIFT_ROUNDS || nodes != self.nodes {
            *self = Self { moves: 0, nodes, parts, rounds_shifted: 0 };
        }
    }

    fn factor(&self) -> f64 {
        (self.moves as f64 / self.nodes.max(1) as f64 / MOVES_PER_NODE).clamp(1.0, FATIGUE_MAX)
    }
}

struct Move {
    group: GroupId,
    to: NodeId,
    is_only_the_lead: bool,
    merit: f64,
}

/// Returns whether it found any move. It leaves alone those that `will_split`.
pub fn plan(
    board: &mut Board,
    fatigue: &mut Fatigue,
    is_at_rest: bool,
    will_split: &BTreeSet<GroupId>,
) -> bool {
    let (fair, mut has_moved) = (board.fair_share(), false);
    let wide_gap = FATIGUE_MAX * GAP_MIN * fair;
    let fair = fair * (fatigue.factor() * if is_at_rest { INERTIA } else { 1.0 }).min(FATIGUE_MAX);
    for from in by_share(board).into_iter().rev() {
        if board.has_enough_moving() {
            break;
        }
        let Some(Move { group, to, is_only_the_lead, .. }) =
            best_move(from, fair, will_split, board)
        else {
            continue;
        };
        if board.share(from, 0.0) - board.share(to, 0.0) < wide_gap && board.loads.is_busy(from) {
            fatigue.moves += 1;
        }
        match is_only_the_lead {
            true => board.move_lead(group, to),
            false => board.move_replica(group, from, to, Reason::Load),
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
        let is_worthwhile = gain
            > (GAIN_MIN * fair).min((before - relieved) / 2.0).max(1e-6 * fair)
            && !board.loads.is_seen_to_be_worse(from, to);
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
            || !board.map.can_move(group, Reason::Load)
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
            if board.gain_in_fitness(group, from, to) >= 0 && board.has_disk_for(group, to) {
                let merit = gain * (1.0 + AFFINITY_BONUS * board.affinity(group, from, to) as f64);
                moves.push(Move { group, to, is_only_the_lead: false, merit });
            }
        }
    }
    moves.into_iter().max_by(|one, other| one.merit.total_cmp(&other.merit))
}
