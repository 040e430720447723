//! Sending a message to an object: the path of every transaction.

use std::time::Duration;

use axum::extract::{Request as HttpRequest, State};
use bytes::Bytes;
use hopwire_controller::{Answer, Failure, NamedCall, Receipt, Request};
use hopwire_model::value::{Encoded, Reader};
use hopwire_model::{Caller, Eras, NodeId, ObjectId, PublicId, RequestKey, Role, Time, Verdict};
use http::StatusCode;
use serde::{Serialize, Serializer};
use tokio::time::Instant;
use utoipa::ToSchema;

use super::access::{Authorized, token_hash};
use super::door::Pass;
use super::input::{self, InPath, Key};
use super::places::Place;
use super::problem::{Code, Problem};
use super::{Api, Reply, Shared, json_response, privacy, render};
use crate::clock;
use crate::config::as_text;
use crate::inbox::Origin;
use crate::observe::Parent;

/// A transaction that is saved. A resend gets the same `history_id` and `result`.
#[derive(Serialize, ToSchema)]
pub struct Committed<'a> {
    #[schema(example = "committed")]
    outcome: &'a str,
    /// What the program returned.
    #[schema(value_type = Value)]
    result: Option<Encoded<'a>>,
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
    /// The nodes that the program ran on. Empty for members, and if the answer came from a receipt.
    #[serde(serialize_with = "as_names")]
    #[schema(value_type = Vec<String>)]
    route: &'a [NodeId],
}

/// A request that has arrived whole.
struct Sending {
    object: ObjectId,
    message: String,
    body: Vec<u8>,
    key: RequestKey,
    origin: Origin,
    sent_after: Option<Time>,
    doubt_after: Option<Time>,
}

/// Runs a transaction, exactly once for each key.
#[utoipa::path(
    post, path = "/v1/objects/{id}/{message}", tag = "objects",
    params(
        ("id" = String, Path, example = "account:acme-17"),
        ("message" = String, Path, example = "pay"),
        ("Idempotency-Key" = String, Header, description = "New for each request; kept for resends. It is the same key in quotes or without"),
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
    Authorized(caller): Authorized,
    InPath((id, message)): InPath<(String, String)>,
    request: HttpRequest,
) -> Reply {
    let began = clock::now();
    let place = api.place_for(&caller)?;
    let (key, timeout) =
        (input::idempotency_key(request.headers()), input::timeout(request.headers()));
    let origin =
        Origin { token: token_hash(request.headers())?, parent: Parent::of(request.headers()) };
    let sent_after = input::sent_after(&api, request.headers(), request.extensions().get());
    let doubt_after = input::doubt_after(request.headers());
    let asks_for_a_date = input::asks_for_a_date(request.headers());
    // A rejection that leaves the body unread would cost the client its stream or connection.
    let body = input::body(request.into_body(), input::JSON_BYTES_MAX, Some(&place)).await?;
    let (object, Key { bare: key, spelled }, timeout) = (input::object_id(&id)?, key?, timeout?);
    let (sent_after, doubt_after) = (sent_after?, doubt_after?);
    let sending = Sending { object, message, body, key, origin, sent_after, doubt_after };
    let role = caller.role;
    if asks_for_a_date {
        return Err(tell_the_time(&api, place, timeout).await);
    }
    let answer = sending.put(&api, &caller, &place, timeout).await.inspect_err(|problem| {
        if problem.is_overloaded() {
            api.metrics.count_refusal();
        }
    })?;
    api.metrics.count_send(&answer, clock::now().since(began));
    match answer {
        Answer::Failed(Failure::TooOld) => {
            // After a leap, the answer would bear a date that is too old again.
            await_time_to_tell(&api, place, timeout.saturating_sub(clock::now().since(began)))
                .await;
            Err(Failure::TooOld.into())
        }
        Answer::Failed(failure) if role == Role::Member => Err(privacy::discreet(&api, failure)),
        Answer::Settled { receipt, route } => {
            let (bytes, deadline) = (receipt.bytes(), Instant::now() + timeout);
            place.make_room_for_answer(bytes).map_err(withheld)?;
            let eras = api.replica.catalog().eras().clone();
            let work = move || settled(&receipt, &spelled, &eras, &route, role, place);
            api.renderers.run(&caller, bytes, deadline, (), work).await.flatten().map_err(withheld)
        }
        other => Err(Problem::instead_of(other)),
    }
}

/// It has settled, so it must not be called aborted.
fn withheld(problem: Problem) -> Problem {
    let why = problem.message();
    Code::Undecided.because(format_args!("{why}. Send it again with the same key for its answer"))
}

/// A client without the time could not date its doubt of a send, so none of its sends may run.
/// The answer bears the time, as every answer does.
async fn tell_the_time(api: &Api, place: Place, timeout: Duration) -> Problem {
    let failure = await_time_to_tell(api, place, timeout).await;
    Problem::instead_of(Answer::Failed(failure.unwrap_or(Failure::TooOld)))
}

/// Until this node has a time to tell that is not stale. Otherwise says why it has none.
async fn await_time_to_tell(api: &Api, place: Place, timeout: Duration) -> Option<Failure> {
    let said = api.replica.said();
    if said > Time(0) && api.replica.told() >= said {
        return None;
    }
    match api.replica.ask_holding(Box::new(place), None, Request::Now { timeout }).await {
        Answer::Now(_) => None,
        Answer::Failed(failure @ Failure::Unreachable(_)) => Some(failure),
        _ => Some(Failure::NoClock),
    }
}

impl Sending {
    /// The body is parsed only once there is room, so that a refusal costs little.
    async fn put(
        self,
        api: &Api,
        caller: &Caller,
        place: &Place,
        timeout: Duration,
    ) -> Result<Answer, Problem> {
        let Self { object, message, body, key, origin, sent_after, doubt_after } = self;
        let owner = api.config.topology().owner(&object);
        let mut knock = api.door.knock(caller, Some(owner), timeout).with_key(&key);
        let mut pass = knock.enter().await?;
        let body = Bytes::from(body);
        let mut call = NamedCall::new(object, &message, body.clone(), caller.clone(), key);
        (call.sent_after, call.doubt_after) = (sent_after, doubt_after);
        call.encode_ahead(&input::parse_any_json(&body)?, &api.replica.catalog());
        loop {
            let Pass { rank, timeout } = pass;
            let request = Request::Send { call: call.clone(), rank, timeout };
            let holdings = Box::new((place.clone(), knock.inside()));
            match api.replica.ask_holding(holdings, Some(origin), request).await {
                Answer::Failed(Failure::Overloaded(by)) => pass = knock.enter_again(by).await?,
                answer => return Ok(answer),
            }
        }
    }
}

/// `route` is empty if this send ran nothing.
pub fn settled(
    Receipt { history_id, record }: &Receipt,
    key: &str,
    eras: &Eras,
    route: &[NodeId],
    role: Role,
    place: Place,
) -> Reply {
    let run = Run {
        id: record.call.object.as_str(),
        key,
        history_id: eras.publish(*history_id),
        hops: record.hops,
        attempts: record.attempts,
        from_receipt: route.is_empty(),
        route: if role == Role::Member { &[] } else { route },
    };
    let (status, body) = match &record.verdict {
        Verdict::Returned(result) => {
            let result = Reader::new(result).value();
            (StatusCode::OK, render(&Committed { outcome: "committed", result, run }))
        }
        Verdict::Refused { code, message } => {
            let refused = Refused { outcome: "refused", code, message, run };
            (StatusCode::UNPROCESSABLE_ENTITY, render(&refused))
        }
    };
    Ok(json_response(status, place.hold_until_sent(body)?))
}

fn as_names<S: Serializer>(route: &[NodeId], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(route.iter().map(NodeId::to_string))
}
