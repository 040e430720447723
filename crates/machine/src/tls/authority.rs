//! A cluster's authority, which signs the certificates that clients check.

use std::ops::RangeInclusive;
use std::time::{Duration, UNIX_EPOCH};

use hopwire_directory::PublicKey;
use hopwire_model::Time;
use pem::Pem;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyIdMethod, KeyPair, KeyUsagePurpose, SigningKey, SubjectPublicKeyInfo,
};
use rustls::RootCertStore;
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::ParsedExtension;

use super::dns_name;
use super::expiry::{authority_expires, time};
use super::identity::{check_host, check_issuer};
use super::keys::{self, KeyError, KeyFolder, PrivateKey};
use crate::clock;
use crate::config::{ClusterConfig, ClusterId, NodeAddress};

/// For clients whose clocks are behind.
const BACKDATED_BY: Duration = Duration::from_secs(24 * 3600);

/// Its place among a certificate's signed fields: after the version, serial number and algorithm.
const ISSUER_FIELD: usize = 3;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// Its subject, in DER.
    name: Vec<u8>,
    has_key_id: bool,
    roots: RootCertStore,
    /// Why clients would refuse what it signs, though nodes would not.
    flaw: Option<String>,
}

impl Authority {
    /// Of the certificates in `ca.pem`, it is the one for `ca.key`.
    pub fn load(folder: &KeyFolder) -> Result<Self, KeyError> {
        let key = KeyPair::from_pem(&keys::read_secret(&folder.authority_key())?)?;
        let all = folder.authorities()?;
        let (_, own) = (all.iter().flat_map(|der| x509_parser::parse_x509_certificate(der)))
            .find(|(_, it)| *it.public_key().subject_public_key.data == *key.public_key_raw())
            .ok_or_else(|| KeyError::NoAuthorityFor(folder.authority_key()))?;
        let key_id = own.iter_extensions().find_map(|it| match it.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.to_vec()),
            _ => None,
        });
        let (mut terms, has_key_id) = (CertificateParams::default(), key_id.is_some());
        terms.key_identifier_method = KeyIdMethod::PreSpecified(key_id.unwrap_or_default());
        Ok(Self {
            issuer: Issuer::new(terms, key),
            name: own.subject().as_raw().into(),
            has_key_id,
            roots: folder.roots()?,
            flaw: flaw(&own),
        })
    }

    /// `now` spans the clocks that the signer has: a certificate must hold by any of them.
    /// What a node would refuse is an error here.
    pub fn sign(
        &self,
        config: &ClusterConfig,
        (node, address, key): (&str, &NodeAddress, &PublicKey),
        now: RangeInclusive<Time>,
    ) -> Result<Pem, KeyError> {
        let (host, _) = address.http_socket().map_err(|_| KeyError::Host(address.url.clone()))?;
        let names = [&[dns_name(node, config.cluster_id), host], &*config.shared_hosts].concat();
        names.iter().try_for_each(|name| check_host(name))?;
        let date = |time: Time| (UNIX_EPOCH + time.since(Time(0))).into();
        let mut terms = CertificateParams::new(names.clone())?;
        terms.not_before = date(*now.start() - BACKDATED_BY);
        terms.not_after = date(*now.end() + config.certificate_lifetime);
        // By default it would be the same in every renewal, which some browsers refuse.
        terms.serial_number = Some(rand::random::<u64>().into());
        terms.distinguished_name.push(DnType::CommonName, format!("Hopwire node {node}"));
        terms.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        terms.use_authority_key_identifier_extension = self.has_key_id;
        let draft = terms.signed_by(&SubjectPublicKeyInfo::from_der(&key.0)?, &self.issuer)?;
        let signed = self.sign_in_own_name(draft.der())?;
        match check_issuer(&[signed[..].into()], &self.roots, *now.start()) {
            Ok(()) => Ok(Pem::new("CERTIFICATE", signed)),
            Err(cause) if keys::breaks_name_constraints(&cause) => {
                Err(KeyError::Constrained(format!("a certificate for {}", names.join(" and "))))
            }
            Err(cause) => Err(KeyError::Refused(cause)),
        }
    }

    /// Clients compare an issuer's name byte for byte, and rcgen cannot write one that repeats a
    /// part, such as `DC`. So the name is put into its draft, which is then signed again.
    fn sign_in_own_name(&self, draft: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let [fields, algorithm, _] =
            split(draft).try_into().expect("a certificate has three parts");
        let mut fields = split(&fields);
        fields[ISSUER_FIELD].clone_from(&self.name);
        let fields = sequence(&fields);
        let signature = self.issuer.key().sign(&fields)?;
        let signature =
            yasna::construct_der(|it| it.write_bitvec_bytes(&signature, 8 * signature.len()));
        Ok(sequence(&[fields, algorithm, signature]))
    }
}

/// rustls takes a root's dates and rights on trust, and OpenSSL does not.
fn flaw(authority: &X509Certificate<'_>) -> Option<String> {
    let forbids_signing = authority.iter_extensions().any(|it| match it.parsed_extension() {
        ParsedExtension::BasicConstraints(constraints) => !constraints.ca,
        ParsedExtension::KeyUsage(usage) => !usage.key_cert_sign(),
        _ => false,
    });
    let begins = time(authority.validity().not_before);
    if forbids_signing {
        Some("may not sign certificates, by its basic constraints or its key usage".into())
    } else {
        // It may have been made a moment ago, by a clock that is ahead of this one.
        (begins > clock::wall() + BACKDATED_BY)
            .then(|| format!("does not begin until {}", clock::as_date(begins)))
    }
}

fn split(sequence: &[u8]) -> Vec<Vec<u8>> {
    yasna::parse_der(sequence, |it| it.collect_sequence_of(|part| part.read_der()))
        .expect("rcgen writes DER")
}

fn sequence(parts: &[Vec<u8>]) -> Vec<u8> {
    yasna::construct_der(|it| {
        it.write_sequence(|it| parts.iter().for_each(|part| it.next().write_der(part)))
    })
}

/// Writes a certificate for every node in `config`, and first a key for each that lists none.
/// It makes an authority, unless the operator has put one in `folder`. If that cannot certify every
/// node, nothing is written.
pub fn certify_all(folder: &KeyFolder, config: &mut ClusterConfig) -> Result<(), KeyError> {
    if !folder.authority().exists() {
        found(folder, config.cluster_id)?;
    }
    let (authority, terms, now) = (Authority::load(folder)?, config.clone(), clock::wall());
    if let Some(flaw) = &authority.flaw {
        return Err(KeyError::UnusableAuthority(flaw.clone()));
    }
    let (authorities, mut signed) = (folder.authorities()?, Vec::new());
    for node in config.listed_mut() {
        let (key, new_key) = match node.key.clone() {
            Some(key) => (key, None),
            None => PrivateKey::generate().map(|key| (key.public(), Some(key)))?,
        };
        let certificate = authority.sign(&terms, (&node.name, &node.address, &key), now..=now)?;
        let expires = authority_expires(&[certificate.contents().into()], &authorities);
        if let Some(date) = expires.filter(|&expires| expires <= now).map(clock::as_date) {
            return Err(KeyError::UnusableAuthority(format!("expired at {date}")));
        }
        signed.push((node, new_key, certificate));
    }
    let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    for (node, new_key, certificate) in signed {
        if let Some(key) = new_key {
            folder.save_key(&node.name, &key)?;
            node.key = Some(key.public());
        }
        folder.write(&folder.certificate(&node.name), &pem::encode_config(&certificate, lines))?;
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
