//! Warns when a follower falls behind. It is a task, since the copier is then blocked in a slow write.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::progress::{BEHIND_MAX, note};

/// Holds the moment at which the backup's cut becomes too old.
pub struct Watchdog(watch::Sender<Instant>);

impl Watchdog {
    pub fn start() -> Self {
        let (sender, mut due) = watch::channel(Instant::now() + BEHIND_MAX);
        tokio::spawn(async move {
            loop {
                let deadline = *due.borrow_and_update();
                match timeout_at(deadline, due.changed()).await {
                    Ok(Ok(())) => continue,
                    Ok(Err(_)) => return,
                    Err(_) => note(format_args!(
                        "warning: the backup is over {BEHIND_MAX:?} behind, and a restore would lose \
                         that much; if this lasts, check the speed of its disk, bucket and link"
                    )),
                }
                if due.wait_for(|&it| it > Instant::now()).await.is_err() {
                    return;
                }
                note(format_args!("the backup has caught up"));
            }
        });
        Self(sender)
    }

    pub fn note_age_of_cut(&self, age: Duration) {
        self.0.send_replace(Instant::now() + BEHIND_MAX.saturating_sub(age));
    }
}
