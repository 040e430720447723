//! Makes the calls that programs have asked for, and sends each answer back.
//!
//! A call is an object of the kind `NAME_call`, which `sdk/typescript/src/calls.ts` declares. The
//! message `answer` destroys it and posts its letter in one transaction. So a call is made again
//! until that has committed, and exactly one letter follows, however many workers have made it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use chrono::DateTime;
use hopwire_client::{Client, Cursor, Listed, Outcome, Search};
use hopwire_model::json;
use hopwire_model::schema::{Kind, Type};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Worker;
use crate::lease::{self, Lease, Task};
use crate::retry::{Pauses, committed, is_fatal};
use crate::webhook::Webhook;

const INDEX: &str = "waiting";
const PAGE_CALLS: u32 = 1000;
/// A pass over the waiting calls is followed by this pause, for each page that it read.
const PAUSE_FOR_A_PAGE: Duration = Duration::from_millis(50);
/// A page is then read again, so that no call is made long after an operator has ended it.
const PAGE_LASTS: Duration = Duration::from_secs(2);
/// Calls that are being made, or whose answers are being committed.
const UNDER_WAY_MAX: usize = 2000;

pub struct Endpoint {
    pub name: String,
    pub webhook: Arc<Webhook>,
    /// The most requests that it is sent at once.
    pub concurrency: usize,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Call {
    key: String,
    give_up_at: String,
    args: Value,
}

/// What this worker knows of a call that the index lists.
enum Known {
    UnderWay(Pauses),
    Failed {
        until: Instant,
        pauses: Pauses,
    },
    /// A page that was read before its end may still list it.
    Ended,
}

/// A try that has failed, and how long the endpoint has asked to be left alone.
type Tried = Result<(), (anyhow::Error, Duration)>;

/// The calls of one tenure.
struct Calls<'a> {
    endpoint: &'a Endpoint,
    client: &'a Client,
    lease: &'a Lease,
    returns: Arc<Type>,
    requests: Arc<Semaphore>,
    known: HashMap<String, Known>,
    tries: JoinSet<(String, Tried)>,
}

pub async fn run(worker: Arc<Worker>, endpoint: Endpoint) -> Result<()> {
    lease::serve(&worker, &endpoint).await
}

impl Task for Endpoint {
    fn name(&self) -> String {
        format!("endpoint.{}", self.name)
    }

    async fn work(&self, worker: &Worker, lease: &Lease) -> Result<()> {
        let mut calls = Calls {
            endpoint: self,
            client: &worker.client,
            lease,
            returns: self.returns(&worker.client).await?.into(),
            requests: Semaphore::new(self.concurrency).into(),
            known: HashMap::new(),
            tries: JoinSet::new(),
        };
        loop {
            let pages = calls.pass().await?;
            sleep(pages * PAUSE_FOR_A_PAGE).await;
        }
    }
}

impl Endpoint {
    fn kind(&self) -> String {
        format!("{}_call", self.name)
    }

    /// The type of its answers. Letters carry those, so no deployment can add a member to it.
    async fn returns(&self, client: &Client) -> Result<Type> {
        let programs = client.programs().await?;
        let kinds = programs["programs"].as_array().into_iter().flatten();
        let mut kinds = kinds.filter_map(|program| program["kinds"].as_array()).flatten();
        let kind =
            kinds.find(|kind| kind["name"] == self.kind()).map(Kind::deserialize).transpose()?;
        let answer = kind.as_ref().and_then(|kind| kind.message("answer")?.parameters.first());
        let answer =
            answer.with_context(|| format!("no program declares the endpoint {}", self.name))?;
        Ok(answer.r#type.clone())
    }
}

impl Calls<'_> {
    /// Tries each waiting call that is due, oldest first. Gives the number of pages that it read.
    async fn pass(&mut self) -> Result<u32> {
        let (kind, mut listed) = (self.endpoint.kind(), HashSet::new());
        let (mut after, mut pages) = (None::<String>, 0);
        'pages: while pages == 0 || after.is_some() {
            let cursor = Cursor { after: after.as_deref(), limit: Some(PAGE_CALLS), at: None };
            let page = self.client.page(&kind, INDEX, &Search::default(), cursor).await?;
            let read = Instant::now();
            for object in page.objects {
                self.note_ends().await?;
                let id = object.id.clone();
                if !listed.contains(&id) && self.is_due(&id) {
                    let permit = self.requests.clone().acquire_owned().await?;
                    if read.elapsed() > PAGE_LASTS {
                        continue 'pages;
                    }
                    self.start(object, permit)?;
                }
                listed.insert(id);
            }
            (after, pages) = (page.next, pages + 1);
        }
        self.note_ends().await?;
        self.known.retain(|id, known| matches!(known, Known::UnderWay(_)) || listed.contains(id));
        let is_troubled = |known: &Known| match known {
            Known::UnderWay(pauses) => pauses.has_begun(),
            known => matches!(known, Known::Failed { .. }),
        };
        if !self.known.values().any(is_troubled) {
            self.lease.note_recovery();
        }
        Ok(pages)
    }

    fn is_due(&self, id: &str) -> bool {
        let has_paused = |known: &Known| matches!(known, Known::Failed { until, .. } if *until <= Instant::now());
        self.known.get(id).is_none_or(has_paused)
    }

    /// A call whose time is up is given up with no further request.
    fn start(
        &mut self,
        Listed { id, fields, .. }: Listed,
        permit: OwnedSemaphorePermit,
    ) -> Result<()> {
        let pauses = match self.known.remove(&id) {
            Some(Known::Failed { pauses, .. }) => pauses,
            _ => Pauses::default(),
        };
        let call: Call = serde_json::from_value(fields)?;
        let deadline = DateTime::parse_from_rfc3339(&call.give_up_at)?.timestamp_millis();
        let permit = ((self.client.time_told() as i64) < deadline).then_some(permit);
        self.known.insert(id.clone(), Known::UnderWay(pauses));
        let (client, webhook, returns) =
            (self.client.clone(), self.endpoint.webhook.clone(), self.returns.clone());
        self.tries.spawn(async move {
            let tried = async {
                let answer = match permit {
                    Some(permit) => ask(&webhook, &call, &returns, permit).await?,
                    None => {
                        tracing::warn!(call = id, "its time is up, and its outcome is unknown");
                        Value::Null
                    }
                };
                match client.send(&id, "answer", &json!({"answer": answer})).await {
                    Outcome::Refused(refused) if refused.code == "not_found" => Ok(()),
                    outcome => {
                        committed(outcome).map(drop).map_err(|error| (error, Duration::ZERO))
                    }
                }
            };
            (id.clone(), tried.await)
        });
        Ok(())
    }

    /// It waits only while too many tries are under way.
    async fn note_ends(&mut self) -> Result<()> {
        loop {
            let ended = match self.tries.len() >= UNDER_WAY_MAX {
                true => self.tries.join_next().await,
                false => self.tries.try_join_next(),
            };
            let Some((id, tried)) = ended.transpose()? else { return Ok(()) };
            let known = match (tried, self.known.remove(&id)) {
                (Err((error, _)), _) if is_fatal(&error) => return Err(error),
                (Err((error, retry_after)), Some(Known::UnderWay(mut pauses))) => {
                    if !pauses.has_begun() {
                        tracing::warn!(call = id, "{error:#}");
                    }
                    self.lease.note_problem(format_args!("{error:#}"), "");
                    Known::Failed { until: Instant::now() + pauses.next().max(retry_after), pauses }
                }
                _ => {
                    self.lease.metrics.done.inc();
                    Known::Ended
                }
            };
            self.known.insert(id, known);
        }
    }
}

/// The permit ends with the request, and not with the commit of its answer.
async fn ask(
    webhook: &Webhook,
    call: &Call,
    returns: &Type,
    _permit: OwnedSemaphorePermit,
) -> Result<Value, (anyhow::Error, Duration)> {
    let posted = webhook.post(&call.key, call.args.to_string().into()).await;
    let body = posted.map_err(|failure| (anyhow!(failure.text), failure.retry_after))?;
    let answer = body.and_then(|body| answer_in(&body, returns));
    answer.ok_or_else(|| {
        (anyhow!("the answer is not JSON of the type `returns`, within 64 KiB"), Duration::ZERO)
    })
}

/// An empty body stands for `{}`.
fn answer_in(body: &[u8], returns: &Type) -> Option<Value> {
    let body = hopwire_model::text::trimmed(str::from_utf8(body).ok()?);
    let mut answer = json::parse(if body.is_empty() { "{}" } else { body }.as_bytes()).ok()?;
    drop_undeclared(&mut answer, returns);
    // Null would give the call up.
    returns.respell(&answer).filter(|answer| !answer.is_null())
}

/// Other systems add members to their answers without asking.
fn drop_undeclared(value: &mut Value, r#type: &Type) {
    match (r#type, value) {
        (Type::Optional(inner), value) => drop_undeclared(value, inner),
        (Type::Array(inner), Value::Array(all)) => {
            all.iter_mut().for_each(|it| drop_undeclared(it, inner))
        }
        (Type::Map(inner), Value::Object(all)) => {
            all.values_mut().for_each(|it| drop_undeclared(it, inner))
        }
        (Type::Record(members), Value::Object(given)) => given.retain(|name, value| {
            let member = members.iter().find(|member| member.name == *name);
            member.inspect(|member| drop_undeclared(value, &member.r#type)).is_some()
        }),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_keeps_what_is_declared_and_must_have_all_of_that() {
        let leg = json!({"array": {"record": [{"name": "amount", "type": "i64"}]}});
        let returns =
            json!({"optional": {"record": [{"name": "legs", "type": leg, "default": "[]"}]}});
        let answer = |body: &str| answer_in(body.as_bytes(), &Type::deserialize(&returns).unwrap());
        let more =
            "\u{feff}{\"id\": 1.5, \"legs\": [{\"amount\": 9007199254740993, \"to\": null}]}\r\n";
        assert_eq!(answer(more), Some(json!({"legs": [{"amount": 9007199254740993_i64}]})));
        assert_eq!(answer(""), Some(json!({"legs": []})));
        for body in ["null", "OK", "[]", r#"{"legs": [{}]}"#, r#"{"legs": [{"amount": 1.5}]}"#] {
            assert_eq!(answer(body), None, "{body}");
        }
    }
}
