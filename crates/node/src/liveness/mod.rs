//! One failure detector for all that a node does, and the detours that it finds.
//!
//! A node watches the peers that it shares a group with, and any that it has lately sent to. Each
//! round it pings them. Anything heard from a peer shows that it is alive, but only a pong shows that
//! the way there is open. When pongs stop, the peer is also pinged through third nodes, as in SWIM.
//! If one of those gets through, everything for that peer takes the same detour. So a broken link
//! costs a longer way round, and no layer above need know of it. If no one bearer will do, a bearer is
//! asked to use its own detour.
//!
//! Silence is counted in rounds, and not timed, so that a pause of this node is not blamed on others.

mod unproven;
mod way;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use hopwire_clock::DriftGauge;
use hopwire_model::{Moment, NODES_MAX, NodeId, Placement, Standing};
use hopwire_protocol::{Counter, Detour, Forwarded, Message, Ping, ToNode};
use hopwire_task::{Outputs, Reach, View};

use self::unproven::Unproven;
use self::way::Way;

/// Rounds without a pong by any way, after which far detours are tried too.
const SEEK_FAR_AFTER: u32 = 5;
/// After so many rounds without a pong there is likely to be no way, and one is sought less often.
const SEEK_SELDOM_AFTER: u32 = 100;
const SEEK_SELDOM_EVERY: u32 = 4;
/// For how many rounds a ping is answered again, while there is no known way back.
const OWE_PONG_FOR: u32 = 20;
/// Rounds in which nothing at all was heard.
const SUSPECT_SILENT_AFTER: u32 = 4;
/// Rounds without a pong by any way, from a peer that still speaks.
const SUSPECT_DEAF_AFTER: u32 = 12;
/// A round that comes after so many rounds' time follows a stall.
const LATE_ROUND: u32 = 3;
/// Fewer links than this may well fail together.
const UNANSWERED_AT_ONCE_MIN: usize = 6;
/// The shortest round trip is taken over this many pongs, and as many before.
const PONGS_PER_WINDOW: u32 = 100;

/// When each peer was last heard, and last sent to. Every thread writes here.
pub struct Traffic {
    times: Box<[[AtomicU64; 2]]>,
    /// How many ids the published map has.
    known: AtomicUsize,
    pub unproven: Unproven,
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
    rounds: u32,
    last_round: Moment,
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
    /// Rounds since it was heard, and since any pong.
    silent: u32,
    unreached: u32,
    way: Way,
    /// Its latest ping that came by a detour, and the round in which it did.
    owed: Option<(Ping, u32)>,
    /// When its connection was reset, unless it has been heard since.
    reset_at: Option<Moment>,
    incarnation: Option<u64>,
    is_disk_stalled: bool,
    lacks_time: bool,
    /// While it is in doubt: when to say so again.
    doubt_due: Option<Moment>,
    pongs: u32,
    shortest_round_trips: [Option<Duration>; 2],
    drift: DriftGauge,
}

impl Traffic {
    pub fn new(placement: &Placement) -> Self {
        let times = (0..NODES_MAX).map(|_| Default::default()).collect();
        Self { times, known: placement.node_ids().len().into(), unproven: Unproven::new() }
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
        // Some round must see it.
        let watch_for = view.timing.watch_for.max(2 * view.timing.ping_every);
        used_at > 0 && view.now < Moment(used_at) + watch_for
    }
}

impl Liveness {
    pub fn new(me: NodeId, placement: &Placement, incarnation: u64, now: Moment) -> Self {
        let (is_disk_stalled, watched, packets, news) = Default::default();
        let mut liveness = Self {
            incarnation,
            rounds: 0,
            last_round: now,
            is_disk_stalled,
            watched,
            packets,
            news,
        };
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

    pub fn lacks_time(&self, node: NodeId) -> bool {
        self.watched.get(&node).is_some_and(|peer| peer.lacks_time)
    }

    pub fn round(
        &mut self,
        traffic: &Traffic,
        is_disk_stalled: bool,
        view: &View,
        out: &mut Outputs,
    ) {
        (self.is_disk_stalled, self.rounds) = (is_disk_stalled, self.rounds.wrapping_add(1));
        let others = view.placement().nodes().filter(|&node| node != view.me);
        for node in others.filter(|&node| traffic.is_in_use(node, view)) {
            self.watch(node, view.now);
        }
        self.watched.retain(|&node, peer| {
            let is_kept = peer.shares_a_group
                || traffic.is_in_use(node, view)
                || view.peers.reach(node) != Reach::Direct
                || view.peers.is_out(node)
                || peer.way.awaits_a_pong()
                || peer.way.has_lapsed(view);
            if !is_kept {
                traffic.unproven.note_idle(node);
            } else if peer.unreached == SUSPECT_DEAF_AFTER {
                // Their senders have given up by now.
                traffic.unproven.take(node);
            }
            is_kept
        });
        let answering = self.answering(view);
        for node in Vec::from_iter(self.watched.keys().copied()) {
            let peer = self.watch(node, view.now);
            peer.silent += 1;
            peer.unreached += 1;
            peer.way.begin_round(view);
            if peer.unreached == SUSPECT_DEAF_AFTER + 1 && peer.silent < SUSPECT_SILENT_AFTER {
                out.count(Counter::FoundDeaf);
            }
            self.review(node, traffic, view);
            self.probe(node, &answering, view);
            if self.watched[&node].silent == SUSPECT_SILENT_AFTER {
                Self::watch_groups_of(node, traffic, view);
            }
        }
        self.excuse_own_stall(view);
        view.peers.set_ping(self.round_trip());
    }

    /// A machine that stands still holds up the pings that it has yet to write, and one whose network
    /// does hears no pongs. Either would make all its links seem to have failed.
    fn excuse_own_stall(&mut self, view: &View) {
        let since_last = view.now.since(std::mem::replace(&mut self.last_round, view.now));
        let unanswered = self.watched.values().filter(|it| it.way.is_unanswered()).count();
        let is_network_still =
            unanswered >= UNANSWERED_AT_ONCE_MIN && 4 * unanswered >= 3 * self.watched.len();
        if is_network_still || since_last >= LATE_ROUND * view.timing.ping_every {
            self.watched.values_mut().for_each(|peer| peer.way.note_own_stall(view.now));
        }
    }

    /// Whether it has lost touch with all the other replicas of a group that it serves.
    pub fn is_cut_off(view: &View) -> bool {
        let map = view.placement();
        map.groups_on(view.me).map(|group| map.replicas(group)).any(|replicas| {
            let mut others = replicas.hosted.nodes().filter(|&node| node != view.me).peekable();
            replicas.serves(view.me)
                && others.peek().is_some()
                && others.all(|node| view.peers.is_suspect(node))
        })
    }

    fn answering(&self, view: &View) -> Vec<NodeId> {
        self.watched.iter().filter(|(_, it)| it.way.is_sound(view)).map(|(&node, _)| node).collect()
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

    fn probe(&mut self, node: NodeId, answering: &[NodeId], view: &View) {
        let rounds = self.rounds;
        let peer = self.watch(node, view.now);
        let rests = peer.unreached > SEEK_SELDOM_AFTER && !rounds.is_multiple_of(SEEK_SELDOM_EVERY);
        let seeks = peer.way.seeks(rounds, view) && !rests;
        let candidate = seeks.then(|| peer.way.next_candidate(node, answering, view)).flatten();
        let reaches: &[_] = if peer.unreached > SEEK_FAR_AFTER { &[false, true] } else { &[false] };
        let tried = |via| reaches.iter().map(move |&is_far| Detour { via, is_far });
        let current = peer.way.detour();
        peer.owed.take_if(|(_, since)| rounds.wrapping_sub(*since) > OWE_PONG_FOR);
        // The peer may be waiting for us to find a way, as we are for it.
        let owed = peer.owed.filter(|_| peer.way.is_lost());

        self.send_ping(node, None, view);
        current.inspect(|_| self.send_ping(node, current, view));
        for detour in candidate.into_iter().flat_map(tried).map(Some).filter(|&it| it != current) {
            self.send_ping(node, detour, view);
            owed.inspect(|(ping, _)| self.send_pong(node, detour, ping, view));
        }
    }

    fn send_ping(&mut self, to: NodeId, by: Option<Detour>, view: &View) {
        self.send(to, by, ToNode::Ping(self.ping(by, view.now.0, view)), view);
    }

    fn send_pong(&mut self, to: NodeId, by: Option<Detour>, ping: &Ping, view: &View) {
        self.send(to, by, ToNode::Pong(self.ping(ping.detour, ping.sent, view)), view);
    }

    fn ping(&self, detour: Option<Detour>, sent: u64, view: &View) -> Ping {
        Ping {
            detour,
            sent,
            clock: view.now.0,
            rounds: self.rounds,
            incarnation: self.incarnation,
            is_disk_stalled: self.is_disk_stalled,
            is_out: view.peers.is_out(view.me),
            lacks_time: view.fresh_time().is_none(),
        }
    }

    fn send(&mut self, to: NodeId, by: Option<Detour>, message: ToNode, view: &View) {
        let message = Message::Node(message);
        self.packets.push(match by {
            None => (to, message),
            Some(Detour { via, is_far }) => {
                (via, Message::Forwarded(Forwarded::wrap(view.me, to, &message, is_far)))
            }
        });
    }

    pub fn handle_ping(&mut self, from: NodeId, ping: Ping, traffic: &Traffic, view: &View) {
        if !Self::is_well_formed(from, ping, view) {
            return;
        }
        let own_way = self.watched.get(&from).and_then(|peer| peer.way.detour());
        self.send_pong(from, own_way, &ping, view);
        // One that had to go round is a reason to check the way back.
        if ping.detour.is_some() {
            traffic.note_used(from, view.now);
            self.watch(from, view.now).owed = Some((ping, self.rounds));
        }
        // Two ends that answered only through bearers that they have lost would never find their link.
        let is_lost = self.watched.get(&from).is_some_and(|peer| peer.way.is_lost());
        if ping.detour != own_way && (ping.detour.is_some() || is_lost) {
            self.send_pong(from, ping.detour, &ping, view);
        }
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
        } else if peer.incarnation.is_some() {
            peer.way.note_restart();
        }
        if pong.detour.is_none() {
            peer.way.note_direct_pong(&pong, view);
            traffic.unproven.take(from);
        } else if let Some(detour) = peer.way.note_detoured_pong(from, &pong, view) {
            out.count(Counter::FoundDetour);
            for mut copy in traffic.unproven.take(from) {
                copy.may_detour = detour.is_far;
                self.packets.push((detour.via, Message::Forwarded(copy)));
            }
        }
        self.hear(from, pong, traffic, view);
    }

    fn is_well_formed(from: NodeId, ping: Ping, view: &View) -> bool {
        let is_third = |via| view.placement().has_node(via) && via != view.me && via != from;
        from != view.me && ping.detour.is_none_or(|detour| is_third(detour.via))
    }

    fn hear(&mut self, from: NodeId, ping: Ping, traffic: &Traffic, view: &View) {
        let Some(peer) = self.watched.get_mut(&from) else { return };
        (peer.is_disk_stalled, peer.lacks_time) = (ping.is_disk_stalled, ping.lacks_time);
        view.peers.set_out(from, ping.is_out);
        let before = peer.incarnation.replace(ping.incarnation);
        if before != peer.incarnation && peer.shares_a_group {
            // Its replicas remember nothing of who was asleep.
            self.news.extend(before.map(|_| (from, PeerNews::LinkDown)));
            peer.doubt_due = peer.doubt_due.or(Some(view.now));
        }
        if before != peer.incarnation {
            peer.unreached = peer.unreached.min(1);
            peer.drift = DriftGauge::default();
            before.inspect(|_| peer.way.note_restart());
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
        if peer.way.detour().is_none() && peer.reset_at.replace(view.now).is_none() {
            peer.way.note_reset();
            let shares_a_group = peer.shares_a_group;
            self.news.extend(shares_a_group.then_some((node, PeerNews::LinkDown)));
            self.review(node, traffic, view);
            self.probe(node, &self.answering(view), view);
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
            if peer.silent >= SUSPECT_SILENT_AFTER {
                // Something has been mended, so a way is sought in every round again.
                peer.unreached = peer.unreached.min(SUSPECT_DEAF_AFTER + 1);
            }
            (peer.heard_at, peer.silent) = (traffic.heard_at(node), 0);
            peer.reset_at.take_if(|reset_at| peer.heard_at > *reset_at);
        }
        let is_suspect = peer.reset_at.is_some()
            || peer.silent >= SUSPECT_SILENT_AFTER
            || peer.unreached > SUSPECT_DEAF_AFTER;
        view.peers.set_reach(
            node,
            if is_suspect {
                Reach::Suspect
            } else {
                peer.way.detour().map_or(Reach::Direct, Reach::Via)
            },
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
