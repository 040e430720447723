//! What an operator is left with after the worst.

use std::fs;

use hopwire_client::{Client, Method};
use hopwire_local::PortPair;
use hopwire_model::{Caller, Digest, Role, Time, encoding};
use serde_json::{Value, json};

use crate::damage::{erase, files_named};
use crate::drill::{DIRECTORY, Drill, Loses, Sources, replicas};
use crate::harness::{
    Background, PATIENCE, TestCluster, apart, copy_dir, eventually, hopwire, packed, run,
};
use crate::restoring::rewrite_backup;
use crate::seats::{replace, restart_without};

async fn get(client: &Client, path: &str) -> (u16, Value) {
    eventually("an answer", async || {
        let reply = client.request(Method::GET, path, None, "").await.ok()?;
        (reply.status != 503).then(|| (reply.status, reply.json().unwrap()))
    })
    .await
}

async fn until_ready(ports: &PortPair) {
    let client = Client::pinned_to([ports.address().url], "none").unwrap();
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

/// Controller 0 lacks its half of a payment each way, as after a loss that an earlier release accepted.
#[tokio::test]
async fn the_feed_stops_just_before_half_a_transaction_and_can_be_followed_past_it() {
    let original = TestCluster::start_shaped(packed(2)).await;
    let lost = original.open_account(0, "lost", 100).await;
    let kept = original.open_account(1, "kept", 100).await;
    let mut halves = Vec::new();
    for (from, to) in [(&lost, &kept), (&kept, &lost)] {
        halves.push(original.commit(from, "pay", json!({"to": to, "amount": 1})).await.history_id);
    }
    let [whole, halved, restored] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    run(original.hopwire(["backup", "--patience=90s", "--to"]).arg(whole.path())).expect_code(0);
    original.kill_all();
    rewrite_backup(whole.path(), halved.path(), |range, rows| {
        rows.retain(|row| range.keys.first != 0 || !halves.contains(&row.id.to_string()));
        range.complete_through
    });
    let mut restore = hopwire(["restore", "--from"]);
    run(restore.arg(halved.path()).arg("--dir").arg(restored.path())).expect_code(0);
    let cluster = original.start_another(restored).await;
    run(&mut cluster.hopwire(["open", "--keep-tokens", "--patience=90s"])).expect_code(0);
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

#[tokio::test]
async fn a_controller_whose_disks_are_all_old_stops_and_is_restored() {
    let (mut drill, group) = (Drill::begin().await, replicas(0));
    drill.copy_disks(&group).await;
    drill.arm().await;
    drill.put_old_disks_back(&group);
    drill.start(&group);
    drill.stops("controller 0").await;
    run(&mut drill.cluster.hopwire(["halt", "--patience=20s"]))
        .expect_code(5)
        .expect_text("The cluster is closed");
    drill.restore(Sources::Both, Loses::TheLastSeconds).await.reopen().await;
}

#[tokio::test]
async fn a_controller_that_loses_both_disks_with_its_last_payments_stops_and_is_restored() {
    let (mut drill, group) = (Drill::begin().await, replicas(0));
    drill.kill(&group[2..]);
    drill.arm().await;
    drill.destroy(&group[..2]);
    drill.start(&group);
    drill.stops("controller 0").await;
    drill.restore(Sources::Both, Loses::TheLastSeconds).await.reopen().await;
}

#[tokio::test]
async fn a_controller_whose_manifests_are_all_lost_stops_and_is_restored() {
    let (mut drill, group) = (Drill::begin().await, replicas(0));
    let data = group.each_ref().map(|name| drill.disk(name).join("data"));
    let firsts = data.each_ref().map(|data| files_named("0", &data.join("log")).remove(0));
    let filler = drill.cluster.id_on(0, "account:filler@home").await;
    let (_, home) = filler.split_once('@').unwrap();
    // More than one file of the log holds.
    for number in 0..300 {
        let fields = json!({"balance": 0, "instrument": "x".repeat(60_000)});
        drill.cluster.commit(&format!("account:{number}@{home}"), "open", fields).await;
    }
    drill.arm().await;
    drill.kill(&group);
    for (data, first) in data.iter().zip(firsts) {
        files_named("manifest", data).iter().for_each(|it| fs::remove_file(it).unwrap());
        // As a checkpoint does, if none has yet.
        let _ = fs::remove_file(first);
    }
    drill.start(&group);
    drill.stops("controller 0").await;
    drill.restore(Sources::Salvage, Loses::TheLastSeconds).await.reopen().await;
}

/// The intact controllers have acknowledged what the old directory and controller 0 know nothing of.
#[tokio::test]
async fn an_old_directory_and_an_old_controller_stop_beside_intact_ones_and_are_restored() {
    let mut drill = Drill::begin().await;
    // Earlier restores put the cluster's time ahead of the wall clocks.
    for _ in 0..2 {
        drill = drill.restore(Sources::Disks, Loses::Nothing).await;
    }
    drill.reopen().await;
    let old = [&DIRECTORY.map(String::from)[..], &replicas(0)].concat();
    drill.copy_disks(&old).await;
    drill.arm().await;
    drill.kill_all();
    drill.put_old_disks_back(&old);
    drill.start(&drill.cluster.names());
    drill.stops("directory").await;
    drill.restore(Sources::Both, Loses::TheLastSeconds).await.reopen().await;
}

/// One is left, and `dir-a` has moved before.
#[tokio::test]
async fn most_directory_machines_are_gone_for_good_and_the_disks_restore_everything() {
    let mut drill = Drill::begin().await;
    drill.replace("dir-a").await;
    drill.arm().await;
    drill.destroy(&DIRECTORY[..4]);
    drill.stops("directory").await;
    drill.restore(Sources::Disks, Loses::NothingAcknowledged).await.reopen().await;
}

/// Every seat has moved before, and only the other nodes' copies have the programs and tokens.
#[tokio::test]
async fn all_directory_machines_are_gone_for_good_twice_and_the_disks_restore_everything() {
    let mut drill = Drill::begin().await;
    for moved in [&DIRECTORY[..], &DIRECTORY[..1]] {
        for name in moved {
            drill.replace(name).await;
        }
        drill.arm().await;
        drill.destroy(&DIRECTORY);
        drill.stops("directory").await;
        drill = drill.restore(Sources::Disks, Loses::NothingAcknowledged).await;
        drill.reopen().await;
    }
}

#[tokio::test]
async fn a_directory_whose_disks_are_all_emptied_stops_twice_and_the_disks_restore_everything() {
    let mut drill = Drill::begin().await;
    for _ in 0..2 {
        drill.arm().await;
        drill.destroy(&DIRECTORY);
        drill.start(&DIRECTORY);
        drill.stops("directory").await;
        drill = drill.restore(Sources::Disks, Loses::NothingAcknowledged).await;
        drill.reopen().await;
    }
}

/// The first restore is abandoned, and runs on. The old directory wakes beside both.
#[tokio::test]
async fn neither_hung_directory_machines_nor_an_abandoned_restore_disturb_a_later_one() {
    let mut drill = Drill::begin().await.restore(Sources::Disks, Loses::Nothing).await;
    drill.reopen().await;
    drill.arm().await;
    DIRECTORY.iter().for_each(|name| drill.cluster.pause(name).unwrap());
    drill.stops("directory").await;
    drill.kill(&[replicas(0), replicas(1), replicas(2)].concat());
    let loses = Loses::NothingAcknowledged;
    let abandoned = drill.restore_beside(Sources::Disks, &DIRECTORY, loses).await;
    let its_own = abandoned.cluster.client.now().await.unwrap();
    let restored = drill.restore_beside(Sources::Disks, &DIRECTORY, loses).await;
    DIRECTORY.iter().for_each(|name| drill.cluster.resume(name).unwrap());
    restored.reopen().await;
    let foreign = restored.cluster.client.get("bell:firm1", Some(&its_own)).await.unwrap_err();
    assert_eq!(foreign.problem().unwrap().code, "abandoned_history");
}

/// Only the directory's disks have the catalog. All machines are new, and then the directory's again.
#[tokio::test]
async fn seats_that_were_replaced_bind_no_restored_cluster_to_any_address() {
    let mut drill = Drill::begin().await;
    drill.replace("dir-a").await;
    drill.replace("c0-a").await;
    drill.arm().await;
    drill.kill_all();
    drill.delete_copies_of_the_catalog();
    let mut drill = drill.restore(Sources::Disks, Loses::Nothing).await;
    drill.reopen().await;

    drill.kill_all();
    let (folder, new) =
        (drill.cluster.folder(), DIRECTORY.map(|_| PortPair::reserve_any().unwrap()));
    let mut config = folder.config().unwrap().unwrap();
    for (name, ports) in DIRECTORY.into_iter().zip(&new) {
        config.nodes.iter_mut().find(|it| it.name == name).unwrap().address = ports.address();
    }
    config.save(&folder.config_path()).unwrap();
    drill.start(&drill.cluster.names());
    for ports in &new {
        until_ready(ports).await;
    }
    drill.ledger.audit(&drill.cluster.client).await;
}

/// The backup was taken after a seat had moved, and the copy can reach the real machines.
#[tokio::test]
async fn a_rehearsed_restore_leaves_the_real_cluster_running() {
    let mut drill = Drill::begin().await;
    drill.replace("c0-a").await;
    drill.arm().await;
    let copy = drill.restore_beside(Sources::Backup, &[], Loses::TheLastSeconds).await;
    copy.reopen().await;
    drop(copy);
    let traffic = drill.ledger.start_traffic(&drill.cluster.client, 4);
    drill.ledger.wait_for_commits(50).await;
    traffic.stop().await;
    drill.ledger.audit(&drill.cluster.client).await;
    let status = run(&mut drill.cluster.hopwire(["status"])).stdout;
    assert!(status.contains("14 of 14 nodes are ready") && !status.contains("REPAIR"), "{status}");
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
    restart_without(&cluster, "west-1", "east-1");
    as_good.clone().with_patience(PATIENCE).tokens().await.unwrap();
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
