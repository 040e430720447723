//! The HTTP API. Handlers check what a client asks, put it to the replica, and render the answer.

mod access;
mod activity;
mod backup;
mod catalog;
mod closing;
mod cluster;
mod crowd;
mod door;
mod enquiries;
mod feed;
mod founding;
mod inflow;
mod input;
mod lookout;
mod naming;
mod openapi;
mod pages;
mod places;
mod privacy;
mod problem;
mod quotas;
mod ration;
mod read;
mod reading;
mod renderers;
mod routes;
mod scan;
mod scans;
mod security_log;
mod send;
mod server;
mod stall;
#[cfg(test)]
mod tests;
mod tokens;
mod unread;
mod unsent;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use hopwire_model::{Caller, NodeId};
use http::{HeaderValue, StatusCode, header};
use serde::Serialize;

use self::door::Door;
use self::enquiries::Enquiries;
pub use self::founding::keep_listed;
use self::lookout::Lookout;
use self::places::{Place, Places};
use self::privacy::Searches;
use self::problem::Problem;
pub use self::problem::error_codes;
use self::renderers::Renderers;
use self::scans::Scans;
use self::security_log::FailedLogins;
pub use self::server::serve;
use crate::config::ClusterConfig;
use crate::inbox::ReplicaHandle;
use crate::metrics::Metrics;

pub struct Api {
    me: NodeId,
    config: Arc<ClusterConfig>,
    replica: ReplicaHandle,
    metrics: Arc<Metrics>,
    /// For transactions and reads only: an overloaded node must still obey its operator.
    places: Places,
    door: Door,
    scans: Scans,
    renderers: Renderers,
    searches: Searches,
    lookout: Arc<Lookout>,
    enquiries: Enquiries,
    failed_logins: FailedLogins,
}

type Shared = State<Arc<Api>>;
type Reply = Result<Response, Problem>;

impl Api {
    pub fn new(
        me: NodeId,
        config: Arc<ClusterConfig>,
        replica: ReplicaHandle,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let (places, door) = (Places::new(me), Door::new(me, replica.bars()));
        Arc::new(Self {
            me,
            config,
            replica,
            metrics,
            places,
            door,
            scans: Scans::new(me),
            renderers: Renderers::new(me),
            searches: Searches::default(),
            lookout: Arc::default(),
            enquiries: Enquiries::default(),
            failed_logins: FailedLogins::default(),
        })
    }

    fn place_for(&self, caller: &Caller) -> Result<Place, Problem> {
        self.places.take(caller, &self.replica.catalog())
    }
}

fn json(status: StatusCode, body: &impl Serialize) -> Response {
    json_response(status, render(body))
}

fn render(body: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    serde_json::to_writer(&mut bytes, body).expect("answers are plain data");
    if bytes.len() > places::BYTES_PER_PLACE {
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
fn ok_in(place: Place, body: &impl Serialize) -> Reply {
    rendered_in(place, render(body))
}

fn rendered_in(place: Place, json: Vec<u8>) -> Reply {
    Ok(json_response(StatusCode::OK, place.hold_until_sent(json)?))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn text(content_type: &'static str, body: String) -> Reply {
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}
