//! Attempts whose clients have stopped waiting.
//!
//! Dropping one would be safe, but its holds would stay until the participants inquire. That makes
//! other clients time out in turn, so the votes are still counted and the outcome announced.

use std::collections::BTreeMap;

use hopwire_model::{AttemptId, Moment};
use hopwire_protocol::Report;
use hopwire_task::{Outputs, View};

use crate::commit::Commit;
use crate::coordinator::Reminders;

#[derive(Default)]
pub struct Leftovers {
    /// Each with the moment from which the participants see to it themselves.
    commits: BTreeMap<AttemptId, (Box<Commit>, Moment)>,
}

impl Leftovers {
    pub fn adopt(&mut self, commit: Box<Commit>, view: &View) {
        self.commits.insert(commit.attempt(), (commit, view.now + view.timing.inquire_after));
    }

    pub fn handle_report(
        &mut self,
        Report { from, attempt, status }: Report,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some((commit, _)) = self.commits.get_mut(&attempt) else { return };
        if commit.count(from, status, view, out).is_some() {
            self.commits.remove(&attempt);
        }
    }

    pub fn tick(&mut self, reminders: &mut Reminders, view: &View, out: &mut Outputs) {
        self.commits.retain(|_, (_, until)| view.now < *until);
        self.commits.values_mut().for_each(|(commit, _)| commit.tick(reminders, view, out));
    }

    pub fn count(&self) -> usize {
        self.commits.len()
    }
}
