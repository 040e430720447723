//! Fetching the list of letters many pages at a time.
//!
//! Each page needs the last one's cursor, and passes over every letter that was lately delivered. But a
//! letter's id begins with its date. So the span of dates that is left is halved until enough
//! pages are under way, and each half is followed by itself.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hopwire_client::{Client, Cursor, Error, ListPage, Listed};
use hopwire_model::{HistoryId, ObjectId};

const PAGES_AT_ONCE: usize = 16;
const PAGE: u32 = 1_000;

/// The ids above `after`, and below `before`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Span {
    after: Option<String>,
    before: Option<String>,
}

/// In order of id, and at the cut `at`. It may stop once it has the first so many as are `wanted`.
pub async fn fetch(
    client: &Client,
    at: &str,
    only_refused: bool,
    wanted: usize,
) -> Result<Vec<Listed>, Error> {
    let ask = async |span: Span| {
        let cursor = Cursor { after: span.after.as_deref(), limit: Some(PAGE), at: Some(at) };
        let page = match only_refused {
            true => client.refused_letters(cursor).await,
            false => client.list("letter", cursor).await,
        };
        page.map(|page| (span, page))
    };
    let last_ms = at.parse::<HistoryId>().map_or(0, |cut| cut.time.millisecond());
    // By where each begins. One that is under way has no letters yet.
    let mut pages = BTreeMap::from([(None, None)]);
    let mut open = FuturesUnordered::from_iter([ask(Span::default())]);
    let mut letters = Vec::new();
    while letters.len() < wanted
        && let Some(answer) = open.next().await
    {
        let (Span { after, before }, ListPage { mut objects, next, .. }) = answer?;
        let is_within = |id: &String| before.as_ref().is_none_or(|before| id < before);
        objects.retain(|letter| is_within(&letter.id));
        pages.insert(after, Some(objects));
        let rest = next.filter(is_within).map(|next| Span { after: Some(next), before });
        let may_divide = open.len() + 1 < PAGES_AT_ONCE;
        for span in rest.into_iter().flat_map(|rest| rest.divided(may_divide, last_ms)) {
            pages.insert(span.after.clone(), None);
            open.push(ask(span));
        }
        while let Some(first) = pages.first_entry().filter(|first| first.get().is_some()) {
            letters.extend(first.remove().into_iter().flatten());
        }
    }
    Ok(letters)
}

impl Span {
    /// In two, if it `may` be and has dates enough. No letter is dated much after `last_ms`.
    fn divided(self, may: bool, last_ms: u64) -> Vec<Self> {
        let date = |id: &String| Some(id.parse::<ObjectId>().ok()?.date()?.millisecond());
        let (first, last) =
            (self.after.as_ref().and_then(date), self.before.as_ref().and_then(date));
        // No letter has such an id, so none falls between the halves.
        let middle =
            first.map(|first| format!("letter:~{}-0", first.midpoint(last.unwrap_or(last_ms))));
        let is_within = |it: &String| {
            Some(it) > self.after.as_ref() && self.before.as_ref().is_none_or(|before| it < before)
        };
        match middle.filter(|middle| may && is_within(middle)) {
            None => vec![self],
            middle => vec![
                Self { after: self.after, before: middle.clone() },
                Self { after: middle, before: self.before },
            ],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_halved_by_date_until_it_is_within_a_millisecond() {
        let id =
            |date: u64, rest: &str| Some(format!("letter:~{}-{rest}", 1_800_000_000_000 + date));
        let whole = Span { after: id(0, "box.1.2.3.0"), before: None };
        let first = Span { before: id(1, "0"), ..whole.clone() };
        let second = Span { after: id(1, "0"), before: None };
        assert_eq!(whole.divided(true, 1_800_000_000_002), [first.clone(), second]);
        assert_eq!(first.clone().divided(true, u64::MAX), [first]);
    }
}
