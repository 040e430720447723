//! A gateway is paused together with its clock, while a transaction is acknowledged elsewhere. The
//! request that it takes on waking began after that, and it has had no time to find out.

use hopwire_check::probe;
use hopwire_directory::{Command, Credential, Switch};
use hopwire_model::{Caller, ControllerId, Digest, HistoryId, NodeId, Role, Time};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Found, Query, Scan};
use hopwire_sim::world::{Cut, Death, FOUNDER, World};

use crate::stage::*;

/// One that owns nothing, one that owns the cells used here, and one that owns others.
const GATEWAYS: [NodeId; 3] = [GATEWAY, NodeId(4), NodeId(7)];

/// `check` is given the gateway, the cell that was opened during the pause, and that commit.
fn after_a_freeze(check: impl Fn(&mut World, NodeId, &String, HistoryId)) {
    for (gateway, pause) in GATEWAYS.into_iter().flat_map(|g| [(g, 600), (g, 3_000)]) {
        let mut world = stage();
        open_cells(&mut world);
        let cell = cells(&world, 0).nth(1).unwrap();
        let wakes = world.now() + ms(pause);
        world.freeze(gateway, ms(pause));
        world.run_for(ms(pause - 400));
        let id = settled(world.ask(OTHER_GATEWAY, send(&cell, probe::OPEN, &[], "meanwhile")));
        assert!(world.now() < wakes);
        check(&mut world, gateway, &cell, id);
    }
}

fn read(world: &mut World, gateway: NodeId, query: Query, at: Option<HistoryId>) -> Found {
    match world.ask(
        gateway,
        Request::Read {
            query,
            at,
            priority: Priority::FIRST,
            timeout: ms(5_000),
            reader: hopwire_protocol::Reader::unlimited(),
        },
    ) {
        Answer::Found { found, .. } => found,
        other => panic!("at {gateway:?}: {other:?}"),
    }
}

#[test]
fn a_get_finds_what_was_created_meanwhile() {
    for is_pinned in [false, true] {
        after_a_freeze(|world, gateway, cell, id| {
            let query = Query::Object(cell.parse().unwrap());
            let found = read(world, gateway, query, is_pinned.then_some(id));
            assert!(matches!(found, Found::Object(Some(_))), "at {gateway:?}");
        });
    }
}

#[test]
fn so_does_a_scan() {
    after_a_freeze(|world, gateway, _, _| {
        let scan = Scan::Kind { kind: "cell".into(), after: None, limit: 10 };
        let keys = world.placement().range(ControllerId(0));
        let found = read(world, gateway, Query::Scan(keys, scan), None);
        assert!(matches!(found, Found::Kind { living, .. } if living.len() == 2), "at {gateway:?}");
    });
}

#[test]
fn a_fresh_cut_covers_it() {
    after_a_freeze(|world, gateway, _, id| {
        let answer = world.ask(gateway, Request::Now { timeout: ms(5_000) });
        assert!(matches!(answer, Answer::Now(cut) if cut >= id), "at {gateway:?}: {answer:?}");
    });
}

#[test]
fn a_transaction_that_shares_no_controller_with_it_is_ordered_after_it() {
    after_a_freeze(|world, gateway, _, id| {
        let other = cells(world, 1).next().unwrap();
        assert!(settled(world.ask(gateway, append(&[&other], "later"))) > id, "at {gateway:?}");
    });
}

#[test]
fn a_resend_gets_the_first_answer() {
    after_a_freeze(|world, gateway, cell, id| {
        assert_eq!(settled(world.ask(gateway, send(cell, probe::OPEN, &[], "meanwhile"))), id);
    });
}

/// The client's token may have been revoked in the changes that the gateway slept through.
#[test]
fn not_even_a_receipt_is_shown_under_a_catalog_that_is_out_of_date() {
    for (gateway, can_catch_up) in GATEWAYS.into_iter().flat_map(|g| [(g, true), (g, false)]) {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let hash = Digest::of(&0_u32.to_le_bytes());
        let resend = |world: &mut World| {
            let mut request = send(&cell, probe::OPEN, &[], "open");
            let Request::Send { call, .. } = &mut request else { unreachable!() };
            call.token = Some(hash);
            world.ask(gateway, request)
        };
        world.record_token(OTHER_GATEWAY, 0, false);
        world.run_for(ms(1_000));
        settled(resend(&mut world));
        world.freeze(gateway, ms(4_000));
        world.deploy(probe::NEXT_MODULE);
        world.record_token(OTHER_GATEWAY, 0, true);
        world.run_for(ms(3_000));
        if !can_catch_up {
            let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
            world.sever(&[gateway], &[DIRECTORY[0], OTHER_GATEWAY], cut);
        }
        match resend(&mut world) {
            Answer::Failed(Failure::OutOfDate) if can_catch_up => {}
            Answer::Failed(Failure::NoClock) if !can_catch_up => {}
            other => panic!("at {gateway:?}: {other:?}"),
        }
    }
}

#[test]
fn a_request_outlives_a_catalog_that_is_out_of_date_unless_a_token_has_changed() {
    let caller = Caller { role: Role::Member, name: "acme".into() };
    let (hash, issued, expires) = (Digest::of(b"token"), Time(0), Time::MAX);
    let revoke = Command::Record(vec![Credential {
        hash,
        caller,
        issued,
        expires,
        revoked: true,
        attributes: None,
    }]);
    let switch = Command::SetSwitch { switch: Switch::Leases, is_on: false };
    for (change, is_refused) in [(switch, false), (revoke, true)] {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let gateway = GATEWAYS[2];
        let slept_with = world.catalog(gateway).unwrap().version();
        world.freeze(gateway, ms(4_000));
        world.ask(GATEWAY, Request::Command(change, FOUNDER));
        assert!(world.catalog(GATEWAY).unwrap().version() > slept_with);
        world.run_for(ms(3_000));
        let mut request = append(&[&cell], "append");
        let Request::Send { call, .. } = &mut request else { unreachable!() };
        call.token = Some(hash);
        match world.ask(gateway, request) {
            Answer::Failed(Failure::OutOfDate) if is_refused => {}
            Answer::Settled { .. } if !is_refused => {}
            other => panic!("{other:?}"),
        }
    }
}

/// Only gateways ask, and for a hundred requests that come together no more often than for one.
#[test]
fn the_stops_of_a_program_ask_nobody_the_time_and_requests_share_their_questions() {
    let questions = |requests| {
        let mut world = stage();
        let [first, second, _] = open_cells(&mut world);
        let asked = |world: &World| {
            let times =
                |node| world.status(node).unwrap().counters.get(&Counter::AskedTime).copied();
            let others = world.others(&[GATEWAY]).into_iter().filter_map(times);
            (times(GATEWAY).unwrap(), others.sum::<u64>())
        };
        let before = asked(&world);
        for key in 0..requests {
            let steps = [format!("force {first} {second} 1")];
            world.request(GATEWAY, send(&first, probe::RUN, &steps, &format!("{key}")));
        }
        world.run_for(ms(50));
        let for_the_date = asked(&world).0 - before.0;
        assert_eq!(world.run_for(ms(1_000)).len(), requests);
        assert_eq!(asked(&world).1, before.1);
        for_the_date
    };
    // From 16 on the gateway is busy, and spaces its questions.
    let [one, quiet, busy, hundred] = [1, 15, 16, 100].map(questions);
    assert_eq!([quiet, hundred], [one, busy]);
    assert!(hundred < one, "{hundred} questions for a hundred, and {one} for one");
}

#[test]
fn a_first_stop_that_cannot_tell_the_time_holds_nobody_up() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&[GATEWAYS[1]], &DIRECTORY, cut);
    world.run_for(ms(7_000));
    settled(world.ask(GATEWAYS[2], append(&[&cell], "append")));
}

#[test]
fn a_node_that_comes_back_does_not_run_a_superseded_program() {
    let absences: [fn(&mut World, NodeId); 4] = [
        |world, node| world.freeze(node, ms(4_000)),
        |world, node| world.pause(node, ms(4_000)),
        |world, node| world.crash(node, Death::Killed, ms(4_000)),
        |world, node| {
            let cut = Cut { until: world.now() + ms(4_000), holds_messages: false };
            world.isolate(&[node], cut);
        },
    ];
    for (absence, leave) in absences.into_iter().enumerate() {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let (gateway, back) = (GATEWAYS[2], world.now() + ms(4_000));
        leave(&mut world, gateway);
        let deploy = hopwire_sim::deployment_of(probe::NEXT_MODULE);
        world.ask(GATEWAY, Request::Command(deploy, FOUNDER));
        let current = world.catalog(GATEWAY).unwrap().program_for("cell").unwrap().hash;
        world.run_for(back - world.now());
        let mut answer = world.ask(gateway, append(&[&cell], "append"));
        // Its token was checked against the old catalog too, so the client must ask again.
        if matches!(answer, Answer::Failed(Failure::OutOfDate)) {
            answer = world.ask(gateway, append(&[&cell], "append"));
        }
        let Answer::Settled { receipt, .. } = answer else { panic!("{absence}: {answer:?}") };
        assert_eq!(receipt.record.program, current, "absence {absence}");
    }
}
