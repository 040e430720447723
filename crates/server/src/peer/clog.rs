//! Telling when a connection moves so little that a new one is the better bet.
//!
//! TCP gives up on one that moves nothing. One that trickles it keeps for ever, while all that
//! waits behind it goes stale.

use std::time::Duration;

use hopwire_model::Moment;

const PATIENCE_MIN: Duration = Duration::from_secs(3);
/// The least that a socket must take for as long as it is full.
const BYTES_PER_SECOND_MIN: u64 = 1 << 20;
/// How long a link must go without a clog to be back at the least patience.
const FORGIVE_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Clog {
    /// Since when the socket has been full, and what it had taken by then.
    full_since: Option<(Moment, u64)>,
    /// Patience doubles with each, or a large message would never cross a link that is just slow.
    clogs: u32,
    last_clog: Moment,
}

impl Clog {
    pub fn note_drained(&mut self) {
        self.full_since = None;
    }

    /// The socket is full, having taken `taken` bytes in its life. Returns whether to give it up.
    pub fn note_full(&mut self, taken: u64, now: Moment) -> bool {
        if now.since(self.last_clog) > FORGIVE_AFTER {
            self.clogs = 0;
        }
        let patience = PATIENCE_MIN * (1 << self.clogs.min(6));
        let (since, taken_then) = *self.full_since.get_or_insert((now, taken));
        if now.since(since) < patience {
            return false;
        }
        self.full_since = None;
        let is_clogged =
            taken.saturating_sub(taken_then) < BYTES_PER_SECOND_MIN * patience.as_secs();
        if is_clogged {
            (self.clogs, self.last_clog) = (self.clogs + 1, now);
        }
        is_clogged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a socket that is always full would be given up.
    fn clogs(bytes_per_second: u64) -> Vec<u64> {
        let mut clog = Clog::default();
        let at = |second| Moment::default() + Duration::from_secs(second);
        (0..60).filter(|&second| clog.note_full(second * bytes_per_second, at(second))).collect()
    }

    #[test]
    fn a_busy_link_is_kept_and_a_slow_one_gets_longer_each_time() {
        assert_eq!(clogs(2 << 20), [0; 0]);
        assert_eq!(clogs(600_000), [3, 10, 23, 48]);
    }
}
