//! The record in one range of keys, in identifier order, from several requests at once.
//!
//! A page says where the next one starts, so pages alone would come one to a round trip. Time is
//! therefore cut into slices of a few pages, and the next few slices are read side by side.

use std::collections::VecDeque;

use bytes::Bytes;
use hopwire_model::{Eras, HistoryId, Stretch, Time, encoding};
use tokio_util::task::AbortOnDropHandle;

use crate::error::malformed;
use crate::{Error, Result};

const SLICE_PAGES: u64 = 3;
/// Bounds memory where the record suddenly gets denser, as it does at the start of a run. A page
/// can have megabytes.
const SLICE_PAGES_MAX: usize = 6;

/// One way to ask for the pages of a range.
pub trait Fetcher: Clone + Send + 'static {
    /// The answer of `/v1/scan`.
    fn fetch(&mut self, after: &str, at: &str) -> impl Future<Output = Result<Bytes>> + Send;
}

pub struct Slices<F> {
    /// As many as there are slices to read at once. They take turns.
    fetchers: Vec<F>,
    turn: usize,
    cut: HistoryId,
    eras: Eras,
    reading: VecDeque<AbortOnDropHandle<Slice<F>>>,
    /// Where the last slice in `reading` ends.
    asked: HistoryId,
    /// The next slice's length, in the units of [`Time`].
    length: u64,
    /// What ended the last slice. It is given after that slice's pages.
    failure: Option<Error>,
}

struct Slice<F> {
    /// With its place among the fetchers, to which it returns with what it has learned of the nodes.
    fetcher: (usize, F),
    after: HistoryId,
    end: HistoryId,
    /// They stop short of `end` if there would be too many, or at a failure.
    pages: Vec<Stretch>,
    failure: Option<Error>,
}

impl<F: Fetcher> Slices<F> {
    pub fn new(fetchers: Vec<F>, eras: Eras, (after, cut): (HistoryId, HistoryId)) -> Self {
        let (reading, length) = (VecDeque::new(), u64::MAX);
        Self { fetchers, turn: 0, cut, eras, reading, asked: after, length, failure: None }
    }

    /// The pages that follow those returned before, or `None` after the cut.
    pub async fn next(&mut self) -> Result<Option<Vec<Stretch>>> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.read_ahead();
        let Some(reading) = self.reading.pop_front() else { return Ok(None) };
        let slice = reading.await.map_err(|lost| Error::Workspace(lost.to_string()))?;
        self.length = slice.better_length();
        if slice.reached() < slice.end {
            self.reading.clear();
            self.asked = slice.reached();
        }
        let Slice { fetcher: (place, fetcher), pages, failure, .. } = slice;
        (self.fetchers[place], self.failure) = (fetcher, failure);
        self.read_ahead();
        Ok(Some(pages))
    }

    fn read_ahead(&mut self) {
        while self.asked < self.cut
            && self.reading.len() < self.fetchers.len()
            && self.failure.is_none()
        {
            let end = Time(self.asked.time.0.saturating_add(self.length));
            let end = HistoryId::cut_at(end).min(self.cut);
            let fetcher = (self.turn, self.fetchers[self.turn].clone());
            let slice = Slice { fetcher, after: self.asked, end, pages: Vec::new(), failure: None };
            let task = tokio::spawn(slice.read(self.eras.clone()));
            self.reading.push_back(AbortOnDropHandle::new(task));
            (self.asked, self.turn) = (end, (self.turn + 1) % self.fetchers.len());
        }
    }
}

impl<F: Fetcher> Slice<F> {
    async fn read(mut self, eras: Eras) -> Self {
        self.failure = self.read_pages(&eras).await.err();
        self
    }

    async fn read_pages(&mut self, eras: &Eras) -> Result<()> {
        let end = eras.publish(self.end).to_string();
        while self.reached() < self.end && self.pages.len() < SLICE_PAGES_MAX {
            let after = eras.publish(self.reached()).to_string();
            let bytes = self.fetcher.1.fetch(&after, &end).await?;
            let page: Stretch = encoding::decode(&bytes).map_err(malformed)?;
            if page.through <= self.reached() || page.through > self.end {
                return Err(malformed("a page that does not follow the one before it"));
            }
            self.pages.push(page);
        }
        Ok(())
    }

    fn reached(&self) -> HistoryId {
        self.pages.last().map_or(self.after, |page| page.through)
    }

    /// The length that would have made [`SLICE_PAGES`].
    fn better_length(&self) -> u64 {
        let per_page = match &self.pages[..] {
            // The earlier pages may span an idle day.
            [.., before, last] if last.through < self.end => {
                last.through.time.0 - before.through.time.0
            }
            pages => (self.end.time.0 - self.after.time.0) / pages.len().max(1) as u64,
        };
        per_page.saturating_mul(SLICE_PAGES).max(1)
    }
}
