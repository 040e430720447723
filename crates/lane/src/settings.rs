//! How long a lane waits, and how much it takes on. Any values are safe.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How often a reservation is asked for again. That renews it, and makes up for lost messages.
    pub renew_every: Duration,
    /// How long the copy of an object is kept after its last use. One that was read more than
    /// once first stays reserved for as long.
    pub keep_copies: Duration,
    /// How long a transaction may wait before it is returned. One that has speculated gets twice
    /// as long, since others have built on it.
    pub patience: Duration,
    /// How long a speculation holds up those behind it for want of a grant or a scout, besides two
    /// votes' time.
    pub grant_patience: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The work that may wait, in fuel. One object gets half.
    pub capacity: u64,
    /// A batch is closed once it has this many transactions, or this many bytes.
    pub batch_transactions: u16,
    pub batch_bytes: usize,
    /// With this many transactions it is crowded, and reserves only what is contended.
    pub crowd: usize,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            renew_every: Duration::from_millis(150),
            keep_copies: Duration::from_millis(1_000),
            patience: Duration::from_millis(500),
            grant_patience: Duration::from_millis(100),
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            capacity: 150_000_000,
            batch_transactions: 2_048,
            batch_bytes: 2 << 20,
            crowd: 1_024,
        }
    }
}
