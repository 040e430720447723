//! What a member's deposit in a rival's escrow shows of the room there.

use hopwire_check::{Edition, probe};
use hopwire_controller::{Answer, Counter, Failure, Found, Message, NamedCall, Rank, Request};
use hopwire_model::encoding::decode;
use hopwire_model::{Caller, ControllerId, HistoryId, NodeId, Placement, Role, Topology};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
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
        self.request_to(0, message, arguments, "key")
    }

    fn request_to(&self, account: usize, message: &str, arguments: Value, key: &str) -> Request {
        let account = format!("account:{account}@{}", self.member).parse().unwrap();
        let caller = Caller { role: Role::Member, name: self.member.as_str().into() };
        let call = NamedCall::new(account, message, arguments.to_string(), caller, key.into());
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

/// The last prepare takes 300 ms to arrive, which is about as far ahead as a vote may be dated.
#[test]
fn a_bounded_add_that_asks_the_time_settles_on_the_longest_links_beside_readers() {
    [Placement::Spread, Placement::Homed].into_iter().for_each(dated_adds_settle);
}

fn dated_adds_settle(placement: Placement) {
    let topology = Topology { controllers: 3, placement };
    let mut world = stage_planned(Plan { topology, link_delay: ms(100), ..Plan::ordinary(1, 3) });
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
fn a_deposit_that_is_asked_about_last_is_whole_whenever_a_fault_strikes() {
    use Mishap::*;
    let mishaps =
        [ClientLeaves, ComesHomeAgain, ComesHomeToTheNextLife, Silence(OWN), Silence(RIVALS)];
    for mishap in mishaps.into_iter().chain([LeaderDies(OWN), LeaderDies(RIVALS)]) {
        let mut market = Market::new(Placement::Homed);
        let (account, escrow) = (format!("account:0@{}", market.member), market.escrow.clone());
        let mut paid = 0;
        for (gateway, after_ms) in
            (0..28).map(|it| (NodeId::DIRECTORY[it % 3], 13 * it as u64 + 70))
        {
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
                let mut homes =
                    world.in_flight().filter(|(.., it)| matches!(decode(it), Ok(Message::Home(_))));
                home = home.or(homes.next().map(|(from, _, bytes)| (from, bytes.to_vec())));
            }
            match mishap {
                ClientLeaves | ComesHomeAgain => {}
                ComesHomeToTheNextLife => world.crash(gateway, Death::Killed, ms(1)),
                Silence(controller) => {
                    let cut = Cut { until: world.now() + ms(700), holds_messages: true };
                    world.isolate(&ControllerId(controller).replicas(), cut);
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
            let case = format!("{mishap:?} after {after_ms} ms, by {gateway}: {notices:?}");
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
        assert!(times(Counter::AskedLast) > 0 && times(Counter::PreparedAhead) > 0, "{mishap:?}");
    }
}

impl Market {
    /// Sends each request when its millisecond comes. Returns the first one's answer, and whether
    /// a prepare or a reservation has asked for 60 of some room.
    fn race(&mut self, requests: Vec<(u64, NodeId, Request)>) -> (Answer, bool) {
        let mut requests = Vec::from_iter(requests.into_iter().enumerate());
        let (mut first, mut answer, mut has_asked) = (None, None, false);
        for now in 0..1_500 {
            for (place, (_, gateway, request)) in requests.extract_if(.., |(_, it)| it.0 == now) {
                let ticket = self.world.request(gateway, request);
                first = if place == 0 { ticket } else { first };
            }
            for notice in self.world.run_for(ms(1)) {
                match notice {
                    Notice::Answered(ticket, it) if Some(ticket) == first => answer = Some(it),
                    _ => {}
                }
            }
            has_asked = has_asked
                || self
                    .world
                    .in_flight()
                    .any(|(.., bytes)| decode(bytes).is_ok_and(|message| asks_for_room(&message)));
        }
        (answer.expect("it is answered"), has_asked)
    }

    fn open_accounts(&mut self, first: usize, count: usize) {
        let firm = format!("firm:{0}@{0}", self.member);
        let arguments = json!({"first": first, "count": count, "balance": 1_000, "position": 1});
        settled(self.world.ask(GATEWAY, call(&firm, "openAccounts", arguments, "more")));
        await_drained(&mut self.world);
    }

    fn payment(&self, amount: i64) -> Request {
        let arguments = json!({"to": format!("account:1@{}", self.member), "amount": amount});
        self.request_to(0, "pay", arguments, &amount.to_string())
    }
}

/// Only an escrow has a bound as low as its cap.
fn asks_for_room(message: &Message) -> bool {
    let text = format!("{message:?}");
    text.contains("max: 40, delta: 60") || text.contains("max: 40, debit: 0, credit: 60")
}

/// The deposit loses its vote to a payment from the same account. That leaves too little for it, or
/// else a second payment does, at any moment while the deposit is in the lane.
#[test]
fn a_lane_reserves_room_only_for_a_deposit_that_its_firm_can_no_longer_spoil() {
    let (mut refused, mut committed) = (0, 0);
    for second_ms in [None].into_iter().chain((0..16).map(|step| Some(25 * step))) {
        let mut market = Market::new(Placement::Spread);
        market.open_accounts(1, 1);
        let near = leader(&market.world, OWN);
        let topology = market.world.topology();
        let is_far = |node: &NodeId| topology.region(*node) != topology.region(near);
        let far = NodeId::DIRECTORY.into_iter().find(is_far).unwrap();
        let mut requests = vec![(8, far, market.deposit())];
        match second_ms {
            None => requests.push((0, near, market.payment(1_000))),
            Some(second_ms) => {
                let sweep =
                    json!({"accounts": [format!("account:0@{}", market.member)], "keep": 999});
                requests.push((0, near, market.request_to(1, "sweep", sweep, "sweep")));
                requests.push((second_ms, near, market.payment(990)));
            }
        }
        let (answer, has_asked) = market.race(requests);
        assert_eq!(has_asked, is_committed(&answer), "{second_ms:?}: {answer:?}");
        let Answer::Settled { receipt, .. } = &answer else { panic!("{answer:?}") };
        if receipt.record.attempts > 1 {
            *(if has_asked { &mut committed } else { &mut refused }) += 1;
        }
    }
    assert!(refused > 1 && committed > 1, "in the lane: {refused} refused, {committed} committed");
}

/// One that skipped its vote would have an attempt fewer than one that lost it.
#[test]
fn how_well_a_deposit_fits_a_hot_escrow_does_not_decide_whether_it_gets_a_vote() {
    let mut market = Market::new(Placement::Spread);
    market.open_accounts(1, 8);
    let account = |number: usize| format!("account:{number}@{}", market.member);
    let rush = |number, key: &str| {
        call(&account(number), "deposit", json!({"escrow": market.escrow, "amount": 30}), key)
    };
    let (first, last) = (Vec::from_iter((1..9).map(|it| rush(it, "rush"))), rush(1, "last"));
    first.into_iter().for_each(|request| _ = market.world.request(GATEWAY, request));
    market.world.run_for(ms(3_000));
    let deposit = market.request("deposit", json!({"escrow": market.escrow, "amount": 9}));
    let skips = [deposit, last].map(|request| {
        let before = market.world.coverage().times(Counter::SkippedVote);
        market.world.ask(GATEWAY, request);
        market.world.coverage().times(Counter::SkippedVote) - before
    });
    assert_eq!(skips, [0, 1], "by the member, and by an operator");
}

/// An accomplice fills its own escrow, which is asked together with the rival's.
#[test]
#[should_panic = "room was held for nothing"]
fn nor_is_room_held_for_an_offer_that_another_guarantor_is_about_to_refuse() {
    let mut market = Market::new(Placement::Spread);
    market.open_accounts(1, 2);
    let (member, world) = (market.member.clone(), &mut market.world);
    let rival = market.escrow.rsplit('@').next().unwrap();
    let standing = json!({"name": rival, "rulebook": "rulebook:r"});
    settled(world.ask(GATEWAY, call(&format!("firm:{rival}@{rival}"), "open", standing, "open")));
    let accomplices = owned(world, 0, "escrow").next().unwrap();
    let levy = json!({"commissionBasisPoints": 0, "levyBasisPoints": 1_000});
    settled(world.ask(GATEWAY, call("rulebook:r", "amend", levy, "amend")));
    settled(world.ask(GATEWAY, call(&accomplices, "open", json!({"cap": 99, "firm": ""}), "open")));
    await_drained(world);
    let offer = json!({
        "order": format!("order:o@{member}"), "quantity": 1, "price": 600,
        "broker": format!("account:0@{member}"), "escrows": [market.escrow, accomplices],
    });
    let filling = json!({"escrow": accomplices, "amount": 99});
    let filling = call(&format!("account:2@{member}"), "deposit", filling, "fill");
    let offer = market.request_to(1, "offer", offer, "offer");
    let (answer, has_asked) = market.race(vec![(20, GATEWAY, offer), (0, GATEWAY, filling)]);
    assert!(matches!(answer, Answer::Settled { .. }) && !is_committed(&answer), "{answer:?}");
    assert!(!has_asked, "room was held for nothing");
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
        let mut market = Market::new(Placement::Spread);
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

    /// A timeout that lets a refusal settle must also let a levy that fits be paid.
    fn demand_that_no_timeout_tells(&mut self, before: impl Fn(&mut Self)) {
        let shortest = (10..500).step_by(10).find(|&it| self.settles(Self::TOO_MUCH, it, &before));
        let timeout_ms = shortest.expect("a refusal settles") + 20;
        assert!(self.settles(Self::TOO_MUCH, timeout_ms, &before));
        assert!(self.settles(Self::FITS, timeout_ms, &before), "only what fits was dropped");
        assert_eq!(balance(&mut self.market.world, &self.market.escrow), Self::FITS);
    }
}

/// A refusal only reads the book. If what fits went to the lane for it, it alone could time out
/// there, be throttled or be shed.
#[test]
fn whether_an_offer_fits_does_not_decide_whether_it_skips_its_vote_for_a_hot_book() {
    let heat = |offers: &mut Offers| {
        (2..10).for_each(|account| _ = offers.send(account, None, 5_000));
        offers.market.world.run_for(ms(3_000));
    };
    let mut offers = Offers::new();
    offers.demand_that_no_timeout_tells(heat);
    let skips = [Some(Offers::TOO_MUCH), Some(Offers::FITS), None].map(|levy| {
        heat(&mut offers);
        let before = offers.market.world.coverage().times(Counter::SkippedVote);
        offers.send(1, levy, 5_000);
        offers.market.world.run_for(ms(2_500));
        offers.market.world.coverage().times(Counter::SkippedVote) - before
    });
    assert_eq!(skips, [0, 0, 1], "refused, paid, and with no guarantor");
}

/// If the firm's own refusals held the book for reading, only an offer that fits would lose its vote.
#[test]
fn nor_does_a_timeout_tell_whether_an_offer_fits_while_its_book_is_held_for_reading() {
    Offers::new().demand_that_no_timeout_tells(|offers| {
        for account in 2..10 {
            offers.send(account, Some(Offers::TOO_MUCH), 5_000);
            offers.market.world.run_for(ms(5));
        }
    });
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

/// With a room of 100, one levy of 60 fits and two do not. The first offer is refused all the same,
/// by a second guarantor, but relies on the room. So the second loses its vote if it fits.
#[test]
fn an_offer_that_is_too_much_loses_its_vote_wherever_one_that_fits_would() {
    let mut losses = 0;
    for (controller, lag_ms) in [0, OWN, RIVALS].into_iter().flat_map(|it| [(it, 20), (it, 60)]) {
        let [fits, too_much] = [60, Offers::TOO_MUCH].map(|levy| {
            let mut offers = Offers::new();
            let (escrow, tiny) =
                (offers.market.escrow.clone(), offers.open_tiny_escrow(controller));
            let first = offers.offer(2, levy, &[&escrow, &tiny]);
            let second = offers.offer(1, levy, &[&escrow]);
            offers.lose_votes(vec![(0, first), (lag_ms, second)])[1]
        });
        assert!(too_much || !fits, "only what fits lost its vote: {controller}, {lag_ms} ms");
        losses += usize::from(fits);
    }
    assert!(losses > 1, "only {losses} lost");
}

/// A statement reads the exact balance, so it meets any debit that is held. The firm could see that
/// in time to spoil the offer.
#[test]
fn the_holds_on_a_firms_own_account_do_not_tell_whether_an_offer_fits() {
    let mut met = 0;
    for lag_ms in (0..8).map(|it| 20 * it) {
        let [fits, too_much] = [60, Offers::TOO_MUCH].map(|levy| {
            let mut offers = Offers::new();
            let escrow = offers.market.escrow.clone();
            let offer = offers.offer(1, levy, &[&escrow]);
            let statement = offers.market.request_to(1, "statement", json!({}), "statement");
            offers.lose_votes(vec![(0, offer), (lag_ms, statement)])[1]
        });
        assert_eq!(fits, too_much, "whether the statement lost its vote, {lag_ms} ms later");
        met += usize::from(fits);
    }
    assert!(met > 1, "only {met} met the offer");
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

/// The refusals give way, and so go through the lane. That must not draw the deposits in after them.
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
    assert!(!lost[..200].contains(&true) && lost[200..].contains(&true), "{lost:?}");
}

/// All are refused by a second guarantor. The last would be answered a batch sooner if the lane took
/// what it had reserved for the others to be enough.
#[test]
fn the_time_that_refusals_take_in_a_lane_does_not_tell_the_room() {
    for (levies, gap_ms) in [([60, 60, 60, 60, 70], 20), ([70, 70, 70, 70, 60], 90)] {
        let told = [99, 65, 50, 1].map(|room| {
            let mut offers = Offers::new();
            let (escrow, tiny) = (offers.market.escrow.clone(), offers.open_tiny_escrow(0));
            let account = format!("account:9@{}", offers.market.member);
            let filling = json!({"escrow": escrow, "amount": 100 - room});
            settled(offers.market.world.ask(GATEWAY, call(&account, "deposit", filling, "fill")));
            await_drained(&mut offers.market.world);
            let requests = (0..).zip(levies).map(|(number, levy)| {
                (gap_ms * number, offers.offer(1 + number as usize, levy, &[&escrow, &tiny]))
            });
            let requests = requests.collect();
            offers.settle_all(requests)
        });
        assert_eq!(told[0][4].1, 2, "the last went through the lane");
        for (one, other) in told.iter().flat_map(|it| it.iter().zip(&told[0])) {
            assert!(one.0.abs_diff(other.0) < 10 && one.1 == other.1, "{told:?}");
        }
    }
}

/// The commission is a plain add to another's account. If a refusal took that for a question about
/// room, it would ask the book's controller last, and never if the firm had spoiled it by then.
#[test]
fn a_broker_beside_the_book_does_not_make_a_refusal_hold_it_later() {
    let [fits, too_much] = [60, Offers::TOO_MUCH].map(|levy| {
        let Offers { mut market, book, .. } = Offers::new();
        let topology = market.world.topology();
        let owner = |name: &String| topology.owner(&format!("firm:f@{name}").parse().unwrap());
        let broker = (0..).map(|number| format!("f{number}")).find(|it| owner(it).0 == 0).unwrap();
        let firm = format!("firm:{broker}@{broker}");
        let rates = json!({"commissionBasisPoints": 1_000, "levyBasisPoints": 1_000});
        for (object, message, arguments) in [
            (&*firm, "open", json!({"name": broker, "rulebook": "rulebook:r"})),
            (&firm, "openAccounts", json!({"first": 0, "count": 1, "balance": 0})),
            ("rulebook:r", "amend", rates),
        ] {
            let key = format!("broker-{message}");
            settled(market.world.ask(GATEWAY, call(object, message, arguments, &key)));
        }
        await_drained(&mut market.world);
        let offer = json!({
            "order": format!("order:o@{}", market.member), "quantity": 1, "price": 10 * levy,
            "broker": format!("account:0@{broker}"), "books": [book], "escrows": [market.escrow],
        });
        let offer = market.request_to(1, "offer", offer, "offer");
        market.world.request(GATEWAY, offer);
        let held_after_ms = (0..1_000_u64).find(|_| {
            market.world.run_for(ms(1));
            pending(&market.world, 0) > 0
        });
        market.world.run_for(ms(2_500));
        let paid = balance(&mut market.world, &format!("account:0@{broker}"));
        assert_eq!(paid, if levy == Offers::TOO_MUCH { 0 } else { levy });
        held_after_ms.expect("the book is held")
    });
    assert!(fits.abs_diff(too_much) < 10, "held after {fits} ms if it fits, or else {too_much}");
}
