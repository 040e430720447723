//! Which nodes need relief.
//!
//! How busy a node is, and whether it lags, change from second to second with what its host withholds.
//! A copy takes far longer than that, and the node [steps aside](crate::Balancer::note_aside) meanwhile.
//! So those signs only confirm what the bytes of log say: that the node has clearly more than its share.

use std::collections::BTreeMap;

use hopwire_model::NodeId;

use crate::board::Board;

/// How long a strain must last. A burst is over before any copy would be.
pub const PATIENCE_ROUNDS: u32 = 5;
/// How long the nodes' measurements take to show the last move, which may have made another due.
pub const SETTLING_ROUNDS: u32 = 10;
/// Relief begins at so many times the fair share, and ends at the second. Noise does not span the gap.
const UNFAIR: f64 = 1.25;
pub const FAIR_ENOUGH: f64 = 1.1;
/// With so many times the fair share, a node is the cause of an overload, whichever is seen to lag.
pub const GROSS: f64 = 1.5;
/// A node is relieved until it is this far below its limit.
const RELIEF_MARGIN: f64 = 0.1;
/// A node looks less busy while requests are held back. But under this pressure it has hardly any work.
const PRESSURE_WHEN_HELD_BACK: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strain {
    /// It is near its limit, or lags.
    Near,
    /// The cluster is overloaded on its account.
    Urgent,
}

#[derive(Default)]
pub struct Strains(BTreeMap<NodeId, Spell>);

#[derive(Clone, Copy, Default)]
struct Spell {
    rounds: u32,
    is_urgent: bool,
    /// Since it was last strained, or had a replica on its way out.
    rounds_eased: u32,
}

impl Spell {
    fn is_due(self) -> bool {
        self.is_urgent || self.rounds >= PATIENCE_ROUNDS
    }
}

impl Strains {
    /// Unless the cluster `is_calm`, the nodes' loads are not what they will be, and only an urgent
    /// strain counts.
    pub fn count_round(&mut self, board: &Board, is_calm: bool) {
        let (before, fair) = (std::mem::take(&mut self.0), board.fair_share());
        for node in board.givers() {
            let spell = before.get(&node).copied().filter(|it| is_calm || it.is_urgent);
            let mut spell = spell.unwrap_or_default();
            match judge(node, spell, fair, board).filter(|&it| is_calm || it == Strain::Urgent) {
                Some(strain) => {
                    let is_urgent = strain == Strain::Urgent;
                    spell = Spell { rounds: spell.rounds + 1, is_urgent, rounds_eased: 0 };
                }
                None if !spell.is_due() || spell.rounds_eased == SETTLING_ROUNDS => continue,
                None => spell.rounds_eased += u32::from(board.leaving(node) == 0),
            }
            self.0.insert(node, spell);
        }
    }

    /// Whether it is strained, though perhaps not yet for long enough.
    pub fn is_strained(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| it.rounds_eased == 0)
    }

    /// Whether it is to give up more than `board` has it give up already.
    pub fn needs_relief(&self, node: NodeId, fair: f64, board: &Board) -> bool {
        self.0.get(&node).is_some_and(|&it| it.is_due() && judge(node, it, fair, board).is_some())
    }

    /// It stays so until its copies have ended.
    pub fn is_urgent(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| it.is_urgent && it.rounds_eased == 0)
    }
}

fn judge(node: NodeId, spell: Spell, fair: f64, board: &Board) -> Option<Strain> {
    let (share, loads) = (board.share(node, 0.0), board.loads);
    let pressure = loads.pressure(node, share);
    let is_over = |times: f64| share > times * fair;
    let (unfair, limit) =
        if spell.is_due() { (FAIR_ENOUGH, 1.0 - RELIEF_MARGIN) } else { (UNFAIR, 1.0) };
    if pressure < PRESSURE_WHEN_HELD_BACK {
        None
    } else if board.is_overloaded && is_over(if spell.is_urgent { UNFAIR } else { GROSS }) {
        Some(Strain::Urgent)
    } else {
        let is_near_its_limit = !board.is_overloaded && pressure >= limit;
        (is_over(unfair) && (is_near_its_limit || loads.keeps_lagging(node)))
            .then_some(Strain::Near)
    }
}
