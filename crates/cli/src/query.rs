//! `hopwire query`: one of a program's queries, at one cut.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::Verdict;

use crate::arguments::Arguments;
use crate::connection::Connection;
use crate::exit;
use crate::output::{harmless, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// Such as member:m@acme
    object: String,
    /// Such as balances
    query: String,
    #[command(flatten)]
    arguments: Arguments,
    /// Run it on the objects as they were at this history identifier, or just before this date or time
    #[arg(long, value_name = "CUT")]
    at: Option<String>,
    /// Print one JSON object, with the cut
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let (client, arguments) = (args.connection.client()?, args.arguments.by_name()?);
    let queried = client.query(&args.object, &args.query, &arguments, args.at.as_deref()).await?;
    match &queried.verdict {
        _ if args.json => say_json(&queried)?,
        Verdict::Returned { result } => say!("{result:#}"),
        Verdict::Refused { code, message } if message.is_empty() => say!("refused: {code}"),
        Verdict::Refused { code, message } => say!("refused: {} ({code})", harmless(message)),
    }
    Ok(match queried.verdict {
        Verdict::Returned { .. } => ExitCode::SUCCESS,
        Verdict::Refused { .. } => exit::NO.into(),
    })
}
