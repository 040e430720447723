//! `hopwire send --file`.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{TestCluster, committed, run};
use crate::resends::{await_expiry, shorten_the_retention};
use crate::typescript::built;

fn payment(key: impl ToString, amount: i64) -> String {
    let arguments = json!({"to": "account:b", "amount": amount});
    let send = json!({"object": "account:a", "message": "pay", "arguments": arguments, "key": key.to_string()});
    format!("{send}\r\n")
}

#[tokio::test]
async fn a_file_is_applied_once_however_often_it_is_sent_and_not_at_all_if_it_is_cut_short() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:a", "open", json!({"balance": 1_000_000})).await;
    cluster.commit("account:b", "open", json!({"balance": 0})).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let send = |text: &str, flags: &[&str]| {
        fs::write(&file, text).unwrap();
        run(cluster.hopwire(["send", "--patience", "90s", "--file"]).arg(file.path()).args(flags))
    };
    let payments = String::from_iter((1..=1_200).map(|key| payment(key, 1)));

    send(&payments[..payments.len() - 9], &[]).expect_code(2).expect_text("line 1200");
    assert_eq!(cluster.field("account:b", "balance").await, 0);

    send(&format!("\u{feff}{payments}"), &[]).expect_code(0).expect_text("1200 committed");
    let again = send(&(payments + &payment("dear", 2_000_000)), &["--json"]).expect_code(3);
    let answers = again.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let told = answers.map(|it| json!([it["line"], it["outcome"], it["from_receipt"]]));
    let expected = (1..=1_200).map(|line| json!([line, "committed", true]));
    assert!(told.eq(expected.chain([json!([1_201, "refused", false])])));

    let mixed = payment("good", 1).replace("\"amount\":1", "\"amount\":1.0")
        + &payment("bad", 1).replace("pay", "pey");
    send(&mixed, &[]).expect_code(1).expect_text("line 2, account:a, key \"bad\": rejected");
    assert_eq!(cluster.field("account:b", "balance").await, 1_201);
}

/// Much of Europe writes two thousand as `2.000`.
#[tokio::test]
async fn a_point_before_three_zeros_is_not_taken_for_an_empty_fraction() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:a", "open", json!({"balance": 10_000})).await;
    cluster.commit("account:b", "open", json!({"balance": 0})).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let line = |amount: &str| payment(amount, 1).replace(":1}", &format!(":{amount}}}"));
    fs::write(&file, String::from_iter(["10.0", "300.00", "2.000"].map(line))).unwrap();
    run(cluster.hopwire(["send", "--patience=90s", "--file"]).arg(file.path()))
        .expect_code(1)
        .expect_text("key \"2.000\": rejected");
    assert_eq!(cluster.field("account:b", "balance").await, 310);
}

#[tokio::test]
async fn a_file_or_a_chosen_key_that_is_sent_again_after_the_retention_pays_nothing() {
    let cluster = TestCluster::start_small().await;
    shorten_the_retention(&cluster).await;
    cluster.commit("account:a", "open", json!({"balance": 1_000})).await;
    cluster.commit("account:b", "open", json!({"balance": 0})).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let send_file = |text: &str| {
        fs::write(&file, text).unwrap();
        run(cluster.hopwire(["send", "--patience=90s", "--file"]).arg(file.path()))
    };
    let send_all = || {
        // Several lines share a request, and a single line goes alone.
        send_file(&String::from_iter((0..5).map(|key| payment(key, 10)))).expect_code(0);
        send_file(&payment("alone", 5)).expect_code(0);
        let pay = ["send", "account:a", "pay", "to=account:b", "amount=2", "--key=chosen"];
        run(cluster.hopwire(pay).arg("--patience=90s")).expect_code(0);
    };
    send_all();
    // Once this later, dated key has expired, the earlier ones would have expired too.
    let arguments = json!({"to": "account:b", "amount": 1});
    committed(cluster.client.send_with_key("account:a", "pay", &arguments, "dated").await);
    await_expiry(&cluster.client, "account:a", "dated").await;

    send_all();
    send_file(&payment("dated", 1)).expect_code(4).expect_text("this key was used before");
    assert_eq!(cluster.field("account:b", "balance").await, 58);
}

#[tokio::test]
async fn a_check_sends_nothing_and_a_table_runs_once_as_its_json_would() {
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let send = |text: &str, flags: &[&str]| {
        let file = dir.path().join("sends");
        std::fs::write(&file, text).unwrap();
        run(cluster.hopwire(["send", "--patience", "90s", "--file"]).arg(file).args(flags))
    };
    let open =
        r#"{"object": "account:a", "message": "open", "arguments": {"balance": 7}, "key": "k"}"#;
    let faulty = format!("{open}\n{}", open.replace("balance", "balanse").replace(":a", ":b"));
    send(&faulty, &["--check"]).expect_code(2).expect_text("line 2").expect_text("1 well formed");
    let table = "object;message;key;balance\r\naccount:a;open;k;7\r\n";
    send(table, &["--check"]).expect_code(0);
    send(&format!("{table}account:b;open;k;7,5"), &[]).expect_code(2).expect_text("line 3");
    assert_eq!(cluster.client.get("account:a", None).await.unwrap(), None);
    send(table, &[]).expect_code(0);
    assert_eq!(send(open, &["--json"]).expect_code(0).json()["from_receipt"], true);
    assert_eq!(cluster.field("account:a", "balance").await, 7);
}

#[tokio::test]
async fn a_file_that_another_operator_has_sent_is_not_paid_again_and_steers_no_terminal() {
    let cluster = TestCluster::start_small().await;
    cluster.commit("account:a", "open", json!({"balance": 1_000})).await;
    cluster.commit("account:b", "open", json!({"balance": 0})).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let send = |text: &str| {
        fs::write(&file, text).unwrap();
        run(cluster.hopwire(["send", "--patience=90s", "--file"]).arg(file.path()))
    };
    let (olga, arguments) =
        (cluster.client_as("operator", "olga").await, json!({"to": "account:b", "amount": 10}));
    committed(olga.send_with_key("account:a", "pay", &arguments, "wage-2").await);

    let wages = String::from_iter((1..=3).map(|it| payment(format!("wage-{it}"), 10)));
    send(&wages).expect_code(2).expect_text("line 2: the operator \"olga\" has already sent");
    assert_eq!(cluster.field("account:b", "balance").await, 10);
    cluster.commit("account:own", "open", json!({"balance": 10, "firm": "acme"})).await;
    let acme = cluster.client_as("member", "acme").await;
    committed(acme.send_with_key("account:own", "pay", &arguments, "k").await);
    let again =
        json!({"object": "account:own", "message": "pay", "arguments": arguments, "key": "k"});
    send(&again.to_string()).expect_code(2).expect_text("the member \"acme\" has already sent");
    send(&payment("bonus", 1)).expect_code(0);
    send(&payment("bonus", 1)).expect_code(0).expect_text("1 had committed before");

    send(r#"{"\u001b[2J": 1}"#).expect_code(2).expect_text(r"unknown field `\u001b[2J`");
}

#[tokio::test]
async fn a_table_that_is_sent_again_after_a_deployment_gets_its_receipts() {
    let cluster = TestCluster::start_small().await;
    let deploy = async |arguments: &str| {
        let source = format!(
            "import {{ kind, schema, t }} from 'hopwire';
             const db = schema({{ note: kind({{ n: t.i32 }}) }});
             db.kinds.note.create('make', {{ args: {{ {arguments} }} }}, () => ({{ n: 1 }}));"
        );
        let module = built("notes", |dir| fs::write(dir.join("index.ts"), source).unwrap());
        cluster.client.deploy(module).await.unwrap();
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    let send = |rows: &str| {
        fs::write(&file, format!("object,message,key,memo\n{rows}")).unwrap();
        run(cluster.hopwire(["send", "--patience=90s", "--file"]).arg(file.path()))
    };
    let rows = "note:a,make,k,\nnote:b,make,k,rent\n";
    deploy("memo: t.string").await;
    send(rows).expect_code(0);
    deploy("memo: t.optional(t.string)").await;
    send(rows).expect_code(0).expect_text("2 had committed before");
    send("note:b,make,k,\n").expect_code(2).expect_text("key_reused");
    deploy("memo: t.string, currency: t.string").await;
    send(rows).expect_code(0).expect_text("2 had committed before");
    send(&format!("{rows}note:c,make,k,\n")).expect_code(2).expect_text("line 4");
}

#[tokio::test]
async fn a_file_is_sent_to_its_end_though_standard_error_is_full() {
    let (cluster, file) =
        (TestCluster::start_small().await, tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, "object,message,key,balance\naccount:a,open,k,7\n").unwrap();
    let mut send = cluster.hopwire(["send", "--json", "--patience=90s", "--file"]);
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(send.arg(file.path()).stderr(full).output().unwrap().status.code(), Some(0));
}
