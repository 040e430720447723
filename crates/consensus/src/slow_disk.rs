//! Telling a disk that works, but too slowly to lead, from one that is as good as its peers'.
//!
//! Every commit waits for the leader's sync, and for only the quicker follower's. So a slow disk
//! does least harm under a follower. But a change of leader does harm too, most of all under load.
//! So only the time spent in the disk counts, and not the time until a busy replica notices; and a
//! leader's *usual* sync is compared with its followers' *worst*, for the same writes.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::Moment;
use serde::{Deserialize, Serialize};

/// A disk is judged by the syncs of this long, or by the last few if those are more.
const WINDOW: Duration = Duration::from_secs(1);
/// Its worst sync is of this long. Under a slow leader a follower syncs so seldom that one second
/// of an erratic disk may well look good.
const WORST_WINDOW: Duration = Duration::from_secs(2);
const SYNCS_MIN: usize = 5;
/// A checkpoint can hold up a sync or two on a good disk.
const SYNCS_EXCUSED: usize = 2;
/// An idle disk gets the benefit of the doubt.
const MEMORY: Duration = Duration::from_secs(3);

/// How long a disk's recent syncs took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SyncTimes {
    usual: Duration,
    worst: Duration,
    /// What was usual when it gave up the lead, for as long as that is held against it.
    probation: Option<Duration>,
}

impl SyncTimes {
    pub fn should_yield_to(self, other: Self, slow_sync: Duration) -> bool {
        self.usual >= slow_sync && self.usual / 2 >= other.worst
    }

    /// Far short of having to yield, so that a disk on the border does not get the lead back.
    pub fn may_follow_on_from(self, leader: Self, slow_sync: Duration) -> bool {
        let usual = self.probation.unwrap_or(self.usual);
        usual < slow_sync / 2 || usual / 3 < leader.usual / 2
    }

    pub fn is_on_probation(self) -> bool {
        self.probation.is_some()
    }
}

#[derive(Default)]
pub(crate) struct SyncHistory {
    /// When each ended, and how long it took.
    syncs: VecDeque<(Moment, Duration)>,
    /// Those that no later one has exceeded, the worst first.
    peaks: VecDeque<(Moment, Duration)>,
    probation: Option<(Moment, Duration)>,
}

impl SyncHistory {
    pub fn note(&mut self, took: Duration, now: Moment) {
        self.peaks.retain(|&(ended, peak)| peak > took && now.since(ended) < WORST_WINDOW);
        self.peaks.push_back((now, took));
        self.syncs.push_back((now, took));
        while self.syncs.len() > SYNCS_MIN && now.since(self.syncs[0].0) > WINDOW {
            self.syncs.pop_front();
        }
    }

    pub fn measured(&self, now: Moment) -> SyncTimes {
        let remembered = self.syncs.iter().filter(|(ended, _)| now.since(*ended) < MEMORY);
        let mut times: Vec<Duration> = remembered.map(|(_, took)| *took).collect();
        times.sort_unstable();
        let peak = self.peaks.iter().find(|(ended, _)| now.since(*ended) < WORST_WINDOW);
        let worst = times.last().max(peak.map(|(_, took)| took)).copied().unwrap_or_default();
        times.truncate(times.len().saturating_sub(SYNCS_EXCUSED));
        let usual = times.iter().sum::<Duration>().checked_div(times.len() as u32);
        SyncTimes { usual: usual.unwrap_or_default(), worst, probation: None }
    }

    /// What a leader is told.
    pub fn reported(&self, now: Moment) -> SyncTimes {
        let probation = self.probation.filter(|&(until, _)| now < until).map(|(_, usual)| usual);
        SyncTimes { probation, ..self.measured(now) }
    }

    pub fn begin_probation(&mut self, span: Duration, now: Moment) {
        self.probation = Some((now + span, self.measured(now).usual));
    }
}
