//! The stream of one member's changes, as server-sent events.
//!
//! What follows a place depends on nothing but that place, so no node remembers a watcher, and no
//! failure can cause a gap or a repeat. [`catch_up`] reads for the watchers that are behind, and the
//! node's [`Hub`] reads for all the others together.

mod catch_up;
mod events;
mod hub;
mod round;
mod watcher;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::response::IntoResponse;
use compact_str::CompactString;
use futures_util::stream;
use hopwire_directory::Catalog;
use hopwire_indexer::Changed;
use hopwire_model::{Caller, Role, Scope};
use http::{HeaderMap, HeaderName, header};
use serde::Deserialize;
use utoipa::IntoParams;

use self::events::Event;
pub use self::hub::Hub;
use self::watcher::Watcher;
use super::index;
use crate::api::input::{self, InQuery, Timeout};
use crate::api::limits::reading::Reading;
use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::scopes::Scopes;
use crate::api::transport::stall::Endless;
use crate::api::{Reply, access};
use crate::indexing::declared_kind;

/// To catch up, a node may have to read all the history since, of every member.
const PLACES_LAST: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// Kinds that are declared as `watched`, with commas between.
    kinds: String,
    /// The `history_id` of the last event dealt with, a page's `at`, or a time, up to a day old.
    /// Without it, the stream starts now.
    after: Option<String>,
    /// Whose stream it is. Operators and auditors must give it.
    member: Option<String>,
}

/// Which changes a stream carries.
struct Interest {
    member: CompactString,
    kinds: Vec<CompactString>,
}

/// What each transaction changes of one member's objects, once and in order, as server-sent events.
#[utoipa::path(
    get, path = "/v1/watch", tag = "objects",
    params(
        Wanted,
        ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `after`"),
        Timeout,
    ),
    responses(
        (status = 200, content_type = "text/event-stream", body = Event, description = "Each \
            event's `data` is this, and its `id` is its `history_id`. The stream can end at any \
            time, perhaps with an event named `error` whose `data` is a `Problem`"),
        (status = 410, body = Problem, description = "`after` is too old"),
    ),
)]
pub async fn watch(
    reading: Reading,
    scopes: Option<Extension<Scopes>>,
    headers: HeaderMap,
    InQuery(wanted): InQuery<Wanted>,
) -> Reply {
    let interest = Arc::new(Interest::of(&reading.caller, &wanted)?);
    if let Some(Extension(scopes)) = scopes {
        interest
            .kinds
            .iter()
            .try_for_each(|kind| scopes.check(&Scope::Read(Some(kind.clone()))))?;
    }
    let resumed = headers.get("last-event-id").filter(|id| !id.is_empty());
    let resumed = resumed.map(|id| String::from_utf8_lossy(id.as_bytes()));
    let after = reading.cut(resumed.as_deref().or(wanted.after.as_deref())).await?;
    let now = index::now_past(&reading, after).await?;
    interest.check(&reading.api.node.catalog())?;
    let place = after.unwrap_or(now);
    if now.time.since(place.time) > PLACES_LAST {
        return Err(Code::CutExpired.because(
            "a stream can be resumed for a day; page through an index, and watch from its `at`",
        ));
    }
    let watcher = Watcher::start(&reading, access::token_hash(&headers)?, interest, (place, now))?;
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), unbuffered()];
    let events = Body::from_stream(stream::unfold(Some(watcher), Watcher::next));
    Ok((headers, Extension(Endless), events).into_response())
}

/// Without this header nginx holds an answer back until it has a buffer full.
pub fn unbuffered() -> (HeaderName, &'static str) {
    (HeaderName::from_static("x-accel-buffering"), "no")
}

impl Interest {
    fn of(caller: &Caller, wanted: &Wanted) -> Result<Self, Problem> {
        let member = match (caller.role, wanted.member.as_deref().filter(|it| !it.is_empty())) {
            (Role::Member, Some(other)) if other != caller.name => {
                return Err(Code::Forbidden.because("a member may watch only its own changes"));
            }
            (Role::Member, _) => caller.name.as_str().into(),
            (_, Some(member)) => member.into(),
            (_, None) => {
                return Err(Code::InvalidParameter
                    .because("give `member`, whose stream you want; /v1/feed has everybody's"));
            }
        };
        let kinds = wanted.kinds.split(',').map(str::trim).filter(|kind| !kind.is_empty());
        let mut kinds = Vec::from_iter(kinds.map(CompactString::from));
        kinds.sort_unstable();
        kinds.dedup();
        kinds.shrink_to_fit();
        if kinds.is_empty() {
            return Err(Code::InvalidParameter.because("`kinds` must name at least one"));
        }
        Ok(Self { member, kinds })
    }

    fn check(&self, catalog: &Catalog) -> Result<(), Problem> {
        let is_watched =
            |kind: &&CompactString| declared_kind(catalog, kind).is_some_and(|it| it.watched);
        let Some(kind) = self.kinds.iter().find(|kind| !is_watched(kind)) else { return Ok(()) };
        catalog::kind_of(catalog, &input::object_id(&format!("{kind}:any"))?)?;
        Err(Code::NotWatched.because(format_args!(
            "\"{kind}\" cannot be watched, unless its program declares it with `watched: true`"
        )))
    }

    /// This is the check of privacy. What the indexers select is only a way to send less.
    fn covers(&self, changed: &Changed, catalog: &Catalog) -> bool {
        let kind = changed.object.kind();
        self.kinds.iter().any(|it| it == kind)
            && catalog
                .kind(kind)
                .is_some_and(|it| it.is_readable_by(&changed.state.plain, &self.member))
    }
}
