//! Looks again and again whether a follower's backup still has all its files. A large bucket takes
//! hours to list, so this has a thread of its own.

use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use hopwire_backup::{Backup, Place, Result};

const REST_MIN: Duration = Duration::from_secs(5);
/// It rests for so many times as long as the last look took.
const REST_FACTOR: u32 = 10;

/// Sends each verdict, until the receiver is dropped.
pub fn start(place: Place) -> Receiver<Result<()>> {
    let (sender, verdicts) = channel();
    thread::spawn(move || {
        let mut began = Instant::now();
        while sender.send(inspect(&place)).is_ok() {
            thread::sleep(REST_MIN.max(began.elapsed() * REST_FACTOR));
            began = Instant::now();
        }
    });
    verdicts
}

pub fn inspect(place: &Place) -> Result<()> {
    Backup::open_at(place)?.check_inventory()
}
