//! `hopwire replace`: this machine becomes a new node in place of a dead one.
//!
//! It takes the dead node's name and region, but not its id. That node is revoked, and its replicas move
//! here as in any other move. So the old machine counts for nothing if it comes back.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use hopwire_machine::config::ClusterConfig;

use crate::join::Arrival;

#[derive(clap::Args)]
pub struct Args {
    /// The operator's token
    #[arg(long, env = "HOPWIRE_TOKEN", hide_env_values = true)]
    token: String,
    /// Nodes to ask, in place of those in the configuration
    #[arg(long, env = "HOPWIRE_URL", value_delimiter = ',')]
    url: Vec<String>,
    #[command(flatten)]
    arrival: Arrival,
}

pub fn run(Args { token, url, arrival }: Args) -> Result<ExitCode> {
    let (machine, node) = (arrival.machine()?, &arrival.node);
    // Found out before anything is revoked: a new node does not start on another's data.
    if hopwire_machine::holds_data(&node.data_dir) {
        let config = ClusterConfig::load(&node.config)?;
        let id = config.node_named(&node.name)?;
        let has_replaced_it = config.joined.iter().any(|it| it.id == id)
            && config.address(id).peer == machine.address.peer;
        ensure!(
            has_replaced_it,
            "{} holds a node's data; start that with `hopwire node`, or give an empty --data-dir",
            node.data_dir.display()
        );
        return arrival.finish(config);
    }
    let config = crate::block_on(async { Ok(machine.replace(&url, &token).await?) })?;
    arrival.finish(config)
}
