//! Where programs and reads wait when they cannot go on yet.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_directory::CatalogVersion;
use hopwire_model::{Moment, ObjectId, RequestKey, Subject, Time};

use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Errand, Fetch, Read, Run};
use crate::timing::FLOOR_EVERY;

/// The least that a visitor counts as here, so that one payer's take half of the places at most.
pub const LOBBY_BYTES_MIN: usize = 8 << 10;

pub enum Visit {
    Run(Box<Run>),
    Fetch(Box<Fetch>),
    Read(Box<Read>),
}

pub struct Visitor {
    pub visit: Visit,
    pub stay: Stay,
}

/// A program's or a read's time at this replica, in however many queues it spends it.
#[derive(Clone, Copy)]
pub struct Stay {
    pub began: Moment,
}

impl Stay {
    pub fn is_over(self, cx: &Context) -> bool {
        cx.now >= self.began + cx.timing.run_patience
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// The floor is below this time.
    Floor(Time),
    /// Another transaction is in the way.
    Subject(Subject),
    /// This replica has no leader, or lacks the program. Looked at again on every tick.
    NotReady,
    /// The log does not yet shut out requests from before this deployment.
    Deployment(CatalogVersion),
}

#[derive(Default)]
pub struct Lobby {
    waiting: BTreeMap<Obstacle, Vec<Visitor>>,
    count: usize,
    /// Worth trying again.
    roused: Vec<Visitor>,
    /// Floors that visitors wait for, and that the leader is to be asked for at once.
    floors_to_ask: BTreeSet<Time>,
}

impl Lobby {
    pub fn wait(&mut self, obstacle: Obstacle, visitor: Visitor, cx: &Context) {
        if self.count < cx.limits.visitors {
            self.count += 1;
            if let Obstacle::Floor(time) = obstacle
                && !self.waiting.contains_key(&obstacle)
            {
                self.floors_to_ask.insert(time);
            }
            self.waiting.entry(obstacle).or_default().push(visitor);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn rouse(&mut self, obstacle: &Obstacle) {
        self.roused.extend(self.waiting.remove(obstacle).unwrap_or_default());
    }

    pub fn rouse_at_floor(&mut self, floor: Time) {
        let reached = self.waiting.extract_if(..=Obstacle::Floor(floor), |_, _| true);
        self.roused.extend(reached.flat_map(|(_, visitors)| visitors));
    }

    pub fn rouse_all(&mut self) {
        self.roused.extend(std::mem::take(&mut self.waiting).into_values().flatten());
    }

    pub fn rouse_impatient(&mut self, cx: &Context) {
        self.waiting.retain(|_, visitors| {
            self.roused.extend(visitors.extract_if(.., |visitor| visitor.stay.is_over(cx)));
            !visitors.is_empty()
        });
        self.floors_to_ask.retain(|&time| self.waiting.contains_key(&Obstacle::Floor(time)));
    }

    pub fn take_roused(&mut self) -> Vec<Visitor> {
        self.count -= self.roused.len();
        std::mem::take(&mut self.roused)
    }

    /// The programs that wait for another transaction, each with the object that it needs.
    pub fn waiters(&self) -> impl Iterator<Item = (&ObjectId, &RequestKey)> {
        let visitors = self.waiting.iter().flat_map(|(o, all)| all.iter().map(move |v| (o, v)));
        visitors.filter_map(|(obstacle, visitor)| match (obstacle, &visitor.visit) {
            (Obstacle::Subject(Subject::Object(object)), Visit::Run(run)) => {
                Some((object, &run.invocation.call.key))
            }
            _ => None,
        })
    }

    /// What the leader must put in the log for the visitors to go on. Each floor is asked for once,
    /// as soon as it is wanted, so that no visitor waits for the later cut of another.
    ///
    /// A reminder, in case that was lost, names the lowest and the highest. The leader raises the
    /// floor to the time that has passed, so the lowest brings all that can be had.
    pub fn take_errands(&mut self, is_reminder: bool) -> Vec<Errand> {
        let mut floors = std::mem::take(&mut self.floors_to_ask);
        let mut errands = Vec::new();
        if is_reminder {
            floors.extend(self.floors().next().into_iter().chain(self.floors().next_back()));
            errands.extend(self.latest_deployment().map(Errand::RequireDeployment));
        }
        let mut asked = Time::MAX;
        for time in floors.into_iter().rev() {
            if time + FLOOR_EVERY < asked {
                errands.push(Errand::RaiseFloor(time));
                asked = time;
            }
        }
        errands.reverse();
        errands
    }

    /// Whether the leader must be reminded now, or `obstacle` would stay in the way.
    pub fn needs_new_errand(&self, obstacle: &Obstacle) -> bool {
        match *obstacle {
            Obstacle::Deployment(deployment) => Some(deployment) > self.latest_deployment(),
            Obstacle::Floor(_) | Obstacle::Subject(_) | Obstacle::NotReady => false,
        }
    }

    fn latest_deployment(&self) -> Option<CatalogVersion> {
        match self.waiting.last_key_value() {
            Some((Obstacle::Deployment(deployment), _)) => Some(*deployment),
            _ => None,
        }
    }

    fn floors(&self) -> impl DoubleEndedIterator<Item = Time> {
        self.waiting.range(..=Obstacle::Floor(Time::MAX)).filter_map(|(obstacle, _)| match obstacle
        {
            Obstacle::Floor(time) => Some(*time),
            _ => None,
        })
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([("visitors", self.count), ("obstacles", self.waiting.len())]);
    }
}
