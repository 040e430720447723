//! `hopwire certify`: keys for a machine that is to take a seat.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_node::config::ClusterConfig;
use hopwire_node::tls::{self, KeyFolder};

#[derive(clap::Args)]
pub struct Args {
    /// The seat, such as c7-b or dir-a
    #[arg(long)]
    name: String,
    /// The names or addresses by which clients will reach the machine, with commas between
    #[arg(long, required = true, value_delimiter = ',', value_parser = crate::hosts::parse_host)]
    host: Vec<String>,
    /// The cluster's configuration, written by `hopwire init`
    #[arg(long, default_value = "cluster.toml")]
    config: PathBuf,
    /// The folder with ca.pem and ca.key [default: tls, beside the configuration]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let config = ClusterConfig::load(&args.config)?;
    let node = config.node_named(&args.name)?;
    let keys = args.keys.map_or_else(|| KeyFolder::beside(&args.config), KeyFolder);
    let hosts =
        Vec::from_iter(args.host.iter().map(|host| host.trim_matches(['[', ']']).to_owned()));
    tls::certify(&keys, config.cluster_id, node, &hosts)?;
    say!(
        "Certified {}. Copy these to its machine, into tls/ beside cluster.toml:\n  {}\n  {}\n  {}",
        tls::seat_name(node, config.cluster_id),
        keys.authority().display(),
        keys.certificate(node).display(),
        keys.node_key(node).display(),
    );
    Ok(ExitCode::SUCCESS)
}
