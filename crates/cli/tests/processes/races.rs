//! Two regions at one small object, with no fault.

use std::time::Duration;

use hopwire_local::Shape;
use serde_json::json;
use tokio::time::sleep;

use crate::audits::audit;
use crate::harness::{TestCluster, apart, committed, compile};

/// Its few bytes differ in one low bit from one sale to the next, as do a node's serial numbers.
const SHOW: &str = "
    @object class Show {
      onSale: bool = true;
      sold: i32 = 0;
      @create open(): void {}
      @message buy(): i32 { this.sold += 1; return this.sold; }
    }";

#[tokio::test]
async fn two_customers_who_read_the_same_count_get_different_tickets() {
    let module = compile(SHOW);
    let shape = Shape { link_delay: Duration::from_millis(30), ..apart(1) };
    let cluster = TestCluster::start_shaped(shape).await;
    cluster.client.deploy(module).await.unwrap();
    let (leader, nothing) = (cluster.leader_of(Some(0)).await, json!({}));
    let follower = if leader == "east-2" { "west-2" } else { "east-2" };
    let (near, far) = (cluster.client_of(&leader), cluster.client_of(follower));
    for number in 0..16 {
        let show = format!("show:{number}");
        committed(near.send(&show, "open", &nothing).await);
        far.get(&show, None).await.unwrap().unwrap();
        // The far customer reads first, and comes to the vote second.
        let (first, second) = tokio::join!(far.send(&show, "buy", &nothing), async {
            sleep(Duration::from_millis(10)).await;
            near.send(&show, "buy", &nothing).await
        });
        let mut tickets = [first, second].map(|sale| committed(sale).result.as_i64().unwrap());
        tickets.sort_unstable();
        assert_eq!((tickets, cluster.field(&show, "sold").await), ([1, 2], 2), "{show}");
    }
    audit(&cluster, &[]);
}
