//! A member's deposits and offers that need room in a rival's escrow.

use hopwire_check::{Edition, probe};
use hopwire_model::{Caller, ControllerId, HistoryId, Layout, Role};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Found};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Cluster, Plan, await_drained};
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
    fn new(layout: Layout) -> Self {
        let cluster = Cluster::apart(3, layout);
        let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
        world.deploy(TALLYHALL);
        world.run_for(ms(1_000));
        let [member, rival] = [OWN, RIVALS].map(|controller| {
            let owner =
                |name: &String| world.placement().owner(&format!("firm:f@{name}").parse().unwrap());
            (0..).map(|number| format!("f{number}")).find(|it| owner(it).0 == controller).unwrap()
        });
        let (firm, escrow) = (format!("firm:{member}@{member}"), format!("escrow:e@{rival}"));
        for (object, message, arguments) in [
            ("rulebook:r", "open", json!({})),
            (&firm, "open", json!({"name": member, "rulebook": "rulebook:r"})),
            (&firm, "openAccounts", json!({"first": 0, "count": 1, "balance": 1_000})),
            (&escrow, "open", json!({"cap": 100, "firm": rival, "users": [member]})),
        ] {
            settled(world.ask(GATEWAY, call(object, message, arguments, message)));
        }
        await_drained(&mut world);
        Self { world, member, escrow }
    }

    fn request(&self, message: &str, arguments: Value) -> Request {
        self.request_to(0, message, arguments, "key")
    }

    fn request_to(&self, account: usize, message: &str, arguments: Value, key: &str) -> Request {
        let account = format!("account:{account}@{}", self.member).parse().unwrap();
        let caller = Caller { role: Role::Member, name: self.member.as_str().into() };
        let call = NamedCall::new(account, message, arguments.to_string(), caller, key.into());
        Request::Send { call, priority: Priority::FIRST, timeout: ms(5_000), is_traced: false }
    }

    fn deposit(&self) -> Request {
        self.request("deposit", json!({"escrow": self.escrow, "amount": 60}))
    }
}

/// The rival has not said that the member may use its escrow.
#[test]
fn a_deposit_in_a_private_escrow_is_refused_alike_whatever_its_amount_and_holds_nothing() {
    let mut market = Market::new(Layout::Spread);
    let rival = market.escrow.rsplit('@').next().unwrap();
    let private = format!("escrow:private@{rival}");
    settled(
        market
            .world
            .ask(GATEWAY, call(&private, "open", json!({"cap": 100, "firm": rival}), "open")),
    );
    await_drained(&mut market.world);
    let [fits, too_much] = [60, 101].map(|amount| {
        let arguments = json!({"escrow": private, "amount": amount});
        let (deposit, began) =
            (market.request_to(0, "deposit", arguments, &amount.to_string()), market.world.now());
        let answer = market.world.ask(GATEWAY, deposit);
        assert!(!is_committed(&answer), "a deposit of {amount} was taken");
        let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
        let took = market.world.now() - began;
        assert!(receipt.record.appended.is_empty());
        await_drained(&mut market.world);
        (receipt.record.verdict, receipt.record.attempts, took)
    });
    assert_eq!((&fits.0, fits.1), (&too_much.0, too_much.1));
    assert!(fits.2.abs_diff(too_much.2) < ms(10), "{fits:?} and {too_much:?}");
}

#[test]
fn a_deposit_takes_one_attempt_even_on_the_longest_links() {
    for layout in [Layout::Spread, Layout::Homed] {
        let mut market = Market::new(layout);
        market.world.set_link_delay(ms(100));
        market.world.run_for(ms(5_000));
        let answer = market.world.ask(GATEWAY, market.deposit());
        let is_first =
            matches!(&answer, Answer::Settled { receipt, .. } if receipt.record.attempts == 1);
        assert!(is_committed(&answer) && is_first, "{answer:?}");
    }
}

#[test]
fn only_a_controller_that_was_asked_is_blamed_for_its_silence() {
    for silent in [OWN, RIVALS] {
        let mut market = Market::new(Layout::Spread);
        let ticket = market.world.request(GATEWAY, market.deposit());
        run_until_shown(&mut market.world, Sign::Prepare, 1);
        cut_off(&mut market.world, silent);
        let notices = market.world.run_for(ms(4_000));
        let is_named = matches!(&notices[..], [Notice::Answered(it, Answer::Failed(Failure::Unreachable(named)))]
            if Some(*it) == ticket && named.0 == silent);
        assert!(is_named, "{notices:?}");
    }
}

#[test]
fn a_bounded_add_that_asks_the_time_settles_on_the_longest_links_beside_readers() {
    [Layout::Spread, Layout::Homed].into_iter().for_each(dated_adds_settle);
}

fn dated_adds_settle(layout: Layout) {
    let cluster = Cluster::apart(3, layout);
    let mut world = stage_planned(Plan { cluster, link_delay: ms(100), ..Plan::ordinary(1, 3) });
    world.deploy(Edition::Plain.of(probe::INTERPRETER));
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
        let ticket = world.request(DIRECTORY[round / 3], request);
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

fn balance(world: &mut World, object: &str) -> i64 {
    match world.ask(OTHER_GATEWAY, get(object)) {
        Answer::Found { found: Found::Object(Some(entry)), .. } => entry.version.tally(0),
        other => panic!("{other:?}"),
    }
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    ClientLeaves,
    ComesHomeAgain,
    ComesHomeToTheNextLife,
    Silence(u16),
    LeaderDies(u16),
}

/// With homed placement the program ends at the rival's leader. The member's controller is either
/// left to the gateway or sent its prepare ahead.
#[test]
fn a_deposit_is_whole_whenever_a_fault_strikes() {
    use Mishap::*;
    let mishaps =
        [ClientLeaves, ComesHomeAgain, ComesHomeToTheNextLife, Silence(OWN), Silence(RIVALS)];
    for mishap in mishaps.into_iter().chain([LeaderDies(OWN), LeaderDies(RIVALS)]) {
        let mut market = Market::new(Layout::Homed);
        let (account, escrow) = (format!("account:0@{}", market.member), market.escrow.clone());
        let mut paid = 0;
        for (gateway, after_ms) in (0..28).map(|it| (DIRECTORY[it % 3], 13 * it as u64 + 70)) {
            let arguments = json!({"escrow": escrow, "amount": 1});
            let mut deposit = market.request_to(0, "deposit", arguments, &after_ms.to_string());
            if let (ClientLeaves, Request::Send { timeout, .. }) = (mishap, &mut deposit) {
                *timeout = ms(after_ms);
            }
            let world = &mut market.world;
            world.request(gateway, deposit);
            let (mut notices, mut home) = (Vec::new(), None);
            for _ in 0..after_ms {
                notices.extend(world.run_for(ms(1)));
                home = home.or(homecoming(world));
            }
            match mishap {
                ClientLeaves | ComesHomeAgain => {}
                ComesHomeToTheNextLife => world.crash(gateway, Death::Killed, ms(1)),
                Silence(controller) => {
                    let cut = Cut { until: world.now() + ms(700), holds_messages: true };
                    world.isolate(&world.replicas(ControllerId(controller)), cut);
                }
                LeaderDies(controller) => {
                    world.crash(leader(world, controller), Death::PowerCut, ms(100))
                }
            }
            for _ in 0..20 {
                notices.extend(world.run_for(ms(20)));
                if let (ComesHomeAgain | ComesHomeToTheNextLife, Some((from, home))) =
                    (mishap, &home)
                {
                    world.forge(*from, gateway, home);
                }
            }
            notices.extend(world.run_for(ms(5_000)));
            await_drained(world);
            let before = std::mem::replace(&mut paid, balance(world, &escrow));
            let case = format!("{mishap:?} after {after_ms} ms, by {gateway:?}: {notices:?}");
            assert_eq!(balance(world, &account), 1_000 - paid, "{case}");
            let possible = match &notices[..] {
                [Notice::Answered(_, it)] if is_committed(it) => 1..=1,
                [Notice::Unanswered(_) | Notice::Answered(_, Answer::Failed(Failure::Unknown))] => {
                    0..=1
                }
                _ => 0..=0,
            };
            assert!(possible.contains(&(paid - before)), "{case}");
        }
        let times = |counter| market.world.coverage().times(counter);
        assert!(times(Counter::PreparedAhead) > 0, "{mishap:?}");
    }
}

/// Offers through a book, with the rival's escrow as guarantor.
struct Offers {
    market: Market,
    book: String,
    sent: usize,
}

impl Offers {
    const FITS: i64 = 1;
    const TOO_MUCH: i64 = 101;

    fn new() -> Self {
        let mut market = Market::new(Layout::Spread);
        let (member, world) = (&market.member, &mut market.world);
        let rival = market.escrow.rsplit('@').next().unwrap();
        let book = owned(world, 0, "book").next().unwrap();
        let accounts = json!({"first": 1, "count": 9, "balance": 10_000, "position": 1_000});
        for (object, message, arguments) in [
            (
                &*format!("firm:{rival}@{rival}"),
                "open",
                json!({"name": rival, "rulebook": "rulebook:r"}),
            ),
            (&format!("firm:{member}@{member}"), "openAccounts", accounts),
            ("rulebook:r", "amend", json!({"commissionBasisPoints": 0, "levyBasisPoints": 1_000})),
            (&book, "open", json!({})),
        ] {
            settled(world.ask(GATEWAY, call(object, message, arguments, "offers")));
        }
        await_drained(world);
        Self { market, book, sent: 0 }
    }

    /// Without a levy it names no escrow. Returns its key.
    fn send(&mut self, account: usize, levy: Option<i64>, timeout_ms: u64) -> String {
        self.sent += 1;
        let (Market { member, escrow, .. }, key) = (&self.market, self.sent.to_string());
        let arguments = json!({
            "order": format!("order:{key}@{member}"), "quantity": 1, "price": 10 * levy.unwrap_or(1),
            "broker": format!("account:0@{member}"), "books": [self.book],
            "escrows": Vec::from_iter(levy.map(|_| escrow)),
        });
        let mut offer = self.market.request_to(account, "offer", arguments, &key);
        if let Request::Send { timeout, .. } = &mut offer {
            *timeout = ms(timeout_ms);
        }
        self.market.world.request(GATEWAY, offer);
        key
    }

    /// Whether an offer leaves a receipt, if its client waits only so long.
    fn settles(&mut self, levy: i64, timeout_ms: u64, before: impl Fn(&mut Self)) -> bool {
        before(self);
        let key = self.send(1, Some(levy), timeout_ms);
        self.market.world.run_for(ms(2_500));
        let other = self.market.request_to(1, "statement", json!({}), &key);
        matches!(self.market.world.ask(GATEWAY, other), Answer::Failed(Failure::KeyReused))
    }
}

impl Offers {
    /// It is too small for any levy of these tests.
    fn open_tiny_escrow(&mut self, controller: u16) -> String {
        let world = &mut self.market.world;
        let tiny = owned(world, controller, "escrow").next().unwrap();
        settled(world.ask(GATEWAY, call(&tiny, "open", json!({"cap": 1, "firm": ""}), "tiny")));
        await_drained(world);
        tiny
    }

    /// It has no book, and no object of the firm's that another changes.
    fn offer(&mut self, account: usize, levy: i64, escrows: &[&str]) -> Request {
        self.sent += 1;
        let (member, key) = (&self.market.member, self.sent.to_string());
        let arguments = json!({
            "order": format!("order:{key}@{member}"), "quantity": 1, "price": 10 * levy,
            "broker": format!("account:{account}@{member}"), "escrows": escrows,
        });
        self.market.request_to(account, "offer", arguments, &key)
    }

    /// Whether each took more than one attempt.
    fn lose_votes(&mut self, requests: Vec<(u64, Request)>) -> Vec<bool> {
        self.settle_all(requests).into_iter().map(|(_, attempts)| attempts > 1).collect()
    }

    /// Sends each when its millisecond comes. Returns when each was answered, and its attempts.
    fn settle_all(&mut self, requests: Vec<(u64, Request)>) -> Vec<(u64, u16)> {
        let (world, mut tickets) = (&mut self.market.world, Vec::new());
        let mut told = vec![None; requests.len()];
        for now in 0..4_000 {
            for (place, (_, request)) in requests.iter().enumerate().filter(|(_, it)| it.0 == now) {
                tickets.push((world.request(GATEWAY, request.clone()), place));
            }
            for notice in world.run_for(ms(1)) {
                let Notice::Answered(ticket, answer) = notice else { continue };
                let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
                let (_, place) = tickets.iter().find(|it| it.0 == Some(ticket)).unwrap();
                told[*place] = Some((now, receipt.record.attempts));
            }
        }
        told.into_iter().map(|it| it.expect("it is answered")).collect()
    }
}

/// Two clusters differ only in an escrow's cap, which a levy of 5 fits or does not. Offers that name it and
/// plain ones take turns at one book, so they meet in its lane.
#[test]
fn nothing_in_a_lane_depends_on_the_room_in_a_private_escrow() {
    let seen = |cap: i64, is_shared: bool| {
        let mut offers = Offers::new();
        let Market { world, member, escrow } = &mut offers.market;
        let rival = escrow.rsplit('@').next().unwrap();
        let users = Vec::from_iter(is_shared.then_some(member));
        let terms = json!({"cap": cap, "firm": rival, "users": users});
        *escrow = format!("escrow:other@{rival}");
        settled(world.ask(GATEWAY, call(escrow, "open", terms, "open")));
        await_drained(world);
        let mut seen = Vec::new();
        for now in 0..4_000 {
            if now < 400 && now % 10 == 0 {
                offers.send(1 + now / 10 % 8, (now % 20 == 0).then_some(5), 5_000);
            }
            for notice in offers.market.world.run_for(ms(1)) {
                let Notice::Answered(ticket, Answer::Settled { receipt, .. }) = notice else {
                    panic!("{notice:?}");
                };
                seen.push((
                    now,
                    ticket,
                    receipt.history_id,
                    receipt.record.attempts,
                    receipt.record.verdict,
                ));
            }
        }
        assert!(
            offers.market.world.coverage().times(Counter::BatchCommitted) > 0,
            "the scene was missed"
        );
        seen
    };
    assert_eq!(seen(4, false), seen(9, false));
    assert_ne!(seen(4, true), seen(9, true));
}

/// Its claims would write the book and the account, take the levy and create the order.
#[test]
fn a_refusal_applies_none_of_what_it_holds_whenever_a_leader_dies() {
    for dying in [0, OWN, RIVALS] {
        let mut offers = Offers::new();
        let member = offers.market.member.clone();
        let objects = [offers.book.clone(), format!("account:1@{member}")];
        let look = |world: &mut World, object: &str| match world.ask(OTHER_GATEWAY, get(object)) {
            Answer::Found { found: Found::Object(entry), .. } => entry,
            other => panic!("{other:?}"),
        };
        let before = objects.each_ref().map(|it| look(&mut offers.market.world, it));
        let mut refused = 0;
        for after_ms in (60..460).step_by(20) {
            let key = offers.send(1, Some(Offers::TOO_MUCH), 5_000);
            let world = &mut offers.market.world;
            let mut notices = world.run_for(ms(after_ms));
            world.crash(leader(world, dying), Death::PowerCut, ms(100));
            notices.extend(world.run_for(ms(6_000)));
            await_drained(world);
            if let [Notice::Answered(_, answer @ Answer::Settled { receipt, .. })] = &notices[..] {
                assert!(!is_committed(answer) && receipt.record.appended.is_empty(), "{answer:?}");
                refused += 1;
            }
            assert_eq!(objects.each_ref().map(|it| look(world, it)), before, "{after_ms} ms");
            assert_eq!(look(world, &format!("order:{key}@{member}")), None);
        }
        assert!(refused > 10, "only {refused} were refused");
        assert!(offers.settles(Offers::FITS, 5_000, |_| {}));
        assert_eq!(balance(&mut offers.market.world, &offers.market.escrow), Offers::FITS);
    }
}

/// A refusal claims only that there is too little room, which a deposit cannot make untrue.
#[test]
fn deposits_with_room_meet_nobody_beside_a_stream_of_refusals() {
    let mut offers = Offers::new();
    let (member, tiny) = (offers.market.member.clone(), offers.open_tiny_escrow(0));
    let large = owned(&offers.market.world, RIVALS, "escrow").next().unwrap();
    let opening = call(&large, "open", json!({"cap": 5_000, "firm": ""}), "large");
    settled(offers.market.world.ask(GATEWAY, opening));
    await_drained(&mut offers.market.world);
    let mut requests = Vec::new();
    for number in 0..200 {
        let (account, deposit) =
            (format!("account:3@{member}"), json!({"escrow": large, "amount": 1}));
        requests.push((10 * number, call(&account, "deposit", deposit, &number.to_string())));
    }
    for number in 0..40 {
        requests.push((50 * number, offers.offer(1, 6_000, &[&large])));
        requests.push((50 * number + 25, offers.offer(2, 60, &[&large, &tiny])));
    }
    let lost = offers.lose_votes(requests);
    assert!(!lost.contains(&true), "{lost:?}");
}
