//! Statements, of the manual's recipe: where they meet rivals, splits, rollbacks and restores.

use std::fs;

use futures_util::future::join_all;
use hopwire_client::{Client, Cursor, Line, StatementEntry, StatementPart};
use hopwire_local::Shape;
use hopwire_model::Digest;
use serde_json::{Value, json};

use crate::audits::audit;
use crate::eras::restored_from;
use crate::harness::{TestCluster, committed, packed, run};
use crate::manual::blocks;
use crate::splitting::split_with;
use crate::typescript::built;

const PAYER: &str = "account:main@acme";
/// It has no home, so its memos have one that is made from its id.
const PAYEE: &str = "account:bolt";
const MORE: &str = r#"
account.message("give", { args: { firm: t.string } }, (self, { firm }) => void (self.firm = firm));
account.message("note", { args: { length: t.i32 } }, (self, { length }) => void (self.note = "x".repeat(length)));
account.message("mint", { issues: ["money"] }, (self) => {
  self.available.add(7n);
  post(self, "available", 1n, { ref: "now" });
  void Promise.resolve().then(() => {}).then(() => post(self, "available", 2n, { ref: "later" }));
});
"#;

fn version(changes: &[(&str, &str)]) -> Vec<u8> {
    let recipe =
        blocks("docs/recipes.md", "ts").into_iter().find(|it| it.contains("post(")).unwrap();
    let noted = [("t.owner,", "t.owner, note: t.string.default(''),")];
    let source = noted.iter().chain(changes).fold(recipe + MORE, |source, (was, now)| {
        assert!(source.contains(was), "{was}");
        source.replace(was, now)
    });
    built("bank", |dir| fs::write(dir.join("index.ts"), source).unwrap())
}

async fn with_accounts(module: Vec<u8>) -> TestCluster {
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(2) }).await;
    cluster.client.deploy(module).await.unwrap();
    cluster.commit(PAYER, "open", json!({"firm": "acme"})).await;
    cluster.commit(PAYEE, "open", json!({"firm": "bolt"})).await;
    cluster.commit(PAYER, "deposit", json!({"amount": 1_000_000})).await;
    cluster
}

fn payment(amount: i64) -> Value {
    json!({"to": PAYEE, "amount": amount, "ref": format!("invoice-{amount}")})
}

/// It is the same in either order, and in pages of any length.
async fn statement(client: &Client, object: &str) -> Vec<StatementEntry> {
    let rising = client.statement(object, StatementPart::default()).await.unwrap();
    let mut part = StatementPart { descending: true, ..StatementPart::default() };
    assert!(client.statement(object, part).await.unwrap().iter().rev().eq(&rising));
    let mut falling = Vec::<StatementEntry>::new();
    loop {
        (part.limit, part.before) = (Some(3), falling.last().map(|it| it.entry.seq));
        let page = client.statement_page(object, part).await.unwrap().entries;
        assert!(page.len() <= 3);
        if page.is_empty() {
            break;
        }
        falling.extend(page);
    }
    assert!(falling.iter().rev().eq(&rising));
    rising
}

fn lines_of(entries: Vec<StatementEntry>) -> Vec<Line> {
    entries.into_iter().flat_map(|entry| entry.lines.unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lines_add_up_to_the_balance_through_a_deployment_a_split_a_rollback_and_a_restore() {
    let plain = "const post = (to: Stored<typeof db, 'account'>, _: string, amount: bigint, _more: object) =>
        (to.available.add(amount), true);\nconst { account }";
    let first =
        version(&[(" post,", ""), (", { statements: true }", ""), ("const { account }", plain)]);
    let cluster = with_accounts(first.clone()).await;
    cluster.commit(PAYER, "pay", payment(1)).await;
    cluster.client.deploy(version(&[])).await.unwrap();
    let pay_at_once = async |amounts: std::ops::Range<i64>| {
        join_all(amounts.map(|amount| cluster.commit(PAYER, "pay", payment(amount)))).await;
    };
    pay_at_once(10..30).await;
    let memos = cluster.client.programs().await.unwrap()["programs"][0]["kinds"][0]["memos"].take();
    let memo = format!("{}:x@account.bolt", memos.as_str().unwrap());
    let controller = cluster.client.owner(&memo).await.unwrap();
    tokio::join!(pay_at_once(30..50), split_with(&cluster, controller, &[]));
    let many = Vec::from_iter((100..400).map(payment));
    cluster.commit(PAYER, "payAll", json!({"payments": many})).await;
    // A neighbour's memos then fill whole pages of a scan.
    let neighbour = "account:other@account.bolt";
    cluster.commit(neighbour, "open", json!({"firm": "cork"})).await;
    cluster.commit(neighbour, "deposit", json!({"amount": 1})).await;
    let long = json!({"to": neighbour, "amount": 1, "ref": "x".repeat(256)});
    cluster.commit(neighbour, "payAll", json!({"payments": vec![long; 1000]})).await;
    cluster.client.roll_back(&Digest::of(&first).to_string(), false).await.unwrap();
    cluster.commit(PAYER, "pay", payment(2)).await;
    let restored = restored_from(&cluster).await;
    drop(cluster);

    let lines = lines_of(statement(&restored.client_as("member", "bolt").await, PAYEE).await);
    let mut balance = 0;
    for Line { amount, balance: after, message, counterparty, reference, .. } in &lines {
        balance += amount;
        assert_eq!(*after, balance);
        let handler = if *amount < 100 { "pay" } else { "payAll" };
        let posted = [handler.into(), PAYER.into(), format!("invoice-{amount}")];
        let expected = posted.map(|text: String| (*amount >= 10).then_some(text));
        assert_eq!([message, counterparty, reference], expected.each_ref());
    }
    assert_eq!((lines.len(), balance), (342, restored.field(PAYEE, "available").await.into()));
    assert!(lines[41..341].iter().map(|line| line.amount).eq(100..400));
    let shown =
        run(&mut restored.hopwire(["history", PAYER, "--desc", "--changes", "--limit", "2"]));
    let shown = shown.expect_code(0).stdout;
    let row = Vec::from_iter(shown.lines().nth(2).unwrap().split_whitespace().skip(3).take(5));
    assert_eq!(row, ["-399", &(1_000_002 - balance).to_string(), "payAll", PAYEE, "invoice-399"]);
    audit(&restored, &[]);
}

#[tokio::test]
async fn a_member_sees_the_lines_of_its_own_time_and_no_earlier_balance() {
    let cluster = with_accounts(version(&[])).await;
    let [acme, bolt, cork] = [
        cluster.client_as("member", "acme").await,
        cluster.client_as("member", "bolt").await,
        cluster.client_as("member", "cork").await,
    ];
    // The large entries make pages end early.
    for (amount, firm, length) in [(1, "cork", 200_000), (2, "bolt", 200_001), (3, "cork", 0)] {
        for _ in 0..4 {
            committed(acme.send(PAYER, "pay", &payment(amount)).await);
        }
        cluster.commit(PAYEE, "note", json!({"length": length})).await;
        cluster.commit(PAYEE, "give", json!({"firm": firm})).await;
    }
    cluster.commit(PAYEE, "mint", json!({})).await;
    let amounts = |entries: Vec<StatementEntry>| {
        let amounts = |lines: Vec<Line>| Vec::from_iter(lines.iter().map(|line| line.amount));
        json!(Vec::from_iter(entries.into_iter().map(|entry| entry.lines.map(amounts))))
    };
    let expected = json!([null, [2], [2], [2], [2], [], null, [1, 2, 7]]);
    assert_eq!(amounts(statement(&cork, PAYEE).await), expected);
    assert_eq!(lines_of(statement(&cluster.client, PAYEE).await).len(), 15);
    for (rival, object) in [(&bolt, PAYEE), (&acme, PAYEE), (&acme, "account:unused")] {
        assert_eq!(statement(rival, object).await, []);
    }
    let kind = cluster.client.programs().await.unwrap()["programs"][0]["kinds"][1]["name"].take();
    let memo = cluster.client.list(kind.as_str().unwrap(), Cursor::default()).await.unwrap();
    assert_eq!(acme.get(&memo.objects[0].id, None).await.unwrap(), None);

    let long = json!({"to": PAYEE, "amount": 1, "ref": "x".repeat(257)});
    assert_eq!(acme.send(PAYER, "pay", &long).await.code(), Some("too_large"));
    let sly = json!({"to": PAYEE, "amount": 1, "ref": "a\n\u{1b}[2J"});
    committed(acme.send(PAYER, "pay", &sly).await);
    run(&mut cluster.hopwire(["history", PAYEE, "--changes"])).expect_text(r"a\n\u{1b}[2J");
    let newest = run(&mut cluster.hopwire(["history", PAYEE, "--desc", "--json"])).expect_code(0);
    assert_eq!(newest.json()["entries"][0]["seq"], 21);
}

#[tokio::test]
async fn an_opening_balance_comes_first_and_no_overdraft_is_shown_that_plain_adds_covered() {
    let more = r#"account.message("move", { args: { id: t.id("account"), opening: t.optional(t.i64), posted: t.i64, added: t.i64 }, issues: ["money"] }, (_, it) => {
          const moved = it.opening === null ? db.get(it.id) : db.create(it.id, { firm: "", available: it.opening });
          moved.available.add(it.added);
          post(moved, "available", it.posted, {});
        });
        const payment ="#;
    let cluster = with_accounts(version(&[("const payment =", more)])).await;
    for (id, opening, posted, added, balances) in [
        ("account:a", Some(100), -30, 0, [100, 70]),
        ("account:b", Some(100), 5, 0, [100, 105]),
        ("account:c", Some(0), 100, -30, [100, 70]),
        ("account:a", None, -90, 50, [120, 30]),
        ("account:a", None, -10, 50, [20, 70]),
    ] {
        let moved = json!({"id": id, "opening": opening, "posted": posted, "added": added});
        cluster.commit(PAYER, "move", moved.clone()).await;
        let lines = statement(&cluster.client, id).await.pop().unwrap().lines.unwrap();
        assert_eq!(Vec::from_iter(lines.iter().map(|line| line.balance)), balances, "{moved}");
    }
}
