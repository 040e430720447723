//! `hopwire get`: one object.

use std::process::ExitCode;

use anyhow::Result;

use crate::connection::Connection;
use crate::exit;
use crate::output::{Table, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account:acme
    object: String,
    /// Read it as it was at this history identifier, or just before this date or time
    #[arg(long, value_name = "CUT")]
    at: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let Some(object) = args.connection.client()?.get(&args.object, args.at.as_deref()).await?
    else {
        eprintln!("{} does not exist: it was not yet created, or it was destroyed", args.object);
        return Ok(exit::NO.into());
    };
    if args.json {
        say_json(&object)?;
    } else {
        say!("{}, at entry {} ({}) of {}", object.id, object.seq, object.history_id, object.time);
        let fields = object.fields.as_object().into_iter().flatten();
        let rows = fields.map(|(name, value)| [name.clone(), value.to_string()]);
        say!("{:2}", Table::new(["FIELD", "VALUE"], rows));
    }
    Ok(ExitCode::SUCCESS)
}
