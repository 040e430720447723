//! Controllers split under load, and nothing is lost or told twice.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;

use crate::audits::audit;
use crate::feed::follow;
use crate::harness::{TestCluster, eventually, hopwire, run};
use crate::ledger::Ledger;

pub async fn split(cluster: &TestCluster, controller: u16) -> Value {
    split_with(cluster, controller, &[]).await
}

/// The balancer may be moving it, above all just after a split, and the order is then refused.
pub async fn split_with(cluster: &TestCluster, controller: u16, options: &[&str]) -> Value {
    let order = async || {
        let mut command = cluster.hopwire(["split", "--json", &controller.to_string()]);
        command.args(options);
        let told = tokio::task::spawn_blocking(move || run(&mut command)).await.unwrap();
        (!told.stderr.contains("is being split or moved")).then_some(told)
    };
    eventually("the controller to be at rest", order).await.expect_code(0).json()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_the_audit_and_an_export_carry_on_across_splits_and_a_restart_of_every_node() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 48).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    let ending = Arc::new(AtomicBool::new(false));
    let follower = tokio::spawn(follow(cluster.client.clone(), 1000, ending.clone()));
    ledger.wait_for_commits(20).await;
    let early = cluster.client.now().await.unwrap();
    let digest = || run(&mut cluster.hopwire(["digest", "--at", &early])).expect_code(0).stdout;
    let digest_before = digest();

    for (parent, child) in [(0, 3), (3, 4), (0, 5)] {
        let born = split(&cluster, parent).await;
        assert_eq!((&born["id"], &born["parent"]), (&child.into(), &parent.into()));
        ledger.wait_for_commits(20).await;
    }
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
    let mut owners = BTreeSet::new();
    for account in ledger.accounts.iter() {
        owners.insert(cluster.client.owner(account).await.unwrap());
    }
    assert_eq!(owners.len(), 6, "each part has some of the load");

    ending.store(true, Ordering::Relaxed);
    let live = follower.await.unwrap();
    assert!(live.is_sorted_by(|a, b| a.history_id < b.history_id));
    let requests = BTreeSet::from_iter(live.iter().map(|it| &it.request));
    assert!(ledger.commits().iter().all(|payment| requests.contains(&payment.key)));
    assert!(follow(cluster.client.clone(), 37, ending).await == live, "a later reader differs");

    assert_eq!(digest(), digest_before);
    let (report, scratch) = (audit(&cluster, &[]), tempfile::tempdir().unwrap());
    let at = report["at"].as_str().unwrap();
    run(cluster.hopwire(["export", "--at", at]).arg(scratch.path())).expect_code(0);
    let offline = run(hopwire(["audit", "--json", "--export"]).arg(scratch.path()));
    assert_eq!(offline.expect_code(0).json()["digest"], report["digest"]);
    run(&mut cluster.hopwire(["status"])).expect_text("controller 5");
}

#[tokio::test]
async fn a_split_at_a_key_that_the_controller_lacks_is_refused() {
    let cluster = TestCluster::start().await;
    let refused = run(&mut cluster.hopwire(["split", "0", "--at", "f000000000000000"]));
    refused.expect_code(2).expect_text("a split must leave some on each side");
    run(&mut cluster.hopwire(["split", "9"])).expect_code(2).expect_text("no such controller");
}
