//! `hopwire dev`: a whole cluster on this machine, in the foreground.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use hopwire_local::{
    ArchiveConfig, ArchiveUrl, ClusterFolder, DevNode, Layout, LocalCluster, Shape,
};

use crate::init::parse_layout;
use crate::interrupt::unless_interrupted;
use crate::output::say_json;

const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_STEPS: &str = "hopwire send account:acme open balance=1000
  hopwire send account:bolt open balance=0
  hopwire send account:acme pay to=account:bolt amount=250
  hopwire history account:bolt";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Where the cluster lives. If one is there already, it resumes as it was
    #[arg(long, default_value = ".hopwire")]
    dir: PathBuf,
    /// Processes, dealt out to the regions in turn [default: 6, or 9 if homed]
    #[arg(long)]
    nodes: Option<u16>,
    /// They are named east, west, north and so on [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    regions: Option<u8>,
    // Gains faults that strike one replica and no other; there is no figure to measure. Off because
    // it takes many processes, and hides what sharing a node breaks. See journal/history/join-tests.md.
    /// Give every replica a node to itself, named for it as c0-a or dir-a, and move none unasked
    #[arg(long, conflicts_with_all = ["nodes", "regions"])]
    apart: bool,
    /// Each has replicas on three of the nodes [default: 3]
    #[arg(long)]
    controllers: Option<u16>,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// Added one way between regions, such as 30ms [default: none]
    #[arg(long, value_parser = hopwire_model::parse_span)]
    link_delay: Option<Duration>,
    /// `spread` puts a controller's replicas in different regions, `homed` in one [default: spread]
    #[arg(long, value_parser = parse_layout)]
    placement: Option<Layout>,
    // Gains a cluster that behaves as one off loopback does; that was not measured, and it costs 3%
    // more CPU. Off because nothing leaves the machine, and clients would need its certificate.
    // Turn it on to try a client's TLS. See journal/what-tls-costs.md.
    /// Use TLS between nodes and for clients, as a cluster off loopback does [default: false]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    tls: Option<bool>,
    /// Where old history goes: s3://BUCKET/PREFIX, or a folder [default: DIR/archive]
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::from_argument)]
    archive: Option<ArchiveUrl>,
    /// How far from its date a dated id can be created. It can never be changed [default: 1h]
    #[arg(long, value_name = "DURATION", value_parser = hopwire_model::parse_span)]
    dated_id_window: Option<Duration>,
    /// Do not deploy Tallyhall
    #[arg(long)]
    empty: bool,
    /// Cores for each node [default: most of an even share of this machine's]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Each node's memory budget [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add a node to the cluster that is running, and return once it is ready
    Add {
        /// Where the cluster lives
        #[arg(long, default_value = ".hopwire")]
        dir: PathBuf,
        /// Such as east. It may be a new one
        #[arg(long)]
        region: String,
        /// Print its entry in dev.json
        #[arg(long)]
        json: bool,
    },
}

pub async fn run(args: Args) -> Result<ExitCode> {
    if let Some(Action::Add { dir, region, json }) = args.action {
        let node = ClusterFolder::new(&dir)?.ask_for_node(&region).await?;
        if json { say_json(&node)? } else { announce_added(&node) }
    } else {
        unless_interrupted(serve(args)).await?;
    }
    Ok(ExitCode::SUCCESS)
}

async fn serve(args: Args) -> Result<()> {
    let saved = ClusterFolder::new(&args.dir)?.config()?;
    let before = saved.as_ref().map(Shape::of).unwrap_or_default();
    let shape = Shape {
        nodes: args.nodes.or(before.nodes),
        regions: args.regions.unwrap_or(before.regions),
        controllers: args.controllers.unwrap_or(before.controllers),
        link_delay: args.link_delay.unwrap_or(before.link_delay),
        layout: args.placement.unwrap_or(before.layout),
        dated_id_window: args.dated_id_window.unwrap_or(before.dated_id_window),
        small_directory: before.small_directory,
        is_apart: args.apart || (before.is_apart && args.nodes.is_none()),
        tls: args.tls.unwrap_or(before.tls),
        is_empty: args.empty,
        threads: args.threads,
        memory: args.memory.map(|size| size.0),
        lease_reads_per_second: None,
    };
    let verb = if saved.is_some() { "Resuming" } else { "Founding" };
    let (controllers, nodes) = (shape.controllers, shape.node_count());
    say!(
        "{verb} a cluster of {controllers} controllers on {nodes} nodes in {}",
        args.dir.display()
    );
    let archive = match (args.archive, saved.and_then(|config| config.archive)) {
        (Some(url), Some(before)) => ArchiveConfig { url, ..before },
        (Some(url), None) => ArchiveConfig::at(url),
        (None, before) => before.unwrap_or_else(ArchiveConfig::beside_config),
    };
    let binary = std::env::current_exe()?;
    let cluster =
        LocalCluster::start_with_archive(&binary, &args.dir, shape, Some(archive)).await?;
    announce(&cluster, args.empty, cluster.client().cluster().await.is_ok_and(|it| it.closed));
    tokio::select! {
        Err(error) = cluster.serve_additions(announce_added) => Err(error.into()),
        () = report_exits(&cluster) => Ok(()),
    }
}

fn announce_added(node: &DevNode) {
    say!("Added {}, at {}", node.name, node.url);
}

async fn report_exits(cluster: &LocalCluster) {
    loop {
        for exit in cluster.take_exits() {
            say!("{exit}\nIts command is in dev.json, to start it again.");
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn announce(cluster: &LocalCluster, is_empty: bool, is_closed: bool) {
    let (manifest, folder) = (cluster.manifest(), cluster.folder());
    let urls: Vec<&str> = manifest.nodes.iter().take(3).map(|node| node.url.as_str()).collect();
    let (deployed, first_steps) = match is_empty {
        _ if is_closed => (", and closed to members and letters", "hopwire open"),
        true => ("", "hopwire new jar && cd jar && hopwire deploy"),
        false => (", with Tallyhall deployed", FIRST_STEPS),
    };
    let trust = manifest.ca.as_ref().map(|ca| format!("\n  export HOPWIRE_CA='{}'", ca.display()));
    say!(
        "Ready: {} nodes, listed in {}{deployed}. Ctrl-C stops them.
The console is at {}, and takes the token below.

In another terminal:
  export HOPWIRE_URL={}
  export HOPWIRE_TOKEN=$(cat '{}'){}
  {first_steps}
  hopwire status",
        manifest.nodes.len(),
        folder.manifest_path().display(),
        urls[0],
        urls.join(","),
        folder.token_path().display(),
        trust.unwrap_or_default(),
    );
}
