//! The list of what is damaged, and what the operator's log is told of it.

use std::ops::Range;

use hopwire_model::{Damage, Health, Part, Repair};
use tracing::{error, info, warn};

/// Each may hold a few blocks in memory. What finds no room is found again later.
const HISTORY_REPAIRS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Findings(pub Health);

impl Findings {
    /// Returns whether it was taken on, which it is not twice.
    pub fn add(&mut self, damage: Damage) -> bool {
        let is_history = |part| matches!(part, Part::History(_) | Part::Summary(_));
        let of_history = self.0.repairs.iter().filter(|repair| is_history(repair.damage.part));
        let has_room = !is_history(damage.part) || of_history.count() < HISTORY_REPAIRS_MAX;
        if !has_room || self.0.is_damaged(damage.part) {
            return false;
        }
        warn!(%damage, "found damage; repairing it");
        self.0.found += 1;
        self.0.repairs.push(Repair { damage, wanted: None, is_stuck: false });
        true
    }

    pub fn note_waiting(&mut self, part: Part, wanted: Option<Range<u64>>, is_stuck: bool) {
        for repair in self.0.repairs.iter_mut().filter(|repair| repair.damage.part == part) {
            if is_stuck && !repair.is_stuck {
                error!(
                    damage = %repair.damage,
                    "cannot repair damage: neither peer has a sound copy yet; keep all three disks"
                );
            }
            (repair.wanted, repair.is_stuck) = (wanted.clone(), is_stuck);
        }
    }

    pub fn note_repaired(&mut self, is_repaired: impl Fn(Part) -> bool) {
        for repair in self.0.repairs.extract_if(.., |repair| is_repaired(repair.damage.part)) {
            info!(damage = %repair.damage, "repaired damage");
            self.0.repaired += 1;
        }
    }
}
