//! Replicas that share a node do not share their troubles.

use serde_json::json;

use crate::checkpoints::Library;
use crate::damage;
use crate::harness::{TestCluster, committed, eventually, field, packed};

const NODES: [&str; 3] = ["east-1", "west-1", "north-1"];
const VICTIM: &str = "north-1";

#[tokio::test]
async fn a_replica_that_meets_damage_starts_again_alone_while_the_others_on_its_node_serve() {
    let cluster = TestCluster::start_shaped_with_probe(packed(3)).await;
    let payer = cluster.open_account(1, &"long".repeat(8), 10).await;
    let payee = cluster.open_account(1, "payee", 0).await;
    let near = cluster.open_account(0, "near", 1_000_000).await;
    let far = cluster.open_account(2, "far", 0).await;
    Library::fill_on(&cluster, &NODES).await;
    // So that the head is on the disk alone, and a commit is the first to read it.
    cluster.restart_with(VICTIM, |it| it.push("--scrub-mib-per-second=0".into())).unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.wait_for_even_leaders().await;
    damage::zero_a_page_of_heads(&payer, &cluster.replica_dir(VICTIM, 1));

    // Every group now needs the victim for its majority, and it leads controller 2.
    cluster.kill("east-1").unwrap();
    let (victim, cent) = (cluster.client_of(VICTIM), json!({"to": far, "amount": 1}));
    committed(victim.send(&near, "pay", &cent).await);
    let term =
        async || cluster.replica_status(VICTIM, 2).await["consensus"]["term"].as_u64().unwrap();
    let before = term().await;

    let neighbours_pay = async {
        loop {
            committed(victim.send(&near, "pay", &cent).await);
        }
    };
    let damage_is_met = async {
        let payment = json!({"to": payee, "amount": 3});
        committed(cluster.client_of("west-1").send(&payer, "pay", &payment).await);
        eventually("the repair", async || {
            let repaired = cluster.replica_status(VICTIM, 1).await["disk"]["repaired"].as_u64();
            (repaired > Some(0)).then_some(())
        })
        .await;
    };
    tokio::select! {
        () = damage_is_met => {}
        never = neighbours_pay => never,
    }
    assert_eq!(field(&victim, &payer, "balance", None).await, 7);
    assert_eq!(term().await, before);
    let log = cluster.log_of(VICTIM);
    let restarts = Vec::from_iter(log.lines().filter(|line| line.contains("it starts again")));
    assert!(matches!(restarts[..], [only] if only.contains("controller 1")), "{log}");
}
