//! What a deployed program says of its jobs.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hopwire_client::{Client, fresh_key};
use hopwire_model::schema::{Field, Kind, Message, Type};
use hopwire_model::{ObjectId, Rfc3339, Schema, Time};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::orders::{Start, StoredJob};
use super::schedule::Schedule;

const NAME_BYTES_MAX: usize = 48;

/// `KIND.JOB`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobName {
    pub(super) kind: String,
    pub(super) job: String,
}

pub struct Declared {
    pub name: JobName,
    /// The hash of the program that is in force.
    pub(super) version: String,
    pub(super) schedule: Option<Schedule>,
    /// The kind that it visits, as a listing shows it. After a rollback, that is by a later version.
    listed: Kind,
    /// Stands for the job, to check arguments.
    message: Message,
}

impl FromStr for JobName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_sound = |(kind, job): &(&str, &str)| {
            ObjectId::kind_of(&format!("{kind}_job:{job}")).is_some()
                && !kind.is_empty()
                && job.len() <= NAME_BYTES_MAX
                && job.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
        };
        let parts = text.trim().split_once('.').filter(is_sound);
        let (kind, job) = parts.context("write a job as KIND.JOB, such as account.accrue")?;
        Ok(Self { kind: kind.into(), job: job.into() })
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.kind, self.job)
    }
}

impl JobName {
    pub fn object(&self) -> String {
        format!("{}_job:{}", self.kind, self.job)
    }

    /// `start`, `step` or `schedule`, of which each job has its own.
    pub fn message(&self, ending: &str) -> String {
        format!("{}-{ending}", self.job)
    }
}

/// The jobs of every program that is in force. Each comes with an error if its schedule is not sound.
pub async fn declared_jobs(client: &Client) -> Result<Vec<(JobName, Result<Declared>)>> {
    #[derive(Deserialize)]
    struct Program {
        hash: String,
        kinds: Vec<Kind>,
        stored: Option<Vec<Kind>>,
    }
    let programs: Vec<Program> =
        serde_json::from_value(client.programs().await?["programs"].take())?;
    let jobs =
        |it: &Program| jobs_in(&it.kinds, it.stored.as_deref().unwrap_or_default(), &it.hash);
    Ok(programs.iter().flat_map(jobs).collect())
}

/// For the build, since the SDK has no parser for schedules.
pub fn check_schedules(schema: &Schema) -> Result<()> {
    jobs_in(&schema.kinds, &[], "").into_iter().try_for_each(|(_, declared)| declared.map(drop))
}

/// `stored` has the kinds of a later version that was rolled back, if there is one.
fn jobs_in(kinds: &[Kind], stored: &[Kind], version: &str) -> Vec<(JobName, Result<Declared>)> {
    let jobs_of = |visited: &Kind| {
        let holder = kinds.iter().find(|it| it.name.strip_suffix("_job") == Some(&visited.name))?;
        let jobs = holder.messages.iter().filter_map(|start| {
            let job = start.name.strip_suffix("-start")?.into();
            let name = JobName { kind: visited.name.to_string(), job };
            let Type::Record(parameters) = parameter(start, "args")?.r#type.clone() else {
                return None;
            };
            let shown = holder.message(&name.message("schedule"))?;
            let text = |key| Some(parameter(shown, key)?.default_json()?.as_str()?.to_owned());
            let (cron, zone) = (text("cron")?, text("zone")?);
            let schedule = (!cron.is_empty()).then(|| Schedule::new(&cron, &zone)).transpose();
            let declared =
                schedule.with_context(|| format!("the job {name}")).map(|schedule| Declared {
                    name: name.clone(),
                    version: version.into(),
                    schedule,
                    listed: stored
                        .iter()
                        .find(|it| it.name == visited.name)
                        .unwrap_or(visited)
                        .clone(),
                    message: Message { parameters, ..Message::default() },
                });
            Some((name, declared))
        });
        Some(Vec::from_iter(jobs))
    };
    kinds.iter().filter_map(jobs_of).flatten().collect()
}

fn parameter<'a>(message: &'a Message, name: &str) -> Option<&'a Field> {
    message.parameters.iter().find(|parameter| parameter.name == name)
}

impl Declared {
    pub async fn find(client: &Client, name: &JobName) -> Result<Self> {
        let mut jobs = declared_jobs(client).await?;
        if let Some(position) = jobs.iter().position(|(known, _)| known == name) {
            return jobs.swap_remove(position).1;
        }
        let known = Vec::from_iter(jobs.iter().map(|(known, _)| known.to_string())).join(", ");
        bail!(
            "no program declares the job {name}; the jobs are: {}",
            if jobs.is_empty() { "none" } else { &known }
        )
    }

    /// As a job's object stores it. Empty if there is none.
    pub fn schedule_text(&self) -> &str {
        self.schedule.as_ref().map_or("", |schedule| &schedule.text)
    }

    /// The instant of the first scheduled run that has not been started. It may have passed.
    pub fn next_run(&self, stored: &StoredJob) -> Option<Time> {
        let schedule = self.schedule.as_ref().filter(|it| it.text == stored.schedule)?;
        schedule.next_after(stored.scheduled_through.as_ref()?.parse().ok()?)
    }

    /// Checks everything that an operator gives. `scheduled` is the instant of a scheduled run.
    pub fn start(
        &self,
        args: &Value,
        conditions: &Map<String, Value>,
        rate: u32,
        scheduled: Option<Time>,
    ) -> Result<Start> {
        self.check_arguments(args)?;
        Ok(Start {
            args: args.clone(),
            r#where: Value::from(self.respell(conditions)?).to_string(),
            rate,
            mark: fresh_key(),
            scheduled: scheduled.map(Rfc3339),
            schedule: self.schedule_text().into(),
        })
    }

    pub(super) fn check_arguments(&self, args: &Value) -> Result<()> {
        Ok(self.message.encode_arguments(args).map(drop)?)
    }

    /// Each name and value as a listing shows it, so that equal values compare equal. A field can be
    /// given by any name that it has had.
    pub(super) fn respell(&self, conditions: &Map<String, Value>) -> Result<Map<String, Value>> {
        let respell = |(name, value): (&String, &Value)| {
            let is_named = |it: &&Field| self.listed.names_of(&it.name).any(|had| had == name);
            let field = self.listed.fields.iter().find(is_named).ok_or_else(|| {
                let known =
                    Vec::from_iter(self.listed.fields.iter().map(|field| field.name.as_str()));
                anyhow!("{} has no field {name:?}; it has: {}", self.name.kind, known.join(", "))
            })?;
            let r#type = if field.r#type == Type::Tally { &Type::I64 } else { &field.r#type };
            // On a command line, the string 17 looks like a number.
            let spelled =
                r#type.respell(value).or_else(|| r#type.respell(&value.to_string().into()));
            let spelled = spelled.with_context(|| format!("{name} can never be {value}"))?;
            anyhow::Ok((field.name.to_string(), spelled))
        };
        let respelled: Map<_, _> = conditions.iter().map(respell).collect::<Result<_>>()?;
        ensure!(respelled.len() == conditions.len(), "two conditions name the same field");
        Ok(respelled)
    }
}
