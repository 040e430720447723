//! Issuing, listing, expiring and revoking tokens.

use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::{Catalog, Command, Credential, token_id};
use hopwire_model::{Caller, Digest, Role, Time};
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{catalog, closing};
use crate::api::input::{self, InPath};
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, access, ok};
use hopwire_machine::clock;

const NAMES_MAX: usize = 10_000;
const NAME_BYTES_MAX: usize = 64;
/// Lets a scanner of source code and logs recognise a leaked token.
const TOKEN_PREFIX: &str = "hopwire_";

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Application {
    /// `operator`, `auditor`, `member` or `monitor`.
    #[schema(value_type = String)]
    role: Role,
    /// One token is made for each. A member's name is what programs know it by.
    names: Vec<String>,
    /// They never expire unless this is given.
    expires_in_seconds: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Expiry {
    expires_in_seconds: u64,
}

#[derive(Serialize, ToSchema)]
struct Tokens {
    tokens: Vec<TokenView>,
}

#[derive(Serialize, ToSchema)]
struct TokenView {
    /// Names the token, and is no secret.
    id: String,
    #[schema(value_type = String)]
    role: Role,
    name: String,
    /// `valid`, `expired` or `revoked`.
    #[schema(value_type = String)]
    state: &'static str,
    /// RFC 3339. Null for the token that the cluster was founded with.
    issued: Option<String>,
    /// RFC 3339. Null for never.
    expires: Option<String>,
    /// The secret. It is shown once, when it is issued.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
}

impl TokenView {
    fn new(credential: &Credential, now: Time) -> Self {
        let Credential { hash, caller, issued, expires, revoked, .. } = credential;
        let date = |time: &Time| {
            humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + time.since(Time(0)))
        };
        Self {
            id: token_id(hash),
            role: caller.role,
            name: caller.name.to_string(),
            state: match (revoked, now >= *expires) {
                (true, _) => "revoked",
                (false, true) => "expired",
                (false, false) => "valid",
            },
            issued: (*issued != Time(0)).then(|| date(issued).to_string()),
            expires: (*expires != Time::MAX).then(|| date(expires).to_string()),
            token: None,
        }
    }
}

/// Makes tokens. If the answer is lost, ask again: nobody knows the tokens that it held.
#[utoipa::path(
    post, path = "/v1/tokens", tag = "tokens", request_body = Application,
    responses((status = 200, body = Tokens, description = "In the order of `names`, with secrets")),
)]
pub async fn issue(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    let Application { role, names, expires_in_seconds } =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    check_names(&names)?;
    let lifetime = expires_in_seconds.map(Duration::from_secs);
    let issued = closing::start_of(&api, lifetime).await?;
    let expires = lifetime.map_or(Time::MAX, |lifetime| issued + lifetime);
    let make = |name: String| {
        let token = format!("{TOKEN_PREFIX}{}", hex::encode(rand::random::<[u8; 24]>()));
        let (hash, caller) = (Digest::of(token.as_bytes()), Caller { role, name: name.into() });
        let credential =
            Credential { hash, caller, issued, expires, revoked: false, attributes: None };
        (TokenView { token: Some(token), ..TokenView::new(&credential, issued) }, credential)
    };
    let (tokens, credentials) = names.into_iter().map(make).unzip();
    catalog::command(&api, &headers, Command::Record(credentials)).await?;
    ok(&Tokens { tokens })
}

/// Every token that was ever issued, without its secret.
#[utoipa::path(
    get, path = "/v1/tokens", tag = "tokens",
    responses((status = 200, body = Tokens, description = "Oldest first")),
)]
pub async fn list(State(api): Shared) -> Reply {
    let mut all: Vec<_> = credentials(&api, &*catalog::refreshed(&api).await?).collect();
    all.sort_by(|a, b| (a.issued, &a.caller.name).cmp(&(b.issued, &b.caller.name)));
    let now = cluster_time(&api)?;
    ok(&Tokens { tokens: all.iter().map(|credential| TokenView::new(credential, now)).collect() })
}

/// Brings a token's expiry forward, to give its holder time to change to another.
#[utoipa::path(
    put, path = "/v1/tokens/{id}/expiry", tag = "tokens",
    params(("id" = String, Path)), request_body = Expiry,
    responses((status = 200, body = TokenView, description = "An earlier expiry stands")),
)]
pub async fn expire(
    State(api): Shared,
    InPath(id): InPath<String>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let Expiry { expires_in_seconds } =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    let grace = Duration::from_secs(expires_in_seconds);
    let expires = closing::start_of(&api, Some(grace)).await? + grace;
    curtail(&api, &id, &headers, |known| Credential { expires, ..known }).await
}

/// Revokes a token for good. No node accepts it ten seconds later, even one that is cut off.
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = 200, body = TokenView, description = "The directory has saved it")),
)]
pub async fn revoke(State(api): Shared, InPath(id): InPath<String>, headers: HeaderMap) -> Reply {
    curtail(&api, &id, &headers, |known| Credential { revoked: true, ..known }).await
}

async fn curtail(
    api: &Api,
    id: &str,
    headers: &HeaderMap,
    change: impl FnOnce(Credential) -> Credential,
) -> Reply {
    let catalog = catalog::refreshed(api).await?;
    let known = credentials(api, &catalog).find(|credential| token_id(&credential.hash) == id);
    let missing = || Code::NotFound.because("no token has this id; `hopwire token list` has them");
    let curtailed = change(known.ok_or_else(missing)?);
    if curtailed.hash == access::token_hash(headers)? {
        return Err(Code::InvalidParameter.because(
            "a token cannot end itself, lest no operator is left; issue another and use that",
        ));
    }
    // Nothing may fail once the command is saved, or the answer would say that it was not.
    let before = cluster_time(api)?;
    catalog::command(api, headers, Command::Curtail(curtailed.clone())).await?;
    let catalog = api.node.catalog();
    let saved = catalog.credential(&curtailed.hash).unwrap_or(&curtailed);
    ok(&TokenView::new(saved, cluster_time(api).unwrap_or(before)))
}

fn credentials(api: &Api, catalog: &Catalog) -> impl Iterator<Item = Credential> {
    let founding = access::founding_credential(api);
    let founding = catalog.credential(&founding.hash).is_none().then_some(founding);
    catalog.credentials().cloned().chain(founding)
}

/// A name must be able to follow the `@` of an id, and must not hold one.
pub fn check_names(names: &[String]) -> Result<(), Problem> {
    let is_name = |name: &String| {
        (1..=NAME_BYTES_MAX).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    };
    if (1..=NAMES_MAX).contains(&names.len()) && names.iter().all(is_name) {
        return Ok(());
    }
    Err(Code::InvalidArguments.because(format_args!(
        "give 1 to {NAMES_MAX} names, each of 1 to {NAME_BYTES_MAX} letters, digits or any of '-_.'"
    )))
}

pub fn cluster_time(api: &Api) -> Result<Time, Problem> {
    let touch = api.node.touch().ok_or_else(access::out_of_touch)?;
    Ok(touch.time + clock::now().since(touch.at))
}
