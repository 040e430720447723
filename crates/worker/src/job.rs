//! Jobs: a handler that runs exactly once on every object of a kind.
//!
//! The TypeScript SDK declares the kinds and messages, in `sdk/typescript/src/jobs`. A run has a cut and
//! some cursors. A *step* visits a few objects and moves a cursor in one transaction, and is refused
//! unless it names that cursor's present mark. So no key, lease or worker has to be trusted to avoid a repeat.
//! The worker's part is to leave out no object, and to keep a pace that the cluster can bear.

mod declared;
mod orders;
mod pace;
mod schedule;
mod sizes;
mod steps;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_client::{Client, Outcome};
use hopwire_model::Time;
use parking_lot::Mutex;
use serde_json::{Map, Value, json};
use tokio::time::sleep;

pub use self::declared::{Declared, JobName, check_schedules, declared_jobs};
pub use self::orders::{Failure, Place, Run, RunName, Start, State, StoredJob};
use self::sizes::FirstSize;
use crate::Worker;
use crate::lease::{self, Lease, Task};
use crate::retry::committed;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A job that this worker's file names.
pub(crate) struct Job {
    pub name: JobName,
    /// These three are for its scheduled runs.
    pub args: Value,
    pub conditions: Map<String, Value>,
    pub rate: u32,
    /// As of one version of the catalog.
    pub declared: Mutex<Option<(u64, Arc<Declared>)>>,
    pub first_size: FirstSize,
}

/// What a job needs next.
enum Need {
    Opening,
    /// The program's schedule is not the one that the job's object has.
    Rescheduling,
    ScheduledRun(Time),
    Steps(RunName, Box<Run>),
}

pub(crate) async fn run(worker: Arc<Worker>, job: Job) -> Result<()> {
    lease::serve(&worker, &job).await
}

impl Task for Job {
    fn name(&self) -> String {
        format!("job.{}", self.name)
    }

    async fn await_work(&self, worker: &Worker) -> Result<()> {
        while self.need(worker).await?.is_none() {
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn work(&self, worker: &Worker, lease: &Lease) -> Result<()> {
        let client = &worker.client;
        while let Some((need, declared)) = self.need(worker).await? {
            match need {
                Need::Opening => self.name.open(client).await?,
                Need::Rescheduling => {
                    let message = self.name.message("schedule");
                    committed(client.send(&self.name.object(), &message, &json!({})).await)?;
                }
                Need::ScheduledRun(instant) => self.start_at(client, &declared, instant).await?,
                Need::Steps(name, run) => self.drive(client, lease, &declared, &name, &run).await?,
            }
        }
        lease.note_recovery();
        Ok(())
    }
}

impl Job {
    async fn declared(&self, client: &Client) -> Result<Arc<Declared>> {
        let version = client.catalog_version().await?;
        if let Some((_, known)) = self.declared.lock().as_ref().filter(|it| it.0 == version) {
            return Ok(known.clone());
        }
        let declared = Arc::new(Declared::find(client, &self.name).await?);
        *self.declared.lock() = Some((version, declared.clone()));
        Ok(declared)
    }

    async fn need(&self, worker: &Worker) -> Result<Option<(Need, Arc<Declared>)>> {
        let (client, metrics) = (&worker.client, worker.metrics.of(&self.name()));
        let declared = self.declared(client).await?;
        if declared.schedule.is_some() {
            // This shows a mistake now, and not when the first run is due.
            self.scheduled_start(&declared, None)?;
        }
        let Some(stored) = self.name.read(client).await? else {
            return Ok(Some((Need::Opening, declared)));
        };
        let mut is_paused = false;
        let need = if stored.schedule != declared.schedule_text() {
            Some(Need::Rescheduling)
        } else if let Some(name) = stored.open_runs(&self.name).next() {
            let run = name.read(client).await?;
            is_paused = run.state == State::Paused;
            (run.state == State::Running).then(|| Need::Steps(name, run.into()))
        } else {
            let is_due = |instant: &Time| instant.millisecond() < client.time_told();
            declared.next_run(&stored).filter(is_due).map(Need::ScheduledRun)
        };
        if need.is_none() {
            metrics.show_failing(is_paused);
        }
        Ok(need.map(|need| (need, declared)))
    }

    fn scheduled_start(&self, declared: &Declared, instant: Option<Time>) -> Result<Start> {
        let start = declared.start(&self.args, &self.conditions, self.rate, instant);
        start.with_context(|| format!("[job.{}] in the worker's file", self.name))
    }

    async fn start_at(&self, client: &Client, declared: &Declared, instant: Time) -> Result<()> {
        let start = self.scheduled_start(declared, Some(instant))?;
        settle(client.send(&self.name.object(), &self.name.message("start"), &start).await).await
    }

    /// Returns when the run has ended, or has to be read again.
    async fn drive(
        &self,
        client: &Client,
        lease: &Lease,
        declared: &Declared,
        name: &RunName,
        run: &Run,
    ) -> Result<()> {
        if run.version.is_empty() {
            return settle(name.send(client, "begin", json!({"version": declared.version})).await)
                .await;
        }
        let await_change = async {
            while self.declared(client).await?.version == run.version {
                sleep(LOOK_EVERY).await;
                // A pause and a resumption can both fall between two steps, so that none is refused.
                let latest = name.read(client).await?;
                if (latest.rate, &latest.version) != (run.rate, &run.version) {
                    return Ok(steps::Stop::Stale);
                }
            }
            Ok(steps::Stop::Pause("its program was deployed or rolled back".into()))
        };
        let stop: Result<_> = match declared.version == run.version {
            true => tokio::select! {
                stop = steps::take_all(client, lease, declared, name, run, &self.first_size) => stop,
                stop = await_change => stop,
            },
            false => await_change.await,
        };
        match stop? {
            steps::Stop::End(marks) => {
                tracing::info!(run = %name, "every object has been visited");
                settle(name.send(client, "finish", json!({"marks": marks})).await).await
            }
            steps::Stop::Pause(reason) => {
                tracing::warn!(run = %name, "the run is paused, because {reason}");
                settle(name.send(client, "pause", json!({"reason": reason})).await).await
            }
            steps::Stop::Stale => {
                sleep(LOOK_EVERY).await;
                Ok(())
            }
        }
    }
}

/// An operator or another worker may have come first, which the next look at the job shows.
async fn settle(outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Refused(it) if matches!(&*it.code, steps::STALE | "wrong_state") => {
            sleep(LOOK_EVERY).await;
        }
        outcome => drop(committed(outcome)?),
    }
    Ok(())
}
