//! Whatever is done to a replica's files or to an export, the audit catches it and says where.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use hopwire_model::encoding::encode;
use hopwire_model::{HistoryId, LeasedRead, Placement, Seq};
use hopwire_storage::Owner;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::forger::Books;
use crate::harness::{TestCluster, copy_dir, eventually, hopwire, run};

const UNSOUND: i32 = 6;

/// The transactions of the scene, in order. Alice, Bob and Carol are opened before them.
const DAVE_OPENS: usize = 3;
const ERIN_OPENS: usize = 4;
const ALICE_PAYS_BOB: usize = 5;
const BOB_PAYS_CAROL: usize = 6;
const REFUSED: usize = 7;
const ALICE_PAYS_BOB_AGAIN: usize = 8;
const CAROL_PAYS_ALICE: usize = 9;

struct Scene {
    cluster: TestCluster,
    dir: TempDir,
    books: Books,
    alice: String,
    bob: String,
    carol: String,
    /// Never pays and is never paid.
    dave: String,
    erin: String,
}

struct Forgery {
    name: &'static str,
    books: Books,
    /// The first finding.
    check: &'static str,
    object: String,
    seq: Option<u64>,
    transaction: usize,
}

impl Scene {
    async fn play() -> Self {
        let cluster = TestCluster::start().await;
        cluster.client.set_switch("balancer", false).await.unwrap();
        let alice = cluster.open_account(0, "alice", 1000).await;
        let bob = cluster.open_account(1, "bob", 1000).await;
        let carol = cluster.open_account(2, "carol", 1000).await;
        let dave = cluster.open_account(0, "dave", 5).await;
        let erin = cluster.open_account(1, "erin", 1_000_000).await;
        let payments = [
            (&alice, &bob, 10),
            (&bob, &carol, 20),
            (&bob, &alice, 9999),
            (&alice, &bob, 30),
            (&carol, &alice, 40),
        ];
        for (from, to, amount) in payments {
            let arguments = json!({"to": to, "amount": amount});
            assert!(cluster.client.send(from, "pay", &arguments).await.is_settled());
        }
        let dir = tempfile::tempdir().unwrap();
        run(cluster.hopwire(["export", "sound"]).current_dir(&dir)).expect_code(0);
        let books = Books::load(&dir.path().join("sound"));
        let keep = ["digest", "--save", "kept", "--at", &books.cut.to_string()];
        run(cluster.hopwire(keep).current_dir(&dir)).expect_code(0);
        Self { cluster, dir, books, alice, bob, carol, dave, erin }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn forgery(
        &self,
        name: &'static str,
        (check, object, seq, transaction): (&'static str, &str, Option<u64>, usize),
        forge: impl FnOnce(&mut Books),
    ) -> Forgery {
        let mut books = self.books.clone();
        forge(&mut books);
        Forgery { name, books, check, object: object.into(), seq, transaction }
    }

    /// Those that leave each history numbered without a gap, as a replica's files must be.
    fn forgeries(&self) -> Vec<Forgery> {
        let Self { alice, bob, .. } = self;
        let enrich = |books: &mut Books| {
            books.entry(ALICE_PAYS_BOB, bob).version.state.as_mut().unwrap().tallies[0] += 1;
        };
        let bobs_second = |check| (check, bob.as_str(), Some(2), ALICE_PAYS_BOB);
        let alices_last = ("whole", alice.as_str(), Some(4), CAROL_PAYS_ALICE);
        vec![
            self.forgery("a changed amount", bobs_second("chain"), enrich),
            self.forgery("a changed amount, rechained", bobs_second("replay"), |books| {
                enrich(books);
                books.rechain();
            }),
            self.forgery("a dropped entry, rechained", bobs_second("whole"), |books| {
                books.drop_entry(ALICE_PAYS_BOB, bob);
                books.rechain();
            }),
            self.forgery("a debit without its credit", alices_last, |books| {
                books.drop_entry(CAROL_PAYS_ALICE, alice);
            }),
            self.forgery("a credit without its debit or record", alices_last, |books| {
                books.drop_entry(CAROL_PAYS_ALICE, &self.carol);
                books.transactions[CAROL_PAYS_ALICE].records.clear();
            }),
            self.forgery(
                "half, and a record to match",
                ("replay", alice, Some(4), CAROL_PAYS_ALICE),
                |books| {
                    books.drop_entry(CAROL_PAYS_ALICE, alice);
                    let record = &mut books.transactions[CAROL_PAYS_ALICE].records[0];
                    record.appended.retain(|object| object.as_str() != alice);
                },
            ),
            self.forgery("two entries swapped, rechained", bobs_second("whole"), |books| {
                self.swap(books);
                books.rechain();
            }),
            self.forgery("a request from the future", ("time", bob, None, REFUSED), |books| {
                let refused = &mut books.transactions[REFUSED];
                refused.records[0].time = refused.id.time.next();
            }),
            self.forgery(
                "one key pays twice",
                ("key", alice, None, ALICE_PAYS_BOB_AGAIN),
                pay_twice,
            ),
            self.forgery(
                "a stale read under a lease",
                ("lease", bob, Some(1), CAROL_PAYS_ALICE),
                |books| {
                    let read = LeasedRead { object: bob.parse().unwrap(), seq: Seq(1) };
                    books.transactions[CAROL_PAYS_ALICE].records[0].leased.push(read);
                },
            ),
            self.forgery("a changed answer", ("replay", bob, None, REFUSED), |books| {
                let answer = books.transactions[ALICE_PAYS_BOB].records[0].verdict.clone();
                books.transactions[REFUSED].records[0].verdict = answer;
            }),
        ]
    }

    /// Two of Bob's entries change places, each taking the other's identifier.
    fn swap(&self, books: &mut Books) {
        let [first, second] =
            [ALICE_PAYS_BOB, BOB_PAYS_CAROL].map(|t| books.entry(t, &self.bob).clone());
        for (transaction, entry) in [(ALICE_PAYS_BOB, second), (BOB_PAYS_CAROL, first)] {
            let history_id = books.transactions[transaction].id;
            *books.entry(transaction, &self.bob) = hopwire_model::Entry { history_id, ..entry };
        }
    }

    /// Dave was always rich: his record, his entry and his chain all agree.
    fn rewritten(&self) -> Books {
        let mut books = self.books.clone();
        let arguments = books.transactions[ERIN_OPENS].records[0].call.arguments.clone();
        books.transactions[DAVE_OPENS].records[0].call.arguments = arguments;
        let state = books.entry(ERIN_OPENS, &self.erin).version.state.clone();
        books.entry(DAVE_OPENS, &self.dave).version.state = state;
        books.rechain();
        books
    }

    fn id(&self, transaction: usize) -> String {
        self.books.transactions[transaction].id.to_string()
    }

    fn expect_caught(&self, forgery: &Forgery, audit: &mut Command) {
        let findings = findings(audit);
        let Forgery { name, check, object, seq, transaction, .. } = forgery;
        let expected = json!([check, object, seq, self.id(*transaction)]);
        assert_eq!(place(&findings[0]), expected, "{name}: {findings:#}");
    }

    fn expect_only_the_digest_catches(&self, audit: impl Fn() -> Command) {
        run(&mut audit()).expect_code(0);
        let findings = findings(audit().arg("--against").arg(self.path("kept")));
        let expected = json!(["digest", self.dave, 1, self.id(DAVE_OPENS)]);
        assert_eq!(place(&findings[1]), expected, "{findings:#}");
        let others = findings.as_array().unwrap().iter().skip(1);
        assert!(others.into_iter().all(|finding| finding["object"] == *self.dave));

        let kept: Value =
            serde_json::from_slice(&std::fs::read(self.path("kept")).unwrap()).unwrap();
        run(audit().args(["--against", kept["digest"].as_str().unwrap()])).expect_code(UNSOUND);
    }

    fn placement(&self) -> Placement {
        self.cluster.folder().config().unwrap().unwrap().placement()
    }

    async fn put_on_replicas_b(&self, books: &Books) {
        for controller in 0..3 {
            let name = &self.cluster.replicas(controller)[1];
            self.cluster.kill(name).unwrap();
            let config = self.cluster.folder().config().unwrap().unwrap();
            let owner =
                Owner::named(&encode(&(config.cluster_id, config.placement_digest(), name)));
            books.store(
                &self.placement(),
                controller,
                &self.cluster.replica_dir(name, controller),
                owner,
            );
            self.cluster.restart(name).unwrap();
        }
        self.cluster.wait_ready().await.unwrap();
    }
}

/// Alice's second payment has the key of her first. Nothing else is wrong with it.
fn pay_twice(books: &mut Books) {
    let key = books.transactions[ALICE_PAYS_BOB].records[0].call.key.clone();
    let again = &mut books.transactions[ALICE_PAYS_BOB_AGAIN];
    again.entries.iter_mut().for_each(|(_, entry)| entry.request = key.clone());
    again.records[0].call.key = key;
    books.rechain();
}

fn findings(audit: &mut Command) -> Value {
    run(audit.arg("--json")).expect_code(UNSOUND).json()["findings"].take()
}

fn place(finding: &Value) -> Value {
    json!([finding["check"], finding["object"], finding["seq"], finding["transaction"]])
}

fn offline(export: &Path) -> Command {
    let mut audit = hopwire(["audit", "--export"]);
    audit.arg(export);
    audit
}

#[tokio::test]
async fn each_forgery_of_an_export_is_caught_and_located() {
    let scene = Scene::play().await;
    scene.cluster.kill_all();
    run(offline(&scene.path("sound")).arg("--against").arg(scene.path("kept"))).expect_code(0);

    let bob = scene.bob.as_str();
    let mut forgeries = scene.forgeries();
    forgeries.extend([
        scene.forgery("two entries swapped", ("sequence", bob, Some(3), ALICE_PAYS_BOB), |books| {
            scene.swap(books);
        }),
        scene.forgery("a dropped entry", ("whole", bob, Some(2), ALICE_PAYS_BOB), |books| {
            books.drop_entry(ALICE_PAYS_BOB, bob);
        }),
        scene.forgery(
            "a dropped transaction",
            ("sequence", bob, Some(3), BOB_PAYS_CAROL),
            |books| {
                books.transactions.remove(ALICE_PAYS_BOB);
            },
        ),
    ]);
    for forgery in forgeries {
        forgery.books.export(&scene.path(forgery.name));
        scene.expect_caught(&forgery, &mut offline(&scene.path(forgery.name)));
    }

    scene.rewritten().export(&scene.path("rewritten"));
    scene.expect_only_the_digest_catches(|| offline(&scene.path("rewritten")));

    let mut hushed = scene.books.clone();
    hushed.transactions.remove(REFUSED);
    hushed.export(&scene.path("hushed"));
    run(&mut offline(&scene.path("hushed"))).expect_code(0);
    let findings =
        findings(offline(&scene.path("hushed")).arg("--against").arg(scene.path("kept")));
    assert!(findings[0]["detail"].as_str().unwrap().ends_with(&scene.id(REFUSED)), "{findings:#}");
}

/// An export, at `path`, in which a payment is made again under the same key after `gap`.
fn export_with_a_reuse(scene: &Scene, gap: Duration, path: &str) -> Books {
    let mut books = scene.books.clone();
    let delay = |id: &mut HistoryId| id.time = id.time + gap;
    delay(&mut books.cut);
    for transaction in &mut books.transactions[ALICE_PAYS_BOB_AGAIN..] {
        delay(&mut transaction.id);
        transaction.entries.iter_mut().for_each(|(_, entry)| delay(&mut entry.history_id));
    }
    pay_twice(&mut books);
    books.export(&scene.path(path));
    books
}

#[tokio::test]
async fn a_reuse_in_an_export_gets_no_verdict_until_its_retention_is_given() {
    let scene = Scene::play().await;
    export_with_a_reuse(&scene, Duration::from_secs(3600), "hour");
    let audit = || offline(&scene.path("hour"));
    run(&mut audit()).expect_code(2).expect_text("under a retention that is not known");
    run(audit().args(["--retention", "1m"])).expect_code(0);
    assert_eq!(findings(audit().args(["--retention", "24h"]))[0]["check"], "key");
    run(audit().args(["--sum", "account.balance=1"])).expect_code(UNSOUND);
}

#[tokio::test]
async fn a_key_that_is_used_again_after_the_retention_is_shown_and_is_no_finding() {
    let scene = Scene::play().await;
    let books = export_with_a_reuse(&scene, Duration::from_secs(24 * 60 * 60), "late");
    let audit = || offline(&scene.path("late"));
    run(&mut audit()).expect_code(0).expect_text("Keys that were used twice: 1");
    assert_eq!(findings(audit().args(["--retention", "25h"]))[0]["check"], "key");

    // An audit that goes on from its place still knows the keys from before.
    let nightly = |to: &str| {
        run(audit().args(["--json", "--to", to, "--work"]).arg(scene.path("work"))).expect_code(0)
    };
    assert_eq!(nightly(&scene.id(REFUSED)).json()["reused_keys"]["count"], 0);
    let reused = nightly(&books.cut.to_string()).json()["reused_keys"].take();
    let first = &reused["listed"][0];
    assert_eq!(
        json!([reused["count"], first["object"], first["earlier"], first["within_retention"]]),
        json!([1, scene.alice, scene.id(ALICE_PAYS_BOB), false])
    );
}

#[tokio::test]
async fn each_forgery_of_a_replicas_files_is_caught_and_located() {
    let scene = Scene::play().await;
    for controller in 0..3 {
        let replica = [scene.cluster.replicas(controller)[1].clone()];
        let dir = scene.cluster.replica_dir(&replica[0], controller);
        eventually("the store to be made", async || dir.exists().then_some(())).await;
        let is_saved = async || {
            let scratch = tempfile::tempdir().unwrap();
            let copy = scratch.path().join("copy");
            scene.cluster.while_paused(&replica, async { copy_dir(&dir, &copy) }).await;
            scene.books.is_checkpointed_in(&scene.placement(), controller, &copy).then_some(())
        };
        eventually("a checkpoint", is_saved).await;
    }
    let audit =
        |replica| scene.cluster.hopwire(["audit", "--patience", "90s", "--replica", replica]);
    let against_kept = |replica| run(audit(replica).arg("--against").arg(scene.path("kept")));

    scene.put_on_replicas_b(&scene.books).await;
    against_kept("b").expect_code(0);
    for forgery in scene.forgeries() {
        scene.put_on_replicas_b(&forgery.books).await;
        scene.expect_caught(&forgery, &mut audit("b"));
    }
    scene.put_on_replicas_b(&scene.rewritten()).await;
    scene.expect_only_the_digest_catches(|| audit("b"));
    against_kept("a").expect_code(0);
}
