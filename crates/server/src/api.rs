//! The HTTP API. Handlers check what a client asks, put it to the node, and render the answer.

mod access;
mod backend;
mod input;
mod limits;
mod naming;
mod objects;
mod openapi;
mod operator;
mod personal;
mod privacy;
mod problem;
mod routes;
mod scopes;
mod security_log;
#[cfg(test)]
mod tests;
mod transport;

use std::path::PathBuf;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use hopwire_directory::Catalog;
use hopwire_model::{Caller, NodeId};
use http::{HeaderValue, StatusCode, header};
use serde::Serialize;

use self::backend::Backend;
use self::limits::enquiries::Enquiries;
use self::limits::lines::Lines;
use self::limits::memory::{RequestMemory, Reservation};
use self::limits::permits::{Permit, Permits};
use self::limits::queue::{AdmissionQueue, SlowStart};
use self::limits::renderers::Renderers;
pub use self::operator::founding::keep_listed;
use self::operator::inspector::Inspector;
pub use self::operator::machines::log_own_address;
pub use self::personal::sweep_personal_data;
use self::privacy::Searches;
pub use self::problem::error_codes;
use self::problem::{Limit, Problem};
use self::security_log::FailedLogins;
pub use self::transport::server::{forbid_caching, serve};
use crate::metrics::Metrics;
use hopwire_machine::config::{ClusterConfig, NodeAddress};
use hopwire_machine::tls::KeyFolder;

/// The part of a node's memory that open requests may take, and again that connections may.
const MEMORY_PART: u64 = 16;
const MEMORY_BYTES_MIN: u64 = 128 << 20;

/// A scan holds megabytes, and asks something of every controller.
const SCANS_MAX: usize = 8;

pub struct Api {
    me: NodeId,
    config: Arc<ClusterConfig>,
    folders: Folders,
    node: Arc<dyn Backend>,
    metrics: Arc<Metrics>,
    capacity: Capacity,
    /// For transactions and reads only: an overloaded node must still obey its operator.
    memory: RequestMemory,
    queue: AdmissionQueue,
    enquiries: Enquiries,
    failed_logins: FailedLogins,
    scans: Permits,
    /// For the requests that scoped tokens make about tokens.
    issuers: Lines,
    renderers: Renderers,
    inspector: Inspector,
    searches: Searches,
    personal: personal::Store,
    watchers: objects::watch::Hub,
    backup: operator::backup::Reported,
    went_back: operator::backup_landmark::WentBack,
}

/// What the whole node has to work with. The API's limits grow with it.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub threads: usize,
    pub memory_bytes: u64,
}

/// A machine that joins is told of what is in them.
pub struct Folders {
    pub config: PathBuf,
    pub keys: KeyFolder,
}

type Shared = State<Arc<Api>>;
type Reply = Result<Response, Problem>;

impl Api {
    async fn wait_to_scan(
        &self,
        caller: &hopwire_model::Caller,
        deadline: tokio::time::Instant,
    ) -> Result<Permit, Problem> {
        let late = "this scan's turn did not come in time; keep fewer open on this node";
        let permit = self.scans.wait(caller, &self.node.catalog(), deadline).await;
        permit.ok_or_else(|| problem::Code::Overloaded.because(late))
    }

    pub fn new(
        me: NodeId,
        (config, folders): (Arc<ClusterConfig>, Folders),
        node: impl Backend,
        metrics: Arc<Metrics>,
        capacity: Capacity,
    ) -> Arc<Self> {
        let node = Arc::new(node);
        let linked = node.clone();
        let slow_start = SlowStart::new(capacity.threads, move || linked.is_far());
        Arc::new(Self {
            me,
            personal: personal::Store::open(&config, &folders.config),
            config,
            folders,
            node: node.clone(),
            metrics,
            capacity,
            memory: RequestMemory::new(capacity.client_bytes()),
            queue: AdmissionQueue::new(slow_start, move || node.threshold()),
            enquiries: Enquiries::default(),
            failed_logins: FailedLogins::default(),
            scans: Permits::new(SCANS_MAX),
            issuers: Lines::default(),
            inspector: Inspector::default(),
            renderers: Renderers::new(capacity.threads),
            searches: Searches::default(),
            watchers: objects::watch::Hub::default(),
            backup: operator::backup::Reported::default(),
            went_back: Default::default(),
        })
    }

    fn reserve_for(&self, caller: &Caller) -> Result<Reservation, Problem> {
        self.memory.reserve(caller, &self.node.catalog())
    }

    fn count_met(&self, limit: Limit) {
        self.metrics.limits_met.get_or_create(&[("limit", limit.name())]).inc();
    }

    /// Those of `nodes` to which a caller may show its token. If there are none, this node relays.
    fn urls_for_a_token(
        &self,
        catalog: &Catalog,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Vec<String> {
        let mut admitted = Vec::from_iter(nodes.into_iter().filter(|&it| catalog.is_admitted(it)));
        if admitted.is_empty() {
            admitted.push(self.me);
        }
        admitted.into_iter().map(|node| self.address(catalog, node).url).collect()
    }

    /// Where `node` is now, which may not be where it was founded.
    fn address(&self, catalog: &Catalog, node: NodeId) -> NodeAddress {
        self.config.address_in(catalog, node)
    }
}

impl Capacity {
    fn client_bytes(self) -> usize {
        (self.memory_bytes / MEMORY_PART).max(MEMORY_BYTES_MIN) as usize
    }
}

fn json(status: StatusCode, body: &impl Serialize) -> Response {
    json_response(status, render(body))
}

fn render(body: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    serde_json::to_writer(&mut bytes, body).expect("answers are plain data");
    if bytes.len() > limits::memory::BLOCK_BYTES {
        // Only its length is counted.
        bytes.shrink_to_fit();
    }
    bytes
}

fn json_response(status: StatusCode, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    let content_type = HeaderValue::from_static("application/json");
    response.headers_mut().insert(header::CONTENT_TYPE, content_type);
    response
}

fn ok(body: &impl Serialize) -> Reply {
    Ok(json(StatusCode::OK, body))
}

/// For an answer that can be large.
fn ok_in(memory: Reservation, body: &impl Serialize) -> Reply {
    rendered_in(memory, render(body))
}

fn rendered_in(memory: Reservation, json: Vec<u8>) -> Reply {
    Ok(json_response(StatusCode::OK, memory.hold_until_sent(json)?))
}

fn text(content_type: &'static str, body: String) -> Reply {
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}
