//! Keys and certificates for tests, in this crate and in those above it.

use std::fs;
use std::time::Duration;

use hopwire_model::{NodeId, Time};
use tempfile::TempDir;

use super::{Authority, Chain, KeyError, KeyFolder, PrivateKey, Tls, certify_all};
use crate::clock;
use crate::config::ClusterConfig;

/// A cluster with TLS, and all its keys.
pub struct TestAuthority {
    pub config: ClusterConfig,
    pub(super) keys: KeyFolder,
    pub(super) _folder: TempDir,
}

impl TestAuthority {
    pub fn new(mut config: ClusterConfig) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let keys = KeyFolder(folder.path().join("tls"));
        config.set_tls(Some(true));
        certify_all(&keys, &mut config).unwrap();
        Self { config, keys, _folder: folder }
    }

    pub fn tls(&self, node: NodeId) -> Tls {
        self.load(&self.config, node).unwrap()
    }

    pub fn key(&self, node: NodeId) -> PrivateKey {
        self.keys.key(self.config.name(node)).unwrap()
    }

    /// A machine with a new key, and a certificate for it that is in order.
    pub fn impostor(&self, node: NodeId) -> Tls {
        let (folder, mut config) = (tempfile::tempdir().unwrap(), self.config.clone());
        let keys = KeyFolder(folder.path().into());
        fs::copy(self.keys.authority(), keys.authority()).unwrap();
        fs::copy(self.keys.authority_key(), keys.authority_key()).unwrap();
        config.listed_mut().for_each(|node| node.key = None);
        certify_all(&keys, &mut config).unwrap();
        Tls::load(&keys, &config, node).unwrap().unwrap()
    }

    /// The node's own key, with a certificate that expired a day ago.
    pub fn lapsed(&self, node: NodeId) -> Tls {
        let then = clock::wall() - self.config.certificate_lifetime - Duration::from_hours(24);
        self.write(node, &self.signed(&self.config, node, then));
        self.tls(node)
    }

    pub(super) fn signed(&self, terms: &ClusterConfig, node: NodeId, at: Time) -> Chain {
        let listed = self.config.node(node);
        let subject = (&*listed.name, &listed.address, listed.key.as_ref().unwrap());
        let signed = Authority::load(&self.keys).unwrap().sign(terms, subject, at..=at);
        vec![signed.unwrap().into_contents().into()]
    }

    pub(super) fn write(&self, node: NodeId, chain: &Chain) {
        let text = pem::Pem::new("CERTIFICATE", &*chain[0]).to_string();
        fs::write(self.keys.certificate(self.config.name(node)), text).unwrap();
    }

    pub(super) fn load(&self, config: &ClusterConfig, node: NodeId) -> Result<Tls, KeyError> {
        Tls::load(&self.keys, config, node).map(Option::unwrap)
    }
}
