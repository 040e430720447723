//! When the balancer may pause a controller.
//!
//! A split or a change of leader stops a controller for some hundreds of milliseconds. A transaction
//! touches several controllers, so pauses that follow each other add up, and it is late. Nobody counts
//! which controllers share transactions, so any two that are not idle are taken to.
//!
//! All of this is read from the map and the reports, so it holds across a change of the directory's
//! leader, and for the splits that an operator orders.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, NodeId, Placement};

use crate::loads::Loads;

/// A leader watches its heir for three seconds before it hands over.
const HANDOVER_ROUNDS: u32 = 4;
/// A split that is still open after this long is waiting for a node, and pauses nothing meanwhile.
const SPLIT_ROUNDS_MAX: u32 = 12;
/// After a pause, for the requests that it held up to drain.
const REST_ROUNDS: u32 = 2;
/// Rounds in which requests are held back, with no pause to blame, that make an overload.
const OVERLOAD_ROUNDS: u32 = 3;

/// How many pauses a plan may begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leeway {
    None,
    One,
    /// Requests are late already, and will be until these are made. Together they overlap.
    All,
}

#[derive(Default)]
pub struct Pauses {
    /// Each controller's preferred leader, from when that is one of its members.
    leaders: BTreeMap<ControllerId, NodeId>,
    /// How many controllers' ids are in use. Each order to split takes one.
    ids: usize,
    rounds_since_split_order: u32,
    rounds_of_handover_left: u32,
    /// Since a pause was last under way.
    rounds_at_rest: u32,
    rounds_open: u32,
    /// Since admission was last open for [`REST_ROUNDS`].
    rounds_held_back: u32,
}

impl Pauses {
    pub fn count_round(&mut self, map: &Placement, loads: &Loads) {
        let (is_splitting, is_handing_over) =
            (self.follow_splits(map), self.follow_leaders(map, loads));
        let is_held_back = loads.are_requests_held_back();
        self.rounds_at_rest =
            if is_splitting || is_handing_over { 0 } else { self.rounds_at_rest.saturating_add(1) };
        self.rounds_open = if is_held_back { 0 } else { self.rounds_open.saturating_add(1) };
        if self.is_admission_open() {
            self.rounds_held_back = 0;
        } else if is_held_back && self.rounds_at_rest > REST_ROUNDS {
            self.rounds_held_back = self.rounds_held_back.saturating_add(1);
        }
    }

    fn follow_splits(&mut self, map: &Placement) -> bool {
        let ids = map.controller_ids().len();
        let is_new = (1..ids).contains(&std::mem::replace(&mut self.ids, ids));
        self.rounds_since_split_order =
            if is_new { 0 } else { self.rounds_since_split_order.saturating_add(1) };
        is_new || !map.split_orders().is_empty() && self.rounds_since_split_order < SPLIT_ROUNDS_MAX
    }

    fn follow_leaders(&mut self, map: &Placement, loads: &Loads) -> bool {
        self.rounds_of_handover_left = self.rounds_of_handover_left.saturating_sub(1);
        for controller in map.controllers() {
            let leader = map.replicas(controller).preferred_leader;
            if map.replicas(controller).serves(leader)
                && self.leaders.insert(controller, leader).is_some_and(|before| before != leader)
                && !loads.is_idle(controller.into())
            {
                self.rounds_of_handover_left = HANDOVER_ROUNDS;
            }
        }
        self.rounds_of_handover_left > 0
    }

    pub fn leeway(&self) -> Leeway {
        if self.rounds_at_rest < REST_ROUNDS {
            Leeway::None
        } else if self.is_overloaded() {
            Leeway::All
        } else if self.is_admission_open() {
            Leeway::One
        } else {
            Leeway::None
        }
    }

    pub fn is_admission_open(&self) -> bool {
        self.rounds_open >= REST_ROUNDS
    }

    pub fn is_overloaded(&self) -> bool {
        self.rounds_held_back >= OVERLOAD_ROUNDS
    }
}
