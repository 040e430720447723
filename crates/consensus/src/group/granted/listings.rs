//! The members entries of a controller's log that still govern something.

use std::collections::VecDeque;

use hopwire_model::LogPosition;

use crate::Members;
use crate::change::{Change, Roster};
use crate::summary::Summary;

/// A members entry. The default is all that an empty disk knows.
#[derive(Default)]
pub(in crate::group) struct Listing {
    pub position: LogPosition,
    pub members: Members,
}

/// The last one that is committed, and then all the later ones, in the log's order.
pub(in crate::group) struct Listings(VecDeque<Listing>);

impl Listing {
    fn of(&Change { position, ref roster }: &Change) -> Option<Self> {
        let members = match roster {
            &Roster::Founders { epoch, replicas } => Members::short(epoch, replicas),
            Roster::Members(members) => members.clone(),
            Roster::Voters(_) => return None,
        };
        Some(Self { position, members })
    }
}

impl Listings {
    pub fn after(summary: &Summary) -> Self {
        Self([summary.last_change.as_ref().and_then(Listing::of).unwrap_or_default()].into())
    }

    pub fn committed(&self) -> &Listing {
        &self.0[0]
    }

    pub fn latest(&self) -> &Listing {
        &self.0[self.0.len() - 1]
    }

    pub fn is_settled(&self) -> bool {
        self.0.len() == 1
    }

    /// Each with the last index that it governs, the latest first.
    pub fn spans(&self) -> impl Iterator<Item = (&Listing, u64)> {
        self.0.iter().rev().scan(u64::MAX, |end, listing| {
            Some((listing, std::mem::replace(end, listing.position.index.saturating_sub(1))))
        })
    }

    /// Keeps in step with a log that may have gained `changes`. Returns whether anything changed.
    pub fn follow(
        &mut self,
        changes: &[Change],
        is_held: impl Fn(LogPosition) -> bool,
        committed: u64,
    ) -> bool {
        let before = (self.committed().position, self.latest().position);
        while self.0.len() > 1 && !is_held(self.latest().position) {
            self.0.pop_back();
        }
        for listing in changes.iter().filter_map(Listing::of) {
            if listing.position > self.latest().position && is_held(listing.position) {
                self.0.push_back(listing);
            }
        }
        // The founding entry is in every log, and so is committed.
        while self.0.get(1).is_some_and(|next| next.position.index <= committed.max(1)) {
            self.0.pop_front();
        }
        before != (self.committed().position, self.latest().position)
    }
}
