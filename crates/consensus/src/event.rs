//! What a replica asks of its owner.

use bytes::Bytes;
use hopwire_model::{Checkpoint, LogWrite, NodeId};

use crate::Message;

/// To be obeyed in order.
#[derive(Debug)]
pub enum Event {
    /// May be lost, delayed, duplicated or reordered.
    Send { to: NodeId, message: Message },
    /// Write it after all earlier writes, sync, and call [`crate::Group::handle_synced`].
    Write(LogWrite),
    /// The next committed entry. Never empty.
    Apply(Bytes),
    /// This replica leads and has applied its whole log. Until `Follow`, the entries that it
    /// proposes are applied in that order with nothing between them.
    Lead,
    /// It has stopped leading, or is handing over. What it proposed may or may not commit.
    Follow,
    /// A peer's checkpoint has replaced the store. Load its memory before touching the store.
    Restore(Checkpoint),
    /// Begin a checkpoint now, of the state after the entries applied so far. The owner fills in
    /// its memory.
    Checkpoint(Checkpoint),
}
