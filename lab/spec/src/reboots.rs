//! Machines that reboot, perhaps into snapshots, and the closure that keeps those from serving.
//!
//! Stands for the node crate's `reboots.rs` and the directory's `catalog/opening.rs`. A commit is one step,
//! and so is the start of a replica, which `rejoin` checks. With a quorum of all three members it stands
//! for a controller that commits without the directory.
//!
//! The operator leaves every flag in place, so evidence that has confirmed a closure is given again at any
//! later one. The model assumes the worst: that any disks reach its time.
//!
//! Only a reboot takes a disk back here. An old disk beside a boot note is the business of `outsiders`.

use stateright::{Model, Property};

use crate::logs::{Replica, Set, bit, each, has, need};

pub const NO_LOSS: &str = "no payment is taken on a history that lacks an acknowledged one";
pub const UNAIDED: &str = "restarts and a rolling reboot never close the cluster";

const NODES_MAX: usize = 5;
const PAYMENTS_MAX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AnUnprovenNodeServesNothing,
    ANodeAsksOnlyOnceItHasRejoined,
    AGoneVoterCountsAsUnproven,
    OnlyAProvenNodeWritesANote,
    ANodeIsReadyOnlyOnceItHasANote,
    DisksThatEndEarlierAreRefused,
    EvidenceCountsOnlyWithItsName,
    AClosureThatANodeFindsDoesNotProveIt,
}

#[derive(Clone, Copy, Debug)]
pub struct Reboots {
    pub nodes: Replica,
    pub quorum: u32,
    /// Reboots, restarts and losses for good, together.
    pub faults: u8,
    /// How many names may be given to closures.
    pub closures: u8,
    /// A machine reboots only while all the others are ready, and none is lost.
    pub is_rolling: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    /// Of its last commit. A later commit has a higher one.
    serial: u8,
    payments: u8,
    /// The name of the closure that is in force.
    closure: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Log; NODES_MAX],
    snapshots: Option<[Log; NODES_MAX]>,
    rejoined: Set,
    proven: Set,
    noted: Set,
    gone: Set,
    /// By node: those that have told this process that they are proven.
    vouchers: [Set; NODES_MAX],
    /// The unproven nodes whose logs have taken a new closure since they rejoined.
    has_seen_closing: Set,
    /// The names that the operator's flags have.
    flags: Set,
    commits: u8,
    acknowledged: u8,
    faults: u8,
    closures: u8,
    has_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Snapshot,
    Restart(Replica),
    Reboot { node: Replica, goes_back: bool },
    DeclareGone(Replica),
    Rejoin(Replica),
    Ask { node: Replica, peer: Replica },
    Prove(Replica),
    WriteNote(Replica),
    Pay(Set),
    Close(Set),
    Confirm(Set),
}

impl State {
    fn longest(&self, nodes: Set) -> Log {
        each(nodes).map(|it| self.disks[usize::from(it)]).max().unwrap_or_default()
    }

    fn commit(&mut self, quorum: Set, log: Log) {
        self.commits += 1;
        let log = Log { serial: self.commits, ..log };
        each(quorum).for_each(|it| self.disks[usize::from(it)] = log);
    }

    fn end_process(&mut self, node: Replica) {
        self.faults += 1;
        self.rejoined &= !bit(node);
        self.proven &= !bit(node) | self.noted;
        self.vouchers[usize::from(node)] = 0;
        self.has_seen_closing &= !bit(node);
    }
}

impl Reboots {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn living(&self, state: &State) -> Set {
        (bit(self.nodes) - 1) & !state.gone
    }

    /// Whether all but these could have committed by themselves.
    fn is_quorum_without(&self, proven: Set, state: &State) -> bool {
        let gone = if self.keeps(Rule::AGoneVoterCountsAsUnproven) { state.gone } else { 0 };
        ((self.living(state) & !proven) | gone).count_ones() >= self.quorum
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Snapshot => state.snapshots = Some(state.disks),
            Step::Restart(node) => {
                state.end_process(node);
                state.proven |= state.noted & bit(node);
            }
            Step::Reboot { node, goes_back } => {
                let ready = match self.keeps(Rule::ANodeIsReadyOnlyOnceItHasANote) {
                    true => state.rejoined & state.noted,
                    false => state.rejoined,
                };
                need(!self.is_rolling || ready | bit(node) == self.living(state))?;
                if goes_back {
                    state.disks[usize::from(node)] = state.snapshots?[usize::from(node)];
                }
                state.noted &= !bit(node);
                state.end_process(node);
            }
            Step::DeclareGone(node) => {
                need(state.gone == 0 && !self.is_rolling)?;
                state.gone |= bit(node);
                state.noted &= !bit(node);
                state.end_process(node);
            }
            Step::Rejoin(node) => {
                need(!has(state.rejoined, node))?;
                state.disks[usize::from(node)] = state.longest(self.living(state));
                state.rejoined |= bit(node);
            }
            Step::Ask { node, peer } => {
                let may_ask =
                    has(state.rejoined, node) || !self.keeps(Rule::ANodeAsksOnlyOnceItHasRejoined);
                need(may_ask && !has(state.proven, node) && has(state.proven, peer))?;
                state.vouchers[usize::from(node)] |= bit(peer);
            }
            Step::Prove(node) => {
                let place = usize::from(node);
                let is_safe = !self.is_quorum_without(state.vouchers[place], state);
                let is_closed = state.disks[place].closure.is_some()
                    && (has(state.has_seen_closing, node)
                        || !self.keeps(Rule::AClosureThatANodeFindsDoesNotProveIt));
                need(has(state.rejoined, node) && (is_safe || is_closed))?;
                state.has_seen_closing &= !bit(node);
                state.proven |= bit(node);
                state.vouchers[place] = 0;
            }
            Step::WriteNote(node) => {
                need(has(state.proven, node) || !self.keeps(Rule::OnlyAProvenNodeWritesANote))?;
                state.noted |= bit(node);
            }
            Step::Pay(quorum) => {
                let log = state.longest(quorum);
                let may_serve =
                    quorum & !state.proven == 0 || !self.keeps(Rule::AnUnprovenNodeServesNothing);
                need(may_serve && log.closure.is_none() && state.acknowledged < PAYMENTS_MAX)?;
                state.has_lost |= log.payments < state.acknowledged;
                state.acknowledged += 1;
                state.commit(quorum, Log { payments: log.payments + 1, ..log });
            }
            Step::Close(quorum) => {
                let log = state.longest(quorum);
                need(
                    state.closures < self.closures && self.is_quorum_without(state.proven, state),
                )?;
                state.commit(quorum, Log { closure: Some(state.closures), ..log });
                state.closures += 1;
                state.has_seen_closing |= quorum & !state.proven;
            }
            Step::Confirm(quorum) => {
                let log = state.longest(quorum);
                let name = log.closure?;
                let is_left_over = match self.keeps(Rule::EvidenceCountsOnlyWithItsName) {
                    true => has(state.flags, name),
                    false => state.flags != 0,
                };
                let reaches = log.payments == state.acknowledged
                    || !self.keeps(Rule::DisksThatEndEarlierAreRefused);
                need((reaches || is_left_over) && quorum & !state.proven == 0)?;
                state.flags |= bit(name);
                state.commit(quorum, Log { closure: None, ..log });
            }
        }
        Some(())
    }
}

impl Model for Reboots {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let all = bit(self.nodes) - 1;
        vec![State { rejoined: all, proven: all, noted: all, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.snapshots.is_none().then_some(Step::Snapshot));
        for node in each(self.living(state)) {
            if state.faults < self.faults {
                steps.extend([Step::Restart(node), Step::DeclareGone(node)]);
                steps.extend([false, true].map(|goes_back| Step::Reboot { node, goes_back }));
            }
            steps.extend([Step::Rejoin(node), Step::Prove(node), Step::WriteNote(node)]);
            steps.extend(each(self.living(state)).map(|peer| Step::Ask { node, peer }));
        }
        let is_quorum = |it: &Set| it.count_ones() == self.quorum && it & !state.rejoined == 0;
        for quorum in (0..bit(self.nodes)).filter(is_quorum) {
            steps.extend([Step::Pay(quorum), Step::Close(quorum), Step::Confirm(quorum)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| !state.has_lost),
            Property::always(UNAIDED, |model: &Self, state: &State| {
                !(model.is_rolling && state.closures > 0)
            }),
            Property::sometimes("it serves after every fault", |model: &Self, state: &State| {
                let latest = state.longest(model.living(state));
                (state.faults, latest.payments) == (model.faults, PAYMENTS_MAX)
                    && (model.is_rolling
                        || (state.closures == model.closures && latest.closure.is_none()))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const THREE: Reboots =
        Reboots { nodes: 3, quorum: 2, faults: 4, closures: 1, is_rolling: false, without: None };
    const TWICE: Reboots = Reboots { closures: 2, ..THREE };
    const ROLLING: Reboots = Reboots { is_rolling: true, ..THREE };
    const CONTROLLER: Reboots = Reboots { quorum: 3, ..THREE };

    #[test]
    fn old_snapshots_take_no_payment_and_a_rolling_reboot_needs_no_operator() {
        [THREE, ROLLING, CONTROLLER].into_iter().for_each(assert_sound);
    }

    #[test]
    #[ignore = "larger bounds"]
    fn a_flag_that_is_left_over_confirms_no_later_closure() {
        assert_sound(TWICE);
        for rule in
            [Rule::EvidenceCountsOnlyWithItsName, Rule::AClosureThatANodeFindsDoesNotProveIt]
        {
            assert_breaks(Reboots { without: Some(rule), ..TWICE }, NO_LOSS);
        }
    }

    #[test]
    #[ignore = "larger bounds"]
    fn so_it_is_with_five_voters() {
        assert_sound(Reboots { nodes: 5, quorum: 3, faults: 3, ..THREE });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, bounds, promise) in [
            (Rule::AnUnprovenNodeServesNothing, THREE, NO_LOSS),
            (Rule::ANodeAsksOnlyOnceItHasRejoined, THREE, NO_LOSS),
            (Rule::AGoneVoterCountsAsUnproven, THREE, NO_LOSS),
            (Rule::OnlyAProvenNodeWritesANote, THREE, NO_LOSS),
            (Rule::ANodeIsReadyOnlyOnceItHasANote, ROLLING, UNAIDED),
            (Rule::DisksThatEndEarlierAreRefused, THREE, NO_LOSS),
        ] {
            assert_breaks(Reboots { without: Some(rule), ..bounds }, promise);
        }
    }
}
