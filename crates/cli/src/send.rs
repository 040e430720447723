//! `hopwire send`: one transaction, or a file of them.

mod file;
mod many;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Outcome, fresh_key};

use crate::arguments::Arguments;
use crate::connection::Connection;
use crate::exit;
use crate::output::say_json;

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
    /// The idempotency key. With the same key, a message applies at most once [default: random]
    #[arg(long)]
    key: Option<String>,
    /// Send all that this file lists, in no particular order; - is standard input. Each line is
    /// {"object", "message", "arguments", "key"}. It is safe to send a file again
    #[arg(long, conflicts_with_all = ["object", "key"])]
    file: Option<PathBuf>,
    /// Print each answer as one JSON object, with the id and the key
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    if let Some(path) = &args.file {
        return many::run(&args.connection.client()?, path, args.json).await;
    }
    let (object, message) = args.object.zip(args.message).expect("they are required");
    let arguments = args.arguments.by_name()?;
    let key = args.key.unwrap_or_else(fresh_key);
    let client = args.connection.client()?;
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
        Outcome::Refused(_) => say!("{outcome}"),
        Outcome::Unknown(_) => eprintln!("{outcome}\nTo find out, send it again with --key {key}"),
        Outcome::Aborted(_) | Outcome::Rejected(_) => eprintln!("{outcome}"),
    }
}
