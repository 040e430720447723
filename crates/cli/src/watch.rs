//! `hopwire watch`: one member's changes, as they are committed.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Change, Event, WatchOptions};

use crate::connection::Connection;
use crate::interrupt::{self, unless_interrupted};
use crate::output::{self, inline, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// Kinds that are declared as watched, such as margin_call
    #[arg(required = true, value_delimiter = ',')]
    kinds: Vec<String>,
    /// Whose changes. Operators and auditors must give it
    #[arg(long)]
    member: Option<String>,
    /// Start after this history identifier or time, which may be up to a day old [default: now]
    #[arg(long, value_name = "CUT")]
    after: Option<String>,
    /// End after this many transactions [default: never]
    #[arg(long)]
    limit: Option<u64>,
    /// Print one JSON object a line: for each transaction, and one with no entries in a quiet spell
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let mut place = None;
    let ended = unless_interrupted(follow(&args, &mut place)).await;
    if let Some(place) = place.filter(|_| !matches!(ended, Ok(Some(())))) {
        eprintln!("To go on from here, give --after {place}");
    }
    interrupt::exit_code(ended, args.limit.is_some())
}

async fn follow(args: &Args, place: &mut Option<String>) -> Result<()> {
    let kinds = Vec::from_iter(args.kinds.iter().map(String::as_str));
    let options = WatchOptions { after: args.after.as_deref(), member: args.member.as_deref() };
    let mut watch = args.connection.client()?.watch(&kinds, options).await?;
    let mut left = args.limit.unwrap_or(u64::MAX);
    while left > 0 && output::loss().is_none() {
        let event = watch.next().await?;
        if args.json {
            say_json(&event)?;
        } else {
            describe(&event);
        }
        left -= u64::from(!event.entries.is_empty());
        *place = Some(event.history_id);
    }
    Ok(())
}

fn describe(Event { time, entries, .. }: &Event) {
    for Change { object, seq, change, fields } in entries {
        let fields = if fields.is_null() { String::new() } else { format!("  {}", inline(fields)) };
        say!("{time}  {object}  {seq}  {change}{fields}");
    }
}
