//! The nodes that a client may use. It costs no message between nodes, so clients can ask often.

use hopwire_model::{ControllerId, Standing};
use serde::Serialize;
use utoipa::ToSchema;

use crate::api::limits::reading::Reading;
use crate::api::{Reply, ok_in};

#[derive(Serialize, ToSchema)]
struct NodeList<'a> {
    /// Of two answers, the one with the higher version is the later.
    version: u64,
    /// All but the retired, whether they are up or not.
    nodes: Vec<ListedNode<'a>>,
}

#[derive(Serialize, ToSchema)]
struct ListedNode<'a> {
    name: &'a str,
    region: &'a str,
    url: String,
    /// It is being drained, or its machine has been revoked. Send it nothing new.
    leaving: bool,
    /// Those of which it serves a replica.
    controllers: Vec<u16>,
    /// Those of them that it leads when all is well.
    leads: Vec<u16>,
}

/// Where the nodes are, so that a client can follow a cluster as it grows and shrinks.
#[utoipa::path(
    get, path = "/v1/nodes", tag = "cluster", params(crate::api::input::Timeout),
    responses((status = 200, body = NodeList, description = "Usually under a second old")),
)]
pub async fn nodes(reading: Reading) -> Reply {
    let api = &reading.api;
    let catalog = api.node.catalog();
    let map = catalog.placement();
    let view = |node| {
        let served = || map.controllers().filter(move |&it| map.replicas(it).serves(node));
        let leads = |&it: &ControllerId| map.replicas(it).preferred_leader == node;
        ListedNode {
            name: map.name(node),
            region: map.region_name(map.region(node)),
            url: api.address(&catalog, node).url,
            leaving: map.standing(node) != Standing::Active || catalog.is_revoked(node),
            controllers: served().map(|it| it.0).collect(),
            leads: served().filter(leads).map(|it| it.0).collect(),
        }
    };
    ok_in(
        reading.reservation(),
        &NodeList { version: catalog.version().0, nodes: map.nodes().map(view).collect() },
    )
}
