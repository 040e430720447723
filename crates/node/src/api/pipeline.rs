//! Many sends down one HTTP/2 stream, a line each, and their answers back as each settles.
//!
//! It saves a busy caller the headers, the stream and the task of a request for each. Every line
//! is judged as a request of its own would be, its token included.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use hopwire_model::{Caller, Digest};
use http::{StatusCode, Version, header};
use http_body_util::BodyExt;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::access::{self, Authorized, Rule};
use super::input;
use super::places::Place;
use super::problem::{Code, Problem};
use super::send::{Sending, Settled};
use super::{Api, Reply, Shared};
use crate::observe::Parent;

/// Room for the largest arguments, and for what else a line has.
const LINE_BYTES_MAX: usize = input::JSON_BYTES_MAX + 1024;
/// The most that one holds apart from its open sends: unread lines, a part of one, and answers.
const PIPELINE_BYTES: usize = 768 << 10;
/// As much as HTTP/2 gives at once.
const FRAME_BYTES: usize = 16 << 10;
const IDLE_MAX: Duration = Duration::from_secs(30);

/// One send.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SendLine<'a> {
    /// Comes back with the answer, and means nothing else.
    number: u64,
    object: String,
    message: String,
    /// As `Idempotency-Key`.
    key: String,
    /// As `Hopwire-Timeout-Ms`.
    timeout_ms: Option<u64>,
    traceparent: Option<String>,
    #[serde(borrow)]
    #[schema(value_type = Option<Object>)]
    arguments: Option<&'a RawValue>,
}

/// What a request of its own would have been told.
#[derive(Serialize, ToSchema)]
struct AnswerLine<T> {
    /// Null for a line that could not be read. Nothing after that line is read either.
    number: Option<u64>,
    status: u16,
    /// As `Retry-After`.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after: Option<u16>,
    answer: T,
}

struct Told {
    number: Option<u64>,
    settled: Result<Settled, Problem>,
}

struct Pipeline {
    api: Arc<Api>,
    token_hash: Digest,
    /// `None` once no more sends are taken.
    body: Option<Body>,
    /// The start of a line.
    partial: Vec<u8>,
    open: FuturesUnordered<BoxFuture<'static, Told>>,
    /// Lines that are ready to go.
    answers: Vec<u8>,
    _place: Place,
}

/// Runs a transaction for each line, and answers in the order in which they settle.
///
/// Over HTTP/2 the request may stay open. Over HTTP/1.1 it is a batch of 256 KB at most.
#[utoipa::path(
    post, path = "/v1/pipeline", tag = "objects",
    request_body(content = SendLine, content_type = "application/x-ndjson"),
    responses(
        (status = 200, body = AnswerLine<Object>, content_type = "application/x-ndjson",
            description = "A send that the stream ends without answering is `unknown`"),
    ),
)]
pub async fn pipeline(
    State(api): Shared,
    Authorized(caller): Authorized,
    request: Request,
) -> Reply {
    let mut place = api.pipeline_places.take(&caller)?;
    place.make_room_for(PIPELINE_BYTES)?;
    let pipeline = Pipeline {
        token_hash: access::token_hash(request.headers())?,
        body: Some(lines_of(request).await?),
        partial: Vec::new(),
        open: FuturesUnordered::new(),
        answers: Vec::new(),
        _place: place,
        api,
    };
    // It is polled only while the client takes answers, so one that does not can send no more.
    let answers = stream::unfold(Box::new(pipeline), |mut pipeline| async {
        Some((Ok::<_, Infallible>(pipeline.next_answers().await?), pipeline))
    });
    let content_type = [(header::CONTENT_TYPE, "application/x-ndjson")];
    Ok((content_type, Body::from_stream(answers)).into_response())
}

/// Few HTTP/1.1 clients read while they write, so their lines are all read first.
async fn lines_of(request: Request) -> Result<Body, Problem> {
    if request.version() == Version::HTTP_2 {
        return Ok(request.into_body());
    }
    let whole = input::body(request.into_body(), input::JSON_BYTES_MAX, None).await?;
    let frames: Vec<_> = whole.chunks(FRAME_BYTES).map(Vec::from).collect();
    Ok(Body::from_stream(stream::iter(frames).map(Ok::<_, Infallible>)))
}

impl Pipeline {
    /// Those that are ready, once any is.
    async fn next_answers(&mut self) -> Option<Bytes> {
        while self.answers.is_empty() {
            let Some(body) = &mut self.body else {
                self.open.next().await?.write(&mut self.answers);
                break;
            };
            let is_idle = self.open.is_empty();
            tokio::select! {
                biased;
                Some(told) = self.open.next() => told.write(&mut self.answers),
                frame = body.frame() => match frame {
                    Some(Ok(frame)) => self.handle_data(frame.data_ref().map_or(&[], |data| data)),
                    Some(Err(_)) => self.body = None,
                    None => self.handle_end(),
                },
                () = tokio::time::sleep(IDLE_MAX), if is_idle => return None,
            }
        }
        while self.answers.len() < FRAME_BYTES
            && let Some(Some(told)) = self.open.next().now_or_never()
        {
            told.write(&mut self.answers);
        }
        Some(std::mem::take(&mut self.answers).into())
    }

    fn handle_end(&mut self) {
        if !self.partial.is_empty() {
            self.handle_data(b"\n");
        }
        self.body = None;
    }

    fn handle_data(&mut self, data: &[u8]) {
        if let Err(problem) = self.take_lines(data) {
            self.body = None;
            Told { number: None, settled: Err(problem) }.write(&mut self.answers);
        }
    }

    fn take_lines(&mut self, data: &[u8]) -> Result<(), Problem> {
        for piece in data.split_inclusive(|&byte| byte == b'\n') {
            if self.partial.len() + piece.len() > LINE_BYTES_MAX {
                let limit = format!("send at most {LINE_BYTES_MAX} bytes in a line");
                return Err(Code::TooLarge.because(limit));
            }
            self.partial.extend_from_slice(piece);
            if piece.ends_with(b"\n") {
                self.begin()?;
                self.partial.clear();
            }
        }
        Ok(())
    }

    fn begin(&mut self) -> Result<(), Problem> {
        let line: SendLine = input::parse_json(&self.partial)?;
        let (api, number) = (self.api.clone(), Some(line.number));
        match self.admit(line) {
            Ok((sending, caller, place)) => self.open.push(Box::pin(async move {
                let _place = place;
                Told { number, settled: sending.settle(&api, caller).await }
            })),
            Err(problem) => Told { number, settled: Err(problem) }.write(&mut self.answers),
        }
        Ok(())
    }

    fn admit(&self, line: SendLine) -> Result<(Sending, Caller, Place), Problem> {
        let caller = Rule::Senders.admit_again(&self.api, self.token_hash)?;
        let body = line.arguments.map_or(Vec::new(), |json| json.get().into());
        let mut place = self.api.places.take(&caller)?;
        place.make_room_for(body.len())?;
        let sending = Sending {
            object: input::object_id(&line.object)?,
            message: line.message,
            body,
            key: input::key(&line.key)?,
            timeout: input::timeout_of(line.timeout_ms)?,
            parent: line.traceparent.as_deref().and_then(Parent::parse),
        };
        Ok((sending, caller, place))
    }
}

impl Told {
    fn write(self, lines: &mut Vec<u8>) {
        match self.settled {
            Ok(answer) => AnswerLine::new(self.number, answer.status(), None, answer).write(lines),
            Err(problem) => {
                let (status, wait) = (problem.status(), problem.wait_seconds());
                AnswerLine::new(self.number, status, wait, problem).write(lines);
            }
        }
    }
}

impl<T: Serialize> AnswerLine<T> {
    fn new(number: Option<u64>, status: StatusCode, retry_after: Option<u16>, answer: T) -> Self {
        Self { number, status: status.into(), retry_after, answer }
    }

    fn write(&self, lines: &mut Vec<u8>) {
        lines.reserve(256);
        serde_json::to_writer(&mut *lines, self).expect("answers are plain data");
        lines.push(b'\n');
    }
}
