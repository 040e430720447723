//! Many receipts in one request.

use hopwire_model::HistoryId;
use hopwire_protocol::Found;

use super::holdings::Node;
use super::scopes::scoped;
use super::*;

const ROUTE: &str = "POST /v1/receipts";

fn absent() -> Answer {
    Answer::Found { at: HistoryId::default(), found: Found::Receipt(None) }
}

fn codes(body: &Value) -> Value {
    body["answers"].as_array().unwrap().iter().map(|answer| answer["code"].clone()).collect()
}

async fn ask_as_bureau(body: Value) -> Told {
    let credentials = vec![
        scoped("bureau", Role::Member, "read:a"),
        scoped("firm", Role::Member, "read:b"),
        scoped("auditor", Role::Auditor, "read"),
        scoped("monitor", Role::Monitor, "read"),
    ];
    let node = TestNode { credentials, ..TestNode::new(absent()) };
    node.ask(ROUTE, &[("authorization", "Bearer bureau")], &body.to_string()).await
}

#[tokio::test]
async fn each_read_is_checked_by_its_own_token_and_a_bad_one_spoils_only_itself() {
    let cases = [
        (json!({"object": "a:x", "key": " k "}), "not_found"),
        (json!({"object": "b:x", "key": "k"}), "out_of_scope"),
        (json!({"object": "b:x", "key": "k", "token": "firm"}), "not_found"),
        (json!({"object": "a:x", "key": "k", "token": "firm"}), "out_of_scope"),
        (json!({"object": "a:x", "key": "k", "token": "monitor"}), "forbidden"),
        (json!({"object": "a:x", "key": "k", "caller": "bolt"}), "forbidden"),
        (json!({"object": "a:x", "key": "k", "caller": "bolt", "token": "auditor"}), "not_found"),
        (json!({"object": "a", "key": "k"}), "invalid_id"),
        (json!({"object": "a:x", "key": " "}), "invalid_key"),
    ];
    let (wanted, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    let told = ask_as_bureau(json!({"receipts": wanted})).await;
    assert_eq!(codes(&told.body), json!(expected));
    let first = &told.body["answers"][0];
    assert_eq!(json!([first["status"], first["id"], first["key"]]), json!([404, "a:x", "k"]));
}

#[tokio::test]
async fn a_request_that_is_too_long_or_misspelt_is_refused_whole() {
    let one = json!({"object": "a:x", "key": "k"});
    assert_eq!(ask_as_bureau(json!({"receipts": vec![one; 1001]})).await.status, 413);
    for bad in [json!({"caler": "bolt"}), json!({"token": null})] {
        let mut one = json!({"object": "a:x", "key": "k"});
        one.as_object_mut().unwrap().extend(bad.as_object().unwrap().clone());
        assert_eq!(ask_as_bureau(json!({"receipts": [one]})).await.status, 400, "{bad}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_token_is_revoked_meanwhile_is_not_answered() {
    let mut node = Node::new();
    let tokens = |revoked| {
        let firm = Credential { revoked, ..scoped("firm", Role::Member, "read") };
        catalog_with(vec![scoped("bureau", Role::Member, "read"), firm])
    };
    *node.script.catalog.lock() = tokens(false);
    let body = json!({"receipts": [
        {"object": "a:x", "key": "k"},
        {"object": "a:x", "key": "k", "token": "firm"},
    ]});
    let request = Request::post("/v1/receipts").header("authorization", "Bearer bureau");
    let service = TowerToHyperService::new(routes::router(node.api.clone()));
    let response = service.call(request.body(Body::from(body.to_string())).unwrap()).await.unwrap();
    while let Some((_, reply)) = node.asked().await {
        *node.script.catalog.lock() = tokens(true);
        reply.answer(absent());
    }
    let body = response.into_body().collect().await.unwrap().to_bytes();
    let codes = codes(&serde_json::from_slice(&body).unwrap());
    assert_eq!(codes, json!(["not_found", "unauthorized"]));
}
