//! How the API shows a node and its replicas.

use std::borrow::Cow;

use std::collections::BTreeMap;

use hopwire_directory::{Catalog, WallOffset};
use hopwire_model::{GroupId, Health, Layout, NodeId, ObjectId, Placement, Service, Standing};
use hopwire_protocol::{BlockedLetter, Counters, InDoubt, ReplicaStatus, Status};
use serde::Serialize;
use utoipa::ToSchema;

use super::balance::{BalancerView, LoadView};
use super::outages::OutageView;
use crate::api::Api;
use crate::api::operator::backup::BackupView;
use crate::api::operator::quotas::ShortOfStorage;
use hopwire_machine::config::NodeAddress;

#[derive(Serialize, ToSchema)]
pub struct ClusterView<'a> {
    cluster_id: String,
    controllers: usize,
    /// `spread` or `homed`.
    #[schema(value_type = String)]
    placement: Layout,
    /// Injected between regions, one way.
    link_delay_ms: f64,
    /// Of this node's copy, which may be behind.
    catalog_version: u64,
    /// By that copy: it was halted or restored and has not been opened since, or it is `unconfirmed`.
    closed: bool,
    /// Null unless machines have rebooted or the cluster was restored, and no operator has yet confirmed where the history ends.
    unconfirmed: Option<UnconfirmedView>,
    /// The version of the protocol between nodes that is in force.
    protocol: u32,
    /// The version that every node's build must speak. It is higher while an upgrade is half finished.
    protocol_required: u32,
    /// Where old history goes. Null if it all stays on the nodes.
    archive: Option<String>,
    /// Null if no follower has reported to this node since the node started.
    backup: Option<BackupView>,
    /// Whether a backup has shown this node that the cluster has gone back in time. It then refuses to open.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    went_back: bool,
    /// When the authority of this node's certificate ends, in RFC 3339. Left out if it never does.
    #[serde(skip_serializing_if = "Option::is_none")]
    authority_expires: Option<String>,
    nodes: Vec<NodeView<'a>>,
    balancer: BalancerView<'a>,
    /// The groups that are stopped until a node returns or is replaced.
    outages: Vec<OutageView<'a>>,
    /// The members that have used 90% of their storage quotas.
    short_of_storage: Vec<ShortOfStorage>,
    /// The TypeScript programs in force that an earlier release built, which keep the bugs of its
    /// JavaScript engine until they are built again. Left out if there are none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    on_earlier_engines: Vec<&'a str>,
}

#[derive(Serialize, ToSchema)]
struct UnconfirmedView {
    /// The name to give to `hopwire node --closure`.
    closure: String,
    /// The cluster has been started from the folders that a restore wrote.
    restored: bool,
    /// Whose machines rebooted. Null for the directory.
    controller: Option<u16>,
    /// Why the last evidence was refused, an operator's or a following backup's. Null if none was.
    refusal: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct NodeView<'a> {
    name: &'a str,
    region: &'a str,
    peer: String,
    url: String,
    /// Its replicas are being moved away, and it will then be retired.
    draining: bool,
    /// Over the last second.
    load: Option<LoadView>,
    /// It replied in time. If not, what it would have reported is false, zero, empty or null.
    up: bool,
    /// All its replicas have caught up, and it can tell the time.
    ready: bool,
    /// How much of its usual work it takes. Left out if it is down, or takes it all.
    #[serde(skip_serializing_if = "Option::is_none")]
    service: Option<ServiceView>,
    /// Its machine has been shut out.
    revoked: bool,
    /// The binary that runs it.
    build: Option<BuildView<'a>>,
    /// Null without TLS.
    certificate: Option<CertificateView>,
    /// A group that needs it takes no new work until it has more free space.
    disk_nearly_full: bool,
    /// Where the directory has a replica: how far most wall clocks are `ahead_ms` of the cluster's
    /// time, and whether following them `needs_operator`. Null if they do not agree.
    #[schema(value_type = Option<Object>)]
    wall_offset: Option<WallOffset>,
    /// The node whose monotonic clock has stood still, jumped or run at a wrong rate in the last
    /// minute, as seen from this one.
    wrong_clock: Option<&'a str>,
    /// The peers whose clocks part from its own faster than Hopwire assumes, each with how many
    /// parts per million it gains.
    drifting_peers: BTreeMap<&'a str, i32>,
    /// The peers that it reaches only through a third node.
    broken_links: Vec<DetourView<'a>>,
    /// The write-ahead log that its replicas share.
    log: Option<DiskView<'a>>,
    /// One for each group that is placed on it, running or not.
    replicas: Vec<ReplicaView<'a>>,
    #[schema(value_type = Option<Object>)]
    counters: Option<&'a Counters>,
}

#[derive(Serialize, ToSchema)]
struct ServiceView {
    /// `serving`, `follower_only` or `out`.
    state: &'static str,
    /// The percentage of its usual programs and clients that it takes.
    share: u8,
    /// `cores`, `disk`, `returning`, `catching_up` or `cut_off`. Null if the node has not said.
    cause: Option<&'static str>,
}

#[derive(Serialize, ToSchema)]
struct BuildView<'a> {
    /// Its release and commit.
    version: &'a str,
    oldest_protocol: u32,
    newest_protocol: u32,
}

#[derive(Serialize, ToSchema)]
struct CertificateView {
    /// When it ends, or its authority if that is sooner, in RFC 3339. It is 1970 if the node has none
    /// that a client would accept.
    expires: String,
    /// It has asked for another, and no signer answers.
    overdue: bool,
    /// It has the authority's key, and renews the others' certificates.
    signer: bool,
}

#[derive(Serialize, ToSchema)]
struct DetourView<'a> {
    to: &'a str,
    through: &'a str,
}

#[derive(Serialize, ToSchema)]
struct ReplicaView<'a> {
    /// Null for the directory.
    controller: Option<u16>,
    /// It is being made here, and does not serve yet.
    arriving: bool,
    /// How fast its log grows, which is the balancer's measure of its work.
    log_bytes_per_second: u64,
    /// Its node is up, and it has not stopped for a fault of its own.
    running: bool,
    /// It has caught up.
    ready: bool,
    /// It was silent for long, and has no vote until it has caught up.
    demoted: bool,
    /// It leads its group.
    leader: bool,
    /// The node whose replica it follows, which is its own if it leads.
    led_by: Option<&'a str>,
    /// The nodes that must answer before it may rejoin its group.
    waiting_for: Vec<&'a str>,
    /// Yes votes whose outcome it does not know yet.
    pending: u32,
    /// Outcomes that it keeps in case another participant asks.
    remembered: u32,
    /// Objects that are leased.
    leases: u32,
    in_doubt: Vec<InDoubtView<'a>>,
    /// The oldest letters whose turn came more than 5 seconds ago, on a leader.
    blocked_letters: Vec<BlockedLetterView<'a>>,
    /// Summed over all controllers: the letters that were refused. After a split one can be negative.
    letters_refused: i64,
    disk: Option<DiskView<'a>>,
    /// Sealed files that are not yet verified in the archive, and so cannot leave its disk.
    files_to_archive: u32,
    /// How the archive failed it in the last minute, unless it has archived a file since.
    archive_failure: Option<&'a str>,
    #[schema(value_type = Option<Object>)]
    consensus: Option<&'a hopwire_consensus::Status>,
}

/// The counts are since the replica, or for the log its node, last started.
#[derive(Serialize, ToSchema)]
struct DiskView<'a> {
    /// What has been found, and is not yet repaired.
    damage: Vec<DamageView<'a>>,
    found: u64,
    repaired: u64,
    /// How often the scrubber has read everything.
    scrubs: u64,
    /// The first segment in which its history was found to differ from a peer's.
    #[serde(skip_serializing_if = "Option::is_none")]
    diverged_at: Option<u32>,
}

#[derive(Serialize, ToSchema)]
struct DamageView<'a> {
    what: Cow<'a, str>,
    /// Both peers have answered, and neither had a sound copy.
    unrepairable: bool,
}

/// An attempt whose holds must stay until other controllers answer.
#[derive(Serialize, ToSchema)]
struct InDoubtView<'a> {
    attempt: String,
    waited_ms: u64,
    #[schema(value_type = Vec<String>)]
    holds: &'a [ObjectId],
    waiting_for: Vec<u16>,
}

/// A letter that is being tried again and again.
#[derive(Serialize, ToSchema)]
struct BlockedLetterView<'a> {
    #[schema(value_type = String)]
    letter: &'a ObjectId,
    waited_ms: u64,
    /// How many letters from its sender to its target wait for it.
    behind: u32,
    reason: &'a str,
}

impl<'a> ClusterView<'a> {
    pub fn new(api: &Api, catalog: &'a Catalog, statuses: &'a [Status]) -> Self {
        let placement = catalog.placement();
        let status_of = |node| statuses.iter().find(|status| status.node == node);
        let view = |node| NodeView::new(api, catalog, node, status_of(node));
        Self {
            cluster_id: api.config.cluster_id.to_string(),
            controllers: placement.controllers().len(),
            placement: api.config.layout,
            link_delay_ms: api.config.link_delay.as_micros() as f64 / 1000.0,
            catalog_version: catalog.version().0,
            closed: catalog.is_closed(),
            unconfirmed: catalog.unconfirmed().map(|it| UnconfirmedView {
                closure: it.name.to_string(),
                restored: it.is_restored,
                controller: it.rebooted.controller().map(|controller| controller.0),
                refusal: it.mismatch().map(|mismatch| mismatch.to_string()),
            }),
            protocol: catalog.protocol().in_force,
            protocol_required: catalog.protocol().required,
            archive: api.config.archive.as_ref().map(|archive| archive.url.to_string()),
            backup: BackupView::of(api),
            went_back: api.went_back.is_known(),
            authority_expires: (api.metrics.authority_end())
                .map(|end| hopwire_machine::clock::as_date(end).to_string()),
            nodes: placement.nodes().map(view).collect(),
            short_of_storage: ShortOfStorage::all(catalog, &api.node.stored()),
            on_earlier_engines: (catalog.programs().filter(|it| it.is_on_an_earlier_engine()))
                .map(|program| &*program.schema.name)
                .collect(),
            balancer: BalancerView::new(catalog, statuses),
            outages: OutageView::all(placement, &Vec::from_iter(catalog.revoked()), statuses),
        }
    }
}

impl<'a> NodeView<'a> {
    pub fn new(api: &Api, catalog: &'a Catalog, node: NodeId, status: Option<&'a Status>) -> Self {
        let (placement, NodeAddress { peer, url }) =
            (catalog.placement(), api.address(catalog, node));
        let detour = |&(to, through)| DetourView {
            to: placement.name(to),
            through: placement.name(through),
        };
        let replica = |group| ReplicaView::new(placement, (node, group), status);
        Self {
            name: placement.name(node),
            region: placement.region_name(placement.region(node)),
            peer,
            url,
            draining: placement.standing(node) == Standing::Draining,
            load: status.map(|status| LoadView::of(&status.load)),
            up: status.is_some(),
            ready: status.is_some_and(|status| status.ready),
            service: status.and_then(|_| ServiceView::of(api.node.service_of(node))),
            revoked: catalog.is_revoked(node),
            build: status.map(|Status { build, .. }| BuildView {
                version: &build.version,
                oldest_protocol: build.speaks.oldest,
                newest_protocol: build.speaks.newest,
            }),
            certificate: status.and_then(|up| up.certificate).map(|it| CertificateView {
                expires: hopwire_machine::clock::as_date(it.expires).to_string(),
                overdue: it.is_overdue,
                signer: it.is_signer,
            }),
            disk_nearly_full: status.is_some_and(|status| status.is_disk_nearly_full),
            wall_offset: status.and_then(|status| status.wall_offset),
            wrong_clock: (status.and_then(|status| status.wrong_clock))
                .filter(|&it| placement.has_node(it))
                .map(|it| placement.name(it)),
            drifting_peers: (status.iter().flat_map(|up| &up.drifts))
                .map(|&(peer, ppm)| (placement.name(peer), ppm))
                .collect(),
            broken_links: status.iter().flat_map(|up| &up.detours).map(detour).collect(),
            log: status.map(|status| DiskView::new(&status.log, None)),
            replicas: placement.groups_on(node).map(replica).collect(),
            counters: status.map(|status| &status.counters),
        }
    }
}

impl ServiceView {
    fn of(service @ Service { state, share, cause }: Service) -> Option<Self> {
        let view = Self { state: state.name(), share, cause: cause.map(|it| it.name()) };
        (!service.is_full()).then_some(view)
    }
}

impl<'a> ReplicaView<'a> {
    fn new(
        placement: &'a Placement,
        (node, group): (NodeId, GroupId),
        of_node: Option<&'a Status>,
    ) -> Self {
        let status = of_node.and_then(|up| up.replica(group));
        let mut loads = of_node.iter().flat_map(|up| &up.load.replicas);
        let load = loads.find(|load| group == load.controller.into());
        let leader = status.and_then(|status| status.leader);
        let awaited = status.iter().flat_map(|up| up.waiting_for());
        Self {
            controller: group.controller().map(|controller| controller.0),
            arriving: !placement.replicas(group).serves(node),
            log_bytes_per_second: load.map_or(0, |load| load.log_bytes_per_second),
            running: status.is_some(),
            ready: status.is_some_and(|status| status.consensus.ready),
            demoted: status.is_some_and(|status| status.consensus.awaits_promotion),
            leader: leader == Some(node),
            led_by: leader.map(|leader| placement.name(leader)),
            waiting_for: awaited
                .filter(|&node| placement.has_node(node))
                .map(|node| placement.name(node))
                .collect(),
            pending: status.map_or(0, |status| status.pending),
            remembered: status.map_or(0, |status| status.remembered),
            leases: status.map_or(0, |status| status.leases),
            in_doubt: status.iter().flat_map(|up| &up.in_doubt).map(InDoubtView::of).collect(),
            blocked_letters: (status.iter().flat_map(|up| &up.letters.oldest_blocked))
                .map(BlockedLetterView::of)
                .collect(),
            letters_refused: status.map_or(0, |status| status.letters.refused),
            disk: status.map(DiskView::of),
            files_to_archive: status.map_or(0, |status| status.archive.files_waiting),
            archive_failure: status.and_then(|status| status.archive.failure.as_deref()),
            consensus: status.map(|status| &status.consensus),
        }
    }
}

impl<'a> DiskView<'a> {
    fn of(ReplicaStatus { disk, consensus, .. }: &'a ReplicaStatus) -> Self {
        let gap = consensus.gap.map(|gap| {
            (format!("the log lacks entries before {}", gap.before.index).into(), gap.is_stuck)
        });
        let lost = consensus.lost_commit.map(|commit| {
            let index = commit.index;
            (format!("its group has lost commits up to {index}; keep this disk").into(), true)
        });
        Self::new(disk, gap.or(lost))
    }

    fn new(disk: &'a Health, gap: Option<(Cow<'a, str>, bool)>) -> Self {
        let stored = disk.repairs.iter().map(|it| (Cow::from(&it.damage.what), it.is_stuck));
        let damage =
            stored.chain(gap).map(|(what, unrepairable)| DamageView { what, unrepairable });
        let Health { found, repaired, scrubs, diverged_at, .. } = *disk;
        Self { damage: damage.collect(), found, repaired, scrubs, diverged_at }
    }
}

impl<'a> InDoubtView<'a> {
    fn of(InDoubt { attempt, waited, holds, waiting_for }: &'a InDoubt) -> Self {
        Self {
            attempt: format!("{:016x}", attempt.serial),
            waited_ms: waited.as_millis() as u64,
            holds,
            waiting_for: waiting_for.iter().map(|controller| controller.0).collect(),
        }
    }
}

impl<'a> BlockedLetterView<'a> {
    fn of(BlockedLetter { letter, waited, behind, reason }: &'a BlockedLetter) -> Self {
        Self { letter, waited_ms: waited.as_millis() as u64, behind: *behind, reason }
    }
}
