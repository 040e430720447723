//! Waits for endpoints' answers, and sends them to the cluster until it has them.
//!
//! Both go on through an outage or a rollback, and after this worker has lost the lease. Dropping
//! an open request or its answer could end a call as `unknown` that the endpoint had answered in time.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hopwire_client::{Client, Outcome};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Tried;
use crate::retry::{Pauses, committed};

/// No request is begun while this many answers are at their first try.
const FRESH_MAX: usize = 2000;
/// Nor while this many are kept in all.
const KEPT_MAX: usize = 10_000;

#[derive(Default)]
pub struct Commits {
    tasks: JoinSet<(String, Tried<()>)>,
    calls: HashSet<String>,
    /// Why each call's answer has not been taken, from its first failure on.
    problems: Arc<Mutex<HashMap<String, String>>>,
}

impl Commits {
    pub fn calls(&self) -> impl Iterator<Item = &String> {
        self.calls.iter()
    }

    /// `open` calls have no answer yet.
    pub fn has_room(&self, open: usize) -> bool {
        self.calls.len() < open + KEPT_MAX.min(FRESH_MAX + self.problems.lock().len())
    }

    pub fn problem(&self) -> Option<String> {
        self.problems.lock().values().min().cloned()
    }

    /// A null answer gives the call up.
    pub fn begin(
        &mut self,
        client: &Client,
        call: String,
        ask: impl Future<Output = Tried<Value>> + Send + 'static,
    ) {
        self.calls.insert(call.clone());
        let (client, problems) = (client.clone(), self.problems.clone());
        self.tasks.spawn(async move {
            let note = |problem: String| {
                if problems.lock().insert(call.clone(), problem.clone()).is_none() {
                    tracing::warn!(call, "{problem}");
                }
            };
            let ended = match ask.await {
                Ok(answer) => commit(&client, &call, answer, note)
                    .await
                    .map_err(|error| (error, Duration::ZERO)),
                Err(failure) => Err(failure),
            };
            (call, ended)
        });
    }

    /// The next call that has ended, whose request has failed, or whose answer the cluster will never take.
    pub async fn next(&mut self) -> Option<(String, Tried<()>)> {
        let (call, ended) = self.tasks.join_next().await?.expect("no commit panics or is aborted");
        self.calls.remove(&call);
        self.problems.lock().remove(&call);
        Some((call, ended))
    }
}

async fn commit(client: &Client, call: &str, answer: Value, note: impl Fn(String)) -> Result<()> {
    let (arguments, mut pauses) = (json!({"answer": answer}), Pauses::default());
    // The catalog's version as it was before the last send, once that has been looked up.
    let mut version = None;
    loop {
        let outcome = client.send(call, "answer", &arguments).await;
        let needs_deployment = matches!(outcome.code(), Some("unknown_message" | "unknown_kind"));
        match &outcome {
            Outcome::Refused(refused) if refused.code == "not_found" => return Ok(()),
            Outcome::Aborted(_) | Outcome::Unknown(_) => {}
            _ if needs_deployment => {}
            _ => return committed(outcome).map(drop),
        }
        note(format!("an answer is kept until the cluster takes it: {outcome}"));
        sleep(pauses.next()).await;
        // Each refusal is recorded for ever, so the answer is sent only to a version that is new.
        if needs_deployment {
            version = Some(await_version_other_than(client, version, &mut pauses).await);
        }
    }
}

async fn await_version_other_than(client: &Client, old: Option<u64>, pauses: &mut Pauses) -> u64 {
    loop {
        match client.catalog_version().await {
            Ok(version) if Some(version) != old => return version,
            _ => sleep(pauses.next()).await,
        }
    }
}
