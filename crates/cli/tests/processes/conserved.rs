//! Conserved tallies on a cluster, where they meet rivals, lanes, letters, splits, restores and deployments.
//!
//! Their rules are tested in `sdk/typescript/test/conserved`.

use std::fs;

use futures_util::future::join_all;
use hopwire_client::{Client, Outcome};
use hopwire_local::{Shape, TALLYHALL, tallyhall_for};
use hopwire_model::Digest;
use serde_json::json;

use crate::audits::audit;
use crate::eras::restored_from;
use crate::harness::{TestCluster, committed, eventually, packed, run};
use crate::members::client_for;
use crate::splitting::split_with;
use crate::typescript::{audit_with_its_export, built};

const BANK: &str = include_str!("../../../../sdk/typescript/test/conserved/index.ts");
const FIRMS: usize = 8;

/// A payment also rewrites one shared object, so that payments at once conflict, and run in the lane.
fn bank(changes: &[(&str, &str)]) -> Vec<u8> {
    let busy = [
        ("  hold: kind(", "  till: kind({ count: t.i32 }),\n  hold: kind("),
        ("self.visits.add(1n);", "db.get('till:main').count++;"),
        (
            "const currency =",
            "db.kinds.till.create('open', {}, () => ({ count: 0 }));\nconst currency =",
        ),
    ];
    let source = busy.iter().chain(changes).fold(BANK.to_owned(), |source, (was, now)| {
        assert!(source.contains(was), "{was}");
        source.replace(was, now)
    });
    built("bank", |dir| fs::write(dir.join("index.ts"), source).unwrap())
}

fn account(currency: &str, firm: usize) -> String {
    format!("account:{currency}@firm{}", firm % FIRMS)
}

async fn with_accounts(module: Vec<u8>, shape: Shape) -> TestCluster {
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..shape }).await;
    cluster.client.deploy(module).await.unwrap();
    cluster.commit("till:main", "open", json!({})).await;
    for (firm, (currency, available)) in
        (0..FIRMS).flat_map(|it| [(it, ("eur", 100)), (it, ("jpy", 9))])
    {
        let fields =
            json!({"firm": format!("firm{firm}"), "currency": currency, "available": available});
        cluster.commit(&account(currency, firm), "open", fields).await;
    }
    cluster
}

/// Every firm pays at once. Of each three payments one is sound, one exchanges, and one loses a fee.
async fn pay_at_once(client: &Client) {
    let firm = async |from: usize| {
        for step in 1..=18 {
            let (currency, fee) = [("eur", 0), ("jpy", 0), ("eur", 1)][step % 3];
            let payment = json!({"to": account(currency, from + step), "amount": step, "fee": fee});
            let outcome = client.send(&account("eur", from), "pay", &payment).await;
            assert_eq!(outcome.code(), (step % 3 != 0).then_some("unbalanced"), "{outcome}");
        }
    };
    join_all((0..FIRMS).map(firm)).await;
}

async fn exchange(client: &Client) -> Outcome {
    client.send(&account("jpy", 0), "pay", &json!({"to": account("eur", 1), "amount": 3})).await
}

#[tokio::test(flavor = "multi_thread")]
async fn money_is_conserved_in_a_lane_and_in_letters_through_a_split_a_kill_and_a_restore() {
    let cluster = with_accounts(bank(&[]), Shape::default()).await;
    eventually("payments to run in the lane", async || {
        pay_at_once(&cluster.client).await;
        cluster.counter("BatchCommitted").await.values().any(|count| *count > 0).then_some(())
    })
    .await;
    let controller = cluster.client.owner("till:main").await.unwrap();
    tokio::join!(pay_at_once(&cluster.client), split_with(&cluster, controller, &[]));
    let leader = cluster.leader_of(Some(controller)).await;
    cluster.kill(&leader).unwrap();
    cluster.restart(&leader).unwrap();
    pay_at_once(&cluster.client).await;

    let restored = restored_from(&cluster).await;
    drop(cluster);
    pay_at_once(&restored.client).await;
    restored.commit(&account("eur", 0), "mintLater", json!({"amount": 5})).await;
    for (currency, via) in [("jpy", "hold:refused"), ("eur", "hold:paid")] {
        let payment = json!({"to": account("eur", 1), "amount": 4, "via": via});
        restored.commit(&account(currency, 0), "payLater", payment).await;
    }
    eventually("one letter to be delivered, and two refused", async || {
        let letters = restored.client.list("letter", Default::default()).await.unwrap().objects;
        let codes = Vec::from_iter(letters.iter().map(|it| json!(it.fields)["refused"].take()));
        (codes == ["unbalanced"; 2]).then_some(())
    })
    .await;
    let sum = ["--sum", "account.available+hold.held=872", "--by", "currency,unit"];
    let sums = audit(&restored, &sum)["sums"].take();
    let parts = [("", 16, 872), (" in \"eur\"", 8, 800), (" in \"jpy\"", 8, 72)];
    let expected = parts.map(|(part, opened, total)| {
        json!({
            "sum": format!("account.available+hold.held by currency,unit{part}"),
            "total": total,
            "changed_by": {"account.open": {"transactions": opened, "amount": total}},
        })
    });
    assert_eq!(sums, json!(expected));
    audit_with_its_export(&restored);
}

#[tokio::test]
async fn a_rival_is_refused_without_being_told_anothers_currency() {
    let cluster = with_accounts(bank(&[]), Shape::default()).await;
    let told = exchange(&cluster.client).await.to_string();
    assert!(told.contains("by 3 in \"eur\""), "{told}");
    let member = client_for(&cluster, "member", "firm0").await;
    let refused = exchange(&member).await;
    assert_eq!(refused.code(), Some("unbalanced"));
    assert!(!refused.to_string().contains("\"eur\""), "{refused}");
    let deposit = member.send(&account("eur", 0), "deposit", &json!({"amount": 1})).await;
    assert_eq!(deposit.code(), Some("forbidden"));
    let payment = json!({"to": account("eur", 1), "amount": 3});
    committed(member.send(&account("eur", 0), "pay", &payment).await);
}

#[tokio::test]
async fn a_deployment_or_a_rollback_drops_a_rule_only_when_told_to() {
    let unchecked = [(".conserved(\"money\", { by: \"currency\" })", "")];
    let (first, second) = (bank(&unchecked), bank(&[]));
    let cluster = with_accounts(first.clone(), packed(1)).await;
    committed(exchange(&cluster.client).await);
    cluster.client.deploy(second.clone()).await.unwrap();
    assert_eq!(exchange(&cluster.client).await.code(), Some("unbalanced"));

    // A node that has read the catalog from its disk must know the rules too.
    for name in cluster.names() {
        cluster.kill(&name).unwrap();
        cluster.restart(&name).unwrap();
        cluster.wait_ready().await.unwrap();
    }
    let generated =
        run(&mut cluster.hopwire(["generate", "--lang", "schema", "bank"])).expect_code(0);
    let generated = generated.expect_text("issues: [\"money\"]").stdout;
    let taking_over = built("bank", |dir| fs::write(dir.join("index.ts"), generated).unwrap());
    cluster.client.deploy(taking_over).await.unwrap();

    let (dir, hash) = (tempfile::tempdir().unwrap(), Digest::of(&first).to_string());
    let file = dir.path().join("first.wasm");
    fs::write(&file, &first).unwrap();
    for line in [&["deploy", file.to_str().unwrap()][..], &["rollback", "bank", "--to", &hash]] {
        cluster.client.roll_back(&Digest::of(&second).to_string(), false).await.unwrap();
        let mut command = cluster.hopwire(line);
        run(&mut command)
            .expect_code(2)
            .expect_text("account.available")
            .expect_text("--drop-rules");
        assert_eq!(exchange(&cluster.client).await.code(), Some("unbalanced"));
        run(command.arg("--drop-rules")).expect_code(0);
        committed(exchange(&cluster.client).await);
    }
    let logged = json!(cluster.client.changes(0).await.unwrap().changes).to_string();
    assert_eq!(
        logged.matches(r#"dropping the conserved rules of \"account.available\""#).count(),
        2
    );
    let sums = audit(&cluster, &["--sum", "account.available", "--by", "currency"])["sums"].take();
    assert_eq!(sums[0]["changed_by"]["account.pay"], json!(null));
    for (part, amount) in [(&sums[1], 9), (&sums[2], -9)] {
        assert_eq!(part["changed_by"]["account.pay"], json!({"transactions": 3, "amount": amount}));
    }
}

#[test]
fn tallyhall_conserves_its_money_once_an_upgrade_is_finished() {
    assert!(tallyhall_for(27) == TALLYHALL);
    assert!(hopwire_vm::inspect(TALLYHALL).unwrap().conserves_anything());
    assert_eq!(hopwire_vm::protocol_needed(&tallyhall_for(26)), None);
    assert!(!hopwire_vm::inspect(&tallyhall_for(26)).unwrap().conserves_anything());
}
