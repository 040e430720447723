//! Links that stay broken, between nodes that both still reach a third.

use std::time::Duration;

use crate::harness::{TestCluster, committed, eventually, run};
use crate::ledger::Ledger;

#[tokio::test]
async fn every_node_serves_while_two_regions_reach_each_other_only_through_the_third() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 12).await;
    cluster.wait_for_even_leaders().await;
    let names = cluster.names();
    let region = |seat| Vec::from_iter(names.iter().map(|n| &**n).filter(|n| n.ends_with(seat)));
    let traffic = ledger.start_traffic(&cluster.client, 6);
    for (these, those) in [("-a", "-b"), ("-b", "-a")] {
        for name in region(these) {
            cluster.break_links(name, &region(those)).await;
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
    ledger.audit(&cluster.client_of("c0-b")).await;
    assert!(cluster.counter("WentRound").await["c0-b"] > 0);
}

#[tokio::test]
async fn a_link_that_is_gone_round_is_shown_until_it_is_mended() {
    let cluster = TestCluster::start_small().await;
    cluster.break_links("c0-a", &["dir-b"]).await;
    let client = cluster.client_of("c0-a");
    let is_shown = || {
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        let line = status.lines().find(|line| line.starts_with("  c0-a to "));
        line.is_some_and(|line| line.contains("dir-b (through "))
    };
    eventually("the status to show it", async || is_shown().then_some(())).await;
    let is_counted = |text: &String| {
        text.lines()
            .any(|it| it.strip_prefix("hopwire_links_gone_round ").is_some_and(|n| n != "0"))
    };
    eventually("the metric", async || client.metrics().await.ok().filter(is_counted)).await;
    cluster.break_links("c0-a", &[]).await;
    eventually("the status to forget it", async || (!is_shown()).then_some(())).await;
}
