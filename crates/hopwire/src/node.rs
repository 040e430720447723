//! `hopwire node`: one replica, in the foreground.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_node::NodeOptions;
use hopwire_node::config::ClusterConfig;
use hopwire_node::tls::{self, KeyFolder};
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seat: Seat,
    /// Vote and serve without first hearing from both peers. It is for when a peer is gone for
    /// good. If this disk is older than it seems, saved transactions may be lost
    #[arg(long)]
    trust_disk_and_risk_losing_commits: bool,
}

#[derive(clap::Args)]
pub struct Seat {
    /// Which node this is, such as c7-b or dir-a
    #[arg(long)]
    pub name: String,
    /// The cluster's configuration, written by `hopwire init`
    #[arg(long, default_value = "cluster.toml")]
    pub config: PathBuf,
    /// This node's disk. If it is empty or damaged, the node catches up from its peers
    #[arg(long)]
    pub data_dir: PathBuf,
    /// The folder with ca.pem, NAME.pem and NAME.key [default: tls, beside the configuration]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// Listen here, such as 0.0.0.0, and not on the host that the configuration names
    #[arg(long, value_name = "HOST")]
    pub listen: Option<String>,
}

impl Seat {
    pub fn keys(&self) -> KeyFolder {
        self.keys.clone().map_or_else(|| KeyFolder::beside(&self.config), KeyFolder)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let config = ClusterConfig::load(&args.seat.config)?;
    serve(args.seat, config, args.trust_disk_and_risk_losing_commits)
}

pub fn serve(seat: Seat, config: ClusterConfig, trust_disk: bool) -> Result<ExitCode> {
    let node = config.node_named(&seat.name)?;
    log_to_stderr();
    if tls::is_exposed(&seat.config) {
        let path = seat.config.display();
        eprintln!("warning: others can read the cluster's secret in {path}; run `chmod 600` on it");
    }
    let (keys, Seat { data_dir, listen, .. }) = (seat.keys(), seat);
    hopwire_node::run(NodeOptions { config, node, data_dir, keys, listen, trust_disk })?;
    Ok(ExitCode::SUCCESS)
}

fn log_to_stderr() {
    let filter = EnvFilter::try_from_env("HOPWIRE_LOG");
    tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| EnvFilter::new("warn,hopwire=info")))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // The log may be on the disk that has just filled up.
        .log_internal_errors(false)
        .init();
}
