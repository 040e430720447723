//! `hopwire rollback`: puts an earlier version of a program in force again.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use hopwire_client::{Accepted, Client};
use hopwire_model::Schema;

use crate::connection::Connection;
use crate::output::say_json;

#[derive(clap::Args)]
pub struct Args {
    /// The program's name
    program: String,
    /// The hash that `hopwire deploy` printed, or its start. Without it, the versions are listed
    #[arg(long, value_name = "HASH")]
    to: Option<String>,
    // Gains a rollback of a release that added a tally. Off because the earlier version could destroy
    // what such a tally holds. See journal/real-values.md.
    /// Even if that version lacks a later tally. Only if it destroys no such object, or the tally is unused
    #[arg(long)]
    past_tallies: bool,
    // Gains a way to retire a rule, or to go back to a version from before it. Off because that version can
    // make and destroy money. Turn it on only when that is meant. See journal/conserved-tallies.md.
    /// Even if that version does not conserve a tally that the one in force does
    #[arg(long)]
    drop_rules: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

type Versions = BTreeMap<String, Schema>;

pub async fn run(args: Args) -> Result<ExitCode> {
    let client = args.connection.client()?.as_of_now().await?;
    let versions = versions(&client, &args.program).await?;
    ensure!(!versions.is_empty(), "no program named {:?} was ever deployed", args.program);
    let start = args.to.map(|to| to.trim().to_lowercase()).filter(|to| !to.is_empty());
    let is_meant = |hash: &str| start.as_ref().is_some_and(|start| hash.starts_with(start));
    let [(hash, schema)] = Vec::from_iter(versions.iter().filter(|(hash, _)| is_meant(hash)))[..]
    else {
        bail!("give --to one of these versions:{}", listing(&client, &versions).await?);
    };
    let Args { past_tallies, drop_rules, .. } = args;
    let accepted = Accepted { past_tallies, drop_rules, ..Accepted::default() };
    let deployed = client.roll_back_accepting(hash, accepted).await?;
    for message in undeliverable(schema, &versions) {
        eprintln!(
            "warning: a later version's letters for {message} will be refused if they fall due"
        );
    }
    if args.json {
        say_json(&deployed)?;
    } else {
        say!("Rolled {} back to {}", deployed.name, deployed.hash);
    }
    Ok(ExitCode::SUCCESS)
}

/// Those that this release can run.
async fn versions(client: &Client, program: &str) -> Result<Versions> {
    let mut versions = Versions::new();
    for hash in client.modules().await? {
        let module = client.module(&hash).await?;
        let schema = hopwire_vm::inspect(&module).ok().filter(|schema| schema.name == program);
        versions.extend(schema.map(|schema| (hash, schema)));
    }
    Ok(versions)
}

async fn listing(client: &Client, versions: &Versions) -> Result<String> {
    let current = client.programs().await?;
    let line = |(hash, schema): (&String, &Schema)| {
        let mut current = current["programs"].as_array().into_iter().flatten();
        let mark = if current.any(|program| program["hash"] == **hash) { "  in force" } else { "" };
        let fields: usize = schema.kinds.iter().map(|kind| kind.fields.len()).sum();
        let messages: usize = schema.kinds.iter().map(|kind| kind.messages.len()).sum();
        format!("\n  {hash}  fields: {fields}, messages: {messages}{mark}")
    };
    Ok(versions.iter().map(line).collect())
}

/// The messages that some version posts, and that `schema` lacks, or takes with fewer arguments.
fn undeliverable(schema: &Schema, versions: &Versions) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for kind in versions.values().flat_map(|version| &version.kinds) {
        for posted in kind.messages.iter().filter(|message| message.posted) {
            let own = schema.kind(&kind.name).and_then(|own| own.message(&posted.name));
            if !own.is_some_and(|own| own.takes_letters_for(posted)) {
                names.insert(format!("{}.{}", kind.name, posted.name));
            }
        }
    }
    names
}
