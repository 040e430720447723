//! A following backup, whose cluster's ranges change under it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, Uri};
use hopwire_backup::{Backup, Holder, KeyRange, Offer};
use hopwire_client::Method;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::backups::{assert_is_a_copy, backup, until_backed_up};
use crate::harness::{Background, TestCluster, eventually, packed, run};

/// Between a backup and its cluster of one controller.
struct Relay {
    cluster: TestCluster,
    url: String,
    state: Arc<watch::Sender<State>>,
    folder: PathBuf,
    _dir: TempDir,
}

#[derive(Default)]
struct State {
    offers: usize,
    /// Each offer lists other addresses than the last, and each page is held for two offers.
    moves_faster_than_pages: bool,
    /// It offers what a node does that has heard of no split.
    offers_one_range: bool,
}

impl Relay {
    async fn start() -> Self {
        let cluster = TestCluster::start_shaped(packed(1)).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = Arc::new(watch::Sender::new(State::default()));
        let (client, own_url, shared) = (cluster.client.clone(), url.clone(), state.clone());
        let answer = async move |uri: Uri| {
            let (path, asked_after) =
                (uri.path_and_query().unwrap().to_string(), shared.borrow().offers);
            let Ok(reply) = client.request(Method::GET, &path, None, "").await else {
                return (StatusCode::BAD_GATEWAY, Vec::new());
            };
            let mut body = reply.body.to_vec();
            if uri.path() == "/v1/backup" && reply.status == 200 {
                let mut offer = reply.json().unwrap();
                shared.send_modify(|state| state.alter(&mut offer, &own_url));
                body = serde_json::to_vec(&offer).unwrap();
            } else if path.starts_with("/v1/backup/history") {
                let is_due =
                    |it: &State| !it.moves_faster_than_pages || it.offers > asked_after + 1;
                shared.subscribe().wait_for(is_due).await.unwrap();
            }
            (StatusCode::from_u16(reply.status).unwrap(), body)
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        let dir = tempfile::tempdir().unwrap();
        Self { cluster, url, state, folder: dir.path().join("backup"), _dir: dir }
    }

    fn follow(&self) -> Background {
        let mut command = backup(&self.cluster, &self.folder);
        Background::start(command.args(["--follow", "--patience=90s", "--url", &self.url]))
    }

    async fn split(&self, controller: u16) {
        let order = self.cluster.client.split(controller, None).await.unwrap();
        self.cluster.client.await_split(order).await.unwrap().expect("it gave up");
    }

    async fn open_accounts(&self, prefix: &str) {
        for number in 0..6 {
            let account = format!("account:{prefix}{number}");
            self.cluster.commit(&account, "open", serde_json::json!({"balance": 1})).await;
        }
    }

    async fn assert_catches_up(&self) {
        until_backed_up(&self.cluster, &self.folder).await;
    }
}

impl State {
    fn alter(&mut self, offer: &mut Offer, url: &str) {
        self.offers += 1;
        if self.offers_one_range {
            offer.ranges = vec![Holder { keys: KeyRange::ALL, urls: Vec::new() }];
        }
        let count = if self.moves_faster_than_pages { 1 + self.offers % 2 } else { 1 };
        offer.ranges.iter_mut().for_each(|range| range.urls = vec![url.into(); count]);
        offer.nodes.clear();
    }
}

fn count_ranges(folder: &Path) -> usize {
    Backup::open(folder).unwrap().ranges().len()
}

/// See journal/bugs/splits-in-a-row-freeze-a-follower.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_advances_though_the_ranges_change_faster_than_a_page_arrives() {
    let relay = Relay::start().await;
    let follower = relay.follow();
    relay.assert_catches_up().await;
    relay.state.send_modify(|state| state.moves_faster_than_pages = true);
    for (round, controller) in [0, 0, 1, 3].into_iter().enumerate() {
        relay.split(controller).await;
        relay.open_accounts(&format!("round{round}-")).await;
    }
    relay.assert_catches_up().await;
    drop(follower);
    // An entry and a record for each.
    assert_eq!(assert_is_a_copy(&relay.cluster, &relay.folder).await, 2 * 24);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_goes_on_and_resumes_through_a_node_that_has_not_heard_of_a_split() {
    let relay = Relay::start().await;
    let follower = relay.follow();
    relay.open_accounts("whole").await;
    relay.assert_catches_up().await;
    relay.split(0).await;
    let has_halves = async || (count_ranges(&relay.folder) >= 3).then_some(());
    eventually("both halves to be copied", has_halves).await;

    relay.state.send_modify(|state| state.offers_one_range = true);
    let late_from = relay.state.borrow().offers;
    let is_offered = async || (relay.state.borrow().offers > late_from).then_some(());
    eventually("an offer of one range", is_offered).await;
    relay.open_accounts("running").await;
    relay.assert_catches_up().await;
    drop(follower);

    relay.open_accounts("resumed").await;
    let mut resume = backup(&relay.cluster, &relay.folder);
    run(resume.args(["--patience=90s", "--url", &relay.url])).expect_code(0);
    assert_eq!(assert_is_a_copy(&relay.cluster, &relay.folder).await, 2 * 18);
}
