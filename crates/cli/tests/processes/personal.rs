//! Personal data: who may read it, and that an erasure leaves it nowhere while the record still holds.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use hopwire_client::{Client, Error, fresh_key};
use hopwire_local::Shape;
use hopwire_machine::config::{ClusterConfig, PersonalConfig};
use serde_json::{Value, json};

use crate::archive::{S3, files_below};
use crate::audits::audit;
use crate::harness::{TestCluster, committed, eventually, hopwire, packed, run};
use crate::manual::blocks;
use crate::restoring::{digest, open_anyway, start_again};
use crate::splitting::split_with;
use crate::typescript::built;

const MARK: &str = "NL91-Zq7xW3vK9pLm-0417";
const CUSTOMER: &str = "customer:k1@acme";

/// The manual's, with a handler that tries to store something else.
fn program() -> Vec<u8> {
    let forge =
        "db.kinds.customer.message('forge', {}, (self) => void (self.details = 'personal:Jo'));";
    let source = blocks("docs/personal-data.md", "ts").remove(0) + forge;
    built("customers", |dir| fs::write(dir.join("index.ts"), source).unwrap())
}

fn files_with(text: &str, folders: &[&Path]) -> Vec<PathBuf> {
    let has_it = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    let files = folders.iter().flat_map(|folder| files_below(folder));
    files.filter(|file| fs::read(file).is_ok_and(has_it)).collect()
}

fn code<T: std::fmt::Debug>(result: Result<T, Error>) -> String {
    result.unwrap_err().problem().unwrap().code.clone()
}

async fn resolve(client: &Client, reference: &str) -> Option<Value> {
    client.personal().get(reference).await.unwrap()
}

#[tokio::test]
async fn an_erased_value_is_in_no_file_and_no_restore_revives_it_and_the_digest_holds() {
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(2) }).await;
    cluster.client.deploy(program()).await.unwrap();
    let (acme, details) = (cluster.client_as("member", "acme").await, json!({"iban": MARK}));
    let reference = acme.personal().put("k1", "details-1", &details, &["bolt"]).await.unwrap();
    let neighbour = acme.personal().put("k10", "details-1", &"kept", &[]).await.unwrap();
    for data in [json!(MARK), details.clone(), json!(format!("{reference}{MARK}"))] {
        let outcome = acme.send(CUSTOMER, "enrol", &json!({"details": data})).await;
        assert_eq!(outcome.code(), Some("invalid_arguments"));
        assert!(!outcome.to_string().contains(MARK));
    }
    committed(acme.send(CUSTOMER, "enrol", &json!({"details": reference})).await);
    assert_eq!(cluster.client.send(CUSTOMER, "forge", &json!({})).await.code(), Some("trapped"));
    split_with(&cluster, cluster.client.owner(CUSTOMER).await.unwrap(), &[]).await;
    let (scratch, restored) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [backup, export, kept] = ["backup", "export", "digest"].map(|it| scratch.path().join(it));
    digest(&cluster, &["--save", kept.to_str().unwrap()]);
    run(cluster.hopwire(["backup", "--patience", "90s", "--to"]).arg(&backup)).expect_code(0);
    run(cluster.hopwire(["export"]).arg(&export)).expect_code(0);
    let (folder, store) = (cluster.folder().path(), cluster.folder().path().join("personal"));
    let everywhere = [folder, scratch.path()];
    assert_eq!(files_with(MARK, &everywhere), [store.join("people/k1@acme/values/details-1")]);
    // Some of those files are compressed. The feed shows all that they hold.
    let feed = json!(cluster.client.feed(Default::default()).await.unwrap()).to_string();
    assert!(feed.contains(&reference) && !feed.contains(MARK));

    run(&mut cluster.hopwire(["personal", "get", &reference])).expect_code(0).expect_text(MARK);
    run(&mut cluster.hopwire(["erase", "k1@acme"])).expect_code(0).expect_text("deleted: 1");
    run(&mut cluster.hopwire(["personal", "get", &reference])).expect_code(3);
    assert_eq!(files_with(MARK, &everywhere), Vec::<PathBuf>::new());
    let mut restore = hopwire(["restore", "--from"]);
    restore.arg(&backup).arg("--dir").arg(restored.path()).arg("--personal").arg(&store);
    run(&mut restore).expect_code(0);
    let restored = cluster.start_another(restored).await;
    open_anyway(&restored).await;
    for cluster in [&cluster, &restored] {
        let customer = cluster.client.get(CUSTOMER, None).await.unwrap().unwrap();
        assert_eq!(customer.fields["details"], reference);
        assert_eq!(resolve(&cluster.client, &reference).await, None);
        assert_eq!(resolve(&cluster.client, &neighbour).await, Some(json!("kept")));
        assert_eq!(
            code(cluster.client.personal().put("k1@acme", "2", &details, &[]).await),
            "erased"
        );
        audit(cluster, &["--against", kept.to_str().unwrap()]);
    }
    assert_eq!(files_with(MARK, &[folder, restored.folder().path()]), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn only_its_firm_its_readers_and_operators_read_a_value_and_a_repeat_gives_its_reference() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let [acme, bolt, cork, auditor] = [
        cluster.client_as("member", "acme").await,
        cluster.client_as("member", "bolt").await,
        cluster.client_as("member", "cork").await,
        cluster.client_as("auditor", "acme").await,
    ];
    let (value, own) = (json!({"name": "Zoë", "iban": MARK}), acme.personal());
    let uploads = join_all((0..8).map(|_| own.put("k1", "details", &value, &["bolt"]))).await;
    let reference = uploads[0].clone().unwrap();
    assert!(uploads.into_iter().all(|it| it.unwrap() == reference));
    let (file, twin) =
        (tempfile::NamedTempFile::new().unwrap(), own.put("k2", "details", &value, &[]).await);
    assert_ne!(twin.unwrap().rsplit('/').next(), reference.rsplit('/').next());
    fs::write(&file, format!("\u{feff}{{ \"iban\": \"{MARK}\",\r\n \"name\": \"Zoë\" }}\r\n"))
        .unwrap();
    let mut again = cluster.hopwire(["personal", "put", "k1@acme", "details", "--readers", "bolt"]);
    run(again.stdin(File::open(&file).unwrap())).expect_code(0).expect_text(&reference);
    let mut first = cluster.hopwire(["personal", "put", "--json", "k3@acme", "details"]);
    let stored = run(first.stdin(File::open(&file).unwrap())).expect_code(0).json();
    let mut get = cluster.hopwire(["personal", "get", stored["reference"].as_str().unwrap()]);
    assert_eq!(run(get.arg("--json")).expect_code(0).json()["value"], value);
    assert_eq!(code(own.put("k1", "details", &"other", &["bolt"]).await), "key_reused");
    assert_eq!(code(own.put("k1", "details", &value, &["cork"]).await), "key_reused");
    assert_eq!(code(own.put("k1", "long", &"x".repeat(64 << 10), &[]).await), "too_large");
    for (person, label) in [("../k1", "x"), ("k1", "a/b"), ("Jo Smith", "x")] {
        assert_eq!(code(own.put(person, label, &value, &[]).await), "invalid_parameter");
    }

    for (client, may_read) in
        [(&acme, true), (&bolt, true), (&cluster.client, true), (&cork, false)]
    {
        assert_eq!(resolve(client, &reference).await, may_read.then(|| value.clone()));
    }
    let guessed = format!("personal:k1@acme/details/{}", "0".repeat(64));
    assert_eq!(resolve(&bolt, &guessed).await, None);
    assert_eq!(code(auditor.personal().get::<Value>(&reference).await), "forbidden");
    assert_eq!(code(bolt.personal().put("k1@acme", "planted", &value, &[]).await), "forbidden");
    assert_eq!(code(bolt.personal().erase("k1@acme").await), "forbidden");
    assert_eq!(bolt.personal().erase("k1").await.unwrap().person, "k1@bolt");
    assert_eq!(resolve(&acme, &reference).await, Some(value));
    assert_eq!(own.erase("k1").await.unwrap().deleted, 1);
    assert_eq!(resolve(&bolt, &reference).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn in_s3_an_erasure_outlasts_an_outage_and_racing_uploads_and_payments_never_wait() {
    let s3 = S3::new().await;
    let cluster = TestCluster::start_with(&s3.binary(), packed(1), None).await;
    let path = cluster.folder().config_path();
    let personal = Some(PersonalConfig::at("s3://bucket/private".parse().unwrap()));
    ClusterConfig { personal, ..ClusterConfig::load(&path).unwrap() }.save(&path).unwrap();
    for name in cluster.names() {
        cluster.kill(&name).unwrap();
        cluster.restart(&name).unwrap();
        cluster.wait_ready().await.unwrap();
    }
    let nodes = Vec::from_iter(cluster.names().iter().map(|name| cluster.client_of(name)));
    let upload = async |number: usize| {
        nodes[number % 3].personal().put("k1@acme", &format!("v{number}"), &MARK, &[]).await
    };
    let reference = upload(0).await.unwrap();
    let neighbour = nodes[0].personal().put("k1@acme2", "v", &"kept", &[]).await.unwrap();
    assert_eq!(resolve(&nodes[1], &reference).await, Some(json!(MARK)));

    s3.signal("STOP");
    let hasty = nodes[0].clone().with_timeout(Duration::from_secs(1)).with_patience(Duration::ZERO);
    assert!(hasty.personal().erase("k1@acme").await.is_err());
    cluster.commit("account:a", "open", json!({"balance": 1})).await;
    s3.signal("CONT");
    let operator = cluster.client.personal();
    let (uploads, erased) = tokio::join!(join_all((1..24).map(upload)), operator.erase("k1@acme"));
    erased.unwrap();
    assert!(uploads.into_iter().filter(Result::is_err).all(|it| code(it) == "erased"));
    // An upload that was sent again may still be taking back its first try.
    eventually("no copy to be left", async || {
        files_with(MARK, &[&s3.bucket()]).is_empty().then_some(())
    })
    .await;
    assert_eq!(resolve(&nodes[2], &reference).await, None);
    assert_eq!(resolve(&nodes[2], &neighbour).await, Some(json!("kept")));
}

#[tokio::test]
async fn a_member_cannot_pass_its_quota_and_a_node_deletes_what_a_dead_one_left() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let [acme, bolt] =
        [cluster.client_as("member", "acme").await, cluster.client_as("member", "bolt").await];
    let put = async |client: &Client, person: &str, label: &str| {
        client.personal().put(person, label, &MARK, &[]).await
    };
    let reference = put(&acme, "k1", "a").await.unwrap();
    for label in ["a", "b", "c", "d"] {
        put(&acme, "k2", label).await.unwrap();
    }
    acme.personal().erase("k3").await.unwrap();
    cluster.kill_all();
    let (path, people) =
        (cluster.folder().config_path(), cluster.folder().path().join("personal/people"));
    let late = people.join("k3@acme/values/late");
    fs::create_dir_all(late.parent().unwrap()).unwrap();
    fs::write(&late, MARK).unwrap();
    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.replace("[personal]", "[personal]\nquota = '24KiB'")).unwrap();
    start_again(&cluster).await;
    eventually("the erasure to be finished", async || (!late.exists()).then_some(())).await;

    let token = cluster.token_for("acme").await;
    let acme = cluster.client_of(&cluster.names()[0]).with_token(&token).unwrap();
    let hasty = acme.clone().with_patience(Duration::ZERO);
    let is_over = |error: Option<Error>| {
        (error?.problem()?.limit.as_deref() == Some("personal_quota")).then_some(())
    };
    // This node may take some more before its first sweep has ended.
    let is_refused = async || is_over(put(&hasty, "k2", &fresh_key()).await.err());
    eventually("a value to be refused", is_refused).await;
    eventually("a marker to be refused", async || {
        is_over(hasty.personal().erase("k4").await.err())
    })
    .await;
    assert_eq!(put(&acme, "k1", "a").await.unwrap(), reference);
    put(&bolt, "k1", "a").await.unwrap();
    put(&cluster.client, "k2@acme", "by-an-operator").await.unwrap();
    acme.personal().erase("k2").await.unwrap();
    eventually("the erasure to make room", async || put(&hasty, "k5", "a").await.ok()).await;
}

fn restart_with(cluster: &TestCluster, name: &str, config: &str) {
    cluster.kill(name).unwrap();
    fs::write(cluster.folder().config_path(), config).unwrap();
    cluster.restart(name).unwrap();
}

#[tokio::test]
async fn a_node_that_has_another_store_answers_nothing_from_it() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let reference = cluster.client.personal().put("k1@acme", "a", &MARK, &[]).await.unwrap();
    let (odd, config) =
        (&cluster.names()[0], fs::read_to_string(cluster.folder().config_path()).unwrap());
    let elsewhere = cluster.folder().path().join("elsewhere/people");
    fs::create_dir_all(&elsewhere).unwrap();
    restart_with(&cluster, odd, &config.replace("url = \"personal\"", "url = \"elsewhere\""));
    cluster.wait_ready().await.unwrap();

    let odd = cluster.client_of(odd).with_patience(Duration::ZERO);
    let is_refused = |error: Error| {
        error.to_string().contains("store of personal data is failing").then_some(())
    };
    eventually("a refusal to erase", async || {
        is_refused(odd.personal().erase("k1@acme").await.unwrap_err())
    })
    .await;
    eventually("a refusal to read", async || {
        is_refused(odd.personal().get::<Value>(&reference).await.unwrap_err())
    })
    .await;
    assert_eq!(files_below(&elsewhere), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn repeats_of_an_upload_or_an_erasure_take_no_more_of_the_quota() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let (name, config) =
        (&cluster.names()[0], fs::read_to_string(cluster.folder().config_path()).unwrap());
    restart_with(&cluster, name, &config.replace("[personal]", "[personal]\nquota = '64KiB'"));
    cluster.wait_ready().await.unwrap();
    let acme = cluster.client_of(name).with_token(&cluster.token_for("acme").await).unwrap();
    for _ in 0..20 {
        acme.personal().put("k1", "a", &MARK, &[]).await.unwrap();
        acme.personal().erase("k2").await.unwrap();
    }
    let refusal =
        acme.with_patience(Duration::ZERO).personal().put("k1", "b", &MARK, &[]).await.err();
    assert_eq!(refusal.and_then(|it| it.problem()?.limit.clone()), None);
}

/// Opening a named pipe waits for ever, as any call does on a network mount whose server is away.
#[tokio::test(flavor = "multi_thread")]
async fn uploads_to_a_folder_that_hangs_leave_threads_for_other_requests() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let (name, token) = (&cluster.names()[0], cluster.token_for("acme").await);
    let operator = cluster.client_of(name);
    operator.personal().put("k1@acme", "a", &MARK, &[]).await.unwrap();
    let marker = cluster.folder().path().join("personal/people/k1@acme/erased");
    run(std::process::Command::new("mkfifo").arg(marker)).expect_code(0);

    let hasty = operator.clone().with_token(&token).unwrap();
    let hasty = hasty.with_timeout(Duration::from_millis(500)).with_patience(Duration::ZERO);
    let (personal, labels) = (hasty.personal(), Vec::from_iter((0..100).map(|it| it.to_string())));
    for _ in 0..8 {
        let uploads =
            join_all(labels.iter().map(|label| personal.put("k1", label, &MARK, &[]))).await;
        assert!(uploads.iter().all(Result::is_err));
    }
    operator.programs().await.unwrap();
    cluster.client_of(name).personal().put("k2@bolt", "a", &MARK, &[]).await.unwrap();
}
