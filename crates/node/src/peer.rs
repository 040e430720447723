//! Messages between nodes, over TCP or TLS.
//!
//! Delivery is best effort: the protocols above tolerate loss, so a full queue or a broken
//! connection drops messages and never blocks. A connection is dialled ahead or when first needed,
//! and carries both directions. That halves the sockets, lets acknowledgements ride on replies, and
//! lets a replacement machine be answered before anybody knows its address.

mod clog;
mod connection;
mod delay;
mod halves;
mod handshake;
mod link;
mod probe;
#[cfg(test)]
mod tests;
mod unproven;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hopwire_controller::machine_at;
use hopwire_directory::CatalogVersion;
use hopwire_model::{NodeId, REPLICAS};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tracing::{error, info, warn};

use self::connection::{Notice, Notices};
use self::delay::DelayLine;
pub use self::handshake::PROTOCOL;
use self::handshake::{ProcessId, Refusal};
use self::link::{Cargo, FarEnd, Link};
use crate::config::ClusterConfig;
use crate::frame;
use crate::listener::Listener;
use crate::metrics::Metrics;
use crate::tls::Tls;

/// Connections that have not yet proved that they belong to the cluster.
pub const HANDSHAKES_MAX: usize = 1024;
const SPARE_FRAME_BYTES_MAX: usize = 1 << 20;

pub trait PeerMessage: Serialize + DeserializeOwned + 'static {
    /// What is heard of it from a machine other than the one that this node's catalog seats. That
    /// may be a successor with a newer catalog to give, or a machine that was replaced.
    fn without_testimony(self) -> Self;

    /// The version of the witness's catalog, if it is testimony.
    fn testified_in(&self) -> Option<CatalogVersion> {
        None
    }
}

#[derive(Debug, PartialEq)]
pub enum PeerEvent<M> {
    Message {
        from: NodeId,
        message: M,
    },
    /// The node's last connection broke, or it could not be dialled.
    Down(NodeId),
}

/// What every task of the transport knows.
struct Network {
    me: NodeId,
    process: ProcessId,
    config: Arc<ClusterConfig>,
    tls: Option<Tls>,
    /// Where to dial each node, by its number.
    addresses: RefCell<Vec<Rc<str>>>,
    /// The nodes whose address is the directory's word, and not just the configuration's.
    moved: RefCell<BTreeSet<NodeId>>,
    /// Of the catalog that said so.
    version: Cell<CatalogVersion>,
    seated_in: Cell<CatalogVersion>,
    /// Whether that word is fresh.
    is_current: Cell<bool>,
    /// See [`Peers::hold_seat_for`].
    holders: RefCell<BTreeMap<NodeId, u64>>,
    /// See [`Peers::keep_calling`].
    keeps_calling: Cell<bool>,
    metrics: Arc<Metrics>,
}

impl Network {
    fn address(&self, node: NodeId) -> Rc<str> {
        self.addresses.borrow()[usize::from(node.0)].clone()
    }

    /// Consensus needs each seat to have one process that its peers can reach. But by an old
    /// catalog, a caller at an unknown address may as well be a later machine as an earlier. Even the
    /// configuration's address may have the seat again, if a newer catalog than this node's says so:
    /// a machine that was replaced has no such catalog, for each has its replacement too.
    fn check_seat(
        &self,
        node: NodeId,
        address: &str,
        seated_in: CatalogVersion,
    ) -> Result<(), Refusal> {
        let is_configured = address == self.config.address(node).peer;
        // The directory gives a voided seat to the machine that its replicas have agreed on, by their
        // configuration. So they must be able to meet while the catalog still names an earlier one.
        let is_for_group_to_judge =
            self.me.controller().is_none() && self.holders.borrow().contains_key(&node);
        if !self.has_other_machine(node, address) || (is_configured && is_for_group_to_judge) {
            Ok(())
        } else if self.is_current.get() {
            Err(Refusal::Replaced)
        } else if is_configured && seated_in <= self.version.get() {
            Err(Refusal::SeemsReplaced)
        } else {
            Ok(())
        }
    }

    fn has_other_machine(&self, node: NodeId, address: &str) -> bool {
        match self.holders.borrow().get(&node) {
            Some(&holder) => machine_at(address) != holder,
            None => self.moved.borrow().contains(&node) && *self.address(node) != *address,
        }
    }

    /// The last version of this process's catalog that left it its seat, or zero if none has.
    fn seated_in(&self) -> CatalogVersion {
        self.seated_in.get()
    }

    /// Catalogs come from the directory alone. If replaced machines hold all the addresses that
    /// this node knows for it, it must ask a caller with a newer one. A group goes by its claims.
    fn yields_above(&self, node: NodeId) -> Option<CatalogVersion> {
        let is_source = node.controller().is_none() && self.me.controller().is_some();
        (is_source && !self.is_current.get()).then(|| self.version.get())
    }

    fn is_distant(&self, node: NodeId) -> bool {
        let topology = self.config.topology();
        topology.region(node) != topology.region(self.me)
    }

    fn delay_to(&self, node: NodeId) -> Duration {
        if self.is_distant(node) { self.config.link_delay } else { Duration::ZERO }
    }
}

pub struct Peers<M> {
    network: Rc<Network>,
    /// By node number.
    links: Vec<Link>,
    /// The nodes whose links may have something to write.
    unflushed: Vec<NodeId>,
    delay_line: DelayLine,
    /// Saves allocating and growing a buffer for each message.
    spare_frame: Vec<u8>,
    notices: mpsc::UnboundedReceiver<Notice<M>>,
    notifier: Notices<M>,
    newest_greeting: CatalogVersion,
}

impl<M: PeerMessage> Peers<M> {
    pub fn start(
        me: NodeId,
        config: Arc<ClusterConfig>,
        tls: Option<Tls>,
        listener: Listener,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        let topology = config.topology();
        let addresses = topology.nodes().map(|node| config.address(node).peer.as_str().into());
        let addresses = RefCell::new(addresses.collect());
        let (moved, version, is_current, keeps_calling) = Default::default();
        let process = ProcessId::random();
        let network = Rc::new(Network {
            me,
            process,
            config,
            tls,
            addresses,
            moved,
            version,
            seated_in: Cell::default(),
            holders: RefCell::default(),
            is_current,
            keeps_calling,
            metrics,
        });
        let (notifier, notices) = mpsc::unbounded_channel();
        spawn_local(connection::accept_all(listener, network.clone(), notifier.clone()));
        spawn_local(connection::dial_ahead(network.clone(), notifier.clone()));
        spawn_local(probe::measure_forever(network.clone()));
        Ok(Self {
            network,
            links: topology.nodes().map(|_| Link::default()).collect(),
            unflushed: Vec::new(),
            delay_line: DelayLine::new()?,
            spare_frame: Vec::new(),
            notices,
            notifier,
            newest_greeting: CatalogVersion::default(),
        })
    }

    /// Queues a message for the next [`Self::exchange`].
    pub fn send(&mut self, to: NodeId, message: &M) {
        self.send_as(Cargo::Other, to, message);
    }

    /// The same, for a message that carries a program.
    pub fn send_program(&mut self, to: NodeId, message: &M) {
        self.send_as(Cargo::Program, to, message);
    }

    fn send_as(&mut self, cargo: Cargo, to: NodeId, message: &M) {
        if self.links.get(usize::from(to.0)).is_none_or(|link| link.is_cut) {
            return;
        }
        self.network.metrics.messages_sent.inc();
        let delay = self.network.delay_to(to);
        let mut frame = std::mem::take(&mut self.spare_frame);
        let queued = match frame::encode_in(message, &mut frame) {
            Ok(()) if delay.is_zero() => self.enqueue(to, &frame, cargo),
            Ok(()) => self.delay_line.hold(to, frame.clone(), cargo, delay),
            Err(error) => {
                error!(%to, %error, "cannot send a message");
                false
            }
        };
        self.count_if_dropped(queued);
        if frame.capacity() <= SPARE_FRAME_BYTES_MAX {
            self.spare_frame = frame;
        }
    }

    pub fn send_to_all(&mut self, message: &M) {
        let (me, nodes) = (self.network.me, self.network.config.topology().nodes());
        nodes.filter(|&node| node != me).for_each(|node| self.send(node, message));
    }

    /// Collects what has arrived, and makes one write to each node that has messages waiting.
    /// The task is woken when there is more of either to do.
    pub fn exchange(&mut self, context: &mut Context<'_>, events: &mut Vec<PeerEvent<M>>) {
        while let Poll::Ready(Some(notice)) = self.notices.poll_recv(context) {
            events.extend(self.handle(notice));
        }
        while let Poll::Ready((to, frame, cargo)) = self.delay_line.poll_release(context) {
            let queued = self.enqueue(to, &frame, cargo);
            self.count_if_dropped(queued);
        }
        let mut unflushed = std::mem::take(&mut self.unflushed);
        unflushed.retain(|&node| self.flush(node, context).is_pending());
        self.unflushed = unflushed;
    }

    /// Drops what would be sent to exactly these nodes, to rehearse a partition.
    pub fn cut(&mut self, nodes: &[NodeId]) {
        warn!(?nodes, "rehearsing: nothing is sent to these nodes");
        for (node, link) in self.network.config.topology().nodes().zip(&mut self.links) {
            link.is_cut = nodes.contains(&node);
        }
    }

    /// Takes the directory's word on where replaced machines are.
    pub fn relocate<'a>(&mut self, address_of: impl Fn(NodeId) -> Option<&'a str>) {
        for node in self.network.config.topology().nodes() {
            let Some(address) = address_of(node) else { continue };
            self.network.moved.borrow_mut().insert(node);
            if *address == *self.network.address(node) {
                continue;
            }
            info!(%node, address, "a node has moved");
            self.network.addresses.borrow_mut()[usize::from(node.0)] = address.into();
            self.link(node).keep_only(address);
        }
    }

    /// Gives the seat to the machine that accepted a loss in it, in place of any move. The
    /// configuration may still name one that was replaced, so it only says where to dial.
    pub fn hold_seat_for(&mut self, node: NodeId, holder: Option<u64>) {
        let Some(holder) = holder else {
            self.network.holders.borrow_mut().remove(&node);
            return;
        };
        if self.network.holders.borrow_mut().insert(node, holder) != Some(holder) {
            self.link(node).keep_only_machine(holder);
        }
        if self.network.moved.borrow_mut().remove(&node) {
            let address = self.network.config.address(node).peer.as_str();
            info!(%node, address, "a node's move no longer holds");
            self.network.addresses.borrow_mut()[usize::from(node.0)] = address.into();
        }
    }

    /// For a directory replica after an accepted loss. The others may be looking for its seat on a
    /// machine that is gone, so it goes on dialling those that have no connection to it.
    pub fn keep_calling(&mut self) {
        self.network.keeps_calling.set(true);
    }

    /// The highest version of a catalog that a caller has named, even one that then hung up.
    pub fn newest_greeting(&self) -> CatalogVersion {
        self.newest_greeting
    }

    /// Says which catalog the last [`Self::relocate`] was from.
    pub fn date_addresses(&mut self, version: CatalogVersion) {
        let Network { me, config, seated_in, .. } = &*self.network;
        self.network.version.set(version);
        if !self.network.has_other_machine(*me, &config.address(*me).peer) {
            seated_in.set(version);
        }
    }

    /// By seat of this node's group. The machine that was there may be paused, with its connection open.
    pub fn favour_claimants(&mut self, claimant: impl Fn(u8) -> Option<u64>) {
        for seat in 0..REPLICAS {
            self.link(self.network.me.sibling(seat)).claimant = claimant(seat);
        }
    }

    /// Says whether the last [`Self::relocate`] is known to be the directory's latest word.
    pub fn trust_addresses(&mut self, is_current: bool) {
        if !self.network.is_current.replace(is_current) && is_current {
            for &node in self.network.moved.borrow().iter() {
                self.links[usize::from(node.0)].keep_only(&self.network.address(node));
            }
            for (node, &holder) in self.network.holders.borrow().iter() {
                self.links[usize::from(node.0)].keep_only_machine(holder);
            }
        }
    }

    fn handle(&mut self, notice: Notice<M>) -> Option<PeerEvent<M>> {
        match notice {
            // A connection that has been dropped is still read, until its other end closes it.
            Notice::Message { from, connection, message } => {
                let far_end = self.links[usize::from(from.0)].far_end(connection)?;
                // A claimant's move may need its word. It has all the moves that this node knows of,
                // and would not testify if any of them had come after its claim.
                let is_claimant = far_end.seated_in == CatalogVersion::default()
                    && message.testified_in() >= Some(self.network.version.get());
                let is_unseated =
                    !is_claimant && self.network.has_other_machine(from, &far_end.address);
                let message = if is_unseated { message.without_testimony() } else { message };
                return Some(PeerEvent::Message { from, message });
            }
            Notice::Opened { node, connection } => {
                // The seat may have moved during the handshake.
                let FarEnd { address, seated_in, .. } = &connection.far_end;
                self.network.check_seat(node, address, *seated_in).ok()?;
                self.newest_greeting = self.newest_greeting.max(*seated_in);
                self.link(node).add(connection);
                self.flush_soon(node);
            }
            Notice::Closed { node, connection, cause } => {
                let was_last = self.link(node).remove(connection);
                self.flush_soon(node);
                if was_last {
                    info!(%node, %cause, "lost the connection to a node");
                    return Some(PeerEvent::Down(node));
                }
            }
            Notice::DialFailed(node) => {
                return self.link(node).dial_failed().then_some(PeerEvent::Down(node));
            }
            Notice::Likely(node) => self.dial_if_unconnected(node),
            Notice::MayDial(node) => {
                self.link(node).is_dialling = false;
                self.flush_soon(node);
            }
        }
        None
    }

    fn enqueue(&mut self, to: NodeId, frame: &[u8], cargo: Cargo) -> bool {
        self.flush_soon(to);
        self.link(to).enqueue(frame, cargo)
    }

    fn flush_soon(&mut self, node: NodeId) {
        if !std::mem::replace(&mut self.link(node).is_unflushed, true) {
            self.unflushed.push(node);
        }
    }

    fn flush(&mut self, node: NodeId, context: &mut Context<'_>) -> Poll<()> {
        if self.link(node).has_waiting() {
            self.dial_if_unconnected(node);
        }
        let (network, link) = (&self.network, &mut self.links[usize::from(node.0)]);
        let (address, yields_above) = (network.address(node), network.yields_above(node));
        let flushed = link.poll_flush(&address, yields_above, context, &network.metrics);
        link.is_unflushed = flushed.is_pending();
        if link.drop_if_clogged() {
            warn!(%node, "dropping a connection that hardly moves");
        }
        flushed
    }

    fn dial_if_unconnected(&mut self, node: NodeId) {
        let link = &mut self.links[usize::from(node.0)];
        if link.may_dial() {
            link.is_dialling = true;
            let (network, notifier) = (self.network.clone(), self.notifier.clone());
            spawn_local(connection::dial(node, link.failed_dials, network, notifier));
        }
    }

    fn count_if_dropped(&self, queued: bool) {
        if !queued {
            self.network.metrics.messages_dropped.inc();
        }
    }

    fn link(&mut self, node: NodeId) -> &mut Link {
        &mut self.links[usize::from(node.0)]
    }
}
