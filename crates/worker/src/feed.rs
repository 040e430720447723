//! A named feed: the cluster's transactions, delivered to one sink in order and at least once.
//!
//! A cursor is saved only after the sink has taken everything up to it, and every delivery begins at
//! a place that the sink has reached. So a sink may see repeats, but never a gap, even from two
//! workers that both believe that they hold the lease.

mod batches;
mod events;
mod parquet;
mod periods;
mod resuming;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopwire_client::{Client, Cursor, Outcome};
use hopwire_model::{Era, Eras, GivenCut, HistoryId, PublicId, Time};
use serde_json::json;

pub use self::batches::Batches;
pub use self::parquet::Parquet;
use self::resuming::{Standing, era_of, parse_cursor, show_cursor};
use crate::Worker;
use crate::lease::{self, Lease, Progress, Task};

/// The nodes resume a member's stream for a day. The last hour of that is left for catching up.
const STREAM_REACH: Duration = Duration::from_secs(23 * 60 * 60);

pub struct Feed {
    pub name: String,
    /// Where it begins, the first time that it runs.
    pub from: Option<GivenCut>,
    pub sink: Sink,
}

pub enum Sink {
    Webhook(Batches),
    Parquet(Parquet),
}

/// One worker's delivery of a feed, for as long as it holds the lease.
struct Delivery<'a> {
    worker: &'a Worker,
    lease: &'a Lease,
    name: &'a str,
    /// The cluster's restores, as they were when the lease was taken.
    eras: Eras,
}

pub async fn run(worker: Arc<Worker>, feed: Feed) -> Result<()> {
    lease::serve(&worker, &feed).await
}

impl Task for Feed {
    fn name(&self) -> String {
        task_of(&self.name)
    }

    async fn start(&self, worker: &Worker) -> Result<Progress> {
        let eras = eras_of(&worker.client).await?;
        let place = match (self.from, &self.sink) {
            (Some(from), _) => resuming::beginning_at(from, &eras)?,
            (None, Sink::Webhook(Batches { member: Some(_), .. })) => {
                beginning_of_member(&worker.client, &eras).await?
            }
            (None, _) => HistoryId::default(),
        };
        // Any restore may have lost this feed's lease, so the empty era has the sink told of them all.
        Ok(Progress { cursor: show_cursor(&eras, place), ..Progress::default() })
    }

    async fn work(&self, worker: &Worker, lease: &Lease) -> Result<()> {
        let eras = eras_of(&worker.client).await?;
        let delivery = Delivery { worker, lease, name: &self.name, eras };
        let Progress { cursor, era, .. } = lease.progress();
        let standing = Standing { eras: &delivery.eras, era: &era, cursor: parse_cursor(&cursor)? };
        match &self.sink {
            Sink::Webhook(batches) => {
                batches.report_restores(&delivery, &standing, self.from.is_some()).await?;
                batches.deliver(&delivery).await
            }
            Sink::Parquet(parquet) => {
                let periods = parquet.read_periods().await?;
                parquet.report_restores(&delivery, &standing, periods.as_ref()).await?;
                parquet.deliver(&delivery, periods.unwrap_or_default()).await
            }
        }
    }
}

impl Delivery<'_> {
    fn era(&self) -> String {
        era_of(&self.eras)
    }

    /// The cursor with which the feed's lease was opened.
    async fn origin(&self) -> Result<HistoryId> {
        let opened = lease::read_first(&self.worker.client, &task_of(self.name)).await?;
        Ok(parse_cursor(&opened.progress.cursor)?.unchecked())
    }

    /// The sink has been told of every restore, and has everything up to `place`.
    fn enter_era(&self, place: HistoryId) {
        let (cursor, era) = (show_cursor(&self.eras, place), self.era());
        self.lease.update(|progress| *progress = Progress { cursor, era, ..Progress::default() });
    }

    /// Fails if `id` is from a restore that the sink has not been told of.
    fn check_era(&self, id: &str) -> Result<()> {
        let is_known = self.eras.resolve(id.parse()?).is_ok();
        ensure!(is_known, "the cluster has been restored since this worker took the feed");
        Ok(())
    }

    /// The sink has everything up to `cursor`.
    fn advance(&self, cursor: &str, events: usize) {
        self.lease.metrics.done.inc_by(events as u64);
        self.lease.update(|progress| {
            cursor.clone_into(&mut progress.cursor);
            (progress.problem, progress.stuck_at) = Default::default();
        });
    }
}

fn task_of(feed: &str) -> String {
    format!("feed.{feed}")
}

async fn beginning_of_member(client: &Client, eras: &Eras) -> Result<HistoryId> {
    let (restores, now) = (restores_of(client, eras).await?, now_of(client).await?);
    Ok(resuming::beginning_of_member(&restores, horizon_at(now), now))
}

/// Each restore's cut, and the moment at which the cluster that it made first served.
async fn restores_of(client: &Client, eras: &Eras) -> Result<Vec<(HistoryId, HistoryId)>> {
    let mut restores = Vec::new();
    for era in eras.iter() {
        let first_served = first_after(client, eras, era.kept_through).await?;
        restores.push((era.after, first_served));
    }
    Ok(restores)
}

/// The earliest place from which a member's stream is resumed.
fn horizon_at(now: HistoryId) -> HistoryId {
    HistoryId::cut_at(Time(now.time.0.saturating_sub(STREAM_REACH.as_nanos() as u64)))
}

/// The first transaction above `place`, or the present if there is none yet.
async fn first_after(client: &Client, eras: &Eras, place: HistoryId) -> Result<HistoryId> {
    let mut after = show_cursor(eras, place);
    loop {
        let given = Some(after.as_str()).filter(|after| !after.is_empty());
        let page = client.feed(Cursor { after: given, limit: Some(1), at: None }).await?;
        match page.transactions.first() {
            Some(first) => return Ok(parse_cursor(&first.history_id)?.unchecked()),
            None if page.caught_up => return Ok(parse_cursor(&page.next)?.unchecked()),
            None => after = page.next,
        }
    }
}

async fn now_of(client: &Client) -> Result<HistoryId> {
    Ok(client.now().await?.parse::<PublicId>()?.unchecked())
}

async fn eras_of(client: &Client) -> Result<Eras> {
    let listed = client.eras().await?;
    let eras = listed.iter().map(|it| Era::parse(&it.after, &it.tag, it.kept_through.as_deref()));
    Ok(eras.collect::<Result<Vec<_>, _>>()?.into())
}

/// Passes over the one event at which a feed is stuck. It is refused if the feed is stuck at no such event.
pub async fn skip(client: &Client, feed: &str, event: PublicId) -> Result<Outcome> {
    order(client, feed, "skip", json!({"event": event.to_string()})).await
}

/// Has a feed go on from after `cut`. A worker learns of that only at its next save, so until
/// [`longest_overrun`] has passed it may still deliver from the old place.
pub async fn seek(client: &Client, feed: &str, cut: GivenCut) -> Result<Outcome> {
    let (eras, now) = (eras_of(client).await?, now_of(client).await?);
    let cut = cut.resolve(&eras)?;
    ensure!(cut <= now, "that is in the future");
    order(client, feed, "seek", json!({"cursor": show_cursor(&eras, cut)})).await
}

/// How long after the transaction `seek` the lease that it took away would have run out.
pub async fn longest_overrun(client: &Client, feed: &str, seek: &str) -> Result<Duration> {
    let stored = lease::read(client, &task_of(feed), Some(seek)).await?;
    let time = seek.parse::<PublicId>()?.unchecked().time;
    Ok(stored.context("the lease is gone")?.left_at(time.millisecond()))
}

async fn order(
    client: &Client,
    feed: &str,
    message: &str,
    arguments: serde_json::Value,
) -> Result<Outcome> {
    let task = task_of(feed);
    let found = lease::read(client, &task, None).await?;
    found.with_context(|| format!("no worker has run a feed named {feed:?}"))?;
    Ok(client.send(&lease::object_of(&task), message, &arguments).await)
}
