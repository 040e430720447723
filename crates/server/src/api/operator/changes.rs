//! Reading the log of changes.

use hopwire_model::{Author, LoggedChange, NamedToken};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::api::input::{InQuery, Timeout};
use crate::api::limits::reading::Reading;
use crate::api::{Reply, ok_in};

const ENTRIES_MAX: usize = 1_000;
/// A page ends with the entry that makes it name so many tokens.
const TOKENS_PER_PAGE: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageWanted {
    /// The number of the last entry that is not wanted.
    #[serde(default)]
    after: u64,
    /// How many entries to give at most. It is 1000 unless it is given, and never more.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
struct ChangesPage<'a> {
    /// Oldest first. A full log drops its oldest entries, so the first may not follow `after`.
    changes: Vec<ChangeView<'a>>,
    /// The number of the log's last entry, or 0 if it has none. Ask for more until you have that one.
    latest: u64,
}

#[derive(Serialize, ToSchema)]
struct ChangeView<'a> {
    /// The first is 1, and none is skipped.
    number: u64,
    /// The cluster's time as the directory had last logged it, in RFC 3339.
    time: &'a str,
    /// Null for what a node, a new machine or a restore did.
    by: Option<AuthorView<'a>>,
    /// One word for the sort of change, such as `deploy` or `token-issue`.
    action: &'a str,
    what: &'a str,
    /// The tokens that it issued, revoked or made to expire.
    tokens: Vec<NamedTokenView<'a>>,
    /// The `hash` of the entry before, or zeros in the first.
    previous: &'a str,
    /// BLAKE3 of the other fields, as `docs/changes.md` says.
    hash: String,
}

#[derive(Serialize, ToSchema)]
struct AuthorView<'a> {
    role: &'a str,
    name: &'a str,
    /// The id of the token that gave the command.
    token: &'a str,
    subject: Option<&'a str>,
}

#[derive(Serialize, ToSchema)]
struct NamedTokenView<'a> {
    id: &'a str,
    name: &'a str,
}

impl<'a> ChangeView<'a> {
    fn of(change: &'a LoggedChange) -> Self {
        let LoggedChange { number, time, by, action, what, tokens, previous } = change;
        let by = by.as_ref().map(|Author { role, name, token, subject }| AuthorView {
            role,
            name,
            token,
            subject: subject.as_deref(),
        });
        let tokens = tokens.iter().map(|NamedToken { id, name }| NamedTokenView { id, name });
        let hash = change.hash().to_string();
        Self { number: *number, time, by, action, what, tokens: tokens.collect(), previous, hash }
    }
}

/// Who changed the cluster's programs, tokens, machines and settings, and when.
#[utoipa::path(
    get, path = "/v1/changes", operation_id = "changes", tag = "audit", params(PageWanted, Timeout),
    responses((status = 200, body = ChangesPage, description = "It covers every change answered so far")),
)]
pub async fn page(reading: Reading, InQuery(wanted): InQuery<PageWanted>) -> Reply {
    let (catalog, memory) = (reading.refreshed().await?, reading.reservation());
    let limit = wanted.limit.unwrap_or(ENTRIES_MAX).clamp(1, ENTRIES_MAX);
    let work = move || {
        let mut tokens = 0;
        let has_room = |change: &&LoggedChange| {
            let before = tokens;
            tokens += change.tokens.len();
            before < TOKENS_PER_PAGE
        };
        let changes = catalog.changes_after(wanted.after).take(limit).take_while(has_room);
        let latest = catalog.changes_after(0).next_back().map_or(0, |last| last.number);
        ok_in(memory, &ChangesPage { changes: changes.map(ChangeView::of).collect(), latest })
    };
    reading.render(usize::MAX, work).await
}
