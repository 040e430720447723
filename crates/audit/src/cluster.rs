//! The record of a running cluster, merged from a stream of each controller's.

use std::collections::VecDeque;
use std::fmt::Display;
use std::time::Duration;

use futures_util::future::try_join_all;
use hopwire_client::{Client, Replica};
use hopwire_model::{ControllerId, HistoryId, Placement, Stretch, Topology, encoding};
use rayon::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::source::{Reading, decode_item};
use crate::{Check, Error, Programs, Result, Source, Window};

/// With two in hand, a window uses up about one stretch of every controller, so that the next
/// stretches are all fetched at once.
const STRETCHES_HELD: usize = 2;
/// Failures in a row, after which a controller's own replicas count as out of this machine's reach.
const DIRECT_FAILURES_MAX: u8 = 3;

pub struct Cluster {
    runtime: Runtime,
    topology: Topology,
    end: HistoryId,
    programs: Programs,
    streams: Vec<Stream>,
    /// Where the last window ended.
    position: HistoryId,
}

struct Stream {
    controller: ControllerId,
    /// Its own replicas, followers first. Asking them keeps bulk off the links between nodes.
    direct: Client,
    direct_failures: u8,
    /// Any node can pass a request on. `None` if only one replica's disk will do.
    relay: Option<Client>,
    held: VecDeque<Stretch>,
}

impl Cluster {
    /// Reads up to `end`, or else the present. With `replica`, only from that one of each
    /// controller's three.
    pub fn open(client: &Client, end: Option<HistoryId>, replica: Option<u8>) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| Error::Workspace(error.to_string()))?;
        let end = match end {
            Some(end) => end,
            None => runtime.block_on(client.now())?.parse().map_err(malformed)?,
        };
        let programs = runtime.block_on(fetch_programs(client))?;
        let replicas = runtime.block_on(client.controllers())?;
        let controllers = u16::try_from(replicas.len()).ok().filter(|&count| count > 0);
        let controllers = controllers.ok_or_else(|| malformed("no cluster has that size"))?;
        // Which controller owns what does not depend on the placement.
        let topology = Topology { controllers, placement: Placement::Spread };
        let streams = (topology.controller_ids().zip(replicas))
            .map(|(controller, replicas)| Stream::new(controller, client, replicas, replica))
            .collect::<Result<_>>()?;
        Ok(Self { runtime, topology, end, programs, streams, position: HistoryId::default() })
    }
}

async fn fetch_programs(client: &Client) -> Result<Programs> {
    let mut programs = Programs::default();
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

    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window> {
        for stream in &mut self.streams {
            stream.held.retain(|stretch| after == self.position && stretch.through > after);
        }
        self.position = after;
        let refills = self.streams.iter_mut().map(|stream| stream.refill(after, self.end));
        let reached = self.runtime.block_on(try_join_all(refills))?;
        let through = reached.into_iter().fold(through, HistoryId::min);

        let mut rows = Vec::new();
        for stream in &self.streams {
            for stretch in &stream.held {
                let all = stretch.rows().map_err(malformed)?.into_iter();
                let wanted = all.filter(|(id, _)| after < *id && *id <= through);
                rows.extend(wanted.map(|(id, item)| (stream.controller, id, item)));
            }
        }
        let topology = self.topology;
        let read = |(controller, id, item)| read_row(topology, controller, id, item);
        self.position = through;
        Ok(Window::of(through, rows.into_par_iter().map(read).collect()))
    }
}

/// An item on a controller that does not own it is one that no reader would ever find.
fn read_row(topology: Topology, controller: ControllerId, id: HistoryId, item: &[u8]) -> Reading {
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

impl Stream {
    fn new(
        controller: ControllerId,
        client: &Client,
        mut replicas: Vec<Replica>,
        only: Option<u8>,
    ) -> Result<Self> {
        let (direct, relay) = match only {
            Some(only) => {
                (client.with_nodes(replicas.get(usize::from(only)).map(|r| &r.url))?, None)
            }
            None => {
                replicas.sort_by_key(|replica| (!replica.ready, replica.leader));
                let direct = client.with_nodes(replicas.iter().map(|replica| &replica.url))?;
                (direct.with_patience(Duration::ZERO), Some(client.clone()))
            }
        };
        Ok(Self { controller, direct, direct_failures: 0, relay, held: VecDeque::new() })
    }

    /// Returns how far the stretches in hand reach.
    async fn refill(&mut self, after: HistoryId, end: HistoryId) -> Result<HistoryId> {
        let reached = self.held.back().map_or(after, |last| last.through);
        if self.held.len() >= STRETCHES_HELD || reached >= end {
            return Ok(reached);
        }
        let bytes = self.fetch(&reached.to_string(), &end.to_string()).await?;
        let stretch: Stretch = encoding::decode(&bytes).map_err(malformed)?;
        let through = stretch.through;
        if through <= reached {
            return Err(malformed("a stretch that ends before it starts"));
        }
        self.held.push_back(stretch);
        Ok(through)
    }

    async fn fetch(&mut self, after: &str, end: &str) -> Result<bytes::Bytes> {
        let controller = self.controller.0;
        let Some(relay) = &self.relay else {
            return Ok(self.direct.stretch(controller, after, end, true).await?);
        };
        if self.direct_failures < DIRECT_FAILURES_MAX {
            if let Ok(bytes) = self.direct.stretch(controller, after, end, false).await {
                self.direct_failures = 0;
                return Ok(bytes);
            }
            self.direct_failures += 1;
        }
        Ok(relay.stretch(controller, after, end, false).await?)
    }
}

fn malformed(what: impl Display) -> Error {
    hopwire_client::Error::Malformed(what.to_string()).into()
}
