//! `hopwire join`: this machine becomes a new node of a running cluster.

use std::net::TcpListener;
use std::process::ExitCode;

use anyhow::{Context, Result};
use hopwire_local::Machine;
use hopwire_machine::config::{ClusterConfig, NodeAddress};
use hopwire_machine::joining::JoinToken;

use crate::node::NodeArgs;

#[derive(clap::Args)]
pub struct Args {
    /// From `hopwire invite`. The variable keeps it out of the list of processes
    #[arg(long, env = "HOPWIRE_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    /// The region that this machine is in. It may be a new one
    #[arg(long)]
    region: String,
    #[command(flatten)]
    arrival: Arrival,
}

/// What `join` and `replace` are both told of the machine.
#[derive(clap::Args)]
pub struct Arrival {
    /// Where others reach this machine. The port (7400) is for clients, and the next for peers
    #[arg(long, value_name = "HOST[:PORT]", value_parser = crate::init::parse_address)]
    address: NodeAddress,
    /// Only write the configuration and the key, and leave it to `hopwire node` to run
    #[arg(long)]
    no_run: bool,
    #[command(flatten)]
    pub node: NodeArgs,
}

pub fn run(Args { token, region, arrival }: Args) -> Result<ExitCode> {
    // Parsed here, since the parser of arguments would quote it in an error.
    let token: JoinToken = token.parse()?;
    let config = crate::block_on(async { Ok(arrival.machine()?.join(&region, &token).await?) })?;
    arrival.finish(config)
}

impl Arrival {
    /// A mistyped address is better found before the whole cluster has been told it.
    pub fn machine(&self) -> Result<Machine> {
        let Self { address, node, .. } = self;
        for (host, port) in [address.http_socket()?, address.peer_socket()?] {
            let host = node.listen.as_ref().unwrap_or(&host);
            TcpListener::bind((host.as_str(), port)).with_context(|| {
                format!(
                    "cannot listen on {host}:{port}; --address must be this machine's, and free"
                )
            })?;
        }
        let (name, address) = (node.name.clone(), address.clone());
        Ok(Machine { name, address, config_path: node.config.clone(), keys: node.keys() })
    }

    pub fn finish(self, config: ClusterConfig) -> Result<ExitCode> {
        let name = &self.node.name;
        say!(
            "{name} is now at {}. From now on, start it with:
  hopwire node {}",
            config.address(config.node_named(name)?).url,
            self.node.places(),
        );
        if self.no_run {
            Ok(ExitCode::SUCCESS)
        } else {
            crate::node::serve(self.node, config, Vec::new(), None)
        }
    }
}
