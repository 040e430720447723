//! `dev.json`: how scripts find a cluster that runs on this machine.

use std::fs;
use std::path::{Path, PathBuf};

use hopwire_client::{Client, Trust};
use serde::{Deserialize, Serialize};

use crate::LocalError;
use crate::folder::write_privately;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevManifest {
    /// The operator's.
    pub token: String,
    /// The certificate for clients to trust, if the cluster uses TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    /// The directory's replicas, then each controller's.
    pub nodes: Vec<DevNode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevNode {
    pub name: String,
    /// `None` for the directory.
    pub controller: Option<u16>,
    pub region: u8,
    pub url: String,
    pub pid: u32,
    pub data_dir: PathBuf,
    /// The argument list that starts this node again.
    pub command: Vec<String>,
}

impl DevManifest {
    pub fn load(path: &Path) -> Result<Self, LocalError> {
        let read = || Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().map_err(LocalError::file(path))
    }

    pub fn node(&self, name: &str) -> Result<&DevNode, LocalError> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.ok_or_else(|| LocalError::UnknownNode(name.into()))
    }

    /// An operator's client that can use every node, and prefers those of controllers.
    pub fn client(&self) -> Result<Client, LocalError> {
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.sort_by_key(|node| node.controller.is_none());
        Ok(Client::new(nodes.iter().map(|node| &node.url), &self.token)?.with_trust(&self.trust()?))
    }

    /// An operator's client that talks to one node only.
    pub fn client_of(&self, name: &str) -> Result<Client, LocalError> {
        Ok(Client::new([&self.node(name)?.url], &self.token)?.with_trust(&self.trust()?))
    }

    pub fn trust(&self) -> Result<Trust, LocalError> {
        Ok(Trust::load(self.ca.as_deref())?)
    }

    pub(crate) fn save(&self, path: &Path) -> Result<(), LocalError> {
        let text = serde_json::to_vec_pretty(self)
            .map_err(|cause| LocalError::file(path)(cause.into()))?;
        write_privately(path, &text)
    }
}
