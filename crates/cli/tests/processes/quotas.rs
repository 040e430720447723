//! A member that goes over a quota is told which, and no other member notices.

use futures_util::future::join_all;
use hopwire_client::{Outcome, fresh_key};
use serde_json::json;

use crate::audits::audit;
use crate::crowding::{MILL, start_with_mills};
use crate::harness::{TestCluster, committed, compile, eventually, run};
use crate::raw::{self, Raw, Told};

const NODE: &str = "west-1";

/// Returns once `NODE` has heard of it.
async fn quota(cluster: &TestCluster, arguments: &str) {
    run(cluster.hopwire(["quota"]).args(arguments.split(' '))).expect_code(0);
    cluster.client_of(NODE).quotas().await.unwrap();
}

fn ask(cluster: &TestCluster, request: &str) -> (Raw, Told) {
    let mut client = Raw::connect(cluster, NODE);
    client.write(request);
    let told = client.read();
    (client, told)
}

#[track_caller]
fn assert_over(Told { status, retry_after, body }: &Told, limit: &str) {
    let said = ["outcome", "code", "limit"].map(|name| body[name].as_str().unwrap_or_default());
    assert_eq!((*status, said), (429, ["aborted", "overloaded", limit]), "{body}");
    assert!(retry_after.is_some() && body["message"].as_str().unwrap().contains("quota"), "{body}");
}

#[tokio::test]
async fn a_member_over_its_fuel_quota_is_refused_all_but_its_resends() {
    let cluster = start_with_mills().await;
    let (bolt, acme) = (cluster.token_for("bolt").await, cluster.token_for("acme").await);
    quota(&cluster, "set bolt --fuel 1000").await;
    let [bolt_client, acme] =
        [&bolt, &acme].map(|token| cluster.client_of(NODE).with_token(token).unwrap());
    let work = json!({"rounds": 100_000});
    let first = committed(bolt_client.send_once("mill:theirs", "grind", &work, "first").await);

    let again = raw::request("POST /v1/objects/mill:theirs/use", &bolt, "{}");
    assert_over(&ask(&cluster, &again).1, "fuel_quota");
    let refused = bolt_client.send_once("mill:theirs", "use", &json!({}), &fresh_key()).await;
    assert!(matches!(&refused, Outcome::Aborted(why) if why.limit.is_some()), "{refused}");
    assert_eq!(cluster.field("mill:theirs", "uses").await, 0);
    let resent = committed(bolt_client.send_once("mill:theirs", "grind", &work, "first").await);
    assert_eq!(resent.history_id, first.history_id);
    for _ in 0..3 {
        committed(acme.send_once("mill:ours", "grind", &work, &fresh_key()).await);
    }

    quota(&cluster, "reset bolt").await;
    committed(bolt_client.send("mill:theirs", "use", &json!({})).await);
}

#[tokio::test]
async fn a_letter_burns_the_fuel_of_the_member_that_caused_it() {
    let cluster = start_with_mills().await;
    let bolt = cluster.token_for("bolt").await;
    quota(&cluster, "set bolt --fuel 500000").await;
    let send = |message, body| {
        raw::request(&format!("POST /v1/objects/mill:theirs/{message}"), &bolt, body)
    };
    // Letters run at the leader, and so do the programs of its own clients.
    let mut client = Raw::connect(&cluster, &cluster.leader_of(Some(0)).await);
    client.write(send("order", r#"{"rounds": 2000000}"#));
    assert_eq!(client.read().status, 200);
    let refused = eventually("a refusal", async || {
        client.write(send("use", "{}"));
        Some(client.read()).filter(|told| told.status != 200)
    });
    let refused = refused.await;
    assert_over(&refused, "fuel_quota");
    assert_eq!(refused.retry_after, Some(4), "only the letter can have cost that much");
}

/// No one controller has counted as much as the quota.
#[tokio::test]
async fn a_storage_quota_holds_for_the_whole_cluster_and_outlasts_it_until_it_is_raised() {
    let (module, cluster) = (compile(MILL), TestCluster::start().await);
    cluster.client.deploy(module).await.unwrap();
    let mills = join_all([0, 1, 2].map(|controller| cluster.id_on(controller, "mill:"))).await;
    let (token, acme) = (cluster.token_for("bolt").await, cluster.token_for("acme").await);
    let [bolt, acme] = [&token, &acme].map(|it| cluster.client_of(NODE).with_token(it).unwrap());
    quota(&cluster, "set bolt --storage 100KB").await;
    let nothing = json!({});
    for mill in &mills {
        cluster.commit(mill, "open", json!({"bytes": 40_000})).await;
        committed(bolt.send_with_key(mill, "use", &nothing, "first").await);
    }
    let stored = async || {
        let stored = cluster.client_of(NODE).quotas().await.ok()?.stored_bytes.remove("bolt");
        stored.filter(|&bytes| bytes > 120_000)
    };
    let before = eventually("the total", stored).await;
    assert!(before < 121_000, "{before}");
    let again = raw::request(&format!("POST /v1/objects/{}/use", mills[0]), &token, "{}");
    let refusal = async || Some(ask(&cluster, &again).1).filter(|told| told.status == 429);
    // The first stop may be on a node that has yet to hear the total.
    let all_have_heard = async || {
        for name in cluster.names() {
            let metrics = cluster.client_of(&name).metrics().await.ok()?;
            metrics.contains("hopwire_members_out_of_storage 1").then_some(())?;
        }
        Some(())
    };
    eventually("every node to know", all_have_heard).await;
    assert_over(&eventually("a refusal", refusal).await, "storage_quota");

    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    eventually("every node to know again", all_have_heard).await;
    assert_eq!(eventually("the total", stored).await, before);
    let refused = eventually("a refusal", refusal).await;
    assert_over(&refused, "storage_quota");
    assert!(refused.body["message"].as_str().unwrap().contains("hopwire quota set --storage"));
    run(&mut cluster.hopwire(["status"]))
        .expect_text("bolt has stored 117.")
        .expect_text("REFUSED");
    run(&mut cluster.hopwire(["quota", "list"])).expect_text("97.7 KiB").expect_text("unlimited");
    committed(bolt.send_with_key(&mills[0], "use", &nothing, "first").await);
    committed(acme.send(&mills[0], "use", &nothing).await);
    assert_eq!(cluster.field(&mills[0], "uses").await, 2);

    quota(&cluster, "set bolt --storage 1MB").await;
    committed(bolt.send(&mills[0], "useLater", &nothing).await);
    let has_grown = async || stored().await.filter(|&bytes| bytes > before + 40_000);
    eventually("its letter to be counted", has_grown).await;
    assert_eq!(audit(&cluster, &[])["replayed"], 9);
}

#[tokio::test]
async fn quotas_of_memory_and_connections_hold_by_default_or_by_name() {
    let cluster = TestCluster::start_small().await;
    let (bolt, acme) = (cluster.token_for("bolt").await, cluster.token_for("acme").await);
    quota(&cluster, "set --connections 2").await;
    quota(&cluster, "set --memory 64KiB").await;
    quota(&cluster, "set acme --connections 9 --memory 1MiB").await;
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    run(&mut cluster.hopwire(["quota", "list"])).expect_text("64.0 KiB").expect_text("acme");
    cluster.client_of(NODE).quotas().await.unwrap();

    let now = |token| raw::request("GET /v1/now", token, "");
    let mut held = Vec::from([&bolt, &bolt, &acme, &acme, &acme].map(|t| ask(&cluster, &now(t))));
    assert!(held.iter().all(|(_, told)| told.status == 200));
    assert_over(&ask(&cluster, &now(&bolt)).1, "connection_quota");

    let padded = format!(r#"{{"to": "account:b", "amount": 1}}{}"#, " ".repeat(100_000));
    let [over, within] = [(0, &bolt), (2, &acme)].map(|(number, token)| {
        held[number].0.write(raw::request("POST /v1/objects/account:a/pay", token, &padded));
        held[number].0.read()
    });
    assert_over(&over, "memory_quota");
    assert_eq!(within.body["code"], "not_found");
    drop(held);
    let has_room = async || (ask(&cluster, &now(&bolt)).1.status == 200).then_some(());
    eventually("room for a connection", has_room).await;
}
