//! `hopwire send`: one transaction, or a file of them.

mod file;
mod many;
mod messages;
mod other_callers;
mod rows;
mod source;
mod table;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Client, Outcome, fresh_key};

use crate::arguments::Arguments;
use crate::connection::Connection;
use crate::exit;
use crate::output::{harmless, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account:acme
    #[arg(required_unless_present = "file")]
    object: Option<String>,
    /// Such as pay
    #[arg(required_unless_present = "file")]
    message: Option<String>,
    #[command(flatten)]
    arguments: Arguments,
    /// The idempotency key, which the cluster then remembers for good. With the same key, caller
    /// and object, a message applies at most once [default: random]
    #[arg(long)]
    key: Option<String>,
    /// Send all that this file lists, in no particular order; - is standard input. Each line is
    /// {"object", "message", "arguments", "key"}, or a row of CSV with those columns and one for each
    /// argument. Its keys are remembered for good, so the same caller
    /// can safely send a file again at any time
    #[arg(long, conflicts_with_all = ["object", "key"])]
    file: Option<PathBuf>,
    /// Only check the file against the deployed programs, and send nothing
    #[arg(long, requires = "file", conflicts_with_all = ["object", "json"])]
    check: bool,
    /// Print each answer as one JSON object, with the id and the key
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    if let Some(path) = &args.file {
        let client = args.connection.client()?.keeping_keys();
        return many::run(&client, path, args.check, args.json).await;
    }
    let (object, message) = args.object.zip(args.message).expect("they are required");
    let arguments = args.arguments.by_name()?;
    let (client, key) = with_key(args.connection.client()?, args.key);
    let outcome = client.send_with_key(&object, &message, &arguments, &key).await;
    if args.json {
        let mut answer = serde_json::to_value(&outcome)?;
        answer["id"] = object.into();
        answer["key"] = key.into();
        say_json(&answer)?;
    } else {
        describe(&outcome, &key);
    }
    Ok(exit::for_outcome(&outcome))
}

/// A person may give the same key again at any time, so a chosen key must never expire. A random
/// one can, since it comes again only through `--key`, and then finds its receipt or is `too_old`.
pub fn with_key(client: Client, chosen: Option<String>) -> (Client, String) {
    match chosen {
        Some(key) => (client.keeping_keys(), key),
        None => (client, fresh_key()),
    }
}

pub fn describe(outcome: &Outcome, key: &str) {
    match outcome {
        Outcome::Committed(commit) => {
            say!("{outcome}");
            say!("  time    {}", commit.committed_at);
            if !commit.result.is_null() {
                say!("  result  {}", commit.result);
            }
            if commit.from_receipt {
                say!("  answered from its receipt; nothing ran again");
            } else if !commit.route.is_empty() {
                let stops = commit.controllers.iter().zip(&commit.route);
                let stops: Vec<_> = stops.map(|(id, node)| format!("c{id} on {node}")).collect();
                say!("  ran at  {}", stops.join(" -> "));
            }
        }
        Outcome::Refused(refused) => {
            say!("{}\n  recorded at {}", harmless(&outcome.to_string()), refused.history_id)
        }
        Outcome::Unknown(_) => eprintln!("{outcome}\nTo find out, send it again with --key {key}"),
        Outcome::Aborted(_) | Outcome::Rejected(_) => eprintln!("{outcome}"),
    }
}
