//! A crowded lane reserves only what is contended, and sends unrelated busy objects to side lanes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_check::{Programs, probe};
use hopwire_directory::Command;
use hopwire_lane::LaneId;
use hopwire_model::{HistoryId, Layout};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, LeaderRequest, Ticket};
use hopwire_sim::world::{FOUNDER, Notice, World, request_in};
use hopwire_sim::{Cluster, Plan, await_drained, simulate_at_rate};

use crate::stage::*;

/// Two hundred sends a second make a lane nearly full.
const CROWD: usize = 12;

/// Sends from every region, each of which is sent again until it settles.
struct Crowd {
    world: World,
    /// One on each controller.
    hot: [String; 3],
    cold: Vec<String>,
    open: BTreeMap<Ticket, Sending>,
    settled: Vec<(HistoryId, Sending, Duration)>,
    /// Those whose batches were seen on their way, and what they reserved, since these were cleared.
    lanes: BTreeSet<LaneId>,
    reserved: BTreeSet<String>,
}

struct Sending {
    number: usize,
    steps: Vec<String>,
    since: Duration,
}

impl Crowd {
    fn new() -> Self {
        Self::on(Plan::ordinary(1, 3))
    }

    fn on(mut plan: Plan) -> Self {
        plan.limits.lane.crowd = CROWD;
        let mut world = stage_planned(plan);
        let hot = open_cells(&mut world);
        let cold = Vec::from_iter((0..3).flat_map(|it| cells(&world, it).skip(1).take(100)));
        for cell in &cold {
            world.request(GATEWAY, send(cell, probe::OPEN, &[], "open"));
        }
        world.run_for(ms(1_000));
        let (open, settled, lanes, reserved) = Default::default();
        Self { world, hot, cold, open, settled, lanes, reserved }
    }

    /// For so many milliseconds, sends steps that are made from the hot cells and a cold one.
    fn offer(&mut self, span: usize, steps: impl Fn(usize, &[String; 3], &str) -> Vec<String>) {
        for _ in 0..span / 5 {
            let number = self.open.len() + self.settled.len();
            self.send(steps(number, &self.hot, &self.cold[number * 7 % self.cold.len()]));
        }
    }

    fn send(&mut self, steps: Vec<String>) {
        let number = self.open.len() + self.settled.len();
        self.request(Sending { number, steps, since: self.world.now() });
        self.wait(ms(5));
        for (.., message) in self.world.messages_in_flight() {
            match request_in(&message) {
                Some((_, LeaderRequest::Prepare(prepare))) => self.lanes.extend(prepare.lane()),
                Some((_, LeaderRequest::Reserve(reserve))) => {
                    let objects = reserve.asks.iter().filter_map(|ask| ask.subject.object());
                    self.reserved.extend(objects.map(ToString::to_string));
                }
                _ => {}
            }
        }
    }

    fn request(&mut self, sending: Sending) {
        let Sending { number, steps, .. } = &sending;
        let first = steps[0].split(' ').nth(1).unwrap();
        let request = send(first, probe::RUN, steps, &number.to_string());
        self.open.insert(self.world.request(DIRECTORY[number % 3], request).unwrap(), sending);
    }

    fn wait(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while let Some(notice) = self.world.run_until(end) {
            let Notice::Answered(ticket, answer) = notice else { continue };
            if let Answer::Directory(outcome) = answer {
                outcome.unwrap();
                continue;
            }
            let sending = self.open.remove(&ticket).unwrap();
            if let Answer::Settled { .. } = answer {
                let waited = self.world.now() - sending.since;
                self.settled.push((settled(answer), sending, waited));
            } else {
                self.request(sending);
            }
        }
    }

    /// What is seen while those steps are offered for half a second more.
    fn watch(&mut self, steps: impl Fn(usize, &[String; 3], &str) -> Vec<String>) {
        (self.lanes, self.reserved) = Default::default();
        self.offer(500, steps);
    }

    /// The sends go on meanwhile.
    fn command(&mut self, command: Command) {
        self.world.request(GATEWAY, Request::Command(command, FOUNDER));
    }

    fn falls(&self) -> u64 {
        self.world.coverage().times(Counter::BatchFell)
    }

    /// Every send has settled once within `limit`, and the hot cells have them in the order of their identifiers.
    fn finish(mut self, limit: Duration) {
        self.wait(ms(4_000));
        assert_eq!(self.open.len(), 0);
        let longest = self.settled.iter().map(|(.., waited)| *waited).max().unwrap();
        assert!(longest < limit, "{longest:?}");
        self.settled.sort_by_key(|(id, ..)| *id);
        for cell in &self.hot {
            let sends = self.settled.iter().map(|(_, sending, _)| sending);
            let appends = sends.filter(|it| it.steps.contains(&format!("append {cell}")));
            let keys = Vec::from_iter(appends.map(|it| it.number.to_string()));
            assert_eq!(history_up_to(1_000, &mut self.world, cell)[1..], keys);
        }
        await_drained(&mut self.world);
    }
}

fn one_hot(_: usize, hot: &[String; 3], cold: &str) -> Vec<String> {
    vec![format!("append {}", hot[1]), format!("read {cold}")]
}

fn three_hot(number: usize, hot: &[String; 3], cold: &str) -> Vec<String> {
    vec![format!("append {}", hot[number / 3 % 3]), format!("read {cold}")]
}

#[test]
fn a_crowded_lane_reserves_only_its_hot_cell_until_a_rival_rewrites_another() {
    let mut crowd = Crowd::new();
    crowd.offer(1_500, one_hot);
    let falls = crowd.falls();
    crowd.watch(one_hot);
    assert_eq!(Vec::from_iter(&crowd.reserved), [&crowd.hot[1]]);
    assert_eq!(crowd.falls(), falls);

    // Each reaches its leader between the run of the next send and the vote on its batch.
    for _ in 0..40 {
        let next = crowd.open.len() + crowd.settled.len() + 1;
        crowd.send(vec![format!("append {}", crowd.cold[next * 7 % crowd.cold.len()])]);
        crowd.offer(20, one_hot);
    }
    assert_eq!(crowd.falls(), falls + 1);
    crowd.watch(one_hot);
    assert!(crowd.reserved.len() > 50, "{:?}", crowd.reserved);
    crowd.finish(ms(1_500));
}

#[test]
fn unrelated_hot_cells_get_lanes_of_their_own_until_transactions_link_them() {
    let mut crowd = Crowd::new();
    crowd.offer(3_000, three_hot);
    let falls = crowd.falls();
    crowd.watch(three_hot);
    assert_eq!(BTreeSet::from_iter(crowd.lanes.iter().map(|lane| lane.host)).len(), 3);

    let linked = |number, hot: &[String; 3], cold: &str| match number % 20 {
        0 => Vec::from_iter(hot.iter().map(|cell| format!("append {cell}"))),
        _ => three_hot(number, hot, cold),
    };
    crowd.offer(2_000, linked);
    crowd.watch(linked);
    assert_eq!((crowd.lanes.len(), crowd.falls()), (1, falls));
    crowd.finish(ms(1_500));
}

#[test]
fn a_lane_with_a_long_queue_is_relieved_at_the_first_try() {
    let mut plan = Plan::ordinary(1, 3);
    // One such lane cannot commit two hundred a second.
    plan.limits.lane.batch_transactions = 3;
    let mut crowd = Crowd::on(plan);
    crowd.offer(4_000, three_hot);
    crowd.watch(three_hot);
    assert_eq!(crowd.lanes.len(), 3);
    crowd.finish(ms(4_000));
}

#[test]
fn side_lanes_take_turns_at_a_cold_cell_that_both_rewrite() {
    // Each cold cell comes round four times a second, and to another lane each time.
    let rewriting = |number: usize, hot: &[String; 3], cold: &[String]| {
        vec![format!("append {}", hot[number % 3]), format!("append {}", cold[number % 50 * 6])]
    };
    let mut crowd = Crowd::new();
    let cold = crowd.cold.clone();
    crowd.offer(3_000, |number, hot, _| rewriting(number, hot, &cold));
    let (falls, waits) = (crowd.falls(), crowd.world.coverage().times(Counter::GrantWaited));
    crowd.watch(|number, hot, _| rewriting(number, hot, &cold));
    assert!(crowd.world.coverage().times(Counter::GrantWaited) > waits);
    assert_eq!(crowd.falls(), falls);
    crowd.finish(ms(2_000));
}

#[test]
fn a_cell_that_one_lane_never_lets_go_of_starves_no_other_lane() {
    let mut crowd = Crowd::new();
    crowd.offer(3_000, three_hot);
    // Both of these lanes have a user for it at all times, but it is not what they contend for.
    let warm = crowd.cold[150].clone();
    crowd.offer(4_000, |number, hot, cold| {
        let mut steps = three_hot(number, hot, cold);
        steps.extend([3, 15].contains(&(number % 18)).then(|| format!("append {warm}")));
        steps
    });
    crowd.finish(ms(3_000));
}

#[test]
fn the_loss_of_any_lanes_node_costs_only_time() {
    for host in 0..3 {
        let mut crowd = Crowd::new();
        crowd.offer(3_000, three_hot);
        crowd.watch(three_hot);
        let lane = *crowd.lanes.iter().find(|lane| lane.host.0 == host).unwrap();
        stop(&mut crowd.world, [lane.node]);
        crowd.offer(3_000, three_hot);
        crowd.world.start_now(lane.node);
        crowd.finish(ms(2_500));
    }
}

#[test]
fn side_lanes_open_only_after_an_upgrade_and_outlast_the_split_of_a_host() {
    let mut crowd = Crowd::on(Plan { founding_protocol: 26, ..Plan::ordinary(1, 3) });
    crowd.command(Command::RequireProtocol(27));
    crowd.offer(2_500, three_hot);
    crowd.watch(three_hot);
    assert_eq!(crowd.lanes.len(), 1);
    crowd.command(Command::UseProtocol(27));
    crowd.offer(2_000, three_hot);
    crowd.watch(three_hot);
    let host = crowd.lanes.iter().map(|lane| lane.host).next_back().unwrap();
    assert_eq!(crowd.lanes.len(), 3);
    crowd.command(Command::Place(crowd.world.placement().split_step(host, None)));
    crowd.offer(2_000, three_hot);
    assert!(crowd.world.coverage().times(Counter::SplitApplied) > 0);
    crowd.finish(ms(3_000));
}

/// Giants and counters, beside rivals that rewrite and empty what their transactions only read and pay.
#[test]
fn crowded_lanes_give_right_answers_beside_rivals() {
    let (open, cold) = ("open gen_mark:{run}-m{tag} | do", "gen_meter:{run}-cold{c<40}");
    let giant = "gen_meter:{run}-giant{g<3}";
    let make = |name, count| (0..count).map(move |it| format!("make gen_meter:{{run}}-{name}{it}"));
    let made = Vec::from_iter(make("cold", 40).chain(make("giant", 3))).join("; ");
    let programs = [
        (
            55,
            format!(
                "let y 0 - {{n<100}}; try {giant} s x y 0 1000000; unless x refuse; add {cold} s {{n<100}}"
            ),
        ),
        (45, format!("add {giant} s {{n<100}}; add {cold} s 1")),
        (1, format!("let y 0 - {{n<5000}}; try {cold} s x y 0 1000000000; unless x refuse")),
    ];
    let programs = programs.map(|(weight, steps)| (weight, format!("{open} {steps}")));
    let programs = programs.each_ref().map(|(weight, text)| (*weight, text.as_str()));
    let mut plan = Plan { cluster: Cluster::packed(6, Layout::Spread), ..Plan::ordinary(1, 6) };
    plan.limits.lane.crowd = 2 * CROWD;
    let setup = format!("open gen_mark:{{run}}-setup | do {made}");
    let plan = plan.with_programs(Programs::written(&[&setup], &programs));
    let throughput = simulate_at_rate(plan, 500.0, ms(4_000));
    for figures in throughput.0.values() {
        assert!(figures.settled_within(1.0).is_some_and(|wait| wait < ms(2_000)), "{throughput}");
    }
}
