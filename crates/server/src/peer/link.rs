//! One way to one node: the messages that wait for it, and the connections that lead there.
//!
//! There is usually one connection. There are two when both ends dial at once, and both lead to the
//! same process. All are read, and both ends write to the same one, so that acknowledgements need no packets of their own.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use hopwire_model::Moment;
use hopwire_protocol::Portion;
use parking_lot::Mutex;

use super::clog::Clog;
use super::connection::Connection;
use super::queue::Queue;
use crate::batching::Deadline;
use crate::metrics::Metrics;

const IDLE_BUFFER_BYTES_MAX: usize = 256 << 10;

/// Senders take only the queue's lock, so none waits while another writes to the socket.
pub struct Link {
    pub queue: CachePadded<Mutex<Queue>>,
    /// When to flush it.
    pub due: Deadline,
    /// Taken before the queue's lock, if both are.
    pub outlet: Mutex<Outlet>,
}

#[derive(Default)]
pub struct Outlet {
    /// The favoured one last, as of the last flush.
    writers: Vec<Writer>,
    clog: Clog,
    pub failed_dials: u32,
    pub is_dialling: bool,
}

pub enum Flushed {
    /// All that was due is with the kernel.
    Whole,
    SocketFull,
    /// The connection hardly moved, and has been given up.
    Clogged,
    Unconnected,
}

/// Dropping it ends the connection.
struct Writer {
    connection: Arc<Connection>,
    /// Frames that were begun on this connection, and so cannot go on another.
    frames: Vec<u8>,
    /// Of the programs among them.
    portions: Vec<Arc<Portion>>,
    written: usize,
    /// All that the socket has ever taken.
    taken: u64,
    is_full: bool,
}

impl Link {
    pub fn new(delay: Duration) -> Self {
        let queue = Mutex::new(Queue::new(delay)).into();
        Self { queue, due: Deadline::default(), outlet: Mutex::default() }
    }
}

impl Outlet {
    pub fn connections(&self) -> usize {
        self.writers.len()
    }

    pub fn add(&mut self, connection: Arc<Connection>) {
        self.failed_dials = 0;
        let (frames, portions) = Default::default();
        self.writers.push(Writer {
            connection,
            frames,
            portions,
            written: 0,
            taken: 0,
            is_full: false,
        });
    }

    /// Whether that was the last connection.
    pub fn remove(&mut self, connection: &Arc<Connection>) -> bool {
        let before = self.writers.len();
        self.writers.retain(|writer| !Arc::ptr_eq(&writer.connection, connection));
        before > 0 && self.writers.is_empty()
    }

    pub fn keep_only(&mut self, is_wanted: impl Fn(&Connection) -> bool) {
        self.writers.retain(|writer| is_wanted(&writer.connection));
    }

    /// New frames go on the favoured connection.
    pub fn flush(&mut self, queue: &Mutex<Queue>, now: Moment, metrics: &Metrics) -> Flushed {
        if self.writers.len() > 1 {
            self.writers.sort_by_cached_key(|writer| writer.connection.favoured_at());
        }
        // The others finish what they have begun. Nothing waits for that, since one may be dead.
        for writer in self.writers.iter_mut().filter(|writer| writer.is_full) {
            writer.write(metrics);
        }
        let Some(favoured) = self.writers.last_mut() else { return Flushed::Unconnected };
        if !favoured.is_full {
            favoured.portions = queue.lock().take_due(now, &mut favoured.frames);
            favoured.write(metrics);
        }
        match self.writers.iter().rfind(|writer| writer.is_full) {
            Some(full) if self.clog.note_full(full.taken, now) => {
                full.connection.abort();
                Flushed::Clogged
            }
            Some(_) => Flushed::SocketFull,
            None => {
                self.clog.note_drained();
                Flushed::Whole
            }
        }
    }
}

impl Writer {
    /// A socket that cannot be written cannot be read either, and its reader reports that.
    fn write(&mut self, metrics: &Metrics) {
        self.is_full = self.try_write(metrics).is_err_and(|e| e.kind() == ErrorKind::WouldBlock);
        if !self.is_full {
            self.written = 0;
            self.portions.clear();
            self.frames.clear();
            self.frames.shrink_to(IDLE_BUFFER_BYTES_MAX);
        }
    }

    fn try_write(&mut self, metrics: &Metrics) -> io::Result<()> {
        while self.written < self.frames.len() {
            let count = self.connection.write(&self.frames[self.written..])?;
            self.written += count;
            self.taken += count as u64;
            metrics.peer_writes.inc();
            metrics.peer_bytes_sent.inc_by(count as u64);
        }
        self.connection.flush()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.connection.close();
    }
}
