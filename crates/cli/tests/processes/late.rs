//! Commands that reach a node after a later one has been answered.

use std::fmt::Debug;

use hopwire_client::{Client, Error, Quotas};

use crate::harness::TestCluster;
use crate::splitting::split;

/// `give` makes one of two changes to the same setting. The first is begun before the second, and
/// arrives after it. In the second round, what it would undo has changed nothing.
async fn assert_overtaken<T: Debug>(
    client: &Client,
    give: impl AsyncFn(&Client, u64) -> Result<T, Error>,
) {
    for _ in 0..2 {
        let early = client.as_of_now().await.unwrap();
        give(client, 2).await.unwrap();
        let late = give(&early, 1).await.unwrap_err();
        assert_eq!(late.problem().map(|problem| &*problem.code), Some("overtaken"), "{late}");
    }
    give(client, 1).await.unwrap();
}

#[tokio::test]
async fn a_late_command_undoes_no_later_one() {
    let cluster = TestCluster::start_small().await;
    let client = &cluster.client;
    assert_overtaken(client, async |client, number| {
        client.allow_leap(&format!("200{number}-01-01T00:00:00Z")).await
    })
    .await;
    assert_overtaken(client, async |client, number| {
        client.set_quotas(None, Quotas { connections: Some(number), ..Quotas::default() }).await
    })
    .await;
    let node = cluster.survey().await.pop().unwrap();
    assert_overtaken(client, async |client, number| {
        let url = node.url.replace("127.0.0.1", &format!("127.0.0.{number}"));
        client.relocate(&node.name, &node.peer, &url).await
    })
    .await;
    // A module may end in a section that means nothing.
    let hash = client.programs().await.unwrap()["programs"][0]["hash"].take();
    let path = format!("/v1/modules/{}", hash.as_str().unwrap());
    let module = client.request(hopwire_client::Method::GET, &path, None, "").await.unwrap().body;
    assert_overtaken(client, async |client, number| {
        client.deploy([&module[..], &[0, 2, 1, b'0' + number as u8]].concat()).await
    })
    .await;
}

/// A proxy held the first request, so it has the bytes of a new one.
#[tokio::test]
async fn nor_does_one_that_names_no_version() {
    let cluster = TestCluster::start_small().await;
    let (client, held) = (&cluster.client, r#"{"connections": 101}"#);
    client.set_quotas(None, Quotas { connections: Some(202), ..Quotas::default() }).await.unwrap();
    let late = client.request(hopwire_client::Method::PUT, "/v1/quotas", None, held).await;
    let problem = late.unwrap().success().expect_err("it undid the later one");
    assert_eq!(problem.problem().unwrap().status, Some(428));
    let header = format!("`Hopwire-Seen: {}`", client.catalog_version().await.unwrap());
    assert!(problem.to_string().contains(&header), "{problem}");
    assert_eq!(client.quotas().await.unwrap().all.connections, Some(202));
}

/// Nothing joins controllers again, so a split too many is for good.
#[tokio::test]
async fn a_late_copy_of_a_split_does_not_split_again() {
    let cluster = TestCluster::start_small().await;
    let (client, early) = (&cluster.client, cluster.client.as_of_now().await.unwrap());
    split(&cluster, 0).await;
    let controllers = async || client.placement().await.unwrap().controllers.len();
    let before = controllers().await;
    let late = early.split(0, None).await.unwrap_err();
    assert_eq!(late.problem().map(|problem| &*problem.code), Some("overtaken"), "{late}");
    let bare = client.request(hopwire_client::Method::POST, "/v1/controllers/0/split", None, "");
    assert_eq!(bare.await.unwrap().status, 428);
    assert_eq!(controllers().await, before);
}
