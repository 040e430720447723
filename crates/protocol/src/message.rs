//! Every message, by the task that it is for.

use bytes::Bytes;
use hopwire_lane::{Grants, HandOver, HandOverId, News, Reply, Usage};
use hopwire_model::{
    Archived, Caller, ControllerId, Digest, FileId, GroupId, LogPosition, NodeId, Piece,
};
use serde::{Deserialize, Serialize};

use crate::{
    Fetch, Fetched, Forwarded, Found, LeaderRequest, LeaseNews, Participants, Read, Report,
    ReportBundle, RequestBundle, Run, RunResult, Stay, ToNode,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// For the executor.
    Job(Job),
    /// For a program that waits where it is.
    Fetched(Box<Fetched>),
    /// For the task that keeps the node's leased versions.
    Leases(LeaseNews),
    /// For the gateway with this index.
    Gateway(u8, ToGateway),
    /// For the lanes beside this controller's leader.
    Lane(ControllerId, ToLane),
    Replica(GroupId, ToReplica),
    Node(ToNode),
    Forwarded(Forwarded),
    /// For the indexer, which runs beside the node and has an encoding of its own.
    Indexer(Bytes),
}

/// Work that takes its payer's turn, and reads from one controller first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    Run(Box<Run>),
    Fetch(Box<Fetch>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToGateway {
    RunResult(Box<RunResult>),
    Report(Report),
    LaneReply(HandOverId, Reply),
    Found {
        read: u64,
        found: Box<Found>,
        /// Only for [`Message::payer`].
        #[serde(skip)]
        payer: Option<Caller>,
    },
    /// A read waits on an attempt in doubt, about which this controller does not answer.
    HeldUp {
        read: u64,
        by: ControllerId,
    },
    /// A read that has little time waits on an attempt with these other participants.
    WaitsFor {
        read: u64,
        others: Participants,
    },
    /// The answer to [`ToNode::Hail`].
    Hailed {
        read: u64,
        node: NodeId,
    },
    /// This node's replica cannot read its copy of what a read needs.
    MetDamage {
        read: u64,
        node: NodeId,
    },
    /// A read needs the archive, which has failed this replica.
    ArchiveFailed {
        read: u64,
    },
    /// A read came to a controller that does not own all of its keys.
    Misrouted {
        read: u64,
    },
    /// Since protocol 27.
    LaneNews(Box<News>),
    /// Since protocol 27.
    Reports(ReportBundle),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToLane {
    HandOver(Box<HandOver>),
    Grants(ControllerId, Grants),
    Report(Report),
    /// A program that went to fetch copies is back.
    RunResult(Box<RunResult>),
    /// A hand-over whose time, version and token are guesses, with that token's hash. The lane must get
    /// a date for it. Since protocol 27.
    Guess(Box<HandOver>, Option<Digest>),
    /// Since protocol 27.
    Letter(Box<HandOver>, hopwire_lane::InLine),
    /// Since protocol 27.
    Usage(Box<Usage>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToReplica {
    Consensus(hopwire_consensus::Message),
    /// A follower passes it on, once.
    ForLeader {
        sender: Address,
        request: LeaderRequest,
    },
    Report(Report),
    Read(Box<Read>),
    Repair(Repair),
    /// Only for the directory's replicas.
    Directory(hopwire_directory::Message),
    /// The sender's replica of this group has stopped, though its node has not. Said again and again.
    Stopped,
    ArchiveCheck(Box<ArchiveCheck>),
    /// The sender has heard of a renewal, and lacks the leases that it extends.
    AskLeases,
    /// The latest commits of this controller that the sender's node knows of, one for each term.
    Witnessed(Vec<hopwire_model::LogPosition>),
    /// These nodes have yet to say that. The sender may restart before they do.
    UnheardWitnesses(Vec<hopwire_model::NodeId>),
    /// Each is as a [`Self::ForLeader`]. Since protocol 27.
    Requests(RequestBundle),
}

/// Between the replicas of one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Repair {
    /// Asks for a piece of a file, since the sender's is damaged.
    AskCopy(Piece),
    Copy {
        piece: Piece,
        bytes: Bytes,
    },
    /// Asks for these bytes of a piece that may be too large for one message. Since protocol 28.
    AskPart(Piece, std::ops::Range<u32>),
    Part {
        piece: Piece,
        start: u32,
        /// Of the sender's whole copy, or zero if it has none. Replicas may compress differently.
        length: u32,
        bytes: Bytes,
    },
}

/// Between a controller's leader, which has put a file in the archive, and a follower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveCheck {
    Verify(Archived),
    /// Without an objection, the follower has read the whole copy, and it matches its own file.
    Verdict {
        file: FileId,
        name: String,
        objection: Option<String>,
    },
}

/// Of a task that launches programs, or asks about attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub node: NodeId,
    pub task: Task,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    Gateway(u8),
    Lanes(ControllerId),
    Replica(ControllerId),
}

impl Message {
    /// For a message that reports on attempts: how far the reporter's log had been applied.
    pub fn reported_position(&self) -> Option<(ControllerId, LogPosition)> {
        match self {
            Self::Gateway(_, ToGateway::Report(report))
            | Self::Lane(_, ToLane::Report(report))
            | Self::Replica(_, ToReplica::Report(report)) => Some((report.from, report.applied)),
            Self::Gateway(_, ToGateway::Reports(bundle)) => Some((bundle.from, bundle.applied)),
            _ => None,
        }
    }

    /// Whether it may be large, and nothing urgent depends on its keeping its place in line.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Replica(_, ToReplica::Consensus(message)) => message.is_bulk(),
            Self::Replica(_, ToReplica::Repair(_)) | Self::Indexer(_) => true,
            Self::Gateway(_, ToGateway::Found { found, .. }) => {
                matches!(**found, Found::Stretch { .. } | Found::Kind { .. })
            }
            Self::Forwarded(forwarded) => forwarded.is_bulk,
            _ => false,
        }
    }
}

impl ToReplica {
    /// Those that it has for the leader.
    pub fn requests(&self) -> &[LeaderRequest] {
        match self {
            Self::ForLeader { request, .. } => std::slice::from_ref(request),
            Self::Requests(bundle) => &bundle.requests,
            _ => &[],
        }
    }
}

impl Task {
    pub fn report(self, report: Report) -> Message {
        match self {
            Self::Gateway(index) => Message::Gateway(index, ToGateway::Report(report)),
            Self::Lanes(host) => Message::Lane(host, ToLane::Report(report)),
            Self::Replica(of) => Message::Replica(of.into(), ToReplica::Report(report)),
        }
    }

    /// `None` for a replica, since none launches programs.
    pub fn run_result(self, result: RunResult) -> Option<Message> {
        let result = Box::new(result);
        match self {
            Self::Gateway(index) => Some(Message::Gateway(index, ToGateway::RunResult(result))),
            Self::Lanes(host) => Some(Message::Lane(host, ToLane::RunResult(result))),
            Self::Replica(_) => None,
        }
    }
}

impl Job {
    /// Whose turn it takes, and whose fuel it burns.
    pub fn payer(&self) -> &Caller {
        match self {
            Self::Run(run) => run.payer(),
            Self::Fetch(fetch) => &fetch.pass.payer.caller,
        }
    }

    pub fn stay(&mut self) -> &mut Stay {
        match self {
            Self::Run(run) => &mut run.stay,
            Self::Fetch(fetch) => &mut fetch.stay,
        }
    }
}
