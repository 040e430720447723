//! Every route against every scope, and what a scoped token may issue.

use hopwire_model::TokenAttributes;
use hopwire_protocol::{Query, SCAN_PAGE_BYTES, Scan};

use super::access::ADMITTED;
use super::*;

/// Each is tried on objects of the kind `a`, and with the message `pay` where a route takes one.
const SCOPES: &[&str] = &[
    "send",
    "send:a",
    "send:a.pay",
    "send:a.pays",
    "send:ab",
    "send:b.pay",
    "read",
    "read:a",
    "read:ab",
    "list",
    "list:a",
    "list:ab",
    "changes",
    "audit",
    "backup",
    "status",
    "operate",
    "deploy",
    "tokens",
    "personal",
];
const SEND: &[&str] = &["send", "send:a"];
const READ: &[&str] = &["read", "read:a", "audit", "backup"];
const AUDIT: &[&str] = &["audit", "backup"];
const MODULES: &[&str] = &["audit", "backup", "deploy"];
const STATUS: &[&str] = &["status", "operate"];
const NONE: &[&str] = &[];

/// Deliberately a second copy: a new route needs a decision in both places.
const ENOUGH: &[(&str, &[&str])] = &[
    ("POST /v1/objects/{id}/{message}", &["send", "send:a", "send:a.pay"]),
    ("POST /v1/objects/{id}/history", SEND),
    ("POST /v1/objects/{id}/owner", SEND),
    ("POST /v1/sends", &["send", "send:a", "send:a.pay", "send:a.pays", "send:ab", "send:b.pay"]),
    ("POST /v1/objects/{id}/queries/{name}", READ),
    ("GET /v1/objects/{id}", READ),
    ("GET /v1/objects/{id}/history", READ),
    ("GET /v1/objects/{id}/history/changes", READ),
    ("GET /v1/objects/{id}/owner", READ),
    ("GET /v1/objects/{id}/requests/{key}", READ),
    ("POST /v1/receipts", &["read", "read:a", "read:ab", "audit", "backup"]),
    ("GET /v1/watch", READ),
    ("GET /v1/kinds/{kind}/objects", &["read", "read:a", "list", "list:a", "audit", "backup"]),
    ("GET /v1/now", SCOPES),
    ("GET /v1/programs", SCOPES),
    ("GET /v1/nodes", SCOPES),
    ("GET /v1/catalog", SCOPES),
    ("PUT /v1/personal/{person}/{label}", &["personal"]),
    ("GET /v1/personal/{person}/{label}/{hash}", &["personal"]),
    ("DELETE /v1/personal/{person}", &["personal"]),
    ("GET /v1/feed", AUDIT),
    ("GET /v1/controllers", AUDIT),
    ("GET /v1/scan", AUDIT),
    ("GET /v1/eras", AUDIT),
    ("GET /v1/backup/history", AUDIT),
    ("GET /v1/changes", &["changes", "audit", "backup"]),
    ("GET /v1/modules", MODULES),
    ("GET /v1/modules/{hash}", MODULES),
    ("GET /v1/backup", &["backup"]),
    ("GET /v1/backup/catalog", &["backup"]),
    ("PUT /v1/backup/cut", &["backup"]),
    ("POST /v1/programs", &["deploy"]),
    ("POST /v1/modules/{hash}/rollback", &["deploy"]),
    ("PUT /v1/members/{name}", NONE),
    ("PUT /v1/members/{name}/machine", NONE),
    ("DELETE /v1/members/{name}/machine", NONE),
    ("POST /v1/invitations", NONE),
    ("PUT /v1/tokens/{id}/expiry", NONE),
    ("GET /v1/tokens", &["tokens"]),
    ("POST /v1/tokens", &["tokens"]),
    ("DELETE /v1/tokens/{id}", &["tokens"]),
    ("PUT /v1/nodes/{name}/drain", &["operate"]),
    ("DELETE /v1/nodes/{name}/drain", &["operate"]),
    ("POST /v1/controllers/{controller}/split", &["operate"]),
    ("PUT /v1/time/leap", &["operate"]),
    ("PUT /v1/closed", &["operate"]),
    ("PUT /v1/protocol", &["operate"]),
    ("PUT /v1/switches/{name}", &["operate"]),
    ("PUT /v1/quotas", &["operate"]),
    ("PUT /v1/quotas/{member}", &["operate"]),
    ("PUT /v1/rehearsal/cuts", &["operate"]),
    ("PUT /v1/rehearsal/moves", &["operate"]),
    ("GET /v1/nodes/{name}/drain", STATUS),
    ("GET /v1/switches", STATUS),
    ("GET /v1/quotas", STATUS),
    ("GET /v1/node", STATUS),
    ("GET /v1/cluster", STATUS),
    ("GET /v1/placement", STATUS),
    ("GET /v1/activity", STATUS),
    ("GET /metrics", STATUS),
];

/// Its token is `token`, and its name is `acme`.
pub fn scoped(token: &str, role: Role, scopes: &str) -> Credential {
    let scopes = Some(scopes.split(',').map(|scope| scope.parse().unwrap()).collect());
    Credential {
        hash: Digest::of(token.as_bytes()),
        caller: Caller { role, name: "acme".into() },
        issued: Time(1),
        expires: Time(1_000_000_000_000),
        revoked: false,
        attributes: Some(TokenAttributes { scopes, ..TokenAttributes::default() }.into()),
    }
}

async fn ask_as(node: &TestNode, token: &str, line: &str, body: Value) -> Told {
    let headers = [("authorization", &*format!("Bearer {token}")), KEY];
    node.ask(line, &headers, &body.to_string()).await
}

#[tokio::test]
async fn each_route_admits_its_scopes_and_no_scope_widens_a_role() {
    for (route, roles) in ADMITTED.iter().filter(|(_, roles)| !roles.is_empty()) {
        let enough = ENOUGH.iter().find(|(decided, _)| decided == route);
        let (_, enough) = enough.unwrap_or_else(|| panic!("say which scopes may {route}"));
        let line = route.replace("objects/{id}", "objects/a:x").replace("{message}", "pay");
        let line = line.replace("{kind}/objects", "a/objects?index=i").replace(['{', '}'], "");
        let line = line.replace("/watch", "/watch?kinds=a&member=acme");
        for role in [Role::Operator, Role::Auditor, Role::Member, Role::Monitor] {
            let is_for_all =
                route.contains("/v1/kinds") && role == Role::Member || *enough == ["tokens"];
            for scope in SCOPES {
                let credentials = vec![scoped("t", role, scope)];
                let failing = TestNode::answering(Failure::Overloaded(None));
                let node = TestNode { credentials, rehearsal: true, ..failing };
                let told = ask_as(&node, "t", &line, Value::Null).await;
                let expected =
                    match (is_for_all || roles.contains(&role.name()), enough.contains(scope)) {
                        (false, _) => Some("forbidden"),
                        (true, false) => Some("out_of_scope"),
                        (true, true) => None,
                    };
                let refusal =
                    told.body["code"].as_str().filter(|_| matches!(told.status, 401 | 403));
                assert_eq!(refusal, expected, "{line} for the {role:?} with {scope}");
            }
        }
    }
}

#[tokio::test]
async fn a_kind_is_checked_as_the_handler_will_read_it() {
    let credentials = vec![scoped("t", Role::Operator, "read:a,send:a.pay")];
    let node = TestNode { credentials, ..TestNode::answering(Failure::Overloaded(None)) };
    for (line, code) in [
        ("GET /v1/objects/%62:x", "out_of_scope"),
        ("GET /v1/objects/%61%3Ax", "overloaded"),
        ("GET /v1/objects/a:x%2F..%2Fb:x", "invalid_id"),
        ("GET /v1/objects/%ff", "invalid_id"),
        ("GET /v1/kinds/a:b/objects", "out_of_scope"),
        ("GET /v1/kinds/%1b%0a/objects", "out_of_scope"),
        ("GET /v1/watch?member=m&kinds=a,%20b", "out_of_scope"),
        ("POST /v1/objects/a:x/pay%20", "out_of_scope"),
        ("POST /v1/objects/a:x/Pay%1b", "out_of_scope"),
    ] {
        let Told { body, .. } = ask_as(&node, "t", line, json!({})).await;
        assert_eq!(body["code"], code, "{line}");
        assert!(!body["message"].as_str().unwrap().contains(char::is_control), "{body}");
    }
    assert_eq!(ask_as(&node, "t", "HEAD /v1/objects/b:x", json!({})).await.status, 403);
}

#[tokio::test]
async fn each_of_many_sends_is_checked_by_its_own_token() {
    let credentials =
        vec![scoped("bureau", Role::Member, "send:a.pay"), scoped("firm", Role::Member, "send:b")];
    let node = TestNode { credentials, ..TestNode::answering(Failure::KeyReused) };
    let sends = json!({"sends": [
        {"object": "a:x", "message": "pay", "key": "1"},
        {"object": "a:x", "message": "close", "key": "2"},
        {"object": "b:x", "message": "pay", "key": "3"},
        {"object": "b:x", "message": "pay", "key": "4", "token": "firm"},
        {"object": "a:x", "message": "pay", "key": "5", "token": "firm"},
    ]});
    let told = ask_as(&node, "bureau", "POST /v1/sends", sends).await;
    let answers = told.body["answers"].as_array().unwrap();
    let (reached_the_node, refused) = ("key_reused", "out_of_scope");
    assert_eq!(
        Vec::from_iter(answers.iter().map(|answer| &answer["code"])),
        [reached_the_node, refused, refused, reached_the_node, refused],
        "{answers:?}"
    );
}

fn application(role: &str, name: &str, more: Value) -> Value {
    let mut all = json!({"role": role, "names": [name]});
    all.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    all
}

#[tokio::test]
async fn a_bad_application_is_refused_and_never_gives_a_token_without_scopes() {
    let node = TestNode::new(Answer::Directory(Ok(())));
    let too_many = Vec::from_iter((0..200).map(|number| format!("read:k{number}")));
    for (role, name, more, words) in [
        ("member", "acme", json!({"may": []}), "at least one"),
        ("member", "acme", json!({"may": null}), "null"),
        ("member", "acme", json!({"may": "read"}), "sequence"),
        ("member", "acme", json!({"may": [""]}), "is not a scope"),
        ("member", "acme", json!({"may": ["read", "sned"]}), "\"sned\" is not a scope"),
        ("member", "acme", json!({"may": too_many}), "1024 bytes"),
        ("member", "acme", json!({"may": ["deploy"]}), "only narrow"),
        ("auditor", "anna", json!({"may": ["send:a"]}), "only narrow"),
        ("operator", "operator", json!({"may": ["read"]}), "another name"),
        ("member", "acme", json!({"subject": ""}), "a subject"),
        ("member", "acme", json!({"subject": "u\n1"}), "a subject"),
        ("member", "acme", json!({"subject": "u".repeat(256)}), "a subject"),
    ] {
        let Told { body, .. } =
            ask_as(&node, "sesame", "POST /v1/tokens", application(role, name, more)).await;
        assert_eq!(body["code"], "invalid_arguments", "{words}");
        assert!(body["message"].as_str().unwrap().contains(words), "{body}");
    }
    let untidy = application("member", "acme", json!({"may": ["read", " send:a ", "read"]}));
    let told = ask_as(&node, "sesame", "POST /v1/tokens", untidy).await;
    assert_eq!(told.body["tokens"][0]["may"], json!(["read", "send:a"]));
}

#[tokio::test]
async fn a_scoped_token_issues_nothing_wider_or_longer_lived_or_for_another() {
    let mut parent = scoped("t", Role::Operator, "read:a,send:a.pay,tokens");
    Arc::make_mut(parent.attributes.as_mut().unwrap()).subject = Some("u-1".into());
    let node = TestNode { credentials: vec![parent], ..TestNode::new(Answer::Directory(Ok(()))) };
    let issue = async |role, name, more| {
        ask_as(&node, "t", "POST /v1/tokens", application(role, name, more)).await.body
    };
    for (role, name, more) in [
        ("operator", "acme", json!({})),
        ("operator", "acme", json!({"may": ["read"]})),
        ("operator", "acme", json!({"may": ["list:a", "send:a"]})),
        ("operator", "acme", json!({"may": ["tokens"]})),
        ("operator", "acme", json!({"may": ["read:a"], "subject": "u-2"})),
        ("operator", "acme", json!({"may": ["read:a"], "expires_in_seconds": 1001})),
        ("operator", "acme", json!({"may": ["read:a"], "expires_in_seconds": u64::MAX})),
        ("operator", "acme", json!({"may": ["read:a"], "names": ["acme", "bolt"]})),
        ("member", "acme", json!({"may": ["read:a"]})),
    ] {
        assert_eq!(issue(role, name, more.clone()).await["code"], "out_of_scope", "{more}");
    }
    let crowd = json!({"may": ["read:a"], "names": vec!["acme"; 21]});
    assert_eq!(issue("operator", "acme", crowd).await["code"], "too_large");
    let issued = issue("operator", "acme", json!({"may": ["list:a"]})).await;
    let child = &issued["tokens"][0];
    assert_eq!(child["parent"], hopwire_directory::token_id(&Digest::of(b"t")));
    assert_eq!([&child["subject"], &child["expires"]], ["u-1", "1970-01-01T00:16:40Z"]);
}

#[tokio::test(start_paused = true)]
async fn no_token_has_attributes_until_the_upgrade_is_finished() {
    let mut node = holdings::Node::new();
    let upgrading = Catalog::new(example().placement().into()).founded_at(26);
    *node.script.catalog.lock() = upgrading.into();
    for more in [json!({"may": ["read"]}), json!({"subject": "u-1"})] {
        let body = Body::from(application("member", "acme", more).to_string());
        let request = Request::post("/v1/tokens").header(TOKEN.0, TOKEN.1).body(body).unwrap();
        let service = TowerToHyperService::new(routes::router(node.api.clone()));
        let call = tokio::spawn(service.call(request));
        while let Some((asked, reply)) = node.asked().await {
            assert!(matches!(asked, Asked::Refresh), "the directory was given a command");
            reply.answer(Answer::Directory(Ok(())));
        }
        assert_eq!(call.await.unwrap().unwrap().status(), 409);
    }
}

#[tokio::test(start_paused = true)]
async fn a_firms_requests_about_tokens_go_to_the_directory_one_at_a_time() {
    let mut node = holdings::Node::new();
    *node.script.catalog.lock() = catalog_with(vec![scoped("t", Role::Member, "tokens")]);
    let calls = [(); 3].map(|()| node.call("t", "GET /v1/tokens"));
    for _ in &calls {
        let (_, reply) = node.asked().await.unwrap();
        assert!(node.asked().await.is_none());
        reply.answer(Answer::Directory(Ok(())));
    }
    for call in calls {
        assert_eq!(call.await.unwrap().status(), 200);
    }
}

#[test]
fn a_scoped_operator_is_held_to_its_quota_of_memory() {
    let catalog = catalog_with(vec![scoped("t", Role::Operator, "read")]);
    let fits = |name: &str| {
        let (all, role) = (RequestMemory::new(1 << 30), Role::Operator);
        let own = all.reserve(&Caller { role, name: name.into() }, &catalog).unwrap();
        own.make_room_for(catalog.default_quotas().memory_bytes as usize * 2).is_ok()
    };
    assert_eq!([fits("acme"), fits("olga")], [false, true]);
}

/// With small pages, a following backup falls ever further behind a busy controller.
#[tokio::test(start_paused = true)]
async fn a_token_for_backups_gets_pages_as_large_as_any_operators() {
    let mut node = super::holdings::Node::new();
    let tokens = [("copier", Role::Operator, "backup"), ("auditor", Role::Auditor, "audit")];
    let catalog = catalog_with(tokens.map(|(token, role, may)| scoped(token, role, may)).into());
    *node.script.catalog.lock() = catalog.clone();
    let placement = catalog.placement();
    let own = placement.controllers().find(|&it| placement.replicas(it).hosts(node.api.me));
    let (keys, after) = (placement.range(own.unwrap()), "0".repeat(32));
    let (first, last) = (keys.first.0, keys.last.0);
    let line = format!("GET /v1/backup/history?first={first}&last={last}&after={after}");
    for (token, expected) in
        [("sesame", Scan::BYTES_MAX), ("copier", Scan::BYTES_MAX), ("auditor", SCAN_PAGE_BYTES)]
    {
        let _call = node.call(token, &line);
        let (asked, _) = node.asked().await.unwrap();
        let Asked::Read { query: Query::Scan(_, Scan::Stretch { bytes, .. }), .. } = asked else {
            panic!("{asked:?}")
        };
        assert_eq!(bytes, expected, "{token}");
    }
}

/// Otherwise a follower's cut would take a round trip for every few ranges.
#[tokio::test(start_paused = true)]
async fn a_backups_ranges_wait_for_their_fresh_cuts_together() {
    let mut node = super::holdings::Node::new();
    let line = format!("GET /v1/backup/history?first=0&last=1&after={}", "0".repeat(32));
    let _calls = Vec::from_iter((0..20).map(|_| node.call("sesame", &line)));
    let mut unanswered = Vec::new();
    for _ in 0..20 {
        unanswered.push(node.asked().await.expect("it waits for an earlier one"));
    }
}
