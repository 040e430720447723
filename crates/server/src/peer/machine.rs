//! The machine that may speak for a node: where it is, and by what key it is known.

use std::sync::Arc;

use hopwire_directory::{Catalog, PublicKey};
use hopwire_model::{NodeId, Standing};

use super::handshake::Refusal;
use crate::config::ClusterConfig;

#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    pub address: Arc<str>,
    /// `None` without TLS.
    pub key: Option<PublicKey>,
    /// Why none may, if so.
    pub bar: Option<Refusal>,
}

impl Machine {
    pub fn of(node: NodeId, config: &ClusterConfig, catalog: &Catalog) -> Self {
        let is_retired = catalog.placement().standing(node) == Standing::Retired;
        let revoked = catalog.is_revoked(node).then_some(Refusal::Revoked);
        Self {
            address: config.address_in(catalog, node).peer.into(),
            key: config.key_in(catalog, node).filter(|_| config.uses_tls()).cloned(),
            bar: is_retired.then_some(Refusal::Retired).or(revoked),
        }
    }

    /// Whether whoever has proved `key` is this machine, and is welcome.
    pub fn check(&self, key: Option<&PublicKey>) -> Result<(), Refusal> {
        if key != self.key.as_ref() {
            return Err(Refusal::Key);
        }
        self.bar.clone().map_or(Ok(()), Err)
    }
}
