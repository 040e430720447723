//! What a replica must learn before it takes part, at every start.
//!
//! Raft counts on a replica to remember its votes and the entries it acknowledged. A restored disk
//! remembers only some, and looks exactly like a current one. But every promise was made *to*
//! somebody: a candidate that has the term, or a leader that has the entry. So the two peers
//! between them know all that matters, and the rules are:
//!
//! 1. Ask both for their term and last position. Until both reply, take no part.
//! 2. Adopt the highest term, and treat its vote as spent.
//! 3. Vote, or stand, only for a log at least as new as the highest position reported: the *bar*.
//! 4. A peer replies only once it has shut out the asker's earlier lives (see `fence`), and has
//!    forgotten what they acknowledged.
//!
//! The bar may rest on an entry that was never committed and has since vanished. A replica that is
//! below the bar and has no leader therefore keeps asking. A later report is as safe as the
//! first, since a peer with a sound disk never gives up a committed entry.

use hopwire_model::LogPosition;
use serde::{Deserialize, Serialize};

use crate::{SEATS, peers_of};

/// It covers unsynced entries too: they may yet be synced, and then count as committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: LogPosition,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asking,
    BelowBar,
    /// Its own log has reached the bar, and Raft's ordinary rule for votes takes over.
    Whole,
}

pub(crate) struct Rejoin {
    peers: [u8; 2],
    reports: [Option<Report>; SEATS],
    stage: Stage,
    /// Everything committed before this life is at or below this position.
    ready_at: Option<LogPosition>,
}

impl Rejoin {
    pub fn new(replica: u8) -> Self {
        Self {
            peers: peers_of(replica),
            reports: [None; SEATS],
            stage: Stage::Asking,
            ready_at: None,
        }
    }

    pub fn handle_report(&mut self, peer: u8, report: Report) {
        self.reports[usize::from(peer)] = Some(report);
    }

    pub fn has_heard(&self, peer: u8) -> bool {
        self.reports[usize::from(peer)].is_some()
    }

    pub fn unheard(&self) -> impl Iterator<Item = u8> {
        self.peers.into_iter().filter(|peer| !self.has_heard(*peer))
    }

    /// Ends the wait if no more than `excused` peers are unheard. Returns the term to adopt.
    pub fn try_finish(&mut self, own: Report, excused: usize) -> Option<u64> {
        if self.is_finished() || self.unheard().count() > excused {
            return None;
        }
        self.stage = Stage::BelowBar;
        self.ready_at = Some(self.highest_position().max(own.last));
        self.reports.iter().flatten().chain([&own]).map(|report| report.term).max()
    }

    pub fn is_finished(&self) -> bool {
        self.stage != Stage::Asking
    }

    pub fn is_whole(&self) -> bool {
        self.stage == Stage::Whole
    }

    pub fn note_own_log(&mut self, last: LogPosition) {
        if self.bar().is_some_and(|bar| last >= bar) {
            self.stage = Stage::Whole;
        }
    }

    pub fn bar(&self) -> Option<LogPosition> {
        (self.stage == Stage::BelowBar).then(|| self.highest_position())
    }

    /// Whether this replica may help to elect a log that ends at `last`, its own included.
    /// An empty log is never elected, so empty disks cannot found a group.
    pub fn may_elect(&self, last: LogPosition) -> bool {
        self.is_finished() && last.index > 0 && self.bar().is_none_or(|bar| last >= bar)
    }

    pub fn is_caught_up(&self, applied: LogPosition) -> bool {
        applied.index > 0 && self.ready_at.is_some_and(|ready_at| applied >= ready_at)
    }

    fn highest_position(&self) -> LogPosition {
        self.reports.iter().flatten().map(|report| report.last).max().unwrap_or_default()
    }
}
