//! A cluster under load that is struck and then restored, and all that the restored one must have.
//!
//! A test calls [`Drill::arm`], does its harm, demands [`Drill::stops`], and goes on with
//! [`Drill::restore`] and [`Drill::reopen`]. It may then begin again on the restored cluster.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use hopwire_client::{Client, Method, Outcome, Quotas};
use hopwire_local::{PortPair, Shape};
use hopwire_model::Digest;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::audits::audit;
use crate::backups::{BEHIND_MS_MAX, until_backed_up};
use crate::damage::erase;
use crate::harness::{
    Background, Ran, TestCluster, committed, compile, copy_dir, eventually, hopwire, run,
};
use crate::ledger::{Ledger, Traffic};
use crate::letters::time_of;
use crate::seats::replace;

pub const DIRECTORY: [&str; 5] = ["dir-a", "dir-b", "dir-c", "dir-d", "dir-e"];
/// Long enough that the timers usually still wait when the fault strikes.
const TIMERS_DUE_IN_MS: u64 = 6_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Sources {
    Backup,
    Disks,
    Both,
    /// The backup, and what is sound on damaged disks.
    Salvage,
    /// Both, on top of what [`Drill::prepare`] has made.
    Prepared,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Loses {
    /// And the restore proves it.
    Nothing,
    /// It may not be able to prove it.
    NothingAcknowledged,
    /// At most [`BEHIND_MS_MAX`] before the fault, and all after it.
    TheLastSeconds,
}

pub struct Drill {
    // Fields drop in order: the processes go before their folders.
    follower: Option<Background>,
    newcomers: BTreeMap<String, (Background, PortPair)>,
    traffic: Option<Traffic>,
    pub cluster: TestCluster,
    pub ledger: Ledger,
    /// One for each time that it was armed.
    rounds: Vec<Round>,
    /// The time of the cluster when it was last armed.
    armed_at: u64,
    scratch: TempDir,
}

/// What was done just before a fault.
#[derive(Clone)]
struct Round {
    firm: String,
    token: String,
    revoked: String,
    /// The identifier of the gong's opening, under the key `k`.
    opened: String,
    digest: Value,
}

pub fn replicas(controller: u16) -> [String; 3] {
    ["a", "b", "c"].map(|letter| format!("c{controller}-{letter}"))
}

/// Each version opens bells with a pitch of its own. The first has no gongs.
fn bells(version: usize) -> Vec<u8> {
    static MODULES: Mutex<BTreeMap<usize, Vec<u8>>> = Mutex::new(BTreeMap::new());
    let gong = "@object class Gong { size: i64; @create open(): void { this.size = 7; } }";
    let source = format!(
        "@object class Bell {{ pitch: i64; @create open(): void {{ this.pitch = {version}; }} }} {}",
        if version > 0 { gong } else { "" }
    );
    MODULES.lock().unwrap().entry(version).or_insert_with(|| compile(&source)).clone()
}

impl Drill {
    /// Every replica has a node to itself, which is named for it.
    pub async fn begin() -> Self {
        Self::begin_shaped(Shape { is_apart: true, ..Shape::default() }).await
    }

    pub async fn begin_shaped(shape: Shape) -> Self {
        let first_version = bells(0);
        let cluster = TestCluster::start_shaped(shape).await;
        cluster.client.deploy(first_version).await.unwrap();
        let ledger = Ledger::open(&cluster, 12).await;
        Self::on(cluster, ledger, Vec::new(), 0)
    }

    fn on(cluster: TestCluster, ledger: Ledger, rounds: Vec<Round>, armed_at: u64) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let mut follow = cluster.hopwire(["backup", "--follow", "--patience", "90s", "--to"]);
        let follower = Some(Background::start(follow.arg(scratch.path().join("backup"))));
        let newcomers = BTreeMap::new();
        Self { follower, newcomers, traffic: None, cluster, ledger, rounds, armed_at, scratch }
    }

    pub fn backup(&self) -> PathBuf {
        self.scratch.path().join("backup")
    }

    fn archive(&self) -> PathBuf {
        self.scratch.path().join("archive")
    }

    /// Runs `hopwire prepare`, beside the follower.
    pub fn prepare(&self) {
        let mut command = hopwire(["prepare", "--from"]);
        run(command.arg(self.backup()).arg("--archive").arg(self.archive())).expect_code(0);
    }

    /// Deploys, revokes, sets timers and takes a digest. Returns amid payments, once the backup has the rest.
    pub async fn arm(&mut self) {
        let (cluster, number) = (&self.cluster, self.rounds.len() + 1);
        let firm = format!("firm{number}");
        cluster.client.deploy(bells(number)).await.unwrap();
        cluster.commit(&format!("bell:{firm}"), "open", json!({})).await;
        let opened = open_gong(&cluster.client, &firm).await;
        let issued = cluster.client.issue_tokens("member", &[&firm, "rogue"], None).await.unwrap();
        cluster.client.revoke_token(&issued[1].about.id).await.unwrap();
        cluster.client.set_quotas(Some(&firm), QUOTAS).await.unwrap();
        let [token, revoked] = [0, 1].map(|place| issued[place].token.clone());

        let hasty = cluster.client.clone().with_patience(Duration::from_secs(1));
        self.traffic = Some(self.ledger.start_traffic(&hasty, 4));
        self.ledger.wait_for_commits(10).await;
        let digest = digest(cluster, &[]);
        set_timers(cluster, &firm).await;
        self.rounds.push(Round { firm, token, revoked, opened, digest });
        self.until_backed_up().await;
        self.ledger.wait_for_commits(10).await;
        self.mark_the_time().await;
    }

    /// The fault strikes after this.
    pub async fn mark_the_time(&mut self) {
        self.armed_at = time_of(&self.cluster.client.now().await.unwrap());
    }

    pub async fn until_backed_up(&self) {
        until_backed_up(&self.cluster, &self.backup()).await;
    }

    pub fn kill(&mut self, names: &[impl AsRef<str>]) {
        for name in names {
            self.newcomers.remove(name.as_ref());
            self.cluster.kill(name.as_ref()).unwrap();
        }
    }

    pub fn kill_all(&mut self) {
        self.cluster.kill_all();
        self.newcomers.clear();
    }

    pub fn start(&self, names: &[impl AsRef<str>]) {
        names.iter().for_each(|name| self.cluster.restart(name.as_ref()).unwrap());
    }

    pub fn disk(&self, name: &str) -> PathBuf {
        let moved = self.cluster.folder().path().join(format!("new-{name}/disk"));
        if moved.exists() { moved } else { self.cluster.folder().data_dir(name) }
    }

    /// Kills them, and deletes their disks.
    pub fn destroy(&mut self, names: &[impl AsRef<str>]) {
        self.kill(names);
        names.iter().for_each(|name| erase(&self.disk(name.as_ref())));
    }

    /// For [`Self::put_old_disks_back`].
    pub async fn copy_disks(&mut self, names: &[impl AsRef<str>]) {
        self.kill(names);
        for name in names.iter().map(AsRef::as_ref) {
            copy_dir(&self.disk(name), &self.scratch.path().join(name));
        }
        self.start(names);
        self.cluster.wait_ready().await.unwrap();
    }

    /// It does not start them.
    pub fn put_old_disks_back(&mut self, names: &[impl AsRef<str>]) {
        self.destroy(names);
        for name in names.iter().map(AsRef::as_ref) {
            copy_dir(&self.scratch.path().join(name), &self.disk(name));
        }
    }

    /// Of the controllers' nodes, which must be down.
    pub fn delete_copies_of_the_catalog(&self) {
        for name in self.cluster.names().iter().filter(|name| !name.starts_with("dir")) {
            fs::remove_file(self.disk(name).join("catalog")).unwrap();
        }
    }

    /// Puts a new machine at another address in that node's place.
    pub async fn replace(&mut self, name: &str) {
        self.destroy(&[name]);
        let ports = PortPair::reserve_any().unwrap();
        let client = Client::pinned_to([ports.address().url], "none").unwrap();
        let machine = Background::start(&mut replace(&self.cluster, name, &ports));
        eventually("the newcomer to catch up", async || client.is_ready().await.then_some(()))
            .await;
        self.newcomers.insert(name.into(), (machine, ports));
    }

    /// The status says that `group` is stopped and names the restore, and controller 0 takes no payment.
    pub async fn stops(&self, group: &str) {
        let mut said = String::new();
        let says_so = async || {
            let status = run(&mut self.cluster.hopwire(["status"])).stdout;
            if status != std::mem::replace(&mut said, status.clone()) {
                eprintln!("{status}");
            }
            let is_stopped =
                status.lines().any(|it| it.contains("for want of") && it.contains(group));
            (is_stopped && status.contains("hopwire restore")).then_some(())
        };
        eventually(&format!("{group} to stop"), says_so).await;
        let hasty = self.cluster.client.clone().with_timeout(Duration::from_secs(1));
        let [from, to, ..] = &self.ledger.accounts[..] else { unreachable!() };
        let outcome = self.ledger.pay(&hasty.with_patience(Duration::ZERO), from, to, 1).await;
        assert!(!outcome.is_settled(), "a group that has stopped answered {outcome}");
    }

    /// Runs `hopwire restore`, which must leave its sources as they are. Nodes that run are no source.
    pub fn try_restore(&self, sources: Sources, running: &[&str], dir: &Path) -> Ran {
        let names = self.cluster.names();
        let disks =
            names.iter().filter(|it| !running.contains(&it.as_str())).map(|it| self.disk(it));
        let disks = disks.filter(|disk| disk.exists() && sources != Sources::Backup);
        let mut given = Vec::from_iter(disks.map(|disk| ("--disks", disk)));
        given.extend((sources != Sources::Disks).then(|| ("--from", self.backup())));
        let mut command = hopwire(["restore", "--json", "--dir"]);
        command.arg(dir).args((sources == Sources::Salvage).then_some("--salvage"));
        if sources == Sources::Prepared {
            command.args(["--prepared", "--archive"]).arg(self.archive());
        }
        command.args(names.contains(&"dir-a".into()).then_some("--apart"));
        for (flag, source) in &given {
            command.arg(flag).arg(source);
        }
        let hashes = || Vec::from_iter(given.iter().map(|(_, source)| hashes_of_files(source)));
        let (before, ran) = (hashes(), run(&mut command));
        assert!(hashes() == before, "the restore changed a source");
        ran
    }

    /// Ends the payments and the backup, once the cluster is down or has no more to lose.
    pub async fn stop_clients(&mut self) {
        self.follower = None;
        self.stop_traffic().await;
    }

    pub async fn stop_traffic(&mut self) {
        if let Some(traffic) = self.traffic.take() {
            traffic.stop().await;
        }
    }

    /// Kills what is left of this cluster, and gives the restored one, still closed.
    pub async fn restore(mut self, sources: Sources, loses: Loses) -> Self {
        self.kill_all();
        self.restore_beside(sources, &[], loses).await
    }

    /// The same, while the nodes that are `running` are left alone.
    pub async fn restore_beside(
        &mut self,
        sources: Sources,
        running: &[&str],
        loses: Loses,
    ) -> Self {
        self.stop_clients().await;
        let dir = tempfile::tempdir().unwrap();
        let ran = self.try_restore(sources, running, dir.path()).expect_code(0);
        let report: Value = serde_json::from_str(ran.stdout.lines().last().unwrap()).unwrap();
        let cut = report["cut"].as_str().unwrap();
        let (ledger, dropped) = self.ledger.as_restored(&report);
        if loses == Loses::TheLastSeconds {
            let behind = self.armed_at.saturating_sub(time_of(cut));
            assert!(behind <= BEHIND_MS_MAX, "the cut is {behind} ms before the fault: {report}");
        } else {
            assert!(dropped.is_empty(), "{report} lacks {dropped:?}");
        }
        assert!(loses != Loses::Nothing || report["seems_whole"] == true, "{report}");
        assert!(dropped.is_empty() || report["seems_whole"] == false, "{report} lacks {dropped:?}");

        let cluster = self.cluster.start_another(dir).await;
        for payment in dropped.iter().take(3) {
            let Outcome::Committed(commit) = &payment.outcome else { unreachable!() };
            let error = cluster.client.get(&payment.from, Some(&commit.history_id)).await;
            assert_eq!(error.unwrap_err().problem().unwrap().code, "abandoned_history");
        }
        let restored = Self::on(cluster, ledger, self.rounds.clone(), self.armed_at);
        restored.check_while_closed().await;
        restored
    }

    async fn check_while_closed(&self) {
        let cluster = &self.cluster;
        self.ledger.audit(&cluster.client).await;
        for (Round { firm, token, digest: kept, .. }, number) in self.rounds.iter().zip(1..) {
            assert_eq!(&digest(cluster, &["--at", kept["at"].as_str().unwrap()]), kept);
            assert_eq!(cluster.field(&format!("bell:{firm}"), "pitch").await, number);
            assert_eq!(cluster.field(&format!("gong:{firm}"), "size").await, 7);
            assert_eq!(cluster.client.quotas().await.unwrap().members[firm], QUOTAS);
            let member = cluster.client.clone().with_token(token).unwrap();
            let refusal = async || {
                let reply = member.request(Method::GET, "/v1/programs", None, "").await.ok()?;
                assert_eq!(reply.status, 503, "a member got in");
                (reply.json::<Value>().unwrap()["code"] == "closed").then_some(())
            };
            eventually("a member to be told that it is closed", refusal).await;
        }
    }

    /// Opens the restored cluster, and checks all that shows only then.
    pub async fn reopen(&self) {
        let cluster = &self.cluster;
        run(&mut cluster.hopwire(["open", "--keep-tokens", "--patience", "90s"])).expect_code(0);
        for Round { firm, token, revoked, opened, .. } in &self.rounds {
            for name in cluster.names() {
                let with = |token: &str| cluster.client_of(&name).with_token(token).unwrap();
                with(token).now().await.unwrap();
                let refusal = with(revoked).now().await.unwrap_err();
                assert_eq!(refusal.problem().unwrap().status, Some(401), "{name}");
            }
            assert_eq!(&open_gong(&cluster.client, firm).await, opened, "it ran twice");
            check_timers(cluster, firm).await;
        }
        let bell = format!("bell:{}", hopwire_client::fresh_key());
        let rung = cluster.commit(&bell, "open", json!({})).await;
        assert!(time_of(&rung.history_id) > self.armed_at, "time has gone back");
        assert_eq!(cluster.field(&bell, "pitch").await, self.rounds.len() as i64);
        let unknown = cluster.client.list("drum", Default::default()).await.unwrap_err();
        assert_eq!(unknown.problem().unwrap().code, "unknown_kind");
        let unknown = cluster.client.send("drum:a", "open", &json!({})).await;
        assert!(matches!(unknown, Outcome::Rejected(_)), "{unknown}");

        let traffic = self.ledger.start_traffic(&cluster.client, 4);
        self.ledger.wait_for_commits(10).await;
        traffic.stop().await;
        self.ledger.audit(&cluster.client).await;
        let report = audit(cluster, &["--sum", "account.balance+escrow.balance"]);
        let mut makers = report["sums"][0]["changed_by"].as_object().unwrap().keys();
        assert!(makers.all(|message| message.contains(".open")), "{report}");
    }
}

const QUOTAS: Quotas = Quotas {
    fuel_per_second: None,
    memory_bytes: None,
    connections: Some(77),
    storage_bytes: Some(1 << 30),
};

fn digest(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let mut command = cluster.hopwire(["digest", "--json", "--patience", "90s"]);
    run(command.args(arguments)).expect_code(0).json()
}

async fn open_gong(client: &Client, firm: &str) -> String {
    let gong = format!("gong:{firm}");
    committed(client.send_with_key(&gong, "open", &json!({}), "k").await).history_id
}

/// Three escrows take 10 each. One has been refunded by a timer, one will be, and one's was cancelled.
async fn set_timers(cluster: &TestCluster, firm: &str) {
    let account = format!("account:{firm}");
    cluster.commit(&account, "open", json!({"balance": 100})).await;
    let now = time_of(&cluster.client.now().await.unwrap());
    for (name, wait) in [("delivered", 1), ("cancelled", 3_600_000), ("due", TIMERS_DUE_IN_MS)] {
        let escrow = format!("escrow:{name}-{firm}");
        cluster.commit(&escrow, "open", json!({"cap": 50})).await;
        cluster.commit(&account, "deposit", json!({"escrow": escrow, "amount": 10})).await;
        cluster.commit(&escrow, "expireAt", json!({"time": now + wait, "refundTo": account})).await;
    }
    cluster.commit(&format!("escrow:cancelled-{firm}"), "keep", json!({})).await;
    until_gone(cluster, &format!("escrow:delivered-{firm}")).await;
}

async fn check_timers(cluster: &TestCluster, firm: &str) {
    until_gone(cluster, &format!("escrow:due-{firm}")).await;
    assert_eq!(cluster.field(&format!("account:{firm}"), "balance").await, 90);
    let letters = cluster.client.list("letter", Default::default()).await.unwrap().objects;
    let is_left = |it: &&hopwire_client::Listed| it.fields.to_string().contains(firm);
    assert_eq!(letters.iter().find(is_left), None, "a letter has come back");
}

async fn until_gone(cluster: &TestCluster, object: &str) {
    let is_gone = async || cluster.client.get(object, None).await.unwrap().is_none().then_some(());
    eventually(object, is_gone).await;
}

pub fn hashes_of_files(path: &Path) -> Vec<(PathBuf, Digest)> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![(path.into(), Digest::of(&fs::read(path).unwrap()))];
    };
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths.iter().flat_map(|path| hashes_of_files(path)).collect()
}
