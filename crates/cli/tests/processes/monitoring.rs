//! The files in `monitoring/`, in a real Prometheus that has only a monitor's token.

use std::fs;

use hopwire_client::Client;
use serde_json::Value;

use crate::harness::{Background, TestCluster, copy_dir, eventually, packed, run};
use crate::tools::{free_address, tool};

const FILES: &str = "../../monitoring";
/// A healthy node leaves these out.
const ONLY_IN_TROUBLE: [&str; 2] = ["hopwire_replica_problem", "hopwire_wrong_clock"];

#[test]
fn promtool_passes_the_alert_rules_and_their_tests() {
    for line in [
        "check rules --lint-fatal alerts.yml worker-alerts.yml",
        "test rules alerts.test.yml worker-alerts.test.yml",
    ] {
        run(tool("promtool").args(line.split(' ')).current_dir(FILES)).expect_code(0);
    }
}

#[tokio::test]
async fn prometheus_fills_the_dashboard_and_alerts_when_nodes_die() {
    let cluster = TestCluster::start_shaped(hopwire_local::Shape { tls: true, ..packed(1) }).await;
    let (home, address) = (cluster.folder().path().join("monitoring"), free_address());
    copy_dir(FILES.as_ref(), &home);
    let read = |name: &str| fs::read_to_string(home.join(name)).unwrap();
    let write = |name: &str, text: &str| fs::write(home.join(name), text).unwrap();

    let mut follow = cluster.hopwire(["backup", "--follow", "--patience=90s", "--to"]);
    follow.env("HOPWIRE_CA", cluster.folder().keys().authority());
    let _follower = Background::start(follow.arg(home.join("backup")));
    let has_lag = |text: &String| text.contains("backup_lag");
    let metrics = async || Some(cluster.client.metrics().await.unwrap()).filter(has_lag);
    let served = eventually("the backup's report", metrics).await;
    let used = read("alerts.yml") + &read("dashboard.json");
    let words = used.split(|it: char| !it.is_alphanumeric() && it != '_');
    for name in words.filter(|word| word.starts_with("hopwire_") && !ONLY_IN_TROUBLE.contains(word))
    {
        let family = name.trim_end_matches("_total").trim_end_matches("_bucket");
        assert!(served.contains(&format!("# TYPE {family} ")), "no node has {name}");
    }

    let issued = cluster.client.issue_tokens("monitor", &["prometheus"], None).await.unwrap();
    write("hopwire.token", &issued[0].token);
    fs::copy(cluster.folder().keys().authority(), home.join("hopwire-ca.pem")).unwrap();
    let mut config = read("prometheus.yml").replace("15s", "1s");
    for (region, node) in cluster.manifest().nodes.iter().enumerate() {
        let example = format!("10.{region}.0.1:7400");
        config = config.replace(&example, node.url.trim_start_matches("https://"));
    }
    assert!(!config.contains("\"10."), "it would scrape another machine: {config}");
    write("prometheus.yml", &config);
    // The rules' own tests cover how long each waits.
    write("alerts.yml", &read("alerts.yml").replace("for: 1m", "for: 2s"));
    let mut prometheus = tool("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
    let _prometheus = Background::start(
        prometheus.arg(format!("--web.listen-address={address}")).current_dir(&home),
    );
    let await_series = async |query: &str| {
        let arguments = ["query", "instant", &format!("http://{address}"), query];
        let finds_any = async || run(tool("promtool").args(arguments)).stdout.find("=>");
        eventually(query, finds_any).await
    };

    await_series("sum(hopwire_ready) == 3").await;
    cluster.open_account(0, "a", 1).await;
    let dashboard: Value = serde_json::from_str(&read("dashboard.json")).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap().replace("$job", "hopwire");
            await_series(&query.replace("$__rate_interval", "1m")).await;
        }
    }

    await_series("absent(ALERTS{alertname=~'HopwireNode.*|HopwireGroup.*'})").await;
    for (node, alert) in [("west-1", "HopwireNodeDown"), ("north-1", "HopwireGroupLeaderless")] {
        cluster.kill(node).unwrap();
        await_series(&format!("ALERTS{{alertname='{alert}', alertstate='firing'}}")).await;
    }
    await_series("hopwire_replica_problem{problem='leaderless'}").await;
}

async fn await_metric(node: &Client, name: &str, is_wanted: impl Fn(f64) -> bool) {
    let shows_it = async || {
        let metrics = node.metrics().await.ok()?;
        let value = metrics.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok());
        value.filter(|&value| is_wanted(value))
    };
    eventually(name, shows_it).await;
}

#[tokio::test]
async fn a_metric_shows_whether_the_cluster_is_closed() {
    let cluster = TestCluster::start_small().await;
    for (command, is_closed) in [("halt", true), ("open", false)] {
        run(&mut cluster.hopwire([command, "--patience=90s"])).expect_code(0);
        await_metric(&cluster.client, "hopwire_closed", |it| (it > 0.0) == is_closed).await;
    }
}

#[tokio::test]
async fn a_dead_backups_lag_grows_on_a_node_that_is_cut_off() {
    const LAG: &str = "hopwire_backup_lag_seconds";
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let mut follow = cluster.hopwire(["backup", "--follow", "--patience=90s", "--to"]);
    let (follower, node) = (Background::start(follow.arg(dir.path())), cluster.client_of("west-1"));
    await_metric(&node, LAG, |lag| lag < 5.0).await;
    cluster.isolate(&["west-1"]).await;
    drop(follower);
    await_metric(&node, LAG, |lag| lag > 10.0).await;
}

#[tokio::test]
async fn the_count_of_scrubs_does_not_fall_when_a_replica_arrives() {
    let cluster = TestCluster::start_small().await;
    let (node, highest) = (cluster.client_of("west-1"), std::cell::Cell::new(0.0));
    let await_more = async |scrubs: f64| {
        let has_more = |count| {
            assert!(count >= highest.replace(count), "it fell to {count}");
            count > scrubs
        };
        await_metric(&node, "hopwire_scrubs_total", has_more).await;
    };
    await_more(1.0).await;
    let replicas = cluster.client.placement().await.unwrap().controllers.len() as f64 + 1.0;
    cluster.client.split(0, None).await.unwrap();
    await_metric(&node, "hopwire_replicas_running", |it| it > replicas).await;
    await_more(highest.get()).await;
}

#[tokio::test]
async fn a_metric_names_the_commit_that_runs() {
    let metrics = TestCluster::start_small().await.client.metrics().await.unwrap();
    let line = metrics.lines().find(|line| line.starts_with("hopwire_build_info")).unwrap();
    let commit = line.split_once("commit=\"").and_then(|(_, it)| it.split('"').next()).expect(line);
    run(&mut crate::harness::hopwire(["--version"])).expect_text(&format!("commit {commit},"));
}
