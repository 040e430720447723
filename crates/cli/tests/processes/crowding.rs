//! With no quota set, one member or stranger still cannot stop the others.

use std::convert::identity;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hopwire_client::{Client, Method, Outcome, fresh_key};
use hopwire_local::Shape;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::harness::{TestCluster, apart, committed, compile, eventually, run};
use crate::raw::{self, Raw};

const NODE: &str = "east-1";

/// Any member can make any mill work hard, or grow.
pub const MILL: &str = r#"
@object class Mill {
  turns: i64 = 0;
  load: string = "";
  uses: Tally = new Tally();

  @create open(bytes: i32): void { this.load = "x".repeat(bytes); }
  @message("members") use(): void { this.uses.add(1); }
  @message("members") useLater(): void { send(Ref.to<Mill>(this)).use(); }
  @message("members") useAll(mills: Ref<Mill>[]): void {
    for (let place = 0; place < mills.length; place++) mills[place].get().uses.add(1);
  }
  @message("members") grind(rounds: i32): i64 { return grind(rounds); }
  @message("members") order(rounds: i32): void { send(Ref.to<Mill>(this)).grind(rounds); }
  @message("members") turn(rounds: i32): void { this.turns += 1 + (grind(rounds) & 1); }
}

function grind(rounds: i32): i64 {
  let value: i64 = 1;
  for (let round = 0; round < rounds; round++) value = (value * 31 + round) | 0;
  return value;
}
"#;

pub async fn start_with_mills() -> TestCluster {
    let module = compile(MILL);
    let cluster = TestCluster::start_small().await;
    cluster.client.deploy(module).await.unwrap();
    cluster.commit("mill:theirs", "open", json!({"bytes": 0})).await;
    cluster.commit("mill:ours", "open", json!({"bytes": 0})).await;
    cluster
}

fn peak_megabytes(cluster: &TestCluster) -> u64 {
    peak_megabytes_of(cluster, NODE)
}

fn peak_megabytes_of(cluster: &TestCluster, node: &str) -> u64 {
    let pid = cluster.manifest().node(node).unwrap().pid;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

async fn term(cluster: &TestCluster) -> u64 {
    let survey = cluster.client.cluster().await.unwrap();
    survey
        .replicas_of(Some(0))
        .filter_map(|(_, it)| it.rest["consensus"]["term"].as_u64())
        .max()
        .unwrap()
}

#[tokio::test]
async fn bodies_of_any_shape_take_little_memory() {
    let cluster = TestCluster::start_small().await;
    let (token, before) = (cluster.token_for("mallory").await, peak_megabytes(&cluster));
    let nested = |depth: usize| "[".repeat(depth) + &"]".repeat(depth);
    // The last is as much as is parsed at all.
    for (element, count) in [(nested(100), 1300), ("0".into(), 130_000), (nested(7), 8_000)] {
        let body = format!(r#"{{"to": [{}]}}"#, vec![element; count].join(","));
        let request = raw::request("POST /v1/objects/account:x/pay", &token, &body);
        let (most, last) = request.split_at(request.len() - 1);
        let mut clients: Vec<_> = (0..100).map(|_| Raw::connect(&cluster, NODE)).collect();
        // So that they all arrive together.
        for part in [most, last] {
            clients.iter_mut().for_each(|client| client.write(part));
        }
        clients.iter_mut().for_each(|client| assert!(client.read().status >= 400));
    }
    let growth = peak_megabytes(&cluster) - before;
    assert!(growth < 200, "it grew by {growth} MB");
}

#[tokio::test]
async fn a_refusal_of_the_sender_keeps_no_long_arguments_and_is_still_final() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:theirs", "open", json!({"balance": 1, "firm": "acme"})).await;
    let mallory = cluster.client_of(NODE).with_token(&cluster.token_for("mallory").await).unwrap();
    let sweep = |name: &str| json!({"accounts": vec![format!("account:{name}"); 3_000]});
    for object in ["account:theirs", "account:nobodys"] {
        let send = async |name| mallory.send_with_key(object, "sweep", &sweep(name), "key").await;
        let first = send("a").await;
        assert_eq!(first.code(), Some("not_found"));
        assert_eq!(send("a").await.history_id(), first.history_id());
        assert_eq!(send("b").await.code(), Some("key_reused"));
    }
    let stored = cluster.client.request(Method::GET, "/v1/scan", None, "").await;
    let stored = stored.unwrap().success().unwrap().body.len();
    assert!(stored < 3_000, "the record takes {stored} bytes");
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
}

#[tokio::test]
async fn answers_that_are_never_read_take_little_memory() {
    const STREAMS: u32 = 16_000;
    let cluster = TestCluster::start_small().await;
    let (token, before) = (cluster.token_for("mallory").await, peak_megabytes(&cluster));
    let requests = raw::deaf_requests("/openapi.json", &token, STREAMS);
    let mut clients: Vec<_> = (0..40).map(|_| Raw::connect(&cluster, NODE)).collect();
    for client in &mut clients {
        client.write(&requests);
        client.skip_heads(STREAMS);
    }
    // And again, from connections that are known already, and all begin at once.
    let (first, rest) = requests.split_at(200);
    let mut clients: Vec<_> = (0..100).map(|_| Raw::connect(&cluster, NODE)).collect();
    for client in &mut clients {
        client.write(first);
        client.skip_heads(1);
    }
    cluster.pause(NODE).unwrap();
    clients.iter_mut().for_each(|client| client.write_what_fits(rest));
    cluster.resume(NODE).unwrap();
    clients.iter_mut().for_each(|client| client.skip_heads(500));
    let growth = peak_megabytes(&cluster) - before;
    assert!(growth < 300, "it grew by {growth} MB");
    committed(cluster.client_of(NODE).send("account:a", "open", &json!({"balance": 1})).await);
}

const DEEDS: &str = r#"
@object class Deed {
  text: string = "";

  @create open(): void {}
  @message amendBoth(other: Ref<Deed>): void {
    this.text += "x";
    other.get().text += "x";
  }
  @message("members") compare(other: Ref<Deed>, bytes: i32): i32 {
    const table = new StaticArray<u8>(bytes);
    memory.fill(changetype<usize>(table), 1, bytes);
    return table[other.get().text.length];
  }
}
"#;

async fn open_deed(cluster: &TestCluster, controller: u16, name: &str) -> String {
    let deed = cluster.id_on(controller, &format!("deed:{name}")).await;
    cluster.commit(&deed, "open", json!({})).await;
    deed
}

/// Returns a deed on controller 0 that an attempt in doubt holds, since all of controller 1 is paused.
async fn hold_a_deed(cluster: &TestCluster) -> String {
    let (held, other) = (open_deed(cluster, 0, "held").await, open_deed(cluster, 1, "other").await);
    cluster.drop_referrals_of(&[0]).await;
    let (voters, coordinators) = (cluster.replicas(0), cluster.replicas(1));
    let status = async || cluster.replica_status(&voters[0], 0).await;
    let (gateway, arguments) = (cluster.client_of(&coordinators[0]), json!({"other": held}));
    loop {
        let amend = async {
            loop {
                let _ = gateway.send_once(&other, "amendBoth", &arguments, &fresh_key()).await;
            }
        };
        let vote = async || (status().await["pending"].as_u64() > Some(0)).then_some(());
        tokio::select! {
            () = amend => {}
            () = eventually("a vote", vote) => {}
        }
        coordinators.iter().for_each(|name| cluster.pause(name).unwrap());
        let is_in_doubt = eventually("a doubt, or no vote", async || {
            let all = join_all(voters.iter().map(|name| cluster.replica_status(name, 0))).await;
            let doubts = |it: &Value| it["in_doubt"].as_array().is_some_and(|it| !it.is_empty());
            let is_in_doubt = all.iter().any(doubts);
            (is_in_doubt || all.iter().all(|it| it["pending"] == 0)).then_some(is_in_doubt)
        });
        if is_in_doubt.await {
            return held;
        }
        coordinators.iter().for_each(|name| cluster.resume(name).unwrap());
    }
}

/// Each request is a few bytes, and its program carries 7 MB to a held object. They come from four other
/// controllers, and then from the object's own, where no link slows them down.
#[tokio::test(flavor = "multi_thread")]
async fn programs_that_wait_for_a_held_object_take_no_node_beyond_a_gigabyte() {
    const MEGABYTES_MAX: u64 = 1024;
    let module = compile(DEEDS);
    // The delay makes a vote stay pending for most of each send.
    let shape = Shape { link_delay: Duration::from_millis(10), ..apart(6) };
    let cluster = TestCluster::start_shaped(shape).await;
    cluster.client.deploy(module).await.unwrap();
    let (gateway, mut members) = (cluster.client_of(&cluster.replicas(None)[0]), Vec::new());
    for number in 0..8 {
        let firm = format!("firm{number}");
        let client = gateway.clone().with_token(&cluster.token_for(&firm).await).unwrap();
        let far = open_deed(&cluster, 2 + number % 4, &format!("far-{firm}")).await;
        members.push((client.sending_singly(), [far, open_deed(&cluster, 0, &firm).await]));
    }
    let arguments = json!({"other": hold_a_deed(&cluster).await, "bytes": 7_000_000});

    let names = cluster.names();
    let peak = || names.iter().map(|name| peak_megabytes_of(&cluster, name)).max().unwrap();
    let turned_away = Arc::new(AtomicUsize::new(0));
    let start_flood = |firms: usize, place: usize| {
        let mut flood = JoinSet::new();
        for (client, deeds) in members[..firms].iter().flat_map(|it| std::iter::repeat_n(it, 200)) {
            let (client, own) = (client.clone(), deeds[place].clone());
            let (arguments, turned_away) = (arguments.clone(), turned_away.clone());
            flood.spawn(async move {
                loop {
                    let outcome = client.send_once(&own, "compare", &arguments, &fresh_key()).await;
                    let lacked_room = outcome.to_string().contains("your work is waiting");
                    turned_away.fetch_add(lacked_room.into(), Relaxed);
                    tokio::time::sleep(Duration::from_millis(400)).await;
                }
            });
        }
        flood
    };
    let check_memory = || assert!(peak() <= MEGABYTES_MAX, "a node took {} MB", peak());
    for (place, seconds) in [(0, 40), (1, 20)] {
        let (_flood, end) = (start_flood(8, place), Instant::now() + Duration::from_secs(seconds));
        while Instant::now() < end {
            tokio::time::sleep(Duration::from_millis(200)).await;
            check_memory();
        }
        println!("{} MB, and {turned_away:?} programs were turned away", peak());
    }
    // A program waits for a second at most, so on a slow machine a node might stay small with no bound
    // at all. One firm alone meets its share with half as many programs.
    let _flood = start_flood(1, 1);
    eventually("a flood to meet the bound", async || (turned_away.load(Relaxed) > 0).then_some(()))
        .await;
    check_memory();
}

#[tokio::test]
async fn idle_connections_leave_a_node_enough_files() {
    const FILES: usize = 400;
    let cluster = TestCluster::start_small().await;
    cluster.kill(NODE).unwrap();
    let limited =
        ["sh", "-c", &format!(r#"ulimit -n {FILES} && exec "$@""#), "sh"].map(String::from);
    cluster.restart_with(NODE, |command| drop(command.splice(..0, limited))).unwrap();
    cluster.wait_ready().await.unwrap();
    let ask = raw::request("GET /v1/objects/a:b/owner", &cluster.token_for("mallory").await, "");
    let mut idle = Vec::new();
    for _ in 0..FILES {
        let mut member = Raw::connect(&cluster, NODE);
        member.write(&ask);
        let told = member.read();
        assert!(told.status == 200 || told.body["limit"] == "connection_quota", "{}", told.body);
        idle.extend([member, Raw::connect(&cluster, NODE)]);
    }

    let mut rival = Raw::connect(&cluster, NODE);
    rival.write(raw::request("GET /v1/now", &cluster.token_for("acme").await, ""));
    assert_eq!(rival.read().status, 200);
    let pid = cluster.manifest().node(NODE).unwrap().pid;
    let open = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    assert!(open < FILES - 100, "{open} files are open");
}

/// Measured by how much of the flood is answered meanwhile, which no machine's speed decides.
async fn check_many_busy_connections(cluster: &TestCluster, token: &str) {
    const CONNECTIONS: usize = 300;
    const REQUESTS: usize = 600;
    let mut flood: Vec<_> = (0..CONNECTIONS).map(|_| Raw::connect(cluster, NODE)).collect();
    let mut rival = Raw::connect(cluster, NODE);
    let ask = raw::request("GET /healthz", &cluster.token_for("acme").await, "");
    for client in &mut flood {
        client.write(raw::request("GET /healthz", token, ""));
        client.read();
    }
    let requests = "GET /healthz HTTP/1.1\r\n\r\n".repeat(REQUESTS);
    cluster.pause(NODE).unwrap();
    flood.iter_mut().for_each(|client| client.write_what_fits(requests.as_bytes()));
    // Each of these needs a turn of its own, as the steps of a transaction do.
    rival.write(ask.repeat(200));
    cluster.resume(NODE).unwrap();
    (0..200).for_each(|_| assert_eq!(rival.read().status, 200));
    cluster.pause(NODE).unwrap();
    let answered: usize = flood.iter_mut().map(Raw::count_answers_so_far).sum();
    cluster.resume(NODE).unwrap();
    assert!(answered < CONNECTIONS * REQUESTS / 6, "{answered} were answered first");
}

#[tokio::test]
async fn many_connections_get_a_member_or_strangers_no_more_turns_than_one() {
    let cluster = TestCluster::start_small().await;
    check_many_busy_connections(&cluster, &cluster.token_for("mallory").await).await;
    check_many_busy_connections(&cluster, "none").await;
}

#[tokio::test]
async fn long_resends_under_an_older_version_cost_the_replicas_threads_little() {
    let cluster = TestCluster::start_small().await;
    let mallory = cluster.client_of(NODE).with_token(&cluster.token_for("mallory").await).unwrap();
    let sweep = async |accounts: Vec<Value>| {
        mallory.send_once("account:a", "sweep", &json!({"accounts": accounts}), "key").await
    };
    assert!(sweep(Vec::new()).await.is_settled());
    let empty_section = b"\0\x02\x01x";
    let next = [hopwire_local::TALLYHALL, empty_section].concat();
    cluster.client_of(NODE).deploy(next).await.unwrap();

    let pid = cluster.manifest().node(NODE).unwrap().pid;
    let read = |path: PathBuf| fs::read_to_string(path).unwrap_or_default();
    let ticks = |of: &PathBuf| -> u64 {
        let stat = read(of.join("stat"));
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    };
    let process = PathBuf::from(format!("/proc/{pid}"));
    let threads = fs::read_dir(process.join("task")).unwrap().map(|it| it.unwrap().path());
    let workers = Vec::from_iter(threads.filter(|it| read(it.join("comm")).starts_with("worker")));
    assert!(!workers.is_empty());
    let spent = || (workers.iter().map(ticks).sum::<u64>(), ticks(&process));
    let before = spent();
    for _ in 0..60 {
        assert_eq!(sweep(vec![json!({"a": 0}); 28_000]).await.code(), Some("key_reused"));
    }
    let (by_replica, in_all) = (spent().0 - before.0, spent().1 - before.1);
    assert!(by_replica < in_all / 3, "{by_replica} of {in_all} ticks");
}

/// One member keeps many of these open at every replica, while another sends light ones.
async fn check_heavy_sends(
    cluster: TestCluster,
    manner: fn(Client) -> Client,
    message: &'static str,
    arguments: Value,
) {
    let (mallory, acme) = (cluster.token_for("mallory").await, cluster.token_for("acme").await);
    let (before, settled) = (term(&cluster).await, Arc::new(AtomicUsize::new(0)));
    let mut flood = JoinSet::new();
    for node in cluster.replicas(0) {
        let client = manner(cluster.client_of(&node).with_token(&mallory).unwrap());
        for _ in 0..300 {
            let (client, arguments, settled) = (client.clone(), arguments.clone(), settled.clone());
            flood.spawn(async move {
                loop {
                    match client.send_once("mill:theirs", message, &arguments, &fresh_key()).await {
                        Outcome::Committed(_) => drop(settled.fetch_add(1, Relaxed)),
                        _ => tokio::time::sleep(Duration::from_millis(500)).await,
                    }
                }
            });
        }
    }
    let has_settled = |count| (settled.load(Relaxed) >= count).then_some(());
    eventually("a heavy commit", async || has_settled(1)).await;
    let acme = manner(cluster.client_of(NODE).with_token(&acme).unwrap());
    for _ in 0..30 {
        committed(acme.send_once("mill:ours", "use", &json!({}), &fresh_key()).await);
    }
    eventually("more heavy commits", async || has_settled(10)).await;
    flood.shutdown().await;
    assert_eq!(term(&cluster).await, before, "a leader was unseated");
}

async fn check_heavy_programs(manner: fn(Client) -> Client, message: &'static str) {
    check_heavy_sends(start_with_mills().await, manner, message, json!({"rounds": 1_000_000}))
        .await;
}

async fn check_adds_to_large_objects(manner: fn(Client) -> Client) {
    let cluster = start_with_mills().await;
    let mills: Vec<_> = (0..6).map(|number| format!("mill:large-{number}")).collect();
    for mill in &mills {
        cluster.commit(mill, "open", json!({"bytes": 250_000})).await;
    }
    check_heavy_sends(cluster, manner, "useAll", json!({"mills": mills})).await;
}

#[tokio::test]
async fn programs_that_burn_much_fuel_unseat_no_leader_and_starve_no_firm() {
    check_heavy_programs(Client::sending_singly, "grind").await;
}

#[tokio::test]
async fn gathered_programs_that_burn_much_fuel_unseat_no_leader_and_starve_no_firm() {
    check_heavy_programs(identity, "grind").await;
}

#[tokio::test]
async fn heavy_programs_that_run_again_in_a_lane_do_neither() {
    check_heavy_programs(Client::sending_singly, "turn").await;
}

#[tokio::test]
async fn gathered_heavy_programs_that_run_again_in_a_lane_do_neither() {
    check_heavy_programs(identity, "turn").await;
}

#[tokio::test]
async fn small_adds_to_large_objects_do_neither() {
    check_adds_to_large_objects(Client::sending_singly).await;
}

#[tokio::test]
async fn gathered_small_adds_to_large_objects_do_neither() {
    check_adds_to_large_objects(identity).await;
}
