//! How far other controllers' logs are known to have been committed.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, LogPosition};
use hopwire_protocol::Positions;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Witnessed(BTreeMap<ControllerId, LogPosition>);

impl Witnessed {
    pub fn raise(&mut self, positions: impl IntoIterator<Item = (ControllerId, LogPosition)>) {
        for (controller, position) in positions {
            let known = self.0.entry(controller).or_default();
            *known = position.max(*known);
        }
    }

    pub fn of(&self, controller: ControllerId) -> LogPosition {
        self.0.get(&controller).copied().unwrap_or_default()
    }

    pub fn take(&mut self) -> Positions {
        std::mem::take(&mut self.0).into_iter().collect()
    }
}
