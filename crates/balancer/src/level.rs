//! Moves work off a node that is [strained](crate::strain), and onto one that holds little, such as a
//! new one.
//!
//! An uneven load is no reason by itself: every move costs a copy or a pause, and gains nothing while
//! all nodes have room. A move is made only if it leaves both nodes clearly below where the busier was.
//! So the largest shares only ever fall, and under a steady load the moves come to an end.

use std::collections::BTreeSet;

use hopwire_model::{GroupId, NodeId, Reason};

use crate::board::Board;
use crate::pauses::Leeway;
use crate::strain::{FAIR_ENOUGH, GROSS, PATIENCE_ROUNDS, SETTLING_ROUNDS, Strains};

/// Nodes whose shares differ by less than this part of the fair share are even.
pub const GAP_MIN: f64 = 0.12;
/// A move must gain this part of the fair share, or else half of all that it moves.
const GAIN_MIN: f64 = 0.04;
/// What is counted of a gain that leaves the other node with more than its share.
const LAST_RESORT: f64 = 0.25;
/// Each link that it saves makes a move this much more attractive.
const AFFINITY_BONUS: f64 = 0.5;
/// So many of the least loaded nodes are considered for each move.
const TARGETS_MAX: usize = 48;
/// How many replicas leave one node at a time.
const DEPARTURES_MAX: usize = 2;
/// A node is filled if it has under this part of the usual number of replicas for its cores.
const SPARSE: f64 = 0.5;

#[derive(Default)]
pub struct Levelling {
    /// The nodes that were found sparse. They are given work until no move to them would help.
    filling: BTreeSet<NodeId>,
    /// Rounds in a row in which a move to one of them was due, up to [`PATIENCE_ROUNDS`].
    rounds_due: u32,
    /// Since a move was due or under way.
    rounds_settled: u32,
}

/// What one round's moves are chosen by.
struct Round<'a> {
    strains: &'a Strains,
    will_split: &'a BTreeSet<GroupId>,
    filling: BTreeSet<NodeId>,
    fair: f64,
}

struct Move {
    group: GroupId,
    to: NodeId,
    is_only_the_lead: bool,
    merit: f64,
}

impl Levelling {
    /// It leaves alone those that `will_split`, and leaves the pauses to them. It fills a node only
    /// while the cluster `is_calm`.
    pub fn plan(
        &mut self,
        board: &mut Board,
        strains: &Strains,
        will_split: &BTreeSet<GroupId>,
        is_calm: bool,
    ) {
        if !will_split.is_empty() {
            board.leeway = Leeway::None;
        }
        let is_settled =
            board.leeway != Leeway::None && !board.map.groups().any(|it| board.is_moving(it));
        self.filling.extend(sparse_nodes(board));
        let filling = if is_calm { self.filling.clone() } else { BTreeSet::new() };
        let mut round = Round { strains, will_split, filling, fair: board.fair_share() };
        if self.rounds_due < PATIENCE_ROUNDS || !is_calm {
            let fills = |from| {
                round.best_move(from, board).is_some_and(|it| round.filling.contains(&it.to))
            };
            self.rounds_due = if board.givers().any(fills) { self.rounds_due + 1 } else { 0 };
        }
        if self.rounds_due < PATIENCE_ROUNDS {
            round.filling.clear();
        }
        let is_due = round.plan(board);
        self.rounds_settled = if is_settled && !is_due && self.rounds_due >= PATIENCE_ROUNDS {
            self.rounds_settled + 1
        } else {
            0
        };
        if self.rounds_settled >= SETTLING_ROUNDS || self.rounds_due == 0 && is_calm {
            *self = Self::default();
        }
    }
}

impl Round<'_> {
    /// Returns whether any move is due, even if it must wait for its turn to pause.
    fn plan(&self, board: &mut Board) -> bool {
        let (urgent, others): (Vec<_>, Vec<_>) =
            (by_share(board, board.givers()).into_iter().rev())
                .partition(|&node| self.strains.is_urgent(node));
        // Other copies would take up the moves that may be under way, and the nodes that have room.
        let is_pressed =
            self.make_moves(&urgent, board) || urgent.iter().any(|&node| board.leaving(node) > 0);
        is_pressed || self.make_moves(&others, board)
    }

    fn make_moves(&self, givers: &[NodeId], board: &mut Board) -> bool {
        let mut is_due = false;
        for &from in givers {
            let Some(Move { group, to, is_only_the_lead, .. }) = self.best_move(from, board) else {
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

    /// The nodes that may take work from `from`, least loaded first.
    fn targets(&self, from: NodeId, board: &Board) -> Vec<NodeId> {
        let needs_relief = self.strains.needs_relief(from, self.fair, board);
        if !needs_relief && self.filling.is_empty() {
            return Vec::new();
        }
        let may_take = |&to: &NodeId| {
            let is_filled = self.filling.contains(&to) && !board.loads.is_busier(to, from);
            (is_filled || needs_relief && board.loads.could_relieve(from, to))
                && !board.loads.has_lagged_alone(to)
                && (is_filled || !board.loads.keeps_lagging(to))
                && board.silence.is_present(to)
                && board.share(from, 0.0) - board.share(to, 0.0) > GAP_MIN * self.fair
        };
        by_share(board, board.takers().filter(may_take))
    }

    fn best_move(&self, from: NodeId, board: &Board) -> Option<Move> {
        let targets = self.targets(from, board);
        // Filling is in no hurry, so it waits for the node that needs the fewest new links.
        let has_room = |&to: &NodeId| {
            (board.arriving(to) == 0 || self.filling.contains(&to)) && !board.is_crowded(to)
        };
        let strangers = Vec::from_iter(targets.iter().copied().filter(has_room).take(TARGETS_MAX));
        let is_free = |&group: &GroupId| {
            group != GroupId::Directory
                && !self.will_split.contains(&group)
                && !board.is_moving(group)
                && board.map.can_move(group, Reason::Load)
                && (board.map.replicas(group).nodes())
                    .all(|node| board.silence.is_well(node) && board.silence.is_present(node))
        };
        let moves = board.groups_on(from).filter(is_free).flat_map(|group| {
            let leads =
                targets.iter().filter_map(move |&to| self.lead_move(group, from, to, board));
            leads.chain(strangers.iter().filter_map(move |&to| self.copy(group, from, to, board)))
        });
        moves.max_by(|one, other| one.merit.total_cmp(&other.merit))
    }

    /// A change of leader costs a backlog, and a copy does not. So a lead stays while copies are relieving
    /// its node, unless that lags and cannot wait for them.
    fn lead_move(&self, group: GroupId, from: NodeId, to: NodeId, board: &Board) -> Option<Move> {
        let (replicas, is_filled) = (board.map.replicas(group), self.filling.contains(&to));
        let work = board.work(group, from) - board.work(group, to);
        let is_better_than_a_copy = is_filled || board.loads.keeps_lagging(from);
        let may_move = [replicas.preferred_leader, board.leader(group)] == [from; 2]
            && replicas.serves(to)
            && board.may_take(from)
            && (is_better_than_a_copy || board.leaving(from) == 0)
            && (self.has_room(to, work, board) || self.strains.is_urgent(from))
            // Its thread would be as full on any other node.
            && !board.loads.is_full(group)
            // A node that is being filled takes a replica sooner than wait for a lead.
            && (board.may_move_lead(group) || !is_filled);
        let gain = self.gain(from, to, work, board).filter(|_| may_move)?;
        let merit = gain * if is_better_than_a_copy { 2.0 } else { 1.0 };
        Some(Move { group, to, is_only_the_lead: true, merit })
    }

    /// A busy leader's replica stays, since its pause would come whenever the copy ended.
    fn copy(&self, group: GroupId, from: NodeId, to: NodeId, board: &Board) -> Option<Move> {
        let (replicas, sender) = (board.map.replicas(group), board.leader(group));
        let leads = [replicas.preferred_leader, sender].contains(&from);
        let gain = self.gain(from, to, board.work(group, from), board)?;
        let may_move = (!leads || board.loads.is_idle(group))
            && !replicas.hosts(to)
            && board.leaving(from) < DEPARTURES_MAX
            // A node's copies share one pace, so a second would put off the relief that the first brings.
            && (board.sending(sender) == 0 || !self.strains.is_urgent(from))
            && board.gain_in_fitness(group, from, to) >= 0
            && board.has_disk_for(group, to);
        may_move.then(|| {
            let bonus = AFFINITY_BONUS * board.affinity(group, from, to) as f64;
            Move { group, to, is_only_the_lead: false, merit: gain * (1.0 + bonus) }
        })
    }

    fn has_room(&self, node: NodeId, work: f64, board: &Board) -> bool {
        board.share(node, work) <= FAIR_ENOUGH * self.fair || self.filling.contains(&node)
    }

    /// How far the larger of the two shares would fall, if that is worth a move.
    fn gain(&self, from: NodeId, to: NodeId, work: f64, board: &Board) -> Option<f64> {
        let (before, relieved) = (board.share(from, 0.0), board.share(from, -work));
        let gain = before - relieved.max(board.share(to, work));
        let least = (GAIN_MIN * self.fair).min((before - relieved) / 2.0).max(1e-6 * self.fair);
        let has_room = self.has_room(to, work, board);
        // A move that leaves the other node strained makes another due, so it is a last resort.
        let is_worthwhile = gain > least && (has_room || before > GROSS * self.fair);
        is_worthwhile.then_some(if has_room { gain } else { LAST_RESORT * gain })
    }
}

fn by_share(board: &Board, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by(|&a, &b| board.share(a, 0.0).total_cmp(&board.share(b, 0.0)));
    nodes
}

/// Replicas are counted, and not weighed, so that no shift of the load makes a node sparse.
fn sparse_nodes(board: &Board) -> Vec<NodeId> {
    let count = |node| board.controllers_on(node) as f64;
    let cores = |node| board.loads.capacity(node);
    let usual = board.takers().map(count).sum::<f64>() / board.takers().map(cores).sum::<f64>();
    board.takers().filter(|&node| count(node) < SPARSE * usual * cores(node)).collect()
}
