//! Programs really move between processes, and moving changes nothing that they compute.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::harness::{TestCluster, apart, committed, packed};

async fn open_cells(cluster: &TestCluster, ids: &[String]) {
    for (id, value) in ids.iter().zip([7, -3, 1 << 40, 12_345, i64::MAX - 1]) {
        cluster.commit(id, "open", json!({"value": value})).await;
    }
}

async fn one_cell_on_each(cluster: &TestCluster, controllers: &[u16]) -> Vec<String> {
    let mut ids = Vec::new();
    for (index, &controller) in controllers.iter().enumerate() {
        ids.push(cluster.id_on(controller, &format!("cell:far{index}")).await);
    }
    ids
}

/// The nodes on which a counter rose, and by how much.
fn rises(before: &BTreeMap<String, u64>, after: BTreeMap<String, u64>) -> BTreeMap<String, u64> {
    let rises = after.into_iter().map(|(name, count)| (name.clone(), count - before[&name]));
    rises.filter(|&(_, rise)| rise > 0).collect()
}

#[tokio::test]
async fn a_program_starts_once_and_resumes_in_other_processes() {
    let cluster = TestCluster::start_shaped_with_probe(apart(3)).await;
    cluster.wait_for_even_leaders().await;
    let cells = one_cell_on_each(&cluster, &[0, 1, 2]).await;
    open_cells(&cluster, &cells).await;
    for cell in &cells {
        // A read waits until the opening is applied, so that the walk meets no hold.
        cluster.field(cell, "value").await;
    }
    let started = cluster.counter("ProgramStarted").await;
    let resumed = cluster.counter("ProgramResumed").await;

    let walk = cluster.commit(&cells[0], "walk", json!({"cells": cells[1..]})).await;

    let manifest = cluster.manifest();
    let route: Vec<_> = walk.route.iter().map(|name| manifest.node(name).unwrap()).collect();
    assert!((0..3).zip(&walk.route).all(|(owner, name)| cluster.replicas(owner).contains(name)));
    assert_eq!(route.iter().map(|node| node.pid).collect::<BTreeSet<_>>().len(), 3);
    assert_eq!((walk.hops, walk.attempts), (2, 1));
    let once_on = |names: &[String]| names.iter().map(|name| (name.clone(), 1)).collect();
    assert_eq!(rises(&started, cluster.counter("ProgramStarted").await), once_on(&walk.route[..1]));
    assert_eq!(rises(&resumed, cluster.counter("ProgramResumed").await), once_on(&walk.route[1..]));
}

#[tokio::test]
async fn a_program_stays_on_a_node_that_holds_all_that_it_reads() {
    let cluster = TestCluster::start_shaped_with_probe(packed(3)).await;
    let cells = one_cell_on_each(&cluster, &[0, 1, 2]).await;
    open_cells(&cluster, &cells).await;
    for name in cluster.names() {
        let client = cluster.client_of(&name);
        for cell in &cells {
            client.get(cell, None).await.unwrap();
        }
        let walk = committed(client.send(&cells[0], "walk", &json!({"cells": cells[1..]})).await);
        assert_eq!(BTreeSet::from_iter(walk.route), [name].into());
    }
    // It may be suspended all the same, whenever it finds a replica in its turn.
    assert!(cluster.counter("Hopped").await.values().all(|&times| times == 0));
}

/// The number of hops, and then all that the walk computed.
async fn walk(cluster: &TestCluster, cells: &[String]) -> (u32, Value, Vec<i64>) {
    open_cells(cluster, cells).await;
    let path = [1, 2, 3, 1, 4, 0, 2].map(|index| &cells[index]);
    let walk = cluster.commit(&cells[0], "walk", json!({"cells": path})).await;
    let mut values = Vec::new();
    for cell in cells {
        values.push(cluster.field(cell, "value").await);
    }
    (walk.hops, walk.result, values)
}

#[tokio::test]
async fn a_program_gives_the_same_result_with_and_without_hops() {
    let cluster = TestCluster::start_with_probe().await;
    let together: Vec<_> = (0..5).map(|index| format!("cell:near{index}@home")).collect();
    let apart = one_cell_on_each(&cluster, &[0, 1, 2, 0, 1]).await;

    let (no_hops, result, values) = walk(&cluster, &together).await;
    let (hops, hopped_result, hopped_values) = walk(&cluster, &apart).await;

    assert_eq!((no_hops, hops), (0, 4));
    assert!(result.as_str().unwrap().starts_with("214,"), "{result}");
    assert_eq!((hopped_result, hopped_values), (result, values));
}
