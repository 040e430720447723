//! Taking a node out of the cluster.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use hopwire_balancer::{Objection, objection_to_draining};
use hopwire_directory::{Catalog, Command};
use hopwire_model::{GroupId, NodeId, Standing};
use hopwire_protocol::Status;
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::catalog;
use super::cluster::{SURVEYS_MAX, survey};
use crate::api::input::{InPath, InQuery};
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, ok};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Options {
    /// Go ahead even if some controllers will then lie in fewer regions, or outside their home.
    #[serde(default)]
    force: bool,
}

#[derive(Serialize, ToSchema)]
struct Progress {
    /// `active`, `draining` or `retired`.
    #[schema(value_type = String)]
    standing: Standing,
    /// How many it still holds.
    replicas: usize,
}

/// Moves every replica off a node, and then retires it for good. It returns at once.
#[utoipa::path(
    put, path = "/v1/nodes/{name}/drain", tag = "cluster",
    params(("name" = String, Path, description = "The node's"), Options, crate::api::input::Seen),
    responses(
        (status = 200, body = Progress, description = "It has begun, or had already"),
        (status = 409, body = Problem, description = "It would leave a controller unsafe"),
    ),
)]
pub async fn drain(
    State(api): Shared,
    InPath(name): InPath<String>,
    InQuery(Options { force }): InQuery<Options>,
    headers: HeaderMap,
) -> Reply {
    let before = catalog::refreshed(&api).await?;
    let (map, node) = (before.placement(), latest_named(&before, &name)?);
    if map.standing(node) == Standing::Active {
        let statuses = survey_patiently(&api, &before, node).await?;
        let is_up = |node| statuses.iter().any(|status| status.node == node);
        // The parts of a split controller share files, so one may need no room at all. A status can
        // name a child that is newer than the map.
        let is_whole = |&it: &_| map.founding_range(it).is_some() && map.children(it).count() == 0;
        let disks = statuses.iter().flat_map(|it| &it.load.disk);
        let sizes = disks.flat_map(|it| &it.replica_bytes).filter(|(it, _)| is_whole(it));
        let sizes = BTreeSet::from_iter(sizes.map(|&(it, bytes)| (GroupId::from(it), bytes)));
        let lacks_room = |node, group| {
            let Some(heir) = statuses.iter().find(|it| it.node == node) else { return false };
            let free = heir.load.disk.as_ref().map_or(u64::MAX, |it| it.free_bytes);
            let is_too_small = sizes.range((group, free)..(group, u64::MAX)).next().is_some();
            heir.is_disk_nearly_full || heir.load.cannot_store || is_too_small
        };
        let why = match objection_to_draining(map, node, is_up, lacks_room) {
            Some(Objection::NoRoom(group)) => Some(format!(
                "no working node is left to take {name}'s replica of {group}; have another join first"
            )),
            Some(Objection::NoMajority(group)) => Some(format!(
                "most replicas of {group} are down, so none can move; bring them back first"
            )),
            Some(Objection::WorseLayout(group)) if !force => Some(format!(
                "no other working node in {} can take {name}'s replica of {group}; have one join \
                 there first, or force it into another region",
                map.region_name(map.region(node))
            )),
            _ => None,
        };
        why.map_or(Ok(()), |why| Err(Code::Unsafe.because(why)))?;
    }
    let is_active = map.standing(node) == Standing::Active;
    if force && (is_active || before.drains_keeping_layout().any(|it| it == node)) {
        let command = Command::SetStanding { node, standing: Standing::Draining };
        catalog::replace(&api, &headers, command).await?;
    } else if is_active {
        catalog::replace(&api, &headers, Command::DrainKeepingLayout(node)).await?;
    }
    progress(&api, node)
}

/// Stops draining a node. The balancer gives it replicas again.
#[utoipa::path(
    delete, path = "/v1/nodes/{name}/drain", tag = "cluster",
    params(("name" = String, Path, description = "The node's"), crate::api::input::Seen),
    responses((status = 200, body = Progress, description = "It is active")),
)]
pub async fn keep(State(api): Shared, InPath(name): InPath<String>, headers: HeaderMap) -> Reply {
    let node = latest_named(&*catalog::refreshed(&api).await?, &name)?;
    let command = Command::SetStanding { node, standing: Standing::Active };
    catalog::replace(&api, &headers, command).await?;
    progress(&api, node)
}

/// How far a node has been drained.
#[utoipa::path(
    get, path = "/v1/nodes/{name}/drain", tag = "cluster",
    params(("name" = String, Path, description = "The node's")),
    responses((status = 200, body = Progress, description = "Of the latest node of that name")),
)]
pub async fn look(State(api): Shared, InPath(name): InPath<String>) -> Reply {
    progress(&api, latest_named(&*catalog::refreshed(&api).await?, &name)?)
}

/// A refusal is a lasting answer, so one late status must not make an heir pass for dead.
async fn survey_patiently(
    api: &Api,
    catalog: &Catalog,
    leaver: NodeId,
) -> Result<Vec<Status>, Problem> {
    let mut statuses = BTreeMap::new();
    for _ in 0..SURVEYS_MAX {
        statuses.extend(survey(api).await?.into_iter().map(|it| (it.node, it)));
        let mut others = catalog.placement().nodes().filter(|&it| it != leaver);
        if others.all(|it| statuses.contains_key(&it) || !catalog.is_admitted(it)) {
            break;
        }
    }
    Ok(statuses.into_values().collect())
}

/// Retired or not.
fn latest_named(catalog: &Catalog, name: &str) -> Result<NodeId, Problem> {
    let map = catalog.placement();
    map.node_ids().filter(|&node| map.name(node) == name).last().ok_or_else(|| {
        Code::UnknownNode
            .because("this cluster has no such node; `hopwire status` lists those it has")
    })
}

fn progress(api: &Api, node: NodeId) -> Reply {
    let catalog = api.node.catalog();
    let map = catalog.placement();
    ok(&Progress { standing: map.standing(node), replicas: map.groups_on(node).count() })
}
