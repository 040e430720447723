//! `hopwire changes`: who changed the cluster, and whether that log is as it was written.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use hopwire_client::{Author, Client, LoggedChange, NamedToken};
use hopwire_model::Digest;
use serde_json::json;

use crate::connection::Reporting;
use crate::exit;
use crate::output::{Table, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// Show only the entries with higher numbers
    #[arg(long, default_value_t = 0, value_name = "NUMBER")]
    after: u64,
    /// A hash that an earlier run printed. The log must still lead on from the entry that had it
    #[arg(long, value_name = "HASH", value_parser = parse_hash)]
    against: Option<Digest>,
    #[command(flatten)]
    reporting: Reporting,
}

fn parse_hash(text: &str) -> Result<Digest, &'static str> {
    text.trim().parse().map_err(|_| "a hash is 64 hexadecimal digits")
}

pub async fn run(Args { after, against, reporting }: Args) -> Result<ExitCode> {
    // The entry that has the hash may lie before those that are to be shown.
    let all = fetch(&reporting.client()?, if against.is_some() { 0 } else { after }).await?;
    let fault = first_fault(&all)?.or_else(|| lacks(&all, against?));
    let shown = &all[all.partition_point(|change| change.number <= after)..];
    if reporting.json {
        say_json(&json!({"changes": shown}))?;
    } else if !shown.is_empty() {
        say!("{}", Table::new(["NUMBER", "TIME", "BY", "WHAT"], shown.iter().flat_map(rows)));
    }
    if let Some(first) = shown.first().filter(|first| first.number - 1 > after) {
        eprintln!("warning: the log was full, and dropped the entries before {}", first.number);
    }
    match (fault, all.last()) {
        (Some(fault), _) => {
            eprintln!("error: {}", printable(&fault));
            return Ok(exit::UNSOUND.into());
        }
        _ if reporting.json => {}
        (None, Some(LoggedChange { number, hash, .. })) => {
            say!("The chain holds up to entry {number}, whose hash is {hash}.");
        }
        (None, None) if after > 0 => say!("The log has no entry after {after}."),
        (None, None) => say!("The log is empty. It begins when `hopwire upgrade finish` is given."),
    }
    Ok(ExitCode::SUCCESS)
}

async fn fetch(client: &Client, after: u64) -> Result<Vec<LoggedChange>> {
    let mut page = client.changes(after).await?;
    let (mut all, latest) = (page.changes, page.latest);
    while let Some(last) = all.last().map(|last| last.number).filter(|&last| last < latest) {
        page = client.changes(last).await?;
        ensure!(
            page.changes.first().is_some_and(|next| next.number == last + 1),
            "the log dropped entry {} while it was being read; run this again",
            last + 1
        );
        all.extend(page.changes);
    }
    Ok(all)
}

/// Works out every hash again, and takes none on the node's word.
fn first_fault(all: &[LoggedChange]) -> Result<Option<String>> {
    let mut before: Option<hopwire_model::LoggedChange> = None;
    for shown in all {
        let change: hopwire_model::LoggedChange = serde_json::from_value(json!(shown))?;
        let number = change.number;
        if change.hash().to_string() != shown.hash {
            return Ok(Some(format!("entry {number} does not have the hash that it shows")));
        }
        if let Some(before) = before.filter(|before| !change.follows(before)) {
            let before = before.number;
            return Ok(Some(format!(
                "the chain is broken: entry {number} did not follow entry {before} as it is now"
            )));
        }
        before = Some(change);
    }
    Ok(None)
}

fn lacks(all: &[LoggedChange], kept: Digest) -> Option<String> {
    let kept = kept.to_string();
    let dropped = match all.first().filter(|first| first.number > 1) {
        Some(first) => format!(", or the entry was dropped with those before {}", first.number),
        None => String::new(),
    };
    (!all.iter().any(|change| change.hash == kept || change.previous == kept)).then(|| {
        format!(
            "no entry has the hash {kept}: it is another cluster's, or this log has been rewritten \
             or restored from before that entry{dropped}"
        )
    })
}

/// Each token that the entry names has a row of its own.
fn rows(change: &LoggedChange) -> impl Iterator<Item = [String; 4]> {
    let by = change.by.as_ref().map_or("-".into(), |Author { role, name, token, subject }| {
        let subject = subject.as_ref().map(|subject| format!(", {subject}")).unwrap_or_default();
        format!("{role} {name} ({token}{subject})")
    });
    let first = [change.number.to_string(), change.time.clone(), by, change.what.clone()];
    let token = |NamedToken { id, name }: &NamedToken| {
        [String::new(), String::new(), String::new(), format!("  {id} {name}")]
    };
    let all = [first].into_iter().chain(change.tokens.iter().map(token));
    all.map(|row| row.map(|cell| printable(&cell)))
}

/// A node writes only printable ASCII into the log, but a log can also come from a backup.
fn printable(text: &str) -> String {
    text.replace(|it: char| it != ' ' && !it.is_ascii_graphic(), "\u{fffd}")
}
