//! What the owner tells a replica when it starts.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// This replica's seat: 0, 1 or 2.
    pub replica: u8,
    /// Leadership returns to this seat whenever it is healthy.
    pub preferred_leader: u8,
    /// **Must differ at every start.** Peers tell one life of a replica from the next by a number
    /// drawn from it.
    pub seed: u64,
    /// The operator's word that this disk is current, so that it need not wait for an absent
    /// peer. If the word is wrong, acknowledged entries can be lost.
    pub trust_disk: bool,
    pub tuning: Tuning,
}

/// None of these bears on safety. The defaults suit links of some 30 ms each way.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Also the pace at which unanswered questions are repeated.
    pub heartbeat: Duration,
    /// The silence after which the first follower stands for election.
    pub election_timeout: Duration,
    /// How much later the next one stands. Above three one-way delays, votes do not split.
    pub election_stagger: Duration,
    /// A replica takes no part in the group while a write has been unsynced for this long.
    pub disk_stall: Duration,
    /// A leader whose syncs usually take this long hands over, if both followers' are far quicker.
    pub slow_sync: Duration,
    /// How long its disk then counts as slow, whatever it does. One that slows and recovers by
    /// turns would otherwise move the lead at every turn.
    pub disk_probation: Duration,
    /// How long the preferred leader must keep up before it is handed the lead.
    pub handover_after: Duration,
    /// A snapshot that makes no progress for this long is given up, and frees the log.
    pub snapshot_patience: Duration,
    /// A checkpoint is taken about this often if anything has changed,
    pub checkpoint_every: Duration,
    /// or sooner, once about this much of the log has been applied.
    pub checkpoint_every_bytes: u64,
    /// The most log that is kept for a replica that lags. Beyond it, it needs a snapshot.
    pub retain_bytes: u64,
    /// What is kept besides, with twice the checkpoint's size, for one that is taking a snapshot. If the
    /// transfer outlasts that, it needs another, but only of what has been added since.
    pub retain_more_bytes: u64,
    /// The most that one append carries, unless a single entry is larger.
    pub append_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(100),
            election_timeout: Duration::from_millis(500),
            election_stagger: Duration::from_millis(150),
            disk_stall: Duration::from_millis(1500),
            slow_sync: Duration::from_millis(50),
            disk_probation: Duration::from_secs(15),
            handover_after: Duration::from_secs(3),
            snapshot_patience: Duration::from_secs(30),
            checkpoint_every: Duration::from_secs(20),
            checkpoint_every_bytes: 16 << 20,
            retain_bytes: 64 << 20,
            retain_more_bytes: 96 << 20,
            append_bytes: 256 << 10,
        }
    }
}
