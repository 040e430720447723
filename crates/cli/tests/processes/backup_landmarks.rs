//! A backup as a witness that its cluster has gone back in time. `backups` puts real disks back.

use hopwire_backup::{Backup, ClusterId, Landmark, Offer, Writer};

use crate::backups::backup;
use crate::harness::{TestCluster, eventually, packed, run};

async fn offer(cluster: &TestCluster, query: &str) -> Offer {
    let ask = async || cluster.client.backup_part(query).await.ok();
    eventually("an offer", ask).await.json().unwrap()
}

async fn show(cluster: &TestCluster, of: ClusterId, Landmark(landmark): &Landmark) -> bool {
    offer(cluster, &format!("?cluster={of}&landmark={landmark}")).await.went_back
}

/// Adds to its term, its index and its mark.
fn shifted(Landmark(landmark): &Landmark, by: [u64; 3]) -> Landmark {
    let shift = |(part, by): (&str, u64)| part.parse::<u64>().unwrap().wrapping_add(by).to_string();
    Landmark(Vec::from_iter(landmark.split('-').zip(by).map(shift)).join("-"))
}

#[tokio::test]
async fn a_landmark_outlives_a_restart_and_one_of_another_past_is_lacking() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let first = offer(&cluster, "").await;
    let (id, landmark) = (first.identity.cluster, first.landmark.unwrap());
    assert_ne!(offer(&cluster, "").await.landmark.unwrap(), landmark);
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();

    assert!(!show(&cluster, id, &landmark).await);
    for by in [[1_000, 0, 0], [0, 1_000_000, 0], [0, 0, 1]] {
        assert!(show(&cluster, id, &shifted(&landmark, by)).await, "{by:?}");
        assert!(!show(&cluster, ClusterId([1; 16]), &shifted(&landmark, by)).await, "{by:?}");
    }
    // No replica of the directory has stopped for those.
    cluster.open_account(0, "later", 1).await;
}

#[tokio::test]
async fn every_node_learns_from_a_backup_that_the_cluster_went_back_and_refuses_to_open() {
    let (cluster, dir) = (TestCluster::start_shaped(packed(1)).await, tempfile::tempdir().unwrap());
    cluster.open_account(0, "kept", 1).await;
    run(backup(&cluster, dir.path()).arg("--patience=90s")).expect_code(0);
    let status = run(&mut cluster.hopwire(["status"])).expect_code(0);
    assert!(!status.stdout.contains("gone back"), "{}", status.stdout);

    // The backup is given the landmark that it would have if the cluster had once come further.
    let mut further = offer(&cluster, "").await;
    further.landmark = further.landmark.map(|it| shifted(&it, [0, 1_000_000, 0]));
    let mut writer = Writer::open(dir.path(), further.identity).unwrap();
    writer.accept(&further).and_then(|()| writer.commit()).unwrap();
    drop(writer);
    let before = Backup::open(dir.path()).unwrap().cut();

    run(&mut cluster.hopwire(["halt"])).expect_code(0);
    let refused = run(backup(&cluster, dir.path()).args(["--follow", "--patience=90s"]));
    refused.expect_code(1).expect_text("gone back in time");
    assert_eq!(Backup::open(dir.path()).unwrap().cut(), before);
    for node in &cluster.manifest().nodes {
        let ask = |verb| run(&mut cluster.hopwire([verb, "--url", &node.url]));
        ask("status").expect_text("has gone back in time");
        ask("open").expect_text("has gone back in time");
    }
    assert_eq!(run(&mut cluster.hopwire(["status", "--json"])).json()["closed"], true);
}
