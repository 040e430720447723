//! One transaction over 10,000 objects.

use futures_util::future::join_all;
use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, compile};

const PAYROLL: &str = r#"
@object class Wallet {
  raises: i64 = 0;
  cents: Tally = new Tally();

  @create open(): void {}

  @message hire(staff: Ref<Wallet>[]): void {
    for (let i = 0; i < staff.length; i++) staff[i].prefetch();
    for (let i = 0; i < staff.length; i++) staff[i].create();
  }

  @message pay(staff: Ref<Wallet>[]): void {
    const wallets = Ref.getAll(staff);
    for (let i = 0; i < wallets.length; i++) wallets[i].cents.add(1 + wallets[i].raises);
    for (let i = 0; i < wallets.length; i++) this.cents.add(-1 - wallets[i].raises);
  }

  @message raise(): void {
    this.raises++;
  }

  @message countRaises(staff: Ref<Wallet>[], at: string): i64 {
    for (let i = 0; i < staff.length; i++) staff[i].prefetch(at);
    let raises: i64 = 0;
    for (let i = 0; i < staff.length; i++) raises += staff[i].at(at)!.raises;
    return raises;
  }
}
"#;

#[tokio::test]
async fn ten_thousand_wallets_are_made_paid_and_read_at_a_cut_and_the_audit_replays_it() {
    let cluster = TestCluster::start().await;
    cluster.client.deploy(compile(PAYROLL)).await.unwrap();
    let staff = Vec::from_iter((0..10_000).map(|number| format!("wallet:employee-{number}")));
    cluster.commit("wallet:firm", "open", json!({})).await;
    cluster.commit("wallet:firm", "hire", json!({ "staff": staff })).await;

    let raises = join_all(staff[..50].iter().map(|id| cluster.commit(id, "raise", json!({}))));
    tokio::join!(raises, cluster.commit("wallet:firm", "pay", json!({ "staff": staff })));
    let paid = cluster.commit("wallet:firm", "pay", json!({ "staff": staff })).await;
    cluster.commit(&staff[9_999], "raise", json!({})).await;
    let at_payday = json!({"staff": staff, "at": paid.history_id});
    assert_eq!(cluster.commit("wallet:firm", "countRaises", at_payday).await.result, 50);

    assert_eq!(cluster.field(&staff[9_999], "cents").await, 2);
    assert!((-20_100..=-20_050).contains(&cluster.field("wallet:firm", "cents").await));
    let report = audit(&cluster, &["--sum", "wallet.cents"]);
    assert_eq!(report["replayed"], 56, "{report}");
    assert!(report["sums"][0]["changed_by"].as_object().unwrap().is_empty(), "{report}");
}
