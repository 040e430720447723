//! The entries in one range of keys, in identifier order, from several requests at once.
//!
//! A page says where the next one starts, so pages alone would come one to a round trip. Time is
//! therefore cut into slices of a few pages, and the next few slices are read side by side.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use hopwire_client::{Client, KeyRange};
use hopwire_model::{Eras, HistoryId, Stretch, Time, encoding};
use tokio_util::task::AbortOnDropHandle;

/// Hides a slow link, and leaves a node places for other generators' scans.
const SLICES_PER_REPLICA: usize = 3;
const SLICE_PAGES: u64 = 3;
/// Bounds memory where the record suddenly gets denser, as it does at the start of a run. A page
/// can have megabytes.
const SLICE_PAGES_MAX: usize = 6;

pub struct Pages {
    range: KeyRange,
    /// One for each replica that shares the work.
    clients: Vec<Client>,
    cut: HistoryId,
    eras: Eras,
    /// Only a replay needs the transactions' records beside the entries.
    with_records: bool,
    reading: VecDeque<AbortOnDropHandle<Result<Slice>>>,
    /// Where the last slice in `reading` ends.
    asked: HistoryId,
    /// The next slice's length, in the units of [`Time`].
    length: u64,
}

struct Slice {
    after: HistoryId,
    end: HistoryId,
    /// Never empty. They stop short of `end` if there would be too many.
    pages: Vec<Stretch>,
}

impl Pages {
    pub fn new(
        range: KeyRange,
        clients: Vec<Client>,
        cut: HistoryId,
        eras: Eras,
        with_records: bool,
    ) -> Self {
        let (reading, asked) = Default::default();
        Self { range, clients, cut, eras, with_records, reading, asked, length: u64::MAX }
    }

    /// The pages that follow those returned before, or `None` after the cut.
    pub async fn next(&mut self) -> Result<Option<Vec<Stretch>>> {
        self.read_ahead();
        let Some(reading) = self.reading.pop_front() else { return Ok(None) };
        let slice = reading.await??;
        self.length = slice.better_length();
        if slice.reached() < slice.end {
            self.reading.clear();
            self.asked = slice.reached();
        }
        self.read_ahead();
        Ok(Some(slice.pages))
    }

    fn read_ahead(&mut self) {
        while self.asked < self.cut && self.reading.len() < SLICES_PER_REPLICA * self.clients.len()
        {
            let end = Time(self.asked.time.0.saturating_add(self.length));
            let end = HistoryId::cut_at(end).min(self.cut);
            let slice = Slice { after: self.asked, end, pages: Vec::new() };
            let client = self.clients[0].clone();
            let task = tokio::spawn(slice.read(
                client,
                self.eras.clone(),
                self.range.clone(),
                self.with_records,
            ));
            self.reading.push_back(AbortOnDropHandle::new(task));
            self.clients.rotate_left(1);
            self.asked = end;
        }
    }
}

impl Slice {
    async fn read(
        mut self,
        client: Client,
        eras: Eras,
        range: KeyRange,
        with_records: bool,
    ) -> Result<Self> {
        let end = eras.publish(self.end).to_string();
        while self.reached() < self.end && self.pages.len() < SLICE_PAGES_MAX {
            let after = eras.publish(self.reached()).to_string();
            let bytes = match with_records {
                true => client.scan_page(&range, &after, &end, false).await?,
                false => client.entries(&range, &after, &end).await?,
            };
            let page: Stretch = encoding::decode(&bytes).context("decoding a stretch")?;
            let fits = self.reached() < page.through && page.through <= self.end;
            ensure!(fits, "a stretch ends outside what was asked for");
            self.pages.push(page);
        }
        Ok(self)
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
            pages => (self.end.time.0 - self.after.time.0) / pages.len() as u64,
        };
        per_page.saturating_mul(SLICE_PAGES).max(1)
    }
}
