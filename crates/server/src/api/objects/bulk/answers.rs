//! The body that answers many sends. It is written piece by piece, and each answer counts against
//! its caller's memory until the client has taken it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hopwire_model::Time;
use http::{HeaderMap, HeaderValue, header};
use hyper::body::{Body as HttpBody, Frame};
use mediatype::names::Q;
use mediatype::{MediaType, MediaTypeList, ReadParams};
use serde::Serialize;
use tokio::sync::mpsc;
use utoipa::ToSchema;

use crate::api::limits::memory::Reservation;
use crate::api::objects::send::{Committed, Refused, Settled};
use crate::api::objects::watch::unbuffered;
use crate::api::problem::Problem;
use crate::api::render;

/// The room that is kept for each send to be told of a problem, when it may have none of its own.
pub const PROBLEM_BYTES: usize = 512;
/// The most that a [`Head`] and the punctuation round an answer take.
const HEAD_BYTES: usize = 80;
/// Answers that are ready together leave together, until a piece has this much.
const PIECE_BYTES: usize = 64 << 10;
const DOCUMENT: &str = "application/json";
const LINES: &str = "application/x-ndjson";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// [`Answers`], in the order of the sends.
    Document,
    /// An [`Answer`] on each line, as soon as there is one.
    Lines,
}

/// How much a request's `Accept` wants a media type. Of equal qualities, the more specific is greater.
#[derive(Default, PartialEq, PartialOrd)]
struct Wish {
    quality: f32,
    specificity: u8,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what is written piece by piece")]
pub struct Answers<'a> {
    answers: Vec<Answer<'a>>,
}

/// The body that a lone send would have had, with what its status line and headers would have said.
/// By its `outcome`, it has the properties of `Committed`, of `Refused` or of `Problem`.
#[derive(Serialize, ToSchema)]
pub struct Answer<'a> {
    #[serde(flatten)]
    #[schema(inline)]
    head: Head,
    #[serde(flatten)]
    #[schema(inline)]
    body: Ending<'a>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it describes what is written piece by piece")]
enum Ending<'a> {
    Committed(Committed<'a>),
    Refused(Refused<'a>),
    Problem(Problem),
}

#[derive(Serialize, ToSchema)]
struct Head {
    /// The send's place in the request, from 0.
    index: usize,
    status: u16,
    /// With `aborted`: the seconds to wait.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after: Option<u16>,
    /// With `aborted`: a later `Hopwire-Time` than the response's own.
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<u64>,
}

/// One send's answer.
pub struct Line {
    head: Head,
    /// An object with at least one member.
    json: Vec<u8>,
    memory: Reservation,
}

struct Writer {
    form: Form,
    lines: mpsc::UnboundedReceiver<Line>,
    /// Those of a document that wait for an earlier send's answer.
    early: BTreeMap<usize, Line>,
    written: usize,
    count: usize,
}

struct Piece {
    text: Vec<u8>,
    _memory: Vec<Reservation>,
}

/// The response ends once it has been given `count` lines.
pub fn channel(form: Form, count: usize) -> (mpsc::UnboundedSender<Line>, Response) {
    let (sender, lines) = mpsc::unbounded_channel();
    let body = match (form, count) {
        (Form::Document, 0) => Body::from(r#"{"answers":[]}"#),
        _ => Body::new(Writer { form, lines, early: BTreeMap::new(), written: 0, count }),
    };
    let content_type = if form == Form::Lines { LINES } else { DOCUMENT };
    (sender, ([(header::CONTENT_TYPE, content_type), unbuffered()], body).into_response())
}

impl Form {
    /// Lines go only to a client that prefers them. A generated client accepts every type that the
    /// OpenAPI document lists, and would read the first line as a document with no answers.
    pub fn asked_by(headers: &HeaderMap) -> Self {
        let (lines, document) = (Wish::of(headers, LINES), Wish::of(headers, DOCUMENT));
        if lines.quality > 0.0 && lines > document { Self::Lines } else { Self::Document }
    }
}

impl Wish {
    /// As RFC 9110 has it, the most specific range that covers the type decides.
    fn of(headers: &HeaderMap, offered: &str) -> Self {
        let offered = MediaType::parse(offered).expect("it is a media type");
        let lists = headers.get_all(header::ACCEPT).iter().flat_map(HeaderValue::to_str);
        let wishes = lists.flat_map(MediaTypeList::new).flatten().filter_map(|range| {
            let specificity = match (range.ty.as_str(), range.subty.as_str()) {
                _ if range.essence() == offered => 2,
                (_, "*") if range.ty == offered.ty => 1,
                ("*", "*") => 0,
                _ => return None,
            };
            let quality = range.get_param(Q).map_or(Ok(1.0), |q| q.unquoted_str().parse()).ok()?;
            Some(Self { quality, specificity })
        });
        wishes.max_by_key(|wish| wish.specificity).unwrap_or_default()
    }
}

impl Line {
    pub fn of_settled(index: usize, Settled { status, json, memory }: Settled) -> Self {
        let head = Head { index, status: status.as_u16(), retry_after: None, time: None };
        Self { head, json, memory }
    }

    pub fn of_problem(index: usize, problem: &Problem, now: Time, memory: Reservation) -> Self {
        let (status, retry_after) = (problem.status().as_u16(), problem.wait());
        let head =
            Head { index, status, retry_after, time: retry_after.map(|_| now.millisecond()) };
        Self { head, json: render(problem), memory }
    }

    pub fn held_in(self, memory: Reservation) -> Self {
        Self { memory, ..self }
    }

    pub fn bytes(&self) -> usize {
        HEAD_BYTES + self.json.len()
    }
}

impl Writer {
    /// The next to be written.
    fn poll_line(&mut self, cx: &mut Context, index: usize) -> Poll<Option<Line>> {
        if let Some(line) = self.early.remove(&index) {
            return Poll::Ready(Some(line));
        }
        loop {
            match std::task::ready!(self.lines.poll_recv(cx)) {
                Some(line) if self.form == Form::Document && line.head.index != index => {
                    self.early.insert(line.head.index, line);
                }
                next => return Poll::Ready(next),
            }
        }
    }

    fn write(&mut self, lines: Vec<Line>, bytes: usize) -> Piece {
        let mut text = Vec::with_capacity(bytes);
        for Line { head, json, .. } in &lines {
            if self.form == Form::Document && self.written == 0 {
                text.extend_from_slice(b"{\"answers\":[\n");
            }
            serde_json::to_writer(&mut text, head).expect("it is plain data");
            // The two objects become one.
            text.pop();
            text.push(b',');
            text.extend_from_slice(&json[1..]);
            self.written += 1;
            text.extend_from_slice(match self.form {
                Form::Lines => b"\n",
                Form::Document if self.written < self.count => b",\n",
                Form::Document => b"\n]}",
            });
        }
        Piece { text, _memory: lines.into_iter().map(|line| line.memory).collect() }
    }
}

impl HttpBody for Writer {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let (mut ready, mut bytes) = (Vec::new(), 0);
        while bytes < PIECE_BYTES && self.written + ready.len() < self.count {
            let index = self.written + ready.len();
            match self.poll_line(cx, index) {
                Poll::Ready(Some(line)) => {
                    bytes += line.bytes();
                    ready.push(line);
                }
                Poll::Pending if ready.is_empty() => return Poll::Pending,
                Poll::Pending | Poll::Ready(None) => break,
            }
        }
        let piece = (!ready.is_empty()).then(|| self.write(ready, bytes));
        Poll::Ready(piece.map(|piece| Ok(Frame::data(Bytes::from_owner(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.written == self.count
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}
