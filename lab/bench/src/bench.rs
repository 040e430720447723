//! One loaded cluster, and the runs made on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::future::{OptionFuture, try_join_all};
use hopwire_client::{Client, Cluster, Trust};
use hopwire_local::LocalCluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep_until};

use crate::Args;
use crate::check::{Findings, Streams, check};
use crate::drive::close::{self, Netting};
use crate::drive::stampede::Herd;
use crate::drive::{
    Counts, Fate, Lane, Map, Nodes, Plan, Run, awkward, doubt, flood, generate_counting, load,
    scrape, streams,
};
use crate::fault::Fault;
use crate::figures::{Class, Close, DEADLINE, Measurement, Netted, Recovery, Timeline, Waits};
use crate::job::bourse::{Call, LOCKERS_PER_FIRM, Objects, Stream};
use crate::job::{Division, FirmNo, Item, Population, RunName, Workload, openings};
use crate::report::{Report, Setting, Trial};
use crate::search::{CONFIRM_SECONDS_MIN, PROBE_SECONDS, Search, Step};

/// Time for the generator's threads to start and connect.
const HEAD_START: Duration = Duration::from_millis(300);
const QUIET_SAMPLE: Duration = Duration::from_secs(1);
const TOKENS_AT_ONCE: usize = 4_000;
const TOKEN_LIFETIME: Duration = Duration::from_secs(2 * 24 * 60 * 60);

/// What one run sent, for the check.
struct Sent {
    trades: Run,
    streams: Option<Streams>,
    netting: Option<Netting>,
    /// What was seen to be wrong while it ran.
    findings: Findings,
}

pub struct Bench<'a> {
    args: &'a Args,
    cluster: Cluster,
    /// Its processes, if the benchmark started it.
    own: Option<&'a LocalCluster>,
    nodes: Nodes,
    population: Arc<Population>,
    seed: u64,
    /// Starts every key that this process makes.
    tag: String,
    runs: u32,
}

impl<'a> Bench<'a> {
    /// Finds the cluster's nodes, and loads it unless told not to.
    pub async fn prepare(
        args: &'a Args,
        urls: &[String],
        token: &str,
        trust: Trust,
        own: Option<&'a LocalCluster>,
    ) -> Result<Self> {
        let client = Client::new(urls, token)?.with_trust(&trust);
        let client =
            if own.is_some() { client } else { hopwire_local::Lookout::new(client).guarded() };
        let mut cluster = client.cluster().await.context("asking the cluster for its nodes")?;
        let groups = client.placement().await?.controllers;
        cluster.controllers = groups.iter().filter(|group| group.parent.is_none()).count() as u16;
        let map = Map::new(&client.nodes().await?, cluster.controllers);
        let mut nodes = Nodes::follow(map, token, trust);
        nodes.bulk = args.bulk;
        if let Some(region) = &args.region {
            nodes.regions = vec![nodes.map().region_named(region)?];
        }
        let population = Population::new(&args.population, args.scale, cluster.controllers)
            .with_accounts(args.accounts);
        if args.members {
            nodes.member_tokens = issue_tokens(&client, &population).await?;
        }
        if args.skip_load {
            let firm = FirmNo(population.firm_count() - 1);
            let last = population.id("account", Item { firm, number: args.accounts - 1 });
            let loaded = client.get(&last, None).await?.is_some();
            ensure!(loaded, "{last} does not exist: load this scale first, without --skip-load");
        } else {
            load(&nodes, openings(&population, args.share(), args.shared_rulebook)).await?;
        }
        let population = Arc::new(population);
        let all =
            [args.workload.divide(args.mix(), args.rate()).streams, args.beside.clone()].concat();
        if !all.is_empty() {
            let objects = Objects { population: population.clone(), edition: String::new() };
            streams::install(&nodes, &objects, &all, args.share()).await?;
        }
        Ok(Self {
            args,
            cluster,
            own,
            nodes,
            population,
            // Small enough to survive a JSON reader that has only floats.
            seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            tag: format!("{:010x}", rand::random::<u64>() >> 24),
            runs: 0,
        })
    }

    /// Shows `unchecked` the figures first, so that a check that fails or is cut short does not
    /// lose them.
    pub async fn measure(&mut self, unchecked: impl Fn(&Report) -> Result<()>) -> Result<Report> {
        let (report, run) =
            self.run(self.args.rate(), self.args.seconds, self.args.patience).await?;
        unchecked(&report)?;
        Ok(Report { findings: Some(self.check(run).await?), ..report })
    }

    /// Reports the best long run, or else the last, with what was wrong in any of them.
    pub async fn find_rate(&mut self) -> Result<Report> {
        let mut search = Search::from_rate(self.args.rate());
        let (mut trials, mut findings, mut best) = (Vec::new(), Findings::default(), None);
        loop {
            self.wait_until_quiet().await?;
            let (report, run) = match search.step {
                // Nothing after the deadline can make a probe pass, so it does not wait for it.
                Step::Probe(rate) => self.run(rate, PROBE_SECONDS, DEADLINE.as_secs() + 1).await?,
                Step::Confirm(rate) => {
                    let seconds = self.args.seconds.max(CONFIRM_SECONDS_MIN);
                    self.run(rate, seconds, self.args.patience).await?
                }
                Step::Done(_) => unreachable!("a finished search has returned"),
            };
            let trial = announce_trial(&report);
            if trial.kept_up && matches!(search.step, Step::Confirm(_)) {
                best = Some(report.clone());
            }
            search.handle_result(trial.kept_up);
            trials.push(trial);
            findings.add(self.check(run).await?);
            let sustained_per_s = match search.step {
                _ if findings.wrong > 0 => None,
                Step::Done(rate) => rate,
                Step::Probe(_) | Step::Confirm(_) => continue,
            };
            let report = best.unwrap_or(report);
            return Ok(Report { sustained_per_s, trials, findings: Some(findings), ..report });
        }
    }

    /// Waits until the servers' use of CPU stops falling, so that no run inherits a backlog.
    async fn wait_until_quiet(&self) -> Result<()> {
        let mut before = f64::INFINITY;
        loop {
            let now = Instant::now();
            let usage = scrape::watch(&self.nodes, now..now + QUIET_SAMPLE).await?;
            if usage.cpu_seconds >= 0.9 * before {
                return Ok(());
            }
            before = usage.cpu_seconds;
        }
    }

    async fn check(&self, sent: Sent) -> Result<Findings> {
        // Others may know of a cluster that was running already, or that is kept in a folder.
        let private = self.args.url.is_empty() && self.args.dir.is_none();
        let mut nodes = self.nodes.clone();
        // Other generators read the other replicas. With none, all three can share the work.
        if self.args.share().of == 1 {
            nodes.regions = (0..nodes.map().region_names.len() as u8).collect();
        }
        let Sent { trades, streams, netting, mut findings } = sent;
        let sole_writer = private.then(|| self.tag.clone());
        findings.add(check(&nodes, Arc::new(trades), streams, netting, sole_writer).await?);
        Ok(findings)
    }

    /// Offers `rate` for `seconds`, and drains.
    async fn run(
        &mut self,
        rate: f64,
        seconds: u64,
        patience_seconds: u64,
    ) -> Result<(Report, Sent)> {
        self.runs += 1;
        let flooder = match self.args.flood {
            Some(rate) => Some((flood::enrol(&self.nodes).await?, rate)),
            None => None,
        };
        let division = self.args.workload.divide(self.args.mix(), rate);
        let all = [&division.streams[..], &self.args.beside].concat();
        let objects = self.objects();
        let opening = (!all.is_empty()).then(|| streams::open(&self.nodes, &objects, &all));
        let replay_from = OptionFuture::from(opening).await.transpose()?;
        let plan = self.plan(&division, seconds, patience_seconds)?;
        let window_start = unix_now() + (plan.start - Instant::now()) + plan.window.start;
        let flooding =
            flooder.as_ref().map(|(token, rate)| flood::flood(&self.nodes, &plan, token, *rate));
        let awkward = self.args.awkward.then(|| awkward::send(&self.nodes, &plan));
        let counts = Arc::default();
        let streaming = (1..).zip(all).map(|(number, stream)| {
            let plan = self.plan_of(number, stream, &plan);
            streams::send(&self.nodes, plan, objects.clone(), stream, &counts)
        });
        let herd = (self.args.workload == Workload::Stampede).then(|| Herd::new(&self.nodes));
        let trading = async {
            match &herd {
                Some(herd) => generate_counting(herd, &plan, &counts).await,
                None => generate_counting(&self.nodes, &plan, &counts).await,
            }
        };
        let closing = (self.args.workload == Workload::Close).then(|| self.close(&plan, &counts));
        let (run, closed, runs, flooded, awkward, fault, doubt) = tokio::join!(
            trading,
            OptionFuture::from(closing),
            try_join_all(streaming),
            OptionFuture::from(flooding),
            OptionFuture::from(awkward),
            self.inflict(&plan),
            self.watch_doubt(&plan)
        );
        let (mut run, closed, runs, fault) = (run?, closed.transpose()?, runs?, fault?);
        let (stampede, findings) = herd.map(Herd::finish).unzip();
        let (own, beside) = runs.split_at(division.streams.len());
        let mut measurement = Measurement::of(&run, &plan.window);
        own.iter().for_each(|run| measurement.add(Measurement::of(run, &plan.window)));
        let wants_timeline = self.args.timeline.is_some()
            || self.args.report.is_some()
            || fault.is_some()
            || closed.is_some()
            || stampede.is_some();
        let timeline = match wants_timeline {
            true => {
                let start_ms = window_start.as_millis() as u64;
                let mut timeline = Timeline::of(&run, &self.nodes, &plan.window, start_ms);
                own.iter().for_each(|run| {
                    timeline.add(&Timeline::of(run, &self.nodes, &plan.window, start_ms))
                });
                timeline.with_doubt(doubt?)
            }
            false => Timeline::default(),
        };
        let close = closed.as_ref().map(|(files, netting)| self.measure_close(files, netting));
        let (files, netting) = closed.unwrap_or_default();
        run.lanes.extend(files);
        let report = Report {
            close,
            stampede,
            setting: self.setting(rate, seconds),
            seed: self.seed,
            parts: vec![self.args.share().index],
            measurement,
            beside: self.measure_beside(beside, &plan),
            recoveries: Result::from_iter(fault.map(|fault| Recovery::of(&timeline, fault)))?,
            timeline,
            findings: None,
            flood: flooded.transpose()?,
            awkward: awkward.transpose()?.unwrap_or_default(),
            sustained_per_s: None,
            trials: Vec::new(),
        };
        let streams = replay_from.map(|start| Streams { start, runs });
        Ok((report, Sent { trades: run, streams, netting, findings: findings.unwrap_or_default() }))
    }

    async fn close(
        &self,
        plan: &Plan,
        counts: &Arc<Counts>,
    ) -> Result<(Vec<Lane>, Option<Netting>)> {
        let share = self.args.share();
        let trades = self.args.file_trades() / f64::from(share.of);
        let files = close::send_files(&self.nodes, plan, trades, counts).await?;
        let netting = (share.index == 0).then(|| close::net(&self.nodes, plan));
        Ok((files, OptionFuture::from(netting).await.transpose()?))
    }

    fn measure_close(&self, lanes: &[Lane], netting: &Option<Netting>) -> Close {
        let mut files = Waits::default();
        for record in lanes.iter().flat_map(|lane| &lane.records) {
            let arrived = Duration::from_millis(record.scheduled_ms.into());
            files.record(record.settled_after().map(|wait| arrived + wait));
        }
        let netting = netting.as_ref().map(|netting| Netted {
            firms: self.population.firm_count(),
            sent_at_ms: netting.sent_at.as_millis() as u64,
            wait_ms: (netting.fate == Fate::Committed).then_some(netting.wait.as_millis() as u64),
        });
        Close { files, netting }
    }

    fn measure_beside(&self, runs: &[Run<Call>], plan: &Plan) -> BTreeMap<String, Class> {
        let mut shapes = BTreeMap::<_, Class>::new();
        for (stream, run) in self.args.beside.iter().zip(runs) {
            let Measurement { cold, hot, .. } = Measurement::of(run, &plan.window);
            let class = if stream.shape.is_hot() { hot } else { cold };
            shapes.entry(stream.shape.to_string()).or_default().add(&class);
        }
        shapes
    }

    /// Generators that start together must name the same hot objects.
    fn objects(&self) -> Objects {
        let edition = match self.args.start_at {
            Some(at) => format!("{}.{at}", self.args.population),
            None => format!("{}.{}", self.tag, self.runs),
        };
        Objects { population: self.population.clone(), edition }
    }

    /// Each stream has keys, arrivals and threads of its own.
    fn plan_of(&self, number: u64, stream: Stream, trades: &Plan) -> Plan {
        let rate = stream.rate / f64::from(self.args.share().of);
        Plan {
            name: RunName { text: format!("{}.{number}", trades.name.text), ..trades.name },
            seed: trades.seed.wrapping_add(number << 32),
            rate,
            threads: self.args.threads(rate),
            ..trades.clone()
        }
    }

    async fn watch_doubt(&self, plan: &Plan) -> Result<Option<Vec<Duration>>> {
        if !(plan.watches_servers && (self.args.watch_doubt || self.args.fault().is_some())) {
            return Ok(None);
        }
        let window = plan.start + plan.window.start..plan.start + plan.window.end;
        doubt::watch(&self.nodes, window).await.map(Some)
    }

    async fn inflict(&self, plan: &Plan) -> Result<Option<Fault>> {
        let (Some(kind), Some(cluster)) = (self.args.fault(), self.own) else { return Ok(None) };
        sleep_until(plan.start + plan.middle()).await;
        kind.inflict(cluster, &self.nodes).await.map(Some)
    }

    fn plan(&self, division: &Division, seconds: u64, patience_seconds: u64) -> Result<Plan> {
        let share = self.args.share();
        let wait = match self.args.start_at {
            Some(at) => (Duration::from_secs_f64(at).checked_sub(unix_now())).context(
                "--start-at has passed; allow more time, or load first with --load-only",
            )?,
            None => HEAD_START,
        };
        let stream = u64::from(self.runs) << 16 | u64::from(share.index);
        let (rate, warm_up) = (division.trade_rate / f64::from(share.of), self.args.warm_up);
        Ok(Plan {
            name: RunName {
                text: format!("{}.{}", self.tag, self.runs),
                has_random_keys: self.args.random_keys,
            },
            population: self.population.clone(),
            mix: division.trades,
            seed: self.seed ^ StdRng::seed_from_u64(stream).random::<u64>(),
            rate,
            threads: self.args.threads(rate),
            start: Instant::now() + wait,
            window: Duration::from_secs(warm_up)..Duration::from_secs(warm_up + seconds),
            patience: Duration::from_secs(patience_seconds),
            manners: self.args.manners(),
            surge: self.args.surge,
            watches_servers: share.index == 0,
        })
    }

    fn setting(&self, rate: f64, seconds: u64) -> Setting {
        let (mix, firms) = (self.args.mix(), self.population.firm_count());
        Setting {
            workload: self.args.workload,
            scale: self.args.scale,
            accounts: self.args.accounts,
            nodes: self.cluster.nodes.len() as u16,
            controllers: self.cluster.controllers,
            placement: self.cluster.placement.clone(),
            link_delay_ms: self.cluster.link_delay_ms,
            hot_objects: match self.args.workload {
                Workload::Zipf => u32::from(firms) * LOCKERS_PER_FIRM,
                Workload::Queue | Workload::Fills => mix.hot_objects.into(),
                _ => mix.hot_objects.min(firms).into(),
            },
            hot_share: mix.hot_share,
            hot_skew: mix.hot_skew,
            pair_share: mix.pair_share,
            beside: self.args.beside.clone(),
            bulk: self.args.bulk,
            rate,
            seconds,
            generators: self.args.share().of,
            start_at: self.args.start_at,
        }
    }
}

async fn issue_tokens(client: &Client, population: &Population) -> Result<Arc<[String]>> {
    let firms = (0..population.firm_count()).map(|firm| population.firm_name(FirmNo(firm)));
    let mut tokens = Vec::new();
    for names in firms.collect::<Vec<_>>().chunks(TOKENS_AT_ONCE) {
        let issued = client.issue_tokens("member", names, Some(TOKEN_LIFETIME)).await?;
        tokens.extend(issued.into_iter().map(|issued| issued.token));
    }
    Ok(tokens.into())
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

pub fn unix_now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
