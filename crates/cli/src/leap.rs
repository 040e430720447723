//! `hopwire leap`: an operator's word that wall clocks which are ahead of the cluster's time are right.

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use hopwire_model::Time;

use crate::connection::Connection;

/// The wall clocks move on while the cluster makes up its mind, which takes up to 21 s. Wrong
/// ones can use all of this, so it is no more than they may move time by unasked.
pub const MARGIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The true time with its zone, such as 2031-05-17T12:00:00Z [default: this machine's]. Time may
    /// leap up to a minute past it, since the clocks move on meanwhile
    #[arg(long, value_parser = parse_time)]
    to: Option<SystemTime>,
    #[command(flatten)]
    connection: Connection,
}

fn parse_time(text: &str) -> Result<SystemTime> {
    let time = hopwire_model::parse_system_time(text)?;
    let last = SystemTime::UNIX_EPOCH + Time::MAX.since(Time(0)) - MARGIN;
    let end = humantime::format_rfc3339_seconds(last);
    ensure!(time <= last, "the cluster cannot count past {end}; give the true time");
    Ok(time)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_the_cluster_cannot_count_to_is_refused() {
        assert!(parse_time("2031-05-17T12:00:00Z").is_ok());
        assert!(parse_time("9999-12-31T23:59:59Z").is_err());
    }
}
