//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use hopwire_model::{Placement, REGIONS};

use crate::job::{Mix, Share, Workload, scaled};

const OWN: &str = "The cluster that it starts";
const RUNNING: &str = "Driving a running cluster";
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
    /// How long to measure
    #[arg(long, default_value = "30", value_parser = value_parser!(u64).range(1..=86_400))]
    pub seconds: u64,
    /// Arrivals a second, over all generators [default: the scale's]
    #[arg(long, value_parser = between(0.1, 1e7))]
    pub rate: Option<f64>,
    /// Search for the sustained rate, and confirm it over --seconds, or 30 if that is more
    #[arg(long, conflicts_with_all = ["rate", "generator", "start_at"])]
    pub find_rate: bool,
    /// Seeds the arrivals and the traffic [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,

    /// One way, between regions
    #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub link_delay: Duration,
    /// spread or homed
    #[arg(long, default_value = "spread", value_parser = placement)]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub placement: Placement,
    /// How many controllers [default: the scale's, and at least 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=600))]
    #[arg(conflicts_with = "url", help_heading = OWN)]
    pub controllers: Option<u16>,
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
    /// Be generator I of N, from 0: load that share of the firms, and offer 1/N of the rate
    #[arg(long, value_name = "I/N", requires = "url", help_heading = RUNNING)]
    pub generator: Option<Share>,
    /// Begin the warm-up at this Unix time, so that generators run together
    #[arg(long, value_name = "SECONDS", value_parser = between(0.0, 1e11), help_heading = RUNNING)]
    pub start_at: Option<f64>,
    /// Put all of this generator's clients in one region, from 0 [default: a third in each]
    #[arg(long, value_parser = value_parser!(u8).range(..i64::from(REGIONS)))]
    #[arg(help_heading = RUNNING)]
    pub region: Option<u8>,
    /// Load the objects, and stop
    #[arg(long, conflicts_with = "skip_load", help_heading = RUNNING)]
    pub load_only: bool,
    /// The objects were loaded before, at this scale or a larger one
    #[arg(long, help_heading = RUNNING)]
    pub skip_load: bool,
    /// The start of every firm's name
    #[arg(long, default_value = "bench", value_parser = population, help_heading = RUNNING)]
    pub population: String,

    /// How many hot objects, up to one a firm [default: the workload's]
    #[arg(long, value_parser = value_parser!(u16).range(1..), help_heading = TUNING)]
    pub hot_objects: Option<u16>,
    /// The fraction of transactions that touch one [default: the workload's]
    #[arg(long, value_parser = between(0.0, 1.0), help_heading = TUNING)]
    pub hot_share: Option<f64>,
    /// Load all firms with one rulebook, which every transaction then reads
    #[arg(long, help_heading = TUNING)]
    pub shared_rulebook: bool,
    /// Unmeasured seconds before the measured ones
    #[arg(long, default_value = "2", value_parser = value_parser!(u64).range(..=3_600))]
    #[arg(value_name = "SECONDS", help_heading = TUNING)]
    pub warm_up: u64,
    /// Seconds after its arrival at which a request is given up
    #[arg(long, default_value = "10", value_parser = value_parser!(u64).range(2..=600))]
    #[arg(value_name = "SECONDS", help_heading = TUNING)]
    pub patience: u64,
    /// Beside the traffic, keep sending five transactions that it could starve, and time them
    #[arg(long, help_heading = TUNING)]
    pub awkward: bool,
    /// Generator threads [default: one for each 2,000 a second, up to half the cores]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256), help_heading = TUNING)]
    pub threads: Option<u16>,

    /// End with the figures as one JSON object; the summary goes to standard error
    #[arg(long, help_heading = OUTPUT)]
    pub json: bool,
    /// Write a line of JSON for each second: rate and waits, in all and by controller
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
    pub(crate) fn share(&self) -> Share {
        self.generator.unwrap_or(Share { index: 0, of: 1 })
    }

    pub(crate) fn rate(&self) -> f64 {
        self.rate.unwrap_or((40_000.0 * self.scale).round())
    }

    pub(crate) fn controllers(&self) -> u16 {
        self.controllers.unwrap_or(scaled(60, self.scale).max(3))
    }

    pub(crate) fn mix(&self) -> Mix {
        // Two at the least, or no transaction could touch a pair.
        let mix = self.workload.mix(scaled(200, self.scale).max(2));
        Mix {
            hot_objects: self.hot_objects.unwrap_or(mix.hot_objects),
            hot_share: self.hot_share.unwrap_or(mix.hot_share),
            ..mix
        }
    }

    pub(crate) fn threads(&self, rate: f64) -> u16 {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // On a machine of its own, the generator has no servers to leave room for.
        let most = if self.generator.is_some() { cores } else { cores.div_ceil(2) };
        self.threads.unwrap_or(((rate / 2_000.0).ceil() as usize).clamp(1, most) as u16)
    }
}

fn between(low: f64, high: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (low..=high).contains(number));
        number.ok_or_else(|| format!("give a number from {low} to {high}"))
    }
}

fn placement(text: &str) -> Result<Placement, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give spread or homed")
}

fn population(text: &str) -> Result<String, &'static str> {
    let valid = (1..=16).contains(&text.len()) && text.bytes().all(|b| b.is_ascii_lowercase());
    valid.then(|| text.to_owned()).ok_or("give up to 16 lower-case letters")
}
