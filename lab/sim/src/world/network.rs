//! The links between machines: when a message arrives, and how often.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{NodeId, Placement};
use rand::Rng;

use super::Sign;
use crate::chance::{Chance, us};

const DELAY_IN_A_REGION: Duration = us(100);

/// What befalls messages on every link. The default is calm: all arrive, once, in order.
#[derive(Clone, Debug, Default)]
pub struct Weather {
    pub jitter: Duration,
    pub loss: f64,
    pub duplication: f64,
    /// The share of messages that take up to seconds longer.
    pub straggling: f64,
    /// Sorts of message that fare worse: this share straggles, and half as many are lost.
    pub grudges: Vec<(Sign, f64)>,
}

/// One direction of a link, out of service.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub until: Duration,
    /// Whether its messages arrive when it ends, as over a connection that outlived it.
    pub holds_messages: bool,
}

/// By sender and receiver.
pub type Traffic = BTreeMap<(NodeId, NodeId), Sent>;

#[derive(Default)]
pub struct Sent {
    pub messages: u64,
    pub bytes: u64,
}

pub struct Network {
    placement: Arc<Placement>,
    pub(super) link_delay: Duration,
    pub weather: Weather,
    /// Each of these nodes loses all messages of one sort that others send it.
    pub deaf_to: Vec<(NodeId, Sign)>,
    /// Each of these loses all messages of one sort that it sends.
    pub muted: Vec<(NodeId, Sign)>,
    /// How long each message queues on the links that are throttled.
    queues: BTreeMap<(NodeId, NodeId), Duration>,
    cuts: BTreeMap<(NodeId, NodeId), Cut>,
    /// These befall what one node says to another by way of a third.
    detour_cuts: BTreeMap<(NodeId, NodeId), Cut>,
    /// The node that each further machine claims to be. Their ids follow the nodes'.
    twins: Vec<NodeId>,
    /// By sender and the node that it means: the twin that it reaches instead.
    routes: BTreeMap<(NodeId, NodeId), NodeId>,
}

impl Network {
    pub fn new(placement: Arc<Placement>, link_delay: Duration) -> Self {
        let (weather, deaf_to, muted, queues, cuts, detour_cuts, twins, routes) =
            Default::default();
        Self {
            placement,
            link_delay,
            weather,
            deaf_to,
            muted,
            queues,
            cuts,
            detour_cuts,
            twins,
            routes,
        }
    }

    pub(super) fn add_twin(&mut self, node: NodeId) -> NodeId {
        self.twins.push(node);
        NodeId((self.placement.node_ids().len() + self.twins.len() - 1) as u16)
    }

    /// The node that `machine` runs as.
    pub(super) fn identity(&self, machine: NodeId) -> NodeId {
        let twin = usize::from(machine.0).checked_sub(self.placement.node_ids().len());
        twin.map_or(machine, |twin| self.twins[twin])
    }

    /// From now on `sender` takes `twin` for the node that it claims to be.
    pub fn reroute(&mut self, sender: NodeId, twin: NodeId) {
        self.routes.insert((sender, self.identity(twin)), twin);
    }

    pub(super) fn route(&self, from: NodeId, to: NodeId) -> NodeId {
        self.routes.get(&(from, to)).copied().unwrap_or(to)
    }

    pub fn cut(&mut self, from: NodeId, to: NodeId, cut: Cut) {
        self.cuts.insert((from, to), cut);
    }

    pub fn throttle(&mut self, from: NodeId, to: NodeId, queue: Duration) {
        self.queues.insert((from, to), queue);
    }

    pub fn cut_detours(&mut self, from: NodeId, to: NodeId, cut: Cut) {
        self.detour_cuts.insert((from, to), cut);
    }

    /// When a message from `from` to `to` can go by way of other nodes. `None` if it is lost.
    pub fn detour_opens(&self, from: NodeId, to: NodeId, now: Duration) -> Option<Duration> {
        departure(self.detour_cuts.get(&(from, to)), now)
    }

    /// The same, for their own link.
    pub(super) fn link_opens(&self, from: NodeId, to: NodeId, now: Duration) -> Option<Duration> {
        departure(self.cuts.get(&(from, to)), now)
    }

    pub fn has_cuts(&self, now: Duration) -> bool {
        self.cuts.values().any(|cut| now < cut.until)
    }

    pub fn heal(&mut self) {
        self.weather = Weather::default();
        self.deaf_to.clear();
        self.muted.clear();
        self.queues.clear();
        self.cuts.clear();
        self.detour_cuts.clear();
    }

    pub fn delay(&self, from: NodeId, to: NodeId) -> Duration {
        let is_far = !self.placement.share_a_region(self.identity(from), self.identity(to));
        DELAY_IN_A_REGION + if is_far { self.link_delay } else { Duration::ZERO }
    }

    /// When a message sent now arrives, and when a copy of it does.
    pub fn arrivals(
        &self,
        (from, to): (NodeId, NodeId),
        sign: Option<Sign>,
        now: Duration,
        random: &mut impl Rng,
    ) -> [Option<Duration>; 2] {
        let Some(departure) = self.link_opens(from, to, now) else { return [None; 2] };
        let is_lost =
            |sign| self.deaf_to.contains(&(to, sign)) || self.muted.contains(&(from, sign));
        if sign.is_some_and(is_lost) {
            return [None; 2];
        }
        let departure = departure + self.queues.get(&(from, to)).copied().unwrap_or_default();
        let Weather { jitter, mut loss, duplication, mut straggling, ref grudges } = self.weather;
        if let Some(&(_, share)) = grudges.iter().find(|(begrudged, _)| Some(*begrudged) == sign) {
            (loss, straggling) = (share / 2.0, share);
        }
        [1.0 - loss, duplication].map(|chance| {
            let mut arrival = departure + self.delay(from, to) + random.up_to(jitter);
            if random.random_bool(straggling) {
                arrival += random.span(&[50, 300, 1_000, 3_000, 9_000]);
            }
            random.random_bool(chance).then_some(arrival)
        })
    }
}

fn departure(cut: Option<&Cut>, now: Duration) -> Option<Duration> {
    cut.filter(|cut| now < cut.until)
        .map_or(Some(now), |cut| cut.holds_messages.then_some(cut.until))
}
