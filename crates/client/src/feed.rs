//! Reading the change feed as fast as it is written.
//!
//! A page says where the next one starts, so pages alone would come one to a round trip. But each also
//! suggests cuts further on, and the spans between those are asked for side by side. Every span begins
//! where the one before it ends, so no suggestion can cause a gap or a repeat.

use std::collections::VecDeque;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio_util::task::AbortOnDropHandle;

use crate::client::escaped;
use crate::{Client, Cursor, Error, FeedPage, Transaction};

/// Each holds a page, of a few megabytes at most unless one transaction is larger.
const SPANS_MAX: usize = 16;
const PAGE_TRANSACTIONS: u32 = 10_000;

/// Which part of the feed to read. The default is all of it, up to the present.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedOptions<'a> {
    /// The last `history_id` or `next` that was dealt with, or a date or a time.
    pub after: Option<&'a str>,
    /// The cut to stop at.
    pub at: Option<&'a str>,
    /// If there are any, only the transactions that addressed or changed an object of these kinds.
    pub kinds: &'a [&'a str],
    /// Without `at`: go on past the present, and wait for news.
    pub follow: bool,
}

/// A reader of the feed. It fetches and decodes up to 16 pages ahead, in the background.
pub struct Feed<T = Transaction> {
    client: Client,
    /// As it stands in a query.
    kinds: String,
    /// Every transaction up to here has been returned.
    place: Option<String>,
    end: End,
    /// They follow `place` and each other.
    spans: VecDeque<Span<T>>,
    requests: usize,
}

enum End {
    /// The present, which has yet to be asked for.
    Present,
    At(String),
    Never,
    Reached,
}

struct Span<T> {
    /// `None` if it goes to the feed's end. Such a span is asked for only when there is no other.
    through: Option<String>,
    page: AbortOnDropHandle<Result<Answer<T>, Error>>,
}

/// Nodes of earlier releases give neither `at` nor `ahead`.
#[derive(Deserialize)]
struct Answer<T> {
    transactions: Vec<T>,
    next: String,
    caught_up: bool,
    at: Option<String>,
    #[serde(default)]
    ahead: Vec<String>,
}

impl Client {
    /// Every transaction once and in order, whichever nodes answer. For auditors and operators.
    pub fn read_feed(&self, options: FeedOptions<'_>) -> Feed {
        self.read_feed_as(options)
    }

    /// The same, with each transaction decoded as a type of your own. One with only the fields that you
    /// need is much cheaper than [`Transaction`].
    pub fn read_feed_as<T>(&self, options: FeedOptions<'_>) -> Feed<T> {
        let FeedOptions { after, at, kinds, follow } = options;
        let kinds = match kinds {
            [] => String::new(),
            _ => format!("&kinds={}", escaped(&kinds.join(","))),
        };
        let end = match at {
            Some(at) => End::At(at.into()),
            None if follow => End::Never,
            None => End::Present,
        };
        let (client, place) = (self.clone(), after.map(String::from));
        Feed { client, kinds, place, end, spans: VecDeque::new(), requests: 0 }
    }
}

impl<T: DeserializeOwned + Send + 'static> Feed<T> {
    /// The next page, or `None` after the last. A page may be empty, and its `next` is then a newer place
    /// to keep. Its `caught_up` says whether it reaches the cut, or the present.
    ///
    /// After an error, or if the future is dropped, another call goes on from the same place.
    pub async fn next(&mut self) -> Result<Option<FeedPage<T>>, Error> {
        match self.end {
            End::Reached => return Ok(None),
            End::Present => self.end = End::At(self.client.now().await?),
            End::At(_) | End::Never => {}
        }
        let (through, Answer { transactions, next, caught_up, at, ahead }) =
            self.first_span().await?;
        self.place = Some(next.clone());
        let reaches_end = caught_up && through.is_none();
        match (through, &mut self.end) {
            (None, End::At(_)) if caught_up => self.end = End::Reached,
            // A date becomes an identifier, which can be compared with the suggestions.
            (None, End::At(end)) => at.into_iter().for_each(|at| *end = at),
            (Some(through), _) if !caught_up => self.ask_for_rest(through, &ahead),
            _ => {}
        }
        self.read_ahead(ahead);
        Ok(Some(FeedPage { transactions, next, caught_up: reaches_end }))
    }

    /// Where the first span ends, and its first page.
    async fn first_span(&mut self) -> Result<(Option<String>, Answer<T>), Error> {
        loop {
            if self.spans.is_empty() {
                let span = self.ask(self.place.clone(), None);
                self.spans.push_back(span);
            }
            let answer = (&mut self.spans[0].page).await;
            let Span { through, .. } = self.spans.pop_front().expect("it has just been awaited");
            let error = match answer.unwrap_or_else(|failure| Err(lost(failure))) {
                Ok(answer) => return Ok((through, answer)),
                Err(error) => error,
            };
            self.spans.clear();
            // A restore may have dropped the suggested cut, and not this reader's own place.
            let is_abandoned = error.problem().is_some_and(|it| it.code == "abandoned_history");
            if !is_abandoned || through.is_none() {
                return Err(error);
            }
        }
    }

    /// If much of a span is left, the traffic has grown, and the later spans are too long as well.
    fn ask_for_rest(&mut self, through: String, ahead: &[String]) {
        if ahead.get(2).is_some_and(|cut| *cut < through) {
            self.spans.clear();
        } else {
            let rest = self.ask(self.place.clone(), Some(through));
            self.spans.push_front(rest);
        }
    }

    fn read_ahead(&mut self, mut cuts: Vec<String>) {
        match &self.end {
            End::Reached => return,
            End::At(end) => cuts.retain(|cut| cut < end),
            End::Present | End::Never => {}
        }
        let mut asked = self.spans.back().map_or(&self.place, |last| &last.through).clone();
        for cut in cuts.into_iter().map(Some) {
            if cut > asked && self.spans.len() < SPANS_MAX {
                let span = self.ask(std::mem::replace(&mut asked, cut.clone()), cut);
                self.spans.push_back(span);
            }
        }
        if self.spans.is_empty() {
            let span = self.ask(asked, None);
            self.spans.push_back(span);
        }
    }

    fn ask(&mut self, after: Option<String>, through: Option<String>) -> Span<T> {
        let at = match (&through, &self.end) {
            (Some(cut), _) | (None, End::At(cut)) => Some(cut.as_str()),
            _ => None,
        };
        let query = Cursor { after: after.as_deref(), limit: Some(PAGE_TRANSACTIONS), at }.query();
        let wait = if at.is_none() { "&wait=true" } else { "" };
        let path = format!("/v1/feed?{query}{}{wait}", self.kinds);
        let (client, turn) = (self.client.clone(), self.requests);
        self.requests += 1;
        let page = tokio::spawn(async move {
            let response = client.fetch_in_turn(&path, turn).await?.success()?;
            tokio::task::spawn_blocking(move || response.json()).await.map_err(lost)?
        });
        Span { through, page: AbortOnDropHandle::new(page) }
    }
}

/// Only a panic, or the end of its runtime, keeps a task from giving its result.
pub(crate) fn lost(failure: tokio::task::JoinError) -> Error {
    match failure.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(failure) => Error::NoAnswer { url: "the cluster".into(), reason: failure.to_string() },
    }
}
