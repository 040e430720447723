//! Makes the calls that programs have asked for, and sends each answer back.
//!
//! A call is an object of the kind `NAME_call`, which `sdk/typescript/src/calls.ts` declares. The
//! message `answer` destroys it and posts its letter in one transaction. So a call is made again
//! until that has committed, and exactly one letter follows, however many workers have made it.

mod answer;
mod commits;
mod turns;
mod waiting;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use chrono::DateTime;
use hopwire_client::{Client, Listed};
use hopwire_model::schema::Type;
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::commits::Commits;
use self::turns::{Turn, Turns};
use self::waiting::Page;
use crate::Worker;
use crate::lease::{self, Lease, Task};
use crate::retry::{Pauses, is_fatal};
use crate::webhook::{Answer, Webhook};

pub struct Endpoint {
    name: String,
    webhook: Arc<Webhook>,
    under_way: Mutex<UnderWay>,
}

/// The calls that this worker has begun. They outlast a tenure.
struct UnderWay {
    turns: Turns<(Call, Arc<Type>)>,
    commits: Commits,
    /// A call gives up its place when its request ends, by sending its caller's name here.
    free_place: mpsc::UnboundedSender<String>,
    freed_places: mpsc::UnboundedReceiver<String>,
}

impl Endpoint {
    /// `concurrency` is the most requests that it is sent at once.
    pub fn new(name: String, webhook: Webhook, concurrency: usize) -> Self {
        let (free_place, freed_places) = mpsc::unbounded_channel();
        let (turns, commits) = (Turns::new(concurrency), Commits::default());
        let under_way = UnderWay { turns, commits, free_place, freed_places }.into();
        Self { name, webhook: webhook.into(), under_way }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Call {
    key: String,
    caller: Caller,
    #[serde(deserialize_with = "milliseconds")]
    give_up_at: i64,
    /// The object and the message that the answer goes to.
    on: String,
    message: String,
    args: Value,
}

fn milliseconds<'de, D: serde::Deserializer<'de>>(input: D) -> Result<i64, D::Error> {
    let time = DateTime::parse_from_rfc3339(&String::deserialize(input)?);
    Ok(time.map_err(serde::de::Error::custom)?.timestamp_millis())
}

#[derive(Deserialize)]
struct Caller {
    name: String,
}

/// What this worker knows of a call that has been listed.
struct Known {
    stage: Stage,
    pauses: Pauses,
    /// If its last try was a request, the millisecond at which it is given up, whatever its pause.
    deadline: Option<i64>,
}

impl Known {
    fn new(stage: Stage) -> Self {
        Self { stage, pauses: Pauses::default(), deadline: None }
    }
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
    turns: &'a mut Turns<(Call, Arc<Type>)>,
    commits: &'a mut Commits,
    free_place: &'a mpsc::UnboundedSender<String>,
    /// Why a call in this pass's pages cannot be made until another version is in force.
    held_back: Option<String>,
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
        let UnderWay { turns, commits, free_place, freed_places } =
            &mut *self.under_way.lock().await;
        let mut calls = Calls {
            endpoint: self,
            client: &worker.client,
            lease,
            known: commits.calls().map(|id| (id.clone(), Known::new(Stage::UnderWay))).collect(),
            listed: HashSet::new(),
            turns,
            commits,
            free_place,
            held_back: None,
        };
        loop {
            tokio::select! {
                Some(failed) = reader.join_next() => match failed?? {},
                Some(page) = pages.recv() => calls.note_page(page)?,
                Some(caller) = freed_places.recv() => calls.turns.end(&caller),
                Some((id, ended)) = calls.commits.next() => calls.note_end(&id, ended)?,
            }
            while calls.commits.has_room(calls.turns.open())
                && let Some(turn) = calls.turns.take()
            {
                calls.start(turn);
            }
        }
    }
}

impl Calls<'_> {
    fn note_page(&mut self, Page { calls, read, ends_pass, declared }: Page) -> Result<()> {
        let now = self.client.time_told() as i64;
        for Listed { id, fields, .. } in calls {
            let known = self.known.entry(id.clone()).or_insert(Known::new(Stage::Due(read)));
            if let Stage::Due(due) = known.stage
                && (due <= read || known.deadline.is_some_and(|deadline| deadline <= now))
            {
                let call: Call = serde_json::from_value(fields)?;
                // The endpoint would act, and its answer could go nowhere.
                if !declared.can_post(&call.message, &call.on) {
                    let Call { message, on, .. } = &call;
                    self.held_back.get_or_insert_with(|| {
                        format!("calls wait for a version that can send {message} to {on}")
                    });
                } else {
                    let (caller, call) =
                        (call.caller.name.clone(), (call, declared.returns.clone()));
                    self.turns.offer(Turn { caller, id: id.clone(), call }, due, read);
                }
            }
            self.listed.insert(id);
        }
        self.turns.forget_old_listings();
        if ends_pass {
            let listed = std::mem::take(&mut self.listed);
            self.known.retain(|id, known| known.stage == Stage::UnderWay || listed.contains(id));
            let is_failing = |it: &Known| it.stage != Stage::Ended && it.pauses.has_begun();
            match self.held_back.take().or_else(|| self.commits.problem()) {
                Some(problem) => self.lease.note_problem(problem, ""),
                None if self.known.values().any(is_failing) => {}
                None => self.lease.note_recovery(),
            }
        }
        Ok(())
    }

    /// A call whose time is up is given up with no further request.
    fn start(&mut self, turn: Turn<(Call, Arc<Type>)>) {
        let Turn { caller, id, call: (call, returns) } = turn;
        // If the last pass did not list it, somebody else has ended it.
        let Some(known) = self.known.get_mut(&id).filter(|it| matches!(it.stage, Stage::Due(_)))
        else {
            return self.turns.end(&caller);
        };
        known.stage = Stage::UnderWay;
        let deadline = call.give_up_at;
        let has_time = (self.client.time_told() as i64) < deadline;
        known.deadline = has_time.then_some(deadline);
        if !has_time {
            tracing::warn!(call = id, "its time is up, and its outcome is unknown");
        }
        let (webhook, free_place) = (self.endpoint.webhook.clone(), self.free_place.clone());
        self.commits.begin(self.client, id, async move {
            let answer =
                if has_time { ask(&webhook, &call, &returns).await } else { Ok(Value::Null) };
            // This fails only while the process is stopping.
            let _ = free_place.send(caller);
            answer
        });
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
    let posted =
        webhook.post(&call.key, call.args.to_string().into()).await.and_then(Answer::unless_broken);
    let body = posted.map_err(|failure| (anyhow!(failure.text), failure.retry_after))?;
    let answer = body.context("the answer is longer than 64 KiB");
    answer.and_then(|body| answer::read(&body, returns)).map_err(|error| (error, Duration::ZERO))
}
