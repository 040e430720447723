//! One failure detector for all that a node does, and the detours that it finds.
//!
//! A node watches the peers that it shares a group with, and any that it has lately sent to. Each
//! round it pings them. Anything heard from a peer shows that it is alive, but only a pong shows that
//! the way there is open. When pongs stop, the peer is also pinged through third nodes, as in SWIM.
//! If one of those gets through, everything for that peer takes the same detour. So a broken link
//! costs a longer way round, and no layer above need know of it.
//!
//! Silence is counted in rounds, and not timed, so that a pause of this node is not blamed on others.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use hopwire_clock::DriftGauge;
use hopwire_model::{Moment, NODES_MAX, NodeId, Placement, Standing};
use hopwire_protocol::{Counter, Forwarded, Message, Ping, ToNode};
use hopwire_task::{Outputs, Reach, View};

/// Rounds without a direct pong, after which a detour is looked for, and after which one is taken.
const SEEK_DETOUR_AFTER: u32 = 2;
const TAKE_DETOUR_AFTER: u32 = 3;
/// Rounds in which nothing at all was heard.
const SUSPECT_SILENT_AFTER: u32 = 4;
/// Rounds without a pong by any way, from a peer that still speaks.
const SUSPECT_DEAF_AFTER: u32 = 12;
/// The shortest round trip is taken over this many pongs, and as many before.
const PONGS_PER_WINDOW: u32 = 100;

/// When each peer was last heard, and last sent to. Every thread writes here.
pub struct Traffic {
    times: Box<[[AtomicU64; 2]]>,
    /// How many ids the published map has.
    known: AtomicUsize,
}

/// What the replicas that share a group with a peer are told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerNews {
    LinkDown,
    /// It is silent, or cannot hear us, or its disk has stalled.
    Doubt {
        silent_for: Duration,
    },
    Return,
    /// The operator has said that its machine will never run again.
    Gone,
}

pub struct Liveness {
    incarnation: u64,
    is_disk_stalled: bool,
    watched: BTreeMap<NodeId, Peer>,
    /// To be sent as they are, with no detour added.
    pub packets: Vec<(NodeId, Message)>,
    pub news: Vec<(NodeId, PeerNews)>,
}

#[derive(Default)]
struct Peer {
    shares_a_group: bool,
    heard_at: Moment,
    /// Rounds since it was heard, since a direct pong, and since any pong.
    silent: u32,
    unanswered: u32,
    unreached: u32,
    via: Option<NodeId>,
    /// Since the last direct pong.
    detours_tried: usize,
    /// When its connection was reset, unless it has been heard since.
    reset_at: Option<Moment>,
    incarnation: Option<u64>,
    is_disk_stalled: bool,
    /// While it is in doubt: when to say so again.
    doubt_due: Option<Moment>,
    pongs: u32,
    shortest_round_trips: [Option<Duration>; 2],
    drift: DriftGauge,
}

impl Traffic {
    pub fn new(placement: &Placement) -> Self {
        let times = (0..NODES_MAX).map(|_| Default::default()).collect();
        Self { times, known: placement.node_ids().len().into() }
    }

    /// Only once every task can see that map.
    pub fn follow(&self, placement: &Placement) {
        self.known.store(placement.node_ids().len(), Release);
    }

    pub fn knows(&self, node: NodeId) -> bool {
        usize::from(node.0) < self.known.load(Acquire)
    }

    pub fn note_heard(&self, node: NodeId, now: Moment) {
        Self::note(&self.times[usize::from(node.0)][0], now);
    }

    pub fn note_used(&self, node: NodeId, now: Moment) {
        Self::note(&self.times[usize::from(node.0)][1], now);
    }

    /// To the millisecond, which spares most writes to a line that every core has.
    fn note(last: &AtomicU64, now: Moment) {
        if now.since(Moment(last.load(Relaxed))) >= Duration::from_millis(1) {
            last.store(now.0, Relaxed);
        }
    }

    /// Since this node started.
    pub fn has_heard(&self, node: NodeId) -> bool {
        self.heard_at(node) > Moment::default()
    }

    fn heard_at(&self, node: NodeId) -> Moment {
        Moment(self.times[usize::from(node.0)][0].load(Relaxed))
    }

    fn is_in_use(&self, node: NodeId, view: &View) -> bool {
        let used_at = self.times[usize::from(node.0)][1].load(Relaxed);
        used_at > 0 && view.now < Moment(used_at) + view.timing.watch_for
    }
}

impl Liveness {
    pub fn new(me: NodeId, placement: &Placement, incarnation: u64, now: Moment) -> Self {
        let (is_disk_stalled, watched, packets, news) = Default::default();
        let mut liveness = Self { incarnation, is_disk_stalled, watched, packets, news };
        liveness.follow(me, placement, now);
        liveness
    }

    pub fn follow(&mut self, me: NodeId, placement: &Placement, now: Moment) {
        self.watched.retain(|&node, _| placement.standing(node) != Standing::Retired);
        self.watched.values_mut().for_each(|peer| peer.shares_a_group = false);
        let siblings = placement.groups_on(me).flat_map(|it| placement.replicas(it).hosted.nodes());
        for node in siblings.filter(|&node| node != me) {
            self.watch(node, now).shares_a_group = true;
        }
        self.repeat_doubts(now);
    }

    pub fn shares_a_group(&self, node: NodeId) -> bool {
        self.watched.get(&node).is_some_and(|peer| peer.shares_a_group)
    }

    pub fn round(
        &mut self,
        traffic: &Traffic,
        is_disk_stalled: bool,
        view: &View,
        out: &mut Outputs,
    ) {
        self.is_disk_stalled = is_disk_stalled;
        let others = view.placement().nodes().filter(|&node| node != view.me);
        for node in others.filter(|&node| traffic.is_in_use(node, view)) {
            self.watch(node, view.now);
        }
        self.watched.retain(|&node, peer| {
            peer.shares_a_group
                || traffic.is_in_use(node, view)
                || view.peers.reach(node) != Reach::Direct
        });
        for node in Vec::from_iter(self.watched.keys().copied()) {
            let peer = self.watch(node, view.now);
            peer.silent += 1;
            (peer.unanswered, peer.unreached) = (peer.unanswered + 1, peer.unreached + 1);
            if peer.unreached == SUSPECT_DEAF_AFTER + 1 && peer.silent < SUSPECT_SILENT_AFTER {
                out.count(Counter::FoundDeaf);
            }
            self.review(node, traffic, view);
            self.probe(node, view);
            if self.watched[&node].silent == SUSPECT_SILENT_AFTER {
                Self::watch_groups_of(node, traffic, view);
            }
        }
    }

    /// A whole group may be gone, and trying its nodes one by one would take seconds.
    fn watch_groups_of(suspect: NodeId, traffic: &Traffic, view: &View) {
        for group in view.placement().groups_on(suspect) {
            let others = view.placement().replicas(group).other_than(suspect);
            others.for_each(|node| traffic.note_used(node, view.now));
        }
    }

    fn watch(&mut self, node: NodeId, now: Moment) -> &mut Peer {
        self.watched.entry(node).or_insert_with(|| Peer { heard_at: now, ..Peer::default() })
    }

    fn probe(&mut self, node: NodeId, view: &View) {
        let Peer { unanswered, unreached, via, reset_at, .. } = self.watched[&node];
        let is_lost =
            unanswered >= SEEK_DETOUR_AFTER && (via.is_none() || unreached > SEEK_DETOUR_AFTER);
        let another =
            (is_lost || reset_at.is_some()).then(|| self.third_node(node, view)).flatten();
        self.watch(node, view.now).detours_tried += usize::from(another.is_some());
        let detours = via.into_iter().chain(another.filter(|_| another != via));
        for via in [None].into_iter().chain(detours.map(Some)) {
            let ping = ToNode::Ping(self.ping(via, view.now.0, view));
            self.send(node, via, ping, view);
        }
    }

    /// Each in turn, but every other time one in neither end's region, since a link between
    /// regions fails for all their nodes at once.
    fn third_node(&self, target: NodeId, view: &View) -> Option<NodeId> {
        let is_able = |&node: &NodeId| {
            ![view.me, target].contains(&node) && view.peers.reach(node) == Reach::Direct
        };
        let is_apart =
            |&node: &NodeId| !view.is_near(node) && !view.placement().share_a_region(node, target);
        let able = Vec::from_iter(view.placement().nodes().filter(is_able));
        let apart = Vec::from_iter(able.iter().copied().filter(is_apart));
        let tries = self.watched[&target].detours_tried;
        let choice = if tries.is_multiple_of(2) && !apart.is_empty() { apart } else { able };
        // Different nodes start at different places, so that no one node becomes everybody's detour.
        let turn = tries / 2 + usize::from(view.me.0) + usize::from(target.0);
        choice.get(turn.checked_rem(choice.len())?).copied()
    }

    fn ping(&self, via: Option<NodeId>, sent: u64, view: &View) -> Ping {
        Ping {
            via,
            sent,
            clock: view.now.0,
            incarnation: self.incarnation,
            is_disk_stalled: self.is_disk_stalled,
        }
    }

    fn send(&mut self, to: NodeId, via: Option<NodeId>, message: ToNode, view: &View) {
        let message = Message::Node(message);
        self.packets.push(match via {
            None => (to, message),
            Some(via) => (via, Message::Forwarded(Forwarded::wrap(view.me, to, &message, false))),
        });
    }

    pub fn handle_ping(&mut self, from: NodeId, ping: Ping, traffic: &Traffic, view: &View) {
        if !Self::is_well_formed(from, ping, view) {
            return;
        }
        // A ping that came straight is answered by our own best way, which may be a detour. One
        // that had to go round is a reason to check the way back.
        let own_way = self.watched.get(&from).and_then(|peer| peer.via);
        ping.via.inspect(|_| traffic.note_used(from, view.now));
        self.send(
            from,
            ping.via.or(own_way),
            ToNode::Pong(self.ping(ping.via, ping.sent, view)),
            view,
        );
        self.hear(from, ping, traffic, view);
    }

    pub fn handle_pong(
        &mut self,
        from: NodeId,
        pong: Ping,
        traffic: &Traffic,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(peer) =
            self.watched.get_mut(&from).filter(|_| Self::is_well_formed(from, pong, view))
        else {
            return;
        };
        peer.unreached = 0;
        peer.note_round_trip(view.now.since(Moment(pong.sent)));
        if peer.incarnation == Some(pong.incarnation) {
            peer.drift.record(Moment(pong.sent), pong.clock, view.now);
        }
        if pong.via.is_none() {
            (peer.unanswered, peer.via, peer.detours_tried) = (0, None, 0);
        } else if peer.unanswered >= TAKE_DETOUR_AFTER
            && std::mem::replace(&mut peer.via, pong.via).is_none()
        {
            out.count(Counter::FoundDetour);
        }
        self.hear(from, pong, traffic, view);
    }

    fn is_well_formed(from: NodeId, ping: Ping, view: &View) -> bool {
        from != view.me
            && ping
                .via
                .is_none_or(|via| view.placement().has_node(via) && via != view.me && via != from)
    }

    fn hear(&mut self, from: NodeId, ping: Ping, traffic: &Traffic, view: &View) {
        let Some(peer) = self.watched.get_mut(&from) else { return };
        peer.is_disk_stalled = ping.is_disk_stalled;
        let before = peer.incarnation.replace(ping.incarnation);
        if before != peer.incarnation && peer.shares_a_group {
            // Its replicas remember nothing of who was asleep.
            self.news.extend(before.map(|_| (from, PeerNews::LinkDown)));
            peer.doubt_due = peer.doubt_due.or(Some(view.now));
        }
        if before != peer.incarnation {
            peer.unreached = peer.unreached.min(1);
            peer.drift = DriftGauge::default();
        }
        self.review(from, traffic, view);
    }

    pub fn handle_link_down(&mut self, node: NodeId, traffic: &Traffic, view: &View) {
        if node == view.me || !traffic.knows(node) {
            return;
        }
        self.review(node, traffic, view);
        let peer = self.watch(node, view.now);
        // With a detour in use, it was known that this link is broken.
        if peer.via.is_none() && peer.reset_at.replace(view.now).is_none() {
            peer.unanswered = peer.unanswered.max(TAKE_DETOUR_AFTER);
            let shares_a_group = peer.shares_a_group;
            self.news.extend(shares_a_group.then_some((node, PeerNews::LinkDown)));
            self.review(node, traffic, view);
            self.probe(node, view);
        }
    }

    /// A replica that has just started must hear of every doubt.
    pub fn repeat_doubts(&mut self, now: Moment) {
        self.watched.values_mut().filter_map(|it| it.doubt_due.as_mut()).for_each(|due| *due = now);
    }

    /// Publishes what now follows from all that is known of a peer.
    fn review(&mut self, node: NodeId, traffic: &Traffic, view: &View) {
        let Some(peer) = self.watched.get_mut(&node) else { return };
        if traffic.heard_at(node) > peer.heard_at {
            (peer.heard_at, peer.silent) = (traffic.heard_at(node), 0);
            peer.reset_at.take_if(|reset_at| peer.heard_at > *reset_at);
        }
        let is_suspect = peer.reset_at.is_some()
            || peer.silent >= SUSPECT_SILENT_AFTER
            || peer.unreached > SUSPECT_DEAF_AFTER;
        view.peers.set_reach(
            node,
            if is_suspect { Reach::Suspect } else { peer.via.map_or(Reach::Direct, Reach::Via) },
        );
        if !peer.shares_a_group {
            return;
        }
        if !is_suspect && !peer.is_disk_stalled {
            self.news.extend(peer.doubt_due.take().map(|_| (node, PeerNews::Return)));
        } else if peer.doubt_due.is_none_or(|due| view.now >= due) {
            peer.doubt_due = Some(view.now + view.timing.repeat_doubt_every);
            self.news.push((node, PeerNews::Doubt { silent_for: view.now.since(peer.heard_at) }));
        }
    }

    /// To the farthest peer that shares a group, when nothing is queued on the way.
    pub fn round_trip(&self) -> Duration {
        let siblings = self.watched.values().filter(|peer| peer.shares_a_group);
        siblings
            .filter_map(|it| it.shortest_round_trips.into_iter().flatten().min())
            .max()
            .unwrap_or_default()
    }

    pub fn drifts(&self, now: Moment) -> Vec<(NodeId, i32)> {
        self.watched.iter().filter_map(|(&node, it)| Some((node, it.drift.excess(now)?))).collect()
    }

    /// Those that it is in touch with.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.watched.keys().copied()
    }
}

impl Peer {
    fn note_round_trip(&mut self, took: Duration) {
        self.pongs = (self.pongs + 1) % PONGS_PER_WINDOW;
        let [earlier, current] = &mut self.shortest_round_trips;
        if self.pongs == 0 {
            *earlier = current.take();
        }
        *current = Some(current.map_or(took, |shortest| shortest.min(took)));
    }
}
