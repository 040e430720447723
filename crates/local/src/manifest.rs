//! `dev.json`: how scripts find a cluster that runs on this machine.

use std::fs;
use std::path::{Path, PathBuf};

use hopwire_client::{Client, Trust};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::folder::write_privately;
use crate::{LocalError, Shape, apart};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevManifest {
    /// The operator's.
    pub token: String,
    /// The certificate for clients to trust, if the cluster uses TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    /// In order of id.
    pub nodes: Vec<DevNode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevNode {
    pub name: String,
    pub region: String,
    pub url: String,
    pub pid: u32,
    pub data_dir: PathBuf,
    /// The argument list that starts this node again.
    pub command: Vec<String>,
}

impl DevManifest {
    pub fn load(path: &Path) -> Result<Self, LocalError> {
        let read = || {
            let mut manifest: Value = serde_json::from_slice(&fs::read(path)?)?;
            entries(&mut manifest).for_each(apart::name_region);
            Ok(serde_json::from_value(manifest)?)
        };
        read().map_err(LocalError::file(path))
    }

    pub fn node(&self, name: &str) -> Result<&DevNode, LocalError> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.ok_or_else(|| LocalError::UnknownNode(name.into()))
    }

    /// An operator's client that can use every node.
    pub fn client(&self) -> Result<Client, LocalError> {
        Ok(Client::pinned_to(self.nodes.iter().map(|node| &node.url), &self.token)?
            .with_trust(&self.trust()?))
    }

    /// An operator's client that talks to one node only.
    pub fn client_of(&self, name: &str) -> Result<Client, LocalError> {
        Ok(Client::pinned_to([&self.node(name)?.url], &self.token)?.with_trust(&self.trust()?))
    }

    pub fn trust(&self) -> Result<Trust, LocalError> {
        Ok(Trust::load(self.ca.as_deref())?)
    }

    pub(crate) fn save(&self, path: &Path, shape: Shape) -> Result<(), LocalError> {
        let mut manifest =
            serde_json::to_value(self).map_err(|cause| LocalError::file(path)(cause.into()))?;
        entries(&mut manifest).filter(|_| shape.is_apart).for_each(apart::number);
        write_privately(path, format!("{manifest:#}").as_bytes())
    }
}

fn entries(manifest: &mut Value) -> impl Iterator<Item = &mut Value> {
    manifest.get_mut("nodes").and_then(Value::as_array_mut).into_iter().flatten()
}
