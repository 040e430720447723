//! An export is plain Parquet, and what SQL shows of it is what the audit proves.

use std::fs;
use std::path::Path;
use std::process::Command;

use hopwire_model::Digest;
use serde_json::{Value, json};

use crate::harness::{PYTHON, TestCluster, hopwire, run};
use crate::ledger::Ledger;

const ENTRIES: &str = "entries/part-000000.parquet";

fn duckdb(dir: &Path, query: &str) -> Value {
    assert!(Path::new(PYTHON).exists(), "this test needs DuckDB; scripts/test installs it");
    let script =
        "import duckdb, json, sys; print(json.dumps(duckdb.execute(sys.argv[1]).fetchall()))";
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
