//! Decides this node's [`Service`], and learns its peers'.
//!
//! Admitting less cannot cure the lag of a node that is denied its cores, has a slow disk or has just
//! returned. Such a node passes work to other replicas instead, and the governor does not hear it.
//!
//! A node is weak only in comparison with the median of its peers. So fewer than half are ever weak,
//! and an overload or a busy host that strikes all alike makes none step aside. Nothing is compared
//! without a load, and nothing is sent while all is well.

mod gauges;
mod regulator;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopwire_consensus::Willingness;
use hopwire_directory::since;
use hopwire_model::{GroupId, Impairment, Moment, NodeId, Placement, Service, ServiceState, Store};
use hopwire_protocol::{Message, ToNode, Vitals};
use hopwire_task::{Outputs, View};

pub use self::gauges::Gauges;
use self::gauges::Readings;
use self::regulator::{Regulator, Signs, Weakness};
use crate::Node;
use crate::admission::{Hearing, Lag};
use crate::liveness::Liveness;

/// How often a node that is not in full service tells the whole cluster.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
const BELIEVED_FOR: Duration = Duration::from_millis(2_500);
/// A node whose round is this late has been taken for dead.
const PAUSE: Duration = Duration::from_secs(1);
/// A node that is not ready this long after its start is waiting for something other than its backlog.
const START_LASTS: Duration = Duration::from_secs(10);
/// A node that gets less than this percentage of its processor time asks how its peers do.
const SPEED_IN_DOUBT: u8 = 85;
/// A weak node has less than this fraction of the usual speed, and is so many points below it.
const WEAK_SPEED: f32 = 0.85;
const WEAK_SPEED_GAP: u8 = 12;
/// A slow disk takes so many times the usual.
const SLOW_DISK_TIMES: u32 = 3;

pub struct ServiceKeeper {
    readings: Readings,
    regulator: Regulator,
    /// Each with when it was heard.
    heard: BTreeMap<NodeId, (Vitals, Moment)>,
    /// Until then it tells its vitals to whoever pings it, and asks for theirs.
    troubled_until: Moment,
    announce_at: Moment,
    last_round: Moment,
    /// Until then, unless it is ready first, it has yet to catch up from its start.
    starting_until: Moment,
    hearing: Hearing,
}

impl ServiceKeeper {
    pub fn new(now: Moment) -> Self {
        Self {
            readings: Readings::default(),
            regulator: Regulator::default(),
            heard: BTreeMap::new(),
            troubled_until: Moment(0),
            announce_at: now,
            last_round: now,
            starting_until: now + START_LASTS,
            hearing: Hearing::All,
        }
    }

    pub fn hearing(&self) -> Hearing {
        self.hearing
    }

    pub fn hear(&mut self, from: NodeId, vitals: Vitals, view: &View, out: &mut Outputs) {
        view.peers
            .set_service(from, if vitals.is_troubled { vitals.service } else { Service::FULL });
        let before = self.heard.insert(from, (vitals, view.now));
        if vitals.is_troubled && before.is_none_or(|(it, _)| !it.is_troubled) {
            self.tell([from], view, out);
        }
    }

    /// Whoever sends a node work also pings it, and so learns its share.
    pub fn answer_ping(&self, from: NodeId, view: &View, out: &mut Outputs) {
        let has_asked = self.heard.get(&from).is_some_and(|(vitals, _)| vitals.is_troubled);
        if has_asked || view.now < self.troubled_until {
            self.tell([from], view, out);
        }
    }

    /// `peers` are those that it is in touch with.
    pub fn round<S: Store>(
        &mut self,
        node: &Node<S>,
        peers: &[NodeId],
        lag: &Lag,
        view: &View,
        out: &mut Outputs,
    ) {
        for (peer, _) in self.heard.extract_if(.., |_, (_, at)| view.now >= *at + BELIEVED_FOR) {
            view.peers.set_service(peer, Service::FULL);
        }
        let (before, leads_before) = (self.regulator.service(), self.regulator.leads());
        let signs = self.signs(node, peers, lag, view);
        self.regulator.step(signs, view.now);
        let service = self.regulator.service();
        let need = if service.is_full() { Hearing::Nothing } else { need(node, view) };
        self.hearing = match need {
            _ if self.regulator.is_heard(false) => Hearing::All,
            _ if self.regulator.is_heard(true) => need,
            _ => Hearing::Nothing,
        };

        view.peers.set_service(view.me, service);
        view.peers.set_out(view.me, service.state == ServiceState::Out);
        view.peers.set_leads_allowed(self.regulator.leads());
        if self.regulator.leads() != leads_before {
            node.slots.iter().for_each(|slot| node.review_slot(slot.group, view.now));
        }

        let is_in_doubt = self.readings.worst_speed().is_some_and(|it| it < SPEED_IN_DOUBT)
            || self.readings.worst_sync() >= Some(node.settings.tuning.slow_sync);
        let was_troubled = view.now < self.troubled_until;
        if signs.is_loaded && (is_in_doubt || !service.is_full()) {
            self.troubled_until = view.now + BELIEVED_FOR;
        }
        if view.now < self.troubled_until {
            let is_news = (service.state, service.cause) != (before.state, before.cause);
            if is_news || !service.is_full() && view.now >= self.announce_at {
                self.announce_at = view.now + ANNOUNCE_EVERY;
                self.tell(view.placement().nodes(), view, out);
            } else if service.share < before.share || !was_troubled {
                self.tell(peers.iter().copied(), view, out);
            }
        }
    }

    fn signs<S: Store>(
        &mut self,
        node: &Node<S>,
        peers: &[NodeId],
        lag: &Lag,
        view: &View,
    ) -> Signs {
        let since_last = view.now.since(std::mem::replace(&mut self.last_round, view.now));
        let was_paused = since_last >= view.timing.ping_every + PAUSE;
        let (is_cut_off, is_far_behind) = (Liveness::is_cut_off(view), node.is_far_behind(view));
        let (is_away, tolerance) =
            (was_paused || is_cut_off || is_far_behind, node.settings.tolerance);
        let span = since_last.max(Duration::from_millis(1));
        self.readings.take(&node.gauges, (span, tolerance.trickle_per_second()), is_away, view.now);
        let is_loaded = node.gauges.is_loaded();
        if view.now < self.starting_until && node.serves_all(view) {
            self.starting_until = view.now;
        }
        let is_starting = is_loaded && view.now < self.starting_until;
        // Without the new messages, peers would go on sending it all their programs.
        let is_loaded = is_loaded && view.catalog().may_use(since::SERVICE);
        let in_full_service =
            |&&it: &&NodeId| !view.peers.is_suspect(it) && view.peers.service(it).is_full();
        Signs {
            outage: (is_cut_off.then_some(Impairment::CutOff))
                .or((is_far_behind || is_starting).then_some(Impairment::CatchingUp)),
            weakness: self.weakness(node.settings.tuning.slow_sync, view),
            was_paused,
            is_loaded,
            has_cover: 2 * peers.iter().filter(in_full_service).count() >= peers.len().max(1),
            have_peers_room: 4 * peers.iter().filter(|&&it| view.peers.lags(it, view.now)).count()
                <= peers.len(),
            strain: lag.own_or_latest().div_duration_f32(tolerance.lag),
            turn_strain: lag.of_turns().div_duration_f32(tolerance.lag),
            preferred_leads: match self.regulator.leads() {
                Some(_) => preferred_leads(view.placement(), view.me).count() as u16,
                None => 0,
            },
        }
    }

    fn weakness(&self, slow_sync: Duration, view: &View) -> Option<Weakness> {
        let peers = || self.heard.values().map(|(vitals, _)| vitals);
        let disk = || {
            let own = self.readings.best_sync().filter(|&it| it >= slow_sync)?;
            let usual = median(peers().filter_map(|it| it.sync))?;
            // Its work would go to the other replicas, whose disks may be as slow.
            let map = view.placement();
            let others = map.groups_on(view.me).flat_map(|it| map.replicas(it).other_than(view.me));
            let quickest = others.filter_map(|it| self.heard.get(&it)?.0.sync).min();
            (own / SLOW_DISK_TIMES >= usual.max(quickest.unwrap_or_default()))
                .then_some(Weakness::Disk)
        };
        let cores = || {
            let own = self.readings.speed()?;
            let shortfalls = peers().filter_map(|it| Some(100 - it.speed?.min(100)));
            let usual = 100 - median(shortfalls)?;
            let fraction = f32::from(own) / f32::from(usual);
            (fraction < WEAK_SPEED && own + WEAK_SPEED_GAP <= usual)
                .then_some(Weakness::Cores(fraction))
        };
        disk().or_else(cores)
    }

    fn tell(&self, nodes: impl IntoIterator<Item = NodeId>, view: &View, out: &mut Outputs) {
        if !view.catalog().may_use(since::SERVICE) {
            return;
        }
        let vitals = Vitals {
            service: self.regulator.service(),
            speed: self.readings.worst_speed(),
            sync: self.readings.worst_sync(),
            is_troubled: view.now < self.troubled_until,
        };
        for to in nodes.into_iter().filter(|&it| it != view.me) {
            out.send(to, Message::Node(ToNode::Vitals(vitals)));
        }
    }
}

/// Whether this node's replica of `group` should lead.
pub fn willingness(group: GroupId, view: &View) -> Willingness {
    let Some(allowed) = view.peers.leads_allowed() else { return Willingness::Willing };
    let rank = preferred_leads(view.placement(), view.me).position(|it| it == group);
    match view.peers.service(view.me).cause {
        _ if rank.unwrap_or(0) < allowed.into() || !has_a_stand_in(group, view) => {
            Willingness::Willing
        }
        Some(Impairment::Cores | Impairment::Disk) => Willingness::Yielding,
        _ => Willingness::Reluctant,
    }
}

fn preferred_leads(map: &Placement, node: NodeId) -> impl Iterator<Item = GroupId> {
    let controllers = map.groups_on(node).filter(|&it| it != GroupId::Directory);
    controllers.filter(move |&it| map.replicas(it).preferred_leader == node)
}

/// Whether `group` has another replica that serves, and is staying.
fn has_a_stand_in(group: GroupId, view: &View) -> bool {
    let replicas = view.placement().replicas(group);
    replicas.wanted.nodes().filter(|&it| it != view.me && replicas.serves(it)).any(|it| {
        !view.peers.is_suspect(it) && view.peers.service(it).state == ServiceState::Serving
    })
}

/// Which of this node's queues some controller's transactions must pass through.
fn need<S>(node: &Node<S>, view: &View) -> Hearing {
    let map = view.placement();
    let leads = |group| node.slots.get(group).is_some_and(|it| it.leads.load(Relaxed));
    let serves = |&it: &GroupId| it != GroupId::Directory && map.replicas(it).serves(view.me);
    let served = || map.groups_on(view.me).filter(serves);
    if served().any(|group| !has_a_stand_in(group, view)) {
        Hearing::All
    } else if served().any(leads) {
        Hearing::Turns
    } else {
        Hearing::Nothing
    }
}

/// The greater of two in the middle. One peer alone is no measure of what is usual.
fn median<T: Copy + Ord>(figures: impl Iterator<Item = T>) -> Option<T> {
    let mut figures = Vec::from_iter(figures);
    let middle = figures.len() / 2;
    (middle > 0).then(|| *figures.select_nth_unstable(middle).1)
}
