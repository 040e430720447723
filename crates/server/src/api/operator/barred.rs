//! Where the cluster's former machines were. A command asks this before it shows anyone its token.

use std::collections::BTreeSet;

use axum::extract::State;
use hopwire_machine::barred::{BarredUrls, digest_of};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::api::input::InQuery;
use crate::api::{Reply, Shared, ok};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Options {
    /// The name of a node that is about to be revoked. It is listed too.
    also: Option<String>,
}

/// The URLs of revoked and retired machines, except those that a node has now.
#[utoipa::path(
    get, path = "/barred", tag = "cluster", security(()), params(Options),
    responses((status = 200, body = BarredUrls, description = "For the `hopwire` command")),
)]
pub async fn barred(State(api): Shared, InQuery(Options { also }): InQuery<Options>) -> Reply {
    let catalog = api.node.catalog();
    let map = catalog.placement();
    let stays = |node| catalog.is_admitted(node) && also.as_deref() != Some(map.name(node));
    let (mut digests, mut in_use) = (BTreeSet::new(), Vec::new());
    for node in map.node_ids() {
        if stays(node) {
            in_use.push(api.address(&catalog, node).url);
        } else if catalog.address(node).is_some() {
            digests.insert(digest_of(&api.address(&catalog, node).url));
        }
    }
    // An operator's file may still have the address at which a machine was founded.
    let listed = api.config.listed().filter(|it| map.has_node(it.id) && !stays(it.id));
    digests.extend(listed.map(|it| digest_of(&it.address.url)));
    if !digests.is_empty() {
        for url in in_use {
            digests.remove(&digest_of(&url));
        }
    }
    ok(&BarredUrls { version: catalog.version().0, digests })
}
