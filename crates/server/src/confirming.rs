//! Holds an operator's evidence against the disks, after reboots have closed the cluster.
//!
//! The directory judges a time by itself, but only to within 2 s. So whatever names an exact point of
//! the history is first looked up here.

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::{Catalog, Evidence, Landmark, Unconfirmed};
use hopwire_machine::clock;
use hopwire_model::{HistoryId, KeyRange, Time};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Reader, SCAN_PAGE_BYTES, Scan};
use tracing::{error, info, warn};

use crate::handle::{NodeHandle, Touch};
use crate::host::Host;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const READ_WITHIN: Duration = Duration::from_secs(5);

/// The operator's evidence of when the cluster last served.
#[derive(Clone, Debug)]
pub struct Confirmation {
    /// As they were typed, by which those that are left over from the last start are known.
    pub flags: String,
    pub last_served: Time,
    /// The cluster has answered these, so the disks must have them.
    pub transactions: Vec<HistoryId>,
    pub backup: Option<BackupEnd>,
}

/// How far a backup has come. That can show that disks are too old, but never that they are whole,
/// since the cluster may have served after the backup stopped.
#[derive(Clone, Copy, Debug)]
pub struct BackupEnd {
    pub time: Time,
    pub landmark: Option<Landmark>,
}

/// The closure that the log last told of.
#[derive(Default)]
pub struct ClosureReport(Option<Unconfirmed>);

/// It concerns only a closure that is in force by when this node can tell the time.
pub async fn confirm(host: Arc<Host>, confirmation: Confirmation) {
    let node = NodeHandle::new(host.clone());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if !host.node.is_proven()
            || Touch::current(&host).is_none()
            || !matches!(ask(&node, Request::Refresh).await, Answer::Directory(Ok(())))
        {
            continue;
        }
        let Some(&closure) = node.catalog().unconfirmed() else {
            return info!(
                "ignoring {}, since the cluster needs no confirmation",
                confirmation.flags
            );
        };
        match confirmation.examine(&closure, &node).await {
            Ok(evidence) => {
                host.node.handle_evidence(evidence, clock::now());
                return host.pool.announce(clock::now());
            }
            Err(answer) => {
                warn!(?answer, "cannot check {} yet; see `hopwire status`", confirmation.flags);
                tokio::time::sleep(READ_WITHIN).await;
            }
        }
    }
}

impl Confirmation {
    /// Returns what the directory is to judge, or else the answer that ended the search.
    async fn examine(&self, closure: &Unconfirmed, node: &NodeHandle) -> Result<Evidence, Answer> {
        let word = Evidence::LastServed(self.last_served);
        let times = [Some(word), self.backup.map(|it| Evidence::Backup(it.time))];
        // No controller could be asked about a time that the cluster has yet to reach.
        if let Some(refused) = times.into_iter().flatten().find(|&it| closure.check(it).is_err()) {
            return Ok(refused);
        }
        if let Some(landmark) = self.backup.and_then(|it| it.landmark) {
            match ask(node, Request::Compare(landmark)).await {
                Answer::Compared(it) if it.is_lacking => return Ok(Evidence::LostLandmark),
                Answer::Compared(_) => {}
                other => return Err(other),
            }
        }
        for &id in &self.transactions {
            if !has_transaction(id, node).await? {
                return Ok(Evidence::LostTransaction(id));
            }
        }
        Ok(word)
    }
}

async fn has_transaction(id: HistoryId, node: &NodeHandle) -> Result<bool, Answer> {
    let scan = Scan::Stretch { after: id.previous(), bytes: SCAN_PAGE_BYTES };
    let read = Request::Read {
        query: Query::Scan(KeyRange::ALL, scan),
        at: Some(id),
        priority: Priority::FIRST,
        timeout: READ_WITHIN,
        reader: Reader::unlimited(),
    };
    match ask(node, read).await {
        Answer::Found { found: Found::Stretch { stretch, .. }, .. } => {
            Ok(stretch.rows().is_ok_and(|rows| !rows.is_empty()))
        }
        other => Err(other),
    }
}

async fn ask(node: &NodeHandle, request: Request) -> Answer {
    node.ask_for(Box::new(()), None, request).await
}

impl ClosureReport {
    pub fn update(&mut self, catalog: &Catalog) {
        let closure = catalog.unconfirmed().copied();
        if std::mem::replace(&mut self.0, closure) == closure {
            return;
        }
        match closure.map(|it| (it.rebooted, it.mismatch())) {
            Some((_, Some(mismatch))) => error!("the cluster stays closed: {mismatch}"),
            Some((group, None)) => warn!(
                %group,
                "the cluster is closed, since that group's machines have rebooted and may have gone back \
                 in time; restart one node with --last-served TIME"
            ),
            None => info!("an operator has confirmed where the cluster's history ends"),
        }
    }
}
