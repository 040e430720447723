//! A controller without a majority stops only what needs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use hopwire_client::Outcome;
use hopwire_local::Shape;

use crate::harness::{TestCluster, apart, eventually, hopwire, run};
use crate::ledger::Ledger;

#[tokio::test]
async fn an_unreachable_controller_is_named_and_the_others_carry_on_with_the_same_objects() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 12).await;
    let patient = cluster.client_of("east-2");
    let hasty = patient.clone().with_patience(Duration::ZERO);
    let traffic = ledger.start_traffic(&hasty, 6);
    ledger.wait_for_commits(20).await;
    cluster.replicas(2).iter().for_each(|name| cluster.pause(name).unwrap());

    let (near, far) = (&ledger.accounts[0], &ledger.accounts[2]);
    for (from, to) in [(near, far), (far, near)] {
        let problem =
            eventually("a clear abort", async || match ledger.pay(&hasty, from, to, 1).await {
                Outcome::Aborted(problem) if problem.code == "unreachable" => Some(problem),
                outcome => {
                    assert!(!outcome.is_settled(), "without controller 2 it ended {outcome}");
                    None
                }
            })
            .await;
        assert_eq!(problem.controller, Some(2), "{problem}");
    }
    let brief = hasty.clone().with_timeout(Duration::from_millis(300));
    eventually("a read to give up when its client asked it to", async || {
        brief.get(far, None).await.err()?.problem()?.controller.filter(|&named| named == 2)
    })
    .await;
    for [from, to, _] in ledger.accounts.as_chunks().0 {
        let outcome = ledger.pay(&patient, from, to, 1).await;
        assert!(outcome.is_settled(), "{outcome}");
    }

    cluster.replicas(2).iter().for_each(|name| cluster.resume(name).unwrap());
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn holds_that_must_stay_are_listed_with_what_they_wait_for_and_then_drain() {
    // The delay keeps many commits in flight at any instant.
    let shape = Shape { link_delay: Duration::from_millis(30), ..apart(3) };
    let cluster = TestCluster::start_shaped(shape).await;
    let ledger = Ledger::open(&cluster, 300).await;
    cluster.drop_referrals_of(&[0, 1]).await;
    let coordinator = cluster.client_of("east-4").with_patience(Duration::ZERO);
    let traffic = ledger.start_traffic(&coordinator, 64);
    ledger.wait_for_commits(100).await;
    cluster.replicas(2).iter().for_each(|name| cluster.kill(name).unwrap());
    traffic.stop().await;

    let status = || run(&mut cluster.hopwire(["status"])).expect_code(0).stdout;
    eventually("status to list a hold", async || {
        let is_stuck = |line: &str| line.contains("account:") && line.contains("controller 2");
        status().lines().any(is_stuck).then_some(())
    })
    .await;

    for name in [cluster.replicas(0), cluster.replicas(1)].concat() {
        cluster.cut(&name, &[]).await;
    }
    cluster.replicas(2).iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    eventually("the holds to drain", async || {
        status().contains("Nothing is in doubt").then_some(())
    })
    .await;
    ledger.audit(&cluster.client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_tries_again_after_a_node_has_used_all_its_time() {
    let is_first = Arc::new(AtomicBool::new(true));
    let object = async move || {
        if !is_first.swap(false, Ordering::Relaxed) {
            return (
                StatusCode::NOT_FOUND,
                r#"{"id": "a:b", "outcome": "rejected", "code": "not_found", "message": "no such"}"#,
            );
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        (
            StatusCode::SERVICE_UNAVAILABLE,
            r#"{"id": "a:b", "outcome": "aborted", "code": "unreachable", "message": "cut off"}"#,
        )
    };
    let app = axum::Router::new().route("/v1/objects/{id}", axum::routing::get(object));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    run(hopwire(["get", "a:b", "--url", &url]).env("HOPWIRE_TOKEN", "t")).expect_code(3);
}
