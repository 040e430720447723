//! How the transactions that came through this node ended, and how long they took.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::Verdict;
use hopwire_protocol::{Answer, Failure};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Metrics;

const BUCKETS: usize = 48;
const FIRST_BOUND_SECONDS: f64 = 500e-6;
const GROWTH: f64 = 1.22;

#[derive(Clone, Copy, Debug)]
pub enum Ending {
    Committed,
    Refused,
    Contended,
    Overloaded,
    Unreachable,
    Unknown,
    Rejected,
}

/// The library's histogram cannot be read back for the console, and every request would lock it.
pub struct Sends {
    endings: [Counter; Ending::ALL.len()],
    /// The last has no limit.
    waits: [Counter; BUCKETS + 1],
    waited_micros: Counter,
}

/// A reading of the waits, as a histogram for Prometheus.
#[derive(Debug)]
pub struct Waits {
    seconds: f64,
    buckets: Vec<(f64, u64)>,
}

/// Since the node started.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SendCounts {
    pub outcomes: BTreeMap<String, u64>,
    /// How many took up to each bound, and more than the one before. The last has no limit.
    pub waits: Vec<u64>,
}

/// The upper bound of each bucket, in seconds.
pub fn send_buckets() -> impl Iterator<Item = f64> {
    (0..BUCKETS as i32).map(|bucket| FIRST_BOUND_SECONDS * GROWTH.powi(bucket))
}

impl Ending {
    const ALL: [Self; 7] = {
        use Ending::*;
        [Committed, Refused, Contended, Overloaded, Unreachable, Unknown, Rejected]
    };

    pub fn of(answer: &Answer) -> Self {
        match answer {
            Answer::Settled { receipt, .. } => match receipt.record.verdict {
                Verdict::Returned(_) => Self::Committed,
                Verdict::Refused { .. } => Self::Refused,
            },
            Answer::Failed(Failure::Contended(_)) => Self::Contended,
            Answer::Failed(
                Failure::Overloaded(_)
                | Failure::Splitting(_)
                | Failure::OverFuelQuota { .. }
                | Failure::OverStorageQuota { .. }
                | Failure::OverMemoryShare(_)
                | Failure::OverDiskShare(_)
                | Failure::DiskFull(_),
            ) => Self::Overloaded,
            Answer::Failed(
                Failure::Unreachable(_)
                | Failure::ArchiveUnavailable(_)
                | Failure::Damaged(_)
                | Failure::NoClock
                | Failure::OutOfDate,
            ) => Self::Unreachable,
            Answer::Failed(Failure::Unknown) => Self::Unknown,
            _ => Self::Rejected,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Refused => "refused",
            Self::Contended => "contended",
            Self::Overloaded => "overloaded",
            Self::Unreachable => "unreachable",
            Self::Unknown => "unknown",
            Self::Rejected => "rejected",
        }
    }
}

impl Default for Sends {
    fn default() -> Self {
        let waits = std::array::from_fn(|_| Counter::default());
        Self { endings: Default::default(), waits, waited_micros: Counter::default() }
    }
}

impl Sends {
    pub fn waits(&self) -> Waits {
        let buckets =
            send_buckets().chain([f64::INFINITY]).zip(self.waits.iter().map(Counter::get));
        Waits { seconds: self.waited_micros.get() as f64 / 1e6, buckets: buckets.collect() }
    }
}

impl EncodeMetric for Waits {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let count = self.buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.seconds, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

impl Metrics {
    pub fn count_send(&self, answer: &Answer, took: Duration) {
        let seconds = took.as_secs_f64();
        self.sends.waited_micros.inc_by(took.as_micros() as u64);
        self.sends.endings[Ending::of(answer) as usize].inc();
        let bucket = (seconds / FIRST_BOUND_SECONDS).log(GROWTH).ceil() as usize;
        self.sends.waits[bucket.min(BUCKETS)].inc();
    }

    /// Those refused in the admission queue would only hide how long the rest took.
    pub fn count_refusal(&self) {
        self.sends.endings[Ending::Overloaded as usize].inc();
    }

    pub fn send_counts(&self) -> SendCounts {
        let count =
            |ending: Ending| (ending.name().into(), self.sends.endings[ending as usize].get());
        let mut waits: Vec<_> = self.sends.waits[..BUCKETS].iter().map(Counter::get).collect();
        waits[BUCKETS - 1] += self.sends.waits[BUCKETS].get();
        SendCounts { outcomes: Ending::ALL.map(count).into(), waits }
    }
}
