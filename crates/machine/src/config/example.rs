//! A configuration for tests, in this crate and in those above it.

use hopwire_model::{Layout, NodeId, Placement};

use super::{ClusterConfig, NodeAddress};

pub fn example() -> ClusterConfig {
    let placement = Placement::even(9, 3, 2, Layout::Spread).unwrap();
    let address = |node: NodeId| NodeAddress::new("127.0.0.1", 7000 + node.0, 8000 + node.0);
    ClusterConfig::generate(&placement, Layout::Spread, address).unwrap().0
}
