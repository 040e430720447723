//! A cluster's authority, which signs the certificates that clients check.

use std::ops::RangeInclusive;
use std::time::{Duration, UNIX_EPOCH};

use hopwire_directory::PublicKey;
use hopwire_model::Time;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SubjectPublicKeyInfo,
};
use rustls::pki_types::ServerName;

use super::dns_name;
use super::keys::{self, KeyError, KeyFolder, PrivateKey};
use crate::clock;
use crate::config::{ClusterConfig, ClusterId, NodeAddress};

/// For clients whose clocks are behind.
const BACKDATED_BY: Duration = Duration::from_secs(24 * 3600);

pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    pub fn load(folder: &KeyFolder) -> Result<Self, KeyError> {
        let key = KeyPair::from_pem(&keys::read_secret(&folder.authority_key())?)?;
        Ok(Self(Issuer::from_ca_cert_pem(&keys::read(&folder.authority())?, key)?))
    }

    /// `now` spans the clocks that the signer has: a certificate must hold by any of them.
    pub fn sign(
        &self,
        config: &ClusterConfig,
        (node, address, key): (&str, &NodeAddress, &PublicKey),
        now: RangeInclusive<Time>,
    ) -> Result<Certificate, KeyError> {
        let (host, _) = address.http_socket().map_err(|_| KeyError::Host(address.url.clone()))?;
        let names = [&[dns_name(node, config.cluster_id), host], &*config.shared_hosts].concat();
        if let Some(name) = names.iter().find(|name| ServerName::try_from(name.as_str()).is_err()) {
            return Err(KeyError::Host(name.clone()));
        }
        let date = |time: Time| (UNIX_EPOCH + time.since(Time(0))).into();
        let mut terms = CertificateParams::new(names)?;
        terms.not_before = date(*now.start() - BACKDATED_BY);
        terms.not_after = date(*now.end() + config.certificate_lifetime);
        // By default it would be the same in every renewal, which some browsers refuse.
        terms.serial_number = Some(rand::random::<u64>().into());
        terms.distinguished_name.push(DnType::CommonName, format!("Hopwire node {node}"));
        terms.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        terms.use_authority_key_identifier_extension = true;
        Ok(terms.signed_by(&SubjectPublicKeyInfo::from_der(&key.0)?, &self.0)?)
    }
}

/// Writes a certificate for every node in `config`, and first a key for each that lists none.
/// It makes an authority, unless the operator has put one in `folder`.
pub fn certify_all(folder: &KeyFolder, config: &mut ClusterConfig) -> Result<(), KeyError> {
    if !folder.authority().exists() {
        found(folder, config.cluster_id)?;
    }
    let (authority, terms, now) = (Authority::load(folder)?, config.clone(), clock::wall());
    for node in config.listed_mut() {
        let key = match &mut node.key {
            Some(key) => key,
            unlisted => {
                let key = PrivateKey::generate()?;
                folder.save_key(&node.name, &key)?;
                unlisted.insert(key.public())
            }
        };
        let certificate = authority.sign(&terms, (&node.name, &node.address, key), now..=now)?;
        folder.write(&folder.certificate(&node.name), &certificate.pem())?;
    }
    Ok(())
}

/// It does not expire: every client would have to be given the next.
fn found(folder: &KeyFolder, cluster: ClusterId) -> Result<(), KeyError> {
    let mut terms = CertificateParams::default();
    terms.distinguished_name.push(DnType::CommonName, format!("Hopwire cluster {cluster}"));
    terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let PrivateKey(key) = PrivateKey::generate()?;
    folder.write(&folder.authority_key(), &key.serialize_pem())?;
    folder.write(&folder.authority(), &terms.self_signed(&key)?.pem())
}
