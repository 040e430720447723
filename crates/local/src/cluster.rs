//! A whole cluster on this machine, and the faults that can be done to it.

use std::fs::{self, File};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hopwire_client::Client;
use hopwire_model::{NodeId, Placement, Topology};
use hopwire_node::config::{CONTROLLERS_MAX, ClusterConfig, ConfigError};
use rustix::process::Signal;

use crate::ports::HOST;
use crate::processes::Processes;
use crate::{ClusterFolder, DevManifest, DevNode, LocalError, PortPair, TALLYHALL};

/// Generous, because it ends only a start that has failed: a busy machine can be very slow.
const READY_WITHIN: Duration = Duration::from_secs(180);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const LAST_WORDS_LINES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub controllers: u16,
    /// One way, between regions. It may change when a cluster resumes.
    pub link_delay: Duration,
    pub placement: Placement,
    /// It too may change when a cluster resumes.
    pub tls: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            controllers: 3,
            link_delay: Duration::ZERO,
            placement: Placement::Spread,
            tls: false,
        }
    }
}

impl Shape {
    pub fn of(config: &ClusterConfig) -> Self {
        let ClusterConfig { controllers, link_delay, placement, .. } = *config;
        Self { controllers, link_delay, placement, tls: config.uses_tls() }
    }

    fn topology(self) -> Topology {
        Topology { controllers: self.controllers, placement: self.placement }
    }
}

/// Its nodes are killed when it is dropped, or when this process ends in any way. That is safe:
/// nothing is acknowledged before it is on disk.
pub struct LocalCluster {
    // Fields drop in order: the nodes must be gone before their ports and folder are given up.
    state: Mutex<State>,
    folder: ClusterFolder,
    client: Client,
    _ports: Vec<PortPair>,
    _lock: File,
}

struct State {
    processes: Processes,
    manifest: DevManifest,
}

impl LocalCluster {
    /// Founds a cluster in `dir`, or resumes the one there. Returns once every node is ready,
    /// Tallyhall is deployed and `dev.json` is written. `binary` is the `hopwire` command.
    pub async fn start(binary: &Path, dir: &Path, shape: Shape) -> Result<Self, LocalError> {
        let binary = std::path::absolute(binary).map_err(LocalError::file(binary))?;
        let folder = ClusterFolder::new(dir)?;
        let lock = folder.lock()?;
        // Scripts wait for this file, so an old one must not be there. Usually none is.
        drop(fs::remove_file(folder.manifest_path()));
        let (config, ports) = match folder.config()? {
            Some(config) => resume(&folder, config, shape)?,
            None => found(&folder, shape)?,
        };
        let nodes = shape.topology().nodes().map(|node| describe(&binary, &folder, &config, node));
        let ca = shape.tls.then(|| folder.keys().authority());
        let mut manifest = DevManifest { token: folder.token()?, ca, nodes: nodes.collect() };
        let mut processes = Processes::new().map_err(LocalError::process("sh"))?;
        for DevNode { name, command, pid, .. } in &mut manifest.nodes {
            let spawned = processes.spawn(name, command, &folder.log_path(name));
            *pid = spawned.map_err(LocalError::process(name))?;
        }
        let client = manifest.client()?;
        let state = Mutex::new(State { processes, manifest });
        let cluster = Self { state, folder, client, _ports: ports, _lock: lock };
        cluster.wait_ready().await?;
        cluster.deploy_tallyhall().await?;
        cluster.manifest().save(&cluster.folder.manifest_path())?;
        Ok(cluster)
    }

    pub fn manifest(&self) -> DevManifest {
        self.state().manifest.clone()
    }

    pub fn folder(&self) -> &ClusterFolder {
        &self.folder
    }

    /// An operator's client that can use every node.
    pub fn client(&self) -> &Client {
        &self.client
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
        let State { processes, manifest } = &mut *self.state();
        let node = manifest.nodes.iter_mut().find(|node| node.name == name);
        let node = node.ok_or_else(|| LocalError::UnknownNode(name.into()))?;
        let mut command = node.command.clone();
        edit(&mut command);
        let spawned = processes.spawn(name, &command, &self.folder.log_path(name));
        node.pid = spawned.map_err(LocalError::process(name))?;
        manifest.save(&self.folder.manifest_path())
    }

    /// Waits until every node that has not been killed is ready. Fails if one of them stops.
    pub async fn wait_ready(&self) -> Result<(), LocalError> {
        let manifest = self.manifest();
        let started = Instant::now();
        for DevNode { name, .. } in &manifest.nodes {
            let client = manifest.client_of(name)?.with_timeout(Duration::from_secs(1));
            while self.is_expected(name)? && !client.is_ready().await {
                if started.elapsed() > READY_WITHIN {
                    let (name, log) = (name.clone(), self.folder.log_path(name));
                    return Err(LocalError::NotReady { name, waited: READY_WITHIN, log });
                }
                tokio::time::sleep(READY_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// One `LocalError::Exited` for each node that has stopped, other than by `kill`, since the
    /// last call.
    pub fn take_exits(&self) -> Vec<LocalError> {
        let exits = self.state().processes.reap().into_iter().map(|(name, status)| {
            let log = self.folder.log_path(&name);
            LocalError::Exited { name, status, last_words: last_words(&log), log }
        });
        exits.collect()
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
            self.client.deploy(TALLYHALL).await?;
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
    config.nodes.values().all(|node| node.peer_socket().is_ok_and(|(host, _)| host == HOST))
}

fn found(
    folder: &ClusterFolder,
    shape: Shape,
) -> Result<(ClusterConfig, Vec<PortPair>), LocalError> {
    if shape.controllers > CONTROLLERS_MAX {
        return Err(ConfigError::Controllers(shape.controllers).into());
    }
    let topology = shape.topology();
    let ports: Vec<_> =
        topology.nodes().map(|_| PortPair::reserve_any()).collect::<Result<_, _>>()?;
    let address_of = |node: NodeId| ports[usize::from(node.0)].address();
    let (config, token) = ClusterConfig::generate(topology, address_of)?;
    let mut config = ClusterConfig { link_delay: shape.link_delay, rehearsal: true, ..config };
    config.set_tls(shape.tls.then_some(true));
    folder.found(&config, &token)?;
    Ok((config, ports))
}

fn resume(
    folder: &ClusterFolder,
    mut config: ClusterConfig,
    shape: Shape,
) -> Result<(ClusterConfig, Vec<PortPair>), LocalError> {
    if config.topology() != shape.topology() {
        return Err(LocalError::OtherShape(config.topology()));
    }
    if !is_local(&config) {
        return Err(LocalError::NotLocal(folder.path().into()));
    }
    // All the old ports are claimed before any new one, which might be another node's old one.
    let kept: Vec<_> = config.nodes.values().map(PortPair::reserve_again).collect();
    let mut ports = Vec::new();
    for (address, kept) in config.nodes.values_mut().zip(kept) {
        let pair = kept.map_or_else(PortPair::reserve_any, Ok)?;
        *address = pair.address();
        ports.push(pair);
    }
    config.link_delay = shape.link_delay;
    config.set_tls(shape.tls.then_some(true));
    folder.certify_nodes(&config)?;
    config.save(&folder.config_path())?;
    Ok((config, ports))
}

fn describe(
    binary: &Path,
    folder: &ClusterFolder,
    config: &ClusterConfig,
    node: NodeId,
) -> DevNode {
    let name = node.to_string();
    let data_dir = folder.data_dir(&name);
    let [binary, config_path, data] =
        [binary, &folder.config_path(), &data_dir].map(|path| path.display().to_string());
    let command = [&binary, "node", "--name", &name, "--config", &config_path, "--data-dir", &data];
    DevNode {
        controller: node.controller().map(|controller| controller.0),
        region: config.topology().region(node).0,
        url: config.address(node).url.clone(),
        pid: 0,
        command: command.map(String::from).into(),
        data_dir,
        name,
    }
}

fn last_words(log: &Path) -> String {
    let bytes = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(LAST_WORDS_LINES)..].join("\n")
}
