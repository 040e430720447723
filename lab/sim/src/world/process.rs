//! One life of a node, with the threads that work for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use hopwire_directory::Landmark;
use hopwire_model::encoding::decode;
use hopwire_model::{Damage, GroupId, LogWrite, NodeId, WriteNumber};
use hopwire_node::{Io, Node, Request, Threshold, Worker};
use hopwire_protocol::Ticket;
use hopwire_storage::{Job, Pool, Storage, Wal};
use rand::seq::IteratorRandom;

use super::io::{Deed, SimulatedIo};
use crate::disk::CheckedStore;

/// So many turns in a row must shorten the backlog.
const RESTLESS_TURNS: u32 = 100;

pub struct Process {
    pub node: Node<CheckedStore>,
    threads: Vec<Thread>,
    pub storage: Storage,
    /// Those that threads have taken. Each has all its effects at the end of its time.
    pub jobs: Vec<(Duration, Pool, Job)>,
    pub next_tick: Option<Duration>,
    pub stores: BTreeMap<GroupId, CheckedStore>,
    /// Each waits until its group's writes are synced.
    pub orders: Vec<(GroupId, Order)>,
    /// What came while the node could not take it.
    pub inbox: VecDeque<Input>,
    /// What an ambush has kept the node from doing so far.
    pub outbox: VecDeque<Deed>,
    pub unanswered: BTreeSet<Ticket>,
    /// For the requests that wait outside.
    pub threshold: Option<Threshold>,
    pub wal: Wal,
    /// Of all its replicas. They reach the log when their sync ends.
    pub unsynced: Vec<(GroupId, LogWrite)>,
    /// When the disk began its work and finishes it, and how many unsynced writes that covers.
    pub syncing: Option<(Range<Duration>, usize)>,
    /// The directory's landmark that is on its way to the disk, and when it gets there.
    pub remembering: Option<(Duration, Landmark)>,
    pub next_turn: Duration,
    restlessness: Restlessness,
}

pub struct Costs {
    pub turn: Duration,
    pub output: Duration,
    /// Everything takes so many times as long.
    pub slowness: u32,
}

pub enum Order {
    Open,
    Delete,
    /// It has met this damage, and its log was whole or not.
    Restart(Damage, bool),
}

/// Turns in a row, with no input and no fuel burnt, after each of which there was more to do at once.
#[derive(Default)]
struct Restlessness {
    turns: u32,
    backlog: Option<usize>,
}

struct Thread {
    worker: Worker,
    busy_until: Duration,
}

pub enum Input {
    Message { from: NodeId, bytes: Rc<[u8]> },
    LinkDown(NodeId),
    Request { ticket: Ticket, request: Box<Request>, latest: Duration },
    Synced(GroupId, WriteNumber, Duration),
    Remembered(Landmark),
    Evidence(hopwire_directory::ClosureName, hopwire_directory::Evidence),
    StoreNews(GroupId),
    LogDamaged(GroupId),
    DiskNearlyFull,
    DiskHasRoom(hopwire_node::DiskRoom),
}

impl Process {
    pub fn new(node: Node<CheckedStore>, wal: Wal, storage: Storage, threads: usize) -> Self {
        let thread = |_| Thread { worker: node.worker(), busy_until: Duration::ZERO };
        Self {
            threads: (0..threads).map(thread).collect(),
            node,
            storage,
            jobs: Vec::new(),
            next_tick: None,
            stores: BTreeMap::new(),
            orders: Vec::new(),
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
            unanswered: BTreeSet::new(),
            threshold: None,
            wal,
            unsynced: Vec::new(),
            syncing: None,
            remembering: None,
            next_turn: Duration::MAX,
            restlessness: Restlessness::default(),
        }
    }

    /// Drops the requests whose clients have hung up by `now`, and returns their tickets.
    pub fn drop_late_requests(&mut self, now: Duration) -> Vec<Ticket> {
        let mut late = Vec::new();
        self.inbox.retain(|input| match input {
            Input::Request { ticket, latest, .. } if now > *latest => {
                self.unanswered.remove(ticket);
                late.push(*ticket);
                false
            }
            _ => true,
        });
        late
    }

    /// Hands over all that has arrived, as the threads at a real node's sockets and disk do.
    pub fn take_in(&mut self, io: &mut SimulatedIo) {
        for input in self.inbox.drain(..) {
            self.restlessness = Restlessness::default();
            let now = io.now();
            match input {
                Input::Message { from, bytes } => {
                    let message = decode(&bytes).expect("what one node encodes, another decodes");
                    self.node.handle_messages(from, [message], io);
                }
                Input::LinkDown(peer) => self.node.handle_link_down(peer, now),
                Input::Request { ticket, mut request, .. } => {
                    // Tracing must change nothing, so some of every seed's requests are traced.
                    if let Request::Send { is_traced, .. } = &mut *request {
                        *is_traced |= ticket.0.is_multiple_of(4);
                    }
                    self.node.handle_request(ticket, *request, io);
                }
                Input::Synced(group, write, took) => {
                    self.node.handle_synced(group, write, took, now);
                }
                Input::Remembered(landmark) => self.node.handle_remembered(landmark, now),
                Input::Evidence(name, evidence) => self.node.handle_evidence(name, evidence, now),
                Input::StoreNews(group) => self.node.handle_store_news(group, now),
                Input::LogDamaged(group) => self.node.handle_log_damaged(group, now),
                Input::DiskNearlyFull => self.node.handle_disk_nearly_full(now),
                Input::DiskHasRoom(room) => self.node.handle_disk_room(room, now),
            }
        }
    }

    /// Lets any thread that is free at `now` give one task a turn. The turn has its effects at
    /// once, and then keeps the thread for its `costs` and a nanosecond for each unit of fuel.
    pub fn work(&mut self, now: Duration, costs: Costs, io: &mut SimulatedIo) {
        let Costs { turn, output, slowness } = costs;
        self.node.note_speed((100 / slowness) as u8);
        let free = self.threads.iter_mut().filter(|thread| thread.busy_until <= now);
        let Some(Thread { worker, busy_until }) = free.choose(io.random) else { return };
        let burnt_before = worker.fuel_burnt();
        self.node.work(worker, io);
        let fuel = worker.fuel_burnt() - burnt_before;
        let for_outputs = output * io.deeds.iter().filter(|it| it.sign.is_some()).count() as u32;
        *busy_until = now + (turn + for_outputs + Duration::from_nanos(fuel)) * slowness;

        let is_restless = self.node.runnable() > 0 || self.node.next_wakeup() <= io.now();
        // On a machine that cannot keep up, some timer is always due.
        if !is_restless || fuel > 0 || slowness > 1 || !for_outputs.is_zero() {
            self.restlessness = Restlessness::default();
        } else if !self.restlessness.note_turn(|| self.node.footprint()["backlogged programs"]) {
            panic!("{:?} spins", io.me);
        }
    }

    pub fn has_work(&self) -> bool {
        self.node.runnable() > 0 || !self.inbox.is_empty()
    }

    /// When a thread is next free.
    pub fn busy_until(&self) -> Duration {
        self.threads.iter().map(|thread| thread.busy_until).min().expect("a node has a thread")
    }

    pub fn store(&self, group: GroupId) -> Option<&CheckedStore> {
        self.stores.get(&group)
    }
}

impl Restlessness {
    /// Returns whether it gets anywhere. Working off a long backlog takes many turns, and is not spinning.
    fn note_turn(&mut self, backlog: impl FnOnce() -> usize) -> bool {
        self.turns += 1;
        !self.turns.is_multiple_of(RESTLESS_TURNS)
            || self.backlog.replace(backlog()).is_none_or(|before| self.backlog < Some(before))
    }
}
