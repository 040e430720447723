//! Three machines take one seat in turn, by moves that the directory logs or by claims of their own.
//!
//! Stands for the consensus crate's `seating.rs` and `group/reseating.rs`. It shows what `rejoin` takes
//! for granted: that the lives of a seat follow one another. To `rejoin`, a successor that stands in is
//! an empty disk that is slow to finish asking.
//!
//! No machine ever stops. A peer may forget every move, while the other is sound. Saving is left out.

use stateright::{Model, Property};

pub const ONE_MACHINE: &str = "no peer takes part beside a machine whose successor has taken part";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    WaitForBothPeers,
    AskTheFirstPeerAgain,
    APeerThatForgetsHearsTheOther,
    AMoveVoidsAReport,
    OwnMoveBeginsANewLife,
    AMachinePassesOnItsOwnMove,
}

#[derive(Clone, Copy, Debug)]
pub struct Seating {
    pub moves: u8,
    pub without: Option<Rule>,
}

const MACHINES: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Occupant {
    as_of: u8,
    claims: u8,
    machine: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    /// The latest move of the seat that it has heard of.
    heard: Occupant,
    /// What it says of itself.
    names: Occupant,
    has_claimed: bool,
    reports: [bool; 2],
    has_asked_again: bool,
    takes_part: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    occupant: Occupant,
    /// The machine that has reported to it, and that it listens to.
    admitted: Option<usize>,
    has_heard_other: bool,
    takes_part: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    machines: [Machine; MACHINES],
    peers: [Peer; 2],
    logged: Occupant,
    /// The latest move under which a machine has begun to take part.
    holder: Occupant,
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    LogMove(usize),
    TellPeer(usize),
    /// It may not have heard the latest move, and may make the same claim as another.
    Claim(usize),
    Greet {
        machine: usize,
        peer: usize,
    },
    HearOther(usize),
    Forget(usize),
}

impl Seating {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn tell_peer(&self, peer: &mut Peer, said: Occupant) {
        if said > peer.occupant {
            peer.occupant = said;
            peer.admitted.take_if(|_| peer.takes_part || self.keeps(Rule::AMoveVoidsAReport));
        }
    }

    fn tell_machine(&self, machine: &mut Machine, number: usize, said: Occupant) {
        let is_own = said.machine == number && said > machine.names;
        if is_own && self.keeps(Rule::AMachinePassesOnItsOwnMove) {
            machine.names = said;
        }
        let is_news = said > machine.heard || (is_own && machine.names == said);
        machine.heard = machine.heard.max(said);
        if is_news && self.keeps(Rule::OwnMoveBeginsANewLife) {
            (machine.reports, machine.takes_part) = ([false; 2], false);
            machine.has_asked_again = false;
        }
    }

    fn greet(&self, state: &mut State, number: usize, seat: usize) {
        let (machine, peer) = (&mut state.machines[number], &mut state.peers[seat]);
        self.tell_peer(peer, machine.names);
        self.tell_machine(machine, number, peer.occupant);
        if peer.occupant.machine != number {
            return;
        }
        peer.admitted = Some(number);
        machine.reports[seat] = true;
        let is_due = machine.reports == [true; 2] && !machine.takes_part;
        if is_due && !std::mem::replace(&mut machine.has_asked_again, true) {
            machine.reports[1 - seat] = !self.keeps(Rule::AskTheFirstPeerAgain);
        }
        let is_heard = machine.reports == [true; 2] || !self.keeps(Rule::WaitForBothPeers);
        if is_heard && !std::mem::replace(&mut machine.takes_part, true) {
            let own = if machine.heard.machine == number { machine.heard } else { peer.occupant };
            state.holder = state.holder.max(own);
        }
    }
}

impl Model for Seating {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let peer =
            Peer { admitted: Some(0), has_heard_other: true, takes_part: true, ..Peer::default() };
        let mut state = State { peers: [peer; 2], ..State::default() };
        state.machines[0] = Machine { reports: [true; 2], takes_part: true, ..Machine::default() };
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for machine in 0..MACHINES {
            steps.extend((state.logged.as_of < self.moves).then_some(Step::LogMove(machine)));
            let may_claim = machine > 0 && !state.machines[machine].has_claimed;
            steps.extend(may_claim.then_some(Step::Claim(machine)));
            steps.extend([0, 1].map(|peer| Step::Greet { machine, peer }));
        }
        for peer in 0..2 {
            steps.extend([Step::TellPeer(peer), Step::HearOther(peer)]);
            steps.extend((!state.has_forgotten).then_some(Step::Forget(peer)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::LogMove(machine) => {
                state.logged = Occupant { as_of: before.logged.as_of + 1, claims: 0, machine };
            }
            Step::TellPeer(peer) => self.tell_peer(&mut state.peers[peer], before.logged),
            Step::Claim(machine) => {
                let me = &mut state.machines[machine];
                let claim = Occupant { claims: me.heard.claims + 1, machine, ..me.heard };
                (me.names, me.has_claimed) = (claim, true);
                self.tell_machine(me, machine, claim);
            }
            Step::Greet { machine, peer } => self.greet(&mut state, machine, peer),
            Step::HearOther(peer) => {
                let latest = before.peers[0].occupant.max(before.peers[1].occupant);
                state.peers.iter_mut().for_each(|it| self.tell_peer(it, latest));
                state.peers[peer].has_heard_other = true;
            }
            Step::Forget(peer) => {
                let has_heard_other = !self.keeps(Rule::APeerThatForgetsHearsTheOther);
                state.peers[peer] = Peer { has_heard_other, ..Peer::default() };
                state.has_forgotten = true;
            }
        }
        for peer in &mut state.peers {
            peer.takes_part |= peer.has_heard_other && peer.admitted.is_some();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_MACHINE, |_, state: &State| {
                let mut heard =
                    state.peers.iter().filter(|it| it.takes_part).flat_map(|it| it.admitted);
                heard.all(|machine| {
                    machine == state.holder.machine || !state.machines[machine].takes_part
                })
            }),
            Property::sometimes("a claim follows a claim", |_, state: &State| {
                state.holder.claims == 2
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const ONE_MOVE: Seating = Seating { moves: 1, without: None };

    #[test]
    fn moves_and_claims_leave_one_machine_in_a_seat() {
        assert_sound(ONE_MOVE);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn so_do_two_moves() {
        assert_sound(Seating { moves: 2, ..ONE_MOVE });
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::WaitForBothPeers,
            Rule::AskTheFirstPeerAgain,
            Rule::APeerThatForgetsHearsTheOther,
            Rule::AMoveVoidsAReport,
            Rule::OwnMoveBeginsANewLife,
            Rule::AMachinePassesOnItsOwnMove,
        ] {
            assert_breaks(Seating { without: Some(rule), ..ONE_MOVE }, ONE_MACHINE);
        }
    }
}
