//! How much of its usual work a node takes. This is a hint: a wrong one costs time and no more.

use serde::{Deserialize, Serialize};

/// Each node decides its own. Programs, leads, clients and the balancer all go by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    pub state: ServiceState,
    /// The percentage of its usual programs and clients that it takes.
    pub share: u8,
    /// Why it is not in full service.
    pub cause: Option<Impairment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServiceState {
    Serving,
    /// It stores and votes, but leads only what no other replica can.
    FollowerOnly,
    /// Its copies may be stale, so it is given only what no other replica can do.
    Out,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Impairment {
    /// It is denied far more processor time than its peers are.
    Cores,
    /// Its syncs take far longer than its peers' do.
    Disk,
    /// It was paused, out or weak a moment ago, and is taking its work back by degrees.
    Returning,
    CatchingUp,
    /// It has lost touch with the rest of one of its groups.
    CutOff,
}

impl Service {
    pub const WHOLE_SHARE: u8 = 100;
    pub const FULL: Self =
        Self { state: ServiceState::Serving, share: Self::WHOLE_SHARE, cause: None };

    pub fn is_full(self) -> bool {
        self == Self::FULL
    }
}

impl Default for Service {
    fn default() -> Self {
        Self::FULL
    }
}

impl ServiceState {
    /// As the API and the metrics spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::FollowerOnly => "follower_only",
            Self::Out => "out",
        }
    }
}

impl Impairment {
    /// As the API and the metrics spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cores => "cores",
            Self::Disk => "disk",
            Self::Returning => "returning",
            Self::CatchingUp => "catching_up",
            Self::CutOff => "cut_off",
        }
    }
}
