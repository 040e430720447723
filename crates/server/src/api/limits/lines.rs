//! A line for each caller, in which its requests wait to do something one at a time.

use std::collections::HashMap;
use std::sync::Arc;

use hopwire_model::Caller;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// Entries stay: there are no more of them than tokens.
#[derive(Default)]
pub struct Lines(Mutex<HashMap<Caller, Arc<tokio::sync::Mutex<()>>>>);

impl Lines {
    /// The request is at the front of its caller's line until it drops what this returns.
    pub async fn reach_front(&self, caller: &Caller) -> OwnedMutexGuard<()> {
        let line = self.0.lock().entry(caller.clone()).or_default().clone();
        line.lock_owned().await
    }
}
