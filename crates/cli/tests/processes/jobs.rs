//! Jobs on a cluster, where they meet lost workers and nodes, splits, deployments and restores.
//!
//! The rules of their messages are tested in `sdk/typescript/test`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hopwire_client::{Client, Cursor};
use hopwire_local::Shape;
use hopwire_model::{Digest, Layout};
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{Ran, TestCluster, eventually, hopwire, packed, run};
use crate::receiver::{WorkerFile, install, signal, token_that_may};
use crate::restoring::open_anyway;
use crate::splitting::split;
use crate::typescript::module;

/// As docs/jobs.md gives them.
const SCOPES: &str =
    "send:hopwire_lease,read:hopwire_lease,send:account_job,read:account_job,list:account";
const ACCOUNTS: usize = 6000;
const RUN: &str = "account.count.1";

fn program(later: &str) -> Vec<u8> {
    module(&format!(
        "const db = schema({{
          account: kind({{ class: t.enum('client', 'own'), frozen: t.bool, visits: t.tally, cuts: t.array(t.time) }}),
          desk: kind({{}}),
        }});
        const {{ account, desk }} = db.kinds;
        desk.create('fill', {{ args: {{ from: t.i32, to: t.i32 }} }}, (_, {{ from, to }}) => {{
          const ids = Array.from({{ length: to - from }}, (_, at) => `account:${{from + at}}` as const);
          db.prefetch(ids);
          ids.forEach((id, at) => db.create(id, {{
            class: (from + at) % 10 ? 'client' : 'own', frozen: (from + at) % 1000 === 7, cuts: [],
          }}));
          return {{}};
        }});
        account.message('thaw', {{}}, (self) => void (self.frozen = false));
        account.message('close', {{}}, (self) => db.destroy(self.id));
        account.job('count', {{ args: {{ by: t.i64 }} }}, (self, {{ by }}) => {{
          self.visits.add(by);
          if (self.frozen) refuse('frozen', self.id);
        }});
        {later}"
    ))
}

async fn with_accounts(module: Vec<u8>, controllers: u16, accounts: usize) -> TestCluster {
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(controllers) }).await;
    cluster.client.deploy(module).await.unwrap();
    for from in (0..accounts).step_by(1000) {
        let range = json!({"from": from, "to": accounts.min(from + 1000)});
        cluster.commit(&format!("desk:{from}"), "fill", range).await;
    }
    install(&cluster);
    cluster
}

fn job(cluster: &TestCluster, line: &str) -> Ran {
    run(cluster.hopwire(["job"]).args(line.split(' ')).arg("--patience=90s"))
}

fn status(cluster: &TestCluster, of: &str) -> Value {
    job(cluster, &format!("status {of} --json")).expect_code(0).json()
}

async fn until(cluster: &TestCluster, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(what, async || Some(status(cluster, RUN)).filter(&holds)).await
}

/// Returns once the run has visited more objects than it had.
async fn moves_on(cluster: &TestCluster) {
    let visited = status(cluster, RUN)["visited"].as_u64();
    until(cluster, "more steps", |run| run["visited"].as_u64() > visited).await;
}

async fn accounts(client: &Client) -> BTreeMap<usize, Value> {
    let (mut all, mut after) = (BTreeMap::new(), None::<String>);
    loop {
        let cursor = Cursor { after: after.as_deref(), limit: Some(1000), at: None };
        let page = client.list("account", cursor).await.unwrap();
        all.extend(page.objects.into_iter().map(|it| (it.id[8..].parse().unwrap(), it.fields)));
        after = page.next;
        if after.is_none() {
            return all;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_object_is_visited_once_through_lost_workers_a_lost_node_a_split_a_deployment_and_a_restore()
 {
    let (first, second) = (program(""), program("desk.message('later', {}, () => {});"));
    let cluster = with_accounts(first, 2, ACCOUNTS).await;
    let (file, token) = (WorkerFile::new("[job.account.count]"), token_that_may(&cluster, SCOPES));
    // At this rate the run takes over four minutes, so every fault falls inside it.
    let start = "run account.count by=1 --where class=client --rate 20 --key first";
    for _ in 0..2 {
        job(&cluster, start).expect_code(0).expect_text(RUN);
    }
    cluster.commit("account:11", "close", json!({})).await;
    cluster.commit("desk:late", "fill", json!({"from": ACCOUNTS + 1, "to": ACCOUNTS + 2})).await;
    assert_eq!(status(&cluster, RUN)["state"], "waiting");

    let paused = file.start(&cluster, &token);
    moves_on(&cluster).await;
    let killed = file.start(&cluster, &token);
    signal(&paused, "STOP");
    moves_on(&cluster).await;
    moves_on(&cluster).await;
    signal(&paused, "CONT");
    drop(killed);
    let leader =
        cluster.leader_of(Some(cluster.client.owner("account_job:count").await.unwrap())).await;
    cluster.kill(&leader).unwrap();
    moves_on(&cluster).await;
    cluster.restart(&leader).unwrap();
    cluster.wait_ready().await.unwrap();
    split(&cluster, 0).await;
    moves_on(&cluster).await;

    cluster.client.deploy(second).await.unwrap();
    let stopped = until(&cluster, "a pause", |run| run["state"] == "paused").await;
    assert_eq!(stopped["reason"], "its program was deployed or rolled back");
    job(&cluster, &format!("retry {RUN}")).expect_code(3).expect_text("the run is paused");
    job(&cluster, &format!("resume {RUN}")).expect_code(0);
    moves_on(&cluster).await;

    let (backup, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    run(crate::backups::backup(&cluster, backup.path()).arg("--patience=90s")).expect_code(0);
    moves_on(&cluster).await;
    run(hopwire(["restore", "--from"]).arg(backup.path()).arg("--dir").arg(dir.path()))
        .expect_code(0);
    drop(paused);
    let restored = cluster.start_another(dir).await;
    drop(cluster);
    open_anyway(&restored).await;
    let _workers = [(); 2].map(|()| file.start(&restored, &token));
    moves_on(&restored).await;
    job(&restored, &format!("pause {RUN}")).expect_code(0);
    job(&restored, &format!("resume {RUN} --rate 1000000")).expect_code(0);

    let check = async |frozen: &[usize]| {
        let done = until(&restored, "the end", |run| run["state"] == "done").await;
        let failure = |number| json!({"object": format!("account:{number}"), "code": "frozen", "message": format!("account:{number}")});
        assert_eq!(done["failures"], json!(Vec::from_iter(frozen.iter().map(failure))));
        assert_eq!((&done["gone"], &done["failed"]), (&json!(1), &json!(frozen.len())));
        assert_eq!(done["visited"], ACCOUNTS * 9 / 10 - 1 - frozen.len());
        let all = accounts(&restored.client).await;
        assert_eq!(all.len(), ACCOUNTS);
        for (number, fields) in all {
            let is_visited = number % 10 != 0 && number < ACCOUNTS && !frozen.contains(&number);
            assert_eq!(fields["visits"], i64::from(is_visited), "account {number}");
        }
    };
    check(&[1007, 2007, 3007, 4007, 5007, 7]).await;
    for number in [1007, 3007, 4007, 7] {
        restored.commit(&format!("account:{number}"), "thaw", json!({})).await;
    }
    job(&restored, &format!("retry {RUN}")).expect_code(0);
    check(&[2007, 5007]).await;
    job(&restored, &format!("status {RUN}")).expect_code(0).expect_text("account:5007");
    audit(&restored, &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_paused_and_resumed_between_two_steps_takes_its_new_rate() {
    let cluster = with_accounts(program(""), 1, 500).await;
    let (file, token) = (WorkerFile::new("[job.account.count]"), token_that_may(&cluster, SCOPES));
    // At this rate the run takes over eight minutes, with a second between its steps.
    job(&cluster, "run account.count by=1 --rate 1").expect_code(0);
    let _worker = file.start(&cluster, &token);
    moves_on(&cluster).await;
    job(&cluster, &format!("pause {RUN}")).expect_code(0);
    job(&cluster, &format!("resume {RUN} --rate 1000000")).expect_code(0);
    let done = until(&cluster, "the end", |run| run["state"] == "done").await;
    assert_eq!((&done["visited"], &done["failed"]), (&json!(499), &json!(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn scheduled_runs_are_all_made_in_order_and_rivals_and_mistakes_start_none() {
    let stamp = "account.job('stamp', { args: { since: t.time }, cron: '*/2 * * * * *' }, (self, _, run) => {
          self.cuts.push(run.cut);
        });";
    let cluster = with_accounts(program(stamp), 1, 3).await;
    let token = token_that_may(&cluster, SCOPES);
    let file = WorkerFile::new("[job.account.stamp]");
    let wrong = file.start(&cluster, &token);
    let says_why = || run(&mut cluster.hopwire(["worker", "status"])).stdout.contains("is missing");
    eventually("the missing argument to show", async || says_why().then_some(())).await;
    drop(wrong);

    let file =
        WorkerFile::new("[job.account.count]\n[job.account.stamp]\nargs = { since = 2027-01-08 }");
    let cuts = async || {
        let cuts = accounts(&cluster.client).await.remove(&1).unwrap()["cuts"].take();
        let time = |cut: &Value| humantime::parse_rfc3339(cut.as_str().unwrap()).unwrap();
        Vec::from_iter(cuts.as_array().unwrap().iter().map(time))
    };
    let worker = file.start(&cluster, &token);
    eventually("a first run", async || cuts().await.pop()).await;
    drop(worker);
    let missed = cluster.client.milliseconds().await.unwrap() + 5000;
    let has_passed = async || (cluster.client.milliseconds().await.unwrap() > missed).then_some(());
    eventually("runs to be missed", has_passed).await;
    let _workers = [(); 2].map(|()| file.start(&cluster, &token));
    let made =
        eventually("those runs", async || Some(cuts().await).filter(|it| it.len() > 4)).await;
    let gaps =
        Vec::from_iter(made.windows(2).map(|it| it[1].duration_since(it[0]).unwrap().as_millis()));
    assert!(gaps.iter().all(|&gap| gap == 2000), "{gaps:?}");

    for (line, code, text) in [
        ("run account.count", 2, "\"by\" is missing"),
        ("run account.count by=1 --where kind=own", 2, "has no field \"kind\""),
        ("run account.count by=1 --where class=other", 2, "can never be"),
        ("run account.counts by=1", 1, "account.count, account.stamp"),
        ("cancel account.count.7", 3, "no such run"),
        ("cancel account.count", 2, "name one run"),
    ] {
        job(&cluster, line).expect_code(code).expect_text(text);
    }
    let rival = cluster.client.clone().with_token(&cluster.token_for("bolt").await).unwrap();
    let start = json!({"args": {"by": 1}, "mark": "a"});
    assert_eq!(
        rival.send("account_job:count", "count-start", &start).await.code(),
        Some("forbidden")
    );
    assert!(rival.get("account_job:count", None).await.unwrap().is_none());
    assert_eq!(status(&cluster, "account.count")["jobs"][0]["runs"], json!([]));
    let done = job(&cluster, "run account.count by=2 --wait --json").expect_code(0).json();
    assert_eq!((&done["run"], &done["visited"]), (&json!(RUN), &json!(3)));
    job(&cluster, "status")
        .expect_code(0)
        .expect_text("account.stamp is next due at")
        .expect_text(RUN);
}

/// Each account links to a chain of ten positions. `class` declares the field that holds `client`.
fn linked(class: &str, handler: &str) -> Vec<u8> {
    let (name, _) = class.split_once(':').unwrap();
    module(&format!(
        "const next = t.optional(t.id('position'));
        const db = schema({{ account: kind({{ {class}, visits: t.tally, next }}), position: kind({{ next }}) }});
        db.kinds.account.create('open', {{}}, (id) => {{
          const chain = Array.from({{ length: 10 }}, (_, at) => `position:${{id.slice(8)}}.${{at}}` as const);
          db.prefetch(chain);
          chain.forEach((link, at) => db.create(link, {{ next: chain[at + 1] }}));
          return {{ {name}: id.endsWith('0') ? 'own' : 'client', next: chain[0] }};
        }});
        db.kinds.account.job('count', {{}}, (self) => {{ {handler} }});"
    ))
}

async fn with_linked(module: Vec<u8>, shape: Shape, accounts: usize) -> TestCluster {
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..shape }).await;
    cluster.client.deploy(module).await.unwrap();
    let open = async |number| cluster.commit(&format!("account:{number}"), "open", json!({})).await;
    stream::iter(0..accounts).map(open).buffer_unordered(16).count().await;
    install(&cluster);
    cluster
}

async fn visits(cluster: &TestCluster) -> i64 {
    accounts(&cluster.client).await.values().map(|it| it["visits"].as_i64().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_condition_finds_its_field_by_any_of_its_names_even_after_a_rollback() {
    let [first, renamed] = ["class: t.string", "tier: t.string.was('class')"]
        .map(|class| linked(class, "self.visits.add(1n);"));
    let cluster = with_linked(first.clone(), packed(1), 20).await;
    let (file, token) = (WorkerFile::new("[job.account.count]"), token_that_may(&cluster, SCOPES));
    job(&cluster, "run account.count --where class=client").expect_code(0);
    cluster.client.deploy(renamed).await.unwrap();
    let _worker = file.start(&cluster, &token);
    until(&cluster, "the end", |run| run["state"] == "done").await;
    cluster.client.roll_back(&Digest::of(&first).to_string(), false).await.unwrap();
    for name in ["class", "tier"] {
        job(&cluster, &format!("run account.count --where {name}=client --wait")).expect_code(0);
    }
    assert_eq!(visits(&cluster).await, 3 * 18);
}

/// The test stands in for a worker that has yet to hear of the deployment.
#[tokio::test(flavor = "multi_thread")]
async fn a_step_that_meets_other_code_pauses_its_run_and_visits_nothing() {
    let [first, second] =
        [1, 100].map(|it| linked("class: t.string", &format!("self.visits.add({it}n);")));
    let cluster = with_linked(first, packed(1), 2).await;
    let holder = "account_job:count";
    cluster.commit(holder, "open", json!({})).await;
    cluster.commit(holder, "count-start", json!({"args": {}, "mark": "a"})).await;
    let step = async |mark: &str, next: &str, id: &str| {
        let step = json!({"run": "count.1", "cursor": 0, "mark": mark, "next": next, "ids": [id], "args": {}});
        cluster.commit(holder, "count-step", step).await;
        (status(&cluster, RUN)["state"] == "paused", visits(&cluster).await)
    };
    assert_eq!(step("a", "b", "account:0").await, (false, 1));
    cluster.client.deploy(second).await.unwrap();
    assert_eq!(step("b", "c", "account:1").await, (true, 1));
    job(&cluster, &format!("resume {RUN}")).expect_code(0);
    assert_eq!(step("b", "d", "account:1").await, (false, 101));
}

/// The test stands in for a worker that takes a run up only after the deployment.
#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_pauses_a_resumed_or_retried_run_but_not_one_that_has_done_nothing() {
    let version = |fee| linked("class: t.string", &format!("self.visits.add({fee}n);"));
    let cluster = with_linked(version(1), packed(1), 1).await;
    let send = async |message: &str, mut args: Value| {
        args["run"] = "count.1".into();
        cluster.commit("account_job:count", message, args).await;
    };
    let deploy_and_begin = async |fee| {
        cluster.client.deploy(version(fee)).await.unwrap();
        send("begin", json!({"version": "in force"})).await;
        status(&cluster, RUN)["state"].clone()
    };
    cluster.commit("account_job:count", "open", json!({})).await;
    cluster.commit("account_job:count", "count-start", json!({"args": {}, "mark": "a"})).await;
    assert_eq!(deploy_and_begin(2).await, "running");

    let failure = json!({"object": "account:0", "code": "full", "message": ""});
    send("fail", json!({"cursor": 0, "mark": "a", "next": "b", "failure": failure})).await;
    send("pause", json!({})).await;
    send("resume", json!({})).await;
    assert_eq!(deploy_and_begin(3).await, "paused");

    send("resume", json!({})).await;
    send("begin", json!({"version": "in force"})).await;
    let marks = Vec::from_iter(["b"].into_iter().chain(["a"; 15]));
    send("finish", json!({"marks": marks})).await;
    send("retry", json!({"mark": "c"})).await;
    assert_eq!(deploy_and_begin(4).await, "paused");
}

/// Following one chain takes about 0.4 s, so no step of 25 accounts ends within its timeout.
#[tokio::test(flavor = "multi_thread")]
async fn steps_that_run_out_of_time_are_shortened_until_they_end() {
    let follow = "for (let id = self.next; id; id = db.get(id).next) self.visits.add(1n);";
    let (link_delay, layout) = (Duration::from_millis(30), Layout::Homed);
    let shape = Shape { link_delay, layout, ..Shape::default() };
    let cluster = with_linked(linked("class: t.string", follow), shape, 400).await;
    let (file, token) = (WorkerFile::new("[job.account.count]"), token_that_may(&cluster, SCOPES));
    job(&cluster, "run account.count").expect_code(0);
    let _worker = file.start(&cluster, &token);
    for at_least in (1..=8).map(|part| part * 50) {
        until(&cluster, "more steps", |run| run["visited"].as_u64() >= Some(at_least)).await;
    }
    assert_eq!(visits(&cluster).await, 4000);
}
