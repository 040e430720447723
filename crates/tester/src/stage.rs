//! Stands in for a cluster in which every object has a controller of its own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_model::encoding::{decode, encode};
use hopwire_model::letter::{self, Letter};
use hopwire_model::{
    Call, Claim, Digest, HistoryId, ObjectId, Revision, State, Time, Verdict, Version,
};
use hopwire_vm::{Finished, InvalidModule, Invocation, Machine, Need, Step, World};

/// The first moment of 2030. Every test starts then, so that it ends the same way every time.
const START: Time = Time(1_893_456_000_000_000_000);
pub(crate) const DELIVERIES_MAX: usize = 100_000;

/// How a test's transactions moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Travel {
    pub hops: usize,
    pub largest_hop_bytes: usize,
}

pub(crate) struct Stage {
    program: Digest,
    /// A program hops from one to the other, and only bytes pass between them.
    machines: [Machine; 2],
    histories: BTreeMap<ObjectId, Vec<(HistoryId, Version)>>,
    latest: HistoryId,
    /// Letters, by when they are due, the transaction that sent them, and their place in it.
    mailbag: BTreeMap<(Time, u64, usize), ObjectId>,
    /// Letters that their targets have refused, oldest first.
    pub bounced: VecDeque<Letter>,
    pub travel: Travel,
}

/// One stop on a program's way, where it finds only the object that it came for.
struct Visit<'a>(Option<&'a BTreeMap<ObjectId, Vec<(HistoryId, Version)>>>);

impl World for Visit<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        let history = self.0.take()?.get(&need.object).into_iter().flatten();
        let entry = history.rev().find(|(id, _)| need.at.is_none_or(|at| *id <= at));
        Some(entry.map(|(_, version)| version.clone()).unwrap_or_default())
    }
}

impl Stage {
    pub fn new(module: &[u8]) -> Result<Self, InvalidModule> {
        let program = Digest::of(module);
        let mut machines = [Machine::new(), Machine::new()];
        machines.iter_mut().try_for_each(|machine| machine.load(program, module))?;
        let latest = HistoryId { time: START, serial: 0 };
        let (histories, mailbag, bounced, travel) = Default::default();
        Ok(Self { program, machines, histories, latest, mailbag, bounced, travel })
    }

    pub fn clear(&mut self) {
        self.histories.clear();
        self.mailbag.clear();
        self.bounced.clear();
        self.latest = HistoryId { time: START, serial: 0 };
        self.travel = Travel::default();
    }

    /// Names all that has been committed so far.
    pub fn cut(&self) -> HistoryId {
        self.latest
    }

    /// Lets time pass, delivering each letter when it is due. False if there is no end to them.
    #[must_use]
    pub fn wait(&mut self, duration: Duration) -> bool {
        let nanoseconds = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        let end = Time(self.latest.time.0.saturating_add(nanoseconds));
        for _ in 0..DELIVERIES_MAX {
            let Some(next) = self.mailbag.first_entry().filter(|next| next.key().0 <= end) else {
                self.latest.time = end;
                return true;
            };
            let ((due, ..), letter) = next.remove_entry();
            self.latest.time = due;
            // One that was cancelled is not found, and changes nothing.
            self.transact(letter::delivery(&letter));
        }
        false
    }

    pub fn state(&self, object: &ObjectId) -> Option<&State> {
        self.histories.get(object)?.last()?.1.state.as_ref()
    }

    fn letter(&self, object: &ObjectId) -> Option<Letter> {
        Letter::decode(&self.state(object).filter(|_| object.is_letter())?.plain)
    }

    pub fn transact(&mut self, call: Call) -> Verdict {
        let time = self.latest.time;
        let finished = self.run(&Invocation {
            call,
            program: self.program,
            time,
            now: time,
            eras: Default::default(),
        });
        self.commit(&finished.claims);
        finished.verdict
    }

    fn run(&mut self, invocation: &Invocation) -> Finished {
        let revision = Revision::new(self.latest.time, self.latest.serial + 1);
        let [mut here, mut there] = self.machines.each_mut();
        let mut step = here.start(invocation, revision, &mut Visit(Some(&self.histories)));
        loop {
            let bytes = match step {
                Step::Finished(finished) => return finished,
                Step::Suspended { continuation, .. } => encode(&continuation),
            };
            self.travel.hops += 1;
            self.travel.largest_hop_bytes = self.travel.largest_hop_bytes.max(bytes.len());
            (here, there) = (there, here);
            let continuation = decode(&bytes).expect("it was encoded just now");
            let resumed =
                here.resume(invocation, continuation, revision, &mut Visit(Some(&self.histories)));
            step = resumed.expect("a module from an SDK rewinds as it unwound");
        }
    }

    fn commit(&mut self, claims: &[Claim]) {
        self.latest.serial += 1;
        for (place, claim) in claims.iter().filter(|claim| claim.appends()).enumerate() {
            let history = self.histories.entry(claim.object.clone()).or_default();
            let before = history.last().map(|(_, version)| version.clone()).unwrap_or_default();
            history.push((self.latest, claim.applied_to(&before)));
            match self.letter(&claim.object) {
                Some(letter) if letter.refusal.is_some() => self.bounced.push_back(letter),
                Some(letter) => {
                    let due = letter.due().unwrap_or_default().max(self.latest.time);
                    self.mailbag.insert((due, self.latest.serial, place), claim.object.clone());
                }
                None => {}
            }
        }
    }
}
