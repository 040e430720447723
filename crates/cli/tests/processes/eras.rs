//! A restored cluster beside its original, which keeps running.

use hopwire_client::{Client, Method, Outcome};
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{TestCluster, committed, eventually, hopwire, run};
use crate::restoring::open_anyway;

const CELL: &str = "cell:a";

pub async fn restored_from(original: &TestCluster) -> TestCluster {
    let (backup, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    run(original.hopwire(["backup", "--patience", "90s", "--to"]).arg(backup.path()))
        .expect_code(0);
    run(hopwire(["restore", "--from"]).arg(backup.path()).arg("--dir").arg(dir.path()))
        .expect_code(0);
    let restored = original.start_another(dir).await;
    open_anyway(&restored).await;
    restored
}

async fn set(cluster: &TestCluster, value: i64) -> String {
    cluster.commit(CELL, "set", json!({"value": value})).await.history_id
}

async fn get(client: &Client, path: &str) -> (u16, Value) {
    let response = eventually(path, async || {
        let response = client.request(Method::GET, path, None, "").await.ok()?;
        (![429, 503].contains(&response.status)).then_some(response)
    })
    .await;
    (response.status, serde_json::from_slice(&response.body).unwrap_or_default())
}

async fn recall(cluster: &TestCluster, at: &str) -> Outcome {
    cluster.client.send(CELL, "recall", &json!({"cell": CELL, "at": at})).await
}

/// Every way to give a node a history identifier.
fn reads_at(id: &str) -> [String; 7] {
    [
        format!("/v1/objects/{CELL}?at={id}"),
        format!("/v1/objects/{CELL}/history?at={id}"),
        format!("/v1/kinds/cell/objects?at={id}"),
        format!("/v1/feed?at={id}"),
        format!("/v1/feed?after={id}"),
        format!("/v1/scan?at={id}"),
        format!("/v1/scan?after={id}"),
    ]
}

async fn assert_shares(cluster: &TestCluster, id: &str, value: i64) {
    for path in reads_at(id) {
        assert_eq!(get(&cluster.client, &path).await.0, 200, "{path}");
    }
    assert_eq!(cluster.client.get(CELL, Some(id)).await.unwrap().unwrap().fields["value"], value);
    assert_eq!(committed(recall(cluster, id).await).result, value);
}

async fn assert_abandoned(cluster: &TestCluster, id: &str) {
    for path in reads_at(id) {
        let (status, body) = get(&cluster.client, &path).await;
        assert_eq!((status, &body["code"]), (400, &json!("abandoned_history")), "{path}");
    }
    assert!(matches!(recall(cluster, id).await, Outcome::Refused(_)));
    for command in ["audit", "digest"] {
        run(&mut cluster.hopwire([command, "--at", id]))
            .expect_code(1)
            .expect_text("abandoned_history");
    }
}

#[tokio::test]
async fn an_identifier_names_one_past_on_every_cluster_that_takes_it() {
    let original = TestCluster::start_with_probe().await;
    let shared = original.commit(CELL, "open", json!({"value": 1})).await.history_id;
    let first = restored_from(&original).await;
    let (of_first, of_original) = (set(&first, 2).await, set(&original, 3).await);
    let second = restored_from(&first).await;
    let (of_second, later_of_first) = (set(&second, 4).await, set(&first, 5).await);
    assert!(shared < of_first && of_first < of_second);

    for cluster in [&original, &first, &second] {
        assert_shares(cluster, &shared, 1).await;
    }
    for cluster in [&first, &second] {
        assert_shares(cluster, &of_first, 2).await;
        assert_abandoned(cluster, &of_original).await;
    }
    assert_shares(&second, &of_second, 4).await;
    assert_abandoned(&second, &later_of_first).await;
    assert_abandoned(&first, &of_second).await;
    assert_abandoned(&original, &of_first).await;

    // The programs' reads, refused or not, run again as they did, on a later restore too.
    for cluster in [&restored_from(&original).await, &first, &second] {
        assert_eq!(audit(cluster, &[])["sound"], true);
    }
}

#[tokio::test]
async fn every_answer_and_export_of_a_restored_cluster_shows_the_same_identifiers() {
    let original = TestCluster::start_with_probe().await;
    let opened = original.commit(CELL, "open", json!({"value": 1})).await.history_id;
    let restored = restored_from(&original).await;
    let client = &restored.client;
    let id = committed(client.send_once(CELL, "set", &json!({"value": 2}), "k").await).history_id;
    for (path, pointer, expected) in [
        (format!("/v1/objects/{CELL}"), "/history_id", &id),
        (format!("/v1/objects/{CELL}?at={id}"), "/at", &id),
        (format!("/v1/objects/{CELL}/history"), "/entries/0/history_id", &opened),
        (format!("/v1/objects/{CELL}/history"), "/entries/1/history_id", &id),
        (format!("/v1/objects/{CELL}/requests/k"), "/history_id", &id),
        ("/v1/kinds/cell/objects".into(), "/objects/0/history_id", &id),
        ("/v1/feed".into(), "/transactions/1/history_id", &id),
        (format!("/v1/feed?at={id}"), "/next", &id),
    ] {
        assert_eq!(get(client, &path).await.1.pointer(pointer), Some(&json!(expected)), "{path}");
    }

    let (now, scratch) = (client.now().await.unwrap(), tempfile::tempdir().unwrap());
    let digest = run(&mut restored.hopwire(["digest", "--at", &now])).expect_code(0).stdout;
    assert!(digest.starts_with(&format!("{now}:")), "{digest}");
    let export = scratch.path().join("export");
    run(restored.hopwire(["export", "--to", &now]).arg(&export)).expect_code(0).expect_text(&now);
    let audited = || run(hopwire(["audit", "--against", digest.trim(), "--export"]).arg(&export));
    audited().expect_code(0);

    // A forger who drops the era makes another record of it.
    let manifest = export.join("manifest.json");
    let mut forged: Value = serde_json::from_slice(&std::fs::read(&manifest).unwrap()).unwrap();
    assert_eq!(forged["parts"][0]["through"], now);
    forged["eras"] = json!([]);
    std::fs::write(manifest, forged.to_string()).unwrap();
    audited().expect_code(6).expect_text("the kept digest is not of this record");
}
