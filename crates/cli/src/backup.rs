//! `hopwire backup`: copies a running cluster to a folder or S3, once or for as long as it runs.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use hopwire_copier::{Copier, Location, Progress};
use hopwire_machine::{Downloads, retries};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use crate::connection::Connection;
use crate::interrupt::{ignore_reloads, unless_interrupted};

/// They only fetch. The folder is written by the main thread, whose syncs thus delay no ping.
const FETCHING_THREADS: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder or s3://BUCKET/PREFIX, or this cluster's backup, which is then
    /// brought up to date
    #[arg(long, value_name = "PLACE", value_parser = Location::parse)]
    to: Location,
    // Gains a backup that is about a second old at any failure. Off because the command then never
    // returns. Turn it on for every cluster that holds real money. See journal/backups.md.
    /// Go on copying, through any outage, until it is stopped. Once it has caught up, it stays within 5 s
    /// of the cluster while every controller answers and no upload or sync takes over 4 s
    #[arg(long)]
    follow: bool,
    /// Print one JSON object, or with --follow one a line, each time the backup's cut moves
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Result<ExitCode> {
    hopwire_server::allow_many_open_files();
    if args.follow {
        ignore_reloads()?;
    }
    let (client, patience) = (args.connection.client()?, args.connection.patience());
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(FETCHING_THREADS)
        .enable_all()
        .build()?;
    let s3_patience = args.connection.given_patience().unwrap_or(retries::PATIENCE);
    let downloads = Arc::new(Downloads::repeated_for("S3", s3_patience));
    let place = args.to.open(downloads.clone())?;
    let progress = Progress::new(place.path(), args.json, crate::output::say_line);
    let finished = runtime.block_on(unless_interrupted(async {
        // With a handler, a write beyond the limit on file size fails as on a full disk.
        drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
        let copier = Copier::open(client, &place, args.follow, patience, progress).await?;
        if args.follow {
            // A follower begins afresh after any error, for as long as it takes.
            downloads.retries.stop();
        }
        copier.run().await
    }))?;
    (finished.or(args.follow.then_some(())))
        .context("interrupted; what was copied is kept, and the same command goes on from there")?;
    Ok(ExitCode::SUCCESS)
}
