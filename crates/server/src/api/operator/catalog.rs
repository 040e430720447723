//! The programs that the directory keeps, and how it is asked anything.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use hopwire_directory::{Catalog, CatalogVersion, Command, DirectoryError, Program, since};
use hopwire_model::schema::{Kind, Shown};
use hopwire_model::value::Reader;
use hopwire_model::{Digest, ObjectId, Record};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use http::{HeaderMap, header};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::api::access;
use crate::api::input::{self, InPath, InQuery};
use crate::api::limits::reading::Reading;
use crate::api::problem::{Code, Problem};
use crate::api::security_log::{Changes, log_refusal};
use crate::api::{Api, Reply, Shared, ok, ok_in};

/// The VM has a lower limit of its own, and explains it.
const MODULE_BYTES_MAX: usize = 4 << 20;
/// Only an operator's body is read, and it may come over a slow link.
const UPLOAD_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(300);

#[derive(Serialize, ToSchema)]
struct ProgramView<'a> {
    name: &'a str,
    /// The BLAKE3 hash of its module.
    hash: String,
    /// Its kinds of object, with their fields and messages.
    #[schema(value_type = Vec<Object>)]
    kinds: &'a [Kind],
    /// Only after a rollback: the kinds of the later version by which objects are still shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>)]
    stored: Option<&'a [Kind]>,
}

#[derive(Serialize, ToSchema)]
struct Programs<'a> {
    programs: Vec<ProgramView<'a>>,
}

#[derive(Serialize, ToSchema)]
struct CatalogView {
    version: u64,
}

#[derive(Serialize, ToSchema)]
struct Modules {
    /// Their hashes.
    modules: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Rollback {
    // Gains a rollback of a release that added a tally. Off because the earlier version could destroy
    // what such a tally holds. Turn it on if it destroys no such object. See journal/real-values.md.
    /// Whether the earlier version may lack a tally that a later one gave to one of its kinds.
    #[serde(default)]
    past_tallies: bool,
    // Gains a way to retire a rule, or to go back to a version from before it. Off because that version can
    // make and destroy money. Turn it on only when that is meant. See journal/conserved-tallies.md.
    /// Whether it may conserve less than the version in force does.
    #[serde(default)]
    drop_rules: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    // Gains a wider type for a stored field. Off because no narrower version can then be rolled back to.
    // Turn it on once a release that only widens has been tested. See journal/renaming-and-widening.md.
    /// Whether it may widen a field, after which no narrower version can be rolled back to.
    #[serde(default)]
    one_way: bool,
    // Gains a way to retire a rule, or to go back to a version from before it. Off because that version can
    // make and destroy money. Turn it on only when that is meant. See journal/conserved-tallies.md.
    /// Whether it may conserve less than the version in force does.
    #[serde(default)]
    drop_rules: bool,
    /// Answer as a deployment would, and change nothing.
    #[serde(default)]
    check: bool,
}

impl<'a> ProgramView<'a> {
    fn of(Program { hash, schema, .. }: &'a Program, catalog: &'a Catalog) -> Self {
        let later = catalog.widest_version(&schema.name).filter(|widest| widest.hash != *hash);
        let stored = later.map(|later| &*later.schema.kinds);
        Self { name: &schema.name, hash: hash.to_string(), kinds: &schema.kinds, stored }
    }
}

/// The programs in force.
#[utoipa::path(
    get, path = "/v1/programs", tag = "programs", params(input::Timeout),
    responses((status = 200, body = Programs, description = "Each with its kinds and messages")),
)]
pub async fn programs(reading: Reading) -> Reply {
    let (catalog, memory) = (reading.refreshed().await?, reading.reservation());
    let work = move || {
        let programs = catalog.programs().map(|it| ProgramView::of(it, &catalog)).collect();
        ok_in(memory, &Programs { programs })
    };
    reading.render(usize::MAX, work).await
}

/// The version to give as `Hopwire-Seen` with a change.
#[utoipa::path(
    get, path = "/v1/catalog", tag = "cluster",
    responses((status = 200, body = CatalogView, description = "It covers every change answered so far")),
)]
pub async fn version(State(api): Shared) -> Reply {
    ok(&CatalogView { version: refreshed(&api).await?.version().0 })
}

/// Deploys a program, or a new version of one. Deploying the same module again changes nothing.
#[utoipa::path(
    post, path = "/v1/programs", tag = "programs", params(Deployment, input::Seen),
    request_body(content_type = "application/wasm", description = "From `hopwire build`"),
    responses((status = 200, body = ProgramView, description = "It is in force, or with `check` it could be")),
)]
pub async fn deploy(
    State(api): Shared,
    headers: HeaderMap,
    terms: Result<InQuery<Deployment>, Problem>,
    body: Body,
) -> Reply {
    let module = input::body_within(UPLOAD_TIMEOUT, body, MODULE_BYTES_MAX, None).await?;
    let InQuery(Deployment { one_way, drop_rules, check }) = terms?;
    let seen = require_seen(&api, &headers).await?;
    let program = api.inspector.inspect(module.into(), &api.node.catalog()).await;
    let program = program.inspect_err(log_refusal)?;
    if let Some((protocol, what)) = program.protocol_needed() {
        require_protocol(&api, protocol, what).await?;
    }
    let says_dropping = hand_over_rules(&*at_least(&api, seen).await?, Some(&program), drop_rules)?;
    let deploy = |program| match (says_dropping, one_way) {
        (true, _) => Command::DeployDroppingRules { program, one_way },
        (false, true) => Command::DeployOneWay(program),
        (false, false) => Command::Deploy(program),
    };
    if check {
        let catalog = refreshed(&api).await?;
        deploy(program.clone()).rehearse(&catalog).map_err(DirectoryError::from)?;
        return ok(&ProgramView { stored: None, ..ProgramView::of(&program, &catalog) });
    }
    put_in_force(&api, &headers, program.hash, deploy(program)).await
}

/// Puts an earlier version in force again. Fields and kinds that later versions added are kept, and
/// can still be read.
#[utoipa::path(
    post, path = "/v1/modules/{hash}/rollback", tag = "programs",
    params(("hash" = String, Path), Rollback, input::Seen),
    responses((status = 200, body = ProgramView, description = "It is in force")),
)]
pub async fn roll_back(
    State(api): Shared,
    headers: HeaderMap,
    InPath(hash): InPath<String>,
    InQuery(Rollback { past_tallies, drop_rules }): InQuery<Rollback>,
) -> Reply {
    let hash = hash.parse().map_err(|_| Code::NotFound.because("/v1/modules lists the hashes"))?;
    let seen = require_seen(&api, &headers).await?;
    let catalog = at_least(&api, seen).await?;
    let command = match hand_over_rules(&catalog, catalog.program(hash), drop_rules)? {
        true => Command::RollBackDroppingRules { to: hash, past_tallies },
        false => Command::RollBack { to: hash, past_tallies },
    };
    put_in_force(&api, &headers, hash, command).await
}

/// A catalog with every change that the sender of a command had seen.
async fn at_least(api: &Api, seen: CatalogVersion) -> Result<Arc<Catalog>, Problem> {
    let known = api.node.catalog();
    if known.version() >= seen { Ok(known) } else { refreshed(api).await }
}

/// Whether the directory must be told that `next` may drop conserved rules. Until an upgrade is finished
/// the directory knows nothing of them, so they are checked here.
fn hand_over_rules(
    catalog: &Catalog,
    next: Option<&Program>,
    may_drop: bool,
) -> Result<bool, Problem> {
    if catalog.may_use(since::CONSERVED_RULES) {
        return Ok(may_drop);
    }
    if !may_drop && let Some(next) = next {
        let kept = catalog.check_keeps_rules(&next.schema).map_err(DirectoryError::from);
        kept.map_err(Problem::from).inspect_err(log_refusal)?;
    }
    Ok(false)
}

async fn put_in_force(api: &Api, headers: &HeaderMap, hash: Digest, command: Command) -> Reply {
    replace(api, headers, command).await?;
    let catalog = api.node.catalog();
    let lost = || Code::Undecided.because("this node restarted meanwhile; deploy again");
    ok(&ProgramView::of(catalog.program(hash).ok_or_else(lost)?, &catalog))
}

/// Every version of every program that was ever deployed.
#[utoipa::path(
    get, path = "/v1/modules", tag = "audit", params(input::Timeout),
    responses((status = 200, body = Modules, description = "Those no longer in force too")),
)]
pub async fn modules(reading: Reading) -> Reply {
    let catalog = reading.refreshed().await?;
    ok_in(
        reading.reservation(),
        &Modules { modules: catalog.versions().map(|hash| hash.to_string()).collect() },
    )
}

/// One version's WebAssembly.
#[utoipa::path(
    get, path = "/v1/modules/{hash}", tag = "audit",
    params(("hash" = String, Path), input::Timeout),
    responses((status = 200, content_type = "application/wasm", description = "As deployed")),
)]
pub async fn module(reading: Reading, InPath(hash): InPath<String>) -> Reply {
    let catalog = reading.refreshed().await?;
    let program = hash.parse().ok().and_then(|hash| catalog.program(hash));
    let program = program.ok_or_else(|| Code::NotFound.because("/v1/modules lists the hashes"))?;
    let body = reading.reservation().hold_until_sent(program.module.clone())?;
    Ok(([(header::CONTENT_TYPE, "application/wasm")], body).into_response())
}

/// A catalog with every change that was acknowledged before the call.
pub async fn refreshed(api: &Api) -> Result<Arc<Catalog>, Problem> {
    match api.node.ask(Request::Refresh).await {
        Answer::Directory(Ok(())) => Ok(api.node.catalog()),
        _ => Err(not_refreshed()),
    }
}

/// Until then a node may run, or go back to, a build that does not know `what`.
pub async fn require_protocol(api: &Api, protocol: u32, what: &str) -> Result<(), Problem> {
    if api.node.catalog().may_use(protocol) || refreshed(api).await?.may_use(protocol) {
        return Ok(());
    }
    Err(Code::Unsafe.because(format_args!(
        "{what} need protocol {protocol}; upgrade every node, and give `hopwire upgrade finish`"
    )))
}

pub fn not_refreshed() -> Problem {
    let why = "this node cannot ask the directory for the latest programs and tokens; try another";
    Code::Unreachable.because(why).at(None)
}

pub fn kind_of<'a>(catalog: &'a Catalog, object: &ObjectId) -> Result<&'a Kind, Problem> {
    if object.is_letter() {
        return Ok(hopwire_model::letter::kind());
    }
    let name = object.kind();
    catalog.kind(name).ok_or_else(|| {
        Code::UnknownKind.because(format_args!("no deployed program has the kind \"{name}\""))
    })
}

/// By the version that returned it. If a restore has lost that, it is shown as it is encoded.
pub fn result_of<'a>(catalog: &'a Catalog, record: &Record, result: &'a [u8]) -> Option<Shown<'a>> {
    let value = Reader::new(result).value()?;
    match catalog.program(record.program) {
        Some(program) => program.schema.show_result(&record.call, result),
        None => Some(Shown::new(None, value)),
    }
}

/// For a command that replaces a setting, and so must not undo one that was given after it. Only
/// its sender knows when it was given, since a proxy may have held it.
pub async fn replace(api: &Api, headers: &HeaderMap, command: Command) -> Result<(), Problem> {
    let seen = require_seen(api, headers).await?;
    let changes = Changes::of(&command, &api.node.catalog());
    submit(api, Request::Replace { command, token: access::token_hash(headers)?, seen }, changes)
        .await
}

pub async fn require_seen(api: &Api, headers: &HeaderMap) -> Result<CatalogVersion, Problem> {
    // A version that has yet to come would let a late copy undo every command up to it.
    let latest = match input::seen(headers)? {
        Some(seen) => match at_least(api, seen).await?.version() {
            latest if latest >= seen => return Ok(seen),
            latest => latest,
        },
        None => refreshed(api).await?.version(),
    };
    Err(Code::SeenRequired.because(format_args!(
        "a late copy of this command could undo a later one; send it with the header \
         `Hopwire-Seen: {}`, which is the `version` in GET /v1/catalog",
        latest.0
    )))
}

/// The directory checks the token in `headers` again, against its own state.
pub async fn command(api: &Api, headers: &HeaderMap, command: Command) -> Result<(), Problem> {
    let changes = Changes::of(&command, &api.node.catalog());
    submit(api, Request::Command(command, access::token_hash(headers)?), changes).await
}

async fn submit(api: &Api, request: Request, changes: Changes) -> Result<(), Problem> {
    let result = match api.node.ask(request).await {
        Answer::Directory(Ok(())) => Ok(()),
        other => Err(Problem::instead_of(other)),
    };
    changes.log(&result);
    result
}
