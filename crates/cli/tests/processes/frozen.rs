//! The folders that the releases of `FORMAT` 12 and 16 wrote open whole. See `fixtures`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use hopwire_client::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::audits::audit;
use crate::harness::{TestCluster, eventually, hopwire, run};
use crate::prepared::Places;
use crate::restoring::{Restored, disks_in, lines_of, open_anyway, restore};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

/// A copy of one archive.
pub struct Frozen {
    pub path: PathBuf,
    dir: TempDir,
}

impl Frozen {
    /// For a cluster that is to run in this very copy.
    pub fn into_dir(self) -> TempDir {
        for entry in fs::read_dir(&self.path).unwrap().map(Result::unwrap) {
            fs::rename(entry.path(), self.dir.path().join(entry.file_name())).unwrap();
        }
        self.dir
    }

    pub fn unpack(name: &str) -> Self {
        Self::of_format(12, name)
    }

    pub fn of_format(format: u32, name: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let archive = format!("{FIXTURES}/format{format}/{name}.tar.gz");
        run(Command::new("tar").args(["-xzf", &archive, "-C"]).arg(dir.path())).expect_code(0);
        Self { path: dir.path().join(name), dir }
    }
}

/// What that cluster's clients were told.
pub fn told(name: &str) -> Value {
    told_in_format(12, name)
}

pub fn told_in_format(format: u32, name: &str) -> Value {
    let path = format!("{FIXTURES}/format{format}/{name}.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

pub fn assert_has_digest(cluster: &TestCluster, told: &Value) {
    let kept = told["digest"].as_str().unwrap();
    let at = kept.split_once(':').unwrap().0;
    let digest = run(&mut cluster.hopwire(["digest", "--patience", "90s", "--at", at]));
    assert_eq!(digest.expect_code(0).stdout.trim(), kept);
}

/// Sends each request again, as its client did, and expects its first answer.
pub async fn assert_has_receipts(cluster: &TestCluster, told: &Value, revoked: &[&Value]) {
    for receipt in told["receipts"].as_array().unwrap() {
        let [token, object, message, key] =
            ["token", "object", "message", "key"].map(|name| receipt[name].as_str().unwrap());
        let client = cluster.client.clone().with_token(token).unwrap();
        let (path, body) = (format!("/v1/objects/{object}/{message}"), &receipt["arguments"]);
        let settled = async || {
            let reply =
                client.request(Method::POST, &path, Some(key), body.to_string()).await.ok()?;
            (reply.status < 429).then_some(reply)
        };
        let reply = eventually("an answer", settled).await;
        if revoked.contains(&&receipt["token"]) {
            assert_eq!(reply.status, 401, "{receipt}");
            continue;
        }
        let answer: Value = reply.json().unwrap();
        for (name, first) in receipt["answer"].as_object().unwrap() {
            assert_eq!(&answer[name], first, "{receipt} is now answered with {answer}");
        }
    }
}

#[tokio::test]
async fn the_crashed_folder_opens_with_its_digest_receipts_tokens_and_letters() {
    let (frozen, told) = (Frozen::unpack("crashed"), told("crashed"));
    let restored = restore(std::slice::from_ref(&frozen.path), &["--stopped"]);
    assert_eq!((&restored.report["whole"], &restored.report["dropped"]), (&json!(true), &json!(0)));
    assert_is_the_crashed_cluster(restored, told).await;
}

#[tokio::test]
async fn a_migrated_cluster_comes_whole_through_a_prepared_restore() {
    let (frozen, places) = (Frozen::unpack("crashed"), Places::new());
    let migrated = restore(std::slice::from_ref(&frozen.path), &["--stopped"]);
    let (migrated, mut told) = (TestCluster::start_restored(migrated.dir).await, told("crashed"));
    told["eras"] = eras_of(&migrated).await.into();
    places.back_up(&migrated);
    drop(migrated);
    places.prepare(&[]).expect_code(0);
    assert_is_the_crashed_cluster(restore(&[], &places.flags()), told).await;
}

#[tokio::test]
async fn the_crashed_folder_of_format_16_opens_whole() {
    assert_opens_whole_from_format_16("crashed").await;
}

#[tokio::test]
async fn the_folder_of_a_cluster_that_format_16_restored_opens_whole() {
    assert_opens_whole_from_format_16("restored").await;
}

async fn assert_opens_whole_from_format_16(name: &str) {
    let frozen = Frozen::of_format(16, name);
    let restored = restore(std::slice::from_ref(&frozen.path), &["--stopped"]);
    assert_eq!(restored.report["whole"], true, "{}", restored.report);
    assert_is_the_crashed_cluster(restored, told_in_format(16, name)).await;
}

#[tokio::test]
async fn the_backup_of_a_cluster_that_format_16_restored_opens_whole() {
    let backup = Frozen::of_format(16, "restored-backup");
    let restored = restore(&[], &["--from", backup.path.to_str().unwrap()]);
    assert_is_the_crashed_cluster(restored, told_in_format(16, "restored")).await;
}

/// See journal/bugs/another-window-fails-the-audit.md. Only the logs show the shorter retention.
#[tokio::test]
async fn a_keys_fair_reuse_passes_the_audit_after_a_migration_with_a_longer_retention() {
    for (flag, name) in [("--from", "reused-key-backup"), ("--disks", "reused-key")] {
        let frozen = Frozen::of_format(16, name);
        let restored = restore(&[], &[flag, frozen.path.to_str().unwrap(), "--nodes=3"]);
        let (cluster, work) =
            (TestCluster::start_restored(restored.dir).await, frozen.path.join("w"));
        let work = format!("--work={}", work.display());
        assert_eq!(audit(&cluster, &[&work])["reused_keys"]["count"], 1);
        let mut strict = cluster.hopwire(["audit", "--patience=90s", "--retention=1h"]);
        run(&mut strict).expect_code(6);
        run(strict.arg(&work)).expect_code(1).expect_text("another retention");
    }
}

/// See journal/bugs/another-window-fails-the-audit.md.
#[tokio::test]
async fn a_reuse_under_a_retention_that_the_release_had_forgotten_gets_no_verdict() {
    let frozen = Frozen::of_format(16, "forgotten-retention-backup");
    let restored = restore(&[], &["--from", frozen.path.to_str().unwrap(), "--nodes=3"]);
    let cluster = TestCluster::start_restored(restored.dir).await;
    assert_eq!(audit(&cluster, &["--retention=1m"])["reused_keys"]["count"], 2);
    let (digest, work) = (frozen.path.join("digest"), frozen.path.join("work"));
    // The second run has only the work folder's word for it.
    for _ in 0..2 {
        let mut command = cluster.hopwire(["audit", "--patience=90s", "--json", "--save-digest"]);
        let ran = run(command.arg(&digest).arg("--work").arg(&work)).expect_code(2);
        let report = ran.expect_text("give --retention").json();
        assert_eq!([&report["sound"], &report["findings"]], [&Value::Null, &json!([])]);
        assert!(report["unjudged_keys"]["count"] == 1 && !digest.exists(), "{report}");
    }
    run(&mut cluster.hopwire(["audit", "--patience=90s", "--retention=1h"])).expect_code(6);
}

async fn eras_of(cluster: &TestCluster) -> Vec<Value> {
    let eras = cluster.client.eras().await.unwrap();
    eras.iter().map(|it| json!({"after": it.after, "tag": it.tag})).collect()
}

async fn assert_is_the_crashed_cluster(restored: Restored, told: Value) {
    assert!(restored.report["letters_waiting"].as_u64().unwrap() > 150, "{}", restored.report);
    let cluster = TestCluster::start_restored(restored.dir).await;
    assert_eq!(restored.report["build_again"], json!(["keepsake", "tallyhall"]));
    assert_eq!(cluster.client.placement().await.unwrap().directory.replicas.len(), 5);
    assert_has_digest(&cluster, &told);
    let mut eras = eras_of(&cluster).await;
    assert_eq!(eras.pop().unwrap()["after"], restored.report["cut"]);
    assert_eq!(eras, told["eras"].as_array().cloned().unwrap_or_default());
    let sums = told["sums"].as_object().unwrap().iter();
    let sums = Vec::from_iter(sums.map(|(field, sum)| format!("--sum={field}={sum}")));
    let sums = Vec::from_iter(sums.iter().map(String::as_str));
    let report = audit(&cluster, &sums);
    assert_eq!(report["replayed"], restored.report["transactions"]);
    assert_eq!(cluster.client.quotas().await.unwrap().members["acme"].connections, Some(77));

    let listener = told["listener"].as_str().unwrap();
    let fields = async |id: &str| Some(cluster.client.get(id, None).await.unwrap()?.fields);
    let (overdue, distant) = (told["timer_overdue"].as_str(), told["timer_in_2200"].as_str());
    assert!(fields(overdue.unwrap()).await.is_some(), "a timer ran while it was closed");
    let coins = cluster.field(listener, "coins").await;
    let refusal = cluster.client.set_closed(false).await.unwrap_err().to_string();
    assert!(refusal.contains("tallies of keepsake, tallyhall"), "{refusal}");
    assert!(cluster.client.cluster().await.unwrap().closed);
    run(&mut cluster.hopwire(["open", "--keep-tokens", "--share-tallies", "--patience=90s"]))
        .expect_code(0);
    let line = Vec::from_iter(0..told["letters"].as_u64().unwrap());
    let heard = eventually("the line of letters", async || {
        let heard = fields(listener).await?["heard"].clone();
        (heard.as_array()?.len() >= line.len() && fields(overdue?).await.is_none()).then_some(heard)
    });
    assert_eq!(heard.await, json!(line));
    assert_eq!(cluster.field(listener, "coins").await, coins + 13);
    assert!(fields(distant.unwrap()).await.is_some());

    assert_has_receipts(&cluster, &told, &[&told["tokens"]["bolt"]]).await;
    for (name, token) in told["tokens"].as_object().unwrap() {
        let now = cluster.client.clone().with_token(token.as_str().unwrap()).unwrap().now().await;
        assert_eq!(now.is_err(), told["revoked"].as_array().unwrap().contains(&json!(name)));
    }
    let delivered = restored.report["letters_waiting"].as_u64().unwrap() - 1;
    let transactions = report["transactions"].as_u64().unwrap() + delivered;
    assert_eq!(audit(&cluster, &sums)["transactions"], transactions, "a request ran again");
}

#[tokio::test]
async fn a_copy_of_the_crashed_folder_is_not_called_whole_and_yet_all_of_it_is_kept() {
    let frozen = Frozen::unpack("crashed");
    let given = [frozen.path.clone()];
    let (copy, vouched) = (restore(&given, &[]), restore(&given, &["--stopped"]));
    assert!(copy.report["seems_whole"] == false && copy.cut() < vouched.cut(), "{}", copy.report);
    assert!(copy.report["warnings"].to_string().contains("--stopped"));
    assert_eq!(copy.report["transactions"], vouched.report["transactions"]);
    let cluster = TestCluster::start_restored(copy.dir).await;
    assert_has_digest(&cluster, &told("crashed"));
    assert_eq!(audit(&cluster, &[])["replayed"], vouched.report["transactions"]);

    // A file system's snapshot has the original's times: of a stamp that was written once, and of a
    // log's end that was written in place for as long as the node ran.
    for stamp in disks_in(&frozen.path, |_| true).iter().map(|disk| disk.join("stamp")) {
        let bytes = fs::read(&stamp).unwrap();
        fs::remove_file(&stamp).and_then(|()| fs::write(&stamp, bytes)).unwrap();
    }
    for end in disks_in(&frozen.path, |_| true).iter().map(|it| it.join("replica/data/log.end")) {
        eventually("it to have an original's times", async || {
            fs::write(&end, fs::read(&end).unwrap()).unwrap();
            let file = fs::metadata(&end).unwrap();
            let age = file.modified().unwrap().duration_since(file.created().unwrap()).ok()?;
            (age.as_secs() > 1).then_some(())
        })
        .await;
    }
    assert_eq!(
        restore(&given, &[]).report["seems_whole"],
        false,
        "a snapshot passed for the original"
    );
}

/// A limit that cannot be mended: see journal/bugs/proven-on-a-word.md.
#[test]
#[should_panic(expected = "the cut rests on the word")]
fn in_a_migration_the_operators_word_does_not_raise_the_cut() {
    let frozen = Frozen::unpack("crashed");
    let given = [frozen.path.clone()];
    let (plain, vouched) = (restore(&given, &[]), restore(&given, &["--stopped"]));
    assert_eq!(vouched.cut(), plain.cut(), "the cut rests on the word");
}

/// An old letter lives at another key than its sender's new ones.
#[tokio::test]
async fn new_letters_stay_behind_the_old_ones_of_their_line_through_a_split_and_a_second_restore() {
    let (frozen, told) = (Frozen::unpack("crashed"), told("crashed"));
    let first = restore(std::slice::from_ref(&frozen.path), &["--stopped"]);
    let second = restore(&[first.dir.path().into()], &["--controllers", "8"]);
    let cluster = TestCluster::start_restored(second.dir).await;
    let telling = told["receipts"].as_array().unwrap().iter().find(|it| it["key"] == "tell-many");
    let sender = telling.unwrap()["object"].as_str().unwrap();
    let (listener, old) = (told["listener"].as_str().unwrap(), told["letters"].as_u64().unwrap());
    let owner = cluster.client.owner(sender).await.unwrap().to_string();
    run(&mut cluster.hopwire(["split", &owner])).expect_code(0);
    open_anyway(&cluster).await;
    cluster.commit(sender, "tell", json!({"to": listener, "letters": 5})).await;
    let heard =
        async || cluster.client.get(listener, None).await.unwrap().unwrap().fields["heard"].clone();
    assert!(
        heard().await.as_array().unwrap().len() < old as usize,
        "the old ones went too soon to tell"
    );
    let line = Vec::from_iter((0..old).chain(0..5));
    let all = async || Some(heard().await).filter(|it| it.as_array().unwrap().len() >= line.len());
    assert_eq!(eventually("the line of letters", all).await, json!(line));
    audit(&cluster, &[]);
}

#[tokio::test]
async fn a_payment_that_was_stored_under_a_quoted_key_is_made_once_under_either_spelling() {
    let frozen = Frozen::unpack("crashed");
    let restored = restore(std::slice::from_ref(&frozen.path), &["--stopped"]);
    let cluster = TestCluster::start_restored(restored.dir).await;
    open_anyway(&cluster).await;
    let (quoted, told) = ("\"invoice-17\"", told("crashed"));
    let first = told["receipts"].as_array().unwrap().iter().find(|it| it["key"] == quoted).unwrap();
    for key in [quoted, "invoice-17"] {
        let client = &cluster.client;
        let stored = client.receipt("account:acme", key).await.unwrap().unwrap();
        let resent = client.send_with_key("account:acme", "pay", &first["arguments"], key).await;
        let id = first["answer"]["history_id"].as_str();
        assert_eq!([stored.history_id(), resent.history_id()], [id, id], "{key}");
    }
    assert_eq!(cluster.field("account:bolt", "balance").await, 250);
}

#[tokio::test]
async fn the_halves_of_an_accepted_loss_are_carried_over_and_listed_through_two_restores() {
    let (frozen, told) = (Frozen::unpack("accepted-loss"), told("accepted-loss"));
    let first = restore(std::slice::from_ref(&frozen.path), &["--stopped"]);
    let second = restore(&[first.dir.path().into()], &["--stopped"]);
    for report in [&first.report, &second.report] {
        assert_eq!((&report["whole"], &report["dropped"]), (&json!(true), &json!(0)), "{report}");
        let listed = lines_of(&report["halves_file"]).into_iter();
        assert_eq!(Value::from_iter(listed.map(|half| half["history_id"].clone())), told["halves"]);
    }
    let cluster = TestCluster::start_restored(second.dir).await;
    assert_has_digest(&cluster, &told);
    for (account, balance) in told["balances"].as_object().unwrap() {
        assert_eq!(cluster.field(account, "balance").await, *balance);
    }
    open_anyway(&cluster).await;
    assert_has_receipts(&cluster, &told, &[]).await;
    let half = told["halves"][0].as_str().unwrap();
    run(&mut cluster.hopwire(["audit", "--patience", "90s"])).expect_code(6).expect_text(half);
}

#[test]
fn the_old_configuration_names_the_restore_and_beside_the_disks_it_keeps_tls_on() {
    let frozen = Frozen::unpack("crashed");
    let status = run(hopwire(["status", "--cluster"]).arg(&frozen.path));
    status.expect_code(1).expect_text("hopwire restore");
    let config = fs::read_to_string(frozen.path.join("cluster.toml")).unwrap();
    fs::write(frozen.path.join("nodes/cluster.toml"), format!("tls = true\n{config}")).unwrap();
    let report = restore(&disks_in(&frozen.path, |_| true), &["--stopped"]).report;
    assert_eq!(report["nodes"][0]["url"], "https://127.0.0.1:7400");
}

#[test]
fn each_export_passes_the_audit_against_its_digest() {
    let saved = format!("{FIXTURES}/format16/restored-digest.json");
    for (format, export, cluster, file) in [
        (12, "export", "crashed", None),
        (16, "export", "crashed", None),
        (16, "restored-export", "restored", Some(saved.as_str())),
        (17, "export", "crashed", None),
    ] {
        let (frozen, told) = (Frozen::of_format(format, export), told_in_format(format, cluster));
        let digest = told["digest"].as_str().unwrap();
        let against = file.unwrap_or(digest);
        let mut audit = hopwire(["audit", "--json", "--against", against, "--export"]);
        let report = run(audit.arg(&frozen.path)).expect_code(0).json();
        assert_eq!(report["digest"], digest);
        assert_eq!(report["replayed"], report["transactions"]);
    }
}
