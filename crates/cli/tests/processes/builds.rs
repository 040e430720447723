//! What one build can show of an upgrade of Hopwire itself. `scripts/test-upgrade` has two.

use std::fs;

use hopwire_machine::PROTOCOL;
use serde_json::Value;

use crate::harness::{TestCluster, eventually, hopwire, run};

#[tokio::test]
async fn nodes_show_their_builds_and_none_starts_on_a_disk_that_requires_a_later_one() {
    let cluster = TestCluster::start_small().await;
    let type_in = |line: &str| run(cluster.hopwire(line.split(' ')).arg("--patience=90s"));
    eventually("every node to show its build", async || {
        let shown = type_in("upgrade --json").expect_code(0).json();
        let speaks = |node: &Value| node["build"]["newest_protocol"] == PROTOCOL;
        shown["nodes"].as_array().unwrap().iter().all(speaks).then_some(())
    })
    .await;
    type_in("upgrade finish").expect_code(0).expect_text("already uses");
    type_in("upgrade").expect_code(0).expect_text(&format!("uses protocol {PROTOCOL}."));

    let name = cluster.names().remove(0);
    let mark = |version| cluster.folder().data_dir(&name).join(format!("protocol-{version}"));
    eventually("the protocol to be saved", async || mark(PROTOCOL).exists().then_some(())).await;
    cluster.kill(&name).unwrap();
    fs::write(mark(PROTOCOL + 1), "").unwrap();
    let command = cluster.manifest().node(&name).unwrap().command.clone();
    run(&mut hopwire(&command[1..])).expect_code(1).expect_text("with the newer build");
}
