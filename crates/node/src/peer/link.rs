//! The way to one node: the frames that wait for it, and the connections that lead there.
//!
//! There is usually one connection. There are two when both ends dial at once, or when one end dials
//! again before the other has noticed. All are read, and both ends write to the same one, so that
//! acknowledgements need no packets of their own.

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use hopwire_controller::machine_at;
use hopwire_directory::CatalogVersion;
use hopwire_model::Moment;
use tokio::task::Id;

use super::clog::Clog;
use super::halves::Writer;
use super::handshake::ProcessId;
use crate::metrics::Metrics;
use crate::{clock, frame};

/// A frame is taken while less than this waits in frames of its own sort, whatever its size.
const QUEUE_BYTES_MAX: usize = 8 << 20;
/// A continuation or a prepare can be larger than the whole queue. Such frames are counted apart,
/// so that they neither wait for room behind small ones nor shut the heartbeats out.
const LARGE_FRAME_BYTES: usize = QUEUE_BYTES_MAX / 2;
const LARGE_QUEUE_BYTES_MAX: usize = frame::PAYLOAD_BYTES_MAX;
/// Any member can make its prepares, results, copies and pages larger than this. So those are counted
/// apart too, and shut out no heartbeat or vote.
const BULKY_FRAME_BYTES: usize = 64 << 10;
/// So are bulky programs, of any size, which it can send to every node. One that finds no room is
/// launched again.
const PROGRAM_QUEUE_BYTES_MAX: usize = 16 << 20;
const IDLE_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cargo {
    Program,
    Other,
}

#[derive(Default)]
pub struct Link {
    /// Whole frames.
    queue: Vec<u8>,
    /// How much of the queue is large frames.
    large_bytes: usize,
    /// How much else is bulky programs,
    program_bytes: usize,
    /// and other bulky frames.
    bulky_bytes: usize,
    /// The favoured one last, as of the last flush.
    connections: Vec<Connection>,
    clog: Clog,
    pub failed_dials: u32,
    pub is_dialling: bool,
    pub is_unflushed: bool,
    pub is_cut: bool,
    /// The machine that has claimed the seat, though the catalog does not say so yet.
    pub claimant: Option<u64>,
}

/// The writing half of a connection. Dropping it ends the connection.
pub struct Connection {
    /// The task that reads the other half.
    id: Id,
    pub far_end: FarEnd,
    writer: Writer,
    /// When it was opened or, if the other end does the choosing, when it was last heard on.
    pub favoured_at: Rc<Cell<Moment>>,
    /// Frames that were begun on this connection, and so cannot go on another.
    batch: Vec<u8>,
    written: usize,
    /// All that the socket has ever taken.
    taken: u64,
}

/// A process, and the address at which it was found.
pub struct FarEnd {
    pub address: Rc<str>,
    pub process: ProcessId,
    /// As it said, if it was the caller.
    pub seated_in: CatalogVersion,
}

impl Link {
    /// False if the frame was dropped.
    pub fn enqueue(&mut self, frame: &[u8], cargo: Cargo) -> bool {
        let mut small_bytes =
            self.queue.len() - self.large_bytes - self.program_bytes - self.bulky_bytes;
        let (waiting, most) = match frame.len() {
            bytes if cargo == Cargo::Program && bytes > BULKY_FRAME_BYTES => {
                (&mut self.program_bytes, PROGRAM_QUEUE_BYTES_MAX)
            }
            bytes if bytes > LARGE_FRAME_BYTES => (&mut self.large_bytes, LARGE_QUEUE_BYTES_MAX),
            bytes if bytes > BULKY_FRAME_BYTES => (&mut self.bulky_bytes, QUEUE_BYTES_MAX),
            _ => (&mut small_bytes, QUEUE_BYTES_MAX),
        };
        let has_room = *waiting < most;
        if has_room {
            *waiting += frame.len();
            self.queue.extend_from_slice(frame);
        }
        has_room
    }

    pub fn has_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    #[cfg(test)]
    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    pub fn may_dial(&self) -> bool {
        self.connections.is_empty() && !self.is_dialling
    }

    /// An address has one process, so whichever had it before is not heard again.
    pub fn add(&mut self, connection: Connection) {
        self.failed_dials = 0;
        let FarEnd { address, process, .. } = &connection.far_end;
        self.connections.retain(|Connection { far_end, .. }| {
            far_end.address != *address || far_end.process == *process
        });
        self.connections.push(connection);
    }

    pub fn far_end(&self, id: Id) -> Option<&FarEnd> {
        self.connections.iter().find(|connection| connection.id == id).map(|it| &it.far_end)
    }

    /// Whether that was the last connection.
    pub fn remove(&mut self, id: Id) -> bool {
        let before = self.connections.len();
        self.connections.retain(|connection| connection.id != id);
        before > 0 && self.connections.is_empty()
    }

    pub fn keep_only(&mut self, address: &str) {
        self.connections.retain(|connection| *connection.far_end.address == *address);
    }

    pub fn keep_only_machine(&mut self, machine: u64) {
        self.connections.retain(|connection| machine_at(&connection.far_end.address) == machine);
    }

    /// Whether that leaves frames with no way to go. If so, they are dropped as stale.
    pub fn dial_failed(&mut self) -> bool {
        let is_stuck = self.connections.is_empty() && self.has_waiting();
        if is_stuck {
            self.failed_dials = self.failed_dials.saturating_add(1);
            self.queue = Vec::new();
            (self.large_bytes, self.program_bytes, self.bulky_bytes) = (0, 0, 0);
        }
        is_stuck
    }

    /// Pending while a socket is full. New frames go on the favoured connection, and to the machine
    /// at `address` if they can, so that a replaced machine that comes back cannot divert them.
    /// Only one that a newer catalog than `yields_above` seats elsewhere goes before that.
    pub fn poll_flush(
        &mut self,
        address: &str,
        yields_above: Option<CatalogVersion>,
        context: &mut Context<'_>,
        metrics: &Metrics,
    ) -> Poll<()> {
        self.connections.sort_by_key(|Connection { far_end, favoured_at, .. }| {
            let is_claimant = self.claimant.is_some_and(|it| it == machine_at(&far_end.address));
            let is_known = *far_end.address == *address;
            let is_later = !is_known && yields_above.is_some_and(|own| far_end.seated_in > own);
            (is_claimant, is_later, is_known, favoured_at.get())
        });
        let Some((favoured, others)) = self.connections.split_last_mut() else {
            return Poll::Ready(());
        };
        // They finish what they have begun. Nothing waits for that, since one may be dead.
        let mut finished = Poll::Ready(());
        for other in others.iter_mut().filter(|other| !other.batch.is_empty()) {
            if other.poll_finish_batch(context, metrics).is_pending() {
                finished = Poll::Pending;
            }
        }
        loop {
            ready!(favoured.poll_finish_batch(context, metrics));
            if self.queue.is_empty() {
                return finished;
            }
            std::mem::swap(&mut self.queue, &mut favoured.batch);
            (self.large_bytes, self.program_bytes, self.bulky_bytes) = (0, 0, 0);
        }
    }

    /// Called after each flush. The connection's reader reports its end, and it is dialled again.
    pub fn drop_if_clogged(&mut self) -> bool {
        let full = self.connections.iter().rfind(|connection| !connection.batch.is_empty());
        let Some(full) = full.filter(|_| self.is_unflushed) else {
            self.clog.note_drained();
            return false;
        };
        let is_clogged = self.clog.note_full(full.taken, clock::now());
        if is_clogged {
            full.writer.abort();
        }
        is_clogged
    }
}

impl Connection {
    pub fn new(id: Id, far_end: FarEnd, writer: Writer) -> Self {
        Self {
            id,
            far_end,
            writer,
            favoured_at: Rc::new(Cell::new(clock::now())),
            batch: Vec::new(),
            written: 0,
            taken: 0,
        }
    }

    fn poll_finish_batch(&mut self, context: &mut Context<'_>, metrics: &Metrics) -> Poll<()> {
        while self.written < self.batch.len() {
            let rest = &self.batch[self.written..];
            // A socket that cannot be written cannot be read either, and its reader reports that.
            let Ok(count @ 1..) = ready!(self.writer.poll_write(context, rest)) else {
                break;
            };
            self.written += count;
            self.taken += count as u64;
            metrics.peer_writes.inc();
            metrics.peer_bytes_sent.inc_by(count as u64);
        }
        let _ = ready!(self.writer.poll_flush(context));
        self.written = 0;
        self.batch.clear();
        self.batch.shrink_to(IDLE_BUFFER_BYTES);
        Poll::Ready(())
    }
}
