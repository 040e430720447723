//! A refusal is free, so it must not tell a firm what it would otherwise have to pay to learn.

use hopwire_client::{Client, Outcome};
use serde_json::{Value, json};

use crate::harness::{TestCluster, committed};
use crate::members::client_for;

const ACCOUNT: &str = "account:0@m";
const RIVALS_ESCROW: &str = "escrow:e@rival";
const CAP: i64 = 1_000;

/// Two firms, and the client of the curious one. A levy is a tenth of the price.
async fn scene(cluster: &TestCluster) -> Client {
    cluster.commit("rulebook:r", "open", json!({"levyBasisPoints": 1_000})).await;
    for name in ["m", "rival"] {
        let firm = format!("firm:{name}@{name}");
        cluster.commit(&firm, "open", json!({"name": name, "rulebook": "rulebook:r"})).await;
        let account = json!({"balance": 10 * CAP, "firm": name, "position": 100});
        cluster.commit(&format!("account:0@{name}"), "open", account).await;
    }
    cluster
        .commit(RIVALS_ESCROW, "open", json!({"cap": CAP, "firm": "rival", "users": ["m"]}))
        .await;
    client_for(cluster, "member", "m").await
}

async fn offer(member: &Client, levy: i64, list: &str, ids: Vec<&str>) -> Outcome {
    let mut terms = json!({"order": format!("order:{list}@m"), "quantity": 1, "price": 10 * levy,
                           "broker": ACCOUNT, "escrows": [RIVALS_ESCROW]});
    terms[list] = ids.into();
    member.send(ACCOUNT, "offer", &terms).await
}

fn told(outcome: Outcome) -> Value {
    let Outcome::Refused(refusal) = outcome else { panic!("expected a refusal, not {outcome}") };
    json!([refusal.code, refusal.message, refusal.hops])
}

#[tokio::test]
async fn a_firm_cannot_arrange_to_be_refused_because_a_levy_fitted_a_rivals_escrow() {
    let cluster = TestCluster::start().await;
    let member = scene(&cluster).await;
    for link in 0..16 {
        let parent = if link == 15 { String::new() } else { (link + 1).to_string() };
        cluster.commit(&format!("custodian:{link}"), "open", json!({"parent": parent})).await;
    }
    cluster.commit("book:0", "open", json!({})).await;

    // Up to the most that fit in the arguments. An offer must reach the escrow with fuel to spare.
    for (list, id) in [("custodians", "custodian:0"), ("books", "book:0")] {
        let longest = offer(&member, 1, list, vec![id; 4_900]).await;
        assert_eq!(longest.code(), Some(&*format!("too_many_{list}")));
        assert_eq!(offer(&member, CAP + 1, list, vec![id; 32]).await.code(), Some("escrow_full"));
        assert_eq!(offer(&member, 1, list, vec![id; 32]).await.code(), None);
    }

    // An escrow of its own that is too small refuses whatever the rival's has let through.
    cluster.commit("escrow:tiny@m", "open", json!({"cap": 1, "firm": "m"})).await;
    let ask = async |levy| {
        let terms = json!({"order": "order:o@m", "quantity": 1, "price": 10 * levy,
                           "broker": ACCOUNT, "escrows": [RIVALS_ESCROW, "escrow:tiny@m"]});
        told(member.send(ACCOUNT, "offer", &terms).await)
    };
    assert_eq!(ask(2_i64).await, ask(CAP + 1).await);
}

/// A refusal is run again if an answer that it was given has changed. So `attempts` would tell
/// whether the escrow after the rival's had been asked.
#[tokio::test]
async fn a_firm_cannot_tell_from_attempts_whether_a_levy_fitted_a_rivals_escrow() {
    // Objects that have been found hot cost no second attempt, so each round has a new cluster.
    'levies: for levy in [CAP, CAP + 1] {
        for _ in 0..5 {
            if is_ever_run_again(levy, true).await {
                continue 'levies;
            }
        }
        panic!("a levy of {levy} was never run again");
    }
}

/// The control: it is the tide that the test above sees, and not some other reason to run again.
#[tokio::test]
async fn with_no_tide_a_refused_offer_is_never_run_again() {
    for levy in [CAP, CAP + 1] {
        assert!(!is_ever_run_again(levy, false).await, "a levy of {levy} was run again");
    }
}

async fn is_ever_run_again(levy: i64, has_tide: bool) -> bool {
    let cluster = TestCluster::start().await;
    let member = scene(&cluster).await;
    let (tiny, tide) = ("escrow:tiny@m", "escrow:tide@m");
    cluster.commit(tiny, "open", json!({"cap": 1, "firm": "m"})).await;
    cluster.commit(tide, "open", json!({"cap": 2 * CAP, "firm": "m"})).await;
    let fill = json!({"escrow": tide, "amount": 2 * CAP});
    let empty = json!({"to": ACCOUNT, "amount": 2 * CAP});
    let fill_and_empty = async {
        loop {
            committed(member.send(ACCOUNT, "deposit", &fill).await);
            committed(member.send(tide, "release", &empty).await);
        }
    };
    let offer = async {
        let terms = json!({"order": "order:o@m", "quantity": 1, "price": 10 * levy,
                           "broker": ACCOUNT, "escrows": [RIVALS_ESCROW, tide, tiny]});
        for _ in 0..100 {
            match member.send(ACCOUNT, "offer", &terms).await {
                Outcome::Refused(refusal) if refusal.attempts > 1 => return true,
                outcome => assert_eq!(outcome.code(), Some("escrow_full")),
            }
        }
        false
    };
    tokio::select! {
        was_run_again = offer => was_run_again,
        never = fill_and_empty, if has_tide => never,
    }
}

/// How much fuel it takes to read an account tells of the size of its credit limit.
#[tokio::test]
async fn a_firm_cannot_run_out_of_fuel_while_reading_a_rivals_account() {
    let cluster = TestCluster::start().await;
    let member = scene(&cluster).await;
    for first in [1, 501] {
        let bulk = json!({"first": first, "count": 500, "balance": 0});
        cluster.commit("firm:m@m", "openAccounts", bulk).await;
    }
    let mut accounts: Vec<_> = (1..=1_000).map(|number| format!("account:{number}@m")).collect();
    // The first one read is the dearest to find again.
    accounts.extend(vec![accounts[0].clone(); 3_800]);
    accounts.push("account:0@rival".into());
    let outcome = member.send(ACCOUNT, "sweep", &json!({"accounts": accounts})).await;
    assert_eq!(outcome.code(), Some("not_found"), "{outcome}");
}
