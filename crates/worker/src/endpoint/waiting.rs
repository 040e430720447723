//! Reads an endpoint's waiting calls from the cluster, in one pass after another.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_client::{Client, Cursor, Error, ListPage, Listed, Search};
use hopwire_model::ObjectId;
use hopwire_model::schema::{Kind, Type};
use serde::Deserialize;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, sleep};

const INDEX: &str = "waiting";
const PAGE_CALLS: u32 = 1000;
const NEWEST_CALLS: u32 = 100;
const PAUSE_AFTER_A_PAGE: Duration = Duration::from_millis(50);
const LOOK_FOR_DEPLOYMENT_EVERY: Duration = Duration::from_secs(1);
/// The nodes try an index again this long after they have dropped it.
const WITHOUT_INDEX_FOR: Duration = Duration::from_secs(600);

pub struct Page {
    pub calls: Vec<Listed>,
    pub read: Instant,
    pub ends_pass: bool,
    pub declared: Arc<Declared>,
}

/// What the programs in force say, which a deployment or a rollback can change.
pub struct Declared {
    /// The type of the endpoint's answers.
    pub returns: Arc<Type>,
    kinds: Vec<Kind>,
}

impl Declared {
    pub fn can_post(&self, message: &str, to: &str) -> bool {
        let kind = self.kinds.iter().find(|kind| Some(&*kind.name) == ObjectId::kind_of(to));
        kind.and_then(|kind| kind.message(message)).is_some_and(|message| message.posted)
    }
}

/// Sends the pages, oldest call first, until the cluster fails or nobody takes them.
pub async fn read(client: Client, endpoint: String, pages: Sender<Page>) -> Result<Infallible> {
    let kind = format!("{endpoint}_call");
    let (mut version, mut looked) = (client.catalog_version().await?, Instant::now());
    let mut declared = declared_for(&client, &endpoint, &kind).await?;
    let (mut after, mut index_dropped) = (None::<String>, None::<Instant>);
    loop {
        if looked.elapsed() >= LOOK_FOR_DEPLOYMENT_EVERY {
            let latest = client.catalog_version().await?;
            if latest != version {
                declared = declared_for(&client, &endpoint, &kind).await?;
            }
            (version, looked) = (latest, Instant::now());
        }
        let cursor = Cursor { after: after.as_deref(), limit: Some(PAGE_CALLS), at: None };
        let page = match index_dropped {
            None => page_of_index(&client, &kind, cursor).await,
            Some(_) => client.list(&kind, cursor).await,
        };
        // Only ending calls can make the index fit again. A plain listing finds them too, but it is
        // slower, since it passes over the calls that have lately ended.
        if page
            .as_ref()
            .is_err_and(|it| it.problem().is_some_and(|it| it.code == "index_too_large"))
        {
            tracing::warn!(endpoint, "too many calls are waiting for their index to hold them");
            (after, index_dropped) = (None, Some(Instant::now()));
            continue;
        }
        let (page, read) = (page?, Instant::now());
        after = page.next;
        let ends_pass = after.is_none();
        index_dropped.take_if(|when| ends_pass && when.elapsed() >= WITHOUT_INDEX_FOR);
        pages
            .send(Page { calls: page.objects, read, ends_pass, declared: declared.clone() })
            .await?;
        sleep(PAUSE_AFTER_A_PAGE).await;
    }
}

/// Each page but the first comes with the newest calls, which would otherwise wait for a whole pass.
async fn page_of_index(client: &Client, kind: &str, cursor: Cursor<'_>) -> Result<ListPage, Error> {
    let (rising, falling) = (Search::default(), Search { descending: true, ..Search::default() });
    let page = client.page(kind, INDEX, &rising, cursor);
    if cursor.after.is_none() {
        return page.await;
    }
    let from_the_end = Cursor { limit: Some(NEWEST_CALLS), ..Cursor::default() };
    let (mut page, newest) =
        tokio::try_join!(page, client.page(kind, INDEX, &falling, from_the_end))?;
    page.objects.extend(newest.objects);
    Ok(page)
}

async fn declared_for(client: &Client, endpoint: &str, name: &str) -> Result<Arc<Declared>> {
    let programs = client.programs().await?;
    let kinds = programs["programs"].as_array().into_iter().flatten();
    let kinds = kinds.filter_map(|program| program["kinds"].as_array()).flatten();
    let kinds = kinds.map(Kind::deserialize).collect::<Result<Vec<_>, _>>()?;
    let kind = kinds.iter().find(|kind| kind.name == name);
    let answer = kind.and_then(|kind| kind.message("answer")?.parameters.first());
    let answer = answer.with_context(|| format!("no program declares the endpoint {endpoint}"))?;
    Ok(Declared { returns: answer.r#type.clone().into(), kinds }.into())
}
