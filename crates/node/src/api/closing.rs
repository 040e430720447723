//! Closing a cluster and opening it, and the restores that led to it.

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::Command;
use http::request::Parts;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::reading::Reading;
use super::{Reply, Shared, catalog, input, ok, ok_in};

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Closed {
    /// While it is, no send runs, no letter is delivered, and members cannot read.
    closed: bool,
}

#[derive(Serialize, ToSchema)]
struct ErasView {
    /// Oldest first. Empty for a cluster that was not made by a restore.
    eras: Vec<EraView>,
}

#[derive(Serialize, ToSchema)]
struct EraView {
    /// The cut to which the cluster was restored.
    after: String,
    /// What the history identifiers above that cut end with, up to the next era's.
    tag: String,
}

/// Closes the cluster, or opens it. It holds for every request that is made after the answer.
#[utoipa::path(
    put, path = "/v1/closed", tag = "cluster", params(input::Seen), request_body = Closed,
    responses((status = 200, body = Closed, description = "The directory has saved it")),
)]
pub async fn set(State(api): Shared, head: Parts, body: Body) -> Reply {
    let wanted: Closed = input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    catalog::replace(&api, &head, Command::SetClosed(wanted.closed)).await?;
    ok(&wanted)
}

/// The restores that led to this cluster.
#[utoipa::path(
    get, path = "/v1/eras", tag = "audit", params(input::Timeout),
    responses((status = 200, body = ErasView, description = "One era for each restore")),
)]
pub async fn eras(reading: Reading) -> Reply {
    reading.confirm().await?;
    let eras = reading.eras().await?.spelled().map(|(after, tag)| EraView { after, tag }).collect();
    ok_in(reading.place(), &ErasView { eras })
}
