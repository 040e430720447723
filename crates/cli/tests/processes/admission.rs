//! Whom a node hears when its catalog is old or lost, when machines move, and when they are copied.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use hopwire_client::{Client, Method, Unconfirmed};
use hopwire_local::{ClusterFolder, PortPair, Shape};
use hopwire_machine::config::{ClusterConfig, NodeAddress, NodeConfig};

use crate::harness::{
    Background, TestCluster, apart, committed, copy_dir, eventually, hopwire, packed, run,
};
use crate::joining::{NewMachine, invite};
use crate::ledger::Ledger;
use crate::membership::await_demotions;

const FOUNDERS: [&str; 3] = ["east-1", "west-1", "north-1"];

async fn start() -> (TestCluster, Ledger) {
    let cluster = TestCluster::start_shaped(Shape { tls: true, ..packed(3) }).await;
    let ledger = Ledger::open(&cluster, 3).await;
    (cluster, ledger)
}

async fn await_ready(node: &Client) {
    eventually("a node to be ready", async || node.is_ready().await.then_some(())).await;
}

async fn pay_and_audit(ledger: &Ledger, node: &Client) {
    await_ready(node).await;
    committed(ledger.pay(node, &ledger.accounts[0], &ledger.accounts[1], 1).await);
    ledger.audit(node).await;
}

async fn retire(client: &Client, name: &str) {
    client.drain(name, false).await.unwrap();
    eventually("a node to be retired", async || {
        client.nodes().await.ok()?.nodes.iter().all(|it| it.name != name).then_some(())
    })
    .await;
}

async fn finish_growing_to_five(cluster: &TestCluster) {
    eventually("five voters", async || {
        let status = cluster.replica_status("east-2", None).await;
        let found = &status["consensus"]["configuration"];
        (found["voters"].as_array()?.len() == 5 && found["stage"] == "settled").then_some(())
    })
    .await;
    cluster.wait_ready().await.unwrap();
    // Here all nodes share a folder. Founders on machines of their own have no newcomer's catalog.
    fs::remove_file(cluster.folder().path().join("catalog")).unwrap();
}

/// As if its whole machine had gone back, or had been down while the others changed. It must be stopped.
pub fn lose_notes(folder: &Path, name: &str) {
    for extension in ["catalog", "landmark", "addresses"] {
        drop(fs::remove_file(note_of(folder, name).with_extension(extension)));
    }
}

/// So that all its disks can go back unnoticed, as whole machines can.
pub fn lose_all_notes(cluster: &TestCluster) {
    cluster.names().iter().for_each(|name| lose_notes(cluster.folder().path(), name));
}

fn note_of(folder: &Path, name: &str) -> PathBuf {
    folder.join(format!("cluster.notes/{name}.catalog"))
}

/// One that covers all that the node has heard by now. The first may have been on its way already.
pub async fn await_noted_landmark(folder: &Path, name: &str) {
    let read = || fs::read(note_of(folder, name).with_extension("landmark")).ok();
    for _ in 0..2 {
        let last = read();
        eventually("a landmark to be noted", async || (read() != last).then_some(())).await;
    }
}

async fn await_note(folder: &Path, name: &str, text: &str) {
    eventually("a change of machines to be noted", async || {
        let note = fs::read(note_of(folder, name)).ok()?;
        String::from_utf8_lossy(&note).contains(text).then_some(())
    })
    .await
}

fn edit_nodes(folder: &Path, edit: impl FnMut(&mut NodeConfig)) {
    let path = folder.join("cluster.toml");
    let mut config = ClusterConfig::load(&path).unwrap();
    config.listed_mut().for_each(edit);
    config.save(&path).unwrap();
}

/// Leaves one founder, and two machines that no other's `cluster.toml` names.
async fn outlive_two_founders(cluster: &TestCluster) -> (Vec<NewMachine>, Vec<Background>) {
    let machines = Vec::from(["south-1", "south-2"].map(|name| NewMachine::new(cluster, name)));
    let mut processes = Vec::new();
    for (machine, region) in machines.iter().zip(["west", "north"]) {
        processes.push(Background::start(&mut machine.join_in(region, &invite(cluster, "5m"))));
        machine.ready(cluster).await;
    }
    for name in &FOUNDERS[1..] {
        retire(&cluster.client_of("east-1"), name).await;
    }
    (machines, processes)
}

async fn outlive_every_founder(cluster: &TestCluster) -> (Vec<NewMachine>, Vec<Background>) {
    let (mut machines, mut processes) = outlive_two_founders(cluster).await;
    machines.push(NewMachine::new(cluster, "south-3"));
    processes.push(Background::start(&mut machines[2].join_in("east", &invite(cluster, "5m"))));
    let client = machines[2].ready(cluster).await;
    // The emptied node loses its certificate too, and no founder will be left to sign another.
    let authority = "tls/ca.key";
    fs::copy(cluster.folder().path().join(authority), machines[2].folder.join(authority)).unwrap();
    retire(&client, "east-1").await;
    cluster.kill_all();
    (machines, processes)
}

#[tokio::test]
async fn an_emptied_founder_returns_although_every_node_that_it_knew_has_left() {
    let (cluster, ledger) = start().await;
    let _joined = outlive_two_founders(&cluster).await;
    cluster.kill_all();
    fs::remove_dir_all(cluster.folder().data_dir("east-1")).unwrap();
    lose_notes(cluster.folder().path(), "east-1");
    cluster.restart("east-1").unwrap();
    pay_and_audit(&ledger, &cluster.client_of("east-1")).await;
}

#[tokio::test]
async fn a_cluster_restarts_with_sound_catalogs_only_on_nodes_that_joined() {
    let (cluster, ledger) = start().await;
    for region in ["east", "west"] {
        cluster.add_node(region).await.unwrap();
    }
    finish_growing_to_five(&cluster).await;
    cluster.kill_all();
    for name in FOUNDERS {
        fs::write(cluster.folder().data_dir(name).join("catalog"), "damaged").unwrap();
        lose_notes(cluster.folder().path(), name);
    }
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    pay_and_audit(&ledger, &cluster.client_of("east-1")).await;
}

#[tokio::test]
async fn two_disks_from_before_the_cluster_grew_wait_for_the_nodes_that_know_better() {
    let (cluster, ledger) = start().await;
    cluster.kill("north-1").unwrap();
    let (two, old) = (["east-1", "west-1"].map(String::from), tempfile::tempdir().unwrap());
    for name in &two {
        await_demotions(&cluster, name).await;
    }
    // Both disks then know that the demotion has committed.
    cluster.token_for("later").await;
    let disks = two.each_ref().map(|it| (cluster.folder().data_dir(it), old.path().join(it)));
    cluster
        .while_paused(&two, async { disks.iter().for_each(|(it, old)| copy_dir(it, old)) })
        .await;
    let mut joined = Vec::new();
    for region in ["north", "east", "west"] {
        joined.push(cluster.add_node(region).await.unwrap().name);
    }
    retire(&cluster.client_of("east-1"), "north-1").await;
    finish_growing_to_five(&cluster).await;
    let client = cluster.client_of("east-1");
    pay_and_audit(&ledger, &client).await;

    two.iter().for_each(|name| cluster.kill(name).unwrap());
    let come_back_unheard = async {
        for (name, (disk, old)) in two.iter().zip(&disks) {
            fs::remove_dir_all(disk).unwrap();
            copy_dir(old, disk);
            lose_notes(cluster.folder().path(), name);
            cluster.restart(name).unwrap();
        }
        eventually("the two to wait for a third", async || {
            assert!(!client.is_ready().await, "they serve as a cluster of their own");
            let status = cluster.replica_status("east-1", None).await;
            (status["waiting_for"] == serde_json::json!(["north-1"])).then_some(())
        })
        .await
    };
    cluster.while_paused(&joined, come_back_unheard).await;
    pay_and_audit(&ledger, &client).await;
}

#[tokio::test]
async fn a_node_turns_away_a_copy_of_its_founders_while_the_real_ones_are_down() {
    let (cluster, ledger) = start().await;
    for region in ["east", "west"] {
        cluster.add_node(region).await.unwrap();
    }
    finish_growing_to_five(&cluster).await;
    cluster.kill_all();
    let dir = tempfile::tempdir().unwrap();
    copy_dir(cluster.folder().path(), dir.path());
    let ports = FOUNDERS.map(|_| PortPair::reserve_any().unwrap());
    edit_nodes(dir.path(), |node| {
        if let Some(ports) = ports.get(usize::from(node.id.0)) {
            node.address = ports.address();
            node.address.set_tls(true);
        }
    });
    ["east-2", "west-2"].into_iter().for_each(|name| cluster.restart(name).unwrap());
    let peer = cluster.address_of("east-2").peer;
    eventually("it to listen", async || std::net::TcpStream::connect(&peer).ok()).await;

    let (copy, real) = (ClusterFolder::new(dir.path()).unwrap(), cluster.client_of("east-2"));
    let _copies = FOUNDERS.map(|name| {
        let (mut node, log) =
            (hopwire(["node", "--name", name]), File::create(copy.log_path(name)));
        node.arg("--data-dir").arg(copy.data_dir(name)).arg("--threads=2").current_dir(&dir);
        Background(node.stderr(log.unwrap()).spawn().unwrap())
    });
    eventually("the copy to be turned away", async || {
        assert!(!real.is_ready().await, "a real node serves the copy");
        let log = fs::read_to_string(copy.log_path("east-1")).unwrap();
        log.contains("it knows this node at another address").then_some(())
    })
    .await;
    FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
    pay_and_audit(&ledger, &real).await;
}

#[tokio::test]
async fn nodes_that_joined_move_with_the_rest_when_every_file_is_edited() {
    let (cluster, ledger) = start().await;
    let served = cluster.client.now().await.unwrap();
    let (machines, processes) = outlive_two_founders(&cluster).await;
    drop(processes);
    stop_and_move_all(&cluster, &machines, "127.0.0.9");
    cluster.restart("east-1").unwrap();
    let _processes = start_all(&machines);
    await_all_at(&cluster, "127.0.0.9:").await;
    confirm_if_closed(&cluster, &machines, &served).await;
    for machine in &machines {
        pay_and_audit(&ledger, &machine.ready(&cluster).await).await;
    }
}

fn start_all(machines: &[NewMachine]) -> Vec<Background> {
    machines.iter().map(|it| Background::start(&mut it.command("node"))).collect()
}

/// A node at a new address has no boot note, so a move of most of the directory closes the cluster.
async fn confirm_if_closed(cluster: &TestCluster, machines: &[NewMachine], served: &str) {
    for machine in machines {
        machine.ready(cluster).await;
    }
    let client = cluster.client_of("east-1");
    // A node's copy of the catalog may be behind, but it answers this only from the latest.
    let closure =
        eventually("the cluster to serve, or to name its closure", async || {
            match client.request(Method::GET, "/v1/catalog", None, String::new()).await.ok()?.status
            {
                200 => Some(None),
                _ => client.cluster().await.ok()?.unconfirmed.map(Some),
            }
        });
    let Some(Unconfirmed { closure, .. }) = closure.await else { return };
    let flags = [format!("--closure={closure}"), format!("--last-served={served}")];
    cluster.restart_with("east-1", |command| command.extend(flags)).unwrap();
}

fn set_host(node: &mut NodeConfig, host: &str) {
    node.address.peer = format!("{host}:{}", node.address.peer_socket().unwrap().1);
}

fn stop_and_move_all(cluster: &TestCluster, stopped: &[NewMachine], host: &str) {
    cluster.kill_all();
    let tables = Vec::from_iter(stopped.iter().map(|machine| {
        let config = ClusterConfig::load(&machine.folder.join("cluster.toml")).unwrap();
        config.node(config.node_named(machine.name).unwrap()).clone()
    }));
    for folder in stopped.iter().map(|it| &*it.folder).chain([cluster.folder().path()]) {
        let path = folder.join("cluster.toml");
        let mut config = ClusterConfig::load(&path).unwrap();
        config.joined = tables.clone();
        config.listed_mut().for_each(|node| set_host(node, host));
        config.save(&path).unwrap();
    }
}

/// While the machine is down, its files at another address are all that a copy would be.
#[tokio::test]
async fn a_node_that_joined_is_heard_after_a_move_only_once_the_others_files_have_its_table() {
    let (cluster, ledger) = start().await;
    let machine = NewMachine::new(&cluster, "south-1");
    let process = Background::start(&mut machine.join(&invite(&cluster, "5m")));
    machine.ready(&cluster).await;
    for name in FOUNDERS {
        await_note(cluster.folder().path(), name, machine.name).await;
    }
    drop(process);
    cluster.kill_all();
    for folder in [&machine.folder, cluster.folder().path()] {
        edit_nodes(folder, |node| set_host(node, "127.0.0.9"));
    }
    FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
    let (_process, log) = start_logging(&machine, &machine.folder);
    let table = eventually("the refusal to print a table", async || {
        assert!(!cluster.log_of("east-1").contains("a node has moved"), "it would hear a copy");
        let log = fs::read_to_string(&log).unwrap();
        Some(log[log.find("[[joined]]")?..].split_once("\n\n")?.0.to_owned())
    })
    .await;

    cluster.kill_all();
    let path = cluster.folder().path().join("cluster.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "\n" + &table).unwrap();
    FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
    pay_and_audit(&ledger, &machine.ready(&cluster).await).await;
}

async fn await_all_at(cluster: &TestCluster, prefix: &str) {
    let client = cluster.client_of("east-1");
    await_ready(&client).await;
    eventually("the directory to log the addresses", async || {
        let nodes = client.cluster().await.ok()?.nodes;
        nodes.iter().all(|it| it.up && it.peer.starts_with(prefix)).then_some(())
    })
    .await;
}

/// Gives a stopped machine's new address to its own file, and to the directory.
async fn relocate(machine: &NewMachine, host: &str, through: &Client) {
    let address = edit_own_host(machine, host);
    through.relocate(machine.name, &address.peer, &address.url).await.unwrap();
}

fn edit_own_host(machine: &NewMachine, host: &str) -> NodeAddress {
    let mut address = None;
    edit_nodes(&machine.folder, |node| {
        if node.name == machine.name {
            set_host(node, host);
            address = Some(node.address.clone());
        }
    });
    address.unwrap()
}

#[tokio::test]
async fn an_old_catalog_does_not_turn_away_a_node_that_has_moved_again() {
    let (cluster, ledger) = start().await;
    let (machines, mut processes) = outlive_two_founders(&cluster).await;
    let client = cluster.client_of("east-1");
    drop(processes.pop());
    let disks = [cluster.folder().data_dir("east-1"), machines[0].folder.join("disk")];
    let caches = disks.map(|it| it.join("catalog")).map(|it| (fs::read(&it).unwrap(), it));
    for host in ["127.0.0.8", "127.0.0.9"] {
        relocate(&machines[1], host, &client).await;
    }
    drop(processes);
    cluster.kill_all();
    // As if the power had failed before either node cached the moves.
    caches.iter().for_each(|(old, path)| fs::write(path, old).unwrap());
    lose_notes(cluster.folder().path(), "east-1");
    lose_notes(&machines[0].folder, machines[0].name);
    cluster.restart("east-1").unwrap();
    let _processes = start_all(&machines);
    pay_and_audit(&ledger, &machines[1].ready(&cluster).await).await;
}

#[tokio::test]
async fn an_old_catalog_lets_in_a_machine_that_has_gone_back_to_its_configured_address() {
    let (cluster, ledger) = start().await;
    let served = cluster.client.now().await.unwrap();
    let (machines, processes) = outlive_two_founders(&cluster).await;
    drop(processes);
    stop_and_move_all(&cluster, &machines, "127.0.0.9");
    // Alone, a node cannot finish the move, so its note stays as its start left it.
    let mut notes = Vec::new();
    for machine in &machines {
        let path = machine.folder.join("disk/addresses");
        let before = fs::read(&path).unwrap();
        let _alone = Background::start(&mut machine.command("node"));
        let noted = async || fs::read(&path).ok().filter(|it| *it != before);
        notes.push((eventually("a start to note the edit", noted).await, path));
    }
    cluster.restart("east-1").unwrap();
    let processes = start_all(&machines);
    await_all_at(&cluster, "127.0.0.9:").await;
    confirm_if_closed(&cluster, &machines, &served).await;
    drop(processes);
    stop_and_move_all(&cluster, &machines, "127.0.0.1");
    notes.iter().for_each(|(early, path)| fs::write(path, early).unwrap());
    cluster.restart("east-1").unwrap();
    let _processes = start_all(&machines);
    await_all_at(&cluster, "127.0.0.1:").await;
    confirm_if_closed(&cluster, &machines, &served).await;
    pay_and_audit(&ledger, &machines[1].ready(&cluster).await).await;
}

#[tokio::test]
async fn an_edit_outlasts_an_earlier_move_that_was_logged_and_not_yet_cached() {
    let (cluster, ledger) = start().await;
    let served = cluster.client.now().await.unwrap();
    let (machines, mut processes) = outlive_two_founders(&cluster).await;
    drop(processes.pop());
    let disks = [cluster.folder().data_dir("east-1"), machines[0].folder.join("disk")];
    let caches = disks.map(|it| it.join("catalog")).map(|it| (fs::read(&it).unwrap(), it));
    relocate(&machines[1], "127.0.0.8", &cluster.client_of("east-1")).await;
    let mover = start_all(&machines[1..]);
    machines[1].ready(&cluster).await;
    drop((processes, mover));
    stop_and_move_all(&cluster, &machines, "127.0.0.9");
    caches.iter().for_each(|(old, path)| fs::write(path, old).unwrap());
    lose_notes(cluster.folder().path(), "east-1");
    lose_notes(&machines[0].folder, machines[0].name);
    cluster.restart("east-1").unwrap();
    let _processes = start_all(&machines);
    await_all_at(&cluster, "127.0.0.9:").await;
    confirm_if_closed(&cluster, &machines, &served).await;
    pay_and_audit(&ledger, &machines[1].ready(&cluster).await).await;
}

#[tokio::test]
async fn an_emptied_node_returns_after_the_only_peer_that_it_first_knew_has_moved() {
    let (cluster, ledger) = start().await;
    let (machines, mut processes) = outlive_every_founder(&cluster).await;
    let client = machines[2].ready(&cluster).await;
    drop(processes.remove(0));
    relocate(&machines[0], "127.0.0.9", &client).await;
    let _moved = start_all(&machines[..1]);
    machines[0].ready(&cluster).await;
    drop(processes.remove(0));
    lose_notes(&machines[1].folder, machines[1].name);
    fs::remove_dir_all(machines[1].folder.join("disk")).unwrap();
    let _emptied = start_all(&machines[1..2]);
    pay_and_audit(&ledger, &machines[1].ready(&cluster).await).await;
}

#[tokio::test]
async fn a_founder_is_heard_at_its_former_address_until_it_has_moved() {
    let (cluster, ledger) = start().await;
    edit_nodes(cluster.folder().path(), |node| {
        if node.name == "north-1" {
            set_host(node, "127.0.0.9");
        }
    });
    for name in ["east-1", "west-1", "east-1", "north-1"] {
        cluster.kill(name).unwrap();
        cluster.restart(name).unwrap();
        pay_and_audit(&ledger, &cluster.client_of(name)).await;
        await_ready(&cluster.client_of("north-1")).await;
    }
}

#[tokio::test]
async fn an_emptied_node_is_told_of_a_revocation_before_it_starts() {
    let (cluster, ledger) = start().await;
    run(hopwire(["revoke", "north-1", "--cluster"]).arg(cluster.folder().path())).expect_code(0);
    pay_and_audit(&ledger, &cluster.client_of("west-1")).await;
    // On a starved machine, the one peer that knows may answer too late.
    eventually("a start at which it is told", async || {
        cluster.kill("east-1").unwrap();
        fs::remove_dir_all(cluster.folder().data_dir("east-1")).unwrap();
        lose_notes(cluster.folder().path(), "east-1");
        fs::write(cluster.folder().log_path("east-1"), "").unwrap();
        cluster.restart("east-1").unwrap();
        let before = async || Some(cluster.log_of("east-1").split_once("listening")?.0.to_owned());
        eventually("it to start", before).await.contains("said to be revoked").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_directory_that_waits_for_a_node_can_be_given_its_new_address() {
    let (cluster, ledger) = start().await;
    let (machines, processes) = outlive_two_founders(&cluster).await;
    let client = cluster.client_of("east-1");
    let client = client.as_of(client.catalog_version().await.unwrap());
    // The mover is the last to stop, so nobody takes its vote.
    cluster.kill_all();
    drop(processes);
    let address = edit_own_host(&machines[1], "127.0.0.9");
    cluster.restart("east-1").unwrap();
    let _processes = start_all(&machines);
    client.relocate(machines[1].name, &address.peer, &address.url).await.unwrap();
    pay_and_audit(&ledger, &machines[1].ready(&cluster).await).await;
}

#[tokio::test]
async fn a_node_returns_although_every_peer_moved_while_it_was_away() {
    let (cluster, ledger) = start().await;
    let (machines, mut processes) = outlive_two_founders(&cluster).await;
    let (disk, old) = (cluster.folder().data_dir("east-1"), tempfile::tempdir().unwrap());
    cluster.while_paused(&["east-1".into()], async { copy_dir(&disk, old.path()) }).await;
    let client = cluster.client_of("east-1");
    for machine in &machines {
        drop(processes.remove(0));
        relocate(machine, "127.0.0.9", &client).await;
        processes.push(Background::start(&mut machine.command("node")));
        machine.ready(&cluster).await;
    }
    cluster.kill_all();
    fs::remove_dir_all(&disk).unwrap();
    copy_dir(old.path(), &disk);
    lose_notes(cluster.folder().path(), "east-1");
    cluster.restart("east-1").unwrap();
    pay_and_audit(&ledger, &client).await;
}

fn start_logging(machine: &NewMachine, folder: &Path) -> (Background, PathBuf) {
    let (mut node, log) = (machine.command("node"), folder.join("log"));
    let node = node.current_dir(folder).stderr(File::create(&log).unwrap());
    (Background(node.spawn().unwrap()), log)
}

/// Fails if the log says `never` first.
async fn await_in_log(log: &Path, text: &str, never: &str) {
    eventually(text, async || {
        let log = fs::read_to_string(log).unwrap();
        assert!(!log.contains(never), "{log}");
        log.contains(text).then_some(())
    })
    .await
}

#[tokio::test]
async fn a_disk_from_before_two_moves_does_not_take_its_node_back_to_the_first() {
    let (cluster, _) = start().await;
    let machines = [NewMachine::new(&cluster, "south-1")];
    let [machine] = &machines;
    let process = Background::start(&mut machine.join(&invite(&cluster, "5m")));
    let client = machine.ready(&cluster).await;
    await_note(&machine.folder, machine.name, machine.name).await;
    let (disk, old) = (machine.folder.join("disk"), tempfile::tempdir().unwrap());
    // No signer will be ready at the end, and a client could not ask a node with no certificate.
    for file in ["catalog", "certificate"] {
        eventually(file, async || disk.join(file).exists().then_some(())).await;
    }
    drop(process);
    copy_dir(&disk, old.path());

    stop_and_move_all(&cluster, &machines, "127.0.0.9");
    FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
    let process = start_all(&machines);
    await_all_at(&cluster, "127.0.0.9:").await;
    await_note(&machine.folder, machine.name, "127.0.0.9").await;
    let noted = note_of(&machine.folder, machine.name).with_extension("addresses");
    for file in [disk.join("addresses"), noted] {
        eventually("the edits to be settled", async || {
            let saved = String::from_utf8_lossy(&fs::read(&file).ok()?).into_owned();
            (saved.matches("127.0.0.9").count() == 4).then_some(())
        })
        .await;
    }
    cluster.kill("north-1").unwrap();
    edit_nodes(cluster.folder().path(), |node| {
        if node.name == "north-1" {
            set_host(node, "127.0.0.8");
        }
    });
    let moved = cluster.address_of("north-1");
    cluster.client_of("east-1").relocate("north-1", &moved.peer, &moved.url).await.unwrap();
    cluster.restart("north-1").unwrap();
    await_note(&machine.folder, machine.name, "127.0.0.8").await;

    drop(process);
    fs::remove_dir_all(&disk).unwrap();
    copy_dir(old.path(), &disk);
    // So that there is no way round.
    ["east-1", "west-1"].into_iter().for_each(|name| cluster.kill(name).unwrap());
    let _process = start_all(&machines);
    eventually("it to hear the node that moved", async || {
        client.cluster().await.ok()?.node("north-1")?.up.then_some(())
    })
    .await;
}

#[tokio::test]
async fn notes_that_are_deleted_under_a_running_node_are_written_again() {
    let (cluster, _) = start().await;
    let machine = NewMachine::new(&cluster, "south-1");
    run(machine.join(&invite(&cluster, "5m")).arg("--no-run")).expect_code(0);
    let folder = cluster.folder().path();
    let landmark = note_of(folder, "east-1").with_extension("landmark");
    for _ in 0..3 {
        await_note(folder, "east-1", machine.name).await;
        eventually("a landmark to be noted", async || landmark.exists().then_some(())).await;
        lose_notes(folder, "east-1");
    }
}

#[tokio::test]
async fn the_command_that_join_prints_has_the_places_that_it_was_given() {
    let (cluster, _) = start().await;
    let mut join = NewMachine::new(&cluster, "south-1").join(&invite(&cluster, "5m"));
    let places = "--keys etc --notes var --listen 127.0.0.1";
    run(join.arg("--no-run").args(places.split(' '))).expect_code(0).expect_text(places);
}

#[tokio::test]
async fn a_node_that_joined_does_not_run_where_it_could_note_no_move() {
    let (cluster, _) = start().await;
    let machine = NewMachine::new(&cluster, "south-1");
    run(machine.join(&invite(&cluster, "5m")).arg("--no-run")).expect_code(0);
    // No permission stops root.
    fs::write(machine.folder.join("cluster.notes"), "").unwrap();
    let (refused, log) = start_logging(&machine, &machine.folder);
    await_in_log(&log, "give --notes a folder", "listening").await;
    drop(refused);
    let _process = Background::start(machine.command("node").arg("--notes=var/cluster.notes"));
    await_note(&machine.folder.join("var"), machine.name, machine.name).await;
}

#[tokio::test]
async fn an_emptied_node_turns_a_revoked_machine_away_though_no_other_is_up() {
    let (cluster, _) = start().await;
    let folder = cluster.folder();
    cluster.kill("north-1").unwrap();
    cluster.client_of("east-1").revoke_machine("north-1").await.unwrap();
    await_note(folder.path(), "east-1", "north-1").await;
    cluster.kill_all();
    fs::remove_dir_all(folder.data_dir("east-1")).unwrap();
    ["east-1", "north-1"].into_iter().for_each(|name| cluster.restart(name).unwrap());
    eventually("it to be turned away", async || {
        let log = cluster.log_of("north-1");
        (log.contains("has been revoked") || log.contains("has been retired")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn two_old_disks_open_no_term_beside_the_machine_that_has_been_dead_since() {
    let (cluster, ledger) = start().await;
    let (folder, old, two) = (cluster.folder(), tempfile::tempdir().unwrap(), &FOUNDERS[..2]);
    let copy = async {
        two.iter().for_each(|name| copy_dir(&folder.data_dir(name), &old.path().join(name)));
    };
    cluster.kill("north-1").unwrap();
    cluster.while_paused(&["east-1".into(), "west-1".into()], copy).await;
    let mut joined = Vec::new();
    for region in ["north", "east", "west"] {
        joined.push(cluster.add_node(region).await.unwrap().name);
    }
    let client = cluster.client_of("east-1");
    retire(&client, "north-1").await;
    finish_growing_to_five(&cluster).await;
    pay_and_audit(&ledger, &client).await;

    two.iter().for_each(|name| cluster.kill(name).unwrap());
    let come_back_unheard = async {
        for name in two {
            fs::remove_dir_all(folder.data_dir(name)).unwrap();
            copy_dir(&old.path().join(name), &folder.data_dir(name));
        }
        FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
        eventually("the third to be turned away", async || {
            assert!(!client.is_ready().await, "they serve as a cluster of their own");
            cluster.log_of("north-1").contains("has been retired").then_some(())
        })
        .await
    };
    cluster.while_paused(&joined, come_back_unheard).await;
    pay_and_audit(&ledger, &client).await;
}

/// They would use the noted catalog's version again, and the nodes would ignore what that then said.
#[tokio::test]
async fn a_directory_does_not_go_on_from_before_a_noted_change_of_machines() {
    let (cluster, _) = start().await;
    let (folder, old) = (cluster.folder(), tempfile::tempdir().unwrap());
    let disks = FOUNDERS.map(|name| (folder.data_dir(name), old.path().join(name)));
    let copy = async { disks.iter().for_each(|(disk, old)| copy_dir(disk, old)) };
    cluster.while_paused(&cluster.names(), copy).await;
    let machine = NewMachine::new(&cluster, "south-1");
    run(machine.join(&invite(&cluster, "5m")).arg("--no-run")).expect_code(0);
    await_noted_landmark(folder.path(), "east-1").await;
    cluster.kill_all();
    for (disk, old) in &disks {
        fs::remove_dir_all(disk).unwrap();
        copy_dir(old, disk);
    }
    FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
    let client = cluster.client_of("east-1");
    eventually("the loss to be told", async || {
        assert!(!client.is_ready().await, "it goes on without the change");
        let status = run(hopwire(["status", "--cluster"]).arg(folder.path())).stdout;
        status.contains("for want of a disk with all its commits: directory").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_copy_with_no_founder_lends_nothing_to_a_node_that_has_forgotten_its_machines() {
    let (cluster, _) = start().await;
    let (machines, processes) = outlive_two_founders(&cluster).await;
    let (folder, copy) = (cluster.folder(), &machines[0]);
    drop(processes);
    cluster.kill_all();
    fs::remove_dir_all(folder.data_dir("east-1")).unwrap();
    lose_notes(folder.path(), "east-1");
    fs::write(folder.log_path("east-1"), "").unwrap();
    cluster.restart("east-1").unwrap();
    // While the machine is down, its files at another address are all that a copy would be.
    edit_own_host(copy, "127.0.0.9");
    let _copy = Background::start(&mut copy.command("node"));
    await_in_log(&folder.log_path("east-1"), "moved just as a copy does", "was lent").await;
}

/// The copy's file has the founder's new address, just as the real machine's has.
#[tokio::test]
async fn nor_does_a_copy_from_during_a_move_but_the_machine_that_really_moved_does() {
    let (cluster, _) = start().await;
    let (machines, processes) = outlive_two_founders(&cluster).await;
    let (folder, machine) = (cluster.folder(), &machines[0]);
    drop(processes);
    stop_and_move_all(&cluster, &machines, "127.0.0.9");
    let (path, log) = (folder.path().join("cluster.toml"), folder.log_path("east-1"));
    let moved = ClusterConfig::load(&path).unwrap();
    for (host, tables, said, never) in [
        ("127.0.0.8", &[][..], "moved just as a copy does", "was lent"),
        ("127.0.0.8", &moved.joined, "lists a node at 127.0.0.9", "was lent"),
        ("127.0.0.9", &moved.joined, "was lent", "refused the catalog"),
    ] {
        cluster.kill_all();
        drop(fs::remove_dir_all(folder.data_dir("east-1")));
        lose_notes(folder.path(), "east-1");
        ClusterConfig { joined: tables.into(), ..moved.clone() }.save(&path).unwrap();
        fs::write(&log, "").unwrap();
        cluster.restart("east-1").unwrap();
        edit_own_host(machine, host);
        let _lender = Background::start(&mut machine.command("node"));
        await_in_log(&log, said, never).await;
    }
}

#[tokio::test]
async fn a_late_change_of_address_is_refused_during_an_outage_too() {
    let (cluster, _) = start().await;
    let (machine, client) = (NewMachine::new(&cluster, "south-1"), cluster.client_of("east-1"));
    run(machine.join(&invite(&cluster, "5m")).arg("--no-run")).expect_code(0);
    let seen = client.catalog_version().await.unwrap();
    let first = edit_own_host(&machine, "127.0.0.8");
    client.as_of(seen).relocate(machine.name, &first.peer, &first.url).await.unwrap();
    relocate(&machine, "127.0.0.9", &client).await;
    await_note(cluster.folder().path(), "east-1", "127.0.0.9").await;
    cluster.kill_all();
    let log = cluster.folder().log_path("east-1");
    fs::write(&log, "").unwrap();
    cluster.restart("east-1").unwrap();
    await_in_log(&log, "listening", "ready: rejoined").await;
    let late = cluster.client_of("east-1").as_of(seen);
    let refusal = late.relocate(machine.name, &first.peer, &first.url).await.unwrap_err();
    assert!(!cluster.log_of("east-1").contains("expects node"), "it would hear a snapshot there");
    assert!(refusal.to_string().contains("that node's address"), "{refusal}");
}

/// Open: see journal/bugs/moved-directory-is-not-ready.md.
#[tokio::test]
#[should_panic(expected = "it knows this node at another address")]
async fn the_directorys_nodes_serve_at_new_addresses_before_the_other_files_are_edited() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let (folder, movers) = (cluster.folder(), cluster.replicas(None));
    movers.iter().for_each(|name| cluster.kill(name).unwrap());
    // The others have read the file already.
    edit_nodes(folder.path(), |node| {
        if movers.contains(&node.name) {
            set_host(node, "127.0.0.9");
        }
    });
    movers.iter().for_each(|name| cluster.restart(name).unwrap());
    let client = cluster.client_of(&movers[0]);
    eventually("it to be ready", async || {
        let log = cluster.log_of(&movers[0]);
        assert_eq!(log.lines().find(|it| it.contains("at another address")), None);
        client.is_ready().await.then_some(())
    })
    .await;
}
