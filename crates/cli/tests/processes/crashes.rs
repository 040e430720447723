//! Killing or pausing nodes under load loses nothing that was acknowledged.

use serde_json::json;

use crate::harness::{TestCluster, apart, committed};
use crate::ledger::Ledger;

#[tokio::test]
async fn nothing_acknowledged_is_lost_when_each_leader_in_turn_is_killed() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    for group in [Some(0), Some(1), Some(2), None] {
        ledger.wait_for_commits(20).await;
        cluster.kill(&cluster.leader_of(group).await).unwrap();
    }
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn nothing_acknowledged_is_lost_when_each_node_in_turn_is_killed_with_all_its_replicas() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    for name in cluster.names() {
        cluster.kill(&name).unwrap();
        ledger.wait_for_commits(20).await;
        cluster.restart(&name).unwrap();
        cluster.wait_ready().await.unwrap();
    }
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn nothing_acknowledged_is_lost_when_every_node_is_killed_at_once() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    for _ in 0..2 {
        ledger.wait_for_commits(30).await;
        cluster.kill_all();
        cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
        cluster.wait_ready().await.unwrap();
    }
    ledger.wait_for_commits(30).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;

    for payment in ledger.commits().iter().take(20) {
        let arguments = json!({"to": payment.to, "amount": payment.amount});
        let again =
            cluster.client.send_with_key(&payment.from, "pay", &arguments, &payment.key).await;
        assert_eq!(Some(committed(again).history_id.as_str()), payment.outcome.history_id());
    }
}

#[tokio::test]
async fn the_holds_of_a_lost_coordinator_are_resolved_without_it() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 48).await;
    let doomed = cluster.client_of("north-1").with_patience(std::time::Duration::ZERO);
    let traffic = ledger.start_traffic(&doomed, 24);
    ledger.wait_for_commits(30).await;
    cluster.kill("north-1").unwrap();
    traffic.stop().await;

    for [from, to] in ledger.accounts.as_chunks().0 {
        assert!(ledger.pay(&cluster.client, from, to, 1).await.is_settled());
    }
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn a_paused_leader_is_replaced_and_leaders_return_to_an_even_spread() {
    let cluster = TestCluster::start().await;
    cluster.wait_for_even_leaders().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    ledger.wait_for_commits(20).await;

    let sleeper = cluster.leader_of(Some(1)).await;
    cluster.pause(&sleeper).unwrap();
    ledger.wait_for_commits(20).await;
    assert_ne!(cluster.leader_of(Some(1)).await, sleeper);

    cluster.resume(&sleeper).unwrap();
    cluster.wait_for_even_leaders().await;
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client_of(&sleeper)).await;
}

#[tokio::test]
async fn nodes_that_may_make_no_memory_executable_run_programs_and_say_why_they_are_slow() {
    let cluster = TestCluster::start_shaped(crate::harness::packed(3)).await;
    cluster.kill_all();
    for name in cluster.names() {
        cluster.restart_preloading(&name, "no_exec", "NO_EXEC=1".into());
    }
    cluster.wait_ready().await.unwrap();
    Ledger::open(&cluster, 12).await.audit(&cluster.client).await;
    let log = cluster.log_of("east-1");
    assert!(log.contains("allow executable memory") || log.contains("lacks PR_SET_MDWE"));
}
