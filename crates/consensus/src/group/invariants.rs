//! What the commit rests on, asserted in releases too. A replica that breaks one of these has a bug,
//! and stops its node sooner than tell a peer or its owner something untrue.
//!
//! Each assertion judges only what this replica has concluded from what it holds. None judges a peer:
//! one with an old, empty or damaged disk may contradict anything that it said before, and that is for
//! `fence`, `introducing` and `rejoin` to bear. Each also counts for itself, so that a mistake in a rule
//! is not repeated in its check. See journal/asserting-the-commit.md.

use hopwire_model::{LogPosition, REPLICAS, ReplicaId};
use raft::StateRole;

use super::{Canvass, Group};
use crate::log::follows;
use crate::message::{Ballot, Body, Rpc};
use crate::{Configuration, Members};

impl Group {
    /// At the end of every advance.
    pub(super) fn assert_in_order(&self) {
        let (log, last, applied) = (&self.raft.raft_log, self.last(), self.applied.index);
        assert!(
            self.log().base().index <= applied && log.committed.max(log.persisted) <= last.index,
            "the log holds all that is yet to be applied, and all that is committed or synced"
        );
        assert!(applied <= log.committed, "a commit that has been applied is never taken back");
        assert!(last.term <= self.raft.term, "no entry is of a later term than its replica");
        let leads = self.leadership.is_some();
        assert!(
            leads == (self.raft.state == StateRole::Leader)
                && (!leads || last.term == self.raft.term),
            "a leader writes only in the term that it has won"
        );
    }

    pub(super) fn assert_may_apply(&self, entry: LogPosition) {
        let log = &self.raft.raft_log;
        assert!(follows(self.applied, entry), "entries are applied in order, and each once");
        assert!(entry.index <= log.committed, "only a committed entry is applied");
        let synced = self.synced_here().min(log.persisted);
        assert!(entry.index <= synced, "an entry is synced here before it is applied");
    }

    /// Its owner is about to propose, and does so from its state as it is.
    pub(super) fn assert_may_serve(&self) {
        assert!(
            self.applied.term == self.raft.term,
            "a leader serves only once it has applied all of earlier terms"
        );
    }

    pub(super) fn assert_may_trim(&self, through: u64) {
        assert!(
            through <= self.checkpoints.durable().index,
            "an entry leaves the log only once a durable checkpoint covers it"
        );
    }

    /// For a message that is leaving now.
    pub(super) fn assert_may_send(&self, to: ReplicaId, body: &Body) {
        let synced = self.disk.synced_term_and_vote();
        let (term, vouched_for) = match body {
            // A trial promises nothing, and names a term that nobody has entered.
            Body::Raft {
                rpc: Rpc::AskVote { ballot: Ballot::Trial, .. } | Rpc::Vote { is_trial: true, .. },
                ..
            } => return,
            Body::Raft { term, rpc: Rpc::Vote { granted: true, .. } } => {
                let is_saved = synced.term > *term || synced.vote == to.as_u64();
                assert!(is_saved, "a vote is synced before it is sent");
                (*term, 0)
            }
            Body::Raft { term, rpc: Rpc::Append(append) } => (*term, append.last_index()),
            Body::Raft { term, rpc: Rpc::Accepted { index } | Rpc::AlsoAccepted { index } } => {
                (*term, *index)
            }
            Body::Raft { term, .. }
            | Body::Canvass(Canvass::AskVote { term, .. } | Canvass::Vote { term, .. }) => {
                (*term, 0)
            }
            _ => return,
        };
        assert!(term <= synced.term, "a term is synced before anything is said in it");
        assert!(
            vouched_for <= self.synced_here(),
            "an entry is synced before it is sent or acknowledged"
        );
    }

    /// A controller's replica is about to ask the directory for its present term.
    pub(super) fn assert_may_claim(&self) {
        let is_synced = self.disk.synced_term_and_vote().term == self.raft.term;
        assert!(is_synced, "a term is synced before it is claimed");
    }

    /// A controller's replica is about to commit by its own count, with no landmark.
    pub(super) fn assert_members_may_commit(&self, index: u64, members: &Members) {
        assert!(
            self.copies(index, members.replicas) >= REPLICAS.into(),
            "without a landmark, a commit is on the disks of three members"
        );
    }

    /// The directory takes a landmark on this replica's word, and it commits all that it covers.
    pub(super) fn assert_may_mark(&self, position: LogPosition, members: &Members) {
        let is_trimmed = position.index < self.log().base().index;
        assert!(
            is_trimmed || self.log().position(position.index) == Some(position),
            "a landmark is an entry of its own term"
        );
        assert!(
            self.copies(position.index, members.replicas) >= 2,
            "a landmark is on the disks of two members"
        );
    }

    /// A replica of the directory is about to commit by its own count. A demoted member may stand in
    /// for a voter that is gone, and a machine that is gone counts as a disk that has forgotten.
    pub(super) fn assert_quorum_may_commit(&self, index: u64) {
        if index <= self.raft.raft_log.committed {
            return;
        }
        let Configuration { members, voters, .. } = self.configuration();
        let copies = self.copies(index, voters.into_iter().chain(members.without(&voters)));
        assert!(2 * copies > voters.len(), "a commit is on as many disks as a majority has");
        assert!(
            members.len() <= REPLICAS.into() || copies + self.gone().len() >= REPLICAS.into(),
            "with more than three members, a commit is on three disks"
        );
    }

    /// The directory's leader has counted copies, and its commit was at `before` until then. An entry of
    /// an earlier term can still be overwritten, however many disks have it.
    pub(super) fn assert_counted_its_own(&self, before: u64) {
        assert!(
            self.raft.raft_log.committed == before || self.committed().term == self.raft.term,
            "a leader commits by counting only an entry of its own term"
        );
    }

    fn copies(&self, index: u64, among: impl IntoIterator<Item = ReplicaId>) -> usize {
        among.into_iter().filter(|&it| self.synced_by(it) >= index).count()
    }

    /// The highest index that this replica's disk has held, in its log or in a checkpoint. The
    /// library's own figure will not do, since it lags when a later leader overwrites the log's end.
    fn synced_here(&self) -> u64 {
        self.disk.highest_synced().max(self.applied.index)
    }
}
