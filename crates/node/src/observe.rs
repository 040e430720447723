//! What a node keeps for those who watch it: sampled traces, and a glance at how it is doing.
//!
//! Sampling is by rate, not by share. A quiet cluster then traces everything, and the cost on a
//! busy one does not grow with its load.

mod glance;
mod otlp;
mod spans;
#[cfg(test)]
mod tests;
mod traceparent;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_controller::{Ticket, trace};
use hopwire_model::{Call, Eras, Moment, NodeId, Time};
use tokio::sync::mpsc;

pub use self::glance::{Gatherings, Glance, Hot, Wanted};
pub use self::otlp::OtlpEndpoint;
pub use self::spans::Trace;
pub use self::traceparent::Parent;
use crate::clock;
use crate::config::ClusterConfig;
use crate::metrics::Metrics;

/// Any caller can ask to be traced, so that too is rationed.
const ASKED_PER_SECOND_MAX: f64 = 100.0;
const RECENT_MAX: usize = 256;

#[derive(Clone, Debug)]
pub struct TraceOptions {
    /// How many transactions a second this node traces unasked.
    pub per_second: f64,
    pub endpoint: Option<OtlpEndpoint>,
}

pub struct Observer {
    me: NodeId,
    config: Arc<ClusterConfig>,
    metrics: Arc<Metrics>,
    unasked: Ration,
    asked: Ration,
    sampled: HashMap<Ticket, Sampled>,
    /// Each with when it ended, oldest first.
    recent: VecDeque<(Moment, Arc<Trace>)>,
    exporter: Option<mpsc::Sender<Arc<Trace>>>,
}

/// A transaction under way.
struct Sampled {
    call: Call,
    parent: Option<Parent>,
    wall: Time,
}

/// Allows so many a second, and up to a second's worth at once.
struct Ration {
    interval: Option<Duration>,
    next: Moment,
}

impl Default for TraceOptions {
    fn default() -> Self {
        Self { per_second: 5.0, endpoint: None }
    }
}

impl Observer {
    pub fn start(
        me: NodeId,
        config: Arc<ClusterConfig>,
        options: &TraceOptions,
        metrics: Arc<Metrics>,
    ) -> Self {
        let export = |endpoint| otlp::start(endpoint, config.cluster_id, metrics.clone());
        Self {
            me,
            exporter: options.endpoint.clone().map(export),
            config,
            metrics,
            unasked: Ration::per_second(options.per_second),
            asked: Ration::per_second(ASKED_PER_SECOND_MAX),
            sampled: HashMap::default(),
            recent: VecDeque::new(),
        }
    }

    /// Whether to trace this transaction. A caller that has a trace of its own has decided.
    pub fn samples(
        &mut self,
        ticket: Ticket,
        call: &Call,
        parent: Option<Parent>,
        now: Moment,
    ) -> bool {
        let is_sampled = match parent {
            Some(parent) => parent.is_sampled && self.asked.take(now),
            None => self.unasked.take(now),
        };
        if is_sampled {
            let sampled = Sampled { call: call.clone(), parent, wall: clock::wall() };
            self.sampled.insert(ticket, sampled);
        }
        is_sampled
    }

    pub fn handle_trace(&mut self, ticket: Ticket, story: &trace::Trace, eras: &Eras) {
        let Some(sampled) = self.sampled.remove(&ticket) else { return };
        let trace =
            Arc::new(Trace::assemble(self.me, self.config.topology(), eras, sampled, story));
        for span in &trace.spans {
            let seconds = span.end_us.saturating_sub(span.start_us) as f64 / 1e6;
            self.metrics.step_seconds.get_or_create(&[("step", span.step.name())]).observe(seconds);
        }
        if self.exporter.as_ref().is_some_and(|queue| queue.try_send(trace.clone()).is_err()) {
            self.metrics.traces_dropped.inc();
        }
        if self.recent.len() == RECENT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back((story.ended, trace));
    }

    /// A replica that starts again has lost its requests, and numbers its tickets afresh.
    pub fn forget_open_traces(&mut self) {
        self.sampled.clear();
    }
}

impl Ration {
    fn per_second(rate: f64) -> Self {
        Self { interval: Duration::try_from_secs_f64(1.0 / rate).ok(), next: Moment::default() }
    }

    fn take(&mut self, now: Moment) -> bool {
        let Some(interval) = self.interval.filter(|_| now >= self.next) else { return false };
        self.next = self.next.max(now - Duration::from_secs(1)) + interval;
        true
    }
}
