//! Open-loop arrivals. Each thread is a Poisson process with its own connections, and their sum is
//! one too. A request is sent when it is due, however many before it are still unanswered.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use hopwire_progress::Progress;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Fate, Lane, Manners, Record, Run};
use crate::figures::Usage;
use crate::job::{Mix, Population, RequestNo, RunName, Source, Trade, Traffic};

/// Bounds one thread's memory when the cluster stops answering.
const IN_FLIGHT_MAX: u32 = 125_000;
const SURPRISES_MAX: usize = 3;

#[derive(Clone)]
pub struct Plan {
    pub name: RunName,
    pub population: Arc<Population>,
    pub mix: Mix,
    pub seed: u64,
    /// Arrivals a second from this process.
    pub rate: f64,
    /// What that is multiplied by during the middle third of the window.
    pub surge: f64,
    pub threads: u16,
    pub start: Instant,
    /// The measured part, counted from `start`. What comes before is the warm-up.
    pub window: Range<Duration>,
    pub patience: Duration,
    pub manners: Manners,
    pub watches_servers: bool,
}

impl Plan {
    /// Halfway through the window, counted from `start`. It is when a fault strikes.
    pub fn middle(&self) -> Duration {
        (self.window.start + self.window.end) / 2
    }

    fn surge_at(&self, time: Duration) -> f64 {
        let length = self.window.end - self.window.start;
        if time.abs_diff(self.middle()) < length / 6 { self.surge } else { 1.0 }
    }
}

/// A system that settles trades: Hopwire's nodes, or something to compare them with.
pub trait Target<T = Trade>: Clone + Send + 'static {
    /// What one generator thread keeps for itself.
    type Connections;

    /// Where the clients stand.
    fn regions(&self) -> Vec<u8>;

    /// Called on each thread, in whatever time there is before the start.
    fn connect(&self, plan: &Plan) -> impl Future<Output = Result<Self::Connections>>;

    /// The system's own time since 1970, as its latest answer told it, if it tells any.
    fn time_told(_: &Self::Connections) -> Option<Duration> {
        None
    }

    /// Fills in the record's fate and wait. Describes the answer if it should never be given.
    fn settle(
        connections: &Self::Connections,
        plan: &Plan,
        arrival: Arrival,
        record: &mut Record<T>,
    ) -> impl Future<Output = Option<String>>;

    /// What the servers spend in this time.
    fn watch(&self, window: Range<Instant>) -> impl Future<Output = Result<Usage>>;
}

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub request: RequestNo,
    /// The client's.
    pub region: u8,
    pub scheduled: Instant,
}

/// For the progress line only.
#[derive(Default)]
pub struct Counts {
    sent: AtomicU64,
    settled: AtomicU64,
    failed: AtomicU64,
}

/// Offers the plan's trades.
pub async fn generate(target: &impl Target, plan: &Plan) -> Result<Run> {
    generate_counting(target, plan, &Arc::default()).await
}

/// Its progress line also shows whatever else is added to `counts`.
pub async fn generate_counting(
    target: &impl Target,
    plan: &Plan,
    counts: &Arc<Counts>,
) -> Result<Run> {
    let (population, mix) = (plan.population.clone(), plan.mix);
    let start = crate::bench::unix_now() + plan.start.saturating_duration_since(Instant::now());
    let traffic = move |seed| Traffic::new(population.clone(), mix, seed).starting_at(start);
    let lanes = offer(target, plan, counts, traffic);
    let usage = async {
        let window = plan.start + plan.window.start..plan.start + plan.window.end;
        if plan.watches_servers { target.watch(window).await.map(Some) } else { Ok(None) }
    };
    let (lanes, usage) = tokio::select! {
        both = async { tokio::try_join!(lanes, usage) } => both?,
        never = show_progress(plan, counts) => match never {},
    };
    Ok(Run { name: plan.name.clone(), population: plan.population.clone(), lanes, usage })
}

/// Runs the plan's threads, each with a source that `source` makes from a seed.
pub(super) async fn offer<S: Source>(
    target: &impl Target<S::Transaction>,
    plan: &Plan,
    counts: &Arc<Counts>,
    source: impl Fn(u64) -> S + Clone + Send + 'static,
) -> Result<Vec<Lane<S::Transaction>>> {
    let lanes = (0..plan.threads).map(|lane| {
        let (done, result) = oneshot::channel();
        let (target, plan) = (target.clone(), plan.clone());
        let (counts, source) = (counts.clone(), source.clone());
        std::thread::spawn(move || done.send(run_lane(lane, target, plan, counts, source)).is_ok());
        async { result.await.context("a generator thread died")? }
    });
    try_join_all(lanes).await
}

async fn show_progress(plan: &Plan, counts: &Counts) -> std::convert::Infallible {
    sleep_until(plan.start).await;
    let mut progress = Progress::new("running", plan.window.end.as_secs());
    let mut settled_before = 0;
    for second in 1.. {
        sleep_until(plan.start + Duration::from_secs(second)).await;
        let [settled, failed, sent] =
            [&counts.settled, &counts.failed, &counts.sent].map(|count| count.load(Relaxed));
        let phase = match Duration::from_secs(second) {
            elapsed if elapsed <= plan.window.start => "warming up, ",
            elapsed if elapsed > plan.window.end => "draining, ",
            _ => "",
        };
        let (rate, waiting) = (settled - settled_before, sent.saturating_sub(settled + failed));
        progress
            .update(second, format!("{phase}{rate}/s settled, {waiting} waiting, {failed} failed"));
        settled_before = settled;
    }
    std::future::pending().await
}

fn run_lane<S: Source, T: Target<S::Transaction>>(
    lane: u16,
    target: T,
    plan: Plan,
    counts: Arc<Counts>,
    source: impl Fn(u64) -> S,
) -> Result<Lane<S::Transaction>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut random = StdRng::seed_from_u64(plan.seed.wrapping_add(lane.into()));
    let clients = Rc::new(Clients::<S, T> {
        lane,
        connections: runtime.block_on(target.connect(&plan))?,
        traffic: RefCell::new(source(random.random())),
        done: RefCell::default(),
        in_flight: Cell::new(0),
        regions: target.regions(),
        plan,
        counts,
    });
    LocalSet::new().block_on(&runtime, async {
        clients.arrive(&mut random).await;
        // Every request gives up by itself, so this ends within the patience.
        while clients.in_flight.get() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    });
    Ok(clients.done.take())
}

/// All the clients of one thread.
struct Clients<S: Source, T: Target<S::Transaction>> {
    lane: u16,
    plan: Plan,
    regions: Vec<u8>,
    connections: T::Connections,
    traffic: RefCell<S>,
    done: RefCell<Lane<S::Transaction>>,
    in_flight: Cell<u32>,
    counts: Arc<Counts>,
}

impl<S: Source, T: Target<S::Transaction>> Clients<S, T> {
    async fn arrive(self: &Rc<Self>, random: &mut StdRng) {
        let rate = self.plan.rate / f64::from(self.plan.threads);
        // Moving a long run's records to a larger home would stall the arrivals.
        let expected = rate * (self.plan.surge + 2.0) / 3.0 * self.plan.window.end.as_secs_f64();
        self.done.borrow_mut().records.reserve((expected + 8.0 * expected.sqrt()) as usize);
        let mut due = Duration::ZERO;
        let together = self.traffic.borrow().arriving_together();
        for index in 0..u32::MAX {
            if index % together == 0 {
                let gaps = -(1.0 - random.random::<f64>()).ln() * f64::from(together);
                let rate = rate * self.plan.surge_at(due);
                due += Duration::try_from_secs_f64(gaps / rate).unwrap_or(self.plan.window.end);
            }
            if due >= self.plan.window.end {
                return;
            }
            sleep_until(self.plan.start + due).await;
            if let Some(time) = T::time_told(&self.connections) {
                self.traffic.borrow_mut().hear_time(time, due);
            }
            let request = RequestNo { lane: self.lane, index };
            let record = Record::unsent(self.traffic.borrow_mut().next(request, due), due);
            self.done.borrow_mut().records.push(record.clone());
            self.counts.sent.fetch_add(1, Relaxed);
            if self.in_flight.get() == IN_FLIGHT_MAX {
                self.counts.failed.fetch_add(1, Relaxed);
                continue;
            }
            self.in_flight.update(|count| count + 1);
            let region = *self.regions.choose(random).expect("clients stand somewhere");
            spawn_local(self.clone().send(request, record, due, region));
        }
    }

    async fn send(
        self: Rc<Self>,
        request: RequestNo,
        mut record: Record<S::Transaction>,
        due: Duration,
        region: u8,
    ) {
        let Plan { start, window, .. } = &self.plan;
        let arrival = Arrival { request, region, scheduled: *start + due };
        if window.contains(&due) {
            self.done.borrow_mut().lateness.record(Some(arrival.scheduled.elapsed()));
        }
        let surprise = T::settle(&self.connections, &self.plan, arrival, &mut record).await;

        if record.fate == Fate::Committed {
            self.traffic.borrow_mut().note_commit(request, &record.trade, start.elapsed());
        }
        let settled = record.settled_after().is_some();
        (if settled { &self.counts.settled } else { &self.counts.failed }).fetch_add(1, Relaxed);
        let mut done = self.done.borrow_mut();
        done.records[request.index as usize] = record;
        if done.surprises.len() < SURPRISES_MAX {
            done.surprises.extend(surprise);
        }
        self.in_flight.update(|count| count - 1);
    }
}
