//! Joins a [`Node`] to the machine: feeds it what arrives, and obeys its outputs.

use std::sync::Arc;

use hopwire_directory::Landmark;
use hopwire_model::{Moment, NodeId, Time};
use hopwire_node::{Io, Node, Output, Threshold};
use hopwire_protocol::{Answer, Receipt};
use hopwire_storage::FileStore;
use parking_lot::Mutex;

use crate::answers::Answers;
use crate::batching::Cadence;
use crate::booting::BootNoteWriter;
use crate::handle::Touch;
use crate::indexing::IndexMail;
use crate::log_thread::LogQueue;
use crate::metrics::Metrics;
use crate::observe::{Gatherings, Glance, Observer, Wanted};
use crate::peer::{Channel, Outbox, Peers};
use crate::pool::{Job, Pool, SocketId};
use crate::readiness::Readiness;
use crate::renewal::Renewal;
use crate::replicas::{Order, Orders, Stopped};
use crate::verdicts::Verdicts;
use crate::wire::{Console, Wire};
use hopwire_machine::clock;

/// What all of a node's threads share.
pub struct Host {
    pub node: Node<FileStore>,
    pub pool: Arc<Pool>,
    pub cadence: Arc<Cadence>,
    pub peers: Arc<Peers>,
    pub log: LogQueue,
    pub answers: Answers,
    pub orders: Orders,
    pub threshold: Mutex<Option<Threshold>>,
    pub last_touch: Mutex<Option<Touch>>,
    pub unsaved_landmark: Mutex<Option<Landmark>>,
    pub boot_note: Mutex<BootNoteWriter>,
    pub readiness: Readiness,
    pub observer: Observer,
    /// `None` without TLS.
    pub renewal: Option<Renewal>,
    pub gatherings: Mutex<Gatherings>,
    pub index_mail: IndexMail,
    pub metrics: Arc<Metrics>,
    pub verdicts: Verdicts,
}

pub struct Worker {
    of_node: hopwire_node::Worker,
    arrived: Vec<Wire>,
    outbox: Outbox,
}

/// The machine, as one thread has it.
pub struct ThreadIo<'a> {
    host: &'a Host,
    outbox: &'a mut Outbox,
}

impl Host {
    pub fn io<'a>(&'a self, outbox: &'a mut Outbox) -> ThreadIo<'a> {
        ThreadIo { host: self, outbox }
    }

    /// It waits for each replica's turn to end.
    pub fn glance(&self, wanted: Wanted) -> Glance {
        let (status, holdups) = (self.node.status(clock::now), self.node.holdups());
        self.observer.glance(status, holdups, wanted, clock::now())
    }

    fn handle_console(&self, from: NodeId, message: Console) {
        match message {
            Console::AskGlance { gathering, wanted } => {
                let reply = Console::Glance { gathering, glance: Box::new(self.glance(wanted)) };
                self.peers.send(from, Channel::Main, &Wire::Console(reply), clock::now());
            }
            Console::Glance { gathering, glance } => {
                self.gatherings.lock().pass_on(gathering, *glance);
            }
        }
    }
}

impl Job for Host {
    type Worker = Worker;

    fn worker(&self) -> Worker {
        Worker { of_node: self.node.worker(), arrived: Vec::new(), outbox: Outbox::default() }
    }

    fn read(&self, worker: &mut Worker, socket: SocketId) {
        let mut for_server = Vec::new();
        let count = |beginning: &[u8], bytes| {
            self.node.count_in_transit(Wire::payer_in(beginning).as_ref(), bytes)
        };
        self.peers.receive(socket, &mut worker.arrived, count, |from, arrived| {
            let messages = arrived.drain(..).filter_map(|wire| match wire {
                Wire::Node(_, message) => Some(message),
                other => {
                    for_server.push((from, other));
                    None
                }
            });
            self.node.handle_messages(from, messages, &mut self.io(&mut worker.outbox));
        });
        // A glance can be slow, so it waits until others may read the socket again.
        for (from, wire) in for_server {
            match (wire, &self.renewal) {
                (Wire::Console(message), _) => self.handle_console(from, message),
                (Wire::Certification(message), Some(renewal)) => {
                    renewal.handle_message(self, from, message);
                }
                (Wire::ExpectMove(announcement), _) => self.peers.expect_move(announcement),
                (Wire::Certification(_) | Wire::Node(..), _) => {}
            }
        }
    }

    fn fire_timers(&self, now: Moment) {
        self.node.fire_timers(now);
    }

    fn work(&self, worker: &mut Worker) -> bool {
        let has_worked = self.node.work(&mut worker.of_node, &mut self.io(&mut worker.outbox));
        if has_worked {
            self.metrics.turns.inc();
        }
        has_worked
    }

    fn runnable(&self) -> usize {
        self.node.runnable()
    }

    fn flush(&self, now: Moment) {
        self.peers.flush(now);
        self.answers.flush(now);
    }

    /// Timers share the ticks too. Each transaction sets several, and none needs to be finer.
    fn next_due(&self) -> Moment {
        let timer = self.cadence.interval().tick(self.node.next_wakeup());
        timer.min(self.peers.next_due()).min(self.answers.next_due())
    }
}

impl Io for ThreadIo<'_> {
    fn now(&self) -> Moment {
        clock::now()
    }

    fn wall(&self) -> Time {
        clock::wall()
    }

    fn obey(&mut self, output: Output) {
        let host = self.host;
        match output {
            Output::Send { message, .. } if host.peers.withholds(&message) => {}
            Output::Send { to, message } => {
                let channel = if message.is_bulk() { Channel::Bulk } else { Channel::Main };
                let (payer, portion) = (message.payer().cloned(), message.portion());
                let count = |bytes| match portion {
                    None => host.node.count_in_transit(payer.as_ref(), bytes),
                    counted => Ok(counted),
                };
                self.outbox.add(
                    &host.peers,
                    to,
                    channel,
                    &Wire::Node(payer.clone(), message),
                    count,
                );
            }
            Output::ForIndexer { from, message } => host.index_mail.handle_encoded(from, &message),
            Output::Write { group, write } => host.log.write(group, write),
            Output::Answer { ticket, answer, trace } => {
                // A resend that is answered from its receipt has no route.
                if let Answer::Settled { receipt, route } = &answer
                    && !route.is_empty()
                {
                    host.verdicts.note_send(receipt, host);
                }
                host.answers.push(ticket, (answer, trace), host.cadence.interval());
            }
            Output::Remember(landmark) => *host.unsaved_landmark.lock() = Some(landmark),
            Output::CatalogChanged(catalog) => host.peers.follow(&catalog),
            Output::Threshold(threshold) => {
                host.cadence.note_admission(threshold.is_some_and(|it| it.is_for_all));
                *host.threshold.lock() = threshold;
            }
            Output::Stopped { group, error, has_forgotten_nothing } => {
                let stopped = Stopped { group, error, has_forgotten_nothing };
                drop(host.orders.send(Order::Restart(stopped)));
            }
            Output::Open(group) => drop(host.orders.send(Order::Open(group))),
            Output::Delete(group) => drop(host.orders.send(Order::Delete(group))),
        }
    }

    fn note_possible_bounce(&mut self, receipt: Box<Receipt>) {
        self.host.verdicts.note_possible_bounce(receipt);
    }

    fn end_outputs(&mut self) {
        if !self.outbox.is_empty() {
            self.outbox.dispatch(&self.host.peers, clock::now());
        }
    }
}
