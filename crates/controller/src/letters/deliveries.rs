//! What a dispatcher knows of the letters that it has tried, and that are still there.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Moment, ObjectId};
use hopwire_protocol::{BlockedLetter, Failure};
use hopwire_task::View;

/// To 320 s by default. The most hops that a program may make take 100 s over the longest links.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
pub struct Deliveries(BTreeMap<ObjectId, Delivery>);

struct Delivery {
    /// When the letter's turn came.
    since: Moment,
    /// When the try that is under way will have had its time.
    deadline: Moment,
    timeouts: u32,
    obstacle: Option<Obstacle>,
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
    pub fn begin(&mut self, letter: &ObjectId, view: &View) -> Duration {
        let delivery = self.of(letter, view.now);
        let timeout = view.timing.delivery_timeout * (1 << delivery.timeouts.min(DOUBLINGS_MAX));
        delivery.deadline = view.now + timeout;
        timeout
    }

    pub fn note_wait(&mut self, letter: &ObjectId, obstacle: Obstacle, now: Moment) {
        self.of(letter, now).obstacle = Some(obstacle);
    }

    pub fn note_failure(&mut self, letter: &ObjectId, failure: &Failure, now: Moment) {
        let Some(delivery) = self.0.get_mut(letter) else { return };
        let has_timed_out = now >= delivery.deadline;
        delivery.timeouts += u32::from(has_timed_out);
        delivery.obstacle = Some(if has_timed_out {
            Obstacle::TimedOut
        } else {
            Obstacle::Failed(failure.clone())
        });
    }

    pub fn end(&mut self, letter: &ObjectId) {
        self.0.remove(letter);
    }

    /// How many have been held up for `patience` or longer, and the oldest `listed` of them.
    pub fn blocked(
        &self,
        (patience, listed): (Duration, usize),
        behind: impl Fn(&ObjectId) -> usize,
        now: Moment,
    ) -> (u32, Vec<BlockedLetter>) {
        let mut blocked: Vec<_> =
            self.0.iter().filter(|(_, d)| now >= d.since + patience).collect();
        blocked.sort_by_key(|(_, delivery)| delivery.since);
        let oldest = blocked.iter().take(listed).map(|&(letter, delivery)| BlockedLetter {
            letter: letter.clone(),
            waited: now.since(delivery.since),
            behind: behind(letter) as u32,
            reason: delivery.obstacle.as_ref().unwrap_or(&Obstacle::TimedOut).describe(),
        });
        (blocked.len() as u32, oldest.collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    fn of(&mut self, letter: &ObjectId, now: Moment) -> &mut Delivery {
        let first = Delivery { since: now, deadline: Moment::MAX, timeouts: 0, obstacle: None };
        self.0.entry(letter.clone()).or_insert(first)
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
