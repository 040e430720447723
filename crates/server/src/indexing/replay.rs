//! Reads changes from history again, for watchers whose place is older than what a shard remembers.
//!
//! That reads every member's entries, so few replays run at once, and the latest are kept: after a
//! restart, all watchers want the same few seconds.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use hopwire_indexer::{Audiences, ChangeLog, Refusal};
use hopwire_model::{HistoryId, KeyRange};
use hopwire_protocol::Failure;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;

use super::source::Source;

/// It leaves half of the storage threads for other work.
const AT_ONCE: usize = 2;
const KEPT_MAX: usize = 1024;

pub struct Replays {
    source: Source,
    turns: Arc<Semaphore>,
    /// Oldest first.
    kept: RefCell<VecDeque<(KeyRange, Rc<ChangeLog>)>>,
    bytes_max: usize,
}

impl Replays {
    pub fn new(source: Source, bytes_max: usize) -> Self {
        Self { source, turns: Semaphore::new(AT_ONCE).into(), kept: RefCell::default(), bytes_max }
    }

    pub fn bytes(&self) -> usize {
        self.kept.borrow().iter().map(|(_, log)| log.bytes()).sum()
    }

    /// A log that continues `after`, and may end before `until`.
    pub async fn log_after(
        self: &Rc<Self>,
        keys: KeyRange,
        audiences: &Audiences,
        (after, until): (HistoryId, HistoryId),
    ) -> Result<Rc<ChangeLog>, Refusal> {
        let find = || {
            let kept = self.kept.borrow();
            let found =
                kept.iter().rfind(|(it, log)| *it == keys && log.continues(after, audiences));
            found.map(|(_, log)| log.clone())
        };
        if let Some(log) = find() {
            return Ok(log);
        }
        let turn = self.turns.clone().acquire_owned().await;
        if let Some(log) = find() {
            return Ok(log);
        }
        // A task of its own, so that one which outlasts its question serves the next.
        let (replays, audiences) = (self.clone(), audiences.clone());
        let replayed = spawn_local(async move {
            let _turn = turn;
            replays.replay(keys, audiences, (after, until)).await
        });
        match replayed.await {
            Ok(Ok(log)) => Ok(log),
            Ok(Err(Failure::ArchiveUnavailable(_))) => Err(Refusal::ArchiveUnavailable),
            _ => Err(Refusal::Behind),
        }
    }

    async fn replay(
        &self,
        keys: KeyRange,
        audiences: Audiences,
        span @ (after, _): (HistoryId, HistoryId),
    ) -> Result<Rc<ChangeLog>, Failure> {
        let mut batch =
            self.source.changes(keys, audiences.kinds().cloned().collect(), span).await?;
        self.source.add_former_states(&mut batch.changes, &audiences).await?;
        let mut log = ChangeLog::new(audiences, after);
        log.extend(&batch.changes, batch.through);
        let log = Rc::new(log);
        self.kept.borrow_mut().push_back((keys, log.clone()));
        while self.bytes() > self.bytes_max || self.kept.borrow().len() > KEPT_MAX {
            self.kept.borrow_mut().pop_front();
        }
        Ok(log)
    }
}
