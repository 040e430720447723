//! How long work is waiting, on this node and on those that its transactions pass through.
//!
//! A transaction visits many nodes, so the slowest sets the rate for all. A node that lags tells the
//! peers that it is in touch with. One of another region passes that on within its own, whose votes
//! depend on the same leaders. A dead node says nothing, and so causes no alarm. Nor does a node that
//! can cure its lag by [stepping aside](crate::service).

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{ControllerId, GroupId, Moment, NodeId, Placement};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::timing::MEASURE_LAG_EVERY;
use hopwire_task::{DETOUR_FROM, Outputs, View};

use crate::service::SERVICE_PROTOCOL;

const SAMPLES: usize = 4;
/// Nobody is told that a lag has gone. A long one is believed for as long as it is, up to [`BLAMED_FOR`],
/// since a node with long turns speaks seldom.
const BELIEVED_FOR: Duration = MEASURE_LAG_EVERY.saturating_mul(4);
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

#[derive(Default)]
pub struct Lag {
    /// The latest samples. Only the least of them counts, as in CoDel: a queue that has just been
    /// short is from a hiccup, and will go by itself.
    own: [Duration; SAMPLES],
    last_program_wait: Duration,
    /// The latest two samples without the program queue.
    turn_waits: [Duration; 2],
    /// Each with when it was heard.
    heard: BTreeMap<NodeId, (Duration, Moment)>,
}

impl Lag {
    /// Tells `peers` of any lag above `notable`.
    pub fn note_own(
        &mut self,
        sample: Duration,
        notable: Duration,
        peers: impl Iterator<Item = NodeId>,
        view: &View,
        out: &mut Outputs,
    ) {
        self.own.rotate_right(1);
        self.own[0] = sample;
        self.heard.retain(|_, (lag, at)| view.now < *at + (*lag).clamp(BELIEVED_FOR, BLAMED_FOR));
        if self.own() >= notable {
            peers.for_each(|peer| out.send(peer, Message::Node(ToNode::Lag(view.me, self.own()))));
        }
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
        if wait >= DETOUR_FROM && view.catalog().may_use(SERVICE_PROTOCOL) {
            view.peers.note_program_wait(view.me, wait, view.now);
            let near = view.placement().nodes_in(view.placement().region(view.me));
            let told =
                near.filter(|&it| it != view.me).chain(peers.filter(|&it| !view.is_near(it)));
            told.for_each(|to| out.send(to, Message::Node(ToNode::ProgramWait(wait))));
        }
    }

    pub fn note_turn_wait(&mut self, sample: Duration) {
        self.turn_waits = [sample, self.turn_waits[0]];
    }

    pub fn of_turns(&self) -> Duration {
        self.turn_waits[0].min(self.turn_waits[1])
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        (at, lag): (NodeId, Duration),
        view: &View,
        out: &mut Outputs,
    ) {
        self.heard.insert(at, (lag, view.now));
        if !view.is_near(from) {
            let neighbours = view.placement().nodes_in(view.placement().region(view.me));
            for neighbour in neighbours.filter(|&node| node != view.me) {
                out.send(neighbour, Message::Node(ToNode::Lag(at, lag)));
            }
        }
    }

    pub fn note_laggards(&self, from: Duration, view: &View) {
        let heard = self.heard.iter().map(|(&node, &(lag, _))| (node, lag));
        for (node, _) in heard.chain([(view.me, self.own())]).filter(|&(_, lag)| lag >= from) {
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
