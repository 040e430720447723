//! `hopwire invite`: a token for `hopwire join`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};

use crate::connection::Reporting;
use crate::output::{self, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// A day at most
    #[arg(long, default_value = "15m", value_parser = hopwire_model::parse_span)]
    expires_in: Duration,
    #[command(flatten)]
    reporting: Reporting,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let invitation = args.reporting.client()?.invite(args.expires_in).await?;
    if args.reporting.json {
        say_json(&invitation)?;
    } else {
        say!("{}", invitation.token);
        eprintln!(
            "
Until {}, whoever has this token can make one machine a node. On that machine:
  export HOPWIRE_JOIN_TOKEN=...
  hopwire join --name NAME --region REGION --address HOST --data-dir data",
            invitation.expires
        );
    }
    // A secret cannot be asked for again, so here even a closed pipe is a loss.
    if let Some(loss) = output::loss() {
        bail!(
            "the token was not shown ({loss}). It expires at {}; ask for another",
            invitation.expires
        );
    }
    Ok(ExitCode::SUCCESS)
}
