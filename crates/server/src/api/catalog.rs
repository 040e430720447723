//! The programs that the directory keeps, and how it is asked anything.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use hopwire_directory::{Catalog, Command, Program};
use hopwire_model::schema::Kind;
use hopwire_model::{Digest, ObjectId};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use http::{HeaderMap, header};
use serde::Serialize;
use utoipa::ToSchema;

use super::access::{self, Authorized};
use super::input::{self, InPath};
use super::problem::{Code, Problem};
use super::queue::Admitted;
use super::security_log::Changes;
use super::{Api, Reply, Shared, ok};

/// The VM has a lower limit of its own, and explains it.
const MODULE_BYTES_MAX: usize = 4 << 20;

#[derive(Serialize, ToSchema)]
struct ProgramView<'a> {
    name: &'a str,
    /// The BLAKE3 hash of its module.
    hash: String,
    /// Its kinds of object, with their fields and messages.
    #[schema(value_type = Vec<Object>)]
    kinds: &'a [Kind],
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

impl<'a> ProgramView<'a> {
    fn of(Program { hash, schema, .. }: &'a Program) -> Self {
        Self { name: &schema.name, hash: hash.to_string(), kinds: &schema.kinds }
    }
}

/// The programs in force.
#[utoipa::path(
    get, path = "/v1/programs", tag = "programs",
    responses((status = 200, body = Programs, description = "Each with its kinds and messages")),
)]
pub async fn programs(State(api): Shared, Authorized { caller, .. }: Authorized) -> Reply {
    let _memory = api.reserve_for(&caller)?;
    let catalog = refreshed(&api).await?;
    ok(&Programs { programs: catalog.programs().map(ProgramView::of).collect() })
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
    post, path = "/v1/programs", tag = "programs",
    request_body(content_type = "application/wasm", description = "From `hopwire build`"),
    responses((status = 200, body = ProgramView, description = "It is in force")),
)]
pub async fn deploy(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    let module = input::body(body, MODULE_BYTES_MAX, None).await?;
    let hash = Digest::of(&module);
    command(&api, &headers, Command::Deploy { module: module.into() }).await?;
    let catalog = api.node.catalog();
    let lost = || Code::Undecided.because("this node restarted meanwhile; deploy again");
    ok(&ProgramView::of(catalog.program(hash).ok_or_else(lost)?))
}

/// Every version of every program that was ever deployed.
#[utoipa::path(
    get, path = "/v1/modules", tag = "audit",
    responses((status = 200, body = Modules, description = "Those no longer in force too")),
)]
pub async fn modules(State(api): Shared) -> Reply {
    let catalog = refreshed(&api).await?;
    ok(&Modules { modules: catalog.versions().map(|hash| hash.to_string()).collect() })
}

/// One version's WebAssembly.
#[utoipa::path(
    get, path = "/v1/modules/{hash}", tag = "audit", params(("hash" = String, Path)),
    responses((status = 200, content_type = "application/wasm", description = "As deployed")),
)]
pub async fn module(State(api): Shared, InPath(hash): InPath<String>) -> Reply {
    let catalog = refreshed(&api).await?;
    let program = hash.parse().ok().and_then(|hash| catalog.program(hash));
    let program = program.ok_or_else(|| Code::NotFound.because("/v1/modules lists the hashes"))?;
    Ok(([(header::CONTENT_TYPE, "application/wasm")], program.module.clone()).into_response())
}

/// A catalog with every change that was acknowledged before the call.
pub async fn refreshed(api: &Api) -> Result<Arc<Catalog>, Problem> {
    match api.node.ask(Request::Refresh).await {
        Answer::Directory(Ok(())) => Ok(api.node.catalog()),
        _ => Err(Code::Unreachable.because(
            "this node cannot ask the directory for the latest programs and tokens; try another",
        ).at(None)),
    }
}

/// For a route that makes no read, and so has no other machine judge this node's catalog.
pub async fn confirm(api: &Api, Admitted { timeout, .. }: Admitted) -> Result<(), Problem> {
    match api.node.ask(Request::Confirm { timeout }).await {
        Answer::Now(_) => Ok(()),
        other => Err(Problem::instead_of(other)),
    }
}

pub fn kind_of<'a>(catalog: &'a Catalog, object: &ObjectId) -> Result<&'a Kind, Problem> {
    if object.is_letter() {
        return Ok(hopwire_model::letter::kind());
    }
    let name = object.kind();
    catalog.program_for(name).and_then(|program| program.schema.kind(name)).ok_or_else(|| {
        Code::UnknownKind.because(format_args!("no deployed program has the kind \"{name}\""))
    })
}

/// The directory checks the token in `headers` again, against its own state.
pub async fn command(api: &Api, headers: &HeaderMap, command: Command) -> Result<(), Problem> {
    let changes = Changes::of(&command, &api.node.catalog());
    let result = match api.node.ask(Request::Command(command, access::token_hash(headers)?)).await {
        Answer::Directory(Ok(())) => Ok(()),
        other => Err(Problem::instead_of(other)),
    };
    changes.log(&result);
    result
}
