//! The change feed: whole transactions, in identifier order.
//!
//! A page is put together from a scan page of every controller, and ends where the shortest of them
//! does. What it holds depends on nothing but its two ends, so no node remembers a reader, and no
//! failure can cause a gap or a repeat.
//!
//! A loss that FORMAT 12 accepted has left halves of transactions. A reader gets past one only by asking to.

mod pace;
mod selection;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hopwire_directory::Catalog;
use hopwire_model::letter::Bounce;
use hopwire_model::schema::{Named, Shown};
use hopwire_model::{
    Caller, Change, Entry, Eras, HistoryId, ObjectId, Record, Rfc3339, Transaction, Verdict,
};
use hopwire_protocol::{SCAN_PAGE_BYTES, Scan, entry_bytes};
use http::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use self::pace::Pace;
use self::selection::{Selected, Selection};
use super::read;
use super::scan;
use crate::api::input::{self, InQuery, Timeout};
use crate::api::limits::memory::Reservation;
use crate::api::limits::pages;
use crate::api::limits::reading::Reading;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, json_response, render, rendered_in};

const TRANSACTIONS_DEFAULT: u32 = 1000;
const TRANSACTIONS_MAX: u32 = 10_000;
/// A generous guess at the size of one, to ask each controller for about its share of a page.
const TRANSACTION_BYTES: u32 = 1024;
const SHARE_BYTES_MIN: u32 = 16 << 10;
/// A transaction that is too long for a page is sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// A request that waits for news looks again after a pause, which doubles from the first to the longest.
const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(80);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// A history identifier, a date or a time: the last page's `next`, or the last transaction dealt with. Without
    /// it, the feed starts at the beginning.
    after: Option<String>,
    /// A history identifier, a date or a time: the cut to stop at. Without it, the present.
    at: Option<String>,
    /// 1000 unless given. A page may hold fewer, and never more than 10,000.
    limit: Option<u32>,
    /// Kinds, with commas between: only the transactions that addressed or changed an object of one.
    kinds: Option<String>,
    /// Without `at`: if there is no news, wait for some, for up to half of the request's timeout.
    #[serde(default)]
    wait: bool,
    // Gains a feed that goes on past an accepted loss; there is no figure to measure. Off because a
    // reader that ignores the list would miss money that moved. Turn it on to settle what such a
    // loss left. See journal/bugs/feed-ends-at-an-accepted-loss.md.
    /// Whether to list what is left of transactions that are not whole, instead of stopping at them.
    #[serde(default)]
    broken: bool,
}

#[derive(Serialize, ToSchema)]
struct FeedPage<'a> {
    transactions: Vec<TransactionView<'a>>,
    /// Only if it was asked for: those of this page that are not whole, in identifier order.
    #[serde(skip_serializing_if = "Option::is_none")]
    broken: Option<Vec<BrokenView<'a>>>,
    /// Give this as `after` for the next page.
    next: String,
    /// Whether the page reaches the cut.
    caught_up: bool,
    /// The cut: the one that was given as `at`, or else the present.
    at: String,
    /// Cuts after `next` at which later pages may end, so that they can be asked for side by side. They
    /// rise, and go beyond `at` only if that is one of these cuts itself.
    ahead: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct TransactionView<'a> {
    history_id: String,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    object: &'a str,
    message: &'a str,
    #[schema(value_type = Value)]
    arguments: Option<Named<'a>>,
    #[schema(value_type = Object)]
    caller: &'a Caller,
    /// Its idempotency key.
    request: &'a str,
    /// The hash of the program version that it ran.
    program: String,
    /// `committed` or `refused`.
    outcome: &'static str,
    #[schema(value_type = Value)]
    result: Option<Shown<'a>>,
    /// Why it was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<&'a str>,
    /// The text of that refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    /// Only for the delivery of a letter that its target refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    delivery: Option<DeliveryView<'a>>,
    /// The versions that it read under leases, without their owners' votes.
    leased: Vec<LeasedView<'a>>,
    /// Everything it appended, on every controller.
    entries: Vec<AppendView<'a>>,
}

#[derive(Serialize, ToSchema)]
struct DeliveryView<'a> {
    target: String,
    message: String,
    /// The code of the refusal.
    refused: &'a str,
    /// With this one.
    tries: u32,
    /// Whether the message's policy has it tried again.
    again: bool,
}

impl<'a> DeliveryView<'a> {
    fn of(Bounce { code, letter }: Bounce<'a>) -> Self {
        let (target, again) = (letter.target.to_string(), letter.refusal.is_none());
        let tries = letter.retries + u32::from(!again);
        Self { target, message: letter.message.into(), refused: code, tries, again }
    }
}

#[derive(Serialize, ToSchema)]
struct LeasedView<'a> {
    object: &'a str,
    seq: u64,
}

#[derive(Serialize, ToSchema)]
struct BrokenView<'a> {
    history_id: String,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    /// Its idempotency key.
    request: &'a str,
    /// The objects whose entries are lost. Null if its record is, which lists them.
    missing: Option<Vec<&'a str>>,
    /// What it appended that is left, and still counts.
    entries: Vec<AppendView<'a>>,
}

#[derive(Serialize, ToSchema)]
struct AppendView<'a> {
    object: &'a str,
    seq: u64,
    #[schema(value_type = String)]
    change: Change,
    /// The state after the entry; null after a destroy.
    #[schema(value_type = Value)]
    fields: Option<Named<'a>>,
    hash: String,
}

/// Whole transactions, refusals among them, in identifier order.
#[utoipa::path(
    get, path = "/v1/feed", tag = "audit", params(Wanted, Timeout),
    responses((status = 200, body = FeedPage, description = "Empty if nothing has happened")),
)]
pub async fn feed(reading: Reading, InQuery(wanted): InQuery<Wanted>) -> Reply {
    let mut after = reading.cut(wanted.after.as_deref()).await?.unwrap_or_default();
    let kinds = kinds_in(&reading, wanted.kinds.as_deref()).await?;
    let may_wait = wanted.wait && wanted.at.is_none();
    let (give_up, mut pause) = (Instant::now() + reading.time_left() / 2, PAUSE_FIRST);
    loop {
        // The permit to scan goes with this copy, so a request holds none during a pause.
        let mut scanning = reading.clone();
        let contents = gather(&mut scanning, after, &wanted, kinds.clone()).await?;
        let is_quiet = contents.caught_up && contents.transactions.is_empty();
        if !(may_wait && is_quiet && Instant::now() + pause < give_up) {
            return answer(scanning, contents.into()).await;
        }
        drop(scanning);
        tokio::time::sleep(pause).await;
        (after, pause) = (contents.next, PAUSE_MAX.min(2 * pause));
    }
}

/// A misspelt kind must not pass for one without news.
async fn kinds_in(reading: &Reading, list: Option<&str>) -> Result<Option<Vec<String>>, Problem> {
    let Some(list) = list else { return Ok(None) };
    let kinds = list.split(',').map(str::trim).filter(|kind| !kind.is_empty());
    let mut kinds = Vec::from_iter(kinds.map(String::from));
    kinds.sort_unstable();
    kinds.dedup();
    if kinds.is_empty() {
        return Err(Code::InvalidParameter.because("`kinds` must name at least one"));
    }
    for kind in &kinds {
        scan::example_of(reading, kind).await?;
    }
    Ok(Some(kinds))
}

async fn gather(
    reading: &mut Reading,
    after: HistoryId,
    wanted: &Wanted,
    kinds: Option<Vec<String>>,
) -> Result<Contents, Problem> {
    let limit = wanted.limit.unwrap_or(TRANSACTIONS_DEFAULT).clamp(1, TRANSACTIONS_MAX);
    // A page of some kinds may have to look through many transactions for each that it holds.
    let looked_at = if kinds.is_some() { TRANSACTIONS_MAX } else { limit };
    let share = looked_at * TRANSACTION_BYTES / scan::controller_count(&reading.api);
    let share = share.clamp(SHARE_BYTES_MIN, SCAN_PAGE_BYTES);
    let at = scan::begin(reading, after, wanted.at.as_deref()).await?;
    let pages = scan::everywhere(reading, Scan::Stretch { after, bytes: share }, at).await?;
    let stretches = Vec::from_iter(pages.into_iter().map(|page| scan::page_in(page).1));
    let bytes = stretches.iter().map(|stretch| stretch.bytes()).sum();
    let selection = Selection { after, at, kinds, limit: limit as usize, share: share as usize };
    let Selected { mut transactions, mut through, pace } =
        reading.render(bytes, move || selection.of(&stretches)).await?;
    if !wanted.broken {
        through = stop_before_broken(&mut transactions, &reading.eras().await?)?.unwrap_or(through);
    }
    Ok(Contents {
        catalog: catalog_for(reading, &transactions).await?,
        transactions,
        lists_broken: wanted.broken,
        next: through.max(after),
        caught_up: through == at,
        at,
        pace,
        horizon: pace::horizon(at, reading.api.node.said_time()),
    })
}

async fn answer(reading: Reading, contents: Arc<Contents>) -> Reply {
    let memory = reading.reservation();
    // The contents are freed on the renderer's thread too, unless they are still needed.
    let work = move || {
        let count = contents.transactions.len();
        let json = pages::render_longest(count, |count| contents.page(count));
        Ok(json.map(|json| rendered_in(memory, json)).ok_or(contents))
    };
    match reading.render(scan::PAGE_BYTES, work).await? {
        Ok(answer) => answer,
        Err(contents) => first_in_pieces(reading, contents).await,
    }
}

/// All that a page may show.
struct Contents {
    transactions: Vec<Transaction>,
    catalog: Arc<Catalog>,
    lists_broken: bool,
    next: HistoryId,
    caught_up: bool,
    at: HistoryId,
    pace: Pace,
    horizon: HistoryId,
}

impl Contents {
    /// With the first `count` transactions.
    fn page(&self, count: usize) -> FeedPage<'_> {
        let (shown, is_all) = (&self.transactions[..count], count == self.transactions.len());
        let broken = shown.iter().filter(|it| record_if_whole(it).is_none());
        let broken = broken.map(|it| broken_view(it, &self.catalog));
        let next = if is_all { self.next } else { shown[count - 1].id };
        let pace =
            if is_all { self.pace } else { self.pace.shortened(count, self.transactions.len()) };
        let publish = |id| self.catalog.eras().publish(id).to_string();
        FeedPage {
            transactions: shown.iter().filter_map(|it| view(it, &self.catalog)).collect(),
            broken: self.lists_broken.then(|| broken.collect()),
            next: publish(next),
            caught_up: is_all && self.caught_up,
            at: publish(self.at),
            ahead: pace.cuts_between(next, self.horizon).map(publish).collect(),
        }
    }

    /// The JSON of a page with the first transaction alone: what comes before its entries, and after.
    fn around_first_entries(&self) -> (Vec<u8>, Vec<u8>) {
        const OPENING: &[u8] = b"\"entries\":[";
        let mut page = self.page(1);
        page.transactions.iter_mut().for_each(|it| it.entries.clear());
        page.broken.iter_mut().flatten().for_each(|it| it.entries.clear());
        let mut before = render(&page);
        // Nothing that a caller or a program has chosen comes after the entries.
        let start = before.windows(OPENING.len()).rposition(|it| it == OPENING);
        let after = before.split_off(start.expect("a transaction lists them") + OPENING.len());
        (before, after)
    }
}

/// The entries of a transaction that is being sent. They are written as the client takes them.
struct Pieces {
    api: Arc<Api>,
    caller: Caller,
    memory: Reservation,
    /// What the reservation holds besides the pieces.
    held_bytes: usize,
    catalog: Arc<Catalog>,
    entries: Arc<Vec<(ObjectId, Entry)>>,
    written: usize,
}

/// A page with one transaction, however long its JSON is. It keeps no permit to scan, so what it
/// holds counts in its reservation.
async fn first_in_pieces(reading: Reading, contents: Arc<Contents>) -> Reply {
    let work = move || {
        let entries = Arc::new(contents.transactions[0].entries.clone());
        Ok((contents.around_first_entries(), entries, contents.catalog.clone()))
    };
    let ((before, after), entries, catalog) = reading.render(scan::PAGE_BYTES, work).await?;
    let bytes =
        |(id, entry): &(ObjectId, Entry)| size_of_val(id) + id.as_str().len() + entry_bytes(entry);
    let held_bytes = before.capacity() + entries.iter().map(bytes).sum::<usize>();
    let (api, caller, memory) =
        (reading.api.clone(), reading.caller.clone(), reading.reservation());
    memory.make_room_for_answer(held_bytes + Pieces::HELD_MAX * PIECE_BYTES)?;
    let (before, after) = (memory.hold_part(before), memory.hold_part(after));
    let pieces = Pieces { api, caller, memory, held_bytes, catalog, entries, written: 0 };
    let pieces = stream::try_unfold(pieces, Pieces::next);
    let body = stream::iter([Ok(before)]).chain(pieces).chain(stream::iter([Ok(after)]));
    Ok(json_response(StatusCode::OK, Body::from_stream(body)))
}

impl Pieces {
    /// One that is being written, and those that the connection has taken and not yet sent.
    const HELD_MAX: usize = 4;

    /// An error breaks the answer off, so that it cannot pass for whole.
    async fn next(mut self) -> Result<Option<(Bytes, Self)>, String> {
        if self.written == self.entries.len() {
            return Ok(None);
        }
        let (entries, catalog, first) = (self.entries.clone(), self.catalog.clone(), self.written);
        let work = move || {
            let (mut piece, mut written) = (Vec::new(), first);
            while piece.len() < PIECE_BYTES && written < entries.len() {
                piece.extend((written > 0).then_some(b','));
                piece.extend(render(&append(&entries[written], &catalog)));
                written += 1;
            }
            piece.shrink_to_fit();
            (piece, written)
        };
        let (deadline, memory) = (Instant::now() + input::TIMEOUT_DEFAULT, self.memory.clone());
        let done = self.api.renderers.run(&self.caller, PIECE_BYTES, deadline, memory, work).await;
        let told = |problem: Problem| problem.message().to_owned();
        let piece;
        (piece, self.written) = done.map_err(told)?;
        let needed = self.held_bytes + Self::HELD_MAX * piece.len();
        self.memory.make_room_for_answer(needed).map_err(told)?;
        Ok(Some((self.memory.hold_part(piece), self)))
    }
}

/// Where the page now ends, if it had one that is not whole. It is an error if that is the first.
fn stop_before_broken(
    page: &mut Vec<Transaction>,
    eras: &Eras,
) -> Result<Option<HistoryId>, Problem> {
    let Some(first) = page.iter().position(|it| record_if_whole(it).is_none()) else {
        return Ok(None);
    };
    let id = eras.publish(page[first].id);
    page.truncate(first);
    page.last().map(|last| Some(last.id)).ok_or_else(|| {
        Code::UnsoundRecord.because(format_args!(
            "transaction {id} is not whole; unless a loss was accepted, run `hopwire audit`. Add \
             broken=true to be told what is left of such transactions, or give after={id} to pass \
             over this one"
        ))
    })
}

/// A catalog with every program version that `transactions` ran.
async fn catalog_for(
    reading: &Reading,
    transactions: &[Transaction],
) -> Result<Arc<Catalog>, Problem> {
    let cached = reading.api.node.catalog();
    let mut records = transactions.iter().flat_map(|transaction| &transaction.records);
    if records.all(|record| cached.program(record.program).is_some()) {
        return Ok(cached);
    }
    reading.refreshed().await
}

/// `None` unless it is whole.
fn view<'a>(found: &'a Transaction, catalog: &'a Catalog) -> Option<TransactionView<'a>> {
    let record = record_if_whole(found)?;
    let call = &record.call;
    let kind = catalog.program(record.program).and_then(|p| p.schema.kind(call.object.kind()));
    let message = kind.and_then(|kind| kind.message(&call.message));
    let (outcome, result, refusal) = match &record.verdict {
        Verdict::Returned(result) => {
            ("committed", crate::api::operator::catalog::result_of(catalog, record, result), None)
        }
        Verdict::Refused { code, message } => ("refused", None, Some((&**code, &**message))),
    };
    let leased =
        record.leased.iter().map(|it| LeasedView { object: it.object.as_str(), seq: it.seq.0 });
    Some(TransactionView {
        history_id: catalog.eras().publish(found.id).to_string(),
        time: Rfc3339(found.id.time),
        object: call.object.as_str(),
        message: &call.message,
        arguments: message.map(|message| message.show_arguments(&call.arguments)),
        caller: &call.caller,
        request: &call.key,
        program: record.program.to_string(),
        outcome,
        result,
        code: refusal.map(|(code, _)| code),
        reason: refusal.map(|(_, reason)| reason),
        delivery: Bounce::of(record, &found.entries).map(DeliveryView::of),
        leased: leased.collect(),
        entries: appends(found, catalog),
    })
}

fn broken_view<'a>(found: &'a Transaction, catalog: &'a Catalog) -> BrokenView<'a> {
    let record = found.records.first();
    let of_entry = || found.entries.first().map(|(_, entry)| entry.request.as_str());
    BrokenView {
        history_id: catalog.eras().publish(found.id).to_string(),
        time: Rfc3339(found.id.time),
        request: record.map(|it| it.call.key.as_str()).or_else(of_entry).unwrap_or_default(),
        missing: record.map(|it| missing(it, &found.entries).map(ObjectId::as_str).collect()),
        entries: appends(found, catalog),
    }
}

fn appends<'a>(found: &'a Transaction, catalog: &'a Catalog) -> Vec<AppendView<'a>> {
    found.entries.iter().map(|it| append(it, catalog)).collect()
}

fn append<'a>((object, entry): &'a (ObjectId, Entry), catalog: &'a Catalog) -> AppendView<'a> {
    AppendView {
        object: object.as_str(),
        seq: entry.seq.0,
        change: entry.change,
        fields: read::fields(catalog, object, entry),
        hash: entry.hash.to_string(),
    }
}

fn record_if_whole(found: &Transaction) -> Option<&Record> {
    let [record] = &found.records[..] else { return None };
    let has_all = missing(record, &found.entries).next().is_none();
    (has_all && record.appended.len() == found.entries.len()).then_some(record)
}

fn missing<'a>(
    record: &'a Record,
    entries: &'a [(ObjectId, Entry)],
) -> impl Iterator<Item = &'a ObjectId> {
    let lacks = |object: &&ObjectId| entries.binary_search_by_key(object, |(it, _)| it).is_err();
    record.appended.iter().filter(lacks)
}

pub fn unsound(what: impl std::fmt::Display) -> Problem {
    Code::UnsoundRecord.because(format_args!("{what}; run `hopwire audit`"))
}
