//! Answers that may not leave yet.
//!
//! Once a client has seen an identifier, every transaction that begins later must get a higher
//! one, even if it shares no object with this one. Holding each answer until the cluster's clock
//! has surely passed its identifier is what makes the serial order follow real time.

use std::collections::BTreeMap;

use hopwire_model::{HistoryId, Moment, Time};
use hopwire_protocol::{Answer, Failure};
use hopwire_task::{Outputs, View};

use crate::Requester;

#[derive(Default)]
pub struct CommitWait {
    unpassed: BTreeMap<(Time, u64), Held>,
    ever_held: u64,
}

/// An answer that nothing more can change.
pub struct Final {
    pub requester: Requester,
    pub answer: Answer,
    /// The identifier that it reveals, which must have passed before it leaves.
    pub after: Option<HistoryId>,
    pub deadline: Moment,
}

struct Held {
    requester: Requester,
    answer: Answer,
    deadline: Moment,
}

impl CommitWait {
    pub fn hold(
        &mut self,
        requester: Requester,
        answer: Answer,
        until: HistoryId,
        deadline: Moment,
    ) {
        self.ever_held += 1;
        self.unpassed.insert((until.time, self.ever_held), Held { requester, answer, deadline });
    }

    pub fn release_passed(&mut self, view: &View, out: &mut Outputs) {
        while let Some(first) = self.unpassed.first_entry()
            && Some(first.key().0) <= view.passed_time()
        {
            let Held { requester, answer, .. } = first.remove();
            requester.answer(answer, view.now, out);
        }
    }

    pub fn tick(&mut self, view: &View, out: &mut Outputs) {
        self.release_passed(view, out);
        for (_, held) in self.unpassed.extract_if(.., |_, held| view.now >= held.deadline) {
            let is_settled = matches!(held.answer, Answer::Settled { .. });
            held.requester.fail(
                if is_settled { Failure::Unknown } else { Failure::NoClock },
                view.now,
                out,
            );
        }
    }

    pub fn next_wakeup(&self, view: &View) -> Moment {
        let first = self.unpassed.keys().next();
        first.and_then(|&(time, _)| view.passes_at(time)).unwrap_or(Moment::MAX)
    }

    pub fn count(&self) -> usize {
        self.unpassed.len()
    }
}
