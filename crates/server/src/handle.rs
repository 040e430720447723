//! How the HTTP handlers reach the node.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::{Catalog, Vouched};
use hopwire_model::{Moment, StoredBytes, Time};
use hopwire_node::{Request, Threshold};
use hopwire_protocol::{Answer, Status, Ticket};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::answers::Holdings;
use crate::host::Host;
use crate::indexing::Indexers;
use crate::observe::{Glance, Parent, Wanted};
use crate::peer::{Channel, Outbox, Peers, Rehearsal};
use crate::wire::{Console, Wire};
use hopwire_machine::clock;

const LOOK_FOR_TOUCH_EVERY: Duration = Duration::from_millis(10);

thread_local! {
    /// While this thread is in [`NodeHandle::together`], the sends that have been asked of the node.
    static GATHERED: RefCell<Option<Vec<(Ticket, Request)>>> = const { RefCell::new(None) };
}

/// The last moment at which the node was in touch with the directory, and cluster time then.
#[derive(Clone, Copy)]
pub struct Touch {
    pub at: Moment,
    pub time: Time,
}

#[derive(Clone)]
pub struct NodeHandle {
    host: Arc<Host>,
    started: Moment,
}

impl NodeHandle {
    pub fn new(host: Arc<Host>) -> Self {
        Self { host, started: clock::now() }
    }

    /// `parent` is the caller's trace, if it has one.
    pub async fn ask_for(
        &self,
        holdings: Holdings,
        parent: Option<Parent>,
        mut request: Request,
    ) -> Answer {
        let (host, now) = (&*self.host, clock::now());
        let (ticket, answer) = host.answers.expect(holdings);
        let mut sampled = None;
        if let Request::Send { call, is_traced, .. } = &mut request {
            sampled = host.observer.sample(call, parent, now);
            *is_traced = sampled.is_some();
        }
        GATHERED.with_borrow_mut(|gathered| match (gathered, &request) {
            (Some(sends), Request::Send { .. }) => sends.push((ticket, request)),
            _ => {
                host.node.handle_request(ticket, request, &mut host.io(&mut Outbox::default()));
                host.pool.announce_throttled(now);
            }
        });
        let (answer, trace) = answer.await.expect("the host keeps a reply until it is answered");
        if let (Some(sampled), Some(trace)) = (sampled, trace) {
            host.observer.finish(sampled, &trace, &answer, &host.node.catalog());
        }
        answer
    }

    /// The sends that are asked during `work` reach the node when it ends, all at once.
    pub fn together(&self, work: &mut dyn FnMut()) {
        let outer = GATHERED.replace(Some(Vec::new()));
        work();
        let sends = GATHERED.replace(outer).unwrap_or_default();
        if !sends.is_empty() {
            self.host.node.handle_sends(sends, &mut self.host.io(&mut Outbox::default()));
            self.host.pool.announce_throttled(clock::now());
        }
    }

    /// Requests that do not pass it would be refused.
    pub fn threshold(&self) -> Option<Threshold> {
        *self.host.threshold.lock()
    }

    pub fn service_of(&self, node: hopwire_model::NodeId) -> hopwire_model::Service {
        self.host.node.service_of(node)
    }

    pub fn share(&self) -> u8 {
        self.host.node.share()
    }

    pub fn is_far(&self) -> bool {
        self.host.cadence.is_far()
    }

    pub fn is_ready(&self) -> bool {
        self.host.readiness.holds_at(clock::now())
    }

    /// Taken on another thread, since it waits for each replica's turn to end.
    pub async fn status(&self) -> Status {
        let host = self.host.clone();
        spawn_blocking(move || host.node.status(clock::now)).await.expect("it does not panic")
    }

    /// Asks every node for a glance.
    pub fn gather(&self, wanted: Wanted) -> mpsc::Receiver<Glance> {
        let (host, now) = (self.host.clone(), clock::now());
        let (gatherer, glances) = mpsc::channel(1 + host.peers.others().count());
        let gathering = host.gatherings.lock().begin(gatherer);
        let ask = Wire::Console(Console::AskGlance { gathering, wanted });
        host.peers.others().for_each(|node| host.peers.send(node, Channel::Main, &ask, now));
        host.pool.announce(now);
        spawn_blocking(move || {
            let own = host.glance(wanted);
            host.gatherings.lock().pass_on(gathering, own);
        });
        glances
    }

    pub fn indexers(&self) -> Indexers {
        Indexers(self.host.clone())
    }

    pub fn rehearse(&self, rehearsal: &Rehearsal) {
        self.host.peers.rehearse(rehearsal);
    }

    pub fn peers(&self) -> &Peers {
        &self.host.peers
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.host.node.catalog()
    }

    pub fn stored(&self) -> Arc<StoredBytes> {
        self.host.node.view(clock::now).directory().stored.clone()
    }

    /// Gives up once the process is older than `age`.
    pub async fn await_first_touch(&self, age: Duration) {
        while self.touch().is_none() && clock::now() < self.started + age {
            tokio::time::sleep(LOOK_FOR_TOUCH_EVERY).await;
        }
    }

    pub fn said_time(&self) -> Time {
        self.host.node.said_time(clock::now)
    }

    pub fn vouched(&self) -> Option<Vouched> {
        self.host.node.view(clock::now).directory().vouched.clone()
    }

    pub fn touch(&self) -> Option<Touch> {
        Touch::current(&self.host).or_else(|| *self.host.last_touch.lock())
    }
}

impl Touch {
    pub fn current(host: &Host) -> Option<Self> {
        let at = clock::now();
        host.node.time_if_current(clock::now).map(|time| Self { at, time })
    }
}
