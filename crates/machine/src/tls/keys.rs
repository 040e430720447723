//! The folder of a cluster's certificates and keys, all in PEM.
//!
//! ```text
//! ca.pem     the authority: every node and every client needs it
//! ca.key     signs certificates: a node that has it renews the others'
//! NAME.pem   a node's first certificate, and then any intermediate ones
//! NAME.key   its key
//! NAME.sponsors   for a node that joined: the signatures that lead from a founder's key to its own
//! ```

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use hopwire_directory::PublicKey;
use hopwire_model::{Digest, Time};
use pem::Pem;
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CertificateError, RootCertStore};

use super::Chain;
use crate::config::write_privately;

/// A key's group may read it, which is how services are often given one.
const FORBIDDEN_MODE_BITS: u32 = 0o027;

#[derive(Clone, Debug)]
pub struct KeyFolder(pub PathBuf);

/// A machine's own. It never leaves that machine.
pub struct PrivateKey(pub(super) KeyPair);

/// None of these quotes a file, which may hold a key.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read {path} ({cause}); copy it from where `hopwire init` put it")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path} ({cause})")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{0} does not hold what its name says, in PEM; copy it again")]
    Malformed(PathBuf),
    #[error("others can read or change {0}; run `chmod 600` on it")]
    Exposed(PathBuf),
    #[error("{0} is not the key that cluster.toml lists; on a new machine, use `hopwire replace`")]
    Unlisted(PathBuf),
    #[error("{path} is not for this node ({cause}); delete it, and the node will ask for another")]
    Unfit { path: PathBuf, cause: rustls::Error },
    #[error(
        "the name constraints of the authority in ca.pem forbid {0}; use an authority that permits the nodes' hosts and the domain hopwire.internal, and that does not constrain directory names"
    )]
    Constrained(String),
    #[error("nodes would refuse what the authority in ca.pem signs ({0}); use another authority")]
    Refused(rustls::Error),
    #[error("clients would refuse what the authority in ca.pem signs, since it {0}; use another")]
    UnusableAuthority(String),
    #[error(
        "{0:?} cannot be named in a certificate; in cluster.toml, give an IP address or a DNS name, with no wildcard or final dot"
    )]
    Host(String),
    #[error("{0} is not the key of ca.pem, or of any certificate in it; copy both again")]
    NoAuthorityFor(PathBuf),
    #[error("cannot make a certificate ({0}); check that ca.key is the key of ca.pem, in PKCS #8")]
    Signing(#[from] rcgen::Error),
}

impl KeyError {
    /// For the certificate at `path`, which a node has refused.
    pub fn unfit(path: PathBuf, cause: rustls::Error) -> Self {
        match breaks_name_constraints(&cause) {
            true => Self::Constrained(format!("a name in {}", path.display())),
            false => Self::Unfit { path, cause },
        }
    }
}

pub(super) fn breaks_name_constraints(error: &rustls::Error) -> bool {
    let rustls::Error::InvalidCertificate(CertificateError::Other(other)) = error else {
        return false;
    };
    matches!(other.0.downcast_ref(), Some(webpki::Error::NameConstraintViolation))
}

impl PrivateKey {
    /// The default, P-384, makes a handshake seven times as dear, and a cluster starts with
    /// thousands. Ed25519 is a little cheaper still, but browsers do not take it.
    pub fn generate() -> Result<Self, KeyError> {
        Ok(Self(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.subject_public_key_info().into())
    }

    /// A secret that only the key's holder can know, and that says nothing of the key.
    pub fn claim(&self) -> Digest {
        Digest::of(&blake3::derive_key("hopwire claim to an enrolment", self.0.serialized_der()))
    }

    pub(super) fn der(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.0.serialize_der().into())
    }

    pub(super) fn self_signed(&self) -> Result<CertificateDer<'static>, KeyError> {
        Ok(CertificateParams::default().self_signed(&self.0)?.into())
    }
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

    pub fn certificate(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.pem"))
    }

    pub fn node_key(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.key"))
    }

    pub(super) fn sponsors_file(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.sponsors"))
    }

    pub fn key(&self, node: &str) -> Result<PrivateKey, KeyError> {
        let path = self.node_key(node);
        let key = KeyPair::from_pem(&read_secret(&path)?);
        key.map(PrivateKey).map_err(|_| KeyError::Malformed(path))
    }

    /// A certificate for the key before it is deleted.
    pub fn save_key(&self, node: &str, key: &PrivateKey) -> Result<(), KeyError> {
        // Usually there is none. If one stays, the node will not start, and says why.
        let _ = fs::remove_file(self.certificate(node));
        self.write(&self.node_key(node), &key.0.serialize_pem())
    }

    /// Each in DER.
    pub fn authorities(&self) -> Result<Vec<Vec<u8>>, KeyError> {
        Ok(certificates(&self.authority())?.iter().map(|root| root.to_vec()).collect())
    }

    pub fn save_authorities(&self, authorities: &[Vec<u8>]) -> Result<(), KeyError> {
        let blocks = Vec::from_iter(authorities.iter().map(|der| Pem::new("CERTIFICATE", &**der)));
        self.write(&self.authority(), &pem::encode_many(&blocks))
    }

    pub(super) fn roots(&self) -> Result<RootCertStore, KeyError> {
        let mut roots = RootCertStore::empty();
        for root in certificates(&self.authority())? {
            roots.add(root).map_err(|_| KeyError::Malformed(self.authority()))?;
        }
        Ok(roots)
    }

    /// Never empty.
    pub fn chain(&self, node: &str) -> Result<Chain, KeyError> {
        certificates(&self.certificate(node))
    }

    /// When the first of the authorities behind the certificate in that node's file ends.
    pub fn authority_expires(&self, node: &str) -> Option<Time> {
        super::authority_expires(&self.chain(node).ok()?, &self.authorities().ok()?)
    }

    pub(super) fn write(&self, path: &Path, text: &str) -> Result<(), KeyError> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.and_then(|()| write_privately(path, text.as_bytes()))
            .map_err(|cause| KeyError::Write { path: path.into(), cause })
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

fn certificates(path: &Path) -> Result<Chain, KeyError> {
    let parsed: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(read(path)?.as_bytes()).collect();
    parsed.ok().filter(|all| !all.is_empty()).ok_or_else(|| KeyError::Malformed(path.into()))
}
