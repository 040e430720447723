//! Splitting a controller at an operator's word.

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::Command;
use hopwire_model::{ControllerId, Key, Placement};
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::catalog;
use crate::api::input::{self, InPath};
use crate::api::problem::Code;
use crate::api::{Reply, Shared, ok};

#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Wanted {
    /// The child's first key, as 16 hexadecimal digits. Without it, the median of the recent load.
    at: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Ordered {
    parent: u16,
    child: u16,
    /// Of the placement. In any from this one on, the order has ended once `splits` lacks it. The child
    /// is then among the `controllers`, unless the parent could not drain and gave up.
    version: u64,
}

/// Gives the upper part of a controller's keys to a new one, on the same nodes. It returns at once.
///
/// The answer is `overtaken` while the controller is being moved, or is part of another split. So it
/// is if a split of the controller was ordered after `Hopwire-Seen`, since a late copy would split again.
#[utoipa::path(
    post, path = "/v1/controllers/{controller}/split", tag = "cluster",
    params(("controller" = u16, Path), input::Seen), request_body = Option<Wanted>,
    responses((status = 200, body = Ordered, description = "It has been ordered, or was under way")),
)]
pub async fn split(
    State(api): Shared,
    InPath(controller): InPath<u16>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let body = input::body(body, input::JSON_BYTES_MAX, None).await?;
    let Wanted { at } = if body.is_empty() { Wanted::default() } else { input::parse_json(&body)? };
    let at = at.as_deref().map(str::parse::<Key>).transpose();
    let at = at.map_err(|why| Code::InvalidParameter.because(why))?;
    catalog::require_seen(&api, &headers).await?;
    let (parent, before) = (ControllerId(controller), catalog::refreshed(&api).await?);
    let map = before.placement();
    if !map.has_keys(parent) {
        return Err(Code::NotFound.because("no such controller; /v1/placement lists them"));
    }
    if let Some(order) = map.split_order(parent).filter(|it| (it.parent, it.at) == (parent, at)) {
        return ordered(map, parent, order.child);
    }
    let step = map.split_step(parent, at);
    catalog::replace(&api, &headers, Command::Place(step)).await?;
    let after = api.node.catalog();
    let child = after.placement().children(parent).find(|&it| !map.has_controller(it));
    let lost = || Code::Undecided.because("this node restarted meanwhile; look at /v1/placement");
    ordered(after.placement(), parent, child.ok_or_else(lost)?)
}

fn ordered(map: &Placement, parent: ControllerId, child: ControllerId) -> Reply {
    ok(&Ordered { parent: parent.0, child: child.0, version: map.version().0 })
}
