//! A sound record passes the audit, however it came about.

use std::fs;

use hopwire_audit::Source;
use serde_json::{Value, json};

use crate::harness::{TestCluster, apart, copy_dir, hopwire, run};
use crate::ledger::Ledger;
use crate::membership::{await_departure, order};

const MONEY: &str = "account.balance+escrow.balance";

pub fn audit(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let mut command = cluster.hopwire(["audit", "--json", "--patience", "90s"]);
    run(command.args(arguments)).expect_code(0).json()
}

#[tokio::test]
#[cfg_attr(not(feature = "lab"), ignore = "it needs hopwire bench")]
async fn the_headline_workload_replays_exactly_and_only_opening_makes_money() {
    let cluster = TestCluster::start().await;
    // It asks each replica in turn, so they must stay where they are.
    cluster.client.set_switch("balancer", false).await.unwrap();
    let url = cluster.manifest().nodes[0].url.clone();
    let load = ["--scale", "0.0005", "--rate", "300", "--seconds", "3", "--hot-share", "0.3"];
    run(cluster.hopwire(["bench", "--url", &url]).args(load)).expect_code(0);

    let issued = run(&mut cluster.hopwire(["token", "issue", "--json", "auditor", "inspector"]));
    let token = issued.expect_code(0).json()["tokens"][0]["token"].take();
    // With so small a cache, most states are read back from the work folder.
    let arguments = ["--sum", MONEY, "--cache", "1", "--token", token.as_str().unwrap()];
    let report = audit(&cluster, &arguments);
    assert!(report["replayed"].as_u64().unwrap() > 300, "{report}");
    let makers = report["sums"][0]["changed_by"].as_object().unwrap();
    assert!(
        !makers.is_empty() && makers.keys().all(|message| message.contains(".open")),
        "{report}"
    );

    let at = report["at"].as_str().unwrap();
    for replica in ["a", "b", "c"] {
        let digest = run(&mut cluster.hopwire(["digest", "--at", at, "--replica", replica]));
        assert_eq!(digest.expect_code(0).stdout.trim(), report["digest"]);
    }
}

#[tokio::test]
async fn each_transaction_is_run_with_its_own_version_and_its_own_pinned_reads() {
    let cluster = TestCluster::start_with_probe().await;
    let (cell, other) = (cluster.id_on(0, "cell:a").await, cluster.id_on(1, "cell:b").await);
    cluster.commit(&other, "open", json!({"value": 0})).await;
    let opened = cluster.commit(&cell, "open", json!({"value": 1})).await;
    cluster.commit(&cell, "set", json!({"value": 2})).await;

    let dir = tempfile::tempdir().unwrap();
    copy_dir("tests/probe".as_ref(), dir.path());
    let source = fs::read_to_string(dir.path().join("index.ts")).unwrap();
    fs::write(dir.path().join("index.ts"), source.replace("= value;", "= value + 100;")).unwrap();
    run(hopwire(["build"]).current_dir(&dir)).expect_code(0);
    cluster.client.deploy(fs::read(dir.path().join("probe.wasm")).unwrap()).await.unwrap();
    cluster.commit(&cell, "set", json!({"value": 2})).await;
    assert_eq!(cluster.field(&cell, "value").await, 102);

    cluster.commit(&cell, "close", json!({})).await;
    let recall = json!({"cell": cell, "at": opened.history_id});
    assert_eq!(cluster.commit(&other, "recall", recall).await.result, 1);
    assert!(cluster.client.send(&other, "plunge", &json!({"other": other})).await.is_settled());
    assert_eq!(audit(&cluster, &[])["replayed"], 7);
    assert_eq!(audit(&cluster, &["--from", &opened.history_id])["replayed"], 5);
    assert_eq!(audit(&cluster, &["--to", &opened.history_id])["replayed"], 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_under_load_goes_on_from_its_place_and_agrees_with_a_fresh_one() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 12).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    let dir = tempfile::tempdir().unwrap();
    let arguments = ["--sum", "account.balance=12000", "--work", dir.path().to_str().unwrap()];
    let standing = dir.path().join("standing");

    ledger.wait_for_commits(30).await;
    let first = audit(&cluster, &arguments);
    let first_standing = fs::read(&standing).unwrap();
    cluster.kill(&cluster.leader_of(Some(1)).await).unwrap();
    ledger.wait_for_commits(30).await;
    assert_eq!(audit(&cluster, &arguments)["resumed_at"], first["at"]);

    // As a crash leaves it, between saving the past and saving the standing.
    fs::write(&standing, first_standing).unwrap();
    ledger.wait_for_commits(30).await;
    let resumed = audit(&cluster, &arguments);
    traffic.stop().await;
    let fresh =
        audit(&cluster, &[arguments[0], arguments[1], "--to", resumed["at"].as_str().unwrap()]);
    for figure in ["digest", "transactions", "entries", "replayed", "sums"] {
        assert_eq!(resumed[figure], fresh[figure]);
    }

    let mut wrong_total = cluster.hopwire(["audit", "--sum", "account.balance=11999"]);
    run(&mut wrong_total).expect_code(6).expect_text("account.balance is 12000, and not 11999");
    let mut other_terms = cluster.hopwire(["audit", arguments[2], arguments[3]]);
    run(&mut other_terms).expect_code(1).expect_text("cannot be resumed");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_of_one_replica_goes_on_with_its_successor_if_it_moves() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    cluster.client.set_switch("balancer", false).await.unwrap();
    cluster.open_account(0, "a", 1).await;
    let (client, outer) = (cluster.client.clone(), tokio::runtime::Handle::current());
    let window = tokio::task::block_in_place(|| {
        let mut source = hopwire_audit::Cluster::open(&client, None, Some(0)).unwrap();
        outer.block_on(async {
            let [first, second, third] = cluster.replicas(0);
            order(&cluster, 0, ["east-1", &second, &third]).await;
            await_departure(&cluster, &first).await;
        });
        source.read(Default::default(), source.end())
    });
    assert_eq!(window.unwrap().transactions.len(), 1);
}
