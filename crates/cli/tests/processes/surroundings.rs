//! A cluster among ordinary things: log collectors, slow name servers, proxies and plain sockets.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use hopwire_client::{Client, WatchOptions};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Background, PATIENCE, TestCluster, committed, eventually, hopwire, run};
use crate::raw::request;
use crate::tools::{free_address, tool};
use crate::typescript::module;

const NODE: &str = "east-1";
const WATCHED: &str = "const db = schema({ deal: kind({ firm: t.owner }, { watched: true }) });
db.kinds.deal.create('strike', {}, () => ({ firm: 'acme' }));";

fn ask(cluster: &TestCluster, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.address_of(NODE).http_socket().unwrap()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

fn head(socket: &TcpStream) -> Vec<String> {
    BufReader::new(socket).lines().map(Result::unwrap).take_while(|it| !it.is_empty()).collect()
}

#[tokio::test]
async fn a_node_whose_log_nobody_reads_serves_and_stops() {
    let cluster = TestCluster::start_small().await;
    let command = cluster.manifest().node(NODE).unwrap().command.clone();
    cluster.kill(NODE).unwrap();
    let (mut full, _collector) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let start = || {
        let log = OwnedFd::from(full.try_clone().unwrap());
        Background(hopwire(&command[1..]).stderr(log).spawn().unwrap())
    };
    let end = async |mut node: Background| {
        eventually("the node to end", async || node.0.try_wait().unwrap()).await.code()
    };

    let (node, client) = (start(), cluster.client_of(NODE));
    committed(client.send("account:a", "open", &json!({"balance": 1})).await);
    assert_eq!(end(start()).await, Some(1), "a second one fails, and need not say so");
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert_eq!(end(node).await, Some(0));
}

#[tokio::test]
async fn nodes_and_the_command_connect_when_each_lookup_takes_three_seconds() {
    let cluster = TestCluster::start_small().await;
    // Only its ports are wanted.
    cluster.kill_all();
    let (home, names) = (cluster.folder().path().join("named"), cluster.names());
    let port = |name: &String| cluster.address_of(name).http_socket().unwrap().1;
    let hosts = Vec::from_iter(names.iter().map(|name| format!("localhost:{}", port(name))));
    let init = ["init", "--controllers", "1", "--hosts", &hosts.join(","), "--dir"];
    run(hopwire(init).arg(&home)).expect_code(0);
    let library = cluster.compile_shim("slow_lookups");
    let slowly = |line: &str| {
        let mut command = hopwire(line.split(' '));
        command.current_dir(&home).env("LD_PRELOAD", &library).env("LOOKUP_SECONDS", "3");
        command
    };
    let node = |name| slowly(&format!("node --threads 2 --name {name} --data-dir nodes/{name}"));
    let _nodes = Vec::from_iter(names.iter().map(|name| Background::start(&mut node(name))));
    run(&mut slowly("token list --cluster . --patience 90s")).expect_code(0);
}

#[tokio::test]
async fn a_client_that_shuts_its_side_is_answered_unless_it_is_watching() {
    let (module, cluster) = (module(WATCHED), TestCluster::start_small().await);
    cluster.client.deploy(module).await.unwrap();
    let token = cluster.manifest().token;
    // Sent with patience, since a new cluster may not yet be ready for the program.
    committed(cluster.client_of(NODE).send("deal:first", "strike", &json!({})).await);
    let socket = ask(&cluster, &request("POST /v1/objects/deal:a/strike", &token, "{}"));
    socket.shutdown(Shutdown::Write).unwrap();
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(answer.contains(r#""id":"deal:a""#), "{answer:?}");

    let watch = request("GET /v1/watch?kinds=deal&member=acme", &token, "");
    let stream = eventually("a stream", async || {
        Some(ask(&cluster, &watch)).filter(|socket| head(socket)[0].contains("200"))
    })
    .await;
    stream.shutdown(Shutdown::Write).unwrap();
    assert!(BufReader::new(stream).lines().take(20).count() < 20, "it keeps its place");
}

#[tokio::test]
async fn commands_streams_and_many_sends_pass_through_nginx_on_its_defaults() {
    let (module, cluster) = (module(WATCHED), TestCluster::start_small().await);
    let (home, address) = (cluster.folder().path(), free_address());
    let places = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|purpose| format!("{purpose}_temp_path {purpose};"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log access.log; {} server {{ listen {address}; location / {{ proxy_pass {}; }} }} }}",
        places.concat(),
        cluster.address_of(NODE).url,
    );
    fs::write(home.join("nginx.conf"), config).unwrap();
    let _proxy =
        Background::start(tool("nginx").args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(home));
    eventually("nginx", async || TcpStream::connect(address).ok()).await;
    let (url, token) = (format!("http://{address}"), cluster.manifest().token);
    let client = Client::pinned_to([&url], &token).unwrap().with_patience(PATIENCE);
    let first = client.request(hopwire_client::Method::GET, "/healthz", None, "").await;
    assert_eq!(first.unwrap().status, 200, "it needs no second try");
    let command = |line: &str| {
        let mut command = cluster.hopwire(line.split(' '));
        run(command.args(["--patience", "90s"]).env("HOPWIRE_URL", &url).current_dir(home))
    };

    cluster.client.deploy(module).await.unwrap();
    let options = WatchOptions { member: Some("acme"), after: None };
    let mut watch = client.watch(&["deal"], options).await.unwrap();
    command("send deal:first strike").expect_code(0);
    eventually("its event", async || watch.next().await.unwrap().entries.pop()).await;

    let send = |it| json!({"object": format!("deal:{it}"), "message": "strike", "key": "k"});
    fs::write(home.join("sends"), json!(Vec::from_iter((0..100).map(send))).to_string()).unwrap();
    command("send --file sends").expect_code(0);
    // nginx logs a request only after it has answered.
    let logged = || fs::read_to_string(home.join("access.log")).unwrap();
    eventually("nginx to log it", async || logged().find("POST /v1/sends")).await;
    command("audit").expect_code(0);

    let refusal = client.deploy(vec![0; (1 << 20) + 1]).await.unwrap_err();
    assert!(refusal.to_string().contains("413, and not from a Hopwire node"), "{refusal}");
}

/// With its cache on, nginx gives any other answer to the next caller, whatever that one's token.
#[tokio::test]
async fn no_answer_may_be_kept_by_a_cache() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:a", "open", json!({"balance": 1})).await;
    let (operator, member) = (cluster.folder().token().unwrap(), cluster.token_for("acme").await);
    for (line, token, body, status) in [
        ("GET /v1/objects/account:a", &*operator, "", 200),
        ("GET /v1/objects/account:a", &member, "", 404),
        ("GET /v1/objects/account:a", "wrong", "", 401),
        ("HEAD /v1/objects/account:a/history", &operator, "", 200),
        ("GET /v1/tokens", &member, "", 403),
        ("GET /v1/misspelt", &operator, "", 404),
        ("PATCH /v1/now", &operator, "", 404),
        ("POST /v1/sends", &operator, r#"{"sends": []}"#, 200),
        ("POST /v1/sends", &operator, "{", 400),
        ("GET /metrics", &operator, "", 200),
        ("GET /healthz", "", "", 200),
        ("GET /console/missing", "", "", 404),
    ] {
        let head = head(&ask(&cluster, &request(line, token, body)));
        assert!(head[0].starts_with(&format!("HTTP/1.1 {status}")), "{line}: {head:?}");
        assert!(head.contains(&"cache-control: no-store".into()), "{line}: {head:?}");
    }
}
