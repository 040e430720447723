//! Where programs and reads wait when they cannot go on yet.

use std::collections::BTreeMap;

use hopwire_directory::CatalogVersion;
use hopwire_model::{Moment, ObjectId, RequestKey, Subject, Time};

use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Errand, Fetch, Read, Run};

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
}

impl Lobby {
    pub fn wait(&mut self, obstacle: Obstacle, visitor: Visitor, cx: &Context) {
        if self.count < cx.limits.visitors {
            self.count += 1;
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

    /// What the leader must put in the log for the visitors to go on.
    pub fn errands(&self) -> impl Iterator<Item = Errand> + use<> {
        let deployment = self.latest_deployment().map(Errand::RequireDeployment);
        self.highest_floor().map(Errand::RaiseFloor).into_iter().chain(deployment)
    }

    /// Whether the present [`errands`](Self::errands) would leave `obstacle` in the way.
    pub fn needs_new_errand(&self, obstacle: &Obstacle) -> bool {
        match *obstacle {
            Obstacle::Floor(time) => Some(time) > self.highest_floor(),
            Obstacle::Deployment(deployment) => Some(deployment) > self.latest_deployment(),
            Obstacle::Subject(_) | Obstacle::NotReady => false,
        }
    }

    fn latest_deployment(&self) -> Option<CatalogVersion> {
        match self.waiting.last_key_value() {
            Some((Obstacle::Deployment(deployment), _)) => Some(*deployment),
            _ => None,
        }
    }

    fn highest_floor(&self) -> Option<Time> {
        match self.waiting.range(..=Obstacle::Floor(Time::MAX)).next_back() {
            Some((Obstacle::Floor(time), _)) => Some(*time),
            _ => None,
        }
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([("visitors", self.count), ("obstacles", self.waiting.len())]);
    }
}
