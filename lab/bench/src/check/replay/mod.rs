//! The check of the Bourse: every transaction since the run began is run again by a sequential
//! model, in the order of the identifiers, refusals included. No I/O.
//!
//! It follows the cluster's records, so it covers other generators' requests and those that ended
//! `unknown`. The records are then held against what this generator sent and was told.

mod model;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use hopwire_model::{HistoryId, Item, ObjectId, RequestKey, Schema, State, Verdict, value};
use serde_json::Value;

use super::Findings;
use super::judge::{Fault, ensure};
use crate::drive::{Fate, LOAD_KEY_PREFIX, Record, Run, fingerprint, verdict_fingerprint};
use crate::job::bourse::Call;
use model::Answer;

/// What the cluster's record says of one transaction.
#[derive(Clone)]
struct Receipt {
    history_id: HistoryId,
    call: hopwire_model::Call,
    verdict: Verdict,
}

#[derive(Clone)]
struct Appended {
    object: ObjectId,
    request: RequestKey,
    state: Option<State>,
}

/// What was found under one identifier.
#[derive(Default)]
struct Found {
    receipts: Vec<Receipt>,
    entries: Vec<Appended>,
}

/// What a scan found of the Bourse, on one controller or on all.
pub struct Replay {
    schema: Arc<Schema>,
    /// A cut from before the run.
    start: HistoryId,
    /// As they were at `start`, until the replay moves them on.
    objects: HashMap<String, State>,
    /// The end of each history, and whether that destroyed the object.
    heads: HashMap<ObjectId, (u64, HistoryId, bool)>,
    since: BTreeMap<HistoryId, Found>,
    findings: Findings,
}

impl Replay {
    pub fn new(schema: Arc<Schema>, start: HistoryId) -> Self {
        let (objects, heads, since, findings) = Default::default();
        Self { schema, start, objects, heads, since, findings }
    }

    pub fn covers(&self, object: &ObjectId) -> bool {
        self.schema.kind(object.kind()).is_some()
    }

    /// Takes the next item of a controller's record, which must be of an object that it covers.
    pub fn note(&mut self, item: Item) {
        match item {
            Item::Record(history_id, record) => {
                self.note_receipt(Receipt {
                    history_id,
                    call: record.call,
                    verdict: record.verdict,
                });
            }
            Item::Entry(object, entry) => {
                let (request, state) = (entry.request, entry.version.state);
                self.note_entry(entry.seq.0, entry.history_id, Appended { object, request, state });
            }
        }
    }

    /// Adds what was found on another controller.
    pub fn add(&mut self, other: Self) {
        self.objects.extend(other.objects);
        self.findings.add(other.findings);
        for (history_id, Found { receipts, entries }) in other.since {
            let found = self.since.entry(history_id).or_default();
            found.receipts.extend(receipts);
            found.entries.extend(entries);
        }
    }

    pub fn conclude(mut self, runs: &[Run<Call>]) -> Findings {
        let mut settled: HashMap<RequestKey, Vec<Receipt>> = HashMap::default();
        for (history_id, found) in std::mem::take(&mut self.since) {
            if let Err(fault) = self.agrees_with_model(&found) {
                self.findings.report(format!("at {history_id}, {fault}"));
            }
            // The next is judged by what the histories say, so that one fault is reported once.
            found.entries.into_iter().for_each(|entry| self.apply(entry));
            for receipt in found.receipts {
                settled.entry(receipt.call.key.clone()).or_default().push(receipt);
            }
        }
        for run in runs {
            let surprises = run.lanes.iter().flat_map(|lane| lane.surprises.iter().cloned());
            self.findings.add(Findings { examples: surprises.collect(), ..Findings::default() });
            for (request, record) in run.records() {
                let key = run.name.key(request);
                let receipts = settled.remove(key.as_str()).unwrap_or_default();
                self.findings.requests += 1;
                if let Err(fault) = self.agrees_with_client(record, &receipts) {
                    self.findings.report(format!("request {key}: {fault}"));
                }
            }
            for key in settled.keys().filter(|key| run.name.request(key).is_some()) {
                self.findings.report(format!("request {key}: nobody sent it"));
            }
        }
        self.findings
    }

    fn note_receipt(&mut self, receipt: Receipt) {
        // Another generator's opening, made again and refused, may come after the start.
        if receipt.history_id > self.start && !receipt.call.key.starts_with(LOAD_KEY_PREFIX) {
            self.since.entry(receipt.history_id).or_default().receipts.push(receipt);
        }
    }

    fn note_entry(&mut self, seq: u64, history_id: HistoryId, entry: Appended) {
        let head = (seq, history_id, entry.state.is_none());
        let follows = match self.heads.insert(entry.object.clone(), head) {
            Some((last, at, destroyed)) => seq == last + 1 && history_id > at && !destroyed,
            None => seq == 1,
        };
        if !follows {
            let object = &entry.object;
            self.findings.report(format!("{object}: entry {seq} cannot follow the one before"));
        }
        self.findings.entries += 1;
        self.findings.histories += u64::from(seq == 1);
        if history_id <= self.start {
            self.apply(entry);
        } else {
            self.since.entry(history_id).or_default().entries.push(entry);
        }
    }

    fn apply(&mut self, Appended { object, state, .. }: Appended) {
        match state {
            Some(state) => self.objects.insert(object.as_str().into(), state),
            None => self.objects.remove(object.as_str()),
        };
    }

    fn agrees_with_model(&self, Found { receipts, entries }: &Found) -> Result<(), Fault> {
        let [receipt @ Receipt { call, .. }] = &receipts[..] else {
            return Err(format!("{} transactions have {} entries", receipts.len(), entries.len()));
        };
        let fault = |what| format!("{} to {} by {}: {what}", call.message, call.object, call.key);
        let before = |id: &str| self.fields(id, self.objects.get(id));
        let request = (call.object.as_str(), call.message.as_str(), &self.arguments(receipt));
        let (expected, mut written) =
            model::run(&before, request, receipt.history_id.time.millisecond());
        let answer = receipt.answer();
        if answer != expected {
            return Err(fault(format!("it answered {answer:?}, and the model {expected:?}")));
        }
        for Appended { object, request, state } in entries {
            let found = self.fields(object.as_str(), state.as_ref());
            match written.remove(object.as_str()) {
                _ if *request != call.key => Err(format!("the entry of {object} names {request}")),
                Some(expected) if expected == found => Ok(()),
                Some(expected) => Err(format!("it left {object} as {found}, not {expected}")),
                None => Err(format!("it should have left no entry in {object}")),
            }
            .map_err(fault)?;
        }
        // Adding nothing, or writing what is there already, need not leave an entry.
        match written.into_iter().find(|(object, fields)| *fields != before(object)) {
            Some((object, _)) => Err(fault(format!("it is not whole: {object} has no entry"))),
            None => Ok(()),
        }
    }

    fn agrees_with_client(&self, record: &Record<Call>, receipts: &[Receipt]) -> Result<(), Fault> {
        let was_answered = matches!(record.fate, Fate::Committed | Fate::RightlyRefused);
        let receipt = match (record.fate, receipts) {
            (Fate::WronglyRefused, _) => return Err("it was refused without cause".into()),
            (_, []) => return ensure(!was_answered, "it was answered, but left no record"),
            (Fate::Aborted | Fate::Unsent, _) => {
                return Err("no send of it applied anything, but it appears".into());
            }
            (_, [receipt]) => receipt,
            _ => return Err("it was settled more than once".into()),
        };
        let (sent, run) = (&record.trade, &receipt.call);
        let arguments: Value = serde_json::from_str(sent.arguments.get()).unwrap_or_default();
        let is_as_sent = run.object.as_str() == sent.object
            && run.message == sent.message
            && self.arguments(receipt) == arguments;
        ensure(is_as_sent, "its record is of another request than was sent")?;
        let answer = receipt.answer();
        let is_as_told = record.fingerprint == fingerprint(receipt.history_id)
            && record.verdict == verdict_fingerprint(answer.as_ref().map_err(String::as_str));
        ensure(is_as_told || !was_answered, "its answer differs from its record")
    }

    fn arguments(&self, Receipt { call, .. }: &Receipt) -> Value {
        let declared = self.schema.kind(call.object.kind()).and_then(|k| k.message(&call.message));
        declared.map_or(Value::Null, |message| message.render_arguments(&call.arguments))
    }

    fn fields(&self, id: &str, state: Option<&State>) -> Value {
        let kind = ObjectId::kind_of(id).and_then(|kind| self.schema.kind(kind));
        kind.zip(state).map_or(Value::Null, |(kind, state)| kind.render_fields(state))
    }
}

impl Receipt {
    fn answer(&self) -> Answer {
        match &self.verdict {
            Verdict::Returned(result) => Ok(value::render(result)),
            Verdict::Refused { code, .. } => Err(code.to_string()),
        }
    }
}
