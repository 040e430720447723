//! Every route against every sort of caller.

use std::time::Duration;

use super::*;
use hopwire_machine::clock;

const EVERYONE: &[&str] = &["operator", "auditor", "member"];
const SENDERS: &[&str] = &["operator", "member"];
const AUDITORS: &[&str] = &["operator", "auditor"];
const OPERATORS: &[&str] = &["operator"];
const NO_TOKEN_NEEDED: &[&str] = &[];
/// It takes a join token instead. The tests on real processes try all the others on it.
const JOIN: &str = "POST /v1/join";

/// Deliberately a second copy of the rules: a new route needs a decision in both places.
pub const ADMITTED: &[(&str, &[&str])] = &[
    ("POST /v1/objects/{id}/{message}", SENDERS),
    ("POST /v1/objects/{id}/history", SENDERS),
    ("POST /v1/objects/{id}/owner", SENDERS),
    ("POST /v1/sends", SENDERS),
    ("POST /v1/objects/{id}/queries/{name}", EVERYONE),
    ("GET /v1/objects/{id}", EVERYONE),
    ("GET /v1/objects/{id}/history", EVERYONE),
    ("GET /v1/objects/{id}/history/changes", EVERYONE),
    ("GET /v1/objects/{id}/owner", EVERYONE),
    ("GET /v1/objects/{id}/requests/{key}", EVERYONE),
    ("POST /v1/receipts", EVERYONE),
    ("GET /v1/now", EVERYONE),
    ("GET /v1/programs", EVERYONE),
    ("GET /v1/nodes", EVERYONE),
    ("GET /v1/watch", EVERYONE),
    ("PUT /v1/personal/{person}/{label}", SENDERS),
    ("GET /v1/personal/{person}/{label}/{hash}", SENDERS),
    ("DELETE /v1/personal/{person}", SENDERS),
    ("GET /v1/feed", AUDITORS),
    ("GET /v1/kinds/{kind}/objects", AUDITORS),
    ("GET /v1/controllers", AUDITORS),
    ("GET /v1/scan", AUDITORS),
    ("GET /v1/modules", AUDITORS),
    ("GET /v1/modules/{hash}", AUDITORS),
    ("GET /v1/catalog", OPERATORS),
    ("GET /v1/backup", OPERATORS),
    ("GET /v1/backup/catalog", OPERATORS),
    ("PUT /v1/backup/cut", OPERATORS),
    ("GET /v1/backup/history", AUDITORS),
    ("POST /v1/programs", OPERATORS),
    ("POST /v1/modules/{hash}/rollback", OPERATORS),
    ("PUT /v1/members/{name}", OPERATORS),
    ("PUT /v1/members/{name}/machine", OPERATORS),
    ("DELETE /v1/members/{name}/machine", OPERATORS),
    ("POST /v1/invitations", OPERATORS),
    (JOIN, NO_TOKEN_NEEDED),
    ("PUT /v1/nodes/{name}/drain", OPERATORS),
    ("GET /v1/nodes/{name}/drain", OPERATORS),
    ("DELETE /v1/nodes/{name}/drain", OPERATORS),
    ("POST /v1/controllers/{controller}/split", OPERATORS),
    ("PUT /v1/time/leap", OPERATORS),
    ("PUT /v1/closed", OPERATORS),
    ("GET /v1/eras", AUDITORS),
    ("GET /v1/changes", AUDITORS),
    ("GET /v1/tokens", OPERATORS),
    ("POST /v1/tokens", OPERATORS),
    ("PUT /v1/tokens/{id}/expiry", OPERATORS),
    ("DELETE /v1/tokens/{id}", OPERATORS),
    ("PUT /v1/protocol", OPERATORS),
    ("GET /v1/switches", OPERATORS),
    ("PUT /v1/switches/{name}", OPERATORS),
    ("GET /v1/quotas", OPERATORS),
    ("PUT /v1/quotas", OPERATORS),
    ("PUT /v1/quotas/{member}", OPERATORS),
    ("GET /v1/node", OPERATORS),
    ("GET /v1/cluster", OPERATORS),
    ("GET /v1/placement", OPERATORS),
    ("GET /v1/activity", OPERATORS),
    ("GET /metrics", &["operator", "monitor"]),
    ("GET /healthz", NO_TOKEN_NEEDED),
    ("GET /readyz", NO_TOKEN_NEEDED),
    ("GET /barred", NO_TOKEN_NEEDED),
    ("GET /openapi.json", NO_TOKEN_NEEDED),
    ("GET /", NO_TOKEN_NEEDED),
    ("GET /console/{file}", NO_TOKEN_NEEDED),
    ("PUT /v1/rehearsal/cuts", OPERATORS),
    ("PUT /v1/rehearsal/moves", OPERATORS),
];

/// A node that knows one token of each sort, each spelled like its description.
fn node() -> TestNode {
    let credential = |token: &str, role| Credential {
        hash: Digest::of(token.as_bytes()),
        caller: Caller { role, name: token.into() },
        issued: Time(1),
        expires: if token == "expired" { Time(2) } else { Time::MAX },
        revoked: token == "revoked",
        attributes: None,
    };
    let credentials = vec![
        credential("member", Role::Member),
        credential("auditor", Role::Auditor),
        credential("monitor", Role::Monitor),
        credential("operator", Role::Operator),
        credential("expired", Role::Operator),
        credential("revoked", Role::Operator),
    ];
    TestNode { credentials, rehearsal: true, ..TestNode::answering(Failure::Overloaded(None)) }
}

async fn status(node: &TestNode, line: &str, token: Option<&str>) -> u16 {
    let header = token.map(|token| format!("Bearer {token}"));
    let headers: Vec<_> = header.iter().map(|text| ("authorization", text.as_str())).collect();
    node.ask(&line.replace(['{', '}'], ""), &headers, "").await.status
}

#[tokio::test]
async fn every_route_that_is_served_or_described_has_been_given_a_rule_here() {
    let mut decided: Vec<_> = ADMITTED.iter().map(|(line, _)| line.to_string()).collect();
    let table = routes::table(true).into_iter();
    let mut served: Vec<_> =
        table.map(|route| format!("{} {}", route.method, route.path)).collect();
    decided.sort();
    served.sort();
    assert_eq!(served, decided);
    let description = node().ask("GET /openapi.json", &[], "").await.body;
    for (path, methods) in description["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            assert!(decided.contains(&format!("{} {path}", method.to_uppercase())), "{path}");
        }
    }
    for route in routes::table(true).iter().filter(|route| route.path.starts_with("/v1/")) {
        assert!(description["paths"].get(route.path).is_some(), "{} is not described", route.path);
    }
}

#[tokio::test]
async fn no_guarded_route_takes_a_missing_forged_expired_or_revoked_token() {
    let node = node();
    for (line, admitted) in ADMITTED.iter().filter(|(line, _)| *line != JOIN) {
        for token in [None, Some(""), Some("forged"), Some("expired"), Some("revoked")] {
            let is_refused = status(&node, line, token).await == 401;
            assert_eq!(is_refused, !admitted.is_empty(), "{line} with {token:?}");
        }
    }
}

#[tokio::test]
async fn each_route_admits_its_roles_and_no_other() {
    let node = node();
    for (line, admitted) in ADMITTED.iter().filter(|(_, admitted)| !admitted.is_empty()) {
        for role in EVERYONE.iter().chain(&["monitor"]) {
            let status = status(&node, line, Some(role)).await;
            assert_eq!(status == 403, !admitted.contains(role), "{line} for {role}: {status}");
            assert_ne!(status, 401, "{line} for {role}");
        }
    }
}

#[tokio::test]
async fn a_node_out_of_touch_serves_only_diagnosis_and_in_the_end_only_to_its_founder() {
    let aged = TestNode { touched: Some(clock::now() - Duration::from_secs(2)), ..node() };
    let (read, diagnose) = ("GET /v1/objects/a:b/owner", "GET /v1/cluster");
    assert_eq!(status(&node(), read, Some("member")).await, 200);
    for token in ["member", "auditor", "operator", "sesame", "forged"] {
        assert_eq!(status(&aged, read, Some(token)).await, 503, "{token}");
    }
    assert_eq!(status(&aged, diagnose, Some("operator")).await, 429);
    assert_eq!(status(&aged, diagnose, Some("revoked")).await, 401);
    assert_eq!(status(&aged, "GET /metrics", Some("monitor")).await, 200);
    let never = TestNode { touched: None, ..node() };
    assert_eq!(status(&never, diagnose, Some("operator")).await, 503);
    assert_eq!(status(&never, diagnose, Some("sesame")).await, 429);
}

#[tokio::test]
async fn the_founding_token_can_be_revoked() {
    let mut node = node();
    let revoked = node.credentials.last().unwrap().clone();
    node.credentials.push(Credential { hash: Digest::of(b"sesame"), ..revoked });
    assert_eq!(status(&node, "GET /v1/cluster", Some("sesame")).await, 401);
}
