//! One loaded cluster, and the runs made on it.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::future::OptionFuture;
use hopwire_client::{Client, Cluster};
use hopwire_model::REGIONS;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::Args;
use crate::check::{Findings, check};
use crate::drive::{Nodes, Plan, awkward, generate, load};
use crate::figures::{DEADLINE, Measurement, Timeline};
use crate::job::{ACCOUNTS_PER_FIRM, FirmNo, Item, Population, RunName, openings};
use crate::report::{Report, Setting, Trial};
use crate::search::{Search, Step};

const PROBE_SECONDS: u64 = 5;
const CONFIRM_SECONDS_MIN: u64 = 30;
/// Time for the generator's threads to start and connect.
const HEAD_START: Duration = Duration::from_millis(300);

pub struct Bench<'a> {
    args: &'a Args,
    cluster: Cluster,
    nodes: Nodes,
    population: Arc<Population>,
    seed: u64,
    /// Starts every key that this process makes.
    tag: String,
    runs: u32,
}

impl<'a> Bench<'a> {
    /// Finds the cluster's nodes, and loads it unless told not to.
    pub async fn prepare(args: &'a Args, urls: &[String], token: &str) -> Result<Self> {
        let client = Client::new(urls, token)?;
        let cluster = client.cluster().await.context("asking the cluster for its nodes")?;
        let nodes =
            Nodes::new(&cluster, token, args.region.map_or((0..REGIONS).collect(), |r| vec![r]))?;
        let population = Population::new(&args.population, args.scale, cluster.controllers);
        if args.skip_load {
            let firm = FirmNo(population.firm_count() - 1);
            let last =
                population.id("account", Item { firm, number: ACCOUNTS_PER_FIRM as u16 - 1 });
            let loaded = client.get(&last, None).await?.is_some();
            ensure!(loaded, "{last} does not exist: load this scale first, without --skip-load");
        } else {
            load(&nodes, openings(&population, args.share(), args.shared_rulebook)).await?;
        }
        Ok(Self {
            args,
            cluster,
            nodes,
            population: Arc::new(population),
            // Small enough to survive a JSON reader that has only floats.
            seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            tag: format!("{:010x}", rand::random::<u64>() >> 24),
            runs: 0,
        })
    }

    pub async fn measure(&mut self) -> Result<Report> {
        self.run(self.args.rate(), self.args.seconds, self.args.patience).await
    }

    /// Reports the last run, with what was wrong in any of them.
    pub async fn find_rate(&mut self) -> Result<Report> {
        let mut search = Search::from_rate(self.args.rate());
        let (mut trials, mut findings) = (Vec::new(), Findings::default());
        loop {
            let report = match search.step {
                // Nothing after the deadline can make a probe pass, so it does not wait for it.
                Step::Probe(rate) => self.run(rate, PROBE_SECONDS, DEADLINE.as_secs() + 1).await?,
                Step::Confirm(rate) => {
                    let seconds = self.args.seconds.max(CONFIRM_SECONDS_MIN);
                    self.run(rate, seconds, self.args.patience).await?
                }
                Step::Done(_) => unreachable!("a finished search has returned"),
            };
            let trial = announce_trial(&report);
            search.handle_result(trial.kept_up);
            trials.push(trial);
            findings.add(report.findings.clone());
            match search.step {
                _ if findings.wrong > 0 => return Ok(Report { trials, findings, ..report }),
                Step::Done(sustained_per_s) => {
                    return Ok(Report { sustained_per_s, trials, findings, ..report });
                }
                Step::Probe(_) | Step::Confirm(_) => {}
            }
        }
    }

    /// Offers `rate` for `seconds`, drains, and checks.
    async fn run(&mut self, rate: f64, seconds: u64, patience_seconds: u64) -> Result<Report> {
        self.runs += 1;
        let plan = self.plan(rate, seconds, patience_seconds)?;
        let window_start = unix_now() + (plan.start - Instant::now()) + plan.window.start;
        let awkward = self.args.awkward.then(|| awkward::send(&self.nodes, &plan));
        let (run, awkward) =
            tokio::join!(generate(&self.nodes, &plan), OptionFuture::from(awkward));
        let run = Arc::new(run?);
        let wants_timeline = self.args.timeline.is_some() || self.args.report.is_some();
        let timeline = wants_timeline
            .then(|| Timeline::of(&run, &plan.window, window_start.as_millis() as u64));
        // Others may know of a cluster that was running already, or that is kept in a folder.
        let private = self.args.url.is_empty() && self.args.dir.is_none();
        Ok(Report {
            setting: self.setting(rate, seconds),
            seed: self.seed,
            parts: vec![self.args.share().index],
            measurement: Measurement::of(&run, &plan.window),
            timeline: timeline.unwrap_or_default(),
            findings: check(&self.nodes, run, private.then(|| self.tag.clone())).await?,
            awkward: awkward.transpose()?.unwrap_or_default(),
            sustained_per_s: None,
            trials: Vec::new(),
        })
    }

    fn plan(&self, rate: f64, seconds: u64, patience_seconds: u64) -> Result<Plan> {
        let share = self.args.share();
        let wait = match self.args.start_at {
            Some(at) => (Duration::from_secs_f64(at).checked_sub(unix_now())).context(
                "--start-at has passed; allow more time, or load first with --load-only",
            )?,
            None => HEAD_START,
        };
        let stream = u64::from(self.runs) << 16 | u64::from(share.index);
        let (rate, warm_up) = (rate / f64::from(share.of), self.args.warm_up);
        Ok(Plan {
            name: RunName(format!("{}.{}", self.tag, self.runs)),
            population: self.population.clone(),
            mix: self.args.mix(),
            seed: self.seed ^ StdRng::seed_from_u64(stream).random::<u64>(),
            rate,
            threads: self.args.threads(rate),
            start: Instant::now() + wait,
            window: Duration::from_secs(warm_up)..Duration::from_secs(warm_up + seconds),
            patience: Duration::from_secs(patience_seconds),
            watches_servers: share.index == 0,
        })
    }

    fn setting(&self, rate: f64, seconds: u64) -> Setting {
        let mix = self.args.mix();
        Setting {
            workload: self.args.workload,
            scale: self.args.scale,
            controllers: self.cluster.controllers,
            placement: self.cluster.placement.clone(),
            link_delay_ms: self.cluster.link_delay_ms,
            hot_objects: mix.hot_objects.min(self.population.firm_count()),
            hot_share: mix.hot_share,
            rate,
            seconds,
            generators: self.args.share().of,
            start_at: self.args.start_at,
        }
    }
}

fn announce_trial(Report { setting, measurement, .. }: &Report) -> Trial {
    let trial = Trial {
        rate: setting.rate,
        seconds: setting.seconds,
        kept_up: measurement.kept_up(),
        generator_was_late: measurement.generator_was_late(),
    };
    let [cold, hot] = [&measurement.cold, &measurement.hot]
        .map(|class| class.waits.share_within_deadline().unwrap_or(1.0) * 100.0);
    eprintln!(
        "{} a second for {} s: {} ({cold:.2}% of cold and {hot:.2}% of hot within 2 s{})",
        trial.rate,
        trial.seconds,
        if trial.kept_up { "kept up" } else { "too much" },
        if trial.generator_was_late { "; the generator was late" } else { "" },
    );
    trial
}

fn unix_now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
