//! The HTTP API. Handlers check what a client asks, put it to the replica, and render the answer.

mod admission;
mod catalog;
mod cluster;
mod input;
mod openapi;
mod problem;
mod read;
mod send;
mod server;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{MethodRouter, get, post, put};
use hopwire_model::NodeId;
use http::{HeaderValue, StatusCode, header};
use serde::Serialize;

use self::admission::Admission;
use self::input::{Authorized, InPath};
use self::problem::{Code, Problem};
pub use self::server::{CONNECTIONS_MAX, serve};
use crate::config::ClusterConfig;
use crate::inbox::ReplicaHandle;
use crate::metrics::Metrics;

pub struct Api {
    me: NodeId,
    config: Arc<ClusterConfig>,
    replica: ReplicaHandle,
    metrics: Arc<Metrics>,
    /// For transactions and reads only: an overloaded node must still obey its operator.
    admission: Admission,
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
        Arc::new(Self { me, config, replica, metrics, admission: Admission::default() })
    }
}

fn router(api: Arc<Api>) -> Router {
    let rehearsal = api.config.rehearsal.then(|| put(cluster::cut));
    Router::new()
        .route("/v1/objects/{id}", get(read::object))
        .route("/v1/objects/{id}/{message}", post(send::send))
        .route("/v1/objects/{id}/history", get_or_send("history", read::history))
        .route("/v1/objects/{id}/owner", get_or_send("owner", read::owner))
        .route("/v1/objects/{id}/requests/{key}", get(read::receipt))
        .route("/v1/now", get(read::now))
        .route("/v1/programs", get(catalog::programs).post(catalog::deploy))
        .route("/v1/members/{name}", put(catalog::relocate))
        .route("/v1/node", get(cluster::node))
        .route("/v1/cluster", get(cluster::cluster))
        .route("/v1/rehearsal/cuts", rehearsal.unwrap_or_default())
        .route("/metrics", get(cluster::metrics))
        .route("/healthz", get(cluster::health))
        .route("/readyz", get(cluster::readiness))
        .route("/openapi.json", get(openapi::document))
        .route("/", get(Html(include_str!("api/index.html"))))
        .fallback(unknown_route)
        .method_not_allowed_fallback(unknown_route)
        .with_state(api)
}

/// A program may have a message named like one of the paths that are read.
fn get_or_send<T: 'static>(
    message: &'static str,
    read: impl Handler<T, Arc<Api>>,
) -> MethodRouter<Arc<Api>> {
    get(read).post(move |api: Shared, caller: Authorized, InPath(id), request: Request| {
        send::send(api, caller, InPath((id, message.to_owned())), request)
    })
}

async fn unknown_route() -> Problem {
    Code::UnknownRoute.because("no such method and path here; /openapi.json lists them")
}

fn json(status: StatusCode, body: &impl Serialize) -> Response {
    let mut bytes = Vec::with_capacity(256);
    serde_json::to_writer(&mut bytes, body).expect("answers are plain data");
    let mut response = Response::new(bytes.into());
    *response.status_mut() = status;
    let content_type = HeaderValue::from_static("application/json");
    response.headers_mut().insert(header::CONTENT_TYPE, content_type);
    response
}

fn ok(body: &impl Serialize) -> Reply {
    Ok(json(StatusCode::OK, body))
}

fn text(content_type: &'static str, body: String) -> Reply {
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}
