//! `hopwire demo`: a temporary cluster in three regions, under load, with a console to break it from.

mod faults;
mod front;
mod market;
mod payment;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopwire_local::{LocalCluster, Shape};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use self::faults::Faults;
use self::market::Market;
use crate::interrupt::{self, unless_interrupted};

const CONTROLLERS: u16 = 6;
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The console's port, on loopback [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// Payments and trades begun each second
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    rate: u32,
    /// Added one way between regions
    #[arg(long, default_value = "15ms", value_parser = hopwire_model::parse_span)]
    link_delay: Duration,
    /// Stop after this many seconds of load [default: at Ctrl-C]
    #[arg(long)]
    seconds: Option<u64>,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("hopwire-demo-").tempdir()?;
    let listener = TcpListener::bind(("127.0.0.1", args.port.unwrap_or(0))).await;
    let listener = listener.context("cannot listen for the console; try another --port")?;
    let mut started = None;
    let ended = unless_interrupted(async {
        let shape = Shape { controllers: CONTROLLERS, link_delay: args.link_delay, ..Shape::default() };
        let (nodes, regions) = (shape.node_count(), shape.regions);
        say!("Starting {nodes} nodes in {regions} regions, with {CONTROLLERS} controllers and a directory...");
        let cluster = LocalCluster::start(&std::env::current_exe()?, dir.path(), shape).await?;
        show(started.insert(Arc::new(cluster)), listener, &args).await
    })
    .await;
    // The console's connections still share it, and its nodes must be gone before their folder is.
    started.inspect(|cluster| cluster.kill_all());
    say!("\nThe cluster is removed. For one that stays: hopwire dev");
    interrupt::exit_code(ended, args.seconds.is_some())
}

async fn show(cluster: &Arc<LocalCluster>, listener: TcpListener, args: &Args) -> Result<()> {
    let market = Arc::new(Market::open(cluster).await?);
    payment::show(cluster).await?;
    let opening_total = market.total().await?;
    let faults = Arc::new(Faults::new(cluster.clone())?);
    say!(
        "\nTallyhall's firms are now paying and trading. Watch them, and break things, at

    http://{}/#token={}

Ctrl-C stops it all. The cluster's nodes are listed in {}\n",
        listener.local_addr()?,
        cluster.manifest().token,
        cluster.folder().manifest_path().display(),
    );
    tokio::select! {
        ended = front::serve(listener, faults.clone()) => ended,
        ended = report(&market, opening_total, args.seconds.map(Duration::from_secs)) => ended,
        never = faults.enforce() => match never {},
        never = market.trade(args.rate) => match never {},
    }
}

async fn report(market: &Market, opening_total: i64, lasting: Option<Duration>) -> Result<()> {
    let began = Instant::now();
    loop {
        let left = lasting.map(|lasting| lasting.saturating_sub(began.elapsed()));
        sleep(left.map_or(REPORT_EVERY, |left| left.min(REPORT_EVERY))).await;
        let settled = market.settled();
        match market.total().await {
            Ok(total) => {
                ensure!(total == opening_total, "the money was {opening_total} and is {total}");
                say!("{settled:>9} transactions settled, and the money still totals {total}");
            }
            Err(error) => say!("{settled:>9} transactions settled; no total just now: {error}"),
        }
        if lasting.is_some_and(|lasting| began.elapsed() >= lasting) {
            return Ok(());
        }
    }
}
