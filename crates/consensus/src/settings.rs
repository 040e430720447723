//! What the owner tells a replica when it starts.

use std::time::Duration;

use hopwire_model::ReplicaId;

use crate::Aim;

/// Who decides a group's terms and members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scheme {
    /// Its own voters. This is the directory's.
    #[default]
    Quorum,
    /// The directory. The owner passes on [`crate::Group::poll_request`] and the replies.
    Granted,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub scheme: Scheme,
    pub me: ReplicaId,
    /// Until [`crate::Group::aim_at`] says otherwise.
    pub aim: Aim,
    /// Whether voters stand for election in falling order from the preferred one, and not in rising.
    /// If half of a node's groups do, its failure spreads their leaders over both its peers.
    pub counts_down: bool,
    /// **Must differ at every start.** Peers tell one incarnation of a replica from the next by a
    /// number drawn from it.
    pub seed: u64,
    /// This process ran the last incarnation, which had forgotten nothing, so the disk is current.
    /// A replica of the directory then need not wait for an absent voter.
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
    /// A leader whose syncs usually take this long hands over, if a quorum of others are far quicker.
    pub slow_sync: Duration,
    /// How long its disk then counts as slow, whatever it does. One that slows and recovers by
    /// turns would otherwise move the lead at every turn.
    pub disk_probation: Duration,
    /// How long the preferred leader must keep up before it is handed the lead.
    pub handover_after: Duration,
    /// A voter that has been silent for this long is demoted, if the directory can spare it.
    pub demote_after: Duration,
    /// A controller goes short when one member has lacked for this long what two others have,
    pub late_after: Duration,
    /// and full once all have kept up for this long. Each relapse doubles that.
    pub full_after: Duration,
    /// How often a controller's leader tells the directory of a landmark that nothing waits for.
    pub landmark_every: Duration,
    /// A controller's replica that has heard no member for this long may lead without them.
    pub alone_after: Duration,
    /// A snapshot that makes no progress for this long is given up, and frees the log. The next
    /// is given twice as long.
    pub snapshot_patience: Duration,
    /// A checkpoint is taken about this often if anything has changed,
    pub checkpoint_every: Duration,
    /// or sooner, once about this much of the log has been applied. After a large one it takes more.
    pub checkpoint_every_bytes: u64,
    /// The most log that is kept for a replica that lags. Beyond it, it needs a snapshot.
    /// A [`crate::LogBudget`] may lower this, and the two limits beside it.
    pub retain_bytes: u64,
    /// The most that is kept besides, for one that is taking a snapshot. If the transfer outlasts
    /// that, it needs another, but only of what has been added since. Each transfer in a row
    /// doubles both limits.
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
            demote_after: Duration::from_secs(5),
            late_after: Duration::from_millis(100),
            full_after: Duration::from_secs(3),
            landmark_every: Duration::from_millis(250),
            alone_after: Duration::from_secs(5),
            snapshot_patience: Duration::from_secs(30),
            checkpoint_every: Duration::from_secs(20),
            checkpoint_every_bytes: 16 << 20,
            retain_bytes: 64 << 20,
            retain_more_bytes: 96 << 20,
            append_bytes: 256 << 10,
        }
    }
}
