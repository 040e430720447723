//! Whether the link to a bucket has room for inline copies, which send each byte of history twice.
//!
//! One slow upload cannot tell a slow server from a full link. A slow server needs the copies, so that a
//! commit is a single round and commits can overlap. A full link needs to be spared them.

use std::time::Duration;

/// The time of a round of uploads up to this size is taken for the server's latency.
pub(crate) const SMALL_BYTES: usize = 128 << 10;
/// Two copies, and some slack.
const ROOM_NEEDED: f64 = 2.5;

#[derive(Default)]
pub(crate) struct Link {
    /// How long the last small round of uploads took.
    latency: Duration,
    limit: Limit,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Limit {
    #[default]
    Unknown,
    Server,
    /// In bytes a second. It is zero until a round without inline copies has measured it.
    Link(f64),
}

impl Link {
    pub fn note_latency(&mut self, took: Duration) {
        self.latency = took;
    }

    /// A round of uploads had `bytes` of objects and no manifest.
    pub fn note_objects(&mut self, bytes: usize, took: Duration) {
        let rate = || Limit::Link(bytes as f64 / (took - self.latency).as_secs_f64());
        self.limit = if took > 2 * self.latency { rate() } else { Limit::Server };
    }

    /// A commit with inline copies took longer than its writer can afford.
    pub fn note_slow_commit(&mut self, took: Duration) {
        if took > 2 * self.latency {
            self.limit = Limit::Link(0.0);
        }
    }

    /// Whether a commit that waits for its end should upload its `bytes` first, and its manifest after them.
    pub fn prefers_two_rounds(&self, bytes: usize) -> bool {
        bytes > SMALL_BYTES && self.limit != Limit::Server
    }

    /// Whether it is known to lack room for copies of `bytes` that were `gathered_in` this time.
    pub fn is_too_narrow_for(&self, bytes: usize, gathered_in: Duration) -> bool {
        let is_short = |rate| bytes as f64 * ROOM_NEEDED > rate * gathered_in.as_secs_f64();
        bytes > SMALL_BYTES && matches!(self.limit, Limit::Link(rate) if is_short(rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const MEGABYTE: usize = 1_000_000;

    #[test]
    fn a_link_that_has_been_full_is_spared_the_copies_only_while_they_do_not_fit() {
        let mut link = Link::default();
        link.note_latency(SECOND / 10);
        assert!(!link.is_too_narrow_for(100 * MEGABYTE, SECOND));
        link.note_slow_commit(6 * SECOND);
        assert!(link.is_too_narrow_for(MEGABYTE, SECOND));
        link.note_objects(10 * MEGABYTE, SECOND + SECOND / 10);
        assert_eq!([3, 6].map(|it| link.is_too_narrow_for(it * MEGABYTE, SECOND)), [false, true]);
    }

    #[test]
    fn a_server_that_has_become_slow_is_taken_for_a_full_link_only_until_it_is_measured() {
        let mut link = Link::default();
        link.note_slow_commit(6 * SECOND);
        link.note_latency(6 * SECOND);
        link.note_objects(10 * MEGABYTE, 6 * SECOND);
        link.note_slow_commit(6 * SECOND);
        assert!(!link.is_too_narrow_for(100 * MEGABYTE, SECOND));
        assert!(!link.prefers_two_rounds(100 * MEGABYTE));
    }
}
