//! What an operator can switch off, for the whole cluster.

use serde::{Deserialize, Serialize};

/// Each is on until it is switched off. Nodes hear of a change at different times, so nothing's
/// safety may rest on one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Switch {
    /// Moving and splitting for the sake of load. Without it, nodes are still drained, and the dead replaced.
    Balancer,
    /// Granting read leases, and reading under them.
    Leases,
}

impl Switch {
    pub const ALL: &[Self] = &[Self::Balancer, Self::Leases];
}
