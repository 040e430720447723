//! Sends that read at a time which another has stored, or which they make from `now()`.

use std::time::Duration;

use futures_util::future::join_all;
use hopwire_local::Shape;
use hopwire_model::Layout;
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{TestCluster, eventually};
use crate::typescript::module;

const PURSES: &str = "
const db = schema({ purse: kind({ last: t.time, statements: t.i32.default(0) }) });
const { purse } = db.kinds;
purse.create('open', {}, () => ({ last: new Date() }));
purse.message('statement', {}, (self) => {
  const time = new Date();
  db.at(self.last, self.id);
  self.last = time, self.statements += 1;
});
purse.message('foresee', { args: { by: t.i32 } }, (self, { by }) => void db.at(new Date(Date.now() + by), self.id));";

#[tokio::test]
async fn a_time_that_has_passed_is_never_refused_as_future_and_one_ahead_always_is() {
    let (module, cluster) = (module(PURSES), TestCluster::start().await);
    cluster.client.deploy(module).await.unwrap();
    cluster.commit("purse:p", "open", json!({})).await;
    // All but one of each round read a time that was stored after they came.
    for _ in 0..5 {
        join_all((0..4).map(|_| cluster.commit("purse:p", "statement", json!({})))).await;
    }
    assert_eq!(cluster.field("purse:p", "statements").await, 20);

    cluster.commit("purse:idle", "open", json!({})).await;
    for by in [1, 60_000] {
        let outcome = cluster.client.send("purse:idle", "foresee", &json!({"by": by})).await;
        assert_eq!(outcome.code(), Some("future_identifier"), "{by} ms ahead");
    }
    cluster.commit("purse:idle", "foresee", json!({"by": 0})).await;
    audit(&cluster, &[]);
}

const POSTED: &str = "
const db = schema({ purse: kind({ credits: t.i32.default(0) }) });
const { purse } = db.kinds;
purse.create('open', {}, () => ({}));
const foresee = purse.message('foresee', { posted: true, args: { by: t.i32 } }, (self, { by }) => {
  const cut = new Date(Date.now() + by);
  for (let n = 0; n < 6; n++) db.find(`purse:${n}`);
  db.at(cut, self.id);
});
const credit = purse.message('credit', { posted: true }, (self) => void (self.credits += 1));
purse.message('pay', {}, () => {
  for (const by of [0, -1, 0, -1]) send(foresee, 'purse:payee', { by });
  send(credit, 'purse:payee', {});
});";

#[tokio::test]
async fn a_letter_that_reads_at_or_just_before_its_now_does_not_hold_up_the_next() {
    let (module, cluster) = (module(POSTED), TestCluster::start().await);
    cluster.client.deploy(module).await.unwrap();
    for purse in ["purse:payer", "purse:payee"] {
        cluster.commit(purse, "open", json!({})).await;
    }
    cluster.commit("purse:payer", "pay", json!({})).await;
    eventually("the letter behind them", async || {
        (cluster.field("purse:payee", "credits").await == 1).then_some(())
    })
    .await;
    audit(&cluster, &[]);
}

const ROAMING: &str = "
const db = schema({ purse: kind({ paid: t.i32.default(0), coins: t.tally }) });
const { purse } = db.kinds;
purse.create('open', {}, () => ({}));
purse.message('roam', {}, (self) => {
  for (let n = 0; n < 12; n++) db.find(`purse:${n}`);
  db.at(new Date(), self.id);
  self.paid += 1;
});
purse.message('tip', {}, (self) => self.coins.add(1n));
const pay = purse.message('pay', { posted: true, args: { span: t.i32 }, returns: t.i64 }, (self, { span }) => {
  const then = new Date(Date.now() - span);
  self.paid += 1;
  return BigInt(db.at(then, self.id)?.paid ?? 0) * 1_000_000n + (db.at(then, 'purse:jar')?.coins.value ?? 0n);
});
const compare = purse.message('compare', { posted: true, args: { span: t.i32 } }, (self, { span }) => {
  for (const back of [span, 0]) db.at(new Date(Date.now() - back), self.id);
  self.paid += 1;
});
purse.message('plan', { args: { twice: t.bool } }, (self, { twice }) => {
  for (let n = 0; n < 40; n++) sendAt(new Date(Date.now() + 500), twice ? compare : pay, self.id, { span: 86_400_000 });
});";

async fn homed_cluster() -> TestCluster {
    let (module, link_delay) = (module(ROAMING), Duration::from_millis(30));
    let shape = Shape { link_delay, layout: Layout::Homed, ..Shape::default() };
    let cluster = TestCluster::start_shaped(shape).await;
    cluster.client.deploy(module).await.unwrap();
    cluster
}

/// Its hops put `now()` well after its request.
#[tokio::test]
async fn a_message_reads_at_its_own_now() {
    let cluster = homed_cluster().await;
    cluster.commit("purse:p", "open", json!({})).await;
    for _ in 0..5 {
        cluster.commit("purse:p", "roam", json!({})).await;
    }
}

/// The audit runs each again on the true past, and compares what it returned.
#[tokio::test]
async fn messages_read_at_and_just_before_their_now_on_objects_that_keep_changing() {
    let cluster = homed_cluster().await;
    for purse in ["purse:p", "purse:jar"] {
        cluster.commit(purse, "open", json!({})).await;
    }
    let tipping = join_all((0..4).map(|_| async {
        loop {
            let _ = cluster.client.send("purse:jar", "tip", &json!({})).await;
        }
    }));
    let paying = join_all([0, 0, 1, 20, 100, 300, 1_000].map(async |span| {
        for _ in 0..8 {
            cluster.commit("purse:p", "pay", json!({"span": span})).await;
        }
    }));
    tokio::select! {
        _ = tipping => {}
        _ = paying => {}
    }
    assert_eq!(cluster.field("purse:p", "paid").await, 56);
    audit(&cluster, &[]);
}

#[tokio::test]
async fn timers_that_read_a_day_before_their_now_all_arrive_through_a_distant_lane() {
    await_timers(json!({"twice": false})).await;
}

#[tokio::test]
async fn so_do_timers_that_go_on_to_read_at_their_now() {
    await_timers(json!({"twice": true})).await;
}

async fn await_timers(plan: Value) {
    let cluster = homed_cluster().await;
    for controller in 0..3 {
        let purse = &cluster.id_on(controller, "purse:p").await;
        cluster.commit(purse, "open", json!({})).await;
        cluster.commit(purse, "plan", plan.clone()).await;
        let have_arrived = async || (cluster.field(purse, "paid").await == 40).then_some(());
        eventually("every timer", have_arrived).await;
    }
    audit(&cluster, &[]);
}
