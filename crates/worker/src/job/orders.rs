//! Reading a job's runs, and sending them messages. The SDK's `runs.ts` describes each field.

use std::fmt;

use anyhow::{Result, bail};
use hopwire_client::{Client, Outcome, Verdict};
use hopwire_model::Rfc3339;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::JobName;
use crate::retry::committed;

/// `KIND.JOB.NUMBER`, or with the instant of a scheduled run in place of the number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunName {
    pub job: JobName,
    /// Without the kind, as the program has it.
    pub own: String,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StoredJob {
    pub(super) schedule: String,
    pub(super) scheduled_through: Option<String>,
    open: Vec<String>,
    recent: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Running,
    Paused,
    Cancelled,
    Done,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Run {
    pub cut: String,
    pub args: String,
    pub r#where: String,
    pub rate: u32,
    pub by: String,
    pub state: State,
    pub reason: String,
    pub version: String,
    pub retrying: bool,
    pub started_at: String,
    pub ended_at: Option<String>,
    pub visited: u64,
    pub gone: u64,
    pub failed: u64,
    pub cursors: Vec<Place>,
}

#[derive(Clone, Deserialize)]
pub struct Place {
    pub mark: String,
    pub after: String,
}

#[derive(Serialize, Deserialize)]
pub struct Failure {
    pub object: String,
    pub code: String,
    pub message: String,
}

/// The arguments of the message that starts a run.
#[derive(Serialize)]
pub struct Start {
    pub(super) args: Value,
    pub(super) r#where: String,
    pub(super) rate: u32,
    /// A resend must have the same one.
    pub mark: String,
    pub(super) scheduled: Option<Rfc3339>,
    pub(super) schedule: String,
}

impl JobName {
    /// `None` if no worker has seen the job, and no run has been started.
    pub async fn read(&self, client: &Client) -> Result<Option<StoredJob>> {
        let found = client.get(&self.object(), None).await?;
        Ok(found.map(|object| serde_json::from_value(object.fields)).transpose()?)
    }

    /// Creates the job's object, unless somebody else just has.
    pub async fn open(&self, client: &Client) -> Result<()> {
        match client.send(&self.object(), "open", &json!({})).await {
            Outcome::Refused(refused) if refused.code == "already_exists" => Ok(()),
            outcome => committed(outcome).map(drop),
        }
    }

    pub fn run(&self, own: &str) -> RunName {
        RunName { job: self.clone(), own: own.into() }
    }
}

impl StoredJob {
    /// In the order in which they will be run.
    pub fn open_runs<'a>(&'a self, job: &'a JobName) -> impl Iterator<Item = RunName> + 'a {
        self.open.iter().map(|own| job.run(own))
    }

    /// The last few that have ended, oldest first.
    pub fn ended_runs<'a>(&'a self, job: &'a JobName) -> impl Iterator<Item = RunName> + 'a {
        self.recent.iter().filter(|own| !self.open.contains(own)).map(|own| job.run(own))
    }
}

impl RunName {
    pub async fn read(&self, client: &Client) -> Result<Run> {
        self.ask(client, "run", json!({})).await
    }

    /// The next failures of one cursor, in order of id. There are no more once this is empty.
    pub async fn failures(
        &self,
        client: &Client,
        cursor: usize,
        after: &str,
    ) -> Result<Vec<Failure>> {
        self.ask(client, "failures", json!({"cursor": cursor, "after": after})).await
    }

    /// Sends one of the messages that all jobs share, with this run added to its `arguments`.
    pub async fn send(&self, client: &Client, message: &str, mut arguments: Value) -> Outcome {
        arguments["run"] = json!(self.own);
        client.send(&self.job.object(), message, &arguments).await
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        client: &Client,
        query: &str,
        mut arguments: Value,
    ) -> Result<T> {
        arguments["run"] = json!(self.own);
        match client.query(&self.job.object(), query, &arguments, None).await?.verdict {
            Verdict::Returned { result } => Ok(serde_json::from_value(result)?),
            Verdict::Refused { code, message } => bail!("{self}: {message} ({code})"),
        }
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.job.kind, self.own)
    }
}
