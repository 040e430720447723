//! Storing, reading and erasing personal data. It passes between a client and the store, and never
//! reaches a program, a log or a replica, which have only references to it.

mod quota;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use hopwire_machine::personal::{Erasure, PersonalStore};
use hopwire_model::personal::{InvalidPersonal, Label, Person, Reference};
use hopwire_model::schema::READERS_MAX;
use hopwire_model::{Caller, Digest, Rfc3339, Role};
use http::request::Parts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tracing::{Instrument, info};
use utoipa::ToSchema;

use self::quota::Charge;
use self::store::{Failure, Purpose, visit};
pub use self::store::{Store, sweep_personal_data};
use super::access::{self, Authorized, Rule};
use super::input::{self, InPath, Timeout};
use super::limits::reading::Reading;
use super::operator::catalog;
use super::problem::{Code, Limit, Problem, RETRY_AFTER_SECONDS_MAX};
use super::{Api, Reply, Shared, ok_in, render, security_log};

const UPLOAD_BYTES_MAX: usize = 64 << 10;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Upload {
    /// Any JSON. It is kept as it is written.
    #[schema(value_type = Value)]
    value: Box<RawValue>,
    /// Up to 16 other members that may read it.
    #[serde(default)]
    readers: Vec<String>,
}

/// What the store holds under a label.
#[derive(Serialize, Deserialize)]
struct Stored {
    /// Without it, nobody can test a guess at the value against the hash in a reference.
    #[serde(with = "hex")]
    salt: [u8; 32],
    readers: Vec<String>,
    value: Box<RawValue>,
}

#[derive(Serialize, ToSchema)]
struct Uploaded {
    /// What to give a program in place of the value.
    reference: String,
}

#[derive(Serialize, ToSchema)]
struct Resolved<'a> {
    reference: String,
    #[schema(value_type = Value)]
    value: &'a RawValue,
}

#[derive(Serialize, ToSchema)]
struct Erased {
    person: String,
    /// How many values this request deleted.
    deleted: usize,
}

/// Counts a new file against its firm. Over its quota a member may go on only if `adds_nothing`.
async fn make_room(
    api: &Api,
    (role, person): (Role, &Person),
    length: usize,
    adds_nothing: impl Future<Output = std::io::Result<bool>>,
) -> Result<Option<Charge>, Failure> {
    let charge = api.personal.quota.take(person.firm(), length);
    if charge.is_some() || role == Role::Operator || adds_nothing.await? {
        return Ok(charge);
    }
    let full = Limit::PersonalQuota.met(format_args!(
        "your firm's personal data has filled its quota of {} bytes; erase some people, or ask the operator for more",
        api.personal.quota.bytes
    ));
    Err(Failure::Refused(full.retry_after(RETRY_AFTER_SECONDS_MAX)))
}

impl Stored {
    /// Nobody is told where it is malformed, since that could quote it.
    fn decode(bytes: &[u8], api: &Api) -> Result<Self, Problem> {
        serde_json::from_slice(bytes)
            .map_err(|_| api.personal.failure(Code::NotReady, "a stored value is damaged"))
    }

    fn reference(&self, person: Person, label: Label) -> Reference {
        let hash = blake3::keyed_hash(&self.salt, self.value.get().as_bytes());
        Reference { person, label, hash: Digest(hash.into()) }
    }

    fn is_same_as(&self, other: &Self) -> bool {
        is_same_json(&self.value, &other.value) && self.readers == other.readers
    }
}

/// A client may write one value in another way when it sends it again. Numbers are compared as they
/// are written, since two long ones can be parsed to the same float.
fn is_same_json(one: &RawValue, other: &RawValue) -> bool {
    fn both<T: DeserializeOwned>(one: &RawValue, other: &RawValue) -> Option<(T, T)> {
        serde_json::from_str(one.get()).ok().zip(serde_json::from_str(other.get()).ok())
    }
    if let Some((one, other)) = both::<BTreeMap<String, Box<RawValue>>>(one, other) {
        one.keys().eq(other.keys()) && one.iter().all(|(name, it)| is_same_json(it, &other[name]))
    } else if let Some((one, other)) = both::<Vec<Box<RawValue>>>(one, other) {
        one.len() == other.len() && one.iter().zip(&other).all(|(a, b)| is_same_json(a, b))
    } else {
        both::<String>(one, other).map_or(one.get() == other.get(), |(one, other)| one == other)
    }
}

impl From<InvalidPersonal> for Problem {
    fn from(invalid: InvalidPersonal) -> Self {
        Code::InvalidParameter.because(invalid)
    }
}

/// Stores one value about a person, outside the record. Repeating it gives the same reference.
#[utoipa::path(
    put, path = "/v1/personal/{person}/{label}", tag = "personal",
    params(
        ("person" = String, Path, description = "`NAME@FIRM`. A member may leave out its own firm"),
        ("label" = String, Path, description = "New for each of that person's values; kept for resends"),
        Timeout,
    ),
    request_body = Upload,
    responses(
        (status = 200, body = Uploaded, description = "It is stored"),
        (status = 409, body = Problem, description = "The label has another value, or the cluster has no store"),
        (status = 410, body = Problem, description = "The person has been erased"),
    ),
)]
pub async fn put(
    State(api): Shared,
    sender: Authorized,
    InPath((person, label)): InPath<(String, String)>,
    head: Parts,
    body: Body,
) -> Reply {
    let memory = api.reserve_for(&sender.caller)?;
    let body = input::body(body, UPLOAD_BYTES_MAX, Some(&memory)).await?;
    let reading = admit(&api, &sender, &head).await?;
    let (person, label) = (own_person(&person, &sender.caller)?, label.parse::<Label>()?);
    let given = to_store(&body)?;
    let (names, contents) = ((person.clone(), label.clone()), Bytes::from(render(&given)));
    let role = sender.caller.role;
    let upload = async move |api: Arc<Api>, store: Arc<PersonalStore>| {
        let (_counted_until_done, (person, label)) = (memory, names);
        let is_repeat = async { Ok(store.get(&person, &label).await?.is_some()) };
        let charge = make_room(&api, (role, &person), contents.len(), is_repeat).await?;
        let held = store.put(&person, &label, contents.clone()).await?;
        // Each try has a salt of its own, so only the one that made the file finds its own contents.
        if let Some(charge) = charge.filter(|_| held != Some(contents)) {
            api.personal.quota.give_back(charge);
        }
        Ok(held)
    };
    let held = visit(&reading, Purpose::Change, upload).await?.ok_or_else(|| {
        Code::Erased
            .because("this person has been erased for good; to start again, choose another name")
    })?;
    let held = Stored::decode(&held, &api)?;
    if !held.is_same_as(&given) {
        return Err(Code::KeyReused
            .because("this label has another value or other readers; choose a new one"));
    }
    ok_in(reading.reservation(), &Uploaded { reference: held.reference(person, label).to_string() })
}

/// The value behind a reference, for the firm that stored it, its readers, and operators.
///
/// The path is `/v1/personal/`, and then what follows `personal:` in the reference.
#[utoipa::path(
    get, path = "/v1/personal/{person}/{label}/{hash}", tag = "personal",
    params(("person" = String, Path), ("label" = String, Path), ("hash" = String, Path), Timeout),
    responses(
        (status = 200, body = Resolved, description = "It matches the reference's hash"),
        (status = 404, body = Problem, description = "It was erased or never stored, or is not for this caller"),
    ),
)]
pub async fn get(
    State(api): Shared,
    sender: Authorized,
    InPath((person, label, hash)): InPath<(String, String, String)>,
    head: Parts,
) -> Reply {
    let reading = admit(&api, &sender, &head).await?;
    let wanted: Reference = format!("personal:{person}/{label}/{hash}").parse()?;
    reading.reservation().make_room_for_answer(UPLOAD_BYTES_MAX)?;
    let (person, label) = (wanted.person.clone(), wanted.label.clone());
    let read = async move |_, store: Arc<PersonalStore>| Ok(store.get(&person, &label).await?);
    let found = visit(&reading, Purpose::Read, read).await?;
    let is_for_caller = |stored: &Stored| {
        let is_reader = stored.readers.iter().any(|reader| *reader == sender.caller.name);
        (is_reader || acts_for(&sender.caller, &wanted.person))
            && stored.reference(wanted.person.clone(), wanted.label.clone()) == wanted
    };
    let stored = found.map(|bytes| Stored::decode(&bytes, &api)).transpose()?.filter(is_for_caller);
    let stored = stored.ok_or_else(|| {
        Code::NotFound.because("no such value is there for you; it may have been erased")
    })?;
    ok_in(reading.reservation(), &Resolved { reference: wanted.to_string(), value: &stored.value })
}

/// Deletes all of a person's values for good, and refuses any more. It can be repeated.
#[utoipa::path(
    delete, path = "/v1/personal/{person}", tag = "personal",
    params(("person" = String, Path, description = "`NAME@FIRM`. A member may leave out its own firm"), Timeout),
    responses((status = 200, body = Erased, description = "The store has none of them any more")),
)]
pub async fn erase(
    State(api): Shared,
    sender: Authorized,
    InPath(person): InPath<String>,
    head: Parts,
) -> Reply {
    let reading = admit(&api, &sender, &head).await?;
    let person = own_person(&person, &sender.caller)?;
    let note = render(&json!({"by": sender.caller, "at": Rfc3339(api.node.said_time())}));
    let role = sender.caller.role;
    let erasure = async move |api: Arc<Api>, store: Arc<PersonalStore>| {
        // Markers could fill the store too, but no quota may keep a person's values from being erased.
        let charge = make_room(&api, (role, &person), note.len(), store.knows(&person)).await?;
        let Erasure { is_first, deleted } = store.erase(&person, note.into()).await?;
        if let Some(charge) = charge.filter(|_| !is_first) {
            api.personal.quota.give_back(charge);
        }
        info!(%person, deleted, "erased a person");
        Ok(Erased { person: person.to_string(), deleted })
    };
    let erased = visit(&reading, Purpose::Change, erasure)
        .instrument(security_log::span(&api, &head))
        .await?;
    ok_in(reading.reservation(), &erased)
}

/// No replica hears of these requests, so the witnesses vouch for the token before the store is asked.
async fn admit(api: &Arc<Api>, sender: &Authorized, head: &Parts) -> Result<Reading, Problem> {
    input::timeout(&head.headers)?;
    api.personal.check_is_configured()?;
    let reading = access::admit_read(api, sender.caller.clone(), head).await?;
    reading.confirm().await?;
    Rule::Senders.check_again(api, sender.token)?;
    catalog::require_protocol(api, hopwire_directory::since::PERSONAL_VALUES, "personal values")
        .await?;
    Ok(reading)
}

fn acts_for(caller: &Caller, person: &Person) -> bool {
    caller.role == Role::Operator || caller.name == person.firm()
}

fn own_person(text: &str, caller: &Caller) -> Result<Person, Problem> {
    let person: Person = match caller.role == Role::Member && !text.contains('@') {
        true => format!("{text}@{}", caller.name).parse()?,
        false => text.parse()?,
    };
    let refusal =
        || Code::Forbidden.because("a member stores and erases only its own firm's people");
    acts_for(caller, &person).then_some(person).ok_or_else(refusal)
}

/// With a new salt. A parser's own complaint could quote the body.
fn to_store(body: &[u8]) -> Result<Stored, Problem> {
    input::parse_any_json(body)?;
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let is_sound = |it: &Upload| {
        it.readers.len() <= READERS_MAX && it.readers.iter().all(|name| Person::is_firm(name))
    };
    let Some(Upload { value, mut readers }) = serde_json::from_slice(text).ok().filter(is_sound)
    else {
        return Err(Code::InvalidArguments.because(format_args!(
            "the body is an object with `value`, and perhaps `readers`, the names of up to {READERS_MAX} members"
        )));
    };
    readers.sort();
    readers.dedup();
    Ok(Stored { salt: rand::random(), readers, value })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_may_differ_in_spelling_but_in_no_digit() {
        let is_same = |one: &str, other: &str| {
            let [one, other] = [one, other].map(|it| RawValue::from_string(it.into()).unwrap());
            is_same_json(&one, &other)
        };
        assert!(is_same(r#"{"a":[1,null],"b":"ë"}"#, r#"{ "b": "\u00eb", "a": [ 1 , null ] }"#));
        for (one, other) in [
            (r#"{"card":[12345678901234567890123]}"#, r#"{"card":[12345678901234567890124]}"#),
            ("0.1", "0.10000000000000001"),
            ("1", r#""1""#),
            ("[1]", "[1,2]"),
            (r#"{"a":1}"#, r#"{"a":1,"b":2}"#),
            ("{}", "[]"),
        ] {
            assert!(!is_same(one, other), "{one} and {other}");
        }
    }
}
