//! Splits a controller that no move can make room for, and says which node is to lead the child.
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
use crate::speed::SLOW_ROUNDS;
use crate::strain::Strains;

/// A replica with more than this part of a node's fair share is hard to pack.
const LARGE: f64 = 0.4;
/// One that is being copied has been found a place, so it takes more to call that off.
const LARGE_IN_FLIGHT: f64 = 0.6;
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
const PATIENCE_ROUNDS_IN_HASTE: u32 = 2;
/// The parts of a controller that was split in haste are too, if they are found large within this long.
const HASTE_LASTS_ROUNDS: u32 = 15;
/// A part that kept more than this of the load is one hot object, or little else.
const FUTILE: f64 = 0.85;
const REST_ROUNDS: u32 = 3_600;

#[derive(Default)]
pub struct Splits {
    rounds_large: BTreeMap<ControllerId, u32>,
    /// Those that were ordered lately.
    past: Vec<Past>,
}

struct Past {
    whole: KeyRange,
    rounds_since: u32,
    was_in_haste: bool,
}

/// What shows that a controller is too large.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    Work,
    /// Its work is ordinary, so its machines may only be having a bad minute.
    TimeAlone,
}

impl Splits {
    /// The splits to order now, and all that will be split if they stay as they are.
    pub fn plan(
        &mut self,
        board: &mut Board,
        strains: &Strains,
    ) -> (Vec<Action>, BTreeSet<GroupId>) {
        self.past.retain_mut(|past| {
            past.rounds_since += 1;
            past.rounds_since < REST_ROUNDS
        });
        // Under a light load, any controller that works at all has much of the fair share.
        let fair = board.fair_share().max(board.loads.share_at_limit() / 2.0);
        let (mean, rise) = (mean_work(board), board.loads.rise());
        let mut large = Vec::from_iter(board.map.controllers().filter_map(|controller| {
            let load = board.loads.of_group(controller)?;
            // A new part's figures show at once that admission has opened, and the others' only by degrees.
            let is_new = load.rounds < PATIENCE_ROUNDS;
            let usual = if is_new { (fair * rise, mean * rise) } else { (fair, mean) };
            let siblings = self.siblings(controller, load, board);
            Some((
                controller,
                load,
                evidence((controller, &siblings), load, usual, strains, board)?,
            ))
        }));
        let before = std::mem::take(&mut self.rounds_large);
        self.rounds_large =
            large.iter().map(|(it, ..)| (*it, before.get(it).unwrap_or(&0) + 1)).collect();
        let has_room = board.map.controller_ids().len() < CONTROLLERS_MAX.into();
        large.retain(|&(controller, load, evidence)| {
            has_room
                && !self.was_futile(load, board)
                && (evidence == Evidence::Work || self.rounds_large[&controller] >= SLOW_ROUNDS)
        });
        // A part that has yet to be measured may be large too.
        let unmeasured = board.map.controllers().filter(|&it| {
            let is_new = |load: &&GroupLoad| load.rounds < PATIENCE_ROUNDS_IN_HASTE;
            board
                .loads
                .of_group(it)
                .filter(is_new)
                .is_some_and(|it| self.last_split_of(it).is_some())
        });
        let will_split = large.iter().map(|it| it.0).chain(unmeasured).map(GroupId::from).collect();
        large.retain(|&(controller, load, _)| {
            let is_in_haste = self.is_in_haste(controller, load, board);
            let patience = if is_in_haste { PATIENCE_ROUNDS_IN_HASTE } else { PATIENCE_ROUNDS };
            // A replica that is away or catching up misses the split, and is then sent the whole child.
            let would_split_too = |it| board.silence.is_ready(it) && board.silence.is_present(it);
            self.rounds_large[&controller].min(load.rounds) >= patience
                && board.map.can_move(controller.into(), Reason::Load)
                && board.map.replicas(controller).nodes().all(would_split_too)
        });
        large.iter().for_each(|&(controller, ..)| call_back(controller.into(), board));
        large.retain(|&(controller, ..)| !board.is_moving(controller.into()));
        large.sort_by(|(_, a, _), (_, b, _)| b.work.total_cmp(&a.work));
        let (mut splits, mut leading) = (Vec::new(), work_led(board));
        for (parent, load, _) in large {
            // A split is open for seconds, and an overload cannot wait so long for each.
            let was_in_haste = self.is_in_haste(parent, load, board);
            if board.leeway != Leeway::None || was_in_haste {
                board.note_pause();
                self.past.push(Past { whole: load.range, rounds_since: 0, was_in_haste });
                let leader = choose_leader(parent, load.work / 2.0, &mut leading, board);
                splits.push(Action::Split { parent, leader });
            }
        }
        (splits, will_split)
    }

    /// The first split ends the overload's count of rounds, and perhaps not the overload. So the haste
    /// lasts until all the parts are small enough.
    fn is_in_haste(&self, controller: ControllerId, load: &GroupLoad, board: &Board) -> bool {
        let is_fresh = |past: &Past| past.was_in_haste && past.rounds_since < HASTE_LASTS_ROUNDS;
        board.is_overloaded
            || board.loads.is_full(controller.into()) && board.loads.are_requests_held_back()
            || self.last_split_of(load).is_some_and(is_fresh)
    }

    fn last_split_of(&self, part: &GroupLoad) -> Option<&Past> {
        self.past.iter().rfind(|past| past.whole.includes(part.range))
    }

    /// The other parts of the last split that it came of.
    fn siblings(&self, part: ControllerId, load: &GroupLoad, board: &Board) -> Vec<ControllerId> {
        let Some(past) = self.last_split_of(load) else { return Vec::new() };
        let is_sibling =
            |&it: &ControllerId| it != part && past.whole.includes(board.map.range(it));
        board.map.controllers().filter(is_sibling).collect()
    }

    /// Whether the last split of this range left nearly all the load in this part, or came to nothing.
    fn was_futile(&self, part: &GroupLoad, board: &Board) -> bool {
        let Some(&Past { whole, rounds_since, .. }) = self.last_split_of(part) else {
            return false;
        };
        if whole == part.range {
            // Each try bars half of its keys for seconds, and uses up an id, so the rest doubles.
            let tries = self.past.iter().filter(|earlier| earlier.whole == whole).count() as u32;
            return rounds_since < (2 * PATIENCE_ROUNDS).saturating_mul(2u32.saturating_pow(tries));
        }
        let loads = board.map.controllers().filter_map(|it| board.loads.of_group(it));
        let parts = loads.filter(|load| whole.includes(load.range));
        part.work > FUTILE * parts.map(|load| load.work).sum::<f64>()
    }
}

/// Splits beyond one controller for each node do not lower it, or each would make the next due.
fn mean_work(board: &Board) -> f64 {
    let map = &board.map;
    let work = map.controllers().filter_map(|it| board.loads.of_group(it)).map(|it| it.work);
    let most = map.nodes().count().max(map.founders().into());
    work.sum::<f64>() / map.controllers().len().min(most) as f64
}

fn work_led(board: &Board) -> BTreeMap<NodeId, f64> {
    let mut leading = BTreeMap::new();
    for group in board.map.controllers().map(GroupId::from) {
        *leading.entry(board.leader(group)).or_default() += board.loads.of_replica(group, false);
    }
    leading
}

/// The child's first leader is elected anyway, so this shares the leads out without a pause. The parent
/// keeps its own leader.
fn choose_leader(
    parent: ControllerId,
    work: f64,
    leading: &mut BTreeMap<NodeId, f64>,
    board: &Board,
) -> NodeId {
    *leading.entry(board.leader(parent.into())).or_default() -= work;
    let burden = |node: NodeId| {
        let is_weak = board.silence.is_aside(node) || !board.is_in_service(node);
        let share = (leading.get(&node).unwrap_or(&0.0) + work) / board.loads.capacity(node);
        (is_weak || board.loads.has_lagged_alone(node), share)
    };
    let burdens = board.map.replicas(parent).nodes().map(|node| (burden(node), node));
    let least = burdens.min_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let (_, leader) = least.expect("a controller has replicas");
    *leading.entry(leader).or_default() += work;
    leader
}

/// A controller cannot split while it moves, and a newcomer may never catch up with one that is full.
fn call_back(group: GroupId, board: &mut Board) {
    let replicas = *board.map.replicas(group);
    if replicas.reason == Some(Reason::Load) && replicas.serving != replicas.wanted {
        let leader = replicas.serving.on(replicas.preferred_leader).unwrap_or(replicas.serving[0]);
        board.order(group, replicas.nodes().collect(), leader.node, Reason::Stalled);
    }
}

fn evidence(
    (controller, siblings): (ControllerId, &[ControllerId]),
    load: &GroupLoad,
    (fair, mean): (f64, f64),
    strains: &Strains,
    board: &Board,
) -> Option<Evidence> {
    let nodes = || board.map.replicas(controller).nodes();
    let roomiest = nodes().map(|node| board.loads.capacity(node)).fold(0.0, f64::max);
    let would_take_half = |from: NodeId, to: NodeId| {
        board.loads.could_relieve(from, to)
            && !board.map.replicas(controller).hosts(to)
            && board.share(to, load.work / 2.0) < board.share(from, 0.0) - GAP_MIN * fair
            && board.gain_in_fitness(controller.into(), from, to) >= 0
    };
    let is_hard_to_pack = || {
        // While a node still has both halves of a split, what it needs is a move and not a third part.
        let has_a_sibling = |node| siblings.iter().any(|&it| board.map.replicas(it).serves(node));
        let strained = || nodes().filter(|&it| strains.is_strained(it) && board.loads.is_busy(it));
        let large = if board.is_moving(controller.into()) { LARGE_IN_FLIGHT } else { LARGE };
        load.work / roomiest > large * fair
            && !strained().any(has_a_sibling)
            && strained().any(|from| board.takers().any(|to| would_take_half(from, to)))
    };
    let has_a_core =
        roomiest >= 2.0 && nodes().any(|node| board.loads.spare_cores(node) >= SPARE_CORES);
    if load.work <= OVER_IDLE * board.loads.idle_work() {
        None
    } else if has_a_core && load.leader_busy > LEADER_BUSY && load.work > OVER_MEAN * mean
        || is_hard_to_pack()
    {
        Some(Evidence::Work)
    } else {
        let is_explained = 2.0 * board.loads.usual_thread_for(load.work) > REPLICA_BUSY;
        let evidence = if is_explained { Evidence::Work } else { Evidence::TimeAlone };
        (has_a_core && load.busy > REPLICA_BUSY).then_some(evidence)
    }
}
