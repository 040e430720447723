//! Atomicity, cuts and exactly-once, with nothing failing.

use std::time::Duration;

use futures_util::future::join_all;
use hopwire_client::Outcome;
use hopwire_local::{Layout, Shape};
use serde_json::json;

use crate::harness::{TestCluster, committed, field};
use crate::ledger::Ledger;

async fn check_every_cut(cluster: &TestCluster, commits: usize) {
    let ledger = Ledger::open(cluster, 9).await;
    let readers: Vec<_> = cluster.names().iter().map(|name| cluster.client_of(name)).collect();
    let traffic = ledger.start_traffic(&cluster.client, 8);
    let mut cuts = Vec::new();
    for reader in &readers {
        ledger.wait_for_commits(commits / readers.len()).await;
        let cut = reader.now().await.unwrap();
        cuts.push((ledger.balances_at(reader, &cut).await, cut));
    }
    traffic.stop().await;

    for ((balances, cut), another) in cuts.iter().zip(readers.iter().rev()) {
        assert_eq!(ledger.balances_at(another, cut).await, *balances, "the cut {cut} changed");
    }
    for payments in ledger.commits().chunks(readers.len()) {
        let cuts = payments.iter().map(|payment| payment.outcome.history_id().unwrap());
        join_all(cuts.zip(&readers).map(|(cut, reader)| ledger.balances_at(reader, cut))).await;
    }
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn concurrent_payments_conserve_money_at_every_cut_on_every_replica() {
    check_every_cut(&TestCluster::start().await, 120).await;
}

#[tokio::test]
async fn money_is_conserved_when_controllers_are_in_distant_regions() {
    let link_delay = Duration::from_millis(30);
    let shape = Shape { link_delay, layout: Layout::Homed, ..Shape::default() };
    check_every_cut(&TestCluster::start_shaped(shape).await, 24).await;
}

#[tokio::test]
async fn every_node_sees_a_payment_as_soon_as_it_is_acknowledged() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let payee = cluster.open_account(1, "payee", 0).await;
    for (name, paid) in cluster.names().iter().zip(1..) {
        let reader = cluster.client_of(name);
        reader.now().await.unwrap();
        cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
        assert_eq!(field(&reader, &payee, "balance", None).await, paid, "on {name}");
    }
}

#[tokio::test]
async fn one_key_sent_to_every_node_at_once_pays_once_and_all_get_the_same_answer() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let surplus = cluster.open_account(1, "surplus", 30).await;
    let sweep = json!({"accounts": [surplus]});
    let send = async |name: &String| {
        committed(cluster.client_of(name).send_with_key(&payer, "sweep", &sweep, "once").await)
    };
    let names = cluster.names();
    let mut answers = join_all(names.iter().map(send)).await;
    answers.extend(join_all(names.iter().map(send)).await);
    answers.push(committed(cluster.client.receipt(&payer, "once").await.unwrap().unwrap()));

    for answer in &answers {
        assert_eq!((&answer.history_id, &answer.result), (&answers[0].history_id, &json!(30)));
    }
    assert_eq!(cluster.client.history(&payer, None).await.unwrap().len(), 2);
    assert_eq!(cluster.client.receipt(&payer, "never").await.unwrap(), None);
}

#[tokio::test]
async fn a_refusal_is_final_for_its_key_even_once_the_money_is_there() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", 0).await;
    let payee = cluster.open_account(1, "payee", 50).await;
    let payment = json!({"to": payee, "amount": 50});
    let refusal = cluster.client.send_with_key(&payer, "pay", &payment, "early").await;
    assert_eq!(refusal.code(), Some("insufficient_funds"));

    cluster.commit(&payee, "pay", json!({"to": payer, "amount": 50})).await;
    let again = cluster.client.send_with_key(&payer, "pay", &payment, "early").await;
    assert!(matches!(again, Outcome::Refused(_)), "{again}");
    assert_eq!(again.history_id(), refusal.history_id());
    assert_eq!(cluster.field(&payer, "balance").await, 50);
}
