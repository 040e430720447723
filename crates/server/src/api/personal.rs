//! Storing, reading and erasing personal data. It passes between a client and the store, and never
//! reaches a program, a log or a replica, which have only references to it.

mod quota;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::personal::PersonalStore;
use hopwire_model::personal::{InvalidPersonal, Label, Person, Reference};
use hopwire_model::schema::READERS_MAX;
use hopwire_model::{Caller, Digest, Rfc3339, Role};
use http::request::Parts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tracing::{Instrument, info, warn};
use utoipa::ToSchema;

use self::quota::Quota;
use super::access::{self, Authorized, Rule};
use super::input::{self, InPath, Timeout};
use super::limits::reading::Reading;
use super::operator::catalog;
use super::problem::{Code, Limit, Problem, RETRY_AFTER_SECONDS_MAX};
use super::{Api, Reply, Shared, ok_in, render, security_log};
use crate::log_ration::LogRation;

const UPLOAD_BYTES_MAX: usize = 64 << 10;
/// A change goes on after its client has gone, but not for ever.
const CHANGE_WITHIN: Duration = Duration::from_secs(300);

pub struct Store {
    /// `None` if the configuration names none. A node serves transactions even if it cannot be opened.
    opened: Option<Result<Arc<PersonalStore>, String>>,
    quota: Quota,
    failure_lines: LogRation,
}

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

impl Store {
    /// A relative folder is within `base`.
    pub fn open(config: &ClusterConfig, base: &Path) -> Self {
        let open =
            |config| PersonalStore::open(config, base).map(Arc::new).map_err(|it| it.to_string());
        let opened = config.personal.as_ref().map(open);
        if let Some(Err(error)) = &opened {
            warn!(error, "cannot open the store of personal data");
        }
        let quota = Quota::new(config.personal.as_ref().map_or(0, |it| it.quota_bytes()));
        Self { opened, quota, failure_lines: LogRation::default() }
    }

    /// Counts a new file against its firm. Over its quota a member may go on only if `adds_nothing`.
    async fn make_room(
        &self,
        reading: &Reading,
        (caller, person): (&Caller, &Person),
        length: usize,
        adds_nothing: impl Future<Output = std::io::Result<bool>>,
    ) -> Result<(), Problem> {
        if self.quota.take(person.firm(), length)
            || caller.role == Role::Operator
            || self.read(reading, adds_nothing).await?
        {
            return Ok(());
        }
        let full = Limit::PersonalQuota.met(format_args!(
            "your firm's personal data has filled its quota of {} bytes; erase some people, or ask the operator for more",
            self.quota.bytes
        ));
        Err(full.retry_after(RETRY_AFTER_SECONDS_MAX))
    }

    async fn read<T>(
        &self,
        reading: &Reading,
        read: impl Future<Output = std::io::Result<T>>,
    ) -> Result<T, Problem> {
        let found = tokio::time::timeout(reading.time_left(), read).await;
        let found = found.unwrap_or_else(|late| Err(late.into()));
        found.map_err(|cause| self.failure(Code::NotReady, cause))
    }

    /// The cause names the operator's machines and folders, so only the log has it.
    fn failure(&self, code: Code, cause: impl std::fmt::Display) -> Problem {
        if let Some(skipped) = self.failure_lines.take_turn(hopwire_machine::clock::now()) {
            warn!(%cause, skipped, "the store of personal data is failing");
        }
        code.because(
            "the store of personal data is failing, and this node's log says why; ask again",
        )
    }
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

/// Keeps the quotas' counts up to date, and finishes erasures, for as long as the node runs.
pub async fn sweep_personal_data(api: Arc<Api>) {
    let Store { opened: Some(Ok(store)), quota, .. } = &api.personal else { return };
    loop {
        let report = |cause| warn!(%cause, "cannot sweep the store of personal data");
        quota.sweep_and_pause(store, report).await;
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
    let (reading, store) = admit(&api, &sender, &head).await?;
    let (person, label) = (own_person(&person, &sender.caller)?, label.parse::<Label>()?);
    let given = to_store(&body)?;
    let (names, contents) = ((person.clone(), label.clone()), Bytes::from(render(&given)));
    let is_repeat = async { Ok(store.get(&person, &label).await?.is_some()) };
    api.personal.make_room(&reading, (&sender.caller, &person), contents.len(), is_repeat).await?;
    let upload = async move {
        let _counted_until_done = memory;
        store.put(&names.0, &names.1, contents).await
    };
    let held = change(&reading, upload).await?.ok_or_else(|| {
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
    let (reading, store) = admit(&api, &sender, &head).await?;
    let wanted: Reference = format!("personal:{person}/{label}/{hash}").parse()?;
    reading.reservation().make_room_for_answer(UPLOAD_BYTES_MAX)?;
    let found = api.personal.read(&reading, store.get(&wanted.person, &wanted.label)).await?;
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
    let (reading, store) = admit(&api, &sender, &head).await?;
    let person = own_person(&person, &sender.caller)?;
    let note = render(&json!({"by": sender.caller, "at": Rfc3339(api.node.said_time())}));
    // Markers could fill the store too, but no quota may keep a person's values from being erased.
    let is_known = store.knows(&person);
    api.personal.make_room(&reading, (&sender.caller, &person), note.len(), is_known).await?;
    let erasure = async move {
        let deleted = store.erase(&person, note.into()).await?;
        info!(%person, deleted, "erased a person");
        Ok(Erased { person: person.to_string(), deleted })
    };
    let erased = change(&reading, erasure.instrument(security_log::span(&api, &head))).await?;
    ok_in(reading.reservation(), &erased)
}

/// No replica hears of these requests, so the witnesses vouch for the token before the store is asked.
async fn admit(
    api: &Arc<Api>,
    sender: &Authorized,
    head: &Parts,
) -> Result<(Reading, Arc<PersonalStore>), Problem> {
    input::timeout(&head.headers)?;
    let Some(opened) = &api.personal.opened else {
        return Err(
            Code::NoPersonalStore.because("this node's cluster.toml has no [personal] table")
        );
    };
    let reading = access::admit_read(api, sender.caller.clone(), head).await?;
    reading.confirm().await?;
    Rule::Senders.check_again(api, sender.token)?;
    catalog::require_protocol(api, hopwire_directory::since::PERSONAL_VALUES, "personal values")
        .await?;
    Ok((reading, opened.clone().map_err(|cause| api.personal.failure(Code::NotReady, cause))?))
}

/// It goes on if the client hangs up or its time runs out, and counts against that caller until it ends.
async fn change<T: Send + 'static>(
    reading: &Reading,
    work: impl Future<Output = std::io::Result<T>> + Send + 'static,
) -> Result<T, Problem> {
    let counted = reading.clone();
    let task = tokio::spawn(async move {
        let done =
            tokio::time::timeout(CHANGE_WITHIN, work).await.unwrap_or_else(|late| Err(late.into()));
        done.map_err(|cause| counted.api.personal.failure(Code::Undecided, cause))
    });
    match tokio::time::timeout(reading.time_left(), task).await {
        Ok(Ok(done)) => done,
        _ => {
            Err(Code::Undecided
                .because("the store of personal data has not answered yet; ask again"))
        }
    }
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
