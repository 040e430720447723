//! A cluster for one test, and ways to look at it.
//!
//! | Shape | `east-1 west-1 north-1` | `east-2 west-2 north-2` | `-3` | `-4` |
//! |---|---|---|---|---|
//! | `start` | the directory, controller 1 | controllers 0 and 2 | | |
//! | `start_small` | the directory, controller 0 | | | |
//! | `apart` | the directory | controller 0 | controller 1 | controller 2 |
//!
//! With `start` the directory also has replicas on `east-2` and `west-2`.
//! The directory and controller 0 prefer to lead in the east, 1 in the west and 2 in the north.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use hopwire_client::{Client, Committed, Method, Node, Outcome};
use hopwire_local::{ArchiveConfig, ClusterFolder, LocalCluster, Shape};
use hopwire_machine::config::NodeAddress;
use hopwire_model::{ControllerId, GroupId};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::small_disk::SmallDisk;

pub const BINARY: &str = env!("CARGO_BIN_EXE_hopwire");
pub const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/test-venv/bin/python");
/// Not a measure of speed: it only turns a hang into a failure.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// A cluster is up to a dozen processes, so a small machine runs one at a time.
pub async fn turn() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Semaphore::new((cores / 4).clamp(1, 6))
    });
    TURNS.acquire().await.unwrap()
}

/// Three nodes, each with a replica of every group.
pub fn packed(controllers: u16) -> Shape {
    Shape { nodes: Some(3), controllers, ..Shape::default() }
}

/// Every replica has a node to itself, for a test that must strike one group and no other.
pub fn apart(controllers: u16) -> Shape {
    Shape {
        nodes: Some(3 * (controllers + 1)),
        controllers,
        small_directory: true,
        ..Shape::default()
    }
}

pub struct TestCluster {
    cluster: LocalCluster,
    pub client: Client,
    /// Declared after `cluster`, so unmounted only once its nodes have ended.
    disks: Mutex<Vec<SmallDisk>>,
    _dir: TempDir,
    _turn: Arc<SemaphorePermit<'static>>,
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::start_shaped(Shape::default()).await
    }

    pub async fn start_shaped(shape: Shape) -> Self {
        Self::start_with(BINARY.as_ref(), shape, None).await
    }

    pub async fn start_with(binary: &Path, shape: Shape, archive: Option<ArchiveConfig>) -> Self {
        let turn = Arc::new(turn().await);
        let dir = tempfile::tempdir().unwrap();
        let cluster = Self::start_in(dir, binary, shape, archive, turn).await;
        if shape.small_directory && shape.nodes == apart(shape.controllers).nodes {
            // On a busy machine it would take a node for slow, and move that one's replica in with another.
            cluster.client.set_switch("balancer", false).await.unwrap();
        }
        cluster
    }

    /// Runs the cluster that is in `dir`, such as a restored one, in this one's turn.
    pub async fn start_another(&self, dir: TempDir) -> Self {
        Self::resume(dir, self._turn.clone()).await
    }

    /// The same, for a test that has no cluster yet.
    pub async fn start_restored(dir: TempDir) -> Self {
        Self::resume(dir, Arc::new(turn().await)).await
    }

    async fn resume(dir: TempDir, turn: Arc<SemaphorePermit<'static>>) -> Self {
        let config = ClusterFolder::new(dir.path()).unwrap().config().unwrap().unwrap();
        Self::start_in(dir, BINARY.as_ref(), Shape::of(&config), None, turn).await
    }

    async fn start_in(
        dir: TempDir,
        binary: &Path,
        shape: Shape,
        archive: Option<ArchiveConfig>,
        _turn: Arc<SemaphorePermit<'static>>,
    ) -> Self {
        // The same on every machine, and enough that threads race.
        let shape = Shape { threads: shape.threads.or(2.try_into().ok()), ..shape };
        let cluster = LocalCluster::start_with_archive(binary, dir.path(), shape, archive).await;
        let cluster = cluster.unwrap_or_else(|error| panic!("{error}"));
        let client = cluster.client().clone().with_patience(PATIENCE);
        Self { cluster, client, disks: Mutex::default(), _dir: dir, _turn }
    }

    /// Pauses these nodes for `meanwhile`, which can then search or copy their folders whole. A
    /// running node renames and deletes files, and so does one that has only just been signalled.
    pub async fn while_paused<T>(&self, names: &[String], meanwhile: impl Future<Output = T>) -> T {
        names.iter().for_each(|name| self.pause(name).unwrap());
        let have_stopped = async || names.iter().all(|name| self.has_stopped(name)).then_some(());
        eventually("every thread to stop", have_stopped).await;
        let result = meanwhile.await;
        names.iter().for_each(|name| self.resume(name).unwrap());
        result
    }

    fn has_stopped(&self, name: &str) -> bool {
        let pid = self.manifest().node(name).unwrap().pid;
        fs::read_dir(format!("/proc/{pid}/task")).unwrap().all(|thread| {
            let status = fs::read_to_string(thread.unwrap().path().join("status"));
            status.is_ok_and(|status| status.contains("State:\tT"))
        })
    }

    /// The smallest cluster there is.
    pub async fn start_small() -> Self {
        Self::start_shaped(packed(1)).await
    }

    pub async fn start_with_probe() -> Self {
        Self::start_shaped_with_probe(Shape::default()).await
    }

    /// With the program in `tests/probe` deployed.
    pub async fn start_shaped_with_probe(shape: Shape) -> Self {
        static MODULE: LazyLock<Vec<u8>> = LazyLock::new(|| {
            let dir = tempfile::tempdir().unwrap();
            copy_dir("tests/probe".as_ref(), dir.path());
            run(hopwire(["build"]).current_dir(&dir)).expect_code(0);
            fs::read(dir.path().join("probe.wasm")).unwrap()
        });
        let module = MODULE.clone();
        let cluster = Self::start_shaped(shape).await;
        cluster.client.deploy(module).await.unwrap();
        cluster
    }

    pub fn client_of(&self, name: &str) -> Client {
        self.manifest().client_of(name).unwrap().with_patience(PATIENCE)
    }

    /// With a new token, for all the nodes.
    pub async fn client_as(&self, role: &str, name: &str) -> Client {
        let issued = self.client.issue_tokens(role, &[name], None).await.unwrap();
        self.client.clone().with_token(&issued[0].token).unwrap()
    }

    pub fn names(&self) -> Vec<String> {
        self.manifest().nodes.into_iter().map(|node| node.name).collect()
    }

    pub fn address_of(&self, name: &str) -> NodeAddress {
        let config = self.folder().config().unwrap().unwrap();
        config.address(config.node_named(name).unwrap()).clone()
    }

    /// The nodes that hold a controller's replicas, or with `None` the directory's.
    pub fn replicas(&self, controller: impl Into<Option<u16>>) -> [String; 3] {
        let placement = self.folder().config().unwrap().unwrap().placement();
        let group = controller.into().map_or(GroupId::Directory, |id| ControllerId(id).into());
        let names = placement.replicas(group).nodes().map(|node| placement.name(node).into());
        Vec::from_iter(names).try_into().expect("it was founded with three")
    }

    /// Kills a node, which would exit if its folder changed under it, and mounts an empty disk there.
    pub fn stop_for_a_small_disk(&self, name: &str) -> Option<PathBuf> {
        self.kill(name).unwrap();
        let folder = self.folder().data_dir(name);
        self.disks.lock().unwrap().push(SmallDisk::mount(&folder)?);
        Some(folder)
    }

    /// Where a node keeps that replica's store.
    pub fn replica_dir(&self, name: &str, controller: impl Into<Option<u16>>) -> PathBuf {
        let group = controller.into().map_or("directory".into(), |id| format!("controller-{id}"));
        self.folder().data_dir(name).join("data").join(group)
    }

    /// What a node says of that replica. `Null` if the node does not answer.
    pub async fn replica_status(&self, name: &str, controller: impl Into<Option<u16>>) -> Value {
        let (status, controller) = (self.client_of(name).node_status().await, controller.into());
        let status = status.unwrap_or_default();
        let mut replicas = status["replicas"].as_array().into_iter().flatten();
        replicas.find(|it| it["controller"] == json!(controller)).cloned().unwrap_or_default()
    }

    /// A new token for the member `name`.
    pub async fn token_for(&self, name: &str) -> String {
        self.client.issue_tokens("member", &[name], None).await.unwrap().remove(0).token
    }

    /// The library in `SHIM.c`.
    pub fn compile_shim(&self, shim: &str) -> PathBuf {
        compile_shim_into(self.folder().path(), shim)
    }

    /// Starts a node that is down, with the library in `SHIM.c` and that library's `setting`.
    pub fn restart_preloading(&self, name: &str, shim: &str, setting: String) {
        let library = self.compile_shim(shim);
        let prefix = ["env".into(), format!("LD_PRELOAD={}", library.display()), setting];
        self.restart_with(name, |command| drop(command.splice(..0, prefix))).unwrap();
    }

    pub fn log_of(&self, name: &str) -> String {
        fs::read_to_string(self.folder().log_path(name)).unwrap_or_default()
    }

    /// An id that starts with `prefix` and belongs to `controller`.
    pub async fn id_on(&self, controller: u16, prefix: &str) -> String {
        for id in (0..1000).map(|number| format!("{prefix}-{number}")) {
            if self.client.owner(&id).await.unwrap() == controller {
                return id;
            }
        }
        panic!("controller {controller} owns nothing")
    }

    pub async fn open_account(&self, controller: u16, name: &str, balance: i64) -> String {
        let id = self.id_on(controller, &format!("account:{name}")).await;
        self.commit(&id, "open", json!({"balance": balance})).await;
        id
    }

    pub async fn commit(&self, object: &str, message: &str, arguments: Value) -> Committed {
        committed(self.client.send(object, message, &arguments).await)
    }

    pub async fn field(&self, object: &str, name: &str) -> i64 {
        field(&self.client, object, name, None).await
    }

    pub async fn survey(&self) -> Vec<Node> {
        self.client.cluster().await.unwrap().nodes
    }

    pub async fn leader_of(&self, controller: Option<u16>) -> String {
        eventually("a leader", async || {
            let cluster = self.client.cluster().await.unwrap();
            let leader = cluster.replicas_of(controller).find(|(_, replica)| replica.leader);
            leader.map(|(node, _)| node.name.clone())
        })
        .await
    }

    /// Waits until each region has the leader of one of the three controllers.
    pub async fn wait_for_even_leaders(&self) {
        eventually("an even spread of leaders", async || {
            let mut regions = Vec::new();
            for node in self.survey().await {
                let led = node.replicas.iter().filter(|it| it.leader && it.controller.is_some());
                regions.extend(led.map(|_| node.region.clone()));
            }
            regions.sort_unstable();
            (regions == ["east", "north", "west"]).then_some(())
        })
        .await
    }

    /// One counter, on every node.
    pub async fn counter(&self, counter: &str) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for name in self.names() {
            let status = self.client_of(&name).node_status().await.unwrap();
            counts.insert(name, status["counters"][counter].as_u64().unwrap_or(0));
        }
        counts
    }

    /// Makes `from` drop what it would send to `to`, until it restarts or is told otherwise.
    /// It will soon find a way round through a third node, if there is one.
    pub async fn cut(&self, from: &str, to: &[&str]) {
        self.rehearse(from, json!({"nodes": to})).await;
    }

    /// Also drops what it would send them by way of other nodes.
    pub async fn sever(&self, from: &str, to: &[&str]) {
        self.rehearse(from, json!({"nodes": to, "every_way": true})).await;
    }

    async fn rehearse(&self, node: &str, cuts: Value) {
        let (client, body) = (self.client_of(node), cuts.to_string());
        let response = client.request(Method::PUT, "/v1/rehearsal/cuts", None, body).await;
        response.unwrap().success().unwrap();
    }

    /// Cuts every link between `side` and the other nodes, which must all be up.
    pub async fn isolate(&self, side: &[&str]) {
        let names = self.names();
        let rest = Vec::from_iter(names.iter().map(|name| &**name).filter(|it| !side.contains(it)));
        for name in &names {
            self.cut(name, if side.contains(&&**name) { &rest } else { side }).await;
        }
    }

    /// Ends every cut. All nodes must be up.
    pub async fn heal(&self) {
        self.isolate(&[]).await;
    }

    /// Keeps these controllers from having the directory decide what they doubt. A cut would not
    /// do, since a leader that loses the directory hands over.
    pub async fn drop_referrals_of(&self, controllers: &[u16]) {
        for name in controllers.iter().flat_map(|&controller| self.replicas(controller)) {
            self.rehearse(&name, json!({"nodes": [], "referrals": true})).await;
        }
    }

    /// The command, told by its environment where this cluster is.
    pub fn hopwire(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let manifest = self.manifest();
        let urls: Vec<_> = manifest.nodes.into_iter().map(|node| node.url).collect();
        let mut command = hopwire(arguments);
        command.env("HOPWIRE_URL", urls.join(",")).env("HOPWIRE_TOKEN", manifest.token);
        command
    }

    #[track_caller]
    pub fn assert_no_node_stopped(&self) {
        if let Some(exit) = self.take_exits().first() {
            panic!("{exit}");
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !thread::panicking() {
            return self.assert_no_node_stopped();
        }
        for name in self.names() {
            let log = self.log_of(&name);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {name}\n{}", lines[lines.len().saturating_sub(12)..].join("\n"));
        }
    }
}

#[track_caller]
pub fn committed(outcome: Outcome) -> Committed {
    match outcome {
        Outcome::Committed(commit) => commit,
        other => panic!("expected a commit, but it ended {other}"),
    }
}

pub async fn field(client: &Client, object: &str, name: &str, at: Option<&str>) -> i64 {
    let found = client.get(object, at).await.unwrap();
    found.unwrap_or_else(|| panic!("{object} is missing")).fields[name].as_i64().unwrap()
}

pub async fn eventually<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = probe().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The module of a program in AssemblyScript.
pub fn compile(source: &str) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("package.json"), r#"{"name": "program"}"#).unwrap();
    fs::write(dir.path().join("index.ts"), source).unwrap();
    run(hopwire(["build"]).current_dir(&dir)).expect_code(0);
    fs::read(dir.path().join("program.wasm")).unwrap()
}

pub fn compile_shim_into(dir: &Path, shim: &str) -> PathBuf {
    let library = dir.join(format!("{shim}.so"));
    if !library.exists() {
        let arguments = ["-shared", "-fPIC", &format!("tests/processes/{shim}.c"), "-ldl", "-o"];
        run(Command::new("cc").args(arguments).arg(&library)).expect_code(0);
    }
    library
}

pub fn copy_dir(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    run(Command::new("cp").arg("-R").arg(from.join(".")).arg(to)).expect_code(0);
}

pub fn hopwire(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("HOPWIRE_URL").env_remove("HOPWIRE_TOKEN");
    command.env_remove("HOPWIRE_CA");
    command.env("HOPWIRE_CACHE", env!("CARGO_TARGET_TMPDIR"));
    command.env("HOPWIRE_BOOT_NOTES", concat!(env!("CARGO_TARGET_TMPDIR"), "/boot-notes"));
    command
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ran {
    code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn run(command: &mut Command) -> Ran {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Ran { code: output.status.code(), stdout, stderr }
}

impl Ran {
    #[track_caller]
    pub fn expect_code(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{}{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn expect_text(self, text: &str) -> Self {
        assert!(
            self.stdout.contains(text) || self.stderr.contains(text),
            "no {text:?} in {self:#?}"
        );
        self
    }

    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }
}

/// A process that is killed when the test ends.
pub struct Background(pub Child);

impl Background {
    pub fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}
