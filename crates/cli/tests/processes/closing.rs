//! `hopwire halt` and `hopwire open`.

use hopwire_check::probe::{MODULE, OPEN, RUN};
use hopwire_client::{Client, Method};
use serde_json::{Value, json};

use crate::harness::{TestCluster, apart, committed, eventually, run};
use crate::letters::time_of;
use crate::members::client_for;

const ACME: &str = "account:main@acme";
const BOLT: &str = "account:main@bolt";

/// The status, outcome and code of one try.
async fn told(client: &Client, method: Method, path: &str, body: Value) -> (u16, Value, Value) {
    let response = client.request(method, path, Some("invoice-1"), body.to_string()).await.unwrap();
    let body: Value = serde_json::from_slice(&response.body).unwrap();
    (response.status, body["outcome"].clone(), body["code"].clone())
}

fn closed() -> (u16, Value, Value) {
    (503, json!("aborted"), json!("closed"))
}

#[tokio::test]
async fn every_node_shuts_members_out_once_halt_returns_and_lets_them_in_once_open_does() {
    let cluster = TestCluster::start().await;
    cluster.commit(ACME, "open", json!({"balance": 100, "firm": "acme"})).await;
    cluster.commit(BOLT, "open", json!({"balance": 0, "firm": "bolt"})).await;
    let token = cluster.token_for("acme").await;
    let auditor = client_for(&cluster, "auditor", "audit").await;
    let (object, pay) = (format!("/v1/objects/{ACME}"), format!("/v1/objects/{ACME}/pay"));
    let payment = json!({"to": BOLT, "amount": 30});

    run(&mut cluster.hopwire(["halt", "--patience=90s"])).expect_code(0);
    for name in cluster.names() {
        let operator = cluster.client_of(&name);
        let member = operator.clone().with_token(&token).unwrap();
        for sender in [&member, &operator] {
            assert_eq!(told(sender, Method::POST, &pay, payment.clone()).await, closed(), "{name}");
        }
        for path in [&object, &format!("{object}/history"), "/v1/programs"] {
            assert_eq!(told(&member, Method::GET, path, Value::Null).await, closed(), "{path}");
        }
        // Tokens can change during a halt, so a member's probe must see that the cluster still serves.
        member.now().await.unwrap();
    }
    assert_eq!(auditor.get(ACME, None).await.unwrap().unwrap().fields["balance"], 100);
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
    run(&mut cluster.hopwire(["status"])).expect_code(0).expect_text("CLOSED");

    run(&mut cluster.hopwire(["open"])).expect_code(0);
    for name in cluster.names() {
        let member = cluster.client_of(&name).with_token(&token).unwrap();
        assert_ne!(told(&member, Method::GET, &object, Value::Null).await, closed(), "{name}");
        assert_ne!(told(&member, Method::POST, &pay, payment.clone()).await, closed(), "{name}");
    }
    let member = cluster.client.clone().with_token(&token).unwrap();
    committed(member.send_once(ACME, "pay", &payment, "invoice-1").await);
    assert_eq!(cluster.field(ACME, "balance").await, 70);
}

#[tokio::test]
async fn a_cluster_can_be_halted_while_a_controller_is_gone() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let payer = cluster.open_account(1, "payer", 100).await;
    let payee = cluster.open_account(2, "payee", 0).await;
    cluster.replicas(0).iter().for_each(|name| cluster.kill(name).unwrap());
    let survivor = cluster.client_of(&cluster.replicas(1)[0]);
    assert!(survivor.halt().await.unwrap().contains(&0));
    run(&mut cluster.hopwire(["halt"])).expect_code(5).expect_text("may still commit");
    let (pay, payment) = (format!("/v1/objects/{payer}/pay"), json!({"to": payee, "amount": 1}));
    assert_eq!(told(&survivor, Method::POST, &pay, payment).await, closed());
}

#[tokio::test]
async fn letters_wait_while_the_cluster_is_closed_even_through_a_power_cut() {
    let cluster = TestCluster::start().await;
    cluster.client.deploy(MODULE).await.unwrap();
    let (from, to) = (cluster.id_on(0, "cell:from").await, cluster.id_on(1, "cell:to").await);
    for cell in [&from, &to] {
        cluster.commit(cell, OPEN, json!({"tag": 0, "steps": []})).await;
    }
    // A line delivers one letter at a time, so most of these are left when it closes.
    let steps = vec![format!("post {to} now append {to}"); 100];
    for tag in 1..=5 {
        cluster.commit(&from, RUN, json!({"tag": tag, "steps": steps})).await;
    }
    let seq = async || cluster.client.get(&to, None).await.unwrap().unwrap().seq;
    let has_settled = async || cluster.client.halt().await.unwrap().is_empty().then_some(());
    let may_yet_end = u64::from(has_settled().await.is_none());
    let at_first_halt = seq().await;
    eventually("every controller to settle", has_settled).await;
    let at_halt = seq().await;
    assert!(at_halt <= at_first_halt + may_yet_end, "only a delivery that had begun may end");
    assert!(at_halt < 450, "too few letters were left to show anything");

    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    let later = time_of(&cluster.client.now().await.unwrap()) + 2_000;
    eventually("cluster time to pass", async || {
        (time_of(&cluster.client.now().await.ok()?) > later).then_some(())
    })
    .await;
    assert_eq!(seq().await, at_halt, "a delivery committed after the halt");

    cluster.client.set_closed(false).await.unwrap();
    eventually("every letter", async || (seq().await == 501).then_some(())).await;
}
