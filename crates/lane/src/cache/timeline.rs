//! The recent past of an object that a lane has reserved, for reads at a time just before `now()`.
//! Like all that a lane knows it is only a hint, which the vote checks.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::{Time, Version};

/// What is older has long been closed, and a scout can fetch it.
const KEPT_FOR: Duration = Duration::from_secs(2);
const BYTES_MAX: usize = 1 << 20;

pub struct Timeline {
    /// It knows nothing of earlier cuts.
    since: Time,
    /// The time of each batch that changed the object, with the version before it. Oldest first.
    replaced: VecDeque<(Time, Version)>,
    bytes: usize,
}

impl Timeline {
    pub fn new(since: Time) -> Self {
        Self { since, replaced: VecDeque::new(), bytes: 0 }
    }

    /// `committed` is the version after all that it has been told of.
    pub fn at<'a>(&'a self, cut: Time, committed: &'a Version) -> Option<&'a Version> {
        let next = self.replaced.get(self.replaced.partition_point(|(time, _)| *time <= cut));
        (cut >= self.since).then(|| next.map_or(committed, |(_, before)| before))
    }

    pub fn note_commit(&mut self, time: Time, replaced: Version) {
        self.bytes += bytes_of(&replaced);
        self.replaced.push_back((time, replaced));
        while let Some((ended, version)) = self
            .replaced
            .pop_front_if(|(ended, _)| *ended + KEPT_FOR < time || self.bytes > BYTES_MAX)
        {
            (self.since, self.bytes) = (ended.max(self.since), self.bytes - bytes_of(&version));
        }
    }
}

fn bytes_of(version: &Version) -> usize {
    size_of::<(Time, Version)>() + version.state.as_ref().map_or(0, |state| state.plain.len())
}
