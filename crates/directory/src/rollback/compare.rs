//! Comparing the directory's log with a landmark that was kept outside the cluster, as a backup keeps one.
//!
//! The question passes through the log. So the answer holds for a moment after it was asked, and
//! its landmark is in no copy of the directory's disks that was made before then.
//!
//! A comparison changes no state. Unlike a node's own landmark, one from outside never stops a replica.

use hopwire_model::Moment;
use serde::{Deserialize, Serialize};

use crate::message::RequestId;
use crate::petitions::RESEND_AFTER;
use crate::{Landmark, REQUEST_TIMEOUT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// Whether the log lacks the landmark that was shown, and has therefore gone back in time.
    pub is_lacking: bool,
    /// Whether so many elections have passed that the log can no longer tell.
    pub is_forgotten: bool,
    /// The landmark to show next time.
    pub latest: Landmark,
}

/// A subscriber's comparisons that have not been answered yet.
#[derive(Debug, Default)]
pub(crate) struct Comparisons(Vec<Question>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    pub id: RequestId,
    pub shown: Landmark,
    pub times_sent: u8,
    ticket: u64,
    send_at: Moment,
    deadline: Moment,
}

impl Comparisons {
    pub fn add(&mut self, ticket: u64, id: RequestId, shown: Landmark, now: Moment) {
        let deadline = now + REQUEST_TIMEOUT;
        self.0.push(Question { id, shown, times_sent: 0, ticket, send_at: now, deadline });
    }

    /// Returns the ticket of the question, unless it has been answered already.
    pub fn take_answered(&mut self, id: RequestId) -> Option<u64> {
        self.0.extract_if(.., |it| it.id == id).next().map(|it| it.ticket)
    }

    /// Returns the tickets of the questions whose time is up.
    pub fn take_overdue(&mut self, now: Moment) -> Vec<u64> {
        self.0.extract_if(.., |it| now >= it.deadline).map(|it| it.ticket).collect()
    }

    /// The questions to send now, for the first time or again.
    pub fn take_due(&mut self, now: Moment) -> Vec<Question> {
        let send = |question: &mut Question| {
            let sent = *question;
            (question.times_sent, question.send_at) = (sent.times_sent + 1, now + RESEND_AFTER);
            sent
        };
        self.0.iter_mut().filter(|it| now >= it.send_at).map(send).collect()
    }

    pub fn next_wakeup(&self) -> Moment {
        self.0.iter().map(|it| it.send_at.min(it.deadline)).min().unwrap_or(Moment::MAX)
    }
}
