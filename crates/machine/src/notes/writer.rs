//! Writes the notes from a thread of their own, since their file system may hang while the disk is sound.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{io, thread};

use hopwire_directory::{Catalog, Landmark};
use tracing::{info, warn};

use super::Notes;
use crate::config::FileAddresses;

/// Half of what a command waits for a node to save a landmark, so the disk still has time.
const PATIENCE: Duration = Duration::from_millis(500);
/// Calls are counted and not seconds, so that a pause of the process is not taken for a hang.
const WARN_AFTER_CALLS: u64 = 50;
const LOOK_FOR_LOSSES_EVERY: Duration = Duration::from_secs(1);

type Update = (Arc<Catalog>, FileAddresses, Option<Landmark>);

/// Its thread has one update at a time, and ends once this is dropped.
pub struct NotesWriter {
    updates: Sender<Update>,
    done: Receiver<()>,
    /// While an update is overdue: how many calls have found it so.
    overdue_calls: Option<u64>,
    unsent_landmark: Option<Landmark>,
}

impl NotesWriter {
    pub fn start(notes: Notes) -> io::Result<Self> {
        let ((updates, inbox), (report, done)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("notes".into()).spawn(move || run(notes, &inbox, &report))?;
        Ok(Self { updates, done, overdue_calls: None, unsent_landmark: None })
    }

    /// As [`Notes::keep`], but waits at most [`PATIENCE`], and not at all behind an overdue update.
    pub fn keep(
        &mut self,
        catalog: &Arc<Catalog>,
        addresses: &FileAddresses,
        landmark: Option<Landmark>,
    ) {
        self.unsent_landmark = landmark.or(self.unsent_landmark);
        if let Some(calls) = &mut self.overdue_calls {
            if self.done.try_recv().is_err() {
                *calls += 1;
                if *calls == WARN_AFTER_CALLS {
                    warn!(
                        "writing this node's notes hangs, so an old or empty disk would take it back in time; check the folder of --notes"
                    );
                }
                return;
            }
            if *calls >= WARN_AFTER_CALLS {
                info!("writing this node's notes no longer hangs");
            }
        }
        drop(self.updates.send((catalog.clone(), addresses.clone(), self.unsent_landmark.take())));
        self.overdue_calls = self.done.recv_timeout(PATIENCE).is_err().then_some(0);
    }
}

fn run(mut notes: Notes, updates: &Receiver<Update>, done: &Sender<()>) {
    let (mut could_note, mut looked_at) = (true, Instant::now());
    for (catalog, addresses, landmark) in updates {
        if looked_at.elapsed() >= LOOK_FOR_LOSSES_EVERY {
            looked_at = Instant::now();
            notes.look_for_losses();
        }
        let noted = notes.keep(&catalog, &addresses, landmark);
        if std::mem::replace(&mut could_note, noted.is_ok())
            && let Err(error) = noted
        {
            warn!(%error, "cannot write this node's notes, so an old or empty disk would take it back in time; check the folder of --notes");
        }
        _ = done.send(());
    }
}
