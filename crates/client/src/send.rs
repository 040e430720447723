//! Sending a message to an object.

use std::fmt::Write;
use std::time::Instant;

use http::Method;
use serde::Serialize;

use crate::backoff::Backoff;
use crate::client::escaped;
use crate::gather::Written;
use crate::{Client, Error, Outcome, Problem};

/// Enough for most requests. Growing from nothing costs more than writing does.
const PATH_ROOM: usize = 64;

/// A random idempotency key.
pub fn fresh_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}
/// Far beyond a node's limits. A request whose head is too large gets no node's answer, and so would
/// end as unknown.
const NAME_BYTES_MAX: usize = 1 << 10;

impl Client {
    /// [`send_with_key`](Self::send_with_key) under a fresh key. To be able to ask again after
    /// `Unknown`, or after a crash of your own, choose the key yourself and keep it.
    pub async fn send(&self, object: &str, message: &str, arguments: &impl Serialize) -> Outcome {
        self.send_with_key(object, message, arguments, &fresh_key()).await
    }

    /// Sends until the request is settled or rejected, or patience runs out, moving to other nodes
    /// as needed. It applies at most once for as long as the cluster remembers the key: 24 hours by
    /// default, or for good with [`keeping_keys`](Self::keeping_keys). After that it is a new request.
    ///
    /// `Aborted` and `Rejected` here mean that *none* of these sends applied anything.
    pub async fn send_with_key(
        &self,
        object: &str,
        message: &str,
        arguments: &impl Serialize,
        key: &str,
    ) -> Outcome {
        let mut backoff = Backoff::new(self);
        let (mut doubt, mut doubted, mut was_too_old) = (None, None, false);
        loop {
            let outcome = self.try_send(object, message, arguments, key, &mut doubted).await;
            if !matches!(outcome, Outcome::Aborted(_) | Outcome::Unknown(_)) {
                backoff.handle_admission();
            }
            let problem = match &outcome {
                Outcome::Committed(_) | Outcome::Refused(_) => return outcome,
                Outcome::Rejected(_) => return doubt.unwrap_or(outcome),
                Outcome::Aborted(problem) => problem,
                Outcome::Unknown(problem) => {
                    doubt = Some(outcome.clone());
                    problem
                }
            };
            // A send with no date is told that for good if a dated one has used up its key.
            let is_used_up = self.keeps_keys && was_too_old && is_too_old(&outcome);
            was_too_old = is_too_old(&outcome);
            if is_used_up || !backoff.pause(Some(problem)).await {
                // A later abort says nothing about an earlier send that may still commit.
                return doubt.unwrap_or(outcome);
            }
        }
    }

    /// Sends once, to the most preferred node that has not failed lately. A failure to
    /// connect is `Aborted` with the code `unreachable`; any later silence is `Unknown`.
    ///
    /// A client that is new or has been idle is told `too_old`, and the time. It then sends once more.
    pub async fn send_once(
        &self,
        object: &str,
        message: &str,
        arguments: &impl Serialize,
        key: &str,
    ) -> Outcome {
        self.try_send(object, message, arguments, key, &mut None).await
    }

    /// `doubted` keeps the date of the first try that may have been applied. Every later one names
    /// it, so that none runs once its key may have been forgotten, however long this process slept.
    async fn try_send(
        &self,
        object: &str,
        message: &str,
        arguments: &impl Serialize,
        key: &str,
        doubted: &mut Option<u64>,
    ) -> Outcome {
        if self.keeps_keys {
            return Box::pin(self.send_dated(object, message, arguments, key, None)).await;
        }
        let mut date = self.dates.date(doubted, Instant::now());
        if let Some(doubted) = *doubted {
            let mut client = self.clone();
            client.doubt_after = (doubted > 0).then_some(doubted);
            return Box::pin(client.send_dated(object, message, arguments, key, Some(date))).await;
        }
        let mut outcome = self.send_dated(object, message, arguments, key, Some(date)).await;
        if is_too_old(&outcome) {
            date = self.dates.date(doubted, Instant::now());
            outcome = Box::pin(self.send_dated(object, message, arguments, key, Some(date))).await;
        }
        *doubted = matches!(outcome, Outcome::Unknown(_)).then_some(date);
        outcome
    }

    async fn send_dated(
        &self,
        object: &str,
        message: &str,
        arguments: &impl Serialize,
        key: &str,
        date: Option<u64>,
    ) -> Outcome {
        for (what, text) in [("object's id", object), ("message's name", message), ("key", key)] {
            if text.len() > NAME_BYTES_MAX {
                return Outcome::from_error(Error::InvalidText(what));
            }
        }
        let Ok(written) = Written::new(object, message, arguments, key) else {
            return Outcome::from_error(Error::InvalidText("JSON"));
        };
        self.send_probes();
        let endpoint = self.best_endpoint();
        let Some(_place) = endpoint.open_send(self.wait()).await else {
            let (code, message) =
                ("overloaded".into(), "this client has too many sends open".into());
            return Outcome::Aborted(Problem { code, message, ..Problem::default() });
        };
        let response = match self.send_with_others(&endpoint, &written, date).await {
            Some(response) => response,
            None => {
                let mut path = String::with_capacity(PATH_ROOM);
                write!(path, "/v1/objects/{}/{}", escaped(object), escaped(message))
                    .expect("a string takes any text");
                let (key, body) = (Some((key, date)), written.arguments());
                // Boxed, so that sends that share a request do not each carry room for one.
                Box::pin(self.ask(&endpoint, Method::POST, &path, key, body)).await
            }
        };
        let response = response.inspect(|response| self.earn_by(response));
        match response.and_then(|response| response.about(Some(object), Some(key))) {
            Ok(response) => Outcome::from_response(&response),
            Err(error) => Outcome::from_error(error),
        }
    }
}

fn is_too_old(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Aborted(problem) if problem.code == "too_old")
}
