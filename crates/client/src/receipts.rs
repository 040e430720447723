//! Asking for receipts without crowding out sends.
//!
//! After a failover many callers ask for receipts at once, and a node pays for each request even if
//! it refuses it. So reads that are made together share a request, and once a node has refused one,
//! further ones wait in the client.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http::{HeaderValue, Method};
use serde_json::json;
use tokio::time::Instant;

use crate::client::escaped;
use crate::endpoint::lock;
use crate::gather::Written;
use crate::{Client, Error, ResendBudget, Response};

const HELD_MIN: Duration = Duration::from_secs(1);

/// What a client and its clones know of the receipts that were refused.
#[derive(Default)]
pub(crate) struct Restraint {
    /// Apart from the sends' budget, which many waiting reads would otherwise use up.
    budget: Arc<ResendBudget>,
    /// By token, since a node refuses its busiest callers first.
    held_until: Mutex<HashMap<HeaderValue, Instant>>,
}

impl Restraint {
    /// How much longer this token's new reads are held back.
    fn wait_of(&self, token: &HeaderValue) -> Option<Duration> {
        lock(&self.held_until).get(token)?.checked_duration_since(Instant::now())
    }

    /// A refusal for a quota or a disk says nothing of how busy the node is.
    fn handle(&self, token: &HeaderValue, response: &Response) {
        let problem = (response.status == 429).then(|| response.problem().ok()).flatten();
        if problem.is_some_and(|it| it.code == "overloaded" && it.limit.is_none()) {
            let (mut held, now) = (lock(&self.held_until), Instant::now());
            if !held.contains_key(token) {
                held.retain(|_, until| *until > now);
            }
            held.insert(
                token.clone(),
                now + response.retry_after.unwrap_or_default().max(HELD_MIN),
            );
        }
    }
}

impl Client {
    /// `owner` is the role and the name of the key's caller.
    pub(crate) async fn fetch_receipt(
        &self,
        object: &str,
        key: &str,
        owner: Option<(&str, &str)>,
    ) -> Result<Response, Error> {
        let mut path = format!("/v1/objects/{}/requests/{}", escaped(object), escaped(key));
        let mut wanted = json!({"object": object, "key": key});
        if let Some((role, caller)) = owner {
            path += &format!("?role={}&caller={}", escaped(role), escaped(caller));
            (wanted["role"], wanted["caller"]) = (role.into(), caller.into());
        }
        let (client, path) = (&self.with_budget(&self.restraint.budget), &path);
        let (written, mut held) =
            (&Written::receipt(&wanted), self.restraint.wait_of(&self.authorization));
        let try_once = || {
            let refusal = held.take().map(|wait| refusal_of(object, key, wait));
            async move {
                match refusal {
                    Some(refusal) => Ok(refusal),
                    None => client.ask_for_receipt(path, written).await,
                }
            }
        };
        client.repeat_try(false, try_once).await
    }

    async fn ask_for_receipt(&self, path: &str, written: &Written) -> Result<Response, Error> {
        self.send_probes();
        let response = match self.send_with_others(&self.best_endpoint(), written, None).await {
            Some(Ok(response)) => {
                self.earn_by(&response);
                response
            }
            // An older node or a proxy may lack the route, and a slow link needs a lone read's time.
            _ => Box::pin(self.request(Method::GET, path, None, "")).await?,
        };
        self.restraint.handle(&self.authorization, &response);
        Ok(response)
    }
}

/// It stands in for the first try of a read that is held back.
fn refusal_of(object: &str, key: &str, wait: Duration) -> Response {
    let body = json!({
        "outcome": "aborted",
        "code": "overloaded",
        "message": "a node has just refused such a read, so this one was held back; ask again later",
        "id": object,
        "key": key.trim_matches([' ', '\t']),
    });
    Response { status: 429, body: body.to_string().into(), retry_after: Some(wait), time: None }
}
