//! A page of an index.
//!
//! The indexers only say which objects are on it. Each is then read from its controller, and checked
//! against the search and against who is asking, so a faulty index cannot show what it should not.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::future::try_join_all;
use hopwire_directory::Catalog;
use hopwire_indexer::{CUTS_LAST, Definition, Part, Refusal, Row, Search, Terms, Wanted};
use hopwire_model::schema::{Index, Kind};
use hopwire_model::{Caller, Entry, HistoryId, Key, KeyRange, ObjectId, Role, json};
use hopwire_protocol::{Failure, Found, Query};
use hopwire_task::timing::FUTURE_SLACK;
use serde::Deserialize;
use serde_json::Value as Json;
use utoipa::{IntoParams, ToSchema};

use super::{read, scan};
use crate::api::input::{self, InPath, InQuery};
use crate::api::limits::reading::Reading;
use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, privacy};
use crate::indexing::{Indexers, Uncovered, declared_kind};

/// Room for one object. Those that need more are read again.
const OBJECT_BYTES: usize = 2 << 10;
/// A page ends with the object that brings it to this.
const PAGE_BYTES: usize = 2 << 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageWanted {
    /// The name of one of the kind's indexes. Members must give it, and the next five need it.
    #[param(required = false)]
    index: String,
    /// A JSON array: the values of the index's first fields. A member gives its own name first, or
    /// for readers `"*"`.
    is: Option<String>,
    /// The least value of the next field, as JSON. A string needs no quotes, unless it would be JSON.
    from: Option<String>,
    /// The next field is below this.
    to: Option<String>,
    #[param(inline)]
    order: Option<Order>,
    /// Only objects whose ids end in `@` and this. Then only that home's controllers need be up.
    home: Option<String>,
    #[param(ignore)]
    after: Option<String>,
    #[param(ignore)]
    limit: Option<u32>,
    #[param(ignore)]
    at: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Order {
    Asc,
    Desc,
}

/// A kind's objects: by an index if one is named, and else in order of id.
pub async fn objects(reading: Reading, InPath(kind): InPath<String>, request: Request) -> Reply {
    #[derive(Deserialize)]
    struct Named {
        index: Option<String>,
    }
    let (mut head, api) = (request.into_parts().0, reading.api.clone());
    let InQuery(Named { index }) = InQuery::from_request_parts(&mut head, &api).await?;
    if index.is_some() {
        let InQuery(wanted) = InQuery::from_request_parts(&mut head, &api).await?;
        page(reading, &kind, &wanted).await
    } else if reading.caller.role == Role::Member {
        Err(Code::Forbidden.because("only auditors and operators may do this without `index`"))
    } else {
        let wanted = InQuery::from_request_parts(&mut head, &api).await?;
        scan::kind(reading, InPath(kind), wanted).await
    }
}

async fn page(mut reading: Reading, kind: &str, wanted: &PageWanted) -> Reply {
    let (api, example) = (reading.api.clone(), input::object_id(&format!("{kind}:any"))?);
    let (indexers, keys) = (indexers(&api)?, keys_of(wanted.home.as_deref())?);
    let limit = wanted.limit.unwrap_or(scan::OBJECTS_DEFAULT).clamp(1, scan::OBJECTS_MAX) as usize;
    let given = reading.cut(wanted.at.as_deref()).await?;
    // This also bounds how many of one caller's pages the indexers work on.
    reading.make_room_for(limit.max(scan::OBJECTS_DEFAULT as usize / 2) * OBJECT_BYTES).await?;
    let (at, index, search, parts) = loop {
        if given.is_none() {
            indexers.get_ready(keys);
        }
        let at = given.unwrap_or(now_past(&reading, given).await?);
        let (index, mut search) = search(&api.node.catalog(), &reading.caller, &example, wanted)?;
        // The one more says whether there is another page.
        search.limit = limit + 1;
        let question = Wanted::Page { index: index.id, search: search.clone(), at };
        match indexers.ask(keys, question, reading.time_left()).await {
            // The index was finished while this waited, and so lacks the cut that was fresh.
            Err(Uncovered(controller, Refusal::Expired | Refusal::BuiltLater))
                if given.is_none() =>
            {
                if reading.time_left().is_zero() {
                    return Err(Uncovered(controller, Refusal::Building).into());
                }
            }
            parts => break (at, index, search, parts?),
        }
    };
    let rows = search.first_of(parts.into_iter().flat_map(|part| match part {
        Part::Rows(rows) => rows,
        Part::Changes(_) => unreachable!("a page was asked for"),
    }));

    let ids = rows.iter().take(limit).map(|row| row.object(kind).ok_or_else(disagreement));
    let mut ids: Vec<_> = ids.collect::<Result<_, _>>()?;
    let entries = entries_of(&mut reading, &ids, at).await?;
    ids.truncate(entries.len());
    let (catalog, entries) = read::catalog_for(&reading, &example, entries).await?;
    for ((row, id), entry) in rows.iter().zip(&ids).zip(&entries) {
        let state = entry.version.state.as_ref();
        let has_row = state.is_some_and(|state| index.rows(id, &state.plain).contains(row));
        if !(has_row && search.finds(row) && privacy::may_see(&reading.caller, &catalog, id, entry))
        {
            return Err(disagreement());
        }
    }
    let scope = cursor_scope(&index, wanted);
    let next = move |count: usize| (count < rows.len()).then(|| cursor(&scope, &rows[count - 1]));
    scan::render_list(&reading, catalog, (ids, entries), at, next).await
}

pub fn indexers(api: &Api) -> Result<Indexers, Problem> {
    api.node.indexers().ok_or_else(|| Code::NotReady.because("this node has no indexer"))
}

/// A fresh cut, once `given` has come. The catalog then has all that was acknowledged before the call.
pub async fn now_past(reading: &Reading, given: Option<HistoryId>) -> Result<HistoryId, Problem> {
    loop {
        let now = reading.now().await?;
        match given.unwrap_or(now).time.since(now.time) {
            early if early.is_zero() => return Ok(now),
            early if early > FUTURE_SLACK => return Err(Failure::FutureCut.into()),
            early => tokio::time::sleep(early).await,
        }
    }
}

fn keys_of(home: Option<&str>) -> Result<KeyRange, Problem> {
    let Some(home) = home else { return Ok(KeyRange::ALL) };
    let invalid = |_| Code::InvalidParameter.because("`home` is what follows the @ in an id");
    let first = format!("any:@{home}").parse::<ObjectId>().map_err(invalid)?.key().home();
    Ok(KeyRange { first, last: Key(first.0 | u64::from(u32::MAX)) })
}

fn search(
    catalog: &Arc<Catalog>,
    caller: &Caller,
    example: &ObjectId,
    wanted: &PageWanted,
) -> Result<(Definition, Search), Problem> {
    catalog::kind_of(catalog, example)?;
    let (kind, index) = declared(catalog, example.kind(), &wanted.index)?;
    let terms = terms(wanted)?;
    if caller.role == Role::Member && !terms.are_confined_to(&caller.name, kind, index) {
        return Err(Code::Forbidden.because(format_args!(
            "a member may use an index that begins with the owner or the readers, and must give \
             its own name first: is=[\"{}\"]",
            caller.name
        )));
    }
    let mut search =
        Search::new(kind, index, &terms).map_err(|why| Code::InvalidParameter.because(why))?;
    search.is_descending = wanted.order == Some(Order::Desc);
    search.home.clone_from(&wanted.home);
    let index = Definition::of(kind, index).ok_or_else(disagreement)?;
    if let Some(after) = &wanted.after {
        search.resume_after(&row_in(&cursor_scope(&index, wanted), after)?);
    }
    Ok((index, search))
}

fn declared<'a>(
    catalog: &'a Catalog,
    kind_name: &str,
    name: &str,
) -> Result<(&'a Kind, &'a Index), Problem> {
    let kind = declared_kind(catalog, kind_name);
    let indexes = kind.map_or(&[][..], |kind| &kind.indexes);
    kind.zip(indexes.iter().find(|index| index.name == name)).ok_or_else(|| {
        let known = Vec::from_iter(indexes.iter().map(|index| index.name.as_str()));
        let known = if known.is_empty() { "none".into() } else { known.join(", ") };
        Code::UnknownIndex
            .because(format_args!("\"{kind_name}\" has no such index; it has: {known}"))
    })
}

fn terms(wanted: &PageWanted) -> Result<Terms, Problem> {
    let Ok(Json::Array(is)) = json::parse(wanted.is.as_deref().unwrap_or("[]").as_bytes()) else {
        return Err(Code::InvalidParameter.because("`is` must be a JSON array, such as [\"acme\"]"));
    };
    let bound = |text: &String| json::parse(text.as_bytes()).unwrap_or_else(|_| text[..].into());
    Ok(Terms { is, from: wanted.from.as_ref().map(bound), to: wanted.to.as_ref().map(bound) })
}

/// What a cursor is good for. In another index or order it would name some place, and skip objects unnoticed.
fn cursor_scope(index: &Definition, wanted: &PageWanted) -> String {
    format!("{} {} {:?} ", index.kind, wanted.index, index.order())
}

fn checksum(scope: &str, row: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[scope.as_bytes(), row].concat()).to_be_bytes()
}

fn cursor(scope: &str, row: &Row) -> String {
    URL_SAFE_NO_PAD.encode([row.as_bytes(), &checksum(scope, row.as_bytes())].concat())
}

fn row_in(scope: &str, cursor: &str) -> Result<Vec<u8>, Problem> {
    let bytes = URL_SAFE_NO_PAD.decode(cursor).unwrap_or_default();
    match bytes.split_last_chunk() {
        Some((row, sum)) if *sum == checksum(scope, row) => Ok(row.to_vec()),
        _ => Err(Code::InvalidParameter.because(
            "`after` must be the `next` of a page of this index; if a deployment has since changed \
             its `on`, start again without `after`",
        )),
    }
}

/// Those of as many of `ids` as fit in a page, which is at least one.
async fn entries_of(
    reading: &mut Reading,
    ids: &[ObjectId],
    at: HistoryId,
) -> Result<Vec<Entry>, Problem> {
    let query = |id: &ObjectId| Query::Object(id.clone());
    let reads = ids.iter().map(|id| reading.peek_undated(query(id), at, OBJECT_BYTES));
    let (mut page, mut bytes) = (Vec::new(), 0);
    for found in try_join_all(reads).await? {
        if bytes < PAGE_BYTES {
            bytes += match found {
                Found::TooLarge { bytes, .. } => bytes as usize,
                _ => found.bytes(),
            };
            page.push(found);
        }
    }
    reading.make_room_for(bytes).await?;
    let reading = &*reading;
    let whole = page.into_iter().zip(ids.iter().map(query)).map(async |(found, query)| {
        let found = match found {
            Found::TooLarge { bytes, .. } => {
                reading.peek_undated(query, at, bytes as usize).await?
            }
            whole => whole,
        };
        if let Found::Object(Some(entry)) = found { Ok(entry) } else { Err(disagreement()) }
    });
    try_join_all(Vec::from_iter(whole)).await
}

fn disagreement() -> Problem {
    tracing::error!("an index disagrees with the record; restart the nodes, which builds it again");
    Code::UnsoundRecord.because("this index disagrees with the record; tell the operator")
}

impl From<Uncovered> for Problem {
    fn from(Uncovered(controller, refusal): Uncovered) -> Self {
        let problem = match refusal {
            Refusal::Behind | Refusal::NotHere => Failure::Unreachable(controller).into(),
            Refusal::ArchiveUnavailable => Failure::ArchiveUnavailable(controller).into(),
            Refusal::Busy => Code::Overloaded
                .because("too many watchers are catching up from history; try again later"),
            Refusal::Building => Code::IndexBuilding.because(
                "this index is being built, after a deployment or a restart; ask again soon",
            ),
            Refusal::TooLarge => Code::IndexTooLarge.because(
                "this part of the index does not fit in the nodes' memory; have fewer objects in it, \
                 or the operator must raise --index-memory, or deploy it with a narrower `only`",
            ),
            Refusal::Expired | Refusal::BuiltLater => {
                return Code::CutExpired.because(format_args!(
                    "an index keeps a cut for {} seconds, and none from before it was built; go on \
                     with the same `after`, and without `at`",
                    CUTS_LAST.as_secs()
                ));
            }
        };
        problem.at(Some(controller))
    }
}
