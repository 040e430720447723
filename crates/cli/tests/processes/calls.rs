//! Calls to another system, through a flaky endpoint, lost workers, a lost node, a split and a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use futures_util::future::join_all;
use hopwire_client::{Accepted, Cursor, Search};
use hopwire_local::Shape;
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{TestCluster, committed, eventually, hopwire, packed, run};
use crate::indexes::restart_with_a_small_budget;
use crate::receiver::{Behaviour, Receiver, install, signal, start, token_that_may};
use crate::restoring::open_anyway;
use crate::splitting::split;
use crate::typescript::module;

/// As docs/calls.md gives them, for two endpoints.
const SCOPES: &str = "send:hopwire_lease,read:hopwire_lease,send:bank_call,list:bank_call,send:mute_call,list:mute_call";
const ROUND: usize = 40;

const PROGRAM: &str = "import { call, endpoint } from 'hopwire';
    const db = schema({ payment: kind({ heard: t.array(t.string) }) });
    const types = { args: t.record({ amount: t.i64 }), returns: t.record({ receipt: t.string }) };
    const ends = { bank: endpoint('bank', { ...types, giveUpAfter: '1h' }), mute: endpoint('mute', { ...types, giveUpAfter: '1s' }) };
    const hears = (to: 'bank' | 'mute') => db.kinds.payment.message(`${to}Said`, { posted: true, args: ends[to].reply }, (self, reply) => {
      self.heard.push(`${reply.outcome} ${reply.answer?.receipt} for ${reply.caller.name}`);
    });
    const thens = { bank: hears('bank'), mute: hears('mute') };
    db.kinds.payment.create('make', { from: 'members', args: { to: t.enum('bank', 'mute') } }, (id, { to }) => {
      call(ends[to], { amount: 2n ** 60n + 1n }, { key: id, then: thens[to], on: id });
      return { heard: [] };
    });";

#[derive(Default)]
struct Bank {
    /// How often it has been sent each key.
    requests: BTreeMap<String, usize>,
    is_down: bool,
}

impl Behaviour for Bank {
    fn answer(&mut self, path: &str, key: &str, body: Value) -> (u16, String) {
        assert_eq!(body, json!({"amount": (1_i64 << 60) + 1}));
        assert!(["bank", "mute"].contains(&path), "a redirect was followed");
        let tries = self.requests.entry(key.into()).or_default();
        *tries += 1;
        match (*tries, key.as_bytes()[key.len() - 1]) {
            _ if self.is_down || path == "mute" => (503, String::new()),
            (1, b'1') => (422, json!({"receipt": "no"}).to_string()),
            (1, b'2') => (307, String::new()),
            (1, b'3') => (200, "OK".into()),
            _ => (200, json!({"receipt": key, "added": "later"}).to_string()),
        }
    }
}

fn payments(round: usize) -> impl Iterator<Item = String> {
    (round * ROUND..(round + 1) * ROUND).map(|number| format!("payment:{number}"))
}

async fn heard(cluster: &TestCluster, id: &str) -> Value {
    let has_heard = async || {
        let heard = cluster.client.get(id, None).await.unwrap()?.fields["heard"].take();
        (heard != json!([])).then_some(heard)
    };
    eventually("a letter", has_heard).await
}

async fn assert_answered(cluster: &TestCluster, rounds: std::ops::Range<usize>) {
    for id in rounds.flat_map(payments) {
        assert_eq!(heard(cluster, &id).await, json!([format!("answered {id} for acme")]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_call_ends_in_exactly_one_letter() {
    let module = module(PROGRAM);
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(2) }).await;
    cluster.client.deploy(module).await.unwrap();
    install(&cluster);
    let bank = Receiver::start(Bank::default()).await;
    let table = |name| format!("[endpoint.{name}]\nurl = 'URL/{name}'\nsecret_file = 'secret'\n");
    let (file, token) =
        (bank.config(&(table("bank") + &table("mute"))), token_that_may(&cluster, SCOPES));
    let acme = cluster.client.clone().with_token(&cluster.token_for("acme").await).unwrap();
    let make = async |id: String, to: &str| {
        drop(committed(acme.send(&id, "make", &json!({"to": to})).await))
    };
    let make_round = async |round| drop(join_all(payments(round).map(|id| make(id, "bank"))).await);

    make_round(0).await;
    let page = async || {
        cluster.client.page("bank_call", "waiting", &Search::default(), Cursor::default()).await
    };
    let waiting = page().await.unwrap().objects.remove(0).id;
    assert!(acme.get(&waiting, None).await.unwrap().is_none());
    assert_eq!(acme.send(&waiting, "answer", &json!({})).await.code(), Some("forbidden"));

    let paused = file.start(&cluster, &token);
    bank.until("a request", |bank| !bank.requests.is_empty()).await;
    signal(&paused, "STOP");
    let killed = file.start(&cluster, &token);
    make_round(1).await;
    assert_answered(&cluster, 0..2).await;
    signal(&paused, "CONT");
    make_round(2).await;
    drop(killed);
    cluster.kill("east-1").unwrap();
    make("payment:mute".into(), "mute").await;
    assert_answered(&cluster, 2..3).await;
    assert_eq!(heard(&cluster, "payment:mute").await, json!(["unknown undefined for acme"]));
    cluster.restart("east-1").unwrap();
    cluster.wait_ready().await.unwrap();

    bank.state().is_down = true;
    make_round(3).await;
    split(&cluster, 0).await;
    let says_why =
        || run(&mut cluster.hopwire(["worker", "status"])).stdout.contains("answered 503");
    eventually("the failure to show", async || says_why().then_some(())).await;
    let (backup, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    run(crate::backups::backup(&cluster, backup.path()).arg("--patience=90s")).expect_code(0);
    bank.state().is_down = false;
    assert_answered(&cluster, 3..4).await;
    drop(paused);

    run(hopwire(["restore", "--from"]).arg(backup.path()).arg("--dir").arg(dir.path()))
        .expect_code(0);
    let restored = cluster.start_another(dir).await;
    drop(cluster);
    open_anyway(&restored).await;
    let _worker = file.start(&restored, &token);
    assert_answered(&restored, 3..4).await;
    let is_over = async || {
        let calls = restored
            .client
            .page("bank_call", "waiting", &Search::default(), Cursor::default())
            .await;
        let letters =
            restored.client.list("letter", Cursor { limit: Some(1000), ..Cursor::default() }).await;
        (calls.ok()?.objects.is_empty() && letters.ok()?.objects.is_empty()).then_some(())
    };
    eventually("every call and letter to end", is_over).await;
    assert_answered(&restored, 0..4).await;
    audit(&restored, &[]);
}

/// It never answers acme, and gives bolt the name of its payment.
#[derive(Default)]
struct SlowBank(BTreeSet<String>);

impl Behaviour for SlowBank {
    fn answer(&mut self, _: &str, key: &str, _: Value) -> (u16, String) {
        (200, json!({"state": key.rsplit([':', '/']).nth(1)}).to_string())
    }

    fn holds(&mut self, key: &str) -> bool {
        let is_held = key.contains("acme");
        self.0.extend(is_held.then(|| key.into()));
        is_held
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_rivals_slow_calls_nor_its_flood_nor_a_wider_answer_stops_a_call() {
    let [first, wider] = ["'paid', 'sent'", "'paid', 'sent', 'pending'"].map(|states| {
        module(&format!(
            "import {{ call, endpoint }} from 'hopwire';
            const db = schema({{ payment: kind({{ heard: t.array(t.string) }}) }});
            const returns = t.record({{ state: t.enum({states}) }});
            const bank = endpoint('bank', {{ args: t.i32, returns, giveUpAfter: '1h' }});
            const then = db.kinds.payment.message('said', {{ posted: true, args: bank.reply }}, (self, reply) => {{
              self.heard.push(`${{reply.answer?.state}}`);
            }});
            db.kinds.payment.create('make', {{ from: 'members', args: {{ count: t.i32 }} }}, (id, {{ count }}) => {{
              for (let at = 0; at < count; at++) call(bank, at, {{ key: `${{id}}/${{at}}`, then, on: id }});
              return {{ heard: [] }};
            }});"
        ))
    });
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    cluster.client.deploy(first).await.unwrap();
    install(&cluster);
    restart_with_a_small_budget(&cluster);
    let bank = Receiver::start(SlowBank::default()).await;
    let file = bank.config(
        "[endpoint.bank]\nurl = 'URL/bank'\nsecret_file = 'secret'\nconcurrency = 8\ntimeout = '10m'",
    );
    let _worker = file.start(&cluster, &token_that_may(&cluster, SCOPES));
    let (acme, bolt) =
        (cluster.client_as("member", "acme").await, cluster.client_as("member", "bolt").await);
    let is_answered = async |state: &str| {
        let id = format!("payment:{state}");
        committed(bolt.send(&id, "make", &json!({"count": 1})).await);
        assert_eq!(heard(&cluster, &id).await, json!([state]));
    };

    committed(acme.send("payment:acme", "make", &json!({"count": 20})).await);
    bank.until("acme to have all the places that it may", |bank| bank.0.len() >= 7).await;
    is_answered("paid").await;

    let one_way = Accepted { one_way: true, ..Accepted::default() };
    cluster.client.deploy_accepting(wider, one_way).await.unwrap();
    is_answered("pending").await;

    for part in 0..8 {
        committed(acme.send(&format!("payment:acme{part}"), "make", &json!({"count": 250})).await);
    }
    let hasty = cluster.client.clone().with_patience(Duration::ZERO);
    eventually("the index to be dropped", async || {
        let page = hasty.page("bank_call", "waiting", &Search::default(), Cursor::default()).await;
        (page.err()?.problem()?.code == "index_too_large").then_some(())
    })
    .await;
    is_answered("sent").await;
}

/// It answers at once, and counts the requests for each key.
#[derive(Default)]
struct Teller {
    requests: BTreeMap<String, usize>,
    /// Run in the middle of the next request.
    meanwhile: Option<std::process::Command>,
}

impl Behaviour for Teller {
    fn answer(&mut self, _: &str, key: &str, _: Value) -> (u16, String) {
        *self.requests.entry(key.into()).or_default() += 1;
        if let Some(mut command) = self.meanwhile.take() {
            run(&mut command).expect_code(0);
        }
        (200, "{}".into())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_neither_repeats_an_answered_call_nor_lets_another_be_made() {
    let old = "import { call, endpoint } from 'hopwire';
        const db = schema({ payment: kind({ heard: t.array(t.string) }) });
        const bank = endpoint('bank', { args: t.i32, returns: t.record({ paid: t.optional(t.bool) }), giveUpAfter: '1h' });
        db.kinds.payment.create('open', {}, () => ({ heard: [] }));";
    let new = format!(
        "{old}
        const then = db.kinds.payment.message('said', {{ posted: true, args: bank.reply }}, (self, reply) => {{
          self.heard.push(reply.outcome);
        }});
        db.kinds.payment.message('make', {{}}, (self) => call(bank, 1, {{ key: self.id, then, on: self.id }}));"
    );
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    let old = cluster.client.deploy(module(old)).await.unwrap();
    let new = cluster.client.deploy(module(&new)).await.unwrap();
    install(&cluster);
    let roll_to =
        |hash: &str| cluster.hopwire(["rollback", &old.name, "--to", hash, "--patience=90s"]);
    let await_problem = async |text: &str| {
        let is_shown = || run(&mut cluster.hopwire(["worker", "status"])).stdout.contains(text);
        eventually(text, async || is_shown().then_some(())).await;
    };
    let make = async |id: &str| {
        cluster.commit(id, "open", json!({})).await;
        cluster.commit(id, "make", json!({})).await;
    };
    let bank = Receiver::start(Teller::default()).await;
    let file =
        bank.config("[endpoint.bank]\nurl = 'URL/bank'\nsecret_file = 'secret'\ntimeout = '10m'");

    make("payment:waiting").await;
    run(&mut roll_to(&old.hash)).expect_code(0);
    let _worker = file.start(&cluster, &token_that_may(&cluster, SCOPES));
    await_problem("calls wait for a version that can send said").await;
    assert!(bank.state().requests.is_empty());
    run(&mut roll_to(&new.hash)).expect_code(0);
    assert_eq!(heard(&cluster, "payment:waiting").await, json!(["answered"]));

    bank.state().meanwhile = Some(roll_to(&old.hash));
    make("payment:overtaken").await;
    await_problem("an answer is kept").await;
    let asked = bank.state().requests.clone();
    run(&mut roll_to(&new.hash)).expect_code(0);
    assert_eq!(heard(&cluster, "payment:overtaken").await, json!(["answered"]));
    assert_eq!(bank.state().requests, asked);
}

/// With a program whose `payment` asks the bank with a `key`, and hears the outcome and the number of lines.
async fn cluster_of_payments() -> TestCluster {
    let module = module(
        "import { call, endpoint } from 'hopwire';
        const db = schema({ payment: kind({ heard: t.array(t.string) }) });
        const note = t.optional(t.string);
        const line = t.record({ ok: t.bool, rejectionReason: note, rejectionDetails: note, clearingReference: note,
          returnedByAgent: note, additionalInformation: note, originalEndToEndId: note, chargesBearer: note });
        const bank = endpoint('bank', { args: t.i32, returns: t.record({ lines: t.array(line) }), giveUpAfter: '1h' });
        const then = db.kinds.payment.message('said', { posted: true, args: bank.reply }, (self, reply) => {
          self.heard.push(`${reply.outcome} ${reply.answer?.lines.filter((it) => it.chargesBearer === null).length}`);
        });
        db.kinds.payment.create('make', { from: 'members', args: { key: t.string } }, (id, { key }) => {
          call(bank, 1, { key, then, on: id });
          return { heard: [] };
        });",
    );
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    cluster.client.deploy(module).await.unwrap();
    install(&cluster);
    cluster
}

const PATIENT_ENDPOINT: &str =
    "[endpoint.bank]\nurl = 'URL/bank'\nsecret_file = 'secret'\ntimeout = '10m'";

/// It reports each request, and answers with as many lines as it is then told to.
struct Clerk {
    asked: tokio::sync::mpsc::UnboundedSender<()>,
    lines: mpsc::Receiver<usize>,
}

impl Behaviour for Clerk {
    fn answer(&mut self, _: &str, _: &str, _: Value) -> (u16, String) {
        self.asked.send(()).unwrap();
        let lines = tokio::task::block_in_place(|| self.lines.recv()).unwrap_or_default();
        (200, json!({"lines": vec![json!({"ok": true}); lines]}).to_string())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_comes_in_an_outage_is_kept_although_the_lease_is_lost() {
    let cluster = cluster_of_payments().await;
    let ((asked, mut requests), (answers, lines)) =
        (tokio::sync::mpsc::unbounded_channel(), mpsc::channel());
    let file = Receiver::start(Clerk { asked, lines }).await.config(PATIENT_ENDPOINT);
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut worker = file.command(&cluster, &token_that_may(&cluster, SCOPES));
    worker.arg("--patience=1s").stderr(log.reopen().unwrap());
    let _worker = start(worker);
    let await_line = async |text: &str| {
        let is_logged = || std::fs::read_to_string(&log).unwrap().contains(text);
        eventually(text, async || is_logged().then_some(())).await;
    };

    cluster.commit("payment:1", "make", json!({"key": "1"})).await;
    eventually("the request", async || requests.try_recv().ok()).await;
    run(&mut cluster.hopwire(["halt", "--patience=90s"])).expect_code(0);
    // The worker logs this only outside a tenure.
    await_line("(closed)").await;
    answers.send(1).unwrap();
    await_line("an answer is kept").await;
    open_anyway(&cluster).await;
    assert_eq!(heard(&cluster, "payment:1").await, json!(["answered 1"]));
    assert!(requests.try_recv().is_err(), "the endpoint was asked again");
}

/// Open: see journal/bugs/sparse-answer-ends-unknown.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "its first answer was not taken")]
async fn an_answer_counts_however_long_its_omitted_members_would_make_it() {
    let cluster = cluster_of_payments().await;
    let ((asked, _requests), (answers, lines)) =
        (tokio::sync::mpsc::unbounded_channel(), mpsc::channel());
    let file = Receiver::start(Clerk { asked, lines }).await.config(PATIENT_ENDPOINT);
    let _worker = file.start(&cluster, &token_that_may(&cluster, SCOPES));
    // That is just under 64 KiB. A second request would be given no lines.
    answers.send(5400).unwrap();
    drop(answers);
    cluster.commit("payment:1", "make", json!({"key": "1"})).await;
    let heard = heard(&cluster, "payment:1").await;
    assert_eq!(heard, json!(["answered 5400"]), "its first answer was not taken");
}

/// Open: see journal/bugs/call-key-used-twice.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a rival has taken its key")]
async fn a_firm_that_guesses_anothers_key_does_not_stop_that_call() {
    let (cluster, key) = (cluster_of_payments().await, json!({"key": "invoice-17"}));
    let (acme, bolt) =
        (cluster.client_as("member", "acme").await, cluster.client_as("member", "bolt").await);
    committed(bolt.send("payment:1@bolt", "make", &key).await);
    let outcome = acme.send("payment:1@acme", "make", &key).await;
    assert_ne!(outcome.code(), Some("already_exists"), "a rival has taken its key");
}
