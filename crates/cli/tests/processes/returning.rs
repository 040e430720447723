//! A node that comes back does nothing for a token that was revoked while it was away.

use std::time::Duration;

use hopwire_client::{Client, Method};
use hopwire_local::Shape;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;

use crate::clock_shim::Shimmed;
use crate::harness::{PATIENCE, TestCluster, apart, eventually};
use crate::raw::{Raw, request};

const AWAY: &str = "north-2";
/// Until a catalog is two seconds old, its node may act on it while it fetches the next.
const ABSENCE: Duration = Duration::from_secs(3);
/// As promised for a node that hears nothing of the directory.
const REVOKED_WITHIN: Duration = Duration::from_secs(10);
/// One for each way in which a route comes to rely on the catalog.
const REQUESTS: [(Method, &str, &str); 7] = [
    (Method::POST, "/v1/tokens", r#"{"role": "operator", "names": ["heir"]}"#),
    (Method::POST, "/v1/objects/account:heir/open", r#"{"balance": 1}"#),
    (Method::GET, "/v1/tokens", ""),
    (Method::GET, "/v1/now", ""),
    (Method::GET, "/v1/kinds/account/objects", ""),
    (Method::GET, "/v1/objects/account:heir/owner", ""),
    (Method::GET, "/v1/controllers", ""),
];

/// An operator's token that the node knows: its id, and a client of that node which uses it.
async fn appoint(cluster: &TestCluster) -> (String, Client) {
    let issued = cluster.client.issue_tokens("operator", &["sacked"], None).await.unwrap();
    let client = cluster.client_of(AWAY).with_token(&issued[0].token).unwrap();
    client.now().await.unwrap();
    (issued[0].about.id.clone(), client.with_silence(PATIENCE))
}

async fn sack(cluster: &TestCluster, (id, client): (String, Client)) -> JoinHandle<Vec<()>> {
    cluster.client_of("east-1").revoke_token(&id).await.unwrap();
    knock_after(ABSENCE, client).await
}

/// Begins to send each request again and again until it gets a 401.
async fn knock_after(absence: Duration, client: Client) -> JoinHandle<Vec<()>> {
    sleep(absence).await;
    let mut knocks = JoinSet::new();
    for (method, path, body) in REQUESTS {
        let client = client.clone();
        knocks.spawn(tokio::time::timeout(PATIENCE, async move {
            loop {
                match client.request(method.clone(), path, Some("key"), body).await {
                    Ok(response) if response.status == 401 => return,
                    Ok(response) => assert!(response.status >= 500, "{method} {path} was obeyed"),
                    Err(_) => {}
                }
                sleep(Duration::from_millis(5)).await;
            }
        }));
    }
    sleep(Duration::from_millis(100)).await;
    tokio::spawn(async { knocks.join_all().await.into_iter().map(Result::unwrap).collect() })
}

#[tokio::test]
async fn after_a_freeze_a_pause_a_partition_or_a_restart() {
    let shape = Shape { link_delay: Duration::from_millis(30), ..apart(1) };
    let cluster = TestCluster::start_shaped(shape).await;
    let mut node = Shimmed::restart(&cluster, AWAY, 0);
    cluster.wait_ready().await.unwrap();

    let token = appoint(&cluster).await;
    node.freeze(sack(&cluster, token)).await.await.unwrap();

    let token = appoint(&cluster).await;
    cluster.pause(AWAY).unwrap();
    let knocks = sack(&cluster, token).await;
    cluster.resume(AWAY).unwrap();
    knocks.await.unwrap();

    // It still reaches its peers, and learns of the revocation through them.
    let token = appoint(&cluster).await;
    cluster.cut(AWAY, &["east-1", "west-1", "north-1"]).await;
    sack(&cluster, token).await.await.unwrap();
    cluster.heal().await;

    // They are cut off with it, so it could run what it is asked to, and nobody can warn it.
    let (id, client) = appoint(&cluster).await;
    cluster.isolate(&["east-2", "west-2", AWAY]).await;
    // With no node outside the directory it is not acknowledged, so the time runs from when it is in force.
    let operator = cluster.client_of("east-1");
    let is_in_force = async || {
        let tokens = operator.tokens().await.ok()?;
        tokens.iter().all(|token| token.id != id || token.state == "revoked").then_some(())
    };
    tokio::select! {
        answer = operator.revoke_token(&id) => assert!(answer.is_err(), "it was acknowledged"),
        () = eventually("the revocation", is_in_force) => {}
    }
    let knocks = knock_after(REVOKED_WITHIN, client).await;
    cluster.heal().await;
    knocks.await.unwrap();

    // With its own region's directory node down, the new catalog has far to come.
    let token = appoint(&cluster).await;
    ["north-1", AWAY].into_iter().for_each(|name| cluster.kill(name).unwrap());
    let knocks = sack(&cluster, token).await;
    cluster.restart(AWAY).unwrap();
    knocks.await.unwrap();

    assert!(cluster.client.tokens().await.unwrap().iter().all(|token| token.name != "heir"));
    assert!(cluster.client.get("account:heir", None).await.unwrap().is_none());
}

/// The catalog does not change when a token expires, so its age says nothing of this.
#[tokio::test]
async fn nor_for_one_that_expired_while_its_clock_stood_still() {
    let cluster = TestCluster::start_shaped(Shape { controllers: 2, ..Shape::default() }).await;
    let mut node = Shimmed::restart(&cluster, AWAY, 0);
    cluster.wait_ready().await.unwrap();
    let accounts = [cluster.id_on(0, "account:here").await, cluster.id_on(1, "account:far").await];
    let issued = cluster.client.issue_tokens("operator", &["temporary"], Some(ABSENCE)).await;
    let token = &issued.unwrap()[0].token;
    let mut connections = accounts.each_ref().map(|_| Raw::connect(&cluster, AWAY));
    for connection in &mut connections {
        connection.write(request("GET /v1/now", token, ""));
        connection.read();
    }
    let elsewhere = cluster.client_of("east-1").with_token(token).unwrap();
    node.freeze(async {
        eventually("the token to expire", async || elsewhere.now().await.err()).await;
        for (connection, account) in connections.iter_mut().zip(&accounts) {
            let line = format!("POST /v1/objects/{account}/open");
            connection.write(request(&line, token, r#"{"balance": 1}"#));
        }
    })
    .await;
    for (connection, account) in connections.iter_mut().zip(&accounts) {
        let told = connection.read();
        assert!(matches!(told.status, 401 | 503), "{account}: {}", told.body);
        assert!(cluster.client.get(account, None).await.unwrap().is_none());
    }
}

/// Its token is checked when its head arrives, and its sender chooses when the body follows.
#[tokio::test]
async fn a_request_whose_body_is_held_back_until_its_token_is_revoked_does_nothing() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let issued = cluster.client.issue_tokens("operator", &["sacked"], None).await.unwrap();
    let held = REQUESTS[..2].iter().map(|(method, path, body)| {
        let mut connection = Raw::connect(&cluster, AWAY);
        let whole = request(&format!("{method} {path}"), &issued[0].token, body);
        let head = whole.strip_suffix(body).unwrap();
        connection.write(head.replacen("host:", "expect: 100-continue\r\nhost:", 1));
        connection.await_continue();
        (connection, body)
    });
    let held: Vec<_> = held.collect();
    cluster.client_of(AWAY).revoke_token(&issued[0].about.id).await.unwrap();
    for (mut connection, body) in held {
        connection.write(body);
        let told = connection.read();
        assert!(matches!(told.status, 401 | 503), "{body}: {}", told.body);
    }
    assert!(cluster.client.tokens().await.unwrap().iter().all(|token| token.name != "heir"));
    assert!(cluster.client.get("account:heir", None).await.unwrap().is_none());
}
