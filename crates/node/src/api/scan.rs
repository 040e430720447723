//! Reading more than one object: a kind's list, and the raw record that audits stream.

use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use futures_util::future::try_join_all;
use hopwire_controller::{Answer, FUTURE_SLACK, Failure, Found, Query, Rank, Request, Scan};
use hopwire_model::encoding::encode;
use hopwire_model::{ControllerId, Entry, HistoryId, NodeId, ObjectId, Stretch};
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
pub struct StretchWanted {
    /// A history identifier: the last stretch's end.
    after: Option<String>,
    /// A history identifier: the cut to stop at.
    at: Option<String>,
    /// Fail, unless the stretch comes from this node's own disk.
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
    let _place = api.places.take_for_scan()?;
    let example = input::object_id(&format!("{kind}:any"))?;
    if catalog::kind_of(&api.replica.catalog(), &example).is_err() {
        catalog::kind_of(&*catalog::refreshed(&api).await?, &example)?;
    }
    let after = wanted.after.as_deref().map(input::object_id).transpose()?;
    let limit = wanted.limit.unwrap_or(OBJECTS_DEFAULT).clamp(1, OBJECTS_MAX);
    let share = limit / u32::from(api.config.topology().controllers) + SHARE_SLACK;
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
        let Found::Kind { living, stopped_at } = page else { unreachable!("a list was asked for") };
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

/// The next half megabyte of one controller's entries and records, in Hopwire's binary encoding.
#[utoipa::path(
    get, path = "/v1/controllers/{controller}/stretch", tag = "audit",
    params(("controller" = u16, Path), StretchWanted, Timeout),
    responses((status = 200, content_type = "application/octet-stream", description = "A stretch")),
)]
pub async fn stretch(
    State(api): Shared,
    Timeout(timeout): Timeout,
    InPath(controller): InPath<u16>,
    InQuery(wanted): InQuery<StretchWanted>,
) -> Reply {
    let _place = api.places.take_for_scan()?;
    if controller >= api.config.topology().controllers {
        return Err(
            Code::InvalidParameter.because("no such controller; /v1/controllers lists them")
        );
    }
    let controller = ControllerId(controller);
    let after = input::cut(wanted.after.as_deref())?.unwrap_or_default();
    let at = cut(&api, wanted.at.as_deref(), timeout).await?;
    check_after(&api, after, at, timeout).await?;
    let found =
        ask(&api, controller, Scan::Stretch { after, bytes: u32::MAX }, at, timeout).await?;
    let (replica, stretch) = stretch_in(found);
    if wanted.here && NodeId::new(Some(controller), replica) != api.me {
        return Err(Code::NotReady.because("this node does not have that stretch yet; ask again"));
    }
    let stretch = match wanted.entries_only {
        true => stretch.without_records().map_err(feed::unsound)?,
        false => stretch,
    };
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], encode(&stretch)).into_response())
}

/// The stretch, and the replica that read it.
pub fn stretch_in(found: Found) -> (u8, Stretch) {
    let Found::Stretch { replica, stretch } = found else { unreachable!("one was asked for") };
    (replica, stretch)
}

pub async fn everywhere(
    api: &Api,
    scan: Scan,
    at: Option<&str>,
    timeout: Duration,
) -> Result<Pages, Problem> {
    let at = cut(api, at, timeout).await?;
    let controllers = api.config.topology().controller_ids();
    let asked = controllers.map(|controller| ask(api, controller, scan.clone(), at, timeout));
    Ok(Pages { at, pages: try_join_all(asked).await? })
}

/// A reader whose place is in the future would miss all up to there, and be told that it had caught up.
pub async fn check_after(
    api: &Api,
    after: HistoryId,
    at: HistoryId,
    timeout: Duration,
) -> Result<(), Problem> {
    if after > at && after.time > cut(api, None, timeout).await?.time + FUTURE_SLACK {
        return Err(Problem::instead_of(Answer::Failed(Failure::FutureCut)));
    }
    Ok(())
}

/// The given cut, or else a fresh one.
async fn cut(api: &Api, given: Option<&str>, timeout: Duration) -> Result<HistoryId, Problem> {
    if let Some(given) = input::cut(given)? {
        return Ok(given);
    }
    match api.replica.ask(Request::Now { timeout }).await {
        Answer::Now(cut) => Ok(cut),
        other => Err(Problem::instead_of(other)),
    }
}

async fn ask(
    api: &Api,
    of: ControllerId,
    scan: Scan,
    at: HistoryId,
    timeout: Duration,
) -> Result<Found, Problem> {
    // Scans are bounded by their number, and a page needs an answer from every controller.
    let (query, rank) = (Query::Scan(of, scan), Rank::FIRST);
    match api.replica.ask(Request::Read { query, at: Some(at), rank, timeout }).await {
        Answer::Found { found, .. } => Ok(found),
        other => Err(Problem::instead_of(other)),
    }
}
