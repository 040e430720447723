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
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hopwire_directory::Catalog;
use hopwire_model::{Call, Moment, NodeId, Time};
use hopwire_protocol::{Answer, trace};
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::glance::{Gatherings, Glance, Hot, Wanted};
pub use self::otlp::OtlpEndpoint;
pub use self::spans::Trace;
pub use self::traceparent::Parent;
use crate::metrics::Metrics;
use hopwire_machine::clock;
use hopwire_machine::config::ClusterConfig;

/// Any caller can ask to be traced, so that too is limited.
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
    metrics: Arc<Metrics>,
    unasked: RateLimit,
    asked: RateLimit,
    /// Each with when it ended, oldest first.
    recent: Mutex<VecDeque<(Moment, Arc<Trace>)>>,
    exporter: Option<mpsc::Sender<Arc<Trace>>>,
}

/// A transaction under way.
pub struct Sampled {
    call: Call,
    parent: Option<Parent>,
    wall: Time,
}

/// Allows so many a second, and up to a second's worth at once.
struct RateLimit {
    interval: Option<Duration>,
    /// A [`Moment`].
    next: AtomicU64,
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
            metrics,
            unasked: RateLimit::per_second(options.per_second),
            asked: RateLimit::per_second(ASKED_PER_SECOND_MAX),
            recent: Mutex::default(),
        }
    }

    /// `Some` if this transaction is to be traced. A caller that has a trace of its own has decided.
    pub fn sample(&self, call: &Call, parent: Option<Parent>, now: Moment) -> Option<Sampled> {
        let is_sampled = match parent {
            Some(parent) => parent.is_sampled && self.asked.take(now),
            None => self.unasked.take(now),
        };
        is_sampled.then(|| Sampled { call: call.clone(), parent, wall: clock::wall() })
    }

    pub fn finish(
        &self,
        sampled: Sampled,
        story: &trace::Trace,
        answer: &Answer,
        catalog: &Catalog,
    ) {
        let trace = Arc::new(Trace::assemble(self.me, catalog, sampled, story, answer));
        for span in &trace.spans {
            let seconds = span.end_us.saturating_sub(span.start_us) as f64 / 1e6;
            self.metrics.step_seconds.get_or_create(&[("step", span.step.name())]).observe(seconds);
        }
        if self.exporter.as_ref().is_some_and(|queue| queue.try_send(trace.clone()).is_err()) {
            self.metrics.traces_dropped.inc();
        }
        let mut recent = self.recent.lock();
        if recent.len() == RECENT_MAX {
            recent.pop_front();
        }
        recent.push_back((story.ended, trace));
    }
}

impl RateLimit {
    fn per_second(rate: f64) -> Self {
        Self { interval: Duration::try_from_secs_f64(1.0 / rate).ok(), next: 0.into() }
    }

    fn take(&self, now: Moment) -> bool {
        let advance = |next| {
            let interval = self.interval.filter(|_| now >= Moment(next))?;
            Some((Moment(next).max(now - Duration::from_secs(1)) + interval).0)
        };
        self.next.fetch_update(Relaxed, Relaxed, advance).is_ok()
    }
}
