//! The command line.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use hopwire_local::{ArchiveUrl, Layout, Shape};
use hopwire_model::REPLICAS;

use crate::drive::Manners;
use crate::fault::{Fault, FaultKind};
use crate::figures::SPAN_SECONDS;
use crate::job::bourse::Stream;
use crate::job::{ACCOUNTS_PER_FIRM, Mix, Share, Workload, scaled};

/// Room for the heads of a controller's third of a million objects, and for a run's orders.
const REPLICA_MEMORY: u64 = 512 << 20;

/// Time for all that happens in the close or the stampede to begin.
const DAY_SECONDS_MIN: u64 = 16;

const OWN: &str = "The cluster that it starts";
const RUNNING: &str = "Driving a running cluster";
const FAULTS: &str = "Faults";
const TUNING: &str = "Tuning";
const OUTPUT: &str = "Output";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The traffic
    #[arg(long, value_enum, default_value = "skewed")]
    pub workload: Workload,
    /// 1 is 60 controllers, 20 million objects, 4,000 firms, 200 hot objects and 40,000 a second
    #[arg(long, default_value = "0.05", value_parser = between(1e-4, 10.0))]
    pub scale: f64,
    /// Each firm's accounts. It has 1,500 other objects, so 48500 makes 200 million at scale 1
    #[arg(long, value_name = "N", default_value_t = ACCOUNTS_PER_FIRM as u16)]
    #[arg(value_parser = value_parser!(u16).range(i64::from(ACCOUNTS_PER_FIRM)..))]
    pub accounts: u16,
    /// How long to measure
    #[arg(long, default_value = "30", value_parser = value_parser!(u64).range(1..=86_400))]
    pub seconds: u64,
    /// Arrivals a second, over all generators [default: the scale's]. With 0, only --beside is sent
    #[arg(long, value_parser = between(0.0, 1e7))]
    pub rate: Option<f64>,
    // Gains the sustained rate, which one run cannot give; there is no figure to measure. Off
    // because it takes many runs. Turn it on for the headline figure. See journal/the-main-job.md.
    /// Search for the sustained rate from --rate, and confirm it over --seconds, or 30 if that is more
    #[arg(long, conflicts_with_all = ["generator", "start_at"])]
    pub find_rate: bool,
    // Gains load that meets members' checks and fair shares; that was not measured, and tokens took
    // no CPU that could be seen. Off because most recorded figures were taken without it. Turn it
    // on to measure admission. See journal/what-tls-costs.md.
    /// Issue each firm a token, and send its trades with that and not the operator's
    #[arg(long)]
    pub members: bool,
    // Gains CPU in the nodes and the generator. Off because the recorded figures are of a request
    // for each trade. Turn it on to measure members that send files. See journal/many-sends.md.
    /// Send the trades that arrive together in one POST /v1/sends, each with its own firm's token
    #[arg(long)]
    pub bulk: bool,
    /// Seeds the arrivals and the traffic [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,

    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// One way, between regions
    #[arg(long, default_value = "0ms", value_parser = hopwire_model::parse_span)]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub link_delay: Duration,
    /// spread or homed
    #[arg(long, default_value = "spread", value_parser = placement)]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub placement: Layout,
    /// How many controllers [default: the scale's, and at least 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=600))]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub controllers: Option<u16>,
    /// Processes, dealt out to the regions in turn [default: 6, or 9 if homed]
    #[arg(long, conflicts_with = "url", help_heading = OWN)]
    pub nodes: Option<u16>,
    /// How many regions
    #[arg(long, default_value = "3", value_parser = value_parser!(u8).range(1..))]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub regions: u8,
    /// Cores for each node [default: most of an even share of this machine's]
    #[arg(long, value_name = "N", conflicts_with = "url", help_heading = OWN)]
    pub node_threads: Option<NonZeroUsize>,
    /// Each node's memory budget [default: 512 MiB for each of its replicas, and 1 GiB at least]
    #[arg(long, value_name = "SIZE", conflicts_with = "url", help_heading = OWN)]
    pub node_memory: Option<ByteSize>,
    // Gains the cost of a real cluster's TLS: 3% of CPU, and with --members 12.8% of the sustained
    // rate. Off because most recorded figures were taken without it. Turn it on to size a cluster.
    // See journal/what-tls-costs.md.
    /// Use TLS between its nodes, and to them
    #[arg(long, conflicts_with = "url", help_heading = OWN)]
    pub tls: bool,
    /// Move old history to s3://BUCKET/PREFIX, or a folder [default: it all stays on the nodes]
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::from_argument)]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub archive: Option<ArchiveUrl>,
    /// How far from its date an order's id can be created [default: 1h]
    #[arg(long, value_name = "DURATION", value_parser = hopwire_model::parse_span)]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub dated_id_window: Option<Duration>,
    /// Keep the cluster here, or resume the one that is here [default: a temporary folder]
    #[arg(long, conflicts_with = "url", help_heading = OWN)]
    pub dir: Option<PathBuf>,

    /// Any node of a cluster that has Tallyhall. Never taken from the environment, because the
    /// benchmark adds objects and history that cannot be removed
    #[arg(long, requires = "token", value_delimiter = ',', help_heading = RUNNING)]
    pub url: Vec<String>,
    /// The operator's token
    #[arg(long, env = "HOPWIRE_TOKEN", hide_env_values = true, help_heading = RUNNING)]
    pub token: Option<String>,
    /// The certificate to check https nodes against
    #[arg(long, env = "HOPWIRE_CA", value_name = "FILE", help_heading = RUNNING)]
    pub ca: Option<PathBuf>,
    /// Be generator I of N, from 0: load that share of the firms, and offer 1/N of the rate
    #[arg(long, value_name = "I/N", requires = "url", help_heading = RUNNING)]
    pub generator: Option<Share>,
    /// Begin the warm-up at this Unix time, so that generators run together
    #[arg(long, value_name = "SECONDS", value_parser = between(0.0, 1e11), help_heading = RUNNING)]
    pub start_at: Option<f64>,
    /// Put all of this generator's clients in one region [default: an even share in each]
    #[arg(long, value_name = "NAME", help_heading = RUNNING)]
    pub region: Option<String>,
    // This and --skip-load gain one loading for many runs; the time saved was not measured. Off
    // because a lone run must both load and send. Turn them on for several runs or generators on
    // one cluster. See journal/history/sixty-controllers.md.
    /// Load the objects, and stop
    #[arg(long, conflicts_with = "skip_load", help_heading = RUNNING)]
    pub load_only: bool,
    /// The objects were loaded before, at this scale or a larger one
    #[arg(long, help_heading = RUNNING)]
    pub skip_load: bool,
    /// The start of every firm's name
    #[arg(long, default_value = "bench", value_parser = population, help_heading = RUNNING)]
    pub population: String,

    /// Do this to its own cluster halfway through, and report what it cost
    #[arg(long, value_enum, conflicts_with_all = ["url", "find_rate", "merge"])]
    #[arg(help_heading = FAULTS)]
    pub fault: Option<FaultKind>,
    // Gains how long a fault of yours left transactions in doubt. Off because it polls every node;
    // neither gain nor cost was measured. Turn it on before --fault-at. See
    // journal/history/faults-on-real-machines.md.
    /// Ask every node ten times a second what is in doubt, for --fault-at to report later
    #[arg(long, help_heading = FAULTS)]
    pub watch_doubt: bool,
    /// Report what a fault of yours cost: its Unix time, and the node if it struck just one
    #[arg(long, value_name = "SECONDS[/NODE]", value_delimiter = ',', requires = "merge")]
    #[arg(value_parser = |fault: &str| fault.trim().parse::<Fault>(), help_heading = FAULTS)]
    pub fault_at: Vec<Fault>,

    /// How many hot objects, up to one a firm [default: the workload's]
    #[arg(long, value_parser = value_parser!(u16).range(1..), help_heading = TUNING)]
    pub hot_objects: Option<u16>,
    /// The fraction of transactions that touch one [default: the workload's]
    #[arg(long, value_parser = between(0.0, 1.0), help_heading = TUNING)]
    pub hot_share: Option<f64>,
    /// The Zipf exponent by which they are drawn; 0 is uniform [default: the workload's]
    #[arg(long, value_name = "S", value_parser = between(0.0, 3.0), help_heading = TUNING)]
    pub hot_skew: Option<f64>,
    /// The fraction of rewrite's hot transactions that rewrite two objects, as tangle's do
    #[arg(long, value_name = "F", value_parser = between(0.0, 1.0), help_heading = TUNING)]
    pub crossing: Option<f64>,
    /// How many trades the files of close hold [default: a million at scale 1]
    #[arg(long, value_name = "N", value_parser = between(1.0, 1e7), help_heading = TUNING)]
    pub file_trades: Option<f64>,
    /// Also offer this many a second of one shape, such as counter:1000, and report them apart. May
    /// be repeated. docs/benchmark.md lists the shapes
    #[arg(long, value_name = "SHAPE:RATE", value_delimiter = ',', help_heading = TUNING)]
    #[arg(value_parser = |stream: &str| stream.trim().parse::<Stream>())]
    pub beside: Vec<Stream>,
    // Gains the hardest case for a writer: a write to the rulebook waited 430 ms at worst, at
    // 4d4ea7f. Off because the standard workloads do not share one. Turn it on with --awkward, to
    // look for starvation. See journal/adds-share-an-object.md.
    /// Load all firms with one rulebook, which every transaction then reads
    #[arg(long, help_heading = TUNING)]
    pub shared_rulebook: bool,
    /// End each key and each order's id in 128 random bits, as the clients' own keys do
    #[arg(long, help_heading = TUNING)]
    pub random_keys: bool,
    /// Unmeasured seconds before the measured ones
    #[arg(long, default_value = "2", value_parser = value_parser!(u64).range(..=3_600))]
    #[arg(value_name = "SECONDS", help_heading = TUNING)]
    pub warm_up: u64,
    /// Seconds after its arrival at which a request is given up
    #[arg(long, default_value = "10", value_parser = value_parser!(u64).range(2..=600))]
    #[arg(value_name = "SECONDS", help_heading = TUNING)]
    pub patience: u64,
    // Gains an offered load that stays fixed above the limit; the gain was not measured by itself.
    // Off because real clients resend. Turn it on to compare what a full cluster settles. See
    // journal/overload.md.
    /// Do not resend a request that is told `overloaded`, so that the load stays what --rate says
    #[arg(long, help_heading = TUNING)]
    pub accept_overloaded: bool,
    // Gains the worst clients: after 120,000 a second the cluster had not recovered within 8 s,
    // against 1 to 5 s without it (journal/history/results-overload.md). Off because the project's clients
    // obey Retry-After. Turn it on to test overload. See journal/overload.md.
    /// Resend such a request after 0.2 to 0.6 s, with no regard for Retry-After or for a budget
    #[arg(long, conflicts_with = "accept_overloaded", help_heading = TUNING)]
    pub impolite: bool,
    /// Offer so many times the rate during the middle third of the measured seconds
    #[arg(long, value_name = "TIMES", default_value = "1", value_parser = between(1.0, 100.0))]
    #[arg(conflicts_with = "find_rate", help_heading = TUNING)]
    pub surge: f64,
    /// Beside the traffic, one more firm sends this many resends and status queries a second
    #[arg(long, value_name = "RATE", value_parser = between(1.0, 1e7), help_heading = TUNING)]
    pub flood: Option<f64>,
    // Gains a check that nobody starves: the worst of the five waited 1,196 ms
    // (journal/history/results-one-machine.md). Off because they disturb the traffic that is measured. Turn it
    // on after a change to locks or tallies. See journal/adds-share-an-object.md.
    /// Beside the traffic, keep sending five transactions that it could starve, and time them
    #[arg(long, help_heading = TUNING)]
    pub awkward: bool,
    /// Generator threads [default: one for each 10,000 a second, or 5,000 with --url; half as many
    /// with --bulk]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256), help_heading = TUNING)]
    pub threads: Option<u16>,

    /// End with the figures as one JSON object; the summary goes to standard error
    #[arg(long, help_heading = OUTPUT)]
    pub json: bool,
    /// Write a line of JSON for each second: rate and waits, in all and by node
    #[arg(long, value_name = "FILE", help_heading = OUTPUT)]
    pub timeline: Option<PathBuf>,
    /// Save this generator's full distributions, for --merge
    #[arg(long, value_name = "FILE", help_heading = OUTPUT)]
    pub report: Option<PathBuf>,
    /// Run nothing: combine the reports of generators that ran together
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "url", help_heading = OUTPUT)]
    pub merge: Vec<PathBuf>,
}

impl Args {
    /// What the parser cannot see, since it depends on the values.
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            self.share().of == 1 || self.load_only || self.start_at.is_some(),
            "several generators need the same --start-at, or they will not run together"
        );
        let seconds_min = 2 * (SPAN_SECONDS as u64 + 2);
        ensure!(
            self.fault.is_none() || self.seconds >= seconds_min,
            "--fault needs --seconds {seconds_min} or more"
        );
        ensure!(
            self.rate() > 0.0 || !(self.find_rate || self.beside.is_empty()),
            "--rate 0 needs --beside, and leaves --find-rate nothing to raise"
        );
        ensure!(
            self.file_trades.is_none() || self.workload == Workload::Close,
            "--file-trades is for --workload close"
        );
        ensure!(
            !matches!(self.workload, Workload::Close | Workload::Stampede)
                || (self.seconds >= DAY_SECONDS_MIN && self.rate() > 0.0 && !self.find_rate),
            "close and stampede need --seconds {DAY_SECONDS_MIN} or more, a --rate above 0, and no \
             --find-rate"
        );
        ensure!(
            self.crossing.is_none() || self.workload == Workload::Rewrite,
            "--crossing is for --workload rewrite"
        );
        ensure!(
            self.hot_objects.is_none() || self.workload != Workload::Zipf,
            "the objects of zipf follow --scale: use that, or --hot-skew, and not --hot-objects"
        );
        Ok(())
    }

    pub(crate) fn share(&self) -> Share {
        self.generator.unwrap_or(Share { index: 0, of: 1 })
    }

    pub(crate) fn rate(&self) -> f64 {
        self.rate.unwrap_or((40_000.0 * self.scale).round())
    }

    /// On a running cluster, the stampede's region is for someone else to cut off.
    pub(crate) fn fault(&self) -> Option<FaultKind> {
        let stampedes = self.workload == Workload::Stampede && self.url.is_empty();
        self.fault.or(stampedes.then_some(FaultKind::LoseRegion))
    }

    pub(crate) fn file_trades(&self) -> f64 {
        self.file_trades.unwrap_or(1e6 * self.scale)
    }

    pub(crate) fn manners(&self) -> Manners {
        match (self.accept_overloaded, self.impolite) {
            (true, _) => Manners::Accepting,
            (_, true) => Manners::Impolite,
            _ => Manners::Polite,
        }
    }

    pub(crate) fn shape(&self) -> Shape {
        let shape = Shape {
            nodes: self.nodes,
            regions: self.regions,
            controllers: self.controllers.unwrap_or(scaled(60, self.scale).max(3)),
            layout: self.placement,
            link_delay: self.link_delay,
            tls: self.tls,
            dated_id_window: self.dated_id_window.unwrap_or(hopwire_model::DATED_ID_WINDOW_DEFAULT),
            threads: self.node_threads,
            ..Shape::default()
        };
        let replicas = u64::from(REPLICAS) * u64::from(shape.controllers);
        let each = replicas.div_ceil(shape.node_count().max(1).into()).max(2) * REPLICA_MEMORY;
        Shape { memory: Some(self.node_memory.map_or(each, |size| size.0)), ..shape }
    }

    pub(crate) fn mix(&self) -> Mix {
        let mix = self.workload.mix_at_scale(self.scale);
        Mix {
            hot_objects: self.hot_objects.unwrap_or(mix.hot_objects),
            hot_share: self.hot_share.unwrap_or(mix.hot_share),
            hot_skew: self.hot_skew.unwrap_or(mix.hot_skew),
            pair_share: self.crossing.unwrap_or(mix.pair_share),
            ..mix
        }
    }

    pub(crate) fn threads(&self, rate: f64) -> u16 {
        if rate == 0.0 {
            return 0;
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // On a machine of its own, the generator has no servers to leave room for.
        let most = if self.generator.is_some() { cores } else { cores.div_ceil(2) };
        // A busier thread puts more requests in each packet. Over a real network packets cost more.
        let each = if self.url.is_empty() { 10_000.0 } else { 5_000.0 };
        // Each thread gathers its own trades, so fewer of them make fuller requests.
        let each = if self.bulk { 2.0 * each } else { each };
        // Each trade brings five requests for receipts, which share nothing.
        let each = if self.workload == Workload::Stampede { 2_000.0 } else { each };
        self.threads.unwrap_or(((rate / each).ceil() as usize).clamp(1, most) as u16)
    }
}

fn between(low: f64, high: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (low..=high).contains(number));
        number.ok_or_else(|| format!("give a number from {low} to {high}"))
    }
}

fn placement(text: &str) -> Result<Layout, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give spread or homed")
}

fn population(text: &str) -> Result<String, &'static str> {
    let valid = (1..=16).contains(&text.len()) && text.bytes().all(|b| b.is_ascii_lowercase());
    valid.then(|| text.to_owned()).ok_or("give up to 16 lower-case letters")
}
