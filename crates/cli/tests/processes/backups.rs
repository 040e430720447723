//! `hopwire backup`, and the cluster that is restored from it.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use hopwire_backup::{Backup, ClusterId, Id, Identity, Writer};
use hopwire_client::{KeyRange, Method};
use hopwire_model::{Digest, Stretch, encoding};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use crate::admission::lose_all_notes;
use crate::drill::{Drill, Loses, Sources};
use crate::harness::{Background, TestCluster, apart, copy_dir, eventually, packed, run};
use crate::ledger::Ledger;
use crate::letters::time_of;

const BENCH: [&str; 5] = ["bench", "--scale=0.001", "--rate=200", "--warm-up=0", "--json"];

const LAG: &str = "hopwire_backup_lag_seconds ";

/// How much older than the cluster a backup's cut may be.
pub const BEHIND_MS_MAX: u64 = 5_000;

/// Waits until the backup covers all that has been acknowledged.
pub async fn until_backed_up(cluster: &TestCluster, backup: &Path) {
    let now = cluster.client.now().await.unwrap();
    let covers =
        async || (Backup::open(backup).ok()?.cut()?.to_string()[..] >= now[..32]).then_some(());
    eventually("the backup to catch up", covers).await;
}

pub fn backup(cluster: &TestCluster, to: &Path) -> Command {
    let mut command = cluster.hopwire(["backup", "--to"]);
    command.arg(to);
    command
}

/// How far each controller has been copied, in milliseconds.
fn reaches(folder: &Path) -> Vec<u64> {
    let mut ranges = Backup::open(folder).unwrap().ranges().to_vec();
    ranges.sort_by_key(|range| range.keys);
    ranges.iter().map(|range| range.complete_through.time() / 1_000_000).collect()
}

/// The cluster has exactly the backup's rows, as far as those go. Returns their number.
pub async fn assert_is_a_copy(cluster: &TestCluster, folder: &Path) -> usize {
    let (backup, mut count) = (Backup::open(folder).unwrap(), 0);
    for range in backup.ranges() {
        let rows = backup.pages(range, Id::default()).flat_map(|page| page.unwrap().rows());
        let mut kept = Vec::from_iter(rows.map(|row| (row.id.to_string(), row.item.to_vec())));
        let [first, last] = [range.keys.first, range.keys.last].map(|key| format!("{key:016x}"));
        let (keys, end) = (KeyRange { first, last }, range.complete_through.to_string());
        let (mut after, mut served) = (range.after.to_string(), Vec::new());
        while after < end {
            let bytes = cluster.client.scan_page(&keys, &after, &end, false).await.unwrap();
            let stretch: Stretch = encoding::decode(&bytes).unwrap();
            let rows = stretch.rows().unwrap().into_iter();
            served.extend(rows.map(|(id, item)| (id.to_string(), item.to_vec())));
            after = stretch.through.to_string();
        }
        // The two halves of a range that has been split may give one transaction's rows in another order.
        served.sort();
        kept.sort();
        assert!(kept == served, "{} rows are kept, and {} served", kept.len(), served.len());
        count += kept.len();
    }
    count
}

#[tokio::test]
async fn a_backup_has_all_that_was_acknowledged_and_the_next_adds_only_the_rest() {
    let (cluster, dir) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let folder = dir.path().join("new folder/backup");
    let ledger = Ledger::open(&cluster, 12).await;
    // More than a page for one controller.
    for number in 0..50 {
        let fields = json!({"balance": 0, "instrument": "x".repeat(50_000)});
        cluster.commit(&format!("account:large{number}@home"), "open", fields).await;
    }
    let traffic = ledger.start_traffic(&cluster.client, 4);
    let mut sizes = Vec::new();
    for _ in 0..2 {
        ledger.wait_for_commits(10).await;
        let now = cluster.client.now().await.unwrap();
        let said = run(backup(&cluster, &folder).args(["--json", "--patience=90s"]));
        let said = said.expect_code(0).json();
        assert!(said["cut"].as_str().unwrap() >= now.as_str(), "{said} does not cover {now}");
        assert_eq!(said["cut"], Backup::open(&folder).unwrap().cut().unwrap().to_string());
        sizes.push((said["bytes"].as_u64().unwrap(), assert_is_a_copy(&cluster, &folder).await));
    }
    traffic.stop().await;
    let [(first, first_rows), (second, second_rows)] = sizes[..] else { unreachable!() };
    assert!(second_rows > first_rows && first > 4_000_000, "{sizes:?}");
    assert!(second - first < 1_000 * (second_rows - first_rows) as u64, "{sizes:?}");
}

#[tokio::test]
async fn a_backup_needs_an_operator_and_a_folder_of_its_own() {
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let [own, foreign] = ["own", "foreign"].map(|name| dir.path().join(name));
    let auditor = cluster.client.issue_tokens("auditor", &["a"], None).await.unwrap().remove(0);
    let as_auditor = run(backup(&cluster, &own).env("HOPWIRE_TOKEN", auditor.token));
    as_auditor.expect_code(2).expect_text("only operators");
    assert!(!own.exists());

    let _follower = Background::start(backup(&cluster, &own).args(["--follow", "--patience=90s"]));
    until_backed_up(&cluster, &own).await;
    run(&mut backup(&cluster, &own)).expect_code(1).expect_text("another `hopwire backup`");
    let identity =
        Identity { cluster: ClusterId([1; 16]), ..Backup::open(&own).unwrap().identity() };
    drop(Writer::open(&foreign, identity).unwrap());
    for flags in [&[][..], &["--follow"]] {
        let refused = |folder: &Path| run(backup(&cluster, folder).args(flags)).expect_code(1);
        refused(&foreign).expect_text(&format!("is a backup of cluster {}", identity.cluster));
        refused(dir.path()).expect_text("holds other files");
    }
    run(&mut backup(&cluster, "gs://bucket".as_ref())).expect_code(2).expect_text("give a folder");
}

#[tokio::test]
async fn a_follower_keeps_up_when_idle_and_resumes_after_its_death_a_nodes_and_a_full_disk() {
    let (cluster, dir) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (folder, log) = (dir.path().join("backup"), dir.path().join("log"));
    let ledger = Ledger::open(&cluster, 12).await;
    let follow = || {
        let mut command = backup(&cluster, &folder);
        command.args(["--follow", "--patience=90s"]).stdout(Stdio::null());
        // It knows only one node, which will die.
        command.env("HOPWIRE_URL", &cluster.manifest().node("west-2").unwrap().url);
        Background(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap())
    };
    let mut follower = follow();
    until_backed_up(&cluster, &folder).await;
    let began = time_of(&cluster.client.now().await.unwrap());
    eventually("an idle cluster to be followed", async || {
        let now = time_of(&cluster.client.now().await.unwrap());
        let reach = reaches(&folder).into_iter().min().unwrap();
        assert!(reach + BEHIND_MS_MAX >= now, "it is {} ms behind", now - reach);
        (reach > began + BEHIND_MS_MAX).then_some(())
    })
    .await;

    let traffic = ledger.start_traffic(&cluster.client, 4);
    for _ in 0..5 {
        ledger.wait_for_commits(20).await;
        drop(follower);
        follower = follow();
    }
    until_backed_up(&cluster, &folder).await;
    cluster.kill("west-2").unwrap();
    cluster.pause("east-1").unwrap();
    until_backed_up(&cluster, &folder).await;
    cluster.resume("east-1").unwrap();

    // Its log and its manifest fit, and the files of history do not.
    let limit_files_to = |current| {
        let limit = Rlimit { current, maximum: None };
        prlimit(Some(Pid::from_child(&follower.0)), Resource::Fsize, limit).unwrap();
    };
    limit_files_to(Some(4_096));
    let is_held_up = async || fs::read_to_string(&log).unwrap().contains("too large").then_some(());
    eventually("the backup to meet the limit", is_held_up).await;
    assert_is_a_copy(&cluster, &folder).await;
    limit_files_to(None);
    traffic.stop().await;
    until_backed_up(&cluster, &folder).await;
    assert!(assert_is_a_copy(&cluster, &folder).await >= 3 * ledger.commits().len());
}

#[tokio::test]
async fn every_node_shows_a_followers_lag_which_grows_once_it_has_died() {
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let until_all_show = async |what: &str, is_wanted: &dyn Fn(Option<f64>) -> bool| {
        for name in cluster.names() {
            let shows_it = async || {
                let metrics = cluster.client_of(&name).metrics().await.ok()?;
                let lag = metrics.lines().find_map(|it| it.strip_prefix(LAG));
                is_wanted(lag.map(|seconds| seconds.parse().unwrap())).then_some(())
            };
            eventually(what, shows_it).await;
        }
    };
    let report = async |cluster_id: ClusterId| {
        let body = json!({"cluster": cluster_id, "cut": Id::MAX}).to_string();
        let put = async || {
            let put = cluster.client.request(Method::PUT, "/v1/backup/cut", None, body.clone());
            Some(put.await.ok()?.status).filter(|&status| status != 503)
        };
        eventually("an answer", put).await
    };
    assert_eq!(report(ClusterId([1; 16])).await, 400);
    until_all_show("no lag", &|lag| lag.is_none()).await;

    let follow = ["--follow", "--patience=90s"];
    let follower = Background::start(backup(&cluster, dir.path()).args(follow));
    until_all_show("a short lag", &|lag| lag.is_some_and(|it| it < 5.0)).await;
    drop(follower);
    // A cut in the future must not hide that.
    assert_eq!(report(Backup::open(dir.path()).unwrap().identity().cluster).await, 200);
    until_all_show("a long lag", &|lag| lag > Some(5.0)).await;
    let status = async || run(&mut cluster.hopwire(["status"])).stdout.find("The backup is compl");
    eventually("the status to show it", status).await;

    let _follower = Background::start(backup(&cluster, dir.path()).args(follow));
    until_all_show("a short lag again", &|lag| lag.is_some_and(|it| it < 5.0)).await;
}

#[tokio::test]
async fn a_dead_controller_holds_up_neither_the_others_nor_the_catalog() {
    let (cluster, dir) = (TestCluster::start_shaped(apart(3)).await, tempfile::tempdir().unwrap());
    let [followed, once] = ["followed", "once"].map(|name| dir.path().join(name));
    let ledger = Ledger::open(&cluster, 12).await;
    let _follower = Background::start(backup(&cluster, &followed).arg("--follow"));
    let hasty = cluster.client.clone().with_patience(Duration::from_secs(1));
    let traffic = ledger.start_traffic(&hasty, 16);
    until_backed_up(&cluster, &followed).await;
    ledger.wait_for_commits(20).await;
    cluster.replicas(0).iter().for_each(|name| cluster.pause(name).unwrap());
    cluster.replicas(0).iter().for_each(|name| cluster.kill(name).unwrap());
    traffic.stop().await;

    let issued = cluster.client.issue_tokens("member", &["rogue"], None).await.unwrap().remove(0);
    cluster.client.revoke_token(&issued.about.id).await.unwrap();
    let later = cluster.open_account(1, "later", 1).await;
    let later = time_of(&cluster.client.get(&later, None).await.unwrap().unwrap().history_id);
    let has_the_rest = |folder: &Path| {
        let hash = Digest::of(issued.token.as_bytes());
        let tokens = Backup::open(folder).unwrap().catalog().tokens.clone();
        tokens.iter().any(|token| token.hash.0 == hash.0 && token.revoked)
            && reaches(folder).iter().filter(|&&reach| reach >= later).count() == 2
    };
    eventually("the others to be copied", async || has_the_rest(&followed).then_some(())).await;
    assert!(Backup::open(&followed).unwrap().cut().unwrap().time() / 1_000_000 < later);
    run(&mut backup(&cluster, &once)).expect_code(4).expect_text("controller 0");
    assert!(has_the_rest(&once));

    cluster.replicas(0).iter().for_each(|name| cluster.restart(name).unwrap());
    until_backed_up(&cluster, &followed).await;
    assert_is_a_copy(&cluster, &followed).await;
}

/// One backup follows the splits, and the other finds them done.
#[tokio::test]
async fn a_backup_has_each_row_once_though_controllers_split() {
    let (cluster, dir) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let [followed, resumed] = ["followed", "resumed"].map(|name| dir.path().join(name));
    let ledger = Ledger::open(&cluster, 24).await;
    let _follower =
        Background::start(backup(&cluster, &followed).args(["--follow", "--patience=90s"]));
    let traffic = ledger.start_traffic(&cluster.client, 6);
    ledger.wait_for_commits(20).await;
    until_backed_up(&cluster, &followed).await;
    run(backup(&cluster, &resumed).arg("--patience=90s")).expect_code(0);
    for controller in [0, 3, 1] {
        let order = cluster.client.split(controller, None).await.unwrap();
        cluster.client.await_split(order).await.unwrap().expect("it gave up");
        ledger.wait_for_commits(20).await;
    }
    traffic.stop().await;
    until_backed_up(&cluster, &followed).await;
    run(backup(&cluster, &resumed).arg("--patience=90s")).expect_code(0);
    let [followed, resumed] = [followed, resumed].map(|it| (Backup::open(&it).unwrap(), it));
    assert_eq!(resumed.0.ranges().len(), 8, "three at first, of which two have ended in five");
    let digest = run(&mut cluster.hopwire(["digest", "--json"])).expect_code(0).json();
    for (backup, folder) in [followed, resumed] {
        assert_is_a_copy(&cluster, &folder).await;
        let rows = Vec::from_iter(backup.rows(Id::default()).map(Result::unwrap));
        assert_eq!(rows.chunk_by(|a, b| a.id == b.id).count(), digest["transactions"]);
        assert!(rows.array_windows().all(|[a, b]| a != b), "a row is there twice");
    }
}

#[tokio::test]
async fn a_split_does_not_hide_from_a_backup_that_its_cluster_went_back_in_time() {
    let (cluster, dir) = (TestCluster::start_shaped(packed(1)).await, tempfile::tempdir().unwrap());
    let folder = dir.path().join("backup");
    let restart_after = async |change: &dyn Fn(&Path, &Path)| {
        cluster.kill_all();
        for name in cluster.names() {
            change(&cluster.folder().data_dir(&name), &dir.path().join(&name));
        }
        lose_all_notes(&cluster);
        cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
        cluster.wait_ready().await.unwrap();
    };
    cluster.open_account(0, "kept", 1).await;
    restart_after(&copy_dir).await;
    cluster.open_account(0, "forgotten", 1).await;
    run(backup(&cluster, &folder).arg("--patience=90s")).expect_code(0);
    let before = Backup::open(&folder).unwrap().ranges().to_vec();

    restart_after(&|disk, snapshot| {
        fs::remove_dir_all(disk).unwrap();
        copy_dir(snapshot, disk);
    })
    .await;
    let order = cluster.client.split(0, None).await.unwrap();
    cluster.client.await_split(order).await.unwrap().expect("it gave up");
    let refused = run(backup(&cluster, &folder).arg("--patience=90s"));
    // The landmark must refuse it, and not only the check of its last transaction.
    refused.expect_code(1).expect_text("gone back in time").expect_text("the latest history");
    assert_eq!(Backup::open(&folder).unwrap().ranges(), before);
}

/// Strikes amid the benchmark, which the restored cluster must then settle again.
async fn settles_again(lost: impl Fn(&TestCluster) -> Vec<String>, sources: Sources, loses: Loses) {
    let bench = |drill: &Drill, more: &[&str]| {
        let mut command = drill.cluster.hopwire(BENCH);
        command.args(["--url", &drill.cluster.manifest().nodes[0].url]).args(more);
        command
    };
    let mut drill = Drill::begin_shaped(Default::default()).await;
    // Otherwise a controller may have left the nodes that are struck for it.
    drill.cluster.client.set_switch("balancer", false).await.unwrap();
    run(&mut bench(&drill, &["--load-only"])).expect_code(0);
    let loaded = drill.cluster.client.now().await.unwrap();
    let load = Background::start(&mut bench(&drill, &["--skip-load", "--seconds=600"]));
    eventually("the benchmark to trade", async || {
        let cursor = hopwire_client::Cursor { after: Some(&loaded), ..Default::default() };
        (drill.cluster.client.feed(cursor).await.ok()?.transactions.len() >= 50).then_some(())
    })
    .await;
    drill.arm().await;
    drill.kill_all();
    drop(load);
    drill.destroy(&lost(&drill.cluster));

    let drill = drill.restore(sources, loses).await;
    drill.reopen().await;
    let figures = run(&mut bench(&drill, &["--skip-load", "--seconds=2"])).expect_code(0).json();
    assert_eq!(figures["wrong"], 0, "{figures}");
    assert!(figures["cold"]["settled"].as_u64().unwrap() > 0, "{figures}");
}

#[tokio::test]
async fn the_benchmark_settles_again_after_every_disk_is_deleted() {
    settles_again(TestCluster::names, Sources::Backup, Loses::TheLastSeconds).await;
}

#[tokio::test]
async fn the_benchmark_settles_again_after_one_controllers_disks_are_deleted() {
    settles_again(|it| it.replicas(1).into(), Sources::Both, Loses::TheLastSeconds).await;
}

#[tokio::test]
async fn the_benchmark_settles_again_and_nothing_is_lost_if_every_disk_is_kept() {
    settles_again(|_| Vec::new(), Sources::Both, Loses::Nothing).await;
}

#[tokio::test]
async fn neither_a_single_backup_nor_a_follower_goes_on_over_a_flipped_bit() {
    let cluster = TestCluster::start_shaped(crate::harness::packed(1)).await;
    cluster.commit("account:acme", "open", serde_json::json!({"balance": 1})).await;
    for flags in [&[][..], &["--follow"]] {
        let folder = tempfile::tempdir().unwrap();
        let back_up = |flags: &[&str]| {
            run(cluster
                .hopwire(["backup", "--patience=90s", "--to"])
                .arg(folder.path())
                .args(flags))
        };
        back_up(&[]).expect_code(0);
        let path = hopwire_local::files_under(&folder.path().join("history")).unwrap().remove(0);
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        back_up(flags).expect_code(1).expect_text("fails its checksum");
    }
}
