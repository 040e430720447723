//! Makes the calls that programs have asked for, and sends each answer back.
//!
//! A call is an object of the kind `NAME_call`, which `sdk/typescript/src/calls.ts` declares. The
//! message `answer` destroys it and posts its letter in one transaction. So a call is made again
//! until that has committed, and exactly one letter follows, however many workers have made it.

mod turns;
mod waiting;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use chrono::DateTime;
use hopwire_client::{Client, Listed, Outcome};
use hopwire_model::json;
use hopwire_model::schema::Type;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::turns::{Turn, Turns};
use self::waiting::Page;
use crate::Worker;
use crate::lease::{self, Lease, Task};
use crate::retry::{Pauses, committed, is_fatal};
use crate::webhook::Webhook;

/// No request is begun while this many answers are being committed.
const COMMITTING_MAX: usize = 2000;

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
    caller: Caller,
    give_up_at: String,
    args: Value,
}

#[derive(Deserialize)]
struct Caller {
    name: String,
}

/// What this worker knows of a call that has been listed.
struct Known {
    stage: Stage,
    pauses: Pauses,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// From when it was first listed, or from the end of its last pause.
    Due(Instant),
    UnderWay,
    /// A page that was read before its end may still list it.
    Ended,
}

/// A try that has failed, and how long the endpoint has asked to be left alone.
type Tried<T> = Result<T, (anyhow::Error, Duration)>;

/// The calls of one tenure.
struct Calls<'a> {
    endpoint: &'a Endpoint,
    client: &'a Client,
    lease: &'a Lease,
    known: HashMap<String, Known>,
    /// The ids in this pass's pages so far.
    listed: HashSet<String>,
    turns: Turns<(Call, Arc<Type>)>,
    requests: JoinSet<Turn<Tried<Value>>>,
    commits: JoinSet<(String, Tried<()>)>,
}

pub async fn run(worker: Arc<Worker>, endpoint: Endpoint) -> Result<()> {
    lease::serve(&worker, &endpoint).await
}

impl Task for Endpoint {
    fn name(&self) -> String {
        format!("endpoint.{}", self.name)
    }

    async fn work(&self, worker: &Worker, lease: &Lease) -> Result<()> {
        // Reading never waits for a request, or one firm's slow calls would hide the others'.
        let ((sender, mut pages), mut reader) = (mpsc::channel(1), JoinSet::new());
        reader.spawn(waiting::read(worker.client.clone(), self.name.clone(), sender));
        let mut calls = Calls {
            endpoint: self,
            client: &worker.client,
            lease,
            known: HashMap::new(),
            listed: HashSet::new(),
            turns: Turns::new(self.concurrency),
            requests: JoinSet::new(),
            commits: JoinSet::new(),
        };
        loop {
            tokio::select! {
                Some(failed) = reader.join_next() => match failed?? {},
                Some(page) = pages.recv() => calls.note_page(page)?,
                Some(asked) = calls.requests.join_next() => calls.commit_answer(asked?)?,
                Some(ended) = calls.commits.join_next() => {
                    let (id, tried) = ended?;
                    calls.note_end(&id, tried)?;
                }
            }
            while calls.commits.len() < COMMITTING_MAX
                && let Some(turn) = calls.turns.take()
            {
                calls.start(turn)?;
            }
        }
    }
}

impl Calls<'_> {
    fn note_page(&mut self, Page { calls, read, ends_pass, returns }: Page) -> Result<()> {
        for Listed { id, fields, .. } in calls {
            let new = || Known { stage: Stage::Due(read), pauses: Pauses::default() };
            if let Stage::Due(due) = self.known.entry(id.clone()).or_insert_with(new).stage
                && due <= read
            {
                let call: Call = serde_json::from_value(fields)?;
                let (caller, call) = (call.caller.name.clone(), (call, returns.clone()));
                self.turns.offer(Turn { caller, id: id.clone(), call }, due, read);
            }
            self.listed.insert(id);
        }
        self.turns.forget_old_listings();
        if ends_pass {
            let listed = std::mem::take(&mut self.listed);
            self.known.retain(|id, known| known.stage == Stage::UnderWay || listed.contains(id));
            if !self.known.values().any(|it| it.stage != Stage::Ended && it.pauses.has_begun()) {
                self.lease.note_recovery();
            }
        }
        Ok(())
    }

    /// A call whose time is up is given up with no further request.
    fn start(&mut self, turn: Turn<(Call, Arc<Type>)>) -> Result<()> {
        let Turn { caller, id, call: (call, returns) } = turn;
        // If the last pass did not list it, somebody else has ended it.
        let Some(known) = self.known.get_mut(&id).filter(|it| matches!(it.stage, Stage::Due(_)))
        else {
            self.turns.end(&caller);
            return Ok(());
        };
        known.stage = Stage::UnderWay;
        let deadline = DateTime::parse_from_rfc3339(&call.give_up_at)?.timestamp_millis();
        let has_time = (self.client.time_told() as i64) < deadline;
        let webhook = self.endpoint.webhook.clone();
        self.requests.spawn(async move {
            if !has_time {
                tracing::warn!(call = id, "its time is up, and its outcome is unknown");
                return Turn { caller, id, call: Ok(Value::Null) };
            }
            Turn { caller, id, call: ask(&webhook, &call, &returns).await }
        });
        Ok(())
    }

    /// A call gives up its place when its request ends, and not when its answer has committed.
    fn commit_answer(&mut self, Turn { caller, id, call }: Turn<Tried<Value>>) -> Result<()> {
        self.turns.end(&caller);
        let (client, answer) = match call {
            Ok(answer) => (self.client.clone(), answer),
            Err(failure) => return self.note_end(&id, Err(failure)),
        };
        self.commits.spawn(async move {
            let tried = match client.send(&id, "answer", &json!({"answer": answer})).await {
                Outcome::Refused(refused) if refused.code == "not_found" => Ok(()),
                outcome => committed(outcome).map(drop).map_err(|error| (error, Duration::ZERO)),
            };
            (id, tried)
        });
        Ok(())
    }

    fn note_end(&mut self, id: &str, tried: Tried<()>) -> Result<()> {
        let known = self.known.get_mut(id).expect("a call that is under way stays known");
        known.stage = match tried {
            Err((error, _)) if is_fatal(&error) => return Err(error),
            Err((error, retry_after)) => {
                if !known.pauses.has_begun() {
                    tracing::warn!(call = id, "{error:#}");
                }
                self.lease.note_problem(format_args!("{error:#}"), "");
                Stage::Due(Instant::now() + known.pauses.next().max(retry_after))
            }
            Ok(()) => {
                self.lease.metrics.done.inc();
                Stage::Ended
            }
        };
        Ok(())
    }
}

async fn ask(webhook: &Webhook, call: &Call, returns: &Type) -> Tried<Value> {
    let posted = webhook.post(&call.key, call.args.to_string().into()).await;
    let body = posted.map_err(|failure| (anyhow!(failure.text), failure.retry_after))?;
    let unusable = |why: &str| (anyhow!("the answer {why}"), Duration::ZERO);
    let body = body.ok_or_else(|| unusable("broke off, or is longer than 64 KiB"))?;
    answer_in(&body, returns).ok_or_else(|| unusable("is not JSON of the type `returns`"))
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
