//! A controller's leases, as its committed log has them.

use hopwire_model::{Entry, HistoryStore, KeyRange, ObjectId, StoreResult, Time};
use hopwire_protocol::{Lease, LeaseTable, Standing};
use serde::{Deserialize, Serialize};

use super::StateMachine;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseCommand {
    /// Extends all that are being renewed.
    Renew(Time),
    /// Leases the latest version of an object on which no append is pending.
    Grant(ObjectId),
    /// Renews it no more, since a writer is waiting.
    Recall(ObjectId),
    /// Renews it no more, since it is not wanted.
    Retire(ObjectId),
    /// Forgets one whose end has passed. The closed timestamp keeps its promise from then on.
    Release(ObjectId),
}

impl StateMachine {
    /// The child's. Each keeps its end, and the parent's renewals no longer extend the copies that
    /// nodes have of them.
    pub(super) fn split_leases(&mut self, keys: KeyRange) -> LeaseTable {
        let table = &mut self.leases;
        let leases = table.leases.extract_if(.., |object, _| keys.contains(object.key())).collect();
        table.epoch += 1;
        LeaseTable { epoch: 0, end: table.end, leases }
    }

    pub(super) fn apply_to_leases(
        &mut self,
        command: &LeaseCommand,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<()> {
        let table = &mut self.leases;
        let mut stop_renewing = |object, standing: fn(Time) -> Standing| {
            if let Some(lease) = table.leases.get_mut(object) {
                lease.standing = standing(lease.standing.end(table.end));
            }
        };
        match command {
            LeaseCommand::Renew(end) => {
                table.end = table.end.max(*end);
                return Ok(());
            }
            LeaseCommand::Grant(object) => {
                if let Some(Entry { seq, history_id, version, .. }) = archive.head(object)? {
                    let (since, standing) = (history_id.time, Standing::Renewed);
                    let lease =
                        Lease { seq, since, version, standing, deployment: self.deployment };
                    table.leases.insert(object.clone(), lease);
                }
            }
            LeaseCommand::Recall(object) => stop_renewing(object, Standing::Recalled),
            LeaseCommand::Retire(object) => stop_renewing(object, Standing::Retired),
            LeaseCommand::Release(object) => {
                let end = table.leases.remove(object).map(|lease| lease.standing.end(table.end));
                self.closed_timestamp = self.closed_timestamp.max(end.unwrap_or_default());
            }
        }
        table.epoch += 1;
        Ok(())
    }
}
