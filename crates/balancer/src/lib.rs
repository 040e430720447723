//! Decides which leaders and replicas move, and which controllers split. It does no I/O.
//!
//! Every node sends a [`Report`] to the directory's nodes each round. Each of those keeps a
//! [`Balancer`], and the one that leads turns its [`Action`]s into commands. All that is under way
//! is in the placement map, so another can take over at any moment. No choice made here is needed
//! for safety: the worst plan only costs time.
//!
//! | Module | Answers |
//! |---|---|
//! | `loads` | How much work is each group, and how much can each node do? |
//! | `silence` | Which nodes are dead, and is it a whole region? |
//! | `pauses` | May a controller be stopped for a moment, or was one just now? |
//! | `board` | What would the nodes carry after these moves? |
//! | `repair` | What must move, because a node is dead or leaving, or holds up a move? |
//! | `level` | What should move, because a node is near its limit, or new? |
//! | `leads` | Which leads should leave a node that holds the cluster back? |
//! | `split` | What is too large for any move to help? |

mod board;
mod leads;
mod level;
mod loads;
mod pauses;
mod repair;
mod silence;
mod split;

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_model::{ControllerId, NodeId, Placement, RegionId, Step};
use serde::{Deserialize, Serialize};

use crate::board::Board;
use crate::level::Levelling;
use crate::loads::Loads;
pub use crate::loads::{DiskUse, ReplicaLoad, Report};
use crate::pauses::Pauses;
pub use crate::repair::{Objection, objection_to_draining};
use crate::silence::Silence;
use crate::split::Splits;

/// A node that has just come to lead may have been cut off, and have old news of everybody.
const WARM_UP_ROUNDS: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub round: Duration,
    /// How long a node is silent before its replicas are made again elsewhere.
    pub replace_after: Duration,
    /// Bytes of log a second. A replica with less is as good as idle, and only counted.
    pub idle_work: u64,
    /// A node whose [`Report::busy`] is this high is near its limit.
    pub near_limit: f64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Place(Step),
    Split(ControllerId),
    /// It has been drained.
    Retire(NodeId),
}

/// What the operator should know of the balancer's opinions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub given_up: Vec<NodeId>,
    /// Their replicas are left where they are.
    pub lost_regions: Vec<RegionId>,
    /// Each with its speed, in percent of a usual node's.
    pub slow: Vec<(NodeId, u8)>,
}

pub struct Balancer {
    rules: Rules,
    loads: Loads,
    silence: Silence,
    splits: Splits,
    levelling: Levelling,
    pauses: Pauses,
    unforced: BTreeSet<NodeId>,
    rounds_led: u32,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            round: Duration::from_secs(1),
            replace_after: Duration::from_secs(60),
            idle_work: 64 << 10,
            near_limit: 0.6,
        }
    }
}

impl Balancer {
    pub fn new(rules: Rules) -> Self {
        let patience = rules.replace_after.div_duration_f64(rules.round).ceil() as u32;
        Self {
            rules,
            loads: Loads::new(&rules),
            silence: Silence::new(patience),
            splits: Splits::default(),
            levelling: Levelling::default(),
            pauses: Pauses::default(),
            unforced: BTreeSet::new(),
            rounds_led: 0,
        }
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    pub fn hear(&mut self, from: NodeId, report: Report) {
        self.silence.hear(from, &report);
        self.loads.hear(from, report);
    }

    /// The node's machine is revoked. Its replicas are made again at once, and then it is retired.
    pub fn write_off(&mut self, node: NodeId) {
        self.silence.write_off(node);
    }

    /// The node has stepped aside in this round, wholly or in part. It is given no work for the sake of
    /// load until it has served in full for a while.
    pub fn note_aside(&mut self, node: NodeId) {
        self.silence.note_aside(node);
    }

    /// Work has waited so long on the node in this round that requests are held back for it.
    pub fn note_lag(&mut self, node: NodeId) {
        self.loads.note_lag(node);
    }

    /// Names the draining nodes that keep a replica sooner than have its group lose a region.
    pub fn keep_layout_for(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.unforced = nodes.into_iter().collect();
    }

    /// Call it once a round, whether or not this node leads. Silence is counted in rounds, so a
    /// pause of this node is not blamed on the others.
    pub fn observe(&mut self, map: &Placement, leads: bool) {
        self.rounds_led = if leads { self.rounds_led.saturating_add(1) } else { 0 };
        self.silence.count_round(map);
        self.loads.count_round(map, &self.silence);
        self.pauses.count_round(map, &self.loads);
    }

    /// What to do now. Call it only when `map` shows all that came of the last plan.
    pub fn plan(&mut self, map: &Placement, may_level: bool) -> Vec<Action> {
        if self.rounds_led < WARM_UP_ROUNDS {
            return Vec::new();
        }
        let mut board = Board::new(map, &self.loads, &self.silence, &self.pauses, &self.unforced);
        let retirements = repair::plan(&mut board);
        // A controller cannot split while it moves, and its parts are easier to place.
        let may_split = may_level && self.silence.are_regions_settled();
        let (splits, will_split) =
            if may_split { self.splits.plan(&mut board) } else { Default::default() };
        if may_split {
            leads::plan(&mut board, &will_split);
        }
        // While a node is away, the others' loads are not what they will be.
        match may_level && self.silence.is_calm(map) {
            true => self.levelling.plan(&mut board, &will_split),
            false => self.levelling.interrupt(),
        }
        board.into_actions().chain(retirements).chain(splits).collect()
    }

    pub fn findings(&self, map: &Placement) -> Findings {
        let speed = |node| Some((node, (100.0 * self.loads.speed_if_slow(node)?) as u8));
        Findings {
            given_up: map.nodes().filter(|&node| self.silence.is_given_up(node)).collect(),
            lost_regions: map.regions().filter(|&it| self.silence.is_lost(it, map)).collect(),
            slow: map.nodes().filter_map(speed).collect(),
        }
    }
}
