//! Letters that must not hold up others: those for a lost controller, and those of a greedy firm.

use hopwire_check::probe;
use hopwire_directory::Command;
use hopwire_model::{Caller, ControllerId, Layout, Role};
use hopwire_node::{Limits, NamedCall, Priority, Request};
use hopwire_protocol::{Counter, Letters};
use hopwire_sim::world::{Death, FOUNDER, Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained};
use serde_json::json;

use crate::auction::{call, open, stage_auction};
use crate::stage::*;

#[test]
fn letters_for_an_unreachable_controller_delay_no_others_and_arrive_when_it_returns() {
    let mut world = stage();
    let [sender, other, lost] = open_cells(&mut world);
    cut_off(&mut world, 2);
    let mut steps = vec![format!("post {lost} 0 append {lost}"); 80];
    steps.push(format!("post {other} 100 append {other}"));
    assert!(is_committed(&world.ask(GATEWAY, send(&sender, probe::RUN, &steps, "send"))));
    world.run_for(ms(500));
    assert_eq!(history(&mut world, &other).len(), 2);

    world.run_for(ms(10_000));
    world.heal();
    world.run_for(ms(30_000));
    await_drained(&mut world);
    assert_eq!(history(&mut world, &lost).len(), 81);
}

/// Sets `count` timers as `firm`, all for `delay_ms` from now.
fn timers(firm: &str, cell: &str, count: usize, delay_ms: u64, key: &str) -> Request {
    let steps = vec![format!("post {cell} {delay_ms} append {cell}"); count];
    send_as(Caller { role: Role::Operator, name: firm.into() }, cell, probe::RUN, &steps, key)
}

/// Its receipts have expired by then, so its leader has no other reason to wake.
#[test]
fn a_timer_that_fell_due_while_the_cluster_was_closed_fires_once_it_is_opened() {
    let mut plan = Plan::ordinary(1, 3);
    plan.timing.receipt_retention = ms(1_000);
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    settled(world.ask(GATEWAY, timers("acme", &cell, 1, 3_000, "timer")));
    for (is_closed, span, waiting) in [(true, 40_000, 1), (false, 2_000, 0)] {
        world.ask(GATEWAY, Request::Command(Command::SetClosed(is_closed), FOUNDER));
        world.run_for(ms(span));
        assert_eq!(replica_on(&world, leader(&world, 0)).letters.waiting, waiting);
    }
}

#[test]
fn a_firm_that_sets_all_the_timers_it_can_at_once_leaves_room_for_others() {
    let mut world = stage_with_room_for_letters(2_500, 3);
    let [cell, ..] = open_cells(&mut world);
    for key in 0..13 {
        world.request(GATEWAY, timers("flood", &cell, 200, 3_600_000, &key.to_string()));
    }
    let is_set = |notice: &&Notice| matches!(notice, Notice::Answered(_, a) if is_committed(a));
    assert_eq!(200 * world.run_for(ms(3_000)).iter().filter(is_set).count(), 2_000);

    // A new leader knows whose they are.
    world.crash(leader(&world, 0), Death::Killed, FOR_GOOD);
    world.run_for(ms(1_000));
    assert!(!is_committed(&world.ask(GATEWAY, timers("flood", &cell, 1, 0, "more"))));
    assert!(is_committed(&world.ask(GATEWAY, timers("other", &cell, 1, 0, "one"))));
    assert!(world.coverage().times(Counter::LettersTurnedAway) > 0);
}

/// The first makes the others conflict, and they then come in one batch.
#[test]
fn the_transactions_of_one_batch_share_the_room_for_letters() {
    let mut world = stage_with_room_for_letters(10, 3);
    let [cell, ..] = open_cells(&mut world);
    let steps = [format!("append {cell}"), format!("post {cell} 3600000 read {cell}")];
    for key in 0..40 {
        world.request(GATEWAY, send(&cell, probe::RUN, &steps, &key.to_string()));
    }
    world.run_for(ms(3_000));
    assert!(world.coverage().times(Counter::BatchCommitted) > 0);
    let waiting = |world: &World| replica_on(world, leader(world, 0)).letters.waiting;
    assert!((2..=8).contains(&waiting(&world)), "{} letters wait", waiting(&world));
    // A batch that has too many falls as a whole, so how much room is left is a matter of luck.
    for key in 40..48 {
        world.ask(GATEWAY, send(&cell, probe::RUN, &steps, &key.to_string()));
    }
    world.run_for(ms(1_000));
    assert_eq!(waiting(&world), 8);
}

#[test]
fn a_timer_does_not_wait_behind_all_that_another_firm_has_due() {
    let mut world = stage();
    let [flooded, ..] = open_cells(&mut world);
    let quiet = cells(&world, 0).nth(1).unwrap();
    assert!(is_committed(&world.ask(GATEWAY, send(&quiet, probe::OPEN, &[], "open"))));
    for key in 0..10 {
        world.request(GATEWAY, timers("flood", &flooded, 200, 500, &key.to_string()));
    }
    assert!(is_committed(&world.ask(GATEWAY, timers("other", &quiet, 1, 600, "one"))));
    world.run_for(ms(1_500));
    assert_eq!(history(&mut world, &quiet).len(), 2);
}

/// Its handler crosses between regions about 200 times. It calls `now()` too, so it runs twice.
#[test]
fn a_letter_whose_handler_takes_seconds_arrives_and_shows_as_blocked_meanwhile() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_auction(Plan { cluster, ..Plan::ordinary(1, 3) });
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    for (key, purses) in [("slow", &purses[..]), ("quick", &purses[..1])] {
        let request = call(&lots[0], "touchLater", json!({"purses": purses}), key);
        assert!(is_committed(&world.ask(GATEWAY, request)));
    }
    let letters = |world: &World| replica_on(world, leader(world, 0)).letters;
    world.run_for(ms(6_000));
    let Letters { waiting, blocked, oldest_blocked, .. } = letters(&world);
    assert_eq!((waiting, blocked, oldest_blocked[0].behind), (2, 1, 1));

    world.run_for(ms(40_000));
    assert_eq!([0, 199].map(|number| history(&mut world, &purses[number]).len()), [3, 2]);
    assert_eq!((letters(&world).waiting, letters(&world).blocked), (0, 0));
}

/// Whatever it has read is out of date when it comes home, so no vote of its own can pass.
#[test]
fn a_letter_whose_handler_takes_seconds_arrives_while_what_it_reads_is_rewritten() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_auction(Plan { cluster, ..Plan::ordinary(1, 3) });
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 100));
    let later = call(&lots[0], "touchLater", json!({"purses": purses}), "slow");
    assert!(is_committed(&world.ask(GATEWAY, later)));
    let mut notices = Vec::new();
    for number in 0..120 {
        let rewrite = call(&lots[0], "touch", json!({"purses": []}), &number.to_string());
        world.request(DIRECTORY[number % 3], rewrite);
        notices.extend(world.run_for(ms(100)));
    }
    assert_eq!(replica_on(&world, leader(&world, 0)).letters.waiting, 0);
    assert_eq!([0, 99].map(|number| history(&mut world, &purses[number]).len()), [2, 2]);
    assert!(notices.iter().all(|n| matches!(n, Notice::Answered(_, a) if is_committed(a))));
}

/// The first transaction's vote waits for controller 1, and is then withdrawn.
#[test]
fn a_letter_behind_a_pending_vote_is_looked_at_again_only_when_that_is_resolved() {
    let mut world = stage();
    let [sender, far, target] = open_cells(&mut world);
    world.replicas(ControllerId(1)).into_iter().for_each(|node| world.stall_disk(node, ms(5_000)));
    let post = format!("post {target} now append {target}");
    let steps = [post.clone(), format!("append {far}")];
    world.request(GATEWAY, send(&sender, probe::RUN, &steps, "stuck"));
    world.run_for(ms(200));
    assert!(is_committed(&world.ask(GATEWAY, send(&sender, probe::RUN, &[post], "second"))));
    world.run_for(ms(3_000));
    assert_eq!(world.coverage().times(Counter::LetterWaited), 1);
    assert_eq!(history(&mut world, &target).len(), 2);
}

fn homed_auction(limits: Limits) -> World {
    let cluster = Cluster::apart(3, Layout::Homed);
    stage_auction(Plan { cluster, limits, ..Plan::ordinary(1, 3) })
}

#[test]
fn one_firms_slow_letters_leave_a_place_for_anothers() {
    let mut world = homed_auction(Limits { deliveries: 4, ..Limits::default() });
    let [cell, ..] = open_cells(&mut world);
    let (lots, purses) = (open(&mut world, "lot", 12), open(&mut world, "purse", 200));
    for lot in lots.iter().step_by(3) {
        let request = call(lot, "touchLater", json!({"purses": purses}), "slow");
        assert!(is_committed(&world.ask(GATEWAY, request)));
    }
    assert!(is_committed(&world.ask(GATEWAY, timers("other", &cell, 1, 0, "one"))));
    world.run_for(ms(700));
    assert_eq!(history(&mut world, &cell).len(), 2);
}

#[test]
fn so_do_the_slow_letters_of_many_firms() {
    let mut world = homed_auction(Limits { deliveries: 4, ..Limits::default() });
    let [cell, ..] = open_cells(&mut world);
    let (lots, purses) = (open(&mut world, "lot", 24), open(&mut world, "purse", 200));
    for (firm, lot) in lots.iter().step_by(3).enumerate() {
        let firm = Caller { role: Role::Operator, name: firm.to_string().into() };
        let json = json!({"purses": purses}).to_string();
        let call = NamedCall::new(lot.parse().unwrap(), "touchLater", json, firm, "slow".into());
        let request =
            Request::Send { call, priority: Priority::FIRST, timeout: ms(5_000), is_traced: false };
        assert!(is_committed(&world.ask(GATEWAY, request)));
    }
    assert!(is_committed(&world.ask(GATEWAY, timers("other", &cell, 1, 0, "one"))));
    world.run_for(ms(700));
    assert_eq!(history(&mut world, &cell).len(), 2);
}

/// The first tries are lost without a word, and take their 5 s. Each other letter then has one.
#[test]
fn letters_whose_handlers_need_a_lost_controller_delay_no_others_and_arrive_when_it_returns() {
    post_behind_letters_that_need_a_lost_controller(8_000);
}

#[test]
fn nor_do_they_delay_others_before_their_first_tries_have_failed() {
    post_behind_letters_that_need_a_lost_controller(0);
}

fn post_behind_letters_that_need_a_lost_controller(after_ms: u64) {
    let mut world = stage();
    let [sender, near, _] = open_cells(&mut world);
    let lost = Vec::from_iter(cells(&world, 2).skip(1).take(40));
    for cell in &lost {
        assert!(is_committed(&world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open"))));
    }
    cut_off(&mut world, 2);
    let steps = Vec::from_iter(lost.iter().map(|cell| format!("post {near} 0 append {cell}")));
    for key in 0..20 {
        assert!(is_committed(
            &world.ask(GATEWAY, send(&sender, probe::RUN, &steps, &key.to_string()))
        ));
    }
    world.run_for(ms(after_ms));
    let steps = [format!("post {near} 0 append {near}")];
    assert!(is_committed(&world.ask(GATEWAY, send(&sender, probe::RUN, &steps, "near"))));
    world.run_for(ms(700));
    assert_eq!(history(&mut world, &near).len(), 2, "the letter is held up");

    world.heal();
    world.run_for(ms(30_000));
    await_drained(&mut world);
    assert!(lost.iter().all(|cell| history(&mut world, cell).len() == 21));
}

/// No leader lasts for a first try of 5 s and a whole second one.
#[test]
fn a_slow_letter_arrives_although_its_controller_keeps_changing_leader() {
    let mut world = homed_auction(Limits::default());
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    let later = call(&lots[0], "touchLater", json!({"purses": purses}), "slow");
    assert!(is_committed(&world.ask(GATEWAY, later)));
    for _ in 0..4 {
        world.run_for(ms(16_000));
        world.crash(leader(&world, 0), Death::Killed, ms(2_000));
    }
    world.run_for(ms(3_000));
    assert_eq!(history(&mut world, &purses[199]).len(), 2);
}

/// An open bug: see journal/bugs/elections-reset-a-slow-letter.md.
#[test]
#[should_panic(expected = "the letter is not delivered")]
fn a_letter_arrives_although_no_leader_lasts_as_long_as_its_handler() {
    let mut world = homed_auction(Limits::default());
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    let later = call(&lots[0], "touchLater", json!({"purses": purses}), "slow");
    assert!(is_committed(&world.ask(GATEWAY, later)));
    for _ in 0..12 {
        world.run_for(ms(5_000));
        world.crash(leader(&world, 0), Death::Killed, ms(2_000));
    }
    world.run_for(ms(3_000));
    assert_eq!(history(&mut world, &purses[199]).len(), 2, "the letter is not delivered");
}

#[test]
fn timers_between_two_controllers_that_they_have_filled_arrive_though_each_sends_a_letter() {
    let mut world = stage_with_room_for_letters(100, 3);
    let [one, other, _] = open_cells(&mut world);
    for (from, to) in [(&one, &other), (&other, &one)] {
        let step = format!("post {to} 3000 post {to} 0 append {to}");
        let set = |count, key| send(from, probe::RUN, &vec![step.clone(); count], key);
        settled(world.ask(GATEWAY, set(80, "share")));
    }
    world.run_for(ms(60_000));
    for controller in [0, 1] {
        assert_eq!(replica_on(&world, leader(&world, controller)).letters.waiting, 0);
    }
    assert_eq!([&one, &other].map(|cell| history(&mut world, cell).len()), [81; 2]);
}
