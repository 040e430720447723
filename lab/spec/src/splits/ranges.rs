//! Three keys, two orders to split, and two attempts that were divided by any map there has been.
//!
//! Stands for the controller's `split/mod.rs`, `locks/ownership.rs` and `state/lineage.rs`, and for
//! `placement/splits.rs` in `model`. The second order is for either half of the first. A leader may
//! act on an order that has long ended, and a lane may use a grant for ever.
//!
//! From the `commit` model it takes that an attempt commits only if every vote is a durable Yes. Here
//! every such attempt does, since one that is overruled can lose no write. It leaves out times, and
//! the bar, which only helps a split to find its moment.

use stateright::{Model, Property};

pub const ONE_OWNER: &str = "every key has one owner";
pub const TRUE_MAP: &str = "the child of an order that was forgone never has keys";
pub const NO_LOST_WRITE: &str = "a key's owner has every write that committed, each on the last";
pub const AT_MOST_ONCE: &str = "a request and its resend do not both commit";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ASecondSplitGivesOnlyWhatIsLeft,
    InheritedReceiptsAreHandedDown,
    AnOrderIsAnsweredOnce,
    ForgoingIsLogged,
    OwnerByWholeLog,
    DrainByWholeLog,
    ASplitWaitsForBatches,
    AGrantIsNoProofOfOwnership,
}

/// Attempt 0 is a request that writes key 2. This is attempt 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rival {
    Resend,
    /// It writes keys 1 and 2, on the values that came with its lane's grants.
    Batch,
}

#[derive(Debug)]
pub struct Ranges {
    pub rival: Rival,
    pub without: Option<Rule>,
}

const KEYS: usize = 3;
const UNCOMMITTED_MAX: usize = 2;

/// Of keys, or of attempts.
type Set = u8;

/// A state machine. It keeps the versions of keys that it has given away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    keys: Set,
    versions: [u8; KEYS],
    has_own_receipt: bool,
    has_inherited_receipt: bool,
    pending: Set,
    committed: Set,
    aborted: Set,
    /// The child of the last order that it has answered.
    answered: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Command {
    Yes(usize),
    Commit(usize),
    Abort(usize),
    Split(usize),
    Forgo(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ending {
    Confirmed,
    Forgone,
}

/// The first is for the child 1, and the second for 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Order {
    parent: usize,
    at: usize,
    ending: Option<Ending>,
}

/// For each key that it writes, the controller that it asks and the version that it read.
type Attempt = [Option<(usize, u8)>; KEYS];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    machines: [Machine; 3],
    uncommitted: [Vec<Command>; 3],
    orders: Vec<Order>,
    attempts: [Option<Attempt>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Order {
        parent: usize,
        at: usize,
    },
    EndOrder,
    // These name a child.
    Split(usize),
    Forgo(usize),
    /// It is divided by a map that has the splits of children up to `knows`.
    Run {
        attempt: usize,
        knows: usize,
    },
    Vote {
        attempt: usize,
        at: usize,
    },
    HearOutcome {
        attempt: usize,
        at: usize,
    },
    // These name a controller.
    CommitCommand(usize),
    LoseLeader(usize),
}

fn has(set: Set, member: usize) -> bool {
    set & 1 << member != 0
}

fn upward(key: usize) -> Set {
    (0b111 << key) & 0b111
}

impl State {
    fn share(&self, attempt: usize, at: usize) -> Set {
        let is_asked = |key: &usize| {
            self.attempts[attempt].is_some_and(|it| it[*key].is_some_and(|it| it.0 == at))
        };
        (0..KEYS).filter(is_asked).map(|key| 1 << key).sum()
    }

    fn participants(&self, attempt: usize) -> impl Iterator<Item = &Machine> {
        (0..3).filter(move |&at| self.share(attempt, at) != 0).map(|at| &self.machines[at])
    }

    fn has_committed(&self, attempt: usize) -> bool {
        self.attempts[attempt].is_some()
            && self.participants(attempt).all(|it| has(it.pending | it.committed, attempt))
    }

    fn has_aborted(&self, attempt: usize) -> bool {
        self.participants(attempt).any(|it| has(it.aborted, attempt))
    }

    fn is_born(&self, child: usize) -> bool {
        self.machines[child].keys != 0
    }

    fn owner_by_map(&self, key: usize, knows: usize) -> usize {
        let known = (1..=knows).filter(|&child| self.is_born(child));
        known.fold(0, |owner, child| {
            let Order { parent, at, .. } = self.orders[child - 1];
            if parent == owner && key >= at { child } else { owner }
        })
    }

    /// Those that have committed, whose writes to `key` its owner has or is about to have.
    fn has_every_write(&self, key: usize) -> bool {
        let Some(at) = (0..3).find(|&at| has(self.machines[at].keys, key)) else { return true };
        let owner = &self.machines[at];
        let read = |attempt: usize| Some(self.attempts[attempt]?[key]?.1);
        let writers =
            Vec::from_iter((0..2).filter(|&it| self.has_committed(it) && read(it).is_some()));
        let is_due = |&&it: &&usize| has(owner.pending, it) && has(self.share(it, at), key);
        usize::from(owner.versions[key]) + writers.iter().filter(is_due).count() == writers.len()
            && (writers.len() < 2 || read(0) != read(1))
    }
}

impl Ranges {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_batch(&self, attempt: usize) -> bool {
        attempt == 1 && self.rival == Rival::Batch
    }

    /// Returns the child that it makes, if any.
    fn apply(
        &self,
        state: &State,
        (at, machine): (usize, &mut Machine),
        command: Command,
    ) -> Option<(usize, Machine)> {
        match command {
            Command::Yes(attempt) => machine.pending |= 1 << attempt,
            Command::Commit(attempt) => {
                let written = (0..KEYS).filter(|&key| has(state.share(attempt, at), key));
                written.for_each(|key| machine.versions[key] += 1);
                machine.has_own_receipt |= !self.is_batch(attempt);
                machine.pending &= !(1 << attempt);
                machine.committed |= 1 << attempt;
            }
            Command::Abort(attempt) => {
                machine.pending &= !(1 << attempt);
                machine.aborted |= 1 << attempt;
            }
            Command::Forgo(child) => machine.answered = child,
            Command::Split(child) => {
                let above = upward(state.orders[child - 1].at);
                let is_bounded = self.keeps(Rule::ASecondSplitGivesOnlyWhatIsLeft);
                let keys = if is_bounded { machine.keys & above } else { above };
                (machine.keys, machine.answered) = (machine.keys & !above, child);
                let has_inherited_receipt = machine.has_own_receipt
                    || (machine.has_inherited_receipt
                        && self.keeps(Rule::InheritedReceiptsAreHandedDown));
                let versions = machine.versions;
                return Some((
                    child,
                    Machine { keys, versions, has_inherited_receipt, ..Machine::default() },
                ));
            }
        }
        None
    }

    /// What its leader sees.
    fn whole_log(&self, state: &State, at: usize) -> Machine {
        let mut machine = state.machines[at];
        state.uncommitted[at].iter().for_each(|&it| _ = self.apply(state, (at, &mut machine), it));
        machine
    }

    fn vote(&self, state: &State, attempt: usize, at: usize) -> Command {
        let (log, share) = (self.whole_log(state, at), state.share(attempt, at));
        let owned =
            if self.keeps(Rule::OwnerByWholeLog) { log.keys } else { state.machines[at].keys };
        let is_trusted = self.is_batch(attempt) && !self.keeps(Rule::AGrantIsNoProofOfOwnership);
        let is_current = |key: usize| {
            state.attempts[attempt].and_then(|it| it[key]).map(|it| it.1) == Some(log.versions[key])
        };
        let is_held = has(log.pending, 1 - attempt) && state.share(1 - attempt, at) & share != 0;
        let is_repeat =
            !self.is_batch(attempt) && (log.has_own_receipt || log.has_inherited_receipt);
        let is_yes = (share & !owned == 0 || is_trusted)
            && (0..KEYS).filter(|&key| has(share, key)).all(is_current)
            && !is_held
            && !is_repeat;
        if is_yes { Command::Yes(attempt) } else { Command::Abort(attempt) }
    }

    fn may_split(&self, state: &State, Order { parent, at, .. }: Order) -> bool {
        let log = self.whole_log(state, parent);
        let pending =
            if self.keeps(Rule::DrainByWholeLog) { log } else { state.machines[parent] }.pending;
        let counts = |&it: &usize| !self.is_batch(it) || self.keeps(Rule::ASplitWaitsForBatches);
        let is_in_the_way = |it| has(pending, it) && state.share(it, parent) & upward(at) != 0;
        has(log.keys, at) && !(0..2).filter(counts).any(is_in_the_way)
    }

    fn steps_of_leader(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let log = self.whole_log(state, at);
        for attempt in (0..2).filter(|&it| state.share(it, at) != 0) {
            if !has(log.pending | log.committed | log.aborted, attempt) {
                steps.push(Step::Vote { attempt, at });
            } else if has(log.pending, attempt)
                && (state.has_committed(attempt) || state.has_aborted(attempt))
            {
                steps.push(Step::HearOutcome { attempt, at });
            }
        }
        for (child, &order) in (1..).zip(&state.orders).filter(|(_, it)| it.parent == at) {
            if child > log.answered {
                steps.push(Step::Forgo(child));
            }
            let is_open = child > log.answered || !self.keeps(Rule::AnOrderIsAnsweredOnce);
            steps.extend((is_open && self.may_split(state, order)).then_some(Step::Split(child)));
        }
    }
}

impl Model for Ranges {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.machines[0].keys = upward(0);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.orders.last().is_some_and(|it| it.ending.is_none()) {
            steps.push(Step::EndOrder);
        } else if state.orders.len() < 2 {
            for (parent, at) in (0..2).flat_map(|parent| [(parent, 1), (parent, 2)]) {
                let keys = state.machines[parent].keys;
                steps.extend(
                    (has(keys, at - 1) && has(keys, at)).then_some(Step::Order { parent, at }),
                );
            }
        }
        for attempt in (0..2).filter(|&it| state.attempts[it].is_none()) {
            steps.extend((0..=state.orders.len()).map(|knows| Step::Run { attempt, knows }));
        }
        for at in 0..3 {
            if state.uncommitted[at].len() < UNCOMMITTED_MAX {
                self.steps_of_leader(state, at, steps);
            }
            if !state.uncommitted[at].is_empty() {
                steps.extend([Step::CommitCommand(at), Step::LoseLeader(at)]);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Order { parent, at } => state.orders.push(Order { parent, at, ending: None }),
            Step::EndOrder => {
                let (child, order) = (state.orders.len(), state.orders.last_mut()?);
                let is_answered = before.machines[order.parent].answered == child;
                let ending =
                    if before.is_born(child) { Ending::Confirmed } else { Ending::Forgone };
                order.ending = Some(is_answered.then_some(ending)?);
            }
            Step::Split(child) => {
                state.uncommitted[before.orders[child - 1].parent].push(Command::Split(child))
            }
            Step::Forgo(child) if self.keeps(Rule::ForgoingIsLogged) => {
                state.uncommitted[before.orders[child - 1].parent].push(Command::Forgo(child))
            }
            Step::Forgo(child) => state.orders[child - 1].ending = Some(Ending::Forgone),
            Step::Run { attempt, knows } => {
                let first = if self.is_batch(attempt) { 1 } else { 2 };
                state.attempts[attempt] = Some(std::array::from_fn(|key| {
                    let owner = before.owner_by_map(key, knows);
                    (key >= first).then_some((owner, before.machines[owner].versions[key]))
                }));
            }
            Step::Vote { attempt, at } => {
                state.uncommitted[at].push(self.vote(before, attempt, at))
            }
            Step::HearOutcome { attempt, at } => {
                let outcome =
                    if before.has_committed(attempt) { Command::Commit } else { Command::Abort };
                state.uncommitted[at].push(outcome(attempt));
            }
            Step::CommitCommand(at) => {
                let command = state.uncommitted[at].remove(0);
                if let Some((child, machine)) =
                    self.apply(before, (at, &mut state.machines[at]), command)
                {
                    state.machines[child] = machine;
                }
            }
            Step::LoseLeader(at) => state.uncommitted[at].clear(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_OWNER, |_, state: &State| {
                (0..KEYS)
                    .all(|key| state.machines.iter().filter(|it| has(it.keys, key)).count() == 1)
            }),
            Property::always(TRUE_MAP, |_, state: &State| {
                let mut orders = (1..).zip(&state.orders);
                orders
                    .all(|(child, it)| it.ending != Some(Ending::Forgone) || !state.is_born(child))
            }),
            Property::always(NO_LOST_WRITE, |_, state: &State| {
                (0..KEYS).all(|key| state.has_every_write(key))
            }),
            Property::always(AT_MOST_ONCE, |model: &Self, state: &State| {
                model.is_batch(1) || !(state.has_committed(0) && state.has_committed(1))
            }),
            Property::sometimes(
                "the second attempt commits at a grandchild",
                |_, state: &State| {
                    has(state.machines[2].committed, 1) && state.orders[1].parent == 1
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn a_request_applies_once_through_two_splits() {
        assert_sound(Ranges { rival: Rival::Resend, without: None });
    }

    #[test]
    fn a_lane_loses_no_write_through_two_splits_however_old_its_grants() {
        assert_sound(Ranges { rival: Rival::Batch, without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, rival, promise) in [
            (Rule::ASecondSplitGivesOnlyWhatIsLeft, Rival::Resend, ONE_OWNER),
            (Rule::InheritedReceiptsAreHandedDown, Rival::Resend, AT_MOST_ONCE),
            (Rule::AnOrderIsAnsweredOnce, Rival::Resend, TRUE_MAP),
            (Rule::ForgoingIsLogged, Rival::Resend, TRUE_MAP),
            (Rule::OwnerByWholeLog, Rival::Resend, NO_LOST_WRITE),
            (Rule::DrainByWholeLog, Rival::Resend, NO_LOST_WRITE),
            (Rule::ASplitWaitsForBatches, Rival::Batch, NO_LOST_WRITE),
            (Rule::AGrantIsNoProofOfOwnership, Rival::Batch, NO_LOST_WRITE),
        ] {
            assert_breaks(Ranges { rival, without: Some(rule) }, promise);
        }
    }
}
