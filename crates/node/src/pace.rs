//! Makes a busy node take its work in batches.
//!
//! Waking costs far more than a message does: the sender interrupts another core, the caches are
//! cold, and every turn ends in writes and a sync of its own. So a busy node rests between turns,
//! deaf to its sockets, and whatever arrives meanwhile shares the next. A quiet node never rests,
//! and a saturated one has no time left to.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hopwire_model::Moment;
use prometheus_client::metrics::counter::Counter;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

use crate::clock;

/// The longest time from one waking to the next. A transaction waits about ten times the period.
const PERIOD_MAX: Duration = Duration::from_millis(4);
/// The messages sent a second at which the period is longest. It grows with the square of the
/// rate, because at a moderate one a rest would cost as much time and gather little.
const BUSY_RATE: f64 = 18_000.0;
/// A shorter rest saves less than its own timer costs.
const REST_MIN: Duration = Duration::from_micros(100);
/// The rate is taken over at least this long.
const WINDOW: Duration = Duration::from_millis(50);

/// A runtime on this thread that rests, whenever it has nothing left to run, before it looks for
/// more. The rest blocks the thread on purpose: waiting on the sockets would end it early.
pub fn paced_runtime(messages_sent: Counter) -> io::Result<LocalRuntime> {
    let pace = Arc::new(Mutex::new(Pace::default()));
    let waking = pace.clone();
    let wake = move || waking.lock().expect("one thread").wake(clock::now(), messages_sent.get());
    let rest = move || {
        if let Some(rest) = pace.lock().expect("one thread").rest(clock::now()) {
            std::thread::sleep(rest);
        }
    };
    Builder::new_current_thread()
        .enable_all()
        .on_thread_unpark(wake)
        .on_thread_park(rest)
        .build_local(LocalOptions::default())
}

pub static SYNC: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
pub static RT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
#[derive(Default)]
struct Pace {
    woke_at: Moment,
    period: Duration,
    window_began: Moment,
    sent_before_window: u64,
}

impl Pace {
    fn wake(&mut self, now: Moment, sent: u64) {
        self.woke_at = now;
        let window = now.since(self.window_began);
        if window >= WINDOW {
            let rate = (sent - self.sent_before_window) as f64 / window.as_secs_f64();
            use hopwire_controller::knob;
            self.period = Duration::from_micros(knob("K_PMAX", 4000))
                .mul_f64((rate / knob("K_BUSY", 18000) as f64).min(1.0).powi(knob("K_POW", 2) as i32));
            let div = knob("K_DIV", 0) as u32;
            if div > 0 {
                self.period = self.period.min(Duration::from_nanos(RT.load(std::sync::atomic::Ordering::Relaxed)) / div);
                let floor = knob("K_FROM", 0) as f64;
                if floor > 0.0 {
                    self.period = self.period.max(Duration::from_millis(4).mul_f64(((rate - floor) / 6000.0).clamp(0.0, knob("K_TOP", 1) as f64)));
                }
            }
            (self.window_began, self.sent_before_window) = (now, sent);
        }
    }

    /// What is left of the period, if it is worth resting for.
    fn rest(&self, now: Moment) -> Option<Duration> {
        Some((self.woke_at + self.period).since(now)).filter(|&rest| rest >= REST_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Wakes after another second, in which `messages` were sent.
    fn pass_a_second(pace: &mut Pace, messages: u64) {
        pace.wake(pace.woke_at + SECOND, pace.sent_before_window + messages);
    }

    #[test]
    fn a_node_rests_only_while_it_is_busy() {
        let mut pace = Pace::default();
        for (messages, rest) in [(1_000, None), (1_000_000, Some(PERIOD_MAX)), (1_000, None)] {
            pass_a_second(&mut pace, messages);
            assert_eq!(pace.rest(pace.woke_at), rest);
        }
    }

    #[test]
    fn time_spent_working_comes_out_of_the_rest() {
        let mut pace = Pace::default();
        pass_a_second(&mut pace, 1_000_000);
        assert_eq!(pace.rest(pace.woke_at + PERIOD_MAX / 4), Some(PERIOD_MAX * 3 / 4));
        assert_eq!(pace.rest(pace.woke_at + PERIOD_MAX), None);
    }
}
