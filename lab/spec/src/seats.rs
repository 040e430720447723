//! Five seats for time's witnesses, which move among machines, one of which may stand still.
//!
//! Stands for the clock's `clock.rs`, `peers.rs`, `seating.rs` and `witness.rs`.
//!
//! A witness's time is a *level*: how far it is off a line that runs with true time. Levels are far
//! apart, so that what has passed at one is never caught up with at a lower. A node may hold any of
//! the readings that are in force, from any seats. So every map, however old, and every pattern of
//! lost polls is covered. Drift, steering and the log's own agreement are left to the simulator.

use stateright::{Model, Property};

pub const ORDER: &str = "no upper bound is below a time that has passed";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ASeatIsSilentForALease,
    TheCeilingGoesWithTheSeat,
    AMachineKeepsTwoSeatsAtMost,
    AWitnessFollowsTheThirdEarliest,
    /// The last two are what the promises assume around a pause.
    NoneFollowsThePausedAlone,
    TheOthersAgree,
}

#[derive(Clone, Copy, Debug)]
pub struct Seats {
    /// The seats are dealt out to so many, and one more machine has none at first.
    pub founders: u8,
    /// How many restarts and moves there may be.
    pub upsets: u8,
    /// Without a pause, a witness may start from any time at all.
    pub has_pause: bool,
    pub without: Option<Rule>,
}

type Machine = u8;
type Level = u8;

const SEATS: usize = 5;
const MAJORITY: usize = 3;
const BEHIND: Level = 0;
const RIGHT: Level = 1;
const AHEAD: Level = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    keeper: Machine,
    /// Who answers polls. One that has lost the seat may not have heard.
    speaker: Option<Machine>,
    /// The last that was shown from it.
    level: Level,
    /// The lowest and the highest of its readings that are in force.
    in_force: (Level, Level),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// In order, since no seat differs from another.
    seats: [Seat; SEATS],
    paused: Option<Machine>,
    passed: Level,
    upsets: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Pause(Machine),
    Restart(Machine),
    Move { seat: usize, to: Machine },
    Start { seat: usize, level: Level },
}

impl Seats {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// What the keeper of `seat` may set it to, whichever of the others it hears.
    fn starting_levels(&self, state: &State, seat: usize) -> Vec<Level> {
        if !self.has_pause || !self.keeps(Rule::TheOthersAgree) {
            return Vec::from_iter(if self.has_pause { RIGHT } else { BEHIND }..=AHEAD);
        }
        let follow = |set: u8| {
            let heard = (0..SEATS).filter(|&other| other != seat && set & 1 << other != 0);
            let heard = Vec::from_iter(heard.map(|other| state.seats[other]));
            let is_alone = heard.iter().all(|it| it.speaker == state.paused);
            let mut levels = Vec::from_iter(heard.iter().map(|it| it.level));
            levels.sort_unstable();
            let rank = MAJORITY - usize::from(!self.keeps(Rule::AWitnessFollowsTheThirdEarliest));
            let is_possible = heard.iter().all(|it| it.speaker.is_some())
                && !(is_alone && self.keeps(Rule::NoneFollowsThePausedAlone));
            levels.into_iter().take(rank).next_back().filter(|_| is_possible)
        };
        (0..1 << SEATS).filter_map(follow).collect()
    }
}

impl State {
    fn median(&self, of: fn(&Seat) -> Level) -> Level {
        let mut levels = self.seats.each_ref().map(of);
        levels.sort_unstable();
        levels[MAJORITY - 1]
    }
}

impl Model for Seats {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let seat = |number: usize| {
            let keeper = number as Machine % self.founders;
            Seat { keeper, speaker: Some(keeper), level: RIGHT, in_force: (RIGHT, RIGHT) }
        };
        vec![State { seats: std::array::from_fn(seat), paused: None, passed: RIGHT, upsets: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for machine in 0..=self.founders {
            steps
                .extend((self.has_pause && state.paused.is_none()).then_some(Step::Pause(machine)));
            if state.upsets < self.upsets {
                steps.push(Step::Restart(machine));
                let kept = state.seats.iter().filter(|seat| seat.keeper == machine).count();
                let has_room =
                    kept < MAJORITY - 1 || !self.keeps(Rule::AMachineKeepsTwoSeatsAtMost);
                let open =
                    (0..SEATS).filter(|&seat| has_room && state.seats[seat].keeper != machine);
                steps.extend(open.map(|seat| Step::Move { seat, to: machine }));
            }
        }
        for (seat, &Seat { keeper, speaker, level: floor, .. }) in state.seats.iter().enumerate() {
            // The seat may have been silent for longer than the pause, with its ceiling left behind.
            let has_floor = self.keeps(Rule::TheCeilingGoesWithTheSeat) && !self.has_pause;
            let floor = if has_floor { floor } else { BEHIND };
            if speaker != Some(keeper) {
                let levels = self.starting_levels(state, seat);
                let allowed = (floor..=AHEAD).filter(|level| levels.contains(level));
                steps.extend(allowed.map(|level| Step::Start { seat, level }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        state.upsets += u8::from(matches!(step, Step::Restart(_) | Step::Move { .. }));
        match step {
            Step::Pause(machine) => {
                state.paused = Some(machine);
                for seat in state.seats.iter_mut().filter(|seat| seat.speaker == Some(machine)) {
                    (seat.level, seat.in_force.0) = (BEHIND, BEHIND);
                }
            }
            Step::Restart(machine) => state
                .seats
                .iter_mut()
                .for_each(|seat| _ = seat.speaker.take_if(|it| *it == machine)),
            Step::Move { seat, to } => {
                // It has read the roster, and so has let go of what it lost.
                for lost in state.seats.iter_mut().filter(|seat| seat.keeper != to) {
                    lost.speaker.take_if(|it| *it == to);
                }
                state.seats[seat].keeper = to;
            }
            Step::Start { seat, level } => {
                let Seat { keeper, in_force: (low, high), .. } = state.seats[seat];
                let in_force = match self.keeps(Rule::ASeatIsSilentForALease) {
                    true => (level, level),
                    false => (low.min(level), high.max(level)),
                };
                state.seats[seat] = Seat { keeper, speaker: Some(keeper), level, in_force };
            }
        }
        state.seats.sort_unstable();
        state.passed = state.passed.max(state.median(|seat| seat.in_force.1));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ORDER, |_, state: &State| {
                state.median(|seat| seat.in_force.0) >= state.passed
            }),
            Property::sometimes(
                "the newcomer speaks from two seats",
                |model: &Self, state: &State| {
                    let speakers =
                        state.seats.iter().filter(|it| it.speaker == Some(model.founders));
                    speakers.count() == 2
                },
            ),
            Property::sometimes("two witnesses are off the line", |model: &Self, state: &State| {
                let far = if model.has_pause { BEHIND } else { AHEAD };
                state.seats.iter().filter(|seat| seat.level == far).count() >= 2
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    fn all(upsets: u8) -> impl Iterator<Item = Seats> {
        let both = move |founders| {
            [false, true].map(|has_pause| Seats { founders, upsets, has_pause, without: None })
        };
        (3..=5).flat_map(both)
    }

    #[test]
    fn five_seats_keep_order_on_three_four_or_five_machines() {
        all(3).for_each(assert_sound);
    }

    #[test]
    #[ignore = "larger bounds"]
    fn so_they_do_when_every_seat_can_move() {
        all(6).for_each(assert_sound);
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, has_pause) in [
            (Rule::ASeatIsSilentForALease, false),
            (Rule::TheCeilingGoesWithTheSeat, false),
            (Rule::AMachineKeepsTwoSeatsAtMost, true),
            (Rule::AWitnessFollowsTheThirdEarliest, true),
            (Rule::NoneFollowsThePausedAlone, true),
            (Rule::TheOthersAgree, true),
        ] {
            assert_breaks(Seats { founders: 3, upsets: 3, has_pause, without: Some(rule) }, ORDER);
        }
    }
}
