//! Tallyhall's own rules, including those that no workload reaches.

use serde_json::{Value, json};

use super::hall::Hall;

const ACME: &str = "account:main@acme";
const BOLT: &str = "account:main@bolt";
const ORDER: &str = "order:1@acme";

/// Two firms, each with 1,000 in cash and 10 securities.
fn two_firms() -> Hall {
    let mut hall = Hall::new();
    let rates = json!({"commissionBasisPoints": 100, "levyBasisPoints": 200});
    hall.send("rulebook:all", "open", rates).unwrap();
    for firm in ["acme", "bolt"] {
        let member = json!({"name": firm, "rulebook": "rulebook:all"});
        hall.send(&format!("firm:{firm}@{firm}"), "open", member).unwrap();
        let account = json!({"balance": 1_000, "firm": firm, "position": 10});
        hall.send(&format!("account:main@{firm}"), "open", account).unwrap();
    }
    hall
}

fn pay(hall: &mut Hall, from: &str, to: &str, amount: i64) -> Result<Value, String> {
    hall.send(from, "pay", json!({"to": to, "amount": amount}))
}

fn offer(hall: &mut Hall, quantity: i64, price: i64) -> Result<Value, String> {
    let terms = json!({"order": ORDER, "quantity": quantity, "price": price, "broker": BOLT});
    hall.send(ACME, "offer", terms)
}

fn holdings(hall: &Hall, object: &str) -> (i64, i64) {
    let fields = hall.fields(object);
    (fields["balance"].as_i64().unwrap(), fields["position"].as_i64().unwrap_or(0))
}

#[test]
fn a_balance_is_all_that_opening_and_paying_need() {
    let mut hall = Hall::new();
    hall.send("account:a", "open", json!({"balance": i64::MAX})).unwrap();
    hall.send("account:b", "open", json!({"balance": 5})).unwrap();
    assert_eq!(pay(&mut hall, "account:b", "account:a", 1).unwrap_err(), "overflow");
    pay(&mut hall, "account:a", "account:b", 2).unwrap();
    assert_eq!(hall.send("account:b", "statement", json!({})).unwrap(), 7);
}

#[test]
fn amounts_that_would_move_money_backwards_or_overflow_are_refused() {
    let mut hall = two_firms();
    for amount in [0, -1, i64::MIN] {
        assert_eq!(pay(&mut hall, ACME, BOLT, amount).unwrap_err(), "bad_amount");
        assert_eq!(offer(&mut hall, 1, amount).unwrap_err(), "bad_amount");
    }
    assert_eq!(offer(&mut hall, 4, 1 << 62).unwrap_err(), "bad_amount");
    assert_eq!(hall.send("account:c", "open", json!({"balance": -1})).unwrap_err(), "bad_amount");
}

#[test]
fn a_payment_may_use_the_credit_limit_and_no_more() {
    let mut hall = two_firms();
    hall.send(ACME, "setCreditLimit", json!({"creditLimit": 50})).unwrap();
    assert_eq!(pay(&mut hall, ACME, BOLT, 1_051).unwrap_err(), "insufficient_funds");
    pay(&mut hall, ACME, BOLT, 1_050).unwrap();
    assert_eq!(holdings(&hall, ACME).0, -50);
}

#[test]
fn a_frozen_account_neither_pays_nor_is_paid() {
    let mut hall = two_firms();
    hall.send(ACME, "freeze", json!({})).unwrap();
    assert_eq!(pay(&mut hall, ACME, BOLT, 1).unwrap_err(), "frozen");
    assert_eq!(pay(&mut hall, BOLT, ACME, 1).unwrap_err(), "payee_frozen");
}

#[test]
fn a_member_moves_only_its_own_money_and_creates_none() {
    let mut hall = two_firms();
    offer(&mut hall, 1, 1).unwrap();
    hall.send("escrow:e@acme", "open", json!({"cap": 10, "firm": "acme"})).unwrap();
    hall.member = Some("bolt");
    pay(&mut hall, BOLT, ACME, 1).unwrap();
    for (object, message, arguments) in [
        (ACME, "pay", json!({"to": BOLT, "amount": 1})),
        (ACME, "buy", json!({"order": ORDER})),
        (ACME, "statement", json!({})),
        (BOLT, "sweep", json!({"accounts": [ACME]})),
        ("escrow:e@acme", "release", json!({"to": BOLT, "amount": 1})),
    ] {
        assert_eq!(hall.send(object, message, arguments).unwrap_err(), "not_found", "{message}");
    }
    for (object, message, arguments) in [
        (BOLT, "setCreditLimit", json!({"creditLimit": 1})),
        ("account:new@bolt", "open", json!({"balance": 1, "firm": "bolt"})),
        ("firm:bolt@bolt", "openAccounts", json!({"first": 0, "count": 1, "balance": 1})),
        ("rulebook:all", "halt", json!({})),
    ] {
        assert_eq!(hall.send(object, message, arguments).unwrap_err(), "forbidden", "{message}");
    }
    assert_eq!(hall.send(BOLT, "cancel", json!({"order": ORDER})).unwrap_err(), "not_seller");
}

#[test]
fn a_member_takes_no_id_and_no_name_of_another() {
    let mut hall = two_firms();
    offer(&mut hall, 1, 1).unwrap();
    hall.member = Some("bolt");
    for (id, firm) in
        [("e@acme", "bolt"), ("e@acme@bolt", "bolt"), ("e", "bolt"), ("e@bolt", "acme")]
    {
        let opened = hall.send(&format!("escrow:{id}"), "open", json!({"cap": 1, "firm": firm}));
        assert_eq!(opened.unwrap_err(), "forbidden", "{id} for {firm}");
    }
    hall.send("escrow:e@bolt", "open", json!({"cap": 1, "firm": "bolt"})).unwrap();
    for order in [ORDER, "order:2@acme", "order:2"] {
        let terms = json!({"order": order, "quantity": 1, "price": 1, "broker": ACME});
        assert_eq!(hall.send(BOLT, "offer", terms).unwrap_err(), "forbidden", "{order}");
    }
}

#[test]
fn a_buyer_cannot_divert_the_sellers_proceeds_to_its_own_escrows() {
    let mut hall = two_firms();
    offer(&mut hall, 5, 100).unwrap();
    let (before, _) = holdings(&hall, ACME);
    hall.member = Some("bolt");
    hall.send("escrow:e@bolt", "open", json!({"cap": 1_000, "firm": "bolt"})).unwrap();
    hall.send(BOLT, "buy", json!({"order": ORDER, "escrows": vec!["escrow:e@bolt"; 4]})).unwrap();
    assert_eq!(holdings(&hall, ACME).0, before + 500);
}

#[test]
fn only_the_firms_that_its_owner_names_can_use_an_escrow() {
    let mut hall = two_firms();
    hall.send("escrow:e@acme", "open", json!({"cap": 10, "firm": "acme"})).unwrap();
    let mut deposits_after = |admission: Value| {
        hall.member = Some("acme");
        hall.send("escrow:e@acme", "admit", admission).unwrap();
        hall.member = Some("bolt");
        [1, 11].map(|amount| {
            let deposit = json!({"escrow": "escrow:e@acme", "amount": amount});
            hall.send(BOLT, "deposit", deposit).err().unwrap_or_default()
        })
    };
    assert_eq!(deposits_after(json!({"users": ["core", "bolt"]})), ["", "escrow_full"]);
    assert_eq!(deposits_after(json!({"users": ["core"]})), ["forbidden"; 2]);
    assert_eq!(deposits_after(json!({"openToAll": true})), ["", "escrow_full"]);
    assert_eq!(deposits_after(json!({})), ["forbidden"; 2]);
}

#[test]
fn a_trade_that_cannot_be_paid_for_says_nothing_of_the_room_in_an_escrow() {
    let mut hall = two_firms();
    hall.send("escrow:e@acme", "open", json!({"cap": 1_000_000, "firm": "acme"})).unwrap();
    hall.member = Some("bolt");
    // The first levy would fit, and the second would not.
    for price in [1_000_000, 1_000_000_000] {
        let terms = json!({
            "order": "order:1@bolt", "quantity": 1, "price": price, "broker": BOLT,
            "escrows": ["escrow:e@acme"],
        });
        assert_eq!(hall.send(BOLT, "offer", terms).unwrap_err(), "insufficient_funds");
    }
}

#[test]
fn a_purchase_delivers_against_payment_and_only_once() {
    let mut hall = two_firms();
    hall.send("escrow:fund", "open", json!({"cap": 100})).unwrap();
    let terms =
        json!({"order": ORDER, "quantity": 5, "price": 100, "broker": BOLT, "sharedLevies": 1});
    hall.send(ACME, "offer", terms).unwrap();
    let purchase = json!({"order": ORDER, "escrows": ["escrow:fund"]});
    hall.send(BOLT, "buy", purchase.clone()).unwrap();
    // A commission of 5 to the broker, a price of 500, and a levy of 10 from each side.
    assert_eq!(holdings(&hall, ACME), (1_000 - 5 + 500 - 10, 5));
    assert_eq!(holdings(&hall, BOLT), (1_000 + 5 - 500 - 10, 15));
    assert_eq!(holdings(&hall, "escrow:fund").0, 20);
    assert!(hall.send(BOLT, "buy", purchase).is_err());
}

#[test]
fn a_cancelled_order_returns_its_securities() {
    let mut hall = two_firms();
    assert_eq!(offer(&mut hall, 11, 1).unwrap_err(), "insufficient_position");
    offer(&mut hall, 10, 1).unwrap();
    hall.send(ACME, "cancel", json!({"order": ORDER})).unwrap();
    assert_eq!((holdings(&hall, ACME), hall.fields(ORDER)), ((1_000, 10), Value::Null));
}

#[test]
fn a_halt_in_the_rulebook_stops_trading() {
    let mut hall = two_firms();
    hall.send("rulebook:all", "halt", json!({})).unwrap();
    assert_eq!(offer(&mut hall, 1, 1).unwrap_err(), "halted");
}

#[test]
fn an_escrow_stays_between_zero_and_its_cap() {
    let mut hall = two_firms();
    hall.send("escrow:e", "open", json!({"cap": 10})).unwrap();
    let deposit = |amount| json!({"escrow": "escrow:e", "amount": amount});
    hall.send(ACME, "deposit", deposit(10)).unwrap();
    assert_eq!(hall.send(ACME, "deposit", deposit(1)).unwrap_err(), "escrow_full");
    let release = |amount| json!({"to": BOLT, "amount": amount});
    assert_eq!(hall.send("escrow:e", "release", release(11)).unwrap_err(), "insufficient_funds");
    hall.send("escrow:e", "release", release(10)).unwrap();
    assert_eq!((holdings(&hall, ACME).0, holdings(&hall, BOLT).0), (990, 1_010));
}

#[test]
fn a_sweep_nets_two_hundred_accounts_and_counts_none_twice() {
    let mut hall = two_firms();
    let opening = json!({"first": 0, "count": 200, "balance": 7});
    hall.send("firm:acme@acme", "openAccounts", opening).unwrap();
    let accounts: Vec<_> = (0..200).chain([0]).map(|n| format!("account:{n}@acme")).collect();
    assert_eq!(hall.send(ACME, "sweep", json!({"accounts": accounts, "keep": 2})).unwrap(), 1_000);
    assert_eq!((holdings(&hall, ACME).0, holdings(&hall, "account:0@acme").0), (2_000, 2));
    let too_generous = json!({"accounts": accounts, "keep": 13});
    assert_eq!(hall.send(ACME, "sweep", too_generous).unwrap_err(), "insufficient_funds");
}
