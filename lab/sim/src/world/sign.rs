//! The steps of the protocol that can be seen from outside a task, so that faults can be aimed.

use hopwire_model::ControllerId;
use hopwire_protocol::{
    Answer, LeaderRequest, LeaseNews, Message, Report, ToGateway, ToLane, ToNode, ToReplica,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Hop,
    Prepare,
    HandOver,
    /// A request for reservations, or their release.
    Reserve,
    Grant,
    /// The prepare of a lane's batch.
    Batch,
    LaneReply,
    Report,
    Outcome,
    Withdrawal,
    Inquiry,
    Seal,
    /// A doubt that is taken to the directory, or the decision on it.
    Referral,
    /// A node's question for the time and the catalog.
    Poll,
    LeaseTable,
    LeaseRenewal,
    Recall,
    /// A node says that its disk is nearly full.
    FullDisk,
    /// A controller that has restarted asks how far it had come.
    RollCall,
    /// Log entries handed to the disk, and not yet synced.
    Write,
    /// A client is told that its transaction is settled.
    Acknowledgement,
}

impl Sign {
    pub const MESSAGES: [Self; 16] = [
        Self::Hop,
        Self::Prepare,
        Self::HandOver,
        Self::Reserve,
        Self::Grant,
        Self::Batch,
        Self::LaneReply,
        Self::Report,
        Self::Outcome,
        Self::Withdrawal,
        Self::Inquiry,
        Self::Seal,
        Self::Referral,
        Self::LeaseTable,
        Self::LeaseRenewal,
        Self::Recall,
    ];

    pub fn of(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Forwarded(forwarded) => return Self::of(&forwarded.open()?),
            Message::Job(_)
            | Message::Fetched(_)
            | Message::Gateway(_, ToGateway::RunResult(_))
            | Message::Lane(_, ToLane::RunResult(_)) => Self::Hop,
            Message::Lane(_, ToLane::HandOver(_) | ToLane::Guess(..) | ToLane::Letter(..)) => {
                Self::HandOver
            }
            Message::Lane(_, ToLane::Grants(..)) => Self::Grant,
            Message::Gateway(_, ToGateway::LaneReply(..)) => Self::LaneReply,
            Message::Leases(LeaseNews::Table(..)) => Self::LeaseTable,
            Message::Leases(LeaseNews::Renewal { .. }) => Self::LeaseRenewal,
            Message::Replica(_, ToReplica::Directory(it))
            | Message::Node(ToNode::Directory(it)) => {
                let sorts = [(Self::Poll, it.is_poll()), (Self::Referral, it.is_referral())];
                sorts.into_iter().find(|(_, is)| *is)?.0
            }
            Message::Node(ToNode::DiskNearlyFull) => Self::FullDisk,
            Message::Node(ToNode::AskWitnessed(_)) => Self::RollCall,
            _ if report_in(message).is_some() => Self::Report,
            _ => match request_in(message)?.1 {
                LeaderRequest::Prepare(prepare) if prepare.lane().is_some() => Self::Batch,
                LeaderRequest::Prepare(_) => Self::Prepare,
                LeaderRequest::Outcome(..) | LeaderRequest::CommitSnapshot(..) => Self::Outcome,
                LeaderRequest::Seal(..) => Self::Seal,
                LeaderRequest::Withdraw(_) => Self::Withdrawal,
                LeaderRequest::Inquire(_) => Self::Inquiry,
                LeaderRequest::Reserve(_) => Self::Reserve,
                LeaderRequest::Recall(_) => Self::Recall,
                _ => return None,
            },
        })
    }

    pub(super) fn of_answer(answer: &Answer) -> Option<Self> {
        matches!(answer, Answer::Settled { .. }).then_some(Self::Acknowledgement)
    }
}

/// Whatever task it is for.
pub(super) fn report_in(message: &Message) -> Option<&Report> {
    match message {
        Message::Gateway(_, ToGateway::Report(report))
        | Message::Lane(_, ToLane::Report(report))
        | Message::Replica(_, ToReplica::Report(report)) => Some(report),
        _ => None,
    }
}

/// With the controller whose leader it is for.
pub fn request_in(message: &Message) -> Option<(ControllerId, &LeaderRequest)> {
    let Message::Replica(group, ToReplica::ForLeader { request, .. }) = message else {
        return None;
    };
    Some((group.controller()?, request))
}
