//! What the generator and the figures need of a transaction, whichever program it is for.

use std::time::Duration;

use super::{FirmNo, Population, RequestNo};

pub trait Transaction: Clone + Send + 'static {
    fn is_hot(&self) -> bool;

    /// The firm that sends it, unless the operator does.
    fn member(&self) -> Option<FirmNo> {
        None
    }

    fn may_commit(&self) -> bool;

    fn may_be_refused(&self, code: &str) -> bool;

    /// The date, since 1970, of the dated id that it would create.
    fn creates_an_id_dated(&self) -> Option<Duration> {
        None
    }

    /// Every controller that it may need, each once.
    fn controllers(&self, population: &Population) -> Vec<u16>;
}

/// Draws the transactions of one generator thread.
pub trait Source: 'static {
    type Transaction: Transaction;

    fn arriving_together(&self) -> u32 {
        1
    }

    /// The cluster's time since 1970, as last told at `now` into the run.
    fn hear_time(&mut self, _time: Duration, _now: Duration) {}

    fn next(&mut self, me: RequestNo, now: Duration) -> Self::Transaction;

    /// Once a commit is acknowledged, later transactions may use what it created.
    fn note_commit(&mut self, me: RequestNo, transaction: &Self::Transaction, now: Duration);
}
