//! A version that has been replaced begins nothing more, and never follows its successor.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, Digest, GroupId, NodeId};
use hopwire_node::{Request, Timing};
use hopwire_protocol::{Answer, Counter, Failure, Receipt, Ticket};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, FOUNDER, Notice, Sign, World};

use crate::leases::{Play, eager, usual};
use crate::stage::*;

const HELD: Duration = Duration::from_millis(1_200);

fn is_new(receipt: &Receipt) -> bool {
    receipt.record.program == Digest::of(probe::NEXT_MODULE)
}

#[track_caller]
fn receipt(answer: Answer) -> Receipt {
    assert!(is_committed(&answer), "{answer:?}");
    let Answer::Settled { receipt, .. } = answer else { unreachable!() };
    *receipt
}

#[track_caller]
fn await_receipt(world: &mut World, ticket: Ticket) -> Receipt {
    let answer = world.run_for(ms(5_000)).into_iter().find_map(|notice| match notice {
        Notice::Answered(answered, answer) if answered == ticket => Some(answer),
        _ => None,
    });
    receipt(answer.expect("it was answered"))
}

/// So that only the commits of the new version can tell them of it.
fn keep_ignorant(world: &mut World, nodes: &[NodeId], milliseconds: u64) {
    let cut = Cut { until: world.now() + ms(milliseconds), holds_messages: false };
    world.sever(&DIRECTORY, nodes, cut);
}

/// Nothing that is [`HELD`] is given up on.
fn patient_stage() -> World {
    let (withdraw_after, inquire_after, give_up_after) = (2 * HELD, 3 * HELD, 4 * HELD);
    let timing = Timing { withdraw_after, inquire_after, give_up_after, ..Timing::default() };
    stage_planned(Plan { timing, ..Plan::ordinary(1, 3) })
}

/// What `gateway` sends to controller 0 arrives late, and before any word of a deployment.
fn hold_up(world: &mut World, gateway: NodeId) {
    let held = Cut { until: world.now() + HELD, holds_messages: true };
    world.sever(&[gateway], &world.replicas(ControllerId(0)), held);
    keep_ignorant(world, &spread(0), 1_800);
}

fn follower(world: &World, controller: u16) -> NodeId {
    let leader = leader(world, controller);
    sibling(world, leader, 1)
}

/// Its gateway stands still after the run. Its vote is then lost, and a lane would run it again.
#[test]
fn it_does_not_follow_the_new_one_on_a_controller_that_it_did_not_address() {
    let mut world = stage();
    let [home, shared, _] = open_cells(&mut world);
    let gateway = follower(&world, 2);
    let request = send(&home, probe::RUN, &[format!("append {shared}")], "old");
    let ticket = world.request(gateway, request).unwrap();
    run_until_dated_hop(&mut world, gateway, 3);
    world.freeze(gateway, ms(1_000));
    keep_ignorant(&mut world, &spread(0), 1_600);
    world.deploy(probe::NEXT_MODULE);
    let new = receipt(world.ask(GATEWAY, append(&[&shared], "new")));
    let late = await_receipt(&mut world, ticket);
    assert!(is_new(&new) && late.history_id > new.history_id);
    assert!(is_new(&late));
}

/// It claims nothing of the controller that the new one has committed on.
#[test]
fn nor_on_one_that_it_read_from_only_at_a_past_identifier() {
    for is_in_a_lane in [false, true] {
        let mut world = patient_stage();
        let [home, shared, _] = open_cells(&mut world);
        let past = settled(world.ask(GATEWAY, append(&[&shared], "past")));
        let gateway = follower(&world, 2);
        let steps = [format!("append {home}"), format!("recall {shared} {past}")];
        let ticket = world.request(gateway, send(&home, probe::RUN, &steps, "old")).unwrap();
        run_until_dated_hop(&mut world, gateway, 3);
        world.freeze(gateway, HELD);
        if is_in_a_lane {
            // So that the first No that it hears is for the conflict.
            let held = Cut { until: world.now() + HELD + ms(150), holds_messages: true };
            world.sever(&[gateway], &world.replicas(ControllerId(1)), held);
            receipt(world.ask(GATEWAY, append(&[&home], "conflict")));
        }
        keep_ignorant(&mut world, &spread(0), 2_000);
        world.deploy(probe::NEXT_MODULE);
        let new = receipt(world.ask(GATEWAY, append(&[&shared], "new")));
        let late = await_receipt(&mut world, ticket);
        assert!(is_new(&new) && late.history_id > new.history_id);
        assert!(is_new(&late), "in a lane: {is_in_a_lane}");
        assert_eq!(world.coverage().times(Counter::BatchFell), u64::from(is_in_a_lane));
    }
}

/// It loses its vote to its own version, and its bookmark is placed after the new one's commit.
#[test]
fn nor_does_it_read_under_a_bookmark_what_the_new_one_wrote() {
    let mut world = patient_stage();
    let [home, shared, _] = open_cells(&mut world);
    let gateway = follower(&world, 2);
    let request = send(&home, probe::RUN, &[format!("read {shared}")], "old");
    let ticket = world.request(gateway, request).unwrap();
    run_until_dated_hop(&mut world, gateway, 3);
    world.freeze(gateway, ms(500));
    receipt(world.ask(GATEWAY, append(&[&shared], "conflict")));
    run_until_shown(&mut world, Sign::Prepare, 2);
    hold_up(&mut world, gateway);
    while world.coverage().times(Counter::RanAtSnapshot) == 0 {
        assert!(world.run_for(ms(1)).is_empty());
    }
    world.freeze(gateway, HELD);
    world.deploy(probe::NEXT_MODULE);
    let new = receipt(world.ask(GATEWAY, append(&[&shared], "new")));
    world.request(leader(&world, 1), get(&home));
    let late = await_receipt(&mut world, ticket);
    assert!(is_new(&new) && late.history_id > new.history_id);
    assert!(is_new(&late));
}

/// Its prepare to the payer's controller is held up, and there it gets a late proposal.
#[test]
fn an_add_of_the_new_version_is_not_ordered_before_a_pending_one_of_the_old() {
    let mut world = patient_stage();
    let [payer, payee, other] = open_cells(&mut world);
    let force = |from: &str, key| send(from, probe::RUN, &[format!("force {from} {payee} 1")], key);
    let gateway = follower(&world, 2);
    let ticket = world.request(gateway, force(&payer, "old")).unwrap();
    run_until_dated_hop(&mut world, gateway, 3);
    hold_up(&mut world, gateway);
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.freeze(gateway, HELD);
    world.run_for(ms(40));
    world.deploy(probe::NEXT_MODULE);
    let new = world.request(OTHER_GATEWAY, force(&other, "new")).unwrap();
    let early = world.run_for(ms(500));
    world.request(leader(&world, 1), get(&payer));
    let mut receipts = Vec::new();
    for notice in early.into_iter().chain(world.run_for(ms(5_000))) {
        match notice {
            Notice::Answered(it, answer) if it == ticket || it == new => {
                receipts.push(receipt(answer))
            }
            _ => {}
        }
    }
    receipts.sort_by_key(|receipt| receipt.history_id);
    assert_eq!(Vec::from_iter(receipts.iter().map(is_new)), [false, true]);
}

/// The lane's batches get requests of both versions, in whatever order they come.
#[test]
fn a_hot_object_never_goes_back_to_it() {
    for deploy_at in (100..160).step_by(10) {
        let mut world = stage();
        let [home, hot, _] = open_cells(&mut world);
        let (nodes, mut notices) = (Vec::from_iter(world.placement().nodes()), Vec::new());
        for number in 0..300 {
            if number == deploy_at {
                let module = probe::NEXT_MODULE;
                let deploy = hopwire_sim::deployment_of(module);
                world.request(GATEWAY, Request::Command(deploy, FOUNDER));
            }
            let addressed = [&home, &hot][number % 2];
            let request =
                send(addressed, probe::RUN, &[format!("append {hot}")], &number.to_string());
            world.request(nodes[number / 2 % nodes.len()], request);
            notices.extend(world.run_for(ms(5)));
        }
        notices.extend(world.run_for(ms(5_000)));
        let mut receipts = Vec::from_iter(notices.into_iter().filter_map(|notice| match notice {
            Notice::Answered(_, Answer::Directory(_)) => None,
            Notice::Answered(_, answer) => Some(receipt(answer)),
            _ => None,
        }));
        receipts.sort_by_key(|receipt| receipt.history_id);
        assert_eq!(receipts.len(), 300);
        assert!(receipts.iter().map(is_new).is_sorted(), "deployed at request {deploy_at}");
    }
}

/// Nobody on its way has heard of the deployment when its first run is taken for lost.
#[test]
fn a_request_that_is_tried_again_after_the_deployment_gets_the_new_version() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let gateway = follower(&world, 2);
    let lossy = Cut { until: world.now() + ms(100), holds_messages: false };
    world.sever(&[gateway], &world.replicas(ControllerId(0)), lossy);
    let ticket = world.request(gateway, append(&[&cell], "k")).unwrap();
    run_until_shown(&mut world, Sign::Hop, 1);
    world.run_for(DATING + ms(5));
    keep_ignorant(&mut world, &[&[gateway][..], &spread(0)].concat(), 900);
    world.deploy(probe::NEXT_MODULE);
    assert!(is_new(&await_receipt(&mut world, ticket)));
}

#[test]
fn a_first_stop_starts_no_version_that_has_been_replaced_or_may_have_been() {
    for (is_replaced, on_its_way) in [(true, ms(1_000)), (false, ms(15_000))] {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let (gateway, started) = (follower(&world, 2), Counter::ProgramStarted);
        let held = Cut { until: world.now() + on_its_way, holds_messages: true };
        world.sever(&[gateway], &world.replicas(ControllerId(0)), held);
        world.request(gateway, append(&[&cell], "k"));
        run_until_shown(&mut world, Sign::Hop, 1);
        world.freeze(gateway, FOR_GOOD);
        let before = world.coverage().times(started);
        if is_replaced {
            world.deploy(probe::NEXT_MODULE);
        }
        world.run_for(on_its_way + ms(1_000));
        assert_eq!(world.coverage().times(started), before, "after {on_its_way:?}");
    }
}

/// As if something else had used up their time. Some are stopped at a first stop, and some at the vote.
#[test]
fn a_request_that_a_deployment_overtakes_is_run_again_however_long_it_has_taken() {
    let timing = Timing { give_up_after: ms(1), ..Timing::default() };
    let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 3) });
    let (nodes, mut notices) = (world.others(&[]), Vec::new());
    for (number, cell) in cells(&world, 0).take(1_000).enumerate() {
        if number % 100 == 0 {
            // A custom section makes it another version.
            let module = [probe::MODULE, &[0, 3, 1, b'v', (number / 100) as u8]].concat();
            let deploy = hopwire_sim::deployment_of(module);
            world.request(GATEWAY, Request::Command(deploy, FOUNDER));
        }
        world.request(nodes[number % nodes.len()], send(&cell, probe::OPEN, &[], "open"));
        notices.extend(world.run_for(ms(5)));
    }
    notices.extend(world.run_for(ms(5_000)));
    assert_eq!(notices.len(), 1_010);
    notices.retain(|notice| match notice {
        Notice::Answered(_, Answer::Directory(Ok(()))) => false,
        other => !matches!(other, Notice::Answered(_, answer) if is_committed(answer)),
    });
    assert!(notices.is_empty(), "{notices:?}");
}

/// Its first stop takes a run that is so old for one that may have been replaced.
#[test]
fn nor_is_the_directory_blamed_for_a_run_that_was_held_up() {
    let timing = Timing { relaunch_after: ms(20_000), ping_every: ms(20_000), ..Timing::default() };
    let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 3) });
    let [cell, ..] = open_cells(&mut world);
    let (gateway, mut request) = (follower(&world, 2), append(&[&cell], "k"));
    let Request::Send { timeout, .. } = &mut request else { unreachable!() };
    *timeout = ms(30_000);
    let held = Cut { until: world.now() + ms(10_000), holds_messages: true };
    world.sever(&[gateway], &world.replicas(ControllerId(0)), held);
    let ticket = world.request(gateway, request).unwrap();
    world.run_for(ms(9_000));
    await_receipt(&mut world, ticket);
}

/// As if something else had used up their time. They meet in a lane over one cell, but each
/// addresses a cell that no other touches.
#[test]
fn a_request_that_a_deployment_overtakes_in_a_lane_is_run_again_too() {
    for is_replaced in [false, true] {
        let timing = Timing { give_up_after: ms(1), ..Timing::default() };
        let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 3) });
        let [_, hot, _] = open_cells(&mut world);
        let own = Vec::from_iter(cells(&world, 0).skip(1).take(200));
        for cell in &own {
            world.request(GATEWAY, send(cell, probe::OPEN, &[], "open"));
        }
        let (nodes, mut notices) = (world.others(&[]), world.run_for(ms(2_000)));
        for (number, cell) in own.iter().enumerate() {
            if is_replaced && number == 100 {
                let deploy = hopwire_sim::deployment_of(probe::NEXT_MODULE);
                world.request(GATEWAY, Request::Command(deploy, FOUNDER));
            }
            let request = send(cell, probe::RUN, &[format!("append {hot}")], &number.to_string());
            world.request(nodes[number % nodes.len()], request);
            notices.extend(world.run_for(ms(5)));
        }
        notices.extend(world.run_for(ms(5_000)));
        assert_eq!(notices.len(), 400 + usize::from(is_replaced));
        for notice in notices {
            match notice {
                Notice::Answered(_, Answer::Directory(Ok(()))) => {}
                Notice::Answered(_, Answer::Failed(Failure::Contended(cell)))
                    if is_replaced && cell.as_str() != hot =>
                {
                    panic!("{cell} was called contended for a deployment")
                }
                Notice::Answered(_, answer) => assert!(is_committed(&answer), "{answer:?}"),
                other => panic!("{other:?}"),
            }
        }
    }
}

/// Only one follower of the directory knows that the deployment has committed. The other two could still
/// date a later request, for the old version.
#[test]
fn the_new_version_runs_nothing_until_a_majority_of_the_witnesses_has_it() {
    let mut world = stage_tuned(Tuning { election_timeout: 2 * HELD, ..Tuning::default() });
    let [cell, ..] = open_cells(&mut world);
    let (leader, directory) =
        (world.leader(GroupId::Directory).unwrap(), world.members(GroupId::Directory));
    let gateway = world.others(&[&directory[..], &spread(0)].concat())[0];
    let deployed = |world: &World| world.catalog(gateway).unwrap().last_deployment();
    let (before, module) = (deployed(&world), probe::NEXT_MODULE);
    world.request(leader, Request::Command(hopwire_sim::deployment_of(module), FOUNDER));
    // A command takes two round trips, and is logged in the second.
    world.run_for(ms(55));
    let cut = Cut { until: world.now() + HELD, holds_messages: true };
    let [knowing, other] = [1, 2].map(|steps| sibling(&world, leader, steps));
    world.sever(&[knowing], &[leader, other], cut);
    world.sever(&[leader], &[other], cut);
    while deployed(&world) == before {
        assert!(world.run_for(ms(1)).is_empty() && world.now() + ms(500) < cut.until);
    }
    let ticket = world.request(gateway, append(&[&cell], "early")).unwrap();
    world.ambush = Some((Sign::Prepare, 0));
    let early = world.run_until(cut.until);
    assert!(early.is_none(), "{early:?}");
    world.ambush = None;
    assert!(is_new(&await_receipt(&mut world, ticket)));
}

/// Its only voter has not heard of the deployment, and the cell's owner would not be asked.
#[test]
fn a_replaced_version_reads_under_no_lease_what_the_new_one_wrote() {
    let timing = Timing { relaunch_after: 3 * HELD, ..Timing::default() };
    let mut play = Play::leased(eager(Plan { timing, ..usual() }));
    let (gateway, voters) = (follower(&play.world, 0), spread(2));
    let warm = play.begin(gateway, 2, &["read $0"]);
    play.read_until(|play| play.is_answered(warm));
    voters.into_iter().for_each(|node| play.world.lose_polls_of(node));
    // The writer first waits for the lease to end.
    let held = Cut { until: play.world.now() + ms(1_800), holds_messages: true };
    play.world.sever(&[gateway], &voters, held);
    let old = play.begin(gateway, 2, &["read $0"]);
    play.read_for(ms(150));
    play.world.deploy(probe::NEXT_MODULE);
    let new = play.begin(GATEWAY, 0, &["append $0"]);
    play.read_until(|play| play.world.now() > held.until + ms(400));
    play.world.heal();
    let [new, late] = [new, old].map(|ticket| play.receipt(ticket).0);
    assert!(is_new(&new) && late.history_id > new.history_id);
    assert!(is_new(&late));
}
