//! A new version of a program, deployed while the old one is at work.

use std::sync::atomic::{AtomicI64, Ordering};

use futures_util::future::join_all;
use hopwire_check::probe::{MODULE, NEXT_MODULE, OPEN, RUN};
use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, committed, compile, eventually};

/// What the probe's second version counts its appends from.
const MARKS_DEFAULT: i64 = 7;

/// One on each controller.
async fn cells(cluster: &TestCluster) -> Vec<String> {
    cluster.client.deploy(MODULE).await.unwrap();
    let mut cells = Vec::new();
    for controller in 0..3 {
        let cell = cluster.id_on(controller, "cell:c").await;
        cluster.commit(&cell, OPEN, json!({"tag": 0, "steps": []})).await;
        cells.push(cell);
    }
    cells
}

fn build(members: &str) -> Vec<u8> {
    compile(&format!("@object class Bell {{ {members} }}"))
}

#[tokio::test]
async fn under_load_each_transaction_runs_one_version_on_all_its_controllers() {
    let cluster = TestCluster::start().await;
    let cells = cells(&cluster).await;
    let tags = AtomicI64::new(0);
    let sender = async |rank: usize| {
        // The first cell is hot, so that most finish at its owner.
        let own = format!("cell:own-{rank}");
        cluster.commit(&own, OPEN, json!({"tag": 0, "steps": []})).await;
        let steps = [format!("append {}", cells[0]), format!("copy {} {own}", cells[0])];
        while let tag @ ..300 = tags.fetch_add(1, Ordering::Relaxed) {
            if tag == 100 {
                cluster.client.deploy(NEXT_MODULE).await.unwrap();
            }
            cluster.commit(&own, RUN, json!({"tag": tag, "steps": steps})).await;
        }
        own
    };
    let owns = join_all((0..8).map(sender)).await;

    // Every transaction appended once to the hot cell, and once to another.
    let marked = async |cell: &String| {
        let history = cluster.client_of("east-2").history(cell, None).await.unwrap();
        let marks = |index: usize| json!(history[index].fields)["marks"].as_i64().unwrap();
        assert_eq!(marks(0), MARKS_DEFAULT);
        let step =
            |index: usize| (history[index].history_id.clone(), marks(index) - marks(index - 1));
        (1..history.len()).map(step).collect::<Vec<_>>()
    };
    let hot = marked(&cells[0]).await;
    let mut others = join_all(owns.iter().map(marked)).await.concat();
    others.sort();
    assert_eq!(hot, others);
    let by = |marks| hot.iter().filter(|(_, step)| *step == marks).count();
    assert!(by(0) > 0 && by(1) > 0 && by(0) + by(1) == 300, "{hot:?}");
    assert!(cluster.counter("BatchCommitted").await.values().sum::<u64>() > 0);
    audit(&cluster, &[]);
}

/// A load balancer would otherwise drop every node at the same moment.
#[tokio::test]
async fn a_deployment_leaves_every_node_ready() {
    let cluster = TestCluster::start().await;
    let watch = async |name: String| {
        let node = cluster.client_of(&name);
        loop {
            assert!(node.is_ready().await, "{name} is not ready");
        }
    };
    tokio::select! {
        _ = cells(&cluster) => {}
        _ = join_all(cluster.names().into_iter().map(watch)) => unreachable!(),
    }
}

#[tokio::test]
async fn what_an_old_version_left_is_understood_or_the_change_is_refused_with_the_reason() {
    let cluster = TestCluster::start().await;
    let open = "@create open(): void {}";
    let first = format!(
        "rung: i64; {open} @message ring(n: i64): void {{ this.rung += n; }}
         @message later(): void {{ sendAt(Ref.to(this), now() + 2000).ring(1); }}"
    );
    let second = format!(
        "rung: i64; pitch: i64 = 440; {open}
         @message ring(n: i64, times: i64 = 10): void {{ this.rung += n * times + this.pitch; }}"
    );
    let (first_module, second_module) = (build(&first), build(&second));
    cluster.client.deploy(first_module).await.unwrap();
    cluster.commit("bell:a", "open", json!({})).await;
    let ring = async || {
        committed(cluster.client.send_with_key("bell:a", "ring", &json!({"n": 0}), "k").await)
    };
    let rung = ring().await;
    cluster.commit("bell:a", "later", json!({})).await;
    cluster.client.deploy(second_module).await.unwrap();

    // A stalled machine may have let the first version deliver it.
    let heard = async || Some(cluster.field("bell:a", "rung").await).filter(|&rung| rung != 0);
    assert!([450, 1].contains(&eventually("the letter", heard).await));
    assert_eq!(ring().await.history_id, rung.history_id, "a resend is still a resend");

    for (was, now, reason) in [
        ("rung: i64;", "rung: i64; cracked: bool;", "bell.pitch was removed, moved or changed"),
        ("= 440", "= 441", "the default of bell.pitch"),
        ("ring(", "toll(", "letters for bell.ring"),
        (" = 10", "", "letters for bell.ring"),
    ] {
        let refusal = cluster.client.deploy(build(&second.replace(was, now))).await;
        let refusal = refusal.expect_err(reason).to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}
