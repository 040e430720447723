//! The directory's log entries, and the state that they add up to.

use hopwire_clock::{Motion, Roster};
use hopwire_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::command::Change;
use crate::message::{Answer, RequestId};
use crate::{Catalog, CatalogVersion};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Motion(Motion),
    Request { origin: Origin, change: Option<(Change, CatalogVersion)> },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub subscriber: NodeId,
    pub id: RequestId,
    /// The replica that took the request answers it, since the subscriber is known to reach it.
    pub taken_by: NodeId,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub catalog: Catalog,
    pub roster: Roster,
}

impl State {
    pub fn apply(&mut self, entry: Entry) -> Option<(Origin, Answer)> {
        match entry {
            Entry::Motion(motion) => {
                self.roster.apply(motion);
                None
            }
            Entry::Request { origin, change } => {
                let result =
                    change.map_or(Ok(()), |(change, seen)| self.catalog.apply(change, seen));
                Some((origin, Answer { result, version: self.catalog.version() }))
            }
        }
    }
}
