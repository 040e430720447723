//! A history as a statement: what each entry added to the tallies, and from or to whom.
//!
//! An amount is the difference from the entry before, so all history has one. Memos only divide it up.

mod memos;

use hopwire_model::memo::Memo;
use hopwire_model::schema::{Kind, Type};
use hopwire_model::{Entry, HistoryId, ObjectId, Seq, Tallies};
use hopwire_protocol::{Query, entry_bytes};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::read::{self, ENTRIES_DEFAULT, ENTRIES_MAX, EntryView, Page, Span};
use crate::api::input::{self, InPath, InQuery, Timeout};
use crate::api::limits::pages;
use crate::api::limits::reading::Reading;
use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::{Reply, privacy, rendered_in};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// `asc` unless given. With `desc` the newest entry comes first.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    order: Order,
    /// Only the entries above this sequence number. With `asc`, give the last page's last.
    after: Option<u64>,
    /// Only the entries below this sequence number. With `desc`, give the last page's last.
    before: Option<u64>,
    /// A date or a time: skips the entries before it. A history identifier skips its own too.
    from: Option<String>,
    /// A date, a time or a history identifier: the cut to read at, unless `at` or the present is earlier.
    to: Option<String>,
    /// 100 unless given. A page may hold fewer, and never more than 1000.
    limit: Option<u32>,
    /// A history identifier, a date or a time: the cut to read at.
    at: Option<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Order {
    #[default]
    Asc,
    Desc,
}

#[derive(Serialize, ToSchema)]
struct Statement<'a> {
    id: &'a str,
    entries: Vec<StatementEntry<'a>>,
    /// The cut that was read. Give it with the next page.
    at: String,
}

#[derive(Serialize, ToSchema)]
struct StatementEntry<'a> {
    #[serde(flatten)]
    #[schema(inline)]
    entry: EntryView<'a>,
    /// For each tally, they add up to its change. Null if the caller may not read the entry before.
    lines: Option<Vec<StatementLine<'a>>>,
}

#[derive(Serialize, ToSchema)]
struct StatementLine<'a> {
    tally: &'a str,
    #[schema(value_type = i64)]
    amount: i128,
    /// The tally after this line.
    #[schema(value_type = i64)]
    balance: i128,
    /// The handler that ran. This and the next two are null unless the program used `post`.
    message: Option<&'a str>,
    counterparty: Option<&'a str>,
    r#ref: Option<&'a str>,
}

/// A page of an object's history, in either order, with the amounts of each entry.
#[utoipa::path(
    get, path = "/v1/objects/{id}/history/changes", tag = "objects",
    params(("id" = String, Path), Wanted, Timeout),
    responses((status = 200, body = Statement, description = "Empty beyond the last entry")),
)]
pub async fn statement(
    mut reading: Reading,
    InPath(id): InPath<String>,
    InQuery(Wanted { order, after, before, from, to, limit, at }): InQuery<Wanted>,
) -> Reply {
    let object = input::object_id(&id)?;
    let span = read::span_of(&reading, &object, &Page { after, from, to, limit, at }).await?;
    let limit = limit.unwrap_or(ENTRIES_DEFAULT).clamp(1, ENTRIES_MAX);
    let before = Seq(before.unwrap_or(u64::MAX));
    let (at, entries) = choose(&mut reading, &object, (span, before), (order, limit)).await?;
    let (catalog, entries) = read::catalog_for(&reading, &object, entries).await?;
    let openings = tallies_before(&mut reading, &object, &entries).await?;
    let mut entries = Vec::from_iter(entries.into_iter().zip(openings));
    if order == Order::Desc {
        entries.reverse();
    }
    let ids = Vec::from_iter(entries.iter().map(|(entry, _)| entry.history_id));
    let (memos, memo_bytes) = memos::find(&mut reading, &object, &ids).await?;
    let bytes = memo_bytes + entries.iter().map(|(entry, _)| entry_bytes(entry)).sum::<usize>();
    let memory = reading.reservation();
    let work = move || {
        let kind = catalog::kind_of(&catalog, &object).ok();
        let views = entries.iter().zip(&memos).map(|((entry, opening), memos)| StatementEntry {
            entry: EntryView::of(entry, &object, &catalog),
            lines: opening.as_ref().zip(kind).map(|(it, kind)| lines(kind, it, entry, memos)),
        });
        let page = |count| Statement {
            id: object.as_str(),
            entries: views.clone().take(count).collect(),
            at: catalog.eras().publish(at).to_string(),
        };
        rendered_in(memory, pages::render_entries(memos.len(), page))
    };
    reading.render(bytes, work).await
}

/// The page's entries, oldest first in either order, and the cut at which to ask for more.
async fn choose(
    reading: &mut Reading,
    object: &ObjectId,
    (span, before): (Span, Seq),
    (order, limit): (Order, u32),
) -> Result<(HistoryId, Vec<Entry>), Problem> {
    // For the newest entries, the oldest only tells whether the caller may see any, and where they begin.
    let wanted = if order == Order::Asc { limit } else { 1 };
    let (at, mut oldest) = read::first_visible(reading, object, span, wanted).await?;
    oldest.retain(|entry| entry.seq < before);
    let (Order::Desc, Some(first)) = (order, oldest.first()) else { return Ok((at, oldest)) };
    let (floor, through) = (first.seq.0 - 1, span.through.unwrap_or(at));
    let (_, last) = reading.peek(Query::Object(object.clone()), Some(through)).await?;
    let last = read::first_entry(last).map_or(0, |entry| entry.seq.0);
    let (mut top, mut length) = (last.min(before.0 - 1), u64::from(limit));
    // It ends at `first`, unless a deployment has changed who may see that.
    while top > floor {
        let after = top.saturating_sub(length).max(floor);
        let window = (Seq(after), (top - after) as u32);
        let (reached, entries) = privacy::own_entries(reading, object, window, through).await?;
        match reached.map_or(top, |seq| seq.0) {
            // A replica gives only so many bytes at a time, and it is the newest that are wanted.
            reached if reached < top => length = (reached - after).div_ceil(2),
            _ if entries.is_empty() => (top, length) = (after, ENTRIES_MAX.into()),
            _ => return Ok((at, entries[entries.len().saturating_sub(limit as usize)..].into())),
        }
        if reading.time_left().is_zero() {
            return Err(Code::NotReady.because(format_args!(
                "time ran out among another owner's entries; ask again, with before={}",
                top + 1
            )));
        }
    }
    Ok((at, Vec::new()))
}

/// For each of these rising entries, the tallies of the one before it, if the caller may see that.
async fn tallies_before(
    reading: &mut Reading,
    object: &ObjectId,
    entries: &[Entry],
) -> Result<Vec<Option<Tallies>>, Problem> {
    let Some(first) = entries.first() else { return Ok(Vec::new()) };
    let tallies = |entry: &Entry| entry.version.state.clone().unwrap_or_default().tallies;
    let opening = match first.seq.0.checked_sub(2) {
        None => Some(Tallies::new()),
        Some(after) => {
            let window = (Seq(after), 1);
            let found = privacy::own_entries(reading, object, window, first.history_id).await?;
            found.1.first().map(tallies)
        }
    };
    let later =
        entries.windows(2).map(|it| (it[0].seq.0 + 1 == it[1].seq.0).then(|| tallies(&it[0])));
    Ok([opening].into_iter().chain(later).collect())
}

/// Those that were posted, in their order, and one for whatever else each tally changed by.
fn lines<'a>(
    kind: &'a Kind,
    opening: &Tallies,
    entry: &Entry,
    memos: &'a [Memo],
) -> Vec<StatementLine<'a>> {
    let names = kind.fields.iter().filter(|field| field.r#type == Type::Tally);
    let opening = opening.iter().map(|&value| i128::from(value)).chain(std::iter::repeat(0));
    let mut tallies = Vec::from_iter(names.map(|field| field.name.as_str()).zip(opening));
    let postings = memos.iter().flat_map(|it| it.postings.iter().map(move |to| (it, to)));
    let (mut lines, mut last_lines) = (Vec::new(), Vec::new());
    for (place, (tally, balance)) in (0..).zip(&mut tallies) {
        let own = postings.clone().filter(|(_, posting)| posting.tally == place);
        let posted = Vec::from_iter(own.map(|(_, posting)| i128::from(posting.amount)));
        let closing = i128::from(entry.version.tally(place));
        let amount = closing - *balance - posted.iter().sum::<i128>();
        let (message, counterparty, r#ref) = (None, None, None);
        let rest = StatementLine { tally, amount, balance: closing, message, counterparty, r#ref };
        if amount == 0 {
            continue;
        } else if goes_first(amount, *balance, &posted, entry.seq == Seq(1)) {
            *balance += amount;
            lines.push(StatementLine { balance: *balance, ..rest });
        } else {
            last_lines.push(rest);
        }
    }
    for (memo, posting) in postings {
        let Some((tally, balance)) = tallies.get_mut(usize::from(posting.tally)) else { continue };
        *balance += i128::from(posting.amount);
        lines.push(StatementLine {
            tally,
            amount: posting.amount.into(),
            balance: *balance,
            message: Some(memo.message.as_str()).filter(|name| !name.is_empty()),
            counterparty: posting.counterparty.as_deref(),
            r#ref: posting.reference.as_deref(),
        });
    }
    lines.append(&mut last_lines);
    lines
}

/// Nothing records when the `unposted` amount was added. It goes before what was `posted` in a new object,
/// whose opening balance it is, and otherwise after. But no overdraft is shown that the other order avoids.
fn goes_first(unposted: i128, opening: i128, posted: &[i128], is_new: bool) -> bool {
    let overdraws = |amounts: Vec<i128>| {
        let mut balance = opening;
        amounts.iter().any(|amount| {
            balance += amount;
            balance < 0
        })
    };
    let if_first = overdraws([&[unposted], posted].concat());
    let if_last = overdraws([posted, &[unposted]].concat());
    if if_first == if_last { is_new } else { if_last }
}
