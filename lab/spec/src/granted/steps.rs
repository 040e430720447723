//! What each step does, and when it can be taken.

use super::{Entry, Granted, Node, Rule, State, Step};
use crate::logs::{EMPTY, EntryId, FOUNDING, Replica, Set, Term, bit, has, need};

impl State {
    pub(super) fn node(&self, replica: Replica) -> Node {
        self.nodes[usize::from(replica)]
    }

    fn node_mut(&mut self, replica: Replica) -> &mut Node {
        &mut self.nodes[usize::from(replica)]
    }

    /// Whether the members entry that governs `entry` names this replica's present incarnation.
    pub(super) fn is_named(&self, replica: Replica, entry: EntryId) -> bool {
        has(self.tree[self.tree[entry].listing].named, replica)
    }

    pub(super) fn adopt(&mut self, replica: Replica, term: Term) {
        let node = self.node_mut(replica);
        (node.term, node.leads, node.votes, node.intact) = (term, false, 0, 0);
    }

    pub(super) fn restart(&mut self, replica: Replica) {
        self.adopt(replica, self.node(replica).term);
        self.tree.ids().for_each(|entry| self.tree[entry].named &= !bit(replica));
    }

    /// Clears what can no longer matter, so that like states are one.
    pub(super) fn tidy(&mut self, is_past_faults: bool) {
        for id in self.tree.ids() {
            let (entry, is_deposed) = (self.tree[id], self.tree.term(id) < self.term);
            let may_commit = entry.is_full
                && self.tree[entry.listing].is_marked
                && !self.tree.contains(self.tree.answered, id);
            let is_moot = entry.is_marked || (is_deposed && !may_commit);
            self.tree[id].acked = if is_moot { 0 } else { entry.acked & entry.members };
            self.tree[id].named = if is_deposed && !entry.is_marked { 0 } else { entry.named };
        }
        for node in self.nodes.iter_mut().filter(|node| node.term <= self.term) {
            (node.votes, node.intact) = (0, 0);
        }
        self.forgot &= if is_past_faults { 0 } else { !0 };
    }

    /// `listed` is the members, and whether in full, if it is a members entry.
    fn append(&mut self, leader: Replica, listed: Option<(Set, bool)>) {
        let Node { term, log, .. } = self.node(leader);
        let last = self.tree[log];
        let (members, is_full) = listed.unwrap_or((last.members, last.is_full));
        let listing = if listed.is_some() { self.tree.next_id() } else { last.listing };
        let named = if listed.is_some() && is_full { members } else { 0 };
        let entry =
            Entry { listing, members, is_full, named, is_marked: false, acked: bit(leader) };
        self.node_mut(leader).log = self.tree.append(log, term, entry);
    }

    fn answer(&mut self, entry: EntryId) {
        self.tree.answer(entry);
        if self.tree[entry].is_full && self.tree.contains(entry, self.on_three) {
            self.on_three = entry;
        }
    }

    fn count_vote(&mut self, by: Replica, to: Replica) {
        let voter = self.node(by);
        let has_landmark = self.tree.position(voter.log) >= self.tree.position(self.landmark);
        let candidate = self.node_mut(to);
        candidate.votes |= bit(by);
        candidate.intact |= if has_landmark && !voter.is_incomplete { bit(by) } else { 0 };
    }

    fn entries_of(&self, log: EntryId) -> Vec<EntryId> {
        self.tree.ids().filter(|&it| self.tree.contains(log, it)).collect()
    }
}

impl Granted {
    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Stand(by) => {
                let node = state.node(by);
                let granted = if self.keeps(Rule::ATermIsGrantedOnce) { state.term } else { 0 };
                // A term in which it has voted will do, if the directory has not granted it.
                let unused = granted.max(state.tree.term(node.log)) + 1;
                let term = unused.max(node.term + Term::from(node.votes != 0));
                need(term <= self.terms && node.log != EMPTY)?;
                state.adopt(by, term);
                state.count_vote(by, by);
            }
            Step::Vote { by, to } => {
                let (voter, candidate) = (state.node(by), state.node(to));
                need(candidate.votes != 0 && !has(candidate.votes | state.dropped, by))?;
                need(voter.term <= candidate.term)?;
                need(state.tree.position(candidate.log) >= state.tree.position(voter.log))?;
                if voter.term < candidate.term && self.keeps(Rule::AVoterAdoptsTheTerm) {
                    state.adopt(by, candidate.term);
                }
                state.count_vote(by, to);
            }
            Step::Claim(by) | Step::LostClaim(by) => {
                need(self.grants(state, by))?;
                state.term = state.node(by).term;
                state.adopt(by, state.term);
                if step == Step::Claim(by) {
                    let Entry { members, is_full, .. } = state.tree[state.landmark];
                    state.node_mut(by).leads = true;
                    state.append(by, Some((members, is_full || state.landmark == FOUNDING)));
                }
            }
            Step::Write(by) => {
                state.writes += 1;
                state.append(by, None);
            }
            Step::List { by, members, is_full } => {
                state.changes += 1;
                state.append(by, Some((members, is_full)));
            }
            Step::Sync { by, entry } => self.sync(state, by, entry)?,
            Step::Landmark(entry) => self.log_landmark(state, entry)?,
            Step::Drop(replica) => {
                let landmark = state.tree[state.landmark];
                need(!has(landmark.members | state.dropped, replica))?;
                need(landmark.is_full || !self.keeps(Rule::DropOnlyUnderAFullLandmark))?;
                state.dropped |= bit(replica);
                state.forgot &= !bit(replica);
                state.revoked &= !bit(replica);
                state.restart(replica);
                *state.node_mut(replica) = Node::default();
            }
            Step::Revoke(_) | Step::Restart(_) | Step::Forget { .. } => self.strike(state, step)?,
        }
        if let Step::Sync { .. } | Step::Landmark(_) = step {
            self.commit_in_full(state);
        }
        Some(())
    }

    /// The directory's whole judgement of a claim.
    fn grants(&self, state: &State, by: Replica) -> bool {
        let (node, landmark) = (state.node(by), state.tree[state.landmark]);
        let voters = landmark.members & !state.revoked;
        let excused = u32::from(!self.keeps(Rule::AllMembersVote));
        let has_votes = (voters & !node.votes).count_ones() <= excused
            && (voters & node.intact != 0 || !self.keeps(Rule::OneVoterIsIntact));
        let is_short = !landmark.is_full
            && (self.keeps(Rule::AShortLandmarkNeedsNoVotes) || state.landmark == FOUNDING);
        let is_named =
            state.is_named(by, state.landmark) && self.keeps(Rule::ANamedClaimNeedsNoVotes);
        node.votes != 0
            && node.term + Term::from(!self.keeps(Rule::ATermIsGrantedOnce)) > state.term
            && !has(state.revoked, by)
            && (state.tree.position(node.log) >= state.tree.position(state.landmark)
                || !self.keeps(Rule::AClaimReachesTheLandmark))
            && (is_short || is_named || has_votes || !self.keeps(Rule::AnUnnamedClaimNeedsVotes))
    }

    fn sync(&self, state: &mut State, by: Replica, entry: EntryId) -> Option<()> {
        let (node, term) = (state.node(by), state.tree.term(entry));
        need(!has(state.dropped, by) && (node.term < term || (node.term == term && !node.leads)))?;
        state.adopt(by, term);
        if !state.tree.contains(node.log, entry) {
            state.node_mut(by).log = entry;
        }
        for below in state.entries_of(entry) {
            let counts = !state.tree[below].is_full
                || state.is_named(by, below)
                || !self.keeps(Rule::OnlyNamedIncarnationsCount);
            if state.tree.term(below) == term && counts {
                state.tree[below].acked |= bit(by);
            }
        }
        Some(())
    }

    fn log_landmark(&self, state: &mut State, id: EntryId) -> Option<()> {
        let (entry, term) = (state.tree[id], state.tree.term(id));
        let copies =
            if entry.is_full && self.keeps(Rule::AFullLandmarkNeedsAllThree) { 3 } else { 2 };
        need((entry.acked & entry.members).count_ones() >= copies)?;
        need(term == state.term || !self.keeps(Rule::ALandmarkIsOfTheLoggedTerm))?;
        need(state.tree.position(id) > state.tree.position(state.landmark))?;
        need(entry.members & state.dropped == 0 || !self.keeps(Rule::ADroppedReplicaIsNotListed))?;
        state.landmark = id;
        for below in state.entries_of(id) {
            state.tree[below].is_marked |=
                state.tree.term(below) == term || !self.keeps(Rule::ThatLandmarkIsOfTheSameTerm);
        }
        state.answer(id);
        // An incarnation that a landmark names has caught up.
        let caught_up = state.tree[entry.listing].named & entry.acked;
        state.forgot &= !caught_up;
        crate::logs::each(caught_up).for_each(|it| state.node_mut(it).is_incomplete = false);
        Some(())
    }

    fn strike(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            // The machine may well run on.
            Step::Revoke(replica) => {
                need(!has(state.revoked | state.dropped, replica))?;
                state.revoked |= bit(replica);
            }
            Step::Forget { by, to } => {
                let (term, node) = (state.tree.term(to), state.node(by));
                need(!has(state.dropped, by) && (term, to) != (node.term, node.log))?;
                state.restart(by);
                let is_incomplete = self.are_losses_known;
                *state.node_mut(by) = Node { term, log: to, is_incomplete, ..Node::default() };
                state.forgot |= bit(by);
            }
            Step::Restart(replica) => state.restart(replica),
            _ => unreachable!("it is no fault"),
        }
        state.faults += 1;
        need((state.forgot | state.revoked).count_ones() <= self.forgetful)
    }

    fn commit_in_full(&self, state: &mut State) {
        for id in state.tree.ids() {
            let entry = state.tree[id];
            let before = state.tree.parent(entry.listing);
            let is_excused = !self.keeps(Rule::NewMembersNeedALandmark)
                && state.tree.term(before) == state.tree.term(id)
                && state.tree[before].is_marked;
            let is_on_all = entry.is_full && entry.members & !entry.acked == 0;
            if is_on_all && (state.tree[entry.listing].is_marked || is_excused) {
                state.answer(id);
            }
        }
    }
}
