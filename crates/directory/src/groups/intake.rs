//! The requests that one directory replica has taken, until it proposes them in one entry.
//!
//! A later entry says all that an earlier one would, so a queue of them would only make each commit
//! wait longer. Only a few are on their way at once, evenly spaced over the time that one takes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_consensus::GroupRequest;
use hopwire_model::{ControllerId, Moment, NodeId};

use super::{Submission, is_urgent};

pub(super) const IN_FLIGHT_MAX: usize = 8;
/// After this an entry counts as lost, and a request as abandoned. Whoever still waits asks again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);
/// Nodes send their routine landmarks at different moments, and these share an entry.
const ROUTINE_EVERY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Intake {
    /// Each with when it came.
    requests: BTreeMap<(ControllerId, NodeId), (GroupRequest, Moment)>,
    has_urgent: bool,
    /// The batches that have not been applied, and when each was proposed. Oldest first.
    in_flight: VecDeque<(u64, Moment)>,
    batches: u64,
    /// Of the last entry that was applied.
    term: u64,
    proposed_at: Option<Moment>,
    /// How long the last entry took to be applied.
    commit_time: Duration,
}

impl Intake {
    pub fn add(&mut self, Submission { controller, node, request }: Submission, now: Moment) {
        self.has_urgent |= is_urgent(&request);
        self.requests.insert((controller, node), (request, now));
    }

    /// For as long as the log can take an entry.
    pub fn next_wakeup(&self) -> Moment {
        let gap = self.commit_time / IN_FLIGHT_MAX as u32;
        match self.proposed_at {
            _ if self.requests.is_empty() => Moment::MAX,
            _ if self.in_flight.len() == IN_FLIGHT_MAX => self.in_flight[0].1 + GIVE_UP_AFTER,
            None => Moment(0),
            Some(at) if !self.has_urgent => at + ROUTINE_EVERY,
            Some(at) if self.in_flight.is_empty() => at,
            Some(at) => at + gap,
        }
    }

    /// The batch that is to be proposed now, and its number.
    pub fn take_due(&mut self, now: Moment) -> Option<(u64, Vec<Submission>)> {
        self.in_flight.retain(|&(_, at)| now < at + GIVE_UP_AFTER);
        if now < self.next_wakeup() {
            return None;
        }
        self.has_urgent = false;
        let due = Vec::from_iter(
            (std::mem::take(&mut self.requests).into_iter())
                .filter(|(_, (_, came))| now < *came + GIVE_UP_AFTER)
                .map(|((controller, node), (request, _))| Submission { controller, node, request }),
        );
        (!due.is_empty()).then(|| {
            (self.batches, self.proposed_at) = (self.batches + 1, Some(now));
            self.in_flight.push_back((self.batches, now));
            (self.batches, due)
        })
    }

    /// What an earlier leader was given has been applied by now, or is lost and must leave room.
    pub fn note_applied_term(&mut self, term: u64) {
        if std::mem::replace(&mut self.term, term) != term {
            self.in_flight.clear();
        }
    }

    /// Any batch before it has been applied too, or lost.
    pub fn note_applied(&mut self, batch: u64, now: Moment) {
        if let Some(place) = self.in_flight.iter().position(|&(it, _)| it == batch) {
            self.commit_time = now.since(self.in_flight[place].1);
            self.in_flight.drain(..=place);
        }
    }
}
