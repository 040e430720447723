//! Messages that programs send.

use std::process::{Command, Stdio};
use std::time::Duration;

use futures_util::future::join_all;
use hopwire_check::probe::{MODULE, OPEN, RUN};
use hopwire_client::{Client, Method, Outcome};
use hopwire_local::{Layout, Shape};
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{PYTHON, TestCluster, committed, compile, eventually, run};
use crate::members::client_for;

/// Cluster time in milliseconds, which a history identifier begins with in nanoseconds.
pub fn time_of(history_id: &str) -> u64 {
    u64::from_str_radix(&history_id[..16], 16).unwrap() / 1_000_000
}

async fn expire_at(firm: &Client, escrow: &str, time: u64, refund_to: &str) -> String {
    let arguments = json!({"time": time, "refundTo": refund_to});
    committed(firm.send(escrow, "expireAt", &arguments).await).result.as_str().unwrap().into()
}

pub async fn until_gone(client: &Client, object: &str) {
    eventually(object, async || client.get(object, None).await.unwrap().is_none().then_some(()))
        .await;
}

#[tokio::test]
async fn letters_arrive_once_and_in_order_while_the_leaders_of_both_ends_are_killed() {
    let cluster = TestCluster::start().await;
    cluster.client.deploy(MODULE).await.unwrap();
    let (from, to) = (cluster.id_on(0, "cell:from").await, cluster.id_on(1, "cell:to").await);
    for cell in [&from, &to] {
        cluster.commit(cell, OPEN, json!({"tag": 0, "steps": []})).await;
    }
    // Ten a transaction, so that there is a backlog when a leader dies.
    let steps = vec![format!("post {to} now append {to}"); 10];
    let mut sent = Vec::new();
    for tag in 1..=12 {
        let result = cluster.commit(&from, RUN, json!({"tag": tag, "steps": steps})).await.result;
        sent.extend_from_slice(&result.as_array().unwrap()[1 + steps.len()..]);
        if let 4 | 8 = tag {
            cluster.kill(&cluster.leader_of(Some(tag / 4 - 1)).await).unwrap();
        }
    }
    until_gone(&cluster.client, sent.last().and_then(Value::as_str).unwrap()).await;
    let history = cluster.client.history(&to, None).await.unwrap();
    let causes: Vec<_> = history[1..].iter().map(|entry| json!(entry.request)).collect();
    assert_eq!(causes, sent);
    assert!(audit(&cluster, &[])["replayed"].as_u64().unwrap() >= 134);
}

#[tokio::test]
async fn only_a_terminal_is_spared_the_letters_beyond_the_first_thousand() {
    let cluster = TestCluster::start().await;
    cluster.client.deploy(MODULE).await.unwrap();
    cluster.commit("cell:own", OPEN, json!({"tag": 0, "steps": []})).await;
    let steps = vec!["post cell:own 3600000 read cell:own"; 101];
    for tag in 1..=10 {
        cluster.commit("cell:own", RUN, json!({"tag": tag, "steps": steps})).await;
    }
    let letters = |flags: &[&str]| {
        let mut command = cluster.hopwire(["letters", "--patience", "90s"]);
        command.args(flags);
        command
    };
    let rows =
        |command: &mut Command| run(command).expect_code(0).stdout.matches("letter:").count();
    assert_eq!(rows(&mut letters(&[])), 1_010);
    assert_eq!(rows(&mut in_a_terminal(&letters(&[]))), 1_000);
    assert_eq!(rows(&mut in_a_terminal(&letters(&["--all"]))), 1_010);
    let listed = run(&mut in_a_terminal(&letters(&["--json"]))).expect_code(0).json();
    assert_eq!(listed["letters"].as_array().unwrap().len(), 1_010);
}

fn in_a_terminal(command: &Command) -> Command {
    let spawn = "import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))";
    let mut python = Command::new(PYTHON);
    python.args(["-c", spawn]).arg(command.get_program()).args(command.get_args());
    python.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    python.stdin(Stdio::null());
    python
}

#[tokio::test]
async fn an_escrow_expires_through_a_power_cut_unless_it_is_kept_or_cannot_refund() {
    let cluster = TestCluster::start().await;
    let acme = client_for(&cluster, "member", "acme").await;
    let (main, frozen) = ("account:main@acme", "account:frozen@bolt");
    cluster.commit(main, "open", json!({"balance": 100, "firm": "acme"})).await;
    cluster.commit(frozen, "open", json!({"balance": 0})).await;
    cluster.commit(frozen, "freeze", json!({})).await;
    let [expiring, kept, stuck] = ["escrow:a@acme", "escrow:b@acme", "escrow:c@acme"];
    for escrow in [expiring, kept, stuck] {
        committed(acme.send(escrow, "open", &json!({"cap": 50, "firm": "acme"})).await);
        committed(acme.send(main, "deposit", &json!({"escrow": escrow, "amount": 10})).await);
    }
    let due = time_of(&acme.now().await.unwrap()) + 3_000;
    let cancelled = expire_at(&acme, kept, due + 3_600_000, main).await;
    assert_eq!(committed(acme.send(kept, "keep", &json!({})).await).result, true);
    let refused = expire_at(&acme, stuck, due, frozen).await;
    expire_at(&acme, expiring, due, main).await;

    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();

    until_gone(&acme, expiring).await;
    let refund = acme.history(main, None).await.unwrap().pop().unwrap();
    assert!(time_of(&refund.history_id) >= due);
    assert_eq!(cluster.field(main, "balance").await, 80);
    assert!(acme.get(&cancelled, None).await.unwrap().is_none());
    eventually("the refusal", async || {
        let letter = acme.get(&refused, None).await.unwrap().unwrap();
        (letter.fields["refused"] == "payee_frozen").then_some(())
    })
    .await;
    let listed = cluster.client.list("letter", Default::default()).await.unwrap().objects;
    assert_eq!(listed.iter().map(|letter| &letter.id).collect::<Vec<_>>(), [&refused]);

    let report = audit(&cluster, &["--sum", "account.balance+escrow.balance"]);
    let makers = report["sums"][0]["changed_by"].as_object().unwrap();
    assert_eq!(Vec::from_iter(makers.keys()), ["account.open"], "{report}");
}

#[tokio::test]
async fn nobody_hurries_a_letter_and_only_its_own_firm_sees_or_cancels_it() {
    let cluster = TestCluster::start().await;
    let acme = client_for(&cluster, "member", "acme").await;
    let bolt = client_for(&cluster, "member", "bolt").await;
    let (main, escrow) = ("account:main@acme", "escrow:a@acme");
    cluster.commit(main, "open", json!({"balance": 0, "firm": "acme"})).await;
    committed(acme.send(escrow, "open", &json!({"cap": 50, "firm": "acme"})).await);
    let letter = expire_at(&acme, escrow, i64::MAX as u64, main).await;

    assert!(bolt.get(&letter, None).await.unwrap().is_none());
    assert!(bolt.history(&letter, None).await.unwrap().is_empty());
    assert!(matches!(bolt.send(escrow, "keep", &json!({})).await, Outcome::Refused(_)));
    for client in [&acme, &bolt, &cluster.client] {
        let path = format!("/v1/objects/{letter}/deliver");
        assert_eq!(client.request(Method::POST, &path, Some("k"), "").await.unwrap().status, 404);
    }
    let early = acme.send(escrow, "expire", &json!({"refundTo": main})).await;
    assert!(!matches!(early, Outcome::Committed(_)), "{early}");
    let waiting = acme.get(&letter, None).await.unwrap().unwrap().fields;
    assert_eq!((&waiting["target"], &waiting["refused"]), (&json!(escrow), &json!("")));
}

/// Its handler crosses between regions 120 times, which takes 6 seconds on any machine.
#[tokio::test]
async fn a_slow_letter_shows_in_status_and_metrics_until_it_arrives() {
    let (layout, link_delay) = (Layout::Homed, Duration::from_millis(50));
    let cluster = TestCluster::start_shaped(Shape { layout, link_delay, ..Shape::default() }).await;
    let module = compile(
        "@object class Wallet {
          cents: Tally = new Tally();
          @create open(): void {}
          @message pay(staff: Ref<Wallet>[]): void {
            for (let i = 0; i < staff.length; i++) staff[i].get().cents.add(1);
          }
          @message payLater(staff: Ref<Wallet>[]): Timer { return send(Ref.to(this)).pay(staff); }
        }",
    );
    cluster.client.deploy(module).await.unwrap();
    let open = async |number: u16| {
        let wallet = cluster.id_on(number % 3, &format!("wallet:{number}")).await;
        cluster.commit(&wallet, "open", json!({})).await;
        wallet
    };
    let staff = join_all((0..121).map(open)).await;
    let slow = cluster.commit(&staff[0], "payLater", json!({"staff": staff})).await.result;
    let quick = cluster.commit(&staff[0], "payLater", json!({"staff": [staff[1]]})).await.result;

    eventually("the letter to show as blocked", async || {
        let leader = cluster.client_of(&cluster.leader_of(Some(0)).await);
        let metrics = leader.request(Method::GET, "/metrics", None, "").await.ok()?.body;
        let status = run(&mut cluster.hopwire(["status"])).expect_code(0).stdout;
        let is_counted = String::from_utf8_lossy(&metrics).contains("hopwire_letters_blocked 1");
        (is_counted && status.contains(slow.as_str()?)).then_some(())
    })
    .await;
    until_gone(&cluster.client, quick.as_str().unwrap()).await;
    assert_eq!(cluster.field(&staff[1], "cents").await, 2);
    assert_eq!(cluster.field(&staff[120], "cents").await, 1);
}

#[tokio::test]
async fn the_audits_sum_names_the_message_that_a_letter_delivered() {
    let cluster = TestCluster::start_small().await;
    let module = compile(
        "@object class Purse {
          cents: Tally = new Tally();
          @create open(): void {}
          @message interest(): void { this.cents.add(5); }
          @message leak(): void { this.cents.add(7); }
        }
        @object class Bank {
          @create open(purse: Ref<Purse>): Timer { send(purse).interest(); return send(purse).leak(); }
        }",
    );
    cluster.client.deploy(module).await.unwrap();
    cluster.commit("purse:a", "open", json!({})).await;
    let last = cluster.commit("bank:a", "open", json!({"purse": "purse:a"})).await.result;
    until_gone(&cluster.client, last.as_str().unwrap()).await;
    let made = |amount| json!({"transactions": 1, "amount": amount});
    assert_eq!(
        audit(&cluster, &["--sum", "purse.cents"])["sums"][0]["changed_by"],
        json!({"purse.interest": made(5), "purse.leak": made(7)})
    );
}
