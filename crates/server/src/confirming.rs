//! Holds an operator's evidence against the disks, after reboots or a restore have closed the cluster.
//!
//! The directory judges a time by itself, but only to within 2 s. So whatever names an exact point of
//! the history is first looked up here.

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::{Catalog, ClosureName, Evidence, Landmark, Mismatch, Unconfirmed};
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
    pub closure: ClosureName,
    pub last_served: Time,
    /// The operator accepts what a wall clock's time would hide, and that a restore lacks this much more.
    pub accepted_loss: Option<Duration>,
    /// The cluster has given these out, so the disks must have each that names a transaction.
    pub identifiers: Vec<HistoryId>,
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
    let (node, name) = (NodeHandle::new(host.clone()), confirmation.closure);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if !host.node.is_proven()
            || Touch::current(&host).is_none()
            || !matches!(ask(&node, Request::Refresh).await, Answer::Directory(Ok(())))
        {
            continue;
        }
        let Some(&closure) = node.catalog().unconfirmed() else {
            return info!("ignoring --closure {name}, since the cluster needs no confirmation");
        };
        if closure.name != name {
            return warn!(
                "ignoring --closure {name} and its evidence, since this is another closure; find out anew \
                 when the cluster last served, and see `hopwire status`"
            );
        }
        if closure.is_refuted() {
            return error!("--last-served cannot confirm these disks: {}", Mismatch::LostLandmark);
        }
        match confirmation.examine(&closure, &node).await {
            Ok(evidence) => {
                host.node.handle_evidence(name, evidence, clock::now());
                return host.pool.announce(clock::now());
            }
            Err(answer) => {
                warn!(?answer, "cannot check --last-served yet; see `hopwire status`");
                tokio::time::sleep(READ_WITHIN).await;
            }
        }
    }
}

impl Confirmation {
    /// Returns what the directory is to judge, or else the answer that ended the search.
    async fn examine(&self, closure: &Unconfirmed, node: &NodeHandle) -> Result<Evidence, Answer> {
        let last_served = self.last_served;
        let word = match self.accepted_loss {
            Some(accepted) => Evidence::Loss { last_served, accepted },
            None => Evidence::LastServed(last_served),
        };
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
        // Any later one lies within the loss that is accepted.
        for &id in self.identifiers.iter().filter(|it| closure.reaches(it.time)) {
            if id != HistoryId::cut_at(id.time) && !has_transaction(id, node).await? {
                return Ok(Evidence::LostTransaction(id));
            }
        }
        let is_unfounded = self.identifiers.is_empty() && self.accepted_loss.is_none();
        Ok(if is_unfounded { Evidence::WallClock } else { word })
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
        match closure.map(|it| (it, it.mismatch())) {
            Some((_, Some(mismatch))) => error!("the cluster stays closed: {mismatch}"),
            Some((Unconfirmed { is_restored: true, .. }, None)) => warn!(
                "the cluster is closed, since it was restored; `hopwire status` says how to confirm its history"
            ),
            Some((Unconfirmed { rebooted: group, .. }, None)) => warn!(
                %group,
                "the cluster is closed, since that group's machines have rebooted and may have gone back \
                 in time; `hopwire status` says how to confirm its history"
            ),
            None => info!("an operator has confirmed where the cluster's history ends"),
        }
    }
}
