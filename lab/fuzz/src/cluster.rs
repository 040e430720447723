//! A small cluster of real nodes, each on a thread of this process, where a fuzzer can see them.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::num::NonZero;
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hopwire_machine::config::{ClusterConfig, ClusterId, NodeAddress};
use hopwire_machine::tls::{KeyFolder, certify_all};
use hopwire_model::{Layout, NodeId, Placement};
use hopwire_server::NodeOptions;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

/// Below the ports that Linux gives to outgoing connections.
static NEXT_PORT: AtomicU16 = AtomicU16::new(1_900);

/// With the operator's token.
pub fn configuration(host: &str) -> (ClusterConfig, String) {
    let port = || NEXT_PORT.fetch_add(1, Ordering::Relaxed);
    let placement = Placement::even(3, 3, 2, Layout::Spread).unwrap();
    let (config, token) = ClusterConfig::generate(&placement, Layout::Spread, |_| {
        NodeAddress::new(host, port(), port())
    })
    .unwrap();
    // A seed made in one process must name the cluster of the next.
    (ClusterConfig { cluster_id: ClusterId([7; 16]), ..config }, token)
}

/// Its nodes run until the process ends.
pub struct Cluster {
    pub config: ClusterConfig,
    pub token: String,
    pub keys: KeyFolder,
    nodes: Vec<JoinHandle<()>>,
    _folder: TempDir,
}

impl Cluster {
    pub fn start() -> Self {
        Self::launch(false)
    }

    pub fn start_with_tls() -> Self {
        Self::launch(true)
    }

    fn launch(uses_tls: bool) -> Self {
        survive_broken_pipes();
        // A loopback address that no other process will pick.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let (mut config, token) = configuration(&format!("127.{}.{middle}.{low}", high | 128));
        let folder = tempfile::tempdir().unwrap();
        let keys = KeyFolder(folder.path().join("tls"));
        if uses_tls {
            config.set_tls(Some(true));
            certify_all(&keys, &mut config).unwrap();
        }
        let start = |node: NodeId| {
            let (config, data_dir) = (config.clone(), folder.path().join(config.name(node)));
            hopwire_machine::found(&data_dir, &config, node).unwrap();
            let options = NodeOptions {
                build: String::new(),
                config_folder: Default::default(),
                notes_folder: folder.path().join("notes"),
                boot_notes: hopwire_server::BootNotes::Nowhere,
                confirmation: None,
                scrub_bytes_per_second: None,
                config,
                node,
                data_dir,
                keys: keys.clone(),
                listen: None,
                gone: Vec::new(),
                disk_reserve: None,
                threads: NonZero::new(2),
                index_memory: None,
                memory: Some(256 << 20),
                traces: Default::default(),
            };
            thread::spawn(|| drop(hopwire_server::run(options).inspect_err(|e| eprintln!("{e}"))))
        };
        let nodes = config.placement().nodes().map(start).collect();
        Self { config, token, keys, nodes, _folder: folder }
    }

    /// Says `bytes`, and returns all that the node says. If it is silent for `patience`, it is
    /// taken to be waiting for more, and is told that there is none.
    pub fn exchange(&self, socket: (String, u16), bytes: &[u8], patience: Duration) -> Vec<u8> {
        let mut reply = Vec::new();
        // A node may hang up at any point, and may not be listening yet.
        let _ = TcpStream::connect(socket).and_then(|mut stream| {
            stream.write_all(bytes)?;
            stream.set_read_timeout(Some(patience))?;
            let _ = stream.peek(&mut [0]);
            stream.shutdown(Shutdown::Write)?;
            stream.read_to_end(&mut reply)
        });
        self.assert_running();
        reply
    }

    pub fn assert_running(&self) {
        assert!(!self.nodes.iter().any(JoinHandle::is_finished), "a node has stopped");
    }
}

/// Rust's `main` sees to this, but a fuzzer brings its own. The handler outlives its runtime.
fn survive_broken_pipes() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    drop(runtime.block_on(async { signal(SignalKind::pipe()) }).unwrap());
}
