//! Machines that join a running cluster, and those that are shut out of it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use hopwire_client::{Client, Method};
use hopwire_local::{ArchiveConfig, ArchiveUrl, PortPair, Shape};
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::joining::{JoinToken, first_catalog};
use serde_json::{Value, json};

use crate::harness::{
    BINARY, Background, PATIENCE, TestCluster, committed, eventually, hopwire, packed, run,
};
use crate::ledger::Ledger;

/// An empty folder and two ports.
pub struct NewMachine {
    pub name: &'static str,
    pub folder: PathBuf,
    ports: PortPair,
}

impl NewMachine {
    pub fn new(cluster: &TestCluster, name: &'static str) -> Self {
        let ports = PortPair::reserve_any().unwrap();
        let folder = cluster.folder().path().join(format!("machine-{}", ports.http_port()));
        fs::create_dir_all(&folder).unwrap();
        Self { name, folder, ports }
    }

    pub fn join(&self, token: &str) -> Command {
        self.join_in("south", token)
    }

    pub fn join_in(&self, region: &str, token: &str) -> Command {
        let mut join = self.command("join");
        join.args(["--region", region, "--address", &self.host()]).env("HOPWIRE_JOIN_TOKEN", token);
        join
    }

    /// It is given the two files that hold no key.
    pub fn replace(&self, cluster: &TestCluster) -> Command {
        fs::create_dir_all(self.folder.join("tls")).unwrap();
        for file in ["cluster.toml", "tls/ca.pem"] {
            fs::copy(cluster.folder().path().join(file), self.folder.join(file)).unwrap();
        }
        let mut replace = self.command("replace");
        replace.args(["--address", &self.host()]).env("HOPWIRE_TOKEN", cluster.manifest().token);
        replace
    }

    pub fn command(&self, verb: &str) -> Command {
        let mut command = hopwire([verb, "--name", self.name, "--data-dir", "disk", "--threads=2"]);
        command.current_dir(&self.folder);
        command
    }

    pub async fn ready(&self, cluster: &TestCluster) -> Client {
        let manifest = cluster.manifest();
        let client =
            Client::pinned_to([format!("https://{}", self.host())], &manifest.token).unwrap();
        let client = client.with_trust(&manifest.trust().unwrap()).with_patience(PATIENCE);
        eventually("a new machine to be ready", async || client.is_ready().await.then_some(()))
            .await;
        client
    }

    fn host(&self) -> String {
        format!("localhost:{}", self.ports.http_port())
    }
}

pub async fn secure_cluster() -> TestCluster {
    TestCluster::start_shaped(Shape { tls: true, ..Shape::default() }).await
}

pub fn invite(cluster: &TestCluster, lasts: &str) -> String {
    let mut invite = hopwire(["invite", "--expires-in", lasts, "--cluster"]);
    run(invite.arg(cluster.folder().path())).expect_code(0).stdout.trim().into()
}

async fn wait_until_seen(by: &Client, name: &str, is_up: bool) {
    eventually("a node to be seen as up or down", async || {
        (by.cluster().await.ok()?.node(name)?.up == is_up).then_some(())
    })
    .await
}

async fn pay_through(ledger: &Ledger, client: &Client) {
    committed(ledger.pay(client, &ledger.accounts[0], &ledger.accounts[1], 1).await);
}

#[tokio::test]
async fn one_command_and_a_token_make_a_node_that_serves_and_is_known_after_every_disk_is_lost() {
    let cluster = secure_cluster().await;
    let ledger = Ledger::open(&cluster, 6).await;
    let machine = NewMachine::new(&cluster, "south-1");
    let process = Background::start(&mut machine.join(&invite(&cluster, "5m")));
    pay_through(&ledger, &machine.ready(&cluster).await).await;
    assert!(!machine.folder.join("tls/ca.key").exists());

    drop(process);
    fs::remove_dir_all(machine.folder.join("disk")).unwrap();
    let _process = Background::start(&mut machine.command("node"));
    let client = machine.ready(&cluster).await;
    // One has the directory's log to replay, and one does not.
    for (name, loses_disk) in [("east-1", false), ("west-1", true), ("north-2", true)] {
        cluster.kill(name).unwrap();
        if loses_disk {
            fs::remove_dir_all(cluster.folder().data_dir(name)).unwrap();
        }
        cluster.restart(name).unwrap();
        cluster.wait_ready().await.unwrap();
        wait_until_seen(&cluster.client_of(name), "south-1", true).await;
    }
    pay_through(&ledger, &client).await;
    ledger.audit(&client).await;
}

#[tokio::test]
async fn a_newcomer_takes_the_clusters_settings_and_more_modules_than_one_answer_holds() {
    let cluster = secure_cluster().await;
    let probe = include_bytes!("../../../../programs/probe/probe.wasm");
    for fill in 0..8 {
        // A custom section of 48 << 14 bytes, with an empty name.
        let module = [&probe[..], &[0, 0x80, 0x80, 48, 0], &vec![fill; (48 << 14) - 1]].concat();
        let file = cluster.folder().path().join("padded.wasm");
        fs::write(&file, module).unwrap();
        run(cluster
            .hopwire(["deploy", "--patience=60s", "--ca"])
            .args([cluster.manifest().ca.unwrap(), file]))
        .expect_code(0);
    }
    let running = ClusterConfig::load(&cluster.folder().config_path()).unwrap();
    let (receipt_retention, replace_after) =
        (running.receipt_retention / 7, Duration::from_secs(7));
    let stale = ClusterConfig { receipt_retention, replace_after, ..running.clone() };
    cluster.kill("north-2").unwrap();
    let [joiner, heir] = ["south-1", "north-2"].map(|name| NewMachine::new(&cluster, name));
    let token = invite(&cluster, "5m");
    for (machine, mut command) in [(&heir, heir.replace(&cluster)), (&joiner, joiner.join(&token))]
    {
        let path = machine.folder.join("cluster.toml");
        stale.save(&path).unwrap();
        command.arg("--no-run");
        eventually("the machine to be admitted", async || {
            run(&mut command).stdout.contains("is now at").then_some(())
        })
        .await;
        let written = ClusterConfig::load(&path).unwrap();
        assert_eq!(ClusterConfig { joined: Vec::new(), ..written }, running);
        let catalog = first_catalog(&machine.folder, running.cluster_id).unwrap();
        assert!(catalog.versions().count() >= 8 && catalog.first_lacked_program().is_none());
    }

    let path = joiner.folder.join("cluster.toml");
    let edited = ClusterConfig { replace_after, ..ClusterConfig::load(&path).unwrap() };
    edited.save(&path).unwrap();
    run(joiner.join(&token).arg("--no-run")).expect_code(0);
    assert_eq!(ClusterConfig::load(&path).unwrap(), edited, "a repeat undoes no edit");
}

#[tokio::test]
async fn a_token_admits_one_machine_once_and_in_time_and_is_good_for_nothing_else() {
    let cluster = secure_cluster().await;
    let [first, second] = ["south-1", "south-2"].map(|name| NewMachine::new(&cluster, name));
    let join = |machine: &NewMachine, token: &str| run(machine.join(token).arg("--no-run"));
    let (token, brief) = (invite(&cluster, "5m"), invite(&cluster, "1s"));
    let parsed: JoinToken = token.parse().unwrap();
    let as_bearer = cluster.client.clone().with_token(&parsed.secret).unwrap();
    assert_eq!(as_bearer.request(Method::GET, "/v1/now", None, "").await.unwrap().status, 401);
    let operators = JoinToken { secret: cluster.manifest().token, ..parsed.clone() };
    join(&second, &operators.to_string()).expect_text("has expired, or is not");
    join(&second, &token[..token.len() - 9]).expect_text("not a whole join token");
    join(&NewMachine::new(&cluster, "east-1"), &token).expect_text("two nodes are named");

    join(&first, &token).expect_code(0);
    // As if it had been interrupted before the answer came.
    for file in ["cluster.toml", "catalog"] {
        fs::remove_file(first.folder.join(file)).unwrap();
    }
    join(&first, &token).expect_code(0);
    join(&second, &token).expect_text("another machine has used");
    join(&NewMachine::new(&cluster, "south-1"), &token).expect_text("another machine has used");
    tokio::time::sleep(Duration::from_secs(1)).await;
    join(&second, &brief).expect_text("has expired");
    let names = Vec::from_iter(cluster.survey().await.into_iter().map(|node| node.name));
    assert_eq!(names, [cluster.names(), vec!["south-1".into()]].concat());
}

#[tokio::test]
async fn a_machine_is_told_where_the_archive_is_although_nothing_has_been_put_there() {
    let archive = Some(ArchiveConfig::beside_config());
    let cluster = TestCluster::start_with(BINARY.as_ref(), packed(1), archive).await;
    let machine = NewMachine::new(&cluster, "south-1");
    run(machine.join(&invite(&cluster, "5m")).arg("--no-run")).expect_code(0);
    let told = ClusterConfig::load(&machine.folder.join("cluster.toml")).unwrap().archive.unwrap();
    let folder = cluster.folder().path().canonicalize().unwrap().join("archive");
    assert_eq!(told.url, ArchiveUrl::Folder(folder));
}

#[tokio::test]
async fn a_token_is_not_shown_to_a_cluster_of_another_authority() {
    let cluster = secure_cluster().await;
    let other = tempfile::tempdir().unwrap();
    run(hopwire(["init", "--tls", "--dir"]).arg(other.path())).expect_code(0);
    let authorities = hopwire_machine::tls::KeyFolder(other.path().join("tls")).authorities();
    let token =
        JoinToken { authorities: authorities.unwrap(), ..invite(&cluster, "5m").parse().unwrap() };
    let mut join = NewMachine::new(&cluster, "south-1").join(&token.to_string());
    run(join.arg("--no-run")).expect_code(4).expect_text("certificate");
    assert_eq!(cluster.survey().await.len(), 6);
}

#[tokio::test]
async fn a_revoked_machine_is_cut_off_at_once_and_for_good_and_another_can_take_its_node() {
    let cluster = secure_cluster().await;
    let ledger = Ledger::open(&cluster, 6).await;
    let (witness, stolen) = (cluster.client_of("east-1"), cluster.client_of("west-2"));
    let traffic = ledger.start_traffic(&witness, 4);
    ledger.wait_for_commits(10).await;
    let revoke = |name| run(hopwire(["revoke", name, "--cluster"]).arg(cluster.folder().path()));
    revoke("west-2").expect_code(0);
    // It has the authority's key too, as every node of this cluster does.
    for has_restarted in [false, true] {
        wait_until_seen(&witness, "west-2", false).await;
        eventually("it to lose the directory", async || (!stolen.is_ready().await).then_some(()))
            .await;
        let seen = stolen.cluster().await.map(|seen| seen.nodes).unwrap_or_default();
        assert!(seen.iter().all(|node| !node.up || node.name == "west-2"));
        if !has_restarted {
            fs::remove_file(cluster.folder().data_dir("west-2").join("catalog")).unwrap();
            fs::write(cluster.folder().log_path("west-2"), "").unwrap();
            cluster.restart("west-2").unwrap();
            // It is retired as soon as its replicas have moved.
            let is_told = async || {
                let log = cluster.log_of("west-2");
                (log.contains("has been revoked") || log.contains("has been retired")).then_some(())
            };
            eventually("it to be told why", is_told).await;
        }
    }
    let status = run(hopwire(["status", "--cluster"]).arg(cluster.folder().path())).stdout;
    assert!(status.contains("REVOKED") || status.starts_with("5 of 5 nodes"), "{status}");
    ledger.wait_for_commits(10).await;

    let successor = NewMachine::new(&cluster, "west-2");
    let _process = Background::start(&mut successor.replace(&cluster));
    let client = successor.ready(&cluster).await;
    assert!(!stolen.is_ready().await);
    traffic.stop().await;
    ledger.audit(&client).await;
}

#[tokio::test]
async fn a_joined_node_can_be_replaced_and_its_old_machine_cannot_join_again() {
    let cluster = secure_cluster().await;
    let [old, new] = ["south-1"; 2].map(|name| NewMachine::new(&cluster, name));
    let token = invite(&cluster, "5m");
    run(old.join(&token).arg("--no-run")).expect_code(0);
    let _process = Background::start(&mut new.replace(&cluster));
    new.ready(&cluster).await;
    run(old.join(&token).arg("--no-run")).expect_text("has been revoked or retired");
    let nodes: Value =
        cluster.client.command(Method::GET, "/v1/cluster", &json!(null)).await.unwrap();
    let successor = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "south-1");
    assert_eq!(successor.unwrap()["certificate"]["signer"], false);
}
