//! `hopwire history`: everything that happened to one object.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Client, Entry, Line, Page, StatementEntry, StatementPart};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::exit;
use crate::output::{Table, harmless, inline, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account:acme
    object: String,
    /// Start after this sequence number
    #[arg(long, value_name = "SEQ", default_value_t = 0)]
    after: u64,
    /// Show at most this many entries [default: all]
    #[arg(long)]
    limit: Option<usize>,
    /// Start at this date or time, such as 2027-01-08 or 2027-01-08T16:00:00Z. A date is in UTC
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// End just before this date or time
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    /// End at this history identifier
    #[arg(long, value_name = "HISTORY_ID")]
    at: Option<String>,
    /// Show the newest entry first
    #[arg(long)]
    desc: bool,
    /// Show a statement: each amount that was added to a tally, with its counterparty and reference
    #[arg(long)]
    changes: bool,
    /// Print one JSON object, with every field of every entry
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let client = args.connection.client()?;
    let (entries, lines): (Vec<_>, Vec<_>) = match args.desc || args.changes {
        true => fetch_statement(&client, &args)
            .await?
            .into_iter()
            .map(|it| (it.entry, it.lines))
            .unzip(),
        false => (fetch(&client, &args).await?, Vec::new()),
    };
    let is_all = args.after == 0 && args.from.is_none() && args.to.is_none();
    if entries.is_empty() && is_all && args.limit != Some(0) {
        eprintln!("{} has no history: it was not yet created", args.object);
        return Ok(exit::NO.into());
    }
    match (args.changes, args.json) {
        (false, true) => say_json(&json!({"entries": entries}))?,
        (false, false) => say!("{}", table(&entries)),
        (true, is_json) => {
            let entries = entries.into_iter().zip(lines);
            let entries =
                Vec::from_iter(entries.map(|(entry, lines)| StatementEntry { lines, entry }));
            if is_json {
                // A `Value` has no room for an amount that is beyond 64 bits.
                say_json(&BTreeMap::from([("entries", entries)]))?;
            } else {
                say!("{}", statement(&entries, args.desc));
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn fetch(client: &Client, args: &Args) -> Result<Vec<Entry>> {
    let limit = args.limit.and_then(|limit| limit.try_into().ok());
    let part = Page { after: args.after, limit, at: args.at.as_deref() };
    Ok(client.history_between(&args.object, args.from.as_deref(), args.to.as_deref(), part).await?)
}

async fn fetch_statement(client: &Client, args: &Args) -> Result<Vec<StatementEntry>> {
    let part = StatementPart {
        descending: args.desc,
        after: Some(args.after),
        before: None,
        from: args.from.as_deref(),
        to: args.to.as_deref(),
        limit: args.limit.and_then(|limit| limit.try_into().ok()),
        at: args.at.as_deref(),
    };
    Ok(client.statement(&args.object, part).await?)
}

/// An entry that changed no tally has no row.
fn statement(entries: &[StatementEntry], is_descending: bool) -> Table<9> {
    let rows = entries.iter().flat_map(|StatementEntry { entry, lines }| {
        let row = |[tally, amount, balance, message, counterparty, reference]: [String; 6]| {
            let (seq, time, id) =
                (entry.seq.to_string(), entry.time.clone(), entry.history_id.clone());
            [seq, time, tally, amount, balance, message, counterparty, reference, id]
        };
        let cells = |Line { tally, amount, balance, message, counterparty, reference }: &Line| {
            let [message, counterparty, reference] =
                [message, counterparty, reference].map(|it| harmless(it.as_deref().unwrap_or("-")));
            [
                tally.clone(),
                format!("{amount:+}"),
                balance.to_string(),
                message,
                counterparty,
                reference,
            ]
        };
        let mut rows = match lines {
            Some(lines) => Vec::from_iter(lines.iter().map(cells).map(row)),
            None => vec![row(["-", "(not shown)", "-", "-", "-", "-"].map(String::from))],
        };
        if is_descending {
            rows.reverse();
        }
        rows
    });
    let headings = [
        "SEQ",
        "TIME",
        "TALLY",
        "AMOUNT",
        "BALANCE",
        "MESSAGE",
        "COUNTERPARTY",
        "REF",
        "HISTORY ID",
    ];
    Table::new(headings, rows)
}

/// The oldest row shows every field, and each other only those that changed. They may be in either order.
pub fn table(entries: &[Entry]) -> Table<5> {
    let fields = entries.iter().map(|entry| &entry.fields);
    let befores: Vec<_> = match entries.is_sorted_by_key(|entry| entry.seq) {
        true => [&Value::Null].into_iter().chain(fields).collect(),
        false => fields.skip(1).chain([&Value::Null]).collect(),
    };
    let rows = entries.iter().zip(befores).map(|(entry, before)| {
        let Entry { seq, history_id, time, request, fields, .. } = entry;
        [
            seq.to_string(),
            history_id.clone(),
            time.clone(),
            request.clone(),
            difference(before, fields),
        ]
    });
    Table::new(["SEQ", "HISTORY ID", "TIME", "REQUEST", "FIELDS"], rows)
}

fn difference(before: &Value, after: &Value) -> String {
    let Some(fields) = after.as_object() else { return "(destroyed)".to_owned() };
    let mut changed = fields.clone();
    changed.retain(|name, value| before.get(name) != Some(value));
    inline(&changed.into())
}
