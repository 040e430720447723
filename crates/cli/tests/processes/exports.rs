//! An export is plain Parquet, and what SQL shows of it is what the audit proves.

use std::fs;
use std::ops::ControlFlow;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::process::Command;

use hopwire_audit::{ClusterDigest, Export, Source};
use hopwire_model::{Digest, Verdict};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::forger::Books;
use crate::harness::{PYTHON, Ran, TestCluster, copy_dir, hopwire, run};
use crate::ledger::Ledger;

const ENTRIES: &str = "entries/part-000000.parquet";
const TRANSACTIONS: &str = "transactions/part-000000.parquet";
const MANIFEST: &str = "manifest.json";

fn duckdb(dir: &Path, query: &str) -> Value {
    assert!(Path::new(PYTHON).exists(), "this test needs DuckDB; scripts/test installs it");
    // A slow query would print its progress among the rows.
    let script = "import duckdb, json, sys; duckdb.execute('SET enable_progress_bar = false'); \
                  print(json.dumps(duckdb.execute(sys.argv[1]).fetchall()))";
    run(Command::new(PYTHON).args(["-c", script, query]).current_dir(dir)).expect_code(0).json()
}

#[tokio::test]
async fn duckdb_reads_an_export_and_cannot_change_it_unnoticed() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 12).await;
    let traffic = ledger.start_traffic(&cluster.client, 4);
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    let exported = run(cluster.hopwire(["export", "--json"]).arg(dir)).expect_code(0).json();
    let online = run(&mut cluster.hopwire(["digest", "--at", exported["at"].as_str().unwrap()]));
    drop(cluster);

    let money = "select count(*), sum(balance) from (
        select arg_max((fields->>'balance')::bigint, seq) as balance
        from 'entries/*.parquet' where kind = 'account' group by object)";
    assert_eq!(duckdb(dir, money), json!([[12, 12_000]]));
    let paid = "select count(*), sum((arguments->>'amount')::bigint) from 'transactions/*.parquet'
        where message = 'pay' and outcome = 'committed' and year(time) > 2020";
    let amounts: Vec<_> = ledger.commits().iter().map(|payment| payment.amount).collect();
    assert_eq!(duckdb(dir, paid), json!([[amounts.len(), amounts.iter().sum::<i64>()]]));

    let audit = || run(hopwire(["audit", "--json", "--export"]).arg(dir));
    assert_eq!(audit().expect_code(0).json()["digest"], online.stdout.trim());

    let object = &ledger.accounts[0];
    let hash = || Digest::of(&fs::read(dir.join(ENTRIES)).unwrap()).to_string();
    let sound_hash = hash();
    let forge = format!(
        "create table forged as from '{ENTRIES}';
         update forged set fields = replace(fields, '1000', '9000') where object = '{object}' and seq = 1;
         copy forged to '{ENTRIES}'"
    );
    duckdb(dir, &forge);
    audit().expect_code(1).expect_text("its hash is not the one in the manifest");
    let manifest = fs::read_to_string(dir.join("manifest.json")).unwrap();
    fs::write(dir.join("manifest.json"), manifest.replace(&sound_hash, &hash())).unwrap();
    let finding = audit().expect_code(6).expect_text("`fields`").json()["findings"][0].take();
    assert_eq!(json!([finding["object"], finding["seq"]]), json!([object, 1]));
}

/// A small export, and the digest that an auditor has kept of it.
struct Original {
    scratch: TempDir,
    dir: PathBuf,
    kept: String,
}

impl Original {
    async fn make() -> Self {
        let cluster = TestCluster::start().await;
        cluster.commit("account:alice", "open", json!({"balance": 100, "position": 7000})).await;
        cluster.commit("account:bob", "open", json!({"balance": 0})).await;
        cluster.commit("account:alice", "pay", json!({"to": "account:bob", "amount": 30})).await;
        cluster.commit("account:bob", "statement", json!({})).await;
        assert!(cluster.client.send("account:nobody", "statement", &json!({})).await.is_settled());
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("original");
        run(cluster.hopwire(["export"]).arg(&dir)).expect_code(0);
        let kept = digest_of(&dir).unwrap();
        Self { scratch, dir, kept }
    }

    fn copy(&self, name: &str) -> PathBuf {
        let copy = self.scratch.path().join(name);
        copy_dir(&self.dir, &copy);
        copy
    }

    fn audit(&self, dir: &Path, flags: &[&str]) -> Ran {
        let mut audit = hopwire(["audit", "--sum", "account.balance", "--against", &self.kept]);
        run(audit.args(flags).arg("--export").arg(dir))
    }

    /// Tallyhall with an account's two tallies under each other's names, and its hash.
    fn module_with_tallies_swapped(&self) -> (Vec<u8>, Digest) {
        let [balance, position] =
            ["balance", "position"].map(|name| format!(r#"{{"name":"{name}","type":"tally"}}"#));
        let (was, is) = (format!("{balance},{position}"), format!("{position},{balance}"));
        let mut module = hopwire_local::TALLYHALL.to_vec();
        let place = module.windows(was.len()).position(|bytes| bytes == was.as_bytes()).unwrap();
        module[place..][..is.len()].copy_from_slice(is.as_bytes());
        let hash = Digest::of(&module);
        (module, hash)
    }
}

fn digest_of(dir: &Path) -> hopwire_audit::Result<String> {
    let mut export = Export::open(dir, None)?;
    let end = export.end();
    Ok(ClusterDigest::of(&mut export, end, &mut |_| ControlFlow::Continue(()))?
        .line(&Default::default()))
}

fn replace_in_manifest(dir: &Path, old: &str, new: &str) {
    let manifest = fs::read_to_string(dir.join(MANIFEST)).unwrap();
    assert!(manifest.contains(old));
    fs::write(dir.join(MANIFEST), manifest.replacen(old, new, 1)).unwrap();
}

/// Changes a file, and makes its hash in the manifest good.
fn tamper(dir: &Path, file: &str, change: impl FnOnce(&Path)) {
    let hash = || Digest::of(&fs::read(dir.join(file)).unwrap()).to_string();
    let before = hash();
    change(&dir.join(file));
    replace_in_manifest(dir, &before, &hash());
}

#[tokio::test]
async fn a_change_to_any_column_is_caught_and_the_column_named() {
    let original = Original::make().await;
    for file in [TRANSACTIONS, ENTRIES] {
        let columns = duckdb(&original.dir, &format!("describe from '{file}'"));
        for column in columns.as_array().unwrap() {
            let (name, sort) = (column[0].as_str().unwrap(), column[1].as_str().unwrap());
            let changed = match sort {
                "VARCHAR" => format!("{name} || '0'"),
                "BIGINT" => format!("{name} + 1"),
                "BLOB" => format!("{name} || '0'::blob"),
                _ => format!("{name} + interval 1 day"),
            };
            let dir = original.copy(&format!("{}-{name}", file.len()));
            // DuckDB reads times to the microsecond, so it changes those whatever it is asked.
            let forge = format!(
                "create table forged as select * replace ({changed} as {name}) from '{file}';
                 copy forged to '{file}'"
            );
            tamper(&dir, file, |_| drop(duckdb(&dir, &forge)));
            original.audit(&dir, &[]).expect_code(6).expect_text(&format!("`{name}`"));
        }
    }
}

#[tokio::test]
async fn no_byte_of_an_export_can_change_and_leave_its_digest_as_it_was() {
    let original = Original::make().await;
    let dir = original.copy("forged");
    let manifest = fs::read(dir.join(MANIFEST)).unwrap();
    for file in [MANIFEST, TRANSACTIONS, ENTRIES] {
        let sound = fs::read(original.dir.join(file)).unwrap();
        // All of them take two minutes.
        for place in (0..sound.len()).step_by(23) {
            let mut forged = sound.clone();
            forged[place] ^= 1 << (place % 3);
            match file {
                MANIFEST => fs::write(dir.join(file), forged).unwrap(),
                _ => tamper(&dir, file, |path| fs::write(path, forged).unwrap()),
            }
            // The Parquet library panics at some malformed pages, which is no digest either.
            let digest = catch_unwind(|| digest_of(&dir).ok()).ok().flatten();
            assert_ne!(digest.as_ref(), Some(&original.kept), "{file}, byte {place}");
            fs::write(dir.join(file), &sound).unwrap();
            fs::write(dir.join(MANIFEST), &manifest).unwrap();
        }
    }
    assert_eq!(digest_of(&dir).unwrap(), original.kept);
}

fn expect_refusal_of_malformed(original: &Original, dir: &Path, file: &str) {
    original.audit(dir, &[]).expect_code(1).expect_text(file).expect_text("malformed");
}

#[tokio::test]
async fn a_file_that_would_crash_the_auditor_or_take_its_memory_is_refused_by_name() {
    let original = Original::make().await;
    // A few kilobytes each: very many rows, and one long value many times.
    let bombs = [
        "null::blob as encoded from range(5e6::int)",
        "repeat('x', 1e6::int)::blob as encoded from range(1200)",
    ];
    for (number, rows) in bombs.iter().enumerate() {
        let dir = original.copy(&format!("bomb-{number}"));
        let options = "compression snappy, string_dictionary_page_size_limit 10000000";
        let query = format!("copy (select {rows}) to '{ENTRIES}' ({options})");
        tamper(&dir, ENTRIES, |_| drop(duckdb(&dir, &query)));
        expect_refusal_of_malformed(&original, &dir, ENTRIES);
    }

    let (dir, sound) = (original.copy("panic"), fs::read(original.dir.join(ENTRIES)).unwrap());
    let panics = |place: &usize| {
        let mut forged = sound.clone();
        forged[*place] ^= 0x7e;
        tamper(&dir, ENTRIES, |path| fs::write(path, forged).unwrap());
        catch_unwind(|| drop(digest_of(&dir))).is_err()
    };
    (0..sound.len()).find(panics).expect("the Parquet library no longer panics");
    expect_refusal_of_malformed(&original, &dir, ENTRIES);
}

#[tokio::test]
async fn an_export_with_anything_added_is_refused() {
    let original = Original::make().await;
    let work = original.scratch.path().join("work");
    let nightly = ["--work", work.to_str().unwrap()];
    original.audit(&original.dir, &nightly).expect_code(0);
    let refuse = |name, reason, forge: &dyn Fn(&Path)| {
        let dir = original.copy(name);
        forge(&dir);
        original.audit(&dir, &[]).expect_code(6).expect_text(reason);
        original.audit(&dir, &nightly).expect_code(1).expect_text(reason);
        run(hopwire(["digest", "--export"]).arg(&dir)).expect_code(1).expect_text(reason);
    };
    let (stray, rewritten) = ("not one of the export's own files", "not as an export writes it");

    for (name, file) in [("beside", "more.parquet"), ("among", "entries/part-0.parquet")] {
        refuse(name, stray, &|dir| fs::hard_link(dir.join(ENTRIES), dir.join(file)).unwrap());
    }
    refuse("link", stray, &|dir| {
        fs::remove_file(dir.join(ENTRIES)).unwrap();
        std::os::unix::fs::symlink(original.dir.join(ENTRIES), dir.join(ENTRIES)).unwrap();
    });
    refuse("remark", rewritten, &|dir| replace_in_manifest(dir, "{", r#"{"balance": 1000,"#));
    refuse("part before zero", rewritten, &|dir| {
        for file in [TRANSACTIONS, ENTRIES] {
            fs::copy(dir.join(file), dir.join(file.replace("0.", "1."))).unwrap();
        }
        let void = json!({"through": "0".repeat(32), "transactions": "", "entries": ""});
        replace_in_manifest(dir, r#""parts": ["#, &format!(r#""parts": [{void},"#));
    });
    refuse("module that never ran", stray, &|dir| {
        let (module, hash) = original.module_with_tallies_swapped();
        fs::write(dir.join(format!("programs/{hash}.wasm")), module).unwrap();
        replace_in_manifest(dir, "\n  ],", &format!(",\n    \"{hash}\"\n  ],"));
    });
    refuse("same rows, other metadata", rewritten, &|dir| {
        let query = format!("create table same as from '{ENTRIES}'; copy same to '{ENTRIES}'");
        tamper(dir, ENTRIES, |_| drop(duckdb(dir, &query)));
    });
}

#[tokio::test]
async fn a_version_that_runs_after_a_kept_digest_cannot_rename_what_came_before() {
    let original = Original::make().await;
    let mut books = Books::load(&original.dir);
    let (module, hash) = original.module_with_tallies_swapped();
    books.programs.add(hash, module.into()).unwrap();
    let mut later = books.transactions.last().unwrap().clone();
    books.cut.time = books.cut.time.next();
    (later.id, later.records[0].program) = (books.cut, hash);
    later.records[0].call.key = "later".into();
    books.transactions.push(later);
    let dir = original.scratch.path().join("extended");
    books.export(&dir);

    let shown = "select object, fields from 'entries/*.parquet'";
    assert_eq!(duckdb(&dir, shown), duckdb(&original.dir, shown));
    original.audit(&dir, &[]).expect_code(6).expect_text("disagree on which is account.balance");
    let mut without_sum = hopwire(["audit", "--allow-later", "--against", &original.kept]);
    let ran = run(without_sum.arg("--export").arg(&dir));
    ran.expect_code(0).expect_text("NOT vouch for the 1 transactions");
}

#[tokio::test]
async fn an_export_with_transactions_after_a_kept_digest_is_refused() {
    let original = Original::make().await;
    let mut books = Books::load(&original.dir);
    let kept_cut = books.cut.to_string();
    books.cut.time = books.cut.time.next();
    let idle = original.scratch.path().join("idle");
    books.export(&idle);
    // These are also the bytes of an export from which all later transactions were left out.
    for flags in [&[][..], &["--to", &kept_cut]] {
        original.audit(&idle, flags).expect_code(6).expect_text("after the kept digest's cut");
    }
    original.audit(&idle, &["--allow-later"]).expect_code(0).expect_text("does NOT vouch");

    // Alice's account is opened again, under another name.
    let (mut minted, mallory) = (books.transactions[0].clone(), "account:mallory");
    let record = &mut minted.records[0];
    record.call.object = mallory.parse().unwrap();
    record.appended = [record.call.object.clone()].into_iter().collect();
    (minted.id, minted.entries[0].1.history_id) = (books.cut, books.cut);
    minted.entries[0].0 = record.call.object.clone();
    books.transactions.push(minted);
    books.rechain();
    let dir = original.scratch.path().join("extended");
    books.export(&dir);
    let shown = format!("select count(*) from 'entries/*.parquet' where object = '{mallory}'");
    assert_eq!(duckdb(&dir, &shown), json!([[1]]));

    let work = original.scratch.path().join("work");
    let nightly = ["--work", work.to_str().unwrap()];
    for flags in [&[][..], &["--to", &kept_cut], &nightly, &nightly] {
        original.audit(&dir, flags).expect_code(6).expect_text("after the kept digest's cut");
    }
    original.audit(&dir, &["--allow-later"]).expect_code(0).expect_text("account.balance = 200");
}

#[tokio::test]
async fn every_part_of_a_long_export_is_checked_wherever_the_reading_stops() {
    let original = Original::make().await;
    let mut books = Books::load(&original.dir);
    for transaction in &mut books.transactions[..4] {
        let long = Verdict::Refused { code: "x".repeat(12 << 20).into(), message: String::new() };
        transaction.records[0].verdict = long;
    }
    let dir = original.scratch.path().join("long");
    books.export(&dir);
    let early = books.transactions[0].id.to_string();
    let digest = |flags: &[&str]| run(hopwire(["digest"]).args(flags).arg("--export").arg(&dir));
    digest(&[]).expect_code(0);

    let second = ENTRIES.replace("0.", "1.");
    tamper(&dir, &second, |path| fs::write(path, fs::read(dir.join(ENTRIES)).unwrap()).unwrap());
    digest(&["--to", &early]).expect_code(1).expect_text("belongs in another part");
}

#[tokio::test]
async fn a_work_folder_remembers_a_digest_only_if_it_matched_and_only_at_its_own_cut() {
    let original = Original::make().await;
    let early = Books::load(&original.dir).transactions[1].id.to_string();
    let mut digest = hopwire(["digest", "--to", &early, "--export"]);
    let early = run(digest.arg(&original.dir)).expect_code(0).stdout.trim().to_owned();
    let against = |cut_of: &str, root_of: &str| {
        let [(cut, _), (_, root)] = [cut_of, root_of].map(|line| line.split_once(':').unwrap());
        let mut audit = hopwire(["audit", "--allow-later", "--against", &format!("{cut}:{root}")]);
        audit.arg("--work").arg(original.scratch.path().join("work"));
        run(audit.arg("--export").arg(&original.dir))
    };
    against(&early, &original.kept).expect_code(6);
    against(&early, &original.kept).expect_code(6);
    against(&early, &early).expect_code(0);
    against(&original.kept, &early).expect_code(6);
    against(&original.kept, &original.kept).expect_code(0);
}

#[tokio::test]
async fn a_nightly_sum_goes_on_over_a_day_on_which_its_program_did_not_run() {
    let (cluster, scratch) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let folder = |day: usize| scratch.path().join(day.to_string());
    for (day, (opens, total)) in [(true, 100), (false, 100), (true, 200)].into_iter().enumerate() {
        if opens {
            cluster.commit(&format!("account:a{day}"), "open", json!({"balance": 100})).await;
        }
        let mut export = cluster.hopwire(["export"]);
        if day > 0 {
            export.arg("--after").arg(folder(day - 1));
        }
        run(export.arg(folder(day))).expect_code(0);
        let audit = |sum: &str| {
            let mut audit = hopwire(["audit", "--sum", sum, "--work"]);
            run(audit.arg(scratch.path().join("books")).arg("--export").arg(folder(day)))
        };
        audit("account.balanse").expect_text("not a tally");
        audit("account.balance").expect_code(0).expect_text(&format!("account.balance = {total}"));
    }
}

#[tokio::test]
async fn the_documented_query_leaves_out_objects_that_were_destroyed() {
    let cluster = TestCluster::start().await;
    cluster.commit("account:acme", "open", json!({"balance": 1000})).await;
    cluster.commit("escrow:deal", "open", json!({"cap": 5000})).await;
    cluster
        .commit("account:acme", "deposit", json!({"escrow": "escrow:deal", "amount": 600}))
        .await;
    cluster.commit("escrow:deal", "expire", json!({"refundTo": "account:acme"})).await;
    let scratch = tempfile::tempdir().unwrap();
    run(cluster.hopwire(["export"]).arg(scratch.path().join("q3"))).expect_code(0);

    let page = include_str!("../../../../docs/audit.md").split_once("Every balance").unwrap().1;
    let query = page.split("```").nth(1).unwrap().trim_start_matches("sql");
    assert_eq!(duckdb(scratch.path(), query), json!([["account:acme", 1000]]));
    assert_eq!(duckdb(scratch.path(), &query.replace("'account'", "'escrow'")), json!([]));
}
