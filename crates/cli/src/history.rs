//! `hopwire history`: everything that happened to one object.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Client, Entry, Page};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::exit;
use crate::output::{Table, inline, say_json};

const PAGE_ENTRIES: usize = 1000;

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
    /// Print one JSON object, with every field of every entry
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let entries = fetch(&args.connection.client()?, &args).await?;
    let is_all = args.after == 0 && args.from.is_none() && args.to.is_none();
    if entries.is_empty() && is_all && args.limit != Some(0) {
        eprintln!("{} has no history: it was not yet created", args.object);
        return Ok(exit::NO.into());
    }
    if args.json {
        say_json(&json!({"entries": entries}))?;
    } else {
        say!("{}", table(&entries));
    }
    Ok(ExitCode::SUCCESS)
}

async fn fetch(client: &Client, args: &Args) -> Result<Vec<Entry>> {
    let at = match &args.at {
        Some(at) => at.clone(),
        None => client.now().await?,
    };
    let limit = args.limit.unwrap_or(usize::MAX);
    let mut entries: Vec<Entry> = Vec::new();
    while entries.len() < limit {
        let after = entries.last().map_or(args.after, |entry| entry.seq);
        let limit = Some((limit - entries.len()).min(PAGE_ENTRIES).try_into()?);
        let (from, to) = (args.from.as_deref(), args.to.as_deref());
        let page = Page { after, limit, at: Some(&at) };
        let page = client.history_page_between(&args.object, from, to, page).await?;
        if page.is_empty() {
            break;
        }
        entries.extend(page);
    }
    Ok(entries)
}

/// The first row shows every field, and each later one only those that changed.
pub fn table(entries: &[Entry]) -> Table<5> {
    let befores = [&Value::Null].into_iter().chain(entries.iter().map(|entry| &entry.fields));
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
