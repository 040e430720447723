//! Rival firms on one cluster.

use std::io::Write;
use std::net::TcpStream;

use hopwire_client::{Client, Method, Outcome, Page};
use serde_json::{Value, json};

use crate::harness::{TestCluster, apart, committed, eventually, run};

const ACME: &str = "account:main@acme";
const BOLT: &str = "account:main@bolt";

pub async fn client_for(cluster: &TestCluster, role: &str, name: &str) -> Client {
    let issued = cluster.client.issue_tokens(role, &[name], None).await.unwrap();
    // Not the node that issued it, which would have no need to ask the directory.
    cluster.client_of("north-2").with_token(&issued[0].token).unwrap()
}

async fn firm_with_account(cluster: &TestCluster, firm: &str) -> Client {
    let opening = json!({"balance": 100, "firm": firm});
    cluster.commit(&format!("account:main@{firm}"), "open", opening).await;
    client_for(cluster, "member", firm).await
}

/// The status and the whole body, without the id and the identifiers, which must differ.
async fn told(client: &Client, method: Method, id: &str, rest: &str) -> (u16, Value) {
    let path = format!("/v1/objects/{id}{rest}");
    let response = client.request(method, &path, Some("peek"), "").await.unwrap();
    let text = String::from_utf8_lossy(&response.body).replace(id, "ID");
    let mut body: Value = serde_json::from_str(&text).unwrap();
    body.as_object_mut().unwrap().retain(|name, _| name != "at" && name != "history_id");
    (response.status, body)
}

async fn status_of_owner(client: &Client) -> u16 {
    client.request(Method::GET, "/v1/objects/a:b/owner", None, "").await.unwrap().status
}

#[tokio::test]
async fn a_firm_pays_from_its_own_account_and_cannot_tell_anothers_from_nothing() {
    let cluster = TestCluster::start().await;
    let acme = firm_with_account(&cluster, "acme").await;
    let bolt = firm_with_account(&cluster, "bolt").await;
    let payment = json!({"to": BOLT, "amount": 30});
    let paid = committed(acme.send_once(ACME, "pay", &payment, "invoice-1").await);
    assert_eq!(acme.get(ACME, None).await.unwrap().unwrap().fields["balance"], 70);
    assert_eq!(bolt.history(BOLT, None).await.unwrap().len(), 2);
    assert!(acme.receipt(ACME, "invoice-1").await.unwrap().is_some());

    let pinned = format!("?at={}", paid.history_id);
    for (method, rest) in [
        (Method::GET, ""),
        (Method::GET, &pinned),
        (Method::GET, "/history"),
        (Method::GET, &format!("/history{pinned}")),
        (Method::GET, "/requests/invoice-1"),
        (Method::POST, "/statement"),
        (Method::POST, "/freeze"),
    ] {
        let absent = told(&bolt, method.clone(), "account:none@acme", rest).await;
        assert_eq!(told(&bolt, method, ACME, rest).await, absent, "{rest}");
    }
    assert_eq!(bolt.send_once(ACME, "pay", &payment, "invoice-1").await.code(), Some("not_found"));
    let minted = bolt.send("account:more@bolt", "open", &json!({"balance": 1})).await;
    assert!(matches!(minted, Outcome::Rejected(problem) if problem.code == "forbidden"));

    let auditor = client_for(&cluster, "auditor", "acme").await;
    assert_eq!(auditor.history(BOLT, None).await.unwrap().len(), 2);
    assert_eq!(auditor.send(ACME, "pay", &payment).await.code(), Some("forbidden"));
    assert_eq!(cluster.field(ACME, "balance").await, 70);
}

/// Nothing proves that a module was instrumented, so it matters who can bring one.
#[tokio::test]
async fn nobody_but_an_operator_can_give_a_node_a_module() {
    let cluster = TestCluster::start().await;
    let modules =
        async || cluster.client.request(Method::GET, "/v1/modules", None, "").await.unwrap().body;
    let (before, module) = (modules().await, hopwire_check::probe::MODULE);
    let stranger = cluster.client_of("north-2").with_token("forged").unwrap();
    let [member, auditor] =
        ["member", "auditor"].map(|role| client_for(&cluster, role, "operator"));
    for (client, status) in [(stranger, 401), (member.await, 403), (auditor.await, 403)] {
        let response = client.request(Method::POST, "/v1/programs", None, module).await;
        assert_eq!(response.unwrap().status, status);
    }
    assert_eq!(modules().await, before);
    cluster.client.deploy(module).await.unwrap();
    assert_ne!(modules().await, before);
}

#[tokio::test]
async fn each_owner_of_an_object_sees_its_own_time_and_no_other() {
    let cluster = TestCluster::start_with_probe().await;
    let acme = client_for(&cluster, "member", "acme").await;
    let bolt = client_for(&cluster, "member", "bolt").await;
    let deed = "deed:farm@acme";
    let seen_by = async |firm: &Client, at: Option<&str>| -> Vec<u64> {
        firm.history(deed, at).await.unwrap().iter().map(|entry| entry.seq).collect()
    };
    let claimed = committed(acme.send(deed, "claim", &json!({})).await).history_id;
    committed(acme.send(deed, "give", &json!({"to": "bolt"})).await);
    assert_eq!((seen_by(&acme, None).await, seen_by(&bolt, None).await), (vec![], vec![2]));
    assert_eq!(acme.send(deed, "burn", &json!({})).await.code(), Some("not_found"));

    assert!(acme.get(deed, Some(&claimed)).await.unwrap().is_some());
    assert!(bolt.get(deed, Some(&claimed)).await.unwrap().is_none());
    assert_eq!(seen_by(&acme, Some(&claimed)).await, [1]);
    let first = bolt.history_page(deed, Page { limit: Some(1), ..Page::default() }).await;
    assert_eq!(first.unwrap()[0].seq, 2);

    committed(bolt.send(deed, "burn", &json!({})).await);
    assert_eq!(seen_by(&bolt, None).await, [2, 3]);
    for (method, rest) in [(Method::GET, ""), (Method::GET, "/history"), (Method::POST, "/burn")] {
        let absent = told(&acme, method.clone(), "deed:none@acme", rest).await;
        assert_eq!(told(&acme, method, deed, rest).await, absent, "{rest}");
    }
}

#[tokio::test]
async fn a_span_of_history_has_its_owners_entries_though_it_ends_while_another_had_the_object() {
    let (cluster, deed) = (TestCluster::start_with_probe().await, "deed:farm@acme");
    let acme = client_for(&cluster, "member", "acme").await;
    let bolt = client_for(&cluster, "member", "bolt").await;
    committed(acme.send(deed, "claim", &json!({})).await);
    let lent = committed(acme.send(deed, "give", &json!({"to": "bolt"})).await).history_id;
    let back = committed(bolt.send(deed, "give", &json!({"to": "acme"})).await).history_id;
    for (firm, seq, at) in [(acme, 1, &back), (bolt, 2, &lent)] {
        let path = format!("/v1/objects/{deed}/history?to={lent}&at={back}");
        let page = firm.request(Method::GET, &path, None, "").await.unwrap().body;
        let page: serde_json::Value = serde_json::from_slice(&page).unwrap();
        let seen = Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| &it["seq"]));
        assert_eq!((seen, &page["at"]), (vec![&json!(seq)], &json!(at)));
    }
}

#[tokio::test]
async fn tokens_are_issued_listed_expired_and_revoked_by_command_and_never_stored() {
    let cluster = TestCluster::start().await;
    let token = |arguments: &[&str]| run(cluster.hopwire(["token"]).args(arguments));
    let issued = token(&["issue", "member", "acme", "bolt", "--json"]).expect_code(0).json();
    let [acme, bolt] = [0, 1].map(|index| {
        ["id", "token"].map(|part| issued["tokens"][index][part].as_str().unwrap().to_owned())
    });
    token(&["issue", "member", "acme@bolt"]).expect_code(2);
    token(&["expire", &acme[0]]).expect_code(0).expect_text("expired");
    token(&["revoke", &bolt[0]]).expect_code(0).expect_text("revoked");
    let listed = token(&["list", "--json"]).expect_code(0).json();
    let states = [0, 1, 2].map(|index| listed["tokens"][index]["state"].as_str().unwrap());
    assert_eq!(states, ["valid", "expired", "revoked"]);
    token(&["revoke", listed["tokens"][0]["id"].as_str().unwrap()]).expect_code(2);

    for [_, secret] in [acme, bolt] {
        for name in cluster.names() {
            let client = cluster.client_of(&name).with_token(&secret).unwrap();
            eventually("a 401", async || (status_of_owner(&client).await == 401).then_some(()))
                .await;
        }
        let mut search = std::process::Command::new("grep");
        search.args(["-rqF", &secret]).arg(cluster.folder().path());
        cluster.while_paused(&cluster.names(), async { run(&mut search) }).await.expect_code(1);
    }
}

#[tokio::test]
async fn a_node_cut_off_from_the_directory_stops_honouring_a_token_that_was_revoked() {
    let cluster = TestCluster::start().await;
    let issued = cluster.client.issue_tokens("member", &["acme"], None).await.unwrap().remove(0);
    let acme = cluster.client_of("north-2").with_token(&issued.token).unwrap();
    assert_eq!(status_of_owner(&acme).await, 200);
    cluster.isolate(&["east-2", "west-2", "north-2"]).await;
    cluster.client_of("east-1").revoke_token(&issued.about.id).await.unwrap();
    eventually("a 503", async || (status_of_owner(&acme).await == 503).then_some(())).await;

    cluster.heal().await;
    eventually("a 401", async || (status_of_owner(&acme).await == 401).then_some(())).await;
}

#[tokio::test]
async fn a_node_that_has_just_lost_the_directory_calls_no_new_token_unknown() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    cluster.sever("north-4", &["east-1", "west-1", "north-1"]).await;
    let issuer = cluster.client_of("east-1");
    let issued = issuer.issue_tokens("member", &["acme"], None).await.unwrap().remove(0);
    let acme = cluster.client_of("north-4").with_token(&issued.token).unwrap();
    // The later two wait for the enquiry that the first has begun.
    let ask = || status_of_owner(&acme);
    assert_eq!(tokio::join!(ask(), ask(), ask()), (503, 503, 503));
}

#[tokio::test]
async fn a_firm_whose_large_bodies_never_end_is_turned_away_before_it_crowds_out_another() {
    let cluster = TestCluster::start().await;
    let acme = firm_with_account(&cluster, "acme").await;
    let issued = cluster.client.issue_tokens("member", &["bolt"], None).await.unwrap().remove(0);
    let bolt = cluster.client_of("north-2").with_token(&issued.token).unwrap();
    assert_eq!(status_of_owner(&bolt).await, 200);
    // Between them these ask for every place that a node has, to the last one.
    let stall = |body_bytes: usize| {
        let url = cluster.manifest().node("north-2").unwrap().url.clone();
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let (token, body) = (&issued.token, " ".repeat(body_bytes));
        let head = format!("authorization: Bearer {token}\r\ncontent-length: 262144");
        let request = format!("POST /v1/objects/{BOLT}/pay HTTP/1.1\r\n{head}\r\n\r\n{body}");
        drop(socket.write_all(request.as_bytes()));
        socket
    };
    let mut stalled: Vec<_> = (0..540).map(|_| stall(250_000)).collect();
    eventually("the firm to be turned away", async || {
        stalled.extend((0..20).map(|_| stall(0)));
        let read = bolt.request(Method::GET, "/v1/now", None, "").await.unwrap();
        (read.status == 429).then_some(())
    })
    .await;
    let read = acme.request(Method::GET, &format!("/v1/objects/{ACME}"), None, "").await;
    assert_eq!(read.unwrap().status, 200);
}

#[tokio::test]
async fn a_firm_is_told_that_an_answer_is_from_a_receipt_only_when_it_is() {
    let cluster = TestCluster::start().await;
    cluster.commit(ACME, "open", json!({"balance": 100, "firm": "acme"})).await;
    let issued = cluster.client.issue_tokens("member", &["acme"], None).await.unwrap();
    let mut send = cluster.hopwire(["send", ACME, "pay", "amount=1", "--key", "invoice-1"]);
    send.arg(format!("to={ACME}")).env("HOPWIRE_TOKEN", &issued[0].token);
    let first = run(&mut send).expect_code(0).stdout;
    assert!(!first.contains("receipt") && !first.contains("ran at"), "{first}");
    run(&mut send).expect_code(0).expect_text("answered from its receipt");
}

#[tokio::test]
async fn operators_and_auditors_find_a_firms_receipt_by_its_name_and_a_rival_cannot() {
    let cluster = TestCluster::start().await;
    let acme = firm_with_account(&cluster, "acme").await;
    let bolt = firm_with_account(&cluster, "bolt").await;
    // Callers of different roles may have one name.
    let (auditor, operator) = (
        client_for(&cluster, "auditor", "acme").await,
        client_for(&cluster, "operator", "acme").await,
    );
    let payment = json!({"to": BOLT, "amount": 1});
    let paid = committed(acme.send_with_key(ACME, "pay", &payment, "k").await).history_id;
    let found = async |asker: &Client, role| {
        let receipt = asker.receipt_of(role, "acme", ACME, "k").await.unwrap();
        receipt.map(|it| committed(it).history_id)
    };
    for asker in [&acme, &auditor, &operator] {
        assert_eq!(found(asker, "member").await.as_ref(), Some(&paid));
    }
    let ask = async |asker, rest| told(asker, Method::GET, ACME, rest).await;
    assert_eq!(ask(&auditor, "/requests/k?caller=acme").await.0, 200);
    let (status, own) = ask(&operator, "/requests/k").await;
    assert!(status == 404 && own["message"].as_str().unwrap().contains("?caller="), "{own}");
    for mistake in ["/requests/k?calle=acme", "/requests/k?caller=", "/requests/k?role=member"] {
        assert_eq!(ask(&operator, mistake).await.0, 400, "{mistake}");
    }

    let again = committed(operator.send_with_key(ACME, "pay", &payment, "k").await).history_id;
    assert_eq!(found(&auditor, "operator").await, Some(again));
    assert_eq!(ask(&acme, "/requests/k?caller=acme&role=operator").await.0, 403);
    let refusal = ask(&bolt, "/requests/k?caller=acme").await;
    assert_eq!((refusal.0, &refusal), (403, &ask(&bolt, "/requests/k?caller=nobody").await));
}
