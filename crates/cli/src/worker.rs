//! `hopwire worker`: runs feeds, and shows and moves their cursors.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_client::Outcome;
use hopwire_model::{GivenCut, PublicId, Rfc3339, Time};
use hopwire_worker::lease::{self, Stored};
use hopwire_worker::{Config, PROGRAM};
use serde::Serialize;
use serde_json::json;

use crate::connection::{Connection, Reporting};
use crate::interrupt::{ignore_reloads, unless_interrupted};
use crate::node::{LogFormat, log_to_stderr};
use crate::output::{Table, say_json};
use crate::{block_on, exit};

/// An export that is being written has this long to remove its temporary files.
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// The file that names what to do, and every address that may be called
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    #[arg(long, env = "HOPWIRE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Deploy the small program in which workers keep their leases and cursors
    Install(Reporting),
    /// Show how far each feed has come, and what has stopped. It exits with 1 if anything is failing
    Status(Reporting),
    /// Pass over the one event that a feed's receiver does not take
    Skip {
        feed: String,
        /// Its history identifier, as `hopwire worker status` shows it
        event: PublicId,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Move a feed's cursor, to deliver events again or to leave some out
    Seek {
        feed: String,
        /// Go on after this history identifier, or from this date or time
        cut: GivenCut,
        #[command(flatten)]
        reporting: Reporting,
    },
}

#[derive(Serialize)]
struct TaskView {
    task: String,
    held: bool,
    cursor: Option<String>,
    time: Option<Rfc3339>,
    behind_ms: Option<u64>,
    problem: Option<String>,
    failing_since: Option<Rfc3339>,
    stuck_at: Option<String>,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        matches!(self.action, Some(Action::Status(_)))
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    match (args.action, args.config) {
        (Some(action), _) => block_on(act(action)),
        (None, config) => work(&config.expect("it is required"), args.log_format, &args.connection),
    }
}

fn work(config: &Path, log_format: LogFormat, connection: &Connection) -> Result<ExitCode> {
    ignore_reloads()?;
    log_to_stderr(log_format);
    let config = Config::load(config)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let stop = async { drop(unless_interrupted::<()>(std::future::pending()).await) };
    let ended = runtime.block_on(hopwire_worker::run(config, || connection.client(), stop));
    runtime.shutdown_timeout(SHUTDOWN_PATIENCE);
    ended.map(|()| ExitCode::SUCCESS)
}

async fn act(action: Action) -> Result<ExitCode> {
    match action {
        Action::Install(reporting) => {
            let deployed = reporting.client()?.deploy(PROGRAM).await?;
            match reporting.json {
                true => say_json(&deployed)?,
                false => say!("Deployed {} ({})", deployed.name, deployed.hash),
            }
            Ok(ExitCode::SUCCESS)
        }
        Action::Status(reporting) => status(&reporting).await,
        Action::Skip { feed, event, reporting } => {
            let outcome = hopwire_worker::skip(&reporting.client()?, &feed, event).await?;
            report(&outcome, &reporting, "It is skipped. The feed goes on within a few seconds.")
        }
        Action::Seek { feed, cut, reporting } => {
            let client = reporting.client()?;
            let outcome = hopwire_worker::seek(&client, &feed, cut).await?;
            if let Outcome::Committed(commit) = &outcome {
                let overrun = hopwire_worker::longest_overrun(&client, &feed, &commit.history_id);
                await_old_holder(overrun.await.context(exit::Begun)?).await;
            }
            report(&outcome, &reporting, "The feed goes on from there.")
        }
    }
}

/// A receiver that is being filled again must not be given a batch from the old place first.
async fn await_old_holder(overrun: Duration) {
    if !overrun.is_zero() {
        let seconds = overrun.as_secs() + 1;
        eprintln!("Waiting {seconds} s, until no worker can still deliver from the old place.");
        tokio::time::sleep(overrun).await;
    }
}

/// Says `done` if the send has committed, and otherwise why not.
pub fn report(outcome: &Outcome, reporting: &Reporting, done: &str) -> Result<ExitCode> {
    match outcome {
        _ if reporting.json => say_json(outcome)?,
        Outcome::Committed(_) => say!("{done}"),
        _ => eprintln!("{outcome}"),
    }
    Ok(exit::for_outcome(outcome))
}

async fn status(reporting: &Reporting) -> Result<ExitCode> {
    let client = reporting.client()?;
    let (leases, now) = (lease::list(&client).await?, client.time_told());
    let tasks = Vec::from_iter(leases.into_iter().map(|(task, it)| TaskView::of(task, it, now)));
    if reporting.json {
        say_json(&json!({"tasks": tasks}))?;
    } else if tasks.is_empty() {
        say!("No worker has run here.");
    } else {
        let header = ["TASK", "STATE", "DELIVERED UP TO", "BEHIND", "STUCK AT", "PROBLEM"];
        say!("{}", Table::new(header, tasks.iter().map(TaskView::row)));
    }
    let is_failing = tasks.iter().any(|task| task.problem.is_some());
    Ok(if is_failing { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

impl TaskView {
    fn of(task: String, stored: Stored, now: u64) -> Self {
        let (held, Stored { progress, failing_since, .. }) = (stored.is_held_at(now), stored);
        let given = |text: String| Some(text).filter(|text| !text.is_empty());
        let time = progress.cursor.parse().ok().map(|id: PublicId| id.unchecked().time);
        Self {
            task,
            held,
            cursor: given(progress.cursor),
            time: time.map(Rfc3339),
            behind_ms: time.map(|time| now.saturating_sub(time.millisecond())),
            problem: given(progress.problem),
            failing_since: (failing_since > 0)
                .then(|| Rfc3339(Time::from_millisecond(failing_since))),
            stuck_at: given(progress.stuck_at),
        }
    }

    fn row(&self) -> [String; 6] {
        let state = match (self.failing_since, self.held) {
            (Some(since), _) => format!("failing since {since}"),
            (None, true) => "running".into(),
            (None, false) if self.task.starts_with("job.") => "idle".into(),
            (None, false) => "no worker".into(),
        };
        let behind =
            self.behind_ms.map(|it| humantime::format_duration(Duration::from_secs(it / 1000)));
        [
            self.task.clone(),
            state,
            self.time.map(|time| time.to_string()).unwrap_or_default(),
            behind.map(|span| span.to_string()).unwrap_or_default(),
            self.stuck_at.clone().unwrap_or_default().escape_default().to_string(),
            self.problem.as_ref().map(|problem| format!("{problem:?}")).unwrap_or_default(),
        ]
    }
}
