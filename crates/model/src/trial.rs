//! A switch for each trial of journal/messages-of-a-trade.md. With `HOPWIRE_TRIAL`, one is thrown each second.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static NOW: AtomicU64 = AtomicU64::new(0);
pub const COUNT: u64 = 9;
#[inline]
pub fn is(switch: u64) -> bool {
    NOW.load(Relaxed) == switch
}
pub fn start() {
    if std::env::var_os("HOPWIRE_TRIAL").is_some() {
        std::thread::spawn(|| {
            loop {
                let since = std::time::UNIX_EPOCH.elapsed().unwrap();
                let (round, step) = (since.as_secs() / COUNT, since.as_secs() % COUNT);
                NOW.store((step * [1, 2, 4, 5, 7, 8][round as usize % 6] + round) % COUNT, Relaxed);
                std::thread::sleep(std::time::Duration::from_nanos(1_000_000_000 - u64::from(since.subsec_nanos())));
            }
        });
    }
}
