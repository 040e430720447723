//! Three nodes' replicas, the links between them, and what their turns cost.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hopwire_clock::Clock;
use hopwire_consensus::{Scheme, Settings, Tuning, founding_log};
use hopwire_controller::Replica;
use hopwire_directory::{Catalog, CatalogVersion, Freshness, SettledMark};
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{
    Claim, ControllerId, HistoryId, HistoryStore, Layout, Moment, NodeId, Placement, Repairs,
    Revision, SavedLog, StoreResult, TallyClaim, Time, Write,
};
use hopwire_protocol::{Message, Report, ToGateway, ToReplica};
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Options, Storage};
use hopwire_task::{Effect, Knowledge, Limits, Local, Outputs, Snapshot, Timing};

use crate::timed;
use crate::traffic::population;

pub const NODES: u16 = 3;
pub const TICKS_PER_SECOND: u64 = 250;
const TICK: Duration = Duration::from_millis(1_000 / TICKS_PER_SECOND);
const LINK_TICKS: u32 = 8;
pub const OPENING_BALANCE: i64 = 1 << 40;
pub const FOUNDED: Time = Time(1_800_000_000_000_000_000);

#[derive(Clone, Copy, Default)]
pub struct Costs {
    pub reading: Duration,
    /// A leader's turn, until it has taken all its messages.
    pub judging: Duration,
    pub leading: Duration,
    pub following: Duration,
    pub jobs: Duration,
}

pub struct Node {
    pub knowledge: Knowledge,
    pub replicas: Vec<Replica<FileStore>>,
    storage: Storage,
}

/// Encoded messages, each with its sender.
type Mail = Vec<(NodeId, Vec<u8>)>;

pub struct Cluster {
    pub now: Moment,
    pub placement: Arc<Placement>,
    pub nodes: Vec<Node>,
    pub costs: Costs,
    under_way: BTreeMap<(Moment, NodeId, ControllerId), Mail>,
    settled: Vec<SettledMark>,
    out: Outputs,
}

impl Cluster {
    pub fn start(controllers: u16, folder: &Path) -> Result<Self> {
        let placement = Arc::new(Placement::even(NODES, 3, controllers, Layout::Spread)?);
        let nodes = (0..NODES).map(|node| Node::start(NodeId(node), &placement, folder));
        Ok(Self {
            now: Moment(0),
            nodes: nodes.collect::<Result<_>>()?,
            placement,
            costs: Costs::default(),
            under_way: BTreeMap::new(),
            settled: vec![SettledMark::default(); controllers.into()],
            out: Outputs::default(),
        })
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, controller: ControllerId, it: &ToReplica) {
        let arrival = self.now + TICK * if from == to { 1 } else { LINK_TICKS };
        self.under_way.entry((arrival, to, controller)).or_default().push((from, encode(it)));
    }

    /// Gives every replica a turn, and returns what they report.
    pub fn tick(&mut self) -> Result<Vec<Report>> {
        self.now = self.now + TICK;
        let mut reports = Vec::new();
        for me in (0..NODES).map(NodeId) {
            for controller in self.placement.clone().controllers() {
                self.turn(me, controller)?;
                self.obey(me, controller, &mut reports);
            }
            let Node { knowledge, storage, .. } = &self.nodes[usize::from(me.0)];
            knowledge.publish(snapshot(knowledge.catalog(), &self.settled));
            storage.tick(self.now);
            timed(&mut self.costs.jobs, || storage.run_jobs());
        }
        Ok(reports)
    }

    fn turn(&mut self, me: NodeId, controller: ControllerId) -> Result<()> {
        let mail = self.under_way.remove(&(self.now, me, controller)).unwrap_or_default();
        let mail = mail.iter().map(|(from, bytes)| Ok((*from, decode::<ToReplica>(bytes)?)));
        let mail = mail.collect::<Result<Vec<_>>>()?;
        let Node { knowledge, replicas, .. } = &mut self.nodes[usize::from(me.0)];
        let (replica, out) = (&mut replicas[usize::from(controller.0)], &mut self.out);
        let view = &knowledge.view(|| self.now);
        let leads = replica.group().leader(view.now).is_some_and(|leader| leader.node == me);
        let Costs { judging, leading, following, .. } = &mut self.costs;
        timed(if leads { judging } else { following }, || {
            replica.anticipate_requests(mail.iter().filter_map(|(_, message)| match message {
                ToReplica::ForLeader { request, .. } => Some(request),
                _ => None,
            }));
            mail.into_iter().try_for_each(|(from, message)| match message {
                ToReplica::Consensus(message) => replica.handle_consensus(from, message, view, out),
                ToReplica::ForLeader { sender, request } => {
                    replica.handle_request(from, sender, request, view, out)
                }
                _ => StoreResult::Ok(()),
            })
        })?;
        timed(if leads { leading } else { following }, || {
            replica.store_and_group().0.poll_repairs()?;
            Ok(replica.advance(view, out)?)
        })
    }

    fn obey(&mut self, me: NodeId, controller: ControllerId, reports: &mut Vec<Report>) {
        for effect in self.out.effects().split_off(0) {
            match effect {
                Effect::Send { to, message: Message::Replica(_, message), .. } => {
                    self.send(me, to, controller, &message)
                }
                Effect::Send {
                    message: Message::Gateway(_, ToGateway::Report(report)), ..
                } => reports.push(report),
                Effect::Write(_, write) => {
                    let replicas = &mut self.nodes[usize::from(me.0)].replicas;
                    let group = replicas[usize::from(controller.0)].store_and_group().1;
                    group.handle_synced(write.number, Duration::ZERO);
                }
                Effect::Local(Local::Settled(_, mark)) => {
                    self.settled[usize::from(controller.0)] = mark
                }
                _ => {}
            }
        }
    }
}

impl Node {
    fn start(me: NodeId, placement: &Arc<Placement>, folder: &Path) -> Result<Self> {
        let options = Options { memory_bytes: 6 << 30, is_scratch: true, ..Options::default() };
        let storage = Storage::new(Arc::new(OsFileSystem), options);
        let open = |it| Ok(storage.open(&folder.join(format!("{}-{it}", me.0)), || {})?.0);
        let mut stores =
            placement.controllers().map(|it| open(it.0)).collect::<Result<Vec<_>>>()?;
        for object in population() {
            let store = &mut stores[usize::from(placement.owner(&object).0)];
            let claim = Claim {
                object,
                revision: Revision::UNBORN,
                tallies: [TallyClaim { index: 0, min: 0, max: 0, delta: OPENING_BALANCE }].into(),
                write: Some(Write::Put(Revision::new(FOUNDED, 1), [7; 24].into())),
            };
            store.append_claim(&claim, HistoryId { time: FOUNDED, serial: 1 }, "open".into())?;
            store.keep_itself_up()?;
        }
        storage.run_jobs();
        let start = |(controller, store)| {
            let replicas = placement.replicas(controller);
            let settings = Settings {
                scheme: Scheme::Quorum,
                me: replicas.hosted.on(me).expect("every node has a replica"),
                aim: replicas.into(),
                counts_down: false,
                seed: rand::random(),
                trust_disk: true,
                tuning: Tuning::default(),
            };
            let mut log = SavedLog::default();
            log.apply(&founding_log(replicas.into()));
            Replica::start((controller, placement), settings, (log, None), store, Moment(0))
        };
        let replicas = placement.controllers().zip(stores).map(start).collect::<Result<_, _>>()?;
        let limits = Limits { votes_without_time: usize::MAX, ..Limits::default() };
        let first = snapshot(Arc::new(Catalog::new(placement.clone())), &[]);
        let knowledge = Knowledge::new(me, Timing::default(), limits, first, 0);
        Ok(Self { knowledge, replicas, storage })
    }
}

fn snapshot(catalog: Arc<Catalog>, settled: &[SettledMark]) -> Snapshot {
    let version = CatalogVersion::default();
    Snapshot {
        clock: Clock::new(0),
        said: FOUNDED,
        said_version: version,
        steady: None,
        wrong_clock: None,
        outlook: FOUNDED,
        started: None,
        catalog,
        freshness: Freshness { version, as_of: FOUNDED },
        newest_catalog: version,
        vouched: None,
        settled: settled.into(),
        newest_referred: None,
        stored: Arc::default(),
    }
}
