//! The stream of one member's changes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::carriers::Carrier;
use crate::client::escaped;
use crate::endpoint::Endpoint;
use crate::events::EventReader;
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
    /// `None` by HTTP/1.1.
    carrier: Option<Arc<Carrier>>,
    events: EventReader,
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
        let carrier = endpoint.carrier(client.silence()).await;
        let carrier = carrier.inspect_err(|error| endpoint.note(Err(error)))?;
        let sender = carrier.as_ref().map(|carrier| carrier.sender.clone());
        let opened = endpoint.converse_on(
            sender,
            request,
            client.wait(),
            client.silence(),
            async |head, body| {
                Ok(match head.status {
                    200 => (head, Some(body)),
                    _ => (endpoint.read_whole(head, body).await?, None),
                })
            },
        );
        let opened: Result<(Response, _), _> = opened.await;
        endpoint.note(opened.as_ref().map(|(head, _)| head));
        match opened? {
            (_, Some(body)) => {
                Ok(Connection { endpoint, body, carrier, events: EventReader::default() })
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
        let Self { endpoint, body, carrier, events } = self;
        let arrivals = carrier.as_ref().map_or(&endpoint.arrivals, |carrier| &carrier.arrivals);
        let malformed = |error| Error::Malformed(format!("an event: {error}"));
        let (mut heard, mut bytes_heard) = (Instant::now(), 0);
        loop {
            while let Some(message) = events.next() {
                match &*message.name {
                    b"" | b"message" => {
                        return serde_json::from_slice(&message.data).map_err(malformed);
                    }
                    b"error" => {
                        let problem = serde_json::from_slice::<Problem>(&message.data);
                        return Err(Error::Answered(Box::new(problem.map_err(malformed)?)));
                    }
                    _ => {}
                }
            }
            // A proxy's comments are no sign of the node's life.
            if events.bytes_of_next() > bytes_heard {
                (heard, bytes_heard) = (Instant::now(), events.bytes_of_next());
            } else if heard.elapsed() > SILENCE_MAX {
                return Err(endpoint.no_answer("the stream fell silent"));
            }
            match arrivals.wait_for_frame(body.frame(), SILENCE_MAX).await {
                Some(Some(Ok(frame))) => events.push(&frame.into_data().unwrap_or_default()),
                Some(Some(Err(error))) => return Err(endpoint.no_answer(error)),
                Some(None) => return Err(endpoint.no_answer("the stream ended")),
                None => return Err(endpoint.no_answer("the stream fell silent")),
            }
        }
    }
}
