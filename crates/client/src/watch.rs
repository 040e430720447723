//! The stream of one member's changes.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::Method;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::backoff::Backoff;
use crate::client::escaped;
use crate::endpoint::Endpoint;
use crate::{Client, Error, Problem, Response};

/// A node sends an event every 5 s, or gives up within 10 s more.
const SILENCE_MAX: Duration = Duration::from_secs(20);

/// Whose stream to read, and from where. The default is a member's own, from now.
#[derive(Clone, Copy, Debug, Default)]
pub struct WatchOptions<'a> {
    /// The `history_id` of the last event dealt with, or a page's `at`. It may be up to a day old.
    pub after: Option<&'a str>,
    /// Operators and auditors must name one.
    pub member: Option<&'a str>,
}

/// What one transaction changed of a member's objects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Keep this, to go on from here after a restart.
    pub history_id: String,
    /// The identifier's, in RFC 3339.
    pub time: String,
    /// In a quiet spell there are none, and the event only gives a newer identifier to keep.
    pub entries: Vec<Change>,
}

/// One entry of an [`Event`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// Whose history it is in.
    pub object: String,
    /// Its place there, from 1.
    pub seq: u64,
    /// `created`, `rewritten`, `added` or `destroyed`.
    pub change: String,
    /// The state after it; null after a destroy.
    pub fields: Value,
}

/// Gives each event once and in order, whichever nodes it has to turn to.
pub struct Watch {
    client: Client,
    path: String,
    after: Option<String>,
    connection: Option<Connection>,
    first: Option<Event>,
}

struct Connection {
    endpoint: Arc<Endpoint>,
    body: Incoming,
    unread: BytesMut,
    /// So much of that is known to have no end of an event.
    searched: usize,
}

impl Client {
    /// Opens the stream of changes to these kinds, which must be declared as `watched`. Without
    /// `after`, it has all that is sent once this has returned.
    pub async fn watch(&self, kinds: &[&str], options: WatchOptions<'_>) -> Result<Watch, Error> {
        let member =
            options.member.map(|it| format!("&member={}", escaped(it))).unwrap_or_default();
        let path = format!("/v1/watch?kinds={}{member}", escaped(&kinds.join(",")));
        let after = options.after.map(String::from);
        let mut watch = Watch { client: self.clone(), path, after, connection: None, first: None };
        watch.first = Some(watch.receive(true).await?);
        Ok(watch)
    }
}

impl Watch {
    /// It fails once no node has given a newer event for the client's patience. Nothing is lost by
    /// calling it again then, or by dropping its future.
    pub async fn next(&mut self) -> Result<Event, Error> {
        match self.first.take() {
            Some(first) => Ok(first),
            None => self.receive(false).await,
        }
    }

    /// Each connection opens with an empty event at the place that it was given.
    async fn receive(&mut self, takes_opening: bool) -> Result<Event, Error> {
        let (client, mut backoff) = (self.client.clone(), None);
        loop {
            let error = match self.read().await {
                Ok(event) if takes_opening || self.after.as_ref() < Some(&event.history_id) => {
                    self.after = Some(event.history_id.clone());
                    return Ok(event);
                }
                Ok(_) => continue,
                Err(error) => error,
            };
            // If a stream's own error lasts, the next node says so with a status.
            let broken = self.connection.take();
            broken.iter().for_each(|it| it.endpoint.health().handle_failure());
            let may_pass = match &error {
                Error::Answered(problem) => matches!(problem.status, None | Some(429 | 502..=504)),
                error => matches!(error, Error::Unreachable { .. } | Error::NoAnswer { .. }),
            };
            let backoff = backoff.get_or_insert_with(|| Backoff::new(&client));
            if !may_pass || !backoff.pause(error.problem()).await {
                return Err(error);
            }
        }
    }

    async fn read(&mut self) -> Result<Event, Error> {
        match &mut self.connection {
            Some(connection) => connection.read().await,
            None => {
                let connection = self.connect().await?;
                self.connection.insert(connection).read().await
            }
        }
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let Self { client, path, after, .. } = self;
        let after = after.as_ref().map(|it| format!("&after={}", escaped(it))).unwrap_or_default();
        client.send_probes();
        let (endpoint, path) = (client.best_endpoint(), format!("{path}{after}"));
        let request = client.compose(&endpoint, Method::GET, &path, None, Bytes::new())?;
        let opened =
            endpoint.converse(request, client.wait(), client.silence, async |head, body| {
                Ok(match head.status {
                    200 => (head, Some(body)),
                    _ => (endpoint.read_whole(head, body).await?, None),
                })
            });
        let opened: Result<(Response, _), _> = opened.await;
        endpoint.note(opened.as_ref().map(|(head, _)| head));
        match opened? {
            (_, Some(body)) => {
                Ok(Connection { endpoint, body, unread: BytesMut::new(), searched: 0 })
            }
            (refusal @ Response { status: 502..=504, .. }, _) if refusal.problem().is_err() => {
                Err(endpoint.no_answer(format_args!("HTTP {}", refusal.status)))
            }
            (refusal, _) => Err(Error::Answered(Box::new(refusal.problem()?))),
        }
    }
}

impl Connection {
    async fn read(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(end) = memchr::memmem::find(&self.unread[self.searched..], b"\n\n") {
                let end = std::mem::take(&mut self.searched) + end + 2;
                return parse(&self.unread.split_to(end));
            }
            self.searched = self.unread.len().saturating_sub(1);
            match self.endpoint.arrivals.wait_for_frame(self.body.frame(), SILENCE_MAX).await {
                Some(Some(Ok(frame))) => self.unread.extend(frame.into_data().ok()),
                Some(Some(Err(error))) => return Err(self.endpoint.no_answer(error)),
                Some(None) => return Err(self.endpoint.no_answer("the stream ended")),
                None => return Err(self.endpoint.no_answer("the stream fell silent")),
            }
        }
    }
}

fn parse(event: &[u8]) -> Result<Event, Error> {
    let mut lines = event.split(|&byte| byte == b'\n');
    let data = lines.find_map(|line| line.strip_prefix(b"data:")).unwrap_or_default();
    let malformed = |error| Error::Malformed(format!("an event: {error}"));
    if event.starts_with(b"event: error\n") {
        let problem: Problem = serde_json::from_slice(data).map_err(malformed)?;
        return Err(Error::Answered(Box::new(problem)));
    }
    serde_json::from_slice(data).map_err(malformed)
}
