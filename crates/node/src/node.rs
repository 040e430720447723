//! A node's parts, and the ways into it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use hopwire_consensus::{LogBudget, Pace, Tenure};
use hopwire_directory::{Catalog, ClosureName, Evidence};
use hopwire_executor::{Gatherer, LeaseKeeper, Queue};
use hopwire_gateway::Gateway;
use hopwire_model::{
    Caller, GroupId, Health, Moment, NodeId, Service, Store, StoreResult, WriteNumber,
};
use hopwire_protocol::{
    Answer, Build, CertificateStatus, Counter, Counters, Failure, Message, OverShare, Portion,
    Ticket, ToNode,
};
use hopwire_task::{Counts, Knowledge, Outputs};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::admission::Admission;
use crate::balancing::{Meter, Published};
use crate::compiling::Compilations;
use crate::housekeeping::Housekeeping;
use crate::liveness::Traffic;
use crate::reboots::Boot;
use crate::replica::Hosted;
use crate::routing::Batch;
use crate::scheduler::{Scheduler, TaskId};
use crate::service::Gauges;
use crate::slots::{Slots, Tenant};
use crate::tasks::{HOUSEKEEPING, Input, Tasks};
use crate::{Found, Io, Output, Request, Saved, Settings};

/// Each part is behind a lock of its own. A thread holds at most one of those at a time, but that
/// housekeeping and the inspector may look at the others.
pub struct Node<S> {
    pub(crate) settings: Settings,
    pub(crate) knowledge: Knowledge,
    pub(crate) tasks: Tasks,
    pub(crate) scheduler: Scheduler<Input>,
    pub(crate) admission: Admission,
    pub(crate) traffic: Traffic,
    pub(crate) meter: Meter,
    pub(crate) gauges: Gauges,
    pub(crate) load: Published,
    pub(crate) boot: Boot,

    pub(crate) housekeeping: Mutex<Housekeeping>,
    pub(crate) gateways: Vec<Mutex<Gateway>>,
    pub(crate) slots: Slots<S>,
    pub(crate) gatherer: Mutex<Gatherer>,
    pub(crate) lease_keeper: Mutex<LeaseKeeper>,
    /// The latest survey of each node that has yet to be answered.
    pub(crate) surveyors: Mutex<BTreeMap<NodeId, u64>>,
    pub(crate) compilations: Mutex<Compilations>,
    pub(crate) jobs: CachePadded<Mutex<Queue>>,
    /// A copy of [`Queue::threads_wanted`].
    pub(crate) threads_for_jobs: CachePadded<AtomicUsize>,

    /// The directory has said, since the start, that the map is no older than what the disk has.
    pub(crate) is_map_vouched: AtomicBool,
    /// It was asked to, and did not answer in time.
    pub(crate) is_directory_silent: AtomicBool,
    /// The catalog or a controller's log has, since the directory's landmark was last saved.
    pub(crate) has_changed: AtomicBool,
    pub(crate) has_been_ready: AtomicBool,
    pub(crate) drifts: Mutex<Vec<(NodeId, i32)>>,
    pub(crate) log_health: Mutex<Health>,
    pub(crate) certificate: Mutex<Option<CertificateStatus>>,
    pub(crate) build: Mutex<Build>,
    pub(crate) counts: Mutex<Vec<Arc<Counts>>>,
    random: Mutex<ChaCha8Rng>,
    log_budget: LogBudget,
    pub(crate) pace: Pace,
}

impl<S: Store> Node<S> {
    /// `catalog` is the last that was saved, or else that of the founding.
    pub fn start(
        settings: Settings,
        catalog: Catalog,
        found: impl IntoIterator<Item = (GroupId, Found)>,
        now: Moment,
    ) -> Self {
        let Settings { me, gateways, timing, limits, .. } = settings;
        let mut random = ChaCha8Rng::seed_from_u64(settings.seed);
        let placement = catalog.placement().clone();
        let tasks = Tasks::new(gateways);
        let mut housekeeping = Housekeeping::new(&settings, catalog, &mut random, now);
        let node = Self {
            knowledge: Knowledge::new(
                me,
                timing,
                limits,
                housekeeping.snapshot(now),
                random.random(),
            ),
            scheduler: Scheduler::new(tasks.count()),
            admission: Admission::new(settings.tolerance),
            traffic: Traffic::new(&placement),
            meter: Meter::default(),
            gauges: Gauges::default(),
            load: Published::default(),
            boot: Boot::new(settings.has_boot_note),
            housekeeping: housekeeping.into(),
            gateways: (0..gateways).map(|it| Gateway::new(it, random.random()).into()).collect(),
            slots: Slots::new(),
            gatherer: Mutex::default(),
            lease_keeper: Mutex::default(),
            surveyors: Mutex::default(),
            compilations: Mutex::default(),
            jobs: Mutex::new(Queue::new(settings.program_threads, limits.waiters)).into(),
            threads_for_jobs: CachePadded::default(),
            is_map_vouched: false.into(),
            is_directory_silent: false.into(),
            has_changed: false.into(),
            has_been_ready: false.into(),
            drifts: Mutex::default(),
            log_health: Mutex::default(),
            certificate: Mutex::default(),
            build: Mutex::default(),
            counts: Mutex::default(),
            random: random.into(),
            pace: Pace::default(),
            log_budget: LogBudget::new(settings.log_memory_bytes),
            tasks,
            settings,
        };
        for (group, found) in found {
            node.slots.add(group, Some(found));
        }
        placement.groups_on(me).for_each(|group| node.review_slot(group, now));
        node.compile_current_programs(now);
        node.scheduler.post(HOUSEKEEPING, None, now);
        node
    }

    /// Has the group's slot compared with the map.
    pub(crate) fn review_slot(&self, group: GroupId, now: Moment) {
        self.slots.add(group, None);
        self.scheduler.post(self.tasks.replica(group), None, now);
    }

    /// # Panics
    /// Unless it follows an [`Output::Open`] or an [`Output::Stopped`].
    pub fn start_replica(
        &self,
        group: GroupId,
        saved: Saved,
        store: S,
        now: Moment,
    ) -> StoreResult<()> {
        let (slot, task) =
            (self.slots.get(group).expect("it was opened"), self.tasks.replica(group));
        let (catalog, seed) = (self.catalog(), self.random.lock().random());
        let placement = catalog.placement();
        // The map may have changed since it was opened.
        let is_its_own = |id: &_| Tenure::of(&saved.log).is_none_or(|it| it.replica == *id);
        let next = match placement.replicas(group).hosted.on(self.settings.me).filter(is_its_own) {
            Some(id) => {
                let settings = (&self.settings, seed);
                let mut hosted =
                    Hosted::start((group, id), placement, settings, saved, store, now)?;
                hosted.group_mut().share_log_budget(&self.log_budget);
                hosted.group_mut().keep_pace(&self.pace);
                if slot.birth.lock().take_lead() {
                    hosted.group_mut().lead_from_birth(now);
                }
                hosted.directory_mut().into_iter().for_each(|it| self.boot.before_start_of(it));
                Tenant::Running(hosted)
            }
            None => {
                drop(store);
                Tenant::Closed(Some(Found::of(&saved.log)))
            }
        };
        let mut tenant = slot.tenant.lock();
        assert!(matches!(*tenant, Tenant::Awaited), "{group} was not to be started");
        *tenant = next;
        slot.has_stopped.store(false, SeqCst);
        // The last one's writes were numbered otherwise.
        self.scheduler.discard_inputs(task);
        drop(tenant);
        self.scheduler.post(task, None, now);
        self.scheduler.post(HOUSEKEEPING, Some(Input::ReplicaStarted), now);
        Ok(())
    }

    /// Every request is answered exactly once, in bounded time.
    pub fn handle_request(&self, ticket: Ticket, request: Request, io: &mut impl Io) {
        let (now, task) = (io.now(), self.task_for(ticket, &request));
        if let Some(input) = self.admit(ticket, request, now, io) {
            self.scheduler.post(task, Some(input), now);
        }
    }

    /// Sends that came together. Each is admitted by itself, and one gateway takes them in one turn.
    pub fn handle_sends(&self, sends: Vec<(Ticket, Request)>, io: &mut impl Io) {
        let Some((first, _)) = sends.first() else { return };
        let (now, gateway) = (io.now(), self.tasks.gateway_for_many(first.0));
        let admit = |(ticket, send)| self.admit(ticket, send, now, io);
        let inputs = Vec::from_iter(sends.into_iter().filter_map(admit));
        self.scheduler.post(gateway, inputs, now);
    }

    fn task_for(&self, ticket: Ticket, request: &Request) -> TaskId {
        match request {
            Request::Command(..)
            | Request::Replace { .. }
            | Request::Refresh
            | Request::Compare(_)
            | Request::Survey => HOUSEKEEPING,
            _ => self.tasks.gateway_for(ticket.0),
        }
    }

    /// A request that is not admitted is answered here.
    fn admit(
        &self,
        ticket: Ticket,
        mut request: Request,
        now: Moment,
        io: &mut impl Io,
    ) -> Option<Input> {
        if let Some(failure) = self.refusal(&mut request, now) {
            io.obey(Output::Answer { ticket, answer: Answer::Failed(failure), trace: None });
            return None;
        }
        self.meter.add_work(1);
        Some(Input::Request(ticket, Box::new(request), now))
    }

    fn refusal(&self, request: &mut Request, now: Moment) -> Option<Failure> {
        match request {
            Request::Send { call, priority, .. } | Request::Query { call, priority, .. } => {
                let owner = || self.catalog().placement().owner(&call.object);
                let Some(barred) = self.admission.admit(*priority, owner) else {
                    return Some(Failure::Overloaded(Some(owner())));
                };
                call.barred.extend(barred);
                None
            }
            // It was let in a moment ago, and answering costs little more than refusing would.
            Request::Read { priority, .. } => {
                self.admission.count(*priority);
                None
            }
            // The other commands are small, and a revocation must always get through.
            Request::Command(command, _) | Request::Replace { command, .. }
                if command.module().is_some() =>
            {
                let view = self.knowledge.view(|| now);
                view.has_full_disk(GroupId::Directory).then_some(Failure::DiskFull(None))
            }
            _ => None,
        }
    }

    pub fn handle_messages(
        &self,
        from: NodeId,
        messages: impl IntoIterator<Item = Message>,
        io: &mut impl Io,
    ) {
        let now = io.now();
        if self.traffic.knows(from) {
            self.traffic.note_heard(from, now);
            let mut batch = Batch::at(now);
            messages.into_iter().for_each(|message| self.deliver(from, message, &mut batch, io));
            self.end_batch(batch, io);
        }
    }

    /// Takes the catalog of a node that is not on this one's map, if it is the newer.
    pub fn handle_lent_catalog(&self, catalog: &Catalog, now: Moment) {
        let parcel = ToNode::Directory(hopwire_directory::Message::parcel_of(catalog));
        self.post(Some(HOUSEKEEPING), Input::Message(self.settings.me, Message::Node(parcel)), now);
    }

    /// A connection to `peer` was reset or refused.
    pub fn handle_link_down(&self, peer: NodeId, now: Moment) {
        self.scheduler.post(HOUSEKEEPING, Some(Input::LinkDown(peer)), now);
    }

    /// Every write of `group` up to `number` is durable. The last sync `took` this long in the disk.
    pub fn handle_synced(&self, group: GroupId, number: WriteNumber, took: Duration, now: Moment) {
        self.gauges.note_sync(took);
        self.post(self.replica_task(group), Input::Synced(number, took), now);
    }

    /// An [`crate::Output::Remember`] is durable.
    pub fn handle_remembered(&self, landmark: hopwire_directory::Landmark, now: Moment) {
        self.scheduler.post(HOUSEKEEPING, Some(Input::Remembered(landmark)), now);
    }

    /// The operator has shown when the cluster last served. That is judged once, and only for that closure.
    pub fn handle_evidence(&self, closure: ClosureName, evidence: Evidence, now: Moment) {
        self.scheduler.post(HOUSEKEEPING, Some(Input::Evidence(closure, evidence)), now);
    }

    /// The store of `group` has finished something in the background.
    pub fn handle_store_news(&self, group: GroupId, now: Moment) {
        self.post(self.replica_task(group), Input::StoreNews, now);
    }

    /// What `group` has in the log on the disk is damaged, and must be written afresh.
    pub fn handle_log_damaged(&self, group: GroupId, now: Moment) {
        if let Some(slot) = self.slots.get(group) {
            slot.is_log_damaged.store(true, SeqCst);
            self.scheduler.post(self.tasks.replica(group), None, now);
        }
    }

    /// Whether it has enough work for [`Self::note_speed`] to matter.
    pub fn is_loaded(&self) -> bool {
        self.gauges.is_loaded()
    }

    /// The process has lately got this percentage of the processor time that it asked for. Call it
    /// about ten times a second.
    pub fn note_speed(&self, percent: u8) {
        self.gauges.note_speed(percent);
    }

    /// As this node has last heard. `node` must be on its map.
    pub fn service_of(&self, node: NodeId) -> Service {
        self.knowledge.peers.service(node)
    }

    /// The share in this node's own service. It takes no lock.
    pub fn share(&self) -> u8 {
        self.knowledge.peers.share(self.settings.me)
    }

    /// For its status.
    pub fn note_log_health(&self, health: Health) {
        *self.log_health.lock() = health;
    }

    /// For the node's status, by which an upgrade is finished.
    pub fn note_build(&self, build: Build) {
        *self.build.lock() = build;
    }

    /// It is only shown in the node's status.
    pub fn note_certificate(&self, status: CertificateStatus) {
        *self.certificate.lock() = Some(status);
    }

    /// Call it several times a second, for as long as it is so.
    pub fn handle_disk_nearly_full(&self, now: Moment) {
        self.scheduler.post(HOUSEKEEPING, Some(Input::DiskNearlyFull), now);
    }

    /// [`Self::work`] does this too. Done first, it lets [`Self::runnable`] count what is about to run.
    pub fn fire_timers(&self, now: Moment) {
        self.scheduler.fire_timers(now);
    }

    /// How many more threads it could keep busy. It takes no lock.
    pub fn runnable(&self) -> usize {
        self.scheduler.ready() + self.threads_for_jobs.load(SeqCst)
    }

    /// When to call [`Self::work`], even if nothing arrives. It takes no lock.
    pub fn next_wakeup(&self) -> Moment {
        self.scheduler.next_timer()
    }

    /// Whether admission holds any work back, if only that for some controllers.
    pub fn has_threshold(&self) -> bool {
        self.admission.has_threshold()
    }

    /// For a message of so many `bytes` that waits for a link, or is coming in. Keep what this returns
    /// for as long as the bytes. After an error drop the message, as if it had been lost on the way.
    pub fn count_in_transit(
        &self,
        payer: Option<&Caller>,
        bytes: usize,
    ) -> Result<Option<Arc<Portion>>, OverShare> {
        payer.map_or(Ok(None), |payer| self.knowledge.transit.take_if_large(payer, bytes))
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.knowledge.catalog()
    }

    pub(crate) fn replica_task(&self, group: impl Into<GroupId>) -> Option<TaskId> {
        self.slots.get(group).map(|slot| self.tasks.replica(slot.group))
    }

    pub(crate) fn new_outputs(&self) -> Outputs {
        let outputs = Outputs::default();
        self.counts.lock().push(outputs.counts().clone());
        outputs
    }

    pub(crate) fn counters(&self) -> Counters {
        let mut counters = Counters::new();
        self.counts.lock().iter().for_each(|counts| counts.add_to(&mut counters));
        counters.extend(Some((Counter::Shed, self.admission.refused())).filter(|it| it.1 > 0));
        counters
    }
}
