//! The command line.

use std::fmt::{self, Display};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::value_parser;
use hopwire_bench::job::{Workload, scaled};

use crate::coordinator::Readers;

/// Measures sharded PostgreSQL and Hopwire, one after the other, on Tallyhall's traffic
#[derive(Debug, clap::Parser)]
pub struct Args {
    /// What to compare: skewed or even, each with a one-way delay between regions
    #[arg(long, value_delimiter = ',', default_value = "skewed:0ms,skewed:30ms,even:30ms")]
    pub parts: Vec<Part>,
    /// 0.2 is 12 shards and 4 million objects
    #[arg(long, default_value = "0.2", value_parser = between(1e-4, 1.0))]
    pub scale: f64,
    /// Search for nothing: run both at this rate
    #[arg(long, value_parser = between(1.0, 1e6))]
    pub rate: Option<f64>,
    /// How long to measure at the rate that both are given
    #[arg(long, default_value = "15", value_parser = value_parser!(u64).range(1..=600))]
    pub seconds: u64,
    /// Leave Hopwire out
    #[arg(long)]
    pub postgres_only: bool,
    /// The hopwire program
    #[arg(long, required_unless_present = "postgres_only")]
    pub hopwire: Option<PathBuf>,
    /// Where Hopwire's search starts [default: the scale's rate]
    #[arg(long, value_parser = between(1.0, 1e6))]
    pub hopwire_first_rate: Option<f64>,
    /// Where PostgreSQL's programs are
    #[arg(long, default_value = "/usr/lib/postgresql/15/bin")]
    pub postgres_bin: PathBuf,
    /// Connections for writing to each primary from its own region. Far regions get thrice as many
    #[arg(long, default_value = "64", value_parser = value_parser!(u16).range(4..=400))]
    pub connections: u16,
    /// A setting for every server, over those of postgresql.conf
    #[arg(long, value_name = "NAME=VALUE")]
    pub set: Vec<String>,
    /// How shards that are only read take part [default: prepare with delay, and hold without]
    #[arg(long, value_enum)]
    pub readers: Option<Readers>,
}

impl Args {
    pub fn shards(&self) -> u16 {
        scaled(60, self.scale).max(3)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Part {
    pub workload: Workload,
    pub link_delay: Duration,
}

impl Part {
    pub fn workload_name(self) -> String {
        format!("{:?}", self.workload).to_lowercase()
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const ADVICE: &str = "give skewed or even and a delay, such as skewed:30ms";
        let (workload, delay) = match text.split_once(':') {
            Some(("skewed", delay)) => (Workload::Skewed, delay),
            Some(("even", delay)) => (Workload::Even, delay),
            _ => return Err(ADVICE),
        };
        Ok(Self { workload, link_delay: humantime::parse_duration(delay).map_err(|_| ADVICE)? })
    }
}

impl Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}:{}ms", self.workload_name(), self.link_delay.as_millis()))
    }
}

fn between(low: f64, high: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (low..=high).contains(number));
        number.ok_or_else(|| format!("give a number from {low} to {high}"))
    }
}
