//! An object's life, and reading its past.

use futures_util::future::join_all;
use hopwire_client::{Page, dated_id};
use hopwire_local::Shape;
use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, committed, field};

#[tokio::test]
async fn a_dated_id_is_refused_once_its_window_has_closed_and_the_audit_agrees() {
    let dated_id_window = std::time::Duration::from_secs(10);
    let cluster = TestCluster::start_shaped(Shape { dated_id_window, ..Shape::default() }).await;
    let (client, balance) = (&cluster.client, json!({"balance": 1}));
    let fresh = client.dated_id("account", "a@acme").await.unwrap();
    committed(client.send(&fresh, "open", &balance).await);
    assert_eq!(client.send(&fresh, "open", &balance).await.code(), Some("already_exists"));
    assert_eq!(client.get(&fresh, None).await.unwrap().unwrap().id, fresh);

    let now = client.milliseconds().await.unwrap();
    for (date, code) in [(now - 11_000, "id_too_old"), (now + 60_000, "id_too_far_ahead")] {
        let refused = client.send(&dated_id("account", date, "b"), "open", &balance).await;
        assert_eq!(refused.code(), Some(code));
        assert!(format!("{refused:?}").contains("only within 10 s of its date"), "{refused:?}");
    }
    assert_eq!(audit(&cluster, &[])["replayed"], 4);
}

#[tokio::test]
async fn an_object_is_created_once_destroyed_once_and_its_past_stays_readable() {
    let cluster = TestCluster::start_with_probe().await;
    let (client, cell) = (&cluster.client, "cell:mayfly");
    let unborn = client.now().await.unwrap();
    assert_eq!(client.send(cell, "set", &json!({"value": 1})).await.code(), Some("not_found"));
    let opened = cluster.commit(cell, "open", json!({"value": 1})).await.history_id;
    assert_eq!(
        client.send(cell, "open", &json!({"value": 9})).await.code(),
        Some("already_exists")
    );
    let changed = cluster.commit(cell, "set", json!({"value": 2})).await.history_id;
    let closed = cluster.commit(cell, "close", json!({})).await.history_id;
    assert_eq!(client.send(cell, "close", &json!({})).await.code(), Some("not_found"));
    assert_eq!(client.send(cell, "open", &json!({"value": 9})).await.code(), Some("destroyed"));

    for reader in cluster.names().iter().map(|name| cluster.client_of(name)) {
        for at in [Some(unborn.as_str()), Some(&closed), None] {
            assert_eq!(reader.get(cell, at).await.unwrap(), None);
        }
        assert_eq!(field(&reader, cell, "value", Some(&opened)).await, 1);
        assert_eq!(field(&reader, cell, "value", Some(&changed)).await, 2);
    }
    let history = client.history(cell, None).await.unwrap();
    let story: Vec<_> =
        history.iter().map(|entry| (&entry.history_id, entry.fields.clone())).collect();
    assert_eq!(
        story,
        [(&opened, json!({"value": 1})), (&changed, json!({"value": 2})), (&closed, json!(null))]
    );
    let middle = Page { after: 1, limit: Some(1), at: None };
    assert_eq!(client.history_page(cell, middle).await.unwrap(), history[1..2]);
    assert_eq!(client.history(cell, Some(&changed)).await.unwrap(), history[..2]);
}

#[tokio::test]
async fn a_program_reads_local_and_remote_objects_as_of_an_identifier() {
    let cluster = TestCluster::start_with_probe().await;
    let reader = cluster.id_on(0, "cell:reader").await;
    cluster.commit(&reader, "open", json!({"value": 0})).await;
    for controller in [0, 1] {
        let cell = cluster.id_on(controller, "cell:subject").await;
        let unborn = cluster.client.now().await.unwrap();
        let opened = cluster.commit(&cell, "open", json!({"value": 5})).await.history_id;
        let changed = cluster.commit(&cell, "set", json!({"value": 6})).await.history_id;
        for (at, value) in [(unborn, -1), (opened, 5), (changed, 6)] {
            let recall = cluster.commit(&reader, "recall", json!({"cell": cell, "at": at})).await;
            assert_eq!(recall.result, value);
            assert!(recall.history_id > at);
        }
    }
}

#[tokio::test]
async fn rivals_that_rewrite_one_object_lose_no_update() {
    let cluster = TestCluster::start_with_probe().await;
    let dispenser = cluster.id_on(0, "cell:dispenser").await;
    cluster.commit(&dispenser, "open", json!({"value": 0})).await;
    let queue_up = async |rival: u16| {
        let cell = cluster.id_on(rival % 3, &format!("cell:rival{rival}")).await;
        cluster.commit(&cell, "open", json!({"value": 0})).await;
        let mut tickets = Vec::new();
        for _ in 0..10 {
            let commit = cluster.commit(&cell, "takeTicket", json!({"dispenser": dispenser})).await;
            tickets.push((commit.history_id, commit.result.as_i64().unwrap()));
        }
        tickets
    };
    let mut tickets = join_all((0..6).map(queue_up)).await.concat();
    tickets.sort();
    let in_serial_order: Vec<_> = tickets.into_iter().map(|(_, ticket)| ticket).collect();
    assert_eq!(in_serial_order, Vec::from_iter(1..=60));
}

#[tokio::test]
async fn sixty_four_bit_integers_are_exact_as_numbers_and_as_strings() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", i64::MAX).await;
    let payee = cluster.open_account(1, "payee", 0).await;
    cluster.commit(&payer, "pay", json!({"to": payee, "amount": "9007199254740993"})).await;
    assert_eq!(cluster.field(&payee, "balance").await, 9_007_199_254_740_993);
    let statement = cluster.commit(&payer, "statement", json!({})).await;
    assert_eq!(statement.result, i64::MAX - 9_007_199_254_740_993);
}
