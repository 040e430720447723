//! One node's account of itself for the console, and how one node gathers everyone's.
//!
//! Glances travel on the links between nodes, so a browser needs to reach and trust only one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::Moment;
use hopwire_protocol::{Holdup, Status};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use utoipa::ToSchema;

use super::spans::Step;
use super::{Observer, Trace};
use crate::metrics::SendCounts;

const HOT_WINDOW: Duration = Duration::from_secs(20);
const HOT_MAX: usize = 16;

/// Which traces to bring.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub ended_within: Duration,
    pub traces: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Glance {
    pub status: Status,
    pub sends: SendCounts,
    pub holdups: Vec<Holdup>,
    /// How many traces `hot` was drawn from.
    pub sampled: u32,
    pub hot: Vec<Hot>,
    pub traces: Vec<Arc<Trace>>,
}

/// What recent sampled transactions did to one object.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Hot {
    pub object: String,
    pub changes: u32,
    /// Attempts that got a No over it.
    pub lost: u32,
    pub waited_us: u64,
}

/// Where to pass on the glances that this node has asked for.
#[derive(Default)]
pub struct Gatherings(BTreeMap<u64, mpsc::Sender<Glance>>);

impl Gatherings {
    /// The number is random, so that a reply to an earlier incarnation of this node matches nothing.
    pub fn begin(&mut self, gatherer: mpsc::Sender<Glance>) -> u64 {
        self.0.retain(|_, gatherer| !gatherer.is_closed());
        let number = rand::random();
        self.0.insert(number, gatherer);
        number
    }

    pub fn pass_on(&self, number: u64, glance: Glance) {
        if let Some(gatherer) = self.0.get(&number) {
            // It may have stopped waiting.
            let _ = gatherer.try_send(glance);
        }
    }
}

impl Observer {
    pub fn glance(
        &self,
        status: Status,
        holdups: Vec<Holdup>,
        wanted: Wanted,
        now: Moment,
    ) -> Glance {
        let lately = self.since(now - HOT_WINDOW);
        Glance {
            status,
            sends: self.metrics.send_counts(),
            holdups,
            sampled: lately.len() as u32,
            hot: Hot::hottest(lately.iter().flat_map(|trace| Hot::in_trace(trace))),
            traces: choose(self.since(now - wanted.ended_within), wanted.traces.into()),
        }
    }

    /// Newest first.
    fn since(&self, moment: Moment) -> Vec<Arc<Trace>> {
        let recent = self.recent.lock();
        let recent = recent.iter().rev().take_while(|(ended, _)| *ended >= moment);
        recent.map(|(_, trace)| trace.clone()).collect()
    }
}

/// Half are the newest, and half the slowest of the rest.
fn choose(mut newest_first: Vec<Arc<Trace>>, count: usize) -> Vec<Arc<Trace>> {
    if let Some(rest) = newest_first.get_mut(count / 2..) {
        rest.sort_by_key(|trace| Reverse(trace.took_us));
    }
    newest_first.truncate(count);
    newest_first
}

impl Hot {
    fn in_trace(trace: &Trace) -> impl Iterator<Item = Self> {
        let about = |object: &String| Self { object: object.clone(), ..Self::default() };
        let changes = trace.changes.iter().map(move |object| Self { changes: 1, ..about(object) });
        changes.chain(trace.spans.iter().filter_map(move |span| {
            let about = about(span.object.as_ref()?);
            Some(match span.step {
                Step::Wait => Self { waited_us: span.end_us - span.start_us, ..about },
                _ => Self { lost: 1, ..about },
            })
        }))
    }

    /// Adds up the parts that name the same object.
    pub fn hottest(parts: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut sums: BTreeMap<String, Self> = BTreeMap::new();
        for Self { object, changes, lost, waited_us } in parts {
            let sum = sums.entry(object.clone()).or_insert(Self { object, ..Self::default() });
            sum.changes = sum.changes.saturating_add(changes);
            sum.lost = sum.lost.saturating_add(lost);
            sum.waited_us = sum.waited_us.saturating_add(waited_us);
        }
        let mut hottest: Vec<Self> = sums.into_values().collect();
        hottest.sort_by_key(|hot| Reverse(hot.changes.saturating_add(hot.lost)));
        hottest.truncate(HOT_MAX);
        hottest
    }
}
