//! Stands in for a cluster in which every object has a controller of its own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_model::encoding::{decode, encode};
use hopwire_model::letter::{self, Letter};
use hopwire_model::{
    Call, Claim, Digest, HistoryId, ObjectId, Revision, State, Time, Verdict, Version, value,
};
use hopwire_vm::{EngineFailure, Finished, InvalidModule, Invocation, Machine, Need, Step, World};

use crate::Costs;

/// The first moment of 2030. Every test starts then, so that it ends the same way every time.
const START: Time = Time(1_893_456_000_000_000_000);
/// Time stops in 2286, at the last date that a letter's id can bear.
const END: Time = Time(9_999_999_999_999_000_000);
pub(crate) const DELIVERIES_MAX: usize = 100_000;
const LOGGED_MAX: usize = 1_000;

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
    /// Lines from the program's `console`.
    pub logged: Vec<String>,
    /// Of all tests so far, if they are measured.
    pub costs: Option<Costs>,
}

/// Has all that a run has read, so that a second run makes no hop.
struct Everything<'a>(BTreeMap<&'a Need, &'a Version>);

impl World for Everything<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.0.get(need).copied().cloned()
    }
}

/// One stop on a program's way, where it finds only the object that it came for.
struct Visit<'a>(Option<&'a BTreeMap<ObjectId, Vec<(HistoryId, Version)>>>, &'a mut Vec<String>);

impl World for Visit<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        let history = self.0.take()?.get(&need.object).into_iter().flatten();
        let entry = history.rev().find(|(id, _)| need.at.is_none_or(|at| *id <= at));
        Some(entry.map(|(_, version)| version.clone()).unwrap_or_default())
    }

    fn log(&mut self, line: &[u8]) {
        match self.1.len() {
            ..LOGGED_MAX => self.1.push(String::from_utf8_lossy(line).into()),
            LOGGED_MAX => self.1.push(format!("(only {LOGGED_MAX} lines of a test are shown)")),
            _ => {}
        }
    }
}

impl Stage {
    pub fn new(module: &[u8]) -> Result<Self, InvalidModule> {
        let program = Digest::of(module);
        let mut machines = [Machine::new(), Machine::new()];
        machines.iter_mut().try_for_each(|machine| machine.load(program, module))?;
        let latest = HistoryId { time: START, serial: 0 };
        let (histories, mailbag, bounced, travel, logged, costs) = Default::default();
        Ok(Self { program, machines, histories, latest, mailbag, bounced, travel, logged, costs })
    }

    pub fn clear(&mut self) {
        self.histories.clear();
        self.mailbag.clear();
        self.bounced.clear();
        self.logged.clear();
        self.latest = HistoryId { time: START, serial: 0 };
        self.travel = Travel::default();
    }

    /// Names all that has been committed so far.
    pub fn cut(&self) -> HistoryId {
        self.latest
    }

    /// Lets time pass, delivering each letter when it is due. False if there is no end to them.
    pub fn wait(&mut self, duration: Duration) -> Result<bool, EngineFailure> {
        let nanoseconds = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        let end = Time(self.latest.time.0.saturating_add(nanoseconds)).min(END);
        for _ in 0..DELIVERIES_MAX {
            let Some(next) = self.mailbag.first_entry().filter(|next| next.key().0 <= end) else {
                self.latest.time = end;
                return Ok(true);
            };
            let ((due, ..), letter) = next.remove_entry();
            self.latest.time = due;
            // One that was cancelled is not found, and changes nothing.
            let retries = self.letter(&letter).map_or(0, |waiting| waiting.retries);
            let verdict = self.transact(letter::delivery(&letter, retries))?;
            if let (Some(Letter { target, message, refusal: None, .. }), Verdict::Returned(code)) =
                (self.letter(&letter), verdict)
            {
                let line = format!(
                    "({target} refused {message} as {}; it will be tried again)",
                    value::render(&code)
                );
                Visit(None, &mut self.logged).log(line.as_bytes());
            }
        }
        Ok(false)
    }

    pub fn state(&self, object: &ObjectId) -> Option<&State> {
        self.histories.get(object)?.last()?.1.state.as_ref()
    }

    pub fn living(&self, kind: &str) -> impl Iterator<Item = (&ObjectId, &State)> {
        let ids = self.histories.keys().filter(move |id| id.kind() == kind);
        ids.filter_map(|id| Some((id, self.state(id)?)))
    }

    fn letter(&self, object: &ObjectId) -> Option<Letter> {
        Letter::decode(&self.state(object).filter(|_| object.is_letter())?.plain)
    }

    pub fn transact(&mut self, call: Call) -> Result<Verdict, EngineFailure> {
        let finished = self.run(call)?;
        self.commit(&finished.claims);
        Ok(finished.verdict)
    }

    pub fn query(&mut self, call: Call) -> Result<Verdict, EngineFailure> {
        Ok(self.run(call)?.verdict)
    }

    fn run(&mut self, call: Call) -> Result<Finished, EngineFailure> {
        let time = self.latest.time;
        let invocation = &Invocation {
            call,
            program: self.program,
            time,
            now: time,
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            eras: Default::default(),
        };
        let revision = Revision::new(self.latest.time, self.latest.serial + 1);
        let [mut here, mut there] = self.machines.each_mut();
        let mut step =
            here.start(invocation, revision, &mut Visit(Some(&self.histories), &mut self.logged));
        loop {
            let bytes = match step {
                Step::Finished(finished) => {
                    self.measure(invocation, &finished);
                    return Ok(finished);
                }
                Step::Suspended { continuation, .. } => encode(&continuation),
                Step::Interrupted(_) => unreachable!("its world allows any fuel"),
                Step::Failed(failure) => return Err(failure),
            };
            self.travel.hops += 1;
            self.travel.largest_hop_bytes = self.travel.largest_hop_bytes.max(bytes.len());
            (here, there) = (there, here);
            let continuation = decode(&bytes).expect("it was encoded just now");
            let resumed = here.resume(
                invocation,
                continuation,
                revision,
                &mut Visit(Some(&self.histories), &mut self.logged),
            );
            step = resumed.expect("a module from an SDK rewinds as it unwound");
        }
    }

    /// Hops burn fuel that no limit counts, so the program runs again without any.
    fn measure(&mut self, invocation: &Invocation, finished: &Finished) {
        let Call { object, message, .. } = &invocation.call;
        let name = match self.letter(object) {
            Some(letter) => format!("{}.{}", letter.target.kind(), letter.message),
            None => format!("{}.{message}", object.kind()),
        };
        // A letter that was cancelled runs no handler.
        let is_cancelled = object.is_letter() && self.state(object).is_none();
        let Some(costs) = self.costs.as_mut().filter(|_| !is_cancelled) else { return };
        let reads = finished.reads.iter().map(|(need, version)| (need, version));
        let [machine, _] = &mut self.machines;
        machine.start(invocation, Revision::UNBORN, &mut Everything(reads.collect()));
        costs.entry(name).or_default().add(finished, machine.fuel_of_last_turn());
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
