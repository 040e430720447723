//! Orders that overtake a move or a split at any step, while nodes die for good.
//!
//! Stands for `placement/steps.rs` in `model`, `groups.rs` in `directory`, `repair.rs` in `balancer`,
//! and the controller's `split/mod.rs`. Nodes 0 to 2 found the parent, and two more are free.
//!
//! Any order may be given, since the balancer may be wrong about who is dead. So safety owes it
//! nothing. Only [`HEALS`] follows its rule, from every state that the others can reach.
//!
//! Consensus is taken as sound, as `granted` justifies: a landmark is one step, and needs two of the
//! members that it lists. The parent takes its checkpoint as soon as the child is confirmed.

use stateright::{Model, Property};

use crate::logs::{Replica as Node, Set, bit, each, need};

pub const TWO_COPIES: &str = "two disks have each half's last commit, or can make it";
pub const HEALS: &str =
    "with one survivor, every group gets three live members and no order stands";

const FOUNDERS: Set = 0b00111;
const NODES: Set = 0b11111;
const DEATHS_MAX: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    RepairOvertakesAMove,
    RepairOvertakesASplit,
    AHostMayBeAnHeir,
    TheChildFollowsItsParent,
    NewcomersMakeTheChild,
    AListedNewcomerIsKept,
    NoNewcomerIsDroppedDuringASplit,
    AnUnconfirmedChildKeepsItsNodes,
}

#[derive(Debug)]
pub struct Orders {
    /// How many are given before the balancer's rule takes over.
    pub orders: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Half {
    Parent,
    Child,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    wanted: Set,
    hosted: Set,
    is_moving: bool,
    /// What the order before wanted, while a leader with an old map may still list that.
    overtaken: Set,
    /// Those of the landmark, and the hosts that any landmark has listed.
    members: Set,
    listed: Set,
    /// The disks that reach the landmark, dead or alive.
    current: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Split {
    #[default]
    Unordered,
    Forgone,
    Ordered,
    Logged,
    /// The child has committed.
    Established,
    Confirmed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    parent: Group,
    child: Group,
    split: Split,
    /// The parent's replicas that have applied the split, and the nodes where that made a child.
    applied: Set,
    born: Set,
    dead: Set,
    orders: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Order {
        half: Half,
        from: Node,
        to: Node,
    },
    Feed(Half, Node),
    /// A landmark lists what the latest order wants, and confirms it if all three are there.
    List(Half),
    ListOvertaken(Half),
    OrderSplit,
    /// Even after a move was ordered, since the leader's map may be old.
    LogSplit,
    ForgoSplit,
    ApplySplit(Node),
    ConfirmSplit,
    Die(Node),
    Retire(Node),
}

impl Group {
    fn founded_on(nodes: Set) -> Self {
        Self { wanted: nodes, hosted: nodes, members: nodes, listed: nodes, ..Self::default() }
    }

    fn order(&mut self, wanted: Set) {
        self.overtaken = std::mem::replace(&mut self.wanted, wanted);
        (self.hosted, self.is_moving) = (self.hosted | wanted, true);
    }

    fn commit(&mut self, members: Set, dead: Set) -> Option<()> {
        self.current &= members & !dead;
        (self.members, self.listed) = (members, self.listed | members);
        need(self.current.count_ones() >= 2)
    }

    fn keep_only(&mut self, kept: Set) {
        for set in [&mut self.hosted, &mut self.listed, &mut self.current] {
            *set &= kept;
        }
        // The directory refuses a landmark that lists a replica which it has dropped.
        if self.overtaken & !kept != 0 {
            self.overtaken = 0;
        }
    }
}

impl State {
    fn group(&mut self, half: Half) -> &mut Group {
        match half {
            Half::Parent => &mut self.parent,
            Half::Child => &mut self.child,
        }
    }

    fn is_splitting(&self) -> bool {
        (Split::Ordered..Split::Confirmed).contains(&self.split)
    }

    fn lives_in(&self, set: Set, node: Node) -> bool {
        set & !self.dead & bit(node) != 0
    }

    fn has_two_copies(&self) -> bool {
        let makers = if self.split == Split::Logged { self.parent.current } else { 0 };
        let upper = self.child.current | (makers & self.child.hosted & !self.applied);
        self.parent.current.count_ones() >= 2
            && (self.split < Split::Logged || upper.count_ones() >= 2)
    }
}

impl Orders {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, dead) = (*before, before.dead);
        match step {
            Step::Order { half, from, to } => {
                let wanted = state.group(half).wanted;
                need(wanted & bit(from) != 0 && wanted & bit(to) == 0)?;
                need(half == Half::Parent || state.split == Split::Confirmed)?;
                need(!state.is_splitting() || self.keeps(Rule::RepairOvertakesASplit))?;
                state.group(half).order(wanted ^ bit(from) ^ bit(to));
                if state.is_splitting() && self.keeps(Rule::TheChildFollowsItsParent) {
                    state.child.order(state.parent.wanted);
                }
            }
            Step::Feed(half, node) => {
                let may_start_empty = half == Half::Parent || state.split == Split::Confirmed;
                need(may_start_empty || state.born & bit(node) != 0)?;
                let group = state.group(half);
                need(before.lives_in(group.hosted, node) && group.current & !dead != 0)?;
                group.current |= bit(node);
            }
            Step::List(half) | Step::ListOvertaken(half) => {
                let group = state.group(half);
                if step == Step::List(half) {
                    group.commit(group.wanted, dead)?;
                    group.overtaken = 0;
                    if group.current == group.wanted {
                        group.is_moving = false;
                        group.keep_only(group.wanted);
                    }
                } else {
                    group.commit(group.overtaken, dead)?;
                }
                if half == Half::Child {
                    state.split = state.split.max(Split::Established);
                }
            }
            Step::OrderSplit => {
                need(state.split == Split::Unordered && !state.parent.is_moving)?;
                (state.split, state.child) =
                    (Split::Ordered, Group::founded_on(state.parent.wanted));
            }
            Step::LogSplit | Step::ForgoSplit => {
                need(state.split == Split::Ordered)?;
                state.parent.commit(state.parent.members, dead)?;
                state.split = Split::Logged;
                if step == Step::ForgoSplit {
                    (state.split, state.child) = (Split::Forgone, Group::default());
                }
            }
            Step::ApplySplit(node) => {
                need(matches!(state.split, Split::Logged | Split::Established))?;
                need(state.lives_in(state.parent.current & !state.applied, node))?;
                state.applied |= bit(node);
                let Group { hosted, listed, .. } = state.child;
                let makers = if self.keeps(Rule::NewcomersMakeTheChild) { hosted } else { listed };
                state.born |= makers & bit(node);
                if state.split == Split::Logged {
                    state.child.current |= makers & bit(node);
                }
            }
            Step::ConfirmSplit => {
                need(state.split == Split::Established && state.child.current & !dead != 0)?;
                (state.split, state.applied, state.born) = (Split::Confirmed, 0, 0);
            }
            Step::Die(node) | Step::Retire(node) => {
                state.dead |= bit(node);
                need(state.dead.count_ones() <= DEATHS_MAX)?;
                if step == Step::Retire(node) {
                    let counts = state.split == Split::Confirmed
                        || self.keeps(Rule::AnUnconfirmedChildKeepsItsNodes);
                    let hosts = state.parent.hosted | if counts { state.child.hosted } else { 0 };
                    need(hosts & bit(node) == 0)?;
                    state.child.current &= !bit(node);
                }
            }
        }
        self.drop_abandoned(&mut state);
        Some(state)
    }

    fn drop_abandoned(&self, state: &mut State) {
        if !state.is_splitting() || !self.keeps(Rule::NoNewcomerIsDroppedDuringASplit) {
            for group in [&mut state.parent, &mut state.child] {
                let is_kept = self.keeps(Rule::AListedNewcomerIsKept);
                group.keep_only(group.wanted | if is_kept { group.listed } else { FOUNDERS });
            }
        }
        state.applied &= state.parent.hosted;
        state.born &= state.child.hosted;
    }

    /// The balancer's rule: a wanted node that is dead gives way to any that lives.
    fn repair(&self, mut state: State, half: Half) -> Option<Step> {
        let Group { wanted, hosted, members, .. } = *state.group(half);
        need(members == wanted || self.keeps(Rule::RepairOvertakesAMove))?;
        let taken = if self.keeps(Rule::AHostMayBeAnHeir) { wanted } else { hosted };
        let to = each(NODES & !state.dead & !taken).next()?;
        Some(Step::Order { half, from: each(wanted & state.dead).next()?, to })
    }

    fn heals(&self, &(mut state): &State) -> bool {
        let is_lost = |group: Group| group.current & !state.dead == 0;
        if is_lost(state.parent) || (state.split >= Split::Established && is_lost(state.child)) {
            return true;
        }
        loop {
            let before = state;
            let repairs = [Half::Parent, Half::Child].map(|half| self.repair(state, half));
            for step in repairs.into_iter().flatten().chain(progress()) {
                state = self.take(&state, step).unwrap_or(state);
            }
            if state == before {
                let is_whole = |it: Group| !it.is_moving && it.current & !state.dead == it.wanted;
                return !state.is_splitting() && is_whole(state.parent) && is_whole(state.child);
            }
        }
    }
}

/// What the groups do by themselves.
fn progress() -> impl Iterator<Item = Step> {
    let of_half =
        |half| each(NODES).map(move |node| Step::Feed(half, node)).chain([Step::List(half)]);
    (of_half(Half::Parent).chain([Step::ForgoSplit]))
        .chain(each(NODES).map(Step::ApplySplit))
        .chain(of_half(Half::Child))
        .chain([Step::ConfirmSplit])
}

impl Model for Orders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let parent = Group { current: FOUNDERS, ..Group::founded_on(FOUNDERS) };
        vec![State { parent, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(progress().chain([Step::OrderSplit, Step::LogSplit]));
        steps.extend(each(NODES).flat_map(|node| [Step::Die(node), Step::Retire(node)]));
        for half in [Half::Parent, Half::Child] {
            steps.push(Step::ListOvertaken(half));
            let orders = |from| each(NODES).map(move |to| Step::Order { half, from, to });
            steps.extend(each(NODES).flat_map(orders).filter(|_| state.orders < self.orders));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let orders = before.orders + u8::from(matches!(step, Step::Order { .. }));
        Some(State { orders, ..self.take(before, step)? })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TWO_COPIES, |_, state: &State| state.has_two_copies()),
            Property::always(HEALS, Self::heals),
            Property::sometimes("a child first commits on newcomers alone", |_, state: &State| {
                state.split == Split::Established
                    && state.born & FOUNDERS == 0
                    && state.child.hosted == NODES
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn any_order_may_be_overtaken_at_any_step_and_every_group_heals() {
        assert_sound(Orders { orders: 2, without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::RepairOvertakesAMove, HEALS),
            (Rule::RepairOvertakesASplit, HEALS),
            (Rule::AHostMayBeAnHeir, HEALS),
            (Rule::TheChildFollowsItsParent, TWO_COPIES),
            (Rule::NewcomersMakeTheChild, HEALS),
            (Rule::AListedNewcomerIsKept, TWO_COPIES),
            (Rule::NoNewcomerIsDroppedDuringASplit, TWO_COPIES),
            (Rule::AnUnconfirmedChildKeepsItsNodes, TWO_COPIES),
        ] {
            assert_breaks(Orders { orders: 2, without: Some(rule) }, promise);
        }
    }
}
