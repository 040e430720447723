//! How far other controllers' logs are known to have been committed.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, LogPosition};
use hopwire_protocol::Positions;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Witnessed {
    latest: BTreeMap<ControllerId, LogPosition>,
    /// The last of the term before. A controller may have opened the later term without it.
    #[serde(skip)]
    superseded: BTreeMap<ControllerId, LogPosition>,
}

impl Witnessed {
    pub fn raise(&mut self, positions: impl IntoIterator<Item = (ControllerId, LogPosition)>) {
        for (controller, position) in positions {
            let known = self.latest.entry(controller).or_default();
            if (1..position.term).contains(&known.term) {
                self.superseded.insert(controller, *known);
            }
            *known = position.max(*known);
        }
    }

    pub fn of(&self, controller: ControllerId) -> LogPosition {
        self.latest.get(&controller).copied().unwrap_or_default()
    }

    pub fn all_of(&self, controller: ControllerId) -> impl Iterator<Item = LogPosition> {
        [&self.latest, &self.superseded]
            .into_iter()
            .filter_map(move |it| it.get(&controller).copied())
    }

    pub fn take(&mut self) -> Positions {
        std::mem::take(&mut self.latest).into_iter().collect()
    }
}
