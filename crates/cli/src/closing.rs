//! `hopwire halt` and `hopwire open`

use std::process::ExitCode;

use anyhow::Result;

use crate::connection::Connection;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn halt(Args { connection }: Args) -> Result<ExitCode> {
    connection.client()?.set_closed(true).await?;
    say!(
        "The cluster is closed. No new send runs and no letter is delivered, and only operators and
auditors can read. Sends that were already running may still settle. `hopwire open` ends this."
    );
    Ok(ExitCode::SUCCESS)
}

pub async fn open(Args { connection }: Args) -> Result<ExitCode> {
    connection.client()?.set_closed(false).await?;
    say!("The cluster is open. Members are served, and letters are delivered.");
    Ok(ExitCode::SUCCESS)
}
