//! The task that keeps a node in touch: with the directory, with its peers, and with its own load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use hopwire_directory::{
    Catalog, CatalogVersion, ClosureName, Command, Evidence, Landmark, MachineChange, SettledMark,
    Subscriber, SubscriberEvent,
};
use hopwire_model::{Digest, GroupId, Moment, NodeId, Placement, Store, Time};
use hopwire_protocol::{Answer, Counter, Message, Overdraft, Ticket, ToGateway, ToNode, ToReplica};
use hopwire_task::timing::MEASURE_LAG_EVERY;
use hopwire_task::{Footprint, Local, Outputs, Snapshot, View};
use rand::Rng;

use crate::admission::Lag;
use crate::balancing::Balancing;
use crate::gone::Gone;
use crate::lately::Lately;
use crate::liveness::{Liveness, PeerNews};
use crate::reboots::{Reboots, Steps};
use crate::service::ServiceKeeper;
use crate::survey::Surveys;
use crate::tasks::{COMPILER, Input};
use crate::usage::Usage;
use crate::{Io, Node, Output, Request, Settings, Threshold};

/// How often the directory's landmark is saved while this node's controllers or its catalog change,
const REMEMBER_EVERY: Duration = Duration::from_millis(250);
/// and otherwise.
const IDLE_REMEMBER_EVERY: Duration = Duration::from_secs(5);
/// Admission brings a lag down for a second or two at a time, and the next is then on its way.
const OVERLOAD_LASTS: Duration = Duration::from_secs(3);

pub struct Housekeeping {
    subscriber: Subscriber,
    /// Who is waiting for the directory, by the subscriber's ticket.
    petitioners: BTreeMap<u64, Petitioner>,
    started: Option<Time>,
    lately: Lately,
    /// The directory's landmark that was last given to be saved, and when.
    remembered: (Landmark, Moment),
    settled: Arc<[SettledMark]>,
    /// Whether the subscriber may know more than has been published.
    has_news: bool,
    /// The map that the slots and liveness were last told of.
    placement: Arc<Placement>,

    liveness: Liveness,
    balancing: Balancing,
    gone: Gone,
    reboots: Reboots,
    surveys: Surveys,
    usage: Usage,
    lag: Lag,
    service: ServiceKeeper,
    threshold: Option<Threshold>,
    next_round: Moment,
    next_measurement: Moment,
    next_forgetting: Moment,
    /// When to say again that the disk has room for everybody.
    tell_of_room_at: Moment,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Petitioner {
    Client(Ticket),
    Deployer(Ticket),
    Gateway {
        gateway: u8,
        serial: u64,
    },
    /// Asks that the map be vouched for.
    Start,
    /// Tells that a group has reached its order. Its leader says so again until the map shows it.
    Leader(GroupId),
    Balancer,
    /// Has a machine revoked that the operator has said is gone.
    Revoker(NodeId),
    /// Has the cluster closed after reboots.
    Closer,
    /// Gives the operator's evidence, which may end that.
    Confirmer(ClosureName, Evidence),
}

impl Housekeeping {
    pub fn new(settings: &Settings, catalog: Catalog, random: &mut impl Rng, now: Moment) -> Self {
        let me = settings.me;
        Self {
            placement: catalog.placement().clone(),
            liveness: Liveness::new(me, catalog.placement(), random.random(), now),
            subscriber: Subscriber::new(me, catalog, settings.remembered, random.random(), now),
            petitioners: BTreeMap::new(),
            started: None,
            lately: Lately::default(),
            remembered: (settings.remembered, now),
            settled: Arc::default(),
            has_news: false,
            balancing: Balancing::new(settings.balancing, now),
            gone: Gone::new(settings.gone.clone(), now),
            reboots: Reboots::default(),
            surveys: Surveys::default(),
            usage: Usage::default(),
            lag: Lag::default(),
            service: ServiceKeeper::new(now),
            threshold: None,
            next_round: now,
            next_measurement: now,
            next_forgetting: now,
            tell_of_room_at: now,
        }
    }

    pub fn snapshot(&mut self, now: Moment) -> Snapshot {
        let subscriber = &self.subscriber;
        self.started = self.started.into_iter().chain(subscriber.clock().upper(now)).min();
        self.lately.note(subscriber.clock().upper(now), now);
        if *self.settled != *subscriber.all_settled() {
            self.settled = subscriber.all_settled().into();
        }
        Snapshot {
            clock: subscriber.clock().clone(),
            said_version: subscriber.said_version(),
            steady: self.lately.steady(),
            said: subscriber.said_time(),
            wrong_clock: subscriber.wrong_clock(now),
            outlook: subscriber.outlook(),
            started: self.started,
            catalog: subscriber.catalog().clone(),
            freshness: subscriber.freshness(),
            newest_catalog: subscriber.newest_version(),
            settled: self.settled.clone(),
            vouched: subscriber.vouched(),
            newest_referred: subscriber.newest_referred(),
            stored: self.usage.totals(),
        }
    }

    /// Returns when it wants the next.
    pub fn turn<S: Store>(
        &mut self,
        inputs: impl Iterator<Item = Input>,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
        io: &mut impl Io,
    ) -> Moment {
        if !node.is_map_vouched.load(SeqCst) && !self.is_petitioning(Petitioner::Start) {
            self.refresh(Petitioner::Start, view);
        }
        inputs.for_each(|input| self.handle_input(input, node, view, out));
        if view.now >= self.balancing.next_wakeup() {
            let may_plan = !self.is_petitioning(Petitioner::Balancer);
            for command in self.balancing.round(may_plan, node, view, out) {
                self.submit_own(Petitioner::Balancer, command, view);
            }
        }
        self.write_off_the_gone(node, view);
        self.follow_reboots(node, view, out);
        self.advance_subscriber(node, view, out, io);
        self.remember_landmark(node, view.now, io);
        // The map may have grown.
        let view = &node.knowledge.view(|| io.now());
        self.advance_liveness(node, view, out, io);
        self.surveys.advance(view, out);
        let leads = |it| node.slots.get(it).is_some_and(|slot| slot.leads.load(Relaxed));
        self.usage.advance(leads, view, out);
        if view.now >= self.next_measurement {
            self.measure_lag(node, view, out, io);
        }
        if view.now >= self.next_forgetting {
            self.next_forgetting = view.now + view.timing.forget_every;
            node.change_jobs(|jobs| jobs.forget_idle_callers(view.catalog(), view.now));
            self.tell_marks_to_the_unheard(view, out);
        }
        (self.next_round.min(self.next_measurement))
            .min(self.subscriber.next_wakeup())
            .min(self.surveys.next_wakeup())
            .min(self.balancing.next_wakeup())
    }

    fn write_off_the_gone<S: Store>(&mut self, node: &Node<S>, view: &View) {
        for gone in self.gone.take_due(&node.traffic, view) {
            let news = Input::Peer(gone, PeerNews::Gone);
            node.post(node.replica_task(GroupId::Directory), news, view.now);
            if !view.placement().replicas(GroupId::Directory).hosts(view.me) {
                self.subscriber.tell_of_gone(gone);
            }
            if view.catalog().is_admitted(gone) && !self.is_petitioning(Petitioner::Revoker(gone)) {
                let command = Command::Machine(MachineChange::Revoke { node: gone });
                self.submit_own(Petitioner::Revoker(gone), command, view);
            }
        }
    }

    fn follow_reboots<S: Store>(&mut self, node: &Node<S>, view: &View, out: &mut Outputs) {
        let Steps { claims, command } = self.reboots.advance(node, view, out);
        claims.into_iter().for_each(|(of, claim)| self.subscriber.submit_for_group(of, claim));
        let Some(command) = command else { return };
        let petitioner = match command {
            Command::ConfirmHistory(name, evidence) => Petitioner::Confirmer(name, evidence),
            _ => Petitioner::Closer,
        };
        if !self.is_petitioning(petitioner) {
            let (own, seen) = (self.enrol(petitioner, view), view.catalog().version());
            self.subscriber.submit(own, (command, Digest::default()), Some(seen), view.now);
        }
    }

    fn handle_input<S: Store>(
        &mut self,
        input: Input,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
    ) {
        match input {
            Input::Message(from, Message::Node(message)) => {
                self.handle_message(from, message, node, view, out)
            }
            Input::Request(ticket, request, _) => match *request {
                Request::Command(command, token) => {
                    self.submit_for_client(ticket, (command, token), None, view)
                }
                Request::Replace { command, token, seen } => {
                    self.submit_for_client(ticket, (command, token), Some(seen), view)
                }
                Request::Refresh => self.refresh(Petitioner::Client(ticket), view),
                Request::Compare(shown) => {
                    let own = self.enrol(Petitioner::Client(ticket), view);
                    self.subscriber.compare(own, shown, view.now)
                }
                Request::Survey => self.surveys.begin(ticket),
                _ => unreachable!("it is for a gateway"),
            },
            Input::Local(Local::Refresh { gateway, serial }) => {
                self.refresh(Petitioner::Gateway { gateway, serial }, view)
            }
            Input::Local(Local::Settled(controller, mark)) => {
                self.subscriber.report_settled(controller, mark)
            }
            Input::Local(Local::Refer { from, referrals, times_sent }) => {
                self.subscriber.refer(from, referrals, times_sent, view.now)
            }
            Input::Local(Local::ToDirectory(controller, request)) => {
                if let Some(request) = self.reboots.pass(controller, request, &node.boot) {
                    self.subscriber.submit_for_group(controller, request)
                }
            }
            Input::Local(Local::Stored(controller, stored)) => {
                self.usage.hear_count(controller, &stored)
            }
            Input::Local(Local::Reached(group, step)) => {
                if !self.is_petitioning(Petitioner::Leader(group)) {
                    let command = Command::Place(step);
                    self.submit_own(Petitioner::Leader(group), command, view);
                }
            }
            Input::LinkDown(peer) => {
                self.subscriber.handle_link_down(peer);
                self.liveness.handle_link_down(peer, &node.traffic, view)
            }
            Input::Remembered(landmark) => self.subscriber.handle_saved(landmark),
            Input::Evidence(name, evidence) => self.reboots.hear_evidence(name, evidence),
            Input::ReplicaStarted => self.liveness.repeat_doubts(view.now),
            Input::DiskNearlyFull => {
                // Any node may be asked to change the directory.
                let is_for_all = view.placement().replicas(GroupId::Directory).hosts(view.me);
                let told = view
                    .placement()
                    .nodes()
                    .filter(|&it| is_for_all || it == view.me || self.liveness.shares_a_group(it));
                told.for_each(|to| out.send(to, Message::Node(ToNode::DiskNearlyFull)));
            }
            Input::DiskHasRoom(overdrafts) => self.tell_of_room(overdrafts, view, out),
            _ => unreachable!("housekeeping is sent nothing else"),
        }
    }

    fn handle_message<S: Store>(
        &mut self,
        from: NodeId,
        message: ToNode,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
    ) {
        match message {
            ToNode::Ping(ping) => {
                self.service.answer_ping(from, view, out);
                self.liveness.handle_ping(from, ping, &node.traffic, view)
            }
            ToNode::Vitals(vitals) if from != view.me => self.service.hear(from, vitals, view, out),
            ToNode::Pong(pong) => self.liveness.handle_pong(from, pong, &node.traffic, view, out),
            ToNode::Hail { gateway, read } => {
                out.send(from, Message::Gateway(gateway, ToGateway::Hailed { read, node: view.me }))
            }
            ToNode::AskProof { group, question } => {
                let is_proven = self.reboots.is_proven(group, &node.boot);
                out.send(from, Message::Node(ToNode::Proof { group, question, is_proven }))
            }
            ToNode::Proof { group, question, is_proven } => {
                self.reboots.hear(from, group, question, is_proven)
            }
            ToNode::Load(report) => self.balancing.hear(from, *report),
            ToNode::Lag(at, lag) if view.placement().has_node(at) => {
                self.lag.hear(from, (at, lag), view, out)
            }
            ToNode::ProgramWait(wait) => view.peers.note_program_wait(from, wait, view.now),
            ToNode::AskRetention => {
                out.send(from, Message::Node(ToNode::Retention(view.timing.receipt_retention)))
            }
            ToNode::Retention(retention) => view.peers.retentions.note(from, retention, view.now),
            ToNode::DiskHasRoom(overdrafts) => {
                view.peers.overdrafts.note(from, overdrafts, view.now + view.timing.full_disk_lasts)
            }
            ToNode::DiskNearlyFull => {
                view.peers.note_full_disk(from, view.now + view.timing.full_disk_lasts)
            }
            ToNode::LeaderIs(controller, leader) => {
                let placement = view.placement();
                if placement.has_controller(controller)
                    && placement.replicas(controller).hosts(leader)
                {
                    view.peers.learn_leader(controller, leader);
                }
            }
            ToNode::HasSplit(split) => {
                self.has_news = true;
                self.subscriber.learn(split);
            }
            ToNode::AskStatus { .. } | ToNode::AskWitnessed(_) => {
                unreachable!("it is for the inspector")
            }
            ToNode::Status { survey, status } if status.node == from => {
                self.surveys.handle_status(survey, *status)
            }
            ToNode::Directory(message) => {
                self.has_news |= message.may_be_news();
                self.subscriber.handle_message(from, message, view.now);
            }
            ToNode::SettledMarks(marks) => {
                self.has_news = true;
                self.subscriber.hear_settled(marks);
            }
            ToNode::Stored(controller, stored) if view.placement().has_controller(controller) => {
                self.usage.hear_count(controller, &stored)
            }
            ToNode::AskTotals(after) => {
                out.send(from, Message::Node(ToNode::Totals(self.usage.totals_after(&after))))
            }
            ToNode::Totals(page) => {
                self.has_news = true;
                self.usage.hear_totals(&page);
            }
            ToNode::Lag(..) | ToNode::Vitals(_) | ToNode::Status { .. } | ToNode::Stored(..) => {}
        }
    }

    fn tell_of_room(&mut self, overdrafts: Vec<Overdraft>, view: &View, out: &mut Outputs) {
        if !overdrafts.is_empty() {
            self.tell_of_room_at = view.now;
        } else if view.now >= self.tell_of_room_at {
            self.tell_of_room_at = view.now + view.timing.full_disk_lasts / 3;
        } else {
            return;
        }
        let sharers = self.liveness.peers().filter(|&it| self.liveness.shares_a_group(it));
        for to in sharers.chain([view.me]) {
            out.send(to, Message::Node(ToNode::DiskHasRoom(overdrafts.clone())));
        }
    }

    /// A node that cannot be heard, here or by the directory, may still hear. Its replicas then get
    /// outcomes from their leaders, and would never learn that they may forget them.
    fn tell_marks_to_the_unheard(&self, view: &View, out: &mut Outputs) {
        for peer in self.liveness.peers() {
            let is_unheard = view.peers.is_suspect(peer) || self.liveness.lacks_time(peer);
            if is_unheard && self.liveness.shares_a_group(peer) {
                out.send(peer, Message::Node(ToNode::SettledMarks(self.settled.to_vec())));
            }
        }
    }

    fn submit_for_client(
        &mut self,
        ticket: Ticket,
        (command, token): (Command, Digest),
        seen: Option<CatalogVersion>,
        view: &View,
    ) {
        let petitioner =
            if command.changes_a_program() { Petitioner::Deployer } else { Petitioner::Client };
        let own = self.enrol(petitioner(ticket), view);
        self.subscriber.submit(own, (command, token), seen, view.now);
    }

    /// It bears no token, which the directory takes for one that has not ended.
    fn submit_own(&mut self, petitioner: Petitioner, command: Command, view: &View) {
        let own = self.enrol(petitioner, view);
        self.subscriber.submit(own, (command, Digest::default()), None, view.now);
    }

    fn is_petitioning(&self, petitioner: Petitioner) -> bool {
        self.petitioners.values().any(|it| *it == petitioner)
    }

    fn follow_placement<S: Store>(&mut self, node: &Node<S>, now: Moment) {
        let (me, new) = (node.settings.me, self.subscriber.catalog().placement().clone());
        let old = std::mem::replace(&mut self.placement, new.clone());
        if old.version() == new.version() {
            return;
        }
        node.traffic.follow(&new);
        self.liveness.follow(me, &new, now);
        for group in [GroupId::Directory].into_iter().chain(new.controller_ids().map(Into::into)) {
            let order = |map: &Placement| map.split_order(group.controller()?);
            let has_changed = !old.has_group(group)
                || old.replicas(group) != new.replicas(group)
                || order(&old) != order(&new);
            if has_changed && (new.replicas(group).hosts(me) || node.slots.get(group).is_some()) {
                node.review_slot(group, now);
            }
        }
    }

    fn refresh(&mut self, petitioner: Petitioner, view: &View) {
        let own = self.enrol(petitioner, view);
        self.subscriber.refresh(own, view.now);
    }

    fn enrol(&mut self, petitioner: Petitioner, view: &View) -> u64 {
        let ticket = view.serial();
        self.petitioners.insert(ticket, petitioner);
        ticket
    }

    fn advance_subscriber<S: Store>(
        &mut self,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
        io: &mut impl Io,
    ) {
        self.subscriber.note_suspects(|peer| view.peers.is_suspect(peer));
        self.subscriber.advance(view.now, io.wall());
        // First, so that whoever hears of a change finds it there.
        if std::mem::take(&mut self.has_news) {
            node.knowledge.publish(self.snapshot(view.now));
            // An idle leader asks for no turn, but must now log a halt, deliver its letters, or move its cutoff.
            let [old_halt, halt] = [view.catalog(), self.subscriber.catalog()]
                .map(|catalog| catalog.is_closed().then(|| catalog.last_deployment()));
            if halt != old_halt
                || self.subscriber.newest_referred() > view.directory().newest_referred
            {
                let leaders = node.slots.iter().filter(|slot| slot.leads.load(Relaxed));
                leaders.for_each(|slot| node.review_slot(slot.group, view.now));
            }
        }
        while let Some(event) = self.subscriber.poll_event() {
            match event {
                SubscriberEvent::Send { to, message } if message.is_for_subscriber() => {
                    out.send(to, Message::Node(ToNode::Directory(message)))
                }
                SubscriberEvent::Send { to, message } => out
                    .send(to, Message::Replica(GroupId::Directory, ToReplica::Directory(message))),
                SubscriberEvent::CatalogChanged => {
                    node.has_changed.store(true, Relaxed);
                    self.follow_placement(node, view.now);
                    node.compile_current_programs(view.now);
                    io.obey(Output::CatalogChanged(node.catalog()));
                }
                SubscriberEvent::Decided(to, decisions) => {
                    out.tell(Local::Decided { to, decisions })
                }
                SubscriberEvent::Record(of, reply) => {
                    self.reboots.note_record(of, &reply, &node.boot);
                    out.tell(Local::FromDirectory(of, reply))
                }
                SubscriberEvent::Compared { ticket, comparison } => {
                    if let Some(Petitioner::Client(ticket)) = self.petitioners.remove(&ticket) {
                        out.answer(ticket, Answer::Compared(comparison), None)
                    }
                }
                SubscriberEvent::Done { ticket, result } => {
                    match self.petitioners.remove(&ticket).expect("it is answered once") {
                        Petitioner::Deployer(ticket) if result.is_ok() => {
                            node.post(Some(COMPILER), Input::Deployed(ticket), view.now)
                        }
                        Petitioner::Client(ticket) | Petitioner::Deployer(ticket) => {
                            out.answer(ticket, Answer::Directory(result), None)
                        }
                        Petitioner::Start => {
                            node.is_map_vouched.store(result.is_ok(), SeqCst);
                            node.is_directory_silent.store(result.is_err(), SeqCst);
                            node.slots.iter().for_each(|it| node.review_slot(it.group, view.now));
                        }
                        Petitioner::Confirmer(name, it) if result.is_ok() => {
                            self.reboots.note_judged(name, it)
                        }
                        Petitioner::Leader(_)
                        | Petitioner::Balancer
                        | Petitioner::Revoker(_)
                        | Petitioner::Closer
                        | Petitioner::Confirmer(..) => {}
                        Petitioner::Gateway { gateway, serial } => {
                            out.tell(Local::Refreshed { gateway, serial, is_fresh: result.is_ok() })
                        }
                    }
                }
            }
        }
    }

    fn remember_landmark<S>(&mut self, node: &Node<S>, now: Moment, io: &mut impl Io) {
        let (landmark, (saved, at)) = (self.subscriber.landmark(), self.remembered);
        let is_urgent = self.subscriber.take_save_due() || !landmark.awaits_the_same_as(saved);
        let is_due = landmark > saved
            && now >= at + REMEMBER_EVERY
            && (node.has_changed.swap(false, Relaxed) || now >= at + IDLE_REMEMBER_EVERY);
        if is_urgent || is_due {
            self.remembered = (landmark, now);
            io.obey(Output::Remember(landmark));
        }
    }

    fn advance_liveness<S: Store>(
        &mut self,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
        io: &mut impl Io,
    ) {
        if view.now >= self.next_round {
            self.next_round = view.now + view.timing.ping_every;
            let is_stalled = node.slots.iter().any(|slot| slot.is_disk_stalled.load(Relaxed));
            self.liveness.round(&node.traffic, is_stalled, view, out);
            let peers = Vec::from_iter(self.liveness.peers());
            self.service.round(node, &peers, &self.lag, view, out);
            *node.drifts.lock() = self.liveness.drifts(view.now);
            node.tell_of_stopped_replicas(view, out);
        }
        for (to, message) in self.liveness.packets.drain(..) {
            io.obey(Output::Send { to, message });
        }
        for (peer, news) in self.liveness.news.drain(..) {
            let map = view.placement();
            for group in map.groups_on(view.me).filter(|&it| map.replicas(it).hosts(peer)) {
                node.post(node.replica_task(group), Input::Peer(peer, news), view.now);
            }
        }
    }

    fn measure_lag<S: Store>(
        &mut self,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
        io: &mut impl Io,
    ) {
        // No transaction waits for a replica that is only moving in, or is catching up.
        let map = view.placement();
        let serves = |group| map.has_group(group) && map.replicas(group).serves(view.me);
        let serving =
            || node.slots.iter().filter(|it| serves(it.group) && !it.is_catching_up.load(Relaxed));
        let tasks = node.tasks.gateways().chain(serving().map(|it| node.tasks.replica(it.group)));
        let put_off = serving().map(|it| Duration::from_nanos(it.request_wait_nanos.load(Relaxed)));
        let waits = tasks.map(|task| node.scheduler.wait(task, view.now)).chain(put_off);
        // Less work would not help a leader that has lost both its followers.
        let has_a_follower =
            |group| map.replicas(group).other_than(view.me).any(|it| !view.peers.is_suspect(it));
        let slots = serving().filter(|slot| has_a_follower(slot.group));
        let commit_waits = slots.map(|slot| slot.commit_wait_nanos.load(Relaxed));
        // No mailbox shows what waits for a disk, or for room on a link.
        let arrears = Duration::from_nanos(commit_waits.max().unwrap_or(0))
            .saturating_sub(self.liveness.round_trip() + view.timing.commit_slack);
        let program_wait = node.jobs.lock().delay(view.now);
        // Under a light load a wait is a hiccup, and is over before anybody has heard of it.
        let peers = self.liveness.peers();
        self.lag.note_program_wait(program_wait * u32::from(node.is_loaded()), peers, view, out);
        let others = [arrears, view.now.since(self.next_measurement)];
        let turn_wait = waits.chain(others).max().unwrap_or_default();
        self.lag.note_own(turn_wait, program_wait, view.now);
        let notable = node.settings.tolerance.lag / 4;
        if let Some(lag) = self.lag.news(self.service.hearing(), notable) {
            let peers = self.liveness.peers();
            peers.for_each(|peer| out.send(peer, Message::Node(ToNode::Lag(view.me, lag))));
            if lag >= node.settings.tolerance.lag / 2 {
                out.count(Counter::Lagged);
            }
        }
        self.lag.note_laggards(node.settings.tolerance.lag / 2, view);
        if node.is_loaded() && self.lag.worst() >= node.settings.tolerance.lag {
            view.peers.note_overload(view.now + OVERLOAD_LASTS);
        }
        let (threshold, is_busy) = node.admission.steer(&self.lag, view);
        node.pace.steer(self.lag.worst() >= notable, view.now);
        let laggards = self.lag.laggards(node.settings.tolerance.lag, view.me);
        self.balancing.note_admission(threshold.is_some(), laggards, view.now);
        if std::mem::replace(&mut self.threshold, threshold) != threshold {
            io.obey(Output::Threshold(threshold));
        }
        let is_urgent = is_busy || self.lag.last_sample() >= notable;
        self.next_measurement =
            if is_urgent { view.now + MEASURE_LAG_EVERY } else { self.next_round };
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("petitions", self.petitioners.len());
        self.surveys.measure(footprint);
    }
}
