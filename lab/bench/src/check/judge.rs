//! Holding histories against what the clients were told. No I/O.
//!
//! Each request is judged by its own entries, so the verdict holds while other generators write
//! to the same objects.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use super::histories::{Head, Sighting};
use super::holdings::Holdings;
use super::netting;
use crate::drive::close::Netting;
use crate::drive::{Fate, LOAD_KEY_PREFIX, Record, Run, fingerprint};
use crate::job::{Effect, Object, RequestNo};

pub type Fault = String;

const EXAMPLES_MAX: usize = 10;
const UNRELATED: &str = "the request has nothing to do with this object";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub requests: u64,
    pub histories: u64,
    pub entries: u64,
    pub wrong: u64,
    /// The first few things that were wrong.
    pub examples: Vec<String>,
    #[serde(skip)]
    pub(super) surplus: Surplus,
}

/// What this run's entries added up to.
#[derive(Clone, Debug, Default)]
pub(super) struct Surplus {
    cash: i128,
    securities: i128,
}

impl Findings {
    pub fn add(&mut self, other: Self) {
        self.requests += other.requests;
        self.histories += other.histories;
        self.entries += other.entries;
        self.wrong += other.wrong;
        self.surplus.cash += other.surplus.cash;
        self.surplus.securities += other.surplus.securities;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }

    pub fn report(&mut self, what: String) {
        self.add(Self { wrong: 1, examples: vec![what], ..Self::default() });
    }
}

/// Shared by the threads that read the controllers, which meet a request's entries in any order.
pub struct Judge {
    run: Arc<Run>,
    sole_writer: Option<String>,
    /// For each request, a bit for each of its appends that was found.
    found: Vec<Vec<AtomicU8>>,
    /// For requests that never heard their identifier, that of the first entry found.
    learned: Mutex<HashMap<RequestNo, u32>>,
    /// Tickets seen so far in only one of the book and the account.
    tickets: Mutex<HashMap<RequestNo, i64>>,
    netting: Option<Netting>,
    netted: Mutex<Vec<(Object, Head, Effect)>>,
}

impl Judge {
    pub fn new(run: Arc<Run>, sole_writer: Option<String>) -> Self {
        let none_found = |count| std::iter::repeat_with(AtomicU8::default).take(count).collect();
        Self {
            found: run.lanes.iter().map(|lane| none_found(lane.records.len())).collect(),
            run,
            sole_writer,
            learned: Mutex::default(),
            tickets: Mutex::default(),
            netting: None,
            netted: Mutex::default(),
        }
    }

    #[must_use]
    pub fn with_netting(self, netting: Option<Netting>) -> Self {
        Self { netting, ..self }
    }

    pub fn id(&self, object: Object) -> String {
        object.id(&self.run.population, &self.run.name)
    }

    /// Takes what was found on each controller, once all of them have been read.
    pub fn conclude(&self, parts: Vec<Findings>) -> Findings {
        let mut findings = Findings::default();
        parts.into_iter().for_each(|part| findings.add(part));
        let Surplus { cash, securities } = std::mem::take(&mut findings.surplus);
        for (what, surplus) in [("money", cash), ("securities", securities)] {
            if surplus != 0 {
                findings.report(format!("{what} not conserved: the total changed by {surplus}"));
            }
        }
        let surprises = self.run.lanes.iter().flat_map(|lane| lane.surprises.iter().cloned());
        findings.add(Findings { examples: surprises.collect(), ..Findings::default() });
        for (request, record) in self.run.records() {
            findings.requests += 1;
            let found = self.found(request).load(Relaxed);
            if let Err(fault) = matches_its_answer(request, record, found) {
                findings.report(format!("request {}: {fault}", self.run.name.key(request)));
            }
        }
        let (firms, netted) = (self.run.population.firm_count(), lock(&self.netted).clone());
        if let Some(netting) = &self.netting
            && let Err(fault) = netting::is_whole_or_absent(netting, firms, netted)
        {
            findings.report(format!("request {}: {fault}", netting.key));
        }
        findings
    }

    /// For an entry of an object that no trade of this run could change.
    pub fn is_foreign(&self, key: &str) -> Result<(), Fault> {
        ensure(self.run.name.request(key).is_none(), UNRELATED)
    }

    /// Whether the entry is one that its request should have made, and made only once.
    pub(super) fn belongs(
        &self,
        object: Object,
        entry: &Sighting,
        effect: Effect,
        surplus: &mut Surplus,
    ) -> Result<(), Fault> {
        if self.netting.as_ref().is_some_and(|netting| netting.key == entry.request) {
            lock(&self.netted).push((object, entry.head, effect));
            return Ok(());
        }
        let Some(request) = self.run.name.request(entry.request) else {
            let known =
                |mine: &str| [mine, LOAD_KEY_PREFIX].iter().any(|p| entry.request.starts_with(p));
            let possible = self.sole_writer.as_deref().is_none_or(known);
            return ensure(possible, "nobody sent this request");
        };
        surplus.cash += i128::from(effect.cash);
        surplus.securities += i128::from(effect.securities);
        let record = self.run.record(request).ok_or("nobody sent this request")?;
        let (place, (_, expected)) = (record.trade.appends(request).enumerate())
            .find(|(_, (named, _))| *named == object)
            .ok_or(UNRELATED)?;

        let found = self.found(request).fetch_or(1 << place, Relaxed);
        ensure(found & 1 << place == 0, "the request appears twice")?;

        let seen = fingerprint(entry.head.history_id);
        let told = match record.fate {
            Fate::Committed => record.fingerprint,
            _ => *lock(&self.learned).entry(request).or_insert(seen),
        };
        ensure(seen == told, "its identifier differs from the answer's or another entry's")?;
        if effect != expected {
            return Err(format!("expected {expected:?}, found {effect:?}"));
        }
        self.ticket_agrees(request, record, object, entry.head.holdings.unwrap_or_default())
    }

    /// The ticket that a book gave out must be the one that the sender's account holds.
    fn ticket_agrees(
        &self,
        request: RequestNo,
        record: &Record,
        object: Object,
        holdings: Holdings,
    ) -> Result<(), Fault> {
        let ticket = match record.trade.last_book() {
            Some(book) if object == book => holdings.tickets,
            Some(_) if object == Object::Account(record.trade.sender) => holdings.last_ticket,
            _ => return Ok(()),
        };
        let mut tickets = lock(&self.tickets);
        match tickets.remove(&request) {
            Some(other) => ensure(ticket == other, "the book and the account differ on its ticket"),
            None => {
                tickets.insert(request, ticket);
                Ok(())
            }
        }
    }

    fn found(&self, request: RequestNo) -> &AtomicU8 {
        &self.found[usize::from(request.lane)][request.index as usize]
    }
}

fn matches_its_answer(request: RequestNo, record: &Record, found: u8) -> Result<(), Fault> {
    let (found, whole) = (found.count_ones() as usize, record.trade.appends(request).count());
    let may_commit = record.trade.expected_refusal().is_none();
    let fault = match record.fate {
        Fate::WronglyRefused => "it was refused or rejected without cause",
        Fate::Committed if !may_commit => "it committed, but had to be refused",
        Fate::Committed if found < whole => "it was acknowledged, but is not whole",
        Fate::Committed => return Ok(()),
        _ if found == 0 => return Ok(()),
        Fate::Unknown if found == whole && may_commit => return Ok(()),
        Fate::Unknown => "it was applied in part, or against the rules",
        Fate::RightlyRefused => "it was refused, but appears",
        Fate::Aborted | Fate::Unsent => "no send of it applied anything, but it appears",
    };
    Err(format!("{fault} ({found} of {whole} entries found)"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the judge does not panic")
}

pub fn ensure(holds: bool, fault: &str) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(fault.to_owned()) }
}

#[cfg(test)]
#[path = "judge_tests.rs"]
mod tests;
