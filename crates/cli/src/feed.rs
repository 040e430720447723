//! `hopwire feed`: every transaction in order, one line of JSON each.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::FeedOptions;
use serde_json::value::RawValue;

use crate::connection::Connection;
use crate::interrupt::{self, unless_interrupted};
use crate::output;

/// They take pages off the connections while the main thread prints. Others decode the pages.
const FETCHING_THREADS: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    /// Start after this history identifier, or at this date or time [default: the beginning]
    #[arg(long, value_name = "CUT")]
    after: Option<String>,
    /// End at this history identifier, or just before this date or time [default: now]
    #[arg(long, value_name = "CUT")]
    at: Option<String>,
    /// Go on past the present, and print each transaction when it has been committed
    #[arg(long, conflicts_with = "at")]
    follow: bool,
    /// Only the transactions that addressed or changed an object of these kinds
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(FETCHING_THREADS).enable_all().build()?;
    let mut place = None;
    let ended = runtime.block_on(unless_interrupted(print(&args, &mut place)));
    // A reader that has gone away may not have taken all that was printed.
    if let Some(place) = place.filter(|_| output::loss().is_none()) {
        eprintln!("To go on from here, give --after {place}");
    }
    interrupt::exit_code(ended, !args.follow)
}

async fn print(args: &Args, place: &mut Option<String>) -> Result<()> {
    let kinds = Vec::from_iter(args.kinds.iter().map(String::as_str));
    let (after, at) = (args.after.as_deref(), args.at.as_deref());
    let options = FeedOptions { after, at, kinds: &kinds, follow: args.follow };
    let mut feed = args.connection.client()?.read_feed_as::<Box<RawValue>>(options);
    while output::loss().is_none()
        && let Some(page) = feed.next().await?
    {
        let lines = Vec::from_iter(page.transactions.iter().map(|it| it.get()));
        if !lines.is_empty() {
            say!("{}", lines.join("\n"));
        }
        *place = Some(page.next);
    }
    Ok(())
}
