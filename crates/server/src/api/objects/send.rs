//! Sending a message to an object: the path of every transaction.

use std::time::Duration;

use axum::extract::{Request as HttpRequest, State};
use bytes::Bytes;
use compact_str::CompactString;
use hopwire_directory::Catalog;
use hopwire_model::schema::{Shown, Type, spell_time};
use hopwire_model::{ControllerId, Moment, NodeId, ObjectId, PublicId, Role, Sent, Time, Verdict};
use hopwire_node::{NamedCall, Request};
use hopwire_protocol::{Answer, Failure, Receipt};
use http::{HeaderMap, StatusCode};
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::api::access::Authorized;
use crate::api::input::{self, InPath, Key};
use crate::api::limits::memory::Reservation;
use crate::api::limits::queue::Admitted;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, json_response, privacy, render};
use crate::observe::Parent;
use hopwire_machine::clock;
use hopwire_machine::config::as_text;

/// A transaction that is saved. A resend gets the same `history_id` and `result`.
#[derive(Serialize, ToSchema)]
pub struct Committed<'a> {
    #[schema(example = "committed")]
    outcome: &'a str,
    /// What the program returned.
    #[schema(value_type = Value)]
    result: Option<Shown<'a>>,
    /// The result's type in the version that ran, spelled as in `/v1/programs`. Absent with no result.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Value, required = false)]
    result_type: Option<&'a Type>,
    /// The time of its `history_id`, in RFC 3339. Histories and exports date it by this.
    committed_at: Option<String>,
    #[serde(flatten)]
    run: Run<'a>,
}

/// The program said no, or trapped. It is final for this key.
#[derive(Serialize, ToSchema)]
pub struct Refused<'a> {
    #[schema(example = "refused")]
    outcome: &'a str,
    /// The program's own, or the name of a trap or limit.
    code: &'a str,
    message: &'a str,
    #[serde(flatten)]
    run: Run<'a>,
}

#[derive(Serialize, ToSchema)]
struct Run<'a> {
    /// The object that it was sent to.
    id: &'a str,
    /// Its idempotency key, as this request spelled it.
    key: &'a str,
    /// Its place in the serial order. Comparing two as strings gives their order.
    #[serde(serialize_with = "as_text::serialize")]
    #[schema(value_type = String)]
    history_id: PublicId,
    hops: u16,
    attempts: u16,
    /// An earlier send of this key settled it, and this one changed nothing.
    from_receipt: bool,
    /// The node of each stop that the program made. Empty for members, and if the answer came from
    /// a receipt.
    route: Vec<&'a str>,
    /// The controller of each of those stops.
    controllers: Vec<u16>,
}

/// A send that has arrived whole, alone or among many.
pub struct Sending {
    pub object: ObjectId,
    pub message: CompactString,
    pub body: Bytes,
    pub key: Key,
    pub sender: Authorized,
    pub terms: Terms,
}

/// What the head of a request says of every send in it.
#[derive(Clone, Copy)]
pub struct Terms {
    began: Moment,
    pub timeout: Duration,
    parent: Option<Parent>,
    sent: Option<Sent>,
    pub asks_for_a_date: bool,
}

/// The answer to a send that has settled, and the room that it takes.
pub struct Settled {
    pub status: StatusCode,
    pub json: Vec<u8>,
    pub memory: Reservation,
}

/// Runs a transaction, exactly once for each key that the cluster remembers.
///
/// With `Hopwire-Sent-After`, a key is remembered for the retention, which is 24 hours by default.
/// Without that header it is remembered for good.
#[utoipa::path(
    post, path = "/v1/objects/{id}/{message}", tag = "objects",
    params(
        ("id" = String, Path, example = "account:acme-17"),
        ("message" = String, Path, example = "pay"),
        ("Idempotency-Key" = String, Header, description = "New for each request; kept for resends"),
        input::Timeout,
        input::SentAfter,
        input::DoubtAfter,
        ("traceparent" = Option<String>, Header, description = "W3C Trace Context"),
    ),
    request_body(content = Object, description = "The message's arguments, by name"),
    responses(
        (status = 200, body = Committed, description = "Saved"),
        (status = 422, body = Refused, description = "Refused by the program"),
        (status = 409, body = Problem, description = "The key was used with other arguments"),
        (status = 429, body = Problem, description = "Aborted: contended, overloaded or too old. `limit` names a quota or a full disk"),
        (status = 503, body = Problem, description = "Aborted: unreachable"),
        (status = 504, body = Problem, description = "Unknown: send again with the same key"),
    ),
)]
pub async fn send(
    State(api): Shared,
    sender: Authorized,
    InPath((id, message)): InPath<(String, CompactString)>,
    request: HttpRequest,
) -> Reply {
    let at_owner = |problem| at_owner(&api, problem, &id);
    let memory = api.reserve_for(&sender.caller).map_err(at_owner)?;
    let headers = request.headers();
    let (key, terms) = (input::idempotency_key(headers), Terms::of(&api, headers));
    let has_query = request.uri().query().is_some_and(|query| !query.is_empty());
    // A rejection that leaves the body unread would cost the client its stream or connection.
    let body = input::body(request.into_body(), input::JSON_BYTES_MAX, Some(&memory));
    let body = body.await.map_err(at_owner)?.into();
    let (object, key, terms) = (input::object_id(&id)?, key?, terms?);
    if has_query {
        return Err(
            Code::InvalidParameter.because("a send has no query; its arguments go in the body")
        );
    }
    if terms.asks_for_a_date {
        return Err(tell_the_time(&api, memory, terms.timeout).await);
    }
    Sending { object, message, body, key, sender, terms }.settle(&api, memory).await?.reply()
}

/// Names the owner of the object `id` in an abort that names nothing yet.
pub fn at_owner(api: &Api, problem: Problem, id: &str) -> Problem {
    problem.or_at(|| Some(api.node.catalog().placement().owner(&id.parse().ok()?)))
}

/// It has settled, so it must not be called aborted.
fn withheld(problem: Problem) -> Problem {
    let why = problem.message();
    Code::Undecided.because(format_args!("{why}. Send it again with the same key for its answer"))
}

/// A client without the time could not date its doubt of a send, so none of its sends may run.
/// The answer bears the time, as every answer does.
pub async fn tell_the_time(api: &Api, memory: Reservation, timeout: Duration) -> Problem {
    let is_known = api.node.said_time() > Time(0) || learn_the_time(api, memory, timeout).await;
    if is_known { Failure::TooOld } else { Failure::NoClock }.into()
}

/// Waits until the witnesses have said the present time. Returns whether they have.
async fn learn_the_time(api: &Api, memory: Reservation, timeout: Duration) -> bool {
    let answer = api.node.ask_holding(Box::new(memory), None, Request::Now { timeout }).await;
    matches!(answer, Answer::Now(_))
}

impl Terms {
    pub fn of(api: &Api, headers: &HeaderMap) -> Result<Self, Problem> {
        Ok(Self {
            began: clock::now(),
            timeout: input::timeout(headers)?,
            parent: Parent::of(headers),
            sent: input::sent(api, headers)?,
            asks_for_a_date: input::asks_for_a_date(headers),
        })
    }
}

impl Settled {
    pub fn reply(self) -> Reply {
        Ok(json_response(self.status, self.memory.hold_until_sent(self.json)?))
    }
}

impl Sending {
    /// `memory` is its sender's, and has room for its body.
    pub async fn settle(self, api: &Api, memory: Reservation) -> Result<Settled, Problem> {
        input::check_name(&self.message, Code::UnknownMessage)?;
        self.sender.scopes.check_send(&self.object, &self.message)?;
        let Terms { began, timeout, .. } = self.terms;
        let answer = self.put(api, &memory).await.map_err(|problem| {
            if problem.is_overloaded() {
                api.metrics.count_refusal();
            }
            at_owner(api, problem, self.object.as_str())
        })?;
        api.metrics.count_send(&answer, clock::now().since(began));
        let (caller, key) = (self.sender.caller, self.key.spelled);
        match answer {
            Answer::Failed(Failure::TooOld) => {
                // Right after a leap, the answer would bear a date that is too old again.
                let left = timeout.saturating_sub(clock::now().since(began));
                learn_the_time(api, memory, left).await;
                Err(Failure::TooOld.into())
            }
            Answer::Failed(failure) if caller.role == Role::Member => {
                Err(privacy::discreet(&api.node.catalog(), failure))
            }
            Answer::Settled { receipt, route } => {
                let (bytes, deadline) = (receipt.bytes(), Instant::now() + timeout);
                memory.make_room_for_answer(bytes).map_err(withheld)?;
                // The one from before the send may lack the eras, and nodes that the program ran on.
                let (catalog, role) = (api.node.catalog(), caller.role);
                let work = move || settled(&catalog, &receipt, &key, &route, role, memory);
                let rendered = api.renderers.run(&caller, bytes, deadline, (), work).await;
                rendered.flatten().map_err(withheld)
            }
            other => Err(Problem::instead_of(other)),
        }
    }

    /// The body is parsed only once there is room, so that a refusal costs little.
    async fn put(&self, api: &Api, memory: &Reservation) -> Result<Answer, Problem> {
        let Self { object, message, body, key, sender: Authorized { caller, token, .. }, terms } =
            self;
        let mut applicant = api.queue.apply(caller, terms.timeout);
        let mut admitted = applicant.admit().await?;
        let mut call =
            NamedCall::new(object.clone(), message, body.clone(), caller.clone(), key.bare.clone());
        (call.token, call.sent) = (Some(*token), terms.sent);
        if !call.encode_ahead_from_text(&api.node.catalog()) {
            call.encode_ahead(&input::parse_any_json(body)?, &api.node.catalog());
        }
        loop {
            let Admitted { priority, timeout } = admitted;
            let request = Request::Send { call: call.clone(), priority, timeout, is_traced: false };
            let holdings = Box::new((memory.clone(), applicant.open_request()));
            match api.node.ask_holding(holdings, terms.parent, request).await {
                Answer::Failed(Failure::Overloaded(by)) => {
                    let again = applicant.admit_again().await;
                    admitted = again.map_err(|problem| problem.or_at(|| by))?;
                }
                answer => return Ok(answer),
            }
        }
    }
}

/// `route` is empty if this send ran nothing.
pub fn settled(
    catalog: &Catalog,
    Receipt { history_id, record }: &Receipt,
    key: &str,
    route: &[(NodeId, ControllerId)],
    role: Role,
    memory: Reservation,
) -> Result<Settled, Problem> {
    let stops = if role == Role::Member { &[] } else { route };
    let run = Run {
        id: record.call.object.as_str(),
        key,
        history_id: catalog.eras().publish(*history_id),
        hops: record.hops,
        attempts: record.attempts,
        from_receipt: route.is_empty(),
        route: stops.iter().map(|&(node, _)| catalog.placement().name(node)).collect(),
        controllers: stops.iter().map(|(_, controller)| controller.0).collect(),
    };
    let (status, json) = match &record.verdict {
        Verdict::Returned(result) => {
            let result = crate::api::operator::catalog::result_of(catalog, record, result);
            let result_type = result.and_then(Shown::r#type);
            let committed_at = spell_time(history_id.time.millisecond() as i64);
            let committed =
                Committed { outcome: "committed", result, result_type, committed_at, run };
            (StatusCode::OK, render(&committed))
        }
        Verdict::Refused { code, message } => {
            let refused = Refused { outcome: "refused", code, message, run };
            (StatusCode::UNPROCESSABLE_ENTITY, render(&refused))
        }
    };
    memory.fit_answer(json.len())?;
    Ok(Settled { status, json, memory })
}
