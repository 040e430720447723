//! Messages between nodes, over TCP or TLS.
//!
//! Any thread may send: it encodes its messages and adds them to their links' queues, and a worker writes
//! a queue when [`crate::batching`] says so. Delivery is best effort. The protocols above tolerate
//! loss, so a full queue or a broken connection drops messages and never blocks.
//!
//! A connection is dialled when it is first needed, and carries both directions. That halves the
//! sockets, and lets acknowledgements ride on replies. Only one process at a time speaks for a node, and
//! `admission` says which. Tasks on an async runtime open connections, and then hand them to the pool's workers.

mod admission;
mod clog;
mod connection;
mod frames;
mod handshake;
mod inquiry;
mod lending;
mod link;
mod membership;
mod opening;
mod outbox;
mod probe;
mod queue;
mod rehearsal;
#[cfg(test)]
mod tests;
mod unproven;

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use hopwire_client::Resolver;
use hopwire_directory::{Catalog, Protocols};
use hopwire_model::{Moment, NodeId};
use hopwire_protocol::{OverShare, Portion};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{RwLock, mpsc, watch};
use tracing::{info, warn};

use self::connection::Connection;
use self::handshake::ProcessId;
pub use self::inquiry::INQUIRY_TIMEOUT;
use self::link::{Flushed, Link};
pub use self::membership::Announcement;
use self::membership::{Peer, Table};
pub use self::outbox::Outbox;
pub use self::rehearsal::Rehearsal;
use crate::batching::{Cadence, Deadline};
use crate::listener::Listener;
use crate::metrics::Metrics;
use crate::pool::{Poller, SocketId};
use hopwire_machine::clock;
use hopwire_machine::config::{ClusterConfig, Edits};
use hopwire_machine::tls::{self, Stream, Tls};

/// Connections that have not yet proved that they belong to the cluster.
pub const HANDSHAKES_MAX: usize = 1024;

/// Each has connections of its own, and keeps its own messages in order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Channel {
    Main,
    /// For long transfers, so that no heartbeat queues behind one, and none takes the main
    /// connection's window.
    Bulk,
}

#[derive(Clone, Copy, PartialEq)]
struct Route {
    node: NodeId,
    channel: Channel,
}

/// The nodes whose last connection broke, or that could not be dialled.
pub type Downs = mpsc::UnboundedReceiver<NodeId>;

/// What to keep for as long as a large message, or else that it must be dropped.
type Counted = Result<Option<Arc<Portion>>, OverShare>;

pub struct Peers {
    me: NodeId,
    process: ProcessId,
    resolver: Resolver,
    config: Arc<ClusterConfig>,
    tls: Option<Tls>,
    table: Table,
    /// Held for writing until the peers have said whom they bar.
    first_inquiry: RwLock<()>,
    /// Their word holds until this node's own catalog is current.
    first_rolls: Mutex<Vec<admission::Roll>>,
    /// A catalog that was lent, until the node takes it.
    loans: watch::Sender<Option<Catalog>>,
    cuts_every_way: AtomicBool,
    drops_referrals: AtomicBool,
    /// The earliest of the links'.
    due: Deadline,
    connections: Mutex<HashMap<SocketId, Arc<Connection>>>,
    poller: Arc<Poller>,
    cadence: Arc<Cadence>,
    runtime: Handle,
    downs: mpsc::UnboundedSender<NodeId>,
    metrics: Arc<Metrics>,
}

impl Peers {
    /// Call it on the runtime that is to open connections.
    pub(crate) fn start(
        (me, speaks): (NodeId, Protocols),
        (config, catalog, edits): (Arc<ClusterConfig>, Arc<Catalog>, Edits),
        tls: Option<Tls>,
        listener: Listener,
        poller: Arc<Poller>,
        cadence: Arc<Cadence>,
        metrics: Arc<Metrics>,
    ) -> (Arc<Self>, Downs) {
        let (downs, reported) = mpsc::unbounded_channel();
        let peers = Arc::new(Self {
            me,
            process: ProcessId { serial: rand::random(), speaks },
            resolver: Resolver::default(),
            tls,
            table: Table::new(catalog, edits),
            first_inquiry: RwLock::default(),
            first_rolls: Mutex::default(),
            loans: watch::Sender::new(None),
            cuts_every_way: AtomicBool::new(false),
            drops_referrals: AtomicBool::new(false),
            config,
            due: Deadline::default(),
            connections: Mutex::default(),
            poller,
            cadence,
            runtime: Handle::current(),
            downs,
            metrics,
        });
        peers.list_first_machines();
        tokio::spawn(lending::offer_forever(peers.clone()));
        tokio::spawn(opening::accept_all(peers.clone(), listener));
        tokio::spawn(probe::measure_forever(peers.clone()));
        (peers, reported)
    }

    /// Queues a message. A thread outside the pool must then see to it that a worker comes by.
    pub fn send(&self, to: NodeId, channel: Channel, message: &impl Serialize, now: Moment) {
        let mut outbox = Outbox::default();
        outbox.add(self, to, channel, message, |_| Ok(None));
        outbox.dispatch(self, now);
    }

    /// Takes so many frames, or none of them. They are all of the sort that has this `length`.
    fn enqueue(
        &self,
        route: Route,
        (frames, count): (&[u8], u64),
        length: usize,
        portion: Option<Arc<Portion>>,
        now: Moment,
    ) {
        let Some(peer) = self.table.get(route.node) else { return };
        if count == 0 || peer.is_cut.load(Relaxed) || peer.is_barred.load(Relaxed) {
            return;
        }
        self.metrics.messages_sent.inc_by(count);
        let link = &peer.links[route.channel as usize];
        let (interval, mut queue) = (self.cadence.interval(), link.queue.lock());
        let (is_taken, due) =
            (queue.push(frames, length, portion, interval, now), queue.next_due());
        drop(queue);
        self.schedule(link, due);
        if !is_taken {
            self.metrics.messages_dropped.inc_by(count);
        }
    }

    /// When [`Self::flush`] next has something to do.
    pub fn next_due(&self) -> Moment {
        self.due.get()
    }

    /// Makes one write to each link that is due.
    pub fn flush(self: &Arc<Self>, now: Moment) {
        if !self.due.take_if_due(now) {
            return;
        }
        for route in self.others().flat_map(routes_to) {
            let link = self.link(route);
            if link.due.take_if_due(now) {
                link.due.lower_to(self.flush_link(route, now));
            }
            self.due.lower_to(link.due.get());
        }
    }

    /// Returns when to flush it again.
    fn flush_link(self: &Arc<Self>, route: Route, now: Moment) -> Moment {
        let link = self.link(route);
        let mut outlet = link.outlet.lock();
        match outlet.flush(&link.queue, now, &self.metrics) {
            Flushed::Whole => return link.queue.lock().next_due(),
            Flushed::SocketFull => {}
            Flushed::Clogged => {
                warn!(node = self.peer(route.node).name, "dropping a connection that hardly moves")
            }
            Flushed::Unconnected => {
                let has_waiting = link.queue.lock().next_due() < Moment::MAX;
                if has_waiting && !std::mem::replace(&mut outlet.is_dialling, true) {
                    self.runtime.spawn(opening::dial(self.clone(), route, outlet.failed_dials));
                }
                return Moment::MAX;
            }
        }
        self.cadence.interval().tick_after(now)
    }

    /// Reads a socket that the poller has reported. Nobody else reads it until `deliver` returns,
    /// so its messages stay in order.
    pub fn receive<M: DeserializeOwned>(
        self: &Arc<Self>,
        socket: SocketId,
        messages: &mut Vec<M>,
        count: impl FnOnce(&[u8], usize) -> Counted,
        deliver: impl FnOnce(NodeId, &mut Vec<M>),
    ) {
        let Some(connection) = self.connections.lock().get(&socket).cloned() else { return };
        let (from, read) = (connection.route.node, connection.read(messages, count));
        if !messages.is_empty() {
            // Of two that were dialled at once, the higher node takes to the one that the lower uses.
            if from < self.me {
                connection.favour();
            }
            deliver(from, messages);
        }
        if let Err(cause) = read.and_then(|()| self.poller.watch_again(&connection.socket, socket))
        {
            self.connections.lock().remove(&socket);
            self.runtime.spawn(self.clone().retire(connection, cause));
        }
    }

    /// Hands a stream whose other end has proved itself to the workers, in place of any that lead to
    /// another process of that node.
    fn adopt(
        &self,
        stream: Stream,
        route: Route,
        address: Arc<str>,
        process: ProcessId,
    ) -> io::Result<()> {
        self.note_heard(route.node, &address);
        let key = tls::key_in(stream.certificates());
        let connection = Arc::new(Connection::new(route, address, key, process, stream.detach()?));
        let peer = self.peer(route.node);
        if peer.process.lock().replace(process) != Some(process) {
            peer.links
                .iter()
                .for_each(|link| link.outlet.lock().keep_only(|it| it.process == process));
        }
        let (socket, mut outlet) = (self.poller.new_socket_id(), self.link(route).outlet.lock());
        // It may have been revoked, moved or outdated since its handshake. From here on, that would close it.
        connection.check_leads_to(&peer.machine.lock())?;
        self.check_build(process).map_err(|_| {
            let reason = format!("it speaks protocol {}, and not the cluster's", process.speaks);
            io::Error::new(ErrorKind::PermissionDenied, reason)
        })?;
        outlet.add(connection.clone());
        drop(outlet);
        self.connections.lock().insert(socket, connection.clone());
        self.flush_soon(route);
        self.poller.watch(&connection.socket, socket).inspect_err(|_| {
            self.connections.lock().remove(&socket);
            self.link(route).outlet.lock().remove(&connection);
        })
    }

    async fn retire(self: Arc<Self>, connection: Arc<Connection>, cause: io::Error) {
        let (route, node) = (connection.route, &*self.peer(connection.route.node).name);
        if cause.kind() == ErrorKind::InvalidData {
            warn!(node, %cause, "closing a connection that carried garbage");
        }
        // News of a death travels no faster than any other.
        tokio::time::sleep(self.peer(route.node).delay).await;
        let was_last = self.link(route).outlet.lock().remove(&connection);
        self.flush_soon(route);
        if was_last && route.channel == Channel::Main {
            info!(node, %cause, "lost the connection to a node");
            let _ = self.downs.send(route.node);
        }
    }

    /// What has waited for a connection is dropped as stale.
    fn handle_failed_dial(&self, route: Route) {
        let link = self.link(route);
        let mut outlet = link.outlet.lock();
        if outlet.connections() == 0 {
            outlet.failed_dials = outlet.failed_dials.saturating_add(1);
            link.queue.lock().take_due(clock::now(), &mut Vec::new());
            if route.channel == Channel::Main {
                let _ = self.downs.send(route.node);
            }
        }
    }

    fn flush_soon(&self, route: Route) {
        self.schedule(self.link(route), Moment::default());
        self.poller.wake();
    }

    fn schedule(&self, link: &Link, due: Moment) {
        link.due.lower_to(due);
        self.due.lower_to(due);
    }

    fn peer(&self, node: NodeId) -> &Peer {
        self.table.get(node).expect("only a node in the table is dialled or let in")
    }

    fn link(&self, route: Route) -> &Link {
        &self.peer(route.node).links[route.channel as usize]
    }
}

fn routes_to(node: NodeId) -> [Route; 2] {
    [Channel::Main, Channel::Bulk].map(|channel| Route { node, channel })
}
