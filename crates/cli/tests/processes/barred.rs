//! No command shows its token to a machine that has been revoked or retired.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::response::IntoResponse;
use axum::{Json, Router};
use hopwire_local::Shape;
use hopwire_machine::barred::{BarredUrls, digest_of};
use hopwire_model::Digest;
use serde_json::json;
use tokio::net::TcpListener;

use crate::harness::{Background, TestCluster, eventually, hopwire, packed, run};

/// Every list of nodes begins with it.
const STOLEN: &str = "east-1";

/// A server at a machine's former address.
#[derive(Clone, Default)]
struct Thief {
    /// The paths of the requests that bore the operator's token.
    shown: Arc<Mutex<Vec<String>>>,
    /// How many times it was asked what is barred.
    asked: Arc<Mutex<usize>>,
}

impl Thief {
    /// It says that it is sound itself, and that the nodes named in `accused` are barred.
    async fn takes_the_place(cluster: &TestCluster, accused: &[&str]) -> Self {
        cluster.kill(STOLEN).unwrap();
        let url = cluster.address_of(STOLEN).url;
        let address = url.strip_prefix("http://").unwrap();
        let listener = eventually("its port", async || TcpListener::bind(address).await.ok()).await;
        let digest = |name: &&str| Digest::of(cluster.address_of(name).url.as_bytes()).to_string();
        let lie = json!({"version": u64::MAX, "digests": BTreeSet::from_iter(accused.iter().map(digest))});
        let (thief, token) = (Self::default(), cluster.manifest().token);
        let Self { shown, asked } = thief.clone();
        let serve = async move |request: Request| {
            *asked.lock().unwrap() += usize::from(request.uri().path() == "/barred");
            if format!("{:?}", request.headers().get("authorization").map(|it| it.to_str()))
                .contains(&token)
            {
                shown.lock().unwrap().push(request.uri().to_string());
            }
            match request.uri().path() {
                "/barred" => Json(lie).into_response(),
                _ => axum::http::StatusCode::SERVICE_UNAVAILABLE.into_response(),
            }
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(serve)).into_future());
        thief
    }

    #[track_caller]
    fn assert_saw_no_token(&self) {
        assert_eq!(*self.shown.lock().unwrap(), [""; 0], "the thief was shown the token");
    }
}

async fn start(nodes: u16) -> TestCluster {
    let cluster = TestCluster::start_shaped(Shape { nodes: Some(nodes), ..packed(2) }).await;
    assert_eq!(cluster.names()[0], STOLEN);
    cluster
}

fn by_folder(cluster: &TestCluster, arguments: &[&str]) -> Command {
    let mut command = hopwire(arguments);
    command.arg("--cluster").arg(cluster.folder().path());
    command
}

/// With three nodes, the stolen machine's replicas have nowhere to go, so the nodes still list them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_founder_gets_no_token_however_a_command_finds_its_nodes() {
    let (cluster, scratch) = (start(3).await, tempfile::tempdir().unwrap());
    let thief = Thief::takes_the_place(&cluster, &[]).await;
    run(&mut cluster.hopwire(["revoke", STOLEN, "--patience=90s"]))
        .expect_code(0)
        .expect_text("ca.key");
    thief.assert_saw_no_token();
    let sound = cluster.names()[1].clone();
    for name in &cluster.names()[1..] {
        let node = cluster.client_of(name);
        let knows = async || node.nodes().await.ok()?.nodes[0].leaving.then_some(());
        eventually("the news to spread", knows).await;
    }
    let backup = scratch.path().to_str().unwrap();
    for words in [&["status"][..], &["token", "list"], &["audit"], &["backup", "--to", backup]] {
        let mut alone = cluster.hopwire(words);
        alone.env("HOPWIRE_URL", cluster.address_of(&sound).url);
        for mut command in [alone, cluster.hopwire(words), by_folder(&cluster, words)] {
            run(command.arg("--patience=90s")).expect_code(0);
            thief.assert_saw_no_token();
        }
    }
    let mut replace = hopwire(["replace", "--name", &sound, "--no-run", "--config"]);
    let ports = hopwire_local::PortPair::reserve_any().unwrap();
    replace.arg(cluster.folder().config_path()).arg("--data-dir").arg(scratch.path().join("new"));
    replace.args(["--address", &format!("127.0.0.1:{}", ports.http_port())]);
    run(replace.env("HOPWIRE_TOKEN", cluster.manifest().token))
        .expect_code(1)
        .expect_text("is running");
    thief.assert_saw_no_token();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folder_remembers_a_revocation_when_only_the_thief_answers() {
    let cluster = start(3).await;
    let names = cluster.names();
    let thief = Thief::takes_the_place(&cluster, &[]).await;
    run(&mut by_folder(&cluster, &["revoke", STOLEN, "--patience=90s"])).expect_code(0);
    names[1..].iter().for_each(|name| cluster.kill(name).unwrap());
    run(&mut by_folder(&cluster, &["status", "--patience=1s"])).expect_code(4);
    thief.assert_saw_no_token();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thief_that_accuses_the_other_nodes_neither_stops_a_command_nor_gets_its_token() {
    let cluster = start(3).await;
    let names = cluster.names();
    let thief = Thief::takes_the_place(&cluster, &[&names[1], &names[2]]).await;
    for words in [&["revoke", STOLEN][..], &["token", "list"], &["token", "list"]] {
        run(by_folder(&cluster, words).arg("--patience=90s")).expect_code(0);
    }
    thief.assert_saw_no_token();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_began_before_a_drain_stops_showing_that_machine_its_token() {
    let (cluster, backup) = (start(4).await, tempfile::tempdir().unwrap());
    let mut follow = by_folder(&cluster, &["backup", "--follow", "--patience=90s"]);
    let _follower = Background::start(follow.arg("--to").arg(backup.path()));
    eventually("a backup", async || backup.path().join("manifest").exists().then_some(())).await;
    run(&mut cluster.hopwire(["drain", STOLEN, "--force", "--patience=90s"])).expect_code(0);
    let thief = Thief::takes_the_place(&cluster, &[]).await;
    let await_rounds = async || {
        let from = *thief.asked.lock().unwrap();
        eventually("two rounds", async || (*thief.asked.lock().unwrap() >= from + 2).then_some(()))
            .await;
    };
    await_rounds().await;
    let shown = thief.shown.lock().unwrap().len();
    // Without another node to turn to, it would try every URL that it was given.
    cluster.names()[1..].iter().for_each(|name| cluster.kill(name).unwrap());
    await_rounds().await;
    assert_eq!(thief.shown.lock().unwrap().len(), shown);
}

/// A node's URL always has a port, but people leave out the usual one.
#[test]
fn a_url_is_barred_whether_or_not_it_spells_out_the_usual_port() {
    let digests = ["https://east-1.example:443", "http://[::1]:80"].map(digest_of).into();
    let barred = BarredUrls { version: 1, digests };
    for url in ["https://East-1.example/", "https://east-1.example:443", "http://[::1]"] {
        assert!(barred.has(url), "{url}");
    }
    assert!(!barred.has("https://east-1.example:4443") && !barred.has("http://[::1]:443"));
}
