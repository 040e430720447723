//! Which worker runs a task, and how far the task has come.
//!
//! Both are one object of [the worker's program](crate::PROGRAM). So they outlive every worker, and
//! a restore takes a feed's cursor back together with the history that the cursor points into.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use hopwire_client::{Client, Cursor, Outcome, Page, fresh_key};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Worker;
use crate::metrics::TaskMetrics;
use crate::retry::{Pauses, code_of, committed, is_fatal};

pub const KIND: &str = "hopwire_lease";
/// Each save is a transaction that is kept for ever.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A process that is stopping waits no longer than this for a cluster that is down.
const GIVE_UP_WITHIN: Duration = Duration::from_secs(3);
const PROBLEM_CHARACTERS_MAX: usize = 400;

/// What a holder saves. The program describes each field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Progress {
    pub cursor: String,
    pub era: String,
    pub problem: String,
    pub stuck_at: String,
}

/// A lease as the cluster has it.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Stored {
    holder: String,
    until: u64,
    pub failing_since: u64,
    #[serde(flatten)]
    pub progress: Progress,
}

impl Stored {
    pub fn is_held_at(&self, milliseconds: u64) -> bool {
        !self.holder.is_empty() && self.until > milliseconds
    }

    /// How much longer the last holder may believe that it holds the lease.
    pub(crate) fn left_at(&self, milliseconds: u64) -> Duration {
        Duration::from_millis(self.until.saturating_sub(milliseconds))
    }
}

pub(crate) fn object_of(task: &str) -> String {
    format!("{KIND}:{task}")
}

pub(crate) async fn read(client: &Client, task: &str, at: Option<&str>) -> Result<Option<Stored>> {
    let found = client.get(&object_of(task), at).await?;
    Ok(found.map(|object| serde_json::from_value(object.fields)).transpose()?)
}

/// The lease as it was opened.
pub(crate) async fn read_first(client: &Client, task: &str) -> Result<Stored> {
    let first = Page { limit: Some(1), ..Page::default() };
    let entry = client.history_page(&object_of(task), first).await?.pop();
    Ok(serde_json::from_value(entry.context("the lease is gone")?.fields)?)
}

/// Every task that a worker has ever run, such as `feed.warehouse`, with its lease.
pub async fn list(client: &Client) -> Result<Vec<(String, Stored)>> {
    let (mut leases, mut after) = (Vec::new(), None::<String>);
    loop {
        let cursor = Cursor { after: after.as_deref(), ..Cursor::default() };
        let page = client.list(KIND, cursor).await.map_err(explain)?;
        for object in page.objects {
            leases
                .push((object.id[KIND.len() + 1..].into(), serde_json::from_value(object.fields)?));
        }
        after = page.next;
        if after.is_none() {
            return Ok(leases);
        }
    }
}

#[derive(Debug)]
struct NotInstalled;

impl std::fmt::Display for NotInstalled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("this cluster lacks the worker's program; run `hopwire worker install` once")
    }
}

fn explain(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    if code_of(&error) == Some("unknown_kind") { error.context(NotInstalled) } else { error }
}

/// Something that one worker does at a time.
pub(crate) trait Task: Sync {
    /// Such as `feed.warehouse`.
    fn name(&self) -> String;

    /// Returns once there is work. A task without any holds no lease, and so writes nothing.
    fn await_work(&self, _worker: &Worker) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// Where a task that has never run begins.
    fn start(&self, _worker: &Worker) -> impl Future<Output = Result<Progress>> + Send {
        async { Ok(Progress::default()) }
    }

    /// It is dropped when the lease is lost.
    fn work(&self, worker: &Worker, lease: &Lease) -> impl Future<Output = Result<()>> + Send;
}

/// Does `task` whenever this worker can have its lease, until the process stops or meets a fatal error.
pub(crate) async fn serve(worker: &Worker, task: &impl Task) -> Result<()> {
    let (name, mut pauses) = (task.name(), Pauses::default());
    let metrics = worker.metrics.of(&name);
    let mut has_failed = false;
    loop {
        let take = async {
            // The lease may show that failure, and only its holder can say that it is over.
            if !has_failed {
                task.await_work(worker).await?;
            }
            Lease::take(worker, task, &metrics).await
        };
        let ended = match worker.unless_stopping(take).await {
            Some(Ok(lease)) => lease.hold_during(worker, task).await,
            Some(Err(error)) => Err(error),
            None => return Ok(()),
        };
        has_failed = ended.is_err();
        match ended {
            Ok(()) => {}
            Err(error) if is_fatal(&error) || error.is::<NotInstalled>() => {
                return Err(error.context(name));
            }
            Err(error) => {
                tracing::warn!(task = name, "{error:#}");
                metrics.show_failing(true);
                worker.unless_stopping(sleep(pauses.next().min(worker.lease_span))).await;
            }
        }
    }
}

/// One worker's tenure of a task.
pub(crate) struct Lease {
    client: Client,
    task: String,
    holder: String,
    span: Duration,
    /// When the request that took the lease was sent.
    taken: Instant,
    /// The progress to save next, and the number of saves that have been sent.
    unsaved: Mutex<(Progress, u64)>,
    pub metrics: TaskMetrics,
}

impl Lease {
    /// Waits while another worker holds it. That only reads, since even a refusal is kept for ever.
    async fn take(worker: &Worker, task: &impl Task, metrics: &TaskMetrics) -> Result<Self> {
        let (client, name, span) = (&worker.client, task.name(), worker.lease_span);
        let object = object_of(&name);
        loop {
            let Some(stored) = read(client, &name, None).await? else {
                let Progress { cursor, era, .. } = task.start(worker).await?;
                let arguments = json!({"cursor": cursor, "era": era});
                match client.send(&object, "open", &arguments).await {
                    Outcome::Refused(_) => sleep(LOOK_EVERY).await,
                    outcome => drop(committed(outcome).map_err(explain)?),
                }
                continue;
            };
            metrics.show(&stored.progress);
            if !stored.is_held_at(client.time_told()) {
                let (holder, taken) = (fresh_key(), Instant::now());
                let arguments = json!({"holder": holder, "span": span.as_millis() as u64});
                let outcome = client.send(&object, "take", &arguments).await;
                if !matches!(outcome, Outcome::Refused(_)) {
                    // The last holder may have saved since the first read.
                    let stored = read(client, &name, Some(&committed(outcome)?.history_id)).await?;
                    let unsaved = Mutex::new((stored.context("the lease is gone")?.progress, 0));
                    let (client, metrics) = (client.clone(), metrics.clone());
                    return Ok(Self { client, task: name, holder, span, taken, unsaved, metrics });
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn hold_during(&self, worker: &Worker, task: &impl Task) -> Result<()> {
        tracing::info!(task = self.task, "this worker has taken the task");
        self.metrics.held.set(1);
        let held = async {
            tokio::select! {
                // First, so that a process that was paused does nothing more once its lease has run out.
                biased;
                Err(lost) = self.renew() => Err(lost),
                worked = task.work(worker, self) => {
                    worked.inspect_err(|error| self.note_problem(format_args!("{error:#}"), ""))
                }
            }
        };
        let ended = worker.unless_stopping(held).await.unwrap_or(Ok(()));
        self.metrics.held.set(0);
        // If this fails, the lease runs out by itself.
        let _ = timeout(GIVE_UP_WITHIN, self.save(Duration::ZERO)).await;
        ended
    }

    async fn renew(&self) -> Result<Infallible> {
        let (mut renewed, mut saved) = (self.taken, self.progress());
        loop {
            let save_when_due = async {
                while self.progress() == saved && renewed.elapsed() < self.span / 3 {
                    sleep(LOOK_EVERY / 5).await;
                }
                sleep_until(renewed + SAVE_EVERY).await;
                let sent = Instant::now();
                self.save(self.span).await.map(|progress| (sent, progress))
            };
            (renewed, saved) = tokio::select! {
                biased;
                () = sleep_until(renewed + self.span) => {
                    return Err(anyhow!("the lease ran out before the cluster renewed it"));
                }
                done = save_when_due => done?,
            };
        }
    }

    async fn save(&self, span: Duration) -> Result<Progress> {
        let (progress, saves) = {
            let mut unsaved = self.unsaved.lock();
            unsaved.1 += 1;
            unsaved.clone()
        };
        let mut arguments = json!(progress);
        arguments["holder"] = json!(self.holder);
        (arguments["saves"], arguments["span"]) = (json!(saves), json!(span.as_millis() as u64));
        committed(self.client.send(&object_of(&self.task), "save", &arguments).await)?;
        Ok(progress)
    }

    pub fn progress(&self) -> Progress {
        self.unsaved.lock().0.clone()
    }

    /// The change is saved within about a second.
    pub fn update(&self, change: impl FnOnce(&mut Progress)) {
        let progress = &mut self.unsaved.lock().0;
        change(progress);
        self.metrics.show(progress);
    }

    pub fn note_problem(&self, problem: impl std::fmt::Display, stuck_at: &str) {
        let problem = problem.to_string().chars().take(PROBLEM_CHARACTERS_MAX).collect();
        self.update(|progress| (progress.problem, progress.stuck_at) = (problem, stuck_at.into()));
    }

    pub fn note_recovery(&self) {
        self.note_problem("", "");
    }
}
