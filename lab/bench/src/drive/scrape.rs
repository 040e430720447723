//! Reading every node's `/metrics` through the measured window.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hopwire_client::Client;
use tokio::time::{Instant, sleep_until};

use super::Nodes;
use super::map::Phase;
use crate::figures::Usage;

/// Often enough to catch a peak of memory, and to lose little of a node that is killed.
const INTERVAL: Duration = Duration::from_secs(2);

const CPU: &str = "hopwire_process_cpu_seconds_total";
const RESIDENT: &str = "hopwire_process_resident_bytes";
const MESSAGES: &str = "hopwire_peer_messages_sent_total";
const WRITES: &str = "hopwire_peer_writes_total";
const NETWORK: &str = "hopwire_peer_bytes_sent_total";
const DISK: &str = "hopwire_process_disk_written_bytes_total";
const EVENTS: &str = "hopwire_replica_events_total";
const ROUND_TRIP: &str = "hopwire_link_round_trip_seconds_bucket";

/// A node counts from when it serves until it retires.
pub async fn watch(nodes: &Nodes, window: Range<Instant>) -> Result<Usage> {
    let (mut maps, mut watched) = (nodes.maps.clone(), BTreeSet::new());
    let (mut usage, mut watches) = (Usage::default(), FuturesUnordered::new());
    loop {
        let map = maps.borrow_and_update().clone();
        for (place, node) in (0..).zip(&map.nodes) {
            if matches!(node.phase, Phase::Serving | Phase::Leaving) && watched.insert(place) {
                let is_staying = move || nodes.map().node(place).phase == Phase::Serving;
                watches.push(watch_node(nodes.client(node)?, window.clone(), is_staying));
            }
        }
        tokio::select! {
            Ok(()) = maps.changed() => {}
            of_node = watches.next() => match of_node {
                Some(of_node) => usage = usage.plus(of_node),
                None => return Ok(usage),
            },
        }
    }
}

async fn watch_node(
    client: Client,
    window: Range<Instant>,
    is_staying: impl Fn() -> bool,
) -> Usage {
    let client = client.with_patience(Duration::ZERO).with_timeout(INTERVAL);
    let (mut usage, mut before, mut due) = (Usage::default(), None, window.start);
    let mut missed = false;
    loop {
        sleep_until(due).await;
        match totals(&client).await {
            Ok(totals) => {
                usage = usage.plus(growth(before.as_ref().unwrap_or(&totals), &totals));
                before = Some(totals);
            }
            Err(_) => missed |= is_staying(),
        }
        if due >= window.end {
            let cpu_seconds_max = usage.cpu_seconds;
            return Usage { nodes: 1, nodes_missed: missed.into(), cpu_seconds_max, ..usage };
        }
        due = (due + INTERVAL).max(Instant::now()).min(window.end);
    }
}

/// What a node has used since it started.
pub async fn totals(node: &Client) -> Result<Usage> {
    Ok(parse(&node.metrics().await?))
}

fn parse(text: &str) -> Usage {
    let mut totals = Usage::default();
    for (name, labels, value) in text.lines().filter_map(sample) {
        match name {
            CPU => totals.cpu_seconds += value,
            RESIDENT => totals.resident_bytes_max = value,
            MESSAGES => totals.messages += value,
            WRITES => totals.writes += value,
            NETWORK => totals.network_bytes += value,
            DISK => totals.disk_bytes += value,
            EVENTS => {
                if let Some(event) = label(labels, "event") {
                    *totals.events.entry(event.into()).or_default() += value;
                }
            }
            ROUND_TRIP => {
                if let Some(seconds) = label(labels, "le").and_then(|le| le.parse::<f64>().ok()) {
                    *totals.round_trips.entry((seconds * 1e6).round() as u32).or_default() += value;
                }
            }
            _ => {}
        }
    }
    totals
}

fn sample(line: &str) -> Option<(&str, &str, f64)> {
    let (series, value) = line.rsplit_once(' ')?;
    let (name, labels) = series.split_once('{').unwrap_or((series, ""));
    Some((name, labels, value.parse().ok()?))
}

fn label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = labels.split_once(&format!("{name}=\""))?;
    Some(rest.split_once('"')?.0)
}

fn growth(before: &Usage, after: &Usage) -> Usage {
    let restarted = after.cpu_seconds < before.cpu_seconds || after.messages < before.messages;
    if restarted {
        return after.clone();
    }
    let earlier = |bound| before.round_trips.get(bound).copied().unwrap_or(0.0);
    let round_trips: BTreeMap<_, _> =
        after.round_trips.iter().map(|(bound, count)| (*bound, count - earlier(bound))).collect();
    let events = after.events.iter().map(|(event, count)| {
        (event.clone(), count - before.events.get(event).copied().unwrap_or(0.0))
    });
    Usage {
        events: events.collect(),
        cpu_seconds: after.cpu_seconds - before.cpu_seconds,
        messages: after.messages - before.messages,
        writes: after.writes - before.writes,
        network_bytes: after.network_bytes - before.network_bytes,
        disk_bytes: after.disk_bytes - before.disk_bytes,
        round_trips,
        ..*after
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn metrics(cpu: f64, within_60_ms: u32, within_62_ms: u32) -> Usage {
        parse(&format!(
            "# TYPE hopwire_process_cpu_seconds counter\n{CPU} {cpu}\n\
             {ROUND_TRIP}{{le=\"0.06\"}} {within_60_ms}\n{ROUND_TRIP}{{le=\"0.062\"}} {within_62_ms}\n\
             {ROUND_TRIP}{{le=\"+Inf\"}} {within_62_ms}\n# EOF\n"
        ))
    }

    #[test]
    fn only_what_happened_in_the_window_counts() {
        let used = growth(&metrics(10.0, 500, 500), &metrics(12.5, 500, 600));
        assert_eq!(used.cpu_seconds, 2.5);
        assert_eq!(used.round_trip_ms(0.5), Some(61.0));
    }

    #[test]
    fn events_are_counted_by_name() {
        let handed_over = |count| parse(&format!("{EVENTS}{{event=\"handed_over\"}} {count}\n"));
        assert_eq!(growth(&handed_over(5), &handed_over(12)).events["handed_over"], 7.0);
        assert_eq!(growth(&parse(""), &handed_over(12)).events["handed_over"], 12.0);
    }

    #[test]
    fn a_restarted_node_counts_from_zero() {
        assert_eq!(growth(&metrics(10.0, 0, 0), &metrics(0.5, 0, 0)).cpu_seconds, 0.5);
    }
}
