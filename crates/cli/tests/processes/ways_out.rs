//! What an operator is left with after the worst.

use std::fs;

use hopwire_client::{Client, Method};
use hopwire_local::PortPair;
use hopwire_model::{Caller, Digest, Role, Time, encoding};
use serde_json::{Value, json};

use crate::damage::erase;
use crate::harness::{Background, PATIENCE, TestCluster, apart, copy_dir, eventually, run};
use crate::seats::replace;

async fn get(client: &Client, path: &str) -> (u16, Value) {
    eventually("an answer", async || {
        let reply = client.request(Method::GET, path, None, "").await.ok()?;
        (reply.status != 503).then(|| (reply.status, reply.json().unwrap()))
    })
    .await
}

async fn until_ready(ports: &PortPair) {
    let client = Client::new([ports.address().url], "none").unwrap();
    eventually("the newcomer to catch up", async || client.is_ready().await.then_some(())).await;
}

/// Controller 0 would lose its half of a payment each way.
#[tokio::test]
async fn a_controller_that_is_put_back_from_a_backup_stops_and_the_feed_shows_no_half() {
    let cluster = TestCluster::start_shaped(apart(2)).await;
    let (lost, kept) =
        (cluster.open_account(0, "lost", 100).await, cluster.open_account(1, "kept", 100).await);
    let (group, folder) = (cluster.replicas(0), cluster.folder());
    let copy = |label: &str, name: &str| folder.path().join(format!("{label}-{name}"));
    // Each disk is kept under one label, and the node starts on the one that was kept under the other.
    let swap = |keep_as: &str, start_on: &str| {
        group.iter().for_each(|name| cluster.kill(name).unwrap());
        for name in &group {
            copy_dir(&folder.data_dir(name), &copy(keep_as, name));
            erase(&folder.data_dir(name));
            copy_dir(&copy(start_on, name), &folder.data_dir(name));
            cluster.restart(name).unwrap();
        }
    };
    swap("old", "old");
    for (from, to) in [(&lost, &kept), (&kept, &lost)] {
        cluster.commit(from, "pay", json!({"to": to, "amount": 1})).await;
    }
    swap("real", "old");
    eventually("the status to name the restore", async || {
        let feed = cluster.client.request(Method::GET, "/v1/feed", None, "").await;
        assert!(!feed.is_ok_and(|page| page.status == 200), "it went on");
        run(&mut cluster.hopwire(["status"])).stdout.contains("hopwire restore").then_some(())
    })
    .await;
    swap("stopped", "real");
    let (status, page) = get(&cluster.client, "/v1/feed").await;
    assert_eq!((status, page["transactions"].as_array().unwrap().len()), (200, 4), "{page}");
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
}

/// No cached catalog has the last revocation, nor has `north-1`'s log. Only `west-1`'s has, unapplied.
#[tokio::test]
async fn after_a_power_cut_an_issued_token_replaces_a_dead_directory_replica_unless_revoked() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let issued = cluster.client.issue_tokens("operator", &["good", "bad"], None).await.unwrap();
    let [good, bad] = [0, 1].map(|place| &issued[place]);
    let as_good = cluster.client.clone().with_token(&good.token).unwrap();
    let founding = as_good.tokens().await.unwrap().into_iter().find(|it| it.name == "operator");
    as_good.revoke_token(&founding.unwrap().id).await.unwrap();

    let survivors = Vec::from_iter(cluster.names().into_iter().filter(|name| name != "east-1"));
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
    cluster.kill("north-1").unwrap();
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
    status.expect_code(0).expect_text("east-1 DOWN");
    let ports = PortPair::reserve_any().unwrap();
    let _process =
        Background::start(replace(&cluster, "east-1", &ports).env("HOPWIRE_TOKEN", &good.token));
    until_ready(&ports).await;
    as_good.with_patience(PATIENCE).tokens().await.unwrap();
}

#[tokio::test]
async fn a_lost_founding_token_is_listed_and_revoked_at_the_node_that_was_given_a_new_one() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let id_of = |token: &str| Digest::of(token.as_bytes()).to_string()[..16].to_owned();
    let (lost, new) = (id_of(&cluster.manifest().token), id_of("new"));
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.operator_token_hash = Digest::of(b"new");
    let path = cluster.folder().path().join("changed.toml");
    config.save(&path).unwrap();
    cluster.kill("east-2").unwrap();
    let use_it = |command: &mut Vec<String>| {
        let flag = command.iter().position(|word| word == "--config").unwrap();
        command[flag + 1] = path.display().to_string();
    };
    cluster.restart_with("east-2", use_it).unwrap();

    let with_new = |node| cluster.client_of(node).with_token("new").unwrap();
    for client in [with_new("east-2"), cluster.client_of("west-2")] {
        eventually("both to be listed", async || {
            let tokens = client.tokens().await.ok()?;
            [&lost, &new].iter().all(|id| tokens.iter().any(|it| it.id == **id)).then_some(())
        })
        .await;
    }
    assert_eq!(get(&with_new("west-2"), "/v1/tokens").await.0, 401, "being listed gives no power");
    with_new("east-2").revoke_token(&lost).await.unwrap();
    eventually("the lost one to be refused", async || {
        (get(&cluster.client_of("west-2"), "/v1/tokens").await.0 == 401).then_some(())
    })
    .await;
}
