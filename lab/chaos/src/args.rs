//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use hopwire_check::Programs;
use hopwire_local::{Layout, Shape};

/// Far below what a cluster does between faults, and far above what a stuck one does.
const COMMITS_NEEDED_PER_SECOND: u64 = 10;
const REFERENCES: usize = 3;
/// Of a cluster of its own. It is the shortest, so that ids are forgotten during a run.
const DATED_ID_WINDOW: Duration = Duration::from_secs(10);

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
    #[arg(long, default_value = "60s", value_parser = hopwire_model::parse_span)]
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
        default_value = "kill,pause,partition,disk,rot,deploy,token,archive,lease,absence,move,split"
    )]
    #[arg(help_heading = "A cluster of its own")]
    pub(crate) faults: Vec<FaultKind>,
    /// Processes, dealt out to the three regions in turn [default: 6, or 9 if homed]
    #[arg(long, help_heading = "A cluster of its own")]
    nodes: Option<u16>,
    /// Each has replicas on three of the nodes
    #[arg(long, default_value_t = 4, help_heading = "A cluster of its own")]
    controllers: u16,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// Added one way between regions, such as 30ms
    #[arg(long, default_value = "0s", value_parser = hopwire_model::parse_span)]
    #[arg(help_heading = "A cluster of its own")]
    link_delay: Duration,
    /// `spread` puts a controller's replicas in three regions, `homed` in one
    #[arg(long, default_value = "spread", value_parser = parse_placement)]
    #[arg(help_heading = "A cluster of its own")]
    placement: Layout,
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
    #[arg(conflicts_with_all = ["faults", "nodes", "controllers", "link_delay", "placement", "tls"])]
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
    /// SIGKILL for the node of a leader or a follower, for a whole group, a region or everything
    Kill,
    /// SIGSTOP for the same
    Pause,
    /// Cut links, both ways or one way
    Partition,
    /// Restart a node with an empty, old, truncated or bit-flipped disk
    Disk,
    /// Flip bits in the files of all three nodes of a group while they run; then perhaps restart it, or empty a disk
    Rot,
    /// Deploy versions with another default, another name or other senders. The load is a member's
    Deploy,
    /// Issue and revoke tokens, and try the revoked ones at every node
    Token,
    /// Move history to an archive within seconds, and take that away or garble it for a while
    Archive,
    /// Add cells that many read and few write, lease them eagerly, and switch leases off and on
    Lease,
    /// Keep a node down until its replicas have been demoted, then restart a peer, perhaps with an empty disk
    Absence,
    /// Order controllers' replicas to other nodes
    Move,
    /// Split a controller, whatever else is going on
    Split,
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
        let window_ms = DATED_ID_WINDOW.as_millis() as i64;
        hopwire_check::Shape {
            label,
            hot,
            escrows,
            cold,
            references: if self.faults.contains(&FaultKind::Lease) { REFERENCES } else { 0 },
            letters: true,
            programs,
            dated_ids: (share > 0.0)
                .then_some(hopwire_check::DatedIds { window_ms, share: share / 5.0 }),
            ..Default::default()
        }
    }

    pub(crate) fn shape(&self) -> Shape {
        Shape {
            controllers: self.controllers,
            link_delay: self.link_delay,
            layout: self.placement,
            tls: self.tls,
            nodes: self.nodes,
            lease_reads_per_second: self.faults.contains(&FaultKind::Lease).then_some(1),
            dated_id_window: DATED_ID_WINDOW,
            ..Shape::default()
        }
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

fn parse_placement(text: &str) -> Result<Layout, &'static str> {
    match text {
        "spread" => Ok(Layout::Spread),
        "homed" => Ok(Layout::Homed),
        _ => Err("choose `spread` or `homed`"),
    }
}
