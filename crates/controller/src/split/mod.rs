//! Splitting, as the directory has ordered. `hopwire_model::SplitOrder` has the directory's part.
//!
//! The parent's leader has its store indexed, so that the child has little to read at its start.
//! Then it bars the upper half, waits until nothing is pending there, and logs the split.
//! So no attempt ever straddles one, and the child starts with no votes. Each replica that applies it
//! makes the child's store beside its own. None takes a checkpoint until the child is confirmed: one
//! that was brought past the split by a snapshot would have no child, and a single disk might have all
//! of the child's state.
//!
//! A repair may overtake the order. A split that has not been logged is then forgone. One that has is
//! applied by the parent's newcomers too, so they make the child as its founders did.

mod sample;

use std::time::Duration;

use hopwire_model::{
    ControllerId, Key, Moment, NodeId, Split, SplitOrder, Step, Store, StoreResult,
};
use hopwire_protocol::{Counter, Message, ToNode};
use hopwire_task::{Local, Outputs, View};

pub use self::sample::Sample;
use crate::Replica;
use crate::letters::Dispatcher;
use crate::replica::Leading;
use crate::state::SplitCommand;
use crate::waiting::Cause;

/// The order is then forgone, since no move for load is made while it stands.
const TRIES_MAX: u32 = 5;
/// A split is needed most when votes are slow, so a bar that was too short is made longer.
const DOUBLINGS_MAX: u32 = 2;
/// Indexing the largest segment takes a second or two. Nothing is barred meanwhile.
const PREPARING_MAX: Duration = Duration::from_secs(2);

/// A leader's tries at one order.
#[derive(Default)]
pub struct Tries {
    failed: u32,
    /// Until when this try waits for the store, before it sets the bar.
    prepares_until: Option<Moment>,
    bar: Option<Key>,
    /// Of the bar, or of the rest after it.
    end: Moment,
}

#[derive(Default)]
pub struct Births {
    /// The children whose stores are being made.
    awaited: Vec<ControllerId>,
    /// Of a child: whether it has told its own node that it exists, and whether all the others.
    is_known_here: bool,
    is_announced: bool,
}

impl<S: Store> Replica<S> {
    pub(crate) fn advance_split(&mut self, view: &View, out: &mut Outputs) {
        while !self.births.awaited.is_empty()
            && let Some(birth) = self.store.take_birth()
        {
            let child = self.births.awaited.remove(0);
            if !birth.is_new {
                out.count(Counter::ChildSpared);
            }
            out.tell(Local::Born { child, is_to_lead: birth.is_new && self.leading.is_some() });
        }
        self.announce_birth(view, out);
        let (map, Some(Leading { locks, .. })) = (view.placement(), &mut self.leading) else {
            return;
        };
        let lineage = *locks.lineage();
        match lineage.last_split.filter(|_| lineage.is_unconfirmed) {
            Some(Split { child, .. }) if map.has_keys(child) && !map.is_being_born(child) => {
                locks.log_split(SplitCommand::Confirmed(child));
            }
            Some(_) => return,
            None => {}
        }
        let order = map.split_order(self.controller).filter(|it| it.parent == self.controller);
        if let Some(order) = order.filter(|order| Some(order.child) > lineage.answered) {
            self.try_to_split(order, view, out);
        }
    }

    fn try_to_split(&mut self, order: SplitOrder, view: &View, out: &mut Outputs) {
        let Some(Leading { locks, tries, .. }) = &mut self.leading else { return };
        let SplitOrder { parent, child, at } = order;
        if view.placement().replicas(child).is_moving() {
            out.count(Counter::SplitForgone);
            *tries = Tries::default();
            return locks.log_split(SplitCommand::Forgo(child));
        }
        if tries.bar.is_none() && view.now >= tries.end {
            let until = *tries.prepares_until.get_or_insert(view.now + PREPARING_MAX);
            if view.now < until && !self.store.prepare_split() {
                return;
            }
            tries.prepares_until = Some(view.now);
            tries.bar = at.or_else(|| locks.median());
            // A hold lasts for the vote, the seal and the outcome.
            let first_bar = view.timing.split_bar + 4 * view.round_trip();
            tries.end = view.now + first_bar * (1 << tries.failed.min(DOUBLINGS_MAX));
            locks.set_bar(tries.bar);
        }
        let Some(at) = tries.bar else { return };
        let halves = locks.lineage().keys.and_then(|keys| keys.split_at(at));
        let answer = if halves.is_some_and(|(_, upper)| locks.is_drained(upper))
            && let Some(founding) = self.group.founding(view.placement().replicas(child).epoch)
        {
            SplitCommand::Split(Split { parent, child, at }, founding.into())
        } else if view.now < tries.end {
            return;
        } else if tries.failed + 1 < TRIES_MAX {
            out.count(Counter::SplitPutOff);
            *tries = Tries {
                failed: tries.failed + 1,
                end: view.now + view.timing.split_rest,
                ..Tries::default()
            };
            return locks.set_bar(None);
        } else {
            out.count(Counter::SplitForgone);
            SplitCommand::Forgo(child)
        };
        *tries = Tries::default();
        locks.log_split(answer);
    }

    /// The state machine has just applied `command`.
    pub(crate) fn apply_split(
        &mut self,
        command: &SplitCommand,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        self.group.hold_checkpoints(self.state.lineage().is_unconfirmed);
        let SplitCommand::Split(split @ Split { child, .. }, founding) = command else {
            return Ok(());
        };
        out.count(Counter::SplitApplied);
        let (state, map) = (self.state.take_child().expect("it has just split"), view.placement());
        // A split may be replayed long after its child has left this node.
        let has_left = map.has_controller(*child) && !map.replicas(*child).hosts(view.me);
        let is_founder = founding.members().on(view.me).is_some();
        let is_here = (is_founder || map.is_being_born(*child)) && !has_left;
        self.store.split(*split, is_here.then(|| founding.checkpoint(state.save())))?;
        self.births.awaited.extend(is_here.then_some(*child));
        if let Some(leading) = &mut self.leading {
            leading.dispatcher = Dispatcher::new(self.state.outbox(), view);
        }
        self.waiting.rouse_all();
        Ok(())
    }

    /// Nodes send work to a child only once it can take any. Until then that waits at the parent.
    fn announce_birth(&mut self, view: &View, out: &mut Outputs) {
        let Some(split) = self.own_birth(view).filter(|_| self.group.is_ready()) else { return };
        let is_news = !std::mem::replace(&mut self.births.is_known_here, true);
        let is_for_all =
            self.leading.is_some() && !std::mem::replace(&mut self.births.is_announced, true);
        if is_news || is_for_all {
            let told = view.placement().nodes().filter(|&node| is_for_all || node == view.me);
            told.for_each(|node| out.send(node, Message::Node(ToNode::HasSplit(split))));
        }
    }

    /// Each try resumes a program, so those that wait for the child try only once the map has it.
    pub(crate) fn rouse_for_child(&mut self, view: &View) {
        let last_split = self.state.lineage().last_split;
        if last_split.is_none_or(|split| view.placement().has_keys(split.child)) {
            self.waiting.rouse(&Cause::Child);
        }
    }

    /// The split that made this controller, until the directory is known to have confirmed it.
    fn own_birth(&self, view: &View) -> Option<Split> {
        let order = view.placement().split_order(self.controller);
        let SplitOrder { parent, child, .. } = order.filter(|it| it.child == self.controller)?;
        Some(Split { parent, child, at: self.state.lineage().keys?.first })
    }

    /// What would end the order that the map shows for this controller, once that is true.
    pub fn split_report(&self, view: &View) -> Option<Step> {
        let SplitOrder { child, .. } = view.placement().split_order(self.controller)?;
        let lineage = self.state.lineage();
        let is_forgone = lineage.answered == Some(child)
            && lineage.last_split.is_none_or(|split| split.child != child);
        let birth = self.own_birth(view).filter(|_| self.group.is_established());
        birth.map(Step::ConfirmSplit).or(is_forgone.then_some(Step::ForgoSplit { child }))
    }

    /// For a node that has sent here what belongs to the child.
    pub(crate) fn tell_of_split(&self, node: NodeId, view: &View, out: &mut Outputs) {
        if let Some(split) = self.state.lineage().last_split
            && view.placement().has_keys(split.child)
        {
            out.send(node, Message::Node(ToNode::HasSplit(split)));
        }
    }

    /// Whether it leads, and so must look at the bar and the map from time to time.
    pub(crate) fn is_splitting(&self, view: &View) -> bool {
        let is_busy = self.state.lineage().is_unconfirmed
            || view.placement().split_order(self.controller).is_some();
        is_busy && self.leading.is_some()
    }
}
