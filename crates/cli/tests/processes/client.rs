//! The Rust client, as a member firm would set it up, while the node that it prefers is lost.

use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use hopwire_client::{Client, fresh_key};
use hopwire_local::Shape;
use serde_json::json;

use crate::harness::{TestCluster, committed};

/// Odd and above 2^53, so no float can hold it.
const AMOUNT: i64 = (1 << 53) + 1;
const PAYERS: i64 = 16;
const PAYMENTS_EACH: i64 = 10;

#[tokio::test]
async fn large_payments_apply_exactly_once_while_one_node_is_killed_and_another_paused() {
    // The delay keeps commits in flight, so that a fault loses the answers to some.
    let link_delay = Duration::from_millis(20);
    let cluster =
        TestCluster::start_shaped(Shape { tls: true, link_delay, ..Shape::default() }).await;
    let manifest = cluster.manifest();
    let gateways =
        manifest.nodes.iter().filter(|node| ["east-2", "west-1", "north-2"].contains(&&*node.name));
    let client = Client::pinned_to(gateways.map(|node| &node.url), &manifest.token).unwrap();
    let client = client.with_trust(&manifest.trust().unwrap()).preferring_nearest();
    let payer = cluster.open_account(0, "payer", i64::MAX).await;
    let payee = cluster.open_account(1, "payee", 0).await;

    let commits = Mutex::new(Vec::new());
    let pay = async |_| {
        for _ in 0..PAYMENTS_EACH {
            let (key, payment) = (fresh_key(), json!({"to": payee, "amount": AMOUNT}));
            let commit = committed(client.send_with_key(&payer, "pay", &payment, &key).await);
            let mut commits = commits.lock().unwrap();
            commits.push((commit.history_id, key));
            match commits.len() {
                30 => cluster.kill("east-2").unwrap(),
                90 => cluster.pause("west-1").unwrap(),
                _ => {}
            }
        }
    };
    join_all((0..PAYERS).map(pay)).await;
    cluster.resume("west-1").unwrap();

    let mut commits = commits.into_inner().unwrap();
    commits.sort();
    let entries = client.history(&payee, None).await.unwrap().into_iter().skip(1);
    assert_eq!(entries.map(|entry| (entry.history_id, entry.request)).collect::<Vec<_>>(), commits);
    let paid = PAYERS * PAYMENTS_EACH * AMOUNT;
    assert_eq!(cluster.field(&payer, "balance").await, i64::MAX - paid);
    assert_eq!(cluster.field(&payee, "balance").await, paid);
}
