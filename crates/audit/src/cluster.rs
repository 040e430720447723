//! The record of a running cluster, merged from a stream of each controller's.

use std::time::Duration;

use hopwire_client::{Client, Controllers};
use hopwire_model::{Era, Eras, GivenCut, HistoryId, Key, KeyRange, Retentions, Transaction};
use rayon::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::error::malformed;
use crate::source::{Reading, decode_item};
use crate::stream::{Origin, Stream};
use crate::{Check, Error, Finding, Migration, Programs, Result, Source, Window};

/// Of encoded items. Enough that the cores seldom wait for each other at a window's end.
const WINDOW_BYTES: usize = 12 << 20;
const FETCHING_THREADS: usize = 2;
/// That are read at once, of about 1.5 MB each.
const SLICES_MAX: usize = 144;
const SLICES_OF_CONTROLLER_MAX: usize = 12;

pub struct Cluster {
    runtime: Runtime,
    end: HistoryId,
    programs: Programs,
    receipt_retention: Duration,
    origins: Vec<Origin>,
    /// Where the last window ended, and each controller's stream from there.
    streams: Option<(HistoryId, Vec<Stream>)>,
}

/// An item's identifier, whom it was asked of, and its encoding.
type Row<'a> = (HistoryId, &'a Origin, &'a [u8]);

impl Cluster {
    /// Reads up to `end`, or else the present. With `replica`, only from that one of each
    /// controller's three.
    pub fn open(client: &Client, end: Option<GivenCut>, replica: Option<u8>) -> Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(FETCHING_THREADS).enable_all().build();
        let runtime = runtime.map_err(|error| Error::Workspace(error.to_string()))?;
        let end = match end {
            Some(end) => end,
            None => runtime.block_on(client.now())?.parse().map_err(malformed)?,
        };
        let Controllers { controllers, receipt_retention_ms, dated_id_window_ms } =
            runtime.block_on(client.controllers())?;
        let receipt_retention = Duration::from_millis(receipt_retention_ms);
        let dated_id_window = Duration::from_millis(dated_id_window_ms);
        let programs = runtime.block_on(fetch_programs(client, dated_id_window))?;
        let end = end.resolve(&programs.eras)?;
        let origins = controllers.into_iter().map(|it| Origin::new(it, client, replica));
        let origins = origins.collect::<Result<Vec<_>>>()?;
        if !cover_every_key_once(origins.iter().map(|origin| origin.keys).collect()) {
            return Err(malformed("controllers whose ranges leave a gap, or overlap"));
        }
        Ok(Self { runtime, end, programs, receipt_retention, origins, streams: None })
    }

    /// Each fetches ahead, so the next window is there when it is wanted.
    fn start_streams(&self, after: HistoryId) -> Vec<Stream> {
        let _entered = self.runtime.enter();
        let slices = (SLICES_MAX / self.origins.len()).clamp(1, SLICES_OF_CONTROLLER_MAX);
        let start = |origin: &Origin| {
            let eras = self.programs.eras.clone();
            Stream::start(origin.clone(), eras, after, self.end, slices)
        };
        self.origins.iter().map(start).collect()
    }
}

fn cover_every_key_once(mut ranges: Vec<KeyRange>) -> bool {
    ranges.sort_by_key(|range| range.first);
    let next = ranges.iter().try_fold(0, |next, KeyRange { first: Key(first), last }| {
        (u128::from(*first) == next && *first <= last.0).then_some(u128::from(last.0) + 1)
    });
    next == Some(1 << 64)
}

pub(crate) async fn fetch_eras(client: &Client) -> Result<Eras> {
    let eras = client.eras().await?;
    let eras = eras.iter().map(|era| {
        Era::parse(&era.after, &era.tag, era.kept_through.as_deref()).map_err(malformed)
    });
    Ok(Eras::from(eras.collect::<Result<Vec<_>>>()?))
}

/// With no module yet.
pub(crate) async fn fetch_rules(client: &Client, dated_id_window: Duration) -> Result<Programs> {
    let eras = fetch_eras(client).await?;
    let cut = match client.format12_through().await? {
        Some(cut) => eras.resolve(cut.parse().map_err(malformed)?)?,
        None => HistoryId::default(),
    };
    Ok(Programs::new(eras, Migration { cut }, dated_id_window))
}

async fn fetch_programs(client: &Client, dated_id_window: Duration) -> Result<Programs> {
    let mut programs = fetch_rules(client, dated_id_window).await?;
    for hash in client.modules().await? {
        programs.add(hash.parse().map_err(malformed)?, client.module(&hash).await?)?;
    }
    Ok(programs)
}

impl Source for Cluster {
    fn end(&self) -> HistoryId {
        self.end
    }

    fn programs(&self) -> &Programs {
        &self.programs
    }

    fn receipt_retention(&self) -> Option<Duration> {
        Some(self.receipt_retention)
    }

    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window> {
        let mut streams = match self.streams.take() {
            Some((position, streams)) if position == after => streams,
            _ => self.start_streams(after),
        };
        let through = fill(&mut streams, after, through.min(self.end))?;
        let mut rows = Vec::new();
        for (origin, stream) in self.origins.iter().zip(&streams) {
            rows.extend(stream.rows(after, through).map(|(id, item)| (id, origin, item)));
        }
        // Sorted while they are small, so that an item is decoded straight into its transaction.
        rows.par_sort_by_key(|(id, ..)| *id);
        let groups = rows.par_chunk_by(|a, b| a.0 == b.0);
        let (transactions, findings): (Vec<_>, Vec<_>) = groups.map(read_transaction).unzip();
        let mut retentions = Retentions::default();
        retentions.extend(streams.iter().flat_map(Stream::retentions));
        streams.iter_mut().for_each(|stream| stream.release(through));
        self.streams = Some((through, streams));
        let transactions = transactions.into_iter().flatten().collect();
        Ok(Window {
            through,
            transactions,
            findings: findings.concat(),
            retentions,
            earlier_versions: None,
        })
    }
}

/// Extends whichever stream is furthest behind, until that has brought a window's worth. Returns
/// how far they all reach.
fn fill(streams: &mut [Stream], after: HistoryId, through: HistoryId) -> Result<HistoryId> {
    let mut bytes = 0;
    loop {
        let last = streams.iter_mut().min_by_key(|stream| stream.reach());
        let last = last.expect("a cluster has a controller");
        if last.reach() >= through || (last.reach() > after && bytes >= WINDOW_BYTES) {
            return Ok(last.reach().min(through));
        }
        bytes += last.extend()?;
    }
}

/// `rows` share an identifier. There is no transaction if none of them can be decoded.
fn read_transaction(rows: &[Row]) -> (Option<Transaction>, Vec<Finding>) {
    let mut findings = Vec::new();
    let items = rows.iter().filter_map(|row| {
        let (item, finding) = read_row(*row);
        findings.extend(finding);
        item
    });
    let found = Transaction::of(rows[0].0, items);
    ((found.records.len() + found.entries.len() > 0).then_some(found), findings)
}

/// An item on a controller that does not own it is one that no reader would ever find.
fn read_row((id, Origin { controller, keys, .. }, item): Row) -> Reading {
    let Some(item) = decode_item(item).filter(|item| item.history_id() == id) else {
        let detail = format!("controller {controller} holds something that cannot be decoded");
        return (None, Some(Check::Form.failed(detail).in_transaction(id)));
    };
    let is_owner = keys.contains(item.object().key());
    let misplaced = (!is_owner).then(|| {
        let detail = format!("it is stored on controller {controller}, but belongs on another");
        Check::Form.failed(detail).at_item(&item)
    });
    (Some(item), misplaced)
}
