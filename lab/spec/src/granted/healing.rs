//! From any state, the group can commit again after each fault that it promises to bear.

use super::{Granted, REPLICAS_MAX, State, Step};
use crate::logs::{Replica, Set, Term, bit, each};

const SPARE: Replica = REPLICAS_MAX as Replica - 1;

impl Granted {
    pub(super) fn heals(&self, state: &State) -> bool {
        let landmark = state.tree[state.landmark];
        let restarted = |some: Set| {
            let mut state = state.clone();
            each(some).for_each(|it| state.restart(it));
            state
        };
        let has_landmark = |it| state.tree.contains(state.node(it).log, state.landmark);
        let is_running = |it| !landmark.is_full || state.is_named(it, state.landmark);
        let is_kept = state.forgot.count_ones() <= 1 || each(landmark.members).any(has_landmark);
        if state.revoked != 0 || !is_kept {
            return true;
        }
        let outlives = |one: Replica| {
            let others = landmark.members & !bit(one);
            let revoked = State { revoked: bit(one), ..restarted(others) };
            let a_power_cut = self.commits_without(&revoked, bit(one))
                && (landmark.is_full || self.commits_without(&restarted(others), bit(one)));
            let a_restart = !each(others).all(is_running)
                || each(others).all(|it| self.commits_without(&restarted(bit(it)), bit(one)));
            let is_complete = is_running(one) && (landmark.is_full || has_landmark(one));
            a_power_cut && a_restart && (!is_complete || self.commits_without(state, others))
        };
        self.commits_without(&restarted(landmark.members), 0)
            && (state.forgot != 0 || each(landmark.members).all(outlives))
    }

    /// Whether the members that are not `dead` can answer a new entry, by the ordinary steps.
    fn commits_without(&self, state: &State, dead: Set) -> bool {
        let free = Self { terms: Term::MAX, ..*self };
        let living = state.tree[state.landmark].members & !dead;
        let members = if living.count_ones() < 2 { living | bit(SPARE) } else { living };
        each(living).any(|by| {
            let state = &mut state.clone();
            let take = |state: &mut State, step| free.take(state, step).is_some();
            state.adopt(by, each(living).map(|it| state.node(it).term).fold(0, Term::max));
            take(state, Step::Stand(by));
            each(living).for_each(|voter| _ = take(state, Step::Vote { by: voter, to: by }));
            if !take(state, Step::Claim(by)) {
                return false;
            }
            let entry = state.tree.next_id();
            take(state, Step::List { by, members, is_full: members.count_ones() == 3 });
            each(members).for_each(|by| _ = take(state, Step::Sync { by, entry }));
            take(state, Step::Landmark(entry)) && state.tree.answered == entry
        })
    }
}
