//! Gathers the sends that are made at the same time into one `POST /v1/sends`, and the reads of
//! receipts into one `POST /v1/receipts`.
//!
//! It stands in for one try of each, and no more. A send gets the response that it would have had
//! alone, so the rules for trying again know nothing of this.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::header::ACCEPT;
use http::{HeaderValue, Method};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::{Deserialize, Serialize};
use tokio::sync::{SemaphorePermit, mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use crate::endpoint::{Endpoint, lock};
use crate::{Client, Error, Response};

/// At one node. It is as many as HTTP/2 would let go alone. Further ones wait their turn.
pub(crate) const OPEN_MAX: usize = 16_384;
const SENDS_MAX: usize = 1_000;
/// With one more send, a body still fits a node's window, and so takes no second round trip.
const BODY_BYTES: usize = 224 << 10;
/// A larger send gains nothing from company.
const SEND_BYTES_MAX: usize = 16 << 10;
/// Enough for most sends. Growing from nothing costs more than writing does.
const SEND_ROOM: usize = 448;
/// A send waits for company for one such part of the time that an answer takes. By Little's law,
/// company is likely to come in that time only if so many sends are open. With fewer, none waits.
const LINGER_PARTS: u32 = 64;
/// The timer tells no shorter time.
const LINGER_MIN: Duration = Duration::from_millis(1);
const LINGER_MAX: Duration = Duration::from_millis(8);

/// What a request carries many of.
#[derive(Clone, Copy)]
enum Cargo {
    Sends,
    Receipts,
}

/// A send or a read as its route takes it, but for the closing brace.
pub(crate) struct Written {
    cargo: Cargo,
    text: Bytes,
    arguments_at: usize,
    may_share: bool,
}

/// One node's.
#[derive(Default)]
pub(crate) struct Gatherings {
    sends: Gathering,
    receipts: Gathering,
}

#[derive(Default)]
struct Gathering {
    /// The request that has yet to leave. It closes the channel when it does.
    boarding: Option<(Terms, mpsc::UnboundedSender<Passenger>)>,
    /// How long the latest request waited for its first answer.
    answered_after: Duration,
}

/// What the head of a request says of every send in it, so that only sends which agree can share one.
#[derive(PartialEq, Eq)]
struct Terms {
    timeout: Duration,
    is_dated: bool,
}

struct Passenger {
    text: Bytes,
    authorization: HeaderValue,
    date: Option<u64>,
    reply: Reply,
}

/// `None` says that the send has not run, and is to go alone.
type Reply = oneshot::Sender<Option<Result<Response, Error>>>;

/// What an answer says in place of a status line and headers.
#[derive(Deserialize)]
struct Head {
    index: usize,
    status: u16,
    retry_after: Option<u32>,
    time: Option<u64>,
}

impl Written {
    pub fn new(
        object: &str,
        message: &str,
        arguments: &impl Serialize,
        key: &str,
    ) -> serde_json::Result<Self> {
        let mut text = Vec::with_capacity(SEND_ROOM);
        for (name, value) in
            [("{\"object\":", object), (",\"message\":", message), (",\"key\":", key)]
        {
            text.extend_from_slice(name.as_bytes());
            serde_json::to_writer(&mut text, value)?;
        }
        text.extend_from_slice(b",\"arguments\":");
        let arguments_at = text.len();
        serde_json::to_writer(&mut text, arguments)?;
        let may_share = text.len() <= SEND_BYTES_MAX && !key.contains(char::is_control);
        Ok(Self { cargo: Cargo::Sends, text: text.into(), arguments_at, may_share })
    }

    /// `wanted` is a JSON object with at least one member.
    pub fn receipt(wanted: &serde_json::Value) -> Self {
        let mut text = wanted.to_string();
        text.pop();
        let (arguments_at, may_share) = (text.len(), text.len() <= SEND_BYTES_MAX);
        Self { cargo: Cargo::Receipts, text: text.into(), arguments_at, may_share }
    }

    pub fn arguments(&self) -> Bytes {
        self.text.slice(self.arguments_at..)
    }
}

impl Cargo {
    /// It names both the route and the body's one member.
    fn name(self) -> &'static str {
        match self {
            Self::Sends => "sends",
            Self::Receipts => "receipts",
        }
    }
}

impl Gatherings {
    fn of(&mut self, cargo: Cargo) -> &mut Gathering {
        match cargo {
            Cargo::Sends => &mut self.sends,
            Cargo::Receipts => &mut self.receipts,
        }
    }
}

impl Gathering {
    fn linger(&self, open: usize) -> Option<Duration> {
        let is_busy = open >= LINGER_PARTS as usize;
        let linger = (self.answered_after / LINGER_PARTS).min(LINGER_MAX);
        (is_busy && linger >= LINGER_MIN).then_some(linger)
    }
}

impl Client {
    /// `None` if it has not run, and is to go alone. So it is with a send that only asks for the
    /// time, and with one in doubt, since the dates of a request hold for all that is in it.
    pub(crate) async fn send_with_others(
        &self,
        endpoint: &Arc<Endpoint>,
        send: &Written,
        date: Option<u64>,
    ) -> Option<Result<Response, Error>> {
        if !self.gathers || !send.may_share || date == Some(0) || self.doubt_after.is_some() {
            return None;
        }
        let (reply, answer) = oneshot::channel();
        let (text, authorization) = (send.text.clone(), self.authorization.clone());
        self.board(endpoint, send.cargo, Passenger { text, authorization, date, reply });
        let lost =
            |_| Some(Err(endpoint.no_answer("the runtime that carried the send has stopped")));
        Some(answer.await.unwrap_or_else(lost)?.inspect(|response| self.hear_time_in(response)))
    }

    fn board(&self, endpoint: &Arc<Endpoint>, cargo: Cargo, mut passenger: Passenger) {
        let mut gatherings = lock(&endpoint.gathering);
        let gathering = gatherings.of(cargo);
        let terms = Terms { timeout: self.timeout, is_dated: passenger.date.is_some() };
        if let Some((shared, boarding)) = &gathering.boarding
            && *shared == terms
        {
            let Err(too_late) = boarding.send(passenger) else { return };
            passenger = too_late.0;
        }
        let (boarding, mut boarded) = mpsc::unbounded_channel();
        gathering.boarding = Some((terms, boarding));
        let linger = gathering.linger(OPEN_MAX - endpoint.places.available_permits());
        let (client, endpoint) = (self.clone(), endpoint.clone());
        tokio::spawn(async move {
            match linger {
                Some(linger) => sleep(linger).await,
                None => yield_now().await,
            }
            {
                // Under the lock, so that no send is halfway into the channel.
                let _gathering = lock(&endpoint.gathering);
                boarded.close();
            }
            let others = std::iter::from_fn(|| boarded.try_recv().ok());
            let (mut load, mut bytes) = (Vec::new(), 0);
            for next in [passenger].into_iter().chain(others).filter(|it| !it.reply.is_closed()) {
                if load.len() == SENDS_MAX || bytes >= BODY_BYTES {
                    tokio::spawn(client.clone().carry(
                        endpoint.clone(),
                        cargo,
                        std::mem::take(&mut load),
                    ));
                    bytes = 0;
                }
                bytes += next.bytes();
                load.push(next);
            }
            Box::pin(client.carry(endpoint, cargo, load)).await;
        });
    }

    /// Makes one request, and replies to each of its sends.
    async fn carry(self, endpoint: Arc<Endpoint>, cargo: Cargo, load: Vec<Passenger>) {
        let date = load.iter().filter_map(|passenger| passenger.date).min();
        let body = (load.len() > 1).then(|| self.body_of(cargo, &load));
        let mut replies = Vec::from_iter(load.into_iter().map(|passenger| Some(passenger.reply)));
        let failure = match body {
            Some(body) => self.post(&endpoint, cargo, body, date, &mut replies).await.err(),
            None => None,
        };
        for reply in replies.into_iter().flatten() {
            let _ = reply.send(failure.clone().map(Err));
        }
    }

    fn body_of(&self, cargo: Cargo, load: &[Passenger]) -> Bytes {
        let mut body = Vec::with_capacity(load.iter().map(Passenger::bytes).sum());
        body.extend_from_slice(format!(r#"{{"{}":["#, cargo.name()).as_bytes());
        for Passenger { text, authorization, .. } in load {
            body.extend_from_slice(text);
            if *authorization != self.authorization {
                let token = String::from_utf8_lossy(&authorization.as_bytes()["Bearer ".len()..]);
                body.extend_from_slice(b",\"token\":");
                serde_json::to_writer(&mut body, &token).expect("it is a string");
            }
            body.extend_from_slice(b"},");
        }
        body.pop();
        body.extend_from_slice(b"]}");
        body.into()
    }

    /// If it succeeds, the sends that it has not replied to have not run.
    async fn post(
        &self,
        endpoint: &Endpoint,
        cargo: Cargo,
        body: Bytes,
        date: Option<u64>,
        replies: &mut [Option<Reply>],
    ) -> Result<(), Error> {
        let path = format!("/v1/{}", cargo.name());
        let mut request = self.compose(endpoint, Method::POST, &path, date, body)?;
        request.headers_mut().insert(ACCEPT, HeaderValue::from_static("application/x-ndjson"));
        let left = Instant::now();
        let read = |head: Response, body| async move {
            if head.status == 200 {
                return pass_on(endpoint, cargo, (head, body), left, replies).await;
            }
            let refusal = endpoint.read_whole(head, body).await?;
            endpoint.note(Ok(&refusal));
            // Only a node's own word, and about this request, proves that nothing was applied.
            match refusal.about(None, None)?.problem()? {
                problem if matches!(problem.status, Some(400..=499 | 503)) => Ok(()),
                problem => Err(Error::Answered(Box::new(problem))),
            }
        };
        endpoint.converse(request, self.wait(), self.silence(), read).await.inspect_err(|error| {
            if matches!(error, Error::Unreachable { .. } | Error::NoAnswer { .. }) {
                endpoint.note(Err(error));
            }
        })
    }
}

impl Endpoint {
    /// A send counts as open until this is dropped. `None` if there was no place in time.
    pub async fn open_send(&self, wait: Duration) -> Option<SemaphorePermit<'_>> {
        match self.places.try_acquire() {
            Ok(place) => Some(place),
            // Boxed, so that the future of every send does not carry room for it.
            Err(_) => Box::pin(timeout(wait, self.places.acquire())).await.ok()?.ok(),
        }
    }
}

impl Passenger {
    /// The most that it adds to a body.
    fn bytes(&self) -> usize {
        self.text.len() + self.authorization.len() + r#","token":""},"#.len()
    }
}

/// Gives each send its answer as soon as that has come.
async fn pass_on(
    endpoint: &Endpoint,
    cargo: Cargo,
    (head, mut body): (Response, Incoming),
    left: Instant,
    replies: &mut [Option<Reply>],
) -> Result<(), Error> {
    let malformed = |why: &str| Error::Malformed(format!("the answers to many sends {why}"));
    let (mut unread, mut unanswered) = (BytesMut::new(), replies.len());
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| endpoint.no_answer(error))?;
        let mut data = frame.into_data().unwrap_or_default();
        while let Some(end) = memchr::memchr(b'\n', &data) {
            let mut line = data.split_to(end + 1);
            if !unread.is_empty() {
                unread.extend_from_slice(&line);
                line = unread.split().freeze();
            }
            let Head { index, status, retry_after, time } =
                serde_json::from_slice(&line).map_err(|_| malformed("are not a node's"))?;
            let reply = replies.get_mut(index).and_then(Option::take);
            let reply = reply.ok_or_else(|| malformed("include one that was not asked for"))?;
            if unanswered == replies.len() {
                lock(&endpoint.gathering).of(cargo).answered_after = left.elapsed();
            }
            unanswered -= 1;
            let retry_after = retry_after.map(|seconds| Duration::from_secs(seconds.into()));
            let response = Response { status, body: line, retry_after, time: time.or(head.time) };
            endpoint.note(Ok(&response));
            let _ = reply.send(Some(Ok(response)));
        }
        unread.extend_from_slice(&data);
    }
    if unanswered == 0 { Ok(()) } else { Err(malformed("lack this one's")) }
}
