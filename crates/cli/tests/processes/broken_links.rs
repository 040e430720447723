//! Links that stay broken, between nodes that both still reach a third.

use std::time::Duration;

use crate::harness::{TestCluster, apart, committed, eventually, run};
use crate::ledger::Ledger;

#[tokio::test]
async fn every_node_serves_while_two_regions_reach_each_other_only_through_the_third() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 12).await;
    cluster.wait_for_even_leaders().await;
    let names = cluster.names();
    let region =
        |region| Vec::from_iter(names.iter().map(|n| &**n).filter(|n| n.starts_with(region)));
    let traffic = ledger.start_traffic(&cluster.client, 6);
    for (these, those) in [("east", "west"), ("west", "east")] {
        for name in region(these) {
            cluster.cut(name, &region(those)).await;
        }
    }
    // Until every reading of the time from before has run out.
    tokio::time::sleep(Duration::from_secs(7)).await;
    traffic.stop().await;

    for name in &names {
        let client = cluster.client_of(name);
        eventually("it to be ready", async || client.is_ready().await.then_some(())).await;
        for pair in ledger.accounts[..4].windows(2) {
            committed(ledger.pay(&client, &pair[0], &pair[1], 1).await);
        }
    }
    ledger.audit(&cluster.client_of("west-2")).await;
    assert!(cluster.counter("FoundDetour").await["west-2"] > 0);
}

#[tokio::test]
async fn a_link_that_is_gone_round_is_shown_until_it_is_mended() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    cluster.cut("east-2", &["west-1"]).await;
    let client = cluster.client_of("east-2");
    let is_shown = || {
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        status.contains("  east-2 reaches west-1 through ")
    };
    eventually("the status to show it", async || is_shown().then_some(())).await;
    let is_counted = |text: &String| {
        text.lines()
            .any(|it| it.strip_prefix("hopwire_links_gone_round ").is_some_and(|n| n != "0"))
    };
    eventually("the metric", async || client.metrics().await.ok().filter(is_counted)).await;
    cluster.cut("east-2", &[]).await;
    eventually("the status to forget it", async || (!is_shown()).then_some(())).await;
}
