//! Reads a feed's events from the cluster: whole transactions, or one member's changes.

use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use hopwire_client::{Client, Cursor, Transaction, WatchOptions};
use hopwire_model::ObjectId;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, sleep};

use crate::lease;

const PAGE_EVENTS_MAX: usize = 2000;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// How often a page with no events is passed on. Its place is saved, and a save is a transaction.
const QUIET_PAGE_EVERY: Duration = Duration::from_secs(3);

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
    match member {
        Some(member) => read_changes(&client, &kinds, &member, &cursor, &pages).await,
        None => read_transactions(&client, &kinds, cursor, &pages).await,
    }
}

async fn read_transactions(
    client: &Client,
    kinds: &[String],
    mut cursor: String,
    pages: &Sender<Page>,
) -> Result<()> {
    for kind in kinds {
        // A misspelt kind would otherwise leave the feed empty, while its cursor moved on.
        client.list(kind, Cursor { limit: Some(1), ..Cursor::default() }).await?;
    }
    let mut passed_on = None::<Instant>;
    loop {
        let after = Some(cursor.as_str()).filter(|cursor| !cursor.is_empty());
        let page =
            client.feed(Cursor { after, limit: Some(PAGE_EVENTS_MAX as u32), at: None }).await?;
        let wanted = page.transactions.iter().filter(|it| is_wanted(it, kinds));
        let events = Vec::from_iter(wanted.map(|it| event(&it.history_id, it)));
        cursor = page.next;
        if !events.is_empty() || passed_on.is_none_or(|when| when.elapsed() > QUIET_PAGE_EVERY) {
            pages.send(Page { events, through: cursor.clone() }).await?;
            passed_on = Some(Instant::now());
        }
        if page.caught_up {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

/// The workers' own transactions are left out, or each delivery would cause another.
fn is_wanted(transaction: &Transaction, kinds: &[String]) -> bool {
    let is_named =
        |object: &String| kinds.iter().any(|kind| ObjectId::kind_of(object) == Some(kind));
    let changed = || transaction.entries.iter().any(|entry| is_named(&entry.object));
    ObjectId::kind_of(&transaction.object) != Some(lease::KIND)
        && (kinds.is_empty() || is_named(&transaction.object) || changed())
}

async fn read_changes(
    client: &Client,
    kinds: &[String],
    member: &str,
    cursor: &str,
    pages: &Sender<Page>,
) -> Result<()> {
    let kinds = Vec::from_iter(kinds.iter().map(String::as_str));
    let options = WatchOptions { after: Some(cursor), member: Some(member) };
    let mut stream = client.watch(&kinds, options).await?;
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
