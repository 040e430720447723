//! The landmark that a node remembers. It is replaced only by one that is known to descend from it.
//!
//! A higher position does not show that: old disks that serve soon get further than the real ones did.
//! Their landmark would then take the place of what may be the only proof that they have gone back.

use std::collections::VecDeque;

use hopwire_clock::PollId;

use crate::Landmark;

/// Several seconds' worth, even at the shortest interval.
const POLLS_KEPT: usize = 256;

#[derive(Debug)]
pub(crate) struct Remembered {
    landmark: Landmark,
    /// The latest polls that have shown this very landmark to the replicas.
    shown_in: VecDeque<PollId>,
}

impl Remembered {
    pub fn new(landmark: Landmark) -> Self {
        Self { landmark, shown_in: VecDeque::new() }
    }

    pub fn landmark(&self) -> Landmark {
        self.landmark
    }

    /// Returns the landmark for `poll` to carry.
    pub fn show_in(&mut self, poll: PollId) -> Landmark {
        if self.shown_in.len() == POLLS_KEPT {
            self.shown_in.pop_front();
        }
        self.shown_in.push_back(poll);
        self.landmark
    }

    /// Takes `heard` if it is later in the same history. A replica answers a poll with a landmark only if its
    /// log has the one that the poll showed, so `in_answer_to` can prove that across terms.
    pub fn hear(&mut self, heard: Landmark, in_answer_to: Option<PollId>) {
        let is_checked = || in_answer_to.is_some_and(|poll| self.shown_in.contains(&poll));
        if heard > self.landmark && (heard.continues(self.landmark) || is_checked()) {
            *self = Self::new(heard);
        }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_clock::Clock;
    use hopwire_model::Moment;

    use super::*;

    fn landmark(text: &str) -> Landmark {
        text.parse().unwrap()
    }

    #[test]
    fn without_a_replicas_check_only_the_same_leader_raises_it() {
        let mut own = Remembered::new(Landmark::default());
        for (heard, kept) in [
            ("2-10-7", "2-10-7"),
            ("2-11-7", "2-11-7"),
            ("2-9-7", "2-11-7"),
            ("2-50-8", "2-11-7"),
            ("3-50-7", "2-11-7"),
        ] {
            own.hear(landmark(heard), None);
            assert_eq!(own.landmark(), landmark(kept), "after {heard}");
        }
    }

    #[test]
    fn an_answer_counts_only_if_its_poll_showed_the_present_landmark() {
        let (mut own, mut clock) = (Remembered::new(landmark("2-10-7")), Clock::new(0));
        let [early, late] = [0, 1].map(|now| clock.begin_poll(Moment(now)));
        own.show_in(early);
        own.hear(landmark("2-20-7"), None);
        own.show_in(late);
        own.hear(landmark("3-15-9"), Some(early));
        assert_eq!(own.landmark(), landmark("2-20-7"));
        own.hear(landmark("3-25-8"), Some(late));
        assert_eq!(own.landmark(), landmark("3-25-8"));
    }
}
