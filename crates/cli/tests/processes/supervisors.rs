//! Services under a supervisor: the signals that they get, and the memory that they are allowed.

use std::fs::{self, File};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Background, TestCluster, eventually, hopwire};

const NODE: &str = "east-1";
const UNIT: &str = include_str!("../../../../packaging/hopwire@.service");

/// The words that the unit gives that setting.
fn in_unit(setting: &str) -> impl Iterator<Item = &str> {
    let lines = UNIT.lines().filter_map(move |line| line.strip_prefix(setting)?.strip_prefix('='));
    lines.flat_map(|line| line.split(' '))
}

/// Stops the node, and returns the command that starts it again.
fn take_over(cluster: &TestCluster, name: &str) -> Vec<String> {
    let command = cluster.manifest().node(name).unwrap().command.clone();
    cluster.kill(name).unwrap();
    command
}

async fn await_ready(cluster: &TestCluster, name: &str) {
    let client = cluster.client_of(name);
    eventually("the node to be ready", async || client.is_ready().await.then_some(())).await;
}

async fn end(mut service: Background) -> Option<i32> {
    eventually("it to end", async || service.0.try_wait().unwrap()).await.code()
}

fn ask_to_reload(service: &Background) {
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        kill_process(Pid::from_child(&service.0), signal).unwrap();
    }
}

async fn stop(service: Background) -> Option<i32> {
    kill_process(Pid::from_child(&service.0), Signal::TERM).unwrap();
    end(service).await
}

#[tokio::test]
async fn a_node_outlives_the_signals_that_ask_for_a_reload() {
    let cluster = TestCluster::start_small().await;
    let node = Background::start(&mut hopwire(&take_over(&cluster, NODE)[1..]));
    await_ready(&cluster, NODE).await;
    ask_to_reload(&node);
    await_ready(&cluster, NODE).await;
    assert_eq!(stop(node).await, Some(0));
}

#[tokio::test]
async fn a_following_backup_outlives_them_too() {
    let (cluster, folder) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let output = folder.path().join("output");
    let mut follow = cluster.hopwire(["backup", "--follow", "--json", "--patience=90s", "--to"]);
    follow.arg(folder.path().join("backup")).stdout(File::create(&output).unwrap());
    let mut follower = Background(follow.spawn().unwrap());
    let cuts = || fs::read_to_string(&output).unwrap().lines().count();
    eventually("a cut", async || (cuts() > 0).then_some(())).await;
    ask_to_reload(&follower);
    let before = cuts();
    eventually("more cuts", async || {
        assert_eq!(follower.0.try_wait().unwrap(), None);
        (cuts() > before + 1).then_some(())
    })
    .await;
    assert_eq!(stop(follower).await, Some(0));
}

/// By the rules of systemd.service(5), `Restart=on-failure` restarts after none of these by itself.
#[tokio::test]
async fn the_unit_restarts_a_node_that_a_stranger_stopped_and_not_one_that_retired() {
    assert!(in_unit("Restart").eq(["on-failure"]));
    let is_forced = |ending: &str| in_unit("RestartForceExitStatus").any(|it| it == ending);
    let cluster = TestCluster::start_small().await;
    let name = cluster.add_node("east").await.unwrap().name;
    let command = take_over(&cluster, &name);
    let start = async || {
        let variables = in_unit("Environment").filter_map(|it| it.split_once('='));
        let variables = variables.filter(|(name, _)| *name != "HOPWIRE_CACHE");
        let node = Background::start(hopwire(&command[1..]).envs(variables));
        await_ready(&cluster, &name).await;
        node
    };
    let code = stop(start().await).await.unwrap().to_string();
    assert!(is_forced(&code), "it would stay down after exit code {code}");
    assert!(in_unit("SuccessExitStatus").any(|it| it == code), "`systemctl stop` would fail");
    // These can come before the node has its handlers.
    assert!(["SIGHUP", "SIGINT", "SIGTERM", "SIGPIPE"].into_iter().all(is_forced));

    let node = start().await;
    let _drain = Background::start(&mut cluster.hopwire(["drain", &name, "--patience=90s"]));
    assert_eq!(end(node).await, Some(0));
    assert!(!is_forced("0"));
}

#[tokio::test]
async fn a_node_fits_its_budget_to_its_cgroup_or_warns_that_it_cannot() {
    let cluster = TestCluster::start_small().await;
    let mut command = take_over(&cluster, NODE);
    let place = command.iter().position(|word| word == "--memory").unwrap();
    command.drain(place..place + 2);
    let log_of = async |start: &mut Command| {
        let path = cluster.folder().path().join("limited.log");
        let _node = Background(start.stderr(File::create(&path).unwrap()).spawn().unwrap());
        let log = async || fs::read_to_string(&path).ok().filter(|it| it.contains("listening"));
        eventually("the node to start", log).await
    };
    let log = log_of(hopwire(&command[1..]).arg("--index-memory=500TiB")).await;
    assert!(log.contains("may outgrow the memory"), "{log}");

    let show_limit = "mount -t tmpfs limit /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory \
        && echo 805306368 | tee /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes >&2 \
        && exec \"$@\"";
    let limited = || {
        let mut shell = Command::new("unshare");
        shell.args(["--mount", "sh", "-c", show_limit, "sh"]);
        shell
    };
    if !limited().arg("true").output().is_ok_and(|it| it.status.success()) {
        return eprintln!("the rest is skipped: this user may not mount a file system");
    }
    let log = log_of(limited().args(&command)).await;
    assert!(log.contains("limit_mib=768 budget_mib=256") && !log.contains("outgrow"), "{log}");
    let log = log_of(limited().args(&command).arg("--memory=512MiB")).await;
    assert!(log.contains("may outgrow the memory"), "{log}");
}
