//! No state is a dead end: each test does what `docs/operating.md` advises, after the worst.

use std::fs;

use hopwire_client::{Client, Method};
use hopwire_local::{PortPair, Shape};
use hopwire_model::{Caller, Digest, Role, Time, encoding};
use serde_json::{Value, json};

use crate::damage::{erase, files_named};
use crate::harness::{Background, PATIENCE, TestCluster, copy_dir, eventually, replicas, run};
use crate::seats::replace;

const ACCEPT: &str = "--accept-loss-of-commits";
const DIRECTORY: [&str; 3] = ["dir-a", "dir-b", "dir-c"];

async fn two_controllers() -> TestCluster {
    TestCluster::start_shaped(Shape { controllers: 2, ..Shape::default() }).await
}

fn stop(cluster: &TestCluster, names: &[impl AsRef<str>]) {
    names.iter().for_each(|name| cluster.kill(name.as_ref()).unwrap());
}

fn accept_loss(cluster: &TestCluster, names: &[impl AsRef<str>]) {
    stop(cluster, names);
    for name in names {
        cluster.restart_with(name.as_ref(), |command| command.push(ACCEPT.into())).unwrap();
    }
}

async fn get(client: &Client, path: &str) -> (u16, Value) {
    eventually("an answer", async || {
        let reply = client.request(Method::GET, path, None, "").await.ok()?;
        (reply.status != 503).then(|| (reply.status, reply.json().unwrap()))
    })
    .await
}

async fn until_status_says(cluster: &TestCluster, text: &str) {
    let says = async || run(&mut cluster.hopwire(["status"])).stdout.contains(text).then_some(());
    eventually(text, says).await;
}

async fn until_ready(ports: &PortPair) {
    let client = Client::new([ports.address().url], "none").unwrap();
    eventually("the newcomer to catch up", async || client.is_ready().await.then_some(())).await;
}

/// Controller 0 loses its half of a payment each way.
#[tokio::test]
async fn the_feed_stops_just_before_half_a_transaction_and_can_be_followed_past_it() {
    let (cluster, group) = (two_controllers().await, replicas(0));
    let lost = cluster.open_account(0, "lost", 100).await;
    let kept = cluster.open_account(1, "kept", 100).await;
    let backup = |name: &str| cluster.folder().path().join(format!("backup-{name}"));
    stop(&cluster, &group);
    for name in &group {
        copy_dir(&cluster.folder().data_dir(name), &backup(name));
        cluster.restart(name).unwrap();
    }
    let mut halves = Vec::new();
    for (from, to) in [(&lost, &kept), (&kept, &lost)] {
        halves.push(cluster.commit(from, "pay", json!({"to": to, "amount": 1})).await.history_id);
    }
    // It has applied both, and so will not ask controller 0 what became of them.
    eventually("both to be applied", async || {
        (cluster.client.history(&kept, None).await.ok()?.len() == 3).then_some(())
    })
    .await;
    stop(&cluster, &group);
    for name in &group {
        erase(&cluster.folder().data_dir(name));
        copy_dir(&backup(name), &cluster.folder().data_dir(name));
    }
    accept_loss(&cluster, &group);
    let later = cluster.open_account(0, "later", 0).await;

    let objects = |list: &Value| -> Vec<String> {
        let list = list.as_array().unwrap().iter();
        list.map(|it| it["object"].as_str().unwrap().into()).collect()
    };
    let (status, page) = get(&cluster.client, "/v1/feed").await;
    assert_eq!(status, 200, "what comes before the loss is not given: {page}");
    assert_eq!(objects(&page["transactions"]), [&*lost, &*kept]);
    assert_eq!((&page["caught_up"], page.get("broken")), (&json!(false), None));
    let rest = format!("/v1/feed?after={}", page["next"].as_str().unwrap());
    let (status, problem) = get(&cluster.client, &rest).await;
    assert_eq!((status, &problem["code"]), (500, &json!("unsound_record")));
    assert!(problem["message"].as_str().unwrap().contains(&format!("after={}", halves[0])));

    let (_, page) = get(&cluster.client, &format!("{rest}&broken=true")).await;
    assert_eq!(objects(&page["transactions"]), [&*later]);
    assert_eq!(page["caught_up"], true);
    assert_eq!(page["broken"].as_array().unwrap().len(), 2);
    for (place, missing) in [Value::Null, json!([lost])].into_iter().enumerate() {
        let half = &page["broken"][place];
        assert_eq!((&half["history_id"], &half["missing"]), (&json!(halves[place]), &missing));
        assert_eq!(objects(&half["entries"]), [&*kept]);
    }
    let (_, page) = get(&cluster.client, &format!("/v1/feed?after={}", halves[1])).await;
    assert_eq!(objects(&page["transactions"]), [&*later]);
}

/// `dir-a` has moved before, which no change to `cluster.toml` would undo.
#[tokio::test]
async fn the_directory_goes_on_after_two_of_its_machines_are_gone_for_good() {
    let cluster = TestCluster::start_small().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let [moved, first, second] = [(); 3].map(|()| PortPair::reserve_any().unwrap());
    cluster.kill("dir-a").unwrap();
    let machine = Background::start(&mut replace(&cluster, "dir-a", &moved));
    until_ready(&moved).await;
    cluster.wait_ready().await.unwrap();
    drop(machine);
    cluster.kill("dir-b").unwrap();
    fs::remove_dir_all(cluster.folder().path().join("new-dir-a")).unwrap();

    until_status_says(&cluster, "hopwire replace --accept-loss-of-commits").await;
    accept_loss(&cluster, &["dir-c"]);
    let _first = Background::start(replace(&cluster, "dir-a", &first).arg(ACCEPT));
    until_ready(&first).await;
    let payee = cluster.open_account(0, "payee", 0).await;
    let _second = Background::start(&mut replace(&cluster, "dir-b", &second));
    until_ready(&second).await;
    cluster.kill("dir-c").unwrap();
    cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
}

/// Every seat has moved before, so every other node looks for the directory on machines that are gone.
#[tokio::test]
async fn the_directory_goes_on_with_the_nodes_copies_after_all_its_machines_are_gone_for_good() {
    let cluster = TestCluster::start_small().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let issued = cluster.client.issue_tokens("operator", &["good", "bad"], None).await.unwrap();
    cluster.client.revoke_token(&issued[1].about.id).await.unwrap();
    let [moved, new] = [(); 2].map(|()| DIRECTORY.map(|_| PortPair::reserve_any().unwrap()));
    let mut machines = Vec::new();
    for (name, ports) in DIRECTORY.into_iter().zip(&moved) {
        cluster.kill(name).unwrap();
        machines.push(Background::start(&mut replace(&cluster, name, ports)));
        for ports in &moved[..machines.len()] {
            until_ready(ports).await;
        }
    }
    let others = Vec::from_iter(cluster.names().into_iter().filter(|it| !it.starts_with("dir")));
    let last_move = moved[2].address().peer;
    for name in &others {
        let has_it = async || {
            let cache = fs::read(cluster.folder().data_dir(name).join("catalog")).ok()?;
            cache.windows(last_move.len()).any(|it| it == last_move.as_bytes()).then_some(())
        };
        eventually("the moves to be cached", has_it).await;
    }
    cluster.kill_all();
    drop(machines);

    let mut config = cluster.folder().config().unwrap().unwrap();
    config.nodes.extend(DIRECTORY.into_iter().zip(&new).map(|(it, at)| (it.into(), at.address())));
    let path = cluster.folder().path().join("changed.toml");
    config.save(&path).unwrap();
    let _machines = DIRECTORY.map(|name| {
        let mut node = cluster.hopwire(["node", "--name", name, ACCEPT, "--config"]);
        let disk = cluster.folder().path().join(format!("last-{name}"));
        Background::start(node.arg(&path).arg("--data-dir").arg(disk))
    });
    let use_it = |command: &mut Vec<String>| {
        let flag = command.iter().position(|word| word == "--config").unwrap();
        command[flag + 1] = path.display().to_string();
    };
    // By then the calls that every node makes as it starts have failed.
    let first = Client::new([new[0].address().url], cluster.manifest().token).unwrap();
    eventually("a leader", async || get(&first, "/v1/node").await.1["led_by"].as_str().map(drop))
        .await;
    // One keeps the configuration that it had.
    cluster.restart(&others[0]).unwrap();
    others[1..].iter().for_each(|name| cluster.restart_with(name, use_it).unwrap());
    for ports in &new {
        until_ready(ports).await;
    }
    let payee = cluster.open_account(0, "payee", 0).await;
    cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
    for name in &others {
        let with = |place: usize| cluster.client_of(name).with_token(&issued[place].token).unwrap();
        assert_eq!(get(&with(0), "/v1/tokens").await.0, 200);
        assert_eq!(get(&with(1), "/v1/tokens").await.0, 401);
    }
}

/// The backups keep `dir-a`'s seat, whose move the first loss has voided, for a machine that is gone.
#[tokio::test]
async fn the_directory_goes_on_from_backups_on_new_machines_after_a_second_loss() {
    let cluster = TestCluster::start_small().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let moved = PortPair::reserve_any().unwrap();
    cluster.kill("dir-a").unwrap();
    let machine = Background::start(&mut replace(&cluster, "dir-a", &moved));
    until_ready(&moved).await;
    // A node answers a command only once it has the directory's catalog.
    let catch_up = async || {
        for name in replicas(0) {
            let client = cluster.client_of(&name).with_patience(PATIENCE);
            client.issue_tokens("member", &["firm"], None).await.unwrap();
        }
    };
    catch_up().await;
    drop(machine);
    stop(&cluster, &DIRECTORY[1..]);

    for loss in ["first", "second"] {
        let ports = DIRECTORY.map(|_| PortPair::reserve_any().unwrap());
        let mut config = cluster.folder().config().unwrap().unwrap();
        let addresses = DIRECTORY.into_iter().zip(&ports).map(|(it, at)| (it.into(), at.address()));
        config.nodes.extend(addresses);
        let path = cluster.folder().path().join("changed.toml");
        config.save(&path).unwrap();
        let [_first, _second, third] = DIRECTORY.map(|name| {
            let mut node = cluster.hopwire(["node", "--name", name, ACCEPT, "--config"]);
            let disk = cluster.folder().path().join(format!("kept-{name}"));
            Background::start(node.arg(&path).arg("--data-dir").arg(disk))
        });
        for ports in &ports {
            until_ready(ports).await;
        }
        catch_up().await;
        let payee = cluster.open_account(0, loss, 0).await;
        cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
        // Now nothing is dated without `dir-a`.
        drop(third);
        cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
    }
}

/// The nodes keep the seats for the machines of two earlier losses, in a catalog whose version empty
/// disks do not reach. So they take the machines that their configuration now names for replaced ones.
#[tokio::test]
async fn a_later_loss_goes_on_though_every_node_was_given_the_new_addresses_first() {
    let cluster = TestCluster::start_small().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    for _ in 0..2 {
        accept_loss(&cluster, &DIRECTORY);
        cluster.wait_ready().await.unwrap();
        for name in replicas(0) {
            let client = cluster.client_of(&name).with_patience(PATIENCE);
            client.issue_tokens("member", &["firm"], None).await.unwrap();
        }
    }
    cluster.kill_all();

    let new = DIRECTORY.map(|_| PortPair::reserve_any().unwrap());
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.nodes.extend(DIRECTORY.into_iter().zip(&new).map(|(it, at)| (it.into(), at.address())));
    let path = cluster.folder().path().join("changed.toml");
    config.save(&path).unwrap();
    let _machines = DIRECTORY.map(|name| {
        let mut node = cluster.hopwire(["node", "--name", name, ACCEPT, "--config"]);
        let disk = cluster.folder().path().join(format!("last-{name}"));
        Background::start(node.arg(&path).arg("--data-dir").arg(disk))
    });
    let use_it = |command: &mut Vec<String>| {
        let flag = command.iter().position(|word| word == "--config").unwrap();
        command[flag + 1] = path.display().to_string();
    };
    for name in cluster.names().into_iter().filter(|it| !it.starts_with("dir")) {
        cluster.restart_with(&name, use_it).unwrap();
    }
    for ports in &new {
        until_ready(ports).await;
    }
    let payee = cluster.open_account(0, "payee", 0).await;
    cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
}

#[tokio::test]
async fn a_controller_goes_on_after_all_its_manifests_are_lost() {
    let (cluster, group) = (two_controllers().await, replicas(0));
    let kept = cluster.open_account(1, "kept", 100).await;
    let data = |name: &str| cluster.folder().data_dir(name).join("replica/data");
    let segments = |name: &str| files_named("", &data(name).join("log"));
    let firsts = group.each_ref().map(|name| segments(name).remove(0));
    let filler = cluster.id_on(0, "account:filler@home").await;
    let (_, home) = filler.split_once('@').unwrap();
    for number in 0.. {
        if group.iter().zip(&firsts).all(|(name, first)| segments(name) != [first.clone()]) {
            break;
        }
        let fields = json!({"balance": 0, "instrument": "x".repeat(60_000)});
        cluster.commit(&format!("account:{number}@{home}"), "open", fields).await;
    }
    cluster.open_account(0, "in-the-second-file", 0).await;
    stop(&cluster, &group);
    for (name, first) in group.iter().zip(firsts) {
        files_named("manifest", &data(name)).iter().for_each(|it| fs::remove_file(it).unwrap());
        // As a checkpoint does, if none has yet.
        let _ = fs::remove_file(first);
        cluster.restart(name).unwrap();
    }
    until_status_says(&cluster, "CANNOT REPAIR the log lacks entries").await;
    accept_loss(&cluster, &group);
    let payee = cluster.open_account(0, "payee", 0).await;
    let has_lost_commit = |name: &String| {
        let kept = fs::read_dir(data(name).with_file_name("log-before-loss-1")).unwrap();
        let mut files = kept.map(|file| fs::read(file.unwrap().path()).unwrap());
        files.any(|bytes| bytes.windows(18).any(|it| it == b"in-the-second-file"))
    };
    assert!(group.iter().filter(|name| has_lost_commit(name)).count() >= 2);
    cluster.commit(&kept, "pay", json!({"to": payee, "amount": 1})).await;
    group.iter().for_each(|name| cluster.restart(name).unwrap());
    assert_eq!(cluster.field(&payee, "balance").await, 1);
    until_status_says(&cluster, "9 of 9 nodes are ready").await;
}

#[tokio::test]
async fn the_directory_goes_on_after_all_its_disks_are_lost() {
    let cluster = TestCluster::start_small().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let (_, modules) = get(&cluster.client, "/v1/modules").await;
    let path = format!("/v1/modules/{}", modules["modules"][0].as_str().unwrap());
    let module = cluster.client.request(Method::GET, &path, None, "").await.unwrap().body;
    // The second loss must open a later term than the first, of which no disk knows.
    for name in ["once", "twice"] {
        stop(&cluster, &DIRECTORY);
        DIRECTORY.iter().for_each(|name| erase(&cluster.folder().data_dir(name)));
        accept_loss(&cluster, &DIRECTORY);
        let directory = cluster.client_of("dir-a");
        eventually("the directory", async || directory.is_ready().await.then_some(())).await;
        directory.deploy(module.clone()).await.unwrap();
        let payee = cluster.open_account(0, name, 0).await;
        cluster.commit(&payer, "pay", json!({"to": payee, "amount": 1})).await;
    }
    assert_eq!(cluster.field(&payer, "balance").await, 98);
}

/// No cached catalog has the last revocation, nor has `dir-c`'s log. Only `dir-b`'s has, unapplied.
#[tokio::test]
async fn after_a_power_cut_an_issued_token_replaces_a_dead_directory_replica_unless_revoked() {
    let cluster = TestCluster::start_small().await;
    let issued = cluster.client.issue_tokens("operator", &["good", "bad"], None).await.unwrap();
    let [good, bad] = [0, 1].map(|place| &issued[place]);
    let as_good = cluster.client.clone().with_token(&good.token).unwrap();
    let founding = as_good.tokens().await.unwrap().into_iter().find(|it| it.name == "operator");
    as_good.revoke_token(&founding.unwrap().id).await.unwrap();

    let survivors = Vec::from_iter(cluster.names().into_iter().filter(|name| name != "dir-a"));
    let cache = |name: &str| cluster.folder().data_dir(name).join("catalog");
    let (mut stale, hash) = (Vec::new(), Digest::of(cluster.manifest().token.as_bytes()));
    let caller = Caller { role: Role::Operator, name: "operator".into() };
    let revocation = encoding::encode(&(hash, caller, Time(0), Time::MAX, true));
    for name in &survivors {
        // It is written behind.
        let mut before = Vec::new();
        let read_whole = async || {
            let read = fs::read(cache(name)).ok()?;
            let is_latest = read.windows(revocation.len()).any(|bytes| *bytes == revocation[..]);
            (std::mem::replace(&mut before, read.clone()) == read && is_latest).then_some(read)
        };
        stale.push(eventually("a cache", read_whole).await);
    }
    cluster.kill("dir-c").unwrap();
    as_good.revoke_token(&bad.about.id).await.unwrap();
    cluster.kill_all();
    for (name, stale) in survivors.iter().zip(stale) {
        fs::write(cache(name), stale).unwrap();
        cluster.restart(name).unwrap();
    }

    for name in &survivors {
        let with = |token: &str| cluster.client_of(name).with_token(token).unwrap();
        let is_refused = async || {
            let reply = with(&bad.token).request(Method::GET, "/v1/node", None, "").await;
            !reply.is_ok_and(|it| it.status == 200)
        };
        eventually("an issued token to be let in", async || {
            assert!(is_refused().await, "{name} heeds a revoked token");
            let reply = with(&good.token).request(Method::GET, "/v1/node", None, "").await.ok()?;
            (reply.status == 200).then_some(())
        })
        .await;
        assert!(is_refused().await, "{name} heeds a revoked token");
    }
    let status = run(cluster.hopwire(["status"]).env("HOPWIRE_TOKEN", &good.token));
    status.expect_code(0).expect_text("dir-a DOWN");
    let ports = PortPair::reserve_any().unwrap();
    let _process =
        Background::start(replace(&cluster, "dir-a", &ports).env("HOPWIRE_TOKEN", &good.token));
    until_ready(&ports).await;
    as_good.with_patience(PATIENCE).tokens().await.unwrap();
}

#[tokio::test]
async fn a_lost_founding_token_is_listed_and_revoked_at_the_node_that_was_given_a_new_one() {
    let cluster = TestCluster::start_small().await;
    let id_of = |token: &str| Digest::of(token.as_bytes()).to_string()[..16].to_owned();
    let (lost, new) = (id_of(&cluster.manifest().token), id_of("new"));
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.operator_token_hash = Digest::of(b"new");
    let path = cluster.folder().path().join("changed.toml");
    config.save(&path).unwrap();
    cluster.kill("c0-a").unwrap();
    let use_it = |command: &mut Vec<String>| {
        let flag = command.iter().position(|word| word == "--config").unwrap();
        command[flag + 1] = path.display().to_string();
    };
    cluster.restart_with("c0-a", use_it).unwrap();

    let with_new = |node| cluster.client_of(node).with_token("new").unwrap();
    for client in [with_new("c0-a"), cluster.client_of("c0-b")] {
        eventually("both to be listed", async || {
            let tokens = client.tokens().await.ok()?;
            [&lost, &new].iter().all(|id| tokens.iter().any(|it| it.id == **id)).then_some(())
        })
        .await;
    }
    assert_eq!(get(&with_new("c0-b"), "/v1/tokens").await.0, 401, "being listed gives no power");
    with_new("c0-a").revoke_token(&lost).await.unwrap();
    eventually("the lost one to be refused", async || {
        (get(&cluster.client_of("c0-b"), "/v1/tokens").await.0 == 401).then_some(())
    })
    .await;
}
