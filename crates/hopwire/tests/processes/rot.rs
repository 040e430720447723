//! Damage costs only what is damaged, even on every replica of a group at once.

use std::fs;
use std::process::Command;

use hopwire_client::Client;
use serde_json::{Value, json};

use crate::checkpoints::Library;
use crate::damage;
use crate::harness::{Background, TestCluster, committed, eventually, field, replicas, run};
use crate::ledger::Ledger;

const DIRECTORY: [&str; 3] = ["dir-a", "dir-b", "dir-c"];

async fn disk(node: &Client) -> Value {
    node.node_status().await.unwrap()["disk"].take()
}

/// Waits until it has repaired something, and a whole scrub since has found nothing more.
async fn await_repaired(node: &Client) {
    let scrubs = disk(node).await["scrubs"].as_u64().unwrap();
    eventually("repairs", async || {
        let (disk, metrics) = (disk(node).await, node.metrics().await.unwrap());
        let is_clean =
            disk["damage"].as_array()?.is_empty() && disk["scrubs"].as_u64()? > scrubs + 1;
        (is_clean && !metrics.contains("hopwire_repairs_total 0")).then_some(())
    })
    .await
}

/// Each replica answers rightly from what it kept, and none was filled again from a peer.
async fn check_nothing_was_thrown_away(cluster: &TestCluster, library: &Library, ledger: &Ledger) {
    for reader in replicas(1).map(|name| cluster.client_of(&name)) {
        library.check(&reader).await;
        ledger.audit(&reader).await;
    }
    assert!(cluster.counter("Restored").await.values().all(|&times| times == 0));
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
}

#[tokio::test]
async fn the_scrubber_repairs_every_file_of_running_replicas_before_anyone_reads_it() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    let victims = [replicas(1), DIRECTORY.map(String::from)].concat();
    for (number, name) in victims.iter().enumerate() {
        damage::flip_a_bit_in_place_in_every_file(&cluster.folder().data_dir(name), number);
    }
    for name in &victims {
        await_repaired(&cluster.client_of(name)).await;
    }
    run(&mut cluster.hopwire(["status"])).expect_text("c1-a has repaired");

    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
    for name in &victims {
        assert_eq!(disk(&cluster.client_of(name)).await["found"], 0, "{name}");
    }
}

#[tokio::test]
async fn replicas_that_all_come_back_damaged_repair_each_other_under_load() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let library = Library::fill(&cluster).await;
    ledger.wait_for_commits(50).await;
    replicas(1).iter().for_each(|name| cluster.kill(name).unwrap());
    for (number, name) in replicas(1).iter().enumerate() {
        let disk = cluster.folder().data_dir(name);
        damage::flip_a_bit_in_place_in_every_file(&disk, number);
        damage::zero_a_page_of_archived(library.text(number), &disk);
        for index in damage::files_named("run-", &disk).into_iter().skip(number).step_by(2) {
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
    cluster.kill("c1-c").unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client_of("c1-b")).await;
}

#[tokio::test]
async fn the_only_copy_of_a_commit_outlives_damage_beside_it_and_no_damage_is_passed_on() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    cluster.wait_for_even_leaders().await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.cut("c1-b", &["c1-c"]).await;
    cluster.cut("c1-c", &["c1-b"]).await;
    let damaged = cluster.client_of("c1-b");
    for _ in 0..10 {
        committed(ledger.pay(&damaged, payer, payee, 1).await);
    }
    cluster.kill("c1-a").unwrap();
    damage::erase(&cluster.folder().data_dir("c1-a"));
    damage::zero_a_page_of_archived(library.text(0), &cluster.folder().data_dir("c1-b"));
    cluster.restart("c1-a").unwrap();
    eventually("the damage to be found", async || {
        disk(&damaged).await["damage"][0]["what"].as_str()?.contains("history").then_some(())
    })
    .await;

    cluster.cut("c1-b", &[]).await;
    cluster.cut("c1-c", &[]).await;
    cluster.wait_ready().await.unwrap();
    await_repaired(&damaged).await;
    let refilled = cluster.client_of("c1-a");
    library.check(&refilled).await;
    ledger.audit(&refilled).await;
    assert_eq!(disk(&refilled).await["found"], 0);
}

#[tokio::test]
async fn three_logs_that_each_lost_another_entry_lose_nothing_between_them() {
    let cluster = TestCluster::start_with_probe().await;
    let mut pages = Vec::new();
    for letter in ["w", "x", "y", "z"] {
        let (id, text) = (cluster.id_on(1, &format!("page:{letter}")).await, letter.repeat(20_000));
        cluster.commit(&id, "open", json!({"text": text})).await;
        // A replica that answers for it has logged it.
        for name in replicas(1) {
            cluster.client_of(&name).get(&id, None).await.unwrap();
        }
        pages.push((id, text));
    }
    replicas(1).iter().for_each(|name| cluster.kill(name).unwrap());
    for (name, (_, text)) in replicas(1).iter().zip(&pages) {
        damage::zero_a_page_of_logged(text, &cluster.folder().data_dir(name));
        cluster.restart(name).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    for reader in replicas(1).map(|name| cluster.client_of(&name)) {
        for (id, text) in &pages {
            assert_eq!(reader.get(id, None).await.unwrap().unwrap().fields["text"], *text);
        }
        await_repaired(&reader).await;
    }
}

#[tokio::test]
async fn a_payment_that_needs_damaged_data_goes_through_even_with_a_replica_down() {
    let cluster = TestCluster::start_with_probe().await;
    let payer = cluster.open_account(1, &"long".repeat(8), 10).await;
    let payee = cluster.open_account(0, "payee", 0).await;
    Library::fill(&cluster).await;
    cluster.kill("c1-b").unwrap();
    damage::zero_a_page_of_archived(&payer, &cluster.folder().data_dir("c1-b"));
    let command = cluster.manifest().node("c1-b").unwrap().command.clone();
    let _unscrubbed = Background::start(
        Command::new(&command[0]).args(&command[1..]).arg("--scrub-mib-per-second=0"),
    );
    let damaged = cluster.client_of("c1-b");
    eventually("it to be ready", async || damaged.is_ready().await.then_some(())).await;
    assert_eq!(disk(&damaged).await["found"], 0);

    cluster.kill("c1-c").unwrap();
    let payment = json!({"to": payee, "amount": 3});
    committed(cluster.client_of("c1-a").send(&payer, "pay", &payment).await);
    assert_eq!(field(&damaged, &payer, "balance", None).await, 7);
    eventually("the repair", async || (disk(&damaged).await["repaired"] != 0).then_some(())).await;
}

#[tokio::test]
async fn a_history_that_is_deleted_under_every_running_replica_is_written_again() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    for name in replicas(1) {
        let disk = cluster.folder().data_dir(&name);
        fs::remove_file(&damage::files_named("history", &disk)[0]).unwrap();
    }
    for name in replicas(1) {
        await_repaired(&cluster.client_of(&name)).await;
    }
    replicas(1).iter().for_each(|name| cluster.kill(name).unwrap());
    replicas(1).iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
}

#[tokio::test]
async fn a_sector_that_each_disk_refuses_to_read_is_written_again_from_the_others() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    replicas(1).iter().for_each(|name| cluster.kill(name).unwrap());
    for (number, name) in (1..).zip(replicas(1)) {
        cluster.restart_preloading(&name, "bad_sector", format!("BAD_SECTOR={}", number << 16));
    }
    cluster.wait_ready().await.unwrap();
    for name in replicas(1) {
        await_repaired(&cluster.client_of(&name)).await;
    }
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
}

/// Gives each replica of controller 1 the faults of `worn_device.c`, and waits until none is left.
async fn check_that_worn_devices_are_mended(faults: impl Fn(usize, &[u8], &Library) -> String) {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let library = Library::fill(&cluster).await;
    replicas(1).iter().for_each(|name| cluster.kill(name).unwrap());
    let list_of = |name: &str| cluster.folder().path().join(format!("{name}.worn"));
    for (number, name) in replicas(1).iter().enumerate() {
        let history = &damage::files_named("history", &cluster.folder().data_dir(name))[0];
        fs::write(list_of(name), faults(number, &fs::read(history).unwrap(), &library)).unwrap();
        cluster.restart_preloading(
            name,
            "worn_device",
            format!("WORN={}", list_of(name).display()),
        );
    }
    cluster.wait_ready().await.unwrap();
    for name in replicas(1) {
        await_repaired(&cluster.client_of(&name)).await;
        let list = fs::read_to_string(list_of(&name)).unwrap();
        assert!(list.lines().all(|line| line.contains("mended")), "{list}");
    }
    check_nothing_was_thrown_away(&cluster, &library, &ledger).await;
}

#[tokio::test]
async fn unreadable_sectors_in_one_entry_and_at_the_edges_of_frames_are_written_again() {
    check_that_worn_devices_are_mended(|number, history, library| {
        let start = |text: &str| history.windows(32).position(|it| it == &text.as_bytes()[..32]);
        let in_one_entry = start(library.text(0)).unwrap() + 4096 * (number + 1);
        let at_an_edge = start(library.text(number + 1)).unwrap() - 512;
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
    let cluster = TestCluster::start_with_probe().await;
    let list = cluster.folder().path().join("worn.stamp");
    fs::write(&list, "0 rotten\n").unwrap();
    cluster.kill("c1-a").unwrap();
    cluster.restart_preloading("c1-a", "worn_device", format!("WORN={}", list.display()));
    let is_found = async || cluster.log_of("c1-a").contains("a stamp is unreadable").then_some(());
    eventually("the rot to be found", is_found).await;
}

#[tokio::test]
async fn the_only_copy_of_a_history_is_mended_by_a_laggard_that_its_log_brings_forward() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    cluster.wait_for_even_leaders().await;
    cluster.kill("c1-c").unwrap();
    let library = Library::fill_on(&cluster, &replicas(1)[..2]).await;
    ["c1-a", "c1-b"].iter().for_each(|name| cluster.kill(name).unwrap());
    damage::erase(&cluster.folder().data_dir("c1-a"));
    damage::zero_a_page_of_archived(library.text(1), &cluster.folder().data_dir("c1-b"));
    replicas(1).iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    for reader in replicas(1).map(|name| cluster.client_of(&name)) {
        library.check(&reader).await;
        ledger.audit(&reader).await;
    }
}
