//! How many round trips of 60 ms a request takes when nothing is in its way.

use hopwire_model::{Caller, Role};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Found};
use hopwire_sim::await_drained;
use hopwire_sim::world::{Notice, Sign, World};
use serde_json::json;

use crate::auction::call;
use crate::stage::*;

const TALLYHALL: &[u8] = include_bytes!("../../../../programs/tallyhall/tallyhall.wasm");

#[test]
fn a_get_at_a_fresh_cut_takes_a_round_trip_and_a_half() {
    let mut world = stage();
    let (cells, mut waits) = (open_cells(&mut world), Vec::new());
    for gateway in world.others(&[]) {
        for cell in &cells {
            world.run_for(ms(170));
            let (began, answer) = (world.now(), world.ask(gateway, get(cell)));
            assert!(matches!(answer, Answer::Found { found: Found::Object(Some(_)), .. }));
            waits.push(world.now() - began);
        }
    }
    waits.sort();
    println!("least, median and most: {:?}", [0, 18, 35].map(|it| waits[it]));
    assert!(waits[35] < ms(105), "{waits:?}");
}

/// A member buys a second firm's order, guaranteed by a third's escrow. Each has its own controller.
fn stage_trade() -> (World, Request) {
    let mut world = stage();
    world.deploy(TALLYHALL);
    world.run_for(ms(1_000));
    let map = world.placement();
    let firms @ [buyer, seller, guarantor] = &[0, 1, 2].map(|controller| {
        let owner = |name: &String| map.owner(&format!("firm:f@{name}").parse().unwrap());
        (0..).map(|number| format!("f{number}")).find(|it| owner(it).0 == controller).unwrap()
    });
    let mut set_up = |object: &str, message, arguments| {
        settled(world.ask(GATEWAY, call(object, message, arguments, message)));
    };
    set_up("rulebook:r", "open", json!({"levyBasisPoints": 100}));
    for name in firms {
        let firm = format!("firm:{name}@{name}");
        set_up(&firm, "open", json!({"name": name, "rulebook": "rulebook:r"}));
        set_up(&firm, "openAccounts", json!({"first": 0, "count": 1, "balance": 1_000}));
        set_up(&firm, "openOrders", json!({"first": 0, "count": 1, "quantity": 5, "price": 100}));
        set_up(&firm, "openEscrows", json!({"first": 0, "count": 1, "cap": 99, "openToAll": true}));
    }
    await_drained(&mut world);
    let terms =
        json!({"order": format!("order:0@{seller}"), "escrows": [format!("escrow:0@{guarantor}")]});
    let account = format!("account:0@{buyer}").parse().unwrap();
    let member = Caller { role: Role::Member, name: buyer.as_str().into() };
    let call = NamedCall::new(account, "buy", terms.to_string(), member, "trade".into());
    (world, Request::Send { call, priority: Priority::FIRST, timeout: ms(5_000), is_traced: false })
}

#[test]
fn a_members_trade_waits_for_its_date_its_votes_and_its_seals_and_no_more() {
    for gateway in DIRECTORY {
        let (mut world, trade) = stage_trade();
        let began = world.now();
        world.request(gateway, trade);
        let steps = [Sign::Prepare, Sign::Seal].map(|sign| {
            run_until_shown(&mut world, sign, 1);
            (sign, world.now() - began)
        });
        let answer = world.run_until(began + ms(1_000));
        assert!(matches!(&answer, Some(Notice::Answered(_, it)) if is_committed(it)), "{answer:?}");
        let took = world.now() - began;
        println!("{steps:?}, and the answer at {took:?}");
        assert!(took < ms(200), "{took:?}");
    }
}
