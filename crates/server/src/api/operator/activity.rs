//! All that the console shows of a living cluster, in one answer.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use hopwire_model::Placement;
use hopwire_protocol::Holdup;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::cluster::ClusterView;
use crate::api::access::Authorized;
use crate::api::input::InQuery;
use crate::api::{Api, Reply, Shared, ok};
use crate::metrics::{self, SendCounts};
use crate::observe::{Glance, Hot, Trace, Wanted};

const PATIENCE: Duration = Duration::from_millis(500);
/// Shared among the nodes, though each may bring one.
const TRACES_MAX: usize = 72;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Lately {
    /// Bring traces that ended within this many seconds. 60 unless given.
    seconds: Option<u32>,
}

#[derive(Serialize, ToSchema)]
struct Activity<'a> {
    cluster: ClusterView<'a>,
    /// The upper bound of each of a gateway's `waits`.
    wait_bounds_ms: Vec<f64>,
    /// The nodes that replied in time.
    gateways: Vec<Gateway<'a>>,
    /// How many sampled transactions of the last 20 seconds `hot` was drawn from.
    sampled: u64,
    hot: Vec<Hot>,
    /// Some of the newest and some of the slowest.
    #[schema(value_type = Vec<Trace>)]
    traces: Vec<&'a Arc<Trace>>,
}

#[derive(Serialize, ToSchema)]
struct Gateway<'a> {
    name: &'a str,
    sends: &'a SendCounts,
    /// The objects that transactions are waiting for there, with their holders and waiters.
    #[schema(value_type = Vec<Object>)]
    holdups: &'a [Holdup],
}

/// Every node's health, counts, queues and sampled traces. It is the console's, and may change.
#[utoipa::path(
    get, path = "/v1/activity", tag = "cluster", params(Lately),
    responses((status = 200, body = Activity, description = "As of now")),
)]
pub async fn activity(
    State(api): Shared,
    Authorized { caller, .. }: Authorized,
    InQuery(lately): InQuery<Lately>,
) -> Reply {
    let _scan = api.wait_to_scan(&caller, tokio::time::Instant::now() + PATIENCE).await?;
    let glances = gather(&api, Duration::from_secs(lately.seconds.unwrap_or(60).into())).await;
    let statuses: Vec<_> = glances.iter().map(|glance| glance.status.clone()).collect();
    let catalog = api.node.catalog();
    ok(&Activity {
        cluster: ClusterView::new(&api, &catalog, &statuses),
        wait_bounds_ms: metrics::send_buckets().map(|seconds| seconds * 1000.0).collect(),
        gateways: glances.iter().map(|glance| Gateway::new(catalog.placement(), glance)).collect(),
        sampled: glances.iter().map(|glance| u64::from(glance.sampled)).sum(),
        hot: Hot::hottest(glances.iter().flat_map(|glance| glance.hot.clone())),
        traces: glances.iter().flat_map(|glance| &glance.traces).collect(),
    })
}

async fn gather(api: &Api, ended_within: Duration) -> Vec<Glance> {
    let nodes = api.node.catalog().placement().node_ids().len();
    let wanted = Wanted { ended_within, traces: (TRACES_MAX / nodes).max(1) as u8 };
    let (mut arriving, mut glances) = (api.node.gather(wanted), Vec::new());
    let everyone = async {
        while glances.len() < nodes && arriving.recv_many(&mut glances, nodes).await > 0 {}
    };
    // Whoever is silent is shown as such.
    let _ = tokio::time::timeout(PATIENCE, everyone).await;
    glances
}

impl<'a> Gateway<'a> {
    fn new(placement: &'a Placement, Glance { status, sends, holdups, .. }: &'a Glance) -> Self {
        Self { name: placement.name(status.node), sends, holdups }
    }
}
