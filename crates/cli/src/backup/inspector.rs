//! Looks again and again whether a follower's backup can still be restored. One thread sees that all files
//! are there, and another reads them, which may take days.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use hopwire_backup::{Backup, Error, Place, Result};

const REST_MIN: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Each rests for so many times as long as its last step took.
const REST_FACTOR: u32 = 10;

/// Sends each verdict, until the receiver is dropped.
pub fn start(place: Place) -> Receiver<Result<()>> {
    let (sender, verdicts) = channel();
    let (scrubbed, scrub_sender) = (place.clone(), sender.clone());
    thread::spawn(move || {
        while scrub_sender.send(scrub(&scrubbed, &scrub_sender)).is_ok() {
            thread::sleep(REST_MIN);
        }
    });
    thread::spawn(move || {
        let mut began = Instant::now();
        while sender.send(Backup::open_at(&place).and_then(|it| it.check_inventory())).is_ok() {
            thread::sleep(REST_MIN.max(began.elapsed() * REST_FACTOR));
            began = Instant::now();
        }
    });
    verdicts
}

/// One pass, which outlasts outages.
fn scrub(place: &Place, errors: &Sender<Result<()>>) -> Result<()> {
    let mut began = Instant::now();
    for step in Backup::open_at(place)?.scrub() {
        let rest = if step.is_ok() { began.elapsed() * REST_FACTOR } else { REST_MIN };
        if step.is_err() && errors.send(step).is_err() {
            break;
        }
        thread::sleep(rest);
        began = Instant::now();
    }
    Ok(())
}

/// Both checks, with no rest. A page that cannot be fetched is tried for as long as `patience`.
pub fn inspect(place: &Place, patience: Duration) -> Result<()> {
    let backup = Backup::open_at(place)?;
    backup.check_inventory()?;
    let mut advanced_at = Instant::now();
    for step in backup.scrub() {
        match step {
            Ok(()) => advanced_at = Instant::now(),
            Err(error) if may_pass(&error, place) && advanced_at.elapsed() < patience => {
                thread::sleep(RETRY_AFTER)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// A bucket has outages. A file that cannot be read is as good as damaged.
pub fn may_pass(error: &Error, place: &Place) -> bool {
    matches!(error, Error::Io { .. }) && !place.is_folder()
}
