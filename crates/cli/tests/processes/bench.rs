//! The benchmark, at the smallest scale. Its speed is not judged here.

use std::fs;

use serde_json::{Value, json};

use crate::clocks::cold_start;
use crate::harness::{TestCluster, hopwire, run, turn};

const SHORT_RUN: [&str; 9] =
    ["bench", "--scale", "0.001", "--seconds", "2", "--rate", "100", "--json", "--seed=1"];

#[track_caller]
fn assert_settled_and_right(figures: &Value) {
    assert_eq!(figures["wrong"], 0, "{figures}");
    let settled = |class: &str| figures[class]["settled"].as_u64().unwrap();
    assert!(settled("cold") + settled("hot") > 0, "{figures}");
    assert!(figures["checked"]["entries"].as_u64().unwrap() > 0, "{figures}");
}

#[tokio::test]
async fn it_starts_a_cluster_of_its_own_and_leaves_nothing_behind() {
    let _turn = turn().await;
    let dir = tempfile::tempdir().unwrap();
    let figures = run(hopwire(SHORT_RUN).env("TMPDIR", dir.path())).expect_code(0).json();
    assert_settled_and_right(&figures);
    for cost in ["rss_mb_max", "cpu_us_per_txn", "network_bytes_per_txn"] {
        assert!(figures[cost].as_f64().unwrap() > 0.0, "{cost}: {figures}");
    }
    assert!((1.0..6.0).contains(&figures["busiest_node_over_mean"].as_f64().unwrap()), "{figures}");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[tokio::test]
async fn it_says_what_a_paused_leader_cost_and_checks_without_it() {
    let _turn = turn().await;
    let flags = ["bench", "--scale=0.001", "--seconds=14", "--rate=100", "--json"];
    let figures = run(hopwire(flags).args(["--fault", "pause-leader"])).expect_code(0).json();
    assert_settled_and_right(&figures);
    // An election takes at least its timeout, however quick the machine.
    let slowest = figures["recoveries"][0]["needing_p999_ms"].as_f64();
    assert!(slowest.is_none_or(|ms| ms > 400.0), "{figures}");
    assert!(figures["recoveries"][0]["needing"].as_u64().unwrap() > 0, "{figures}");
}

#[tokio::test]
async fn it_finds_the_node_of_the_lane_to_kill_and_checks_without_it() {
    let _turn = turn().await;
    let flags = ["bench", "--scale=0.001", "--seconds=14", "--rate=100", "--json"];
    let more = ["--workload=rewrite", "--hot-share=0.5", "--link-delay=10ms", "--fault=kill-lane"];
    let figures = run(hopwire(flags).args(more)).expect_code(0).json();
    assert_settled_and_right(&figures);
    assert!(figures["lane_share"].as_f64().unwrap() > 0.0, "{figures}");
    assert_eq!(figures["nodes_missed"], 1, "{figures}");
}

#[tokio::test]
async fn it_dates_its_orders_by_the_clusters_time_and_not_by_its_own_clock() {
    let cluster = TestCluster::start_small().await;
    cold_start(&cluster, |_| 48).await;
    let url = &cluster.manifest().nodes[0].url;
    let figures = run(cluster.hopwire(SHORT_RUN).args(["--url", url])).expect_code(0).json();
    assert_settled_and_right(&figures);
}

#[tokio::test]
async fn every_workload_is_right_on_one_running_cluster_even_with_a_repeated_seed() {
    let cluster = TestCluster::start().await;
    let url = &cluster.manifest().nodes[0].url;
    let bench = |more: &[&str]| run(cluster.hopwire(SHORT_RUN).args(["--url", url]).args(more));
    bench(&["--skip-load"]).expect_code(1).expect_text("load this scale first");
    bench(&["--load-only"]).expect_code(0);
    for workload in ["even", "skewed", "rewrite", "tangle", "chain", "single"] {
        let ran = bench(&["--skip-load", "--warm-up", "0", "--workload", workload]);
        assert_settled_and_right(&ran.expect_code(0).json());
    }
}

#[tokio::test]
async fn the_workloads_that_are_checked_by_replay_are_right_on_one_running_cluster() {
    let cluster = TestCluster::start().await;
    let url = &cluster.manifest().nodes[0].url;
    let flags = ["bench", "--scale=0.001", "--seconds=2", "--warm-up=0", "--json", "--url", url];
    run(cluster.hopwire(flags).arg("--load-only")).expect_code(0);
    for workload in ["dry", "zipf", "queue", "fills", "giant"] {
        let more = ["--skip-load", "--rate=40", "--hot-share=0.5", "--workload", workload];
        let figures = run(cluster.hopwire(flags).args(more)).expect_code(0).json();
        assert_settled_and_right(&figures);
        let count = |class: &str, what: &str| figures[class][what].as_u64().unwrap();
        assert!(count("hot", "settled") > 0 && count("cold", "settled") > 0, "{figures}");
        let offered = count("hot", "offered") + count("cold", "offered");
        assert_eq!(figures["checked"]["requests"], offered, "{figures}");
        assert!(figures["lane_share"].is_number(), "{figures}");
    }
}

#[tokio::test]
async fn the_close_checks_its_files_and_its_netting() {
    let _turn = turn().await;
    let flags = ["bench", "--scale=0.001", "--seconds=16", "--warm-up=0", "--rate=50", "--json"];
    let figures = run(hopwire(flags).arg("--workload=close")).expect_code(0).json();
    assert_settled_and_right(&figures);
    let count = |part: &str, what: &str| figures[part][what].as_u64().unwrap();
    let offered = count("hot", "offered") + count("cold", "offered") + count("close", "trades");
    assert_eq!(count("checked", "requests"), offered, "{figures}");
    assert!(count("close", "settled") > 0, "{figures}");
    assert!(figures["close"]["netting"]["wait_ms"].is_number(), "{figures}");
}

#[tokio::test]
async fn the_stampede_resends_what_a_lost_region_left_unanswered_and_asks_for_receipts() {
    let _turn = turn().await;
    let flags = ["bench", "--scale=0.001", "--seconds=16", "--warm-up=0", "--rate=50", "--json"];
    let more = ["--workload=stampede", "--link-delay=30ms"];
    let figures = run(hopwire(flags).args(more)).expect_code(0).json();
    assert_settled_and_right(&figures);
    for what in ["resent", "receipts_served"] {
        assert!(figures["stampede"][what].as_u64().unwrap() > 0, "{what}: {figures}");
    }
}

#[tokio::test]
async fn each_shape_is_checked_and_reported_apart() {
    let _turn = turn().await;
    let shapes = "counter price three-counters payments sum slow-reads rare-write crossed now-hot \
                  now-cold deposits sweep wide-sweep";
    let beside = shapes.split(' ').map(|shape| format!("--beside={shape}:5"));
    let flags = ["bench", "--scale=0.001", "--seconds=3", "--rate=0", "--json", "--seed=1"];
    let figures = run(hopwire(flags).args(beside)).expect_code(0).json();
    assert_eq!((&figures["wrong"], &figures["offered_per_s"]), (&json!(0), &json!(0.0)));
    for shape in shapes.split(' ') {
        assert!(figures["beside"][shape]["settled"].as_u64().unwrap() > 0, "{shape}: {figures}");
    }
}

#[tokio::test]
async fn it_fails_when_the_cluster_moves_other_amounts_than_it_should() {
    let cluster = TestCluster::start().await;
    let url = &cluster.manifest().nodes[0].url;
    let bench = |more: &[&str]| run(cluster.hopwire(SHORT_RUN).args(["--url", url]).args(more));
    bench(&["--load-only", "--shared-rulebook"]).expect_code(0);
    let mut candidates = (0..).map(|number| format!("rulebook:0@bench{number}"));
    let rulebook = loop {
        let id = candidates.next().unwrap();
        if cluster.client.owner(&id).await.unwrap() == 0 {
            break id;
        }
    };
    let rates = json!({"commissionBasisPoints": 500, "levyBasisPoints": 500});
    cluster.commit(&rulebook, "amend", rates).await;
    let figures = bench(&["--skip-load"]).expect_code(1).expect_text("WRONG").json();
    assert!(figures["wrong"].as_u64().unwrap() > 0);
}
