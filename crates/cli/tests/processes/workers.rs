//! Feeds that `hopwire worker` delivers, to a receiver that keeps to the manual's rules and to S3.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use hopwire_client::{Client, Cursor, Method};
use serde_json::{Value, json};

use crate::archive::S3;
use crate::harness::{TestCluster, eventually, hopwire, packed, run};
use crate::ledger::Ledger;
use crate::receiver::{Behaviour, Receiver, WorkerFile, install, signal, start, token_that_may};
use crate::restoring::{digest, open_anyway};
use crate::splitting::split;
use crate::tools::free_address;
use crate::typescript::module;

pub const SCOPES: &str = "audit,send:hopwire_lease";

#[derive(Default)]
struct Warehouse {
    /// What each path has taken, and the era that it is in.
    feeds: BTreeMap<String, (Vec<Value>, String)>,
    requests: u64,
    /// Then it fails before taking a batch, fails after taking one, and redirects, in turn.
    is_flaky: bool,
    /// It refuses every batch that has the request with this key.
    poison: Option<String>,
    cuts: Vec<String>,
}

impl Behaviour for Warehouse {
    fn answer(&mut self, path: &str, _: &str, body: Value) -> (u16, String) {
        assert_eq!(body["feed"], path, "a redirect was followed");
        self.requests += 1;
        let fault = if self.is_flaky { self.requests % 12 } else { 0 };
        let events = body["events"].as_array().cloned().unwrap_or_default();
        let is_poison =
            |event: &Value| self.poison.as_ref().is_some_and(|key| event["request"] == **key);
        let status = match fault {
            _ if events.iter().any(is_poison) => return (400, String::new()),
            _ if events.len() > 300 => return (413, String::new()),
            1 => return (503, String::new()),
            5 => return (307, String::new()),
            9 => 500,
            _ => 204,
        };
        let (taken, era) = self.feeds.entry(path.into()).or_default();
        if body["type"] == "restored" && body["era"] != **era {
            assert_eq!(body["previous_era"], **era);
            taken.retain(|event| event["history_id"].as_str() <= body["cut"].as_str());
            *era = body["era"].as_str().unwrap().into();
            self.cuts.push(body["cut"].as_str().unwrap().into());
        }
        assert_eq!(body["era"], **era);
        for event in events {
            if taken.last().and_then(|last| last["history_id"].as_str())
                < event["history_id"].as_str()
            {
                taken.push(event);
            }
        }
        (status, String::new())
    }
}

impl Warehouse {
    fn taken(&self, feed: &str) -> &[Value] {
        self.feeds.get(feed).map_or(&[], |(taken, _)| taken)
    }

    fn has(&self, feed: &str, id: &str) -> bool {
        self.taken(feed).iter().rev().any(|event| event["history_id"] == id)
    }
}

/// All but the workers' own.
async fn transactions(client: &Client, at: &str) -> Vec<Value> {
    let (mut all, mut after) = (Vec::new(), None::<String>);
    loop {
        let cursor = Cursor { after: after.as_deref(), limit: None, at: Some(at) };
        let page = client.feed(cursor).await.unwrap();
        let others = page.transactions.iter().filter(|it| !it.object.starts_with("hopwire_lease:"));
        all.extend(others.map(|it| json!(it)));
        after = Some(page.next);
        if page.caught_up {
            return all;
        }
    }
}

/// Opens an account, waits for that to arrive, and compares all that has arrived with the record.
async fn assert_delivered(cluster: &TestCluster, receiver: &Receiver<Warehouse>, name: &str) {
    let last = cluster.commit(&format!("account:{name}"), "open", json!({"balance": 0})).await;
    receiver.until(name, |it| it.has("all", &last.history_id)).await;
    let (expected, state) =
        (transactions(&cluster.client, &last.history_id).await, receiver.state());
    let taken = state.taken("all").iter();
    let taken = taken.take_while(|it| it["history_id"].as_str() <= Some(&last.history_id));
    assert!(taken.eq(&expected), "{} were taken, of {}", state.taken("all").len(), expected.len());
}

pub fn status(cluster: &TestCluster, feed: &str) -> Value {
    let status = run(&mut cluster.hopwire(["worker", "status", "--json", "--patience=90s"])).json();
    let task =
        status["tasks"].as_array().unwrap().iter().find(|it| it["task"] == format!("feed.{feed}"));
    task.cloned().unwrap_or_default()
}

/// The folders of the exports that are whole, in order.
pub fn exports(s3: &S3) -> Vec<PathBuf> {
    let folders = fs::read_dir(s3.bucket().join("days")).into_iter().flatten();
    let mut whole = Vec::from_iter(folders.map(|it| it.unwrap().path()));
    whole.retain(|folder| folder.join("manifest.json").exists());
    whole.sort();
    whole
}

pub fn cut_of(export: &Path) -> String {
    let manifest: Value =
        serde_json::from_slice(&fs::read(export.join("manifest.json")).unwrap()).unwrap();
    manifest["parts"].as_array().unwrap().last().unwrap()["through"].as_str().unwrap().into()
}

/// Together they must be the cluster's record, with no gap or overlap.
pub async fn assert_exported(cluster: &TestCluster, s3: &S3, is_kept: impl Fn(&PathBuf) -> bool) {
    let now = cluster.client.now().await.unwrap();
    let has_come = || status(cluster, "lake")["cursor"].as_str() >= Some(&now);
    eventually("an export of the present", async || has_come().then_some(())).await;
    let mut audit = hopwire(["audit", "--json"]);
    for folder in exports(s3).iter().filter(|folder| is_kept(folder)) {
        audit.arg("--export").arg(folder);
    }
    let audited = run(&mut audit).expect_code(0).json();
    let cut = audited["digest"].as_str().unwrap().split_once(':').unwrap().0;
    assert!(*cut >= *now);
    assert_eq!(audited["digest"], digest(cluster, &["--at", cut])["digest"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_have_no_gap_through_lost_workers_a_lost_node_a_split_and_a_restore() {
    let (s3, cluster) = (S3::new().await, TestCluster::start_shaped(packed(3)).await);
    let receiver = Receiver::start(Warehouse { is_flaky: true, ..Warehouse::default() }).await;
    let file = receiver.config(
        "[feed.all]\nto = 'URL/all'\nsecret_file = 'secret'\n\
         [feed.lake]\nto = 's3://bucket/days'\nevery = '2s'",
    );
    install(&cluster);
    let (token, ledger) = (token_that_may(&cluster, SCOPES), Ledger::open(&cluster, 12).await);
    let worker = |cluster: &TestCluster| start(s3.serve(file.command(cluster, &token)));
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let paused = worker(&cluster);
    assert_delivered(&cluster, &receiver, "first").await;

    let killed = worker(&cluster);
    signal(&paused, "STOP");
    assert_delivered(&cluster, &receiver, "while-paused").await;
    signal(&paused, "CONT");
    drop(killed);
    cluster.kill("east-1").unwrap();
    assert_delivered(&cluster, &receiver, "while-killed").await;
    cluster.restart("east-1").unwrap();
    cluster.wait_ready().await.unwrap();
    split(&cluster, 0).await;

    let (backup, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    run(crate::backups::backup(&cluster, backup.path()).arg("--patience=90s")).expect_code(0);
    traffic.stop().await;
    assert_delivered(&cluster, &receiver, "abandoned").await;
    assert_exported(&cluster, &s3, |_| true).await;
    drop(paused);

    let mut restore = hopwire(["restore", "--json", "--from"]);
    let report = run(restore.arg(backup.path()).arg("--dir").arg(dir.path())).expect_code(0).json();
    let (restored, cut) = (cluster.start_another(dir).await, report["cut"].as_str().unwrap());
    drop(cluster);
    let (before, log) = (exports(&s3), tempfile::NamedTempFile::new().unwrap());
    let mut early = s3.serve(file.command(&restored, &token));
    early.arg("--patience=1s").stderr(log.reopen().unwrap());
    let early = start(early);
    let is_turned_away = || fs::read_to_string(&log).unwrap().contains("(closed)");
    eventually("the closed cluster's answer", async || is_turned_away().then_some(())).await;
    drop(early);
    let _worker = worker(&restored);
    assert_eq!(receiver.state().cuts, [""; 0], "a closed cluster calls nobody");
    open_anyway(&restored).await;
    assert_delivered(&restored, &receiver, "restored").await;
    assert_eq!(receiver.state().cuts, [cut]);
    assert_exported(&restored, &s3, |folder| !before.contains(folder) || *cut_of(folder) <= *cut)
        .await;
    let era = restored.client.eras().await.unwrap().remove(0).tag;
    let notice = fs::read(s3.bucket().join(format!("days/restored-{era}.json"))).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&notice).unwrap()["cut"], cut);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_has_only_what_is_named_and_stops_at_an_event_until_that_is_skipped() {
    let module = module(
        "const db = schema({ note: kind({ firm: t.owner }, { watched: true }), other: kind({}) });
        db.kinds.note.create('open', { args: { firm: t.string } }, (_, fields) => fields);
        db.kinds.other.create('open', {}, () => ({}));",
    );
    let cluster = TestCluster::start_small().await;
    cluster.client.deploy(module).await.unwrap();
    let poison = Some("poison".into());
    let (receiver, metrics) =
        (Receiver::start(Warehouse { poison, ..Warehouse::default() }).await, free_address());
    let began = cluster.client.now().await.unwrap();
    let file = receiver.config(&format!(
        "metrics = '{metrics}'\n\
         [feed.notes]\nto = 'URL/notes'\nsecret_file = 'secret'\nkinds = ['note']\n\
         [feed.acme]\nto = 'URL/acme'\nsecret_file = 'secret'\nkinds = ['note']\nmember = 'acme'\nfrom = '{began}'\n\
         [feed.misspelt]\nto = 'URL/misspelt'\nsecret_file = 'secret'\nkinds = ['notes']",
    ));
    let ends = |file: &WorkerFile, token: &str| run(&mut file.command(&cluster, token));
    let token = token_that_may(&cluster, SCOPES);
    ends(&file, &token).expect_code(2).expect_text("run `hopwire worker install`");
    install(&cluster);
    ends(&file, &token_that_may(&cluster, "audit")).expect_code(2).expect_text("out_of_scope");
    ends(&file, &cluster.token_for("bolt").await).expect_code(2).expect_text("forbidden");
    assert_eq!(receiver.state().requests, 0);

    let mut ids = Vec::new();
    for (key, firm) in [("first", "acme"), ("poison", "bolt"), ("last", "acme")] {
        cluster.commit(&format!("other:{key}"), "open", json!({})).await;
        let (note, arguments) = (format!("note:{key}"), json!({"firm": firm}));
        let outcome = cluster.client.send_with_key(&note, "open", &arguments, key).await;
        ids.push(outcome.history_id().unwrap().to_owned());
    }
    let mut worker = file.start(&cluster, &token);
    let is_stuck = async || Some(status(&cluster, "notes")).filter(|it| it["stuck_at"] == ids[1]);
    let stuck = eventually("the feed to stop", is_stuck).await;
    assert_eq!(stuck["problem"], "the receiver answered 400 Bad Request");
    let problem = async || status(&cluster, "misspelt")["problem"].as_str().map(String::from);
    assert!(eventually("a misspelt kind to show", problem).await.contains("notes"));
    let command =
        |words: &[&str]| run(cluster.hopwire(["worker"]).args(words).arg("--patience=90s"));
    command(&["status"]).expect_code(1).expect_text("failing since").expect_text(&ids[1]);
    let scraper = Client::pinned_to([format!("http://{metrics}")], "none").unwrap();
    let served = scraper.request(Method::GET, "/metrics", None, "").await.unwrap().body;
    assert!(
        str::from_utf8(&served).unwrap().contains("hopwire_worker_failing{task=\"feed.notes\"} 1")
    );

    let (rival, lease) = (
        cluster.client.clone().with_token(&cluster.token_for("bolt").await).unwrap(),
        "hopwire_lease:feed.notes",
    );
    assert!(rival.get(lease, None).await.unwrap().is_none());
    assert_eq!(
        rival.send(lease, "seek", &json!({"cursor": ids[2]})).await.code(),
        Some("forbidden")
    );
    command(&["skip", "notes", &ids[2]]).expect_code(3).expect_text("not stuck");
    command(&["seek", "notes", "9000-01-01"]).expect_code(1).expect_text("in the future");
    command(&["seek", "absent", &began]).expect_code(1).expect_text("no worker has run");
    command(&["skip", "notes", &ids[1]]).expect_code(0);
    receiver.until("the rest", |it| it.has("notes", &ids[2]) && it.has("acme", &ids[2])).await;
    for feed in ["notes", "acme"] {
        let taken =
            Vec::from_iter(receiver.state().taken(feed).iter().map(|it| it["history_id"].clone()));
        assert_eq!(json!(taken), json!([ids[0], ids[2]]), "{feed}");
    }
    assert_eq!(receiver.state().taken("acme")[0]["caller"], Value::Null);

    command(&["seek", "notes", &began]).expect_code(0);
    eventually("the feed to stop again", is_stuck).await;
    receiver.state().poison = None;
    eventually("it to recover", async || {
        status(&cluster, "notes")["problem"].is_null().then_some(())
    })
    .await;
    signal(&worker, "TERM");
    assert!(worker.0.wait().unwrap().success());
}
