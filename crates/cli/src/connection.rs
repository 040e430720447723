//! How a command finds its cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_client::{Client, Trust};
use hopwire_local::ClusterFolder;
use hopwire_machine::config::ClusterConfig;

#[derive(clap::Args)]
#[command(next_help_heading = "Finding the cluster")]
pub struct Connection {
    /// A node's URL. Give several, with commas between, to carry on when one is down
    #[arg(long, env = "HOPWIRE_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// The caller's token. The variable keeps it out of the list of processes
    #[arg(long, env = "HOPWIRE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The certificate to check https nodes against: the cluster's tls/ca.pem
    #[arg(long, env = "HOPWIRE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// A folder made by `dev` or `init`, whose nodes, token and certificate are used in place of those
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// How long to go on trying while nodes are unreachable or busy
    // Longer than a try, so that a node that uses all of one is not the only one asked.
    #[arg(long, default_value = "8s", value_parser = hopwire_model::parse_span)]
    patience: Duration,
}

/// What a command takes that asks the cluster something, and prints the answer.
#[derive(clap::Args)]
pub struct Reporting {
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Reporting {
    pub fn client(&self) -> Result<Client> {
        self.connection.client()
    }
}

impl Connection {
    pub fn patience(&self) -> Duration {
        self.patience
    }

    pub fn client(&self) -> Result<Client> {
        let client = match &self.cluster {
            Some(dir) => client_of_folder(dir)?,
            None => {
                anyhow::ensure!(
                    !self.url.is_empty(),
                    "no cluster given: set HOPWIRE_URL and HOPWIRE_TOKEN, as `hopwire dev` prints them, or pass --cluster DIR"
                );
                let token = self.token.as_ref();
                Client::new(
                    &self.url,
                    token.context("no token given: set HOPWIRE_TOKEN, or pass --token")?,
                )?
                .with_trust(&Trust::load(self.ca.as_deref())?)
            }
        };
        Ok(client.with_patience(self.patience))
    }
}

fn client_of_folder(dir: &Path) -> Result<Client> {
    let folder = ClusterFolder::new(dir)?;
    let config = ClusterConfig::load(&folder.config_path())?;
    let trust = Trust::load(config.uses_tls().then(|| folder.keys().authority()).as_deref())?;
    Ok(Client::new(config.listed().map(|node| &node.address.url), folder.token()?)?
        .with_trust(&trust))
}
