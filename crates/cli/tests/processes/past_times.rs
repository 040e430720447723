//! Sends that read at a time which another has stored.

use futures_util::future::join_all;
use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, committed};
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
    // This cut moves on with each run. It is within reach only if `now()` is in the request's millisecond.
    let outcome = cluster.client.send("purse:idle", "foresee", &json!({"by": 0})).await;
    if outcome.code() != Some("future_identifier") {
        committed(outcome);
    }
    audit(&cluster, &[]);
}
