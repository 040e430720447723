//! Keeping one member's long programs from taking a whole lane.
//!
//! A lane interrupts no run. So after a long one, long transactions wait for a few times its
//! length, and the others go ahead.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Caller, Moment};
use hopwire_task::fuel::{HEAVY, LONG};

const PAUSE_PER_RUN: u32 = 3;
/// How long after such a run its payer is expected to bring another.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pause {
    /// Only the next turn can tell how long it took.
    long_run_began: Option<Moment>,
    until: Moment,
    /// When each payer's last long run began.
    long_runs: BTreeMap<Caller, Moment>,
}

impl Pause {
    /// A turn may also have been long because the machine stood still, so no pause exceeds `longest`.
    pub fn begin_turn(&mut self, longest: Duration, now: Moment) {
        if let Some(began) = self.long_run_began.take() {
            self.until = now + longest.min(PAUSE_PER_RUN * now.since(began));
            self.long_runs.retain(|_, began| now < *began + REMEMBERED_FOR);
        }
    }

    pub fn note_run(&mut self, payer: &Caller, fuel: u64, began: Moment) {
        if fuel >= LONG {
            self.long_run_began = Some(began);
            self.long_runs.insert(payer.clone(), began);
        }
    }

    /// For a transaction whose first run took `fuel`. A pause can use up most of a lane's patience, so
    /// it holds back only those whose own runs are long.
    pub fn may_run(&self, payer: &Caller, fuel: u64, now: Moment) -> bool {
        let is_over = self.long_run_began.is_none() && now >= self.until;
        fuel < HEAVY || is_over || fuel < LONG && !self.long_runs.contains_key(payer)
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Role;

    use super::*;

    #[test]
    fn in_a_lane_a_pause_holds_back_only_those_whose_own_runs_are_long() {
        let firm = |name: &str| Caller { role: Role::Member, name: name.into() };
        let (mut pause, now) = (Pause::default(), Moment(1));
        pause.note_run(&firm("a"), LONG, Moment(0));
        assert!(!pause.may_run(&firm("a"), HEAVY, now));
        assert!(!pause.may_run(&firm("b"), LONG, now));
        assert!(pause.may_run(&firm("b"), HEAVY, now));
        assert!(pause.may_run(&firm("a"), 1, now));
    }
}
