//! The commands in a controller's log.

use hopwire_directory::CatalogVersion;
use hopwire_model::{AttemptId, HistoryId, ObjectId, Record, Time, Upkeep};
use hopwire_protocol::{Objection, Positions, ReplyTo};
use serde::{Deserialize, Serialize};

use super::{Aging, LeaseCommand, SplitCommand, Vote};

/// What a leader writes in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Yes(Vote),
    /// Every vote is Yes, and the identifier has this `time`.
    Seal {
        attempt: AttemptId,
        time: Time,
        asker: ReplyTo,
    },
    /// This Yes will never be sealed.
    Doubt {
        attempt: AttemptId,
        asker: ReplyTo,
    },
    /// A No, a withdrawn Yes, an abort, or a fence against a prepare that has not come yet.
    Abort {
        attempt: AttemptId,
        asker: Option<ReplyTo>,
        objections: Vec<Objection>,
    },
    Commit {
        attempt: AttemptId,
        id: HistoryId,
        /// For a snapshot transaction: the record of its run at the cut, and who waits to hear of this.
        closing: Option<(Box<Record>, ReplyTo)>,
    },
    /// Every later proposal is above this time.
    CloseTimestamp(Time),
    /// No attempt from before this time will get a vote.
    CutOffVotes(Time),
    /// A No to an attempt for its time alone.
    Mistimed {
        attempt: AttemptId,
        asker: ReplyTo,
        reached: Time,
    },
    /// No request that was launched before this deployment will get a Yes.
    RequireDeployment(CatalogVersion),
    /// Time has passed, and receipts may expire.
    Age(Aging),
    /// A lane has found these objects hot. The state machine takes no notice.
    Hot(Vec<ObjectId>),
    /// For the store.
    Upkeep(Upkeep),
    Lease(LeaseCommand),
    /// A No to an attempt whose transactions at these places need keys that have gone, or are going.
    /// It is logged like any other, or the next leader could vote Yes.
    Misrouted {
        attempt: AttemptId,
        asker: ReplyTo,
        places: Vec<u16>,
    },
    Split(SplitCommand),
    /// An adopted letter is done with, perhaps on another controller.
    Delivered(ObjectId),
    /// What the commands after it rest on. It is always the first in its entry.
    Witness(Positions),
}

impl Command {
    /// Who is waiting to hear of this command, and about which attempt.
    pub fn asker(&self) -> Option<(ReplyTo, AttemptId)> {
        match self {
            Self::Yes(vote) => Some((vote.coordinator, vote.attempt)),
            Self::Seal { attempt, asker, .. }
            | Self::Doubt { attempt, asker }
            | Self::Mistimed { attempt, asker, .. }
            | Self::Misrouted { attempt, asker, .. } => Some((*asker, *attempt)),
            Self::Abort { attempt, asker, .. } => asker.zip(Some(*attempt)),
            Self::Commit { attempt, closing, .. } => Some((closing.as_ref()?.1, *attempt)),
            Self::CloseTimestamp(_)
            | Self::CutOffVotes(_)
            | Self::RequireDeployment(_)
            | Self::Age(_)
            | Self::Hot(_)
            | Self::Lease(_)
            | Self::Split(_)
            | Self::Delivered(_)
            | Self::Witness(_)
            | Self::Upkeep(_) => None,
        }
    }
}
