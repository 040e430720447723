//! Founds a cluster, and runs one on this machine with a process per node. `hopwire dev`, the
//! benchmark and the tests all get their clusters here.

mod apart;
mod cluster;
mod control;
mod error;
mod files;
mod folder;
mod joining;
mod lookout;
mod manifest;
mod ports;
mod processes;
mod shape;

pub use cluster::{LocalCluster, NEVER, is_local};
pub use error::LocalError;
pub use files::files_under;
pub use folder::ClusterFolder;
pub use hopwire_machine::config::{ArchiveConfig, ArchiveUrl};
pub use hopwire_model::Layout;
pub use joining::Machine;
pub use lookout::Lookout;
pub use manifest::{DevManifest, DevNode};
pub use ports::PortPair;
pub use shape::Shape;

/// The bundled clearing program, built from `programs/tallyhall`.
pub const TALLYHALL: &[u8] = include_bytes!("../../../programs/tallyhall/tallyhall.wasm");

/// [`TALLYHALL`], for a cluster that has this protocol in force. Conserved tallies need 27, so before
/// that the module names version 1 of the rules, under which the same code runs unchecked.
pub fn tallyhall_for(protocol: u32) -> Vec<u8> {
    const VERSION_3: &[u8] = b"hopwire.abi\x03";
    let mut module = TALLYHALL.to_vec();
    let at = module.windows(VERSION_3.len()).rposition(|bytes| bytes == VERSION_3);
    if let Some(at) = at.filter(|_| protocol < 27) {
        module[at + VERSION_3.len() - 1] = 1;
    }
    module
}
