//! Dates from five seats that move, while any keeper may stand still for any time.
//!
//! Stands for the clock's `roster.rs`, `keeper.rs` and `testimony.rs`, and the directory's `register.rs`.
//!
//! There are no times here. A time is *said* once three seats have shown it, and at worst only their
//! latest keepers have. Every other keeper may still testify from any roster that it has not
//! acknowledged to be past. A date is stale if three such seats can be counted together.

use stateright::{Model, Property};

use crate::logs::{Set, bit, each, has};

pub const FRESH: &str = "every date covers what a majority has said";

const SEATS: u8 = 5;
const MAJORITY: u32 = 3;

type Machine = u8;
type Moves = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ADateTakesOneCountOfMoves,
    ThreeOtherSeatsMustKnow,
    ARevocationIsNotTheKeepersWord,
    OnlyTheLastToAnswerReleases,
}

#[derive(Clone, Copy, Debug)]
pub struct Testimony {
    /// The seats are dealt out to so many, and one more machine has none at first.
    pub founders: u8,
    pub moves: Moves,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seat {
    keeper: Machine,
    since: Moves,
    released_by: Option<Machine>,
    knows: Moves,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; SEATS as usize],
    /// By count of moves and by seat: who could answer for it.
    answering: Vec<[Option<Machine>; SEATS as usize]>,
    /// By machine: the fewest moves that it may still name.
    acknowledged: [Moves; SEATS as usize + 1],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Move {
        seat: u8,
        to: Machine,
    },
    /// By the machine, or in its name once it is truly gone.
    Acknowledge {
        by: Machine,
        moves: Moves,
    },
    Revoke(Machine),
}

impl State {
    fn moves(&self) -> Moves {
        self.answering.len() as Moves - 1
    }

    /// The seats that may still testify to so many moves, and lack a time that the seats of `said` have.
    fn stale_seats(&self, moves: Moves, said: Set) -> Set {
        let is_stale = |&seat: &u8| {
            let mut keepers = self.answering[moves.into()..].iter().map(|it| it[usize::from(seat)]);
            keepers.next().flatten().is_some_and(|keeper| {
                let is_succeeded = keepers.flatten().any(|later| later != keeper);
                self.acknowledged[usize::from(keeper)] <= moves
                    && (is_succeeded || !has(said, seat))
            })
        };
        (0..SEATS).filter(is_stale).fold(0, |set, seat| set | bit(seat))
    }
}

impl Testimony {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn acknowledge(&self, state: &mut State, by: Machine, moves: Moves) {
        let least = &mut state.acknowledged[usize::from(by)];
        *least = moves.max(*least);
        for seat in state.seats.iter_mut().filter(|seat| seat.since <= moves) {
            seat.released_by.take_if(|last| *last == by);
            if seat.keeper == by && seat.released_by.is_none() {
                seat.knows = seat.knows.max(moves);
            }
        }
        let needed = MAJORITY as usize - usize::from(!self.keeps(Rule::ThreeOtherSeatsMustKnow));
        let knowledge = state.seats.map(|seat| seat.knows);
        for seat in &mut state.seats {
            if knowledge.iter().filter(|&&knows| knows >= seat.since).count() >= needed {
                seat.released_by = None;
            }
        }
    }

    fn is_fresh(&self, state: &State) -> bool {
        (0..bit(SEATS)).filter(|said| said.count_ones() == MAJORITY).all(|said| {
            let mut stale = (0..=state.moves()).map(|moves| state.stale_seats(moves, said));
            match self.keeps(Rule::ADateTakesOneCountOfMoves) {
                true => stale.all(|seats| seats.count_ones() < MAJORITY),
                false => stale.fold(0, |all, seats| all | seats).count_ones() < MAJORITY,
            }
        })
    }
}

impl Model for Testimony {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let keepers = std::array::from_fn(|seat| seat as Machine % self.founders);
        let seats = keepers.map(|keeper| Seat { keeper, since: 0, released_by: None, knows: 0 });
        vec![State { seats, answering: vec![keepers.map(Some)], acknowledged: Default::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let movable = match state.moves() {
            // The seats are then alike.
            0 if self.founders == SEATS => 1,
            moves if moves < self.moves => bit(SEATS) - 1,
            _ => 0,
        };
        for by in 0..=self.founders {
            let others = each(movable).filter(|&it| state.seats[usize::from(it)].keeper != by);
            steps.extend(others.map(|seat| Step::Move { seat, to: by }));
            steps.extend((1..=state.moves()).map(|moves| Step::Acknowledge { by, moves }));
            steps.push(Step::Revoke(by));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Move { seat, to } => {
                state.answering.push(Default::default());
                let (since, seat) = (state.moves(), &mut state.seats[usize::from(seat)]);
                let last =
                    seat.released_by.filter(|_| self.keeps(Rule::OnlyTheLastToAnswerReleases));
                *seat =
                    Seat { keeper: to, since, released_by: last.or(Some(seat.keeper)), ..*seat };
            }
            Step::Acknowledge { by, moves } => self.acknowledge(&mut state, by, moves),
            Step::Revoke(_) if self.keeps(Rule::ARevocationIsNotTheKeepersWord) => return None,
            Step::Revoke(machine) => {
                state
                    .seats
                    .iter_mut()
                    .for_each(|it| _ = it.released_by.take_if(|it| *it == machine));
            }
        }
        *state.answering.last_mut()? =
            state.seats.map(|it| it.released_by.is_none().then_some(it.keeper));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, Self::is_fresh),
            Property::sometimes("a seat is taken from a silent keeper", |_, state: &State| {
                let Seat { keeper, released_by, .. } = state.seats[0];
                keeper != 0 && released_by.is_none() && state.acknowledged[0] == 0
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn no_date_is_stale_on_three_four_or_five_machines() {
        (3..=5).for_each(|founders| assert_sound(Testimony { founders, moves: 2, without: None }));
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::ADateTakesOneCountOfMoves,
            Rule::ThreeOtherSeatsMustKnow,
            Rule::ARevocationIsNotTheKeepersWord,
            Rule::OnlyTheLastToAnswerReleases,
        ] {
            assert_breaks(Testimony { founders: 5, moves: 2, without: Some(rule) }, FRESH);
        }
    }
}
