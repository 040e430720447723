//! What each step does, and when it can be taken.

use super::{Entry, Loss, Node, Quorum, REPLICAS_MAX, Rule, State, Step};
use crate::logs::{EMPTY, EntryId, FOUNDING, Replica, Set, Term, bit, each, has, need};

impl State {
    pub(super) fn node(&self, replica: Replica) -> Node {
        self.nodes[usize::from(replica)]
    }

    pub(super) fn node_mut(&mut self, replica: Replica) -> &mut Node {
        &mut self.nodes[usize::from(replica)]
    }

    /// The voters of every configuration that an asker knows to be the newest, or to be pending.
    pub(super) fn must_hear(&self, asker: Replica) -> Set {
        let named = self.configurations(asker).map(|it| self.tree[it]);
        named.fold(0, |all, it| all | it.voters | it.previous) & !self.gone
    }

    pub(super) fn configurations(&self, asker: Replica) -> impl Iterator<Item = EntryId> {
        let Node { newest, pending, .. } = self.node(asker);
        let is_pending = move |&it: &EntryId| {
            pending >> it & 1 == 1 && self.tree.position(it) > self.tree.position(newest)
        };
        self.tree.ids().filter(is_pending).chain([newest])
    }

    fn voters(&self, configuration: EntryId) -> Set {
        let Entry { voters, previous, is_joint, .. } = self.tree[configuration];
        voters | if is_joint { previous } else { 0 }
    }

    fn append(&mut self, leader: Replica, change: Option<Entry>) {
        let Node { term, log, .. } = self.node(leader);
        let change = change.map(|it| Entry { configuration: self.tree.next_id(), ..it });
        let entry = self.tree.append(log, term, change.unwrap_or(self.tree[log]));
        let node = self.node_mut(leader);
        (node.log, node.matched[usize::from(leader)]) = (entry, entry);
    }

    fn step_down(&mut self, replica: Replica, term: Term) {
        let node = self.node_mut(replica);
        node.has_voted &= term == node.term;
        (node.term, node.leads, node.votes) = (term, false, 0);
        (node.matched, node.committed) = ([EMPTY; REPLICAS_MAX], EMPTY);
    }

    /// One that has reached its bar has made good whatever it forgot.
    fn review_bar(&mut self, replica: Replica) {
        let Node { is_asking, is_bereft, log, bar, .. } = self.node(replica);
        if !is_asking && !is_bereft && self.tree.position(log) >= self.tree.position(bar) {
            self.node_mut(replica).bar = EMPTY;
            self.node_mut(replica).loss = Loss::None;
            self.forgot &= !bit(replica);
        }
    }

    /// A change in a log proves that the one before it has committed.
    pub(super) fn start(&mut self, replica: Replica, log: EntryId) {
        let last = self.tree[log].configuration;
        let in_force = self.tree[self.tree.parent(last)].configuration.max(FOUNDING);
        *self.node_mut(replica) = Node {
            term: self.tree.term(log),
            log,
            in_force,
            newest: in_force,
            pending: 1 << last,
            admitted_by: bit(replica),
            heard: bit(replica),
            is_asking: true,
            ..Node::default()
        };
    }
}

impl Quorum {
    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Stand(by) => {
                let node = state.node(by);
                need(node.term < self.terms && has(state.voters(node.in_force), by))?;
                state.step_down(by, node.term + 1);
                let node = state.node_mut(by);
                (node.has_voted, node.votes) = (true, bit(by));
            }
            Step::Vote { by, to } => self.vote(state, by, to)?,
            Step::Write(by) => {
                state.writes += 1;
                state.append(by, None);
            }
            Step::Change(by) => self.change(state, by)?,
            Step::Append { by, to } => {
                let (leader, node) = (state.node(by), state.node(to));
                need(by != to && !node.is_asking && node.term <= leader.term)?;
                state.step_down(to, leader.term);
                let is_kept = state.tree.contains(leader.log, node.in_force);
                let in_force = leader.in_force.max(if is_kept { node.in_force } else { EMPTY });
                (state.node_mut(to).log, state.node_mut(to).in_force) = (leader.log, in_force);
                state.node_mut(by).matched[usize::from(to)] = leader.log;
                state.node_mut(to).is_bereft = false;
                state.review_bar(to);
                self.commit(state, by);
                if self.followers_count {
                    self.spread_acceptance(state, bit(by) | bit(to), leader.log);
                }
            }
            Step::Forget { by, to } => {
                state.start(by, to);
                state.forgot |= bit(by);
                self.count_fault(state)?;
            }
            Step::CutShort { by, to } => self.cut_short(state, by, to),
            Step::Empty(by) => self.empty(state, by)?,
            Step::Go(by) => {
                *state.node_mut(by) = Node { is_asking: true, ..Node::default() };
                state.gone |= bit(by);
                self.count_fault(state)?;
            }
            _ => self.ask(state, step)?,
        }
        Some(())
    }

    fn count_fault(&self, state: &mut State) -> Option<()> {
        state.faults += 1;
        need((state.forgot | state.gone).count_ones() <= if self.members > 3 { 2 } else { 1 })
    }

    fn is_quorum(&self, state: &State, configuration: EntryId, some: Set, rule: Rule) -> bool {
        let (Entry { voters, previous, is_joint, .. }, some) =
            (state.tree[configuration], some & !state.gone);
        let are_enough = |voters: Set| {
            let (present, lost) =
                ((voters & some).count_ones(), (voters & state.gone).count_ones());
            let has_stand_in =
                (voters.count_ones(), present, lost) == (2, 1, 1) && some & !voters != 0;
            let needs_three = self.members > 3 && self.keeps(rule);
            has_stand_in
                || (2 * present > voters.count_ones() && (!needs_three || present + lost >= 3))
        };
        are_enough(voters) && (!is_joint || are_enough(previous))
    }

    fn vote(&self, state: &mut State, by: Replica, to: Replica) -> Option<()> {
        let (voter, candidate) = (state.node(by), state.node(to));
        need(!voter.is_asking && !voter.is_bereft)?;
        need(has(state.voters(candidate.in_force), by) || state.gone != 0)?;
        need(voter.term < candidate.term || (voter.term == candidate.term && !voter.has_voted))?;
        need(
            state.tree.position(candidate.log)
                >= state.tree.position(state.tree.later(voter.log, voter.bar)),
        )?;
        state.step_down(by, candidate.term);
        state.node_mut(by).has_voted = true;
        let votes = candidate.votes | bit(by);
        let has_won = self.is_quorum(state, candidate.in_force, votes, Rule::AnElectionNeedsThree);
        (state.node_mut(to).votes, state.node_mut(to).leads) =
            (if has_won { 0 } else { votes }, has_won);
        if has_won {
            state.append(to, None);
        }
        Some(())
    }

    fn change(&self, state: &mut State, by: Replica) -> Option<()> {
        let node = state.node(by);
        let now = state.tree[node.in_force];
        need(node.committed != EMPTY && state.tree[node.log].configuration == node.in_force)?;
        let next = if now.previous == 0 {
            let voters = self.next_voters.filter(|&it| has(it, by) && !state.has_changed)?;
            state.has_changed = true;
            Entry { voters, previous: now.voters, is_joint: true, ..now }
        } else {
            Entry { previous: if now.is_joint { now.previous } else { 0 }, is_joint: false, ..now }
        };
        state.append(by, Some(next));
        Some(())
    }

    fn commit(&self, state: &mut State, by: Replica) {
        for entry in state.tree.ids() {
            let node = state.node(by);
            let is_own =
                state.tree.term(entry) == node.term && state.tree.contains(node.log, entry);
            let synced = (0..self.members).filter(|&it| node.matched[usize::from(it)] >= entry);
            let synced = synced.fold(0, |set, it| set | bit(it));
            if node.leads
                && is_own
                && entry > node.committed
                && self.is_quorum(state, node.in_force, synced, Rule::ACommitNeedsThree)
            {
                state.tree.answer(entry);
                let in_force = node.in_force.max(state.tree[entry].configuration);
                (state.node_mut(by).committed, state.node_mut(by).in_force) = (entry, in_force);
                if !has(state.voters(in_force), by) {
                    state.step_down(by, node.term);
                }
            }
        }
    }

    /// A word arrives at once, which is the worst case. A voter with no change pending counts it.
    fn spread_acceptance(&self, state: &mut State, holders: Set, synced: EntryId) {
        for follower in 0..self.members {
            each(holders).for_each(|it| state.node_mut(follower).words[usize::from(it)] = synced);
            let Node { term, log, in_force, is_asking, words, .. } = state.node(follower);
            let counts = !is_asking
                && has(state.tree[in_force].voters, follower)
                && state.tree[log].configuration == in_force;
            for entry in state.tree.ids().filter(|_| counts) {
                let tree = &state.tree;
                let covers = |word| tree.term(word) == term && tree.contains(word, entry);
                let with_it = (0..self.members).filter(|&it| covers(words[usize::from(it)]));
                let with_it = with_it.fold(bit(follower), |set, it| set | bit(it));
                if tree.term(entry) == term
                    && covers(log)
                    && self.is_quorum(state, in_force, with_it, Rule::ACommitNeedsThree)
                {
                    state.tree.answer(entry);
                }
            }
        }
    }

    fn covers(&self, state: &State, asker: Replica, some: Set) -> bool {
        let excused = u32::from(!self.keeps(Rule::AStartHearsEveryVoter));
        (state.must_hear(asker) & !some).count_ones() <= excused
    }

    fn ask(&self, state: &mut State, step: Step) -> Option<()> {
        let has_two_rounds = self.keeps(Rule::ReportsComeInASecondRound);
        match step {
            Step::Admit { by, asker } => {
                state.node_mut(asker).admitted_by |= bit(by);
                state.node_mut(by).votes &= !bit(asker);
                state.node_mut(by).matched[usize::from(asker)] = EMPTY;
                state.node_mut(by).words[usize::from(asker)] = EMPTY;
                match has_two_rounds {
                    true => state.node_mut(asker).heard = bit(asker),
                    false => self.ask(state, Step::Report { by, asker })?,
                }
            }
            Step::AdmitAll(asker) => {
                let wanted = state.must_hear(asker) & !state.node(asker).admitted_by;
                need(wanted != 0)?;
                each(wanted).try_for_each(|by| self.ask(state, Step::Admit { by, asker }))?;
            }
            Step::Report { by, asker } => {
                let (peer, node, tree) = (state.node(by), state.node(asker), &state.tree);
                need(!has_two_rounds || self.covers(state, asker, node.admitted_by))?;
                *state.node_mut(asker) = Node {
                    newest: tree.later(node.newest, tree.later(peer.in_force, peer.newest)),
                    bar: tree.later(node.bar, peer.log),
                    pending: node.pending | 1 << tree[peer.log].configuration,
                    term: node.term.max(peer.term),
                    heard: node.heard | bit(by),
                    ..node
                };
                self.report_reach(state, by, asker);
            }
            Step::Finish(by) => {
                need(self.covers(state, by, state.node(by).heard))?;
                self.weigh_reaches(state, by);
                let Node { term, log, in_force, newest, bar, loss, is_bereft, .. } = state.node(by);
                let bar = state.tree.later(bar, newest);
                let in_force =
                    in_force.max(if state.tree.contains(log, newest) { newest } else { EMPTY });
                let (term, has_voted) = (term.max(state.tree.term(newest)), true);
                *state.node_mut(by) = Node {
                    term,
                    has_voted,
                    log,
                    in_force,
                    bar,
                    newest,
                    loss,
                    is_bereft,
                    ..Node::default()
                };
                state.review_bar(by);
            }
            Step::AskAgain(by) => {
                let (node, tree) = (state.node(by), &state.tree);
                let peers = each(state.voters(node.newest) & !state.gone).map(|it| state.node(it));
                need(
                    peers.clone().all(|peer| tree.later(node.newest, peer.in_force) == node.newest),
                )?;
                let bar = peers.fold(node.newest, |bar, peer| tree.later(bar, peer.log));
                need(tree.position(bar) < tree.position(node.bar) || node.is_bereft)?;
                state.node_mut(by).bar = bar;
                self.ask_again_for_reaches(state, by);
                state.review_bar(by);
            }
            _ => unreachable!("it is no part of a start"),
        }
        Some(())
    }
}
