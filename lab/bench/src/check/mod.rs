//! After a run: reading every controller's whole record up to one cut, and holding its entries
//! against the answers. Nothing is sampled.

mod histories;
mod holdings;
mod judge;
mod netting;
mod pages;
mod ranges;
mod replay;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_client::Client;
use hopwire_model::{Era, Eras, HistoryId, Item, KeyRange, Schema, Stretch, encoding};
use hopwire_progress::Progress;
use rand::seq::IteratorRandom;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use histories::{Head, Histories, Sighting};
use holdings::{Holdings, Layouts};
pub use judge::Findings;
use judge::Judge;
use ranges::Range;
use replay::Replay;

use crate::drive::close::Netting;
use crate::drive::{Nodes, Run};
use crate::job::Object;
use crate::job::bourse::{Call, PROGRAM_NAME};

/// Only these have their objects in memory.
const CONTROLLERS_AT_ONCE: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A scan passes by the indexes that a GET uses, so this many in the cluster are read both ways. In
/// a small run that is every object that changed.
const OBJECTS_READ_AGAIN: usize = 1 << 14;
/// On each controller.
const READS_AT_ONCE: usize = 256;

/// What was sent to the Bourse.
pub struct Streams {
    /// A cut from before the first of them.
    pub start: HistoryId,
    pub runs: Vec<Run<Call>>,
}

/// What has been read of one controller.
struct Scan {
    histories: Histories,
    replay: Option<Replay>,
}

struct Check {
    run: Arc<Run>,
    judge: Judge,
    layouts: Layouts,
    cut: HistoryId,
    eras: Eras,
    /// The Bourse's schema and the start of the replay, if there is to be one.
    bourse: Option<(Arc<Schema>, HistoryId)>,
    /// How many objects of each controller are read again.
    sample: usize,
    controllers_done: AtomicU64,
    entries_read: AtomicU64,
}

/// `sole_writer` is the prefix of all this process's keys, if nobody else can reach the cluster.
pub async fn check(
    nodes: &Nodes,
    run: Arc<Run>,
    streams: Option<Streams>,
    netting: Option<Netting>,
    sole_writer: Option<String>,
) -> Result<Findings> {
    let clients = nodes.patient_clients()?;
    let cut = clients[0][0].now().await.context("the check could not get a cut to read at")?;
    let eras = clients[0][0]
        .eras()
        .await?
        .into_iter()
        .map(|era| Era::parse(&era.after, &era.tag, era.kept_through.as_deref()));
    let eras = Eras::from(eras.collect::<Result<Vec<_>, _>>()?);
    let programs: Vec<Schema> =
        serde_json::from_value(clients[0][0].programs().await?["programs"].take())?;
    let bourse = streams.as_ref().map(|streams| {
        let schema = programs.iter().find(|program| program.name == PROGRAM_NAME);
        anyhow::Ok((Arc::new(schema.context("the Bourse is not deployed")?.clone()), streams.start))
    });
    let ranges = Range::all(&clients[0][0].placement().await?.controllers, &run.population)?;
    let check = Arc::new(Check {
        judge: Judge::new(run.clone(), sole_writer).with_netting(netting),
        layouts: Layouts::of(&programs)?,
        bourse: bourse.transpose()?,
        cut: eras.resolve(cut.parse()?)?,
        eras,
        sample: OBJECTS_READ_AGAIN.div_ceil(ranges.len()),
        controllers_done: AtomicU64::new(0),
        entries_read: AtomicU64::new(0),
        run,
    });
    let mut progress = Progress::new("checking", ranges.len() as u64);
    // The largest firm has the lowest keys, so the longest records are begun first.
    let each = stream::iter(ranges).map(|range| {
        let (check, controller) = (&check, range.controller);
        let failed = move || format!("could not read controller {controller}: nothing is proven");
        async move { check.controller(range.into(), nodes).await.with_context(failed) }
    });
    let mut all = std::pin::pin!(each.buffer_unordered(CONTROLLERS_AT_ONCE).try_collect());
    let (parts, replays): (Vec<Findings>, Vec<Option<Replay>>) = loop {
        if let Ok(parts) = timeout(PROGRESS_INTERVAL, &mut all).await {
            break parts?;
        }
        let entries = check.entries_read.load(Relaxed);
        let detail = format!("controllers, {entries} entries");
        progress.update(check.controllers_done.load(Relaxed), detail);
    };
    let mut findings = check.judge.conclude(parts);
    if let Some((mut replay, streams)) = check.new_replay().zip(streams) {
        replays.into_iter().flatten().for_each(|part| replay.add(part));
        findings.add(spawn_blocking(move || replay.conclude(&streams.runs)).await?);
    }
    progress.finish(&format!("checked {} entries", check.entries_read.load(Relaxed)));
    Ok(findings)
}

impl Check {
    fn new_replay(&self) -> Option<Replay> {
        self.bourse.clone().map(|(schema, start)| Replay::new(schema, start))
    }

    async fn controller(
        self: &Arc<Self>,
        range: Arc<Range>,
        nodes: &Nodes,
    ) -> Result<(Findings, Option<Replay>)> {
        let clients = nodes.patient_clients_of(&nodes.map().places_of(&range.replicas))?;
        let KeyRange { first, last } = range.keys;
        let keys = hopwire_client::KeyRange { first: first.to_string(), last: last.to_string() };
        let mut pages =
            pages::pages(keys, &clients, (self.cut, self.eras.clone()), self.bourse.is_some());
        let mut scan = Scan { histories: Histories::default(), replay: self.new_replay() };
        while let Some(pages) = pages.next().await? {
            let (this, range) = (self.clone(), range.clone());
            let examine = move || {
                let examined = pages.iter().try_for_each(|p| this.examine(&range, p, &mut scan));
                examined.map(|()| scan)
            };
            scan = spawn_blocking(examine).await??;
        }
        let (this, Scan { histories, replay }) = (self.clone(), scan);
        let (mut findings, sample) = spawn_blocking(move || this.close(&range, histories)).await?;
        let mut reads = stream::iter(sample.into_iter().zip(clients.iter().cycle()))
            .map(|((object, head), client)| self.read_again(client, object, head))
            .buffer_unordered(READS_AT_ONCE);
        while let Some(fault) = reads.try_next().await? {
            fault.into_iter().for_each(|fault| findings.report(fault));
        }
        self.controllers_done.fetch_add(1, Relaxed);
        Ok((findings, replay))
    }

    fn examine(&self, range: &Range, page: &Stretch, scan: &mut Scan) -> Result<()> {
        let (Run { population, name, .. }, rows) = (&*self.run, page.rows()?);
        self.entries_read.fetch_add(rows.len() as u64, Relaxed);
        for (_, row) in rows {
            let item: Item = encoding::decode(row)?;
            if let Some(replay) = scan.replay.as_mut().filter(|r| r.covers(item.object())) {
                replay.note(item);
                continue;
            }
            let Item::Entry(id, entry) = item else { continue };
            ensure!(entry.history_id <= self.cut, "the history of {id} runs past the cut");
            let object = Object::named(id.as_str(), population, name);
            ensure!(range.keys.contains(id.key()), "it holds an entry of {id}, which is another's");
            let state = object.zip(entry.version.state.as_ref());
            let holdings = state.map(|(object, state)| self.layouts.holdings(object, state));
            let head = Head { seq: entry.seq.0, history_id: entry.history_id, holdings };
            let sighting = Sighting { object, id: id.as_str(), request: &entry.request, head };
            scan.histories.examine(&self.judge, &sighting);
        }
        Ok(())
    }

    /// With some of the objects that were changed after their creation.
    fn close(&self, range: &Range, mut histories: Histories) -> (Findings, Vec<(Object, Head)>) {
        histories.close(&self.judge, range.loaded(&self.run.population, &self.run.name));
        let changed = histories.heads.into_iter().filter(|(_, head)| head.seq > 1);
        (histories.findings, changed.choose_multiple(&mut rand::rng(), self.sample))
    }

    async fn read_again(
        &self,
        client: &Client,
        object: Object,
        head: Head,
    ) -> Result<Option<String>> {
        let (id, cut) = (self.judge.id(object), self.eras.publish(self.cut).to_string());
        let page = hopwire_client::Page { after: head.seq - 1, limit: Some(2), at: Some(&cut) };
        let agrees = match &client.history_page(&id, page).await?[..] {
            [last] => {
                let holdings = Holdings::from_fields(&last.fields);
                let history_id = self.eras.resolve(last.history_id.parse()?)?;
                head == Head { seq: last.seq, history_id, holdings }
            }
            _ => false,
        };
        Ok((!agrees)
            .then(|| format!("{id}: its history does not end as the scan did, in {head:?}")))
    }
}
