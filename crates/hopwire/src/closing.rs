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
        "The cluster is closed. No new send or delivery of a letter runs, though those that had begun may
still settle. Only operators and auditors can read. `hopwire open` ends this."
    );
    Ok(ExitCode::SUCCESS)
}

pub async fn open(Args { connection }: Args) -> Result<ExitCode> {
    connection.client()?.set_closed(false).await?;
    say!("The cluster is open. Members are served, and letters are delivered.");
    Ok(ExitCode::SUCCESS)
}
