//! The undecided transactions that need one object or key.
//!
//! An object that all read has thousands, so they are only counted. Each keeps its own need.

use std::collections::VecDeque;

use hopwire_model::Version;

use crate::Reservation;
use crate::lane::Ticket;

#[derive(Default)]
pub struct Users {
    readers: usize,
    writers: usize,
    /// Those that use tallies, in order. The sum of their bounds cannot be undone for one that leaves.
    adders: VecDeque<(Ticket, Reservation)>,
}

impl Users {
    pub fn count(&self) -> usize {
        self.readers + self.writers + self.adders.len()
    }

    pub fn add(&mut self, ticket: Ticket, need: &Reservation) {
        match need {
            Reservation::Exclusive => self.writers += 1,
            Reservation::Shared(tallies) if tallies.is_empty() => self.readers += 1,
            Reservation::Shared(_) => {
                self.adders.insert(self.place(ticket), (ticket, need.clone()))
            }
        }
    }

    pub fn remove(&mut self, ticket: Ticket, need: &Reservation) {
        match need {
            Reservation::Exclusive => self.writers -= 1,
            Reservation::Shared(tallies) if tallies.is_empty() => self.readers -= 1,
            Reservation::Shared(_) => {
                let left = self.adders.remove(self.place(ticket));
                assert!(left.is_some_and(|(user, _)| user == ticket), "only a user leaves");
            }
        }
    }

    pub fn replace(&mut self, ticket: Ticket, old: &Reservation, new: &Reservation) {
        // To take one out of the middle would move thousands.
        if !old.allowances().is_empty() && !new.allowances().is_empty() {
            let place = self.place(ticket);
            self.adders[place].1.clone_from(new);
        } else {
            self.remove(ticket, old);
            self.add(ticket, new);
        }
    }

    /// Nearly all come at the back, and leave at the front.
    fn place(&self, ticket: Ticket) -> usize {
        match self.adders.front().zip(self.adders.back()) {
            Some((_, (last, _))) if *last < ticket => self.adders.len(),
            Some(((first, _), _)) if *first < ticket => {
                self.adders.partition_point(|(user, _)| *user < ticket)
            }
            _ => 0,
        }
    }

    /// Whether two each need the object for themselves, if it is as in `version`.
    pub fn are_rivals(&self, version: Option<&Version>) -> bool {
        let is_possessive =
            |(_, need): &&(_, Reservation)| version.is_some_and(|it| need.is_possessive(it));
        let lacking = 2_usize.saturating_sub(self.writers);
        self.adders.iter().filter(is_possessive).take(lacking).count() == lacking
    }

    /// The weakest reservation that serves them all with room to spare, if the object is as in `version`.
    pub fn sum(&self, version: Option<&Version>) -> Reservation {
        if self.writers > 0 {
            return Reservation::Exclusive;
        }
        let mut sum = Reservation::READ;
        let is_tight = |sum: &Reservation| version.is_some_and(|it| !sum.is_comfortable(it));
        for (count, (_, need)) in (1_usize..).zip(&self.adders) {
            sum.merge(need);
            // A tally that is near a bound is tight after the first few.
            if (count.is_power_of_two() || count == self.adders.len()) && is_tight(&sum) {
                return Reservation::Exclusive;
            }
        }
        sum
    }
}
