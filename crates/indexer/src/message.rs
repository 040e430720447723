//! What a node that serves a client asks of the nodes that keep the shards.

use std::sync::Arc;

use hopwire_model::{Digest, HistoryId, KeyRange, Stretch};
use serde::{Deserialize, Serialize};

use crate::{Audiences, MemberTag, Row, Search};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Each is a controller's.
    pub ranges: Vec<KeyRange>,
    pub wanted: Arc<Wanted>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Wanted {
    /// Nothing yet, but a page is about to be asked for at this cut or a little before.
    Readiness(HistoryId),
    Page {
        index: Digest,
        search: Search,
        at: HistoryId,
    },
    /// It is answered once the shard has got past `after`. `members` are in order.
    Changes {
        audiences: Audiences,
        members: Vec<MemberTag>,
        after: HistoryId,
        bytes: usize,
    },
}

/// One range's.
#[derive(Debug, Serialize, Deserialize)]
pub enum Part {
    Rows(Vec<Row>),
    Changes(Stretch),
}

/// Why a node has no part for a range. Of several, the client is told of the first in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    /// Its shard has not come so far.
    Behind,
    /// Too many others wait for changes that are no longer in memory.
    Busy,
    Building,
    /// The cut is older than any node keeps one.
    Expired,
    TooLarge,
    /// It built the index after the cut. If the node that had the cut has dropped it, that is the cause.
    BuiltLater,
    /// Those changes are in the archive, which cannot be read.
    ArchiveUnavailable,
    /// It keeps no shard with exactly these keys.
    NotHere,
}

/// In the order of the question's ranges.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply(pub Vec<Result<Part, Refusal>>);

impl Refusal {
    /// Whether asking that node again within a request's time is in vain.
    pub fn lasts(self) -> bool {
        matches!(self, Self::Expired | Self::TooLarge | Self::BuiltLater | Self::ArchiveUnavailable)
    }
}

impl Reply {
    /// Drops the rows that cannot be on the page, since the reply has enough that come before them.
    pub fn trim(&mut self, search: &Search) {
        let mut parts = Vec::from_iter(self.0.iter_mut().filter_map(|part| match part {
            Ok(Part::Rows(rows)) => Some(rows),
            _ => None,
        }));
        if let Some(last) = search.first_of(parts.iter().flat_map(|it| it.iter().cloned())).pop() {
            let is_kept =
                |row: &Row| if search.is_descending { *row >= last } else { *row <= last };
            parts.iter_mut().for_each(|rows| rows.retain(is_kept));
        }
    }
}
