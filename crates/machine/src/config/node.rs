//! One node's table in `cluster.toml`.

use std::fmt;
use std::str::FromStr;

use hopwire_directory::{Address, PublicKey};
use hopwire_model::NodeId;
use serde::{Deserialize, Serialize};

use super::{ConfigError, as_text};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "NodeTable", into = "NodeTable")]
pub struct NodeConfig {
    /// Its position in the list. It is written out so that reordering the list is caught.
    pub id: NodeId,
    pub name: String,
    pub region: String,
    /// The directory's word overrides this, unless this has been edited since.
    pub address: NodeAddress,
    /// By which other nodes know it, with TLS.
    pub key: Option<PublicKey>,
}

impl NodeConfig {
    /// The text that lists a node which joined, to be appended to another node's `cluster.toml`.
    pub fn to_joined_table(&self) -> String {
        format!("[[joined]]\n{}", toml::to_string(self).expect("a node is a plain table"))
    }
}

/// Serde cannot both flatten a struct and deny unknown fields.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeTable {
    id: NodeId,
    name: String,
    region: String,
    peer: String,
    url: String,
    key: Option<Text<PublicKey>>,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "T: fmt::Display + FromStr<Err: fmt::Display>")]
struct Text<T>(#[serde(with = "as_text")] T);

/// Where a node can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// `host:port`, for other nodes.
    pub peer: String,
    /// `https://host:port` for clients, or `http://` without TLS.
    pub url: String,
}

impl From<NodeTable> for NodeConfig {
    fn from(NodeTable { id, name, region, peer, url, key }: NodeTable) -> Self {
        Self { id, name, region, address: NodeAddress { peer, url }, key: key.map(|key| key.0) }
    }
}

impl From<NodeConfig> for NodeTable {
    fn from(NodeConfig { id, name, region, address, key }: NodeConfig) -> Self {
        Self { id, name, region, peer: address.peer, url: address.url, key: key.map(Text) }
    }
}

impl From<NodeAddress> for Address {
    fn from(NodeAddress { peer, url }: NodeAddress) -> Self {
        Self { peer, url }
    }
}

impl NodeAddress {
    pub fn new(host: &str, peer_port: u16, http_port: u16) -> Self {
        Self { peer: format!("{host}:{peer_port}"), url: format!("http://{host}:{http_port}") }
    }

    pub fn set_tls(&mut self, tls: bool) {
        if let Some((_, authority)) = self.url.split_once("://") {
            self.url = format!("{}://{authority}", if tls { "https" } else { "http" });
        }
    }

    /// The host and port of `peer`.
    pub fn peer_socket(&self) -> Result<(String, u16), ConfigError> {
        host_and_port(&self.peer).ok_or_else(|| ConfigError::PeerAddress(self.peer.clone()))
    }

    /// The host and port of `url`.
    pub fn http_socket(&self) -> Result<(String, u16), ConfigError> {
        let authority = self.url.strip_prefix("http://").or(self.url.strip_prefix("https://"));
        authority.and_then(host_and_port).ok_or_else(|| ConfigError::Url(self.url.clone()))
    }
}

pub(super) fn host_and_port(text: &str) -> Option<(String, u16)> {
    let authority: http::uri::Authority = text.parse().ok()?;
    let host = authority.host().trim_matches(['[', ']']);
    let port = authority.port_u16().filter(|&port| port != 0)?;
    (!host.is_empty() && !text.contains('@')).then(|| (host.to_owned(), port))
}
