//! Makes a cluster's authority, and its nodes' certificates.
//!
//! They do not expire. An expiry that nobody remembered, or a stepped wall clock, would stop the
//! whole cluster at once. An operator who rotates certificates brings their own.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use hopwire_model::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::ServerName;

use super::keys::{self, KeyError, KeyFolder};
use super::seat_name;
use crate::config::{ClusterId, write_privately};

/// Writes a new key and certificate for `node`, which clients will reach at any of `hosts`.
pub fn certify(
    folder: &KeyFolder,
    cluster: ClusterId,
    node: NodeId,
    hosts: &[String],
) -> Result<(), KeyError> {
    if let Some(host) = hosts.iter().find(|host| ServerName::try_from(host.as_str()).is_err()) {
        return Err(KeyError::Host(host.clone()));
    }
    let authority_key = KeyPair::from_pem(&keys::read_secret(&folder.authority_key())?)?;
    let authority = Issuer::from_ca_cert_pem(&keys::read(&folder.authority())?, authority_key)?;
    let mut terms = CertificateParams::new([&[seat_name(node, cluster)], hosts].concat())?;
    terms.distinguished_name.push(DnType::CommonName, format!("Hopwire node {node}"));
    terms.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    terms.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    terms.use_authority_key_identifier_extension = true;
    let key = new_key()?;
    let certificate = terms.signed_by(&key, &authority)?;
    write(&folder.node_key(node), &key.serialize_pem())?;
    write(&folder.certificate(node), &certificate.pem())
}

impl KeyFolder {
    /// Makes an authority, unless the operator has put one there.
    pub fn found(&self, cluster: ClusterId) -> Result<(), KeyError> {
        if self.authority().exists() {
            return Ok(());
        }
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.map_err(|cause| KeyError::Write { path: self.0.clone(), cause })?;
        let mut terms = CertificateParams::default();
        terms.distinguished_name.push(DnType::CommonName, format!("Hopwire cluster {cluster}"));
        terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = new_key()?;
        write(&self.authority_key(), &key.serialize_pem())?;
        write(&self.authority(), &terms.self_signed(&key)?.pem())
    }
}

/// The default, P-384, makes a handshake seven times as dear, and a cluster starts with thousands.
/// Ed25519 is a little cheaper still, but browsers do not take it.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn write(path: &Path, text: &str) -> Result<(), KeyError> {
    write_privately(path, text.as_bytes())
        .map_err(|cause| KeyError::Write { path: path.into(), cause })
}
