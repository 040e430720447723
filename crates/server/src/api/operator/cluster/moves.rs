//! Moves that a rehearsal orders in the balancer's place.

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::Command;
use hopwire_model::{ControllerId, GroupId, Reason, Step};
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::{Reply, Shared, input, ok};

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Order {
    controller: u16,
    /// The names of all that are to have a replica. The first is to lead.
    nodes: Vec<String>,
}

/// Orders a controller onto some nodes, even while it is moving. Only with `rehearsal = true`.
#[utoipa::path(
    put, path = "/v1/rehearsal/moves", tag = "cluster", request_body = Order,
    responses((status = 200, body = Order, description = "The directory has saved it")),
)]
pub async fn order(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    let order: Order = input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    let (latest, group) = (catalog::refreshed(&api).await?, ControllerId(order.controller).into());
    let map = latest.placement();
    let node = |name: &String| {
        map.node_named(name).ok_or_else(|| Code::UnknownNode.because("there is no such node"))
    };
    let nodes = order.nodes.iter().map(node).collect::<Result<Vec<_>, Problem>>()?;
    let (&leader, group): (_, GroupId) = (nodes.first().zip(map.has_group(group).then_some(group)))
        .ok_or_else(|| Code::InvalidArguments.because("name a controller, and its nodes"))?;
    let after = map.replicas(group).epoch;
    let step = Step::Order { group, after, nodes, leader, reason: Reason::Load };
    catalog::command(&api, &headers, Command::Place(step)).await?;
    ok(&order)
}
