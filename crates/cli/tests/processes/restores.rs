//! A restore from surviving disks, after `kill -9` under load.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_check::probe::{MODULE, OPEN, RUN};
use hopwire_client::{Method, Outcome, Quotas};
use hopwire_local::Shape;
use serde_json::json;

use crate::admission::lose_all_notes;
use crate::archive::await_checkpoints;
use crate::audits::audit;
use crate::damage::erase;
use crate::harness::{TestCluster, committed, compile, copy_dir, eventually, hopwire, run};
use crate::ledger::Ledger;
use crate::letters::time_of;
use crate::restoring::{
    PAYERS, assert_refused, crash_under_load, digest, disks_in, named_apart, open_anyway, restore,
    start_again, start_traffic,
};

/// How long before its disks stopped a busy controller's last logged commit may be.
const BEHIND_MS_MAX: u64 = 1_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_the_disks_lose_nothing_and_every_new_replica_has_the_old_digest() {
    // On long links a client has its answer well before the participants have the outcome.
    let link_delay = Duration::from_millis(30);
    let cluster = TestCluster::start_shaped(Shape { link_delay, ..Shape::default() }).await;
    let ledger = Ledger::open(&cluster, 60).await;
    let traffic = start_traffic(&cluster, &ledger);
    ledger.wait_for_commits(100).await;
    let kept = digest(&cluster, &[]);
    let now = cluster.client.now().await.unwrap();
    ledger.balances_at(&cluster.client, &now).await;
    ledger.wait_for_commits(10).await;
    cluster.kill_all();
    traffic.stop().await;

    let restored = restore(&[cluster.folder().path().into()], &["--stopped"]);
    assert_eq!((&restored.report["whole"], &restored.report["dropped"]), (&json!(true), &json!(0)));
    assert_eq!(restored.report["warnings"], json!([]));
    let (new, lost) = restored.check(&cluster, &ledger).await;
    assert!(lost.is_empty(), "{lost:?}");
    for replica in ["a", "b", "c"] {
        assert_eq!(
            digest(&new, &["--replica", replica, "--at", kept["at"].as_str().unwrap()]),
            kept
        );
    }
    ledger.balances_at(&new.client, &now).await;

    new.client.set_closed(false).await.unwrap();
    let with_old_token = new.client.clone().with_token(&cluster.manifest().token).unwrap();
    for payment in ledger.commits().iter().rev().take(PAYERS) {
        let arguments = json!({"to": payment.to, "amount": payment.amount});
        let again = with_old_token.send_with_key(&payment.from, "pay", &arguments, &payment.key);
        assert_eq!(again.await.history_id(), payment.outcome.history_id());
    }
    let [from, to, ..] = &ledger.accounts[..] else { unreachable!() };
    assert!(ledger.pay(&new.client, from, to, 1).await.history_id().unwrap() > now.as_str());
    ledger.audit(&new.client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_directory_nothing_is_lost_but_that_is_not_proven() {
    let cluster = TestCluster::start_shaped(named_apart(3)).await;
    let ledger = Ledger::open(&cluster, 60).await;
    crash_under_load(&cluster, &ledger).await;
    let restored = restore(&disks_in(cluster.folder().path(), |it| it.starts_with('c')), &[]);
    assert_eq!(
        (&restored.report["seems_whole"], &restored.report["dropped"]),
        (&json!(false), &json!(0))
    );
    assert!(restored.report["warnings"].to_string().contains("changes to tokens"));
    let (_, lost) = restored.check(&cluster, &ledger).await;
    assert!(lost.is_empty(), "{lost:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_disk_of_each_group_gives_a_recent_cut_and_claims_no_more_than_it_has() {
    let cluster = TestCluster::start_shaped(named_apart(3)).await;
    let ledger = Ledger::open(&cluster, 60).await;
    let killed_after = crash_under_load(&cluster, &ledger).await;
    for (letter, has_whole_directory) in [('a', true), ('b', true), ('c', true), ('b', false)] {
        let is_kept =
            |it: &str| it.ends_with(letter) || has_whole_directory && it.starts_with("dir");
        let restored = restore(&disks_in(cluster.folder().path(), is_kept), &[]);
        let report = restored.report.clone();
        assert!(time_of(restored.cut()) + BEHIND_MS_MAX >= killed_after, "{report}");
        assert!(has_whole_directory || report["seems_whole"] == false, "{report}");
        restored.check(&cluster, &ledger).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_disk_is_whole_if_it_has_the_directorys_landmark_and_short_if_it_lagged() {
    let cluster = TestCluster::start_shaped(named_apart(3)).await;
    let ledger = Ledger::open(&cluster, 60).await;
    let traffic = start_traffic(&cluster, &ledger);
    ledger.wait_for_commits(20).await;
    cluster.kill("c1-c").unwrap();
    ledger.wait_for_commits(50).await;
    traffic.stop().await;
    let leader = cluster.leader_of(Some(1)).await;
    cluster.kill_all();
    for (survivor, is_whole) in [(leader.as_str(), true), ("c1-c", false)] {
        let is_kept = |name: &str| !name.starts_with("c1") || name == survivor;
        let restored = restore(&disks_in(cluster.folder().path(), is_kept), &[]);
        assert_eq!(restored.report["seems_whole"], is_whole, "{}", restored.report);
        let (_, lost) = restored.check(&cluster, &ledger).await;
        assert_eq!(lost.is_empty(), is_whole);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_controller_that_was_rolled_back_is_noticed_with_or_without_the_directory() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(3)).await, tempfile::tempdir().unwrap());
    let ledger = Ledger::open(&cluster, 60).await;
    let copied_after = crash_under_load(&cluster, &ledger).await;
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    crash_under_load(&cluster, &ledger).await;

    for has_directory in [true, false] {
        let is_current = |it: &str| !it.starts_with("c1") && (has_directory || it.starts_with('c'));
        let mut disks = disks_in(cluster.folder().path(), is_current);
        disks.extend(disks_in(old.path(), |name| name.starts_with("c1")));
        let restored = restore(&disks, &[]);
        let (report, listed) = (restored.report.clone(), restored.listed_keys(None));
        assert!(time_of(restored.cut()) + BEHIND_MS_MAX >= copied_after, "{report}");
        assert_eq!(report["controllers"][1]["seems_whole"], false, "{report}");
        let (_, lost) = restored.check(&cluster, &ledger).await;
        let is_elsewhere = |id| !ledger.accounts.iter().skip(1).step_by(3).any(|own| own == id);
        let traced = lost.iter().filter(|it| is_elsewhere(&it.from));
        let traced = BTreeSet::from_iter(traced.map(|payment| payment.key.clone()));
        assert!(traced.len() >= 50 && traced.is_subset(&listed), "{traced:?} {listed:?}");
    }
}

/// The controllers' disks, of which the first's are old, and the one transaction that those lack.
async fn disks_of_two_ages(cluster: &TestCluster, old: &Path) -> (Vec<PathBuf>, String) {
    digest(cluster, &[]);
    cluster.kill_all();
    copy_dir(cluster.folder().path(), old);
    start_again(cluster).await;
    let mut opened = Vec::new();
    for owner in [0, 1] {
        let object = cluster.id_on(owner, "account:alone").await;
        opened.push(cluster.commit(&object, "open", json!({"balance": 0})).await.history_id);
    }
    cluster.kill_all();
    let mut disks = disks_in(old, |name| name.starts_with("c0"));
    disks.extend(disks_in(cluster.folder().path(), |it| it.starts_with('c') && it > "c1"));
    (disks, opened.remove(0))
}

/// See journal/bugs/restore-from-disks-of-different-ages.md.
#[tokio::test]
async fn what_old_disks_lack_is_above_the_cut() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(3)).await, tempfile::tempdir().unwrap());
    let (disks, lost) = disks_of_two_ages(&cluster, old.path()).await;
    assert!(restore(&disks, &[]).cut() < lost.as_str(), "{lost} is lost below the cut");
}

#[tokio::test]
async fn old_disks_that_nothing_betrays_are_not_vouched_for_beyond_their_end() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(3)).await, tempfile::tempdir().unwrap());
    let (disks, lost) = disks_of_two_ages(&cluster, old.path()).await;
    let restored = restore(&disks, &[]);
    let (cut, report) = (restored.cut().to_owned(), &restored.report);
    assert!(cut < lost, "{report}");
    assert_eq!((&report["kept_above_cut"], &report["dropped"]), (&json!(1), &json!(0)));
    let report = restore(&disks, &["--at", &cut]).report;
    assert_eq!((&report["cut"], &report["dropped"]), (&report["kept_through"], &json!(1)));

    let new = cluster.start_another(restored.dir).await;
    let (gone, kept) = (new.id_on(0, "account:alone").await, new.id_on(1, "account:alone").await);
    let error = new.client.get(&gone, Some(&lost)).await.unwrap_err();
    assert_eq!(error.problem().unwrap().code, "abandoned_history");
    assert!(error.to_string().contains(&cut), "{error}");
    assert_eq!(new.field(&kept, "balance").await, 0);
}

/// Controller 0's disks are old, and the one transaction that shows it stored nothing there.
#[tokio::test]
async fn above_the_cut_transactions_are_kept_until_one_has_read_what_is_lost() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(2)).await, tempfile::tempdir().unwrap());
    cluster.client.deploy(MODULE).await.unwrap();
    let (theirs, own) = (cluster.id_on(0, "cell:old").await, cluster.id_on(1, "cell:new").await);
    let send = async |cluster: &TestCluster, cell: &str, tag: u32, step: &str| {
        let arguments = json!({"tag": tag, "steps": [step]});
        committed(cluster.client.send_with_key(cell, RUN, &arguments, &tag.to_string()).await)
    };
    for cell in [&theirs, &own] {
        cluster.commit(cell, OPEN, json!({"tag": 0, "steps": []})).await;
    }
    digest(&cluster, &[]);
    cluster.kill_all();
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    let first = send(&cluster, &own, 1, &format!("append {own}")).await.history_id;
    // The audit must run this as it ran, though its identifier is abandoned by then.
    let recall = format!("recall {own} {first}");
    let recalled = send(&cluster, &own, 2, &recall).await;
    send(&cluster, &theirs, 3, &format!("append {theirs}")).await;
    let unfounded = send(&cluster, &own, 4, &format!("read {theirs}")).await.history_id;
    // Until a checkpoint, controller 1's log shows that controller 0 voted on that.
    digest(&cluster, &[]);
    until_outcomes_are_forgotten(&cluster).await;
    send(&cluster, &own, 5, &format!("append {own}")).await;
    await_checkpoints(&cluster).await;
    cluster.kill_all();

    let mut disks = disks_in(old.path(), |name| name.starts_with("c0"));
    disks.extend(disks_in(cluster.folder().path(), |name| name.starts_with("c1")));
    let restored = restore(&disks, &[]);
    assert!(restored.report["warnings"].to_string().contains(&unfounded), "{}", restored.report);
    assert_eq!(Vec::from_iter(restored.listed_keys(None)), ["4", "5"]);
    assert!(restored.cut() < first.as_str(), "{}", restored.report);
    let new = cluster.start_another(restored.dir).await;
    open_anyway(&new).await;
    let again = send(&new, &own, 2, &recall).await;
    assert_eq!((&again.history_id[..32], again.result), (&*recalled.history_id, recalled.result));
    assert_eq!(audit(&new, &[])["replayed"], 4);

    let [export, backup] = ["export", "backup"].map(|name| old.path().join(name));
    run(new.hopwire(["export", "--patience=90s"]).arg(&export)).expect_code(0);
    run(hopwire(["audit", "--export"]).arg(&export)).expect_code(0);
    run(new.hopwire(["backup", "--patience=90s", "--to"]).arg(&backup)).expect_code(0);
    new.kill_all();
    let second = restore(&[], &["--from", backup.to_str().unwrap()]);
    assert_eq!(audit(&cluster.start_another(second.dir).await, &[])["replayed"], 4);
}

#[tokio::test]
async fn disks_are_whole_only_on_the_operators_word_and_copies_do_not_even_seem_so() {
    let (cluster, copy) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    cluster.commit("account:acme", "open", json!({"balance": 7})).await;
    cluster.kill_all();
    let is_whole = |folder: &Path, arguments: &[&str]| {
        let report = restore(&[folder.into()], arguments).report;
        assert_eq!(report["transactions"], 1, "{report}");
        assert_ne!(report["whole"], report["warnings"].to_string().contains("--stopped"));
        report["whole"] == true
    };
    let original = cluster.folder().path();
    copy_dir(original, copy.path());
    assert!(is_whole(original, &["--stopped"]) && is_whole(copy.path(), &["--stopped"]));
    assert!(!is_whole(original, &[]));
    start_again(&cluster).await;
    cluster.commit("account:bolt", "open", json!({"balance": 0})).await;
    cluster.kill_all();
    copy_dir(copy.path(), original);
    assert!(!is_whole(copy.path(), &[]));
    assert_eq!(restore(&[copy.path().into()], &[]).report["seems_whole"], false);
    let report = restore(&[original.into()], &["--salvage"]).report;
    assert_eq!(report["seems_whole"], false, "{report}");
}

#[tokio::test]
async fn what_a_cluster_did_after_a_snapshot_of_it_is_above_the_snapshots_cut() {
    let (cluster, snapshot) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let ledger = Ledger::open(&cluster, 2).await;
    let [payer, payee] = &ledger.accounts[..] else { unreachable!() };
    let copy = async { copy_dir(cluster.folder().path(), snapshot.path()) };
    cluster.while_paused(&cluster.names(), copy).await;
    let later = committed(ledger.pay(&cluster.client, payer, payee, 1).await).history_id;
    let restored = restore(&[snapshot.path().into()], &["--salvage"]);
    assert!(restored.cut() < later.as_str(), "{later} {}", restored.report);
    assert_eq!(restored.report["seems_whole"], false, "{}", restored.report);
}

async fn until_outcomes_are_forgotten(cluster: &TestCluster) {
    eventually("the outcomes to be forgotten", async || {
        for name in [cluster.replicas(0), cluster.replicas(1)].concat() {
            let metrics = cluster.client_of(&name).metrics().await.unwrap();
            metrics
                .lines()
                .find(|line| line.contains("remembered_outcomes") && line.ends_with(" 0"))?;
        }
        Some(())
    })
    .await;
}

/// Once the others have forgotten the outcomes, only the halves themselves can tell.
#[tokio::test]
async fn without_the_directory_old_disks_are_found_by_a_missing_entry_or_a_missing_record() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(3)).await, tempfile::tempdir().unwrap());
    let ledger = Ledger::open(&cluster, 3).await;
    let [payer, payee, _] = &ledger.accounts[..] else { unreachable!() };
    let before = committed(ledger.pay(&cluster.client, payer, payee, 1).await).history_id;
    digest(&cluster, &[]);
    cluster.kill_all();
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    // The old disks of either party lack this one, and it leaves no trace anywhere else.
    for (owner, object) in [(0, "account:first"), (1, "account:second")] {
        let object = cluster.id_on(owner, object).await;
        cluster.commit(&object, "open", json!({"balance": 0})).await;
    }
    let half = committed(ledger.pay(&cluster.client, payer, payee, 2).await).history_id;
    until_outcomes_are_forgotten(&cluster).await;
    cluster.kill_all();

    for rolled_back in ["c0", "c1"] {
        let is_current = |name: &str| name.starts_with('c') && !name.starts_with(rolled_back);
        let mut disks = disks_in(cluster.folder().path(), is_current);
        disks.extend(disks_in(old.path(), |name| name.starts_with(rolled_back)));
        let restored = restore(&disks, &[]);
        assert!((before.as_str()..half.as_str()).contains(&restored.cut()), "{}", restored.report);
        assert_eq!(restored.report["transactions"], 4, "{}", restored.report);
        restored.check(&cluster, &ledger).await;
    }
}

#[tokio::test]
async fn a_cut_that_is_asked_for_drops_the_rest_and_lists_it_for_each_member() {
    let cluster = TestCluster::start().await;
    let mut members = Vec::new();
    for name in ["acme", "bolt"] {
        let member = cluster.client.clone().with_token(&cluster.token_for(name).await).unwrap();
        let account = format!("account:main@{name}");
        cluster.commit(&account, "open", json!({"balance": 100, "firm": name})).await;
        members.push((member, account));
    }
    let pay = async |member: usize, key: &str, amount: i64| {
        let ((client, from), (_, to)) = (&members[member], &members[1 - member]);
        client.send_with_key(from, "pay", &json!({"to": to, "amount": amount}), key).await
    };
    let cut = committed(pay(0, "kept", 1).await).history_id;
    committed(pay(0, "acme-late", 2).await);
    assert!(matches!(pay(0, "acme-refused", 999).await, Outcome::Refused(_)));
    committed(pay(1, "bolt-late", 4).await);
    cluster.kill_all();

    let folder = [cluster.folder().path().to_owned()];
    assert_refused(&folder, &["--at", "2200-01-01T00:00:00Z"], "".as_ref(), "complete only up to");
    assert_refused(&folder, &["--at", &format!("{cut}0123456789abcdef")], "".as_ref(), "past");
    let restored = restore(&folder, &["--at", &cut, "--controllers", "2"]);
    assert_eq!(restored.cut(), cut);
    assert_eq!(
        (&restored.report["seems_whole"], &restored.report["dropped"]),
        (&json!(false), &json!(3))
    );
    assert_eq!(Vec::from_iter(restored.listed_keys(Some("acme"))), ["acme-late", "acme-refused"]);
    assert_eq!(Vec::from_iter(restored.listed_keys(Some("bolt"))), ["bolt-late"]);

    let new = cluster.start_another(restored.dir).await;
    assert_eq!(new.client.placement().await.unwrap().controllers.len(), 2);
    new.client.set_closed(false).await.unwrap();
    let urls = new.manifest().nodes.into_iter().map(|node| node.url);
    let (acme, (from, to)) =
        (members[0].0.clone().with_nodes(urls).unwrap(), (&members[0].1, &members[1].1));
    for (key, amount) in [("kept", 1), ("acme-late", 2), ("acme-late", 2)] {
        committed(acme.send_with_key(from, "pay", &json!({"to": to, "amount": amount}), key).await);
    }
    assert_eq!(new.field(from, "balance").await, 97);
    audit(&new, &["--sum", "account.balance=200"]);
}

#[tokio::test]
async fn the_catalog_is_as_the_directory_had_it_with_every_command_that_it_rejected_left_out() {
    let bell = |fields: &str| {
        compile(&format!("@object class Bell {{ {fields} @create open(): void {{}} }}"))
    };
    let versions = ["pitch: i64;", "pitch: i64; size: i64;", "size: i64;"].map(bell);
    let [first, second, incompatible] = versions;
    let cluster = TestCluster::start_small().await;
    let client = &cluster.client;
    let stale = client.as_of_now().await.unwrap();
    client.deploy(first.clone()).await.unwrap();
    client.deploy(second).await.unwrap();
    client.deploy(incompatible).await.unwrap_err();
    stale.deploy(first).await.unwrap_err();
    let quotas = |most| Quotas { connections: Some(most), ..Quotas::default() };
    client.set_quotas(Some("acme"), quotas(77)).await.unwrap();
    stale.set_quotas(Some("acme"), quotas(1)).await.unwrap_err();
    client.set_quotas(None, quotas(99)).await.unwrap();
    let issued = client.issue_tokens("member", &["acme", "bolt", "cork"], None).await.unwrap();
    client.expire_token(&issued[1].about.id, Duration::from_secs(3600)).await.unwrap();
    client.revoke_token(&issued[2].about.id).await.unwrap();
    let catalog = async |cluster: &TestCluster| {
        let tokens = cluster.client.tokens().await.unwrap();
        assert!(tokens.iter().flat_map(|it| &it.issued).all(|date| !date.starts_with("1970")));
        let members = tokens.into_iter();
        let members = Vec::from_iter(members.filter(|token| token.role == "member"));
        let (programs, modules) = (cluster.client.programs().await, cluster.client.modules().await);
        let quotas = cluster.client.quotas().await.unwrap();
        format!("{members:?} {} {:?} {quotas:?}", programs.unwrap()["programs"], modules.unwrap())
    };
    let before = catalog(&cluster).await;
    cluster.kill_all();

    // Then only the directory's log has it.
    for disk in disks_in(cluster.folder().path(), |_| true) {
        std::fs::remove_file(disk.join("catalog")).unwrap();
    }
    let restored = restore(&[cluster.folder().path().into()], &[]);
    assert_eq!(catalog(&cluster.start_another(restored.dir).await).await, before);
}

#[tokio::test]
async fn what_a_member_has_stored_still_counts_against_its_quota() {
    let cluster = TestCluster::start_small().await;
    let acme = cluster.client.clone().with_token(&cluster.token_for("acme").await).unwrap();
    cluster.commit("account:main@acme", "open", json!({"balance": 9, "firm": "acme"})).await;
    cluster.commit("account:bolt", "open", json!({"balance": 0})).await;
    let payment = json!({"to": "account:bolt", "amount": 1});
    committed(acme.send_with_key("account:main@acme", "pay", &payment, "one").await);
    let stored = async |cluster: &TestCluster| {
        eventually("a count", async || {
            cluster.client.quotas().await.ok()?.stored_bytes.remove("acme")
        })
        .await
    };
    let before = stored(&cluster).await;
    cluster.kill_all();
    let restored = restore(&[cluster.folder().path().into()], &["--controllers", "3"]);
    assert_eq!(stored(&cluster.start_another(restored.dir).await).await, before);
}

/// The log of a new group must not begin at its first entry, or that would be sent instead.
#[tokio::test]
async fn an_emptied_replica_of_a_restored_cluster_is_sent_all_that_was_restored() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:acme", "open", json!({"balance": 7})).await;
    let token = cluster.token_for("acme").await;
    cluster.kill_all();
    let new = cluster.start_another(restore(&[cluster.folder().path().into()], &[]).dir).await;
    let kept = digest(&new, &[]);
    for name in new.names() {
        new.kill(&name).unwrap();
        erase(&new.folder().data_dir(&name));
        new.restart(&name).unwrap();
        new.wait_ready().await.unwrap();
    }
    assert_eq!(digest(&new, &["--at", kept["at"].as_str().unwrap()]), kept);
    new.client.set_closed(false).await.unwrap();
    new.client.clone().with_token(&token).unwrap().now().await.unwrap();
    assert_eq!(new.field("account:acme", "balance").await, 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_of_two_pasts_of_one_cluster_never_give_half_a_payment() {
    let cluster = TestCluster::start_shaped(named_apart(3)).await;
    let ledger = Ledger::open(&cluster, 3).await;
    let [payer, payee, _] = &ledger.accounts[..] else { unreachable!() };
    let shared = committed(ledger.pay(&cluster.client, payer, payee, 1).await).history_id;
    cluster.kill_all();
    let [fork, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let nodes = cluster.folder().disks_path();
    copy_dir(&nodes, fork.path());
    let go_on = async |amount: i64| {
        start_again(&cluster).await;
        cluster.commit(payer, "pay", json!({"to": payee, "amount": amount})).await;
        digest(&cluster, &[]);
    };
    go_on(10).await;
    let backup = other.path().join("backup");
    run(cluster.hopwire(["backup", "--patience", "90s", "--to"]).arg(&backup)).expect_code(0);
    cluster.kill_all();
    std::fs::rename(&nodes, other.path().join("nodes")).unwrap();
    copy_dir(fork.path(), &nodes);
    lose_all_notes(&cluster);
    go_on(20).await;
    cluster.kill_all();

    let here = |wanted: &dyn Fn(&str) -> bool| disks_in(cluster.folder().path(), wanted);
    let mixed = [here(&|_| true), disks_in(other.path(), |name| name == "c1-a")].concat();
    assert_refused(&mixed, &[], &other.path().join("nodes/c1-a"), "different histories");
    let from = ["--from", backup.to_str().unwrap()];
    assert_refused(&here(&|_| true), &from, Path::new("account:"), "different pasts");

    let theirs = disks_in(other.path(), |name| name.starts_with("c0"));
    let restored = restore(&[here(&|name| !name.starts_with("c0")), theirs].concat(), &[]);
    // Nothing vouches for the idle controller 2, so the cut itself may be at its last transaction.
    assert!(restored.report["kept_through"].as_str() >= Some(&shared), "{}", restored.report);
    assert_eq!(restored.report["transactions"], 4, "{}", restored.report);
    assert!(restored.report["warnings"].to_string().contains("half done"), "{}", restored.report);
    assert_eq!(restored.report["seems_whole"], false);
    restored.check(&cluster, &ledger).await;
}

#[tokio::test]
async fn with_hosts_it_is_for_other_machines_and_has_a_new_identity() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:acme", "open", json!({"balance": 7})).await;
    cluster.kill_all();
    let (old, folder) = (cluster.folder().config().unwrap().unwrap(), cluster.folder().path());
    let restored = restore(&[folder.into()], &["--hosts", "one.invalid,two.invalid,three.invalid"]);
    let new = hopwire_local::ClusterFolder::new(restored.dir.path()).unwrap();
    let config = new.config().unwrap().unwrap();
    assert!(config.cluster_id != old.cluster_id && config.secret != old.secret);
    assert!(config.uses_tls() && !config.rehearsal && new.keys().authority().exists());
    assert_ne!(new.token().unwrap(), cluster.manifest().token);
    assert_eq!(restored.report["nodes"][1]["url"], "https://two.invalid:7400");
    run(hopwire(["dev", "--dir"]).arg(new.path())).expect_code(1).expect_text("other machines");

    // It has never run here, but its disks were made to be copied to machines where it may have.
    assert_eq!(restore(&[new.path().into()], &[]).report["seems_whole"], false);
    let again = restore(&[new.path().into()], &["--tls", "--stopped"]);
    assert_eq!(again.report["whole"], true, "{}", again.report);
    assert_eq!(cluster.start_another(again.dir).await.field("account:acme", "balance").await, 7);
}

/// See journal/bugs/restore-misses-a-late-revocation.md.
#[tokio::test]
async fn a_token_that_was_revoked_after_the_last_backup_does_not_return() {
    let cluster = TestCluster::start_small().await;
    let issued = cluster.client.issue_tokens("auditor", &["gone"], None).await.unwrap().remove(0);
    let good = cluster.token_for("acme").await;
    let backup = cluster.folder().path().join("backup");
    run(cluster.hopwire(["backup", "--patience=90s", "--to"]).arg(&backup)).expect_code(0);
    cluster.client.revoke_token(&issued.about.id).await.unwrap();
    cluster.kill_all();
    let restored = restore(&[], &["--from", backup.to_str().unwrap()]);
    // Whole disks of a cluster that was never opened know no more than its backup did.
    let again = restore(&[restored.dir.path().into()], &["--stopped", "--nodes", "3"]);
    for dir in [restored.dir, again.dir] {
        let new = cluster.start_another(dir).await;
        let code_for = async |token: &str| {
            let client = new.client.clone().with_token(token).unwrap();
            eventually("a verdict on the token", async || {
                let reply = client.request(Method::GET, "/v1/now", None, "").await.ok()?;
                let code = reply.json::<serde_json::Value>().ok()?["code"].take();
                (reply.status < 429 || code == "closed").then_some(code)
            })
            .await
        };
        assert_eq!(code_for(&issued.token).await, "closed", "the revoked token works again");
        run(&mut new.hopwire(["open", "--patience=90s"])).expect_text("give --keep-tokens");
        new.client.set_closed(false).await.unwrap_err();
        for token in [&issued.token, &good, &cluster.manifest().token] {
            assert_eq!(code_for(token).await, "closed");
        }
        new.client.revoke_token(&issued.about.id).await.unwrap();
        run(&mut new.hopwire(["open", "--keep-tokens", "--patience=90s"])).expect_code(0);
        assert_eq!(code_for(&issued.token).await, "unauthorized");
        assert!(code_for(&good).await.is_null());
        for is_closed in [true, false] {
            new.client.set_closed(is_closed).await.unwrap();
        }
    }
}
