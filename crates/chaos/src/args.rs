//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use hopwire_check::Programs;
use hopwire_local::{Placement, Shape};

/// Far below what a cluster does between faults, and far above what a stuck one does.
const COMMITS_NEEDED_PER_SECOND: u64 = 10;

#[derive(clap::Args)]
pub struct Args {
    /// How long the load and the faults go on
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..1_000_000))]
    pub(crate) seconds: u64,
    /// Chooses the requests and the faults, though not their exact timing [default: a fresh one]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// The most calls in flight
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) clients: u16,
    /// The most calls a second
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) rate: u32,
    /// Cold cells in use at a time. Fewer mean more conflicts
    #[arg(long, default_value_t = 100)]
    pub(crate) cells: usize,
    /// Hot cells in use at a time, and as many escrows. More spread the contention
    #[arg(long, default_value_t = 3)]
    pub(crate) hot: usize,
    /// The share of the calls that go to programs generated from the seed. The rest go to the probe
    #[arg(long, default_value_t = 0.5, value_parser = parse_share, value_name = "SHARE")]
    pub(crate) generated: f64,
    /// How long a healed cluster may take to become ready and drop its holds
    #[arg(long, default_value = "60s", value_parser = hopwire_local::parse_span)]
    pub(crate) settle: Duration,
    /// Fail with fewer commits than this [default: 10 for each second]
    #[arg(long)]
    min_commits: Option<usize>,
    /// An empty folder for the record, the diary of faults and the nodes' logs [default: a new one]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// Also write the record in Elle's list-append format
    #[arg(long, value_name = "FILE")]
    pub(crate) elle: Option<PathBuf>,
    /// Run nothing: check the record of an earlier run
    #[arg(long, value_name = "RECORD", conflicts_with_all = ["url", "seconds", "seed", "dir"])]
    pub(crate) check: Option<PathBuf>,
    /// Print the verdict as one JSON object
    #[arg(long)]
    pub(crate) json: bool,

    /// The kinds of fault, with commas between
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "kill,pause,partition,disk,rot,deploy,token"
    )]
    #[arg(help_heading = "A cluster of its own")]
    pub(crate) faults: Vec<FaultKind>,
    /// Each is three processes
    #[arg(long, default_value_t = 4, help_heading = "A cluster of its own")]
    controllers: u16,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// Added one way between regions, such as 30ms
    #[arg(long, default_value = "0s", value_parser = hopwire_local::parse_span)]
    #[arg(help_heading = "A cluster of its own")]
    link_delay: Duration,
    /// `spread` puts a controller's replicas in three regions, `homed` in one
    #[arg(long, default_value = "spread", value_parser = parse_placement)]
    #[arg(help_heading = "A cluster of its own")]
    placement: Placement,
    // Gains faults on connections that must shake hands again; whether that finds more was not
    // measured. Off because the cluster is on loopback. Turn it on after a change to connections.
    // See journal/what-tls-costs.md and journal/the-checker.md.
    /// Use TLS between its nodes, and to them
    #[arg(long, help_heading = "A cluster of its own")]
    tls: bool,

    // Not from HOPWIRE_URL: a forgotten variable must not aim this load at a real cluster.
    /// Load and check the cluster at these URLs, and leave the faults to you. This deploys the
    /// probe and the interpreter there, and their objects' histories stay
    #[arg(long, value_delimiter = ',', requires = "token", help_heading = "A running cluster")]
    #[arg(conflicts_with_all = ["faults", "controllers", "link_delay", "placement", "tls"])]
    pub(crate) url: Vec<String>,
    /// The operator's token
    #[arg(long, env = "HOPWIRE_TOKEN", hide_env_values = true, help_heading = "A running cluster")]
    pub(crate) token: Option<String>,
    /// The certificate to check https nodes against
    #[arg(long, env = "HOPWIRE_CA", value_name = "FILE", help_heading = "A running cluster")]
    pub(crate) ca: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL for a leader, a follower, a controller, a region or everything
    Kill,
    /// SIGSTOP for the same
    Pause,
    /// Cut links, both ways or one way
    Partition,
    /// Restart a replica with an empty, old, truncated or bit-flipped disk
    Disk,
    /// Flip bits in the files of a whole group while it runs; then perhaps restart it, or empty a disk
    Rot,
    /// Deploy versions with another default, another name or other senders. The load is a member's
    Deploy,
    /// Issue and revoke tokens, and try the revoked ones at every node
    Token,
    /// Load alone
    None,
}

impl Args {
    pub(crate) fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }

    pub(crate) fn commits_needed(&self) -> usize {
        self.min_commits.unwrap_or((self.seconds * COMMITS_NEEDED_PER_SECOND) as usize)
    }

    pub(crate) fn workload(&self, seed: u64, label: String) -> hopwire_check::Shape {
        let (hot, escrows, cold, share) = (self.hot, self.hot, self.cells, self.generated);
        let programs = (share > 0.0).then(|| Programs { share, ..Programs::draw(seed) });
        hopwire_check::Shape {
            label,
            hot,
            escrows,
            cold,
            letters: true,
            programs,
            ..Default::default()
        }
    }

    pub(crate) fn shape(&self) -> Shape {
        Shape {
            controllers: self.controllers,
            link_delay: self.link_delay,
            placement: self.placement,
            tls: self.tls,
        }
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

fn parse_placement(text: &str) -> Result<Placement, &'static str> {
    match text {
        "spread" => Ok(Placement::Spread),
        "homed" => Ok(Placement::Homed),
        _ => Err("choose `spread` or `homed`"),
    }
}
