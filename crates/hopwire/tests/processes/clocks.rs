//! Machines whose clocks stand still, and wall clocks that are far ahead.

use std::time::{Duration, SystemTime};

use hopwire_client::Client;
use hopwire_local::Shape;
use serde_json::json;
use tokio::time::sleep;

use crate::clock_shim::Shimmed;
use crate::harness::{TestCluster, committed, eventually, run};

const HOUR: Duration = Duration::from_secs(3_600);

async fn hours_ahead(client: &Client) -> i64 {
    let nanos = u64::from_str_radix(&client.now().await.unwrap()[..16], 16).unwrap();
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    ((nanos as f64 / 1e9 - wall.as_secs_f64()) / HOUR.as_secs_f64()).round() as i64
}

/// Stops everything, and starts it again with each node's wall clock so many hours ahead.
async fn cold_start(cluster: &TestCluster, hours: impl Fn(&str) -> i64) {
    cluster.kill_all();
    for name in cluster.names() {
        Shimmed::restart(cluster, &name, hours(&name));
    }
    cluster.wait_ready().await.unwrap();
}

#[tokio::test]
async fn a_machine_whose_clock_stood_still_sees_what_was_acknowledged_meanwhile() {
    let cluster = TestCluster::start().await;
    let mut gateway = Shimmed::restart(&cluster, "c0-b", 0);
    cluster.wait_ready().await.unwrap();
    let client = cluster.client_of("c0-b").with_silence(HOUR);
    let elsewhere = cluster.client_of("c1-a");
    for round in 0..3 {
        let meanwhile = cluster.id_on(1, &format!("account:meanwhile{round}")).await;
        let here = cluster.id_on(0, &format!("account:here{round}")).await;
        let there = cluster.id_on(2, &format!("account:there{round}")).await;
        let (client, balance) = (client.clone(), json!({"balance": 1}));
        client.now().await.unwrap();
        let (acknowledged, asked) = gateway
            .freeze(async {
                sleep(Duration::from_millis(300)).await;
                let commit = committed(elsewhere.send(&meanwhile, "open", &balance).await);
                // These wait in its socket, so it meets them before it has polled a witness.
                let asked = tokio::spawn(async move {
                    tokio::join!(
                        client.get(&meanwhile, None),
                        client.now(),
                        client.send(&here, "open", &balance),
                        client.send(&there, "open", &balance),
                    )
                });
                sleep(Duration::from_millis(100)).await;
                (commit.history_id, asked)
            })
            .await;
        let (found, now, here, there) = asked.await.unwrap();
        assert!(found.unwrap().is_some(), "a stale 404");
        for id in [now.unwrap(), committed(here).history_id, committed(there).history_id] {
            assert!(id > acknowledged, "{id} began after {acknowledged} was acknowledged");
        }
    }
}

#[tokio::test]
async fn a_witness_whose_clock_stands_still_is_named_by_the_status_the_metrics_and_the_log() {
    let cluster = TestCluster::start_small().await;
    let mut witness = Shimmed::restart(&cluster, "dir-c", 0);
    cluster.wait_ready().await.unwrap();
    let client = cluster.client_of("c0-a");
    eventually("the clock to be named", async || {
        witness.freeze(sleep(Duration::from_millis(1_000))).await;
        sleep(Duration::from_millis(1_500)).await;
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        let is_logged = |line: &str| line.contains("a monotonic clock") && line.contains("dir-c");
        let is_named = status.contains("The monotonic clock of dir-c seems wrong")
            && client.metrics().await.ok()?.contains("hopwire_wrong_clock{of=\"dir-c\"} 1")
            && cluster.log_of("c0-a").lines().any(is_logged);
        is_named.then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_cold_start_follows_three_wall_clocks_but_not_two_and_not_for_two_centuries() {
    let cluster = TestCluster::start_shaped(Shape { controllers: 1, ..Shape::default() }).await;
    cold_start(&cluster, |name| if ["dir-a", "dir-b"].contains(&name) { 25 } else { 0 }).await;
    assert_eq!(hours_ahead(&cluster.client).await, 0);
    cold_start(&cluster, |_| 200 * 365 * 24).await;
    assert_eq!(hours_ahead(&cluster.client).await, 0);
    cold_start(&cluster, |_| 25).await;
    assert_eq!(hours_ahead(&cluster.client).await, 25);
}

#[tokio::test]
async fn a_cluster_that_is_over_thirty_days_behind_asks_its_operator_and_then_catches_up() {
    let cluster = TestCluster::start_shaped(Shape { controllers: 1, ..Shape::default() }).await;
    let hours = 40 * 24;
    cold_start(&cluster, |_| hours).await;
    eventually("status and the log to ask for a leap", async || {
        let status = run(&mut cluster.hopwire(["status"])).expect_code(0).stdout;
        let log = std::fs::read_to_string(cluster.folder().log_path("dir-a")).unwrap();
        [status, log].iter().all(|text| text.contains("run `hopwire leap`")).then_some(())
    })
    .await;
    assert_eq!(hours_ahead(&cluster.client).await, 0);
    let account = cluster.open_account(0, "before", 7).await;

    let to = humantime::format_rfc3339(SystemTime::now() + HOUR * hours as u32).to_string();
    run(&mut cluster.hopwire(["leap", "--to", &to])).expect_code(0);
    eventually("the leap", async || (hours_ahead(&cluster.client).await == hours).then_some(()))
        .await;
    assert_eq!(cluster.field(&account, "balance").await, 7);
    cluster.open_account(0, "after", 7).await;
}

#[tokio::test]
async fn the_command_allows_no_leap_of_more_than_a_minute_past_the_time_that_it_is_given() {
    let cluster = TestCluster::start_shaped(Shape { controllers: 1, ..Shape::default() }).await;
    let said = run(&mut cluster.hopwire(["leap", "--to", "2001-05-17T12:00:00Z"])).expect_code(0);
    assert!(said.stdout.contains("up to 2001-05-17T12:01:00Z"), "{}", said.stdout);
}
