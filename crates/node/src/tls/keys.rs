//! The folder of a cluster's certificates and keys, all in PEM.
//!
//! ```text
//! ca.pem     the authority: every node and every client needs it
//! ca.key     signs certificates: no node needs it
//! NAME.pem   a node's certificate, and then any intermediate ones
//! NAME.key   its key
//! ```

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use hopwire_model::NodeId;
use rustls::RootCertStore;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;

/// A key's group may read it, which is how services are often given one.
const FORBIDDEN_MODE_BITS: u32 = 0o027;

#[derive(Clone, Debug)]
pub struct KeyFolder(pub PathBuf);

/// None of these quotes a file, which may hold a key.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read {path} ({cause}); copy it from where `hopwire init` or `certify` put it")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path} ({cause})")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{0} does not hold what its name says, in PEM; copy it again")]
    Malformed(PathBuf),
    #[error("others can read or change {0}; run `chmod 600` on it")]
    Exposed(PathBuf),
    #[error("{path} is not for this node ({cause}); `hopwire certify` makes one that is")]
    Unfit { path: PathBuf, cause: rustls::Error },
    #[error("{0:?} cannot be named in a certificate; give a DNS name or an IP address")]
    Host(String),
    #[error("cannot make a certificate ({0}); check that ca.key is the key of ca.pem, in PKCS #8")]
    Signing(#[from] rcgen::Error),
}

impl KeyFolder {
    /// Where keys are unless something says otherwise.
    pub fn beside(config_path: &Path) -> Self {
        Self(config_path.with_file_name("tls"))
    }

    pub fn authority(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn authority_key(&self) -> PathBuf {
        self.0.join("ca.key")
    }

    pub fn certificate(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("{node}.pem"))
    }

    pub fn node_key(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("{node}.key"))
    }

    /// Whether clients that reach `node` at `host` would accept its certificate.
    pub fn check_host(&self, node: NodeId, host: &str) -> Result<(), KeyError> {
        let name = ServerName::try_from(host).map_err(|_| KeyError::Host(host.into()))?;
        let chain = self.chain(node)?;
        ParsedCertificate::try_from(&chain[0])
            .and_then(|certificate| verify_server_name(&certificate, &name))
            .map_err(|cause| KeyError::Unfit { path: self.certificate(node), cause })
    }

    pub(super) fn roots(&self) -> Result<RootCertStore, KeyError> {
        let mut roots = RootCertStore::empty();
        for root in certificates(&self.authority())? {
            roots.add(root).map_err(|_| KeyError::Malformed(self.authority()))?;
        }
        Ok(roots)
    }

    /// Never empty.
    pub(super) fn chain(&self, node: NodeId) -> Result<Vec<CertificateDer<'static>>, KeyError> {
        certificates(&self.certificate(node))
    }

    pub(super) fn key(&self, node: NodeId) -> Result<PrivateKeyDer<'static>, KeyError> {
        let path = self.node_key(node);
        let key = PrivateKeyDer::from_pem_slice(read_secret(&path)?.as_bytes());
        key.map_err(|_| KeyError::Malformed(path))
    }
}

pub(super) fn read(path: &Path) -> Result<String, KeyError> {
    let text =
        fs::read_to_string(path).map_err(|cause| KeyError::Read { path: path.into(), cause })?;
    Ok(hopwire_model::text::unmarked(&text).to_owned())
}

pub(super) fn read_secret(path: &Path) -> Result<String, KeyError> {
    if is_exposed(path) { Err(KeyError::Exposed(path.into())) } else { read(path) }
}

/// Whether a file of secrets is open to more than its owner and its group's reading.
pub fn is_exposed(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|file| file.permissions().mode() & FORBIDDEN_MODE_BITS != 0)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, KeyError> {
    let parsed: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(read(path)?.as_bytes()).collect();
    parsed.ok().filter(|all| !all.is_empty()).ok_or_else(|| KeyError::Malformed(path.into()))
}
