//! A whole cluster on this machine, and the faults that can be done to it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hopwire_client::Client;
use hopwire_machine::config::{
    ArchiveConfig, ArchiveUrl, ClusterConfig, NodeConfig, PersonalConfig,
};
use hopwire_model::NodeId;
use rustix::process::Signal;

use crate::ports::HOST;
use crate::processes::Processes;
use crate::{
    ClusterFolder, DevManifest, DevNode, LocalError, Machine, PortPair, Shape, tallyhall_for,
};

/// Generous, because it ends only a start that has failed: a busy machine can be very slow.
const READY_WITHIN: Duration = Duration::from_secs(180);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const INVITATION_LASTS: Duration = Duration::from_secs(600);
/// The `replace_after` of a cluster whose replicas are apart.
pub const NEVER: Duration = Duration::from_hours(365 * 24);
const LAST_WORDS_LINES: usize = 5;

/// Its nodes are killed when it is dropped, or when this process ends in any way. That is safe:
/// nothing is acknowledged before it is on disk.
pub struct LocalCluster {
    // Fields drop in order: the nodes must be gone before their ports and folder are given up.
    state: Mutex<State>,
    folder: ClusterFolder,
    client: Client,
    binary: PathBuf,
    shape: Shape,
    /// Held while a node is added, since all share one configuration.
    adding: tokio::sync::Mutex<()>,
    _lock: File,
}

struct State {
    processes: Processes,
    manifest: DevManifest,
    ports: Vec<PortPair>,
}

impl LocalCluster {
    /// Founds a cluster in `dir`, or resumes the one there. Returns once every node is ready,
    /// Tallyhall is deployed if the shape asks for it, and `dev.json` is written. `binary` is the
    /// `hopwire` command.
    pub async fn start(binary: &Path, dir: &Path, shape: Shape) -> Result<Self, LocalError> {
        Self::start_with_archive(binary, dir, shape, None).await
    }

    /// A cluster that resumes may be given its first archive. With `None` it keeps what it has.
    pub async fn start_with_archive(
        binary: &Path,
        dir: &Path,
        shape: Shape,
        archive: Option<ArchiveConfig>,
    ) -> Result<Self, LocalError> {
        let binary = std::path::absolute(binary).map_err(LocalError::file(binary))?;
        let folder = ClusterFolder::new(dir)?;
        let lock = folder.lock()?;
        // Scripts wait for this file, so an old one must not be there. Usually none is.
        drop(fs::remove_file(folder.manifest_path()));
        let saved = folder.config()?;
        let joined = saved.as_ref().map(|config| config.joined.clone()).unwrap_or_default();
        let (config, ports) = match saved {
            Some(config) => resume(&folder, config, shape, archive)?,
            None => found(&folder, shape, archive)?,
        };
        let moved = config.joined.iter().zip(joined);
        let moved = moved.filter(|(now, before)| now.address.peer != before.address.peer);
        let nodes = config.listed().map(|node| describe(&binary, &folder, shape, node));
        let ca = shape.tls.then(|| folder.keys().authority());
        let mut manifest = DevManifest { token: folder.token()?, ca, nodes: nodes.collect() };
        let mut processes = Processes::new().map_err(LocalError::process("sh"))?;
        for DevNode { name, command, pid, .. } in &mut manifest.nodes {
            let spawned = processes.spawn(name, command, &folder.log_path(name));
            *pid = spawned.map_err(LocalError::process(name))?;
        }
        let client = manifest.client()?;
        let state = Mutex::new(State { processes, manifest, ports });
        let adding = Default::default();
        let cluster = Self { state, folder, client, binary, shape, adding, _lock: lock };
        for (NodeConfig { name, address, .. }, _) in moved {
            // The directory knows where it joined. One that has retired since need not be moved.
            let _ = cluster.client.relocate(name, &address.peer, &address.url).await;
        }
        cluster.wait_ready().await?;
        if shape.is_apart {
            cluster.client.set_switch("balancer", false).await?;
        }
        if !shape.is_empty {
            cluster.deploy_tallyhall().await?;
        }
        cluster.manifest().save(&cluster.folder.manifest_path(), shape)?;
        Ok(cluster)
    }

    pub fn manifest(&self) -> DevManifest {
        self.state().manifest.clone()
    }

    pub fn folder(&self) -> &ClusterFolder {
        &self.folder
    }

    /// An operator's client that can use every node that the cluster started or resumed with.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Has a new node join, as `REGION-N`. Returns once it is ready, and in `dev.json`.
    pub async fn add_node(&self, region: &str) -> Result<DevNode, LocalError> {
        let (_adding, folder) = (self.adding.lock().await, &self.folder);
        let config = ClusterConfig::load(&folder.config_path())?;
        let mut names = (1..).map(|number| format!("{region}-{number}"));
        let name = names.find(|name| config.node_named(name).is_err()).expect("they never end");
        // Before it goes into any path.
        config.placement().add_node(&name, region)?;
        let ports = PortPair::reserve_any()?;
        let (address, config_path, keys) = (ports.address(), folder.config_path(), folder.keys());
        let machine = Machine { name: name.clone(), address, config_path, keys };
        let token = self.manifest().client()?.invite(INVITATION_LASTS).await?.token.parse()?;
        let config = machine.join(region, &token).await?;
        let listed = config.node(config.node_named(&name)?);
        let mut node = describe(&self.binary, folder, self.shape, listed);
        {
            let mut state = self.state();
            let spawned = state.processes.spawn(&name, &node.command, &folder.log_path(&name));
            node.pid = spawned.map_err(LocalError::process(&name))?;
            state.manifest.nodes.push(node.clone());
            state.ports.push(ports);
        }
        let (manifest, started) = (self.manifest(), Instant::now());
        // The others' ends are not this call's to report.
        let ready = self.wait_for(&manifest, &name, started, || {
            let has_ended = self.state().processes.has_ended(&name);
            if has_ended { self.is_expected(&name) } else { Ok(true) }
        });
        let ready = ready.await;
        self.state().manifest.save(&folder.manifest_path(), self.shape)?;
        ready.map(|()| node)
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&self, name: &str) -> Result<(), LocalError> {
        self.control(name, |processes| processes.kill(name))
    }

    /// SIGKILL for every node at once.
    pub fn kill_all(&self) {
        self.state().processes.kill_all();
    }

    /// SIGSTOP. Its sockets stay open, and say nothing.
    pub fn pause(&self, name: &str) -> Result<(), LocalError> {
        self.control(name, |processes| processes.signal(name, Signal::STOP))
    }

    pub fn resume(&self, name: &str) -> Result<(), LocalError> {
        self.control(name, |processes| processes.signal(name, Signal::CONT))
    }

    /// Starts a node again, killing it first if need be. It does not wait for it to be ready.
    pub fn restart(&self, name: &str) -> Result<(), LocalError> {
        self.restart_with(name, |_| {})
    }

    /// Like `restart`, with a change to the node's command for this one start.
    pub fn restart_with(
        &self,
        name: &str,
        edit: impl FnOnce(&mut Vec<String>),
    ) -> Result<(), LocalError> {
        let State { processes, manifest, .. } = &mut *self.state();
        let node = manifest.nodes.iter_mut().find(|node| node.name == name);
        let node = node.ok_or_else(|| LocalError::UnknownNode(name.into()))?;
        let mut command = node.command.clone();
        edit(&mut command);
        let spawned = processes.spawn(name, &command, &self.folder.log_path(name));
        node.pid = spawned.map_err(LocalError::process(name))?;
        manifest.save(&self.folder.manifest_path(), self.shape)
    }

    /// Waits until every node that has not been killed is ready. Fails if one of them stops.
    pub async fn wait_ready(&self) -> Result<(), LocalError> {
        let manifest = self.manifest();
        let started = Instant::now();
        for DevNode { name, .. } in &manifest.nodes {
            self.wait_for(&manifest, name, started, || self.is_expected(name)).await?;
        }
        Ok(())
    }

    /// One `LocalError::Exited` for each node that has stopped since the last call, other than by
    /// `kill`. One that has retired is only dropped from `dev.json`.
    pub fn take_exits(&self) -> Vec<LocalError> {
        let State { processes, manifest, .. } = &mut *self.state();
        let mut exits = Vec::new();
        for (name, status) in processes.reap() {
            let log = self.folder.log_path(&name);
            let last_words = last_words(&log);
            if status.success() && last_words.contains(hopwire_machine::RETIRED) {
                manifest.nodes.retain(|node| node.name != name);
                let path = self.folder.manifest_path();
                // Scripts take that file for a sign that the cluster is ready.
                exits.extend(
                    path.exists().then(|| manifest.save(&path, self.shape)).and_then(Result::err),
                );
            } else {
                exits.push(LocalError::Exited { name, status, last_words, log });
            }
        }
        exits
    }

    async fn wait_for(
        &self,
        manifest: &DevManifest,
        name: &str,
        started: Instant,
        is_expected: impl Fn() -> Result<bool, LocalError>,
    ) -> Result<(), LocalError> {
        let client = manifest.client_of(name)?.with_timeout(Duration::from_secs(1));
        while is_expected()? && !client.is_ready().await {
            if started.elapsed() > READY_WITHIN {
                let (name, log) = (name.into(), self.folder.log_path(name));
                return Err(LocalError::NotReady { name, waited: READY_WITHIN, log });
            }
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn is_expected(&self, name: &str) -> Result<bool, LocalError> {
        let exit = self.take_exits().into_iter().next();
        exit.map_or_else(|| Ok(self.state().processes.contains(name)), Err)
    }

    /// A resumed cluster keeps whichever version of Tallyhall its operator last deployed. A restored
    /// one keeps just the programs that it had.
    async fn deploy_tallyhall(&self) -> Result<(), LocalError> {
        let listing = self.client.programs().await?;
        let mut programs = listing["programs"].as_array().into_iter().flatten();
        let has_it = programs.any(|program| program["name"] == "tallyhall");
        if !has_it && self.client.eras().await?.is_empty() {
            self.client.deploy(tallyhall_for(self.client.cluster().await?.protocol)).await?;
        }
        Ok(())
    }

    fn control(
        &self,
        name: &str,
        action: impl FnOnce(&mut Processes) -> std::io::Result<()>,
    ) -> Result<(), LocalError> {
        let mut state = self.state();
        state.manifest.node(name)?;
        action(&mut state.processes).map_err(LocalError::process(name))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether a [`LocalCluster`] can run it.
pub fn is_local(config: &ClusterConfig) -> bool {
    config.listed().all(|node| node.address.peer_socket().is_ok_and(|(host, _)| host == HOST))
}

fn found(
    folder: &ClusterFolder,
    shape: Shape,
    archive: Option<ArchiveConfig>,
) -> Result<(ClusterConfig, Vec<PortPair>), LocalError> {
    let placement = shape.placement()?;
    let ports: Vec<_> =
        placement.nodes().map(|_| PortPair::reserve_any()).collect::<Result<_, _>>()?;
    let address_of = |node: NodeId| ports[usize::from(node.0)].address();
    let (config, token) = ClusterConfig::generate(&placement, shape.layout, address_of)?;
    let mut config =
        ClusterConfig { link_delay: shape.link_delay, rehearsal: true, archive, ..config };
    config.personal = Some(PersonalConfig::at(ArchiveUrl::Folder("personal".into())));
    config.trust_wall_clocks = Some(true);
    config.dated_id_window = shape.dated_id_window;
    config.lease_reads_per_second =
        shape.lease_reads_per_second.unwrap_or(config.lease_reads_per_second);
    if shape.is_apart {
        config.replace_after = NEVER;
    }
    config.set_tls(shape.tls.then_some(true));
    folder.found(&mut config, &token)?;
    Ok((config, ports))
}

fn resume(
    folder: &ClusterFolder,
    mut config: ClusterConfig,
    shape: Shape,
    archive: Option<ArchiveConfig>,
) -> Result<(ClusterConfig, Vec<PortPair>), LocalError> {
    if !shape.fits(&config) {
        return Err(LocalError::OtherShape(Shape::of(&config)));
    }
    if let Some(before) = config.archive.as_ref().map(|archive| &archive.url)
        && archive.as_ref().is_some_and(|archive| archive.url != *before)
    {
        return Err(LocalError::OtherArchive(before.clone()));
    }
    let had_archive = config.archive.is_some();
    config.archive = archive.or(config.archive);
    if !had_archive {
        folder.create_archive(&config);
    }
    if !is_local(&config) {
        return Err(LocalError::NotLocal(folder.path().into()));
    }
    // All the old ports are claimed before any new one, which might be another node's old one.
    let kept: Vec<_> = config.listed().map(|node| PortPair::reserve_again(&node.address)).collect();
    let mut ports = Vec::new();
    for (node, kept) in config.listed_mut().zip(kept) {
        let pair = kept.map_or_else(PortPair::reserve_any, Ok)?;
        node.address = pair.address();
        ports.push(pair);
    }
    config.link_delay = shape.link_delay;
    config.trust_wall_clocks.get_or_insert(true);
    config.set_tls(shape.tls.then_some(true));
    folder.certify_nodes(&mut config)?;
    config.save(&folder.config_path())?;
    Ok((config, ports))
}

fn describe(binary: &Path, folder: &ClusterFolder, shape: Shape, node: &NodeConfig) -> DevNode {
    let NodeConfig { name, region, address, .. } = node.clone();
    let data_dir = folder.data_dir(&name);
    let [binary, config_path, data] =
        [binary, &folder.config_path(), &data_dir].map(|path| path.display().to_string());
    let (threads, memory) = (shape.threads_each().to_string(), shape.memory_each().to_string());
    let command = [
        [&*binary, "node"],
        ["--name", &name],
        ["--config", &config_path],
        ["--data-dir", &data],
        ["--threads", &threads],
        ["--memory", &memory],
    ];
    // Its folder may be copied or resumed on any machine, with nobody to confirm anything.
    let words = command.into_iter().flatten().chain(["--no-boot-notes"]);
    let command = words.map(String::from).collect();
    DevNode { name, region, url: address.url, pid: 0, data_dir, command }
}

fn last_words(log: &Path) -> String {
    let bytes = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(LAST_WORDS_LINES)..].join("\n")
}
