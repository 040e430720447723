//! What a new machine and its cluster tell each other, and the catalog that it starts from.

use std::fmt;
use std::io;
use std::path::Path;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use hopwire_directory::{Catalog, PublicKey};
use hopwire_model::{Digest, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::config::{ClusterConfig, ClusterId, ConfigError, NodeAddress, as_text};
use crate::notes;
use crate::tls::Sponsors;

/// Lets a scanner of source code and logs recognise a leaked token.
const TOKEN_PREFIX: &str = "hopwire_join_";
/// Beside `cluster.toml`.
const FIRST_CATALOG: &str = "catalog";

/// All that a machine needs in order to join. It says whom to trust, so nobody else can pose as the
/// cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinToken {
    pub cluster: ClusterId,
    /// The directory keeps its hash.
    pub secret: String,
    /// Of a few nodes.
    pub urls: Vec<String>,
    /// In DER. There are none without TLS.
    pub authorities: Vec<Vec<u8>>,
}

#[derive(Debug, thiserror::Error)]
#[error("that is not a whole join token; `hopwire invite` prints one")]
pub struct NotAToken;

/// A machine that is to run a node.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Newcomer {
    /// The newest version of the protocol between nodes that it speaks.
    pub protocol: u32,
    pub address: NodeAddress,
    /// Its SubjectPublicKeyInfo, in hexadecimal.
    #[serde(with = "as_text")]
    #[schema(value_type = String)]
    pub key: PublicKey,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    pub name: String,
    pub region: String,
    pub machine: Newcomer,
    /// A secret of the machine's own, 32 bytes in hexadecimal. With it, it can ask again.
    #[serde(with = "as_text")]
    #[schema(value_type = String)]
    pub claim: Digest,
}

/// What the machine starts from.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Welcome {
    #[schema(value_type = u16)]
    pub node: NodeId,
    /// The text of `cluster.toml`.
    config: String,
    /// Opaque. It may lack modules, which the machine then asks for with `modules_from`.
    catalog: String,
    /// Opaque. Null without TLS.
    sponsors: Option<String>,
}

impl Welcome {
    pub fn new(
        node: NodeId,
        config: &ClusterConfig,
        catalog: &Catalog,
        sponsors: Option<Sponsors>,
    ) -> Self {
        Self {
            node,
            config: config.to_text(),
            catalog: to_text(catalog),
            sponsors: sponsors.as_ref().map(to_text),
        }
    }

    pub fn config(&self) -> Result<ClusterConfig, ConfigError> {
        ClusterConfig::parse(&self.config, "the cluster's answer".as_ref())
    }

    pub fn catalog(&self) -> Result<Catalog, ConfigError> {
        decode_part(&self.catalog, "catalog")
    }

    /// Fails unless that includes the first which `catalog` lacks.
    pub fn add_programs_to(&self, catalog: &mut Catalog) -> Result<(), ConfigError> {
        let lacked = catalog.first_lacked_program();
        catalog.take_programs_of(&self.catalog()?);
        let is_further = catalog.first_lacked_program() != lacked;
        is_further.then_some(()).ok_or_else(|| malformed("it lacks a module".into()))
    }

    pub fn sponsors(&self) -> Result<Option<Sponsors>, ConfigError> {
        self.sponsors.as_ref().map(|it| decode_part(it, "list of sponsors")).transpose()
    }
}

fn decode_part<T: DeserializeOwned>(text: &str, name: &str) -> Result<T, ConfigError> {
    from_text(text).ok_or_else(|| malformed(format!("its {name} does not decode")))
}

fn malformed(cause: String) -> ConfigError {
    ConfigError::Malformed { path: "the cluster's answer".into(), cause }
}

/// `folder` is that of `cluster.toml`. Nodes may share it, so a later catalog there is kept.
pub fn save_first_catalog(folder: &Path, cluster: ClusterId, catalog: Catalog) -> io::Result<()> {
    if first_catalog(folder, cluster).is_some_and(|kept| kept.version() > catalog.version()) {
        return Ok(());
    }
    notes::write(&folder.join(FIRST_CATALOG), cluster, &catalog)
}

/// The catalog as a machine was told it when it came.
pub fn first_catalog(folder: &Path, cluster: ClusterId) -> Option<Catalog> {
    notes::read(&folder.join(FIRST_CATALOG), cluster)
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{TOKEN_PREFIX}{}", to_text(self))
    }
}

impl FromStr for JoinToken {
    type Err = NotAToken;

    fn from_str(text: &str) -> Result<Self, NotAToken> {
        text.trim().strip_prefix(TOKEN_PREFIX).and_then(from_text).ok_or(NotAToken)
    }
}

fn to_text(value: &impl Serialize) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(hopwire_model::encoding::encode(value))
}

fn from_text<T: DeserializeOwned>(text: &str) -> Option<T> {
    hopwire_model::encoding::decode(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()
}
