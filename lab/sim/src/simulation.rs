//! One seed from end to end: found, storm, heal, audit, drain, check.

mod forgetting;
mod progress;
pub mod rate;
mod reach;

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_check::{Call, Counts, Exchange, Reply, probe};
use hopwire_model::{GroupId, NodeId};
use hopwire_node::{Limits, Request};
use hopwire_protocol::Counter;
use hopwire_task::timing::DATED_AHEAD_MAX;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms, us};
use crate::clients::Clients;
use crate::coverage::Coverage;
use crate::deployments::Deployments;
use crate::faults::{Storm, pause_balancer};
use crate::healing::{
    await_archived, await_directory_spread, await_drained, await_end_of_deliveries, await_service,
};
use crate::leases::Switcher;
use crate::memory::Census;
use crate::plan::{Plan, Stream};
use crate::splitting::Splitting;
use crate::trials::Trial;
use crate::world::{Notice, World};

const STORM_LONGEST: Duration = ms(30_000);
/// How often an answer is followed at once by another call.
const FOLLOW_UP_SHARE: f64 = 0.35;
/// For each of the node's gateways.
const STAMPEDE_CALLS: usize = 150;
const CALLS_AFTER_HEALING: usize = 12;
const RESENDS_AFTER_HEALING: usize = 20;
/// Covers the last call, the closing of its attempt, and the word of that going round.
const PAUSE: Duration = ms(15_000);
/// Outlasts a node's last reading of the time.
const DETOUR_WITHIN: Duration = ms(8_000);
const LEAP_MIN: Duration = ms(1_000);
const AUDITORS: usize = 200;
/// The most that a healed cluster may take over one of the audit's reads, on average.
const AUDIT_READ: Duration = ms(400);

/// What a seed that passed did.
#[derive(Debug)]
pub struct Summary {
    pub counts: Counts,
    pub coverage: Coverage,
    pub simulated: Duration,
    pub steps: u64,
    pub fingerprint: u64,
}

struct Simulation {
    plan: Plan,
    world: World,
    clients: Clients,
    storm: Storm,
    deployments: Deployments,
    splitting: Splitting,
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
    if let Some(span) = simulation.plan.lasting_fault {
        simulation.endure(span);
        simulation.heal();
    }
    if simulation.plan.trials.contains(&Trial::ForgetfulDisks) {
        simulation.suffer_forgetful_disks();
        simulation.heal();
    }
    simulation.demand_new_work("a healed cluster");
    if simulation.plan.trials.contains(&Trial::BrokenLinks) {
        simulation.go_round_broken_links();
        simulation.heal();
    }
    let counts = simulation.judge();
    let Simulation { plan, mut world, .. } = simulation;
    if plan.trials.contains(&Trial::Progress) {
        progress::demand_progress(&plan, &mut world);
    }
    Summary {
        counts,
        coverage: world.coverage(),
        simulated: world.now(),
        steps: world.steps(),
        fingerprint: world.fingerprint(),
    }
}

impl Simulation {
    fn new(plan: Plan) -> Self {
        let mut world = World::new(plan.clone());
        world.trace(format_args!("{plan:?}"));
        let storm = Storm::new(&plan, &mut world);
        await_service(&mut world, |_, _| {});
        Self {
            storm,
            deployments: Deployments::begin(&plan, &mut world),
            splitting: Splitting::new(&plan),
            clients: Clients::new(&plan),
            random: plan.random(Stream::Pace),
            arrivals: BTreeSet::new(),
            world,
            plan,
        }
    }

    fn found(&mut self) {
        if let Some(programs) = &self.plan.cells.programs {
            programs.to_string().lines().for_each(|line| self.world.trace(format_args!("{line}")));
        }
        (0..self.clients.workload.calls_queued()).for_each(|_| self.call());
        self.run_for(ms(400));
    }

    /// Faults fall in the midst of bursts, since one that meets no transaction shows little.
    fn weather_the_storm(&mut self) {
        let calls = self.plan.calls as usize + self.stampede();
        self.storm.begin(&mut self.world);
        let (end, mut switcher) = (self.world.now() + STORM_LONGEST, Switcher::new(&self.plan));
        while self.clients.record().exchanges.len() < calls && self.world.now() < end {
            self.deployments.advance(&mut self.world, &mut self.clients);
            switcher.advance(&mut self.world);
            self.splitting.advance(&mut self.world);
            self.begin_burst(self.plan.burst);
            self.storm.strike(&mut self.world);
            let lull = self.random.span(self.plan.lulls_ms);
            self.run_for(lull);
        }
    }

    /// A gateway throttles only a flood that comes to it alone, just after a lane has shed its
    /// work. Bursts are spread over all nodes, and never amount to that. Returns the calls made.
    fn stampede(&mut self) -> usize {
        if !self.plan.has_stampede {
            return 0;
        }
        let node = self.random.pick(&self.world.others(&[]));
        let calls = STAMPEDE_CALLS * usize::from(self.plan.gateways);
        let waves = [calls / 5, calls];
        for wave in waves {
            (0..wave).for_each(|_| _ = self.clients.call_at(node, &mut self.world));
            self.listen_until(self.world.now() + 2 * self.plan.slowest_vote());
        }
        waves.iter().sum()
    }

    /// Returns once some of the calls are under way.
    fn begin_burst(&mut self, calls_max: u32) {
        let spread = self.random.span(&[1, 30, 300]);
        for _ in 0..self.random.random_range(1..=calls_max) {
            self.arrivals.insert(self.world.now() + self.random.up_to(spread));
        }
        let lead = self.random.up_to(spread + 4 * (self.plan.link_delay + self.plan.sync_delay));
        self.run_for(lead);
    }

    /// One fault goes on under load. The load pauses near its beginning and at its end, and what
    /// the replicas then hold must be no more the second time.
    fn endure(&mut self, span: Duration) {
        self.begin_burst(30);
        let (began, end) = (self.world.now(), self.world.now() + span);
        let lost = self.storm.strike_lastingly(span, &mut self.world);
        let aborts = |world: &World| {
            let coverage = world.coverage();
            (coverage.times(Counter::Retried) + coverage.times(Counter::BatchFell)) as usize
        };
        let [(first, _), (second, recent_aborts)] =
            [began + ms(3_000), end - PAUSE].map(|pause_at| {
                while self.world.now() + ms(1_000) < pause_at {
                    self.begin_burst(4);
                    self.run_for(ms(400));
                }
                self.arrivals.clear();
                self.listen_until(pause_at + PAUSE / 2);
                let before = aborts(&self.world);
                let census = self.take_census_at(pause_at + PAUSE - ms(1));
                self.demand_no_doubt_for_want_of(&lost);
                (census, aborts(&self.world) - before)
            });
        second.demand_no_growth_since(&first, recent_aborts);
    }

    /// It also looks ten times in the second before `end`.
    fn take_census_at(&mut self, end: Duration) -> Census {
        let looks = (0..=10).rev().map(|left| {
            self.listen_until(end - ms(100 * left));
            Census::take(&self.world)
        });
        looks
            .reduce(|earlier, later| later.with_range_of_stranded(&earlier))
            .expect("it has looked")
    }

    /// While the directory is whole, the holds of a controller that is whole wait for no other.
    fn demand_no_doubt_for_want_of(&self, lost: &[NodeId]) {
        let is_whole = |group| self.world.members(group).iter().all(|node| !lost.contains(node));
        let statuses = self.world.others(lost).into_iter().filter_map(|it| self.world.status(it));
        for status in statuses.filter(|_| is_whole(GroupId::Directory)) {
            let replicas = status.replicas.iter().filter(|replica| is_whole(replica.group));
            let stuck = replicas.flat_map(|it| &it.in_doubt).find(|it| it.waited > PAUSE / 2);
            assert!(stuck.is_none(), "{:?} waits for {lost:?}: {stuck:?}", status.node);
        }
    }

    /// Links break under load, and are not mended. The cluster must come to rest all the same, with
    /// every node ready and nothing held, and then take work at every node.
    fn go_round_broken_links(&mut self) {
        // A detour is twice as long, and the timeouts that were drawn may have no room for that.
        self.world.set_link_delay(self.plan.link_delay / 2);
        self.begin_burst(30);
        self.storm.break_links_for_good(&mut self.world);
        // An idle link is not known to be broken until it has lost something, so all are used once.
        for node in self.world.placement().nodes() {
            self.world.request(node, Request::Survey);
        }
        let end = self.world.now() + DETOUR_WITHIN;
        while self.world.now() < end {
            self.begin_burst(4);
            self.run_for(ms(400));
        }
        self.arrivals.clear();
        self.await_calm();
        (0..3).for_each(|_| self.demand_new_work("a cluster with broken links"));
        self.world.set_link_delay(self.plan.link_delay);
    }

    /// Takes answers, and makes no calls.
    fn listen_until(&mut self, end: Duration) {
        while let Some(notice) = self.world.run_until(end) {
            hand_to(&mut self.clients, notice, &mut self.world);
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

    /// Clients then do as they are told to after an outage, and ask again where they heard nothing.
    fn heal(&mut self) {
        self.storm.end(&mut self.world);
        let calm_at = self.world.heal();
        self.listen_until(calm_at);
        self.await_calm();
        self.clients.become_patient();
        (0..self.clients.workload.resend_unanswered(RESENDS_AFTER_HEALING))
            .for_each(|_| self.call());
        self.await_answers(0);
        self.deployments.end(&mut self.world);
        self.await_calm();
    }

    fn await_calm(&mut self) {
        let awaits_deliveries = self.may_deliveries_be_in_the_way();
        let Self { world, clients, .. } = self;
        pause_balancer(world);
        if awaits_deliveries {
            await_end_of_deliveries(world, |notice, world| hand_to(clients, notice, world));
        }
        await_service(world, |notice, world| hand_to(clients, notice, world));
    }

    /// With nothing in its way, a call has no excuse. But distant timers keep a tiny room full,
    /// which excuses a call that sends a letter, if the room is seen to turn it away.
    fn demand_new_work(&mut self, who: &str) {
        self.clients.keys.least_timeout = ms(2_000);
        let may_be_full = self.plan.limits.letters < Limits::default().letters;
        let turned_away = |world: &World| world.coverage().times(Counter::LettersTurnedAway);
        let mut calls_taken = 0;
        while calls_taken < CALLS_AFTER_HEALING {
            if self.has_deliveries_under_way() || self.plan.has_impatient_lanes() {
                self.await_calm();
            }
            let turned_away_before = turned_away(&self.world);
            self.world.longest_slow_job = Duration::ZERO;
            self.call();
            while self.clients.open_calls() == 0 {
                // Its key had lapsed, so another request went in its place.
                await_service(&mut self.world, |_, _| {});
                self.call();
            }
            let (began, began_by_cluster) = (self.world.now(), self.world.cluster_time());
            self.await_answers(0);
            // In the midst of a leap no node tells the time, so it shows only afterwards.
            if self.world.cluster_time() < began_by_cluster {
                await_service(&mut self.world, |_, _| {});
            }
            let exchange = self.clients.record().exchanges.last().expect("a call was made");
            // A leap is the last of a fault of wall clocks, and makes a send in flight seem too
            // old to vote on. If it is told so, or is left in doubt, another is made.
            let unleapt = began_by_cluster + (self.world.now() - began) + LEAP_MIN;
            if is_overtaken_send(exchange) && self.world.cluster_time() > unleapt {
                continue;
            }
            // A disk can be in the way, if one job and the trip to it outlast a drawn patience.
            let slowest_read = self.world.longest_slow_job + 2 * self.plan.link_delay;
            if is_unreachable(exchange) && slowest_read >= self.plan.timing.give_up_after {
                continue;
            }
            let lacks_room = may_be_full && turned_away(&self.world) > turned_away_before;
            calls_taken += 1;
            let is_conclusive = matches!(exchange.reply, Reply::Http { status: ..429, .. });
            let is_excused = lacks_room && is_post_told("contended", exchange);
            assert!(is_conclusive || is_excused, "{who} turned work away: {exchange}");
        }
    }

    fn judge(&mut self) -> Counts {
        self.audit();
        let report = hopwire_check::check(self.clients.record());
        assert!(report.is_clean(), "{report}");
        await_directory_spread(&mut self.world);
        await_drained(&mut self.world);
        await_archived(&mut self.world);
        self.world.demand_a_whole_record();
        report.counts
    }

    /// The letters of one generated call may want the objects of the next. And any delivery may be
    /// dated ahead, and hold its object for longer than the shortest patience that is drawn.
    fn may_deliveries_be_in_the_way(&self) -> bool {
        self.plan.cells.programs.is_some() || self.plan.timing.give_up_after < 2 * DATED_AHEAD_MAX
    }

    fn has_deliveries_under_way(&self) -> bool {
        let placement = self.world.placement();
        let mut tables = placement.nodes().filter_map(|node| self.world.footprint(node)).flatten();
        // A timer is in no line.
        let is_of_letters = |table| ["letters in lines", "deliveries"].contains(&table);
        self.may_deliveries_be_in_the_way()
            && tables.any(|(table, entries)| is_of_letters(table) && entries > 0)
    }

    /// With few auditors, reads queue. So each new one puts off the deadline by what it may keep the
    /// others waiting. Repeats and further pages do not, since there need be no end to those.
    fn audit(&mut self) {
        let mut deadline = self.world.now() + ms(30_000);
        let (nodes, limits) = (self.world.placement().node_ids().len(), self.plan.limits);
        let auditors = AUDITORS.min(nodes * limits.reads.min(limits.waiters) / 2);
        let queueing = AUDIT_READ / auditors as u32 - AUDIT_READ / AUDITORS as u32;
        let mut asked = BTreeSet::new();
        self.clients.workload.begin_audit();
        while !self.clients.workload.is_finished() {
            let known = self.clients.record().exchanges.len();
            while self.clients.open_calls() < auditors && self.clients.call(&mut self.world) {}
            self.await_answers(self.clients.open_calls() - 1);
            for Exchange { call, .. } in &self.clients.record().exchanges[known..] {
                if !matches!(call, Call::Feed { .. } | Call::History { after: 1.., .. })
                    && asked.insert(format!("{call:?}"))
                {
                    deadline += queueing;
                }
            }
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

fn is_overtaken_send(exchange: &Exchange) -> bool {
    let (Call::Send { .. }, Reply::Http { body, .. }) = (&exchange.call, &exchange.reply) else {
        return false;
    };
    body["code"] == "too_old" || body["outcome"] == "unknown"
}

fn is_unreachable(exchange: &Exchange) -> bool {
    matches!(&exchange.reply, Reply::Http { body, .. } if body["code"] == "unreachable")
}

fn is_post_told(code: &str, exchange: &Exchange) -> bool {
    let Call::Send { arguments, .. } = &exchange.call else { return false };
    let Reply::Http { status: 429, body } = &exchange.reply else { return false };
    let request = serde_json::from_value::<probe::Request>(arguments.clone());
    body["code"] == code && request.is_ok_and(|request| request.posts().next().is_some())
}

fn hand_to(clients: &mut Clients, notice: Notice, world: &mut World) {
    match notice {
        Notice::Answered(ticket, answer) => clients.handle_answer(ticket, Some(answer), world),
        Notice::Unanswered(ticket) => clients.handle_answer(ticket, None, world),
        Notice::Sprung { .. } => {}
    }
}
