//! Delivers a feed to a webhook, one batch at a time.

use std::collections::VecDeque;

use anyhow::Result;
use bytes::Bytes;
use reqwest::StatusCode;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::events::{self, Event, Page};
use super::resuming::{Holding, Reach, Standing};
use super::{Delivery, horizon_at, now_of, restores_of};
use crate::retry::Pauses;
use crate::webhook::{Answer, Failure, Webhook};

/// One event that is longer goes in a batch of its own.
const BATCH_BYTES_MAX: usize = 1 << 20;
/// Pages that are read while the receiver works. Each is 8 MiB at most, or one transaction.
const PAGES_AHEAD: usize = 2;

pub struct Batches {
    pub webhook: Webhook,
    /// Empty for every kind.
    pub kinds: Vec<String>,
    pub member: Option<String>,
    pub events_max: usize,
}

/// How large the next batch may be.
struct Room {
    events: usize,
    bytes: usize,
}

impl Batches {
    pub(super) async fn deliver(&self, delivery: &Delivery<'_>) -> Result<()> {
        let (sender, mut pages) = mpsc::channel(PAGES_AHEAD);
        let (client, cursor) = (delivery.worker.client.clone(), delivery.lease.progress().cursor);
        // A task of its own, so that reading and signing can use two cores.
        let mut reader = tokio::task::JoinSet::new();
        reader.spawn(events::read(client, self.kinds.clone(), self.member.clone(), cursor, sender));
        // A larger batch would name no event when it failed, and an operator's `skip` would be refused.
        let is_stuck = !delivery.lease.progress().stuck_at.is_empty();
        let events = if is_stuck { 1 } else { self.events_max };
        let mut room = Room { events, bytes: BATCH_BYTES_MAX };
        while let Some(Page { events, mut through }) = pages.recv().await {
            let mut waiting = VecDeque::from(events);
            // A slow receiver gets fewer and larger batches.
            while waiting.len() < self.events_max
                && waiting.iter().map(|event| event.json.len()).sum::<usize>() < BATCH_BYTES_MAX
                && let Ok(page) = pages.try_recv()
            {
                waiting.extend(page.events);
                through = page.through;
            }
            delivery.check_era(&through)?;
            self.post_all(delivery, waiting.make_contiguous(), &mut room).await;
            delivery.advance(&through, 0);
        }
        reader.join_next().await.expect("it was spawned")?
    }

    /// A batch that fails is halved, so that an event which the receiver cannot take ends up alone.
    async fn post_all(&self, delivery: &Delivery<'_>, mut events: &[Event], room: &mut Room) {
        let mut pauses = Pauses::default();
        while !events.is_empty() {
            let (batch, rest) = events.split_at(room.count_of(events));
            let (first, last) = (&batch[0].id, &batch[batch.len() - 1].id);
            let body = body_of(delivery.name, &delivery.era(), batch);
            let (id, bytes) = (format!("{}_{first}_{last}", delivery.name), body.len());
            match self.webhook.post(&id, body).await {
                Ok(_) => {
                    delivery.advance(last, batch.len());
                    room.events = (2 * room.events).min(self.events_max);
                    (events, pauses) = (rest, Pauses::default());
                }
                Err(Failure { status: Some(StatusCode::PAYLOAD_TOO_LARGE), .. })
                    if batch.len() > 1 =>
                {
                    room.bytes = bytes / 2;
                }
                Err(failure) => {
                    room.events = batch.len().div_ceil(2);
                    let stuck_at = if batch.len() == 1 { first.as_str() } else { "" };
                    pause_after(delivery, &failure, stuck_at, &mut pauses).await;
                }
            }
        }
    }

    /// Does nothing unless the cluster was restored since the receiver was last told.
    pub(super) async fn report_restores(
        &self,
        delivery: &Delivery<'_>,
        standing: &Standing<'_>,
        has_from: bool,
    ) -> Result<()> {
        let Some(notice) = standing.notice(delivery.name) else { return Ok(()) };
        let id = format!("{}_restored_{}", delivery.name, notice.era);
        let (body, mut pauses) = (Bytes::from(serde_json::to_vec(&notice)?), Pauses::default());
        let answer = loop {
            match self.webhook.post(&id, body.clone()).await.and_then(Answer::unless_broken) {
                Ok(answer) => break answer,
                Err(failure) => pause_after(delivery, &failure, "", &mut pauses).await,
            }
        };
        let client = &delivery.worker.client;
        let reach = match self.member {
            Some(_) => Reach::Since(horizon_at(now_of(client).await?)),
            None => Reach::Anywhere,
        };
        let holding = answer.as_deref().and_then(Holding::answered);
        let origin = delivery.origin().await?;
        if let Some(holding) = holding.as_ref().filter(|_| self.member.is_some() && !has_from) {
            let restores = restores_of(client, &delivery.eras).await?;
            if let Some(cut) = standing.cut_passed_over(origin, &restores, holding) {
                delivery.enter_era(cut);
                return Ok(());
            }
        }
        delivery.enter_era(standing.resume(origin, reach, holding.as_ref()));
        Ok(())
    }
}

async fn pause_after(
    delivery: &Delivery<'_>,
    failure: &Failure,
    stuck_at: &str,
    pauses: &mut Pauses,
) {
    tracing::warn!(feed = delivery.name, stuck_at, "{}", failure.text);
    delivery.lease.note_problem(&failure.text, stuck_at);
    sleep(pauses.next().max(failure.retry_after)).await;
}

impl Room {
    /// How many of `events` go in the next batch, which is at least one.
    fn count_of(&self, events: &[Event]) -> usize {
        let mut bytes = 0;
        let fits = |event: &&Event| {
            bytes += event.json.len();
            bytes <= self.bytes
        };
        events.iter().take(self.events).take_while(fits).count().max(1)
    }
}

/// Neither a feed's name nor a tag has a character that JSON escapes.
fn body_of(feed: &str, era: &str, events: &[Event]) -> Bytes {
    let mut body =
        format!(r#"{{"type":"events","feed":"{feed}","era":"{era}","events":["#).into_bytes();
    for event in events {
        body.extend_from_slice(&event.json);
        body.push(b',');
    }
    body.pop();
    body.extend_from_slice(b"]}");
    body.into()
}
