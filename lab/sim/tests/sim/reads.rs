//! What a read costs the replica that answers it counts against its caller.

use hopwire_check::probe;
use hopwire_model::{Caller, ReceiptKey, Role, Seq};
use hopwire_node::{Limits, Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Reader};
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Plan, interface};

use crate::stage::*;

fn read(query: Query, name: &str, room: u32) -> Request {
    let reader = Reader { caller: Caller { role: Role::Member, name: name.into() }, room };
    Request::Read { query, at: None, priority: Priority::FIRST, timeout: ms(5_000), reader }
}

fn found(answer: Answer) -> Found {
    let Answer::Found { found, .. } = answer else { panic!("{answer:?}") };
    found
}

/// A cell, and the history of 200 entries that it is given.
fn long_history(world: &mut World) -> (String, Query) {
    let [cell, ..] = open_cells(world);
    for key in 1..200 {
        settled(world.ask(GATEWAY, append(&[&cell], &key.to_string())));
    }
    let object = cell.parse().unwrap();
    (cell, Query::History { object, after: Seq(0), limit: 1_000 })
}

#[test]
fn no_more_is_sent_than_there_is_room_for_and_no_page_is_cut_short_for_lack_of_it() {
    let mut world = stage();
    let (cell, page) = long_history(&mut world);
    for query in [page, Query::Object(cell.parse().unwrap())] {
        let whole = found(world.ask(GATEWAY, read(query.clone(), "acme", u32::MAX))).bytes();
        let told = found(world.ask(GATEWAY, read(query.clone(), "acme", whole as u32 - 1)));
        let Found::TooLarge { bytes, outline: Some(_) } = told else { panic!("{told:?}") };
        assert_eq!(found(world.ask(GATEWAY, read(query, "acme", bytes))).bytes(), whole);
    }
}

#[test]
fn a_light_reader_does_not_wait_behind_a_heavy_one() {
    let mut world = stage();
    let (cell, page) = long_history(&mut world);
    for _ in 0..200 {
        world.request(GATEWAY, read(page.clone(), "bolt", u32::MAX));
    }
    world.request(GATEWAY, read(Query::Object(cell.parse().unwrap()), "acme", u32::MAX));
    let answers = world.run_for(ms(5_000)).into_iter().filter_map(|notice| match notice {
        Notice::Answered(_, answer) => Some(found(answer)),
        _ => None,
    });
    let before = answers.take_while(|found| matches!(found, Found::History(_))).count();
    assert!(before < 50, "it waited for {before} pages");
}

#[test]
fn a_receipt_travels_without_its_arguments() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let long = || send(&cell, probe::RUN, &["x".repeat(100_000)], "long");
    let Answer::Settled { receipt: first, .. } = world.ask(GATEWAY, long()) else { panic!() };
    assert!(first.record.call.arguments.len() > 100_000);
    let Answer::Settled { receipt: resent, .. } = world.ask(GATEWAY, long()) else { panic!() };
    let object = cell.parse().unwrap();
    let key = ReceiptKey::new(&object, &interface::operator(), "long");
    let asked = found(world.ask(GATEWAY, read(Query::Receipt { object, key }, "acme", 4_096)));
    let Found::Receipt(Some(asked)) = asked else { panic!("{asked:?}") };
    for receipt in [resent, asked] {
        assert!(receipt.record.call.arguments.len() < 100);
        assert_eq!(receipt.record.verdict, first.record.verdict);
    }
}

#[test]
fn one_callers_reads_that_wait_leave_room_at_the_gateway_for_anothers() {
    let limits = Limits { reads: 16, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [lost, sound, _] = open_cells(&mut world).map(|cell| Query::Object(cell.parse().unwrap()));
    cut_off(&mut world, 0);
    for _ in 0..16 {
        world.request(GATEWAY, read(lost.clone(), "bolt", u32::MAX));
    }
    world.run_for(ms(100));
    found(world.ask(GATEWAY, read(sound, "acme", u32::MAX)));
}
