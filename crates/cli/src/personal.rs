//! `hopwire personal` and `hopwire erase`: personal data, which is kept outside the record.

use std::io::{self, Read};
use std::process::ExitCode;

use anyhow::{Context, Result};
use hopwire_client::Erased;
use serde_json::json;
use serde_json::value::RawValue;

use crate::connection::Reporting;
use crate::exit;
use crate::output::say_json;

/// More than a node takes, so that it is the node which refuses.
const INPUT_BYTES_MAX: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Store the JSON on standard input, and print the reference to give a program
    Put {
        /// Such as k1@acme. It is kept for ever, so it must not be the person's real name
        person: String,
        /// Such as details-1: new for each of that person's values, and the same for a repeat
        label: String,
        /// The other members that may read it, with commas between
        #[arg(long, value_name = "MEMBERS", value_delimiter = ',')]
        readers: Vec<String>,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Print the value behind a reference
    Get {
        reference: String,
        #[command(flatten)]
        reporting: Reporting,
    },
}

#[derive(clap::Args)]
pub struct EraseArgs {
    /// Such as k1@acme. This cannot be undone
    person: String,
    #[command(flatten)]
    reporting: Reporting,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        matches!(self.verb, Verb::Get { .. })
    }
}

pub async fn run(Args { verb }: Args) -> Result<ExitCode> {
    match verb {
        Verb::Put { person, label, readers, reporting } => {
            let client = reporting.client()?;
            let (readers, value) =
                (Vec::from_iter(readers.iter().map(|it| it.trim())), read_value()?);
            let reference =
                client.personal().put(person.trim(), label.trim(), &value, &readers).await?;
            if reporting.json {
                say_json(&json!({"reference": reference}))?
            } else {
                say!("{reference}")
            }
        }
        Verb::Get { reference, reporting } => {
            let (client, reference) = (reporting.client()?, reference.trim().trim_matches('"'));
            let Some(value) = client.personal().get::<Box<RawValue>>(reference).await? else {
                eprintln!("no such value is there for you; it may have been erased");
                return Ok(exit::NO.into());
            };
            // It is kept as it was written. A bare CR stands between tokens, where no escape may.
            let value = value.get().replace('\r', "");
            if reporting.json { say!("{{\"value\":{value}}}") } else { say!("{value}") }
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn erase(EraseArgs { person, reporting }: EraseArgs) -> Result<ExitCode> {
    match reporting.client()?.personal().erase(person.trim()).await? {
        erased if reporting.json => say_json(&erased)?,
        Erased { person, deleted: 0 } => {
            say!(
                "{person} is erased, but had no values left. Check the name, unless this is a repeat"
            );
        }
        Erased { person, deleted } => say!("{person} is erased. Values deleted: {deleted}"),
    }
    Ok(ExitCode::SUCCESS)
}

/// An argument would stay in the shell's history, and show in the list of processes.
fn read_value() -> Result<Box<RawValue>> {
    let mut text = String::new();
    let read = io::stdin().take(INPUT_BYTES_MAX).read_to_string(&mut text);
    anyhow::ensure!(
        read.context("cannot read standard input as UTF-8")? < INPUT_BYTES_MAX as usize,
        "a value can take 64 KiB at most"
    );
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .context("standard input is not one JSON value; a plain text needs its quotes")
}
