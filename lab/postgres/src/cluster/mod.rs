//! Shards of three PostgreSQL servers, one in each region, in a temporary folder.

mod cpu;
mod link;
mod load;
mod server;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use hopwire_bench::job::Population;

use crate::REGIONS;
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_postgres::{Client, NoTls};

pub use cpu::Processes;
use link::Link;
use server::{Installation, Server};

const START_POLL: Duration = Duration::from_millis(100);
const START_POLLS_MAX: u32 = 600;

pub struct Cluster {
    pub shards: Vec<Shard>,
    /// Last, so that it is removed after the servers have stopped.
    _folder: TempDir,
}

pub struct Shard {
    /// The primary's region. Primaries are spread as Hopwire's leaders are.
    pub home: u8,
    /// By region.
    servers: Vec<Server>,
    link: Option<Link>,
}

pub struct Shape<'a> {
    pub population: &'a Population,
    pub link_delay: Duration,
    /// Lines to add to postgresql.conf.
    pub settings: &'a [String],
}

impl Cluster {
    pub async fn start(bin: &Path, shape: &Shape<'_>) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("hopwire-postgres-").tempdir()?;
        let installation = Installation::find(bin, folder.path())?;
        let numbers = 0..shape.population.controllers;
        let shards = try_join_all(numbers.map(|n| Shard::start(&installation, shape, n))).await?;
        Ok(Self { shards, _folder: folder })
    }

    pub fn processes(&self) -> Processes {
        Processes(self.shards.iter().flat_map(|shard| &shard.servers).map(Server::pid).collect())
    }
}

impl Shard {
    async fn start(installation: &Installation, shape: &Shape<'_>, number: u16) -> Result<Self> {
        let home = (number % u16::from(REGIONS)) as u8;
        let name = |region| format!("shard{number}-{region}");
        let primary = installation.found(&name(home), shape.settings).await?;
        let client = connect(primary.port, "").await?;
        load::load(&client, shape.population, number).await.context("loading a shard")?;

        let link = match shape.link_delay {
            Duration::ZERO => None,
            delay => Some(Link::open(primary.port, delay).await?),
        };
        let upstream = link.as_ref().map_or(primary.port, |link| link.port);
        let mut servers = Vec::new();
        for region in (0..REGIONS).filter(|&region| region != home) {
            servers.push(installation.follow(&name(region), &primary, upstream).await?);
        }
        servers.insert(home.into(), primary);
        require_quorum(&client).await?;
        Ok(Self { home, servers, link })
    }

    /// The port of this region's own server.
    pub fn nearest(&self, region: u8) -> u16 {
        self.servers[usize::from(region)].port
    }

    /// The port by which the other regions reach the primary, if they are any further from it.
    pub fn primary_from_afar(&self) -> Option<u16> {
        self.link.as_ref().map(|link| link.port)
    }
}

async fn require_quorum(primary: &Client) -> Result<()> {
    primary.batch_execute("alter system set synchronous_standby_names = 'ANY 1 (*)'").await?;
    primary.batch_execute("select pg_reload_conf()").await?;
    let voters = "select from pg_stat_replication where sync_state = 'quorum'";
    for _ in 0..START_POLLS_MAX {
        if primary.query(voters, &[]).await?.len() == usize::from(REGIONS) - 1 {
            return Ok(());
        }
        sleep(START_POLL).await;
    }
    bail!("a shard's standbys did not join its quorum")
}

/// `options` are the server's, such as `-c name=value`.
pub async fn connect(port: u16, options: &str) -> Result<Client> {
    let mut config = tokio_postgres::Config::new();
    config.host("127.0.0.1").port(port).user("postgres").options(options);
    let (client, connection) = config.connect(NoTls).await.context("connecting to PostgreSQL")?;
    tokio::spawn(connection);
    Ok(client)
}
