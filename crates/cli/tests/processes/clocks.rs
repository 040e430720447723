//! Machines whose clocks stand still, and wall clocks that are far ahead.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use hopwire_client::{Client, Issued, Method, Outcome};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::time::sleep;

use crate::clock_shim::Shimmed;
use crate::harness::{Background, TestCluster, apart, committed, eventually, hopwire, run};

const HOUR: Duration = Duration::from_secs(3_600);

async fn hours_ahead(client: &Client) -> i64 {
    let nanos = u64::from_str_radix(&client.now().await.unwrap()[..16], 16).unwrap();
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    ((nanos as f64 / 1e9 - wall.as_secs_f64()) / HOUR.as_secs_f64()).round() as i64
}

/// Stops everything, and starts it again with each node's wall clock so many hours ahead.
pub async fn cold_start(cluster: &TestCluster, hours: impl Fn(&str) -> i64) {
    cluster.kill_all();
    for name in cluster.names() {
        Shimmed::restart(cluster, &name, hours(&name));
    }
    cluster.wait_ready().await.unwrap();
}

fn distrust_wall_clocks(cluster: &TestCluster) {
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.trust_wall_clocks = None;
    config.save(&cluster.folder().config_path()).unwrap();
}

/// For a cluster that has had a [`cold_start`], which builds the shim.
fn on_a_machine_ahead_by(cluster: &TestCluster, hours: i64, mut command: Command) -> Command {
    let folder = cluster.folder().path();
    let shifts = [(hours * 3_600_000_000_000).to_ne_bytes(), [0; 8]].concat();
    std::fs::write(folder.join("own.shifts"), shifts).unwrap();
    command.env("LD_PRELOAD", folder.join("clock_shim.so"));
    command.env("CLOCK_SHIFTS", folder.join("own.shifts"));
    command
}

fn open_from_a_machine_ahead_by(cluster: &TestCluster, hours: i64) -> Command {
    on_a_machine_ahead_by(cluster, hours, cluster.hopwire(["open", "--patience=90s"]))
}

#[tokio::test]
async fn a_machine_whose_clock_stood_still_sees_what_was_acknowledged_meanwhile() {
    let cluster = TestCluster::start().await;
    let mut gateway = Shimmed::restart(&cluster, "west-2", 0);
    cluster.wait_ready().await.unwrap();
    let client = cluster.client_of("west-2").with_silence(HOUR);
    let elsewhere = cluster.client_of("east-1");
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
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let mut witness = Shimmed::restart(&cluster, "north-1", 0);
    cluster.wait_ready().await.unwrap();
    let client = cluster.client_of("east-2");
    eventually("the clock to be named", async || {
        witness.freeze(sleep(Duration::from_millis(1_000))).await;
        sleep(Duration::from_millis(1_500)).await;
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        let is_logged = |line: &str| line.contains("a monotonic clock") && line.contains("north-1");
        let is_named = status.contains("The monotonic clock of north-1 seems wrong")
            && client.metrics().await.ok()?.contains("hopwire_wrong_clock{of=\"north-1\"} 1")
            && cluster.log_of("east-2").lines().any(is_logged);
        is_named.then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_cold_start_follows_three_wall_clocks_but_not_two_and_not_for_two_centuries() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    cold_start(&cluster, |name| if ["east-1", "west-1"].contains(&name) { 25 } else { 0 }).await;
    assert_eq!(hours_ahead(&cluster.client).await, 0);
    cold_start(&cluster, |_| 200 * 365 * 24).await;
    assert_eq!(hours_ahead(&cluster.client).await, 0);
    cold_start(&cluster, |_| 25).await;
    assert_eq!(hours_ahead(&cluster.client).await, 25);
}

/// See journal/bugs/open-believes-a-clock-that-is-behind.md.
#[tokio::test]
async fn a_restore_takes_no_time_from_its_own_machine_and_its_cluster_leaps_before_it_opens() {
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    cold_start(&cluster, |_| 0).await;
    cluster.kill_all();
    let mut restore = hopwire(["restore", "--nodes", "3", "--disks"]);
    restore.arg(cluster.folder().path()).arg("--dir").arg(dir.path());
    run(&mut on_a_machine_ahead_by(&cluster, 40 * 24, restore)).expect_code(0);
    let new = cluster.start_another(dir).await;
    cold_start(&new, |_| 100).await;
    assert_eq!(hours_ahead(&new.client).await, 0);
    let refusal = new.client.set_closed(false).await.unwrap_err().to_string();
    assert!(refusal.contains("its time is behind"), "{refusal}");
    run(&mut open_from_a_machine_ahead_by(&new, 100)).expect_code(0);
    assert_eq!(hours_ahead(&new.client).await, 100);
}

/// See journal/bugs/open-believes-a-clock-that-is-behind.md.
#[tokio::test]
async fn before_its_leap_a_restored_cluster_begins_no_lifetime_and_heeds_no_expired_token() {
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let old = cluster.client.issue_tokens("operator", &["old"], Some(HOUR)).await.unwrap();
    cluster.kill_all();
    let mut restore = hopwire(["restore", "--nodes", "3", "--stopped", "--disks"]);
    run(restore.arg(cluster.folder().path()).arg("--dir").arg(dir.path())).expect_code(0);
    let new = cluster.start_another(dir).await;
    cold_start(&new, |_| 100).await;
    let with = |issued: &Issued| new.client.clone().with_token(&issued.token).unwrap();
    let kept = new.client.issue_tokens("operator", &["kept", "ended"], None).await.unwrap();
    let an_hour = json!({"expires_in_seconds": 3_600});
    let application = json!({"role": "member", "names": ["acme"], "expires_in_seconds": 3_600});
    let expiry = format!("/v1/tokens/{}/expiry", kept[0].about.id);
    for (client, method, path, body) in [
        (&new.client, Method::POST, "/v1/tokens", &application),
        (&new.client, Method::PUT, expiry.as_str(), &an_hour),
        (&new.client, Method::POST, "/v1/invitations", &an_hour),
        (&with(&old[0]), Method::POST, "/v1/tokens", &json!({"role": "member", "names": ["a"]})),
    ] {
        let answered = async || {
            let reply = client.request(method.clone(), path, None, body.to_string()).await.ok()?;
            let answer: serde_json::Value = reply.json().unwrap();
            (reply.status < 429 || answer["code"] == "closed").then_some(answer)
        };
        let answer = eventually("an answer", answered).await.to_string();
        assert!(answer.contains("hopwire leap"), "{path}: {answer}");
    }
    new.client.expire_token(&kept[1].about.id, Duration::ZERO).await.unwrap();

    run(&mut open_from_a_machine_ahead_by(&new, 100)).expect_code(0);
    new.client.halt().await.unwrap();
    let later = new.client.issue_tokens("operator", &["later"], Some(HOUR)).await.unwrap();
    for (issued, works) in
        [(&old[0], false), (&kept[0], true), (&kept[1], false), (&later[0], true)]
    {
        assert_eq!(with(issued).tokens().await.is_ok(), works, "{issued:?}");
    }
}

#[tokio::test]
async fn a_halted_cluster_begins_a_lifetime_at_a_node_whose_clock_alone_is_ahead() {
    let cluster = TestCluster::start_small().await;
    let name = cluster.names().remove(0);
    let _ahead = Shimmed::restart(&cluster, &name, 1);
    cluster.wait_ready().await.unwrap();
    cluster.client.halt().await.unwrap();
    let client = cluster.client_of(&name).with_patience(Duration::ZERO);
    eventually("the halt to be known", async || client.cluster().await.ok()?.closed.then_some(()))
        .await;
    let issue = async || client.issue_tokens("auditor", &["a"], Some(HOUR)).await.ok();
    eventually("a token that expires", issue).await;
}

#[tokio::test]
async fn after_a_long_outage_the_cluster_is_closed_until_an_operator_with_the_same_time_opens_it() {
    let cluster = TestCluster::start_small().await;
    let (account, escrow) = (cluster.open_account(0, "payer", 10).await, "escrow:due");
    cluster.commit(escrow, "open", json!({"cap": 50})).await;
    cluster.commit(&account, "deposit", json!({"escrow": escrow, "amount": 10})).await;
    let due = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + HOUR).as_millis() as u64;
    cluster.commit(escrow, "expireAt", json!({"time": due, "refundTo": account})).await;
    distrust_wall_clocks(&cluster);

    cold_start(&cluster, |_| 2).await;
    let refusal = cluster.client.send_once("account:new", "open", &json!({}), "k").await;
    assert!(matches!(&refusal, Outcome::Aborted(it) if it.code == "closed"), "{refusal}");
    assert_eq!(hours_ahead(&cluster.client).await, 0);
    run(&mut cluster.hopwire(["status"])).expect_text("CLOSED");
    let open = |hours| run(&mut open_from_a_machine_ahead_by(&cluster, hours));
    open(1).expect_code(1).expect_text("the clocks disagree");
    open(-2).expect_code(1).expect_text("stays closed");
    assert!(cluster.client.cluster().await.unwrap().closed);
    assert_eq!(cluster.field(&account, "balance").await, 0);
    open(2).expect_code(0).expect_text("Waiting for its time to leap");
    assert_eq!(hours_ahead(&cluster.client).await, 2);
    eventually("the timer", async || {
        (cluster.field(&account, "balance").await == 10).then_some(())
    })
    .await;

    // This time the nodes' clocks are wrong, and the operator's is right.
    cold_start(&cluster, |_| 50).await;
    open(2).expect_code(0).expect_text("its wall clocks seem wrong");
    cluster.open_account(0, "later", 0).await;
    assert_eq!(hours_ahead(&cluster.client).await, 2);

    // It is down for three hours, which clocks that are behind its time cannot show.
    cold_start(&cluster, |_| 0).await;
    assert!(cluster.client.cluster().await.unwrap().closed, "tokens that have expired would work");
    open(5).expect_code(1).expect_text("the clocks disagree");
    // As after a restore on a machine whose clock was ahead.
    open(0).expect_code(1).expect_text("its time seems to be ahead");
    open(2).expect_code(0);
}

#[tokio::test]
async fn open_undoes_no_halt_that_came_while_it_waited_and_heeds_its_own_clock() {
    let cluster = TestCluster::start_small().await;
    distrust_wall_clocks(&cluster);
    cold_start(&cluster, |_| 2).await;
    let open = open_from_a_machine_ahead_by(&cluster, 2).stdout(Stdio::piped()).spawn();
    let mut open = Background(open.unwrap());
    let mut said = BufReader::new(open.0.stdout.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("Waiting for its time to leap")));
    let signal = |signal| kill_process(Pid::from_child(&open.0), signal).unwrap();
    signal(Signal::STOP);
    eventually("the halt", async || cluster.client.halt().await.ok()).await;
    signal(Signal::CONT);
    assert!(!open.0.wait().unwrap().success(), "the earlier open undid the halt");
    eventually("the leap", async || (hours_ahead(&cluster.client).await == 2).then_some(())).await;
    assert!(cluster.client.cluster().await.unwrap().closed);

    // The nodes' clocks now agree with its time, as they would had they stood still for three hours.
    eventually("the witnesses to see that", async || {
        let nodes = cluster.client.cluster().await.ok()?.nodes;
        let mut offsets = nodes
            .iter()
            .filter_map(|node| node.rest.get("wall_offset")?["ahead_ms"].as_i64())
            .peekable();
        (offsets.peek().is_some() && offsets.all(|ms| ms.abs() < 30_000)).then_some(())
    })
    .await;
    run(&mut open_from_a_machine_ahead_by(&cluster, 5))
        .expect_code(1)
        .expect_text("the clocks disagree");
    run(&mut open_from_a_machine_ahead_by(&cluster, 2)).expect_code(0);
}

#[tokio::test]
async fn a_cluster_that_is_over_thirty_days_behind_asks_its_operator_and_then_catches_up() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let hours = 40 * 24;
    cold_start(&cluster, |_| hours).await;
    eventually("status and the log to ask for a leap", async || {
        let status = run(&mut cluster.hopwire(["status"])).expect_code(0).stdout;
        let log = std::fs::read_to_string(cluster.folder().log_path("east-1")).unwrap();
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
async fn status_and_the_logs_name_a_machine_whose_clock_runs_too_fast() {
    let cluster = TestCluster::start().await;
    let fast = Shimmed::restart(&cluster, "north-2", 0);
    let named = eventually("status and the log to name it", async || {
        let mut status = tokio::process::Command::from(cluster.hopwire(["status"]));
        let status = String::from_utf8(status.output().await.unwrap().stdout).unwrap();
        let is_logged = cluster.log_of("east-1").contains("clock parts from ours");
        (is_logged && status.contains("north-2 gains")).then_some(())
    });
    tokio::select! {
        () = named => {}
        never = fast.drift(5_000) => match never {},
    }
}

#[tokio::test]
async fn the_command_allows_no_leap_of_more_than_a_minute_past_the_time_that_it_is_given() {
    let cluster = TestCluster::start_small().await;
    let said = run(&mut cluster.hopwire(["leap", "--to", "2001-05-17T12:00:00Z"])).expect_code(0);
    assert!(said.stdout.contains("up to 2001-05-17T12:01:00Z"), "{}", said.stdout);
}

/// A leap cannot be undone, and Python's `isoformat` writes a fraction and a zone.
#[tokio::test]
async fn the_limit_of_a_leap_is_read_in_its_own_zone() {
    let cluster = TestCluster::start_small().await;
    for to in ["2001-05-17T14:00:00.123456+02:00", "2001-05-17T07:00:00-05:00"] {
        run(&mut cluster.hopwire(["leap", "--to", to]))
            .expect_code(0)
            .expect_text("up to 2001-05-17T12:01:00Z");
        cluster.client.allow_leap(to).await.unwrap();
        run(&mut cluster.hopwire(["changes"])).expect_text("up to 2001-05-17T12:00:00");
    }
    for to in ["2001-05-17T12:00:00.5+junk!", "2001-05-17 12:00:00"] {
        run(&mut cluster.hopwire(["leap", "--to", to])).expect_code(2).expect_text("its zone");
        assert!(cluster.client.allow_leap(to).await.is_err(), "{to}");
    }
}
