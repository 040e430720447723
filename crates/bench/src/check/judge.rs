//! Holding histories against what the clients were told. No I/O.
//!
//! Each request is judged by its own entries, so the verdict holds while other generators write
//! to the same objects.

use std::collections::HashMap;
use std::sync::Arc;

use hopwire_client::Entry;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::drive::{Fate, LOAD_KEY_PREFIX, Record, Run, fingerprint};
use crate::job::{Effect, Life, Object, RequestNo};

const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub requests: u64,
    pub histories: u64,
    pub entries: u64,
    pub wrong: u64,
    /// The first few things that were wrong.
    pub examples: Vec<String>,
}

impl Findings {
    pub fn add(&mut self, other: Self) {
        self.requests += other.requests;
        self.histories += other.histories;
        self.entries += other.entries;
        self.wrong += other.wrong;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }

    fn report(&mut self, what: String) {
        self.add(Self { wrong: 1, examples: vec![what], ..Self::default() });
    }
}

/// How far one object's history has been read.
pub struct History {
    object: Object,
    seq: u64,
    history_id: String,
    /// `None` before it is created and after it is destroyed.
    holdings: Option<Holdings>,
}

impl History {
    pub fn of(object: Object) -> Self {
        Self { object, seq: 0, history_id: String::new(), holdings: None }
    }

    pub fn length(&self) -> u64 {
        self.seq
    }
}

#[derive(Clone, Copy, Default)]
struct Holdings {
    cash: i64,
    securities: i64,
    tickets: i64,
}

impl Holdings {
    fn from_fields(fields: &Value) -> Option<Self> {
        let field = |name: &str| fields[name].as_i64();
        fields.is_object().then(|| Self {
            cash: field("balance").unwrap_or(0),
            securities: field("position").or(field("quantity")).unwrap_or(0),
            tickets: field("tickets").unwrap_or(0),
        })
    }
}

fn effect_between(before: Option<Holdings>, after: Option<Holdings>) -> Effect {
    let life = match (before, after) {
        (None, _) => Life::Begins,
        (Some(_), Some(_)) => Life::Continues,
        (Some(_), None) => Life::Ends,
    };
    let (before, after) = (before.unwrap_or_default(), after.unwrap_or_default());
    Effect {
        life,
        cash: after.cash.saturating_sub(before.cash),
        securities: after.securities.saturating_sub(before.securities),
        tickets: after.tickets.saturating_sub(before.tickets),
    }
}

pub struct Judge {
    run: Arc<Run>,
    sole_writer: Option<String>,
    /// For each request, a bit for each of its appends that was found.
    found: Vec<Vec<u8>>,
    /// For requests that never heard their identifier, that of the first entry found.
    learned: HashMap<RequestNo, u32>,
    /// Tickets seen so far in only one of the book and the account.
    tickets: HashMap<RequestNo, Option<i64>>,
    cash: i128,
    securities: i128,
    findings: Findings,
}

impl Judge {
    pub fn new(run: Arc<Run>, sole_writer: Option<String>) -> Self {
        Self {
            found: run.lanes.iter().map(|lane| vec![0; lane.records.len()]).collect(),
            run,
            sole_writer,
            learned: HashMap::new(),
            tickets: HashMap::new(),
            cash: 0,
            securities: 0,
            findings: Findings::default(),
        }
    }

    /// Takes the next entry of a history.
    pub fn examine(&mut self, history: &mut History, entry: &Entry) {
        let holdings = Holdings::from_fields(&entry.fields);
        let effect = effect_between(history.holdings, holdings);
        let faults =
            [follows(history, entry), self.belongs(history.object, entry, effect)].map(Result::err);
        for fault in faults.into_iter().flatten() {
            let id = history.object.id(&self.run.population, &self.run.name);
            self.findings
                .report(format!("{id}, entry {} by {}: {fault}", entry.seq, entry.request));
        }
        self.findings.entries += 1;
        (history.seq, history.holdings) = (entry.seq, holdings);
        history.history_id.clone_from(&entry.history_id);
    }

    /// Takes the end of a history that was read at `cut`.
    pub fn close(&mut self, history: &History, cut: &str) {
        self.findings.histories += 1;
        let fault = match history.object {
            _ if history.history_id.as_str() > cut => "its history runs past the cut",
            Object::Order { .. } => return,
            _ if history.holdings.is_none() => "it was loaded, but does not exist",
            _ => return,
        };
        let id = history.object.id(&self.run.population, &self.run.name);
        self.findings.report(format!("{id}: {fault}"));
    }

    /// Call once every history has been examined.
    pub fn conclude(&mut self) -> Findings {
        let mut findings = std::mem::take(&mut self.findings);
        let surprises = self.run.lanes.iter().flat_map(|lane| lane.surprises.iter().cloned());
        findings.add(Findings { examples: surprises.collect(), ..Findings::default() });
        for (request, record) in self.run.records() {
            findings.requests += 1;
            let found = self.found[usize::from(request.lane)][request.index as usize];
            if let Err(fault) = matches_its_answer(request, record, found) {
                findings.report(format!("request {}: {fault}", self.run.name.key(request)));
            }
        }
        for (what, surplus) in [("money", self.cash), ("securities", self.securities)] {
            if surplus != 0 {
                findings.report(format!("{what} not conserved: the total changed by {surplus}"));
            }
        }
        findings
    }

    /// Whether the entry is one that its request should have made, and made only once.
    fn belongs(&mut self, object: Object, entry: &Entry, effect: Effect) -> Result<(), String> {
        let Some(request) = self.run.name.request(&entry.request) else {
            let known =
                |mine: &str| [mine, LOAD_KEY_PREFIX].iter().any(|p| entry.request.starts_with(p));
            let possible = self.sole_writer.as_deref().is_none_or(known);
            return ensure(possible, "nobody sent this request");
        };
        self.cash += i128::from(effect.cash);
        self.securities += i128::from(effect.securities);
        let record = *self.run.record(request).ok_or("nobody sent this request")?;
        let (place, (_, expected)) = (record.trade.appends(request).enumerate())
            .find(|(_, (named, _))| *named == object)
            .ok_or("the request has nothing to do with this object")?;

        let found = &mut self.found[usize::from(request.lane)][request.index as usize];
        ensure(*found & 1 << place == 0, "the request appears twice")?;
        *found |= 1 << place;

        let seen = fingerprint(&entry.history_id);
        let told = match record.fate {
            Fate::Committed => record.fingerprint,
            _ => *self.learned.entry(request).or_insert(seen),
        };
        ensure(seen == told, "its identifier differs from the answer's or another entry's")?;
        if effect != expected {
            return Err(format!("expected {expected:?}, found {effect:?}"));
        }
        self.ticket_agrees(request, &record, object, &entry.fields)
    }

    /// The ticket that a book gave out must be the one that the sender's account holds.
    fn ticket_agrees(
        &mut self,
        request: RequestNo,
        record: &Record,
        object: Object,
        fields: &Value,
    ) -> Result<(), String> {
        let ticket = match record.trade.last_book() {
            Some(book) if object == book => fields["tickets"].as_i64(),
            Some(_) if object == Object::Account(record.trade.sender) => {
                fields["lastTicket"].as_i64()
            }
            _ => return Ok(()),
        };
        match self.tickets.remove(&request) {
            Some(other) => ensure(ticket == other, "the book and the account differ on its ticket"),
            None => {
                self.tickets.insert(request, ticket);
                Ok(())
            }
        }
    }
}

fn follows(history: &History, entry: &Entry) -> Result<(), String> {
    if entry.seq != history.seq + 1 {
        return Err(format!("it follows entry {}, so the history is not gapless", history.seq));
    }
    ensure(entry.history_id > history.history_id, "its identifier is not above the one before")?;
    ensure(history.seq == 0 || history.holdings.is_some(), "it follows the object's destruction")
}

fn matches_its_answer(request: RequestNo, record: &Record, found: u8) -> Result<(), String> {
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

fn ensure(holds: bool, fault: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(fault.to_owned()) }
}

#[cfg(test)]
#[path = "judge_tests.rs"]
mod tests;
