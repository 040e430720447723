//! One transaction of a running cluster, for a program's author: shown, or run again.
//!
//! It believes what the cluster says of the objects just before, so it is no audit.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_client::{Client, Cursor};
use hopwire_model::encoding::decode;
use hopwire_model::{
    Digest, Entry, HistoryId, KeyRange, ObjectId, PublicId, Record, Revision, Stretch, Transaction,
    Version,
};
use hopwire_vm::{Finished, Invocation, Machine, Need, Step, World};
use serde::Serialize;

use crate::cluster::{fetch_eras, fetch_rules};
use crate::error::malformed;
use crate::outcome::{Difference, Outcome};
use crate::replay::{cut_of, invocation_of};
use crate::source::decode_item;
use crate::{Error, Programs, Result};

const READS_AT_ONCE: usize = 64;
const LOG_LINES_MAX: usize = 10_000;

/// What came of running a transaction again.
#[derive(Serialize)]
pub struct Replayed {
    pub object: String,
    pub message: String,
    /// The hash of the module that ran now.
    pub program: String,
    /// What it gave to `console`.
    pub logs: Vec<String>,
    pub fuel: u64,
    pub fuel_max: u64,
    /// Those that it read or wrote.
    pub objects: usize,
    pub stored_bytes: u64,
    #[serde(flatten)]
    pub outcome: Outcome,
    /// Empty if it did just what the record says.
    pub differences: Vec<Difference>,
}

/// The objects as one transaction found them, as far as they have been fetched.
struct Past<'a> {
    client: &'a Client,
    programs: &'a Programs,
    id: HistoryId,
    versions: BTreeMap<Need, Version>,
    logs: Vec<String>,
}

/// As the feed has it. `None` if no transaction has that identifier.
pub async fn show(client: &Client, id: PublicId) -> Result<Option<hopwire_client::Transaction>> {
    let eras = fetch_eras(client).await?;
    let (after, at) = (eras.publish(eras.resolve(id)?.previous()).to_string(), id.to_string());
    let page = client.feed(Cursor { after: Some(&after), limit: Some(1), at: Some(&at) }).await?;
    Ok(page.transactions.into_iter().find(|found| found.history_id == at))
}

/// Runs it by the version that it ran, or else `with` another. `None` if no transaction has that identifier.
pub async fn replay(
    client: &Client,
    id: PublicId,
    with: Option<Bytes>,
) -> Result<Option<Replayed>> {
    let window = Duration::from_millis(client.controllers().await?.dated_id_window_ms);
    let mut programs = fetch_rules(client, window).await?;
    let transaction = fetch_transaction(client, programs.eras.resolve(id)?, &programs).await?;
    let Some(record) = transaction.records.first() else { return Ok(None) };
    if programs.migration.covers(transaction.id) {
        return Err(Error::CannotReplay(
            "it ran before this cluster's migration, under rules that only `hopwire audit` has"
                .into(),
        ));
    }
    programs.add(record.program, client.module(&record.program.to_string()).await?)?;
    let mut invocation = invocation_of(transaction.id, record, &programs);
    if let Some(module) = with {
        invocation.program = Digest::of(&module);
        programs.add(invocation.program, module)?;
        invocation.call.arguments = arguments_for(invocation.program, record, &programs)?;
    }
    let module = programs.module(invocation.program).expect("it was added just now");
    let (versions, logs) = Default::default();
    let mut past = Past { client, programs: &programs, id: transaction.id, versions, logs };
    past.fetch(record.appended.iter().map(|it| Need { object: it.clone(), at: None })).await?;
    let (finished, fuel) = past.run(&invocation, module).await?;
    let recorded = Outcome::recorded(&transaction, record, &programs);
    let outcome = Outcome::of_run(&invocation, &finished, &programs);
    let before = |object: &ObjectId| {
        let need = Need { object: object.clone(), at: None };
        programs.fields(object, &past.versions.get(&need).cloned().unwrap_or_default())
    };
    Ok(Some(Replayed {
        object: record.call.object.to_string(),
        message: record.call.message.to_string(),
        program: invocation.program.to_string(),
        fuel,
        fuel_max: hopwire_vm::fuel_max(module),
        objects: finished.reads.len(),
        stored_bytes: finished.entry_bytes,
        differences: recorded.differences(&outcome, before),
        outcome,
        logs: past.logs,
    }))
}

async fn fetch_transaction(
    client: &Client,
    id: HistoryId,
    programs: &Programs,
) -> Result<Transaction> {
    let [first, last] = [KeyRange::ALL.first, KeyRange::ALL.last].map(|key| key.to_string());
    let [after, at] = [id.previous(), id].map(|cut| programs.eras.publish(cut).to_string());
    let keys = hopwire_client::KeyRange { first, last };
    let page = client.scan_page(&keys, &after, &at, false).await?;
    let stretch: Stretch = decode(&page).map_err(malformed)?;
    let items = stretch.rows().map_err(malformed)?.into_iter().map(|(_, item)| decode_item(item));
    let items: Option<Vec<_>> = items.collect();
    Ok(Transaction::of(id, items.ok_or_else(|| malformed("a record that cannot be decoded"))?))
}

/// Each version encodes arguments in its own way, so they pass by name, as a client's do.
fn arguments_for(version: Digest, record: &Record, programs: &Programs) -> Result<Bytes> {
    let call = &record.call;
    if version == record.program || call.object.is_letter() {
        return Ok(call.arguments.clone());
    }
    if call.is_abridged() {
        return Err(Error::CannotReplay(
            "it was refused before its handler ran, so its long arguments were not kept for another version to be given"
                .into(),
        ));
    }
    let kind = programs.kind_in(version, call.object.kind());
    let message = kind.and_then(|kind| kind.message(&call.message)).ok_or_else(|| {
        let (kind, message) = (call.object.kind(), &call.message);
        Error::CannotReplay(format!("that version has no message {kind}.{message}"))
    })?;
    let encoded = message.encode_arguments(&programs.arguments(record));
    encoded.map_err(|error| Error::CannotReplay(format!("that version would reject it: {error}")))
}

impl Past<'_> {
    async fn fetch(&mut self, needs: impl Iterator<Item = Need>) -> Result<()> {
        let Self { client, programs, id, .. } = *self;
        let read = async |need: Need| {
            let at = programs.eras.publish(cut_of(&need, id)).to_string();
            let encoded = client.encoded_entry(need.object.as_str(), &at).await?;
            let entry: Option<Entry> = decode(&encoded).map_err(malformed)?;
            Ok::<_, Error>((need, entry.map(|entry| entry.version).unwrap_or_default()))
        };
        let lacking = stream::iter(needs.filter(|need| !self.versions.contains_key(need)));
        let found: Vec<_> = lacking.map(read).buffer_unordered(READS_AT_ONCE).try_collect().await?;
        self.versions.extend(found);
        Ok(())
    }

    /// A first run finds out what the program reads. The second has it all, and so shows the true fuel.
    async fn run(&mut self, invocation: &Invocation, module: &[u8]) -> Result<(Finished, u64)> {
        let failed = |reason: String| Error::Engine { hash: invocation.program, reason };
        let mut machine = Machine::new();
        machine.load(invocation.program, module).map_err(|error| failed(error.to_string()))?;
        let mut step = machine.start(invocation, Revision::UNBORN, self);
        while let Step::Suspended { need, mut continuation } = step {
            continuation.read_ahead(invocation);
            self.fetch(continuation.prefetched().iter().cloned().chain([need])).await?;
            let resumed = machine.resume(invocation, continuation, Revision::UNBORN, self);
            step = resumed.map_err(|error| failed(error.to_string()))?;
        }
        self.logs.clear();
        match machine.start(invocation, Revision::UNBORN, self) {
            Step::Finished(finished) => Ok((finished, machine.fuel_of_last_turn())),
            Step::Failed(failure) => Err(failed(failure.to_string())),
            _ => Err(failed("its first run did not end".into())),
        }
    }
}

impl World for Past<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.versions.get(need).cloned()
    }

    fn log(&mut self, line: &[u8]) {
        match self.logs.len() {
            ..LOG_LINES_MAX => self.logs.push(String::from_utf8_lossy(line).into()),
            LOG_LINES_MAX => self.logs.push(format!("(only {LOG_LINES_MAX} lines are shown)")),
            _ => {}
        }
    }
}
