//! What a node knows of the cluster. One task keeps it up to date, and all read it without a lock.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwap, Guard};
use hopwire_clock::Clock;
use hopwire_directory::{Catalog, CatalogVersion, Freshness, SettledMark, Vouched};
use hopwire_model::{ControllerId, Moment, NodeId, Placement, Revision, StoredBytes, Time};
use hopwire_protocol::Pool;

use crate::timing::FUTURE_SLACK;
use crate::{Dates, Leases, Limits, Peers, Programs, Timing};

/// A serial is a node's id, of up to 14 bits, and a count, which starts in the lower half of its
/// range. That leaves the top bit free.
const COUNT_BITS: u32 = 49;

pub struct Knowledge {
    pub me: NodeId,
    pub timing: Timing,
    pub limits: Limits,
    pub peers: Peers,
    pub programs: Programs,
    pub leases: Leases,
    pub dates: Dates,
    /// For programs, reads and leader requests that wait.
    pub pool: Pool,
    /// For transactions that have run, until their gateway or lane has done with them. Each stage has a pool
    /// of its own, or what a payer holds in one could leave no room for the step that would free it.
    pub results: Pool,
    /// For messages that wait for a link, or have half come in.
    pub transit: Pool,
    snapshot: ArcSwap<Snapshot>,
    last_serial: Apart<AtomicU64>,
}

/// Every thread writes it, so it shares no cache line with what they only read.
#[repr(align(128))]
struct Apart<T>(T);

/// What the directory has said so far.
pub struct Snapshot {
    pub clock: Clock,
    /// By the polls alone. See [`View::said_time`].
    pub said: Time,
    pub said_version: CatalogVersion,
    /// A fresh time from before any jump of the last second, and when it was read.
    pub steady: Option<(Moment, Time)>,
    /// The node whose monotonic clock has lately seemed wrong from here.
    pub wrong_clock: Option<NodeId>,
    /// The last time that this node heard of, plus any leap that was then due.
    pub outlook: Time,
    /// A time that had not passed when this process started.
    pub started: Option<Time>,
    pub catalog: Arc<Catalog>,
    pub freshness: Freshness,
    /// The latest version of the catalog that this process has heard of.
    pub newest_catalog: CatalogVersion,
    /// Which operators' tokens in this catalog may be believed without the time.
    pub vouched: Option<Vouched>,
    /// By controller.
    pub settled: Arc<[SettledMark]>,
    /// The directory keeps a decision of this time until every participant has closed that time.
    pub newest_referred: Option<Time>,
    /// Over all controllers, a few seconds ago. It is never too high.
    pub stored: Arc<StoredBytes>,
}

/// The cluster as one turn sees it. Time stands still meanwhile.
pub struct View<'a> {
    pub me: NodeId,
    /// Read after all that the turn handles had arrived. Cluster time rests on that.
    pub now: Moment,
    pub timing: &'a Timing,
    pub limits: &'a Limits,
    pub peers: &'a Peers,
    pub programs: &'a Programs,
    pub leases: &'a Leases,
    knowledge: &'a Knowledge,
    snapshot: Guard<Arc<Snapshot>>,
    fresh: Option<Time>,
    passed: Option<Time>,
}

impl Knowledge {
    /// `seed` must differ at every start: no disk can be trusted to say where the serials ended.
    pub fn new(me: NodeId, timing: Timing, limits: Limits, snapshot: Snapshot, seed: u64) -> Self {
        let serial = u64::from(me.0) << COUNT_BITS | seed >> (65 - COUNT_BITS);
        Self {
            me,
            timing,
            limits,
            peers: Peers::new(),
            programs: Programs::default(),
            leases: Leases::default(),
            dates: Dates::default(),
            pool: Pool::new(limits.waiting_bytes),
            results: Pool::new(limits.waiting_bytes),
            transit: Pool::new(limits.waiting_bytes),
            snapshot: ArcSwap::from_pointee(snapshot),
            last_serial: Apart(serial.into()),
        }
    }

    pub fn publish(&self, snapshot: Snapshot) {
        self.snapshot.store(Arc::new(snapshot));
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.snapshot.load().catalog.clone()
    }

    /// It reads `now` itself, which must not be earlier than anything in the clock.
    pub fn view(&self, now: impl FnOnce() -> Moment) -> View<'_> {
        let (snapshot, now) = (self.snapshot.load(), now());
        let (fresh, passed) = (snapshot.clock.upper(now), snapshot.clock.passed(now));
        let Self { me, timing, limits, peers, programs, leases, .. } = self;
        View {
            me: *me,
            now,
            timing,
            limits,
            peers,
            programs,
            leases,
            knowledge: self,
            snapshot,
            fresh,
            passed,
        }
    }
}

impl View<'_> {
    /// A time above everything that any node has acknowledged.
    pub fn fresh_time(&self) -> Option<Time> {
        self.fresh
    }

    /// A time below every fresh time from now on, on any node.
    pub fn passed_time(&self) -> Option<Time> {
        self.passed
    }

    /// A majority of the witnesses has shown this, so it has come, whatever any clock says. Zero
    /// until they have been heard.
    pub fn said_time(&self) -> Time {
        self.knowledge.dates.said().max(self.snapshot.said)
    }

    pub fn results(&self) -> &Pool {
        &self.knowledge.results
    }

    pub fn pool(&self) -> &Pool {
        &self.knowledge.pool
    }

    pub fn dates(&self) -> &Dates {
        &self.knowledge.dates
    }

    /// The latest time that an attempt may bear, since it is remembered until after that time. A
    /// fresh one can be seconds later, after a late poll or while the witnesses disagree.
    pub fn horizon(&self) -> Option<Time> {
        Some(self.passed? + FUTURE_SLACK)
    }

    /// A fresh time, or as near to one as an attempt may bear.
    pub fn attempt_time(&self) -> Option<Time> {
        Some(self.fresh?.min(self.horizon()?))
    }

    pub fn passes_at(&self, time: Time) -> Option<Moment> {
        self.snapshot.clock.passes_at(time, self.now)
    }

    /// Cluster time, unless the catalog is too old to check tokens against.
    pub fn time_if_current(&self) -> Option<Time> {
        self.fresh
            .filter(|&time| self.snapshot.freshness.suffices(self.snapshot.newest_catalog, time))
    }

    /// What the time would be if it had not jumped in the last second.
    pub fn steady_time(&self) -> Option<Time> {
        self.snapshot.steady.map(|(at, time)| time + self.now.since(at))
    }

    /// The last deployment in this node's catalog, if every request that is dated from now on will
    /// know of it too.
    pub fn deployment_in_force(&self) -> CatalogVersion {
        let last = self.catalog().last_deployment();
        if last <= self.snapshot.said_version { last } else { CatalogVersion::default() }
    }

    pub fn directory(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.snapshot.catalog
    }

    pub fn placement(&self) -> &Arc<Placement> {
        self.snapshot.catalog.placement()
    }

    /// A number that no other node uses, and that is above all that this process has drawn. An
    /// earlier process may have used it, so whatever outlasts one pairs it with a time.
    pub fn serial(&self) -> u64 {
        self.serials(1)
    }

    /// The first of so many consecutive serials.
    pub fn serials(&self, count: u64) -> u64 {
        self.knowledge.last_serial.0.fetch_add(count, Relaxed) + 1
    }

    /// For the writes of a program that is about to run here, and was told `time`.
    pub fn draw_revision(&self, time: Time) -> Revision {
        Revision::new(time, self.serial())
    }

    pub fn is_near(&self, node: NodeId) -> bool {
        self.placement().share_a_region(node, self.me)
    }

    /// The node of `controller` that is this one, or else in our region, or else any.
    pub fn nearest(&self, controller: ControllerId) -> NodeId {
        let replicas = self.placement().replicas(controller);
        if replicas.serves(self.me) {
            return self.me;
        }
        // Where several would do, different nodes choose differently.
        let first = replicas.serving[usize::from(self.me.0) % replicas.serving.len()].node;
        replicas.starting_at(first).find(|&node| self.is_near(node)).unwrap_or(first)
    }

    /// The node that was last heard to lead `controller`, or else the one that should. A newcomer
    /// that is meant to lead may not even have opened its replica yet, and would answer nothing.
    pub fn leader(&self, controller: ControllerId) -> NodeId {
        let (replicas, heard) =
            (self.placement().replicas(controller), self.peers.leader(controller));
        match replicas.preferred_leader {
            _ if replicas.hosts(heard) => heard,
            preferred if replicas.serves(preferred) => preferred,
            _ => self.nearest(controller),
        }
    }

    /// How many of the nodes that serve `controller` are suspect.
    pub fn suspects_of(&self, controller: ControllerId) -> usize {
        let nodes = self.placement().replicas(controller).nodes();
        nodes.filter(|&node| self.peers.is_suspect(node)).count()
    }

    /// `node`, or the next one of `controller` that is not suspect.
    pub fn alive_from(&self, controller: ControllerId, node: NodeId) -> Option<NodeId> {
        let mut ring = self.placement().replicas(controller).starting_at(node);
        ring.find(|&node| !self.peers.is_suspect(node))
    }

    /// The next node of `controller` that is not suspect, which may be `node` again.
    pub fn alive_after(&self, controller: ControllerId, node: NodeId) -> Option<NodeId> {
        self.alive_from(controller, self.placement().replicas(controller).other_than(node).next()?)
    }

    /// Its leader, or if that seems dead a node that can name the next.
    pub fn leader_or_alive(&self, controller: ControllerId) -> Option<NodeId> {
        self.alive_from(controller, self.leader(controller))
    }
}
