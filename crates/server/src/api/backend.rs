//! All that the handlers need of their node. It is a trait so that their tests can stand in for one.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use hopwire_directory::{Catalog, Move, Vouched};
use hopwire_model::{NodeId, Service, StoredBytes, Time};
use hopwire_node::{Request, Threshold};
use hopwire_protocol::{Answer, Status};
use tokio::sync::mpsc;

use crate::answers::Holdings;
use crate::handle::{NodeHandle, Touch};
use crate::indexing::Indexers;
use crate::observe::{Glance, Parent, Wanted};
use crate::peer::{Announcement, Rehearsal};

pub trait Backend: Send + Sync + 'static {
    /// `parent` is the caller's trace, if it has one.
    fn ask_holding(
        &self,
        holdings: Holdings,
        parent: Option<Parent>,
        request: Request,
    ) -> BoxFuture<'_, Answer>;

    /// For the node itself, or an operator.
    fn ask(&self, request: Request) -> BoxFuture<'_, Answer> {
        self.ask_holding(Box::new(()), None, request)
    }

    /// The sends that are asked during `work` may be kept back until it ends, and handed over at once.
    fn together(&self, work: &mut dyn FnMut()) {
        work();
    }

    fn catalog(&self) -> Arc<Catalog>;

    /// What each member has stored in the whole cluster, as last heard.
    fn stored(&self) -> Arc<StoredBytes>;

    /// Requests that do not pass it would be refused.
    fn threshold(&self) -> Option<Threshold>;

    /// As this node has last heard.
    fn service_of(&self, _node: NodeId) -> Service {
        Service::FULL
    }

    /// The percentage of its usual requests that this node wants.
    fn share(&self) -> u8 {
        Service::WHOLE_SHARE
    }

    /// Whether a long link parts it from the other regions.
    fn is_far(&self) -> bool {
        false
    }

    fn touch(&self) -> Option<Touch>;

    /// Which operators' tokens may be believed on a node that has never been in touch.
    fn vouched(&self) -> Option<Vouched>;

    /// Cluster time has reached this, whatever any clock has done. Zero until the node has heard.
    fn said_time(&self) -> Time;

    /// Gives up once the process is older than `age`.
    fn await_first_touch(&self, age: Duration) -> BoxFuture<'_, ()>;

    /// Anybody may ask this, so it costs the replicas nothing.
    fn is_ready(&self) -> bool;

    /// It locks each replica in turn.
    fn status(&self) -> BoxFuture<'_, Status>;

    /// Asks every node for a glance.
    fn gather(&self, wanted: Wanted) -> mpsc::Receiver<Glance>;

    /// A stand-in has none.
    fn indexers(&self) -> Option<Indexers> {
        None
    }

    /// Replaces the faults that the node rehearses.
    fn rehearse(&self, rehearsal: &Rehearsal);

    /// Has this node and its peers hear a node at a new peer address, until the directory runs.
    fn announce_move(&self, announcement: Announcement);

    fn describe_move(&self, node: NodeId) -> Move;
}

impl Backend for NodeHandle {
    fn ask_holding(
        &self,
        holdings: Holdings,
        parent: Option<Parent>,
        request: Request,
    ) -> BoxFuture<'_, Answer> {
        Box::pin(self.ask_for(holdings, parent, request))
    }

    fn together(&self, work: &mut dyn FnMut()) {
        self.together(work);
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.catalog()
    }

    fn stored(&self) -> Arc<StoredBytes> {
        self.stored()
    }

    fn threshold(&self) -> Option<Threshold> {
        self.threshold()
    }

    fn service_of(&self, node: NodeId) -> Service {
        self.service_of(node)
    }

    fn share(&self) -> u8 {
        self.share()
    }

    fn is_far(&self) -> bool {
        self.is_far()
    }

    fn said_time(&self) -> Time {
        self.said_time()
    }

    fn touch(&self) -> Option<Touch> {
        self.touch()
    }

    fn vouched(&self) -> Option<Vouched> {
        self.vouched()
    }

    fn await_first_touch(&self, age: Duration) -> BoxFuture<'_, ()> {
        Box::pin(self.await_first_touch(age))
    }

    fn is_ready(&self) -> bool {
        self.is_ready()
    }

    fn status(&self) -> BoxFuture<'_, Status> {
        Box::pin(self.status())
    }

    fn gather(&self, wanted: Wanted) -> mpsc::Receiver<Glance> {
        self.gather(wanted)
    }

    fn indexers(&self) -> Option<Indexers> {
        Some(self.indexers())
    }

    fn rehearse(&self, rehearsal: &Rehearsal) {
        self.rehearse(rehearsal);
    }

    fn announce_move(&self, announcement: Announcement) {
        self.peers().announce_move(announcement);
    }

    fn describe_move(&self, node: NodeId) -> Move {
        self.peers().describe_move(node)
    }
}
