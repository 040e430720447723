//! What a dispatcher knows of the letters that it has tried, and that are still there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_model::{Moment, ObjectId};
use hopwire_protocol::{BlockedLetter, Failure};
use hopwire_task::View;

/// To 320 s by default. The most hops that a program may make take 100 s over the longest links.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
pub struct Deliveries {
    by_letter: BTreeMap<ObjectId, Delivery>,
    /// By when their turn came, so that a status need not sort them.
    by_age: BTreeMap<Moment, BTreeSet<ObjectId>>,
}

#[derive(Default)]
struct Delivery {
    /// When the letter's turn came.
    since: Moment,
    /// When the try that is under way will have had its time.
    deadline: Option<Moment>,
    timeouts: u32,
    obstacle: Option<Obstacle>,
    /// Its last try went to the lane in line, and has not failed.
    may_be_followed: bool,
    /// When its try was answered as settled. The outbox learns that a little later.
    settled_at: Option<Moment>,
}

pub enum Obstacle {
    /// A vote that could send an earlier letter on its line has no outcome yet.
    EarlierVote,
    UnknownProgram,
    Failed(Failure),
    TimedOut,
}

impl Deliveries {
    /// Returns how long this try may take. A handler may rightly take as long as its hops do, and a
    /// program that is slow looks like one that is lost. So each timeout doubles the next.
    ///
    /// Earlier leaders' timeouts are not known, so it gets at least the time that it was `overdue` when
    /// this one took over.
    pub fn begin(
        &mut self,
        letter: &ObjectId,
        overdue: Duration,
        is_in_line: bool,
        view: &View,
    ) -> Duration {
        let delivery = self.of(letter, view.now);
        (delivery.may_be_followed, delivery.settled_at) = (is_in_line, None);
        let after =
            |timeouts: u32| view.timing.delivery_timeout * (1 << timeouts.min(DOUBLINGS_MAX));
        while delivery.timeouts < DOUBLINGS_MAX && after(delivery.timeouts) < overdue {
            delivery.timeouts += 1;
        }
        let timeout = after(delivery.timeouts);
        delivery.deadline = Some(view.now + timeout);
        timeout
    }

    pub fn is_out(&self, letter: &ObjectId) -> bool {
        self.by_letter.get(letter).is_some_and(|delivery| delivery.deadline.is_some())
    }

    pub fn may_be_followed(&self, letter: &ObjectId) -> bool {
        self.by_letter.get(letter).is_some_and(|delivery| delivery.may_be_followed)
    }

    pub fn has_failed(&self, letter: &ObjectId) -> bool {
        let obstacle = self.by_letter.get(letter).and_then(|delivery| delivery.obstacle.as_ref());
        matches!(obstacle, Some(Obstacle::Failed(_) | Obstacle::TimedOut))
    }

    /// Whether it was settled so lately that the outbox may only have yet to hear of that.
    pub fn is_just_settled(&self, letter: &ObjectId, view: &View) -> bool {
        let settled_at = self.by_letter.get(letter).and_then(|delivery| delivery.settled_at);
        settled_at.is_some_and(|at| view.now < at + view.timing.resend_after)
    }

    pub fn awaits_a_vote(&self, letter: &ObjectId) -> bool {
        let obstacle = self.by_letter.get(letter).and_then(|delivery| delivery.obstacle.as_ref());
        matches!(obstacle, Some(Obstacle::EarlierVote))
    }

    pub fn note_wait(&mut self, letter: &ObjectId, obstacle: Obstacle, now: Moment) {
        self.of(letter, now).obstacle = Some(obstacle);
    }

    pub fn note_answer(&mut self, letter: &ObjectId, result: &Result<(), Failure>, now: Moment) {
        let Some(delivery) = self.by_letter.get_mut(letter) else { return };
        let has_timed_out = delivery.deadline.take().is_some_and(|deadline| now >= deadline);
        let Err(failure) = result else { return delivery.settled_at = Some(now) };
        delivery.may_be_followed = false;
        delivery.timeouts += u32::from(has_timed_out);
        delivery.obstacle = Some(if has_timed_out {
            Obstacle::TimedOut
        } else {
            Obstacle::Failed(failure.clone())
        });
    }

    /// Returns when its turn came, if it has.
    pub fn end(&mut self, letter: &ObjectId) -> Option<Moment> {
        let Delivery { since, .. } = self.by_letter.remove(letter)?;
        let letters = self.by_age.entry(since).or_default();
        letters.remove(letter);
        if letters.is_empty() {
            self.by_age.remove(&since);
        }
        Some(since)
    }

    /// How many have been held up for `patience` or longer, and the oldest `listed` of them.
    pub fn blocked(
        &self,
        (patience, listed): (Duration, usize),
        behind: impl Fn(&ObjectId) -> usize,
        now: Moment,
    ) -> (u32, Vec<BlockedLetter>) {
        let young = self.by_age.iter().rev().take_while(|(since, _)| now < **since + patience);
        let blocked = self.count() - young.map(|(_, letters)| letters.len()).sum::<usize>();
        let oldest = self.by_age.values().flatten().take(listed.min(blocked));
        let oldest = oldest.map(|letter| (letter, &self.by_letter[letter]));
        let oldest = oldest.map(|(letter, delivery)| BlockedLetter {
            letter: letter.clone(),
            waited: now.since(delivery.since),
            behind: behind(letter) as u32,
            reason: delivery.obstacle.as_ref().unwrap_or(&Obstacle::TimedOut).describe(),
        });
        (blocked as u32, oldest.collect())
    }

    pub fn count(&self) -> usize {
        self.by_letter.len()
    }

    fn of(&mut self, letter: &ObjectId, now: Moment) -> &mut Delivery {
        self.by_letter.entry(letter.clone()).or_insert_with(|| {
            self.by_age.entry(now).or_default().insert(letter.clone());
            Delivery { since: now, ..Delivery::default() }
        })
    }
}

impl Obstacle {
    fn describe(&self) -> String {
        match self {
            Self::EarlierVote => {
                "a transaction that may have sent an earlier one is in doubt".into()
            }
            Self::UnknownProgram => "this node has yet to hear of the program that sent it".into(),
            Self::TimedOut => "its delivery is slow, and is being given longer".into(),
            Self::Failed(Failure::Contended(object)) => format!("{object} is contended"),
            Self::Failed(Failure::Unreachable(controller)) => {
                format!("controller {controller} is unreachable")
            }
            Self::Failed(failure) => failure.to_string(),
        }
    }
}
