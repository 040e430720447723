//! A request means what it said, and keeps its answer: across deployments, and however its key is
//! spelled.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hopwire_backup::Backup;
use hopwire_client::{Client, Cursor, Method, Outcome, fresh_key};
use hopwire_local::Shape;
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{Background, TestCluster, committed, compile, copy_dir, eventually, run};
use crate::members::client_for;
use crate::restoring::{digest, disks_in, named_apart, restore, start_again};

const TILL: &str = "till:t";
const PAY: &str = r#"@message("members") pay(cents: i64, fee: i64 = 0): i64 {
    this.cents += cents + fee;
    return 7;
}"#;

fn till(message: &str) -> Vec<u8> {
    compile(&format!("@object class Till {{ cents: i64; @create open(): void {{}} {message} }}"))
}

/// Listing the programs brings a node up to date.
async fn deploy_for(client: &Client, cluster: &TestCluster, module: Vec<u8>) {
    cluster.client.deploy(module).await.unwrap();
    client.request(Method::GET, "/v1/programs", None, "").await.unwrap().success().unwrap();
}

#[tokio::test]
async fn a_resend_gets_its_first_answer_whatever_has_been_deployed_since() {
    // Each with the code that the same request then gets under a new key.
    let changes = [
        (PAY.replace("= 0", "= 1"), None),
        (PAY.replace("= 0)", "= 0, tip: i64 = 5)"), None),
        (PAY.replace("): i64", "): string").replace('7', r#""paid""#), None),
        (PAY.replace(" = 0", ""), Some("invalid_arguments")),
        (PAY.replace("(cents", "(sum").replace("= cents", "= sum"), Some("invalid_arguments")),
        (PAY.replace(r#"("members")"#, ""), Some("forbidden")),
        (PAY.replace("pay(", "settle("), Some("unknown_message")),
    ];
    let changes = std::thread::scope(|scope| {
        let builds = changes.map(|(source, code)| scope.spawn(move || (till(&source), code)));
        builds.map(|build| build.join().unwrap())
    });
    let original = till(PAY);
    let cluster = TestCluster::start().await;
    let acme = client_for(&cluster, "member", "acme").await;
    deploy_for(&acme, &cluster, original).await;
    cluster.commit(TILL, "open", json!({})).await;
    let pay =
        async |arguments: Value, key: &str| acme.send_with_key(TILL, "pay", &arguments, key).await;
    let first = committed(pay(json!({"cents": 500}), "invoice").await);

    for (number, (module, code)) in changes.into_iter().enumerate() {
        deploy_for(&acme, &cluster, module).await;
        let stored = acme.receipt(TILL, "invoice").await.unwrap().unwrap();
        let resent = pay(json!({"cents": 500}), "invoice").await;
        let respelled = pay(json!({"fee": 0, "cents": "500"}), "invoice").await;
        for answer in [stored, resent, respelled].map(committed) {
            assert_eq!((&answer.history_id, answer.result), (&first.history_id, json!(7)));
        }
        for other in [json!({"cents": 501}), json!({"cents": 500, "fee": 1}), json!({"sum": 500})] {
            assert_eq!(pay(other, "invoice").await.code(), Some("key_reused"), "{number}");
        }
        let key = format!("new-{number}");
        assert_eq!(pay(json!({"cents": 0}), &key).await.code(), code, "{number}");
        assert_eq!(acme.receipt(TILL, &key).await.unwrap().is_none(), code.is_some());
    }

    let feed = cluster.client.feed(Cursor::default()).await.unwrap().transactions;
    let arguments = |key: &str| &feed.iter().find(|fed| fed.request == key).unwrap().arguments;
    assert_eq!(*arguments("invoice"), json!({"cents": 500, "fee": 0}));
    assert_eq!(*arguments("new-1"), json!({"cents": 0, "fee": 0, "tip": 5}));
    assert_eq!(cluster.field(TILL, "cents").await, 501);
    audit(&cluster, &[]);
}

#[tokio::test]
async fn a_request_in_flight_is_given_to_a_new_version_by_name_or_not_at_all() {
    let version = |parameters: &str, said: &str| {
        till(&format!(
            "@message move(other: Ref<Till>, {parameters}): string {{
                this.cents += 1; other.get().cents += 1; return {said};
            }}"
        ))
    };
    let first = version("cents: i64, fee: i64", "`${cents} cents`");
    let swapped = version("fee: i64, cents: i64", "`${cents} cents`");
    let replaced = version("fee: i64, dollars: i64", "`${dollars} dollars`");
    let shape = Shape { link_delay: Duration::from_millis(30), ..Shape::default() };
    let cluster = TestCluster::start_shaped(shape).await;
    cluster.client.deploy(first).await.unwrap();
    let tills = Vec::from_iter((0..6).map(|number| format!("till:{number}")));
    join_all(tills.iter().map(|till| cluster.commit(till, "open", json!({})))).await;

    // They contend, so most are run more than once.
    let (names, moves) = (cluster.names(), AtomicUsize::new(0));
    let sender = async |n: usize| {
        let client = cluster.client_of(&names[n % names.len()]);
        let arguments = json!({"other": tills[(n + 1 + n / 6) % 6], "cents": 5, "fee": 1});
        let mut key = fresh_key();
        loop {
            match client.send_with_key(&tills[n % 6], "move", &arguments, &key).await {
                Outcome::Committed(commit) => assert_eq!(commit.result, "5 cents"),
                Outcome::Aborted(_) | Outcome::Unknown(_) => continue,
                other => break assert_eq!(other.code(), Some("invalid_arguments"), "{other}"),
            }
            key = fresh_key();
            moves.fetch_add(1, Ordering::Relaxed);
        }
    };
    let deployer = async {
        for module in [swapped, replaced] {
            let enough = moves.load(Ordering::Relaxed) + 10;
            eventually("moves", async || (moves.load(Ordering::Relaxed) >= enough).then_some(()))
                .await;
            cluster.client.deploy(module).await.unwrap();
        }
    };
    tokio::join!(join_all((0..24).map(sender)), deployer);
    let counts = join_all(tills.iter().map(|till| cluster.field(till, "cents"))).await;
    assert_eq!(counts.iter().sum::<i64>(), 2 * moves.into_inner() as i64);
    audit(&cluster, &[]);
}

#[tokio::test]
async fn a_key_is_the_same_in_either_http_and_in_a_path() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let payment = json!({"to": cluster.open_account(1, "payee", 0).await, "amount": 30});
    let (node, token) = (cluster.manifest().nodes.remove(0), cluster.manifest().token);
    let mut socket = TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
    let length = payment.to_string().len();
    write!(
        socket,
        "POST /v1/objects/{payer}/pay HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\
         Authorization: Bearer {token}\r\nHopwire-Timeout-Ms: 60000\r\n\
         Idempotency-Key: invoice 1 \r\nContent-Length: {length}\r\n\r\n{payment}"
    )
    .unwrap();
    let mut first = String::new();
    socket.read_to_string(&mut first).unwrap();

    // The client speaks HTTP/2, which carries a header as it is given.
    for key in ["invoice 1 ", " invoice 1", "invoice 1\t", "invoice 1", "\"invoice 1\""] {
        let resent = cluster.client.send_with_key(&payer, "pay", &payment, key).await;
        let stored = cluster.client.receipt(&payer, key).await.unwrap().unwrap();
        for answer in [resent, stored].map(committed) {
            assert!(first.contains(&answer.history_id), "{key:?} is not the key of {first}");
        }
    }
    assert_eq!(cluster.field(&payer, "balance").await, 70);

    for key in ["..", "a/b", "a%2Fb", "a+b?c#d"] {
        let paid = cluster.client.send_with_key(&payer, "pay", &payment, key).await;
        let stored = cluster.client.receipt(&payer, key).await.unwrap();
        assert_eq!(stored.expect(key).code(), paid.code());
    }
    assert_eq!(cluster.field(&payer, "balance").await, 10);
}

const RETENTION: Duration = Duration::from_secs(60);

pub async fn shorten_the_retention(cluster: &TestCluster) {
    cluster.kill_all();
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.receipt_retention = RETENTION;
    config.save(&cluster.folder().config_path()).unwrap();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
}

/// `eventually` alone has not the patience.
pub async fn await_expiry(client: &Client, object: &str, key: &str) {
    tokio::time::sleep(RETENTION / 2).await;
    let is_gone = async || client.receipt(object, key).await.unwrap().is_none().then_some(());
    eventually("its expiry", is_gone).await;
}

/// Controller 0's disks end more than a retention before the others', and so does the cut.
#[tokio::test]
async fn the_resend_that_a_restore_asks_for_finds_its_receipt_however_old_the_cut() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(2)).await, tempfile::tempdir().unwrap());
    shorten_the_retention(&cluster).await;
    digest(&cluster, &[]);
    cluster.kill_all();
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    let account = cluster.id_on(1, "account:a").await;
    let open = async |client: &Client| {
        committed(client.send_with_key(&account, "open", &json!({"balance": 1}), "key").await)
    };
    let first = open(&cluster.client).await;
    await_expiry(&cluster.client, &account, "key").await;
    cluster.kill_all();

    let mut disks = disks_in(old.path(), |name| name.starts_with("c0"));
    disks.extend(disks_in(cluster.folder().path(), |name| name.starts_with("c1")));
    let restored = restore(&disks, &[]);
    assert!(restored.cut() < first.history_id.as_str(), "{}", restored.report);
    let new = cluster.start_another(restored.dir).await;
    run(&mut new.hopwire(["open", "--keep-tokens"])).expect_code(0);
    assert!(open(&new.client).await.from_receipt);
}

/// See journal/bugs/another-window-fails-the-audit.md.
#[tokio::test]
async fn a_keys_fair_reuse_passes_the_audit_after_a_restore_with_a_longer_retention() {
    let (cluster, backup) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    shorten_the_retention(&cluster).await;
    let (from, to) = (cluster.open_account(0, "a", 2).await, cluster.open_account(0, "b", 0).await);
    let payment = json!({"to": to, "amount": 1});
    committed(cluster.client.send_with_key(&from, "pay", &payment, "key").await);
    await_expiry(&cluster.client, &from, "key").await;
    let again = committed(cluster.client.send_with_key(&from, "pay", &payment, "key").await);
    assert!(!again.from_receipt);
    run(cluster.hopwire(["backup", "--patience=90s", "--to"]).arg(backup.path())).expect_code(0);
    cluster.kill_all();
    for (flag, source) in [("--from", backup.path()), ("--disks", cluster.folder().path())] {
        let flags = [flag, source.to_str().unwrap(), "--receipt-retention=1h", "--nodes=3"];
        let new = cluster.start_another(restore(&[], &flags).dir).await;
        assert_eq!(audit(&new, &[])["reused_keys"]["count"], 1);
        run(&mut new.hopwire(["audit", "--patience=90s", "--retention=1h"])).expect_code(6);
    }
}

#[tokio::test]
async fn a_key_is_kept_for_the_configured_retention_and_not_for_the_default() {
    let cluster = TestCluster::start_small().await;
    shorten_the_retention(&cluster).await;
    let (client, sent) = (&cluster.client, Instant::now());
    committed(client.send_with_key("account:a", "open", &json!({"balance": 1}), "key").await);
    await_expiry(client, "account:a", "key").await;
    assert!(sent.elapsed() >= RETENTION);

    // History does not show that it has expired, so a backup has to say so.
    let backup = tempfile::tempdir().unwrap();
    let mut follow = cluster.hopwire(["backup", "--follow", "--patience=90s", "--to"]);
    let follower = Background::start(follow.arg(backup.path()));
    eventually("the backup to hold the expiry", async || {
        let backup = Backup::open(backup.path()).ok()?;
        let cut = backup.cut()?;
        backup.ranges().iter().any(|it| it.expiry_at(cut).expired_before > 0).then_some(())
    })
    .await;
    drop(follower);
    let restored = restore(&[], &["--from", backup.path().to_str().unwrap()]);
    let new = cluster.start_another(restored.dir).await;
    assert_eq!(new.field("account:a", "balance").await, 1);
    assert!(new.client.receipt("account:a", "key").await.unwrap().is_none(), "it came back");
}

#[tokio::test]
async fn a_key_that_was_first_sent_in_quotes_pays_once() {
    let cluster = TestCluster::start_small().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let payment = json!({"to": cluster.open_account(0, "payee", 0).await, "amount": 30});
    let long = "k".repeat(128);
    for key in ["invoice-17", &long] {
        let quoted = format!("\"{key}\"");
        let first = committed(cluster.client.send_with_key(&payer, "pay", &payment, &quoted).await);
        let stored = cluster.client.receipt(&payer, key).await.unwrap().unwrap();
        let resent = cluster.client.send_with_key(&payer, "pay", &payment, key).await;
        assert_eq!([stored.history_id(), resent.history_id()], [Some(&*first.history_id); 2]);
    }
    assert_eq!(cluster.field(&payer, "balance").await, 40);
}
