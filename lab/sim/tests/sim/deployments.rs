//! A deployment comes between a request and its resend, or between two runs of one request.

use hopwire_check::probe;
use hopwire_directory::Command;
use hopwire_model::encoding::encode;
use hopwire_model::{Caller, ControllerId, Digest, NodeId, Role, letter};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Job, Message, Ticket};
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};

use crate::stage::*;

/// The probe, with the parameter `tag` of `run` called `tug`. The same bytes fit both versions.
pub fn renamed() -> &'static [u8] {
    let before = br#""run","creates":false,"parameters":[{"name":"t"#;
    let start = probe::MODULE.windows(before.len()).position(|window| window == before);
    let mut module = probe::MODULE.to_vec();
    module[start.expect("the schema is JSON") + before.len()] = b'u';
    module.leak()
}

/// The probe, with `text` and then a kind `stub` in place of the end of its schema, from `cut` on.
fn with_a_stub(cut: &str, text: &str) -> Vec<u8> {
    let mut module = probe::MODULE.to_vec();
    let find = |text: &str| module.windows(text.len()).position(|it| it == text.as_bytes());
    let last = r#""posted":true}]}"#;
    let place = find(cut).unwrap()..find(last).unwrap() + last.len();
    let export = find("cell.receive").unwrap();
    module[export..][..4].copy_from_slice(b"stub");
    let open = r#"{"name":"receive","creates":true,"parameters":[]}"#;
    let text = format!(r#"{text}{{"name":"stub","fields":[],"messages":[{open}]}}"#);
    module[place.clone()].copy_from_slice(format!("{text:0$}", place.len()).as_bytes());
    module
}

/// A gateway that is neither a participant nor needed for a deployment.
fn bystander(world: &World) -> NodeId {
    world.replicas(ControllerId(2))[0]
}

fn is_rejected(answer: &Answer) -> bool {
    matches!(answer, Answer::Failed(Failure::Misfit(_)))
}

pub fn answer_to(ticket: Ticket, notices: Vec<Notice>) -> Answer {
    let mut answers = notices.into_iter().filter_map(|notice| match notice {
        Notice::Answered(answered, answer) if answered == ticket => Some(answer),
        _ => None,
    });
    answers.next().expect("it was answered")
}

#[test]
fn a_request_that_is_launched_again_is_not_read_by_position() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let gateway = bystander(&world);
    let lossy = Cut { until: world.now() + ms(450), holds_messages: false };
    world.sever(&[gateway], &world.replicas(ControllerId(0)), lossy);
    let ticket = world.request(gateway, append(&[&cell], "tag")).unwrap();
    world.deploy(renamed());
    assert!(is_rejected(&answer_to(ticket, world.run_for(ms(3_000)))));
    assert_eq!(history(&mut world, &cell), ["open"]);
}

/// So only the resend can tell it.
#[test]
fn a_rejected_resend_shuts_out_its_first_send_on_a_controller_that_has_missed_the_deployment() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let gateway = bystander(&world);
    let ticket = world.request(gateway, append(&[&cell], "k")).unwrap();
    run_until_dated_hop(&mut world, gateway, 1);
    world.pause(gateway, ms(1_200));
    world.replicas(ControllerId(0)).into_iter().for_each(|node| world.lose_polls_of(node));
    world.run_for(ms(300));
    world.deploy_through(GATEWAY, renamed());
    assert!(is_rejected(&world.ask(GATEWAY, append(&[&cell], "k"))));
    assert!(world.is_paused(gateway));
    let mut notices = world.run_for(ms(1_200));
    world.heal();
    notices.extend(world.run_for(ms(5_000)));
    assert_eq!(history(&mut world, &cell), ["open"]);
    assert!(is_rejected(&answer_to(ticket, notices)));
}

#[test]
fn once_a_resend_is_rejected_its_first_send_cannot_commit_even_under_another_leader() {
    for loses_leader in [false, true] {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let gateway = bystander(&world);
        let ticket = world.request(gateway, append(&[&cell], "k")).unwrap();
        run_until_dated_hop(&mut world, gateway, 1);
        world.pause(gateway, ms(2_500));
        world.deploy_through(GATEWAY, renamed());
        assert!(is_rejected(&world.ask(GATEWAY, append(&[&cell], "k"))));
        if loses_leader {
            world.crash(leader(&world, 0), Death::Killed, ms(100));
        }
        // It gets No, and does not fit the version that it is then run by.
        let first = answer_to(ticket, world.run_for(ms(5_000)));
        assert!(is_rejected(&first), "{first:?}");
        assert_eq!(world.coverage().times(Counter::VotedNo), 1);
        assert_eq!(history(&mut world, &cell), ["open"]);
    }
}

#[test]
fn once_a_resend_is_rejected_its_first_send_cannot_commit_by_way_of_a_lane() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    for key in 0..3 {
        world.request(GATEWAY, append(&[&cell], &key.to_string()));
    }
    world.run_for(ms(500));
    let gateway = bystander(&world);
    let ticket = world.request(gateway, append(&[&cell], "k")).unwrap();
    run_until_dated_hop(&mut world, gateway, 1);
    world.pause(gateway, ms(2_500));
    world.deploy_through(GATEWAY, renamed());
    assert!(is_rejected(&world.ask(GATEWAY, append(&[&cell], "k"))));
    assert!(!is_committed(&answer_to(ticket, world.run_for(ms(5_000)))));
    assert_eq!(history(&mut world, &cell).len(), 4);
    assert_eq!(world.coverage().times(Counter::BatchFell), 1);
}

#[test]
fn a_resend_is_not_rejected_while_its_first_send_is_in_doubt() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    let (gateway, request) = (bystander(&world), || append(&[&first, &second], "k"));
    world.lose_all(Sign::Referral);
    world.request(gateway, request());
    run_until_shown(&mut world, Sign::Seal, 2);
    world.crash(gateway, Death::PowerCut, FOR_GOOD);
    let cut = Cut { until: world.now() + ms(5_000), holds_messages: false };
    world.sever(&world.replicas(ControllerId(1)), &world.replicas(ControllerId(0)), cut);
    world.deploy(renamed());
    world.run_for(ms(500));

    let in_doubt = world.ask(GATEWAY, request());
    assert!(matches!(in_doubt, Answer::Failed(Failure::Contended(_))), "{in_doubt:?}");
    world.heal();
    world.run_for(ms(5_000));
    assert!(is_committed(&world.ask(GATEWAY, request())));
    assert_eq!(history(&mut world, &second), ["open", "k"]);
}

#[test]
fn a_node_that_has_not_heard_of_a_version_asks_before_it_answers() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let caller = Caller { role: Role::Operator, name: "operator".into() };
    let json = r#"{"tug": 1, "steps": []}"#;
    let call = NamedCall::new(cell.parse().unwrap(), probe::RUN, json, caller, "k".into());
    let newer = || Request::Send {
        call: call.clone(),
        priority: Priority::FIRST,
        timeout: ms(5_000),
        is_traced: false,
    };
    let behind = world.replicas(ControllerId(2));
    let cut = Cut { until: world.now() + ms(1_500), holds_messages: false };
    world.sever(&DIRECTORY, &behind, cut);
    world.deploy(renamed());
    assert!(is_committed(&world.ask(GATEWAY, newer())));

    // To a node that knows only the first version, the one does not fit, and the other does.
    let resend = world.request(behind[0], newer()).unwrap();
    let other = world.request(behind[1], send(&cell, probe::RUN, &[], "k")).unwrap();
    let (resent, reused) = world
        .run_for(ms(4_000))
        .into_iter()
        .partition(|notice| matches!(notice, Notice::Answered(ticket, _) if *ticket == resend));
    assert!(is_committed(&answer_to(resend, resent)));
    assert!(matches!(answer_to(other, reused), Answer::Failed(Failure::KeyReused)));
}

/// No node would do this. It stands for any failure of the engine, which must never be a verdict.
#[test]
fn a_run_that_cannot_be_resumed_is_as_good_as_lost() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    world.deploy(probe::INTERPRETER);
    world.run_for(ms(1_000));
    let ticket = world.request(GATEWAY, append(&[&first, &second], "k")).unwrap();
    run_until_shown(&mut world, Sign::Hop, 2);
    let (from, to, mut message) = in_flight(&world, |message| matches!(message, Message::Job(_)));
    let Message::Job(Job::Run(run)) = &mut message else { unreachable!() };
    run.invocation.program = Digest::of(probe::INTERPRETER);
    world.forge(from, to, &encode(&message));
    assert!(is_committed(&answer_to(ticket, world.run_for(ms(1_000)))));
    assert_eq!(world.coverage().times(Counter::RunLost), 1);
}

/// The courier has both modules, but has not heard that the first is in force again.
#[test]
fn a_letter_is_not_delivered_by_the_version_that_its_sender_replaced() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    world.deploy(renamed());
    world.run_for(ms(1_000));
    let cut = Cut { until: world.now() + ms(1_500), holds_messages: false };
    world.sever(&DIRECTORY, &world.replicas(ControllerId(0)), cut);
    world.deploy(probe::MODULE);
    let steps = [format!("post {cell} now append {cell}")];
    let answer = world.ask(bystander(&world), send(&cell, probe::RUN, &steps, "k"));
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    world.run_for(ms(5_000));
    let deliveries = receipt.record.appended.iter().filter(|object| object.is_letter());
    let deliveries =
        deliveries.filter_map(|it| world.settlement(letter::delivery(it, 0).receipt_key()));
    let versions = Vec::from_iter(deliveries.map(|delivery| delivery.first.record.program));
    assert_eq!(versions, [receipt.record.program]);
}

#[test]
fn a_resend_gets_its_answer_after_a_rollback_to_a_version_without_its_kind() {
    let mut world = World::new(Plan::ordinary(1, 3));
    let first = with_a_stub(r#"{"name":"cell""#, "");
    await_drained(&mut world);
    world.deploy(first.clone());
    world.deploy(with_a_stub(r#",{"name":"receive""#, "]},"));
    world.run_for(ms(1_000));
    let open = |key| send("cell:new", probe::OPEN, &[], key);
    let id = settled(world.ask(GATEWAY, open("sent")));
    let back = Command::RollBack { to: Digest::of(&first), past_tallies: false };
    let answer = world.ask(GATEWAY, Request::Command(back, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
    assert_eq!(settled(world.ask(OTHER_GATEWAY, open("sent"))), id);
    assert!(is_rejected(&world.ask(OTHER_GATEWAY, open("never sent"))));
}
