//! `hopwire replay`: runs one transaction again on this machine, and changes nothing.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_audit::{Difference, Replayed};
use hopwire_model::{ObjectId, PublicId};
use hopwire_vm::limits::OBJECTS_MAX;

use crate::connection::Reporting;
use crate::output::{Table, harmless, of_limit, say_json};
use crate::{deploy, exit, show};

#[derive(clap::Args)]
pub struct Args {
    /// From an answer, a history or a node's log
    #[arg(value_name = "HISTORY_ID", value_parser = show::identifier)]
    id: PublicId,
    /// Run another version in its place: a program's folder, which is built first, or a module
    #[arg(long, value_name = "DIR")]
    with: Option<PathBuf>,
    #[command(flatten)]
    reporting: Reporting,
}

pub async fn run(Args { id, with, reporting }: Args) -> Result<ExitCode> {
    let client = reporting.client()?;
    let module = with.as_deref().map(deploy::module_at).transpose()?;
    let Some(replayed) = hopwire_audit::replay(&client, id, module.map(Into::into)).await? else {
        return Ok(show::no_such_transaction(id));
    };
    if reporting.json {
        say_json(&replayed)?;
    } else {
        print(&replayed);
    }
    if with.is_none() && !replayed.differences.is_empty() {
        eprintln!(
            "error: the version that ran it does not do what is recorded; run `hopwire audit`"
        );
        return Ok(exit::UNSOUND.into());
    }
    Ok(ExitCode::SUCCESS)
}

fn print(replayed: &Replayed) {
    let Replayed { object, message, program, logs, outcome, differences, .. } = replayed;
    say!("Sent     {object} {message}");
    say!("Program  {program}");
    logs.iter().flat_map(|it| it.split('\n')).for_each(|line| say!("       | {}", harmless(line)));
    say!("Outcome  {}", show::verdict(|name| outcome.verdict.get(name)));
    say!("Fuel     {}", of_limit(replayed.fuel, replayed.fuel_max));
    say!("Objects  {}", of_limit(replayed.objects as u64, OBJECTS_MAX as u64));
    say!("Stored   {} bytes", replayed.stored_bytes);
    if !outcome.entries.is_empty() {
        let rows = outcome.entries.iter().map(|(id, fields)| [id.to_string(), show::state(fields)]);
        say!("\n{}", Table::new(["OBJECT", "FIELDS"], rows));
    }
    if differences.is_empty() {
        return say!("\nThat is just what the record says.");
    }
    let rows = differences.iter().map(|Difference { object, name, recorded, replayed }| {
        let what = [object.as_ref().map(ObjectId::as_str), name.as_deref()];
        [
            Vec::from_iter(what.into_iter().flatten()).join(" "),
            recorded.to_string(),
            replayed.to_string(),
        ]
    });
    say!("\n{}", Table::new(["DIFFERENCE", "RECORDED", "REPLAYED"], rows));
}
