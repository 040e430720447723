//! Attempts whose clients have stopped waiting, or that were sent ahead and not taken up.
//!
//! Dropping one would be safe, but its holds would stay until the participants inquire. That makes
//! other clients time out in turn, so the votes are still counted and the outcome announced.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::{AttemptId, Moment};
use hopwire_protocol::Report;
use hopwire_task::{Outputs, View};

use crate::commit::Commit;
use crate::coordinator::Reminders;

#[derive(Default)]
pub struct Leftovers {
    commits: BTreeMap<AttemptId, Leftover>,
}

struct Leftover {
    commit: Box<Commit>,
    /// From then on the participants see to it themselves.
    until: Moment,
    /// It still counts against its caller.
    _place: Arc<()>,
}

impl Leftovers {
    pub fn adopt(&mut self, commit: Box<Commit>, place: Arc<()>, view: &View) {
        let until = view.now + view.timing.inquire_after;
        self.commits.insert(commit.attempt(), Leftover { commit, until, _place: place });
    }

    pub fn has(&self, attempt: AttemptId) -> bool {
        self.commits.contains_key(&attempt)
    }

    pub fn handle_report(
        &mut self,
        Report { from, attempt, status, .. }: Report,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(Leftover { commit, .. }) = self.commits.get_mut(&attempt) else { return };
        if commit.count(from, status, view, out).is_some() {
            self.commits.remove(&attempt);
        }
    }

    pub fn tick(&mut self, reminders: &mut Reminders, view: &View, out: &mut Outputs) {
        self.commits.retain(|_, leftover| view.now < leftover.until);
        self.commits.values_mut().for_each(|leftover| leftover.commit.tick(reminders, view, out));
    }

    pub fn count(&self) -> usize {
        self.commits.len()
    }
}
