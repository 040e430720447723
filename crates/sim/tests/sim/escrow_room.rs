//! What a member's deposit in a rival's escrow shows of the room there.

use hopwire_check::probe;
use hopwire_controller::{Answer, Failure, NamedCall, Rank, Request};
use hopwire_model::{Caller, HistoryId, NodeId, Placement, Role, Topology};
use hopwire_sim::world::{Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::{Value, json};

use crate::auction::call;
use crate::stage::*;

const TALLYHALL: &[u8] = include_bytes!("../../../../programs/tallyhall/tallyhall.wasm");
const OWN: u16 = 1;
const RIVALS: u16 = 2;

struct Market {
    world: World,
    member: String,
    escrow: String,
}

impl Market {
    fn new(placement: Placement) -> Self {
        let topology = Topology { controllers: 3, placement };
        let mut world = stage_planned(Plan { topology, ..Plan::ordinary(1, 3) });
        world.deploy(TALLYHALL);
        world.run_for(ms(1_000));
        let [member, rival] = [OWN, RIVALS].map(|controller| {
            let owner = |name: &String| topology.owner(&format!("firm:f@{name}").parse().unwrap());
            (0..).map(|number| format!("f{number}")).find(|it| owner(it).0 == controller).unwrap()
        });
        let (firm, escrow) = (format!("firm:{member}@{member}"), format!("escrow:e@{rival}"));
        for (object, message, arguments) in [
            ("rulebook:r", "open", json!({})),
            (&firm, "open", json!({"name": member, "rulebook": "rulebook:r"})),
            (&firm, "openAccounts", json!({"first": 0, "count": 1, "balance": 1_000})),
            (&escrow, "open", json!({"cap": 100, "firm": rival})),
        ] {
            settled(world.ask(GATEWAY, call(object, message, arguments, message)));
        }
        await_drained(&mut world);
        Self { world, member, escrow }
    }

    fn request(&self, message: &str, arguments: Value) -> Request {
        let account = format!("account:0@{}", self.member).parse().unwrap();
        let caller = Caller { role: Role::Member, name: self.member.as_str().into() };
        let call = NamedCall::new(account, message, arguments.to_string(), caller, "key".into());
        Request::Send { call, rank: Rank::FIRST, timeout: ms(5_000) }
    }

    fn deposit(&self) -> Request {
        self.request("deposit", json!({"escrow": self.escrow, "amount": 60}))
    }
}

/// The deposit fits, but another request has taken its key, of which its replica has not yet heard.
#[test]
fn a_deposit_that_is_sure_to_lose_its_key_holds_none_of_the_room() {
    let mut lost = 0;
    for placement in [Placement::Spread, Placement::Homed] {
        for (gateway, lag_ms) in NodeId::DIRECTORY.into_iter().flat_map(|it| [(it, 0), (it, 10)]) {
            let mut market = Market::new(placement);
            let (statement, deposit) = (market.request("statement", json!({})), market.deposit());
            let world = &mut market.world;
            world.request(leader(world, OWN), statement);
            world.run_for(ms(lag_ms));
            let deposit = world.request(gateway, deposit);
            let (mut has_held, mut has_lost) = (false, false);
            for _ in 0..500 {
                has_lost |= world.run_for(ms(2)).iter().any(|notice| {
                    matches!(notice, Notice::Answered(ticket, Answer::Failed(Failure::KeyReused))
                        if Some(*ticket) == deposit)
                });
                has_held |= pending(world, RIVALS) > 0;
            }
            assert_ne!(has_held, has_lost, "{placement:?}, by {gateway}, {lag_ms} ms later");
            lost += usize::from(has_lost);
        }
    }
    assert!(lost >= 4, "only {lost} lost their keys");
}

#[test]
fn a_deposit_takes_one_attempt_even_on_the_longest_links() {
    for placement in [Placement::Spread, Placement::Homed] {
        let mut market = Market::new(placement);
        market.world.set_link_delay(ms(100));
        market.world.run_for(ms(5_000));
        let answer = market.world.ask(GATEWAY, market.deposit());
        let is_first =
            matches!(&answer, Answer::Settled { receipt, .. } if receipt.record.attempts == 1);
        assert!(is_committed(&answer) && is_first, "{answer:?}");
    }
}

/// The rival's controller has not voted either, since it was never asked.
#[test]
fn only_a_controller_that_was_asked_is_blamed_for_its_silence() {
    for silent in [OWN, RIVALS] {
        let mut market = Market::new(Placement::Spread);
        let ticket = market.world.request(GATEWAY, market.deposit());
        run_until_shown(&mut market.world, Sign::Prepare, 1);
        cut_off(&mut market.world, silent);
        let notices = market.world.run_for(ms(4_000));
        let is_named = matches!(&notices[..], [Notice::Answered(it, Answer::Failed(Failure::Unreachable(named)))]
            if Some(*it) == ticket && named.0 == silent);
        assert!(is_named, "{notices:?}");
    }
}

/// With a schema that lets any member send it anything. The old one stays, under another name.
fn interpreter_for_members() -> Vec<u8> {
    const NAME: &[u8] = b"\x0ehopwire.schema";
    let mut module = probe::INTERPRETER.to_vec();
    let end = module.windows(NAME.len()).position(|it| it == NAME).unwrap() + NAME.len();
    let mut values = serde_json::Deserializer::from_slice(&module[end..]).into_iter::<Value>();
    let mut schema = values.next().unwrap().unwrap();
    for kind in schema["kinds"].as_array_mut().unwrap() {
        for message in kind["messages"].as_array_mut().unwrap() {
            message["senders"] = "members".into();
        }
    }
    module[end - 1] = b'_';
    let section = [NAME, schema.to_string().as_bytes()].concat();
    let size = section.len();
    module.extend([0, size as u8 | 0x80, (size >> 7) as u8 | 0x80, (size >> 14) as u8]);
    [module, section].concat()
}

/// The last prepare takes 300 ms to arrive, which is about as far ahead as a vote may be dated.
#[test]
fn a_bounded_add_that_asks_the_time_settles_on_the_longest_links_beside_readers() {
    [Placement::Spread, Placement::Homed].into_iter().for_each(dated_adds_settle);
}

fn dated_adds_settle(placement: Placement) {
    let topology = Topology { controllers: 3, placement };
    let mut world = stage_planned(Plan { topology, link_delay: ms(100), ..Plan::ordinary(1, 3) });
    world.deploy(interpreter_for_members());
    world.run_for(ms(1_000));
    let purses = [0, 1, 2].map(|controller| owned(&world, controller, "gen_purse").next().unwrap());
    for purse in &purses {
        settled(world.ask(GATEWAY, send(purse, probe::OPEN, &[], "open")));
    }
    let member = Caller { role: Role::Member, name: "member".into() };
    for round in 0..9 {
        let (own, other) = (&purses[round % 3], &purses[(round + 1) % 3]);
        let steps = [format!("do now x; try {other} s y 1 0 100")];
        let request = send_as(member.clone(), own, probe::RUN, &steps, &round.to_string());
        let ticket = world.request(NodeId::DIRECTORY[round / 3], request);
        let answer = (0..600).find_map(|_| {
            // A cut that is yet to come keeps the floor right behind the clock.
            let mut read = get(other);
            if let Request::Read { at, .. } = &mut read {
                *at = Some(HistoryId::cut_at(world.cluster_time() + ms(300)));
            }
            world.request(leader(&world, (round as u16 + 1) % 3), read);
            world.run_for(ms(10)).into_iter().find_map(|notice| match notice {
                Notice::Answered(it, answer) if Some(it) == ticket => Some(answer),
                _ => None,
            })
        });
        assert!(answer.as_ref().is_some_and(is_committed), "round {round}: {answer:?}");
    }
}
