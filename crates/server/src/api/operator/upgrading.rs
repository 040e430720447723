//! Finishing an upgrade.
//!
//! A node can go back to its old build just after it has shown the new one. So the new version is
//! first only *required*, and is used once every node has saved that and shut the old builds out.

use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::Command;
use hopwire_protocol::Build;
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{catalog, cluster};
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, input, ok};

const SAVED_WITHIN: Duration = Duration::from_secs(3);
const SURVEY_EVERY: Duration = Duration::from_millis(200);
const NODES_NAMED_MAX: usize = 10;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ProtocolInForce {
    /// A version of the protocol between nodes.
    protocol: u32,
}

/// Finishes an upgrade, after which no node can go back to a build that lacks this protocol.
///
/// It is `unsafe` while any node is silent, or does not speak it. A cluster that is there already,
/// or beyond, stays as it is.
#[utoipa::path(
    put, path = "/v1/protocol", tag = "cluster", operation_id = "finish_upgrade",
    request_body = ProtocolInForce,
    responses((status = 200, body = ProtocolInForce, description = "The version now in force")),
)]
pub async fn finish(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    let ProtocolInForce { protocol } =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    let before = catalog::refreshed(&api).await?.protocol();
    if protocol > before.required {
        if let Some(nodes) = laggards(&api, |build| build.speaks.contains(protocol)).await? {
            return Err(Code::Unsafe.because(format_args!(
                "not every node has shown that it speaks protocol {protocol}: {nodes}; start each \
                 with a build that does, or `hopwire revoke` one that is gone for good"
            )));
        }
        catalog::command(&api, &headers, Command::RequireProtocol(protocol)).await?;
    }
    if protocol > before.in_force {
        put_in_force(&api, &headers, protocol).await.map_err(|problem| {
            Code::Undecided.because(format_args!(
                "the cluster now requires protocol {protocol}, but may not use it yet ({}); finish \
                 the upgrade again once every node is up",
                problem.message()
            ))
        })?;
    }
    ok(&ProtocolInForce { protocol: api.node.catalog().protocol().in_force })
}

async fn put_in_force(api: &Api, headers: &HeaderMap, protocol: u32) -> Result<(), Problem> {
    let began = Instant::now();
    while let Some(nodes) = laggards(api, |build| build.requires >= protocol).await? {
        if began.elapsed() >= SAVED_WITHIN {
            return Err(Code::Undecided.because(format_args!("it is not saved on {nodes}")));
        }
        tokio::time::sleep(SURVEY_EVERY).await;
    }
    catalog::command(api, headers, Command::UseProtocol(protocol)).await
}

/// Names the nodes that are silent or not yet fit, if there are any.
async fn laggards(api: &Api, is_fit: impl Fn(&Build) -> bool) -> Result<Option<String>, Problem> {
    let (statuses, catalog) = (cluster::survey(api).await?, api.node.catalog());
    let describe = |node| {
        let name = catalog.placement().name(node);
        match statuses.iter().find(|status| status.node == node) {
            Some(status) if is_fit(&status.build) => None,
            Some(status) => Some(format!("{name}, which speaks {}", status.build.speaks)),
            None => Some(format!("{name}, which is silent")),
        }
    };
    let admitted = catalog.placement().nodes().filter(|&node| catalog.is_admitted(node));
    let mut nodes = Vec::from_iter(admitted.filter_map(describe));
    if nodes.len() > NODES_NAMED_MAX {
        let more = nodes.split_off(NODES_NAMED_MAX).len();
        nodes.push(format!("and {more} more"));
    }
    Ok((!nodes.is_empty()).then(|| nodes.join("; ")))
}
