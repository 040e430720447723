//! `cluster.toml`: what every node of a cluster is told before it starts.

mod archive;
mod copied;
mod edits;
#[cfg(any(test, feature = "testing"))]
mod example;
mod node;

use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use hopwire_directory::{Address, Catalog, PublicKey};
use hopwire_model::{Digest, Layout, NodeId, Placement, PlacementError};
use serde::{Deserialize, Serialize};

pub use self::archive::{ArchiveConfig, ArchiveUrl};
pub use self::edits::{Edits, FileAddresses};
#[cfg(any(test, feature = "testing"))]
pub use self::example::example;
pub use self::node::{NodeAddress, NodeConfig};

const LINK_DELAY_MAX: Duration = Duration::from_secs(1);
const RECEIPT_RETENTION_MIN: Duration = Duration::from_secs(60);
/// A request may be tried for some seconds, and its letters are dated by when it came.
const DATED_ID_WINDOW_MIN: Duration = Duration::from_secs(10);
const DATED_ID_WINDOW_MAX: Duration = Duration::from_secs(30 * 24 * 3600);
pub const RECEIPT_RETENTION_DEFAULT: Duration = Duration::from_secs(24 * 3600);
const CERTIFICATE_LIFETIMES: RangeInclusive<Duration> =
    Duration::from_secs(3)..=Duration::from_secs(3_650 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// Stamped on every disk, and checked on every connection between nodes.
    #[serde(with = "as_text")]
    pub cluster_id: ClusterId,
    /// Without TLS, whoever knows it can speak as any node, so the file is for its owner's eyes only.
    #[serde(with = "hex")]
    pub secret: Secret,
    #[serde(with = "as_text")]
    pub operator_token_hash: Digest,
    /// Between nodes and for clients. It may be left out only while every node is on loopback.
    pub tls: Option<bool>,
    /// So long can a revoked machine still pass for itself with clients.
    #[serde(default = "certificate_lifetime", with = "as_span")]
    pub certificate_lifetime: Duration,
    /// Named in every certificate beside the node's own host, as a load balancer's name might be.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared_hosts: Vec<String>,
    /// The version of the protocol that the cluster was founded at. An upgrade does not change it.
    #[serde(default = "founding_protocol_default")]
    pub founding_protocol: u32,
    /// How many the cluster was founded with.
    pub controllers: u16,
    #[serde(rename = "placement")]
    pub layout: Layout,
    /// Keeps the directory to three replicas, so that a rehearsal can strike each group apart.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub small_directory: bool,
    /// Added one way between nodes of different regions, to stand in for distance.
    #[serde(default, with = "as_span")]
    pub link_delay: Duration,
    /// Lets the operator cut links between nodes over HTTP, to rehearse partitions.
    #[serde(default)]
    pub rehearsal: bool,
    // Gains a start with no operator after an outage of up to three days; there is no figure to
    // measure. Off because wall clocks that are all wrong would then fire timers and end tokens for
    // good. Turn it on where nobody can be called and the clocks have sources of their own, or for
    // development. See journal/bugs/wall-clocks-fire-timers.md.
    /// After an outage of over a minute, follow the wall clocks instead of starting closed.
    pub trust_wall_clocks: Option<bool>,
    /// How long an idempotency key is remembered.
    #[serde(with = "as_span")]
    pub receipt_retention: Duration,
    /// How long a node is silent before its replicas are made again on others.
    #[serde(default = "replace_after_default", with = "as_span")]
    pub replace_after: Duration,
    /// How often an object must be read to be leased.
    #[serde(default = "lease_reads_per_second_default")]
    pub lease_reads_per_second: u32,
    /// How far from its date a dated id can be created. It cannot be edited once the cluster is
    /// founded: a longer one would let an id that has been forgotten be created again.
    #[serde(default = "dated_id_window_default", with = "as_span")]
    pub dated_id_window: Duration,
    /// Without one, all history stays on the nodes. It can be added later, but not taken away.
    pub archive: Option<ArchiveConfig>,
    /// Without one, the nodes take no personal data.
    pub personal: Option<PersonalConfig>,
    /// In order of id. With `controllers` and `placement`, their names and regions decide where every
    /// replica starts, so none of these may be edited once the cluster is founded.
    pub nodes: Vec<NodeConfig>,
    /// Of the nodes that came later, those that run with this copy of the file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub joined: Vec<NodeConfig>,
}

/// The `[personal]` table: where [personal data](crate::personal) is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PersonalConfig {
    #[serde(with = "as_text")]
    pub url: ArchiveUrl,
    /// The most that a member may keep there, if it is not the default.
    #[serde(default, serialize_with = "as_exact_size", skip_serializing_if = "Option::is_none")]
    pub quota: Option<ByteSize>,
}

/// The library would round it.
fn as_exact_size<S: serde::Serializer>(size: &Option<ByteSize>, to: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.0).serialize(to)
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
    #[error(
        "{0} is of a cluster that an earlier version of Hopwire runs; use that version, or stop the \
         cluster and make a new one from all its folders with `hopwire restore --disks`"
    )]
    EarlierVersion(PathBuf),
    #[error(transparent)]
    Placement(#[from] PlacementError),
    #[error("link_delay may be {LINK_DELAY_MAX:?} at most")]
    LinkDelay,
    #[error("receipt_retention must be at least {RECEIPT_RETENTION_MIN:?}, or resends are unsafe")]
    ReceiptRetention,
    #[error("certificate_lifetime must be from 3 seconds to 10 years")]
    CertificateLifetime,
    #[error("{0} is listed twice, or under `joined` with a founding node's id")]
    Relisted(String),
    #[error("dated_id_window must be whole seconds, from 10 seconds to 30 days")]
    DatedIdWindow,
    #[error("{0:?} is not an archive; write s3://BUCKET/PREFIX, or a folder's path without `..`")]
    ArchiveUrl(String),
    #[error("{}", crate::s3::Prefix::UNUSABLE)]
    S3Prefix,
    #[error("node {0} is out of order; list the nodes by id, from 0, as `hopwire init` did")]
    OutOfOrder(String),
    #[error("this configuration has no node named {0:?}; a new one must first `hopwire join`")]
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

/// The first that can be upgraded from. It must never change.
fn founding_protocol_default() -> u32 {
    26
}

fn dated_id_window_default() -> Duration {
    hopwire_model::DATED_ID_WINDOW_DEFAULT
}

fn lease_reads_per_second_default() -> u32 {
    hopwire_task::LeaseLimits::READS_PER_SECOND
}

fn replace_after_default() -> Duration {
    hopwire_balancer::Rules::default().replace_after
}

impl ClusterConfig {
    /// A new cluster with fresh keys, and its operator's token, of which only a hash is kept.
    /// `placement` must have been founded with `layout`. It uses TLS unless all of it is on loopback.
    pub fn generate(
        placement: &Placement,
        layout: Layout,
        mut address_of: impl FnMut(NodeId) -> NodeAddress,
    ) -> Result<(Self, String), ConfigError> {
        let describe = |id| NodeConfig {
            id,
            name: placement.name(id).into(),
            region: placement.region_name(placement.region(id)).into(),
            address: address_of(id),
            key: None,
        };
        let token = hex::encode(rand::random::<[u8; 24]>());
        let mut config = Self {
            cluster_id: ClusterId(rand::random()),
            secret: Secret(rand::random()),
            operator_token_hash: Digest::of(token.as_bytes()),
            tls: None,
            certificate_lifetime: certificate_lifetime(),
            shared_hosts: Vec::new(),
            founding_protocol: crate::PROTOCOL,
            controllers: placement.founders(),
            layout,
            small_directory: placement.is_directory_small(),
            link_delay: Duration::ZERO,
            rehearsal: false,
            trust_wall_clocks: None,
            receipt_retention: RECEIPT_RETENTION_DEFAULT,
            replace_after: replace_after_default(),
            lease_reads_per_second: lease_reads_per_second_default(),
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            archive: None,
            personal: None,
            nodes: placement.nodes().map(describe).collect(),
            joined: Vec::new(),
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
        Self::parse(&text, path)
    }

    /// `path` is for errors.
    pub fn parse(text: &str, path: &Path) -> Result<Self, ConfigError> {
        let config: Self = toml::from_str(text).map_err(|error| {
            let table = text.parse::<toml::Table>().unwrap_or_default();
            // Format 12 had a table of nodes, by the names of their replicas.
            if table.get("nodes").is_some_and(|nodes| nodes.get("dir-a").is_some()) {
                return ConfigError::EarlierVersion(path.into());
            }
            ConfigError::Malformed {
                path: path.into(),
                cause: describe_without_quoting(&error, text),
            }
        })?;
        config.validate().map_err(|error| ConfigError::Malformed {
            path: path.into(),
            cause: match find_bad_name(&error, text) {
                Some(offset) => format!("line {}: {error}", line_at(offset, text)),
                None => error.to_string(),
            },
        })?;
        Ok(config)
    }

    /// Replaces the file atomically, readable by its owner alone.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()?;
        write_privately(path, self.to_text().as_bytes())
            .map_err(|cause| ConfigError::Write { path: path.into(), cause })
    }

    pub fn founding_catalog(&self) -> Catalog {
        Catalog::new(self.placement().into()).founded_at(self.founding_protocol)
    }

    pub fn to_text(&self) -> String {
        toml::to_string(self).expect("a configuration is a plain table")
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        self.found()?;
        if self.link_delay > LINK_DELAY_MAX {
            return Err(ConfigError::LinkDelay);
        }
        if self.receipt_retention < RECEIPT_RETENTION_MIN {
            return Err(ConfigError::ReceiptRetention);
        }
        if !CERTIFICATE_LIFETIMES.contains(&self.certificate_lifetime) {
            return Err(ConfigError::CertificateLifetime);
        }
        let mut ids = BTreeSet::from_iter(self.nodes.iter().map(|node| node.id));
        if let Some(node) = self.joined.iter().find(|node| !ids.insert(node.id)) {
            return Err(ConfigError::Relisted(node.name.clone()));
        }
        let window = self.dated_id_window;
        if !(DATED_ID_WINDOW_MIN..=DATED_ID_WINDOW_MAX).contains(&window)
            || window.subsec_nanos() > 0
        {
            return Err(ConfigError::DatedIdWindow);
        }
        let mut sockets = BTreeSet::new();
        for (position, NodeConfig { id, name, address, .. }) in self.nodes.iter().enumerate() {
            if usize::from(id.0) != position {
                return Err(ConfigError::OutOfOrder(name.clone()));
            }
            for socket in [address.peer_socket()?, address.http_socket()?] {
                if let Some((host, port)) = sockets.replace(socket) {
                    return Err(ConfigError::SharedAddress(format!("{host}:{port}")));
                }
            }
        }
        self.listed().try_for_each(|node| self.check_address(&node.address))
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
        self.listed_mut().for_each(|node| node.address.set_tls(tls == Some(true)));
    }

    /// The map that the cluster was founded with. The current one is in the catalog.
    /// Panics unless the configuration is valid.
    pub fn placement(&self) -> Placement {
        self.found().expect("the configuration has been validated")
    }

    fn found(&self) -> Result<Placement, PlacementError> {
        let nodes = self.nodes.iter().map(|node| (&*node.name, &*node.region));
        let placement = Placement::found(nodes, self.controllers, self.layout)?;
        Ok(placement.with_small_directory(self.small_directory))
    }

    /// Disks and peers compare this, so that an edited region, count or window does not start.
    pub fn placement_digest(&self) -> Digest {
        let founded = (self.placement(), self.dated_id_window, self.founding_protocol);
        Digest::of(&hopwire_model::encoding::encode(&founded))
    }

    pub fn is_founder(&self, node: NodeId) -> bool {
        usize::from(node.0) < self.nodes.len()
    }

    /// The founding nodes, and then those that joined.
    pub fn listed(&self) -> impl DoubleEndedIterator<Item = &NodeConfig> {
        self.nodes.iter().chain(&self.joined)
    }

    pub fn listed_mut(&mut self) -> impl Iterator<Item = &mut NodeConfig> {
        self.nodes.iter_mut().chain(&mut self.joined)
    }

    /// The last of that name, since a retired node's may be used again.
    pub fn node_named(&self, name: &str) -> Result<NodeId, ConfigError> {
        let node = self.listed().rfind(|node| node.name == name);
        node.map(|node| node.id).ok_or_else(|| ConfigError::UnknownNode(name.into()))
    }

    /// Panics unless `node` is listed here, as do the next three. For any other, ask the catalog.
    pub fn node(&self, node: NodeId) -> &NodeConfig {
        self.listed().find(|it| it.id == node).expect("the node is listed")
    }

    pub fn address(&self, node: NodeId) -> &NodeAddress {
        &self.node(node).address
    }

    pub fn address_mut(&mut self, node: NodeId) -> &mut NodeAddress {
        &mut self.listed_mut().find(|it| it.id == node).expect("the node is listed").address
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.node(node).name
    }

    /// Where any node of the catalog is now.
    pub fn address_in(&self, catalog: &Catalog, node: NodeId) -> NodeAddress {
        let Some(Address { peer, url }) = catalog.address(node).cloned() else {
            return self.address(node).clone();
        };
        let mut address = NodeAddress { peer, url };
        address.set_tls(self.uses_tls());
        address
    }

    pub fn key_in<'a>(&'a self, catalog: &'a Catalog, node: NodeId) -> Option<&'a PublicKey> {
        catalog.key(node).or_else(|| self.nodes.get(usize::from(node.0))?.key.as_ref())
    }
}

fn certificate_lifetime() -> Duration {
    Duration::from_secs(7 * 24 * 3600)
}

/// The parser's own message quotes the offending line, which may hold the secret.
fn describe_without_quoting(error: &toml::de::Error, text: &str) -> String {
    let offset = error.span().map_or(0, |span| span.start);
    format!("line {}: {}", line_at(offset, text), error.message())
}

/// Where `text` has the name of a node or region that `error` is about.
fn find_bad_name(error: &ConfigError, text: &str) -> Option<usize> {
    #[derive(Deserialize)]
    struct File {
        nodes: Vec<Node>,
    }
    #[derive(Deserialize)]
    struct Node {
        name: toml::Spanned<String>,
        region: toml::Spanned<String>,
    }
    let ConfigError::Placement(PlacementError::Name(bad) | PlacementError::SharedName(bad)) = error
    else {
        return None;
    };
    let File { nodes } = toml::from_str(text).ok()?;
    let mut names = nodes.into_iter().flat_map(|node| [node.region, node.name]);
    Some(names.rfind(|name| name.get_ref() == bad)?.span().start)
}

fn line_at(offset: usize, text: &str) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

pub fn write_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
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
pub mod as_text {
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
        hopwire_model::parse_span(&String::deserialize(input)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests;
