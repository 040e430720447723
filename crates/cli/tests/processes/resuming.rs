//! Where feeds go on after restores and seeks. The worker's own tests try every short sequence of those.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use hopwire_local::Shape;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::archive::S3;
use crate::harness::{TestCluster, eventually, hopwire, packed, run};
use crate::receiver::{Behaviour, Receiver, install, start, token_that_may};
use crate::restoring::open_anyway;
use crate::typescript::module;
use crate::workers::{SCOPES, assert_exported, cut_of, exports, status};

/// A receiver as docs/worker.md prints it, for each path.
#[derive(Default)]
struct Receivers {
    feeds: BTreeMap<String, (Vec<Value>, Option<String>)>,
    is_down: bool,
}

fn is_kept(id: &str, notice: &Value) -> bool {
    notice["era"] == id[32..] || Some(id) <= notice["kept"][&id[32..]].as_str()
}

fn last_of(events: &[Value]) -> &str {
    events.last().map_or("", |event| event["history_id"].as_str().unwrap())
}

impl Behaviour for Receivers {
    fn answer(&mut self, path: &str, _: &str, body: Value) -> (u16, String) {
        if self.is_down {
            return (503, String::new());
        }
        let ((taken, era), given) = (self.feeds.entry(path.into()).or_default(), &body["era"]);
        let earlier = era.clone();
        if body["type"] == "restored" {
            taken.retain(|event| is_kept(event["history_id"].as_str().unwrap(), &body));
        } else if era.as_ref().is_some_and(|era| given != era) {
            return (409, String::new());
        }
        *era = given.as_str().map(String::from);
        for event in body["events"].as_array().into_iter().flatten() {
            if event["history_id"].as_str() > Some(last_of(taken)) {
                taken.push(event.clone());
            }
        }
        (200, json!({"era": earlier, "last": last_of(taken)}).to_string())
    }
}

impl Receivers {
    fn notes(&self, feed: &str) -> Vec<&str> {
        let events = self.feeds.get(feed).into_iter().flat_map(|(taken, _)| taken);
        let objects = events.filter_map(|event| event["entries"][0]["object"].as_str());
        objects.filter_map(|object| object.strip_prefix("note:")).collect()
    }
}

async fn cluster_of_notes() -> TestCluster {
    let module = module(
        "const db = schema({ note: kind({ firm: t.owner }, { watched: true }) });
        db.kinds.note.create('open', {}, () => ({ firm: 'acme' }));",
    );
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    cluster.client.deploy(module).await.unwrap();
    install(&cluster);
    cluster
}

async fn note(cluster: &TestCluster, name: &str) -> String {
    cluster.commit(&format!("note:{name}"), "open", json!({})).await.history_id
}

fn back_up(cluster: &TestCluster) -> TempDir {
    let backup = tempfile::tempdir().unwrap();
    run(crate::backups::backup(cluster, backup.path()).arg("--patience=90s")).expect_code(0);
    backup
}

async fn restore(instead_of: TestCluster, backup: &TempDir) -> TestCluster {
    let dir = tempfile::tempdir().unwrap();
    run(hopwire(["restore", "--from"]).arg(backup.path()).arg("--dir").arg(dir.path()))
        .expect_code(0);
    let restored = instead_of.start_another(dir).await;
    drop(instead_of);
    open_anyway(&restored).await;
    restored
}

fn seek(cluster: &TestCluster, feed: &str, cut: &str) {
    run(&mut cluster.hopwire(["worker", "seek", feed, cut, "--patience=90s"])).expect_code(0);
}

async fn await_cursor(cluster: &TestCluster, feed: &str, id: &str) {
    let has_come = async || (status(cluster, feed)["cursor"].as_str() >= Some(id)).then_some(());
    eventually("the cursor to be saved", has_come).await;
}

/// As the manual allows, once a worker has reported this cluster's restore.
async fn delete_dropped_folders(cluster: &TestCluster, s3: &S3) {
    let era = cluster.client.eras().await.unwrap().pop().unwrap().tag;
    let read = |path: &Path| serde_json::from_slice::<Value>(&fs::read(path).ok()?).ok();
    let marker =
        async || read(&s3.bucket().join("days/restored.json")).filter(|it| it["era"] == era);
    let marker = eventually("the marker", marker).await;
    for folder in exports(s3).iter().filter(|folder| !is_kept(&cut_of(folder), &marker)) {
        fs::remove_dir_all(folder).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sinks_follow_restores_that_lose_their_leases_or_know_nothing_of_each_other() {
    let (s3, cluster) = (S3::new().await, cluster_of_notes().await);
    let receiver = Receiver::start(Receivers::default()).await;
    let file = receiver.config(
        "[feed.all]\nto = 'URL/all'\nsecret_file = 'secret'\n\
         [feed.acme]\nto = 'URL/acme'\nsecret_file = 'secret'\nkinds = ['note']\nmember = 'acme'\n\
         [feed.lake]\nto = 's3://bucket/days'\nevery = '2s'",
    );
    let token = token_that_may(&cluster, SCOPES);
    let worker = |cluster: &TestCluster| start(s3.serve(file.command(cluster, &token)));
    let assert_received = async |notes: &[&str]| {
        for feed in ["all", "acme"] {
            receiver.until(feed, |it| it.notes(feed).last() == notes.last()).await;
            assert_eq!(receiver.state().notes(feed), notes, "{feed}");
        }
    };
    let (early, first) = (back_up(&cluster), worker(&cluster));
    await_cursor(&cluster, "acme", "0").await;
    let undone = note(&cluster, "undone").await;
    for feed in ["all", "acme", "lake"] {
        await_cursor(&cluster, feed, &undone).await;
    }
    let late = back_up(&cluster);
    drop(first);

    // Two restores go back to before any feed ran, and no worker runs between them.
    let cluster = restore(cluster, &early).await;
    note(&cluster, "between").await;
    let backup = back_up(&cluster);
    let cluster = restore(cluster, &backup).await;
    note(&cluster, "unattended").await;
    let second = worker(&cluster);
    delete_dropped_folders(&cluster, &s3).await;
    note(&cluster, "attended").await;
    assert_received(&["between", "unattended", "attended"]).await;
    assert_exported(&cluster, &s3, |_| true).await;
    drop(second);

    // This one's leases say that the sinks have what they have since undone.
    let cluster = restore(cluster, &late).await;
    let _third = worker(&cluster);
    delete_dropped_folders(&cluster, &s3).await;
    note(&cluster, "last").await;
    assert_received(&["undone", "last"]).await;
    assert_exported(&cluster, &s3, |_| true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_comes_from_the_old_place_once_a_seek_has_been_answered() {
    let (cluster, receiver) =
        (cluster_of_notes().await, Receiver::start(Receivers::default()).await);
    let file = receiver.config("[feed.all]\nto = 'URL/all'\nsecret_file = 'secret'");
    let _worker = file.start(&cluster, &token_that_may(&cluster, SCOPES));
    let began = cluster.client.now().await.unwrap();
    await_cursor(&cluster, "all", &note(&cluster, "old").await).await;
    receiver.state().is_down = true;
    note(&cluster, "new").await;

    seek(&cluster, "all", &began);
    let now = cluster.client.milliseconds().await.unwrap();
    *receiver.state() = Receivers::default();
    let lease = cluster.client.history("hopwire_lease:feed.all", None).await.unwrap();
    let moved = lease.iter().find(|it| it.fields["holder"] == "" && it.fields["cursor"] == began);
    // The cluster's time may lag by a little, but the lease had two seconds or more left.
    assert!(now + 500 >= moved.unwrap().fields["until"].as_u64().unwrap());
    receiver.until("the newest", |it| it.notes("all").contains(&"new")).await;
    assert_eq!(receiver.state().notes("all"), ["old", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_to_s3_can_be_moved_before_its_first_export_and_into_the_middle_of_one() {
    let (s3, cluster) = (S3::new().await, cluster_of_notes().await);
    note(&cluster, "before").await;
    let from = note(&cluster, "from").await;
    let file = crate::receiver::WorkerFile::new(&format!(
        "[feed.lake]\nto = 's3://bucket/days'\nevery = '2s'\nfrom = '{from}'"
    ));
    let _worker = start(s3.serve(file.command(&cluster, &token_that_may(&cluster, SCOPES))));
    let middle = note(&cluster, "middle").await;
    await_cursor(&cluster, "lake", &middle).await;
    for cut in ["2020-01-01", &middle, "2020-01-01"] {
        seek(&cluster, "lake", cut);
        assert_exported(&cluster, &s3, |_| true).await;
    }
}

/// Runs a feed to S3 with each period in turn, and each time from the beginning.
async fn export_by_periods(seconds: &[u32], between_workers: impl Fn(&S3)) {
    let (s3, cluster) = (S3::new().await, cluster_of_notes().await);
    let token = token_that_may(&cluster, SCOPES);
    // A seek takes the cursor back, as a crash before its save does.
    for (turn, every) in seconds.iter().enumerate() {
        if turn > 0 {
            seek(&cluster, "lake", "2020-01-01");
            between_workers(&s3);
        }
        let file = crate::receiver::WorkerFile::new(&format!(
            "[feed.lake]\nto = 's3://bucket/days'\nevery = '{every}s'"
        ));
        let (before, _worker) =
            (exports(&s3).len(), start(s3.serve(file.command(&cluster, &token))));
        eventually("more exports", async || (exports(&s3).len() >= before + 2).then_some(())).await;
        assert_exported(&cluster, &s3, |_| true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_to_s3_that_repeats_exports_keeps_their_ends_whatever_its_period_has_become() {
    export_by_periods(&[2, 5, 1], |_| {}).await;
}

/// Open: see journal/bugs/lake-overlaps-after-a-change-of-period.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "but the export before it ends at")]
async fn so_does_one_whose_folders_are_from_a_release_that_recorded_no_periods() {
    let forget = |s3: &S3| fs::remove_file(s3.bucket().join("days/periods.json")).unwrap();
    export_by_periods(&[3, 1], forget).await;
}

/// Open: see journal/bugs/feeds-guess-after-a-restore.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the drill has undone a real event")]
async fn a_drill_that_is_opened_leaves_the_real_clusters_receiver_alone() {
    let (cluster, receiver) =
        (cluster_of_notes().await, Receiver::start(Receivers::default()).await);
    let file = receiver.config("[feed.all]\nto = 'URL/all'\nsecret_file = 'secret'");
    let token = token_that_may(&cluster, SCOPES);
    let (backup, dir) = (back_up(&cluster), tempfile::tempdir().unwrap());
    let _worker = file.start(&cluster, &token);
    await_cursor(&cluster, "all", &note(&cluster, "real").await).await;

    run(hopwire(["restore", "--from"]).arg(backup.path()).arg("--dir").arg(dir.path()))
        .expect_code(0);
    let drill = cluster.start_another(dir).await;
    open_anyway(&drill).await;
    let _stray = file.start(&drill, &token);
    await_cursor(&drill, "all", &note(&drill, "rehearsed").await).await;
    let has_kept_it = receiver.state().notes("all").contains(&"real");
    assert!(has_kept_it, "the drill has undone a real event");
}
