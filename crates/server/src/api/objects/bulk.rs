//! Many sends in one request. Only the envelope is shared: each send has its own key, memory,
//! admission and answer, and goes the way of a lone one, through [`Sending::settle`].

mod answers;
pub mod receipts;
mod request;

use std::sync::Arc;

use axum::extract::{Request, State};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::request::Parts;
use tokio::sync::mpsc;
use tokio::task::yield_now;

use self::answers::{Answer, Answers, Form, Line, PROBLEM_BYTES};
use self::request::{OneSend, Parsed, Sends};
use super::send::{self, Sending, Settled, Terms};
use crate::api::access::{Authorized, Rule};
use crate::api::limits::memory::{self, Reservation};
use crate::api::problem::Problem;
use crate::api::{Api, Reply, Shared, input};

/// So many are started before other callers have the thread. It is about what one round of a
/// party's read budget brings in as lone sends.
const SENDS_PER_TURN: usize = 64;

/// What the sends or the reads of one request have in common.
struct Envelope<T> {
    api: Arc<Api>,
    head: Parts,
    carrier: Authorized,
    terms: T,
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
    let (terms, body_bytes, sends) = (terms?, body.capacity(), request::parse(body)?);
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
            () = envelope.run(sends, &lines, |index, send| envelope.answer(index, send)) => {}
        }
    });
    Ok(response)
}

impl<T> Envelope<T> {
    async fn run<Item, F: Future<Output = Line>>(
        &self,
        items: Vec<Item>,
        lines: &mpsc::UnboundedSender<Line>,
        answer: impl Fn(usize, Item) -> F,
    ) {
        let mut waiting = items.into_iter().enumerate();
        let mut running = FuturesUnordered::new();
        // The client may have gone. Its receipts are there when it comes back.
        let pass_on = |line| drop(lines.send(line));
        loop {
            let turn = waiting.by_ref().take(SENDS_PER_TURN);
            running.extend(turn.map(|(index, item)| answer(index, item)));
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

    fn line_of_problem(&self, index: usize, problem: Problem) -> Line {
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
}

impl Envelope<Terms> {
    async fn answer(&self, index: usize, send: Parsed) -> Line {
        let problem = match send {
            Ok(mut send) => match self.settle(&mut send).await {
                Ok(settled) => return Line::of_settled(index, settled),
                Err(problem) => problem.answering(
                    &send.object,
                    Some(send.key.trim_matches(hopwire_model::request_key::BLANKS)),
                ),
            },
            Err(problem) => problem,
        };
        self.line_of_problem(index, problem)
    }

    async fn settle(&self, send: &mut OneSend) -> Result<Settled, Problem> {
        let Self { api, head, terms, .. } = self;
        let at_owner = |problem| send::at_owner(api, problem, &send.object);
        let sender = match send.token {
            Some(token) => {
                Authorized::by(Rule::Senders, api, token, head).await.map_err(at_owner)?
            }
            None => self.carrier.clone(),
        };
        let memory = api.reserve_for(&sender.caller).map_err(at_owner)?;
        memory.make_room_for(send.arguments.len()).map_err(at_owner)?;
        let sending = Sending {
            object: input::object_id(&send.object)?,
            message: send.message.clone(),
            body: std::mem::take(&mut send.arguments),
            key: input::key_to_send(&send.key)?,
            sender,
            terms: *terms,
        };
        sending.settle(api, memory).await
    }
}
