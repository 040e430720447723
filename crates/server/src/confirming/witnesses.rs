//! Keeps a confirmation waiting until the controllers could have shown each other's losses.
//!
//! If all three disks of a controller have forgotten their half of a transaction, only the other participant
//! knows. A group that restarts does not wait for one that is down, or two dead machines would stop every
//! controller. But such disks come with a closure, and then an operator is present to start those machines.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hopwire_directory::{Catalog, ClosureName, Evidence, Mismatch, since};
use hopwire_machine::clock;
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Status};
use tokio::time::sleep;
use tracing::warn;

use super::{LOOK_EVERY, ask};
use crate::handle::NodeHandle;
use crate::host::Host;

/// A busy node may miss a survey, and each complaint is an entry in the log of changes.
const COMPLAIN_AFTER: Duration = Duration::from_secs(5);
/// A group asks each node that it has not heard several times in this.
const ROLL_CALL_TAKES: Duration = Duration::from_secs(1);

/// It also returns if the closure `name` has ended.
pub async fn await_all(host: &Arc<Host>, name: ClosureName) {
    let (node, mut named) = (NodeHandle::new(host.clone()), None);
    let mut complain_at = Instant::now() + COMPLAIN_AFTER;
    while node.catalog().unconfirmed().is_some_and(|it| it.name == name) {
        if let Answer::Survey(statuses) = ask(&node, Request::Survey).await {
            let catalog = node.catalog();
            let Some(controller) = first_unheard(&statuses, &catalog) else {
                return sleep(ROLL_CALL_TAKES).await;
            };
            if Instant::now() >= complain_at && named != Some(controller) {
                (named, complain_at) = (Some(controller), Instant::now() + COMPLAIN_AFTER);
                warn!("--last-served must wait: {}", Mismatch::Unheard(controller));
                if catalog.may_use(since::AWAITED_WITNESSES) {
                    host.node.handle_evidence(name, Evidence::Unheard(controller), clock::now());
                    host.pool.announce(clock::now());
                }
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Every commit is on two replicas, so one may be silent. A revoked machine will never answer.
fn first_unheard(statuses: &[Status], catalog: &Catalog) -> Option<ControllerId> {
    catalog.placement().controllers().find(|&controller| {
        let is_heard = |node: NodeId| {
            statuses.iter().any(|it| it.node == node && it.replica(controller).is_some())
        };
        let replicas = catalog.placement().replicas(controller).serving.nodes();
        let silent = Vec::from_iter(replicas.filter(|&node| !is_heard(node)));
        silent.len() > 1 && silent.iter().any(|&node| catalog.is_admitted(node))
    })
}
