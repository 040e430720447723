//! Stands in for the programs and the gateways: reads, prepares, seals, commits, and keeps the books.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use foldhash::HashMap;
use hopwire_controller::Halt;
use hopwire_model::{
    AttemptId, Call, Charge, Claim, ControllerId, Digest, HistoryStore, NodeId, ObjectId,
    ReceiptKey, Record, Revision, SendId, Sent, TallyClaim, Time, Verdict, Write,
};
use hopwire_protocol::{
    Address, AttemptStatus, LeaderRequest, NewReceipt, Origin, Outcome, Part, Participants, Payer,
    Prepare, ReplyTo, Report, Task, ToReplica,
};
use hopwire_task::Outputs;

use crate::cluster::{Cluster, FOUNDED, NODES, Node, OPENING_BALANCE};
use crate::timed;
use crate::traffic::{Touch, Trade, Traffic};

pub struct Coordinator {
    traffic: Traffic,
    serial: u64,
    open: HashMap<AttemptId, Attempt>,
    /// The first tally of each object that has changed, or `None` once it is destroyed.
    books: HashMap<ObjectId, Option<i64>>,
    receipts: Vec<(ControllerId, ReceiptKey)>,
}

struct Attempt {
    trade: Trade,
    participants: Participants,
    /// Of Yeses, and then of seals.
    reports: usize,
    highest: Time,
}

impl Coordinator {
    pub fn new(seed: u64) -> Self {
        let (open, books, receipts) = Default::default();
        Self { traffic: Traffic::new(seed), serial: 1, open, books, receipts }
    }

    pub fn begin(&mut self, count: u64, cluster: &mut Cluster) -> Result<()> {
        let serials = self.serial + 1..=self.serial + count;
        self.serial += count;
        let trades = Vec::from_iter(serials.map(|serial| {
            let trade = self.traffic.draw(serial);
            let key = ReceiptKey::new(&trade.touches[0].0, &trade.caller, &trade.key);
            (AttemptId { time: Time(FOUNDED.0 + cluster.now.0 + serial), serial }, key, trade)
        }));
        let mut revisions = read(&trades, cluster).map_err(|it| anyhow!("{it:?}"))?.into_iter();
        for (attempt, key, trade) in trades {
            let claims = trade.touches.iter().zip(&mut revisions);
            let claims = claims.map(|((object, touch), read)| claim(object, touch, read, attempt));
            let participants = prepare(attempt, key, &trade, claims.collect(), cluster);
            self.receipts.push((cluster.placement.owner(&trade.touches[0].0), key));
            self.open
                .insert(attempt, Attempt { trade, participants, reports: 0, highest: Time(0) });
        }
        Ok(())
    }

    pub fn count(&mut self, report: Report, cluster: &mut Cluster) -> Result<()> {
        let Report { attempt, status, .. } = report;
        let (AttemptStatus::Yes(proposal) | AttemptStatus::Sealed(proposal)) = status else {
            bail!("no two trades conflict, and yet one is {status:?}");
        };
        let open = self.open.get_mut(&attempt).context("a report came twice")?;
        (open.reports, open.highest) = (open.reports + 1, open.highest.max(proposal));
        if open.reports == open.participants.len() {
            let seal = LeaderRequest::Seal(attempt, open.highest, asker(attempt), Vec::new());
            open.participants.iter().for_each(|&it| ask(attempt, it, seal.clone(), cluster));
        } else if open.reports == 2 * open.participants.len() {
            let outcome = Outcome::Committed(attempt.committed_at(open.highest));
            for &participant in &open.participants {
                ask(
                    attempt,
                    participant,
                    LeaderRequest::Outcome(attempt, outcome, Vec::new()),
                    cluster,
                );
            }
            self.open.remove(&attempt).into_iter().for_each(|it| self.enter(it.trade));
        }
        Ok(())
    }

    fn enter(&mut self, trade: Trade) {
        self.traffic.resting.extend(trade.offer);
        for (object, touch) in trade.touches {
            let balance = self.books.entry(object).or_insert(Some(OPENING_BALANCE));
            *balance = match touch {
                Touch::Read => *balance,
                Touch::Add(delta) => balance.map(|it| it + delta),
                Touch::Create => Some(0),
                Touch::Destroy => None,
            };
        }
    }

    /// Returns how many objects were checked.
    pub fn check(&self, Cluster { nodes, placement, .. }: &mut Cluster) -> Result<usize> {
        ensure!(self.open.is_empty(), "{} trades never ended", self.open.len());
        for (object, &expected) in &self.books {
            let mut heads = Vec::new();
            for Node { replicas, .. } in nodes.iter_mut() {
                let store = replicas[usize::from(placement.owner(object).0)].store_and_group().0;
                let found = store.version(object)?.state.map(|state| state.tally(0));
                ensure!(found == expected, "{object} has {found:?}, and not {expected:?}");
                heads.extend(found.map(|_| store.head(object)).transpose()?);
            }
            ensure!(heads.iter().all(|it| *it == heads[0]), "replicas differ on {object}");
        }
        for Node { replicas, .. } in nodes {
            for &(home, key) in &self.receipts {
                let store = replicas[usize::from(home.0)].store_and_group().0;
                ensure!(store.has_receipt(key)?, "a receipt is missing");
            }
        }
        Ok(self.books.len())
    }
}

/// The revision of all that the trades touch, read one after the other as their programs would.
fn read(
    trades: &[(AttemptId, ReceiptKey, Trade)],
    Cluster { now, placement, nodes, costs, .. }: &mut Cluster,
) -> Result<Vec<Revision>, Halt> {
    let (mut revisions, out) = (Vec::with_capacity(12 * trades.len()), &mut Outputs::default());
    let owner = |object| usize::from(placement.owner(object).0);
    timed(&mut costs.reading, || {
        for (attempt, key, trade) in trades {
            let node = usize::from(asker(*attempt).address.node.0);
            let Node { knowledge, replicas, .. } = &mut nodes[node];
            let view = &knowledge.view(|| *now);
            replicas[owner(&trade.touches[0].0)].receipt(*key, attempt.time, view, out)?;
            for (object, _) in &trade.touches {
                let copy = replicas[owner(object)].copy_latest(object, true, out)?;
                revisions.push(copy.version.revision);
            }
        }
        Ok(revisions)
    })
}

fn claim(object: &ObjectId, touch: &Touch, revision: Revision, attempt: AttemptId) -> Claim {
    let read = Claim { object: object.clone(), revision, tallies: Default::default(), write: None };
    let written = Revision::new(attempt.time, attempt.serial);
    match *touch {
        Touch::Read => read,
        Touch::Add(delta) => {
            let (min, max) = (-delta.min(0), i64::MAX - delta.max(0));
            Claim { tallies: [TallyClaim { index: 0, min, max, delta }].into(), ..read }
        }
        Touch::Create => Claim { write: Some(Write::Put(written, [7; 39].into())), ..read },
        Touch::Destroy => Claim { write: Some(Write::Destroy(written)), ..read },
    }
}

fn prepare(
    attempt: AttemptId,
    key: ReceiptKey,
    trade: &Trade,
    claims: Vec<Claim>,
    cluster: &mut Cluster,
) -> Participants {
    let (object, caller) = (trade.touches[0].0.clone(), trade.caller.clone());
    let arguments = String::from_iter(trade.touches[1..6].iter().map(|it| it.0.as_str())).into();
    let home = cluster.placement.owner(&object);
    let record = Record {
        call: Call { object, message: "trade".into(), arguments, caller, key: trade.key.clone() },
        send: SendId { is_undated: false, serial: attempt.serial },
        program: Digest([7; 32]),
        time: attempt.time,
        verdict: Verdict::Returned(vec![1; 4].into()),
        appended: Claim::appended(&claims),
        leased: Vec::new(),
        attempt,
        attempts: 1,
        hops: 3,
    };
    let (charge, sent) = (Charge::to(&trade.caller, 400), Sent::first(attempt.time));
    let mut receipt = Some(Box::new(NewReceipt { key, record, charge, sent }));
    let mut shares = BTreeMap::<ControllerId, Vec<Claim>>::new();
    for claim in claims {
        shares.entry(cluster.placement.owner(&claim.object)).or_default().push(claim);
    }
    let participants = Participants::from_iter(shares.keys().copied());
    for (controller, claims) in shares {
        let part = Part {
            place: 0,
            request: trade.key.clone(),
            deployment: Default::default(),
            payer: Payer { caller: trade.caller.clone(), holds_up_others: false },
            is_delivery: false,
            claims,
            recent_reads: Vec::new(),
            receipt: receipt.take_if(|_| controller == home),
        };
        let prepare = Prepare {
            attempt,
            coordinator: asker(attempt),
            participants: participants.clone(),
            origin: Origin::Gateway,
            now_ms: None,
            not_after: None,
            sample: 0,
            parts: [part].into(),
        };
        ask(attempt, controller, LeaderRequest::Prepare(Arc::new(prepare)), cluster);
    }
    participants
}

fn asker(attempt: AttemptId) -> ReplyTo {
    let node = NodeId((attempt.serial % u64::from(NODES)) as u16);
    ReplyTo { address: Address { node, task: Task::Gateway(0) }, reporter: Some(node) }
}

fn ask(attempt: AttemptId, of: ControllerId, request: LeaderRequest, cluster: &mut Cluster) {
    let (sender, leader) =
        (asker(attempt).address, cluster.placement.replicas(of).preferred_leader);
    cluster.send(sender.node, leader, of, &ToReplica::ForLeader { sender, request });
}
