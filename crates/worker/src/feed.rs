//! A named feed: the cluster's transactions, delivered to one sink in order and at least once.
//!
//! A cursor is saved only after the sink has taken everything up to it, and every delivery begins at
//! a place that the sink has reached. So a sink may see repeats, but never a gap, even from two
//! workers that both believe that they hold the lease.

mod batches;
mod events;
mod parquet;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hopwire_client::{Client, Outcome};
use hopwire_model::{AbandonedHistory, Era, Eras, GivenCut, HistoryId, PublicId, Rfc3339};
use serde::Serialize;
use serde_json::json;

pub use self::batches::Batches;
pub use self::parquet::Parquet;
use crate::Worker;
use crate::lease::{self, Lease, Progress, Task};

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

/// Tells a sink to forget all that it has from above `cut`.
#[derive(Serialize)]
struct Restored<'a> {
    r#type: &'static str,
    feed: &'a str,
    era: &'a str,
    previous_era: &'a str,
    cut: String,
    time: Rfc3339,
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
        let cursor = match (self.from, &self.sink) {
            (Some(from), _) => eras.publish(from.resolve(&eras)?).to_string(),
            // A member's stream cannot go back further than a day.
            (None, Sink::Webhook(Batches { member: Some(_), .. })) => worker.client.now().await?,
            (None, _) => String::new(),
        };
        // The last restore may have lost this feed's lease, so the sink is told of that restore.
        Ok(Progress { cursor, era: tag_of(eras.iter().nth_back(1)), ..Progress::default() })
    }

    async fn work(&self, worker: &Worker, lease: &Lease) -> Result<()> {
        let eras = eras_of(&worker.client).await?;
        let delivery = Delivery { worker, lease, name: &self.name, eras };
        self.report_restore(&delivery).await?;
        match &self.sink {
            Sink::Webhook(batches) => batches.deliver(&delivery).await,
            Sink::Parquet(parquet) => parquet.deliver(&delivery).await,
        }
    }
}

impl Feed {
    /// Does nothing unless the cluster was restored since the sink was last told.
    async fn report_restore(&self, delivery: &Delivery<'_>) -> Result<()> {
        let (Progress { cursor, era: known, .. }, eras) =
            (delivery.lease.progress(), &delivery.eras);
        let Some(cut) = restored_since(eras, &known) else { return Ok(()) };
        let era = delivery.era();
        let notice = Restored {
            r#type: "restored",
            feed: &self.name,
            era: &era,
            previous_era: &known,
            cut: eras.publish(cut).to_string(),
            time: Rfc3339(cut.time),
        };
        let resumed = match &self.sink {
            Sink::Webhook(batches) => batches.report(delivery, &notice).await.map(|()| cut)?,
            Sink::Parquet(parquet) => {
                parquet.report(&notice).await.map(|()| parquet.last_end_up_to(cut))?
            }
        };
        // A restore can keep a save from above its cut, whose cursor then names an abandoned place.
        let cursor = match cursor.parse().map(|id| eras.resolve(id)) {
            Ok(Err(AbandonedHistory::Dropped { .. })) => eras.publish(resumed).to_string(),
            _ => cursor,
        };
        delivery
            .lease
            .update(|progress| *progress = Progress { cursor, era, ..Progress::default() });
        Ok(())
    }
}

impl Delivery<'_> {
    fn era(&self) -> String {
        tag_of(self.eras.iter().last())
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

/// Empty for the time before the first restore.
fn tag_of(era: Option<&Era>) -> String {
    era.map(|era| format!("{:016x}", era.tag)).unwrap_or_default()
}

/// The earliest cut of the restores that followed the era with the tag `known`.
fn restored_since(eras: &Eras, known: &str) -> Option<HistoryId> {
    let first_unknown = match eras.iter().position(|era| tag_of(Some(era)) == known) {
        Some(position) => eras.iter().nth(position + 1),
        None if known.is_empty() => eras.iter().next(),
        // The last restore went back to before that era began.
        None => eras.iter().last(),
    };
    first_unknown.map(|era| era.after)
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

/// Has a feed go on from after `cut`.
pub async fn seek(client: &Client, feed: &str, cut: GivenCut) -> Result<Outcome> {
    let (eras, now) = (eras_of(client).await?, client.now().await?.parse::<PublicId>()?);
    let cut = cut.resolve(&eras)?;
    ensure!(cut <= now.unchecked(), "that is in the future");
    order(client, feed, "seek", json!({"cursor": eras.publish(cut).to_string()})).await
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

#[cfg(test)]
mod tests {
    use hopwire_model::Time;

    use super::*;

    #[test]
    fn a_sink_goes_back_to_the_first_restore_that_it_has_not_heard_of() {
        let cut = |time: u64| HistoryId::cut_at(Time(time));
        let eras = Eras::default().restored_at(cut(10), 1).restored_at(cut(20), 2);
        let since = |tag: u64| restored_since(&eras, &format!("{tag:016x}"));
        assert_eq!(restored_since(&Eras::default(), ""), None);
        assert_eq!(restored_since(&eras, ""), Some(cut(10)));
        assert_eq!((since(1), since(2), since(9)), (Some(cut(20)), None, Some(cut(20))));
    }
}
