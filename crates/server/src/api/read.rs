//! Reading objects, histories and receipts. Each read is at a cut: the one given as `at`, or else
//! a fresh one that covers everything acknowledged so far. Like a send, it gives up after
//! `Hopwire-Timeout-Ms`.

use std::sync::Arc;

use axum::extract::State;
use hopwire_directory::Catalog;
use hopwire_model::{Change, Entry, HistoryId, ObjectId, ReceiptKey, Role, Seq};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Found, Query};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::access::Authorized;
use super::input::{self, InPath, InQuery, Timeout};
use super::problem::{Code, Problem};
use super::queue::Admitted;
use super::send::{self, Committed, Refused};
use super::{Api, Reply, Shared, catalog, ok, ok_in, privacy};

const ENTRIES_DEFAULT: u32 = 100;
pub const ENTRIES_MAX: u32 = 1000;

/// A misspelt `at` must not pass for a read of the present.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct At {
    /// A history identifier: the cut to read at.
    at: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// Skips the entries up to this sequence number.
    after: Option<u64>,
    /// 100 unless given. A page may hold fewer, and never more than 1000.
    limit: Option<u32>,
    /// A history identifier: the cut to read at.
    at: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct ObjectView<'a> {
    id: &'a str,
    /// The number of entries in its history.
    seq: u64,
    /// The transaction that last changed it.
    history_id: String,
    fields: Value,
    /// The cut that was read.
    at: String,
}

#[derive(Serialize, ToSchema)]
struct HistoryView<'a> {
    entries: Vec<EntryView<'a>>,
    /// The cut that was read. Give it with the next page.
    at: String,
}

#[derive(Serialize, ToSchema)]
struct EntryView<'a> {
    /// From 1, with no gaps.
    seq: u64,
    history_id: String,
    /// The idempotency key of the transaction's request.
    request: &'a str,
    /// `created`, `rewritten`, `added` or `destroyed`.
    #[schema(value_type = String)]
    change: Change,
    /// The state after the entry; null after a destroy.
    fields: Value,
    /// Chained to the entry before it.
    hash: String,
}

#[derive(Serialize, ToSchema)]
struct Owner<'a> {
    controller: u16,
    /// The nodes that hold its replicas.
    replicas: Vec<&'a str>,
}

#[derive(Serialize, ToSchema)]
struct Now {
    history_id: String,
    /// The cluster's time since 1970, for a dated id: `kind:~MILLISECONDS-name`.
    milliseconds: u64,
}

/// An object's fields.
#[utoipa::path(
    get, path = "/v1/objects/{id}", tag = "objects", params(("id" = String, Path), At, Timeout),
    responses(
        (status = 200, body = ObjectView, description = "The object at the cut"),
        (status = 404, body = Problem, description = "It does not exist at the cut, or is another member's"),
    ),
)]
pub async fn object(
    State(api): Shared,
    admitted: Admitted,
    Authorized { caller, .. }: Authorized,
    InPath(id): InPath<String>,
    InQuery(At { at }): InQuery<At>,
) -> Reply {
    let object = input::object_id(&id)?;
    let memory = api.reserve_for(&caller)?;
    let (at, entry) = last_entry(&api, &object, input::cut(at.as_deref())?, admitted).await?;
    let entry = match entry {
        Some(entry) if entry.version.state.is_some() => entry,
        _ if caller.role == Role::Member => return Err(privacy::not_found(&object)),
        Some(_) => return Err(Code::NotFound.because("it has been destroyed").about(object)),
        None => return Err(Code::NotFound.because("it has not been created").about(object)),
    };
    let catalog = catalog_for(&api, &object, std::slice::from_ref(&entry)).await?;
    if !privacy::may_see(&caller, &catalog, &object, &entry) {
        return Err(privacy::not_found(&object));
    }
    ok_in(
        memory,
        &ObjectView {
            id: object.as_str(),
            seq: entry.seq.0,
            history_id: entry.history_id.to_string(),
            fields: fields(&catalog, &object, &entry),
            at: at.to_string(),
        },
    )
}

/// A page of an object's history, oldest first.
#[utoipa::path(
    get, path = "/v1/objects/{id}/history", tag = "objects",
    params(("id" = String, Path), Page, Timeout),
    responses((status = 200, body = HistoryView, description = "Empty beyond the last entry")),
)]
pub async fn history(
    State(api): Shared,
    admitted: Admitted,
    Authorized { caller, .. }: Authorized,
    InPath(id): InPath<String>,
    InQuery(page): InQuery<Page>,
) -> Reply {
    let object = input::object_id(&id)?;
    let memory = api.reserve_for(&caller)?;
    let after = Seq(page.after.unwrap_or(0));
    let limit = page.limit.unwrap_or(ENTRIES_DEFAULT).min(ENTRIES_MAX);
    let at = input::cut(page.at.as_deref())?;
    let _turn = memory.wait_for_page(admitted.timeout).await?;
    let (at, entries) = match caller.role {
        Role::Member => {
            privacy::own_history(&api, &caller, &object, (after, limit), at, admitted).await?
        }
        Role::Operator | Role::Auditor => {
            entries(&api, &object, (after, limit), at, admitted).await?
        }
    };
    let catalog = catalog_for(&api, &object, &entries).await?;
    let views = entries.iter().map(|entry| EntryView {
        seq: entry.seq.0,
        history_id: entry.history_id.to_string(),
        request: &entry.request,
        change: entry.change,
        fields: fields(&catalog, &object, entry),
        hash: entry.hash.to_string(),
    });
    ok_in(memory, &HistoryView { entries: views.collect(), at: at.to_string() })
}

/// The stored answer to one of the caller's requests.
#[utoipa::path(
    get, path = "/v1/objects/{id}/requests/{key}", tag = "objects",
    params(("id" = String, Path), ("key" = String, Path), Timeout),
    responses(
        (status = 200, body = Committed, description = "It was committed"),
        (status = 422, body = Refused, description = "It was refused"),
        (status = 404, body = Problem, description = "Not settled so far, or forgotten"),
    ),
)]
pub async fn receipt(
    State(api): Shared,
    admitted: Admitted,
    Authorized { caller, .. }: Authorized,
    InPath((id, key)): InPath<(String, String)>,
) -> Reply {
    let object = input::object_id(&id)?;
    let key = input::key(&key)?;
    let _memory = api.reserve_for(&caller)?;
    let query =
        Query::Receipt { key: ReceiptKey::new(&object, &caller, &key), object: object.clone() };
    let (_, found) = read(&api, query, None, admitted).await?;
    let Found::Receipt(receipt) = found else { unreachable!("a receipt was asked for") };
    let receipt = receipt.filter(|found| found.record.call.is_under_key(&object, &caller, &key));
    let unsettled = "no request with this key has settled; one that ended `unknown` still may";
    let found = receipt.ok_or_else(|| Code::NotFound.because(unsettled))?;
    Ok(send::settled(&api.node.catalog(), &found, &[], caller.role))
}

/// The controller that owns an object, whether or not the object exists.
#[utoipa::path(
    get, path = "/v1/objects/{id}/owner", tag = "objects", params(("id" = String, Path), Timeout),
    responses((status = 200, body = Owner, description = "Its controller, and where that is")),
)]
pub async fn owner(State(api): Shared, admitted: Admitted, InPath(id): InPath<String>) -> Reply {
    let object = input::object_id(&id)?;
    catalog::confirm(&api, admitted).await?;
    let catalog = api.node.catalog();
    let (placement, owner) = (catalog.placement(), catalog.placement().owner(&object));
    let replicas = placement.replicas(owner).nodes().map(|node| placement.name(node)).collect();
    ok(&Owner { controller: owner.0, replicas })
}

/// A cut that covers everything acknowledged before the call.
#[utoipa::path(
    get, path = "/v1/now", tag = "objects", params(Timeout),
    responses((status = 200, body = Now, description = "A history identifier")),
)]
pub async fn now(
    State(api): Shared,
    admitted: Admitted,
    Authorized { caller, .. }: Authorized,
) -> Reply {
    let _memory = api.reserve_for(&caller)?;
    match api.node.ask(Request::Now { timeout: admitted.timeout }).await {
        Answer::Now(cut) => {
            ok(&Now { history_id: cut.to_string(), milliseconds: cut.time.millisecond() })
        }
        other => Err(Problem::instead_of(other)),
    }
}

pub async fn last_entry(
    api: &Api,
    object: &ObjectId,
    at: Option<HistoryId>,
    admitted: Admitted,
) -> Result<(HistoryId, Option<Entry>), Problem> {
    let (at, found) = read(api, Query::Object(object.clone()), at, admitted).await?;
    let Found::Object(entry) = found else { unreachable!("an object was asked for") };
    Ok((at, entry))
}

pub async fn entries(
    api: &Api,
    object: &ObjectId,
    (after, limit): (Seq, u32),
    at: Option<HistoryId>,
    admitted: Admitted,
) -> Result<(HistoryId, Vec<Entry>), Problem> {
    let (at, found) =
        read(api, Query::History { object: object.clone(), after, limit }, at, admitted).await?;
    let Found::History(entries) = found else { unreachable!("a history was asked for") };
    Ok((at, entries))
}

async fn read(
    api: &Api,
    query: Query,
    at: Option<HistoryId>,
    admitted: Admitted,
) -> Result<(HistoryId, Found), Problem> {
    let Admitted { priority, timeout } = admitted;
    match api.node.ask(Request::Read { query, at, priority, timeout }).await {
        Answer::Found { at, found } => Ok((at, found)),
        other => Err(Problem::instead_of(other)),
    }
}

/// A catalog that names every field in `entries`. They may have been written by a newer program
/// than this node has heard of.
pub async fn catalog_for(
    api: &Api,
    object: &ObjectId,
    entries: &[Entry],
) -> Result<Arc<Catalog>, Problem> {
    let cached = api.node.catalog();
    let kind = catalog::kind_of(&cached, object).ok();
    let mut states = entries.iter().filter_map(|entry| entry.version.state.as_ref());
    if states.all(|state| kind.is_some_and(|kind| kind.names_all_of(state))) {
        return Ok(cached);
    }
    catalog::refreshed(api).await
}

pub fn fields(catalog: &Catalog, object: &ObjectId, entry: &Entry) -> Value {
    match (catalog::kind_of(catalog, object), &entry.version.state) {
        (Ok(kind), Some(state)) => kind.render_fields(state),
        _ => Value::Null,
    }
}
