//! Reads a feed's events from the cluster: whole transactions, or one member's changes.

use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use hopwire_client::{Client, FeedOptions, WatchOptions};
use hopwire_model::ObjectId;
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tokio::sync::mpsc::Sender;
use tokio::time::Instant;

use super::resuming::parse_cursor;
use crate::lease;

/// Of a member's stream, which has no pages of its own.
const PAGE_EVENTS_MAX: usize = 2000;
/// How often a page with no events is passed on. Its place is saved, and a save is a transaction.
const QUIET_PAGE_EVERY: Duration = Duration::from_secs(2);

pub struct Event {
    /// Its history identifier.
    pub id: String,
    pub json: Vec<u8>,
}

pub struct Page {
    pub events: Vec<Event>,
    /// There is no other event up to this history identifier.
    pub through: String,
}

/// Sends the pages that follow `cursor`, until the cluster fails or nobody takes them.
pub async fn read(
    client: Client,
    kinds: Vec<String>,
    member: Option<String>,
    cursor: String,
    pages: Sender<Page>,
) -> Result<()> {
    let kinds = Vec::from_iter(kinds.iter().map(String::as_str));
    match member {
        Some(member) => read_changes(&client, &kinds, &member, &cursor, &pages).await,
        None => read_transactions(&client, &kinds, &cursor, &pages).await,
    }
}

async fn read_transactions(
    client: &Client,
    kinds: &[&str],
    cursor: &str,
    pages: &Sender<Page>,
) -> Result<()> {
    let after = Some(cursor).filter(|cursor| !cursor.is_empty());
    let mut feed = client.read_feed_as(FeedOptions { after, at: None, kinds, follow: true });
    let mut passed_on = None::<Instant>;
    while let Some(page) = feed.next().await? {
        let events = Vec::from_iter(page.transactions.into_iter().filter_map(|Unparsed(it)| it));
        if !events.is_empty() || passed_on.is_none_or(|when| when.elapsed() > QUIET_PAGE_EVERY) {
            pages.send(Page { events, through: page.next }).await?;
            passed_on = Some(Instant::now());
        }
    }
    Ok(())
}

/// A transaction as the node wrote it. `None` for the workers' own, or each delivery would cause another.
struct Unparsed(Option<Event>);

impl<'de> Deserialize<'de> for Unparsed {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Head<'a> {
            history_id: &'a str,
            object: &'a str,
        }
        let json = <&RawValue>::deserialize(input)?.get();
        let Head { history_id, object } = serde_json::from_str(json).map_err(D::Error::custom)?;
        let is_own = ObjectId::kind_of(object) == Some(lease::KIND);
        Ok(Self((!is_own).then(|| Event { id: history_id.into(), json: json.into() })))
    }
}

async fn read_changes(
    client: &Client,
    kinds: &[&str],
    member: &str,
    cursor: &str,
    pages: &Sender<Page>,
) -> Result<()> {
    // A stream that is given no place would begin at the present.
    let after = parse_cursor(cursor)?.to_string();
    let options = WatchOptions { after: Some(&after), member: Some(member) };
    let mut stream = client.watch(kinds, options).await?;
    loop {
        let (mut last, mut events) = (stream.next().await?, Vec::new());
        loop {
            events.extend((!last.entries.is_empty()).then(|| event(&last.history_id, &last)));
            match (events.len() < PAGE_EVENTS_MAX).then(|| stream.next().now_or_never()).flatten() {
                Some(next) => last = next?,
                None => break,
            }
        }
        pages.send(Page { events, through: last.history_id }).await?;
    }
}

fn event(id: &str, contents: &impl serde::Serialize) -> Event {
    Event { id: id.into(), json: serde_json::to_vec(contents).expect("it was read from JSON") }
}
