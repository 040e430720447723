//! Which of `cluster.toml` and the catalog has the later word on a node's address.
//!
//! Either may be out of date, so a node saves what its file said. An entry that differs at a start has been
//! edited since. It overrides the catalog, until the catalog itself moves that node.
//!
//! The operator's word and the move itself do not come at one instant. In between, a node is *expected* at a
//! second address: it is not dialled there, but is heard if it calls from there. Only this node's own file and
//! disk, the operator and peers that it hears already supply such an address, so a copy cannot claim one.

use std::collections::BTreeMap;

use hopwire_directory::Catalog;
use hopwire_model::NodeId;
use serde::{Deserialize, Serialize};

use super::ClusterConfig;

/// What a node remembers of each `peer` in `cluster.toml`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileAddresses {
    /// An entry is absent while the cluster has yet to take in its edit, so that undoing that is an edit too.
    settled: BTreeMap<NodeId, String>,
    /// What an edit replaced, until that node has been heard at its new address.
    former: BTreeMap<NodeId, String>,
}

#[derive(Debug, Default)]
pub struct Edits {
    saved: FileAddresses,
    overrides: BTreeMap<NodeId, Override>,
    /// Moves that are in this node's log of the directory, and were not in its catalog at the start.
    uncached: Vec<(NodeId, Override)>,
    /// Moves that the operator has asked for while the directory could not be reached.
    announced: BTreeMap<NodeId, Override>,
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
        let unedited = || FileAddresses { settled: in_file(config).collect(), former: [].into() };
        let mut edits = Self { saved: saved.unwrap_or_else(unedited), ..Self::default() };
        for (node, address) in in_file(config) {
            if edits.is_edited(node, config) {
                if let Some(former) = edits.saved.settled.remove(&node) {
                    edits.saved.former.entry(node).or_insert(former);
                }
                edits.note_move(node, address, catalog);
            }
        }
        edits
    }

    /// Where a node of the catalog is.
    pub fn address(&self, node: NodeId, config: &ClusterConfig, catalog: &Catalog) -> String {
        let logged = logged(node, catalog);
        // A move that was in this node's log at the start is older than an edit that the start found.
        let is_uncached = self
            .uncached
            .iter()
            .any(|(it, to)| *it == node && Some(&to.address) == logged.as_ref());
        let holds = |it: &&Override| {
            it.instead_of == logged || (is_uncached && is_in_file(node, &it.address, config))
        };
        match self.overrides.get(&node).filter(holds) {
            Some(edit) => edit.address.clone(),
            None => config.address_in(catalog, node).peer,
        }
    }

    /// Whether the operator has given this node a new address for `node`, in a move that is not over.
    pub fn is_edited(&self, node: NodeId, config: &ClusterConfig) -> bool {
        config
            .listed()
            .any(|it| it.id == node && self.saved.settled.get(&node) != Some(&it.address.peer))
    }

    pub fn note_move(&mut self, node: NodeId, address: String, catalog: &Catalog) {
        self.overrides.insert(node, Override { address, instead_of: logged(node, catalog) });
    }

    pub fn note_uncached_move(&mut self, node: NodeId, address: String, catalog: &Catalog) {
        self.uncached.push((node, Override { address, instead_of: logged(node, catalog) }));
    }

    pub fn note_announced_move(&mut self, node: NodeId, address: String, catalog: &Catalog) {
        self.announced.insert(node, Override { address, instead_of: logged(node, catalog) });
    }

    pub fn forget_announced_moves(&mut self) {
        self.announced.clear();
    }

    /// Whether `address` is one end of a move of `node` that the operator has begun.
    pub fn expects(
        &self,
        node: NodeId,
        address: &str,
        config: &ClusterConfig,
        catalog: &Catalog,
    ) -> bool {
        let former = self.saved.former.get(&node);
        let uncached = self.uncached.iter().filter(|(it, _)| *it == node).map(|(_, it)| it);
        let mut unlogged = uncached.chain(self.announced.get(&node));
        // A move from before the edit may reach the catalog only now, and take the edit's place.
        let is_moving = former.is_some() || self.is_edited(node, config);
        former.is_some_and(|it| it == address)
            || (is_moving && is_in_file(node, address, config))
            || unlogged.any(|it| it.address == address && it.instead_of == logged(node, catalog))
    }

    /// Once a node has arrived where the file says, whatever runs at its former address is a copy.
    pub fn note_heard(
        &mut self,
        node: NodeId,
        address: &str,
        config: &ClusterConfig,
        catalog: &Catalog,
    ) {
        if is_in_file(node, address, config) && self.address(node, config, catalog) == address {
            self.saved.former.remove(&node);
        }
    }

    /// Forgets the edits that a `current` catalog has no more need of. They are all kept until it has the
    /// address of this node, `me`, since they show whether it has moved alone when it logs that.
    pub fn settle(&mut self, me: NodeId, config: &ClusterConfig, current: &Catalog) {
        if config.address_in(current, me).peer != config.address(me).peer {
            return;
        }
        for (node, address) in in_file(config) {
            let is_heeded = |logged| logged == self.address(node, config, current);
            if logged(node, current).is_none_or(is_heeded) {
                self.saved.settled.insert(node, address);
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

fn is_in_file(node: NodeId, address: &str, config: &ClusterConfig) -> bool {
    config.listed().any(|it| it.id == node && it.address.peer == address)
}

fn logged(node: NodeId, catalog: &Catalog) -> Option<String> {
    catalog.address(node).map(|it| it.peer.clone())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::example;

    #[test]
    fn a_former_address_is_expected_across_restarts_but_not_after_the_move() {
        let (mut config, node) = (example(), NodeId(1));
        let catalog = Catalog::new(config.placement().into());
        let mut edits = Edits::since(None, &config, &catalog);
        let former = std::mem::replace(&mut config.address_mut(node).peer, "new:1".into());
        for _ in 0..2 {
            edits = Edits::since(Some(edits.saved), &config, &catalog);
            edits.settle(NodeId(0), &config, &catalog);
            assert_eq!(edits.address(node, &config, &catalog), "new:1");
            assert!(edits.expects(node, &former, &config, &catalog));
            assert!(!edits.expects(node, "copy:1", &config, &catalog));
        }
        edits.note_heard(node, "new:1", &config, &catalog);
        assert!(!edits.expects(node, &former, &config, &catalog));
    }
}
