//! Splits a controller that no move can make room for.
//!
//! Nothing joins controllers again, and each makes transactions touch more of them. So a controller is
//! split only if that brings more cores to its work: its own nodes' idle ones, or another node's.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::{CONTROLLERS_MAX, ControllerId, GroupId, KeyRange, NodeId, Reason};

use crate::Action;
use crate::board::Board;
use crate::level::GAP_MIN;
use crate::loads::GroupLoad;
use crate::pauses::Leeway;

/// A replica with more than this part of a node's fair share is hard to pack.
const LARGE: f64 = 0.4;
/// A replica that is in its turn this much will soon be a limit, wherever it lies.
pub const REPLICA_BUSY: f64 = 0.5;
/// A leader has about twice a follower's work, and more with a region gone. But its machine may be slow,
/// so this counts only for a controller that is so many times the mean.
const LEADER_BUSY: f64 = 0.35;
const OVER_MEAN: f64 = 1.7;
/// A second thread helps such a replica only on a node that has this much of a core to spare.
const SPARE_CORES: f64 = 0.5;
/// And in any case only with this many times the work of an idle one.
const OVER_IDLE: f64 = 8.0;
const PATIENCE_ROUNDS: u32 = 6;
/// Enough to measure a part. So a controller that is several times too large is soon in several parts.
const PATIENCE_ROUNDS_IN_OVERLOAD: u32 = 2;
/// A part that kept more than this of the load is one hot object, or little else.
const FUTILE: f64 = 0.85;
const REST_ROUNDS: u32 = 3_600;

#[derive(Default)]
pub struct Splits {
    rounds_large: BTreeMap<ControllerId, u32>,
    /// The ranges that were split lately, with rounds since.
    past: Vec<(KeyRange, u32)>,
}

impl Splits {
    /// The splits to order now, and all that will be split if they stay as they are.
    pub fn plan(&mut self, board: &mut Board) -> (Vec<Action>, BTreeSet<GroupId>) {
        self.past.retain_mut(|(_, rounds)| {
            *rounds += 1;
            *rounds < REST_ROUNDS
        });
        // While a node is away, the others' shares are not what they will be.
        let fair = board.silence.is_calm(&board.map).then(|| board.fair_share());
        let loads = board.map.controllers().filter_map(|it| Some((it, board.loads.of_group(it)?)));
        let loads = Vec::from_iter(loads);
        let mean = loads.iter().map(|(_, load)| load.work).sum::<f64>() / loads.len().max(1) as f64;
        let mut large = Vec::from_iter(
            loads.into_iter().filter(|&(it, load)| is_large(it, load, fair, mean, board)),
        );
        let before = std::mem::take(&mut self.rounds_large);
        self.rounds_large =
            large.iter().map(|(it, _)| (*it, before.get(it).unwrap_or(&0) + 1)).collect();
        let has_room = board.map.controller_ids().len() < CONTROLLERS_MAX.into();
        large.retain(|(_, load)| has_room && !self.was_futile(load, board));
        let will_split = large.iter().map(|&(controller, _)| controller.into()).collect();
        let patience =
            if board.is_overloaded { PATIENCE_ROUNDS_IN_OVERLOAD } else { PATIENCE_ROUNDS };
        large.retain(|&(controller, load)| {
            self.rounds_large[&controller].min(load.rounds) >= patience
                && board.map.can_move(controller.into(), Reason::Load)
                && !board.map.replicas(controller).nodes().any(|it| board.silence.is_away(it))
        });
        large.iter().for_each(|&(controller, _)| call_back(controller.into(), board));
        large.retain(|&(controller, _)| !board.is_moving(controller.into()));
        large.sort_by(|(_, a), (_, b)| b.work.total_cmp(&a.work));
        let mut splits = Vec::new();
        for (controller, load) in large {
            // A split is open for five to nine seconds, and an overload cannot wait so long for each.
            if board.leeway != Leeway::None || board.is_overloaded {
                board.note_pause();
                self.past.push((load.range, 0));
                splits.push(Action::Split(controller));
            }
        }
        (splits, will_split)
    }

    /// Whether the last split of this range left nearly all the load in this part, or came to nothing.
    fn was_futile(&self, part: &GroupLoad, board: &Board) -> bool {
        let lies_in =
            |part: KeyRange, whole: KeyRange| whole.first <= part.first && part.last <= whole.last;
        let Some(&(whole, rounds)) =
            self.past.iter().rfind(|(whole, _)| lies_in(part.range, *whole))
        else {
            return false;
        };
        if whole == part.range {
            // Each try bars half of its keys for seconds, and uses up an id, so the rest doubles.
            let tries = self.past.iter().filter(|(earlier, _)| *earlier == whole).count() as u32;
            return rounds < (2 * PATIENCE_ROUNDS).saturating_mul(2u32.saturating_pow(tries));
        }
        let loads = board.map.controllers().filter_map(|it| board.loads.of_group(it));
        let parts = loads.filter(|load| lies_in(load.range, whole));
        part.work > FUTILE * parts.map(|load| load.work).sum::<f64>()
    }
}

/// A controller cannot split while it moves, and a newcomer may never catch up with one that is full.
fn call_back(group: GroupId, board: &mut Board) {
    let replicas = *board.map.replicas(group);
    if replicas.reason == Some(Reason::Load) && replicas.serving != replicas.wanted {
        let leader = replicas.serving.on(replicas.preferred_leader).unwrap_or(replicas.serving[0]);
        board.order(group, replicas.nodes().collect(), leader.node, Reason::Stalled);
    }
}

fn is_large(
    controller: ControllerId,
    load: &GroupLoad,
    fair: Option<f64>,
    mean: f64,
    board: &Board,
) -> bool {
    let nodes = || board.map.replicas(controller).nodes();
    let roomiest = nodes().map(|node| board.loads.capacity(node)).fold(0.0, f64::max);
    let would_take_half = |from: NodeId, to: NodeId, fair: f64| {
        board.loads.is_busy(from)
            && board.could_relieve(from, to, 0.0)
            && !board.map.replicas(controller).hosts(to)
            && board.share(to, load.work / 2.0) < board.share(from, 0.0) - GAP_MIN * fair
            && board.gain_in_fitness(controller.into(), from, to) >= 0
    };
    let is_hard_to_pack = fair.is_some_and(|fair| {
        load.work / roomiest > LARGE * fair
            && nodes().any(|from| board.takers().any(|to| would_take_half(from, to, fair)))
    });
    let is_a_limit = (load.busy > REPLICA_BUSY
        || load.leader_busy > LEADER_BUSY && load.work > OVER_MEAN * mean)
        && roomiest >= 2.0
        && nodes().any(|node| board.loads.spare_cores(node) >= SPARE_CORES);
    load.work > OVER_IDLE * board.loads.idle_work() && (is_hard_to_pack || is_a_limit)
}
