//! `now()` is the time of the transaction's identifier.

use futures_util::future::join_all;
use hopwire_client::Client;
use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, committed};
use crate::letters::time_of;

pub const AUCTION: &[u8] = include_bytes!("../../../../programs/auction/auction.wasm");

/// The program refuses if it is told a time below the last one that it wrote.
async fn touch_often(client: Client, lot: &str, purse: &str) {
    for _ in 0..20 {
        let commit = committed(client.send(lot, "touch", &json!({"purses": [purse]})).await);
        assert_eq!(commit.result, time_of(&commit.history_id));
        client.get(lot, None).await.unwrap();
    }
}

#[tokio::test]
async fn now_is_the_identifiers_time_on_hot_objects_and_cold_and_the_audit_replays_it() {
    let cluster = TestCluster::start().await;
    cluster.client.deploy(AUCTION).await.unwrap();
    let purse = cluster.id_on(1, "purse:p").await;
    let lots: Vec<_> = (0..7).map(|number| format!("lot:{number}")).collect();
    for object in lots.iter().chain([&purse]) {
        cluster.commit(object, "open", json!({})).await;
    }
    // Two for each node. Half of them share the first lot.
    let clients = cluster.names().into_iter().cycle().take(12).map(|name| cluster.client_of(&name));
    let lot = |number: usize| &lots[number.saturating_sub(5)];
    join_all(clients.enumerate().map(|(number, c)| touch_often(c, lot(number), &purse))).await;

    assert_eq!(cluster.field(&purse, "coins").await, 240);
    assert!(audit(&cluster, &[])["replayed"].as_u64().unwrap() >= 240);
}
