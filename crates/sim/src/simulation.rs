//! One seed from end to end: found, storm, heal, audit, drain, check.

pub mod rate;

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_check::{Call, Counts, Exchange, Reply, probe};
use hopwire_controller::{Counter, Request, Settings};
use hopwire_directory::Command;
use hopwire_model::Digest;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms, us};
use crate::clients::Clients;
use crate::coverage::Coverage;
use crate::faults::Storm;
use crate::healing::{await_drained, await_end_of_deliveries, await_service};
use crate::plan::{Plan, Stream};
use crate::world::{FOUNDER, Notice, World};

const STORM_LONGEST: Duration = ms(30_000);
/// How often an answer is followed at once by another call.
const FOLLOW_UP_SHARE: f64 = 0.35;
const CALLS_AFTER_HEALING: usize = 12;
const AUDITORS: usize = 200;

/// What a seed that passed did.
#[derive(Debug)]
pub struct Summary {
    pub counts: Counts,
    pub coverage: Coverage,
    pub simulated: Duration,
    pub fingerprint: u64,
}

struct Simulation {
    plan: Plan,
    world: World,
    clients: Clients,
    storm: Storm,
    random: ChaCha8Rng,
    /// When clients will make their next calls.
    arrivals: BTreeSet<Duration>,
}

/// # Panics
/// If the cluster breaks a promise or an invariant, or does not heal.
pub fn simulate(plan: Plan) -> Summary {
    let mut simulation = Simulation::new(plan);
    simulation.found();
    simulation.weather_the_storm();
    simulation.heal();
    simulation.demand_new_work();
    let counts = simulation.judge();
    let Simulation { world, .. } = simulation;
    Summary {
        counts,
        coverage: world.coverage(),
        simulated: world.now(),
        fingerprint: world.fingerprint(),
    }
}

impl Simulation {
    fn new(plan: Plan) -> Self {
        let mut world = World::new(plan.clone());
        world.trace(format_args!("{plan:?}"));
        Self {
            storm: Storm::new(&plan, &mut world),
            clients: Clients::new(&plan),
            random: plan.random(Stream::Pace),
            arrivals: BTreeSet::new(),
            world,
            plan,
        }
    }

    fn found(&mut self) {
        await_service(&mut self.world, |_, _| {});
        self.world.deploy(probe::MODULE);
        if let Some(programs) = &self.plan.cells.programs {
            self.world.deploy(probe::INTERPRETER);
            programs.to_string().lines().for_each(|line| self.world.trace(format_args!("{line}")));
        }
        (0..self.clients.workload.calls_queued()).for_each(|_| self.call());
        self.run_for(ms(400));
    }

    /// Faults fall in the midst of bursts, since one that meets no transaction shows little.
    fn weather_the_storm(&mut self) {
        self.storm.begin(&mut self.world);
        let end = self.world.now() + STORM_LONGEST;
        let calls = self.plan.calls as usize;
        while self.clients.record().exchanges.len() < calls && self.world.now() < end {
            let spread = self.random.span(&[1, 30, 300]);
            for _ in 0..self.random.random_range(1..=self.plan.burst) {
                self.arrivals.insert(self.world.now() + self.random.up_to(spread));
            }
            let lead =
                self.random.up_to(spread + 4 * (self.plan.link_delay + self.plan.sync_delay));
            self.upgrade_if_due();
            self.run_for(lead);
            self.storm.strike(&mut self.world);
            let lull = self.random.span(self.plan.lulls_ms);
            self.run_for(lull);
        }
    }

    /// Asks any node, just before a fault, until some node is seen to have the new version. The
    /// fault may keep it from others, which then go on running the old one.
    fn upgrade_if_due(&mut self) {
        let nodes: Vec<_> = self.world.topology().nodes().collect();
        let next = Digest::of(probe::NEXT_MODULE);
        let mut catalogs = nodes.iter().filter_map(|&node| self.world.catalog(node));
        if self.clients.record().exchanges.len() >= self.plan.upgrade_after_calls
            && catalogs.all(|catalog| catalog.program(next).is_none())
        {
            let command = Command::Deploy { module: probe::NEXT_MODULE.into() };
            self.world.request(self.random.pick(&nodes), Request::Command(command, FOUNDER));
        }
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while self.world.now() < end {
            let arrival = self.arrivals.first().copied().filter(|arrival| *arrival <= end);
            match self.world.run_until(arrival.unwrap_or(end)) {
                Some(Notice::Sprung { node, peer }) => {
                    self.storm.spring(node, peer, &mut self.world);
                }
                Some(notice) => {
                    hand_to(&mut self.clients, notice, &mut self.world);
                    if self.random.random_bool(FOLLOW_UP_SHARE) {
                        self.arrivals.insert(self.world.now() + us(2));
                    }
                }
                None if arrival.is_some() => {
                    self.arrivals.pop_first();
                    self.call();
                }
                None => {}
            }
        }
    }

    fn call(&mut self) {
        self.clients.call(&mut self.world);
    }

    fn heal(&mut self) {
        let Self { world, clients, .. } = self;
        let calm_at = world.heal();
        while let Some(notice) = world.run_until(calm_at) {
            hand_to(clients, notice, world);
        }
        if self.plan.cells.programs.is_some() {
            await_end_of_deliveries(world, |notice, world| hand_to(clients, notice, world));
        }
        await_service(world, |notice, world| hand_to(clients, notice, world));
        clients.become_patient();
    }

    /// With nothing in its way, a call has no excuse. But distant timers keep a tiny room full,
    /// which excuses a call that sends a letter, if the room is seen to turn it away.
    fn demand_new_work(&mut self) {
        let may_be_full = self.plan.letters_max < Settings::LETTERS_MAX;
        let turned_away = |world: &World| world.coverage().times(Counter::LettersTurnedAway);
        for _ in 0..CALLS_AFTER_HEALING {
            let turned_away_before = turned_away(&self.world);
            self.call();
            self.await_answers(0);
            let exchange = self.clients.record().exchanges.last().expect("a call was made");
            let is_conclusive = matches!(exchange.reply, Reply::Http { status: ..429, .. });
            let is_excused = may_be_full
                && is_contended_post(exchange)
                && turned_away(&self.world) > turned_away_before;
            assert!(is_conclusive || is_excused, "a healed cluster turned work away: {exchange}");
        }
    }

    fn judge(&mut self) -> Counts {
        self.audit();
        let report = hopwire_check::check(self.clients.record());
        assert!(report.is_clean(), "{report}");
        await_drained(&mut self.world);
        self.world.demand_a_whole_record();
        report.counts
    }

    fn audit(&mut self) {
        let deadline = self.world.now() + ms(30_000);
        self.clients.workload.begin_audit();
        while !self.clients.workload.is_finished() {
            while self.clients.open_calls() < AUDITORS && self.clients.call(&mut self.world) {}
            self.await_answers(self.clients.open_calls() - 1);
            assert!(self.world.now() < deadline, "the audit does not end");
        }
    }

    /// Runs until no more than `open` calls are open.
    fn await_answers(&mut self, open: usize) {
        let deadline = self.world.now() + ms(10_000);
        while self.clients.open_calls() > open {
            let notice = self.world.run_until(deadline).expect("every request is answered");
            hand_to(&mut self.clients, notice, &mut self.world);
        }
    }
}

fn is_contended_post(exchange: &Exchange) -> bool {
    let Call::Send { arguments, .. } = &exchange.call else { return false };
    let Reply::Http { status: 429, body } = &exchange.reply else { return false };
    let request = serde_json::from_value::<probe::Request>(arguments.clone());
    body["code"] == "contended" && request.is_ok_and(|request| request.posts().next().is_some())
}

fn hand_to(clients: &mut Clients, notice: Notice, world: &mut World) {
    match notice {
        Notice::Answered(ticket, answer) => clients.handle_answer(ticket, Some(answer), world),
        Notice::Unanswered(ticket) => clients.handle_answer(ticket, None, world),
        Notice::Sprung { .. } => {}
    }
}
