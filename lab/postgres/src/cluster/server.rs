//! Making, starting and stopping one PostgreSQL server.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use tokio::time::sleep;

use super::{START_POLL, START_POLLS_MAX, connect};

const SETTINGS: &str = include_str!("../../postgresql.conf");
/// Below the ports that Linux gives to outgoing connections, which could take one meanwhile.
const PORTS: std::ops::Range<u16> = 10_000..30_000;

pub struct Installation {
    bin: PathBuf,
    folder: PathBuf,
    /// The user and group to run as, since PostgreSQL refuses to run as root.
    owner: Option<(u32, u32)>,
    next_port: AtomicU16,
}

pub struct Server {
    pub port: u16,
    postmaster: Child,
}

impl Installation {
    pub fn find(bin: &Path, folder: &Path) -> Result<Self> {
        ensure!(
            bin.join("postgres").exists(),
            "PostgreSQL is not in {}: run `apt-get install postgresql-15`, or give --postgres-bin",
            bin.display()
        );
        let owner = (fs::metadata(folder)?.uid() == 0).then(postgres_user).transpose()?;
        chown(folder, owner.map(|(user, _)| user), None)?;
        // So that two runs on one machine do not race for the same ports.
        let next_port =
            AtomicU16::new(rand::random_range(PORTS.start..PORTS.start.midpoint(PORTS.end)));
        Ok(Self { bin: bin.canonicalize()?, folder: folder.into(), owner, next_port })
    }

    /// Starts an empty primary.
    pub async fn found(&self, name: &str, settings: &[String]) -> Result<Server> {
        let flags = ["--username=postgres", "--auth=trust", "--no-locale", "--encoding=UTF8"];
        self.run("initdb", name, &flags).await?;
        self.start(name, &(SETTINGS.to_owned() + &settings.join("\n"))).await
    }

    /// Starts a copy of `primary`, which then streams from the port `upstream`.
    pub async fn follow(&self, name: &str, primary: &Server, upstream: u16) -> Result<Server> {
        let source = format!("--dbname=host=127.0.0.1 port={} user=postgres", primary.port);
        let flags = [&source, "--checkpoint=fast", "--no-manifest", "--write-recovery-conf"];
        self.run("pg_basebackup", name, &flags).await?;
        self.start(
            name,
            &format!("primary_conninfo = 'host=127.0.0.1 port={upstream} user=postgres'"),
        )
        .await
    }

    async fn start(&self, name: &str, settings: &str) -> Result<Server> {
        let port = self.free_port()?;
        let overrides = self.folder.join(name).join("postgresql.auto.conf");
        writeln!(File::options().append(true).open(overrides)?, "{settings}\nport = {port}")?;
        let log = self.folder.join(format!("{name}.log"));
        let postmaster = self.command("postgres", name).stderr(File::create(&log)?).spawn()?;
        let mut server = Server { port, postmaster };
        for _ in 0..START_POLLS_MAX {
            sleep(START_POLL).await;
            if server.postmaster.try_wait()?.is_some() {
                break;
            }
            if connect(port, "").await.is_ok() {
                return Ok(server);
            }
        }
        bail!("{name} did not start: {}", fs::read_to_string(log)?)
    }

    async fn run(&self, program: &str, name: &str, flags: &[&str]) -> Result<()> {
        let mut command = tokio::process::Command::from(self.command(program, name));
        let output = command.args(flags).kill_on_drop(true).output().await?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{program} failed for {name}: {complaint}");
        Ok(())
    }

    fn command(&self, program: &str, name: &str) -> Command {
        let mut command = Command::new(self.bin.join(program));
        command.current_dir(&self.folder).env_clear().stdin(Stdio::null());
        command.arg("-D").arg(self.folder.join(name));
        if let Some((user, group)) = self.owner {
            command.uid(user).gid(group);
        }
        command
    }

    fn free_port(&self) -> Result<u16> {
        std::iter::repeat_with(|| self.next_port.fetch_add(1, Relaxed))
            .take_while(|port| PORTS.contains(port))
            .find(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok())
            .with_context(|| format!("no port is free in {PORTS:?}"))
    }
}

impl Server {
    pub fn pid(&self) -> u32 {
        self.postmaster.id()
    }
}

impl Drop for Server {
    /// QUIT is the immediate shutdown. KILL would leave the children and shared memory behind.
    fn drop(&mut self) {
        if let Ok(None) = self.postmaster.try_wait() {
            let _ = Command::new("sh").arg("-c").arg(format!("kill -QUIT {}", self.pid())).status();
            let _ = self.postmaster.wait();
        }
    }
}

fn postgres_user() -> Result<(u32, u32)> {
    let number = |flag| {
        let output = Command::new("id").args([flag, "postgres"]).output().ok()?;
        String::from_utf8(output.stdout).ok()?.trim().parse().ok()
    };
    number("-u").zip(number("-g")).context("there is no user postgres: add it, or do not be root")
}
