//! A backup whose cluster's ranges change under it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, Uri};
use hopwire_backup::{Backup, Holder, Id, KeyRange, Landmark, Offer, Page, Writer};
use hopwire_client::Method;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::backups::{assert_is_a_copy, backup, until_backed_up};
use crate::harness::{Background, Ran, TestCluster, eventually, packed, run};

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
    /// It offers what a cluster does whose upgrade is not finished.
    hides_landmarks: bool,
    /// A landmark that no offer can judge.
    forgotten: Option<Landmark>,
    /// The number of an offer that can judge none.
    forgets_at: usize,
    /// Pages that begin before this are only in an archive that does not answer.
    archived_before: Id,
    /// How many such pages have been asked for.
    refusals: usize,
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
            let after = path.split_once("after=").map(|(_, it)| it[..32].parse::<Id>().unwrap());
            if after.is_some_and(|it| it < shared.borrow().archived_before) {
                shared.send_modify(|state| state.refusals += 1);
                let body = r#"{"outcome": "aborted", "code": "archive_unavailable"}"#;
                return (StatusCode::SERVICE_UNAVAILABLE, body.into());
            }
            let Ok(reply) = client.request(Method::GET, &path, None, "").await else {
                return (StatusCode::BAD_GATEWAY, Vec::new());
            };
            let mut body = reply.body.to_vec();
            if uri.path() == "/v1/backup" && reply.status == 200 {
                let mut offer = reply.json().unwrap();
                shared.send_modify(|state| state.alter(&mut offer, &path, &own_url));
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

    fn back_up(&self) -> Ran {
        run(backup(&self.cluster, &self.folder).args(["--patience=90s", "--url", &self.url]))
    }

    /// Gives the backup a transaction that the cluster lacks, as if only its controller had gone back, and
    /// then `quiet` history. It waits until the cluster's time has passed that.
    async fn forge_a_lost_transaction(&self, quiet: Duration) {
        let identity = Backup::open(&self.folder).unwrap().identity();
        let mut writer = Writer::open(&self.folder, identity).unwrap();
        let reach = writer.reach(KeyRange::ALL);
        let lost = Id::new(reach.time() + 1, 1);
        let through = Id::new(lost.time() + quiet.as_nanos() as u64, 1);
        let page = Page::new(KeyRange::ALL, (reach, through), [(lost, &b"lost"[..])]);
        writer.append(&page, Default::default()).and_then(|_| writer.commit()).unwrap();
        let has_passed =
            async || (self.cluster.client.now().await.ok()? > through.to_string()).then_some(());
        eventually("the cluster's time to pass the backup's", has_passed).await;
    }

    async fn assert_a_split_does_not_hide_the_loss(&self) {
        let before = Backup::open(&self.folder).unwrap().ranges().to_vec();
        self.split(0).await;
        // The second run shows that the first has not made the backup forget its doubt.
        for _ in 0..2 {
            self.back_up().expect_code(1).expect_text("gone back in time");
            assert_eq!(Backup::open(&self.folder).unwrap().ranges(), before);
        }
    }

    async fn assert_catches_up(&self) {
        until_backed_up(&self.cluster, &self.folder).await;
    }
}

impl State {
    fn alter(&mut self, offer: &mut Offer, path: &str, url: &str) {
        self.offers += 1;
        if self.offers_one_range {
            offer.ranges = vec![Holder { keys: KeyRange::ALL, urls: Vec::new() }];
        }
        let count = if self.moves_faster_than_pages { 1 + self.offers % 2 } else { 1 };
        offer.ranges.iter_mut().for_each(|range| range.urls = vec![url.into(); count]);
        offer.nodes.clear();
        offer.landmark.take_if(|_| self.hides_landmarks);
        offer.cannot_tell |= self.offers == self.forgets_at;
        offer.cannot_tell |= self.forgotten.as_ref().is_some_and(|it| path.ends_with(&it.0));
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

/// Longer than a backup repeats a transaction that a landmark covers.
const LONG_QUIET: Duration = Duration::from_secs(6);

/// See journal/bugs/rewinds-that-no-landmark-shows.md, as for the next three.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_split_does_not_hide_that_a_controller_has_lost_its_last_moment() {
    let relay = Relay::start().await;
    relay.back_up().expect_code(0);
    relay.forge_a_lost_transaction(Duration::ZERO).await;
    relay.assert_a_split_does_not_hide_the_loss().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_split_hides_no_loss_before_an_upgrade_is_finished_or_from_the_first_backup_after_it() {
    let relay = Relay::start().await;
    relay.state.send_modify(|state| state.hides_landmarks = true);
    relay.back_up().expect_code(0);
    relay.forge_a_lost_transaction(LONG_QUIET).await;
    relay.assert_a_split_does_not_hide_the_loss().await;
    relay.state.send_modify(|state| state.hides_landmarks = false);
    relay.assert_a_split_does_not_hide_the_loss().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_landmark_that_the_cluster_has_forgotten_hides_no_loss() {
    let relay = Relay::start().await;
    relay.back_up().expect_code(0);
    relay.forge_a_lost_transaction(LONG_QUIET).await;
    let kept = Backup::open(&relay.folder).unwrap().landmark().cloned();
    relay.state.send_modify(|state| state.forgotten = kept);
    relay.assert_a_split_does_not_hide_the_loss().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_of_a_sound_cluster_goes_on_whenever_that_forgets_its_landmark() {
    let relay = Relay::start().await;
    relay.back_up().expect_code(0);
    // The second request comes before any page, and the third after the first pages.
    for (request, controller) in [(2, 0), (3, 1)] {
        relay.open_accounts(&format!("request{request}-")).await;
        relay.split(controller).await;
        relay.state.send_modify(|state| state.forgets_at = state.offers + request);
        relay.back_up().expect_code(0);
    }
    assert_eq!(assert_is_a_copy(&relay.cluster, &relay.folder).await, 2 * 12);
}

/// The backup's last transaction is lost, and the cluster cannot show that while its archive is away.
async fn a_backup_waits_for_the_archive(hides_landmarks: bool) {
    let relay = Relay::start().await;
    relay.state.send_modify(|state| state.hides_landmarks = hides_landmarks);
    relay.back_up().expect_code(0);
    relay.forge_a_lost_transaction(Duration::ZERO).await;
    let cut = || Backup::open(&relay.folder).unwrap().cut().unwrap();
    let before = cut();
    relay.state.send_modify(|state| state.archived_before = before);
    let ran =
        run(backup(&relay.cluster, &relay.folder).args(["--patience=20s", "--url", &relay.url]));
    assert_eq!(cut(), before, "it has joined two pasts: {}", ran.stderr);
    relay.state.send_modify(|state| state.archived_before = Id::default());
    relay.back_up().expect_code(1).expect_text("gone back in time");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outage_of_the_archive_hides_no_loss() {
    a_backup_waits_for_the_archive(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_before_an_upgrade_is_finished() {
    a_backup_waits_for_the_archive(true).await;
}

/// A follower can outlive a rewind, so a range with no new rows must be compared too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn until_then_a_follower_reports_no_cut_that_it_could_not_compare() {
    let relay = Relay::start().await;
    relay.state.send_modify(|state| state.hides_landmarks = true);
    let _follower = relay.follow();
    relay.open_accounts("quiet").await;
    relay.assert_catches_up().await;
    let cut = || Backup::open(&relay.folder).unwrap().cut().unwrap();
    let await_state = async |what, holds: &dyn Fn(&State) -> bool| {
        eventually(what, async || holds(&relay.state.borrow()).then_some(())).await
    };

    relay.state.send_modify(|state| state.archived_before = cut());
    await_state("a refusal", &|it| it.refusals > 0).await;
    let refused_by = relay.cluster.client.now().await.unwrap();
    let offers = relay.state.borrow().offers;
    await_state("some more commits", &|it| it.offers > offers + 8).await;
    assert!(cut().to_string() <= refused_by, "it has gone on unchecked");

    relay.state.send_modify(|state| state.archived_before = Id::default());
    relay.assert_catches_up().await;
}
