//! The list of what is damaged, and what the operator's log is told of it.

use std::collections::BTreeMap;
use std::ops::Range;

use hopwire_model::{Damage, Health, Part, Repair};
use tracing::{error, info, warn};

/// The health is copied all the time, so beyond this it lists only the damage to history for which
/// the peers are being asked. All is logged, counted and repaired just the same.
const LISTED_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Findings {
    pub health: Health,
    unlisted: BTreeMap<Part, Repair>,
}

impl Findings {
    /// Returns whether it is new.
    pub fn add(&mut self, damage: Damage) -> bool {
        let part = damage.part;
        if self.is_damaged(part) {
            return false;
        }
        warn!(%damage, "found damage; repairing it");
        self.health.found += 1;
        self.put(Repair { damage, wanted: None, is_stuck: false });
        true
    }

    pub fn is_damaged(&self, part: Part) -> bool {
        self.health.is_damaged(part) || self.unlisted.contains_key(&part)
    }

    pub fn is_stuck(&self, part: Part) -> bool {
        let listed = self.health.repairs.iter().find(|repair| repair.damage.part == part);
        listed.or(self.unlisted.get(&part)).is_some_and(|repair| repair.is_stuck)
    }

    pub fn note_waiting(&mut self, part: Part, wanted: Option<Range<u64>>, is_stuck: bool) {
        let update = |repair: &mut Repair| {
            if is_stuck && !repair.is_stuck {
                error!(
                    damage = %repair.damage,
                    "cannot repair damage: neither peer has a sound copy yet; keep all three disks"
                );
            }
            (repair.wanted, repair.is_stuck) = (wanted, is_stuck);
        };
        let listed = &mut self.health.repairs;
        // The oldest stay listed: a replica that starts waits for them to leave the list.
        let found = match listed.iter().position(|repair| repair.damage.part == part) {
            Some(place) if place < LISTED_MAX => return update(&mut listed[place]),
            Some(place) => Some(listed.remove(place)),
            None => self.unlisted.remove(&part),
        };
        if let Some(mut repair) = found {
            update(&mut repair);
            self.put(repair);
        }
    }

    pub fn note_repaired(&mut self, part: Part) {
        let listed = &mut self.health.repairs;
        let place = listed.iter().position(|repair| repair.damage.part == part);
        if let Some(repair) = place.map(|it| listed.remove(it)).or(self.unlisted.remove(&part)) {
            info!(damage = %repair.damage, "repaired damage");
            self.health.repaired += 1;
        }
        if listed.len() < LISTED_MAX {
            listed.extend(self.unlisted.pop_first().map(|(_, repair)| repair));
        }
    }

    fn put(&mut self, repair: Repair) {
        let is_history = matches!(repair.damage.part, Part::History(_) | Part::Summary(_));
        if is_history && repair.wanted.is_none() && self.health.repairs.len() >= LISTED_MAX {
            self.unlisted.insert(repair.damage.part, repair);
        } else {
            self.health.repairs.push(repair);
        }
    }
}
