//! PostgreSQL under the benchmark's own generator and search.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hopwire_bench::drive::{Arrival, Fate, Plan, Record, Target, generate};
use hopwire_bench::figures::{DEADLINE, Measurement, Usage, ratio};
use hopwire_bench::job::{Population, RunName, Workload};
use hopwire_bench::search::{CONFIRM_SECONDS_MIN, PROBE_SECONDS, Search, Step};

use crate::REGIONS;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::args::{Args, Part};
use crate::audit::audit;
use crate::cluster::{Cluster, Processes, Shape};
use crate::coordinator::{Coordinator, Failure, Pools, Readers, Request};
use crate::ids::RunNo;
use crate::table::Figures;

const WARM_UP: Duration = Duration::from_secs(2);
/// Nothing after the deadline counts, and work on it would only delay the rest.
const PATIENCE: Duration = DEADLINE;
/// These threads only draw trades. The coordinator runs on the main runtime.
const GENERATOR_THREADS: u16 = 2;

pub struct Postgres<'a> {
    args: &'a Args,
    part: Part,
    population: Arc<Population>,
    coordinator: Arc<Coordinator>,
    cluster: Cluster,
    runs: u16,
}

impl<'a> Postgres<'a> {
    pub async fn start(args: &'a Args, part: Part) -> Result<Self> {
        let started = Instant::now();
        let population = Arc::new(Population::new("bench", args.scale, args.shards()));
        let (connections, link_delay) = (args.connections.into(), part.link_delay);
        let settings = settings(args, part);
        let shape = Shape { population: &population, link_delay, settings: &settings };
        let cluster = Cluster::start(&args.postgres_bin, &shape).await?;
        let suited = if link_delay.is_zero() { Readers::Hold } else { Readers::Prepare };
        let readers = args.readers.unwrap_or(suited);
        let coordinator = Arc::new(
            Coordinator::connect(&cluster, population.clone(), connections, readers).await?,
        );
        eprintln!("started and loaded {} shards in {:.1?}", args.shards(), started.elapsed());
        let mut this = Self { args, part, population, coordinator, cluster, runs: 0 };
        // A backend compiles the procedures at its first call, and each page's first change logs
        // the whole page. Neither should fail the first probe.
        eprintln!("warming up");
        this.run(this.first_rate(), PROBE_SECONDS).await?;
        Ok(this)
    }

    /// The figures of the run that confirmed the sustained rate, if any did.
    pub async fn find_rate(&mut self) -> Result<Option<Figures>> {
        let mut search = Search::from_rate(self.first_rate());
        let mut best = None;
        loop {
            let figures = match search.step {
                Step::Probe(rate) => self.run(rate, PROBE_SECONDS).await?,
                Step::Confirm(rate) => self.run(rate, CONFIRM_SECONDS_MIN).await?,
                Step::Done(_) => return Ok(best),
            };
            let is_best = figures.kept_up && matches!(search.step, Step::Confirm(_));
            search.handle_result(figures.kept_up);
            if is_best {
                best = Some(figures);
            }
        }
    }

    pub async fn measure(&mut self, rate: f64) -> Result<Figures> {
        self.run(rate, self.args.seconds).await
    }

    /// A guess that saves probes. It has no bearing on where the search ends.
    fn first_rate(&self) -> f64 {
        self.args.rate.unwrap_or(match (self.part.workload, self.part.link_delay.is_zero()) {
            (Workload::Skewed, false) => 200.0,
            (_, false) => (self.args.scale * 15_000.0).ceil(),
            (_, true) => (self.args.scale * 25_000.0).ceil(),
        })
    }

    /// Offers `rate` for `seconds`, drains, and audits.
    async fn run(&mut self, rate: f64, seconds: u64) -> Result<Figures> {
        self.runs += 1;
        let (number, plan) = (RunNo(self.runs), self.plan(rate, seconds));
        let (unfinished, mut all_finished) = mpsc::channel(1);
        let target = Application {
            coordinator: self.coordinator.clone(),
            runtime: Handle::current(),
            processes: self.cluster.processes(),
            run: number,
            unfinished,
        };
        let run = generate(&target, &plan).await?;
        drop(target);
        all_finished.recv().await;
        self.coordinator.require_unbroken()?;
        audit(&self.cluster, number, &run).await?;
        let figures = figures(rate, &Measurement::of(&run, &plan.window));
        eprintln!("{rate} a second for {seconds} s: {figures}");
        Ok(figures)
    }

    fn plan(&self, rate: f64, seconds: u64) -> Plan {
        Plan {
            name: RunName::new(self.runs.to_string()),
            population: self.population.clone(),
            mix: self.part.workload.mix_at_scale(self.args.scale),
            seed: rand::random(),
            rate,
            threads: GENERATOR_THREADS,
            start: Instant::now(),
            window: WARM_UP..WARM_UP + Duration::from_secs(seconds),
            patience: PATIENCE,
            manners: Default::default(),
            surge: 1.0,
            watches_servers: true,
        }
    }
}

fn settings(args: &Args, part: Part) -> Vec<String> {
    // A longer wait saves more CPU, but without link delay it is most of a hot row's hold.
    let commit_delay_us = if part.link_delay.is_zero() { 1_000 } else { 3_000 };
    let ours = [
        format!("max_connections = {}", Pools::connections_max(args.connections.into())),
        format!("commit_delay = {commit_delay_us}"),
    ];
    ours.into_iter().chain(args.set.clone()).collect()
}

fn figures(rate: f64, measurement: &Measurement) -> Figures {
    let Measurement { cold, hot, usage, settled_in_window, .. } = measurement;
    let cpu_us = usage.as_ref().map(|usage| usage.cpu_seconds * 1e6);
    Figures {
        rate,
        kept_up: measurement.kept_up(),
        cpu_us: cpu_us.and_then(|cpu_us| ratio(cpu_us, *settled_in_window as f64)),
        cold_p50_ms: cold.waits.quantile_ms(0.5),
        cold_p99_ms: cold.waits.quantile_ms(0.99),
        hot_p99_ms: hot.waits.quantile_ms(0.99),
        generator_was_late: measurement.generator_was_late(),
    }
}

/// The coordinator, as the generator sees it during one run.
#[derive(Clone)]
struct Application {
    coordinator: Arc<Coordinator>,
    runtime: Handle,
    processes: Processes,
    run: RunNo,
    /// Each trade keeps one until the shards know its outcome, which is after its client does.
    unfinished: mpsc::Sender<()>,
}

impl Target for Application {
    type Connections = Self;

    fn regions(&self) -> Vec<u8> {
        (0..REGIONS).collect()
    }

    async fn connect(&self, _: &Plan) -> Result<Self> {
        Ok(self.clone())
    }

    async fn settle(
        this: &Self,
        plan: &Plan,
        arrival: Arrival,
        record: &mut Record,
    ) -> Option<String> {
        let Arrival { request: number, region, scheduled } = arrival;
        let request = Request { trade: record.trade, run: this.run, number, region };
        let (coordinator, unfinished) = (this.coordinator.clone(), this.unfinished.clone());
        let (answer, answered) = oneshot::channel();
        let give_up = scheduled + plan.patience;
        this.runtime.spawn(async move {
            let answer = |outcome, attempts| drop(answer.send((outcome, attempts)));
            coordinator.settle(&request, give_up, answer).await;
            drop(unfinished);
        });
        let (outcome, attempts) = answered.await.ok()?;
        record.wait_us = scheduled.elapsed().as_micros().try_into().unwrap_or(u32::MAX);
        record.attempts = attempts;
        record.fate = match &outcome {
            Ok(()) => Fate::Committed,
            Err(Failure::Refused(code)) if record.trade.expected_refusal() == Some(code) => {
                Fate::RightlyRefused
            }
            Err(Failure::Refused(_)) => Fate::WronglyRefused,
            Err(Failure::Contended) => Fate::Aborted,
            Err(Failure::Broken(_)) => Fate::Unknown,
        };
        (record.fate == Fate::WronglyRefused).then(|| format!("{outcome:?}"))
    }

    async fn watch(&self, window: Range<Instant>) -> Result<Usage> {
        sleep_until(window.start).await;
        let before = self.processes.cpu_seconds()?;
        sleep_until(window.end).await;
        Ok(Usage { cpu_seconds: self.processes.cpu_seconds()? - before, ..Usage::default() })
    }
}
