//! What the node's failure detector has said of the peers. None of it bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Moment, NodeId};

/// The detector repeats a doubt about every second. One that it does not repeat lapses.
const DOUBT_LASTS: Duration = Duration::from_secs(3);
/// How long a replica tries at full pace, with a peer in doubt and no news from the other,
const EAGER_FOR: Duration = Duration::from_secs(3);
/// and how often it tries after that.
const PATIENT_RETRY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Doubt {
    raised_at: Moment,
    silent_since: Moment,
}

pub(crate) struct Doubts {
    peers: BTreeMap<NodeId, Doubt>,
    /// When something last happened that might let an election or a question succeed.
    news_at: Moment,
}

impl Doubts {
    pub fn new(now: Moment) -> Self {
        Self { peers: BTreeMap::new(), news_at: now }
    }

    pub fn raise(&mut self, peer: NodeId, silent_since: Moment, now: Moment) {
        if !self.is_doubted(peer, now) {
            self.news_at = now;
        }
        self.peers.retain(|_, doubt| now.since(doubt.raised_at) < DOUBT_LASTS);
        self.peers.insert(peer, Doubt { raised_at: now, silent_since });
    }

    pub fn clear(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    pub fn is_doubted(&self, peer: NodeId, now: Moment) -> bool {
        self.silent_since(peer, now).is_some()
    }

    /// When `peer` was last heard, if it is in doubt.
    pub fn silent_since(&self, peer: NodeId, now: Moment) -> Option<Moment> {
        let doubt = self.peers.get(&peer)?;
        (now.since(doubt.raised_at) < DOUBT_LASTS).then_some(doubt.silent_since)
    }

    /// Returns whether retries may have been put off, and so should now be brought forward.
    pub fn note_news(&mut self, now: Moment) -> bool {
        now.since(std::mem::replace(&mut self.news_at, now)) >= EAGER_FOR
    }

    /// How long to put off the next retry, if it is unlikely to fare better than the last ones.
    /// A node may hold a thousand groups that cannot go on until a peer is back.
    pub fn backoff(&self, now: Moment) -> Option<Duration> {
        let is_any_doubted = self.peers.keys().any(|&peer| self.is_doubted(peer, now));
        (is_any_doubted && now.since(self.news_at) >= EAGER_FOR).then_some(PATIENT_RETRY)
    }
}
