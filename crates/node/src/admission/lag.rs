//! How long work is waiting, on this node and on those that its transactions pass through.
//!
//! A transaction visits many nodes, so the slowest sets the rate for all. A node that lags tells the
//! peers that it is in touch with, and tells them again when the lag has gone. In each other region, those
//! that share a group with it pass that on, since their neighbours' votes depend on the same leaders.
//! A dead node says nothing, and so causes no alarm. Nor does a node that
//! can cure its lag by [stepping aside](crate::service).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_directory::since;
use hopwire_model::{ControllerId, GroupId, Moment, NodeId, Placement};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::timing::MEASURE_LAG_EVERY;
use hopwire_task::{DETOUR_FROM, Outputs, View};

const SAMPLES: usize = 4;
/// Without further news, a long lag is believed for as long as it is, up to [`BLAMED_FOR`], since a node
/// with long turns speaks seldom.
const BELIEVED_FOR: Duration = MEASURE_LAG_EVERY.saturating_mul(4);
/// After one stall of its machine, a node's turns go on waiting for up to this long.
const HICCUP: Duration = Duration::from_millis(250);
/// A threshold brings a lag down, and should go on being for the nodes that had it.
const BLAMED_FOR: Duration = Duration::from_secs(1);
/// If more than one in so many controllers lag, most transactions would meet one, after work that is
/// then lost.
const FEW_CONTROLLERS: usize = 5;

/// The work that a threshold holds back.
#[derive(Debug, Default, PartialEq, Eq)]
pub enum Scope {
    #[default]
    All,
    Only(Vec<ControllerId>),
}

/// How much of a node's lag the other nodes' governors are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hearing {
    All,
    /// Not its program queue, since programs can go elsewhere.
    Turns,
    Nothing,
}

#[derive(Default)]
pub struct Lag {
    /// The latest samples. Only the least of them counts, as in CoDel: a queue that has just been
    /// short is from a hiccup, and will go by itself.
    own: [Duration; SAMPLES],
    last_program_wait: Duration,
    /// The samples of the last [`HICCUP`] and one more, without the program queue.
    turn_waits: VecDeque<(Moment, Duration)>,
    /// Whether the last that its peers were told is that it lags.
    has_told: bool,
    /// Each with when it was heard.
    heard: BTreeMap<NodeId, (Duration, Moment)>,
}

impl Lag {
    pub fn note_own(&mut self, turn_wait: Duration, program_wait: Duration, now: Moment) {
        self.turn_waits.push_back((now, turn_wait));
        while self.turn_waits.get(1).is_some_and(|&(at, _)| at + HICCUP <= now) {
            self.turn_waits.pop_front();
        }
        self.own.rotate_right(1);
        self.own[0] = turn_wait.max(program_wait);
        self.heard.retain(|_, (lag, at)| now < *at + (*lag).clamp(BELIEVED_FOR, BLAMED_FOR));
    }

    /// What to tell the peers: a lag of `notable` or more, or that such a lag has gone.
    pub fn news(&mut self, hearing: Hearing, notable: Duration) -> Option<Duration> {
        let lag = match hearing {
            Hearing::All => self.own(),
            Hearing::Turns => {
                let latest = self.turn_waits.iter().rev().take(SAMPLES);
                latest.map(|&(_, wait)| wait).fold(self.own(), Duration::min)
            }
            Hearing::Nothing => Duration::ZERO,
        };
        (std::mem::replace(&mut self.has_told, lag >= notable) || self.has_told).then_some(lag)
    }

    /// Tells whoever may send programs here that they wait, unless only this one sample says so.
    pub fn note_program_wait(
        &mut self,
        sample: Duration,
        peers: impl Iterator<Item = NodeId>,
        view: &View,
        out: &mut Outputs,
    ) {
        let wait = std::mem::replace(&mut self.last_program_wait, sample).min(sample);
        if wait >= DETOUR_FROM && view.catalog().may_use(since::SERVICE) {
            view.peers.note_program_wait(view.me, wait, view.now);
            let near = view.placement().nodes_in(view.placement().region(view.me));
            let told =
                near.filter(|&it| it != view.me).chain(peers.filter(|&it| !view.is_near(it)));
            told.for_each(|to| out.send(to, Message::Node(ToNode::ProgramWait(wait))));
        }
    }

    /// What its turns have kept waiting for longer than one stall would explain.
    pub fn of_turns(&self) -> Duration {
        self.turn_waits.iter().map(|&(_, wait)| wait).min().unwrap_or_default()
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        (at, lag): (NodeId, Duration),
        view: &View,
        out: &mut Outputs,
    ) {
        self.heard.insert(at, (lag, view.now));
        if !view.is_near(from) && Self::passes_on(view.placement(), view.me, from) {
            let neighbours = view.placement().nodes_in(view.placement().region(view.me));
            for neighbour in neighbours.filter(|&node| node != view.me) {
                out.send(neighbour, Message::Node(ToNode::Lag(at, lag)));
            }
        }
    }

    /// If all that heard a laggard passed it on, an overload would cost the cube of the nodes in messages.
    fn passes_on(map: &Placement, me: NodeId, laggard: NodeId) -> bool {
        let sharers = map.groups_on(laggard).flat_map(|it| map.replicas(it).hosted.nodes());
        let mut near = sharers.filter(|&it| map.share_a_region(it, me)).peekable();
        near.peek().is_none() || near.any(|it| it == me)
    }

    /// The nodes that lag by `least` or more.
    pub fn laggards(&self, least: Duration, me: NodeId) -> impl Iterator<Item = NodeId> {
        let heard = self.heard.iter().map(|(&node, &(lag, _))| (node, lag));
        heard
            .chain([(me, self.own())])
            .filter_map(move |(node, lag)| (lag >= least).then_some(node))
    }

    pub fn note_laggards(&self, from: Duration, view: &View) {
        for node in self.laggards(from, view.me) {
            view.peers.note_lag(node, view.now + BLAMED_FOR);
        }
    }

    /// The controllers that a threshold should be for, if any node lags.
    pub fn scope(view: &View) -> Option<Scope> {
        Self::scope_in(view.placement(), view.me, |node| view.peers.lags(node, view.now))
    }

    fn scope_in(map: &Placement, me: NodeId, lags: impl Fn(NodeId) -> bool) -> Option<Scope> {
        let laggards = |group: GroupId| map.replicas(group).nodes().filter(|&it| lags(it)).count();
        // Every request is dated by the quicker two of the directory's nodes.
        if lags(me) || laggards(GroupId::Directory) > 1 {
            return Some(Scope::All);
        }
        let hit = Vec::from_iter(map.controllers().filter(|&it| laggards(it.into()) > 0));
        let all = map.controllers().count();
        let are_few = hit.len() < all && hit.len() <= (all / FEW_CONTROLLERS).max(1);
        (!hit.is_empty()).then_some(if are_few { Scope::Only(hit) } else { Scope::All })
    }

    pub fn worst(&self) -> Duration {
        self.heard.values().map(|&(lag, _)| lag).fold(self.own(), Duration::max)
    }

    pub fn last_sample(&self) -> Duration {
        self.own[0]
    }

    /// Errs long on a node that is too slow even to take its samples on time.
    pub fn own_or_latest(&self) -> Duration {
        let latest = self.last_sample();
        if latest >= BELIEVED_FOR { latest } else { self.own() }
    }

    pub fn own(&self) -> Duration {
        self.own.into_iter().min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Layout, Step};

    use super::*;

    const NOTABLE: Duration = Duration::from_millis(20);

    /// What the peers are told, in ms, after each of these waits of turns and of programs.
    fn told(hearing: Hearing, waits: &[(u64, u64)]) -> Vec<Option<u128>> {
        let mut lag = Lag::default();
        let after = |&(turns, programs): &(u64, u64)| {
            lag.note_own(Duration::from_millis(turns), Duration::from_millis(programs), Moment(0));
            lag.news(hearing, NOTABLE).map(|it| it.as_millis())
        };
        waits.iter().map(after).skip(SAMPLES - 1).collect()
    }

    #[test]
    fn the_peers_are_told_once_that_a_lag_has_gone() {
        let waits = [[(0, 500); SAMPLES].as_slice(), &[(5, 0); 2]].concat();
        assert_eq!(told(Hearing::All, &waits), [Some(500), Some(5), None]);
    }

    #[test]
    fn a_weak_leader_tells_only_of_the_work_that_no_other_node_can_take() {
        assert_eq!(told(Hearing::Turns, &[(90, 900); SAMPLES]), [Some(90)]);
    }

    #[test]
    fn turns_count_as_waiting_only_once_that_has_outlasted_a_stall() {
        let (mut lag, millis) = (Lag::default(), Duration::from_millis);
        let after = |(at, wait)| {
            lag.note_own(millis(wait), Duration::ZERO, Moment(0) + millis(at));
            lag.of_turns().as_millis()
        };
        let samples = [(0, 0), (300, 300), (350, 330), (500, 330), (550, 340)];
        assert_eq!(samples.map(after), [0, 0, 0, 0, 300]);
    }

    #[test]
    fn one_node_of_a_region_passes_on_a_lag_unless_none_shares_a_group_with_the_laggard() {
        for (layout, relays) in [(Layout::Spread, 1), (Layout::Homed, 12)] {
            let (map, laggard) = (Placement::even(36, 3, 36, layout).unwrap(), NodeId(33));
            let far = map.nodes_in(map.region(NodeId(34)));
            assert_eq!(far.filter(|&it| Lag::passes_on(&map, it, laggard)).count(), relays);
        }
    }

    #[test]
    fn the_child_of_a_split_that_was_forgone_does_not_widen_a_threshold() {
        let (mut map, parent) =
            (Placement::even(15, 3, 3, Layout::Spread).unwrap(), ControllerId(0));
        map.take(map.split_step(parent, None)).unwrap();
        map.take(Step::ForgoSplit { child: ControllerId(3) }).unwrap();
        let laggard = map.replicas(parent).preferred_leader;
        let scope = Lag::scope_in(&map, NodeId(0), |node| node == laggard);
        assert_eq!(scope, Some(Scope::Only(vec![parent])));
    }
}
