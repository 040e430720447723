//! Machines that reboot, with their own disks or with snapshots. A reboot is the loss of a node's boot note.

mod mixes;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hopwire_backup::{Backup, Landmark};
use hopwire_client::{Client, Method, Unconfirmed};
use hopwire_local::Shape;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::backups::until_backed_up;
use crate::harness::{
    Background, TestCluster, committed, copy_dir, eventually, hopwire, packed, run,
};
use crate::ledger::Ledger;
use crate::letters::time_of;
use crate::restoring::{named_apart, restore};

/// More than the disks may end before the time that an operator gives.
const BEYOND_THE_MARGIN: Duration = Duration::from_secs(3);

/// A cluster whose nodes keep boot notes, as those of `hopwire dev` do not.
struct Machines {
    cluster: TestCluster,
    ledger: Ledger,
}

impl Machines {
    /// Each node starts without a note, so this is a rolling reboot.
    async fn start(shape: Shape) -> Self {
        let cluster = TestCluster::start_shaped(shape).await;
        let machines = Self { ledger: Ledger::open(&cluster, 3).await, cluster };
        for name in machines.cluster.names() {
            machines.start_node(&name, &[]);
            machines.cluster.wait_ready().await.unwrap();
        }
        machines
    }

    fn memory_of(&self, name: &str) -> PathBuf {
        self.cluster.folder().path().join("memory").join(name)
    }

    fn start_node(&self, name: &str, flags: &[&str]) {
        let edit = |command: &mut Vec<String>| {
            command.retain(|word| word != "--no-boot-notes");
            command.push(format!("--boot-notes={}", self.memory_of(name).display()));
            command.extend(flags.iter().map(|&it| it.into()));
        };
        self.cluster.restart_with(name, edit).unwrap();
    }

    /// It need not be ready.
    async fn await_start_of(&self, name: &str) {
        let client = self.cluster.client_of(name);
        let answers = async || client.request(Method::GET, "/healthz", None, "").await.ok();
        eventually("a node to answer", answers).await;
    }

    fn start_all(&self) {
        self.cluster.names().iter().for_each(|name| self.start_node(name, &[]));
    }

    fn cut_power(&self, names: &[String]) {
        names.iter().for_each(|name| self.cluster.pause(name).unwrap());
        for name in names {
            self.cluster.kill(name).unwrap();
            fs::remove_dir_all(self.memory_of(name)).unwrap();
        }
    }

    /// Of every machine, with its notes.
    async fn take_snapshots(&self) -> TempDir {
        let (folder, old) = (self.cluster.folder().path(), tempfile::tempdir().unwrap());
        let copy = async { PARTS.map(|it| copy_dir(&folder.join(it), &old.path().join(it))) };
        self.cluster.while_paused(&self.cluster.names(), copy).await;
        old
    }

    fn boot_from(&self, snapshots: &Path) {
        self.cut_power(&self.cluster.names());
        self.put_back(snapshots);
        self.start_all();
    }

    fn put_back(&self, snapshots: &Path) {
        for part in PARTS {
            let path = self.cluster.folder().path().join(part);
            fs::remove_dir_all(&path).unwrap();
            copy_dir(&snapshots.join(part), &path);
        }
    }

    /// Returns the payment's identifier.
    async fn pay(&self) -> String {
        let (ledger, client) = (&self.ledger, &self.cluster.client);
        committed(ledger.pay(client, &ledger.accounts[0], &ledger.accounts[1], 1).await).history_id
    }

    /// Every node is then ready, and shows it.
    async fn await_closure(&self, is_awaited: impl Fn(&Unconfirmed) -> bool) -> Unconfirmed {
        self.cluster.wait_ready().await.unwrap();
        eventually("every node to show the same closure", async || {
            let mut shown = Vec::new();
            for name in self.cluster.names() {
                shown.push(self.cluster.client_of(&name).cluster().await.ok()?.unconfirmed?);
            }
            shown.dedup();
            shown.pop().filter(|it| shown.is_empty() && is_awaited(it))
        })
        .await
    }

    /// Restarts `node` with these flags, and the name of the closure that is in force.
    async fn give_evidence(&self, node: &str, flags: &[&str]) {
        let name = self.await_closure(|_| true).await.closure;
        self.start_node(node, &[&["--closure", &name], flags].concat());
    }

    /// Gives one node these flags, and returns what another node's log then says.
    async fn await_refusal_of(&self, flags: &[&str]) -> String {
        let refusals = || {
            let log = self.cluster.log_of("west-1");
            Vec::from_iter(log.lines().filter(|it| it.contains("stays closed")).map(String::from))
        };
        let earlier = refusals().len();
        self.give_evidence("east-1", flags).await;
        eventually("a refusal", async || refusals().get(earlier).cloned()).await
    }

    async fn assert_serves_nothing(&self, client: &Client) {
        let account = format!("/v1/objects/{}", self.ledger.accounts[0]);
        let payment = json!({"to": self.ledger.accounts[1], "amount": 1});
        for (method, path, body) in [
            (Method::GET, account.clone(), json!(null)),
            (Method::POST, format!("{account}/pay"), payment),
            (Method::GET, "/v1/backup".into(), json!(null)),
            (Method::POST, "/v1/tokens".into(), json!({"role": "operator", "names": ["thief"]})),
            (Method::PUT, "/v1/closed".into(), json!({"closed": false})),
        ] {
            eventually("a node to refuse a request", async || {
                let sent =
                    client.request(method.clone(), &path, Some("key"), body.to_string()).await;
                let response = sent.ok()?;
                assert_eq!(response.status, 503, "{method} {path} was served");
                (response.json::<Value>().unwrap()["code"] == "closed").then_some(())
            })
            .await;
        }
    }

    /// Returns the closure that the reboot has caused.
    async fn close_by_rebooting_and_confirm(&self, names: &[String]) -> Unconfirmed {
        let last = self.pay().await;
        self.cut_power(names);
        names.iter().for_each(|name| self.start_node(name, &[]));
        let closure = self.await_closure(|_| true).await;
        self.assert_serves_nothing(&self.cluster.client).await;
        self.give_evidence(&names[0], &["--last-served", &last]).await;
        self.assert_serves_with_every_payment().await;
        closure
    }

    async fn assert_serves_with_every_payment(&self) {
        self.pay().await;
        self.ledger.audit(&self.cluster.client).await;
    }
}

const PARTS: [&str; 2] = ["nodes", "cluster.notes"];

fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

#[tokio::test]
async fn a_rolling_reboot_a_restart_of_every_process_and_a_lost_region_need_no_operator() {
    let machines = Machines::start(Shape::default()).await;
    machines.pay().await;
    machines.cluster.kill_all();
    machines.start_all();
    machines.assert_serves_with_every_payment().await;

    machines.cluster.wait_ready().await.unwrap();
    let region = ["east-1", "east-2"].map(String::from);
    machines.cut_power(&region);
    machines.pay().await;
    region.iter().for_each(|name| machines.start_node(name, &[]));
    machines.cluster.wait_ready().await.unwrap();
    machines.assert_serves_with_every_payment().await;
    assert!(!machines.cluster.log_of("east-1").contains("the cluster is closed"));
}

#[tokio::test]
async fn after_a_power_cut_it_serves_once_confirmed_and_a_flag_that_is_left_confirms_nothing() {
    let machines = Machines::start(packed(3)).await;
    let (cluster, last) = (&machines.cluster, machines.pay().await);
    machines.cut_power(&cluster.names());
    machines.start_all();
    machines.await_closure(|_| true).await;
    machines.assert_serves_nothing(&cluster.client).await;
    run(&mut cluster.hopwire(["status"])).expect_code(0).expect_text("--last-served ID");

    // Restarts of the processes do not erase the doubt.
    cluster.kill_all();
    machines.start_all();
    let name = machines.await_closure(|_| true).await.closure;
    let snapshots = machines.take_snapshots().await;
    let flags = ["--closure", &name, "--last-served", &last];
    machines.start_node("west-1", &flags);
    machines.assert_serves_with_every_payment().await;

    // They are left in options that all the nodes share, though only one was started with them.
    let ignored = |node: &str| cluster.log_of(node).matches("this is another closure").count();
    for (earlier, goes_back) in [false, true].into_iter().enumerate() {
        cluster.wait_ready().await.unwrap();
        machines.cut_power(&cluster.names());
        if goes_back {
            machines.put_back(snapshots.path());
        }
        machines.start_all();
        assert_ne!(machines.await_closure(|_| true).await.closure, name);
        for node in cluster.names() {
            machines.start_node(&node, &flags);
            let is_ignored = async || (ignored(&node) > earlier).then_some(());
            eventually("the flags to be ignored", is_ignored).await;
        }
        machines.assert_serves_nothing(&cluster.client).await;
    }
}

#[tokio::test]
async fn a_waiting_follower_refutes_snapshots_whatever_the_operator_says_and_a_stranger_cannot() {
    let machines = Machines::start(packed(3)).await;
    let (cluster, backup) = (&machines.cluster, tempfile::tempdir().unwrap());
    let follow =
        || Background::start(cluster.hopwire(["backup", "--follow", "--to"]).arg(backup.path()));
    let member = cluster.client.issue_tokens("member", &["acme"], None).await.unwrap().remove(0);
    let too_early = machines.pay().await;
    let snapshots = machines.take_snapshots().await;
    let follower = follow();
    machines.pay().await;
    until_backed_up(cluster, backup.path()).await;
    let is_refuted = |it: &Unconfirmed| {
        it.refusal.as_ref().is_some_and(|it| it.contains("history that the backup has"))
    };
    machines.boot_from(snapshots.path());
    machines.await_closure(is_refuted).await;

    drop(follower);
    machines.boot_from(snapshots.path());
    machines.await_closure(|_| true).await;
    let kept = Backup::open(backup.path()).unwrap();
    let (id, Landmark(landmark)) = (kept.identity().cluster, kept.landmark().unwrap());
    let path = format!("/v1/backup?cluster={id}&landmark={landmark}");
    for (token, status) in [("hw_of_a_stranger", 401), (&member.token, 403)] {
        let client = Client::pinned_to([cluster.address_of("east-1").url], token).unwrap();
        eventually("a node to refuse the token", async || {
            let response = client.request(Method::GET, &path, None, String::new()).await.ok()?;
            (response.status == status).then_some(())
        })
        .await;
    }
    assert_eq!(machines.await_closure(|_| true).await.refusal, None);

    // This one starts only now, as it would if its machine had rebooted too.
    let follower = follow();
    machines.await_closure(is_refuted).await;
    drop(follower);
    machines.give_evidence("east-1", &["--last-served", &too_early]).await;
    let is_judged = async || cluster.log_of("east-1").contains("cannot confirm").then_some(());
    eventually("the word to be judged", is_judged).await;
    run(&mut cluster.hopwire(["status"])).expect_text("REFUSED").expect_text("`hopwire restore`");
    machines.assert_serves_nothing(&cluster.client).await;
}

#[tokio::test]
async fn a_restore_serves_once_its_loss_is_accepted_and_its_folders_do_not_serve_again() {
    let old = Machines::start(packed(3)).await;
    let backup = tempfile::tempdir().unwrap();
    old.pay().await;
    run(old.cluster.hopwire(["backup", "--to"]).arg(backup.path())).expect_code(0);
    let lost = old.pay().await;
    old.cluster.kill_all();
    let restored = restore(&[], &["--nodes=3", "--from", backup.path().to_str().unwrap()]);
    let (ledger, _) = old.ledger.as_restored(&restored.report);
    let written = tempfile::tempdir().unwrap();
    copy_dir(&restored.dir.path().join("nodes"), &written.path().join("nodes"));
    fs::create_dir(written.path().join("cluster.notes")).unwrap();
    // The harness first runs it as `hopwire dev` does, so it is then put back as it was written.
    let machines = Machines { cluster: old.cluster.start_another(restored.dir).await, ledger };
    let cluster = &machines.cluster;
    cluster.kill_all();
    machines.put_back(written.path());
    machines.start_all();
    assert!(machines.await_closure(|_| true).await.restored);
    machines.assert_serves_nothing(&cluster.client).await;
    let refusal = machines.await_refusal_of(&["--last-served", &lost]).await;
    assert!(refusal.contains("give --accept-loss"), "{refusal}");
    let span = time_of(&lost) - time_of(restored.report["cut"].as_str().unwrap()) + 1;
    let loss = format!("--accept-loss={span}ms");
    machines.give_evidence("east-1", &["--last-served", &lost, &loss]).await;
    run(&mut cluster.hopwire(["open", "--keep-tokens", "--patience=90s"])).expect_code(0);
    machines.assert_serves_with_every_payment().await;
    let last = machines.pay().await;

    cluster.wait_ready().await.unwrap();
    machines.boot_from(written.path());
    let refusal = machines.await_refusal_of(&["--last-served", &last, &loss]).await;
    assert!(refusal.contains("served from these folders before"), "{refusal}");
    run(&mut cluster.hopwire(["open", "--keep-tokens", "--patience=2s"]))
        .expect_text("until its operator confirms");
    machines.assert_serves_nothing(&cluster.client).await;
}

#[tokio::test]
async fn a_restore_that_dev_has_run_still_asks_for_its_loss_and_no_loss_lets_it_serve_twice() {
    let old = Machines::start(packed(3)).await;
    let backup = tempfile::tempdir().unwrap();
    run(old.cluster.hopwire(["backup", "--to"]).arg(backup.path())).expect_code(0);
    old.pay().await;
    let probed = old.cluster.client.now().await.unwrap();
    old.cluster.kill_all();
    let restored = restore(&[], &["--nodes=3", "--from", backup.path().to_str().unwrap()]);
    let (ledger, _) = old.ledger.as_restored(&restored.report);
    let machines = Machines { cluster: old.cluster.start_another(restored.dir).await, ledger };
    let cluster = &machines.cluster;
    cluster.client.now().await.unwrap();
    let unconfirmed = machines.take_snapshots().await;
    cluster.kill_all();
    machines.start_all();
    assert!(machines.await_closure(|_| true).await.restored);
    let refusal = machines.await_refusal_of(&["--last-served", &probed]).await;
    assert!(refusal.contains("give --accept-loss"), "{refusal}");
    machines.give_evidence("east-1", &["--last-served", &probed, "--accept-loss=1h"]).await;
    run(&mut cluster.hopwire(["open", "--keep-tokens", "--patience=90s"])).expect_code(0);
    let last = machines.pay().await;

    // The old cluster's probe says nothing of what this one has served.
    cluster.wait_ready().await.unwrap();
    machines.cut_power(&cluster.names());
    machines.start_all();
    let refusal = machines.await_refusal_of(&["--last-served", &probed]).await;
    assert!(refusal.contains("a restore has left behind"), "{refusal}");

    machines.boot_from(unconfirmed.path());
    let refusal = machines.await_refusal_of(&["--last-served", &last, "--accept-loss=1h"]).await;
    assert!(refusal.contains("served from these folders before"), "{refusal}");
}

#[tokio::test]
async fn a_confirmation_waits_for_two_machines_of_every_controller_and_then_goes_on_by_itself() {
    let cluster = TestCluster::start_shaped(named_apart(3)).await;
    let machines = Machines { ledger: Ledger::open(&cluster, 3).await, cluster };
    let (cluster, down) = (&machines.cluster, ["c1-a", "c1-b"]);
    let probed = cluster.client.now().await.unwrap();
    cluster.kill_all();
    let (up, client) = (cluster.names(), cluster.client_of("dir-a"));
    up.iter().filter(|it| !down.contains(&it.as_str())).for_each(|it| machines.start_node(it, &[]));
    let mut given = None;
    // The closure may get a new name while the nodes come up.
    let is_waiting = async || {
        let Unconfirmed { closure, refusal, .. } = client.cluster().await.ok()?.unconfirmed?;
        if given.replace(closure.clone()).as_ref() != Some(&closure) {
            machines.start_node("c0-a", &["--closure", &closure, "--last-served", &probed]);
        }
        refusal.filter(|it| it.contains("machines of controller 1"))
    };
    eventually("the confirmation to say what it waits for", is_waiting).await;
    machines.assert_serves_nothing(&client).await;
    machines.start_node(down[0], &[]);
    let has_ended = async || client.cluster().await.ok()?.unconfirmed.is_none().then_some(());
    eventually("the closure to end", has_ended).await;
}

#[tokio::test]
async fn a_backup_that_hangs_does_not_keep_a_node_with_leftover_flags_from_starting() {
    let machines = Machines::start(packed(3)).await;
    let (last, backup) = (machines.pay().await, tempfile::tempdir().unwrap());
    run(std::process::Command::new("mkfifo").arg(backup.path().join("manifest"))).expect_code(0);
    let place = backup.path().to_str().unwrap();
    let flags = ["--closure", "00000000", "--last-served", &last, "--last-backup", place];
    machines.cluster.names().iter().for_each(|name| machines.start_node(name, &flags));
    machines.cluster.wait_ready().await.unwrap();
    machines.assert_serves_with_every_payment().await;
}

#[tokio::test]
async fn snapshots_obey_no_revoked_token_and_are_refused_by_the_time_and_by_the_backup() {
    let machines = Machines::start(packed(3)).await;
    let (cluster, backup) = (&machines.cluster, tempfile::tempdir().unwrap());
    let issued = cluster.client.issue_tokens("operator", &["fired"], None).await.unwrap().remove(0);
    let too_early = now();
    let snapshots = machines.take_snapshots().await;
    cluster.client.revoke_token(&issued.about.id).await.unwrap();
    tokio::time::sleep(BEYOND_THE_MARGIN).await;
    machines.pay().await;
    let last_served = now();
    run(cluster.hopwire(["backup", "--to"]).arg(backup.path())).expect_code(0);

    machines.boot_from(snapshots.path());
    machines.await_closure(|_| true).await;
    let url = cluster.address_of("east-1").url;
    machines.assert_serves_nothing(&Client::pinned_to([url], &issued.token).unwrap()).await;
    run(&mut cluster.hopwire(["open", "--keep-time", "--keep-tokens", "--patience=2s"]))
        .expect_text("until its operator confirms");

    let folder = backup.path().to_str().unwrap();
    let by_the_backup = ["--last-served", &too_early, "--last-backup", folder];
    for flags in [&["--last-served", &last_served][..], &by_the_backup] {
        let refusal = machines.await_refusal_of(flags).await;
        assert!(refusal.contains("the disks end at least"), "{refusal}");
    }
    machines.await_closure(|it| it.refusal.is_some()).await;
    run(&mut cluster.hopwire(["status"])).expect_text("REFUSED").expect_text("`hopwire restore`");
    machines.assert_serves_nothing(&cluster.client).await;
}

/// A wall clock that is far behind the cluster's time shows, at the last service, a time that old disks reach.
#[tokio::test]
async fn a_wall_clocks_time_confirms_nothing_unless_a_loss_is_accepted_and_a_probe_does() {
    let machines = Machines::start(packed(3)).await;
    let cluster = &machines.cluster;
    let by_the_wall = Duration::from_millis(time_of(&machines.pay().await));
    let by_the_wall = humantime::format_rfc3339(SystemTime::UNIX_EPOCH + by_the_wall).to_string();
    let snapshots = machines.take_snapshots().await;
    machines.pay().await;
    let probe = cluster.client.now().await.unwrap();
    machines.cut_power(&cluster.names());
    machines.start_all();
    machines.give_evidence("east-1", &["--last-served", &probe]).await;
    machines.assert_serves_with_every_payment().await;
    tokio::time::sleep(BEYOND_THE_MARGIN).await;
    let probe = cluster.client.now().await.unwrap();

    cluster.wait_ready().await.unwrap();
    machines.boot_from(snapshots.path());
    let refusal = machines.await_refusal_of(&["--last-served", &by_the_wall]).await;
    assert!(refusal.contains("add --accept-loss"), "{refusal}");
    let refusal = machines.await_refusal_of(&["--last-served", &probe, "--accept-loss"]).await;
    assert!(refusal.contains("the disks end at least"), "{refusal}");
    machines.assert_serves_nothing(&cluster.client).await;

    machines.give_evidence("east-1", &["--accept-loss", "--last-served", &by_the_wall]).await;
    eventually("the cluster to serve", async || cluster.client.now().await.ok()).await;
}

/// The copies are of running nodes, as `mv` makes them, and are too recent for a time to tell.
#[tokio::test]
async fn folders_that_lack_only_the_last_moment_are_refused_by_its_transaction_and_by_the_backup() {
    let machines = Machines::start(packed(3)).await;
    let (cluster, backup) = (&machines.cluster, tempfile::tempdir().unwrap());
    let kept = machines.pay().await;
    let copies = machines.take_snapshots().await;
    let lost = machines.pay().await;
    run(cluster.hopwire(["backup", "--to"]).arg(backup.path())).expect_code(0);
    machines.boot_from(copies.path());
    machines.await_closure(|_| true).await;

    let folder = backup.path().to_str().unwrap();
    for (flags, cause) in [
        (&["--last-served", &kept, "--last-served", &lost][..], &*lost),
        (&["--last-served", &kept, "--last-backup", folder], "history that the backup has"),
    ] {
        let refusal = machines.await_refusal_of(flags).await;
        // On a slow machine the time tells too, and is then named instead.
        assert!(refusal.contains(cause) || refusal.contains("the disks end at least"), "{refusal}");
        println!("{refusal}");
    }
    machines.assert_serves_nothing(&cluster.client).await;
}

/// A backup can show that disks are too old, but never that they are whole.
#[tokio::test]
async fn a_backup_from_just_before_the_snapshots_does_not_confirm_them() {
    let machines = Machines::start(packed(3)).await;
    let (cluster, backup) = (&machines.cluster, tempfile::tempdir().unwrap());
    machines.pay().await;
    run(cluster.hopwire(["backup", "--to"]).arg(backup.path())).expect_code(0);
    let snapshots = machines.take_snapshots().await;
    let lost = machines.pay().await;
    machines.boot_from(snapshots.path());
    machines.await_closure(|_| true).await;

    let folder = backup.path().to_str().unwrap();
    let mut alone = hopwire(["node", "--name=east-1", "--data-dir=nodes/east-1"]);
    run(alone.args(["--last-backup", folder]).current_dir(cluster.folder().path()))
        .expect_text("required arguments were not provided")
        .expect_text("--last-served");
    let refusal =
        machines.await_refusal_of(&["--last-backup", folder, "--last-served", &lost]).await;
    // On a slow machine the time tells too, and is then named instead.
    assert!(refusal.contains(&lost) || refusal.contains("the disks end at least"), "{refusal}");
    machines.assert_serves_nothing(&cluster.client).await;
}

#[tokio::test]
async fn two_snapshots_beside_a_third_machine_that_has_been_dead_since_make_no_second_cluster() {
    let machines = Machines::start(packed(3)).await;
    let cluster = &machines.cluster;
    let founders = cluster.names();
    cluster.kill("north-1").unwrap();
    let (folder, snapshots) = (cluster.folder().path(), tempfile::tempdir().unwrap());
    let copy = async { PARTS.map(|it| copy_dir(&folder.join(it), &snapshots.path().join(it))) };
    cluster.while_paused(&founders[..2], copy).await;
    let mut joined = Vec::new();
    for region in ["north", "east", "west"] {
        joined.push(cluster.add_node(region).await.unwrap().name);
    }
    machines.pay().await;

    joined.iter().for_each(|name| cluster.kill(name).unwrap());
    machines.cut_power(&founders[..2]);
    machines.put_back(snapshots.path());
    // The founders' machines would have no newcomer's catalog.
    fs::remove_file(folder.join("catalog")).unwrap();
    founders.iter().for_each(|name| machines.start_node(name, &[]));
    let client = cluster.client_of("east-1");
    eventually("the closure to show", async || client.cluster().await.ok()?.unconfirmed).await;
    machines.assert_serves_nothing(&client).await;
}

#[tokio::test]
async fn sound_disks_pass_a_backup_that_followed_to_the_end_and_a_halt_stays_in_force() {
    let machines = Machines::start(packed(3)).await;
    let (cluster, backup) = (&machines.cluster, tempfile::tempdir().unwrap());
    let follower =
        Background::start(cluster.hopwire(["backup", "--follow", "--to"]).arg(backup.path()));
    let last = machines.pay().await;
    run(&mut cluster.hopwire(["halt"])).expect_code(0);
    until_backed_up(cluster, backup.path()).await;
    drop(follower);
    machines.cut_power(&cluster.names());

    machines.start_all();
    machines.await_closure(|_| true).await;
    let folder = backup.path().to_str().unwrap();
    machines.give_evidence("east-1", &["--last-served", &last, "--last-backup", folder]).await;
    for name in cluster.names() {
        cluster.client_of(&name).now().await.unwrap();
    }
    assert!(cluster.client.cluster().await.unwrap().closed);
    run(&mut cluster.hopwire(["open"])).expect_code(0);
    machines.assert_serves_with_every_payment().await;
}

#[tokio::test]
async fn the_reboot_of_all_three_machines_of_a_controller_closes_the_cluster() {
    let machines = Machines::start(Shape { small_directory: true, ..Shape::default() }).await;
    let replicas = machines.cluster.replicas(0);
    let closure = machines.close_by_rebooting_and_confirm(&replicas).await;
    // Controller 2 has the same three machines, and a closure names the first group that was noticed.
    let named = closure.controller.expect("none of the directory's machines has rebooted");
    assert_eq!(machines.cluster.replicas(named), replicas);
}

/// No controller has lost all three machines, so only the directory can be named.
#[tokio::test]
async fn the_reboot_of_two_of_the_directorys_three_machines_closes_the_cluster() {
    let machines = Machines::start(packed(3)).await;
    let voters = machines.cluster.replicas(None);
    assert_eq!(machines.close_by_rebooting_and_confirm(&voters[..2]).await.controller, None);
}

#[test]
fn a_time_that_cannot_be_read_stops_the_node_before_it_starts() {
    let dir = tempfile::tempdir().unwrap();
    run(hopwire(["init", "--nodes=3", "--dir"]).arg(dir.path())).expect_code(0);
    let mut node = hopwire(["node", "--name=east-1", "--data-dir=nodes/east-1"]);
    node.args(["--closure=0123abcd", "--last-served=2031-05-17T12:00:00"]);
    run(node.arg("--last-served=2031-05-17T12:00:00Z").current_dir(&dir))
        .expect_text("give a time with its zone");
}
