//! The record in one controller's range, fetched in slices and ahead of its reader. It is
//! asked for by its keys, so it goes on whole if that controller splits.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use hopwire_client::{Client, Controller};
use hopwire_model::{ControllerId, Eras, HistoryId, KeyRange, Retentions, Stretch, Time};
use tokio::sync::mpsc;

use crate::error::malformed;
use crate::{Error, Fetcher, Result, Slices};

const PAGES_READY_MAX: usize = 2;
/// Failures in a row, after which a controller's own replicas count as out of this machine's reach.
const DIRECT_FAILURES_MAX: u8 = 3;

/// Whom to ask.
#[derive(Clone)]
pub(crate) struct Origin {
    pub controller: ControllerId,
    pub keys: KeyRange,
    /// The same, as the API spells them.
    range: hopwire_client::KeyRange,
    /// Its own replicas, followers first. Asking them keeps bulk off the links between nodes.
    direct: Client,
    direct_failures: u8,
    /// Any node can pass a request on.
    relay: Client,
    /// If only one replica's disk will do: its place among the three, and its URL.
    only: Option<(u8, String)>,
}

pub(crate) struct Stream {
    ahead: mpsc::Receiver<Result<Page>>,
    held: VecDeque<Page>,
    reach: HistoryId,
}

/// A page whose rows have been found to lie within it.
struct Page {
    through: HistoryId,
    retentions: Retentions,
    data: Vec<u8>,
    /// Each item's identifier, and where its encoding is in `data`.
    rows: Vec<(HistoryId, Range<usize>)>,
}

impl Origin {
    pub fn new(
        Controller { id, range, mut replicas }: Controller,
        client: &Client,
        only: Option<u8>,
    ) -> Result<Self> {
        let (direct, only) = match only {
            Some(place) => {
                let url = &replicas.get(usize::from(place)).ok_or(Error::NoSuchReplica(id))?.url;
                (client.with_nodes([url])?, Some((place, url.clone())))
            }
            None => {
                replicas.sort_by_key(|replica| (!replica.ready, replica.leader));
                let direct = client.with_nodes(replicas.iter().map(|replica| &replica.url))?;
                (direct.with_patience(Duration::ZERO), None)
            }
        };
        let [first, last] = [&range.first, &range.last].map(|key| key.parse().map_err(malformed));
        let keys = KeyRange { first: first?, last: last? };
        let (controller, relay) = (ControllerId(id), client.clone());
        Ok(Self { controller, keys, range, direct, direct_failures: 0, relay, only })
    }
}

impl Fetcher for Origin {
    async fn fetch(&mut self, after: &str, end: &str) -> Result<Bytes> {
        while self.only.is_some() {
            let page = self.direct.scan_page(&self.range, after, end, true).await;
            if page.is_ok() || self.follow_move().await.is_none() {
                return Ok(page?);
            }
        }
        let (range, relay) = (&self.range, &self.relay);
        if self.direct_failures < DIRECT_FAILURES_MAX {
            if let Ok(bytes) = self.direct.scan_page(range, after, end, false).await {
                self.direct_failures = 0;
                return Ok(bytes);
            }
            self.direct_failures += 1;
        }
        Ok(relay.scan_page(range, after, end, false).await?)
    }
}

impl Origin {
    /// Turns to the successor of the one replica that is read. `None` if it has none.
    async fn follow_move(&mut self) -> Option<()> {
        let (place, url) = self.only.as_mut()?;
        let controllers = self.relay.controllers().await.ok()?.controllers;
        let controller = controllers.into_iter().find(|it| it.id == self.controller.0)?;
        let successor = controller.replicas.get(usize::from(*place)).filter(|it| it.url != *url)?;
        self.direct = self.relay.with_nodes([&successor.url]).ok()?;
        url.clone_from(&successor.url);
        Some(())
    }
}

impl Stream {
    /// Fetches on the current runtime.
    pub fn start(
        origin: Origin,
        eras: Eras,
        after: HistoryId,
        end: HistoryId,
        slices_at_once: usize,
    ) -> Self {
        let (pages, ahead) = mpsc::channel(PAGES_READY_MAX);
        let slices = Slices::new(vec![origin; slices_at_once], eras, (after, end));
        tokio::spawn(async move {
            tokio::select! {
                Err(error) = send_pages(slices, after, &pages) => drop(pages.send(Err(error)).await),
                () = pages.closed() => {}
            }
        });
        Self { ahead, held: VecDeque::new(), reach: after }
    }

    /// How far the pages in hand go.
    pub fn reach(&self) -> HistoryId {
        self.reach
    }

    /// Waits for the next page, and returns its size. The end has not been reached.
    pub fn extend(&mut self) -> Result<usize> {
        let page = self.ahead.blocking_recv().expect("pages go on to the end, or to an error")?;
        let bytes = page.data.len();
        self.reach = page.through;
        self.held.push_back(page);
        Ok(bytes)
    }

    pub fn rows(
        &self,
        after: HistoryId,
        through: HistoryId,
    ) -> impl Iterator<Item = (HistoryId, &[u8])> {
        self.held.iter().flat_map(move |Page { data, rows, .. }| {
            let wanted = rows.iter().filter(move |(id, _)| after < *id && *id <= through);
            wanted.map(|(id, item)| (*id, &data[item.clone()]))
        })
    }

    /// As of its latest page.
    pub fn retentions(&self) -> impl Iterator<Item = (Duration, Time)> {
        self.held.back().into_iter().flat_map(|page| page.retentions.iter())
    }

    /// Lets go of the pages that have been read to their ends.
    pub fn release(&mut self, through: HistoryId) {
        self.held.retain(|page| page.through > through);
    }
}

/// Goes on until the end, the first error, or the reader's leaving.
async fn send_pages(
    mut slices: Slices<Origin>,
    mut after: HistoryId,
    pages: &mpsc::Sender<Result<Page>>,
) -> Result<()> {
    while let Some(stretches) = slices.next().await? {
        for stretch in stretches {
            let page = Page::of(stretch, after)?;
            after = page.through;
            drop(pages.send(Ok(page)).await);
        }
    }
    Ok(())
}

impl Page {
    fn of(stretch: Stretch, after: HistoryId) -> Result<Self> {
        let (through, rows) = (stretch.through, stretch.rows().map_err(malformed)?);
        if rows.iter().any(|(id, _)| *id <= after || *id > through) {
            return Err(malformed("a page that does not follow the one before it"));
        }
        let mut data = Vec::with_capacity(stretch.bytes());
        let rows = rows.into_iter().map(|(id, item)| {
            data.extend_from_slice(item);
            (id, data.len() - item.len()..data.len())
        });
        Ok(Self { through, rows: rows.collect(), data, retentions: stretch.retentions })
    }
}
