//! Read leases, as clients, auditors and operators see them.

use hopwire_client::{Committed, Cursor};
use hopwire_local::Shape;
use serde_json::{Value, json};

use crate::harness::{TestCluster, apart, eventually, run};

/// One cell keeps reading another, which is on another controller.
struct Scene {
    cluster: TestCluster,
    rules: String,
    reader: String,
}

impl Scene {
    async fn start() -> Self {
        let shape = Shape { lease_reads_per_second: Some(0), ..apart(3) };
        let cluster = TestCluster::start_shaped_with_probe(shape).await;
        let (rules, reader) =
            (cluster.id_on(0, "cell:rules").await, cluster.id_on(1, "cell:reader").await);
        for cell in [&rules, &reader] {
            cluster.commit(cell, "open", json!({"value": 1})).await;
        }
        Self { cluster, rules, reader }
    }

    /// With the versions that the feed says it read under leases.
    async fn read(&self) -> (Committed, Value) {
        let before = self.cluster.client.now().await.unwrap();
        let read = self.cluster.commit(&self.reader, "peek", json!({"cell": self.rules})).await;
        let cursor = Cursor { after: Some(&before), limit: None, at: Some(&read.history_id) };
        let mut feed = self.cluster.client.feed(cursor).await.unwrap().transactions;
        (read, feed.pop().unwrap().rest["leased"].take())
    }

    /// Every read meanwhile must be of entry `seq`, whose value is the same number.
    async fn await_lease_of(&self, seq: u64) {
        eventually("a read under a lease, with no hop", async || {
            let (read, leased) = self.read().await;
            assert_eq!(read.result, seq);
            (leased != json!([])).then_some(())?;
            assert_eq!(leased, json!([{"object": self.rules, "seq": seq}]));
            (read.hops == 0).then_some(())
        })
        .await
    }

    fn switch(&self, arguments: &[&str]) -> Value {
        run(self.cluster.hopwire(["switch", "--json"]).args(arguments)).expect_code(0).json()
    }
}

#[tokio::test]
async fn a_leased_read_names_the_latest_version_through_writes_and_a_lost_leader() {
    let scene = Scene::start().await;
    let Scene { cluster, rules, .. } = &scene;
    scene.await_lease_of(1).await;
    cluster.commit(rules, "set", json!({"value": 2})).await;
    scene.await_lease_of(2).await;

    let leader = cluster.leader_of(Some(0)).await;
    cluster.kill(&leader).unwrap();
    cluster.commit(rules, "set", json!({"value": 3})).await;
    scene.await_lease_of(3).await;

    cluster.restart(&leader).unwrap();
    cluster.wait_ready().await.unwrap();
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
}

#[tokio::test]
async fn an_operator_switches_leases_and_the_balancer_off_and_on() {
    let defaults = TestCluster::start_small().await.client.switches().await.unwrap();
    assert_eq!(json!(defaults), json!({"balancer": true, "leases": true}));
    let scene = Scene::start().await;
    scene.await_lease_of(1).await;
    scene.switch(&["balancer", "on"]);
    assert_eq!(scene.switch(&["leases", "off"]), json!({"balancer": true, "leases": false}));
    eventually("the end of the lease", async || {
        scene.read().await;
        let leader = scene.cluster.leader_of(Some(0)).await;
        (scene.cluster.replica_status(&leader, 0).await["leases"] == 0).then_some(())
    })
    .await;
    for _ in 0..20 {
        assert_eq!(scene.read().await.1, json!([]));
    }

    scene.switch(&["leases", "on"]);
    scene.await_lease_of(1).await;
    scene.switch(&["balancer", "off"]);
    assert_eq!(scene.switch(&[]), json!({"balancer": false, "leases": true}));
    eventually("the status to say so", async || {
        let status = run(&mut scene.cluster.hopwire(["status"]));
        status.stdout.contains("The balancer is switched off").then_some(())
    })
    .await;
    run(&mut scene.cluster.hopwire(["switch", "gravity", "off"])).expect_text("balancer");
}
