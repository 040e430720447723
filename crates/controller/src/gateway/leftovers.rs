//! Attempts whose clients have stopped waiting, or that were sent ahead and not taken up.
//!
//! Dropping one would be safe, but its holds would stay until the participants inquire. That makes
//! other clients time out in turn, so the votes are still counted and the outcome announced.

use std::collections::BTreeMap;

use hopwire_model::{AttemptId, ControllerId, Moment};

use super::commit::Commit;
use crate::context::Context;
use crate::message::Standing;

#[derive(Default)]
pub struct Leftovers {
    /// Each with the moment from which the participants see to it themselves.
    commits: BTreeMap<AttemptId, (Box<Commit>, Moment)>,
}

impl Leftovers {
    pub fn adopt(&mut self, commit: Box<Commit>, cx: &Context) {
        self.commits.insert(commit.attempt(), (commit, cx.now + cx.timing.inquire_after));
    }

    pub fn has(&self, attempt: AttemptId) -> bool {
        self.commits.contains_key(&attempt)
    }

    pub fn handle_report(
        &mut self,
        from: ControllerId,
        attempt: AttemptId,
        standing: Standing,
        cx: &mut Context,
    ) {
        let Some((commit, _)) = self.commits.get_mut(&attempt) else { return };
        if commit.count(from, standing, cx).is_some() {
            self.commits.remove(&attempt);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.commits.retain(|_, (_, until)| cx.now < *until);
        self.commits.values_mut().for_each(|(commit, _)| commit.tick(cx));
    }

    pub fn count(&self) -> usize {
        self.commits.len()
    }
}
