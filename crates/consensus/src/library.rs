//! The seam with the `raft` library: its configuration, its view of the log, and its messages.
//!
//! `Raft` is driven directly, without `RawNode`, whose fixed order of sending and syncing is not
//! the one in `outbox`.

use bytes::Bytes;
use hopwire_model::{LogEntry, LogPosition};
use raft::eraftpb::{ConfState, Entry, Message, MessageType, Snapshot};
use raft::{Config, GetEntriesContext, RaftState, Storage, StorageError};

use crate::disk::TermAndVote;
use crate::log::{Log, weight};
use crate::message::{Append, Ballot, DiskReport, Rpc};

use crate::{SEATS, Settings};

pub(crate) type Raft = raft::Raft<Log>;

/// Enough for small appends to fill a long link.
pub(crate) const APPENDS_IN_FLIGHT: usize = 4096;

/// The library keeps zero for "nobody".
pub(crate) fn id_of(seat: u8) -> u64 {
    u64::from(seat) + 1
}

pub(crate) fn seat_of(id: u64) -> u8 {
    (id - 1) as u8
}

/// A follower with this log, which is committed and applied up to `applied`.
pub(crate) fn start(
    settings: &Settings,
    log: Log,
    term_and_vote: TermAndVote,
    applied: u64,
) -> Raft {
    let config = Config {
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: settings.tuning.append_bytes,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        ..Config::new(id_of(settings.replica))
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

/// Moves the entries that the library has accepted into the log, and returns them for writing.
pub(crate) fn take_new_entries(raft: &mut Raft) -> Vec<LogEntry> {
    let convert = |entry: &Entry| LogEntry {
        position: LogPosition { term: entry.term, index: entry.index },
        data: entry.data.clone(),
    };
    let entries: Vec<_> = raft.raft_log.unstable_entries().iter().map(convert).collect();
    if let Some(last) = entries.last() {
        raft.raft_log.stable_entries(last.position.index, last.position.term);
    }
    entries.iter().for_each(|entry| raft.mut_store().push(entry.clone()));
    entries
}

/// Those that the library has accepted too, and not yet handed over.
pub(crate) fn entries_after(raft: &Raft, index: u64) -> Vec<Entry> {
    let entries = raft.raft_log.entries(index + 1, None, GetEntriesContext::empty(false));
    entries.expect("only applied entries are trimmed")
}

/// A new leader's first entry is the library's own, and empty. It is already in its first appends.
pub(crate) fn fill_opening_entry(raft: &mut Raft, data: Bytes) {
    let (term, unstable) = (raft.term, &mut raft.raft_log.unstable);
    unstable.entries_size += data.len();
    let sent = raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
    for entry in raft.r.raft_log.unstable.entries.iter_mut().chain(sent) {
        if entry.term == term {
            entry.data = data.clone();
        }
    }
}

pub(crate) fn local_message(kind: MessageType, from: u8) -> Message {
    Message { msg_type: kind, from: id_of(from), ..Message::default() }
}

/// `None` for what the library has no part in.
pub(crate) fn to_library(from: u8, term: u64, rpc: Rpc) -> Option<Message> {
    let of = |kind| Message { term, ..local_message(kind, from) };
    let at = |kind, at: LogPosition| Message { index: at.index, log_term: at.term, ..of(kind) };
    Some(match rpc {
        Rpc::Append(Append { previous, entries, committed }) => {
            let numbered = entries.into_iter().zip(previous.index + 1..);
            let entry = |((term, data), index)| Entry { term, index, data, ..Entry::default() };
            let entries = numbered.map(entry).collect();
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
        Rpc::AskVote { ballot: Ballot::Trial, last } => at(MessageType::MsgRequestPreVote, last),
        Rpc::AskVote { last, .. } => at(MessageType::MsgRequestVote, last),
        Rpc::Vote { is_trial: true, granted } => {
            Message { reject: !granted, ..of(MessageType::MsgRequestPreVoteResponse) }
        }
        Rpc::Vote { is_trial: false, granted } => {
            Message { reject: !granted, ..of(MessageType::MsgRequestVoteResponse) }
        }
        Rpc::TakeOver => of(MessageType::MsgTimeoutNow),
        Rpc::Piece(_) | Rpc::PiecesTaken { .. } | Rpc::Backed { .. } | Rpc::AlsoAccepted { .. } => {
            return None;
        }
    })
}

/// `None` for a snapshot, which is sent in pieces once the follower's progress asks for it.
pub(crate) fn from_library(message: Message, disk: impl Fn() -> DiskReport) -> Option<Rpc> {
    let position = LogPosition { term: message.log_term, index: message.index };
    let ask_vote = |ballot| Rpc::AskVote { ballot, last: position };
    let vote = |is_trial| Rpc::Vote { is_trial, granted: !message.reject };
    Some(match message.msg_type {
        MessageType::MsgAppend => Rpc::Append(Append {
            previous: position,
            entries: message.entries.into_iter().map(|entry| (entry.term, entry.data)).collect(),
            committed: message.commit,
        }),
        MessageType::MsgAppendResponse if message.reject => Rpc::Rejected {
            index: message.index,
            hint: LogPosition { term: message.log_term, index: message.reject_hint },
        },
        MessageType::MsgAppendResponse => Rpc::Accepted { index: message.index },
        MessageType::MsgHeartbeatResponse => Rpc::HeartbeatReply(disk()),
        MessageType::MsgRequestPreVote => ask_vote(Ballot::Trial),
        MessageType::MsgRequestVote if message.context.is_empty() => ask_vote(Ballot::Real),
        MessageType::MsgRequestVote => ask_vote(Ballot::Handover),
        MessageType::MsgRequestPreVoteResponse => vote(true),
        MessageType::MsgRequestVoteResponse => vote(false),
        MessageType::MsgTimeoutNow => Rpc::TakeOver,
        MessageType::MsgSnapshot => return None,
        other => unreachable!("nothing here makes the library send {other:?}"),
    })
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let voters = (0..SEATS as u8).map(id_of).collect();
        Ok(RaftState::new(Default::default(), ConfState { voters, ..ConfState::default() }))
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
        for LogEntry { position, data } in self.entries_after(low - 1) {
            bytes += weight(data);
            if position.index >= high || (bytes > limit && !entries.is_empty()) {
                break;
            }
            let LogPosition { term, index } = *position;
            entries.push(Entry { term, index, data: data.clone(), ..Entry::default() });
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
