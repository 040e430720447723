//! The record of a running cluster, merged from a stream of each controller's.

use std::time::Duration;

use hopwire_client::{Client, Controllers};
use hopwire_model::{ControllerId, Era, HistoryId, Placement, PublicId, Topology, Transaction};
use rayon::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::error::malformed;
use crate::source::{Reading, decode_item};
use crate::stream::{Origin, Stream};
use crate::{Check, Error, Finding, Programs, Result, Source, Window};

/// Of encoded items. Enough that the cores seldom wait for each other at a window's end.
const WINDOW_BYTES: usize = 12 << 20;
const FETCHING_THREADS: usize = 2;

pub struct Cluster {
    runtime: Runtime,
    topology: Topology,
    end: HistoryId,
    programs: Programs,
    receipt_retention: Duration,
    origins: Vec<Origin>,
    /// Where the last window ended, and each controller's stream from there.
    streams: Option<(HistoryId, Vec<Stream>)>,
}

/// An item's identifier, the controller that gave it, and its encoding.
type Row<'a> = (HistoryId, ControllerId, &'a [u8]);

impl Cluster {
    /// Reads up to `end`, or else the present. With `replica`, only from that one of each
    /// controller's three.
    pub fn open(client: &Client, end: Option<PublicId>, replica: Option<u8>) -> Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(FETCHING_THREADS).enable_all().build();
        let runtime = runtime.map_err(|error| Error::Workspace(error.to_string()))?;
        let end = match end {
            Some(end) => end,
            None => runtime.block_on(client.now())?.parse().map_err(malformed)?,
        };
        let programs = runtime.block_on(fetch_programs(client))?;
        let end = programs.eras.resolve(end)?;
        let Controllers { controllers: replicas, receipt_retention_ms } =
            runtime.block_on(client.controllers())?;
        let receipt_retention = Duration::from_millis(receipt_retention_ms);
        let controllers = u16::try_from(replicas.len()).ok().filter(|&count| count > 0);
        let controllers = controllers.ok_or_else(|| malformed("no cluster has that size"))?;
        // Which controller owns what does not depend on the placement.
        let topology = Topology { controllers, placement: Placement::Spread };
        let origins = (topology.controller_ids().zip(replicas))
            .map(|(controller, replicas)| Origin::new(controller, client, replicas, replica))
            .collect::<Result<_>>()?;
        Ok(Self { runtime, topology, end, programs, receipt_retention, origins, streams: None })
    }

    /// Each fetches its share of a window ahead, so the next window is there when it is wanted.
    fn start_streams(&self, after: HistoryId) -> Vec<Stream> {
        let (_entered, ahead_bytes) = (self.runtime.enter(), WINDOW_BYTES / self.origins.len());
        let start = |origin: &Origin| {
            let eras = self.programs.eras.clone();
            Stream::start(origin.clone(), eras, after, self.end, ahead_bytes)
        };
        self.origins.iter().map(start).collect()
    }
}

async fn fetch_programs(client: &Client) -> Result<Programs> {
    let eras = client.eras().await?;
    let eras = eras.iter().map(|era| Era::parse(&era.after, &era.tag).map_err(malformed));
    let mut programs = Programs::new(eras.collect::<Result<Vec<_>>>()?.into());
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
        for (controller, stream) in self.topology.controller_ids().zip(&streams) {
            rows.extend(stream.rows(after, through).map(|(id, item)| (id, controller, item)));
        }
        // Sorted while they are small, so that an item is decoded straight into its transaction.
        rows.par_sort_by_key(|(id, ..)| *id);
        let (topology, groups) = (self.topology, rows.par_chunk_by(|a, b| a.0 == b.0));
        let (transactions, findings): (Vec<_>, Vec<_>) =
            groups.map(|rows| read_transaction(topology, rows)).unzip();
        streams.iter_mut().for_each(|stream| stream.release(through));
        self.streams = Some((through, streams));
        let transactions = transactions.into_iter().flatten().collect();
        Ok(Window { through, transactions, findings: findings.concat() })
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
fn read_transaction(topology: Topology, rows: &[Row]) -> (Option<Transaction>, Vec<Finding>) {
    let mut findings = Vec::new();
    let items = rows.iter().filter_map(|row| {
        let (item, finding) = read_row(topology, *row);
        findings.extend(finding);
        item
    });
    let found = Transaction::of(rows[0].0, items);
    ((found.records.len() + found.entries.len() > 0).then_some(found), findings)
}

/// An item on a controller that does not own it is one that no reader would ever find.
fn read_row(topology: Topology, (id, controller, item): Row) -> Reading {
    let Some(item) = decode_item(item).filter(|item| item.history_id() == id) else {
        let detail = format!("controller {controller} holds something that cannot be decoded");
        return (None, Some(Check::Form.failed(detail).in_transaction(id)));
    };
    let owner = topology.owner(item.object());
    let misplaced = (owner != controller).then(|| {
        let detail = format!("it is stored on controller {controller}, but belongs on {owner}");
        Check::Form.failed(detail).at_item(&item)
    });
    (Some(item), misplaced)
}
