//! The way to each node: straight there or, while that link is broken, through one other node.
//!
//! A node that is being sent anything is **knocked** at now and then. The answer says which way the
//! knock came. It goes back that way, and also by the answering node's own, since there may be none
//! that works in both directions. After one missed answer the knocks also go through a few others,
//! and the first that is answered makes the **bearer** from then on.
//!
//! A link has **failed** when a knock through a bearer is answered, and the same knock on the link is
//! not soon after, whether it is cut or only throttled. It is still knocked at, and one answer in good
//! time ends the detour, but not within `avoid_for` of when it last began to fail. So a link that
//! flaps stays avoided.
//!
//! A program is not sent again but launched again, and may then take another route. So the first few
//! on a link are kept until it has answered, and go by the bearer if it does not. So do the first few
//! messages of any sort on a link that was idle.
//!
//! Where no bearer answers either, there may still be a [far] way.
//!
//! Only knocks search. A dead node answers by no way, so its messages are neither copied nor
//! diverted. Knocks are counted, and not timed, so that a pause of this node is not blamed on others.
//!
//! A change of way loses and reorders messages, as a new connection does. The receiver takes the
//! bearer's word for who sent one: only a node of the cluster can be a bearer, and nodes do not lie.

mod far;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::{Moment, NodeId, REGIONS, REPLICAS, Topology, encoding};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use self::far::FarWay;
pub use self::far::Path;
use crate::api::Counter;
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::Message;
use crate::replica::Output;
use crate::timing::Timing;

/// The first search for a bearer goes with this unanswered knock.
const KNOCKS_TO_FIRST_SEARCH: u32 = 2;
/// After so many, with no bearer either, a node is avoided.
const KNOCKS_UNANSWERED_MAX: u32 = 3;
/// From then on, a bearer is sought only at every so many knocks.
const KNOCKS_PER_SEARCH: u32 = 8;
/// For so many knocks after any trouble they come faster, and through a standby too.
const KNOCKS_WARY: u8 = 8;
/// Of the messages on one link that has yet to answer. Programs have as many places more.
const KEPT_MAX: usize = 8;
/// On all links together.
const KEPT_BYTES_MAX: usize = 4 << 20;

/// A message on its way through a bearer, which need not decode it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    /// Where the sender listens, as it would say in a handshake.
    address: Option<Box<str>>,
    contents: Bytes,
}

impl Envelope {
    /// `None` if it holds what none may, such as another.
    pub fn open(&self) -> Option<Message> {
        encoding::decode(&self.contents).ok().filter(Message::may_be_borne)
    }
}

/// A node that this one does not reach straight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenLink {
    pub to: NodeId,
    /// `None` if there is no way at all, as to a node that is down.
    pub bearer: Option<NodeId>,
}

pub struct Ways {
    me: NodeId,
    topology: Topology,
    timing: Timing,
    /// By node number.
    ways: Vec<Way>,
    /// The nodes that have been sent something since their link last answered.
    unproven: BTreeSet<NodeId>,
    /// No later than the first of their knocks.
    next_knock: Moment,
    /// By the node that they were sent to.
    kept: BTreeMap<NodeId, Vec<Kept>>,
    kept_bytes: usize,
}

struct Kept {
    contents: Bytes,
    is_program: bool,
}

#[derive(Clone, Copy, Default)]
struct Way {
    bearer: Option<NodeId>,
    /// The bearer of its last knock here. A node that reaches few others knows best which.
    offered: Option<NodeId>,
    knock_at: Moment,
    /// Knocks since the last answer on the link itself.
    on_link: u32,
    /// Knocks since the last answer by any way.
    in_vain: u32,
    /// Knocks since the last answer through the bearer.
    on_bearer: u32,
    /// When the last knock was sent that the link answered in good time.
    proved: Moment,
    /// Of the last knock that only a bearer has answered: when it was sent, and answered.
    borne: Option<(Moment, Moment)>,
    /// A node through which an answer has lately come.
    standby: Option<NodeId>,
    /// How many more knocks are wary ones.
    wary: u8,
    /// The link has failed, so the node was not merely late.
    is_broken: bool,
    /// Nor has it answered in good time since.
    is_failing: bool,
    avoid_until: Moment,
    /// Nothing had been sent since its proof ran out, and it has not answered since.
    was_idle: bool,
    /// While neither the link nor a bearer answers.
    far: Option<FarWay>,
}

impl Ways {
    pub fn new(me: NodeId, topology: Topology, timing: Timing) -> Self {
        let ways = vec![Way::default(); topology.nodes().len()];
        let (unproven, kept, kept_bytes) = Default::default();
        Self { me, topology, timing, ways, unproven, next_knock: Moment::MAX, kept, kept_bytes }
    }

    pub fn bearer(&self, to: NodeId) -> Option<NodeId> {
        self.way(to).bearer
    }

    pub fn has_detours(&self) -> bool {
        self.unproven.iter().any(|&node| self.legs(node) > 1)
    }

    /// The most links that a message to it crosses.
    pub fn legs(&self, to: NodeId) -> u32 {
        match self.way(to) {
            Way { far: Some(far), .. } => far.path.legs(),
            Way { bearer: Some(_), .. } => 2,
            _ => 1,
        }
    }

    /// Whether nothing reaches it, though it may still be heard.
    pub fn is_deaf(&self, node: NodeId) -> bool {
        self.way(node).in_vain > KNOCKS_UNANSWERED_MAX && self.go_between(node).is_none()
    }

    pub fn broken_links(&self) -> Vec<BrokenLink> {
        let is_broken = |&to: &NodeId| {
            self.way(to).is_broken || self.is_deaf(to) || self.go_between(to).is_some()
        };
        let broken = self.unproven.iter().copied().filter(is_broken);
        broken
            .map(|to| BrokenLink { to, bearer: self.bearer(to).or(self.go_between(to)) })
            .collect()
    }

    pub fn next_wakeup(&self) -> Moment {
        self.next_knock
    }

    /// The connection to `node` is gone, so it bears nothing, and may need a bearer itself.
    pub fn handle_link_down(&mut self, node: NodeId, now: Moment) {
        self.doubt(node, now);
        for way in self.ways.iter_mut().filter(|way| way.bearer == Some(node)) {
            (way.bearer, way.standby, way.borne, way.is_broken) = (None, None, None, false);
            (way.knock_at, self.next_knock) = (now, now);
        }
    }

    fn way(&self, node: NodeId) -> Way {
        self.ways[usize::from(node.0)]
    }

    fn watch(&mut self, node: NodeId) {
        if node != self.me && self.unproven.insert(node) {
            self.next_knock = self.next_knock.min(self.way(node).knock_at);
        }
    }

    /// Knocks at once, unless the link is in doubt already.
    fn doubt(&mut self, node: NodeId, now: Moment) {
        let way = &mut self.ways[usize::from(node.0)];
        if way.on_link == 0 {
            (way.knock_at, self.next_knock) = (now, now);
            self.watch(node);
        }
    }

    /// There is reason to think that the link flaps, and that `bearer` would go round it. Any node
    /// of that region probably would, and no one should bear for all.
    fn beware(&mut self, node: NodeId, bearer: NodeId, now: Moment) {
        let way = self.way(node);
        if way.bearer.is_some() || way.wary > 0 {
            return;
        }
        let fit = Vec::from_iter(self.fit_to_bear(node, self.topology.region(bearer).0));
        let turn = usize::from(self.me.0 / u16::from(REPLICAS) + node.0 / u16::from(REPLICAS))
            .checked_rem(fit.len());
        self.ways[usize::from(node.0)] =
            Way { standby: turn.map(|turn| fit[turn]), wary: KNOCKS_WARY, ..way };
        self.doubt(node, now);
    }

    /// The third replica of the group of both ends is fit only once a search has had no answer. Its
    /// loss would take a replica and also the way between the other two, and so the majority.
    fn fit_to_bear(&self, to: NodeId, region: u8) -> impl Iterator<Item = NodeId> {
        let is_hard_to_reach = self.way(to).in_vain > KNOCKS_TO_FIRST_SEARCH;
        let is_third_replica = move |node: NodeId| {
            [self.me, to].iter().all(|end| end.controller() == node.controller())
        };
        self.topology.nodes().filter(move |&node| {
            self.topology.region(node).0 == region
                && (is_hard_to_reach || !is_third_replica(node))
                && ![self.me, to].contains(&node)
                && self.way(node).on_link < 2
                && self.way(node).bearer.is_none()
        })
    }

    fn note_sent(&mut self, to: NodeId, message: &Message, now: Moment) {
        let way = &mut self.ways[usize::from(to.0)];
        way.was_idle |= now > way.knock_at && !self.unproven.contains(&to);
        self.watch(to);
        let (way, is_program) = (self.way(to), message.is_sent_only_once());
        let places = match is_program {
            true if way.on_link > 0 || now >= way.knock_at => 2 * KEPT_MAX,
            false if way.was_idle && message.may_be_borne() => KEPT_MAX,
            _ => return,
        };
        if way.bearer.is_none()
            && !self.is_deaf(to)
            && self.kept.get(&to).is_none_or(|kept| kept.len() < places)
        {
            let contents = Bytes::from(encoding::encode(message));
            if self.kept_bytes + contents.len() <= KEPT_BYTES_MAX {
                self.kept_bytes += contents.len();
                self.kept.entry(to).or_default().push(Kept { contents, is_program });
            }
        }
    }

    fn take_kept(&mut self, to: NodeId) -> Vec<Kept> {
        let kept = self.kept.remove(&to).unwrap_or_default();
        self.kept_bytes -= kept.iter().map(|kept| kept.contents.len()).sum::<usize>();
        kept
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        let programs = self.kept.values().flatten().filter(|kept| kept.is_program);
        footprint.insert("programs kept for a bearer", programs.count());
    }

    /// By how much a link may be slower than a bearer.
    fn margin(&self) -> Duration {
        self.timing.suspect_after / 2
    }

    fn knock_at(&mut self, node: NodeId, at: Moment) {
        self.ways[usize::from(node.0)].knock_at = at;
        self.next_knock = self.next_knock.min(at);
    }

    /// On long links the next knock is out before a bearer brings the answer to one that the link has
    /// lost. Its own answer, to the knock of `sent`, must not hide that.
    fn note_lost_knock(&mut self, from: NodeId, sent: Moment, now: Moment) -> Option<Counter> {
        let way = &mut self.ways[usize::from(from.0)];
        way.borne.filter(|&(borne, _)| borne < sent && !way.is_failing)?;
        (way.bearer, way.avoid_until) = (way.bearer.or(way.standby), now + self.timing.avoid_for);
        (!std::mem::replace(&mut way.is_broken, true)).then_some(Counter::WentRound)
    }

    fn handle_answer_on_link(&mut self, from: NodeId, sent: Moment, now: Moment) {
        let (way, Timing { suspect_after, prove_after, .. }) = (self.way(from), self.timing);
        let is_outrun = |(borne, at)| sent < borne || sent == borne && now >= at + self.margin();
        if sent <= way.proved || way.borne.is_some_and(is_outrun) {
            return;
        }
        self.take_kept(from);
        let wary = if way.on_link > 1 || way.is_broken { KNOCKS_WARY } else { way.wary };
        let pause = if wary > 0 { suspect_after.min(prove_after) } else { prove_after };
        let proved = Way { proved: sent, wary, ..Way::default() };
        // The way round a long link is twice as long, so a sound bearer may have one more knock out.
        let knocks_out_max = if now >= sent + self.margin() { 2 } else { 1 };
        if way.is_broken && now < way.avoid_until && way.on_bearer <= knocks_out_max {
            let Way { bearer, on_bearer, avoid_until, .. } = way;
            self.ways[usize::from(from.0)] =
                Way { bearer, on_bearer, avoid_until, is_broken: true, ..proved };
            self.knock_at(from, now + pause);
        } else {
            let standby = way.bearer.or(way.standby).filter(|_| wary > 0 && way.on_bearer < 2);
            self.ways[usize::from(from.0)] = Way { knock_at: now + pause, standby, ..proved };
            self.unproven.remove(&from);
        }
    }

    fn handle_answer_borne(&mut self, from: NodeId, bearer: NodeId, sent: Moment, now: Moment) {
        let [here, there] = [self.me, from].map(|node| self.topology.region(node));
        let is_apart = |node| here != there && ![here, there].contains(&self.topology.region(node));
        let is_in_third_region = is_apart(bearer);
        let is_better = is_in_third_region && self.bearer(from).is_some_and(|it| !is_apart(it));
        let (margin, way) = (self.margin(), &mut self.ways[usize::from(from.0)]);
        // A long link answers a knock or two more while a sound bearer brings its answer.
        if way.bearer == Some(bearer) && sent + 2 * self.timing.suspect_after >= way.proved {
            way.on_bearer = 0;
        }
        // The link or a quicker bearer has answered first.
        if sent <= way.proved || way.borne.is_some_and(|(borne, _)| sent <= borne) {
            // One in the region of either end may fail whenever the link does.
            way.standby = way.standby.filter(|_| !is_in_third_region).or(Some(bearer));
            // Such a one also wins any search that is made just as the link comes back.
            if is_better && way.is_broken && !way.is_failing {
                (way.bearer, way.on_bearer) = (Some(bearer), 0);
            }
            return;
        }
        (way.standby, way.borne, way.in_vain) = (Some(bearer), Some((sent, now)), 0);
        way.far = None;
        if way.on_link > 1 {
            (way.bearer, way.on_bearer) = (Some(bearer), 0);
        }
        let pause = if way.is_failing { self.timing.prove_after } else { margin };
        self.knock_at(from, now + pause);
    }

    fn take_due(&mut self, now: Moment) -> Vec<NodeId> {
        if now < self.next_knock {
            return Vec::new();
        }
        let (mut due, mut next) = (Vec::new(), Moment::MAX);
        for &node in &self.unproven {
            let way = &mut self.ways[usize::from(node.0)];
            if now >= way.knock_at {
                way.knock_at = now + self.timing.suspect_after;
                due.push(node);
            }
            next = next.min(way.knock_at);
        }
        self.next_knock = next;
        due
    }

    /// Returns what this knock shows that the last did not.
    fn count_knock(&mut self, node: NodeId, now: Moment) -> Option<Counter> {
        let way = &mut self.ways[usize::from(node.0)];
        let has_failed = way.borne.is_some() && way.in_vain == 0;
        if has_failed {
            way.bearer = way.bearer.or(way.standby);
            if !std::mem::replace(&mut way.is_failing, true) {
                way.avoid_until = now + self.timing.avoid_for;
            }
        }
        let is_news = has_failed && !std::mem::replace(&mut way.is_broken, true);
        (way.on_link, way.in_vain) = (way.on_link.saturating_add(1), way.in_vain.saturating_add(1));
        way.on_bearer = way.bearer.map_or(0, |_| way.on_bearer + 1);
        way.wary = way.wary.saturating_sub(1);
        if way.in_vain == KNOCKS_UNANSWERED_MAX + 1 {
            let Way { offered, knock_at, on_link, in_vain, proved, far, .. } = *way;
            *way = Way { offered, knock_at, on_link, in_vain, proved, far, ..Way::default() };
            self.take_kept(node);
            return Some(Counter::FoundDeaf);
        }
        if let Some(bearer) = way.bearer.filter(|_| is_news) {
            // The link to its whole region may be at fault. Each would otherwise cost time first.
            let (me, topology) = (self.me, self.topology);
            let is_there = |&other: &NodeId| topology.region(other) == topology.region(node);
            for other in topology.nodes().filter(is_there).filter(|&other| other != me) {
                self.beware(other, bearer, now);
            }
        }
        is_news.then_some(Counter::WentRound)
    }

    /// Through whom to knock besides: the bearer or a standby and, in a search, somebody in each
    /// region.
    fn bearers_to_try(&mut self, to: NodeId, random: &mut impl Rng) -> Vec<NodeId> {
        let Way { bearer, standby, wary, in_vain, on_link, .. } = self.way(to);
        let mut bearers = Vec::from_iter(bearer.or(standby.filter(|_| wary > 0)));
        if on_link > 1 && (in_vain > 1 || bearer.is_none()) {
            bearers.extend(self.ways[usize::from(to.0)].offered.take());
            if in_vain <= KNOCKS_UNANSWERED_MAX + 1 || in_vain % KNOCKS_PER_SEARCH == 0 {
                bearers.extend(self.one_in_each_region(to, random));
            }
        }
        bearers.sort_unstable();
        bearers.dedup();
        bearers
    }

    /// By what ways to answer a knock that came by `came`. `None` is the link itself.
    fn ways_back(
        &self,
        to: NodeId,
        came: Option<NodeId>,
        random: &mut impl Rng,
    ) -> BTreeSet<Option<NodeId>> {
        let Way { bearer, in_vain, .. } = self.way(to);
        let mut ways = BTreeSet::from([came, bearer]);
        // Each end may be waiting for the other to find a way, by which to hear of its own.
        if came.is_some() && in_vain > 2 {
            ways.extend(self.one_in_each_region(to, random).into_iter().map(Some));
        }
        ways
    }

    fn one_in_each_region(&self, to: NodeId, random: &mut impl Rng) -> Vec<NodeId> {
        (0..REGIONS).filter_map(|region| self.fit_to_bear(to, region).choose(random)).collect()
    }
}

impl Context {
    /// The last step of every message to another node.
    pub fn emit(&mut self, to: NodeId, message: Message) {
        match self.links.ways.way(to).far.filter(|_| message.may_be_borne()) {
            Some(far) => self.emit_far(far.path, to, &message),
            None => self.emit_near(to, message),
        }
    }

    fn emit_near(&mut self, to: NodeId, message: Message) {
        self.links.ways.note_sent(to, &message, self.now);
        let bearer = self.links.ways.bearer(to).filter(|_| message.may_be_borne());
        self.emit_by(bearer, to, message);
    }

    fn emit_by(&mut self, bearer: Option<NodeId>, to: NodeId, message: Message) {
        let Some(bearer) = bearer else {
            return self.outputs.push_back(Output::Send { to, message });
        };
        self.emit_envelope(bearer, to, encoding::encode(&message).into());
    }

    fn emit_lost(&mut self, to: NodeId) {
        let Some(bearer) = self.links.ways.bearer(to) else { return };
        for Kept { contents, .. } in self.links.ways.take_kept(to) {
            self.emit_envelope(bearer, to, contents);
        }
    }

    fn emit_envelope(&mut self, bearer: NodeId, to: NodeId, contents: Bytes) {
        let envelope = self.envelope(to, contents);
        self.outputs.push_back(Output::Send { to: bearer, message: Message::Envelope(envelope) });
    }

    fn envelope(&self, to: NodeId, contents: Bytes) -> Box<Envelope> {
        let address = self.own_address().map(Box::from);
        Box::new(Envelope { from: self.me, to, address, contents })
    }

    pub fn knock_where_due(&mut self) {
        for node in self.links.ways.take_due(self.now) {
            if let Some(counter) = self.links.ways.count_knock(node, self.now) {
                self.count(counter);
            }
            self.emit_lost(node);
            self.emit_by(None, node, Message::Knock(self.now.0));
            for bearer in self.links.ways.bearers_to_try(node, &mut self.random) {
                self.emit_by(Some(bearer), node, Message::Knock(self.now.0));
            }
            self.knock_far(node);
        }
    }

    /// The first step of every message from another node. Returns what is for the rest of this
    /// replica, and whose it is.
    pub fn receive(&mut self, peer: NodeId, message: Message) -> Option<(NodeId, Message)> {
        self.links.heard_from(peer, self.now);
        let (from, bearer, message) = match message {
            Message::Envelope(envelope) if envelope.to == self.me => {
                let from = Some(envelope.from).filter(|_| self.is_from_seat(&envelope))?;
                self.links.heard_from(from, self.now);
                (from, Some(peer), envelope.open()?)
            }
            // Only from its sender, and only straight on, so that none can go in circles.
            Message::Envelope(envelope) => {
                if envelope.from == peer && self.links.knows(envelope.to) {
                    self.emit_by(None, envelope.to, Message::Envelope(envelope));
                }
                return None;
            }
            message => (peer, None, message),
        };
        match message {
            Message::Knock(sent) => {
                for way in self.links.ways.ways_back(from, bearer, &mut self.random) {
                    self.emit_by(way, from, Message::KnockHeard(sent, bearer));
                }
                // Our answers to what it is about to send may need a bearer too.
                if bearer.is_some() {
                    self.links.ways.doubt(from, self.now);
                    self.links.ways.ways[usize::from(from.0)].offered = bearer;
                }
            }
            Message::KnockHeard(_, Some(by)) if !self.links.knows(by) || by == self.me => {}
            // It answers an earlier life of this node.
            Message::KnockHeard(sent, _) if sent > self.now.0 => {}
            Message::KnockHeard(sent, by) => match by {
                None => {
                    if let Some(counter) =
                        self.links.ways.note_lost_knock(from, Moment(sent), self.now)
                    {
                        self.count(counter);
                    }
                    self.links.ways.handle_answer_on_link(from, Moment(sent), self.now);
                }
                Some(bearer) => {
                    self.links.ways.handle_answer_borne(from, bearer, Moment(sent), self.now);
                    self.emit_lost(from);
                }
            },
            Message::FarEnvelope(envelope, path) => return self.receive_far(from, envelope, path),
            message => {
                if let Some(bearer) = bearer {
                    self.links.ways.beware(from, bearer, self.now);
                }
                return Some((from, message));
            }
        }
        None
    }

    /// A bearer with an old catalog still lets in a machine that has been replaced, whose word must
    /// not pass for its successor's.
    fn is_from_seat(&self, Envelope { from, address, .. }: &Envelope) -> bool {
        let seated = self.directory.catalog().machine_in(*from).zip(address.as_deref());
        let is_replaced = seated.is_some_and(|(machine, said)| machine != crate::machine_at(said));
        self.links.knows(*from) && *from != self.me && !is_replaced
    }
}
