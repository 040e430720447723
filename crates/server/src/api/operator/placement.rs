//! Where each group's replicas are, and which of them lead.

use axum::extract::State;
use hopwire_model::{ControllerId, GroupId, KeyRange, NodeId, Placement};
use hopwire_protocol::Status;
use serde::Serialize;
use utoipa::ToSchema;

use super::cluster::{survey, surveyed};
use crate::api::input::Timeout;
use crate::api::limits::reading::Reading;
use crate::api::{Reply, Shared, ok, ok_in};

#[derive(Serialize, ToSchema)]
struct PlacementView<'a> {
    /// Rises whenever a replica or a range moves. An election does not change it.
    version: u64,
    directory: GroupView<'a>,
    /// In order of id.
    controllers: Vec<GroupView<'a>>,
    /// Those that have been ordered, and have not ended.
    splits: Vec<SplitView>,
}

#[derive(Serialize, ToSchema)]
struct SplitView {
    parent: u16,
    child: u16,
}

#[derive(Serialize, ToSchema)]
struct GroupView<'a> {
    /// Null for the directory.
    id: Option<u16>,
    /// Null if no node that replied leads it.
    leader: Option<&'a str>,
    /// The node that leads it when all is well.
    preferred_leader: &'a str,
    /// The nodes that hold its replicas.
    replicas: Vec<&'a str>,
    /// The keys that it owns. Null for the directory.
    range: Option<RangeView>,
    /// The controller that it was split from. Null for those that the cluster began with.
    parent: Option<u16>,
}

/// Both ends are included. Each is 16 hexadecimal digits.
#[derive(Serialize, ToSchema)]
struct RangeView {
    first: String,
    last: String,
}

#[derive(Serialize, ToSchema)]
struct Controllers {
    /// Each controller's replicas, in order of its id.
    controllers: Vec<Vec<SourceView>>,
    /// Each controller's keys, in the same order. They cover every key once.
    ranges: Vec<OwnedRange>,
    /// How long a key is remembered, at least.
    receipt_retention_ms: u64,
    /// How far from its date a dated id can be created.
    dated_id_window_ms: u64,
}

#[derive(Serialize, ToSchema)]
struct OwnedRange {
    controller: u16,
    range: RangeView,
}

/// As much of a replica as an auditor needs, to choose one to read from.
#[derive(Serialize, ToSchema)]
struct SourceView {
    url: String,
    ready: bool,
    leader: bool,
}

impl<'a> GroupView<'a> {
    fn new(placement: &'a Placement, group: GroupId, statuses: &[Status]) -> Self {
        let (controller, replicas) = (group.controller(), placement.replicas(group));
        let range = controller.map(|controller| placement.range(controller));
        Self {
            id: controller.map(|controller| controller.0),
            leader: leader(group, statuses).map(|leader| placement.name(leader)),
            preferred_leader: placement.name(replicas.preferred_leader),
            replicas: replicas.nodes().map(|node| placement.name(node)).collect(),
            range: range.map(RangeView::of),
            parent: controller.and_then(|it| placement.parent(it)).map(|it| it.0),
        }
    }
}

impl RangeView {
    fn of(KeyRange { first, last }: KeyRange) -> Self {
        Self { first: first.to_string(), last: last.to_string() }
    }
}

/// A deposed leader may not know it yet, so the latest term counts.
fn leader(group: GroupId, statuses: &[Status]) -> Option<NodeId> {
    let claims = statuses.iter().filter_map(|status| {
        let replica = status.replica(group)?;
        (replica.leader == Some(status.node)).then_some((replica.consensus.term, status.node))
    });
    claims.max().map(|(_, node)| node)
}

/// The nodes that hold each group's replicas, its leader, and each controller's keys.
#[utoipa::path(
    get, path = "/v1/placement", tag = "cluster",
    responses((status = 200, body = PlacementView, description = "Nodes go by name")),
)]
pub async fn placement(State(api): Shared) -> Reply {
    let (statuses, catalog) = (survey(&api).await?, api.node.catalog());
    let placement = catalog.placement();
    let view = |group| GroupView::new(placement, group, &statuses);
    ok(&PlacementView {
        version: placement.version().0,
        directory: view(GroupId::Directory),
        controllers: placement.controllers().map(|id| view(id.into())).collect(),
        splits: (placement.split_orders().iter())
            .map(|it| SplitView { parent: it.parent.0, child: it.child.0 })
            .collect(),
    })
}

/// Each controller's keys, where its replicas can be read, and which of them follow.
#[utoipa::path(
    get, path = "/v1/controllers", tag = "audit", params(Timeout),
    responses((status = 200, body = Controllers, description = "Every replica, up or not, but none on a revoked machine")),
)]
pub async fn controllers(mut reading: Reading) -> Reply {
    reading.confirm().await?;
    reading.wait_to_scan().await?;
    let (statuses, api) = (surveyed(reading.survey().await)?, &reading.api);
    let catalog = api.node.catalog();
    let sources = |controller| {
        let view = |node| {
            let status = statuses.iter().find(|status| status.node == node);
            let replica = status.and_then(|status| status.replica(controller));
            SourceView {
                url: api.address(&catalog, node).url,
                ready: replica.is_some_and(|replica| replica.consensus.ready),
                leader: replica.is_some_and(|replica| replica.leader == Some(node)),
            }
        };
        // A reader shows these URLs its token.
        let nodes = catalog.placement().replicas(controller).nodes();
        nodes.filter(|&node| catalog.is_admitted(node)).map(view).collect()
    };
    let owned = |id: ControllerId| OwnedRange {
        controller: id.0,
        range: RangeView::of(catalog.placement().range(id)),
    };
    ok_in(
        reading.reservation(),
        &Controllers {
            controllers: catalog.placement().controllers().map(sources).collect(),
            ranges: catalog.placement().controllers().map(owned).collect(),
            receipt_retention_ms: api.config.receipt_retention.as_millis() as u64,
            dated_id_window_ms: api.config.dated_id_window.as_millis() as u64,
        },
    )
}
