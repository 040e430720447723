//! `hopwire leap`: an operator's word that wall clocks which are ahead of the cluster's time are right.

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Result;

use crate::connection::Connection;

/// The wall clocks move on while the cluster makes up its mind, which takes up to 21 s. Wrong
/// ones can use all of this, so it is no more than they may move time by unasked.
const MARGIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The true time in UTC, such as 2031-05-17T12:00:00Z [default: this machine's]. Time may
    /// leap up to a minute past it, since the clocks move on meanwhile
    #[arg(long, value_parser = humantime::parse_rfc3339_weak)]
    to: Option<SystemTime>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { to, connection }: Args) -> Result<ExitCode> {
    let limit = humantime::format_rfc3339_seconds(to.unwrap_or_else(SystemTime::now) + MARGIN);
    connection.client()?.allow_leap(&limit.to_string()).await?;
    say!(
        "The cluster's time may follow its wall clocks up to {limit}.
If most of them agree on an earlier time, it leaps there within half a minute, and never comes back."
    );
    Ok(ExitCode::SUCCESS)
}
