//! A cluster with TLS, its replaced machines, and those who would crowd its port.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use hopwire_client::{Client, Error, Method, Trust};
use hopwire_local::Shape;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::harness::{Background, TestCluster, committed, eventually, hopwire, run};
use crate::joining::{NewMachine, secure_cluster};
use crate::ledger::Ledger;

#[tokio::test]
async fn a_client_must_speak_tls_and_trust_this_clusters_authority() {
    let cluster = secure_cluster().await;
    let manifest = cluster.manifest();
    let other = tempfile::tempdir().unwrap();
    run(hopwire(["init", "--hosts", "10.0.0.1", "--dir"]).arg(other.path())).expect_code(0);
    let (url, own) = (&manifest.nodes[3].url, manifest.ca.as_ref().unwrap());
    let foreign = Trust::load(Some(&other.path().join("tls/ca.pem"))).unwrap();
    let now = async |url: &str, trust: &Trust| {
        let client = Client::pinned_to([url], &manifest.token).unwrap().with_trust(trust);
        client.request(Method::GET, "/v1/now", None, "").await
    };
    assert_eq!(now(url, &manifest.trust().unwrap()).await.unwrap().status, 200);
    assert!(matches!(now(url, &foreign).await, Err(Error::Unreachable { .. })));
    assert!(now(&url.replace("https", "http"), &Trust::default()).await.is_err());

    let status = || cluster.hopwire(["status", "--patience", "0s"]);
    run(status().env("HOPWIRE_CA", own)).expect_code(0);
    run(&mut status()).expect_code(4).expect_text("ca.pem");
    run(hopwire(["status", "--cluster"]).arg(cluster.folder().path())).expect_code(0);
}

#[tokio::test]
async fn a_running_client_goes_by_what_its_file_of_authorities_holds_now() {
    let (cluster, other) = (secure_cluster().await, tempfile::tempdir().unwrap());
    run(hopwire(["init", "--tls", "--dir"]).arg(other.path())).expect_code(0);
    let (manifest, file) = (cluster.manifest(), other.path().join("tls/ca.pem"));
    let [foreign, own] = [&file, manifest.ca.as_ref().unwrap()].map(|it| fs::read(it).unwrap());
    let trust = Trust::load(Some(&file)).unwrap();
    let both = [&foreign[..], &own].concat();
    for (pem, is_believed) in [(&foreign, false), (&both, true), (&vec![], true), (&foreign, false)]
    {
        fs::write(&file, pem).unwrap();
        let client = Client::pinned_to([&manifest.nodes[0].url], &manifest.token).unwrap();
        let client = client.with_trust(&trust);
        let ask = async || client.request(Method::GET, "/v1/now", None, "").await;
        if is_believed {
            eventually("the node to be believed", async || ask().await.ok()).await;
        } else {
            assert!(matches!(ask().await, Err(Error::Unreachable { .. })));
        }
    }
}

#[test]
fn init_signs_with_the_operators_authority_and_keeps_every_secret_private() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [first, second, plain] = folders.each_ref().map(|folder| folder.path());
    let init = || hopwire(["init", "--hosts", "10.0.0.1", "--dir"]);
    run(init().arg(first)).expect_code(0).expect_text("https://10.0.0.1");
    for secret in ["cluster.toml", "operator.token", "tls/ca.key", "tls/east-1.key", "nodes/east-1"]
    {
        assert_eq!(fs::metadata(first.join(secret)).unwrap().permissions().mode() & 0o077, 0);
    }
    crate::harness::copy_dir(&first.join("tls"), &second.join("tls"));
    run(init().arg(second)).expect_code(0);
    let is_shared =
        |file| fs::read(first.join(file)).unwrap() == fs::read(second.join(file)).unwrap();
    assert!(is_shared("tls/ca.pem") && !is_shared("tls/east-1.pem"));
    run(init().arg(plain).arg("--no-tls")).expect_code(0).expect_text("http://10.0.0.1");
    assert!(!plain.join("tls").exists());
}

#[tokio::test]
async fn a_new_machine_takes_a_seat_with_a_key_of_its_own_and_is_certified_for_its_host() {
    let cluster = secure_cluster().await;
    let ledger = Ledger::open(&cluster, 6).await;
    cluster.kill("west-1").unwrap();
    let machine = NewMachine::new(&cluster, "west-1");
    let _newcomer = Background::start(&mut machine.replace(&cluster));
    let client = machine.ready(&cluster).await;
    cluster.kill("east-1").unwrap();
    committed(ledger.pay(&client, &ledger.accounts[0], &ledger.accounts[1], 10).await);
    ledger.audit(&client).await;
}

/// More connections than a node keeps for strangers.
fn besiege(address: &str, openings: &[&[u8]]) -> Vec<TcpStream> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let connect = |opening: &&[u8]| {
        let mut socket = TcpStream::connect(address).unwrap();
        // The node may already have hung up, which is its right.
        drop(socket.write_all(opening));
        socket
    };
    openings.iter().cycle().take(3_000).map(connect).collect()
}

#[tokio::test]
async fn silent_slow_and_huge_strangers_lose_their_connections_and_members_keep_theirs() {
    let huge_header = [b"GET / HTTP/1.1\r\nx: ".as_slice(), &[b'x'; 70_000]].concat();
    let openings: [&[u8]; 6] = [
        b"",
        b"GET /v1/now HTTP/1.1\r\nauthor",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        // The start of a TLS record that never ends.
        b"\x16\x03\x01\x3f\x00\x01",
        b"POST /v1/programs HTTP/1.1\r\ncontent-length: 99999999999\r\n\r\n",
        &huge_header,
    ];
    for tls in [false, true] {
        let cluster = TestCluster::start_shaped(Shape { tls, ..Shape::default() }).await;
        cluster.commit("account:a@acme", "open", json!({"balance": 5, "firm": "acme"})).await;
        let issued = cluster.client.issue_tokens("member", &["acme"], None).await.unwrap();
        let member = || cluster.client_of("east-2").with_token(&issued[0].token).unwrap();
        let resident = member();
        resident.now().await.unwrap();

        let url = cluster.manifest().node("east-2").unwrap().url.clone();
        let address = url.split_once("//").unwrap().1;
        let (first, _rest) = (besiege(address, &openings[2..3]), besiege(address, &openings));
        let silent = besiege(address, &[b""]);
        for client in [resident, member()] {
            committed(client.send("account:a@acme", "statement", &json!({})).await);
        }
        // The oldest have made room for the newest.
        let is_open = |socket: &&TcpStream| {
            socket.set_nonblocking(true).unwrap();
            std::io::copy(&mut &**socket, &mut std::io::sink())
                .is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        };
        assert_eq!(first.iter().filter(is_open).count(), 0);
        assert!(silent.iter().filter(is_open).count() <= 2_048);
    }
}
