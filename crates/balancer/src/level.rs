//! Moves work off a node that is near its limit, and onto one that holds little, such as a new one.
//!
//! An uneven load is no reason by itself: every move costs a copy or a pause, and gains nothing while
//! all nodes have room. A move is made only if it leaves both nodes clearly below where the busier was.
//! So the largest shares only ever fall, and under a steady load the moves come to an end.

use std::collections::BTreeSet;

use hopwire_model::{GroupId, NodeId, Reason};

use crate::board::Board;
use crate::pauses::Leeway;

/// How long a reason to move must last. A burst is over before any copy would be.
const PATIENCE_ROUNDS: u32 = 5;
/// How long the nodes' measurements take to show the last move, which may have made another due.
const SETTLING_ROUNDS: u32 = 10;
/// Nodes whose shares differ by less than this part of the fair share are even.
pub const GAP_MIN: f64 = 0.12;
/// A move must gain this part of the fair share, or else half of all that it moves.
const GAIN_MIN: f64 = 0.04;
/// It takes this much more to begin than to go on, so that noise does not begin anything.
const INERTIA: f64 = 1.4;
/// And a node is relieved until it is this far below where that began.
const RELIEF_MARGIN: f64 = 0.1;
/// Each link that it saves makes a move this much more attractive.
const AFFINITY_BONUS: f64 = 0.5;
/// So many of the least loaded nodes are considered for each move.
const TARGETS_MAX: usize = 48;
/// A node is filled if it has under this part of the usual number of replicas for its cores.
const SPARSE: f64 = 0.5;

#[derive(Default)]
pub struct Levelling {
    /// The nodes that were found sparse. They are given work until no move to them would help.
    filling: BTreeSet<NodeId>,
    /// Rounds in a row in which some move was due.
    rounds_due: u32,
    /// Since a move was due or under way.
    rounds_settled: u32,
}

struct Move {
    group: GroupId,
    to: NodeId,
    is_only_the_lead: bool,
    merit: f64,
}

impl Levelling {
    /// It leaves alone those that `will_split`, and leaves the pauses to them.
    pub fn plan(&mut self, board: &mut Board, will_split: &BTreeSet<GroupId>) {
        self.filling.extend(sparse_nodes(board));
        let mut levelled = board.clone();
        if !will_split.is_empty() {
            levelled.leeway = Leeway::None;
        }
        let is_settled =
            levelled.leeway != Leeway::None && !board.map.groups().any(|it| board.is_moving(it));
        let is_due = self.make_moves(&mut levelled, will_split);
        self.rounds_settled = if is_settled && !is_due { self.rounds_settled + 1 } else { 0 };
        if is_due {
            self.rounds_due = self.rounds_due.saturating_add(1);
        } else if self.is_at_rest() || self.rounds_settled >= SETTLING_ROUNDS {
            *self = Self::default();
        }
        // An overload has lasted for some rounds already.
        if !self.is_at_rest() || board.is_overloaded {
            *board = levelled;
        }
    }

    fn is_at_rest(&self) -> bool {
        self.rounds_due < PATIENCE_ROUNDS
    }

    pub fn interrupt(&mut self) {
        self.rounds_due = 0;
    }

    /// Returns whether any is due, even if it must wait for its turn to pause.
    fn make_moves(&self, board: &mut Board, will_split: &BTreeSet<GroupId>) -> bool {
        let inertia = if self.is_at_rest() { INERTIA } else { 1.0 };
        let (fair, mut is_due) = (board.fair_share() * inertia, false);
        for from in by_share(board, board.givers()).into_iter().rev() {
            let Some(Move { group, to, is_only_the_lead, .. }) =
                self.best_move(from, fair, will_split, board)
            else {
                continue;
            };
            is_due = true;
            if board.has_enough_moving() {
                break;
            } else if !is_only_the_lead && board.loads.is_rising(group) {
                // It may be about to need a split, which a move can hold up for minutes even if it is taken back.
                continue;
            } else if !is_only_the_lead && board.arriving(to) == 0 {
                board.move_replica(group, from, to, Reason::Load);
            } else if is_only_the_lead && board.may_move_lead(group) {
                board.move_lead(group, to);
            }
        }
        is_due
    }

    /// A leader moves if that gains at least half as much as any replica, since nothing is copied.
    fn best_move(
        &self,
        from: NodeId,
        fair: f64,
        will_split: &BTreeSet<GroupId>,
        board: &Board,
    ) -> Option<Move> {
        let before = board.share(from, 0.0);
        let margin = if self.is_at_rest() { 0.0 } else { RELIEF_MARGIN };
        let mut targets = by_share(board, board.takers());
        targets.retain(|&to| {
            let is_filled = self.filling.contains(&to) && !board.loads.is_busier(to, from);
            (is_filled || board.could_relieve(from, to, margin))
                && !board.loads.has_lagged_alone(to)
                && before - board.share(to, 0.0) > GAP_MIN * fair
        });
        let gain = |to: NodeId, work: f64| {
            let relieved = board.share(from, -work);
            let gain = before - relieved.max(board.share(to, work));
            let least = (GAIN_MIN * fair).min((before - relieved) / 2.0).max(1e-6 * fair);
            (gain > least).then_some(gain)
        };
        // Filling is in no hurry, so it waits for the node that needs the fewest new links.
        let has_room = |&&to: &&NodeId| {
            (board.arriving(to) == 0 || self.filling.contains(&to)) && board.leaving(from) < 2
        };
        let mut moves = Vec::new();
        for group in board.groups_on(from).filter(|it| !will_split.contains(it)) {
            let (replicas, work) = (board.map.replicas(group), board.work(group, from));
            if group == GroupId::Directory
                || board.is_moving(group)
                || !board.map.can_move(group, Reason::Load)
                || !replicas.nodes().all(|node| board.silence.is_well(node))
            {
                continue;
            }
            let leads = from == replicas.preferred_leader;
            // A node that is being filled takes a replica sooner than wait for a lead.
            let may_lead = |&&to: &&NodeId| {
                replicas.serves(to) && (board.may_move_lead(group) || !self.filling.contains(&to))
            };
            for &to in targets.iter().filter(may_lead).filter(|_| leads && board.may_take(from)) {
                let merit = gain(to, work - board.work(group, to)).map(|gain| 2.0 * gain);
                moves.extend(merit.map(|merit| Move { group, to, is_only_the_lead: true, merit }));
            }
            // Its pause would come when the copy ends, which may be during another's.
            if leads && !board.loads.is_idle(group) && board.leeway != Leeway::All {
                continue;
            }
            let strangers = targets.iter().filter(has_room).take(TARGETS_MAX);
            for &to in strangers.filter(|&&to| !replicas.hosts(to)) {
                let Some(gain) = gain(to, work) else { continue };
                if board.gain_in_fitness(group, from, to) >= 0 && board.has_disk_for(group, to) {
                    let bonus = AFFINITY_BONUS * board.affinity(group, from, to) as f64;
                    let merit = gain * (1.0 + bonus);
                    moves.push(Move { group, to, is_only_the_lead: false, merit });
                }
            }
        }
        moves.into_iter().max_by(|one, other| one.merit.total_cmp(&other.merit))
    }
}

fn by_share(board: &Board, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by(|&a, &b| board.share(a, 0.0).total_cmp(&board.share(b, 0.0)));
    nodes
}

/// Replicas are counted, and not weighed, so that no shift of the load makes a node sparse.
fn sparse_nodes(board: &Board) -> Vec<NodeId> {
    let count = |node| board.groups_on(node).filter_map(GroupId::controller).count() as f64;
    let cores = |node| board.loads.capacity(node);
    let usual = board.takers().map(count).sum::<f64>() / board.takers().map(cores).sum::<f64>();
    board.takers().filter(|&node| count(node) < SPARSE * usual * cores(node)).collect()
}
