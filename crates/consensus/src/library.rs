//! The seam with the `raft` library: its configuration, its view of the log, and its messages.
//!
//! `Raft` is driven directly, without `RawNode`, whose fixed order of sending and syncing is not
//! the one in `outbox`.
//!
//! The library's majorities are not the quorums of either scheme. So it is told that the voters are
//! this replica and one that never answers, and that all the peers are learners. It then elects
//! nobody and commits nothing, and the group tells it when to lead and what is committed.

use bytes::Bytes;
use hopwire_model::{EntryKind, LogEntry, LogPosition, ReplicaId};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, Entry, Message, MessageType, Snapshot};
use raft::{Changer, Config, GetEntriesContext, ProgressTracker, RaftState, Storage, StorageError};

use crate::Settings;
use crate::disk::TermAndVote;
use crate::log::{Log, weight};
use crate::message::{Append, Rpc};

pub(crate) type Raft = raft::Raft<Log>;

/// The voter that never answers.
const NOBODY: u64 = u64::MAX;

/// Enough for small appends to fill a long link.
pub(crate) const APPENDS_IN_FLIGHT: usize = 4096;

/// The context of an entry that holds a configuration. The library takes it for any other: its own
/// changes wait for the state machine, and say how to change and not what into.
const CONFIGURATION: Bytes = Bytes::from_static(b"c");

/// A follower with this log, which is committed and applied up to `applied`. It has no peers until
/// [`configure`] gives it some.
pub(crate) fn start(
    settings: &Settings,
    log: Log,
    term_and_vote: TermAndVote,
    applied: u64,
) -> Raft {
    let config = Config {
        // So that a leader of an earlier term is told of the later one.
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: settings.tuning.append_bytes,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        ..Config::new(settings.me.as_u64())
    };
    let silence = slog::Logger::root(slog::Discard, slog::o!());
    let last_term = log.last().term;
    let mut raft = Raft::new(&config, log, &silence).expect("the configuration is valid");
    raft.term = term_and_vote.term.max(last_term);
    raft.vote = term_and_vote.vote;
    raft.raft_log.committed = applied;
    raft.raft_log.applied = applied;
    raft
}

/// Makes these the replicas that a leader feeds, and keeps the progress of those that it knew.
pub(crate) fn configure(raft: &mut Raft, peers: &[ReplicaId]) {
    let voters = [raft.id, NOBODY].map(|id| (ConfChangeType::AddNode, id));
    let learners = peers.iter().map(|peer| (ConfChangeType::AddLearnerNode, peer.as_u64()));
    let mut tracker = ProgressTracker::new(APPENDS_IN_FLIGHT);
    for (change_type, node_id) in voters.into_iter().chain(learners) {
        let change = ConfChangeSingle { change_type, node_id, ..ConfChangeSingle::default() };
        let (next, changes) = Changer::new(&tracker).simple(&[change]).expect("it is one step");
        tracker.apply_conf(next, changes, raft.raft_log.last_index() + 1);
    }
    for (&id, progress) in tracker.iter_mut() {
        if let Some(known) = raft.mut_prs().get_mut(id) {
            std::mem::swap(progress, known);
        }
    }
    *raft.mut_prs() = tracker;
}

/// Makes it the leader of its present term, which opens with an empty entry.
pub(crate) fn lead(raft: &mut Raft) {
    raft.state = raft::StateRole::Candidate;
    raft.become_leader();
}

pub(crate) fn entry(term: u64, index: u64, kind: EntryKind, data: Bytes) -> Entry {
    let context = if kind == EntryKind::Configuration { CONFIGURATION } else { Bytes::new() };
    Entry { term, index, data, context, ..Entry::default() }
}

fn kind_of(entry: &Entry) -> EntryKind {
    if entry.context.is_empty() { EntryKind::Command } else { EntryKind::Configuration }
}

/// Moves the entries that the library has accepted into the log, and returns them for writing.
pub(crate) fn take_new_entries(raft: &mut Raft) -> Vec<LogEntry> {
    let convert = |entry: &Entry| LogEntry {
        position: LogPosition { term: entry.term, index: entry.index },
        kind: kind_of(entry),
        data: entry.data.clone(),
    };
    let entries: Vec<_> = raft.raft_log.unstable_entries().iter().map(convert).collect();
    if let Some(last) = entries.last() {
        raft.raft_log.stable_entries(last.position.index, last.position.term);
    }
    entries.iter().for_each(|entry| raft.mut_store().push(entry.clone()));
    entries
}

pub(crate) fn local_message(kind: MessageType, from: ReplicaId) -> Message {
    Message { msg_type: kind, from: from.as_u64(), ..Message::default() }
}

/// `None` for what the library has no part in.
pub(crate) fn to_library(from: ReplicaId, term: u64, rpc: Rpc) -> Option<Message> {
    let of = |kind| Message { term, ..local_message(kind, from) };
    let at = |kind, at: LogPosition| Message { index: at.index, log_term: at.term, ..of(kind) };
    Some(match rpc {
        Rpc::Append(Append { previous, entries, committed, .. }) => {
            let numbered = entries.into_iter().zip(previous.index + 1..);
            let entries = numbered
                .map(|((term, kind, data), index)| entry(term, index, kind, data))
                .collect();
            Message { entries, commit: committed, ..at(MessageType::MsgAppend, previous) }
        }
        Rpc::Accepted { index } => Message { index, ..of(MessageType::MsgAppendResponse) },
        Rpc::Rejected { index, hint } => Message {
            index,
            reject: true,
            reject_hint: hint.index,
            log_term: hint.term,
            ..of(MessageType::MsgAppendResponse)
        },
        // Its commit is withheld: the library would take the index on trust, or panic.
        Rpc::Heartbeat { .. } => of(MessageType::MsgHeartbeat),
        Rpc::HeartbeatReply(_) => of(MessageType::MsgHeartbeatResponse),
        _ => return None,
    })
}

/// `None` for a snapshot, which is sent in pieces once the follower's progress asks for it,
/// and for a heartbeat's reply, which says more than the library knows.
pub(crate) fn from_library(message: Message) -> Option<Rpc> {
    let position = LogPosition { term: message.log_term, index: message.index };
    Some(match message.msg_type {
        MessageType::MsgAppend => Rpc::Append(Append {
            previous: position,
            entries: message
                .entries
                .into_iter()
                .map(|entry| (entry.term, kind_of(&entry), entry.data))
                .collect(),
            committed: message.commit,
            introduction: None,
        }),
        MessageType::MsgAppendResponse if message.reject => Rpc::Rejected {
            index: message.index,
            hint: LogPosition { term: message.log_term, index: message.reject_hint },
        },
        MessageType::MsgAppendResponse => Rpc::Accepted { index: message.index },
        MessageType::MsgSnapshot | MessageType::MsgHeartbeatResponse => return None,
        other => unreachable!("nothing here makes the library send {other:?}"),
    })
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base().index {
            return Err(StorageError::Compacted.into());
        }
        let (limit, mut bytes) = (max_size.into().unwrap_or(u64::MAX), 0);
        let mut entries = Vec::new();
        for LogEntry { position, kind, data } in self.entries_after(low - 1) {
            bytes += weight(data);
            if position.index >= high || (bytes > limit && !entries.is_empty()) {
                break;
            }
            let LogPosition { term, index } = *position;
            entries.push(entry(term, index, *kind, data.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.position(index) {
            Some(position) => Ok(position.term),
            None if index < self.base().index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Only says how far the follower must get for the log to be of use to it again.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.base().index;
        snapshot.mut_metadata().term = self.base().term;
        Ok(snapshot)
    }
}
