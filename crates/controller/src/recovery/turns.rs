//! Who asks whom in each round of a recovery.
//!
//! A few participants all ask each other, and all refer the attempt to the directory. That costs the square
//! of their number, so of many only the first few, the *delegates*, refer it in every round. The rest ask a
//! delegate, which reports the outcome once it has logged it.
//!
//! Neither the delegates nor the directory may be needed. So every participant also has its turn to
//! refer, and in time asks every other.

use hopwire_model::ControllerId;
use hopwire_protocol::Participants;
use hopwire_task::Limits;

/// One participant's part. Each counts its own rounds, from zero.
pub struct Turns<'a> {
    participants: &'a [ControllerId],
    place: usize,
    /// How many delegates there are.
    delegates: usize,
}

impl<'a> Turns<'a> {
    pub fn new(me: ControllerId, participants: &'a [ControllerId], limits: &Limits) -> Self {
        let place = participants.iter().position(|&it| it == me).unwrap_or(0);
        Self { participants, place, delegates: limits.inquiries_per_round.isqrt() }
    }

    /// It always asks itself, since that gives it a stance to refer.
    pub fn asked(&self, round: u32) -> Participants {
        let Self { participants, place, delegates } = *self;
        let (count, round) = (participants.len(), round as usize);
        if count <= delegates {
            return participants.into();
        }
        let at_once = (delegates * delegates).div_ceil(count);
        let in_turn = (1..=at_once).map(|step| (place + round * at_once + step) % count);
        let mut places = Vec::from_iter(in_turn.chain([place, (place + round) % delegates]));
        places.sort_unstable();
        places.dedup();
        places.into_iter().map(|it| participants[it]).collect()
    }

    pub fn refers(&self, round: u32) -> bool {
        let shifts = self.participants.len().div_ceil(self.delegates);
        [0, round as usize % shifts].contains(&(self.place / self.delegates))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_round_grows_no_faster_than_the_participants_and_in_time_each_has_done_everything() {
        let limits = Limits::default();
        for count in [1, 2, 16, 17, 60, 500] {
            let participants = Vec::from_iter((0..count).rev().map(ControllerId));
            let all = || participants.iter().map(|&me| Turns::new(me, &participants, &limits));
            for round in 0..40 {
                let questions: usize = all().map(|it| it.asked(round).len()).sum();
                assert!(questions <= limits.inquiries_per_round + 3 * participants.len());
                assert!((1..=32).contains(&all().filter(|it| it.refers(round)).count()));
            }
            let rounds = 0..if count <= 16 { 1 } else { count.into() };
            for turns in all() {
                let asked = BTreeSet::from_iter(rounds.clone().flat_map(|it| turns.asked(it)));
                assert_eq!(asked.len(), participants.len());
                assert!(rounds.clone().any(|it| turns.refers(it)));
            }
        }
    }
}
