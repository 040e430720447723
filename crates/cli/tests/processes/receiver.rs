//! Another system's HTTP server, on loopback, and the workers that call it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path};
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::post;
use serde_json::Value;
use standardwebhooks::Webhook;
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::harness::{Background, TestCluster, eventually, run};

const SECRET: &str = "whsec_b25seS1mb3ItdGVzdHMtb24tbG9vcGJhY2stLS0tLS0=";
/// The worker signs with this one too, which the receiver does not know.
const NEXT_SECRET: &str = "dGhlLW5leHQtc2VjcmV0LW9mLXRoZS1zYW1lLXRlc3Q=";

/// Is given a request's path, its `webhook-id` and its body, once the signature has been checked.
pub trait Behaviour: Send + 'static {
    fn answer(&mut self, path: &str, id: &str, body: Value) -> (u16, String);

    /// Whether this request is kept open, and never answered.
    fn holds(&mut self, _id: &str) -> bool {
        false
    }
}

pub struct Receiver<B> {
    url: String,
    behaviour: Arc<Mutex<B>>,
}

impl<B: Behaviour> Receiver<B> {
    pub async fn start(behaviour: B) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let behaviour = Arc::new(Mutex::new(behaviour));
        let shared = behaviour.clone();
        let answer = async move |Path(path): Path<String>, headers: HeaderMap, body: Bytes| {
            let id = headers["webhook-id"].to_str().unwrap();
            if shared.lock().unwrap().holds(id) {
                std::future::pending::<()>().await;
            }
            // A panic here poisons the lock, and so fails the test.
            let mut behaviour = shared.lock().unwrap();
            Webhook::new(SECRET).unwrap().verify(&body, &headers).unwrap();
            let (status, text) =
                behaviour.answer(&path, id, serde_json::from_slice(&body).unwrap());
            (StatusCode::from_u16(status).unwrap(), [(header::LOCATION, "/elsewhere")], text)
        };
        let router =
            Router::new().route("/{path}", post(answer)).layer(DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, behaviour }
    }

    pub fn state(&self) -> MutexGuard<'_, B> {
        self.behaviour.lock().unwrap()
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&B) -> bool) {
        eventually(what, async || holds(&self.state()).then_some(())).await;
    }

    /// `URL` in the file stands for this server.
    pub fn config(&self, contents: &str) -> WorkerFile {
        WorkerFile::new(&contents.replace("URL", &self.url))
    }
}

/// A `worker.toml`, beside a file named `secret`.
pub struct WorkerFile(TempDir);

impl WorkerFile {
    pub fn new(contents: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("worker.toml"), format!("lease = '3s'\n{contents}")).unwrap();
        fs::write(dir.path().join("secret"), format!("{NEXT_SECRET}\n{SECRET}\n")).unwrap();
        fs::set_permissions(dir.path().join("secret"), fs::Permissions::from_mode(0o600)).unwrap();
        Self(dir)
    }

    pub fn command(&self, cluster: &TestCluster, token: &str) -> Command {
        let mut command = cluster.hopwire(["worker", "--config"]);
        command.arg(self.0.path().join("worker.toml")).env("HOPWIRE_TOKEN", token);
        command.env("TMPDIR", self.0.path());
        command
    }

    pub fn start(&self, cluster: &TestCluster, token: &str) -> Background {
        start(self.command(cluster, token))
    }
}

/// Its log goes to the test's.
pub fn start(mut command: Command) -> Background {
    Background(command.stdout(Stdio::null()).spawn().unwrap())
}

pub fn signal(process: &Background, signal: &str) {
    let pid = process.0.id().to_string();
    run(Command::new("sh").args(["-c", "kill -s $0 $1", signal, &pid])).expect_code(0);
}

pub fn token_that_may(cluster: &TestCluster, scopes: &str) -> String {
    let arguments = ["token", "issue", "operator", "worker", "--patience=90s", "--may", scopes];
    run(&mut cluster.hopwire(arguments)).expect_code(0).stdout.trim().into()
}

pub fn install(cluster: &TestCluster) {
    run(&mut cluster.hopwire(["worker", "install", "--patience=90s"])).expect_code(0);
}
