//! Transactions that a stream of others could starve. Each must settle within two seconds, time
//! after time, and the stream must outlive it.

use std::collections::HashMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::Layout;
use hopwire_protocol::{Answer, Counter, Ticket};
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained};

use crate::stage::*;

const DEADLINE: Duration = Duration::from_secs(2);
/// So about 25 of the stream hold the busy cell at any moment.
const GAP: Duration = Duration::from_millis(4);
/// Twice from each region.
const ROUNDS: usize = 6;

/// A cluster with steady traffic from every region.
struct Busy {
    world: World,
    /// The steps of the stream's transactions, taken in turn.
    stream: Vec<Vec<String>>,
    sent: usize,
    next_at: Duration,
    open: HashMap<Ticket, Duration>,
}

impl Busy {
    fn new(world: World, stream: &[&[String]]) -> Self {
        let stream = stream.iter().map(|steps| steps.to_vec()).collect();
        let next_at = world.now();
        let open = HashMap::new();
        let mut busy = Self { world, stream, sent: 0, next_at, open };
        busy.run_for(ms(500));
        busy
    }

    fn send(&mut self, gateway: usize, steps: &[String]) -> Ticket {
        self.sent += 1;
        let first = steps[0].split(' ').find(|word| word.contains(':')).unwrap();
        let request = send(first, probe::RUN, steps, &self.sent.to_string());
        let ticket = self.world.request(DIRECTORY[gateway % 3], request).unwrap();
        self.open.insert(ticket, self.world.now());
        ticket
    }

    /// Runs to the next answer, or to the stream's next arrival.
    fn step(&mut self) -> Option<(Ticket, Answer)> {
        match self.world.run_until(self.next_at) {
            Some(Notice::Answered(ticket, answer)) => {
                let waited = self.world.now() - self.open.remove(&ticket).unwrap();
                let is_settled = matches!(answer, Answer::Settled { .. });
                assert!(is_settled && waited <= DEADLINE, "{answer:?} after {waited:?}");
                Some((ticket, answer))
            }
            Some(other) => panic!("{other:?}"),
            None => {
                self.next_at += GAP;
                self.send(self.sent, &self.stream[self.sent % self.stream.len()].clone());
                None
            }
        }
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.step();
        }
    }

    fn settle(&mut self, gateway: usize, steps: &[String]) -> Answer {
        let awaited = self.send(gateway, steps);
        loop {
            if let Some((_, answer)) = self.step().filter(|(ticket, _)| *ticket == awaited) {
                return answer;
            }
        }
    }

    fn commits_time_after_time(mut self, steps: &[String]) {
        for round in 0..ROUNDS {
            assert!(is_committed(&self.settle(round, steps)));
            self.run_for(ms(1_000));
        }
    }
}

fn opened() -> (World, [String; 3]) {
    let mut world = stage();
    let cells = open_cells(&mut world);
    (world, cells)
}

#[test]
fn an_exact_read_gets_through_a_stream_of_adds() {
    let (world, [busy, payer, _]) = opened();
    let stream = Busy::new(world, &[&[format!("force {payer} {busy} 1")]]);
    stream.commits_time_after_time(&[format!("balance {busy}")]);
}

/// Twenty readers a second, far more often than a cell could change sides between them and adds.
fn settles_amid_adds_at_the_second_attempt(reader: fn(&[String; 3]) -> Vec<String>) -> World {
    let (world, cells) = opened();
    let (add, read) = ([format!("force {} {} 1", cells[1], cells[0])], reader(&cells));
    let mut stream = [&add[..]; 13];
    stream[12] = &read;
    let mut busy = Busy::new(world, &stream);
    while busy.sent < 1_500 {
        if let Some((_, Answer::Settled { receipt, .. })) = busy.step() {
            let is_add = receipt.record.call.object.as_str() == cells[1];
            assert!(receipt.record.attempts <= if is_add { 1 } else { 2 }, "{receipt:?}");
        }
    }
    busy.world
}

#[test]
fn frequent_exact_reads_of_one_busy_cell_and_its_adds_all_settle() {
    settles_amid_adds_at_the_second_attempt(|[busy, ..]| vec![format!("balance {busy}")]);
}

#[test]
fn frequent_exact_reads_of_busy_cells_on_two_controllers_hold_up_no_add() {
    let world = settles_amid_adds_at_the_second_attempt(|[busy, payer, _]| {
        vec![format!("balance {busy}"), format!("balance {payer}")]
    });
    assert_eq!(world.coverage().times(Counter::HandedOver), 0);
}

/// The adds meet the sweeps' reservation, and so go through the lane too.
#[test]
fn frequent_sweeps_of_a_busy_cell_and_its_adds_all_settle() {
    let (world, [busy, payer, heir]) = opened();
    let add = [format!("force {payer} {busy} 1")];
    let sweep = [format!("balance {busy}"), format!("force {busy} {heir} 1")];
    let mut stream = [&add[..]; 13];
    stream[12] = &sweep;
    let mut busy = Busy::new(world, &stream);
    while busy.sent < 1_500 {
        if let Some((_, Answer::Settled { receipt, .. })) = busy.step() {
            assert!(receipt.record.attempts <= 2, "{receipt:?}");
        }
    }
    assert_eq!(busy.world.coverage().times(Counter::BatchFell), 0);
}

/// Open: see journal/bugs/sweeps-cost-adds-an-attempt.md.
#[test]
#[should_panic(expected = "attempts: 2")]
fn frequent_sweeps_of_a_busy_cell_cost_no_add_a_vote() {
    settles_amid_adds_at_the_second_attempt(|[busy, _, heir]| {
        vec![format!("balance {busy}"), format!("force {busy} {heir} 1")]
    });
}

/// Each needs two controllers' cells quiet at once.
#[test]
fn sweeps_of_busy_cells_on_two_controllers_all_settle_and_so_do_the_adds() {
    let (world, [busy, payer, heir]) = opened();
    let mut stream = Busy::new(world, &[&[format!("force {payer} {busy} 1")]]);
    let steps =
        [format!("balance {busy}"), format!("balance {payer}"), format!("force {busy} {heir} 1")];
    for round in 0..30 {
        stream.send(round, &steps);
        stream.run_for(ms(170));
    }
    stream.run_for(ms(500));
    assert_eq!(history(&mut stream.world, &heir).len(), 31);
}

#[test]
fn a_change_to_a_plain_field_gets_through_a_stream_of_adds() {
    let (world, [busy, payer, _]) = opened();
    let stream = Busy::new(world, &[&[format!("force {payer} {busy} 1")]]);
    stream.commits_time_after_time(&[format!("append {busy}")]);
}

#[test]
fn a_write_gets_through_a_stream_of_readers() {
    let (world, [rules, payer, payee]) = opened();
    let steps = [format!("force {payer} {payee} 1"), format!("read {rules}")];
    Busy::new(world, &[&steps]).commits_time_after_time(&[format!("append {rules}")]);
}

/// The cell has 100 to spend. The debit fits what is committed, but not with all that is pending.
#[test]
fn a_large_debit_gets_an_answer_amid_small_ones_that_could_leave_too_little() {
    let (world, [low, other, _]) = opened();
    let (debit, credit) = ([format!("offer {low} {other} 1")], [format!("force {other} {low} 1")]);
    let mut busy = Busy::new(world, &[&debit, &credit]);
    let mut paid = 0;
    for round in 0..ROUNDS {
        if is_committed(&busy.settle(round, &[format!("pay {low} {other} 95")])) {
            paid += 1;
            busy.settle(round, &[format!("force {other} {low} 95")]);
        }
        busy.run_for(ms(1_000));
    }
    assert!(paid > 0);
}

#[test]
fn a_transaction_over_200_objects_gets_through_traffic_on_all_of_them() {
    let mut world = stage();
    let all: Vec<String> = (0..3).flat_map(|owner| cells(&world, owner).take(67)).collect();
    for cell in &all {
        world.request(GATEWAY, send(cell, probe::OPEN, &[], "open"));
    }
    await_drained(&mut world);
    let payment =
        |n: usize| [format!("force {} {} 1", all[n * 37 % 201], all[(n * 37 + 70) % 201])];
    let payments: Vec<_> = (0..201).map(payment).collect();
    let stream: Vec<&[String]> = payments.iter().map(|steps| &steps[..]).collect();
    let wide: Vec<String> = all.iter().map(|cell| format!("balance {cell}")).collect();
    Busy::new(world, &stream).commits_time_after_time(&wide);
}

const POINTER: &str = "gen_count:pointer";

/// The interpreter's cluster, with [`POINTER`], and a home on each controller.
fn with_pointer(plan: Plan) -> (World, Vec<String>) {
    let mut world = stage_planned(plan);
    world.deploy(probe::INTERPRETER);
    world.run_for(ms(1_000));
    assert!(is_committed(&world.ask(GATEWAY, send(POINTER, probe::OPEN, &[], "open"))));
    let map = world.placement();
    let home_on = |controller| {
        let owner = |home: &String| map.owner(&format!("gen_count:0{home}").parse().unwrap());
        (0..).map(|number| format!("@h{number}")).find(|home| owner(home).0 == controller).unwrap()
    };
    (world, (0..map.controllers().len() as u16).map(home_on).collect())
}

fn homed() -> Plan {
    let cluster = Cluster::apart(3, Layout::Homed);
    Plan { cluster, ..Plan::ordinary(1, 3) }
}

fn make(world: &mut World, objects: impl Iterator<Item = String>) {
    for some in Vec::from_iter(objects).chunks(100) {
        let makes = Vec::from_iter(some.iter().map(|object| format!("make {object}")));
        let request = send(POINTER, probe::RUN, &script(&makes.join("; ")), &some[0]);
        assert!(is_committed(&world.ask(GATEWAY, request)));
    }
}

fn script(instructions: &str) -> [String; 1] {
    [format!("do {instructions}")]
}

fn take_a_ticket() -> String {
    format!("load {POINTER} a x; let x x + 1; store {POINTER} a x")
}

/// Each try has a cluster of its own, since a queue that an earlier one left would help the next.
fn settles_beside_a_moving_pointer(plan: impl Fn() -> Plan, steps: fn(&str, &[String]) -> String) {
    for controller in 0..3 {
        let (mut world, homes) = with_pointer(plan());
        let home = &homes[controller];
        make(&mut world, (0..1_500).map(|number| format!("gen_purse:{number}{home}")));
        let mut busy = Busy::new(world, &[&script(&take_a_ticket())]);
        busy.run_for(ms(1_500));
        busy.settle(controller, &script(&steps(home, &homes)));
        busy.run_for(ms(500));
    }
}

#[test]
fn one_that_only_reads_a_hot_pointer_gets_to_use_what_it_names() {
    let spread = || Plan::ordinary(1, 3);
    settles_beside_a_moving_pointer(spread, |home, _| {
        format!("load {POINTER} a x; add gen_purse:$x{home} s 1")
    });
    settles_beside_a_moving_pointer(spread, |home, _| {
        format!("load {POINTER} a x; make gen_flag:$x{home}")
    });
    settles_beside_a_moving_pointer(spread, |home, _| {
        format!("{}; add gen_purse:$x{home} s 1; refuse", take_a_ticket())
    });
}

#[test]
fn one_whose_ticket_names_an_object_in_another_region_keeps_its_turn() {
    settles_beside_a_moving_pointer(homed, |home, _| {
        format!("{}; add gen_purse:$x{home} s 1", take_a_ticket())
    });
}

#[test]
fn one_that_follows_a_hot_pointer_and_then_hops_twenty_times_settles() {
    settles_beside_a_moving_pointer(homed, |home, homes| {
        let quiet = (0..20).map(|number| format!("has gen_flag:{number}{} y", homes[number % 3]));
        let quiet = Vec::from_iter(quiet).join("; ");
        format!("load {POINTER} a x; add gen_purse:$x{home} s 1; {quiet}")
    });
}

/// Each of them sends one scout after another, and keeps its place on the pointer for every one.
#[test]
fn those_that_never_finish_scouting_do_not_starve_the_writers_of_their_pointer() {
    let (mut world, homes) = with_pointer(homed());
    let new_and_known = (0..20).map(|number| {
        let (home, other) = (&homes[number % 3], &homes[(number + 1) % 3]);
        format!("has gen_flag:$x-{number}{home} y; has gen_flag:{number}{other} y")
    });
    let walk = Vec::from_iter(new_and_known).join("; ");
    let scouting = script(&format!("load {POINTER} a x; {walk}; refuse"));
    let mut writers = HashMap::new();
    for turn in 0..400 {
        let (gateway, is_writer) = (DIRECTORY[turn % 3], turn % 10 != 9);
        if turn < 300 {
            let steps = if is_writer { &script(&take_a_ticket()) } else { &scouting };
            let ticket =
                world.request(gateway, send(POINTER, probe::RUN, steps, &turn.to_string()));
            writers.extend(ticket.filter(|_| is_writer).map(|it| (it, world.now())));
        }
        for notice in world.run_for(ms(20)) {
            let Notice::Answered(ticket, answer) = notice else { panic!("{notice:?}") };
            let Some(waited) = writers.remove(&ticket).map(|sent| world.now() - sent) else {
                continue;
            };
            assert!(is_committed(&answer) && waited <= DEADLINE, "{answer:?} after {waited:?}");
        }
    }
    assert!(writers.is_empty());
    assert!(world.coverage().times(hopwire_protocol::Counter::KeptPlace) > 20);
}

/// No commit raises the floors of the controllers that it finds at its cut.
#[test]
fn a_query_that_follows_a_hot_pointer_to_many_quiet_controllers_settles() {
    for link_delay in [ms(60), ms(100)] {
        let (mut world, _) = with_pointer(Plan { link_delay, ..Plan::ordinary(1, 40) });
        let walk = "; has gen_flag:$y z; let y y + 1".repeat(24);
        let query = script(&format!("load {POINTER} a x; let y x * 24{walk}"));
        let (mut asked, mut answer) = (None, None);
        for turn in 0..250 {
            let key = turn.to_string();
            world.request(GATEWAY, send(POINTER, probe::RUN, &script(&take_a_ticket()), &key));
            if turn == 60 {
                asked = world.request(OTHER_GATEWAY, send(POINTER, probe::RUN, &query, "query"));
            }
            answer = answer.or(world.run_for(ms(16)).into_iter().find_map(|notice| match notice {
                Notice::Answered(ticket, answer) if Some(ticket) == asked => Some(answer),
                _ => None,
            }));
        }
        assert!(answer.as_ref().is_some_and(is_committed), "{link_delay:?}: {answer:?}");
    }
}
