//! What a replica of the directory must learn before it takes part, at every start.
//!
//! Raft counts on a replica to remember its votes and the entries it acknowledged. A restored disk
//! remembers only some, and looks exactly like a current one. But every promise was made *to*
//! somebody: a candidate that has the term, or a leader that has the entry. So the voters between
//! them know all that matters, and the rules are:
//!
//! 1. Ask every voter for its term and last position. Until all reply, take no part. A replica with
//!    no state asks too, since an old disk may predate it.
//! 2. Adopt the highest term, and treat its vote as spent.
//! 3. Vote, or stand, only for a log at least as new as the highest position reported: the *bar*.
//! 4. A peer replies only once it has shut out the asker's earlier incarnations (see `fence`), and
//!    has forgotten what they acknowledged.
//! 5. Only the replies of a *second round* count, which begins once every voter has replied. Until
//!    then a leader may still commit, on a forgotten acknowledgement, what an earlier reply lacked.
//!    A voter that is named only later begins the second round again.
//! 6. Two voters that have both just started also wait for a third replica. Both disks may be from a
//!    time when the third was demoted, and the group may since have grown onto nodes that neither names.
//!
//! Its own disk cannot say who the voters are, so the replies do. It must hear those of the newest
//! committed configuration that anybody names, of the one before, and of any that is pending. The
//! placement map only suggests whom to try: unlike a reply, it comes with no term and no position.
//!
//! Damage can cut any number of logs short, but a note then says how far each had got: its *reach*.
//! So the bar also covers whatever a quorum has reached, though no log may have it any more. An
//! empty disk cannot tell its reach. **If a quorum cannot, none of them elects anybody:** every
//! election needs one of them, and nothing shows that the others are not laggards. The term of a reach
//! counts under rule 2, or a leader that was deposed in the lost writes would be followed again.
//!
//! No voter is excused but one that is gone, and a peer shuts that out too before it replies.
//!
//! The bar may rest on an entry that was never committed, and that has since vanished or is held
//! only by a replica that cannot stand. One that is below the bar and has no leader therefore keeps
//! asking. By then nothing more can commit on a forgotten acknowledgement, and all that did is on a
//! quorum of the present voters. So their later replies alone make as safe a bar.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::{LogPosition, NodeId, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, Logged, is_majority};

/// Counts an incarnation's rounds of asking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Round(u32);

/// Whatever is asked after the asker has rejoined.
const LATER: Round = Round(u32::MAX);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    pub round: Round,
    pub gone: Vec<NodeId>,
}

/// It covers unsynced entries too: they may yet be synced, and then count as committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: LogPosition,
    /// How far its log had got before any loss that it knows of. `None` if it cannot tell.
    pub reach: Option<LogPosition>,
    /// How much of such a loss it knows to have been committed, whatever an old disk may say.
    pub owed: LogPosition,
    /// The newest configuration that the sender knows to be committed,
    pub committed: Logged,
    /// and the later ones in its log.
    pub pending: Vec<Logged>,
    /// The sender has been through these rules, so it knows more than its disk.
    pub has_rejoined: bool,
    /// The question's.
    pub round: Round,
    pub gone: Vec<NodeId>,
}

impl Report {
    fn reach(&self) -> Option<LogPosition> {
        self.reach.map(|reach| reach.max(self.last))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asking,
    BelowBar,
    /// Its own log has reached the bar, and Raft's ordinary rule for votes takes over.
    Whole,
}

pub(crate) struct Rejoin {
    me: ReplicaId,
    reports: BTreeMap<ReplicaId, Report>,
    highest_term: u64,
    /// The newest committed configuration that it knows of.
    committed: Logged,
    /// What it would report itself.
    own: Option<Report>,
    /// Whom it must hear. They are fixed once it has.
    electorates: Vec<ReplicaSet>,
    round: Round,
    /// Those that had admitted this incarnation when the round began.
    admitted_by: BTreeSet<ReplicaId>,
    gone: Vec<NodeId>,
    stage: Stage,
    /// Everything committed before this incarnation is at or below this position.
    ready_at: Option<LogPosition>,
    /// Those under which anything may have been committed last, as of the end of the wait.
    last_configurations: Vec<Configuration>,
}

impl Rejoin {
    pub fn new(me: ReplicaId) -> Self {
        Self {
            me,
            reports: BTreeMap::new(),
            highest_term: 0,
            committed: Logged::default(),
            own: None,
            electorates: Vec::new(),
            round: Round::default(),
            admitted_by: BTreeSet::new(),
            gone: Vec::new(),
            stage: Stage::Asking,
            ready_at: None,
            last_configurations: Vec::new(),
        }
    }

    /// Returns whether that is news.
    pub fn note_gone(&mut self, node: NodeId) -> bool {
        let is_news = node != self.me.node && !self.gone.contains(&node);
        self.gone.extend(is_news.then_some(node));
        is_news
    }

    pub fn gone(&self) -> &[NodeId] {
        &self.gone
    }

    pub fn question(&self) -> Question {
        let round = if self.is_finished() { LATER } else { self.round };
        Question { round, gone: self.gone.clone() }
    }

    pub fn handle_report(&mut self, peer: ReplicaId, report: Report) {
        self.highest_term = self.highest_term.max(report.term);
        if self.reports.get(&peer).is_none_or(|it| it.round <= report.round) {
            self.reports.insert(peer, report);
        }
    }

    /// Works out whom it must hear. `own` names the newest committed configuration of all. Returns
    /// whether a new round has begun, in which they must all be asked again.
    pub fn review(&mut self, own: &Report) -> bool {
        (self.committed, self.own) = (own.committed, Some(own.clone()));
        if self.is_finished() {
            return false;
        }
        let pending = self.reports.values().chain([own]).flat_map(|it| &it.pending);
        let later = pending.filter(|it| it.position > own.committed.position);
        let configurations = later.chain([&own.committed]).map(|it| &it.configuration);
        let sets = configurations.flat_map(|it| [Some(&it.voters), it.previous_voters()]);
        self.electorates = sets.flatten().copied().collect();

        let voters = self.voters();
        let begins =
            !voters.is_subset(&self.admitted_by) && voters.iter().all(|&it| self.has_heard(it));
        if begins {
            self.round.0 += 1;
            self.admitted_by = self.reports.keys().copied().collect();
        }
        begins
    }

    pub fn has_heard(&self, peer: ReplicaId) -> bool {
        self.reports.contains_key(&peer)
    }

    /// The other voters of those configurations, but for any that are gone.
    pub fn voters(&self) -> BTreeSet<ReplicaId> {
        self.electorates.iter().flat_map(|it| *it).filter(|&it| self.can_answer(it)).collect()
    }

    /// In this round.
    pub fn unheard(&self) -> impl Iterator<Item = ReplicaId> {
        let is_unheard =
            |peer: &ReplicaId| self.reports.get(peer).is_none_or(|it| it.round < self.round);
        self.voters().into_iter().filter(is_unheard).chain(self.awaited_third())
    }

    /// The demoted member that rule 6 waits for.
    pub fn awaited_third(&self) -> Option<ReplicaId> {
        let is_one_of_two = !self.is_finished()
            && self.reports.len() == 1
            && self.reports.values().all(|it| !it.has_rejoined);
        let voters = is_one_of_two.then(|| self.voters()).filter(|others| others.len() == 1)?;
        let mut members = self.committed.configuration.members.into_iter();
        members.find(|&it| self.can_answer(it) && !voters.contains(&it) && !self.has_heard(it))
    }

    pub fn knows_its_voters(&self) -> bool {
        self.committed.position.index > 0
    }

    /// Whether it has heard all that the rules ask for.
    pub fn has_heard_enough(&self) -> bool {
        self.knows_its_voters()
            && self.voters().is_subset(&self.admitted_by)
            && self.unheard().next().is_none()
    }

    /// That is enough if the disk is known to be current.
    pub fn has_heard_majorities(&self) -> bool {
        let is_enough = |voters| is_majority(voters, |it| self.is_accounted_for(it));
        self.knows_its_voters() && self.electorates.iter().all(is_enough)
    }

    /// Ends the wait. Returns the term to adopt.
    pub fn finish(&mut self, own: &Report) -> u64 {
        self.stage = Stage::BelowBar;
        self.ready_at = Some(self.highest_position().max(own.last));
        self.last_configurations = self.latest_configurations().copied().collect();
        self.highest_term.max(own.term)
    }

    pub fn last_configurations(&self) -> &[Configuration] {
        &self.last_configurations
    }

    pub fn is_finished(&self) -> bool {
        self.stage != Stage::Asking
    }

    pub fn is_whole(&self) -> bool {
        self.stage == Stage::Whole
    }

    pub fn note_own_log(&mut self, last: LogPosition, has_leader: bool) {
        if self.bar().is_some_and(|bar| last >= bar) && (has_leader || !self.is_bereft()) {
            self.stage = Stage::Whole;
        }
    }

    pub fn bar(&self) -> Option<LogPosition> {
        (self.stage == Stage::BelowBar).then(|| self.highest_position())
    }

    /// Whether this replica may help to elect a log that ends at `last`, its own included.
    /// An empty log is never elected, so empty disks cannot found a group.
    pub fn may_elect(&self, last: LogPosition) -> bool {
        let is_enough = self.bar().is_none_or(|bar| last >= bar && !self.is_bereft());
        self.is_finished() && last.index > 0 && is_enough
    }

    /// Whether it is one of a quorum of which none can tell how far it had got.
    pub fn is_bereft(&self) -> bool {
        let cannot_tell = |voter| self.reach_of(voter).is_none();
        cannot_tell(self.me) && self.may_be_a_quorum(cannot_tell)
    }

    /// Later reports may have raised the bar. Below that, it still counts as a disk that has forgotten.
    pub fn is_caught_up(&self, applied: LogPosition) -> bool {
        self.is_whole() && self.ready_at.is_some_and(|ready_at| applied >= ready_at)
    }

    /// Only once it is whole, for the bar rests on them.
    pub fn retain_reports(&mut self, is_kept: impl Fn(ReplicaId) -> bool) {
        self.reports.retain(|&peer, _| is_kept(peer));
    }

    fn can_answer(&self, voter: ReplicaId) -> bool {
        voter != self.me && !self.gone.contains(&voter.node)
    }

    fn is_accounted_for(&self, voter: ReplicaId) -> bool {
        voter == self.me || self.has_heard(voter)
    }

    fn highest_position(&self) -> LogPosition {
        let owed = self.reports.values().chain(&self.own).map(|it| it.owed);
        owed.fold(self.longest_log().max(self.reached_by_a_quorum()), LogPosition::max)
    }

    fn reach_of(&self, voter: ReplicaId) -> Option<LogPosition> {
        match self.reports.get(&voter) {
            _ if voter == self.me => self.own.as_ref().and_then(Report::reach),
            _ if self.gone.contains(&voter.node) => None,
            Some(report) => report.reach(),
            None => Some(LogPosition::default()),
        }
    }

    fn may_be_a_quorum(&self, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        self.latest_configurations().any(|it| it.may_have_committed(&is_in))
    }

    /// A pending configuration counts, since those that knew of its commit may have forgotten it.
    fn latest_configurations(&self) -> impl Iterator<Item = &Configuration> {
        let pending = self.reports.values().chain(&self.own).flat_map(|it| &it.pending);
        let later = pending.filter(|it| it.position > self.committed.position);
        later.chain([&self.committed]).map(|it| &it.configuration)
    }

    /// One that cannot tell how far it had got, or is gone, may have been as far as any.
    fn reached_by_a_quorum(&self) -> LogPosition {
        let may_be_committed = |end: &LogPosition| {
            self.may_be_a_quorum(|voter| self.reach_of(voter).is_none_or(|reach| reach >= *end))
        };
        // Those that are whole are for `longest_log` to count, or to leave out.
        let cut_short =
            self.reports.values().chain(&self.own).filter(|it| it.reach > Some(it.last));
        cut_short.filter_map(Report::reach).filter(may_be_committed).max().unwrap_or_default()
    }

    /// A learner's log does not count: its leader's does, or else its entries were not committed.
    pub fn longest_log(&self) -> LogPosition {
        let present = self.committed.configuration.electorates().flat_map(|it| *it);
        let present = BTreeSet::from_iter(present.filter(|&it| self.can_answer(it)));
        let has_said_since = |peer| self.reports.get(peer).is_some_and(|it| it.round == LATER);
        let counted = if present.iter().all(has_said_since) { &present } else { &self.voters() };
        let positions = counted.iter().filter_map(|peer| Some(self.reports.get(peer)?.last));
        positions.fold(self.committed.position, LogPosition::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replica(node: u16) -> ReplicaId {
        ReplicaId::founding(NodeId(node))
    }

    fn logged(index: u64, voters: u16) -> Logged {
        let configuration = Configuration::settled(1, (0..voters).map(replica).collect());
        Logged { position: LogPosition { term: 1, index }, configuration }
    }

    fn report(round: Round, pending: &[Logged]) -> Report {
        let (term, last, reach, owed, has_rejoined, gone) = Default::default();
        let (committed, pending) = (logged(1, 3), pending.into());
        Report { term, last, reach, owed, committed, pending, has_rejoined, round, gone }
    }

    /// The newcomer may lead, and commit on a forgotten acknowledgement until it has been asked.
    #[test]
    fn a_voter_that_is_named_in_the_second_round_begins_that_round_again() {
        let mut rejoin = Rejoin::new(replica(0));
        let mut hear = |peers: &[u16], pending: &[Logged]| {
            let round = rejoin.question().round;
            for &peer in peers {
                rejoin.handle_report(replica(peer), report(round, pending));
                rejoin.review(&report(round, &[]));
            }
            rejoin.has_heard_enough()
        };
        let larger = [logged(2, 4)];
        assert!(!hear(&[1, 2], &[]));
        assert!(!hear(&[1, 2, 3], &larger));
        assert!(hear(&[1, 2, 3], &larger));
    }

    /// Until it is whole it counts as a lost disk, so the group could not bear another.
    #[test]
    fn it_has_not_caught_up_while_later_reports_keep_it_below_the_bar() {
        let at = |index| LogPosition { term: 1, index };
        let (mut rejoin, own) = (Rejoin::new(replica(0)), report(Round(0), &[]));
        let hear = |rejoin: &mut Rejoin, last| {
            let round = rejoin.question().round;
            for peer in [1, 2] {
                rejoin.handle_report(replica(peer), Report { last, ..report(round, &[]) });
            }
            rejoin.review(&own);
        };
        (0..2).for_each(|_| hear(&mut rejoin, at(99)));
        rejoin.finish(&own);
        hear(&mut rejoin, at(118));
        for (last, is_enough) in [(at(100), false), (at(118), true)] {
            rejoin.note_own_log(last, true);
            assert_eq!((rejoin.is_whole(), rejoin.is_caught_up(last)), (is_enough, is_enough));
        }
    }
}
