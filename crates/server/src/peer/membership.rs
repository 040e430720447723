//! Who the peers are: the table follows the catalog and the operator's edits, and connections follow the table.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hopwire_directory::{Address, Catalog, CatalogVersion, Move};
use hopwire_model::{NODES_MAX, NodeId};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tracing::info;

use super::admission::{Machine, Whereabouts};
use super::handshake::{Hello, ProcessId, Purpose, Refusal, Verdict};
use super::link::Link;
use super::{Channel, Peers, Route};
use crate::wire::Wire;
use hopwire_machine::config::{Edits, FileAddresses};
use hopwire_machine::{clock, tls};

pub struct Peer {
    pub name: String,
    /// By channel.
    pub links: [Link; 2],
    pub is_distant: bool,
    pub delay: Duration,
    pub is_cut: AtomicBool,
    /// That the machine has a bar. Senders take no lock for it.
    pub is_barred: AtomicBool,
    /// Taken after a link's locks, if both are.
    pub machine: Mutex<Machine>,
    /// The last that was let in, or that answered a dial.
    pub process: Mutex<Option<ProcessId>>,
}

/// It only grows, so senders read it without a lock.
pub struct Table {
    /// By node.
    peers: Box<[OnceLock<Box<Peer>>]>,
    count: AtomicUsize,
    /// Taken before any lock of a peer.
    followed: Mutex<Followed>,
    /// The catalog that was followed is known to be the directory's latest word.
    is_current: AtomicBool,
    /// This node has lost its catalog, and with it what it knew of revocations.
    has_forgotten: AtomicBool,
    retirement: Notify,
    /// The highest protocol that the cluster is known to require.
    required: watch::Sender<u32>,
}

struct Followed {
    catalog: Arc<Catalog>,
    edits: Edits,
    /// The moves of which this node is to tell its peers, until the directory runs.
    announced: BTreeMap<NodeId, Announcement>,
}

/// A move that the operator has asked for while the directory could not log it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub node: NodeId,
    pub address: Address,
    pub seen: CatalogVersion,
}

impl Table {
    pub fn new(catalog: Arc<Catalog>, edits: Edits) -> Self {
        Self {
            peers: (0..NODES_MAX).map(|_| OnceLock::new()).collect(),
            count: AtomicUsize::new(0),
            followed: Mutex::new(Followed { catalog, edits, announced: BTreeMap::new() }),
            is_current: AtomicBool::new(false),
            has_forgotten: AtomicBool::new(false),
            retirement: Notify::new(),
            required: watch::Sender::new(0),
        }
    }

    pub fn get(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(usize::from(node.0))?.get().map(Box::as_ref)
    }

    pub fn len(&self) -> usize {
        self.count.load(Acquire)
    }
}

impl Peers {
    /// Takes the directory's word on which nodes there are, and which machines run them.
    pub fn follow(&self, catalog: &Arc<Catalog>) {
        let mut followed = self.table.followed.lock();
        if followed.catalog.version() < catalog.version() {
            followed.catalog = catalog.clone();
            self.list_machines(&followed);
        }
    }

    pub(super) fn list_first_machines(&self) {
        self.list_machines(&self.table.followed.lock());
    }

    /// Lists a caller where it says that it is, if it may still be there.
    pub(super) fn note_move(&self, hello: &Hello) -> Verdict {
        let followed = &mut *self.table.followed.lock();
        self.check_address(hello, followed)?;
        followed.edits.note_move(hello.from, hello.address.clone(), &followed.catalog);
        self.list_machines(followed);
        Ok(())
    }

    pub(super) fn note_heard(&self, node: NodeId, address: &str) {
        let Followed { catalog, edits, .. } = &mut *self.table.followed.lock();
        edits.note_heard(node, address, &self.config, catalog);
    }

    fn check_address(&self, hello: &Hello, Followed { catalog, edits, .. }: &Followed) -> Verdict {
        let may_be_there = *self.address(hello.from) == *hello.address
            || edits.expects(hello.from, &hello.address, &self.config, catalog);
        may_be_there.then_some(()).ok_or(Refusal::Elsewhere)
    }

    pub fn announce_move(&self, announcement: Announcement) {
        self.table.followed.lock().announced.insert(announcement.node, announcement.clone());
        self.expect_move(announcement);
    }

    /// This node may know of a later move than the one that was told.
    pub fn expect_move(&self, Announcement { node, address, seen }: Announcement) {
        let Followed { catalog, edits, .. } = &mut *self.table.followed.lock();
        if !self.is_catalog_current() && catalog.check_move(node, address.clone(), seen).is_ok() {
            edits.note_announced_move(node, address.peer, catalog);
        }
    }

    /// Any peer may have only just started. Says whether there was something to tell.
    pub fn repeat_announcements(&self) -> bool {
        let announced = self.table.followed.lock().announced.clone();
        for message in announced.values().cloned().map(Wire::ExpectMove) {
            self.others().for_each(|to| self.send(to, Channel::Main, &message, clock::now()));
        }
        !announced.is_empty()
    }

    /// For a move of `node` that this node is about to log.
    pub fn describe_move(&self, node: NodeId) -> Move {
        let followed = &*self.table.followed.lock();
        let catalog = &followed.catalog;
        // A copy lists the real machines again if a catalog has overridden its edits, but hears none of them.
        let hears_another = self.others().any(|it| self.is_connected(it));
        // The copy of a founder is heard by the copies whose files were edited, with no other word.
        let must_stay = |&it: &NodeId| it != node || self.config.is_founder(it);
        let mut stayers = self.others().chain([self.me]).filter(must_stay);
        if hears_another
            && !self.moves_with_a_founder(followed)
            && catalog.placement().has_node(node)
            && stayers.all(|it| self.is_where_logged(it, followed))
        {
            Move::Alone(self.config.address_in(catalog, node).peer)
        } else {
            Move::Unvouched
        }
    }

    /// One that the catalog has elsewhere does not count, since machines that join would list it there.
    fn moves_with_a_founder(&self, Followed { catalog, edits, .. }: &Followed) -> bool {
        self.config.nodes.iter().any(|it| {
            edits.is_edited(it.id, &self.config)
                && self.config.address_in(catalog, it.id).peer == it.address.peer
        })
    }

    fn present_address(&self, node: NodeId, Followed { catalog, edits, .. }: &Followed) -> String {
        match node == self.me {
            true => self.config.address(node).peer.clone(),
            false => edits.address(node, &self.config, catalog),
        }
    }

    /// Whether it is where the directory, or else the file, says.
    fn is_where_logged(&self, node: NodeId, followed: &Followed) -> bool {
        self.present_address(node, followed) == self.config.address_in(&followed.catalog, node).peer
    }

    /// By node. One that is not where the directory says has not come there by itself.
    pub(super) fn whereabouts(&self) -> Vec<Whereabouts> {
        let followed = &*self.table.followed.lock();
        let catalog = &followed.catalog;
        let of = |node| {
            let is_logged = self.is_where_logged(node, followed);
            let former = if is_logged { catalog.former_peers(node) } else { &[] };
            Whereabouts {
                addresses: [&[self.present_address(node, followed)], former].concat(),
                is_unvouched: catalog.has_moved_unvouched(node) || !is_logged,
            }
        };
        catalog.placement().node_ids().map(of).collect()
    }

    pub(super) fn is_connected(&self, node: NodeId) -> bool {
        self.link(Route { node, channel: Channel::Main }).outlet.lock().connections() > 0
    }

    /// What the next start is to compare `cluster.toml` with.
    pub fn settle_edits(&self) -> FileAddresses {
        let Followed { catalog, edits, .. } = &mut *self.table.followed.lock();
        if self.table.is_current.load(Relaxed) {
            edits.settle(self.me, &self.config, catalog);
        }
        edits.to_save().clone()
    }

    pub(super) fn catalog(&self) -> Arc<Catalog> {
        self.table.followed.lock().catalog.clone()
    }

    /// By node.
    pub(super) fn machines(&self) -> Vec<Machine> {
        let nodes = (0..self.table.len() as u16).map(NodeId);
        nodes.map(|node| self.peer(node).machine.lock().clone()).collect()
    }

    fn list_machines(&self, Followed { catalog, edits, .. }: &Followed) {
        let (is_news, map) = (self.table.len() > 0, catalog.placement());
        for node in map.node_ids() {
            let machine = Machine::of(node, &self.config, catalog, edits);
            if node == self.me && machine.bar == Some(Refusal::Retired) {
                self.handle_retirement();
            }
            self.table.peers[usize::from(node.0)].get_or_init(|| {
                if is_news {
                    info!(node = map.name(node), address = &*machine.address, "a node has joined");
                }
                let is_distant = !map.share_a_region(node, self.me);
                let delay = if is_distant { self.config.link_delay } else { Duration::ZERO };
                Box::new(Peer {
                    name: map.name(node).into(),
                    links: [delay; 2].map(Link::new),
                    is_distant,
                    delay,
                    is_cut: AtomicBool::new(false),
                    is_barred: AtomicBool::new(machine.bar.is_some()),
                    machine: Mutex::new(machine.clone()),
                    process: Mutex::default(),
                })
            });
            self.set_machine(node, machine);
        }
        self.table.count.store(map.node_ids().len(), Release);
        self.require(catalog.protocol().required);
    }

    /// Closes the connections to builds that are older than `protocol`, and lets no more be opened.
    pub(super) fn require(&self, protocol: u32) {
        self.table.required.send_modify(|required| *required = protocol.max(*required));
        for link in self.others().flat_map(|node| &self.peer(node).links) {
            link.outlet.lock().keep_only(|it| it.process.speaks.newest >= protocol);
        }
    }

    /// Returns a protocol that this build is too old for, once the catalog or a peer has required it.
    pub async fn await_outdating(&self) -> u32 {
        let mut required = self.table.required.subscribe();
        let outdating = required.wait_for(|&it| it > self.process.speaks.newest).await;
        *outdating.expect("the table has the sender")
    }

    /// By an old catalog, a build that seems too new may as well be the cluster's by now.
    pub(super) fn check_build(&self, ProcessId { speaks, .. }: ProcessId) -> Result<(), Refusal> {
        let is_current = self.table.is_current.load(Relaxed);
        let required = *self.table.required.borrow();
        let is_unfit = speaks.newest < required || (is_current && speaks.oldest > required);
        if is_unfit { Err(Refusal::Requires(required)) } else { Ok(()) }
    }

    /// Says whether the last catalog that was followed is known to be the directory's latest.
    pub fn trust_catalog(&self, is_current: bool) {
        if !self.table.is_current.swap(is_current, Relaxed) && is_current {
            self.table.has_forgotten.store(false, Relaxed);
            self.first_rolls.lock().clear();
        }
        if is_current {
            let Followed { edits, announced, .. } = &mut *self.table.followed.lock();
            announced.clear();
            edits.forget_announced_moves();
        }
    }

    pub(super) fn is_catalog_current(&self) -> bool {
        self.table.is_current.load(Relaxed)
    }

    /// Until the catalog is trusted, a peer also needs a certificate that has not expired.
    pub fn note_lost_catalog(&self) {
        self.table.has_forgotten.store(true, Relaxed);
    }

    pub(super) fn has_forgotten(&self) -> bool {
        self.table.has_forgotten.load(Relaxed)
    }

    /// Returns once the catalog or a peer has said that this node is retired.
    pub async fn await_retirement(&self) {
        self.table.retirement.notified().await;
    }

    pub(super) fn handle_retirement(&self) {
        self.table.retirement.notify_one();
    }

    /// All that may be spoken to, starting after this node.
    pub fn others(&self) -> impl Iterator<Item = NodeId> {
        let (me, count) = (self.me.0, self.table.len() as u16);
        let all = (me + 1..count).chain(0..me).map(NodeId);
        all.filter(|&node| !self.peer(node).is_barred.load(Relaxed))
    }

    pub(super) fn address(&self, node: NodeId) -> Arc<str> {
        self.peer(node).machine.lock().address.clone()
    }

    /// Whether whoever has shown `certificates` may speak for `node`.
    pub(super) fn check_machine(
        &self,
        node: NodeId,
        certificates: &[CertificateDer<'static>],
    ) -> Result<(), Refusal> {
        let peer = self.table.get(node).ok_or(Refusal::Unknown)?;
        peer.machine.lock().check(tls::key_in(certificates).as_ref())?;
        if self.first_rolls.lock().iter().any(|roll| roll.bars(node)) {
            return Err(Refusal::SaidToBeBarred);
        }
        match self.has_forgotten() {
            true => self.check_certificate(certificates, &peer.name),
            false => Ok(()),
        }
    }

    /// No revoked machine is certified again, so this bounds how long one can pass unnoticed.
    pub(super) fn check_certificate(
        &self,
        certificates: &[CertificateDer<'static>],
        name: &str,
    ) -> Verdict {
        let Some(tls) = &self.tls else { return Ok(()) };
        tls.identity.check(certificates, name, clock::wall()).map_err(|_| Refusal::Uncertified)
    }

    /// A lender has yet to show why it should be believed.
    pub(super) fn check_caller(
        &self,
        hello: &Hello,
        certificates: &[CertificateDer<'static>],
    ) -> Verdict {
        if hello.purpose == Purpose::Lend && self.table.get(hello.from).is_none() {
            return self.check_build(hello.process);
        }
        self.check_machine(hello.from, certificates)?;
        self.check_build(hello.process)?;
        let at_address = self.check_address(hello, &self.table.followed.lock());
        match hello.purpose {
            Purpose::Lend if at_address.is_ok() => Err(Refusal::Listed),
            Purpose::Lend | Purpose::Inquire => Ok(()),
            _ => at_address,
        }
    }

    pub(super) fn set_machine(&self, node: NodeId, machine: Machine) {
        let peer = self.peer(node);
        let before = std::mem::replace(&mut *peer.machine.lock(), machine.clone());
        peer.is_barred.store(machine.bar.is_some(), Relaxed);
        let (name, address) = (&*peer.name, &*machine.address);
        if machine.bar.is_some() && before.bar.is_none() {
            info!(node = name, "a node is retired or revoked; closing its connections");
            let _ = self.downs.send(node);
        } else if (&before.address, &before.key) != (&machine.address, &machine.key) {
            info!(node = name, address, "a node has moved");
        } else {
            return;
        }
        *peer.process.lock() = None;
        for link in &peer.links {
            link.outlet.lock().keep_only(|it| it.check_leads_to(&machine).is_ok());
        }
    }
}
