//! After a run: reading the whole history of every object that a request meant to change, all at
//! one cut, and holding it against the answers. Nothing is sampled.

mod judge;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Page};
use rand::seq::SliceRandom;
use tokio::time::timeout;

pub use judge::Findings;
use judge::{History, Judge};

use crate::drive::{Nodes, Run};
use crate::job::Object;
use crate::progress::Progress;

const READERS: usize = 768;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Within what a node serves at once, so a shorter page is the last.
const PAGE_ENTRIES: u32 = 500;

struct Check {
    run: Arc<Run>,
    objects: Vec<Object>,
    next: AtomicUsize,
    cut: String,
    clients: Vec<Vec<Client>>,
    judge: Mutex<Judge>,
}

/// `sole_writer` is the prefix of all this process's keys, if nobody else can reach the cluster.
pub async fn check(nodes: &Nodes, run: Arc<Run>, sole_writer: Option<String>) -> Result<Findings> {
    let clients = nodes.patient_clients()?;
    let check = Arc::new(Check {
        objects: named_objects(&run),
        next: AtomicUsize::new(0),
        cut: clients[0][0].now().await.context("the check could not get a cut to read at")?,
        judge: Mutex::new(Judge::new(run.clone(), sole_writer)),
        clients,
        run,
    });
    let total = check.objects.len();
    let mut progress = Progress::new("checking", total as u64);
    let mut readers = std::pin::pin!(try_join_all((0..READERS).map(|reader| {
        let task = tokio::spawn(check.clone().read_histories(reader));
        async { task.await? }
    })));
    loop {
        if let Ok(finished) = timeout(PROGRESS_INTERVAL, &mut readers).await {
            finished?;
            break;
        }
        progress.update(check.next.load(Relaxed).saturating_sub(READERS) as u64, "");
    }
    progress.finish(&format!("checked {total} histories"));
    Ok(check.judge().conclude())
}

/// Every object that some request would have appended to, once each, shuffled across controllers.
fn named_objects(run: &Run) -> Vec<Object> {
    let mut objects = Vec::new();
    let mut distinct = 1 << 20;
    for (request, record) in run.records() {
        objects.extend(record.trade.appends(request).map(|(object, _)| object));
        // A long run names each account many times over.
        if objects.len() > 2 * distinct {
            objects.sort_unstable();
            objects.dedup();
            distinct = distinct.max(objects.len());
        }
    }
    objects.sort_unstable();
    objects.dedup();
    objects.shuffle(&mut rand::rng());
    objects
}

impl Check {
    async fn read_histories(self: Arc<Self>, reader: usize) -> Result<()> {
        while let Some(&object) = self.objects.get(self.next.fetch_add(1, Relaxed)) {
            let controller = self.run.population.controller(object.firm());
            let replicas = &self.clients[usize::from(controller)];
            self.read_history(&replicas[reader % replicas.len()], object).await?;
        }
        Ok(())
    }

    async fn read_history(&self, client: &Client, object: Object) -> Result<()> {
        let id = object.id(&self.run.population, &self.run.name);
        let mut history = History::of(object);
        loop {
            let after = history.length();
            let page = Page { after, limit: Some(PAGE_ENTRIES), at: Some(&self.cut) };
            let entries = (client.history_page(&id, page).await)
                .with_context(|| format!("the check could not read {id}, so nothing is proven"))?;
            let mut judge = self.judge();
            entries.iter().for_each(|entry| judge.examine(&mut history, entry));
            // A history that does not move on has been found wrong already.
            if entries.len() < PAGE_ENTRIES as usize || history.length() <= after {
                judge.close(&history, &self.cut);
                return Ok(());
            }
        }
    }

    fn judge(&self) -> std::sync::MutexGuard<'_, Judge> {
        self.judge.lock().expect("the judge does not panic")
    }
}
