//! Measures what `skewed` costs the replicas' own threads, without sockets, HTTP or the log's disk.
//!
//!     cargo run --release -p hopwire-bench --example replicas
//!
//! Time is simulated, so a busy machine changes neither the batches nor the conflicts. The nodes
//! share one core and push each other out of its cache, much as they do on a real machine.

mod cluster;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hopwire_bench::job::{
    Opening, Population, RequestNo, RunName, Share, Trade, Traffic, Workload, openings,
};
use hopwire_controller::{Answer, NamedCall, Rank, Request, Ticket};
use hopwire_directory::Command;
use hopwire_local::TALLYHALL;
use hopwire_model::{Caller, Moment, NodeId, Placement, Role, Topology, Verdict};
use serde_json::Value;

use crate::cluster::{Cluster, Spent, TURN};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TOPOLOGY: Topology = Topology { controllers: 6, placement: Placement::Spread };
const SCALE: f64 = 0.03;
/// 20,000 a second: the same for each controller as 40,000 over twelve.
const TRADES_PER_TURN: usize = 40;
const TURNS_PER_ROUND: usize = 500;
const ROUNDS: usize = 5;
const OPENINGS_IN_FLIGHT: usize = 64;

struct Bench {
    cluster: Cluster,
    population: Arc<Population>,
    traffic: Traffic,
    trades: Vec<Trade>,
}

fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let population = Arc::new(Population::new("bench", SCALE, TOPOLOGY.controllers));
    let mut bench = Bench {
        cluster: Cluster::found(TOPOLOGY, dir.path())?,
        traffic: Traffic::new(population.clone(), Workload::Skewed.mix_at_scale(SCALE), 1),
        population,
        trades: Vec::new(),
    };
    bench.deploy()?;
    for stage in openings(&bench.population, Share { index: 0, of: 1 }, false) {
        stage.chunks(OPENINGS_IN_FLIGHT).try_for_each(|openings| bench.open(openings))?;
    }
    bench.round()?;
    println!("Each transaction: µs on all replicas, µs on the busiest, bytes sent, bytes logged");
    for _ in 0..ROUNDS {
        let (spent, settled) = bench.round()?;
        let micros = || spent.iter().map(|spent| spent.cpu.as_secs_f64() * 1e6 / settled as f64);
        println!(
            "{:7.1} {:6.1} {:6} {:6}",
            micros().sum::<f64>(),
            micros().fold(0.0, f64::max),
            spent.iter().map(|spent| spent.sent_bytes).sum::<usize>() / settled,
            spent.iter().map(|spent| spent.logged_bytes).sum::<usize>() / settled,
        );
    }
    Ok(())
}

impl Bench {
    fn deploy(&mut self) -> Result<()> {
        while !self.cluster.is_ready() {
            self.cluster.turn()?;
        }
        let deploy =
            Request::Command(Command::Deploy { module: TALLYHALL.into() }, Default::default());
        self.cluster.request(NodeId::DIRECTORY[0], Ticket(0), deploy);
        let until_leaders_settle = Duration::from_secs(5).div_duration_f64(TURN) as usize;
        (0..until_leaders_settle).try_for_each(|_| self.cluster.turn().map(drop))
    }

    fn open(&mut self, openings: &[Opening]) -> Result<()> {
        for (number, Opening { object, message, arguments, .. }) in openings.iter().enumerate() {
            let key = format!("{message}-{}", arguments["first"]);
            self.send(number, object, message, arguments, &key)?;
        }
        let mut unanswered = openings.len();
        while unanswered > 0 {
            for (_, answer) in self.cluster.turn()? {
                ensure!(has_committed(&answer), "an opening was answered {answer:?}");
                unanswered -= 1;
            }
        }
        Ok(())
    }

    /// What each node spent, and on how many transactions.
    fn round(&mut self) -> Result<(Vec<Spent>, usize)> {
        let mut settled = 0;
        for _ in 0..TURNS_PER_ROUND {
            let now = self.cluster.now.since(Moment(0));
            (0..TRADES_PER_TURN).try_for_each(|_| self.trade(now))?;
            for (Ticket(index), answer) in self.cluster.turn()? {
                settled += usize::from(matches!(answer, Answer::Settled { .. }));
                if has_committed(&answer) {
                    self.traffic.handle_committed(index as u32, &self.trades[index as usize], now);
                }
            }
        }
        Ok((self.cluster.take_spent(), settled))
    }

    fn trade(&mut self, now: Duration) -> Result<()> {
        let (trade, number) = (self.traffic.draw(now), self.trades.len());
        let (request, run) =
            (RequestNo { lane: 0, index: number as u32 }, RunName("0123456789.1".into()));
        let arguments = serde_json::to_value(trade.arguments(request, &self.population, &run))?;
        let sender = self.population.id("account", trade.sender);
        self.trades.push(trade);
        self.send(number, &sender, trade.message(), &arguments, &run.key(request))
    }

    /// To the object's replicas in turn.
    fn send(&mut self, number: usize, to: &str, name: &str, with: &Value, key: &str) -> Result<()> {
        let object: hopwire_model::ObjectId = to.parse()?;
        let gateway = TOPOLOGY.owner(&object).replicas()[number % 3];
        let caller = Caller { role: Role::Operator, name: "operator".into() };
        let mut call = NamedCall::new(object, name, with.to_string(), caller, key.into());
        call.encode_ahead(with, self.cluster.catalog(gateway));
        let request = Request::Send { call, rank: Rank::FIRST, timeout: Duration::from_secs(10) };
        self.cluster.request(gateway, Ticket(number as u64), request);
        Ok(())
    }
}

fn has_committed(answer: &Answer) -> bool {
    matches!(answer, Answer::Settled { receipt, .. }
        if matches!(receipt.record.verdict, Verdict::Returned(_)))
}
