//! Makes a busy node take its work in batches.
//!
//! Waking costs far more than a message does: the sender interrupts another core, the caches are
//! cold, and every turn ends in writes and a sync of its own. So a busy node rests between turns,
//! deaf to its sockets, and whatever arrives meanwhile shares the next. A quiet node never rests,
//! and a saturated one has no time left to.
//!
//! Every rest is paid for in waiting. Beside a long link that hardly shows, so a node rests as soon
//! as it gathers anything. Where the regions are close it rests only when it has to, to keep up.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hopwire_model::Moment;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

use crate::clock;
use crate::metrics::Metrics;

/// The longest time from one waking to the next. A transaction waits about ten times the period.
/// Admission sees up to two periods as lag, which must stay below what it calls calm.
const PERIOD_MAX: Duration = Duration::from_millis(8);
/// The messages sent a second that a node keeps up with unrested, and that need the longest period.
const EASY_RATE: f64 = 15_000.0;
const HARD_RATE: f64 = 25_000.0;
/// The longest period that is taken only to save CPU, and the rate at which it is reached.
const THRIFTY_PERIOD_MAX: Duration = Duration::from_millis(4);
const THRIFTY_RATE: f64 = 18_000.0;
/// Such a period fits this many times into the round trip between regions. Rests lengthen that
/// round trip by up to two periods, so it must be well above two, or they would feed on themselves.
const PERIODS_PER_ROUND_TRIP: u32 = 12;
/// A shorter rest saves less than its own timer costs.
const REST_MIN: Duration = Duration::from_micros(100);
/// The rate is taken over at least this long.
const WINDOW: Duration = Duration::from_millis(50);

/// A runtime on this thread that rests, whenever it has nothing left to run, before it looks for
/// more. The rest blocks the thread on purpose: waiting on the sockets would end it early.
pub fn paced_runtime(mut builder: Builder, metrics: Arc<Metrics>) -> io::Result<LocalRuntime> {
    let pace = Arc::new(Mutex::new(Pace::default()));
    let waking = pace.clone();
    let wake = move || {
        let (sent, round_trip) = (metrics.messages_sent.get(), metrics.usual_round_trip.get());
        waking.lock().expect("one thread").wake(clock::now(), sent, round_trip);
    };
    let rest = move || {
        if let Some(rest) = pace.lock().expect("one thread").rest(clock::now()) {
            std::thread::sleep(rest);
        }
    };
    builder
        .enable_all()
        .on_thread_unpark(wake)
        .on_thread_park(rest)
        .build_local(LocalOptions::default())
}

#[derive(Default)]
struct Pace {
    woke_at: Moment,
    period: Duration,
    window_began: Moment,
    sent_before_window: u64,
}

impl Pace {
    fn wake(&mut self, now: Moment, sent: u64, round_trip: Duration) {
        self.woke_at = now;
        let window = now.since(self.window_began);
        if window >= WINDOW {
            let rate = (sent - self.sent_before_window) as f64 / window.as_secs_f64();
            self.period = period(rate, round_trip);
            (self.window_began, self.sent_before_window) = (now, sent);
        }
    }

    /// What is left of the period, if it is worth resting for.
    fn rest(&self, now: Moment) -> Option<Duration> {
        Some((self.woke_at + self.period).since(now)).filter(|&rest| rest >= REST_MIN)
    }
}

fn period(rate: f64, round_trip: Duration) -> Duration {
    // By the square, because at a moderate rate a rest would cost as much time and gather little.
    let thrifty = THRIFTY_PERIOD_MAX.mul_f64((rate / THRIFTY_RATE).min(1.0).powi(2));
    let needed = PERIOD_MAX.mul_f64(((rate - EASY_RATE) / (HARD_RATE - EASY_RATE)).clamp(0.0, 1.0));
    thrifty.min(round_trip / PERIODS_PER_ROUND_TRIP).max(needed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const FAR: Duration = Duration::from_millis(60);
    const NEAR: Duration = Duration::from_micros(300);

    /// Wakes after another second, in which `messages` were sent, and says how long it may rest.
    fn pass_a_second(pace: &mut Pace, messages: u64, round_trip: Duration) -> Option<Duration> {
        pace.wake(pace.woke_at + SECOND, pace.sent_before_window + messages, round_trip);
        pace.rest(pace.woke_at)
    }

    #[test]
    fn a_node_rests_only_while_it_is_busy() {
        let mut pace = Pace::default();
        for (messages, rest) in [(1_000, None), (1_000_000, Some(PERIOD_MAX)), (1_000, None)] {
            assert_eq!(pass_a_second(&mut pace, messages, FAR), rest);
        }
    }

    #[test]
    fn where_regions_are_close_a_node_rests_only_to_keep_up() {
        let mut pace = Pace::default();
        assert!(pass_a_second(&mut pace, 10_000, FAR).is_some());
        assert_eq!(pass_a_second(&mut pace, 10_000, NEAR), None);
        assert_eq!(pass_a_second(&mut pace, 1_000_000, NEAR), Some(PERIOD_MAX));
    }

    #[test]
    fn rests_do_not_outlive_the_load_by_lengthening_the_round_trip() {
        let (mut pace, mut rest) = (Pace::default(), Some(PERIOD_MAX));
        for _ in 0..3 {
            rest = pass_a_second(&mut pace, 10_000, NEAR + 2 * rest.unwrap_or_default());
        }
        assert_eq!(rest, None);
    }

    #[test]
    fn time_spent_working_comes_out_of_the_rest() {
        let mut pace = Pace::default();
        pass_a_second(&mut pace, 1_000_000, FAR);
        assert_eq!(pace.rest(pace.woke_at + PERIOD_MAX / 4), Some(PERIOD_MAX * 3 / 4));
        assert_eq!(pace.rest(pace.woke_at + PERIOD_MAX), None);
    }
}
