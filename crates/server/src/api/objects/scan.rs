//! Reading more than one object: a kind's list, and the raw record that audits stream.

use std::sync::Arc;
use std::time::Duration;

use axum::response::IntoResponse;
use futures_util::future::try_join_all;
use hopwire_directory::{Catalog, since};
use hopwire_model::encoding::encode;
use hopwire_model::letter::Letter;
use hopwire_model::schema::Named;
use hopwire_model::{Entry, HistoryId, Key, KeyRange, NodeId, ObjectId, Rfc3339, Role, Stretch};
use hopwire_protocol::{Failure, Found, Query, SCAN_PAGE_BYTES, Scan, entry_bytes};
use hopwire_task::timing::FUTURE_SLACK;
use http::header;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::{feed, read};
use crate::api::input::{self, InPath, InQuery, Timeout};
use crate::api::limits::pages;
use crate::api::limits::reading::Reading;
use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, rendered_in};

pub const OBJECTS_DEFAULT: u32 = 100;
pub const OBJECTS_MAX: u32 = 1000;
const OBJECTS_BY_ID_MAX: u32 = 10_000;
/// A page of a list gets no further round once it holds this much, or has taken this long.
const LIST_BYTES: usize = 2 << 20;
const ROUNDS_LAST: Duration = Duration::from_millis(500);
/// Ids do not fall on controllers quite evenly, so each looks a little beyond its share of a page.
const SHARE_SLACK: u32 = 16;
/// What a page counts for until it has been written. It is the permits that bound how much is loaded.
pub const PAGE_BYTES: usize = 512 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListWanted {
    /// The last page's `next`.
    after: Option<String>,
    /// 100 unless given. A page may hold fewer, even none, and never more than 10,000, or 1000 of an index.
    limit: Option<u32>,
    /// A history identifier, a date or a time: the cut to read at.
    at: Option<String>,
    /// For the kind `letter`: only those that were refused, and are not tried again.
    #[serde(default)]
    refused: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageWanted {
    /// The first key of the range, as `/v1/controllers` gives it. Without it, the lowest.
    first: Option<String>,
    /// Its last key. Without it, the highest.
    last: Option<String>,
    /// A history identifier, a date or a time: the last page's end.
    after: Option<String>,
    /// A history identifier, a date or a time: the cut to stop at.
    at: Option<String>,
    /// Fail, unless the page comes from this node's own disk.
    #[serde(default)]
    here: bool,
    /// Leave out the records.
    #[serde(default)]
    entries_only: bool,
}

#[derive(Serialize, ToSchema)]
struct List<'a> {
    objects: Vec<Listed<'a>>,
    /// Give this as `after` for the next page. Null at the end of the list.
    next: Option<String>,
    /// The cut that was read. Give it with the next page.
    at: String,
}

#[derive(Serialize, ToSchema)]
struct Listed<'a> {
    id: &'a str,
    seq: u64,
    history_id: String,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    #[schema(value_type = Value)]
    fields: Option<Named<'a>>,
}

/// A page of the objects of one kind that exist at a cut, in the order of an index, or else of id.
///
/// A member must name an index, and sees only what it may read. An index keeps a cut for a minute.
#[utoipa::path(
    get, path = "/v1/kinds/{kind}/objects", tag = "objects",
    params(("kind" = String, Path), ListWanted, crate::api::objects::index::PageWanted, Timeout),
    responses((status = 200, body = List, description = "The list ends when `next` is null")),
)]
pub async fn kind(
    mut reading: Reading,
    InPath(kind): InPath<String>,
    InQuery(wanted): InQuery<ListWanted>,
) -> Reply {
    let example = example_of(&reading, &kind).await?;
    if wanted.refused && !example.is_letter() {
        return Err(Code::InvalidParameter.because("`refused` is only for the kind `letter`"));
    }
    let after = wanted.after.as_deref().map(input::object_id).transpose()?;
    let limit = wanted.limit.unwrap_or(OBJECTS_DEFAULT).clamp(1, OBJECTS_BY_ID_MAX);
    let only_refused = wanted.refused && reading.api.node.catalog().may_use(since::REFUSED_LETTERS);
    let scan = |after, limit| match only_refused {
        true => Scan::RefusedLetters { after, limit },
        false => Scan::Kind { kind: kind.clone(), after, limit },
    };
    let at = begin(&mut reading, HistoryId::default(), wanted.at.as_deref()).await?;
    let (mut living, next) = living_at(&reading, scan, (after, limit), at).await?;
    let refusal = |entry: &Entry| Letter::decode(&entry.version.state.as_ref()?.plain)?.refusal;
    living.retain(|(_, entry)| !wanted.refused || refusal(entry).is_some());
    let (ids, entries): (Vec<_>, Vec<_>) = living.into_iter().unzip();
    let (catalog, entries) = read::catalog_for(&reading, &example, entries).await?;
    let names = ids.clone();
    let next = move |count: usize| {
        let last = if count < names.len() { Some(&names[count - 1]) } else { next.as_ref() };
        last.map(ObjectId::to_string)
    };
    render_list(&reading, catalog, (ids, entries), at, next).await
}

/// An id of a kind that a caller has named. It fails unless some program has that kind.
pub async fn example_of(reading: &Reading, kind: &str) -> Result<ObjectId, Problem> {
    let example = input::object_id(&format!("{kind}:any"))?;
    if catalog::kind_of(&reading.api.node.catalog(), &example).is_err() {
        catalog::kind_of(&*reading.refreshed().await?, &example)?;
    }
    Ok(example)
}

/// Up to `limit` objects, and the last id that was looked at if there may be more. A replica looks at
/// only a few hundred ids in one turn, so a long page takes several rounds, which share one date.
async fn living_at(
    reading: &Reading,
    scan: impl Fn(Option<ObjectId>, u32) -> Scan,
    (mut after, limit): (Option<ObjectId>, u32),
    at: HistoryId,
) -> Result<(Vec<(ObjectId, Entry)>, Option<ObjectId>), Problem> {
    let (mut living, mut bytes) = (Vec::new(), 0);
    let stop_at = Instant::now() + ROUNDS_LAST.min(reading.time_left() / 4);
    loop {
        let left = limit - living.len() as u32;
        let share = left / controller_count(&reading.api) + SHARE_SLACK;
        let (more, next) = merge(everywhere(reading, scan(after, share), at).await?, left as usize);
        bytes += more.iter().map(|(_, entry)| entry_bytes(entry)).sum::<usize>();
        living.extend(more);
        let is_full = living.len() == limit as usize || bytes >= LIST_BYTES;
        if next.is_none() || is_full || Instant::now() >= stop_at {
            return Ok((living, next));
        }
        after = next;
    }
}

/// `next` is given how many of the objects fit in the page.
pub async fn render_list(
    reading: &Reading,
    catalog: Arc<Catalog>,
    (ids, entries): (Vec<ObjectId>, Vec<Entry>),
    at: HistoryId,
    next: impl Fn(usize) -> Option<String> + Send + 'static,
) -> Reply {
    let (memory, bytes) = (reading.reservation(), read::bytes_of(&entries));
    let work = move || {
        let objects = ids.iter().zip(&entries).map(|(id, entry)| Listed {
            id: id.as_str(),
            seq: entry.seq.0,
            history_id: catalog.eras().publish(entry.history_id).to_string(),
            time: Rfc3339(entry.history_id.time),
            fields: read::fields(&catalog, id, entry),
        });
        let page = |count: usize| {
            let objects = objects.clone().take(count).collect();
            List { objects, next: next(count), at: catalog.eras().publish(at).to_string() }
        };
        rendered_in(memory, pages::render_entries(ids.len(), page))
    };
    reading.render(bytes, work).await
}

/// The list is known only as far as every controller has looked.
fn merge(pages: Vec<Found>, limit: usize) -> (Vec<(ObjectId, Entry)>, Option<ObjectId>) {
    let (mut all, mut stops) = (Vec::new(), Vec::new());
    for page in pages {
        let Found::Kind { living, stopped_at, .. } = page else {
            unreachable!("a list was asked for")
        };
        all.extend(living);
        stops.extend(stopped_at);
    }
    let mut next = stops.into_iter().min();
    all.retain(|(id, _)| next.as_ref().is_none_or(|next| id <= next));
    all.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
    if all.len() > limit {
        all.truncate(limit);
        next = all.last().map(|(id, _)| id.clone());
    }
    (all, next)
}

/// The next half megabyte of the entries and records in a range of keys, in Hopwire's binary encoding.
///
/// Any range will do, so a reader carries on when a controller splits. It is quickest for one controller's.
#[utoipa::path(
    get, path = "/v1/scan", tag = "audit",
    params(PageWanted, Timeout),
    responses((status = 200, content_type = "application/octet-stream", description = "A page")),
)]
pub async fn page(mut reading: Reading, InQuery(wanted): InQuery<PageWanted>) -> Reply {
    let keys = range(wanted.first.as_deref(), wanted.last.as_deref())?;
    let after = reading.cut(wanted.after.as_deref()).await?.unwrap_or_default();
    let at = begin(&mut reading, after, wanted.at.as_deref()).await?;
    let bytes = if wanted.entries_only { largest_page(&reading, keys) } else { SCAN_PAGE_BYTES };
    reading.reservation().make_room_for_answer(bytes as usize)?;
    let found = ask(&reading, keys, Scan::Stretch { after, bytes }, at).await?;
    let (from, stretch) = page_in(found);
    if wanted.here && from != Some(reading.api.me) {
        return Err(Code::NotReady.because("this node does not have that page yet; ask again"));
    }
    let page = if wanted.entries_only {
        let work = move || Ok(encode(&stretch.without_records().map_err(feed::unsound)?));
        reading.render(bytes as usize, work).await?
    } else {
        encode(&stretch)
    };
    let body = reading.reservation().hold_until_sent(page)?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

/// Each page costs a round trip for its date, so large ones go faster. They must not clog a link
/// between nodes, nor be an auditor's way to fill this one's memory.
pub fn largest_page(reading @ Reading { api, caller, .. }: &Reading, keys: KeyRange) -> u32 {
    let catalog = api.node.catalog();
    let owner = catalog.placement().owner_of_key(keys.first);
    let is_here = catalog.placement().replicas(owner).hosts(api.me)
        && catalog.placement().range(owner).includes(keys);
    let within_quota = reading.reservation().loading_bytes() as u32;
    match is_here && caller.role == Role::Operator {
        true => within_quota.clamp(SCAN_PAGE_BYTES, Scan::BYTES_MAX),
        false => SCAN_PAGE_BYTES,
    }
}

/// The page, and the node whose disk all of it came from.
pub fn page_in(found: Found) -> (Option<NodeId>, Stretch) {
    let Found::Stretch { from, stretch, .. } = found else { unreachable!("one was asked for") };
    (from, stretch)
}

pub fn controller_count(api: &Api) -> u32 {
    api.node.catalog().placement().controllers().len() as u32
}

fn range(first: Option<&str>, last: Option<&str>) -> Result<KeyRange, Problem> {
    let key = |text: Option<&str>, default: Key| {
        text.map_or(Ok(default), str::parse).map_err(|why| Code::InvalidParameter.because(why))
    };
    match (key(first, KeyRange::ALL.first)?, key(last, KeyRange::ALL.last)?) {
        (first, last) if first <= last => Ok(KeyRange { first, last }),
        _ => Err(Code::InvalidParameter.because("`first` must not be above `last`")),
    }
}

/// Gives the cut, which is `given` or else a fresh one, once it has come and the scan has a permit.
/// In that order, so that no permit is held by a scan that only waits for the time.
pub async fn begin(
    reading: &mut Reading,
    after: HistoryId,
    given: Option<&str>,
) -> Result<HistoryId, Problem> {
    let given = reading.cut(given).await?;
    let passed = reading.date_scan(given.map(|at| at.max(after))).await?;
    let at = given.unwrap_or(passed);
    // A reader whose place is in the future would miss all up to there, and be told that it had
    // caught up.
    if at.max(after).time > passed.time + FUTURE_SLACK {
        return Err(Failure::FutureCut.into());
    }
    if at > passed {
        tokio::time::sleep(at.time.since(passed.time).min(reading.time_left())).await;
    }
    reading.wait_to_scan().await?;
    reading.reservation().make_room_for_answer(PAGE_BYTES)?;
    Ok(at)
}

/// One page from each controller.
pub async fn everywhere(
    reading: &Reading,
    scan: Scan,
    at: HistoryId,
) -> Result<Vec<Found>, Problem> {
    let placement = reading.api.node.catalog().placement().clone();
    let ranges = Vec::from_iter(placement.controllers().map(|it| placement.range(it)));
    try_join_all(ranges.into_iter().map(|keys| ask(reading, keys, scan.clone(), at))).await
}

async fn ask(
    reading: &Reading,
    keys: KeyRange,
    scan: Scan,
    at: HistoryId,
) -> Result<Found, Problem> {
    Ok(reading.peek(Query::Scan(keys, scan), Some(at)).await?.1)
}
