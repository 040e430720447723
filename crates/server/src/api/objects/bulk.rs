//! Many sends in one request. Only the envelope is shared: each send has its own key, memory,
//! admission and answer, and goes the way of a lone one, through [`Sending::settle`].

mod answers;

use std::sync::Arc;

use axum::extract::{Request, State};
use bytes::Bytes;
use compact_str::CompactString;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hopwire_model::Digest;
use http::request::Parts;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::mpsc;
use tokio::task::yield_now;
use utoipa::ToSchema;

use self::answers::{Answer, Answers, Form, Line, PROBLEM_BYTES};
use super::send::{self, Sending, Settled, Terms};
use crate::api::access::Authorized;
use crate::api::limits::memory::{self, Reservation};
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, input};

const SENDS_MAX: usize = 1_000;
/// So many are started before other callers have the thread. It is about what one round of a
/// party's read budget brings in as lone sends.
const SENDS_PER_TURN: usize = 64;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `sends`")]
struct Sends<'a> {
    /// They run in no particular order, and each settles or fails by itself.
    #[serde(borrow)]
    #[schema(value_type = Vec<OneSend>, max_items = 1000)]
    sends: Vec<&'a RawValue>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `object`, `message` and `key`")]
struct OneSend<'a> {
    #[schema(value_type = String, example = "account:acme-17")]
    object: CompactString,
    #[schema(value_type = String, example = "pay")]
    message: CompactString,
    /// The message's arguments, by name.
    #[serde(borrow)]
    #[schema(value_type = Option<Object>)]
    arguments: Option<&'a RawValue>,
    /// The idempotency key: new for each send, and kept for resends.
    #[schema(value_type = String)]
    key: CompactString,
    /// Its sender's token, if that is not the request's. For a bureau that acts for many members.
    // A bureau that failed to find a member's token must not act in its own name.
    #[serde(default, deserialize_with = "input::never_null")]
    #[schema(value_type = String)]
    token: Option<String>,
}

/// What the sends of one request have in common.
struct Envelope {
    api: Arc<Api>,
    head: Parts,
    carrier: Authorized,
    terms: Terms,
    /// The carrier's. It has room for the request, and for each send to be told of a problem.
    memory: Reservation,
}

/// Runs up to 1,000 transactions, each as if it had been sent alone.
#[utoipa::path(
    post, path = "/v1/sends", tag = "objects",
    params(
        input::Timeout,
        input::SentAfter,
        input::DoubtAfter,
        ("traceparent" = Option<String>, Header, description = "W3C Trace Context"),
    ),
    request_body(content = Sends, description = "At most 512 KiB"),
    responses(
        (
            status = 200,
            description = "An answer for each send, in their order. With `Accept: \
                application/x-ndjson`, a line for each as soon as it has its answer",
            content((Answers = "application/json"), (Answer = "application/x-ndjson")),
        ),
        (status = 413, body = Problem, description = "Too many sends or bytes. None of them ran"),
        (status = 429, body = Problem, description = "Aborted: overloaded or too old. None ran"),
        (status = 503, body = Problem, description = "Aborted: unreachable. None ran"),
    ),
)]
pub async fn sends(State(api): Shared, carrier: Authorized, request: Request) -> Reply {
    let (head, body) = request.into_parts();
    let (memory, terms) = (api.reserve_for(&carrier.caller)?, Terms::of(&api, &head.headers));
    let head_bytes = memory::head_bytes(&head);
    memory.make_room_for(head_bytes)?;
    let body = input::body(body, input::JSON_BYTES_MAX, Some(&memory)).await?;
    let (terms, body_bytes, sends) = (terms?, body.capacity(), split(&body.into())?);
    memory.make_room_for(head_bytes + body_bytes + sends.len() * PROBLEM_BYTES)?;
    if terms.asks_for_a_date {
        return Err(send::tell_the_time(&api, memory, terms.timeout).await);
    }
    let (lines, response) = answers::channel(Form::asked_by(&head.headers), sends.len());
    // A task of its own, since a body is polled only while its client reads. A send that stood
    // still could keep a turn that others wait for.
    tokio::spawn(async move {
        let envelope = Envelope { api, head, carrier, terms, memory };
        tokio::select! {
            biased;
            () = lines.closed() => {}
            () = envelope.run(sends, &lines) => {}
        }
    });
    Ok(response)
}

/// The text of each send. One that is JSON but no send spoils only itself.
fn split(body: &Bytes) -> Result<Vec<Bytes>, Problem> {
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let Sends { sends } = parse_object(text, r#"the body is not {"sends": [...]}"#)?;
    if sends.len() > SENDS_MAX {
        let why = format!("send at most {SENDS_MAX} in one request, not {}", sends.len());
        return Err(Code::TooLarge.because(why));
    }
    Ok(sends.iter().map(|send| body.slice_ref(send.get().as_bytes())).collect())
}

fn parse_object<'a, T: Deserialize<'a>>(text: &'a [u8], fault: &str) -> Result<T, Problem> {
    // Serde would also fill a struct from an array, by position.
    if text.trim_ascii_start().starts_with(b"[") {
        return Err(Code::MalformedJson.because(format_args!("{fault}: it is an array")));
    }
    serde_json::from_slice(text)
        .map_err(|error| Code::MalformedJson.because(format_args!("{fault}: {error}")))
}

impl Envelope {
    async fn run(&self, sends: Vec<Bytes>, lines: &mpsc::UnboundedSender<Line>) {
        let mut waiting = sends.into_iter().enumerate();
        let mut running = FuturesUnordered::new();
        // The client may have gone. Its receipts are there when it comes back.
        let pass_on = |line| drop(lines.send(line));
        loop {
            let turn = waiting.by_ref().take(SENDS_PER_TURN);
            running.extend(turn.map(|(index, text)| self.answer(index, text)));
            self.api.node.together(&mut || {
                std::iter::from_fn(|| running.next().now_or_never()?).for_each(pass_on);
            });
            if waiting.len() == 0 {
                break;
            }
            yield_now().await;
        }
        while let Some(line) = running.next().await {
            pass_on(line);
        }
    }

    async fn answer(&self, index: usize, text: Bytes) -> Line {
        let problem = match parse_object::<OneSend>(&text, "this is not a send") {
            Ok(send) => match self.settle(&send).await {
                Ok(settled) => return Line::of_settled(index, settled),
                Err(problem) => {
                    problem.answering(&send.object, Some(send.key.trim_matches(input::BLANKS)))
                }
            },
            Err(problem) => problem,
        };
        if let Some(limit) = problem.limit() {
            self.api.count_met(limit);
        }
        let time = self.api.node.said_time();
        let mut line = Line::of_problem(index, &problem, time, self.memory.clone());
        if line.bytes() > PROBLEM_BYTES {
            let room = self.api.reserve_for(&self.carrier.caller);
            line = match room.and_then(|room| room.make_room_for(line.bytes()).map(|()| room)) {
                Ok(room) => line.held_in(room),
                Err(_) => Line::of_problem(index, &problem.abridged(), time, self.memory.clone()),
            };
        }
        line
    }

    async fn settle(&self, send: &OneSend<'_>) -> Result<Settled, Problem> {
        let Self { api, head, terms, .. } = self;
        let at_owner = |problem| send::at_owner(api, problem, &send.object);
        let sender = match &send.token {
            Some(token) => {
                let token = Digest::of(token.trim().as_bytes());
                Authorized::to_send(api, token, head).await.map_err(at_owner)?
            }
            None => self.carrier.clone(),
        };
        let arguments = send.arguments.map_or("", RawValue::get).as_bytes();
        let memory = api.reserve_for(&sender.caller).map_err(at_owner)?;
        memory.make_room_for(arguments.len()).map_err(at_owner)?;
        let sending = Sending {
            object: input::object_id(&send.object)?,
            message: send.message.clone(),
            // A copy, or one send that outlived its request would keep the whole body, uncounted.
            body: Bytes::copy_from_slice(arguments),
            key: input::key_to_send(&send.key)?,
            sender,
            terms: *terms,
        };
        sending.settle(api, memory).await
    }
}
