//! How a command finds its cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_client::{Client, Trust};
use hopwire_local::{ClusterFolder, Lookout};
use hopwire_machine::config::ClusterConfig;

/// Longer than a try, so that a node that uses all of one is not the only one asked.
const PATIENCE: Duration = Duration::from_secs(8);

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
    /// How long to go on trying while nodes are unreachable or busy [default: 8s, and 5m for a backup's S3]
    #[arg(long, value_parser = hopwire_model::parse_span)]
    patience: Option<Duration>,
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
        self.patience.unwrap_or(PATIENCE)
    }

    pub fn given_patience(&self) -> Option<Duration> {
        self.patience
    }

    /// It shows its token to no machine that is known to be revoked or retired.
    pub fn client(&self) -> Result<Client> {
        Ok(self.lookout()?.guarded())
    }

    /// Nor does this one show it to `node`.
    pub fn client_to_revoke(&self, node: &str) -> Result<Client> {
        Ok(self.lookout()?.suspecting(self.urls_of(&[node])?).revoking(node).guarded())
    }

    /// Has the cluster's folder remember that these nodes are gone. The command has succeeded anyway.
    pub async fn note_removed(&self, nodes: &[&str]) {
        let note = async || anyhow::Ok(self.lookout()?.note_removed(self.urls_of(nodes)?).await?);
        if self.cluster.is_some()
            && let Err(error) = note().await
        {
            eprintln!(
                "warning: {error:#}; later commands will skip that machine only while another node answers"
            );
        }
    }

    fn urls_of(&self, names: &[&str]) -> Result<Vec<String>> {
        let Some(dir) = &self.cluster else { return Ok(Vec::new()) };
        let config = ClusterConfig::load(&ClusterFolder::new(dir)?.config_path())?;
        let nodes = config.listed().filter(|node| names.contains(&&*node.name));
        Ok(nodes.map(|node| node.address.url.trim_end_matches('/').into()).collect())
    }

    fn lookout(&self) -> Result<Lookout> {
        let Some(dir) = &self.cluster else {
            anyhow::ensure!(
                !self.url.is_empty(),
                "no cluster given: set HOPWIRE_URL and HOPWIRE_TOKEN, as `hopwire dev` prints them, or pass --cluster DIR"
            );
            let token = self.token.as_ref();
            let token = token.context("no token given: set HOPWIRE_TOKEN, or pass --token")?;
            let client =
                Client::pinned_to(&self.url, token)?.with_trust(&Trust::load(self.ca.as_deref())?);
            return Ok(Lookout::new(client.with_patience(self.patience())));
        };
        let folder = ClusterFolder::new(dir)?;
        let config = ClusterConfig::load(&folder.config_path())?;
        let trust = Trust::load(config.uses_tls().then(|| folder.keys().authority()).as_deref())?;
        let client =
            Client::pinned_to(config.listed().map(|node| &node.address.url), folder.token()?)?;
        let lookout = Lookout::new(client.with_trust(&trust).with_patience(self.patience()));
        Ok(lookout.noting_in(&folder, config.cluster_id)?)
    }
}
