//! Looks again and again whether a follower's backup can still be restored. One thread sees that all files
//! are there, and another reads them, which may take days.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use hopwire_backup::{Backup, Place, Result, Scrub, ScrubPosition};

const REST_MIN: Duration = Duration::from_secs(5);
/// Each rests for so many times as long as its last step took.
const REST_FACTOR: u32 = 10;

pub enum News {
    Verdict(Result<()>),
    Scrubbed(ScrubPosition),
}

/// Sends its news until the receiver is dropped.
pub fn start(place: Place) -> Receiver<News> {
    let ((sender, news), place) = (channel(), place.uncached());
    let (scrubbed, scrub_sender) = (place.clone(), sender.clone());
    thread::spawn(move || {
        let mut begin: fn(&Backup) -> Scrub = Backup::resume_scrub;
        let pass = |begin: fn(&Backup) -> Scrub| {
            Backup::open_at(&scrubbed).map(|backup| scrub(begin(&backup), &scrub_sender))
        };
        while scrub_sender.send(News::Verdict(pass(begin))).is_ok() {
            begin = Backup::scrub;
            thread::sleep(REST_MIN);
        }
    });
    thread::spawn(move || {
        let check = || Backup::open_at(&place).and_then(|it| it.check_inventory());
        let mut began = Instant::now();
        while sender.send(News::Verdict(check())).is_ok() {
            thread::sleep(REST_MIN.max(began.elapsed() * REST_FACTOR));
            began = Instant::now();
        }
    });
    news
}

/// One pass, which outlasts outages.
fn scrub(steps: Scrub, news: &Sender<News>) {
    let mut began = Instant::now();
    for step in steps {
        let rest = if step.is_ok() { began.elapsed() * REST_FACTOR } else { REST_MIN };
        if news.send(step.map_or_else(|error| News::Verdict(Err(error)), News::Scrubbed)).is_err() {
            break;
        }
        thread::sleep(rest);
        began = Instant::now();
    }
}

/// Both checks, with no rest. A page that cannot be fetched is tried for as long as `patience`.
pub fn inspect(place: &Place, patience: Duration) -> Result<()> {
    let backup = Backup::open_at(&place.uncached())?;
    backup.check_inventory()?;
    backup.scrub().finish(patience)
}
