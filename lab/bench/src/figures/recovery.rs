//! What one fault cost, worked out from the seconds around it.

use std::fmt::{self, Display};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::timeline::Second;
use super::{Timeline, Waits, ratio};
use crate::fault::Fault;

/// The seconds before a fault that say what is normal, and those after it that are judged.
pub const SPAN_SECONDS: usize = 5;
const RATE_SHARE: f64 = 0.9;
/// A backlog that settles in a burst is not yet the rate coming back.
const STEADY_SECONDS: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub fault: Fault,
    /// Of the requests that needed the struck node: all of them, if the fault struck several.
    pub needing: u64,
    pub needing_within_2s: Option<f64>,
    pub needing_p999_ms: Option<f64>,
    pub rest: u64,
    pub rest_p99_before_ms: Option<f64>,
    pub rest_p99_ms: Option<f64>,
    /// Until a node last listed an attempt in doubt: 0 if none did, `None` if nobody watched.
    pub in_doubt_for_ms: Option<u64>,
    /// Until the start of the first steady seconds at 90% of the rate. `None` if none came.
    pub rate_back_after_ms: Option<u64>,
}

impl Recovery {
    pub fn of(timeline: &Timeline, fault: Fault) -> Result<Self> {
        let too_near = || format!("a fault needs {} measured seconds each side", SPAN_SECONDS + 1);
        let at_ms = fault.unix_ms.checked_sub(timeline.start_unix_ms).with_context(too_near)?;
        let struck = (at_ms / 1_000) as usize;
        // Requests of the second before may have been in flight, so they count as struck too.
        let first = struck.checked_sub(SPAN_SECONDS + 1).with_context(too_near)?;
        let around = timeline.seconds.get(first..struck + SPAN_SECONDS).with_context(too_near)?;
        let (before, after) = around.split_at(SPAN_SECONDS);
        let unknown = fault.node.as_ref().filter(|node| !after[0].by_node.contains_key(*node));
        if let Some(node) = unknown {
            bail!("the cluster had no node {node}");
        }
        let (needing, rest) = divide(after, fault.node.as_deref());
        let since_fault = |ms: u64| ms.saturating_sub(at_ms);
        let back = steady_from(&timeline.seconds[struck..], before);
        Ok(Self {
            needing: needing.count,
            needing_within_2s: needing.share_within_deadline(),
            needing_p999_ms: needing.quantile_ms(0.999),
            rest: rest.count,
            rest_p99_before_ms: divide(before, fault.node.as_deref()).1.quantile_ms(0.99),
            rest_p99_ms: rest.quantile_ms(0.99),
            in_doubt_for_ms: timeline.doubt_ms.as_ref().map(|seen| end_of_doubt(seen, at_ms)),
            rate_back_after_ms: back.map(|place| since_fault((struck + place) as u64 * 1_000)),
            fault,
        })
    }
}

/// The waits of those that needed `node`, and of the rest.
fn divide(seconds: &[Second], node: Option<&str>) -> (Waits, Waits) {
    let (mut all, mut needing) = (Waits::default(), Waits::default());
    for second in seconds {
        all.add(&second.all);
        let part = node.map_or(Some(&second.all), |node| second.by_node.get(node));
        needing.add(part.unwrap_or(&Waits::default()));
    }
    let rest = all.without(&needing);
    (needing, rest)
}

fn steady_from(seconds: &[Second], before: &[Second]) -> Option<usize> {
    let normal = before.iter().map(|second| second.settled as f64).sum::<f64>();
    let enough = RATE_SHARE * normal / before.len() as f64;
    seconds.windows(STEADY_SECONDS).position(|run| run.iter().all(|s| s.settled as f64 >= enough))
}

/// Doubt that begins after a long calm belongs to some later fault.
fn end_of_doubt(sightings_ms: &[u64], fault_ms: u64) -> u64 {
    let calm_ms = SPAN_SECONDS as u64 * 1_000;
    let extend = |end, &seen| if (end..end + calm_ms).contains(&seen) { seen } else { end };
    sightings_ms.iter().fold(fault_ms, extend) - fault_ms
}

impl Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let wait = |ms: Option<f64>| ms.map_or("never".into(), |ms| format!("{ms:.0} ms"));
        let whom = self.fault.node.as_deref().unwrap_or("several nodes");
        writeln!(f, "  fault      to {whom}, at {:.3}", self.fault.unix_ms as f64 / 1e3)?;
        writeln!(
            f,
            "    struck   {:.2}% of {} settled within 2 s, p99.9 {}",
            (self.needing_within_2s.unwrap_or(0.0) * 1e4).floor() / 1e2,
            self.needing,
            wait(self.needing_p999_ms),
        )?;
        if let Some(before) = self.rest_p99_before_ms {
            let growth = self.rest_p99_ms.and_then(|after| ratio(after - before, before));
            let growth = growth.map_or(String::new(), |share| format!(" ({:+.0}%)", share * 1e2));
            let (count, after) = (self.rest, wait(self.rest_p99_ms));
            writeln!(f, "    the rest p99 of {count} went from {before:.0} ms to {after}{growth}")?;
        }
        match self.in_doubt_for_ms {
            Some(0) => writeln!(f, "    in doubt nothing for long enough to be listed")?,
            Some(ms) => writeln!(f, "    in doubt last seen after {ms} ms")?,
            None => {}
        }
        match self.rate_back_after_ms {
            Some(ms) => writeln!(f, "    rate     90% of it was back after {ms} ms"),
            None => writeln!(f, "    rate     90% of it never came back"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const STRUCK: &str = "east-1";

    fn fault(unix_ms: u64) -> Fault {
        Fault { unix_ms, node: Some(STRUCK.into()) }
    }

    /// Each second has one quick request that needs the struck node, and one that does not.
    fn timeline(settled: [u64; 14]) -> Timeline {
        let second = |settled| {
            let mut second = Second { settled, ..Second::default() };
            second.all.record(Some(Duration::from_micros(200)));
            second.by_node.insert(STRUCK.into(), second.all.clone());
            second.all.record(Some(Duration::from_micros(100)));
            second
        };
        Timeline { start_unix_ms: 0, seconds: settled.map(second).into(), doubt_ms: None }
    }

    #[test]
    fn a_request_in_flight_at_the_fault_counts_against_its_node_and_not_the_rest() {
        let mut timeline = timeline([100; 14]);
        timeline.seconds[5].all.record(None);
        timeline.seconds[5].by_node.get_mut(STRUCK).unwrap().record(None);
        let recovery = Recovery::of(&timeline, fault(6_500)).unwrap();
        assert_eq!((recovery.needing, recovery.needing_p999_ms), (7, None));
        assert_eq!((recovery.rest, recovery.rest_p99_ms), (6, Some(0.1)));
    }

    #[test]
    fn a_burst_from_the_backlog_is_not_the_rate_coming_back() {
        let settled = [100, 100, 100, 100, 100, 100, 50, 300, 89, 90, 90, 90, 90, 90];
        let recovery = Recovery::of(&timeline(settled), fault(6_500)).unwrap();
        assert_eq!(recovery.rate_back_after_ms, Some(2_500));
    }

    #[test]
    fn doubt_counts_until_it_ends_but_a_later_faults_does_not() {
        assert_eq!(end_of_doubt(&[500, 1_900, 5_000, 9_000, 30_000], 1_000), 8_000);
    }

    #[test]
    fn a_fault_at_the_edge_of_the_run_is_an_error() {
        for unix_ms in [0, 5_999, 10_000, u64::MAX] {
            assert!(Recovery::of(&timeline([1; 14]), fault(unix_ms)).is_err());
        }
    }
}
