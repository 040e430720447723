//! History that has left the nodes for a real S3 server.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use hopwire_client::Method;
use hopwire_local::{ArchiveConfig, PortPair};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{BINARY, Background, TestCluster, committed, eventually, packed, run};
use crate::ledger::Ledger;

const S3S_FS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/s3s-fs/bin/s3s-fs");
const KEY: &str = "hopwire-test";
const SECRET: &str = "only-for-tests-on-loopback";

/// Its objects are plain files.
pub struct S3 {
    server: Option<Background>,
    port: u16,
    dir: TempDir,
    _ports: PortPair,
}

impl S3 {
    pub async fn new() -> Self {
        assert!(Path::new(S3S_FS).exists(), "this test needs s3s-fs; scripts/test installs it");
        let (dir, _ports) = (tempfile::tempdir().unwrap(), PortPair::reserve_any().unwrap());
        fs::create_dir_all(dir.path().join("data/bucket")).unwrap();
        let port = _ports.http_port();
        let mut s3 = Self { server: None, port, dir, _ports };
        s3.start().await;
        s3
    }

    async fn start(&mut self) {
        let mut command = Command::new(S3S_FS);
        command.args(["--host", "127.0.0.1", "--port", &self.port.to_string()]);
        command
            .args(["--access-key", KEY, "--secret-key", SECRET])
            .arg(self.dir.path().join("data"));
        self.server = Some(Background::start(&mut command));
        eventually("S3", async || std::net::TcpStream::connect(("127.0.0.1", self.port)).ok())
            .await;
    }

    pub fn signal(&self, signal: &str) {
        let pid = self.server.as_ref().unwrap().0.id().to_string();
        run(Command::new("sh").args(["-c", "kill -s $0 $1", signal, &pid])).expect_code(0);
    }

    /// Where the objects of `s3://bucket` are.
    pub fn bucket(&self) -> PathBuf {
        self.dir.path().join("data/bucket")
    }

    /// Gives the command this server and its key, and no other `AWS_` setting.
    pub fn serve(&self, mut command: Command) -> Command {
        for (name, _) in std::env::vars_os() {
            if name.to_string_lossy().starts_with("AWS_") {
                command.env_remove(name);
            }
        }
        command.env("AWS_ENDPOINT", format!("http://127.0.0.1:{}", self.port));
        command.env("AWS_ALLOW_HTTP", "true");
        command.env("AWS_ACCESS_KEY_ID", KEY).env("AWS_SECRET_ACCESS_KEY", SECRET);
        command
    }

    /// As [`Self::serve`], through a proxy that calls `meet` with each request line before it passes that on.
    pub fn serve_through(
        &self,
        command: Command,
        meet: impl Fn(&str) + Send + Sync + 'static,
    ) -> Command {
        use std::io::{Read, Write};
        use std::net::{Shutdown, TcpListener, TcpStream};
        let (proxy, mut command) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.serve(command));
        command.env("AWS_ENDPOINT", format!("http://{}", proxy.local_addr().unwrap()));
        let (port, meet) = (self.port, std::sync::Arc::new(meet));
        let relay = move |from: &TcpStream, to: &TcpStream| {
            let ([mut from, mut to], meet) =
                ([from, to].map(|it| it.try_clone().unwrap()), meet.clone());
            std::thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(count @ 1..) = from.read(&mut buffer) {
                    let text = String::from_utf8_lossy(&buffer[..count]);
                    text.lines().take(1).filter(|it| it.ends_with(" HTTP/1.1")).for_each(&*meet);
                    to.write_all(&buffer[..count])?;
                }
                to.shutdown(Shutdown::Both)
            });
        };
        std::thread::spawn(move || {
            for client in proxy.incoming().flatten() {
                let server = TcpStream::connect(("127.0.0.1", port)).unwrap();
                relay(&client, &server);
                relay(&server, &client);
            }
        });
        command
    }

    fn objects(&self) -> Vec<PathBuf> {
        files_below(&self.bucket())
    }

    /// A `hopwire` that has this server's key in its environment.
    pub fn binary(&self) -> PathBuf {
        let (binary, port) = (self.dir.path().join("hopwire"), self.port);
        let script = format!(
            "#!/bin/sh\nexport AWS_ENDPOINT=http://127.0.0.1:{port} AWS_ALLOW_HTTP=true \
             AWS_ACCESS_KEY_ID={KEY} AWS_SECRET_ACCESS_KEY={SECRET}\nexec '{BINARY}' \"$@\"\n"
        );
        // Another process writes it. If this one did, a child that it forks meanwhile would keep
        // the file open, and it could not be run.
        run(Command::new("sh").args(["-c", "printf %s \"$0\" >\"$1\"", &script]).arg(&binary));
        fs::set_permissions(&binary, fs::Permissions::from_mode(0o700)).unwrap();
        binary
    }

    /// Three nodes, which keep history for seconds.
    async fn cluster(&self) -> TestCluster {
        let archive = ArchiveConfig {
            url: "s3://bucket/hopwire".parse().unwrap(),
            seal_every: Duration::from_millis(300),
            close_index_every: Duration::from_secs(1),
            drop_local_copies: true,
        };
        TestCluster::start_with(&self.binary(), packed(3), Some(archive)).await
    }
}

pub fn files_below(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

/// Of all the replicas of controllers.
fn local_segments(cluster: &TestCluster) -> Vec<PathBuf> {
    let dirs =
        cluster.names().into_iter().map(|name| cluster.folder().data_dir(&name).join("data"));
    // What a start has set aside belongs to no replica.
    let is_segment = |path: &PathBuf| {
        path.to_str().is_some_and(|it| it.contains("/segment-") && !it.contains(".lost/"))
    };
    dirs.flat_map(|dir| files_below(&dir)).filter(is_segment).collect()
}

/// Payments go on until every segment that is here now has gone. Then the caches go too.
async fn age(cluster: &TestCluster, ledger: &Ledger) {
    let (segments, traffic) = (local_segments(cluster), ledger.start_traffic(&cluster.client, 2));
    assert!(!segments.is_empty());
    // What is still in memory is in the next segment.
    let mut all = segments.clone();
    eventually("a later segment on every replica", async || {
        all = local_segments(cluster);
        let is_renewed = |old: &PathBuf| {
            all.iter().any(|new| new.parent() == old.parent() && !segments.contains(new))
        };
        segments.iter().all(is_renewed).then_some(())
    })
    .await;
    eventually("dropping", async || all.iter().all(|path| !path.exists()).then_some(())).await;
    traffic.stop().await;
    await_checkpoints(cluster).await;
    restart(cluster).await;
}

/// Or else a restart would make the latest segments again, from the log.
pub async fn await_checkpoints(cluster: &TestCluster) {
    for (name, controller) in cluster.names().iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let index = async |of: &str| {
            cluster.replica_status(name, controller).await["consensus"][of].as_u64()
        };
        let applied = index("applied").await;
        eventually("a checkpoint", async || (index("checkpoint").await >= applied).then_some(()))
            .await;
    }
}

async fn restart(cluster: &TestCluster) {
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
}

/// Some payments, and the cut that follows them.
async fn begin_history(cluster: &TestCluster) -> (Ledger, String) {
    let ledger = Ledger::open(cluster, 8).await;
    let traffic = ledger.start_traffic(&cluster.client, 4);
    ledger.wait_for_commits(200).await;
    let arguments = json!({"balance": 7});
    committed(cluster.client.send_with_key("account:early", "open", &arguments, "early").await);
    let cut = cluster.client.now().await.unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    eventually("a segment", async || (local_segments(cluster).len() >= 9).then_some(())).await;
    (ledger, cut)
}

/// One of each sort of read that needs the past.
fn old_reads(account: &str, cut: &str) -> [String; 5] {
    [
        format!("/v1/objects/{account}?at={cut}"),
        format!("/v1/objects/{account}/history?at={cut}"),
        format!("/v1/feed?limit=100&at={cut}"),
        format!("/v1/kinds/account/objects?at={cut}"),
        "/v1/objects/account:early/requests/early".into(),
    ]
}

async fn ask(cluster: &TestCluster, path: &str) -> (u16, Value) {
    let response = cluster.client.request(Method::GET, path, None, "").await.unwrap();
    (response.status, response.json().unwrap())
}

async fn answers(cluster: &TestCluster, paths: &[String]) -> Vec<Value> {
    let mut answers = Vec::new();
    for path in paths {
        let answer = async || Some(ask(cluster, path).await).filter(|(status, _)| *status != 503);
        let (status, body) = eventually(path, answer).await;
        assert_eq!(status, 200, "{path}: {body}");
        answers.push(body);
    }
    answers
}

/// The digest of an export at `cut`, which the audit has found sound.
fn exported_digest(cluster: &TestCluster, cut: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    run(cluster.hopwire(["export", "--at", cut]).arg(dir.path())).expect_code(0);
    let audit = run(cluster.hopwire(["audit", "--json", "--export"]).arg(dir.path()));
    audit.expect_code(0).json()["digest"].take()
}

#[tokio::test]
async fn every_answer_is_the_same_once_history_has_left_the_nodes() {
    let s3 = S3::new().await;
    let cluster = s3.cluster().await;
    let (ledger, cut) = begin_history(&cluster).await;
    let paths = Vec::from_iter(ledger.accounts.iter().flat_map(|it| old_reads(it, &cut)));
    let before = (answers(&cluster, &paths).await, exported_digest(&cluster, &cut));
    age(&cluster, &ledger).await;

    // A new replica is not sent what has been dropped, and is asked first.
    let first = &cluster.names()[0];
    cluster.kill(first).unwrap();
    fs::remove_dir_all(cluster.folder().data_dir(first)).unwrap();
    cluster.restart(first).unwrap();
    cluster.wait_ready().await.unwrap();

    assert_eq!((answers(&cluster, &paths).await, exported_digest(&cluster, &cut)), before);
    let again = json!({"balance": 7});
    let again = cluster.client.send_with_key("account:early", "open", &again, "early").await;
    assert_eq!(committed(again).history_id, before.0[4]["history_id"]);
    ledger.audit(&cluster.client).await;
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
    assert!(!cluster.client_of(first).metrics().await.unwrap().contains("archive_gets_total 0"));
}

#[tokio::test]
async fn commits_go_on_and_old_reads_say_why_not_while_the_archive_fails() {
    let mut s3 = S3::new().await;
    let cluster = s3.cluster().await;
    let (ledger, cut) = begin_history(&cluster).await;
    let paths = old_reads(&ledger.accounts[0], &cut);
    let before = answers(&cluster, &paths).await;
    age(&cluster, &ledger).await;
    let check_outage = async || {
        let traffic = ledger.start_traffic(&cluster.client, 4);
        for path in &paths {
            let (status, body) = ask(&cluster, path).await;
            assert_eq!((status, &body["code"]), (503, &json!("archive_unavailable")), "{path}");
        }
        ledger.wait_for_commits(100).await;
        traffic.stop().await;
    };

    let sound = Vec::from_iter(s3.objects().into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    for (bytes, path) in &sound {
        fs::write(path, Vec::from_iter(bytes.iter().map(|byte| byte ^ 0x5a))).unwrap();
    }
    check_outage().await;

    // It stops first, or a node's own retry could read a mended file and keep it for the next check.
    s3.signal("STOP");
    sound.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    check_outage().await;

    s3.server = None;
    restart(&cluster).await;
    check_outage().await;
    run(&mut cluster.hopwire(["status"])).expect_text("The archive is failing");
    let metrics = cluster.client.metrics().await.unwrap();
    assert!(metrics.contains("problem=\"archive_failing\""), "{metrics}");
    assert!(!metrics.contains("hopwire_archive_files_waiting 0"), "{metrics}");

    s3.start().await;
    assert_eq!(answers(&cluster, &paths).await, before);
    age(&cluster, &ledger).await;
    ledger.audit(&cluster.client).await;
}
