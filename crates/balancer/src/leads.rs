//! In an overload, shares out the leads of a node that keeps lagging among the replicas beside it.
//!
//! Both halves of a split are led where the whole was, so one node comes to lead all of a large firm.
//! A copy takes minutes while requests are held back, and a change of leader takes seconds. So this
//! waits for no move, split or rest. Each change lowers the larger of two nodes' leads, so they end.

use std::collections::BTreeSet;

use hopwire_model::{GroupId, NodeId, Reason};

use crate::board::Board;

/// A lead moves only if the node that takes it then leads at most this part of what the giver did.
const EVENER: f64 = 0.8;

/// It leaves alone those that `will_split`, since only their leaders know where to.
pub fn plan(board: &mut Board, will_split: &BTreeSet<GroupId>) {
    if !board.is_overloaded {
        return;
    }
    for from in Vec::from_iter(board.givers().filter(|&it| board.loads.keeps_lagging(it))) {
        let mut groups = Vec::from_iter(led_by(from, board).filter(|&group| {
            !will_split.contains(&group)
                && !board.is_moving(group)
                && board.map.can_move(group, Reason::Load)
        }));
        groups.sort_by(|&a, &b| board.work(b, from).total_cmp(&board.work(a, from)));
        for group in groups {
            if let Some(to) = heir(group, from, board) {
                board.move_lead(group, to);
            }
        }
    }
}

fn heir(group: GroupId, from: NodeId, board: &Board) -> Option<NodeId> {
    let leading = |node| led_by(node, board).map(|it| board.work(it, node)).sum::<f64>();
    let others = board.map.replicas(group).other_than(from);
    let willing = others.filter(|&it| board.may_take(it) && !board.loads.keeps_lagging(it));
    let to = willing.min_by(|&a, &b| leading(a).total_cmp(&leading(b)))?;
    (leading(to) + board.work(group, from) <= EVENER * leading(from)).then_some(to)
}

fn led_by(node: NodeId, board: &Board) -> impl Iterator<Item = GroupId> {
    let is_led = move |&group: &GroupId| board.map.replicas(group).preferred_leader == node;
    board.groups_on(node).filter(is_led).filter(|&group| !board.loads.is_idle(group))
}
