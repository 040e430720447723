//! Seeing a program: `show`, `replay`, traps in logs and metrics, costs, dry runs and retired fields.

use std::fs;
use std::path::Path;

use hopwire_client::{Client, Cursor, Method, Outcome, Transaction};
use hopwire_local::Shape;
use hopwire_model::Digest;
use serde_json::{Value, json};

use crate::audits::audit;
use crate::eras::restored_from;
use crate::harness::{Ran, TestCluster, eventually, hopwire, packed, run};
use crate::splitting::split_with;
use crate::typescript::{built, module};

const SOURCE: &str = r#"import { kind, refuse, schema, send, t } from "hopwire";
const db = schema({
  account: kind({ firm: t.owner, iban: t.string, balance: t.tally, seen: t.queue(t.i64) }),
  note: kind({ text: t.string }),
});
const { account, note } = db.kinds;
account.create("open", { args: { firm: t.string } }, (_, { firm }) => ({ firm, iban: "NL91", balance: 100n }));
note.create("write", { args: { length: t.i32 } }, (_, { length }) => ({ text: "x".repeat(length) }));
note.message("tear", {}, (self) => db.destroy(self.id));
const check = account.message("check", { args: { crash: t.bool }, posted: true, returns: t.string }, (self, { crash }) => {
  if (crash) throw new Error("the secret of " + self.id);
  return "fine";
});
account.message("checkLater", { args: { crash: t.bool } }, (self, args) => void send(check, self.id, args));
account.message("pay", { from: "owner", args: { to: t.id("account"), amount: t.i64 } }, (self, { to, amount }) => {
  console.log("paying", amount, Object.keys(self).join());
  if (!self.balance.tryAdd(-amount, { min: 0n })) refuse("short");
  db.get(to).balance.add(amount);
  self.seen.push(amount);
  send(check, to, { crash: false });
});
account.message("recall", { args: { at: t.string }, returns: t.i64 }, (self, { at }) => db.at(at, self.id)!.balance.value);
"#;
const PAYER: &str = "account:main@acme";
const PAYEE: &str = "account:main@bolt";

fn version(changes: &[(&str, &str)]) -> Vec<u8> {
    let source = changes.iter().fold(SOURCE.to_owned(), |source, (was, now)| {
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
    cluster
}

fn ask(cluster: &TestCluster, line: &[&str]) -> Ran {
    run(cluster.hopwire(line).args(["--patience", "90s"]))
}

fn saved(dir: &Path, module: &[u8]) -> String {
    let file = dir.join(Digest::of(module).to_string());
    fs::write(&file, module).unwrap();
    file.display().to_string()
}

fn refusal_id(outcome: Outcome) -> String {
    let Outcome::Refused(refused) = outcome else { panic!("{outcome}") };
    refused.history_id
}

async fn all_transactions(client: &Client) -> Vec<Transaction> {
    let (at, mut all, mut after) = (client.now().await.unwrap(), Vec::new(), None);
    loop {
        let cursor = Cursor { after: after.as_deref(), limit: None, at: Some(&at) };
        let page = client.feed(cursor).await.unwrap();
        all.extend(page.transactions);
        if page.caught_up {
            return all;
        }
        after = Some(page.next);
    }
}

async fn await_letters(cluster: &TestCluster, left: usize) {
    eventually("letters to be delivered or refused", async || {
        let letters = cluster.client.list("letter", Cursor::default()).await.unwrap().objects;
        (letters.len() == left && letters.iter().all(|it| it.fields["refused"] != "")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn every_transaction_is_shown_and_replayed_after_a_split_a_rollback_and_a_restore() {
    let with_fee = [
        ("add(amount);", "add(amount - 1n);"),
        ("args: { to:", "args: { fee: t.i32.default(1), to:"),
    ];
    let (first, second, dir) = (version(&[]), version(&with_fee), tempfile::tempdir().unwrap());
    let cluster = with_accounts(first.clone()).await;
    let payment = |amount| json!({"to": PAYEE, "amount": amount});
    let paid = cluster.commit(PAYER, "pay", payment(30)).await.history_id;
    let short = refusal_id(cluster.client.send(PAYER, "pay", &payment(71)).await);
    cluster.commit("note:a", "write", json!({"length": 100_000})).await;
    cluster.commit("note:a", "tear", json!({})).await;
    assert_eq!(
        cluster.client.send("note:a", "write", &json!({"length": 1})).await.code(),
        Some("destroyed")
    );
    cluster.commit(PAYER, "checkLater", json!({"crash": true})).await;
    split_with(&cluster, cluster.client.owner(PAYER).await.unwrap(), &[]).await;
    cluster.client.deploy(second.clone()).await.unwrap();
    cluster.commit(PAYER, "pay", payment(5)).await;
    cluster.client.roll_back(&Digest::of(&first).to_string(), false).await.unwrap();
    await_letters(&cluster, 1).await;

    let restored = restored_from(&cluster).await;
    let abandoned = cluster.commit(PAYER, "pay", payment(1)).await.history_id;
    drop(cluster);
    restored.commit(PAYER, "recall", json!({"at": paid})).await;
    let all = all_transactions(&restored.client).await;
    assert!(all.len() >= 13, "{}", all.len());
    for transaction in all {
        let id = transaction.history_id.parse().unwrap();
        assert_eq!(
            hopwire_audit::show(&restored.client, id).await.unwrap().as_ref(),
            Some(&transaction)
        );
        let replayed = hopwire_audit::replay(&restored.client, id, None).await.unwrap().unwrap();
        assert_eq!(json!(replayed.differences), json!([]), "{transaction:?}");
        assert_eq!(json!(replayed)["outcome"], transaction.outcome);
        assert_eq!(replayed.outcome.entries.len(), transaction.entries.len());
    }

    ask(&restored, &["show", &paid])
        .expect_code(0)
        .expect_text("amount=30")
        .expect_text("balance=130");
    ask(&restored, &["show", &short]).expect_code(0).expect_text("refused short");
    let too_much = ["send", PAYER, "pay", &format!("to={PAYEE}"), "amount=999", "--key", "k"];
    let refusal = ask(&restored, &[&too_much[..], &["--json"]].concat()).expect_code(3).json();
    ask(&restored, &too_much).expect_code(3).expect_text(refusal["history_id"].as_str().unwrap());
    ask(&restored, &["replay", &paid])
        .expect_code(0)
        .expect_text("| paying 30n")
        .expect_text("just what");
    let other = ask(&restored, &["replay", &paid, "--json", "--with", &saved(dir.path(), &second)]);
    let difference = json!({"object": PAYEE, "name": "balance", "recorded": 130, "replayed": 129});
    assert_eq!(other.expect_code(0).json()["differences"], json!([difference]));

    let member = restored.client_as("member", "acme").await;
    let own = format!("/v1/objects/{PAYER}?encoded=true");
    assert_eq!(member.request(Method::GET, &own, None, "").await.unwrap().status, 403);
    let (url, now) = (restored.address_of("east-1").url, restored.client.now().await.unwrap());
    for (role, code) in [("member", 2), ("auditor", 0)] {
        let token =
            restored.client.issue_tokens(role, &["acme"], None).await.unwrap().remove(0).token;
        for verb in ["show", "replay"] {
            let line = [verb, &paid, "--url", &url, "--token", &token, "--patience", "90s"];
            run(&mut hopwire(line)).expect_code(code);
        }
    }
    for verb in ["show", "replay"] {
        ask(&restored, &[verb, &now]).expect_code(3).expect_text("no transaction");
        ask(&restored, &[verb, &abandoned]).expect_text("abandoned_history");
    }
}

/// The sum over all nodes of one series.
async fn count(cluster: &TestCluster, series: &str) -> u64 {
    let mut sum = 0;
    for name in cluster.names() {
        let metrics = cluster.client_of(&name).metrics().await.unwrap();
        let counts = metrics.lines().filter_map(|line| line.strip_prefix(series));
        sum += counts.map(|count| count.trim().parse::<u64>().unwrap()).sum::<u64>();
    }
    sum
}

#[tokio::test]
async fn a_trap_is_counted_once_and_logged_without_its_text_also_in_a_letter() {
    let cluster = with_accounts(version(&[])).await;
    let send =
        async || cluster.client.send_with_key(PAYER, "check", &json!({"crash": true}), "k").await;
    let trapped = refusal_id(send().await);
    assert_eq!(refusal_id(send().await), trapped);
    for crash in [false, true] {
        cluster.commit(PAYER, "checkLater", json!({"crash": crash})).await;
    }
    await_letters(&cluster, 1).await;
    let logs = || cluster.names().iter().map(|name| cluster.log_of(name)).collect::<String>();
    eventually("both traps to be logged", async || {
        (logs().matches("index.ts:11").count() >= 2).then_some(())
    })
    .await;
    assert!(logs().contains(&trapped) && !logs().contains("secret of"));
    let series = |message, code| {
        format!(r#"hopwire_messages_total{{kind="account",message="{message}",code="{code}"}}"#)
    };
    for (series, expected) in [
        (series("check", "trapped"), 2),
        (series("check", "fine"), 0),
        (series("checkLater", ""), 2),
        ("hopwire_traps_total".into(), 2),
    ] {
        assert_eq!(count(&cluster, &series).await, expected, "{series}");
    }
    ask(&cluster, &["replay", &trapped])
        .expect_code(0)
        .expect_text("index.ts:11: Error: the secret of");
}

#[tokio::test]
async fn a_dry_run_changes_nothing_and_a_retired_field_keeps_its_value_through_a_rollback() {
    let no_iban = ("iban: \"NL91\", ", "");
    let (first, dir) = (version(&[]), tempfile::tempdir().unwrap());
    let dropped = version(&[("iban: t.string, ", ""), no_iban]);
    let retired = version(&[("iban: t.string", "iban: t.retired(t.string)"), no_iban]);
    let cluster = with_accounts(first.clone()).await;
    let [dropped, retired] = [dropped, retired].map(|module| saved(dir.path(), &module));
    ask(&cluster, &["deploy", "--check", &dropped])
        .expect_code(2)
        .expect_text("account.iban was removed");
    ask(&cluster, &["deploy", "--check", &retired]).expect_code(0).expect_text("can be deployed");
    assert_eq!(cluster.client.modules().await.unwrap().len(), 1);

    ask(&cluster, &["deploy", &retired]).expect_code(0);
    let newcomer = "account:main@cork";
    cluster.commit(newcomer, "open", json!({"firm": "cork"})).await;
    let paid = cluster.commit(PAYER, "pay", json!({"to": newcomer, "amount": 1})).await.history_id;
    let logs = ask(&cluster, &["replay", &paid, "--json"]).expect_code(0).json()["logs"].take();
    assert_eq!(logs, json!(["paying 1n id,firm,balance,seen"]));
    cluster.client.roll_back(&Digest::of(&first).to_string(), false).await.unwrap();
    cluster.commit(newcomer, "pay", json!({"to": PAYER, "amount": 1})).await;
    for (account, iban) in [(PAYER, "NL91"), (newcomer, "")] {
        let fields: Value = cluster.client.get(account, None).await.unwrap().unwrap().fields;
        assert_eq!(fields["iban"], iban);
    }
    audit(&cluster, &[]);
}

#[test]
fn costs_are_shown_for_each_handler_with_a_warning_of_a_large_write() {
    let steps = "test it\nsend account:a open firm=acme\nsend account:a checkLater crash=false\n\
                 send note:a write length=8000\n";
    built("bank", |dir| {
        fs::write(dir.join("index.ts"), SOURCE).unwrap();
        let costs = |steps: &str| {
            fs::write(dir.join("tests/jar.test"), steps).unwrap();
            run(hopwire(["test", "--cost"]).arg(dir)).expect_code(0)
        };
        let small = costs(steps).expect_text("account.check ");
        assert!(!small.stderr.contains("warning"), "{}", small.stderr);
        costs(&format!("{steps}send note:b write length=9000"))
            .expect_text("9003 bytes for note:b");
    });
}

#[tokio::test]
async fn no_command_gives_a_members_text_to_the_terminal_to_obey() {
    let source = r#"const { note } = schema({ note: kind({ text: t.string }) }).kinds;
        note.create("write", { args: { text: t.string } }, (_, given) => given);
        note.message("decline", {}, (self) => refuse("declined", self.text));
        note.query("deny", { returns: t.string }, (self) => refuse("declined", self.text));"#;
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    cluster.client.deploy(module(source)).await.unwrap();
    let obeyed = ['\u{1b}', '\r', '\u{7f}', '\u{9b}', '\u{2028}', '\u{202e}'];
    let text = format!("é{}\ncommitted", String::from_iter(obeyed));
    let id = cluster.commit("note:a", "write", json!({"text": text})).await.history_id;
    let printed = |line: &str| {
        let shown = ask(&cluster, &Vec::from_iter(line.split(' '))).expect_text("é").stdout;
        assert!(!shown.contains(obeyed) && !shown.contains("\ncommitted"), "{line}: {shown:?}");
        shown
    };
    for line in ["get note:a", "history note:a", "list note", "send note:a decline"] {
        printed(line);
    }
    for line in ["query note:a deny".into(), format!("show {id}"), format!("replay {id}")] {
        printed(&line);
    }
    let fed: Transaction = serde_json::from_str(&printed(&format!("feed --at {id}"))).unwrap();
    assert_eq!(fed.arguments["text"], text);
}

#[tokio::test]
async fn another_version_is_not_given_nulls_for_arguments_that_were_not_kept() {
    let [closed, opened] = ["owner", "members"].map(|senders| {
        let annotate = format!(
            "account.message('annotate', {{ from: '{senders}', args: {{ text: t.optional(t.string) }} }},
              (_, {{ text }}) => console.log('given', text?.length));\nconst check ="
        );
        version(&[("const check =", &annotate)])
    });
    let cluster = with_accounts(closed).await;
    let (rival, dir) = (cluster.client_as("member", "bolt").await, tempfile::tempdir().unwrap());
    for (length, code, told) in [(30, 0, "given 30"), (300, 1, "arguments were not kept")] {
        let sent = rival.send(PAYER, "annotate", &json!({"text": "x".repeat(length)})).await;
        let line = ["replay", &refusal_id(sent), "--with", &saved(dir.path(), &opened)];
        ask(&cluster, &line).expect_code(code).expect_text(told);
    }
}
