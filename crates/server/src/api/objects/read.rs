//! Reading objects, histories and receipts. Each read is at a cut: the one given as `at`, or else
//! a fresh one that covers everything acknowledged so far. Like a send, it gives up after
//! `Hopwire-Timeout-Ms`.

use std::sync::Arc;

use axum::response::IntoResponse;
use hopwire_directory::Catalog;
use hopwire_model::request_key::other_spelling;
use hopwire_model::schema::Named;
use hopwire_model::{Caller, Change, Entry, HistoryId, ObjectId, ReceiptKey, Rfc3339, Role, Seq};
use hopwire_protocol::{Found, Query, entry_bytes};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::feed;
use super::send::{self, Committed, Refused, Settled};
use crate::api::input::{self, InPath, InQuery, Key, Timeout};
use crate::api::limits::pages;
use crate::api::limits::reading::Reading;
use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::{Reply, ok_in, privacy, rendered_in};

pub const ENTRIES_DEFAULT: u32 = 100;
pub const ENTRIES_MAX: u32 = 1000;
/// A guess, which saves asking twice for an ordinary page.
const ENTRY_BYTES: usize = 400;

/// A misspelt `at` must not pass for a read of the present.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct At {
    /// A history identifier, a date or a time: the cut to read at.
    pub at: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ObjectWanted {
    /// A history identifier, a date or a time: the cut to read at.
    at: Option<String>,
    /// For auditors and operators: its last entry or the lack of one, in Hopwire's binary encoding, as
    /// `hopwire replay` needs it. The answer is then `application/octet-stream`.
    #[serde(default)]
    encoded: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// Skips the entries up to this sequence number.
    pub after: Option<u64>,
    /// A date or a time: skips the entries before it. A history identifier skips its own too.
    pub from: Option<String>,
    /// A date, a time or a history identifier: the cut to read at, unless `at` or the present is earlier.
    pub to: Option<String>,
    /// 100 unless given. A page may hold fewer, and never more than 1000.
    pub limit: Option<u32>,
    /// A history identifier, a date or a time: the cut to read at.
    pub at: Option<String>,
}

/// A misspelt `caller` must not pass for a look among the asker's own keys.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct KeyOwner {
    /// The name of whoever sent the request. Only operators and auditors may name another caller.
    pub caller: Option<String>,
    /// That caller's role, such as `operator`. It is `member` unless given.
    #[param(value_type = Option<String>)]
    pub role: Option<Role>,
}

#[derive(Serialize, ToSchema)]
struct ObjectView<'a> {
    id: &'a str,
    /// The number of entries in its history.
    seq: u64,
    /// The transaction that last changed it.
    history_id: String,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    #[schema(value_type = Value)]
    fields: Option<Named<'a>>,
    /// The cut that was read.
    at: String,
}

#[derive(Serialize, ToSchema)]
struct HistoryView<'a> {
    id: &'a str,
    entries: Vec<EntryView<'a>>,
    /// The cut that was read. Give it with the next page.
    at: String,
}

#[derive(Serialize, ToSchema)]
pub struct EntryView<'a> {
    /// From 1, with no gaps.
    seq: u64,
    history_id: String,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    /// The idempotency key of the transaction's request.
    request: &'a str,
    /// `created`, `rewritten`, `added` or `destroyed`.
    #[schema(value_type = String)]
    change: Change,
    /// The state after the entry; null after a destroy.
    #[schema(value_type = Value)]
    fields: Option<Named<'a>>,
    /// Chained to the entry before it.
    hash: String,
}

#[derive(Serialize, ToSchema)]
struct Owner<'a> {
    id: String,
    controller: u16,
    /// The nodes that hold its replicas.
    replicas: Vec<&'a str>,
}

#[derive(Serialize, ToSchema)]
struct Now {
    history_id: String,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    /// The cluster's time since 1970, for a dated id: `kind:~MILLISECONDS-name`.
    milliseconds: u64,
}

/// An object's fields.
#[utoipa::path(
    get, path = "/v1/objects/{id}", tag = "objects", params(("id" = String, Path), ObjectWanted, Timeout),
    responses(
        (status = 200, body = ObjectView, description = "The object at the cut"),
        (status = 404, body = Problem, description = "It does not exist at the cut, or is another member's"),
    ),
)]
pub async fn object(
    mut reading: Reading,
    InPath(id): InPath<String>,
    InQuery(ObjectWanted { at, encoded }): InQuery<ObjectWanted>,
) -> Reply {
    let object = input::object_id(&id)?;
    if encoded {
        return encoded_entry(reading, object, at.as_deref()).await;
    }
    let (is_member, given) =
        (reading.caller.role == Role::Member, reading.cut(at.as_deref()).await?);
    let query = if is_member { Query::Living } else { Query::Object }(object.clone());
    let (at, found) = reading.peek(query.clone(), given).await?;
    let lacking = if let Found::TooLarge { bytes, .. } = found { Some(bytes) } else { None };
    let mut entry = match first_entry(found) {
        Some(entry) if entry.version.state.is_some() => entry,
        _ if is_member => return Err(privacy::not_found_at(&reading, &object, given).await),
        Some(_) => return Err(Code::NotFound.because("it has been destroyed").about(object)),
        None => return Err(Code::NotFound.because("it has not been created").about(object)),
    };
    let (catalog, _) = catalog_for(&reading, &object, vec![entry.clone()]).await?;
    if !privacy::may_see(&reading.caller, &catalog, &object, &entry) {
        return Err(privacy::not_found_at(&reading, &object, given).await);
    }
    if let Some(bytes) = lacking {
        reading.make_room_for(bytes as usize).await?;
        let whole = first_entry(reading.read(query, Some(at)).await?.1);
        entry = whole.ok_or_else(|| feed::unsound("an entry has gone"))?;
    }
    let (memory, bytes) = (reading.reservation(), entry_bytes(&entry));
    let work = move || {
        let view = ObjectView {
            id: object.as_str(),
            seq: entry.seq.0,
            history_id: catalog.eras().publish(entry.history_id).to_string(),
            time: Rfc3339(entry.history_id.time),
            fields: fields(&catalog, &object, &entry),
            at: catalog.eras().publish(at).to_string(),
        };
        ok_in(memory, &view)
    };
    reading.render(bytes, work).await
}

/// A replay must tell an object that was destroyed from one that was never created.
async fn encoded_entry(mut reading: Reading, object: ObjectId, at: Option<&str>) -> Reply {
    if reading.caller.role == Role::Member {
        return Err(Code::Forbidden.because("only auditors and operators may ask for `encoded`"));
    }
    let at = reading.cut(at).await?;
    let entry = first_entry(reading.read(Query::Object(object), at).await?.1);
    let body = reading.reservation().hold_until_sent(hopwire_model::encoding::encode(&entry))?;
    Ok(([(http::header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

/// A page of an object's history, oldest first.
#[utoipa::path(
    get, path = "/v1/objects/{id}/history", tag = "objects",
    params(("id" = String, Path), Page, Timeout),
    responses((status = 200, body = HistoryView, description = "Empty beyond the last entry")),
)]
pub async fn history(
    mut reading: Reading,
    InPath(id): InPath<String>,
    InQuery(page): InQuery<Page>,
) -> Reply {
    let object = input::object_id(&id)?;
    let limit = page.limit.unwrap_or(ENTRIES_DEFAULT).min(ENTRIES_MAX);
    let span = span_of(&reading, &object, &page).await?;
    let (at, entries) = first_visible(&mut reading, &object, span, limit).await?;
    let (catalog, entries) = catalog_for(&reading, &object, entries).await?;
    let (memory, bytes) = (reading.reservation(), bytes_of(&entries));
    let work = move || {
        let views = entries.iter().map(|entry| EntryView::of(entry, &object, &catalog));
        let page = |count| HistoryView {
            id: object.as_str(),
            entries: views.clone().take(count).collect(),
            at: catalog.eras().publish(at).to_string(),
        };
        rendered_in(memory, pages::render_entries(entries.len(), page))
    };
    reading.render(bytes, work).await
}

impl<'a> EntryView<'a> {
    pub fn of(entry: &'a Entry, object: &ObjectId, catalog: &'a Catalog) -> Self {
        Self {
            seq: entry.seq.0,
            history_id: catalog.eras().publish(entry.history_id).to_string(),
            time: Rfc3339(entry.history_id.time),
            request: &entry.request,
            change: entry.change,
            fields: fields(catalog, object, entry),
            hash: entry.hash.to_string(),
        }
    }
}

/// The first entries of a span that the caller may see, and the cut at which to ask for more.
pub async fn first_visible(
    reading: &mut Reading,
    object: &ObjectId,
    Span { after, through, latest }: Span,
    limit: u32,
) -> Result<(HistoryId, Vec<Entry>), Problem> {
    match reading.caller.role {
        Role::Member => {
            privacy::own_history(reading, object, (after, limit), through, latest).await
        }
        Role::Monitor => Err(privacy::not_found(object)),
        Role::Operator | Role::Auditor => entries(reading, object, (after, limit), through).await,
    }
}

/// Its cuts are `None` if they are simply a fresh one.
#[derive(Clone, Copy)]
pub struct Span {
    /// The entry after which the page begins.
    after: Seq,
    pub through: Option<HistoryId>,
    /// The cut of the request, which `to` may end before.
    latest: Option<HistoryId>,
}

pub async fn span_of(reading: &Reading, object: &ObjectId, page: &Page) -> Result<Span, Problem> {
    let (after, at) = (Seq(page.after.unwrap_or(0)), reading.cut(page.at.as_deref()).await?);
    let from = reading.cut(page.from.as_deref()).await?;
    let to = reading.cut(page.to.as_deref()).await?;
    let latest = match at {
        Some(at) => at,
        None if from.or(to).is_some() => reading.now().await?,
        None => return Ok(Span { after, through: None, latest: None }),
    };
    let at = to.map_or(latest, |to| to.min(latest));
    let span = Span { after, through: Some(at), latest: Some(latest) };
    let Some(from) = from else { return Ok(span) };
    // It makes no room, since failing to would tell a member of another's object.
    let (_, before) = reading.peek(Query::Object(object.clone()), Some(from.min(at))).await?;
    Ok(Span { after: first_entry(before).map_or(after, |entry| entry.seq.max(after)), ..span })
}

impl KeyOwner {
    /// A refusal rests on the asker alone, so it tells a member nothing about a rival.
    fn resolve(self, asker: &Caller) -> Result<Caller, Problem> {
        let owner = match (self.caller, self.role) {
            (None, None) => return Ok(asker.clone()),
            (Some(name), role) if !name.trim().is_empty() => {
                Caller { role: role.unwrap_or(Role::Member), name: name.trim().into() }
            }
            _ => return Err(Code::InvalidParameter.because("give the sender's name as `caller`")),
        };
        if owner == *asker || matches!(asker.role, Role::Operator | Role::Auditor) {
            return Ok(owner);
        }
        Err(Code::Forbidden.because("only operators and auditors read another caller's receipts"))
    }
}

fn no_receipt(Caller { role, name }: &Caller, asker: Role) -> Problem {
    let role = format!("{role:?}").to_lowercase();
    let advice = match asker {
        Role::Operator | Role::Auditor => {
            ". Keys belong to their caller, so give `?caller=NAME` for a member's receipt"
        }
        _ => "",
    };
    Code::NotFound.because(format_args!(
        "the {role} {name:.128} has no receipt for this key and object. A request that ended \
         `unknown` may still settle, and an old one's receipt may have expired{advice}"
    ))
}

/// The stored answer to a request. Keys belong to their caller, so it is one of the asker's own
/// unless `caller` is given.
#[utoipa::path(
    get, path = "/v1/objects/{id}/requests/{key}", tag = "objects",
    params(("id" = String, Path), ("key" = String, Path), KeyOwner, Timeout),
    responses(
        (status = 200, body = Committed, description = "It was committed"),
        (status = 422, body = Refused, description = "It was refused"),
        (status = 404, body = Problem, description = "That caller has not used the key, or it has not settled so far, or it is forgotten"),
    ),
)]
pub async fn receipt(
    reading: Reading,
    InPath((id, key)): InPath<(String, String)>,
    InQuery(owner): InQuery<KeyOwner>,
) -> Reply {
    find_receipt(reading, input::object_id(&id)?, &key, owner).await?.reply()
}

pub async fn find_receipt(
    mut reading: Reading,
    object: ObjectId,
    key: &str,
    owner: KeyOwner,
) -> Result<Settled, Problem> {
    let Key { bare, spelled } = input::key(key)?;
    let (caller, asker) = (owner.resolve(&reading.caller)?, reading.caller.role);
    let mut look_under = async |key: &str, at| {
        let key = ReceiptKey::new(&object, &caller, key);
        let (at, found) = reading.read(Query::Receipt { key, object: object.clone() }, at).await?;
        let Found::Receipt(receipt) = found else { unreachable!("a receipt was asked for") };
        Ok::<_, Problem>((at, receipt))
    };
    let receipt = match (look_under(&bare, None).await?, other_spelling(&bare)) {
        ((at, None), Some(quoted)) => look_under(&quoted, Some(at)).await?.1,
        ((_, found), _) => found,
    };
    let receipt = receipt.filter(|found| found.record.call.is_under_key(&object, &caller, &bare));
    let found = receipt.ok_or_else(|| no_receipt(&caller, asker))?;
    let (memory, mut catalog) = (reading.reservation(), reading.api.node.catalog());
    if catalog.program(found.record.program).is_none() {
        // Its result is shown by the types of the version that returned it.
        catalog = reading.refreshed().await?;
    }
    reading
        .render(found.bytes(), move || {
            send::settled(&catalog, &found, &spelled, &[], asker, memory)
        })
        .await
}

/// The controller that owns an object, whether or not the object exists.
#[utoipa::path(
    get, path = "/v1/objects/{id}/owner", tag = "objects", params(("id" = String, Path), Timeout),
    responses((status = 200, body = Owner, description = "Its controller, and where that is")),
)]
pub async fn owner(reading: Reading, InPath(id): InPath<String>) -> Reply {
    let object = input::object_id(&id)?;
    reading.confirm().await?;
    let catalog = reading.api.node.catalog();
    let (placement, owner) = (catalog.placement(), catalog.placement().owner(&object));
    let replicas = placement.replicas(owner).nodes().map(|node| placement.name(node)).collect();
    ok_in(reading.reservation(), &Owner { id, controller: owner.0, replicas })
}

/// A cut that covers everything acknowledged before the call.
#[utoipa::path(
    get, path = "/v1/now", tag = "objects", params(Timeout),
    responses((status = 200, body = Now, description = "A history identifier")),
)]
pub async fn now(reading: Reading) -> Reply {
    let now = reading.now().await?;
    let history_id = reading.eras().await?.publish(now).to_string();
    ok_in(
        reading.reservation(),
        &Now { history_id, time: Rfc3339(now.time), milliseconds: now.time.millisecond() },
    )
}

/// Or only its outline, if it was too large.
pub fn first_entry(found: Found) -> Option<Entry> {
    match found {
        Found::Object(entry) | Found::TooLarge { outline: entry, .. } => entry,
        Found::History(entries) => entries.into_iter().next(),
        _ => unreachable!("an entry was asked for"),
    }
}

pub async fn entries(
    reading: &mut Reading,
    object: &ObjectId,
    (after, limit): (Seq, u32),
    at: Option<HistoryId>,
) -> Result<(HistoryId, Vec<Entry>), Problem> {
    reading.make_room_for(limit as usize * ENTRY_BYTES).await?;
    let query = Query::History { object: object.clone(), after, limit };
    let (at, found) = reading.read(query, at).await?;
    let Found::History(entries) = found else { unreachable!("a history was asked for") };
    Ok((at, entries))
}

pub fn bytes_of(entries: &[Entry]) -> usize {
    entries.iter().map(entry_bytes).sum()
}

/// A catalog that names every field in `entries`, which it hands back. They may have been written
/// by a newer program than this node has heard of.
pub async fn catalog_for(
    reading: &Reading,
    object: &ObjectId,
    entries: Vec<Entry>,
) -> Result<(Arc<Catalog>, Vec<Entry>), Problem> {
    let (cached, id, bytes) = (reading.api.node.catalog(), object.clone(), bytes_of(&entries));
    let check = move || {
        let names_all = entries.iter().all(|entry| is_named(&cached, &id, entry));
        Ok((names_all.then_some(cached), entries))
    };
    match reading.render(bytes, check).await? {
        (Some(cached), entries) => Ok((cached, entries)),
        (None, entries) => Ok((reading.refreshed().await?, entries)),
    }
}

fn is_named(catalog: &Catalog, object: &ObjectId, entry: &Entry) -> bool {
    let names_all =
        |state| catalog::kind_of(catalog, object).is_ok_and(|it| it.names_all_of(state));
    entry.version.state.as_ref().is_none_or(names_all)
}

pub fn fields<'a>(catalog: &'a Catalog, object: &ObjectId, entry: &'a Entry) -> Option<Named<'a>> {
    Some(catalog::kind_of(catalog, object).ok()?.show_fields(entry.version.state.as_ref()?))
}
