//! Founds a cluster, and runs one on this machine with a process per replica. `hopwire dev`, the
//! benchmark and the tests all get their clusters here.

mod cluster;
mod error;
mod folder;
mod manifest;
mod ports;
mod processes;

pub use cluster::{LocalCluster, Shape, is_local};
pub use error::LocalError;
pub use folder::ClusterFolder;
pub use hopwire_model::Placement;
pub use hopwire_node::config::parse_span;
pub use manifest::{DevManifest, DevNode};
pub use ports::PortPair;

/// The bundled clearing program, built from `programs/tallyhall`.
pub const TALLYHALL: &[u8] = include_bytes!("../../../programs/tallyhall/tallyhall.wasm");
