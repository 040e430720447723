//! Takes requests apart. Whatever is wrong with one becomes a [`Problem`].

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, Query, RawPathParams};
use hopwire_directory::CatalogVersion;
use hopwire_model::json::{self, Misshapen};
use hopwire_model::request_key::{BLANKS, BYTES_MAX as KEY_BYTES_MAX};
use hopwire_model::{Call, GivenCut, ObjectId, RequestKey, Sent, Time, request_key};
use http::request::Parts;
use http::{HeaderMap, HeaderValue};
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;

use super::Api;
use super::limits::memory::Reservation;
use super::problem::{Code, Problem};

pub const JSON_BYTES_MAX: usize = json::BODY_BYTES_MAX;
pub const KEY_HEADER: &str = "idempotency-key";
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that is cut off while it still sends sees a reset instead of the 413, so this much of
/// an oversized body is read and thrown away first.
const DISCARD_BYTES_MAX: usize = 64 << 20;
pub const TIMEOUT_DEFAULT: Duration = Duration::from_secs(5);
const TIMEOUT_MAX: Duration = Duration::from_secs(60);

pub struct InPath<T>(pub T);

/// How long the caller lets the node work on its request.
pub struct Timeout;

pub struct InQuery<T>(pub T);

pub struct Key {
    pub bare: RequestKey,
    /// As the client wrote it, which is how the answer names it.
    pub spelled: RequestKey,
}

impl<T: DeserializeOwned + Send> FromRequestParts<Arc<Api>> for InPath<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let path = Path::from_request_parts(parts, api).await;
        path.map(|Path(path)| Self(path)).map_err(|error| Code::InvalidParameter.because(error))
    }
}

impl<T: DeserializeOwned> FromRequestParts<Arc<Api>> for InQuery<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Api>) -> Result<Self, Problem> {
        let query = Query::try_from_uri(&parts.uri);
        query.map(|Query(query)| Self(query)).map_err(|error| Code::InvalidParameter.because(error))
    }
}

/// As its handler will be given it.
pub async fn path_parameter(request: &mut Parts, wanted: &str) -> Option<String> {
    let parameters = RawPathParams::from_request_parts(request, &()).await.ok()?;
    parameters.iter().find(|&(name, _)| name == wanted).map(|(_, text)| text.into())
}

/// For a field whose absence gives more power. A client that has failed to find a value for it may well
/// send null.
pub fn never_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

pub fn object_id(text: &str) -> Result<ObjectId, Problem> {
    text.parse().map_err(|error| Code::InvalidId.because(error))
}

/// Of a message or a query. Its name is kept in traces and crosses links, and no share counts it.
pub fn check_name(name: &str, unknown: Code) -> Result<(), Problem> {
    let most = Call::MESSAGE_BYTES_MAX;
    if name.len() <= most {
        return Ok(());
    }
    Err(unknown.because(format_args!("no name has over {most} bytes; `/v1/programs` lists them")))
}

pub fn cut(text: Option<&str>) -> Result<Option<GivenCut>, Problem> {
    text.map(str::parse).transpose().map_err(|error| Code::InvalidHistoryId.because(error))
}

pub fn idempotency_key(headers: &HeaderMap) -> Result<Key, Problem> {
    let value = only(headers, KEY_HEADER, Code::InvalidKey)?;
    key_to_send(value.and_then(|value| value.to_str().ok()).unwrap_or_default())
}

pub fn key_to_send(text: &str) -> Result<Key, Problem> {
    let key = key(text)?;
    if key.bare.is_empty() { Err(invalid_key()) } else { Ok(key) }
}

/// Of two, one proxy would pass on the first, and another join them into a third value.
fn only<'a>(
    headers: &'a HeaderMap,
    name: &'static str,
    code: Code,
) -> Result<Option<&'a HeaderValue>, Problem> {
    let mut values = headers.get_all(name).iter();
    match (values.next(), values.next()) {
        (value, None) => Ok(value),
        _ => Err(code.because(format_args!("send the `{name}` header only once"))),
    }
}

pub fn key(text: &str) -> Result<Key, Problem> {
    let bare = request_key::read(text).ok_or_else(invalid_key)?;
    Ok(Key { bare, spelled: text.trim_matches(BLANKS).into() })
}

fn invalid_key() -> Problem {
    Code::InvalidKey.because(format_args!(
        "an `Idempotency-Key` of 1 to {KEY_BYTES_MAX} printable ASCII characters is required; \
         choose a new one for each request, and keep it for resends"
    ))
}

pub fn timeout(headers: &HeaderMap) -> Result<Duration, Problem> {
    let Some(value) = headers.get("hopwire-timeout-ms") else { return Ok(TIMEOUT_DEFAULT) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(milliseconds @ 1..) => Ok(Duration::from_millis(milliseconds).min(TIMEOUT_MAX)),
        _ => Err(Code::InvalidParameter.because("`Hopwire-Timeout-Ms` must be a positive integer")),
    }
}

/// Headers that hand back to a node what a node has told.
pub struct SentAfter;
pub struct DoubtAfter;
pub struct Seen;

/// No date is judged here: this node may have stood still, and its gateway will ask the witnesses.
///
/// A resend is in time only for as long as the receipt of its earlier try must be kept.
pub fn sent(api: &Api, headers: &HeaderMap) -> Result<Option<Sent>, Problem> {
    let doubt_after = time(headers, "hopwire-doubt-after")?;
    let due = doubt_after.map(|time| time + api.config.receipt_retention);
    let after = time(headers, "hopwire-sent-after")?.into_iter().chain(due).min();
    Ok(after.filter(|&it| it != Sent::JUST_NOW.after).map(|after| Sent { after, doubt_after }))
}

/// Its client says that it has never been told the time.
pub fn asks_for_a_date(headers: &HeaderMap) -> bool {
    matches!(number(headers, "hopwire-sent-after"), Ok(Some(0)))
}

fn time(headers: &HeaderMap, name: &'static str) -> Result<Option<Time>, Problem> {
    Ok(number(headers, name)?.map(Time::from_millisecond))
}

pub fn seen(headers: &HeaderMap) -> Result<Option<CatalogVersion>, Problem> {
    Ok(number(headers, "hopwire-seen")?.map(CatalogVersion))
}

fn number(headers: &HeaderMap, name: &'static str) -> Result<Option<u64>, Problem> {
    let invalid = || Code::InvalidParameter.because(format_args!("`{name}` must be an integer"));
    let parse = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
    only(headers, name, Code::InvalidParameter)?
        .map(|value| parse(value).ok_or_else(invalid))
        .transpose()
}

pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    T::deserialize(parse_any_json(bytes)?).map_err(|error| Code::InvalidArguments.because(error))
}

/// An empty body is `null`. What it returns can take a few megabytes that no reservation accounts for,
/// so a member's must not be kept across an `await`.
pub fn parse_any_json(bytes: &[u8]) -> Result<Json, Problem> {
    json::check_shape(bytes).map_err(|misshapen| match misshapen {
        Misshapen::TooDeep => Code::MalformedJson.because(misshapen),
        Misshapen::TooLong | Misshapen::TooManyValues => Code::TooLarge.because(misshapen),
    })?;
    json::parse(if bytes.is_empty() { b"null" } else { bytes }).map_err(|error| {
        let fault = if error.is_data() { "ambiguous" } else { "not JSON" };
        Code::MalformedJson.because(format_args!("the body is {fault}: {error}"))
    })
}

pub async fn body(
    body: Body,
    bytes_max: usize,
    memory: Option<&Reservation>,
) -> Result<Vec<u8>, Problem> {
    body_within(BODY_TIMEOUT, body, bytes_max, memory).await
}

pub async fn body_within(
    time: Duration,
    body: Body,
    bytes_max: usize,
    memory: Option<&Reservation>,
) -> Result<Vec<u8>, Problem> {
    let read = tokio::time::timeout(time, read_body(body, bytes_max, memory)).await;
    read.unwrap_or_else(|_| {
        // It may be this node that stood still, so the request is not to blame.
        Err(Code::TooOld
            .because(format_args!("the body was not read within {time:?}; send it again")))
    })
}

async fn read_body(
    mut body: Body,
    bytes_max: usize,
    memory: Option<&Reservation>,
) -> Result<Vec<u8>, Problem> {
    let mut bytes = Vec::new();
    let mut received = 0;
    while received <= DISCARD_BYTES_MAX
        && let Some(frame) = body.frame().await
    {
        let frame = frame.map_err(|error| Code::IncompleteBody.because(error))?;
        let Some(data) = frame.data_ref() else { continue };
        received += data.len();
        if received <= bytes_max {
            memory.map_or(Ok(()), |memory| memory.make_room_for(received))?;
            bytes.extend_from_slice(data);
        }
    }
    if received > bytes_max {
        return Err(Code::TooLarge.because(format_args!("send at most {bytes_max} bytes here")));
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;
    use http::StatusCode;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_body_that_is_not_read_in_time_may_be_sent_again() {
        let never = futures_util::stream::pending::<std::io::Result<Vec<u8>>>();
        let problem = body(Body::from_stream(never), 100, None).await.unwrap_err();
        assert_eq!(problem.into_response().status(), StatusCode::TOO_MANY_REQUESTS);
    }
}
