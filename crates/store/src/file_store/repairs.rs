//! Repairs as the replica's thread sees them. It lists the damage and carries copies to and from
//! the peers; the saver does the rest.

use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Damage, Health, HistoryCopy, Part, Repairs, Shared, StoreResult};

use super::FileStore;
use crate::lost_keys::{LostKeys, Question};
use crate::repair::{COPY_BYTES_MAX, PeerCopy};
use crate::saver::Job;

/// Each may be as large as a block.
const ANSWERS_KEPT: usize = 16;

impl FileStore {
    /// Sets the saver to find them, if it has not.
    pub(super) fn keys_for(&mut self, question: Question) -> StoreResult<Option<LostKeys>> {
        self.take_reports()?;
        // An answer for one who knew less will do, so a long search outlasts the export that began it.
        let will_do = |asked: &Question| {
            asked.block == question.block && asked.known.bytes <= question.known.bytes
        };
        if let Some((_, keys)) = self.answers.iter().find(|(asked, _)| will_do(asked)) {
            return Ok(keys.clone());
        }
        if self.answers.len() >= ANSWERS_KEPT {
            let Some(oldest) = self.answers.iter().position(|(_, keys)| keys.is_some()) else {
                return Ok(None);
            };
            self.answers.remove(oldest);
        }
        self.answers.push((question.clone(), None));
        self.saver.send(Job::Search(question)).map(|()| None)
    }
}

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

    fn copy(&self, range: Range<u64>) -> HistoryCopy {
        let range = range.start..range.end.min(range.start.saturating_add(COPY_BYTES_MAX));
        let history = &self.live.history;
        let summaries = history.files().summaries_over(&range, history.written().blocks);
        let (bytes, summaries) = (history.copy(range).into(), encode(&summaries).into());
        HistoryCopy { bytes, applied: history.end(), summaries }
    }

    fn questions(&self) -> Vec<Bytes> {
        self.questions.iter().map(|question| encode(question).into()).collect()
    }

    fn answer(&mut self, question: &[u8]) -> StoreResult<Option<Bytes>> {
        let Ok(question) = decode::<Question>(question) else { return Ok(None) };
        Ok(self.keys_for(question.clone())?.map(|keys| encode(&(question, keys)).into()))
    }

    fn take_answer(&mut self, answer: &[u8]) -> StoreResult<()> {
        decode(answer).map_or(Ok(()), |(question, keys)| self.saver.send(Job::Keys(question, keys)))
    }

    fn take_copy(
        &mut self,
        peer: u8,
        range: Range<u64>,
        copy: HistoryCopy,
        shared: Shared,
    ) -> StoreResult<()> {
        self.saver.send(Job::Copy(PeerCopy::new(peer, range, copy, shared)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worn::{add, open, wait_until};

    /// The saver may report a finding repaired while the job for it is still on its way.
    #[test]
    fn a_job_that_outlives_its_finding_does_not_ask_the_peers_unheard() {
        let dir = tempfile::tempdir().unwrap();
        let mut store = open(dir.path()).store;
        add(&mut store, 1..2);
        store.live.history.files().overwrite(b"rot", 300).unwrap();
        store.saver.send(Job::Repair(Part::History(0))).unwrap();
        store.repair(Damage { part: Part::History(300), what: "a read met it".into() }).unwrap();
        wait_until(|| {
            store.poll_repairs().unwrap();
            store.health().repairs.iter().any(|repair| repair.wanted.is_some())
        });
    }
}
