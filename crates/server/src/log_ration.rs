//! Bounds the log lines of one sort that a caller can cause, so that it cannot fill the disk.

use std::time::Duration;

use hopwire_model::Moment;
use parking_lot::Mutex;

const LINES_PER_WINDOW: u32 = 10;
const WINDOW: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct LogRation(Mutex<Window>);

#[derive(Default)]
struct Window {
    ends: Moment,
    logged: u32,
    skipped: u64,
}

impl LogRation {
    /// If a line may be written now: how many went unlogged since the last.
    pub fn take_turn(&self, now: Moment) -> Option<u64> {
        let mut window = self.0.lock();
        if now >= window.ends {
            (window.ends, window.logged) = (now + WINDOW, 0);
        }
        if window.logged == LINES_PER_WINDOW {
            window.skipped += 1;
            return None;
        }
        window.logged += 1;
        Some(std::mem::take(&mut window.skipped))
    }
}
