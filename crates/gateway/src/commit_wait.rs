//! Answers that may not leave yet.
//!
//! Once a client has seen an identifier, every transaction that begins later must get a higher
//! one, even if it shares no object with this one. Holding each answer until a majority of the
//! witnesses has said that it shows its identifier's time is what makes the serial order follow real time.

use std::collections::BTreeMap;

use hopwire_model::{HistoryId, Moment, Time};
use hopwire_protocol::{Answer, Failure};
use hopwire_task::{Outputs, View};

use crate::Requester;
use crate::witnesses::Witnesses;

#[derive(Default)]
pub struct CommitWait {
    unsaid: BTreeMap<(Time, u64), Held>,
    ever_held: u64,
}

/// An answer that nothing more can change.
pub struct Final {
    pub requester: Requester,
    pub answer: Answer,
    /// The identifier that it reveals, whose time must have been said before it leaves.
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
        self.unsaid.insert((until.time, self.ever_held), Held { requester, answer, deadline });
    }

    pub fn release(&mut self, said: Time, view: &View, out: &mut Outputs) {
        while let Some(first) = self.unsaid.first_entry()
            && first.key().0 <= said
        {
            let Held { requester, answer, .. } = first.remove();
            requester.answer(answer, view.now, out);
        }
    }

    pub fn tick(&mut self, witnesses: &mut Witnesses, view: &View, out: &mut Outputs) {
        self.release(witnesses.said(view), view, out);
        self.unsaid.keys().take(1).for_each(|&(time, _)| witnesses.want_said(time));
        for (_, held) in self.unsaid.extract_if(.., |_, held| view.now >= held.deadline) {
            let is_settled = matches!(held.answer, Answer::Settled { .. });
            held.requester.fail(
                if is_settled { Failure::Unknown } else { Failure::NoClock },
                view.now,
                out,
            );
        }
    }

    pub fn count(&self) -> usize {
        self.unsaid.len()
    }
}
