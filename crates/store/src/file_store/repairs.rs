//! Repairs as the replica's thread sees them. It lists the damage and carries copies to and from
//! the peers; the saver does the rest.

use std::ops::Range;

use bytes::Bytes;
use hopwire_model::{Damage, Health, Part, Repairs, StoreResult};

use super::FileStore;
use crate::repair::{COPY_BYTES_MAX, PeerCopy};
use crate::saver::Job;

impl Repairs for FileStore {
    fn repair(&mut self, damage: Damage) -> StoreResult<()> {
        let part = damage.part;
        if part != Part::Other && self.findings.add(damage) && !matches!(part, Part::Log(_)) {
            self.saver.send(Job::Repair(part))?;
        }
        Ok(())
    }

    fn poll_repairs(&mut self) -> StoreResult<()> {
        // Once consensus has written the log again, the damaged segment is not needed.
        let parts = self.findings.health.repairs.iter().map(|repair| repair.damage.part);
        let left_behind =
            parts.filter(|&part| matches!(part, Part::Log(n) if !self.log.is_needed(n)));
        for part in left_behind.collect::<Vec<_>>() {
            self.findings.note_repaired(part);
        }
        self.take_reports()
    }

    fn health(&self) -> Health {
        self.findings.health.clone()
    }

    fn copy(&self, range: Range<u64>) -> Bytes {
        let end = range.end.min(range.start.saturating_add(COPY_BYTES_MAX));
        self.live.history.copy(range.start..end).into()
    }

    fn take_copy(&mut self, peer: u8, range: Range<u64>, bytes: Bytes) -> StoreResult<()> {
        self.saver.send(Job::Copy(PeerCopy { peer, range, bytes }))
    }
}
