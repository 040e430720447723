//! A node's log says who changed what and who failed to get in, and gives no secret away.

use hopwire_client::{Method, Quotas};
use hopwire_local::TALLYHALL;

use crate::harness::TestCluster;

const NODE: &str = "north-1";

#[tokio::test]
async fn changes_and_failed_logins_are_logged_with_who_and_where() {
    let cluster = TestCluster::start_small().await;
    let olga = cluster.client.issue_tokens("operator", &["olga"], None).await.unwrap().remove(0);
    let client = |token| cluster.client_of(NODE).with_token(token).unwrap();
    let operator = client(&olga.token);
    let module = operator.deploy(TALLYHALL).await.unwrap().hash;
    let acme = operator.issue_tokens("member", &["acme"], None).await.unwrap().remove(0);
    let quotas = Quotas { connections: Some(7), ..Quotas::default() };
    operator.set_quotas(Some("acme"), quotas).await.unwrap();
    operator.revoke_token(&acme.about.id).await.unwrap();
    let (revoked, guessing) = (client(&acme.token), client("a-guess"));
    for stranger in [&guessing].into_iter().chain([&revoked; 200]) {
        assert_eq!(stranger.request(Method::GET, "/v1/now", None, "").await.unwrap().status, 401);
    }

    let (log, id) = (cluster.log_of(NODE), &acme.about.id);
    for words in [
        [&format!("deployed module {module}"), "olga"],
        [&format!("issued token {id} of the member acme"), &olga.about.id],
        [&format!("revoked token {id} of the member acme"), "olga"],
        ["set the quotas of acme", r#""connections":7"#],
        ["failed login", "does not know that token"],
        ["failed login", id],
    ] {
        let says = |line: &str| words.iter().chain(&["127.0.0.1"]).all(|word| line.contains(word));
        assert!(log.lines().any(says), "no line has {words:?} in\n{log}");
    }
    assert!(log.matches("failed login").count() < 100, "{log}");
    assert!([&olga.token, &acme.token, "a-guess"].iter().all(|secret| !log.contains(secret)));
}
