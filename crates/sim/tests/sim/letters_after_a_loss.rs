//! A controller is restored from a backup in which letters were still waiting.

use hopwire_check::probe;
use hopwire_controller::{Answer, Found, Query, Rank, Reader, Request};
use hopwire_model::letter::Letter;
use hopwire_model::{ControllerId, ObjectId};
use hopwire_sim::world::{Death, World};
use hopwire_sim::{Disk, await_drained, await_service};

use crate::stage::*;

const SENDERS: ControllerId = ControllerId(0);

fn stop(world: &mut World, controller: ControllerId) {
    controller.replicas().into_iter().for_each(|it| world.crash(it, Death::PowerCut, FOR_GOOD));
}

fn back_up(world: &mut World) -> [Disk; 3] {
    world.run_for(ms(1_000));
    SENDERS.replicas().map(|node| world.copy_disk(node))
}

fn restore(world: &mut World, backup: &[Disk; 3]) {
    stop(world, SENDERS);
    world.forget_receipts_of(SENDERS);
    for (node, disk) in SENDERS.replicas().into_iter().zip(backup) {
        world.put_disk(node, disk.clone());
        world.accept_loss(node);
        world.start_now(node);
    }
}

fn settle(world: &mut World) {
    world.heal();
    world.run_for(ms(15_000));
    await_service(world, |_, _| {});
    await_drained(world);
}

/// Returns the letter.
fn post(world: &mut World, sender: &str, step: String) -> ObjectId {
    let answer = world.ask(GATEWAY, send(sender, probe::RUN, &[format!("post {step}")], &step));
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    receipt.record.appended.into_iter().find(ObjectId::is_letter).unwrap()
}

fn refusal_in(world: &mut World, letter: &ObjectId) -> Option<String> {
    let (query, reader) = (Query::Object(letter.clone()), Reader::unlimited());
    let read = Request::Read { query, at: None, rank: Rank::FIRST, timeout: ms(5_000), reader };
    let Answer::Found { found: Found::Object(entry), .. } = world.ask(GATEWAY, read) else {
        panic!("it cannot be read")
    };
    Some(Letter::decode(&entry?.version.state?.plain)?.refusal?.0.into())
}

/// See journal/bug-restore-delivers-letters-again.md.
#[test]
#[should_panic(expected = "left: [5, 3]")]
fn a_timer_that_left_a_trace_on_another_controller_is_not_delivered_again() {
    let mut world = stage();
    let [own, far, third] = open_cells(&mut world);
    // The trace need not be on the target, nor on its controller.
    let steps = [(&far, &far), (&own, &far), (&far, &third)];
    let letters =
        steps.map(|(to, cell)| post(&mut world, &own, format!("{to} 5000 append {cell}")));
    let backup = back_up(&mut world);
    world.run_for(ms(10_000));
    // The second time, what was found out is lost too.
    for _ in 0..2 {
        restore(&mut world, &backup);
        settle(&mut world);
        assert_eq!([&far, &third].map(|cell| history(&mut world, cell).len()), [3, 2]);
        for letter in &letters {
            assert_eq!(refusal_in(&mut world, letter).as_deref(), Some("already_delivered"));
        }
    }
}

#[test]
fn letters_that_left_no_trace_are_delivered_once_and_in_order() {
    let mut world = stage();
    let [own, far, third] = open_cells(&mut world);
    let local = post(&mut world, &own, format!("{own} 5000 append {own}"));
    let later = post(&mut world, &own, format!("{third} 40000 append {third}"));
    cut_off(&mut world, 1);
    let line = [&far, &third].map(|it| post(&mut world, &own, format!("{far} now append {it}")));
    let backup = back_up(&mut world);
    world.run_for(ms(10_000));
    restore(&mut world, &backup);
    settle(&mut world);
    world.run_for(ms(40_000));
    assert_eq!(history(&mut world, &own)[1..], [local.as_str()]);
    assert_eq!(history(&mut world, &far)[1..], [line[0].as_str()]);
    assert_eq!(history(&mut world, &third)[1..], [line[1].as_str(), later.as_str()]);
}

#[test]
fn a_client_that_takes_a_letters_id_for_its_key_does_not_stop_the_letter() {
    let mut world = stage();
    let [own, far, third] = open_cells(&mut world);
    let letter = post(&mut world, &own, format!("{own} 5000 append {own}"));
    let backup = back_up(&mut world);
    world.run_for(ms(10_000));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&far, &third], letter.as_str()))));
    restore(&mut world, &backup);
    settle(&mut world);
    assert_eq!(history(&mut world, &own)[1..], [letter.as_str()]);
}

/// See journal/bug-restore-delivers-letters-again.md.
#[test]
#[should_panic(expected = "a cancelled timer has fired")]
fn a_timer_that_was_cancelled_after_the_backup_does_not_fire() {
    let mut world = stage();
    let [own, far, _] = open_cells(&mut world);
    let letter = post(&mut world, &own, format!("{far} 5000 append {far}"));
    let backup = back_up(&mut world);
    let steps = [format!("cancel {letter}"), format!("append {far}")];
    assert!(is_committed(&world.ask(GATEWAY, send(&own, probe::RUN, &steps, "instead"))));
    world.run_for(ms(10_000));
    restore(&mut world, &backup);
    settle(&mut world);
    assert_eq!(history(&mut world, &far), ["open", "instead"], "a cancelled timer has fired");
}

/// See the same. The first delivery changed nothing elsewhere, and the letter that it sends gets a new id.
#[test]
#[should_panic(expected = "it has arrived twice")]
fn nor_does_a_letter_that_only_sent_another_send_it_again() {
    let mut world = stage();
    let [own, far, _] = open_cells(&mut world);
    post(&mut world, &own, format!("{own} 5000 post {far} now append {far}"));
    let backup = back_up(&mut world);
    world.run_for(ms(10_000));
    assert_eq!(history(&mut world, &far).len(), 2);
    restore(&mut world, &backup);
    settle(&mut world);
    assert_eq!(history(&mut world, &far).len(), 2, "it has arrived twice");
}
