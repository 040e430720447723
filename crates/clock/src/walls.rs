//! The one use of wall clocks: choosing a time to start from when no witness has one.

use std::time::Duration;

use hopwire_model::{Moment, Time};

use crate::{WITNESSES, median};

/// Two wall clocks this close vouch for each other.
const AGREEMENT: Duration = Duration::from_secs(1);
/// How long two that disagree wait for the third.
const PATIENCE: Duration = Duration::from_secs(2);
const FRESH_FOR: Duration = Duration::from_secs(2);

/// The latest word of each witness's wall clock.
#[derive(Debug, Default)]
pub(crate) struct Walls {
    heard: [Option<(Time, Moment)>; WITNESSES],
}

impl Walls {
    pub fn record(&mut self, witness: u8, wall: Time, now: Moment) {
        if let Some(heard) = self.heard.get_mut(usize::from(witness)) {
            *heard = Some((wall, now));
        }
    }

    pub fn of(&self, witness: u8, now: Moment) -> Option<Time> {
        let (wall, then) = self.heard[usize::from(witness)]?;
        (now.since(then) < FRESH_FOR).then(|| wall + now.since(then))
    }

    /// A time that no single clock can push ahead. Of two it is the earlier: time that starts
    /// behind is put right at the next cold start, but time can never be taken back.
    pub fn agreed(&self, waited: Duration, now: Moment) -> Option<Time> {
        let walls = [0, 1, 2].map(|witness| self.of(witness, now));
        let middle = median(walls)?;
        let latest = walls.into_iter().max()??;
        let settled = walls.iter().all(Option::is_some) || latest.since(middle) < AGREEMENT;
        (settled || waited > PATIENCE).then_some(middle)
    }
}
