//! What a restore takes over from the old cluster's configuration, with or without its `cluster.toml`.

use std::fs;
use std::time::Duration;

use hopwire_client::Method;
use hopwire_local::Shape;
use hopwire_machine::config::ClusterConfig;
use hopwire_model::Digest;
use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, eventually, hopwire, packed, run};
use crate::letters::time_of;
use crate::restoring::{restore, try_restore};

/// An id is created in it, and another refused, as under no other window.
async fn with_a_window_of_three_hours() -> TestCluster {
    let dated_id_window = Duration::from_secs(3 * 3600);
    let cluster = TestCluster::start_shaped(Shape { dated_id_window, ..packed(1) }).await;
    let now = time_of(&cluster.client.now().await.unwrap());
    let [timely, late] = [2, 4].map(|hours| format!("account:~{}-a", now - hours * 3_600_000));
    cluster.commit(&timely, "open", json!({"balance": 1})).await;
    assert!(cluster.client.send(&late, "open", &json!({"balance": 1})).await.is_settled());
    cluster
}

#[tokio::test]
async fn a_restore_keeps_the_window_even_without_the_configuration_and_refuses_another() {
    let cluster = with_a_window_of_three_hours().await;
    for name in cluster.names() {
        eventually("the directory to need no configuration", async || {
            let status = cluster.replica_status(&name, None).await;
            status["consensus"]["checkpoint"].as_u64().filter(|&index| index > 0)
        })
        .await;
    }
    cluster.kill_all();
    fs::remove_file(cluster.folder().config_path()).unwrap();
    let (disks, scratch) = ([cluster.folder().path().into()], tempfile::tempdir().unwrap());
    let new = cluster.start_another(restore(&disks, &["--nodes", "3"]).dir).await;
    assert_eq!(audit(&new, &[])["replayed"], 2);
    let refused = try_restore(&disks, &["--dated-id-window", "10m"], scratch.path());
    refused.expect_code(1).expect_text("3h");

    // With no note of it either, the restore does not guess.
    for name in cluster.names() {
        fs::remove_file(cluster.folder().data_dir(&name).join("settings")).unwrap();
    }
    try_restore(&disks, &[], scratch.path()).expect_code(1).expect_text("give --dated-id-window");
    restore(&disks, &["--dated-id-window", "3h"]);
}

#[tokio::test]
async fn an_export_names_its_window_and_its_digest_covers_that() {
    let (cluster, export) = (with_a_window_of_three_hours().await, tempfile::tempdir().unwrap());
    let report = audit(&cluster, &[]);
    let [at, digest] = ["at", "digest"].map(|name| report[name].as_str().unwrap());
    run(cluster.hopwire(["export", "--patience=90s", "--to", at]).arg(export.path()))
        .expect_code(0);
    let audit = || run(hopwire(["audit", "--against", digest, "--export"]).arg(export.path()));
    audit().expect_code(0);
    let manifest = export.path().join("manifest.json");
    let forged = fs::read_to_string(&manifest).unwrap().replace(": 10800", ": 10801");
    fs::write(&manifest, forged).unwrap();
    audit().expect_code(6).expect_text("is not the one in the kept digest");
}

/// Its founding token is now `new`, and its retention longer. With the configuration from before that.
async fn edited_cluster() -> (TestCluster, ClusterConfig) {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    cluster.commit("account:acme", "open", json!({"balance": 1})).await;
    let (path, outdated) = (cluster.folder().config_path(), cluster.folder().config().unwrap());
    let mut edited = outdated.clone().unwrap();
    edited.operator_token_hash = Digest::of(b"new");
    edited.receipt_retention *= 7;
    cluster.kill_all();
    edited.save(&path).unwrap();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    for name in cluster.names() {
        let client = cluster.client_of(&name).with_token("new").unwrap();
        eventually("the new token to work", async || client.tokens().await.ok()).await;
    }
    (cluster, outdated.unwrap())
}

/// As in a migration, no node has noted its settings.
#[tokio::test]
async fn a_configuration_alone_revives_no_founding_token_whose_successor_was_revoked() {
    let (cluster, outdated) = edited_cluster().await;
    let token = |secret: &str, words: &[&str]| {
        let mut command = cluster.hopwire(["token"]);
        run(command.args(words).arg("--patience=90s").env("HOPWIRE_TOKEN", secret)).expect_code(0)
    };
    let issued = token("new", &["issue", "operator", "other", "--json"]).json();
    let successor =
        &Digest::of(b"new").to_string()[..issued["tokens"][0]["id"].as_str().unwrap().len()];
    token(issued["tokens"][0]["token"].as_str().unwrap(), &["revoke", successor]);
    let backup = tempfile::tempdir().unwrap();
    let backup = backup.path().to_str().unwrap();
    let mut command = cluster.hopwire(["backup", "--patience=90s", "--to", backup]);
    run(command.env("HOPWIRE_TOKEN", issued["tokens"][0]["token"].as_str().unwrap()))
        .expect_code(0);
    cluster.kill_all();
    outdated.save(&cluster.folder().config_path()).unwrap();
    for name in cluster.names() {
        fs::remove_file(cluster.folder().data_dir(&name).join("settings")).unwrap();
    }
    for flags in [&["--nodes", "3"][..], &["--nodes", "3", "--from", backup]] {
        let restored = restore(&[cluster.folder().path().into()], flags);
        let new = cluster.start_another(restored.dir).await;
        assert_eq!(status_with(&new, &cluster.manifest().token).await, 401, "{flags:?}");
    }
}

async fn status_with(cluster: &TestCluster, token: &str) -> u16 {
    let client = cluster.client.clone().with_token(token).unwrap();
    eventually("an answer", async || {
        let reply = client.request(Method::GET, "/v1/tokens", None, String::new()).await;
        Some(reply.ok()?.status).filter(|&status| status < 429)
    })
    .await
}

#[tokio::test]
async fn an_outdated_configuration_revives_no_founding_token_and_shortens_no_retention() {
    let (cluster, outdated) = edited_cluster().await;
    let edited = cluster.folder().config().unwrap().unwrap();
    cluster.kill_all();
    outdated.save(&cluster.folder().config_path()).unwrap();

    let restored = restore(&[cluster.folder().path().into()], &["--nodes", "3"]);
    let new = cluster.start_another(restored.dir).await;
    for (token, status) in [(cluster.manifest().token.as_str(), 401), ("new", 200)] {
        assert_eq!(status_with(&new, token).await, status, "{token}");
    }
    assert_eq!(new.folder().config().unwrap().unwrap().receipt_retention, edited.receipt_retention);
}
