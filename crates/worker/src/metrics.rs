//! What a worker tells Prometheus. It names tasks, and no firm, object or address.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use hopwire_model::PublicId;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::lease::Progress;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type ByTask<Metric> = Family<[(&'static str, String); 1], Metric>;

pub struct Metrics {
    registry: Registry,
    held: ByTask<Gauge>,
    failing: ByTask<Gauge>,
    cursor: ByTask<Gauge>,
    done: ByTask<Counter>,
    refused: ByTask<Counter>,
}

#[derive(Clone)]
pub struct TaskMetrics {
    pub held: Gauge,
    failing: Gauge,
    cursor: Gauge,
    pub done: Counter,
    pub refused: Counter,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("hopwire_worker");
        let mut gauge = |name: &str, help: &str| {
            let family = ByTask::<Gauge>::default();
            registry.register(name, help, family.clone());
            family
        };
        let held = gauge("held", "1 while this worker runs the task");
        let failing = gauge("failing", "1 while the task is stopped by a problem");
        let cursor = gauge("cursor_seconds", "The time up to which a feed is delivered, or else 0");
        let [done, refused] = <[ByTask<Counter>; 2]>::default();
        registry.register("done", "Events delivered, objects visited or calls ended", done.clone());
        registry.register("refused", "Objects that a job has listed as failures", refused.clone());
        Self { registry, held, failing, cursor, done, refused }
    }

    pub fn of(&self, task: &str) -> TaskMetrics {
        let labels = [("task", task.to_owned())];
        TaskMetrics {
            held: self.held.get_or_create_owned(&labels),
            failing: self.failing.get_or_create_owned(&labels),
            cursor: self.cursor.get_or_create_owned(&labels),
            done: self.done.get_or_create_owned(&labels),
            refused: self.refused.get_or_create_owned(&labels),
        }
    }

    /// Returns once it listens.
    pub async fn serve(self: Arc<Self>, address: SocketAddr) -> io::Result<()> {
        let listener = TcpListener::bind(address).await?;
        let answer = move || async move {
            let mut text = String::new();
            encode(&mut text, &self.registry).expect("a string takes any text");
            ([(CONTENT_TYPE, OPEN_METRICS)], text)
        };
        let router = Router::new().route("/metrics", get(answer));
        tokio::spawn(axum::serve(listener, router).into_future());
        Ok(())
    }
}

impl TaskMetrics {
    pub fn show_failing(&self, is_failing: bool) {
        self.failing.set(is_failing.into());
    }

    pub fn show(&self, progress: &Progress) {
        self.show_failing(!progress.problem.is_empty());
        let cursor = progress.cursor.parse().map(PublicId::unchecked).unwrap_or_default();
        self.cursor.set((cursor.time.millisecond() / 1000) as i64);
    }
}
