//! `hopwire job`: starts, shows and steers the runs of jobs. A worker takes their steps.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Outcome, fresh_key};
use hopwire_model::Rfc3339;
use hopwire_tester::parse_value;
use hopwire_worker::job::{Declared, Failure, JobName, Run, RunName, State, declared_jobs};
use serde_json::{Map, Value, json};

use crate::arguments::Arguments;
use crate::connection::Reporting;
use crate::exit::{self, Begun};
use crate::output::{Table, say_json};
use crate::send::{describe, with_key};
use crate::worker::report;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_secs(5);
const FAILURES_SHOWN: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a run, which visits each object that exists now exactly once
    Run(Starting),
    /// Show the recent runs of every job or of one, or one run with its failures
    Status {
        /// KIND.JOB, or a run's name
        #[arg(value_parser = parse_target)]
        of: Option<Target>,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Stop a run until it is resumed. The job's later runs wait for it
    Pause(Order),
    /// Let a paused run go on, with the version of the program that is in force
    Resume {
        /// A new limit on the objects visited in a second
        #[arg(long, value_parser = rate_parser())]
        rate: Option<u32>,
        #[command(flatten)]
        order: Order,
    },
    /// End a run for good. What it has done stays done
    Cancel(Order),
    /// Visit the objects that failed in a finished run once more
    Retry(Order),
}

#[derive(clap::Args)]
struct Starting {
    /// KIND.JOB, such as account.accrue
    job: JobName,
    #[command(flatten)]
    arguments: Arguments,
    /// Only objects whose field had this value when the run was started. May be given several times
    #[arg(long = "where", value_name = "FIELD=VALUE", value_parser = parse_condition)]
    conditions: Vec<(String, Value)>,
    /// The most objects to visit in a second [default: as many as the cluster takes]
    #[arg(long, value_parser = rate_parser())]
    rate: Option<u32>,
    /// Return when the run has ended or is paused. The exit code is then 3 unless every object was visited
    #[arg(long)]
    wait: bool,
    /// The idempotency key, which the cluster then remembers for good. With the same key and
    /// caller, this starts at most one run [default: random]
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    reporting: Reporting,
}

#[derive(clap::Args)]
struct Order {
    /// A run's name, as `hopwire job status` shows it
    #[arg(value_parser = parse_run)]
    run: RunName,
    #[command(flatten)]
    reporting: Reporting,
}

#[derive(Clone)]
enum Target {
    Job(JobName),
    Run(RunName),
}

impl Args {
    pub fn only_reads(&self) -> bool {
        matches!(self.action, Action::Status { .. })
    }
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let (Order { run, reporting }, message, arguments, done) = match args.action {
        Action::Run(starting) => return start(starting).await,
        Action::Status { of, reporting } => {
            match of {
                Some(Target::Run(name)) => {
                    show_run(&reporting.client()?, &name, reporting.json).await?
                }
                Some(Target::Job(job)) => show_jobs(Some(job), &reporting).await?,
                None => show_jobs(None, &reporting).await?,
            }
            return Ok(ExitCode::SUCCESS);
        }
        Action::Pause(order) => {
            (order, "pause", json!({"reason": "an operator paused it"}), "It is paused.")
        }
        Action::Resume { rate, order } => (order, "resume", json!({"rate": rate}), "It goes on."),
        Action::Cancel(order) => (order, "cancel", json!({}), "It is cancelled."),
        Action::Retry(order) => {
            (order, "retry", json!({"mark": fresh_key()}), "Its failures will be visited again.")
        }
    };
    report(&run.send(&reporting.client()?, message, arguments).await, &reporting, done)
}

async fn start(
    Starting { job, arguments, conditions, rate, wait, key, reporting }: Starting,
) -> Result<ExitCode> {
    let (plain, by_field) = (reporting.client()?, Map::from_iter(conditions.clone()));
    anyhow::ensure!(by_field.len() == conditions.len(), "--where names a field twice");
    let (declared, (client, key)) =
        (Declared::find(&plain, &job).await?, with_key(plain.clone(), key));
    let mut start = match declared.start(&arguments.by_name()?, &by_field, rate.unwrap_or(0), None)
    {
        Ok(start) => start,
        Err(error) => {
            eprintln!("error: {error}");
            return Ok(exit::REJECTED.into());
        }
    };
    start.mark.clone_from(&key);
    if job.read(&plain).await?.is_none() {
        job.open(&plain).await?;
    }
    let outcome = client.send_with_key(&job.object(), &job.message("start"), &start, &key).await;
    let Outcome::Committed(commit) = &outcome else {
        if reporting.json {
            say_json(&outcome)?
        } else {
            describe(&outcome, &key)
        }
        return Ok(exit::for_outcome(&outcome));
    };
    let name = job.run(commit.result.as_str().context("the program gave the run no name")?);
    if !wait {
        match reporting.json {
            true => say_json(&json!({"run": name.to_string()}))?,
            false => say!("Started {name}. A worker whose file names the job will run it."),
        }
        return Ok(ExitCode::SUCCESS);
    }
    let run = await_end(&plain, &name).await.context(Begun)?;
    show_run(&plain, &name, reporting.json).await.context(Begun)?;
    Ok(if run.state == State::Done && run.failed == 0 {
        ExitCode::SUCCESS
    } else {
        exit::NO.into()
    })
}

async fn await_end(client: &Client, name: &RunName) -> Result<Run> {
    let mut reported = Instant::now();
    loop {
        let run = name.read(client).await?;
        if run.state != State::Running {
            return Ok(run);
        }
        if reported.elapsed() > REPORT_EVERY {
            reported = Instant::now();
            match run.version.is_empty() {
                true => eprintln!(
                    "{name} waits for an earlier run, or for a worker whose file names the job"
                ),
                false => {
                    eprintln!("{name} has visited {}, and {} have failed", run.visited, run.failed)
                }
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn show_jobs(only: Option<JobName>, reporting: &Reporting) -> Result<()> {
    let (client, mut jobs, mut rows) = (reporting.client()?, Vec::new(), Vec::new());
    let declared = match only {
        Some(job) => vec![Declared::find(&client, &job).await?],
        None => {
            declared_jobs(&client).await?.into_iter().map(|(_, it)| it).collect::<Result<_>>()?
        }
    };
    for job in &declared {
        let stored = job.name.read(&client).await?.unwrap_or_default();
        let names = Vec::from_iter(stored.ended_runs(&job.name).chain(stored.open_runs(&job.name)));
        let runs = try_join_all(names.iter().map(|name| name.read(&client))).await?;
        let (schedule, next) = (
            Some(job.schedule_text()).filter(|it| !it.is_empty()),
            job.next_run(&stored).map(Rfc3339),
        );
        let views = Vec::from_iter(names.iter().zip(&runs).map(|(name, run)| view(name, run)));
        jobs.push(json!({"job": job.name.to_string(), "schedule": schedule, "next_run": next, "runs": views}));
        rows.extend(names.iter().zip(&runs).map(|(name, run)| row(name, run)));
        match (schedule, next) {
            _ if reporting.json => {}
            (Some(schedule), Some(next)) => {
                say!("{} is next due at {next}, by {schedule}", job.name)
            }
            (Some(_), None) => say!("{} has a schedule, which no worker has taken up", job.name),
            (None, _) => say!("{} runs on demand", job.name),
        }
    }
    if reporting.json {
        say_json(&json!({"jobs": jobs}))?;
    } else if declared.is_empty() {
        say!("No program declares a job.");
    } else if !rows.is_empty() {
        say!("\n{}", Table::new(HEADER, rows));
    }
    Ok(())
}

async fn show_run(client: &Client, name: &RunName, as_json: bool) -> Result<()> {
    let run = name.read(client).await?;
    let of_cursor = async |cursor: usize| {
        let mut failures = Vec::<Failure>::new();
        while as_json || failures.len() < FAILURES_SHOWN {
            let after = failures.last().map_or("", |last| &last.object);
            let more = name.failures(client, cursor, after).await?;
            if more.is_empty() {
                break;
            }
            failures.extend(more);
        }
        anyhow::Ok(failures)
    };
    let cursors = if run.failed > 0 { run.cursors.len() } else { 0 };
    let mut failures =
        Vec::from_iter(try_join_all((0..cursors).map(of_cursor)).await?.into_iter().flatten());
    failures.sort_by(|one, other| one.object.cmp(&other.object));
    if as_json {
        let mut view = view(name, &run);
        view["failures"] = json!(failures);
        return say_json(&view);
    }
    say!("{}", Table::new(HEADER, [row(name, &run)]));
    // A refusal may quote a member's text, so it stays in quotes, with its control characters escaped.
    let rows = failures
        .iter()
        .take(FAILURES_SHOWN)
        .map(|it| [it.object.clone(), it.code.clone(), json!(it.message).to_string()]);
    if run.failed > 0 {
        say!("\n{}", Table::new(["FAILED", "CODE", "MESSAGE"], rows));
    }
    if run.failed > FAILURES_SHOWN as u64 {
        say!("These are the first {FAILURES_SHOWN}. Add --json for all of them.");
    }
    Ok(())
}

const HEADER: [&str; 7] = ["RUN", "STATE", "CUT", "VISITED", "GONE", "FAILED", "WHY"];

/// A run is `waiting` until a worker has begun it.
fn state_of(run: &Run) -> &'static str {
    match run.state {
        State::Running if run.version.is_empty() => "waiting",
        State::Running => "running",
        State::Paused => "paused",
        State::Cancelled => "cancelled",
        State::Done => "done",
    }
}

fn row(name: &RunName, run: &Run) -> [String; 7] {
    let [visited, gone, failed] =
        [run.visited, run.gone, run.failed].map(|count| count.to_string());
    let reason = if run.reason.is_empty() { String::new() } else { json!(run.reason).to_string() };
    [name.to_string(), state_of(run).into(), run.cut.clone(), visited, gone, failed, reason]
}

fn view(name: &RunName, run: &Run) -> Value {
    let parsed = |text: &str| serde_json::from_str::<Value>(text).unwrap_or_default();
    json!({
        "run": name.to_string(),
        "state": state_of(run),
        "reason": Some(&run.reason).filter(|reason| !reason.is_empty()),
        "cut": run.cut,
        "arguments": parsed(&run.args),
        "where": parsed(&run.r#where),
        "by": run.by,
        "started_at": run.started_at,
        "ended_at": run.ended_at,
        "visited": run.visited,
        "gone": run.gone,
        "failed": run.failed,
    })
}

fn rate_parser() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=i32::MAX.into())
}

fn parse_condition(text: &str) -> Result<(String, Value)> {
    let (field, value) = text.split_once('=').context("write FIELD=VALUE")?;
    Ok((field.trim().into(), parse_value(value)))
}

fn parse_target(text: &str) -> Result<Target> {
    let text = text.trim();
    Ok(match text.match_indices('.').nth(1) {
        Some((end, _)) => {
            let own = text.split_once('.').map_or("", |(_, own)| own);
            Target::Run(text[..end].parse::<JobName>()?.run(own))
        }
        None => Target::Job(text.parse()?),
    })
}

fn parse_run(text: &str) -> Result<RunName> {
    match parse_target(text)? {
        Target::Run(name) => Ok(name),
        Target::Job(job) => bail!("name one run, such as {job}.1; `hopwire job status` lists them"),
    }
}
