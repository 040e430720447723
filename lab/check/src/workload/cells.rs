//! Which cells the clients are using. A seat is filled by one generation of cell after another,
//! which keeps lists short and makes creation and destruction part of the ordinary traffic.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Shape;
use crate::probe::{Request, Step};

/// Clients fight over a few short-lived names, and move on by one name after this many uses.
const USES_PER_FLEETING_NAME: usize = 10;

pub struct Cells {
    label: String,
    list_length: usize,
    hot_seats: usize,
    first_reference: usize,
    /// The hot seats, then the cold ones, then the references.
    seats: Vec<Seat>,
    seat_of: BTreeMap<String, usize>,
    escrows: Vec<String>,
    full_seats: VecDeque<usize>,
    fleeting_uses: usize,
}

struct Seat {
    stem: String,
    generation: usize,
    appends: usize,
}

impl Seat {
    fn occupant(&self, generation: usize) -> String {
        format!("{}-{generation}", self.stem)
    }
}

pub struct Retirement {
    seat: usize,
    pub old: String,
    pub new: String,
}

impl Cells {
    pub fn new(shape: &Shape) -> Cells {
        let label = &shape.label;
        let names = |sort: &'static str, count: usize| {
            (0..count).map(move |index| format!("cell:{label}-{sort}{index}"))
        };
        let seats: Vec<Seat> = names("hot", shape.hot.max(1))
            .chain(names("cold", shape.cold.max(1)))
            .chain(names("reference", shape.references))
            .map(|stem| Seat { stem, generation: 0, appends: 0 })
            .collect();
        Cells {
            label: label.clone(),
            list_length: shape.list_length.max(1),
            hot_seats: shape.hot.max(1),
            first_reference: seats.len() - shape.references,
            seat_of: seats.iter().map(|seat| seat.occupant(0)).zip(0..).collect(),
            seats,
            escrows: names("escrow", shape.escrows.max(1)).collect(),
            full_seats: VecDeque::new(),
            fleeting_uses: 0,
        }
    }

    pub fn founders(&self) -> Vec<String> {
        self.escrows.iter().chain(self.seat_of.keys()).cloned().collect()
    }

    pub fn is_in_use(&self, cell: &str) -> bool {
        self.seat_of.contains_key(cell) || self.escrows.iter().any(|escrow| escrow == cell)
    }

    pub fn hot(&self, random: &mut impl Rng) -> String {
        let seat = &self.seats[random.random_range(0..self.hot_seats)];
        seat.occupant(seat.generation)
    }

    pub fn cold(&self, random: &mut impl Rng) -> String {
        let seat = &self.seats[random.random_range(self.hot_seats..self.first_reference)];
        seat.occupant(seat.generation)
    }

    pub fn reference(&self, random: &mut impl Rng) -> Option<String> {
        let seat = self.seats[self.first_reference..].choose(random)?;
        Some(seat.occupant(seat.generation))
    }

    pub fn escrow(&self, random: &mut impl Rng) -> String {
        self.escrows[random.random_range(0..self.escrows.len())].clone()
    }

    /// A name that may not exist yet, may exist, or may be destroyed already.
    pub fn fleeting(&mut self, random: &mut impl Rng) -> String {
        self.fleeting_uses += 1;
        let number = self.fleeting_uses / USES_PER_FLEETING_NAME + random.random_range(0..2);
        format!("cell:{}-fleeting{number}", self.label)
    }

    /// The previous, present or next occupant of a hot seat.
    pub fn near_retirement(&self, random: &mut impl Rng) -> String {
        let seat = &self.seats[random.random_range(0..self.hot_seats)];
        seat.occupant((seat.generation + random.random_range(0..3)).saturating_sub(1))
    }

    pub fn count_appends(&mut self, committed: &Request) {
        for step in &committed.steps {
            if let Step::Append(cell) | Step::Copy { to: cell, .. } = step
                && let Some(&seat) = self.seat_of.get(cell)
            {
                self.seats[seat].appends += 1;
                if self.seats[seat].appends == self.list_length {
                    self.full_seats.push_back(seat);
                }
            }
        }
    }

    pub fn due_for_retirement(&mut self) -> Option<Retirement> {
        let index = self.full_seats.pop_front()?;
        let seat = &self.seats[index];
        let (old, new) = (seat.occupant(seat.generation), seat.occupant(seat.generation + 1));
        Some(Retirement { seat: index, old, new })
    }

    pub fn replace(&mut self, retirement: &Retirement) {
        let seat = &mut self.seats[retirement.seat];
        seat.generation += 1;
        seat.appends = 0;
        self.seat_of.remove(&retirement.old);
        self.seat_of.insert(retirement.new.clone(), retirement.seat);
    }
}
