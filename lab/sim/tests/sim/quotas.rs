//! What a member is charged for, and when it is turned away.

use hopwire_directory::{Command, QuotaSettings};
use hopwire_model::{Caller, ControllerId, Key, ObjectId, Role};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::world::{Death, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::{Value, json};

use crate::auction::call;
use crate::stage::*;

const TALLYHALL: &[u8] = include_bytes!("../../../../programs/tallyhall/tallyhall.wasm");

/// With an account of acme's on each controller. Their ids are equally long.
fn stage_acme(plan: Plan) -> (World, [String; 3]) {
    let mut world = stage_planned(plan);
    world.deploy(TALLYHALL);
    world.run_for(ms(1_000));
    let accounts = [0, 1, 2].map(|controller| {
        owned(&world, controller, "account").find(|id| id.len() == "account:100".len()).unwrap()
    });
    for account in &accounts {
        let open = call(account, "open", json!({"balance": 1_000, "firm": "acme"}), "open");
        settled(world.ask(GATEWAY, open));
    }
    (world, accounts)
}

fn by_acme(object: &str, message: &str, arguments: Value, key: usize) -> Request {
    let acme = Caller { role: Role::Member, name: "acme".into() };
    let (object, key) = (object.parse().unwrap(), format!("{key:04}").into());
    let call = NamedCall::new(object, message, arguments.to_string(), acme, key);
    Request::Send { call, priority: Priority::FIRST, timeout: ms(5_000), is_traced: false }
}

fn pay(accounts: &[String; 3], key: usize) -> Request {
    by_acme(&accounts[key % 3], "pay", json!({"to": accounts[(key + 1) % 3], "amount": 1}), key)
}

fn set_quotas(world: &mut World, settings: QuotaSettings) {
    let command = Command::SetQuotas { member: Some("acme".into()), settings };
    let answer = world.ask(GATEWAY, Request::Command(command, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
    world.run_for(ms(1_000));
}

/// What every node says, once it has had time to hear.
#[track_caller]
fn stored(world: &mut World) -> u64 {
    await_drained(world);
    world.run_for(ms(3_000));
    let said = Vec::from_iter(world.running().map(|node| world.stored(node, "acme").unwrap()));
    assert!(said.iter().all(|&bytes| bytes == said[0]), "{said:?}");
    said[0]
}

#[test]
fn each_commit_is_counted_once_through_resends_lost_disks_and_a_power_cut() {
    let mut plan = Plan::ordinary(1, 3);
    plan.tuning.checkpoint_every_bytes = 2_000;
    let (mut world, accounts) = stage_acme(plan);
    assert_eq!(stored(&mut world), 0, "an operator opened them");
    settled(world.ask(GATEWAY, pay(&accounts, 0)));
    let each = stored(&mut world);
    assert!((300..500).contains(&each), "{each}");

    (1..30).for_each(|key| _ = world.request(GATEWAY, pay(&accounts, key)));
    run_until_shown(&mut world, Sign::Prepare, 30);
    world.crash(GATEWAY, Death::PowerCut, ms(2_000));
    world.crash(leader(&world, 0), Death::Killed, ms(2_000));
    await_drained(&mut world);
    (0..30).for_each(|key| _ = settled(world.ask(OTHER_GATEWAY, pay(&accounts, key))));
    assert_eq!(stored(&mut world), 30 * each);

    for node in world.replicas(ControllerId(1)) {
        world.crash(node, Death::Killed, ms(100));
        world.empty_disk(node);
        world.run_for(ms(1_000));
        await_drained(&mut world);
    }
    Vec::from_iter(world.running())
        .into_iter()
        .for_each(|it| world.crash(it, Death::PowerCut, ms(100)));
    world.run_for(ms(1_000));
    assert_eq!(stored(&mut world), 30 * each);
}

#[test]
fn a_split_neither_doubles_the_count_nor_loses_it() {
    let (mut world, accounts) = stage_acme(Plan::ordinary(1, 3));
    settled(world.ask(GATEWAY, pay(&accounts, 0)));
    let each = stored(&mut world);
    let payer: ObjectId = accounts[0].parse().unwrap();
    let step = world.placement().split_step(ControllerId(0), Some(Key(payer.key().0 - 1)));
    world.ask(GATEWAY, Request::Command(Command::Place(step), FOUNDER));
    world.run_for(ms(5_000));
    assert_eq!(world.placement().owner(&payer), ControllerId(3));
    for key in [0, 3] {
        settled(world.ask(GATEWAY, pay(&accounts, key)));
    }
    assert_eq!(stored(&mut world), 2 * each);
}

#[test]
fn it_counts_the_same_in_a_lane_and_at_a_cut() {
    let (mut world, accounts) = stage_acme(Plan::ordinary(1, 3));
    // Both read a balance exactly, which the other keeps changing.
    let sweep = |key: usize| {
        let arguments = json!({"accounts": [accounts[1]], "keep": 500 + key});
        by_acme(&accounts[0], "sweep", arguments, key)
    };
    let statement = |key| by_acme(&accounts[0], "statement", json!({}), key);
    settled(world.ask(GATEWAY, sweep(0)));
    let before = stored(&mut world);
    settled(world.ask(GATEWAY, sweep(1)));
    settled(world.ask(GATEWAY, statement(100)));
    let each = stored(&mut world) - before;

    let mut notices = Vec::new();
    for key in 2..22 {
        world.request(GATEWAY, sweep(key));
        world.request(GATEWAY, statement(100 + key));
        notices.extend(world.run_for(ms(20)));
    }
    notices.extend(world.run_for(ms(2_000)));
    assert!(notices.iter().all(|it| matches!(it, Notice::Answered(_, a) if is_committed(a))));
    for path in [Counter::BatchCommitted, Counter::RanAtSnapshot] {
        assert!(world.coverage().times(path) > 0, "{path:?}");
    }
    assert_eq!(stored(&mut world), before + 21 * each);
}

#[test]
fn a_member_that_lives_on_one_controller_is_stopped_with_no_delay() {
    let (mut world, accounts) = stage_acme(Plan::ordinary(1, 3));
    settled(world.ask(GATEWAY, pay(&accounts, 0)));
    let quota = 2 * stored(&mut world);
    set_quotas(&mut world, QuotaSettings { storage_bytes: Some(quota), ..Default::default() });
    settled(world.ask(GATEWAY, pay(&accounts, 3)));
    world.run_for(ms(100));
    let answer = world.ask(GATEWAY, pay(&accounts, 6));
    assert!(matches!(answer, Answer::Failed(Failure::OverStorageQuota { .. })), "{answer:?}");
    assert_eq!(history(&mut world, &accounts[1]), ["open", "0000", "0003"]);
    assert_eq!(stored(&mut world), quota);
}

#[test]
fn a_resend_costs_fuel_whether_or_not_its_replica_was_busy() {
    for reads_between_turns in [usize::MAX, 0] {
        let mut plan = Plan::ordinary(1, 3);
        plan.limits.reads_between_turns = reads_between_turns;
        let (mut world, accounts) = stage_acme(plan);
        settled(world.ask(GATEWAY, pay(&accounts, 0)));
        // Until its nodes have forgotten what that cost.
        world.run_for(ms(4_000));
        set_quotas(
            &mut world,
            QuotaSettings { fuel_per_second: Some(1_000), ..Default::default() },
        );
        (0..10).for_each(|_| _ = settled(world.ask(GATEWAY, pay(&accounts, 0))));
        let answer = world.ask(GATEWAY, pay(&accounts, 3));
        let is_over = matches!(answer, Answer::Failed(Failure::OverFuelQuota { .. }));
        assert!(is_over, "{reads_between_turns}: {answer:?}");
    }
}
