//! Where programs and reads wait when they cannot go on yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::{Moment, ObjectId, RequestKey, Subject, Time};
use hopwire_protocol::{Job, LeaderRequest, Portion, Read};
use hopwire_task::timing::CLOSE_TIMESTAMP_EVERY;
use hopwire_task::{Footprint, Obstacle, View};

/// A store does not say whose read it has finished, so all that wait for it try again. Resting this
/// long for each of them keeps that from costing the square of their number.
const REST_FOR_EACH_RETRY: Duration = Duration::from_micros(50);

pub enum Waiter {
    Job(Job),
    /// With when it came.
    Read(Box<Read>, Moment, #[expect(dead_code, reason = "it is held")] Portion),
}

/// What must happen before an [`Obstacle`] can have gone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Open(Time),
    Subject(Subject),
    NotReady,
    Child,
    Deployment(CatalogVersion),
}

#[derive(Default)]
pub struct WaitQueue {
    waiting: BTreeMap<Cause, Vec<Waiter>>,
    count: usize,
    /// The closed timestamps that are waited for, and that the leader has not been asked for.
    unasked: BTreeSet<Time>,
    /// Worth trying again.
    roused: Vec<Waiter>,
    /// Those that wait for [`Cause::NotReady`] should try again, but not before `rests_until`.
    may_be_ready: bool,
    rests_until: Moment,
}

impl From<Obstacle> for Cause {
    fn from(obstacle: Obstacle) -> Self {
        match obstacle {
            Obstacle::Open(time) => Self::Open(time),
            Obstacle::Pending(subject, _) => Self::Subject(subject),
            Obstacle::Writer(object) => Self::Subject(Subject::Object(object)),
            Obstacle::NotReady | Obstacle::Damage => Self::NotReady,
            Obstacle::Child => Self::Child,
            Obstacle::Deployment(deployment) => Self::Deployment(deployment),
        }
    }
}

impl WaitQueue {
    /// Returns whether the leader must be reminded at once.
    pub fn wait(&mut self, cause: Cause, waiter: Waiter, view: &View) -> bool {
        let is_news = matches!(cause, Cause::Deployment(it) if Some(it) > self.latest_deployment());
        if self.count < view.limits.waiters {
            if let Cause::Open(time) = cause
                && !self.waiting.contains_key(&cause)
                && self.unasked.len() < view.limits.waiters
            {
                self.unasked.insert(time);
            }
            self.count += 1;
            self.waiting.entry(cause).or_default().push(waiter);
        }
        is_news
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn rouse(&mut self, cause: &Cause) {
        self.roused.extend(self.waiting.remove(cause).unwrap_or_default());
    }

    pub fn note_may_be_ready(&mut self) {
        self.may_be_ready = self.waiting.contains_key(&Cause::NotReady);
    }

    pub fn next_wakeup(&self) -> Option<Moment> {
        self.may_be_ready.then_some(self.rests_until)
    }

    pub fn rouse_up_to(&mut self, closed_timestamp: Time) {
        let reached = self.waiting.extract_if(..=Cause::Open(closed_timestamp), |_, _| true);
        self.roused.extend(reached.flat_map(|(_, waiters)| waiters));
    }

    pub fn rouse_all(&mut self) {
        self.roused.extend(std::mem::take(&mut self.waiting).into_values().flatten());
    }

    pub fn rouse_impatient(&mut self, view: &View) {
        let is_impatient = |waiter: &mut Waiter| {
            let began = match waiter {
                Waiter::Job(job) => job.stay().began.unwrap_or_default(),
                Waiter::Read(_, began, _) => *began,
            };
            let patience = match waiter {
                Waiter::Job(Job::Run(run)) => view.run_patience(&run.journey),
                _ => view.timing.run_patience,
            };
            view.now >= began + patience
        };
        self.waiting.retain(|_, waiters| {
            self.roused.extend(waiters.extract_if(.., is_impatient));
            !waiters.is_empty()
        });
    }

    pub fn take_roused(&mut self, now: Moment) -> Vec<Waiter> {
        if self.next_wakeup().is_some_and(|at| at <= now) {
            let unready = self.waiting.remove(&Cause::NotReady).unwrap_or_default();
            self.rests_until = now + REST_FOR_EACH_RETRY * unready.len() as u32;
            self.may_be_ready = false;
            self.roused.extend(unready);
        }
        self.count -= self.roused.len();
        std::mem::take(&mut self.roused)
    }

    /// The programs that wait for another transaction, each with the object that it needs.
    pub fn programs(&self) -> impl Iterator<Item = (&ObjectId, &RequestKey)> {
        let waiters = self.waiting.iter().flat_map(|(on, all)| all.iter().map(move |it| (on, it)));
        waiters.filter_map(|waiter| match waiter {
            (Cause::Subject(Subject::Object(object)), Waiter::Job(Job::Run(run))) => {
                Some((object, &run.invocation.call.key))
            }
            _ => None,
        })
    }

    /// What the leader must put in the log for the waiters to go on. Each time is asked for by itself,
    /// since the leader closes none before it has passed: a read at a future cut would delay the rest.
    pub fn take_requests(&mut self, is_reminder: bool) -> Vec<LeaderRequest> {
        let mut times = std::mem::take(&mut self.unasked);
        let mut requests = Vec::new();
        if is_reminder {
            times.extend(self.times().next().into_iter().chain(self.times().next_back()));
            requests.extend(self.latest_deployment().map(LeaderRequest::RequireDeployment));
        }
        let mut asked = Time::MAX;
        for time in times.into_iter().rev() {
            if time + CLOSE_TIMESTAMP_EVERY < asked {
                requests.push(LeaderRequest::CloseTimestamp(time));
                asked = time;
            }
        }
        requests.reverse();
        requests
    }

    fn latest_deployment(&self) -> Option<CatalogVersion> {
        match self.waiting.last_key_value() {
            Some((Cause::Deployment(deployment), _)) => Some(*deployment),
            _ => None,
        }
    }

    fn times(&self) -> impl DoubleEndedIterator<Item = Time> {
        self.waiting.range(..=Cause::Open(Time::MAX)).filter_map(|(cause, _)| match cause {
            Cause::Open(time) => Some(*time),
            _ => None,
        })
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([("waiters", self.count), ("obstacles", self.waiting.len())]);
    }
}
