//! `hopwire dev`: a whole cluster on this machine, in the foreground.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hopwire_local::{ClusterFolder, LocalCluster, Placement, Shape};

use crate::init::parse_placement;
use crate::interrupt::unless_interrupted;

const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_COMMANDS: &str = "hopwire send account:acme open balance=1000
  hopwire send account:bolt open balance=0
  hopwire send account:acme pay to=account:bolt amount=250
  hopwire history account:bolt
  hopwire status";

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster lives. If one is there already, it resumes as it was
    #[arg(long, default_value = ".hopwire")]
    dir: PathBuf,
    /// Each is three processes [default: 3]
    #[arg(long)]
    controllers: Option<u16>,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// Added one way between regions, such as 30ms [default: none]
    #[arg(long, value_parser = hopwire_node::config::parse_span)]
    link_delay: Option<Duration>,
    /// `spread` puts a controller's replicas in three regions, `homed` in one [default: spread]
    #[arg(long, value_parser = parse_placement)]
    placement: Option<Placement>,
    // Gains a cluster that behaves as one off loopback does; that was not measured, and it costs 3%
    // more CPU. Off because nothing leaves the machine, and clients would need its certificate.
    // Turn it on to try a client's TLS. See journal/what-tls-costs.md.
    /// Use TLS between nodes and for clients, as a cluster off loopback does [default: false]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    tls: Option<bool>,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    unless_interrupted(serve(args)).await?;
    Ok(ExitCode::SUCCESS)
}

async fn serve(args: Args) -> Result<()> {
    let saved = ClusterFolder::new(&args.dir)?.config()?;
    let before = saved.as_ref().map(Shape::of).unwrap_or_default();
    let shape = Shape {
        controllers: args.controllers.unwrap_or(before.controllers),
        link_delay: args.link_delay.unwrap_or(before.link_delay),
        placement: args.placement.unwrap_or(before.placement),
        tls: args.tls.unwrap_or(before.tls),
    };
    let verb = if saved.is_some() { "Resuming" } else { "Founding" };
    say!("{verb} a cluster of {} controllers in {}", shape.controllers, args.dir.display());
    let cluster = LocalCluster::start(&std::env::current_exe()?, &args.dir, shape).await?;
    announce(&cluster, cluster.client().cluster().await.is_ok_and(|it| it.closed));
    loop {
        for exit in cluster.take_exits() {
            say!("{exit}\nIts command is in dev.json, to start it again.");
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn announce(cluster: &LocalCluster, is_closed: bool) {
    let (manifest, folder) = (cluster.manifest(), cluster.folder());
    let first_controller = manifest.nodes.iter().filter(|node| node.controller == Some(0));
    let urls: Vec<&str> = first_controller.map(|node| node.url.as_str()).collect();
    let trust = manifest.ca.as_ref().map(|ca| format!("\n  export HOPWIRE_CA='{}'", ca.display()));
    let (state, next) = match is_closed {
        true => ("and closed to members and letters", "hopwire status\n  hopwire open"),
        false => ("with Tallyhall deployed", FIRST_COMMANDS),
    };
    say!(
        "Ready: {} nodes, listed in {}, {state}. Ctrl-C stops them.
The console is at {}, and takes the token below.

In another terminal:
  export HOPWIRE_URL={}
  export HOPWIRE_TOKEN=$(cat '{}'){}
  {next}",
        manifest.nodes.len(),
        folder.manifest_path().display(),
        urls[0],
        urls.join(","),
        folder.token_path().display(),
        trust.unwrap_or_default(),
    );
}
