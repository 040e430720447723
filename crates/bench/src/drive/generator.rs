//! Open-loop arrivals. Each thread is a Poisson process with its own connections, and their sum is
//! one too. A request is sent when it is due, however many before it are still unanswered.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use super::nodes::Router;
use super::settle::Request;
use super::{Fate, Lane, Nodes, Record, Run, scrape};
use crate::job::{Mix, Population, RequestNo, RunName, Traffic};
use crate::progress::Progress;

/// Bounds one thread's memory when the cluster stops answering.
const IN_FLIGHT_MAX: u32 = 50_000;
/// How long a node may work on one send. It is the API's default.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const SURPRISES_MAX: usize = 3;

#[derive(Clone)]
pub struct Plan {
    pub name: RunName,
    pub population: Arc<Population>,
    pub mix: Mix,
    pub seed: u64,
    /// Arrivals a second from this process.
    pub rate: f64,
    pub threads: u16,
    pub start: Instant,
    /// The measured part, counted from `start`. What comes before is the warm-up.
    pub window: Range<Duration>,
    pub patience: Duration,
    pub accepts_overloaded: bool,
    pub watches_servers: bool,
}

/// For the progress line only.
#[derive(Default)]
struct Counts {
    sent: AtomicU64,
    settled: AtomicU64,
    failed: AtomicU64,
}

pub async fn generate(nodes: &Nodes, plan: &Plan) -> Result<Run> {
    let counts = Arc::new(Counts::default());
    let lanes = try_join_all((0..plan.threads).map(|lane| {
        let (done, result) = oneshot::channel();
        let (nodes, plan, counts) = (nodes.clone(), plan.clone(), counts.clone());
        std::thread::spawn(move || done.send(run_lane(lane, nodes, plan, counts)).is_ok());
        async { result.await.context("a generator thread died")? }
    }));
    let usage = async {
        let window = plan.start + plan.window.start..plan.start + plan.window.end;
        if plan.watches_servers { scrape::watch(nodes, window).await.map(Some) } else { Ok(None) }
    };
    let (lanes, usage) = tokio::select! {
        both = async { tokio::try_join!(lanes, usage) } => both?,
        never = show_progress(plan, &counts) => match never {},
    };
    Ok(Run { name: plan.name.clone(), population: plan.population.clone(), lanes, usage })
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

fn run_lane(lane: u16, nodes: Nodes, plan: Plan, counts: Arc<Counts>) -> Result<Lane> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut random = StdRng::seed_from_u64(plan.seed.wrapping_add(lane.into()));
    let clients = Rc::new(Clients {
        lane,
        router: Router::new(&nodes, SEND_TIMEOUT.min(plan.patience))?,
        traffic: RefCell::new(Traffic::new(plan.population.clone(), plan.mix, random.random())),
        done: RefCell::default(),
        in_flight: Cell::new(0),
        regions: nodes.regions,
        plan,
        counts,
    });
    LocalSet::new().block_on(&runtime, async {
        clients.connect().await;
        clients.arrive(&mut random).await;
        // Every request gives up by itself, so this ends within the patience.
        while clients.in_flight.get() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    });
    Ok(clients.done.take())
}

/// All the clients of one thread.
struct Clients {
    lane: u16,
    plan: Plan,
    regions: Vec<u8>,
    router: Router,
    traffic: RefCell<Traffic>,
    done: RefCell<Lane>,
    in_flight: Cell<u32>,
    counts: Arc<Counts>,
}

impl Clients {
    /// Opens connections in whatever time there is before the start.
    async fn connect(&self) {
        let controllers = 0..self.plan.population.controllers;
        let pairs = controllers.flat_map(|owner| self.regions.iter().map(move |&r| (r, owner)));
        let asks =
            pairs.map(|(region, owner)| self.router.choose(region, owner, 0).client.is_ready());
        let _ = tokio::time::timeout_at(self.plan.start, join_all(asks)).await;
    }

    async fn arrive(self: &Rc<Self>, random: &mut StdRng) {
        let rate = self.plan.rate / f64::from(self.plan.threads);
        let mut due = Duration::ZERO;
        for index in 0..u32::MAX {
            due += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
            if due >= self.plan.window.end {
                return;
            }
            sleep_until(self.plan.start + due).await;
            let record = Record::unsent(self.traffic.borrow_mut().draw(due), due);
            self.done.borrow_mut().records.push(record);
            self.counts.sent.fetch_add(1, Relaxed);
            if self.in_flight.get() == IN_FLIGHT_MAX {
                self.counts.failed.fetch_add(1, Relaxed);
                continue;
            }
            self.in_flight.update(|count| count + 1);
            let region = *self.regions.choose(random).expect("clients stand somewhere");
            spawn_local(self.clone().send(index, record, due, region));
        }
    }

    async fn send(self: Rc<Self>, index: u32, mut record: Record, due: Duration, region: u8) {
        let Plan { name, population, start, window, patience, .. } = &self.plan;
        let (me, trade) = (RequestNo { lane: self.lane, index }, record.trade);
        let request = Request {
            object: population.id("account", trade.sender),
            controller: population.controller(trade.sender.firm),
            arguments: trade.arguments(me, population, name),
            key: name.key(me),
            region,
            scheduled: *start + due,
            accepts_overloaded: self.plan.accepts_overloaded,
        };
        if window.contains(&due) {
            self.done.borrow_mut().lateness.record(Some(request.scheduled.elapsed()));
        }
        let surprise = request.settle(&self.router, *patience, &mut record).await;

        if record.fate == Fate::Committed {
            self.traffic.borrow_mut().handle_committed(index, &trade, start.elapsed());
        }
        let settled = record.settled_after().is_some();
        (if settled { &self.counts.settled } else { &self.counts.failed }).fetch_add(1, Relaxed);
        let mut done = self.done.borrow_mut();
        done.records[index as usize] = record;
        if let Some(answer) = surprise.filter(|_| done.surprises.len() < SURPRISES_MAX) {
            done.surprises.push(format!("{} to {} was {answer}", request.key, request.object));
        }
        self.in_flight.update(|count| count - 1);
    }
}
