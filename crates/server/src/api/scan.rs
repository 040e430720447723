//! Reading more than one object: a kind's list, and the raw record that audits stream.

use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use futures_util::future::try_join_all;
use hopwire_model::encoding::encode;
use hopwire_model::{Entry, HistoryId, Key, KeyRange, NodeId, ObjectId, Stretch};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Scan};
use http::header;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::input::{self, InPath, InQuery, Timeout};
use super::problem::{Code, Problem};
use super::{Api, Reply, Shared, catalog, feed, ok, read};

const OBJECTS_DEFAULT: u32 = 100;
const OBJECTS_MAX: u32 = 1000;
/// Ids do not fall on controllers quite evenly, so each looks a little beyond its share of a page.
const SHARE_SLACK: u32 = 16;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListWanted {
    /// The last page's `next`.
    after: Option<String>,
    /// 100 unless given. A page may hold fewer, even none, and never more than 1000.
    limit: Option<u32>,
    /// A history identifier: the cut to read at.
    at: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageWanted {
    /// The first key of the range, as `/v1/controllers` gives it. Without it, the lowest.
    first: Option<String>,
    /// Its last key. Without it, the highest.
    last: Option<String>,
    /// A history identifier: the last page's end.
    after: Option<String>,
    /// A history identifier: the cut to stop at.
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
    next: Option<&'a str>,
    /// The cut that was read. Give it with the next page.
    at: String,
}

#[derive(Serialize, ToSchema)]
struct Listed<'a> {
    id: &'a str,
    seq: u64,
    history_id: String,
    fields: Value,
}

/// One page from each controller, at one cut.
pub struct Pages {
    pub at: HistoryId,
    pub pages: Vec<Found>,
}

/// A page of the objects of one kind that exist at a cut, in order of id.
#[utoipa::path(
    get, path = "/v1/kinds/{kind}/objects", tag = "audit",
    params(("kind" = String, Path), ListWanted, Timeout),
    responses((status = 200, body = List, description = "The list ends when `next` is null")),
)]
pub async fn kind(
    State(api): Shared,
    Timeout(timeout): Timeout,
    InPath(kind): InPath<String>,
    InQuery(wanted): InQuery<ListWanted>,
) -> Reply {
    let _scan = api.memory.begin_scan()?;
    let example = input::object_id(&format!("{kind}:any"))?;
    if catalog::kind_of(&api.node.catalog(), &example).is_err() {
        catalog::kind_of(&*catalog::refreshed(&api).await?, &example)?;
    }
    let after = wanted.after.as_deref().map(input::object_id).transpose()?;
    let limit = wanted.limit.unwrap_or(OBJECTS_DEFAULT).clamp(1, OBJECTS_MAX);
    let share = limit / controller_count(&api) + SHARE_SLACK;
    let scan = Scan::Kind { kind, after, limit: share };
    let Pages { at, pages } = everywhere(&api, scan, wanted.at.as_deref(), timeout).await?;
    let (living, next) = merge(pages, limit as usize);
    let (ids, entries): (Vec<_>, Vec<_>) = living.into_iter().unzip();
    let catalog = read::catalog_for(&api, &example, &entries).await?;
    let objects = ids.iter().zip(&entries).map(|(id, entry)| Listed {
        id: id.as_str(),
        seq: entry.seq.0,
        history_id: entry.history_id.to_string(),
        fields: read::fields(&catalog, id, entry),
    });
    let next = next.as_ref().map(ObjectId::as_str);
    ok(&List { objects: objects.collect(), next, at: at.to_string() })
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
pub async fn page(
    State(api): Shared,
    Timeout(timeout): Timeout,
    InQuery(wanted): InQuery<PageWanted>,
) -> Reply {
    let _scan = api.memory.begin_scan()?;
    let keys = range(wanted.first.as_deref(), wanted.last.as_deref())?;
    let after = input::cut(wanted.after.as_deref())?.unwrap_or_default();
    let at = cut(&api, wanted.at.as_deref(), timeout).await?;
    let found = ask(&api, keys, Scan::Stretch { after, bytes: u32::MAX }, at, timeout).await?;
    let (from, stretch) = page_in(found);
    if wanted.here && from != Some(api.me) {
        return Err(Code::NotReady.because("this node does not have that page yet; ask again"));
    }
    let stretch = match wanted.entries_only {
        true => stretch.without_records().map_err(feed::unsound)?,
        false => stretch,
    };
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], encode(&stretch)).into_response())
}

/// The page, and the node whose disk all of it came from.
pub fn page_in(found: Found) -> (Option<NodeId>, Stretch) {
    let Found::Stretch { from, stretch, .. } = found else { unreachable!("one was asked for") };
    (from, stretch)
}

pub async fn everywhere(
    api: &Api,
    scan: Scan,
    at: Option<&str>,
    timeout: Duration,
) -> Result<Pages, Problem> {
    let at = cut(api, at, timeout).await?;
    let placement = api.node.catalog().placement().clone();
    let ranges = Vec::from_iter(placement.controllers().map(|it| placement.range(it)));
    let asked = ranges.into_iter().map(|keys| ask(api, keys, scan.clone(), at, timeout));
    Ok(Pages { at, pages: try_join_all(asked).await? })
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

/// The given cut, or else a fresh one.
async fn cut(api: &Api, given: Option<&str>, timeout: Duration) -> Result<HistoryId, Problem> {
    if let Some(given) = input::cut(given)? {
        return Ok(given);
    }
    match api.node.ask(Request::Now { timeout }).await {
        Answer::Now(cut) => Ok(cut),
        other => Err(Problem::instead_of(other)),
    }
}

async fn ask(
    api: &Api,
    keys: KeyRange,
    scan: Scan,
    at: HistoryId,
    timeout: Duration,
) -> Result<Found, Problem> {
    // Scans are bounded by their number, and a page needs an answer from every controller.
    let (query, priority) = (Query::Scan(keys, scan), Priority::FIRST);
    match api.node.ask(Request::Read { query, at: Some(at), priority, timeout }).await {
        Answer::Found { found, .. } => Ok(found),
        other => Err(Problem::instead_of(other)),
    }
}
