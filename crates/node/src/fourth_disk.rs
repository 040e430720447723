//! Holding a transaction's answer until a node outside each of its groups has saved how far that group had come.
//!
//! That node then says so at a roll call, even after a restart. A group with no live node outside it waits for nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{ControllerId, LogPosition, Moment, NodeId};
use hopwire_protocol::{Message, Positions, ToNode};
use hopwire_task::{Effect, Outputs, View};

use crate::{Io, Output};

/// The nearest is asked first, and then all.
const ASK_ALL_AFTER: Duration = Duration::from_millis(50);
/// For nodes that seem alive, and whose disks hang.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FourthDisk {
    held: Vec<Held>,
    /// On the disk of some node outside the group.
    confirmed: BTreeMap<ControllerId, LogPosition>,
    /// What this node has been asked to save.
    kept: BTreeMap<ControllerId, LogPosition>,
    askers: BTreeMap<NodeId, Positions>,
    is_saving: bool,
}

struct Held {
    effect: Effect,
    wanted: Positions,
    since: Moment,
    ask_at: Moment,
}

impl FourthDisk {
    pub fn new(saved: &Positions) -> Self {
        Self { kept: saved.iter().copied().collect(), ..Self::default() }
    }

    pub fn hold(&mut self, effect: Effect, wanted: Positions, now: Moment) {
        self.held.push(Held { effect, wanted, since: now, ask_at: now });
    }

    pub fn handle_ask(&mut self, from: NodeId, positions: Positions, view: &View) {
        positions.iter().for_each(|&(of, at)| view.peers.reported.raise(of, at));
        raise(&mut self.kept, &positions);
        self.askers.entry(from).or_default().extend(positions);
    }

    pub fn handle_confirmed(&mut self, positions: &Positions) {
        raise(&mut self.confirmed, positions);
    }

    pub fn handle_saved(&mut self, saved: &Positions, out: &mut Outputs) {
        self.is_saving = false;
        self.askers.retain(|&asker, wanted| {
            let is_saved = |&mut (of, at): &mut _| saved.iter().any(|it| it.0 == of && it.1 >= at);
            let done = Vec::from_iter(wanted.extract_if(.., is_saved));
            if !done.is_empty() {
                out.send(asker, Message::Node(ToNode::PositionsSaved(done)));
            }
            !wanted.is_empty()
        });
    }

    /// Returns what may leave now.
    pub fn advance(&mut self, view: &View, out: &mut Outputs, io: &mut impl Io) -> Vec<Effect> {
        if !self.askers.is_empty() && !std::mem::replace(&mut self.is_saving, true) {
            io.obey(Output::SavePositions(self.kept.clone().into_iter().collect()));
        }
        let mut asks = BTreeMap::<NodeId, Positions>::new();
        let released = self.held.extract_if(.., |held| {
            held.wanted.retain(|&(of, at)| {
                self.confirmed.get(&of).copied().unwrap_or_default() < at
                    && !outsiders(of, view).is_empty()
            });
            if view.now >= held.ask_at {
                let is_late = view.now >= held.since + ASK_ALL_AFTER;
                held.ask_at = view.now + ASK_ALL_AFTER;
                for &(of, at) in &held.wanted {
                    let asked =
                        outsiders(of, view).into_iter().take(if is_late { usize::MAX } else { 1 });
                    asked.for_each(|to| asks.entry(to).or_default().push((of, at)));
                }
            }
            held.wanted.is_empty() || view.now >= held.since + PATIENCE
        });
        let released = released.map(|held| held.effect).collect();
        asks.into_iter()
            .for_each(|(to, it)| out.send(to, Message::Node(ToNode::SavePositions(it))));
        released
    }

    pub fn next_wakeup(&self) -> Moment {
        self.held.iter().map(|it| it.ask_at).min().unwrap_or(Moment::MAX)
    }
}

/// Those that seem alive, the nearest first.
fn outsiders(of: ControllerId, view: &View) -> Vec<NodeId> {
    let map = view.placement();
    let is_fit = |&it: &NodeId| {
        !map.replicas(of).hosts(it) && view.catalog().is_admitted(it) && !view.peers.is_suspect(it)
    };
    let mut nodes = Vec::from_iter(map.nodes().filter(is_fit));
    nodes.sort_by_key(|&it| (it != view.me, !map.share_a_region(it, view.me)));
    nodes
}

fn raise(known: &mut BTreeMap<ControllerId, LogPosition>, positions: &Positions) {
    for &(of, at) in positions {
        let known = known.entry(of).or_default();
        *known = at.max(*known);
    }
}
