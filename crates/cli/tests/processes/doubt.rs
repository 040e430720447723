//! A controller is lost together with a gateway, and the payer's referrals do not reach the directory.
//! That leaves payments in doubt until the controller returns.
//!
//! The payers are spread over a payment's four round trips, but may fall into step. So the kill may find
//! none that is sealed, or even none with a vote. Such a scene proves nothing, and is set again.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hopwire_client::{Method, Outcome};
use hopwire_local::Shape;
use serde_json::{Value, json};

use crate::harness::{TestCluster, apart, committed, eventually};
use crate::raw::{Raw, Told};

const SCENES_MAX: usize = 10;

async fn start() -> TestCluster {
    // The delay keeps many commits in flight at any instant.
    TestCluster::start_shaped(Shape { link_delay: Duration::from_millis(30), ..apart(3) }).await
}

/// Pays through controller 2, and kills it. Returns the keys that were left without an answer, if
/// any payment was left in doubt.
async fn leave_in_doubt(
    cluster: &TestCluster,
    payer: &str,
    payment: &Value,
) -> Option<Vec<String>> {
    cluster.drop_referrals_of(&[0]).await;
    let gateway = cluster.client_of("east-4").with_patience(Duration::ZERO);
    let pay = async |client: u64| {
        tokio::time::sleep(Duration::from_millis(7 * client)).await;
        for key in (0..).map(|number| format!("{client}-{number}")) {
            if !gateway.send_with_key(payer, "pay", payment, &key).await.is_settled() {
                return key;
            }
        }
        unreachable!()
    };
    let kill = async {
        eventually("payments", async || {
            (cluster.field(payer, "balance").await < -300).then_some(())
        })
        .await;
        cluster.replicas(2).iter().for_each(|name| cluster.kill(name).unwrap());
    };
    let (keys, ()) = tokio::join!(join_all((0..40).map(pay)), kill);
    let is_in_doubt = eventually("a doubt, or no vote", async || match has_doubt(cluster).await {
        true => Some(true),
        false => (gauge(cluster, "hopwire_pending_votes ").await? == 0).then_some(false),
    });
    is_in_doubt.await.then_some(keys)
}

async fn has_doubt(cluster: &TestCluster) -> bool {
    let mut replicas = cluster.survey().await.into_iter().flat_map(|node| node.replicas);
    replicas.any(|replica| !replica.in_doubt.is_empty())
}

async fn open_payer(cluster: &TestCluster) -> (String, Value) {
    let payer = cluster.id_on(0, "account:payer").await;
    cluster.commit(&payer, "open", json!({"balance": 0, "creditLimit": 1_000_000})).await;
    (payer, json!({"to": cluster.open_account(2, "payee", 0).await, "amount": 1}))
}

async fn remembered(cluster: &TestCluster) -> Option<u64> {
    gauge(cluster, "hopwire_remembered_outcomes ").await
}

async fn gauge(cluster: &TestCluster, prefix: &str) -> Option<u64> {
    let metrics =
        cluster.client_of("east-2").request(Method::GET, "/metrics", None, "").await.ok()?;
    let metrics = String::from_utf8_lossy(&metrics.body);
    metrics.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok())
}

#[tokio::test]
async fn the_others_go_on_forgetting_their_own_outcomes() {
    let mut scenes = 0..SCENES_MAX;
    let cluster = loop {
        scenes.next().expect("no kill left a doubt");
        let cluster = start().await;
        let (payer, payment) = open_payer(&cluster).await;
        if leave_in_doubt(&cluster, &payer, &payment).await.is_some() {
            break cluster;
        }
    };
    // What it shared with the lost controller must stay.
    let shared = remembered(&cluster).await.unwrap();

    let (from, to) =
        (cluster.open_account(0, "a", 999).await, cluster.open_account(1, "b", 0).await);
    let pay = |_| cluster.commit(&from, "pay", json!({"to": to, "amount": 1}));
    join_all((0..200).map(pay)).await;
    eventually("forgetting", async || (remembered(&cluster).await? <= shared).then_some(())).await;
    assert!(has_doubt(&cluster).await);
}

#[tokio::test]
async fn a_doubt_that_outlasts_the_retention_lets_no_key_pay_twice() {
    for _ in 0..SCENES_MAX {
        if outlast_the_retention().await > 0 {
            return;
        }
    }
    panic!("no payment that was left in doubt committed");
}

/// Returns how many of the payments that stayed in doubt had committed before they were sent again.
async fn outlast_the_retention() -> usize {
    let cluster = start().await;
    cluster.kill_all();
    let path = cluster.folder().config_path();
    let config = fs::read_to_string(&path).unwrap();
    let retention = config.lines().find(|line| line.starts_with("receipt_retention")).unwrap();
    fs::write(&path, config.replace(retention, r#"receipt_retention = "60s""#)).unwrap();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();

    let (payer, payment) = open_payer(&cluster).await;
    let before_the_payments = cluster.client.time_told();
    // Its answer is taken to have been lost, as a starved gateway can lose one.
    let early = "early".to_string();
    committed(cluster.client.send_with_key(&payer, "pay", &payment, &early).await);
    let Some(mut keys) = leave_in_doubt(&cluster, &payer, &payment).await else { return 0 };
    keys.push(early);
    let (other, since) = (cluster.open_account(0, "other", 0).await, Instant::now());
    let is_waiting = || since.elapsed() < Duration::from_secs(90);
    let freeze = async || cluster.client.send_with_key(&other, "freeze", &json!({}), "late").await;
    committed(freeze().await);
    let keep_busy = async {
        while is_waiting() {
            cluster.commit(&other, "freeze", json!({})).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    // The keys whose outcome the payer's controller knew while the others were in doubt.
    let mut known = BTreeSet::new();
    let look_for_receipts = async {
        let client = cluster.client_of("east-2").with_patience(Duration::ZERO);
        while is_waiting() {
            let receipts = join_all(keys.iter().map(|key| client.receipt(&payer, key))).await;
            let found = keys.iter().zip(receipts).filter(|(_, it)| matches!(it, Ok(Some(_))));
            known.extend(found.map(|(key, _)| key));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::join!(keep_busy, look_for_receipts);
    assert!(has_doubt(&cluster).await);
    cluster.replicas(2).iter().for_each(|name| cluster.restart(name).unwrap());
    for name in cluster.replicas(0) {
        cluster.cut(&name, &[]).await;
    }
    cluster.wait_ready().await.unwrap();

    let before =
        eventually("the history", async || cluster.client.history(&payer, None).await.ok()).await;
    let place_of = |key: &String| before.iter().position(|entry| entry.request == *key);
    let doubted = Vec::from_iter(keys.iter().filter(|it| !known.contains(it)).filter_map(place_of));
    // Only a receipt that was there, and is older than every doubt, has been free to expire.
    let (free, kept): (Vec<_>, Vec<_>) = keys.iter().partition(|key| {
        known.contains(key) && doubted.iter().all(|&doubt| place_of(key) < Some(doubt))
    });
    let resend =
        async |key: &&String| cluster.client.send_with_key(&payer, "pay", &payment, key).await;
    let resent: Vec<Outcome> = join_all(kept.iter().map(resend)).await;
    for (key, outcome) in kept.iter().zip(resent) {
        assert!(committed(outcome).from_receipt || place_of(key).is_none(), "{key}");
    }
    assert!(committed(freeze().await).from_receipt);
    for key in free {
        eventually("the first answer, or `too_old`", async || {
            let Told { body, .. } =
                resend_in_doubt(&cluster, &payer, &payment, key, before_the_payments);
            assert_ne!(body["from_receipt"], false, "{key}");
            (body["from_receipt"] == true || body["code"] == "too_old").then_some(())
        })
        .await;
    }
    let history = cluster.client.history(&payer, None).await.unwrap();
    for key in &keys {
        assert_eq!(history.iter().filter(|entry| entry.request == *key).count(), 1, "{key}");
    }
    doubted.len()
}

/// Sends as a client does that has been trying ever since the time `doubt`, and has just been told the time.
fn resend_in_doubt(
    cluster: &TestCluster,
    payer: &str,
    payment: &Value,
    key: &str,
    doubt: u64,
) -> Told {
    let (token, date, body) =
        (cluster.manifest().token, cluster.client.time_told(), payment.to_string());
    let mut raw = Raw::connect(cluster, "east-2");
    raw.write(format!(
        "POST /v1/objects/{payer}/pay HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
         idempotency-key: {key}\r\nhopwire-sent-after: {date}\r\nhopwire-doubt-after: {doubt}\r\n\
         content-length: {}\r\n\r\n{body}",
        body.len()
    ));
    raw.read()
}
