//! How much one member may use.
//!
//! Each quota but that of storage holds on each node by itself. A node is what can run out, and it
//! then needs to ask no other before it refuses.

use serde::{Deserialize, Serialize};

/// The quotas in force for one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quotas {
    /// For its programs, and for the bytes that they send on and store.
    pub fuel_per_second: u64,
    /// For its open requests, and the answers that it has not read.
    pub memory_bytes: u64,
    pub connections: u64,
    /// For all that it has ever added to the history, in the whole cluster.
    pub storage_bytes: Option<u64>,
}

/// What an operator has set, for one member or for all. `None` leaves a quota to the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaSettings {
    pub fuel_per_second: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub connections: Option<u64>,
    pub storage_bytes: Option<u64>,
}

impl Quotas {
    /// Enough for a firm that fills a controller by itself. Fair shares do the rest.
    pub const BUILT_IN: Self = Self {
        fuel_per_second: 1_000_000_000,
        memory_bytes: 64 << 20,
        connections: 4_096,
        storage_bytes: None,
    };

    pub(crate) fn overridden_by(self, settings: QuotaSettings) -> Self {
        Self {
            fuel_per_second: settings.fuel_per_second.unwrap_or(self.fuel_per_second),
            memory_bytes: settings.memory_bytes.unwrap_or(self.memory_bytes),
            connections: settings.connections.unwrap_or(self.connections),
            storage_bytes: settings.storage_bytes.or(self.storage_bytes),
        }
    }
}
