//! Damage costs only what is damaged, even on every replica of a group at once.

use std::fs;
use std::process::Command;

use hopwire_client::Client;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::checkpoints::{A, B, C, Library, REPLICAS, start};
use crate::damage;
use crate::harness::{Background, TestCluster, committed, eventually, field, run};
use crate::ledger::Ledger;
use crate::membership::{await_departure, order};

const DIRECTORY: [&str; 3] = ["east-1", "west-1", "north-1"];

/// Of the one replica that the node holds.
async fn disk(node: &Client) -> Value {
    node.node_status().await.unwrap()["replicas"][0]["disk"].take()
}

async fn log(node: &Client) -> Value {
    node.node_status().await.unwrap()["log"].take()
}

/// Waits until it has repaired something, and a whole scrub since has found nothing more.
async fn await_repaired(node: &Client) {
    let scrubs = [disk(node).await, log(node).await].map(|it| it["scrubs"].as_u64().unwrap());
    eventually("repairs", async || {
        for (part, scrubs) in [disk(node).await, log(node).await].iter().zip(scrubs) {
            (part["damage"].as_array()?.is_empty() && part["scrubs"].as_u64()? > scrubs + 1)
                .then_some(())?;
        }
        (!node.metrics().await.unwrap().contains("hopwire_repairs_total 0")).then_some(())
    })
    .await
}

/// Each replica answers rightly from what it kept, and none was filled again from a peer.
async fn check_nothing_was_thrown_away(cluster: &TestCluster, library: &Library, ledger: &Ledger) {
    for reader in REPLICAS.map(|name| cluster.client_of(name)) {
        library.check(&reader).await;
        ledger.audit(&reader).await;
    }
    assert!(cluster.counter("Restored").await.values().all(|&times| times == 0));
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
}

#[tokio::test]
async fn the_scrubber_repairs_every_file_of_running_replicas_before_anyone_reads_it() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    let victims = [REPLICAS, DIRECTORY].concat();
    for (number, name) in victims.iter().enumerate() {
        damage::flip_a_bit_in_place_in_every_file(&cluster.folder().data_dir(name), number);
    }
    for name in &victims {
        await_repaired(&cluster.client_of(name)).await;
    }
    run(&mut cluster.hopwire(["status"])).expect_text("east-3 has repaired");

    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
    for name in &victims {
        let node = cluster.client_of(name);
        assert_eq!([&disk(&node).await["found"], &log(&node).await["found"]], [0, 0], "{name}");
    }
}

#[tokio::test]
async fn replicas_that_all_come_back_damaged_repair_each_other_under_load() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let library = Library::fill(&cluster).await;
    ledger.wait_for_commits(50).await;
    REPLICAS.iter().for_each(|name| cluster.kill(name).unwrap());
    for (number, name) in REPLICAS.iter().enumerate() {
        let store = cluster.replica_dir(name, 1);
        damage::zero_a_page_of_history(library.text(number), &store);
        damage::flip_a_bit_in_place_in_every_file(&cluster.folder().data_dir(name), number);
        let runs = ["heads-", "receipts-", "tombstones-"].map(|it| damage::files_named(it, &store));
        for index in runs.concat().into_iter().skip(number).step_by(2) {
            fs::remove_file(index).unwrap();
        }
        cluster.restart(name).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;

    // Those that were repaired must also do as a majority.
    let traffic = ledger.start_traffic(&cluster.client, 2);
    cluster.kill(C).unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client_of(B)).await;
}

#[tokio::test]
async fn the_only_copy_of_a_commit_outlives_damage_beside_it_and_no_damage_is_passed_on() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    cluster.wait_for_even_leaders().await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.isolate(&[C]).await;
    let damaged = cluster.client_of(B);
    for _ in 0..10 {
        committed(ledger.pay(&damaged, payer, payee, 1).await);
    }
    cluster.kill(A).unwrap();
    damage::erase(&cluster.folder().data_dir(A));
    damage::zero_a_page_of_history(library.text(0), &cluster.replica_dir(B, 1));
    cluster.restart(A).unwrap();
    // The empty replica and the stale one can talk, and would be a majority.
    let names = cluster.names();
    cluster
        .cut(C, &Vec::from_iter(names.iter().map(|it| &**it).filter(|it| ![A, C].contains(it))))
        .await;
    eventually("the damage to be found", async || {
        disk(&damaged).await["damage"][0]["what"].as_str()?.contains("segment").then_some(())
    })
    .await;

    cluster.heal().await;
    cluster.wait_ready().await.unwrap();
    await_repaired(&damaged).await;
    let refilled = cluster.client_of(A);
    library.check(&refilled).await;
    ledger.audit(&refilled).await;
    assert_eq!(disk(&refilled).await["found"], 0);
}

#[tokio::test]
async fn three_logs_that_each_lost_another_entry_lose_nothing_between_them() {
    let cluster = start().await;
    let mut pages = Vec::new();
    for letter in ["w", "x", "y", "z"] {
        let id = cluster.id_on(1, &format!("page:{letter}")).await;
        // Its entry spans several pages, even when compressed.
        let text = Alphanumeric.sample_string(&mut rand::rng(), 20_000);
        cluster.commit(&id, "open", json!({"text": text})).await;
        // A replica that answers for it has logged it.
        for name in REPLICAS {
            cluster.client_of(name).get(&id, None).await.unwrap();
        }
        pages.push((id, text));
    }
    REPLICAS.iter().for_each(|name| cluster.kill(name).unwrap());
    for (name, (_, text)) in REPLICAS.iter().zip(&pages) {
        damage::zero_a_page_of_logged(text, &cluster.folder().data_dir(name));
        cluster.restart(name).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    for reader in REPLICAS.map(|name| cluster.client_of(name)) {
        for (id, text) in &pages {
            assert_eq!(reader.get(id, None).await.unwrap().unwrap().fields["text"], *text);
        }
        await_repaired(&reader).await;
    }
}

#[tokio::test]
async fn a_payment_that_needs_damaged_data_goes_through_even_with_a_replica_down() {
    let cluster = start().await;
    let payer = cluster.open_account(1, &"long".repeat(8), 10).await;
    let payee = cluster.open_account(0, "payee", 0).await;
    Library::fill(&cluster).await;
    cluster.kill(B).unwrap();
    // Its head, and the block from which that could be made again.
    damage::zero_a_page_of_heads(&payer, &cluster.replica_dir(B, 1));
    damage::zero_a_page_of_history(&payer, &cluster.replica_dir(B, 1));
    let command = cluster.manifest().node(B).unwrap().command.clone();
    let _unscrubbed = Background::start(
        Command::new(&command[0]).args(&command[1..]).arg("--scrub-mib-per-second=0"),
    );
    let damaged = cluster.client_of(B);
    eventually("it to be ready", async || damaged.is_ready().await.then_some(())).await;
    assert_eq!(disk(&damaged).await["found"], 0);

    cluster.kill(C).unwrap();
    let payment = json!({"to": payee, "amount": 3});
    committed(cluster.client_of(A).send(&payer, "pay", &payment).await);
    assert_eq!(field(&damaged, &payer, "balance", None).await, 7);
    eventually("the repair", async || (disk(&damaged).await["repaired"] != 0).then_some(())).await;
}

#[tokio::test]
async fn a_history_that_is_deleted_under_every_running_replica_is_written_again() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    for name in REPLICAS {
        let segments = damage::files_named("segment-", &cluster.replica_dir(name, 1));
        segments.iter().for_each(|path| fs::remove_file(path).unwrap());
    }
    for name in REPLICAS {
        await_repaired(&cluster.client_of(name)).await;
    }
    REPLICAS.iter().for_each(|name| cluster.kill(name).unwrap());
    REPLICAS.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
}

#[tokio::test]
async fn a_sector_that_each_disk_refuses_to_read_is_written_again_from_the_others() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    REPLICAS.iter().for_each(|name| cluster.kill(name).unwrap());
    for (number, name) in (1..).zip(REPLICAS) {
        cluster.restart_preloading(name, "bad_sector", format!("BAD_SECTOR={}", number << 16));
    }
    cluster.wait_ready().await.unwrap();
    for name in REPLICAS {
        await_repaired(&cluster.client_of(name)).await;
    }
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
}

/// Gives each replica of controller 1 the faults of `worn_device.c`, and waits until none is left.
async fn check_that_worn_devices_are_mended(faults: impl Fn(usize, &[u8], &Library) -> String) {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    REPLICAS.iter().for_each(|name| cluster.kill(name).unwrap());
    let list_of = |name: &str| cluster.folder().path().join(format!("{name}.worn"));
    for (number, name) in REPLICAS.iter().enumerate() {
        let history = &damage::files_named("segment-0.", &cluster.replica_dir(name, 1))[0];
        fs::write(list_of(name), faults(number, &fs::read(history).unwrap(), &library)).unwrap();
        cluster.restart_preloading(
            name,
            "worn_device",
            format!("WORN={}", list_of(name).display()),
        );
    }
    cluster.wait_ready().await.unwrap();
    for name in REPLICAS {
        await_repaired(&cluster.client_of(name)).await;
        let list = fs::read_to_string(list_of(name)).unwrap();
        assert!(list.lines().all(|line| line.contains("mended")), "{list}");
    }
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
}

#[tokio::test]
async fn unreadable_sectors_in_one_entry_and_at_the_edges_of_frames_are_written_again() {
    check_that_worn_devices_are_mended(|number, history, library| {
        let start = |text: &str| damage::block_with(text, history).start;
        let in_one_entry = start(library.text(0)) + 4096 * (number + 1);
        let at_an_edge = start(library.text(number + 1)) - 512;
        [in_one_entry, at_an_edge].map(|at| format!("{} unreadable\n", at / 512 * 512)).concat()
    })
    .await;
}

#[tokio::test]
async fn rot_under_a_cached_page_is_found_and_mended_from_the_cache() {
    check_that_worn_devices_are_mended(|_, _, _| "0 rotten\n".into()).await;
}

#[tokio::test]
async fn a_stamp_that_rots_under_a_cached_page_is_written_again() {
    let cluster = start().await;
    let list = cluster.folder().path().join("worn.stamp");
    fs::write(&list, "0 rotten\n").unwrap();
    cluster.kill("east-3").unwrap();
    cluster.restart_preloading("east-3", "worn_device", format!("WORN={}", list.display()));
    let is_found =
        async || cluster.log_of("east-3").contains("a stamp is unreadable").then_some(());
    eventually("the rot to be found", is_found).await;
}

#[tokio::test]
async fn the_only_copy_of_a_history_is_mended_by_a_laggard_that_its_log_brings_forward() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    cluster.wait_for_even_leaders().await;
    cluster.kill(C).unwrap();
    let library = Library::fill_on(&cluster, &REPLICAS[..2]).await;
    [A, B].iter().for_each(|name| cluster.kill(name).unwrap());
    damage::erase(&cluster.folder().data_dir(A));
    damage::zero_a_page_of_history(library.text(1), &cluster.replica_dir(B, 1));
    REPLICAS.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    for reader in REPLICAS.map(|name| cluster.client_of(name)) {
        library.check(&reader).await;
        ledger.audit(&reader).await;
    }
}

#[tokio::test]
async fn history_that_all_have_lost_keeps_no_replica_from_being_filled_or_moved() {
    let cluster = start().await;
    let library = Library::fill(&cluster).await;
    let ledger = Ledger::open(&cluster, 24).await;
    REPLICAS.iter().for_each(|name| cluster.kill(name).unwrap());
    for name in [A, B] {
        damage::zero_a_page_of_history(library.text(3), &cluster.replica_dir(name, 1));
    }
    damage::erase(&cluster.folder().data_dir(C));
    REPLICAS.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    assert_eq!(disk(&cluster.client_of(C)).await["damage"].as_array().unwrap().len(), 1);

    let traffic = ledger.start_traffic(&cluster.client, 2);
    order(&cluster, 1, ["east-2", B, C]).await;
    await_departure(&cluster, A).await;
    // A machine that is merely down may have a sound copy, but a revoked one is not waited for.
    cluster.kill(B).unwrap();
    cluster.client.revoke_machine(B).await.unwrap();
    order(&cluster, 1, ["east-2", "west-2", "north-2"]).await;
    await_departure(&cluster, C).await;
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client_of("west-2")).await;
}
