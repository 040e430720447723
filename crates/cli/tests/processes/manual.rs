//! The manual's blocks of commands, taken from its pages and run in a shell. Each must succeed.

use std::fs;
use std::path::Path;
use std::process::Command;

use hopwire_local::Shape;
use serde_json::json;

use crate::harness::{BINARY, PATIENCE, Ran, TestCluster, packed, run, turn};
use crate::typescript::module;

/// Only adds patience, for a machine that is busy with other tests, and has curl heed the status.
const PRELUDE: &str = r#"
trap 'jobs -p | xargs -r kill -9; wait' EXIT
hopwire() {
  if [[ $1 == node ]]; then
    exec hopwire "$@" --threads 2
  elif [[ $1 == status ]]; then
    SECONDS=0
    until command hopwire "$@"; do ((SECONDS < PATIENCE)); sleep 0.2; done
  elif command hopwire "$@" --help | grep -e '--patience <' >/dev/null; then
    command hopwire "$@" --patience "${PATIENCE}s"
  else
    command hopwire "$@"
  fi
}
curl() { command curl --silent --show-error --fail --noproxy '*' --retry "$PATIENCE" --retry-delay 1 "$@"; }
"#;

/// A page's blocks in one language.
pub fn blocks(page: &str, language: &str) -> Vec<String> {
    let text = fs::read_to_string(Path::new("../..").join(page)).unwrap();
    let fenced = text.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n'));
    let found = Vec::from_iter(fenced.filter(|it| it.0 == language).map(|it| it.1.to_owned()));
    assert!(!found.is_empty(), "{page} has no block of {language}");
    found
}

/// The first block of commands that has these words.
fn block(page: &str, words: &str) -> String {
    let found = blocks(page, "sh").into_iter().find(|block| block.contains(words));
    found.unwrap_or_else(|| panic!("{page} has no block with {words:?}"))
}

fn page(page: &str) -> String {
    blocks(page, "sh").concat()
}

/// Runs them in one shell, in `folder`.
fn follow(folder: &Path, steps: &[String]) -> Ran {
    let tools = Path::new(BINARY).parent().unwrap().display();
    run(Command::new("bash")
        .args(["-euxo", "pipefail", "-c", &format!("{PRELUDE}{}", steps.join("\n"))])
        .current_dir(folder)
        .env("PATH", format!("{tools}:{}", std::env::var("PATH").unwrap()))
        .env("PATIENCE", PATIENCE.as_secs().to_string())
        .env("HOPWIRE_CACHE", env!("CARGO_TARGET_TMPDIR"))
        .env_remove("HOPWIRE_CA"))
    .expect_code(0)
}

/// As `hopwire dev` prints them.
fn variables(cluster: &TestCluster) -> String {
    let manifest = cluster.manifest();
    let urls = Vec::from_iter(manifest.nodes.into_iter().map(|node| node.url)).join(",");
    format!("export HOPWIRE_URL={urls} HOPWIRE_TOKEN={}", manifest.token)
}

#[tokio::test]
async fn the_pages_for_callers_and_auditors_can_be_followed() {
    let (cluster, folder) =
        (TestCluster::start_shaped(packed(2)).await, tempfile::tempdir().unwrap());
    fs::write(folder.path().join("sends.jsonl"), &blocks("docs/many-sends.md", "json")[0]).unwrap();
    let token = cluster.client.issue_tokens("member", &["bolt"], None).await.unwrap().remove(0);
    let steps = [
        variables(&cluster),
        block("README.md", "account:acme pay"),
        page("programs/tallyhall/README.md"),
        page("docs/api.md"),
        page("docs/many-sends.md"),
        // The account did not exist on that day, which has an exit code of its own.
        page("docs/audit.md")
            .replace("acme --at 2026-01-09", "acme --at 2026-01-09 || (($? == 3))"),
        page("docs/quotas.md"),
        block("docs/threat-model.md", "token issue")
            .replace(" ID", &format!(" {}", token.about.id)),
        block("docs/operating.md", "hopwire switch"),
    ];
    follow(folder.path(), &steps).expect_text("account.balance+escrow.balance = 1100");
    // Two pages send invoice-17, of 250, and one sends invoice-19, of 50.
    assert_eq!(cluster.field("account:bolt", "balance").await, 300);
}

#[tokio::test]
async fn the_index_and_the_query_that_the_pages_declare_can_be_read_as_they_show() {
    const SDK: &str = "sdk/typescript/README.md";
    let trade = &blocks("docs/indexes.md", "ts")[0];
    let query = blocks(SDK, "ts").into_iter().find(|block| block.contains(".query(")).unwrap();
    let program = module(&format!(
        "const db = schema({{ {trade} account: kind({{ firm: t.owner, balance: t.tally }}) }});
        const {{ account, trade }} = db.kinds;
        account.create('start', {{}}, () => ({{ firm: 'acme', balance: 123456789n }}));
        trade.create('book', {{}}, () => ({{ parties: ['acme'], status: 'unsettled' as const, bookedAt: new Date('2030-01-01') }}));
        {query}"
    ));
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    cluster.client.deploy(program).await.unwrap();
    cluster.commit("account:main@acme", "start", json!({})).await;
    cluster.commit("trade:first", "book", json!({})).await;
    let steps = [
        variables(&cluster),
        // It never ends. `indexes.rs` runs it.
        page("docs/indexes.md").replace("hopwire watch", "# "),
        block(SDK, "hopwire query"),
    ];
    follow(tempfile::tempdir().unwrap().path(), &steps)
        .expect_text("trade:first")
        .expect_text("123456789");
}

#[tokio::test]
async fn the_pages_for_operators_found_a_cluster_and_restore_it() {
    let (_turn, folder) = (turn().await, tempfile::tempdir().unwrap());
    let programs = fs::canonicalize("../../programs").unwrap();
    std::os::unix::fs::symlink(programs, folder.path().join("programs")).unwrap();
    // Each machine is an address on loopback, where TLS has to be asked for.
    let [low, high, ..] = std::process::id().to_le_bytes();
    let network = format!("=127.{}.{low}.", 1 + high % 64);
    let init = block("docs/operating.md", "hopwire init").replace("=10.0.0.", &network);
    assert_eq!(init.matches('=').count(), init.matches(&network).count(), "a host is off loopback");
    let node = block("docs/operating.md", "hopwire node").replace("ams-1", "$name");
    let in_folder = |words| block("docs/recovery.md", words).replace(" /mnt/backup/", " ");
    let steps = [
        init.replace("hopwire init", "hopwire init --tls"),
        format!("for name in $(ls cluster/nodes); do (cd cluster; {node}) & done"),
        block("docs/operating.md", "hopwire deploy"),
        "hopwire send account:acme open balance=1000 --cluster cluster".into(),
        block("docs/watching.md", "token issue monitor"),
        page("docs/time.md"),
        in_folder("backup --to /mnt").replace(" --follow", ""),
        block("docs/recovery.md", "hopwire halt"),
        "jobs -p | xargs kill -9; wait; mv cluster/nodes saved; cp cluster/cluster.toml saved"
            .into(),
        in_folder("restore --from /mnt"),
    ];
    follow(folder.path(), &steps);
    assert_eq!(fs::read_dir(folder.path().join("restored/nodes")).unwrap().count(), 6);
}
