//! The commands that people type, as the README gives them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use axum::http::StatusCode;
use axum::{Json, Router};
use hopwire_local::{PortPair, TALLYHALL};
use serde_json::json;

use crate::harness::{Background, TestCluster, hopwire, run, turn};

#[tokio::test]
async fn the_demo_shows_a_payment_hopping_and_needs_no_guest_toolchain() {
    let _turn = turn().await;
    let (tools, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink("/bin/sh", tools.path().join("sh")).unwrap();
    run(hopwire(["demo", "--seconds", "2"])
        .env("PATH", tools.path())
        .env("TMPDIR", scratch.path()))
    .expect_code(0)
    .expect_text(") -> c")
    .expect_text("at the payment      3999750")
    .expect_text("/#token=")
    .expect_text("still totals 1000000000");
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 0);
}

#[tokio::test]
async fn send_get_and_history_print_for_people_and_for_scripts() {
    let cluster = TestCluster::start().await;
    let type_in = |line: &str| run(&mut cluster.hopwire(line.split(' ')));
    let opened =
        type_in("send account:a open balance=9223372036854775807 --json").expect_code(0).json();
    type_in(r#"send account:b open {"balance":0}"#).expect_code(0).expect_text("committed at");
    type_in("send account:a pay to=account:b amount=2 --key rent")
        .expect_code(0)
        .expect_text("ran at");
    type_in("send account:a pay to=account:b amount=2 --key rent")
        .expect_code(0)
        .expect_text("receipt");

    type_in("get account:a").expect_code(0).expect_text("9223372036854775805");
    let past =
        type_in(&format!("get account:a --json --at {}", opened["history_id"].as_str().unwrap()));
    let past = past.expect_code(0).json();
    assert_eq!(past["fields"]["balance"], i64::MAX);
    assert_eq!(opened["committed_at"], past["time"]);
    type_in("history account:b").expect_code(0).expect_text("rent").expect_text("balance=2");
    let page = type_in("history account:b --after 1 --limit 1 --json").expect_code(0).json();
    assert_eq!(page["entries"][0]["request"], "rent");
    type_in("status").expect_code(0).expect_text("6 of 6 nodes are ready");
    assert_eq!(type_in("status --json").expect_code(0).json()["controllers"], 3);
}

#[tokio::test]
async fn exit_codes_tell_a_refusal_from_bad_input_and_from_an_outage() {
    let cluster = TestCluster::start().await;
    cluster.commit("account:a", "open", json!({"balance": 0})).await;
    let type_in = |line: &str| run(&mut cluster.hopwire(line.split(' ')));
    type_in("send account:a pay to=account:a amount=5")
        .expect_code(3)
        .expect_text("insufficient_funds");
    type_in("get account:nobody").expect_code(3).expect_text("does not exist");
    type_in("send account:a pay to=account:a amount=lots").expect_code(2).expect_text("amount");
    type_in("get account:a --token wrong").expect_code(2);
    type_in("get account:a --url http://127.0.0.1:1 --patience 0s")
        .expect_code(4)
        .expect_text("cannot connect");
    run(&mut hopwire(["status"])).expect_code(1).expect_text("HOPWIRE_URL");
}

/// The URL of a node that takes every request, and answers with this status, or else hangs up.
async fn failing_node(status: Option<StatusCode>) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = async move |uri: axum::http::Uri| {
        let id = uri.path().contains("account:a").then_some("account:a");
        let Some(status) = status else { std::panic::resume_unwind(Box::new(())) };
        (
            status,
            Json(
                json!({"id": id, "outcome": "unknown", "code": "internal", "message": "it failed"}),
            ),
        )
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_only_reads_never_says_that_it_may_have_been_applied() {
    let reads =
        "export out,audit,digest,get account:a,history account:a,status,token list,quota list";
    let failures = [
        (None, 4),
        (Some(StatusCode::GATEWAY_TIMEOUT), 4),
        (Some(StatusCode::INTERNAL_SERVER_ERROR), 1),
    ];
    let mut wrong = Vec::new();
    for (status, of_a_read) in failures {
        let (url, folder) = (failing_node(status).await, tempfile::tempdir().unwrap());
        let lines = reads.split(',').map(|line| (line, of_a_read));
        for (line, code) in lines.chain([("token issue member a", 5)]) {
            let mut command = hopwire(line.split(' '));
            command.args(["--url", &url, "--token", "any", "--patience", "0s"]);
            let found = command.current_dir(&folder).output().unwrap().status.code();
            if found != Some(code) {
                wrong.push(format!("`{line}` after {status:?} exits with {found:?}, not {code}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_fresh_program_builds_deploys_and_runs_on_every_node() {
    let cluster = TestCluster::start().await;
    let dir = tempfile::tempdir().unwrap();
    run(hopwire(["new", "pantry"]).current_dir(&dir)).expect_code(0);
    let program = dir.path().join("pantry");
    let inside = |command| run(cluster.hopwire([command]).current_dir(&program));
    let mut deploy = cluster.hopwire(["deploy", "--patience=90s"]);
    run(deploy.current_dir(&program)).expect_code(0).expect_text("Deployed pantry");

    let (mine, yours) = (cluster.id_on(0, "jar:mine").await, cluster.id_on(1, "jar:yours").await);
    cluster.commit(&mine, "open", json!({"sweets": 100})).await;
    cluster.commit(&yours, "open", json!({"sweets": 0})).await;
    for name in cluster.names() {
        let gift =
            cluster.client_of(&name).send(&mine, "give", &json!({"to": yours, "sweets": 1})).await;
        assert_eq!(gift.code(), None, "on {name}");
    }
    assert_eq!(cluster.field(&yours, "sweets").await, 6);

    run(hopwire(["build"]).current_dir(&program).env("PATH", ""))
        .expect_code(1)
        .expect_text("Node.js");
    fs::write(program.join("index.ts"), "@object class Jar { sweets: Nonsense; }").unwrap();
    inside("build").expect_code(1).expect_text("index.ts");
}

#[tokio::test]
async fn init_and_node_make_a_working_cluster_with_private_keys() {
    let _turn = turn().await;
    let dir = tempfile::tempdir().unwrap();
    let names = ["ams-1", "fra-1", "db7"];
    let ports = names.map(|_| PortPair::reserve_any().unwrap());
    let [ams, fra, lon] = ports.each_ref().map(|pair| format!("127.0.0.1:{}", pair.http_port()));
    let hosts = format!("ams={ams},fra={fra},db7@lon={lon}");
    let mut init = hopwire(["init", "--dir", ".", "--hosts", &hosts]);
    run(init.current_dir(&dir)).expect_code(0).expect_text("share a machine");
    run(&mut init).expect_code(1).expect_text("already holds a cluster");
    for secret in ["cluster.toml", "operator.token", "nodes"] {
        assert_eq!(dir.path().join(secret).metadata().unwrap().permissions().mode() & 0o077, 0);
    }

    let _nodes = names.map(|name| {
        let mut node = hopwire(["node", "--name", name, "--data-dir", &format!("nodes/{name}")]);
        Background::start(node.current_dir(&dir))
    });
    fs::write(dir.path().join("tallyhall.wasm"), TALLYHALL).unwrap();
    for line in ["deploy tallyhall.wasm", "send account:a open balance=1", "get account:a"] {
        let mut command = hopwire(line.split(' '));
        run(command.args(["--cluster", ".", "--patience", "90s"]).current_dir(&dir)).expect_code(0);
    }
}

#[tokio::test]
async fn a_command_whose_output_is_lost_fails_and_names_the_tokens_that_it_could_not_show() {
    let cluster = TestCluster::start().await;
    cluster.commit("account:a", "open", json!({"balance": 1})).await;
    let full = || fs::File::options().write(true).open("/dev/full").unwrap();
    for line in ["digest", "history account:a --json", "audit --json"] {
        run(cluster.hopwire(line.split(' ')).stdout(full())).expect_code(1).expect_text("was lost");
    }
    run(cluster.hopwire(["get", "account:nobody"]).stdout(full())).expect_code(3);

    let closed = || std::io::pipe().unwrap().1;
    run(cluster.hopwire(["history", "account:a"]).stdout(closed())).expect_code(0);
    let issued = run(cluster.hopwire(["token", "issue", "member", "acme"]).stdout(closed()));
    let tokens = cluster.client.tokens().await.unwrap();
    let lost = tokens.iter().find(|token| token.name == "acme").unwrap();
    issued.expect_code(1).expect_text(&format!("revoke them: {}", lost.id));
}
