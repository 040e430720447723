//! How this node and its cluster are doing.

mod balance;
pub mod moves;
pub mod outages;
mod view;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::Command;
use hopwire_node::Request;
use hopwire_protocol::{Answer, Status};
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::view::ClusterView;
use self::view::NodeView;
use super::backup::BackupView;
use super::catalog;
use super::quotas::ShortOfStorage;
use crate::api::input;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, ok, text};
use crate::peer::Rehearsal;
use hopwire_machine::clock;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Cuts {
    /// Node names. They replace those given before, so none heals the cuts.
    nodes: Vec<String>,
    /// Also drops what it would send them through another node. Otherwise only the links are cut.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    every_way: bool,
    /// Also drops what it would refer to the directory's replicas on other nodes, so that a doubt lasts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    referrals: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LeapLimit {
    /// RFC 3339. It replaces the one given before.
    to: String,
}

/// Every node's health and its replicas', as this one finds them.
#[utoipa::path(
    get, path = "/v1/cluster", tag = "cluster",
    responses((status = 200, body = ClusterView, description = "Every node, up or not")),
)]
pub async fn cluster(State(api): Shared) -> Reply {
    let statuses = survey(&api).await?;
    ok(&ClusterView::new(&api, &api.node.catalog(), &statuses))
}

/// The nodes that reply in time.
pub async fn survey(api: &Api) -> Result<Vec<Status>, Problem> {
    surveyed(api.node.ask(Request::Survey).await)
}

/// How many surveys a node must miss before a command is refused for want of it.
pub const SURVEYS_MAX: usize = 4;

pub fn surveyed(answer: Answer) -> Result<Vec<Status>, Problem> {
    match answer {
        Answer::Survey(statuses) => Ok(statuses),
        other => Err(Problem::instead_of(other)),
    }
}

/// This node's health, replicas and counters.
#[utoipa::path(
    get, path = "/v1/node", tag = "cluster",
    responses((status = 200, body = NodeView, description = "The node that answers")),
)]
pub async fn node(State(api): Shared) -> Reply {
    ok(&NodeView::new(&api, &api.node.catalog(), api.me, Some(&api.node.status().await)))
}

/// This node's metrics, for Prometheus.
#[utoipa::path(
    get, path = "/metrics", tag = "cluster",
    responses((
        status = 200, body = String, content_type = "application/openmetrics-text",
        description = "OpenMetrics text",
    )),
)]
pub async fn metrics(State(api): Shared) -> Reply {
    let (catalog, metrics) = (api.node.catalog(), &api.metrics);
    let short = ShortOfStorage::all(&catalog, &api.node.stored());
    let over = short.iter().filter(|it| it.stored_bytes >= it.quota_bytes).count();
    metrics.members_short_of_storage.set(short.len() as i64);
    metrics.members_out_of_storage.set(over as i64);
    metrics.closed.set(catalog.is_closed().into());
    *metrics.service.lock() = api.node.service_of(api.me);
    *metrics.backup_lag_ms.lock() = BackupView::of(&api).map(|backup| backup.lag_ms);
    text(OPEN_METRICS, metrics.render(&api.node.status().await, catalog.placement()))
}

/// Whether the process is alive.
#[utoipa::path(
    get, path = "/healthz", tag = "cluster", security(()),
    responses((status = 200, body = String, description = "It is")),
)]
pub async fn health() -> &'static str {
    "alive\n"
}

/// Whether all its replicas have caught up, and it can tell the time.
#[utoipa::path(
    get, path = "/readyz", tag = "cluster", security(()),
    responses(
        (status = 200, body = String, description = "They have"),
        (status = 503, body = Problem, description = "Not yet"),
    ),
)]
pub async fn readiness(State(api): Shared) -> Result<&'static str, Problem> {
    api.node.is_ready().then_some("ready\n").ok_or_else(not_ready)
}

/// Lets the cluster's time follow the wall clocks up to a date, however far ahead that is.
#[utoipa::path(
    put, path = "/v1/time/leap", tag = "cluster", params(input::Seen), request_body = LeapLimit,
    responses((status = 200, body = LeapLimit, description = "The directory has saved it")),
)]
pub async fn allow_leap(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    let limit: LeapLimit =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    let to = hopwire_model::parse_system_time(&limit.to)
        .map_err(|why| Code::InvalidArguments.because(format_args!("as `to`, {why}")))?;
    catalog::replace(&api, &headers, Command::AllowLeap(clock::as_time(to))).await?;
    ok(&limit)
}

/// Makes this node drop what it would send to some others. Only with `rehearsal = true`.
#[utoipa::path(
    put, path = "/v1/rehearsal/cuts", tag = "cluster", request_body = Cuts,
    responses((status = 200, body = Cuts, description = "The cuts now in force")),
)]
pub async fn cut(State(api): Shared, body: Body) -> Reply {
    let cuts: Cuts = input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    let catalog = api.node.catalog();
    let nodes =
        cuts.nodes.iter().map(|name| crate::api::operator::machines::node_named(&catalog, name));
    api.node.rehearse(&Rehearsal {
        cut: nodes.collect::<Result<_, _>>()?,
        is_every_way: cuts.every_way,
        drops_referrals: cuts.referrals,
    });
    ok(&cuts)
}

fn not_ready() -> Problem {
    Code::NotReady.because("this node is still catching up, or cannot tell the time; try another")
}
