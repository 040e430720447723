//! What the servers spent, by their own account.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// Of the busiest node.
    pub cpu_seconds_max: f64,
    pub messages: f64,
    /// Writes to peers' sockets, each of which may carry many messages.
    pub writes: f64,
    /// Between nodes. What they exchange with clients is not counted.
    pub network_bytes: f64,
    /// Written to block devices.
    pub disk_bytes: f64,
    /// Of any one process.
    pub resident_bytes_max: f64,
    /// For each bound in microseconds, how many probes of the link took no longer.
    pub round_trips: BTreeMap<u32, f64>,
    /// Steps of the protocol, by the names that `/metrics` gives them.
    pub events: BTreeMap<String, f64>,
    pub nodes: u32,
    /// Nodes that failed to answer at least once, and so may be undercounted.
    pub nodes_missed: u32,
}

impl Usage {
    #[must_use]
    pub fn plus(mut self, other: Self) -> Self {
        self.cpu_seconds += other.cpu_seconds;
        self.cpu_seconds_max = self.cpu_seconds_max.max(other.cpu_seconds_max);
        self.messages += other.messages;
        self.writes += other.writes;
        self.network_bytes += other.network_bytes;
        self.disk_bytes += other.disk_bytes;
        self.resident_bytes_max = self.resident_bytes_max.max(other.resident_bytes_max);
        self.nodes += other.nodes;
        self.nodes_missed += other.nodes_missed;
        for (event, count) in other.events {
            *self.events.entry(event).or_default() += count;
        }
        for (bound, count) in other.round_trips {
            *self.round_trips.entry(bound).or_default() += count;
        }
        self
    }

    /// By CPU.
    pub fn busiest_node_over_mean(&self) -> Option<f64> {
        super::ratio(self.cpu_seconds_max * f64::from(self.nodes), self.cpu_seconds)
    }

    /// Interpolated within a bucket. `None` without probes, or beyond the last finite bound.
    pub fn round_trip_ms(&self, fraction: f64) -> Option<f64> {
        let rank = fraction * self.round_trips.values().last().filter(|total| **total > 0.0)?;
        let (mut lower, mut below) = (0.0, 0.0);
        for (&bound, &count) in self.round_trips.range(..u32::MAX) {
            let upper = f64::from(bound);
            if count >= rank {
                let microseconds = lower + (upper - lower) * (rank - below) / (count - below);
                return Some(microseconds.round() / 1e3);
            }
            (lower, below) = (upper, count);
        }
        None
    }
}
