//! Listing and setting the cluster's switches.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::{Catalog, Command, Switch};
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::catalog;
use crate::api::input::{self, InPath};
use crate::api::{Reply, Shared, ok};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Position {
    on: bool,
}

/// Whether each is on, by name.
#[derive(Serialize, ToSchema)]
#[schema(value_type = BTreeMap<String, bool>)]
struct SwitchList(BTreeMap<Switch, bool>);

impl SwitchList {
    fn of(catalog: &Catalog) -> Self {
        Self(Switch::ALL.iter().map(|&switch| (switch, catalog.is_on(switch))).collect())
    }
}

/// What can be switched off for the whole cluster.
#[utoipa::path(
    get, path = "/v1/switches", tag = "cluster", operation_id = "list_switches",
    responses((status = 200, body = SwitchList, description = "Each is on until it is switched off")),
)]
pub async fn list(State(api): Shared) -> Reply {
    ok(&SwitchList::of(&*catalog::refreshed(&api).await?))
}

/// Turns one on or off. Nodes hear of it within about half a second.
#[utoipa::path(
    put, path = "/v1/switches/{name}", tag = "cluster", operation_id = "set_switch",
    params(("name" = String, Path, example = "leases"), crate::api::input::Seen), request_body = Position,
    responses((status = 200, body = SwitchList, description = "The directory has saved it")),
)]
pub async fn set(
    State(api): Shared,
    InPath(switch): InPath<Switch>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let Position { on } =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    catalog::replace(&api, &headers, Command::SetSwitch { switch, is_on: on }).await?;
    ok(&SwitchList::of(&api.node.catalog()))
}
