//! `cluster.toml`: what every node of a cluster is told before it starts.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

pub use hopwire_model::parse_span;
use hopwire_model::{Digest, NodeId, Placement, Topology};
use serde::{Deserialize, Serialize};

pub const CONTROLLERS_MAX: u16 = 4096;
const LINK_DELAY_MAX: Duration = Duration::from_secs(1);
const RECEIPT_RETENTION_MIN: Duration = Duration::from_secs(60);
pub const RECEIPT_RETENTION_DEFAULT: Duration = hopwire_controller::Settings::RECEIPT_RETENTION;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// Stamped on every disk, and checked on every connection between nodes.
    #[serde(with = "as_text")]
    pub cluster_id: ClusterId,
    /// Whoever knows it can speak as any node, so the file is for its owner's eyes only.
    #[serde(with = "hex")]
    pub secret: Secret,
    #[serde(with = "as_text")]
    pub operator_token_hash: Digest,
    // Gains secrecy and authentic peers, for 3% more CPU; the gain was not measured. Off by default
    // only on loopback, where nothing leaves the machine. Turn it on wherever others can reach the
    // nodes. See journal/what-tls-costs.md.
    /// Between nodes and for clients. It may be left out only while every node is on loopback.
    pub tls: Option<bool>,
    pub controllers: u16,
    pub placement: Placement,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// Added one way between nodes of different regions, to stand in for distance.
    #[serde(default, with = "as_span")]
    pub link_delay: Duration,
    // Gains partitions on demand, with no firewall; there is no figure to measure. Off because an
    // operator's token could then cut the cluster apart. Turn it on for drills, and never with real
    // money. See journal/the-console.md.
    /// Lets the operator cut links between nodes over HTTP, to rehearse partitions.
    #[serde(default)]
    pub rehearsal: bool,
    /// How long an idempotency key is remembered.
    #[serde(with = "as_span")]
    pub receipt_retention: Duration,
    /// By node name. The directory's word on a replaced machine overrides these.
    pub nodes: BTreeMap<String, NodeAddress>,
}

/// Where a node can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// `host:port`, for other nodes.
    pub peer: String,
    /// `https://host:port` for clients, or `http://` without TLS.
    pub url: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub [u8; 16]);

#[derive(Clone, PartialEq, Eq)]
pub struct Secret(pub [u8; 32]);

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path} ({cause}); `hopwire init` writes a configuration")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path} ({cause})")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path} is not a cluster's configuration: {cause}")]
    Malformed { path: PathBuf, cause: String },
    #[error("a cluster has 1 to {CONTROLLERS_MAX} controllers, not {0}")]
    Controllers(u16),
    #[error("link_delay may be {LINK_DELAY_MAX:?} at most")]
    LinkDelay,
    #[error("receipt_retention must be at least {RECEIPT_RETENTION_MIN:?}, or resends are unsafe")]
    ReceiptRetention,
    #[error("node {0} has no address; add a [nodes.{0}] table with `peer` and `url`")]
    MissingNode(NodeId),
    #[error("this cluster has no node named {0:?}; names look like dir-a or c0-b")]
    UnknownNode(String),
    #[error("{0:?} is not a peer address; write it as host:port")]
    PeerAddress(String),
    #[error("{0:?} is not a node's URL; write it as https://host:port, or http:// without TLS")]
    Url(String),
    #[error("{0} does not match `tls`; every URL is https with it, and http without")]
    Scheme(String),
    #[error("{0} is not a loopback address; set `tls = true`, or `tls = false` to go without")]
    Unprotected(String),
    #[error("{0} is used twice; give each node ports of its own")]
    SharedAddress(String),
}

impl ClusterConfig {
    /// A new cluster with fresh keys, and its operator's token, of which only a hash is kept.
    /// It uses TLS unless all of it is on loopback.
    pub fn generate(
        topology: Topology,
        mut address_of: impl FnMut(NodeId) -> NodeAddress,
    ) -> Result<(Self, String), ConfigError> {
        check_controllers(topology.controllers)?;
        let token = hex::encode(rand::random::<[u8; 24]>());
        let mut config = Self {
            cluster_id: ClusterId(rand::random()),
            secret: Secret(rand::random()),
            operator_token_hash: Digest::of(token.as_bytes()),
            tls: None,
            controllers: topology.controllers,
            placement: topology.placement,
            link_delay: Duration::ZERO,
            rehearsal: false,
            receipt_retention: RECEIPT_RETENTION_DEFAULT,
            nodes: topology.nodes().map(|node| (node.to_string(), address_of(node))).collect(),
        };
        if let Err(ConfigError::Unprotected(_)) = config.validate() {
            config.set_tls(Some(true));
        }
        config.validate()?;
        Ok((config, token))
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = fs::read_to_string(path)
            .map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
        let config: Self = toml::from_str(&text).map_err(|error| ConfigError::Malformed {
            path: path.into(),
            cause: describe_without_quoting(&error, &text),
        })?;
        config.validate()?;
        Ok(config)
    }

    /// Replaces the file atomically, readable by its owner alone.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()?;
        let text = toml::to_string(self).expect("a configuration is a plain table");
        write_privately(path, text.as_bytes())
            .map_err(|cause| ConfigError::Write { path: path.into(), cause })
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        check_controllers(self.controllers)?;
        if self.link_delay > LINK_DELAY_MAX {
            return Err(ConfigError::LinkDelay);
        }
        if self.receipt_retention < RECEIPT_RETENTION_MIN {
            return Err(ConfigError::ReceiptRetention);
        }
        let mut strangers = self.nodes.clone();
        let mut sockets = std::collections::BTreeSet::new();
        for node in self.topology().nodes() {
            let address =
                strangers.remove(&node.to_string()).ok_or(ConfigError::MissingNode(node))?;
            for socket in [address.peer_socket()?, address.http_socket()?] {
                if let Some((host, port)) = sockets.replace(socket) {
                    return Err(ConfigError::SharedAddress(format!("{host}:{port}")));
                }
            }
        }
        if let Some(name) = strangers.into_keys().next() {
            return Err(ConfigError::UnknownNode(name));
        }
        self.nodes.values().try_for_each(|address| self.check_address(address))
    }

    /// Whether a node of this cluster could be at `address`.
    pub fn check_address(&self, address: &NodeAddress) -> Result<(), ConfigError> {
        self.check_host(&address.peer_socket()?.0)?;
        self.check_host(&address.http_socket()?.0)?;
        let matches = address.url.starts_with("https:") == self.uses_tls();
        matches.then_some(()).ok_or_else(|| ConfigError::Scheme(address.url.clone()))
    }

    /// Off loopback, going without TLS must have been somebody's decision.
    pub fn check_host(&self, host: &str) -> Result<(), ConfigError> {
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let is_allowed = is_loopback || self.tls.is_some();
        is_allowed.then_some(()).ok_or_else(|| ConfigError::Unprotected(host.into()))
    }

    pub fn uses_tls(&self) -> bool {
        self.tls == Some(true)
    }

    /// Changes every URL to match.
    pub fn set_tls(&mut self, tls: Option<bool>) {
        self.tls = tls;
        self.nodes.values_mut().for_each(|address| address.set_tls(tls == Some(true)));
    }

    pub fn topology(&self) -> Topology {
        Topology { controllers: self.controllers, placement: self.placement }
    }

    pub fn node_named(&self, name: &str) -> Result<NodeId, ConfigError> {
        self.topology().node_named(name).ok_or_else(|| ConfigError::UnknownNode(name.into()))
    }

    /// Panics unless the configuration is valid and `node` is one of its own.
    pub fn address(&self, node: NodeId) -> &NodeAddress {
        &self.nodes[&node.to_string()]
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

fn host_and_port(text: &str) -> Option<(String, u16)> {
    let authority: http::uri::Authority = text.parse().ok()?;
    let host = authority.host().trim_matches(['[', ']']);
    let port = authority.port_u16().filter(|&port| port != 0)?;
    (!host.is_empty() && !text.contains('@')).then(|| (host.to_owned(), port))
}

fn check_controllers(controllers: u16) -> Result<(), ConfigError> {
    let valid = (1..=CONTROLLERS_MAX).contains(&controllers);
    valid.then_some(()).ok_or(ConfigError::Controllers(controllers))
}

/// The parser's own message quotes the offending line, which may hold the secret.
fn describe_without_quoting(error: &toml::de::Error, text: &str) -> String {
    let offset = error.span().map_or(0, |span| span.start);
    let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    format!("line {line}: {}", error.message())
}

pub(crate) fn write_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    hopwire_store::sync_path(path)
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for ClusterId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl AsRef<[u8]> for Secret {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl hex::FromHex for Secret {
    type Error = hex::FromHexError;

    fn from_hex<T: AsRef<[u8]>>(text: T) -> Result<Self, Self::Error> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Stores a value as the text that it displays and parses.
pub(crate) mod as_text {
    use std::fmt::Display;
    use std::str::FromStr;

    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(value: &impl Display, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(
        input: D,
    ) -> Result<T, D::Error> {
        String::deserialize(input)?.parse().map_err(de::Error::custom)
    }
}

/// Stores a duration as people write it: `30ms`, `1day`.
mod as_span {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(span: &Duration, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(&humantime::format_duration(*span))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
        super::parse_span(&String::deserialize(input)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
pub(crate) mod tests;
