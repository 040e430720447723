//! Which of `cluster.toml` and the catalog has the later word on a node's address.
//!
//! Either may be out of date, so a node saves what its file said. An entry that differs at a start has been
//! edited since. It overrides the catalog, until the catalog itself moves that node.

use std::collections::BTreeMap;

use hopwire_directory::Catalog;
use hopwire_model::NodeId;

use super::ClusterConfig;

/// The `peer` of each node in `cluster.toml`.
pub type FileAddresses = BTreeMap<NodeId, String>;

#[derive(Debug, Default)]
pub struct Edits {
    /// What the file said before any edit that the cluster has yet to take in.
    saved: FileAddresses,
    overrides: BTreeMap<NodeId, Override>,
}

#[derive(Debug)]
struct Override {
    address: String,
    /// What the catalog said at the time.
    instead_of: Option<String>,
}

impl Edits {
    /// A disk that has `saved` nothing knows of no edits.
    pub fn since(saved: Option<FileAddresses>, config: &ClusterConfig, catalog: &Catalog) -> Self {
        let saved = saved.unwrap_or_else(|| in_file(config).collect());
        let mut edits = Self { saved, overrides: BTreeMap::new() };
        for (node, address) in in_file(config) {
            if edits.is_edited(node, config) {
                edits.note_move(node, address, catalog);
            }
        }
        edits
    }

    /// Where a node of the catalog is.
    pub fn address(&self, node: NodeId, config: &ClusterConfig, catalog: &Catalog) -> String {
        match self.overrides.get(&node).filter(|it| it.instead_of == logged(node, catalog)) {
            Some(edit) => edit.address.clone(),
            None => config.address_in(catalog, node).peer,
        }
    }

    /// Whether the operator has given this node a new address for `node`, in a move that is not over.
    pub fn is_edited(&self, node: NodeId, config: &ClusterConfig) -> bool {
        config.listed().any(|it| it.id == node && self.saved.get(&node) != Some(&it.address.peer))
    }

    pub fn note_move(&mut self, node: NodeId, address: String, catalog: &Catalog) {
        self.overrides.insert(node, Override { address, instead_of: logged(node, catalog) });
    }

    /// Forgets the edits that a `current` catalog has no more need of. They are all kept until it has the
    /// address of this node, `me`, since they are why other nodes hear it meanwhile.
    pub fn settle(&mut self, me: NodeId, config: &ClusterConfig, current: &Catalog) {
        if config.address_in(current, me).peer != config.address(me).peer {
            return;
        }
        for (node, address) in in_file(config) {
            let is_heeded = |logged| logged == self.address(node, config, current);
            if logged(node, current).is_none_or(is_heeded) {
                self.saved.insert(node, address);
            }
        }
    }

    /// For the next start.
    pub fn to_save(&self) -> &FileAddresses {
        &self.saved
    }
}

fn in_file(config: &ClusterConfig) -> impl Iterator<Item = (NodeId, String)> {
    config.listed().map(|it| (it.id, it.address.peer.clone()))
}

fn logged(node: NodeId, catalog: &Catalog) -> Option<String> {
    catalog.address(node).map(|it| it.peer.clone())
}
