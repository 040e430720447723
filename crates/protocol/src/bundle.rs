//! Many small messages of one turn that go the same way, sent as one. Both kinds need protocol 27.
//!
//! A bundle only saves framing, relaying and posting each by itself. Every request in it has its own
//! verdict, and to the commit protocol it is no more than messages that were lost or came together.

use hopwire_model::{AttemptId, ControllerId, LogPosition};
use serde::{Deserialize, Serialize};

use crate::{Address, AttemptStatus, LeaderRequest, Positions, Report};

/// From one gateway to one leader, in the order in which they were made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestBundle {
    pub sender: Address,
    /// The latest that any of the requests came with, in order of controller. The requests themselves have none.
    pub positions: Positions,
    pub requests: Vec<LeaderRequest>,
}

/// From one replica to one gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportBundle {
    pub from: ControllerId,
    /// As in the last of the reports.
    pub applied: LogPosition,
    statuses: Vec<(AttemptId, AttemptStatus)>,
}

/// Room for so many is made at once.
const MEMBERS_USUALLY: usize = 16;

impl RequestBundle {
    pub fn new(sender: Address) -> Self {
        Self { sender, positions: Vec::new(), requests: Vec::with_capacity(MEMBERS_USUALLY) }
    }

    pub fn push(&mut self, mut request: LeaderRequest) {
        for (of, position) in request.positions_mut().map(std::mem::take).unwrap_or_default() {
            match self.positions.binary_search_by_key(&of, |&(other, _)| other) {
                Ok(place) => self.positions[place].1 = position.max(self.positions[place].1),
                Err(place) => self.positions.insert(place, (of, position)),
            }
        }
        self.requests.push(request);
    }

    /// Invariant: a seal or an outcome that leaves its bundle takes the positions with it.
    pub fn into_requests(self) -> impl Iterator<Item = LeaderRequest> {
        self.requests.into_iter().map(move |mut request| {
            request.positions_mut().into_iter().for_each(|it| it.clone_from(&self.positions));
            request
        })
    }
}

impl LeaderRequest {
    fn positions_mut(&mut self) -> Option<&mut Positions> {
        let (Self::Outcome(.., positions) | Self::Seal(.., positions)) = self else { return None };
        Some(positions)
    }
}

impl ReportBundle {
    pub fn new(from: ControllerId) -> Self {
        let statuses = Vec::with_capacity(MEMBERS_USUALLY);
        Self { from, applied: LogPosition::default(), statuses }
    }

    /// The report must be from the bundle's controller.
    pub fn push(&mut self, Report { from, attempt, status, applied }: Report) {
        assert_eq!(from, self.from, "a bundle has the reports of one replica");
        self.applied = self.applied.max(applied);
        self.statuses.push((attempt, status));
    }

    pub fn into_reports(self) -> impl Iterator<Item = Report> {
        let Self { from, applied, statuses } = self;
        statuses.into_iter().map(move |(attempt, status)| Report { from, attempt, status, applied })
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{NodeId, Time};

    use super::*;
    use crate::{Outcome, ReplyTo, Task};

    #[test]
    fn no_seal_or_outcome_comes_out_with_earlier_positions_than_it_went_in_with() {
        let at = |of, term, index| (ControllerId(of), LogPosition { term, index });
        let (sender, id) =
            (Address { node: NodeId(1), task: Task::Gateway(0) }, AttemptId::default());
        let mut bundle = RequestBundle::new(sender);
        let asker = ReplyTo::via_leader(sender);
        bundle.push(LeaderRequest::Seal(id, Time(1), asker, vec![at(1, 1, 9), at(2, 2, 1)]));
        bundle.push(LeaderRequest::Withdraw(id));
        bundle.push(LeaderRequest::Outcome(id, Outcome::Aborted, vec![at(2, 1, 7), at(3, 1, 4)]));
        bundle.push(LeaderRequest::Outcome(id, Outcome::Aborted, vec![at(1, 1, 12)]));
        let latest = Some(vec![at(1, 1, 12), at(2, 2, 1), at(3, 1, 4)]);
        assert_eq!(Some(&bundle.positions), latest.as_ref());
        let taken =
            Vec::from_iter(bundle.into_requests().map(|mut it| it.positions_mut().cloned()));
        assert_eq!(taken, [latest.clone(), None, latest.clone(), latest]);
    }
}
