//! Issuing, listing, expiring and revoking tokens.

mod application;
mod parent;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::{Command, Credential, since, token_id};
use hopwire_machine::clock;
use hopwire_model::{Caller, Digest, Role, Scope, Time, TokenAttributes};
use http::HeaderMap;
use http::request::Parts;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::application::Application;
pub use self::application::check_names;
use self::parent::Parent;
use super::{catalog, closing};
use crate::api::input::{self, InPath};
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, access, ok, ok_in};

/// Lets a scanner of source code and logs recognise a leaked token.
const TOKEN_PREFIX: &str = "hopwire_";
/// Room for as many names and scopes as a scoped token can ask for. Its request waits with its body.
const PARENTS_BODY_BYTES_MAX: usize = 16 << 10;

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
    /// Its scopes. Absent for a token that may do all that its role allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>, nullable = false)]
    may: Option<Vec<Scope>>,
    /// Who holds it, if that was said.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    subject: Option<String>,
    /// The id of the scoped token that issued it, and with which it ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    parent: Option<String>,
    /// The secret. It is shown once, when it is issued.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
}

impl TokenView {
    fn new(credential: &Credential, now: Time) -> Self {
        let Credential { hash, caller, issued, expires, revoked, .. } = credential;
        Self {
            id: token_id(hash),
            role: caller.role,
            name: caller.name.to_string(),
            state: match (revoked, now >= *expires) {
                (true, _) => "revoked",
                (false, true) => "expired",
                (false, false) => "valid",
            },
            // A founding token has 0, or 1 once a restore has made it an ordinary one.
            issued: (*issued > Time(1)).then(|| clock::as_date(*issued).to_string()),
            expires: (*expires != Time::MAX).then(|| clock::as_date(*expires).to_string()),
            may: credential.scopes().map(Vec::from),
            subject: credential.subject().map(String::from),
            parent: credential.parent().as_ref().map(token_id),
            token: None,
        }
    }
}

/// Makes tokens. If the answer is lost, ask again: nobody knows the tokens that it held.
///
/// A token with the scope `tokens` can issue 20 under its own name, with no wider scopes and no longer life.
#[utoipa::path(
    post, path = "/v1/tokens", tag = "tokens", request_body = Application,
    responses((status = 200, body = Tokens, description = "In the order of `names`, with secrets")),
)]
pub async fn issue(State(api): Shared, mut head: Parts, body: Body) -> Reply {
    let parent = Parent::of(&mut head).await?;
    let body = match &parent {
        Some(parent) => input::body(body, PARENTS_BODY_BYTES_MAX, Some(&parent.memory())).await?,
        None => input::body(body, input::JSON_BYTES_MAX, None).await?,
    };
    let asked: Application = input::parse_json(&body)?;
    let mut attributes = asked.attributes()?;
    parent.iter().try_for_each(|parent| parent.adopt(&asked, &mut attributes))?;
    let attributes = (attributes != TokenAttributes::default()).then(|| Arc::new(attributes));
    if attributes.is_some() {
        catalog::require_protocol(&api, since::SCOPES, "scopes and subjects").await?;
    }
    let lifetime = asked.expires_in_seconds.map(Duration::from_secs);
    let issued = closing::start_of(&api, lifetime).await?;
    let wanted_end = lifetime.map(|lifetime| issued + lifetime);
    let expires = match &parent {
        Some(parent) => parent.end_of_child(wanted_end)?,
        None => wanted_end.unwrap_or(Time::MAX),
    };
    let make = |name: String| {
        let token = format!("{TOKEN_PREFIX}{}", hex::encode(rand::random::<[u8; 24]>()));
        let (hash, attributes) = (Digest::of(token.as_bytes()), attributes.clone());
        let caller = Caller { role: asked.role, name: name.into() };
        let credential = Credential { hash, caller, issued, expires, revoked: false, attributes };
        (TokenView { token: Some(token), ..TokenView::new(&credential, issued) }, credential)
    };
    let (tokens, credentials): (_, Vec<_>) = asked.names.into_iter().map(make).unzip();
    if parent.is_some() {
        // The directory would refuse them too, but only once they had been through its log.
        api.node.catalog().check_room_for(&credentials)?;
    }
    catalog::command(&api, &head.headers, Command::Record(credentials)).await?;
    ok(&Tokens { tokens })
}

/// Every token that was ever issued, without its secret. A scoped token sees itself and those that it issued.
#[utoipa::path(
    get, path = "/v1/tokens", tag = "tokens",
    responses((status = 200, body = Tokens, description = "Oldest first")),
)]
pub async fn list(State(api): Shared, mut head: Parts) -> Reply {
    let parent = Parent::of(&mut head).await?;
    let mut all = visible(&api, parent.as_ref(), |_| true).await?;
    all.sort_by(|a, b| (a.issued, &a.caller.name).cmp(&(b.issued, &b.caller.name)));
    let now = cluster_time(&api)?;
    let tokens = Tokens { tokens: all.iter().map(|it| TokenView::new(it, now)).collect() };
    parent.map_or_else(|| ok(&tokens), |parent| ok_in(parent.memory(), &tokens))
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
    curtail(&api, &headers, Credential { expires, ..find(&api, None, &id).await? }).await
}

/// Revokes a token for good, with those that it issued. No node accepts it ten seconds later, even one that is cut off.
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = 200, body = TokenView, description = "The directory has saved it")),
)]
pub async fn revoke(State(api): Shared, InPath(id): InPath<String>, mut head: Parts) -> Reply {
    let parent = Parent::of(&mut head).await?;
    let known = find(&api, parent.as_ref(), &id).await?;
    if let Some(parent) = &parent {
        parent.pace_revocation(&known).await;
    }
    curtail(&api, &head.headers, Credential { revoked: true, ..known }).await
}

async fn find(api: &Api, parent: Option<&Parent>, id: &str) -> Result<Credential, Problem> {
    let missing = || Code::NotFound.because("no token has this id; `hopwire token list` has them");
    let start = hex::decode(id).map_err(|_| missing())?;
    let has_id = |it: &Credential| it.hash.0.starts_with(&start) && token_id(&it.hash) == id;
    visible(api, parent, has_id).await?.pop().ok_or_else(missing)
}

async fn curtail(api: &Api, headers: &HeaderMap, curtailed: Credential) -> Reply {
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

/// Those that are wanted, of all tokens or of a `parent`'s family.
async fn visible(
    api: &Api,
    parent: Option<&Parent>,
    is_wanted: impl Fn(&Credential) -> bool,
) -> Result<Vec<Credential>, Problem> {
    if let Some(parent) = parent {
        return Ok(parent
            .family(&api.node.catalog())
            .filter(|it| is_wanted(it))
            .cloned()
            .collect());
    }
    let (catalog, founding) = (catalog::refreshed(api).await?, access::founding_credential(api));
    let unlisted = catalog.credential(&founding.hash).is_none().then_some(&founding);
    Ok(catalog.credentials().chain(unlisted).filter(|it| is_wanted(it)).cloned().collect())
}

pub fn cluster_time(api: &Api) -> Result<Time, Problem> {
    let touch = api.node.touch().ok_or_else(access::out_of_touch)?;
    Ok(touch.time + clock::now().since(touch.at))
}
