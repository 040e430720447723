//! The machine as a node has it for one call. It looks at all that the node says, even to itself.

use std::collections::{BTreeSet, VecDeque};

use hopwire_model::{ControllerId, Moment, NodeId, Time};
use hopwire_node::{Io, Output};
use hopwire_protocol::Message;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Sign;
use super::assumptions::Assumptions;
use super::bundles::members;
use super::durability::Landmarks;
use super::sign::report_in;

pub struct SimulatedIo<'a> {
    pub me: NodeId,
    pub now: Moment,
    pub wall: Time,
    pub random: &'a mut ChaCha8Rng,
    /// The share of turns that go to any waiting task, and not to the first.
    pub overtaking: f64,
    pub is_traced: bool,
    /// A fault is aimed at one step of the protocol, so the members of a bundle must go one by one.
    pub opens_bundles: bool,
    pub assumptions: &'a mut Assumptions,
    pub landmarks: &'a mut Landmarks,
    pub deeds: VecDeque<Deed>,
    /// The controllers whose replicas here have reported on an attempt.
    pub reporters: BTreeSet<ControllerId>,
}

pub struct Deed {
    pub sign: Option<Sign>,
    /// `None` for a message from one task to another, which has arrived already, or one within a bundle.
    pub output: Option<Output>,
}

impl Io for SimulatedIo<'_> {
    fn now(&self) -> Moment {
        self.now
    }

    fn wall(&self) -> Time {
        self.wall
    }

    fn obey(&mut self, output: Output) {
        if let Output::Send { to, message } = &output
            && !matches!(message, Message::Forwarded(it) if it.from != self.me || it.hops > 0)
            && let Some(members) = members(message)
        {
            // False grants are aimed at reservations.
            if self.opens_bundles || members.iter().any(|it| Sign::of(it) == Some(Sign::Reserve)) {
                let to = *to;
                return members
                    .into_iter()
                    .for_each(|message| self.obey(Output::Send { to, message }));
            }
            // Each is a step that its turn pays for. The bundle itself stands for the first.
            let others = members[1..].iter().map(|it| Deed { sign: Sign::of(it), output: None });
            self.deeds.extend(others);
        }
        let sign = match &output {
            // A node that passes a message on vouches for nothing in it.
            Output::Send { message: Message::Forwarded(it), .. } if it.from != self.me => None,
            Output::Send { message: Message::Forwarded(it), .. } => match it.open() {
                Some(message) => self.hear(&message),
                // A forger can put a node's name on what it has it pass on.
                None if self.assumptions.is_forged() => None,
                None => panic!("what one node wraps, another opens"),
            },
            Output::Send { message, .. } => self.hear(message),
            Output::Write { group, write } => {
                self.assumptions.see_write(*group, write);
                (!write.entries.is_empty()).then_some(Sign::Write)
            }
            Output::Answer { answer, .. } => Sign::of_answer(answer),
            _ => None,
        };
        self.deeds.push_back(Deed { sign, output: Some(output) });
    }

    fn overhear(&mut self, message: &Message) {
        if let Some(members) = members(message) {
            return members.iter().for_each(|member| self.overhear(member));
        }
        if self.is_traced {
            println!("{:10} {:?} tells itself {message:?}", "", self.me);
        }
        if let sign @ Some(_) = self.hear(message) {
            self.deeds.push_back(Deed { sign, output: None });
        }
    }

    fn choose(&mut self, runnable: usize) -> usize {
        let overtakes = runnable > 1 && self.random.random_bool(self.overtaking);
        if overtakes { self.random.random_range(0..runnable) } else { 0 }
    }
}

impl SimulatedIo<'_> {
    /// A bundle has the sign of its first member.
    fn hear(&mut self, message: &Message) -> Option<Sign> {
        if let Some(members) = members(message) {
            return members.iter().map(|member| self.hear(member)).reduce(|first, _| first)?;
        }
        self.assumptions.hear(message);
        self.landmarks.hear(message);
        self.reporters.extend(report_in(message).map(|report| report.from));
        Sign::of(message)
    }
}
