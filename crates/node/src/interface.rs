//! What a node is given, and what it asks of the machine that it runs on.

use std::sync::Arc;
use std::time::Duration;

use hopwire_balancer::Rules;
use hopwire_consensus::Tuning;
use hopwire_directory::{Catalog, CatalogVersion, Command, Landmark};
use hopwire_gateway::NamedCall;
use hopwire_model::{
    Checkpoint, Digest, GroupId, HistoryId, LogWrite, Moment, NodeId, Placement, SavedLog,
    StoreError, Time,
};
use hopwire_protocol::trace::Trace;
use hopwire_protocol::{Answer, Message, Query, Reader, Ticket};
use hopwire_task::{Limits, Timing};
use hopwire_vm::Compiler;

use crate::{Priority, Threshold, Tolerance};

#[derive(Clone)]
pub struct Settings {
    pub me: NodeId,
    /// The directory replays its log from this.
    pub founded_with: Arc<Placement>,
    pub founding_protocol: u32,
    /// The last [`Output::Remember`] that was saved.
    pub remembered: Landmark,
    /// An earlier process of this node was proven on this machine, since the machine last booted.
    pub has_boot_note: bool,
    /// Must differ at every start.
    pub seed: u64,
    /// Each coordinates its share of the node's requests, on one thread at a time.
    pub gateways: u8,
    /// How many threads may be inside programs at once, or two if this is one and a run is long. Run
    /// at least one more than that, so that no program can make a heartbeat late.
    pub program_threads: usize,
    /// For the log entries that all the replicas keep in memory.
    pub log_memory_bytes: u64,
    pub compiler: Arc<Compiler>,
    pub tuning: Tuning,
    pub timing: Timing,
    pub limits: Limits,
    pub tolerance: Tolerance,
    pub balancing: Rules,
    /// The operator's word that these nodes' machines will never run again.
    pub gone: Vec<NodeId>,
}

/// What one replica finds on the disk.
#[derive(Default)]
pub struct Saved {
    pub log: SavedLog,
    pub checkpoint: Option<Checkpoint>,
    /// This process has had it all along, so it is current and need not wait for every voter.
    pub is_trusted: bool,
}

#[derive(Clone, Debug)]
pub enum Request {
    /// Runs a transaction, unless its key is settled already.
    Send { call: NamedCall, priority: Priority, timeout: Duration, is_traced: bool },
    /// Reads at a cut; without one, at a cut that covers everything acknowledged so far.
    Read {
        query: Query,
        at: Option<HistoryId>,
        priority: Priority,
        timeout: Duration,
        reader: Reader,
    },
    /// The same without the round trip to the witnesses. Whoever shows a client what it finds must
    /// first have been answered a cut that is no earlier.
    ReadUndated { query: Query, at: HistoryId, timeout: Duration, reader: Reader },
    /// Runs a query at a cut, which must be from the answer to a read that was made for it.
    Query { call: NamedCall, at: HistoryId, priority: Priority, timeout: Duration },
    /// Asks for a cut that covers everything acknowledged so far.
    Now { timeout: Duration },
    /// Waits until this node's catalog has every token and program that was acknowledged by now.
    Confirm { timeout: Duration },
    /// Changes the directory, unless the token with this hash was revoked or has expired.
    Command(Command, Digest),
    /// The same, but it replaces only what has not changed since that version of the catalog.
    Replace { command: Command, token: Digest, seen: CatalogVersion },
    /// Brings this node's catalog up to date.
    Refresh,
    /// Asks whether the directory's log has this landmark, and for the latest. From protocol 27.
    Compare(Landmark),
    /// Asks every node for its status.
    Survey,
}

/// The machine, as one thread has it.
pub trait Io {
    fn now(&self) -> Moment;

    fn wall(&self) -> Time;

    /// One task's outputs come in order, even from turns on different threads. This must not block
    /// for long, or call the node.
    fn obey(&mut self, output: Output);

    /// Follows any messages that were given to [`Self::obey`], which may keep them back until then.
    fn end_outputs(&mut self) {}

    /// Is shown what a task sends to its own node.
    fn overhear(&mut self, _message: &Message) {}

    /// Is shown each delivery whose target may have refused the letter, for the metrics.
    fn note_possible_bounce(&mut self, _receipt: Box<hopwire_protocol::Receipt>) {}

    /// Which of so many ready tasks goes next. Threads overtake each other, so any will do.
    fn choose(&mut self, _ready: usize) -> usize {
        0
    }
}

#[derive(Debug)]
pub enum Output {
    /// Never to this node itself.
    Send { to: NodeId, message: Message },
    /// Another node has sent this with [`crate::Node::send_to_indexer`].
    ForIndexer { from: NodeId, message: Vec<u8> },
    /// Write this, sync it, and then call [`crate::Node::handle_synced`].
    Write { group: GroupId, write: LogWrite },
    /// The catalog that it may speak of has been published already.
    Answer { ticket: Ticket, answer: Answer, trace: Option<Box<Trace>> },
    /// It should be saved for the next start. It must be, and synced, before a replica of the
    /// directory is opened or deleted: nobody else could then tell this node which it has.
    CatalogChanged(Arc<Catalog>),
    /// Save it for the next start, so that a directory whose disks have gone back is noticed. Sync it,
    /// and then call [`crate::Node::handle_remembered`]. A later one may take its place.
    Remember(Landmark),
    /// Requests that do not pass this would be refused, and so had better wait outside.
    Threshold(Option<Threshold>),
    /// Call [`crate::Node::start_replica`] with whatever the disk has of it, once all its earlier
    /// writes have been reported.
    Open(GroupId),
    /// Its replica has moved away. Set its log and its store aside, before any later `Open`.
    Delete(GroupId),
    /// The replica could not go on, and has dropped its store. The rest of the node carries on.
    /// Once all its writes have been reported, [`crate::Node::start_replica`] may start it again.
    Stopped {
        group: GroupId,
        error: StoreError,
        /// Its log then holds all that it ever acknowledged.
        has_forgotten_nothing: bool,
    },
}

impl Settings {
    /// The defaults, for a node that has `threads` to itself.
    pub fn new(me: NodeId, founding: &Catalog, seed: u64, threads: usize) -> Self {
        Self {
            me,
            founded_with: founding.placement().clone(),
            founding_protocol: founding.protocol().in_force,
            remembered: Landmark::default(),
            has_boot_note: false,
            seed,
            gateways: threads.div_ceil(4).clamp(1, 8) as u8,
            program_threads: threads.saturating_sub(1).max(1),
            log_memory_bytes: 256 << 20,
            compiler: Arc::default(),
            tuning: Tuning::default(),
            timing: Timing::default(),
            limits: Limits::default(),
            tolerance: Tolerance::default(),
            balancing: Rules::default(),
            gone: Vec::new(),
        }
    }
}
