//! Noticing that a leader's disk works, but too slowly to lead.
//!
//! Every commit waits for the leader's sync, and for only the quicker follower's. So a slow disk
//! does least harm under a follower. If the followers' disks are no better, the leader stays.

use std::time::Duration;

use hopwire_model::Moment;

/// What a leader sees at one heartbeat.
pub(crate) struct Sighting {
    /// Whether some write has waited too long for its sync.
    pub is_behind: bool,
    /// The last index that is durable here, and so has been sent.
    pub durable: u64,
    /// The last index that both followers have. Both, since without this replica it takes both.
    pub matched: u64,
}

#[derive(Default)]
pub(crate) struct SlowDisk {
    since: Option<Moment>,
    /// What was durable at the heartbeat before last, and at the last.
    durable: [u64; 2],
}

impl SlowDisk {
    pub fn note(&mut self, Sighting { is_behind, durable, matched }: Sighting, now: Moment) {
        let followers_are_quick = matched >= self.durable[0];
        self.durable = [self.durable[1], durable];
        self.since = (is_behind && followers_are_quick).then(|| self.since.unwrap_or(now));
    }

    /// How long it has been slow, with quick followers, at every heartbeat.
    pub fn lasted(&self, now: Moment) -> Duration {
        self.since.map_or(Duration::ZERO, |since| now.since(since))
    }
}
