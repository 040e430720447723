//! `hopwire replace`: this machine takes over a dead node.
//!
//! A node outlives its machines, so this is only a change of address and key. The directory tells
//! every node, and each of the newcomer's replicas catches up like any that returns with an empty disk.

use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use hopwire_client::Client;
use hopwire_local::Takeover;
use hopwire_server::config::NodeAddress;

use crate::join::Arrival;

const TELL_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// The operator's token
    #[arg(long, env = "HOPWIRE_TOKEN", hide_env_values = true)]
    token: String,
    /// Nodes to ask, if all those in the configuration have moved
    #[arg(long, env = "HOPWIRE_URL", value_delimiter = ',')]
    url: Vec<String>,
    #[command(flatten)]
    arrival: Arrival,
}

pub fn run(Args { token, url, arrival }: Args) -> Result<ExitCode> {
    match crate::block_on(async { Ok(arrival.machine()?.replace(&url, &token).await?) })? {
        Takeover::Saved(config) => arrival.finish(config),
        Takeover::Provisional(config, client) => {
            ensure!(
                !arrival.no_run,
                "the directory is stopped until this node runs; omit --no-run"
            );
            let name = arrival.node.name.clone();
            let address = config.address(config.node_named(&name)?).clone();
            say!(
                "The directory is stopped, so {name} starts first. Let it run until its address is saved."
            );
            thread::spawn(move || crate::block_on(tell_directory(&client, &name, &address)));
            arrival.finish(config)
        }
    }
}

async fn tell_directory(client: &Client, name: &str, address: &NodeAddress) -> Result<()> {
    let client = client.clone().with_patience(Duration::ZERO);
    while client.relocate(name, &address.peer, &address.url).await.is_err() {
        tokio::time::sleep(TELL_EVERY).await;
    }
    say!("The directory has saved {name}'s address. The old machine's key is still the node's.");
    Ok(())
}
