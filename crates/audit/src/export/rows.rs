//! The columns of the two tables.
//!
//! The last column holds the item exactly as it was stored, and every other is derived from it
//! for people, with the help of no version of the program that had not run by then.

use hopwire_model::letter::Bounce;
use hopwire_model::{Entry, HistoryId, Item, ObjectId, Record, Transaction, Verdict};
use serde::Serialize;
use serde_json::Value;

use super::manifest::FirstRuns;
use super::table::Sort::{Binary, Integer, Text, Timestamp};
use super::table::{Cell, Row, Table};
use crate::Programs;
use crate::programs::render;

pub const TRANSACTIONS: Table = Table {
    name: "transactions",
    columns: &[
        ("history_id", Text),
        ("time", Timestamp),
        ("object", Text),
        ("kind", Text),
        ("message", Text),
        ("arguments", Text),
        ("caller_role", Text),
        ("caller", Text),
        ("request", Text),
        ("program", Text),
        ("outcome", Text),
        ("result", Text),
        ("code", Text),
        ("entries", Integer),
        ("hops", Integer),
        ("attempts", Integer),
        ("encoded", Binary),
    ],
};

pub const ENTRIES: Table = Table {
    name: "entries",
    columns: &[
        ("history_id", Text),
        ("object", Text),
        ("kind", Text),
        ("seq", Integer),
        ("change", Text),
        ("request", Text),
        ("fields", Text),
        ("hash", Text),
        ("encoded", Binary),
    ],
};

/// The code with which a letter was refused. Exports from before a migration left it out.
pub fn bounce_in<'a>(transaction: &'a Transaction, programs: &Programs) -> Option<&'a str> {
    let record =
        transaction.records.first().filter(|_| !programs.migration.covers(transaction.id))?;
    Bounce::of(record, &transaction.entries).map(|bounce| bounce.code)
}

pub fn row(item: &Item, bounced: Option<&str>, programs: &Programs, versions: &FirstRuns) -> Row {
    let mut row = match item {
        Item::Entry(object, entry) => entry_cells(object, entry, programs, versions),
        Item::Record(id, record) => record_cells(*id, record, bounced, programs),
    };
    row.push(Cell::Bytes(programs.migration.encode_exported(item).into()));
    row
}

fn record_cells(id: HistoryId, record: &Record, bounced: Option<&str>, programs: &Programs) -> Row {
    let call = &record.call;
    let (outcome, result, code) = match &record.verdict {
        Verdict::Returned(result) => (
            "committed",
            json(programs.result(record.program, &record.call, result)),
            bounced.map_or(Cell::Null, Cell::text),
        ),
        Verdict::Refused { code, .. } => ("refused", Cell::Null, Cell::text(code)),
    };
    vec![
        Cell::text(programs.eras.publish(id)),
        Cell::Integer(id.time.0.cast_signed()),
        Cell::text(&call.object),
        Cell::text(call.object.kind()),
        Cell::text(&call.message),
        json(programs.arguments(record)),
        variant(call.caller.role),
        Cell::text(&call.caller.name),
        Cell::text(&call.key),
        Cell::text(record.program),
        Cell::text(outcome),
        result,
        code,
        Cell::Integer(record.appended.len() as i64),
        Cell::Integer(record.hops.into()),
        Cell::Integer(record.attempts.into()),
    ]
}

fn entry_cells(object: &ObjectId, entry: &Entry, programs: &Programs, versions: &FirstRuns) -> Row {
    let kind = programs.kind_among(versions.up_to(entry.history_id), object.kind());
    vec![
        Cell::text(programs.eras.publish(entry.history_id)),
        Cell::text(object),
        Cell::text(object.kind()),
        Cell::Integer(entry.seq.0.cast_signed()),
        variant(entry.change),
        Cell::text(&entry.request),
        json(render(kind, &entry.version)),
        Cell::text(entry.hash),
    ]
}

fn json(value: Value) -> Cell {
    match serde_json::to_vec(&value) {
        Ok(text) if !value.is_null() => Cell::Bytes(text.into()),
        _ => Cell::Null,
    }
}

/// A variant's name, as the API spells it.
fn variant(value: impl Serialize) -> Cell {
    match serde_json::to_value(value) {
        Ok(Value::String(name)) => Cell::Bytes(name.into()),
        _ => Cell::Null,
    }
}
