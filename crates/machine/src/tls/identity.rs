//! A node's key, and the certificate that it shows for it, which changes while it runs.
//!
//! The operator's file is taken up once, as soon as it is valid, whatever it replaces. Otherwise
//! the better certificate is shown. What is [`Kept`] makes a restart change nothing in this.

use std::sync::Arc;

use hopwire_directory::PublicKey;
use hopwire_model::{NodeId, Time};
use parking_lot::RwLock;
use rustls::client::{
    ResolvesClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, Error, RootCertStore, SignatureScheme};

use super::expiry::time;
use super::{Chain, KeyError, KeyFolder, dns_name, provider};
use crate::clock;
use crate::config::{ClusterConfig, ClusterId, NodeConfig};

#[derive(Debug)]
pub struct Identity {
    cluster: ClusterId,
    name: String,
    /// Where clients reach it.
    host: String,
    shared_hosts: Vec<String>,
    roots: RootCertStore,
    shown: RwLock<Shown>,
}

/// What a restart must know, since the operator's file may hold anything by then.
#[derive(Debug, PartialEq)]
pub struct Kept {
    pub shown: Chain,
    /// The last file that was taken up. It is empty if none was.
    pub file: Chain,
}

#[derive(Debug)]
struct Shown {
    certified: Arc<CertifiedKey>,
    begins: Time,
    /// Zero for one that is of no use to clients.
    expires: Time,
    has_shared_hosts: bool,
    /// The last file that was taken up.
    file: Chain,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    File,
    Grant,
}

impl Shown {
    fn merit(&self, clocks: &[Time]) -> (usize, bool, Time) {
        let valid_by = clocks.iter().filter(|now| self.is_valid(**now)).count();
        (valid_by, valid_by > 0 && self.has_shared_hosts, self.expires)
    }

    fn is_valid(&self, now: Time) -> bool {
        (self.begins..self.expires).contains(&now)
    }
}

impl Identity {
    /// A node without a certificate signs its own, which is enough for its peers.
    pub fn load(folder: &KeyFolder, config: &ClusterConfig, me: NodeId) -> Result<Self, KeyError> {
        let NodeConfig { name, address, key: listed, .. } = config.node(me);
        let key = folder.key(name)?;
        if *listed != Some(key.public()) {
            return Err(KeyError::Unlisted(folder.node_key(name)));
        }
        let unfit = |cause| KeyError::unfit(folder.certificate(name), cause);
        let certified = CertifiedKey::from_der(vec![key.self_signed()?], key.der(), &provider());
        let certified = certified.map_err(unfit)?.into();
        config.shared_hosts.iter().try_for_each(|host| check_host(host))?;
        let (begins, expires, file) = (Time(0), Time(0), Chain::new());
        let identity = Self {
            cluster: config.cluster_id,
            name: name.clone(),
            host: address.http_socket().map_err(|_| KeyError::Host(address.url.clone()))?.0,
            shared_hosts: config.shared_hosts.clone(),
            roots: folder.roots()?,
            shown: Shown { certified, begins, expires, has_shared_hosts: false, file }.into(),
        };
        if folder.certificate(name).exists() {
            identity.adopt_if(folder.chain(name)?, Source::File, |_, _| true).map_err(unfit)?;
        }
        Ok(identity)
    }

    pub fn begins(&self) -> Time {
        self.shown.read().begins
    }

    pub fn expires(&self) -> Time {
        self.shown.read().expires
    }

    pub fn has_shared_hosts(&self) -> bool {
        self.shown.read().has_shared_hosts
    }

    pub fn chain(&self) -> Chain {
        self.shown.read().certified.cert.clone()
    }

    /// Shows it on new connections, unless the present one is valid by more of the `clocks`, or by
    /// as many and has more names or lasts longer. It may have expired.
    pub fn adopt(&self, chain: Chain, clocks: &[Time]) -> Result<(), Error> {
        self.adopt_if(chain, Source::Grant, |new, shown| new.merit(clocks) >= shown.merit(clocks))
    }

    /// For what the operator's file holds, whether or not that has changed.
    pub fn adopt_file(&self, chain: Chain, clocks: &[Time]) -> Result<(), Error> {
        self.adopt_if(chain, Source::File, |new, shown| {
            let is_chosen = new.file != shown.file && new.is_valid(clock::wall());
            // With no clock to go by, a later end is no reason to give up what is shown.
            is_chosen || (!clocks.is_empty() && new.merit(clocks) >= shown.merit(clocks))
        })
    }

    /// Nothing while it shows a certificate that it has signed itself.
    pub fn kept(&self) -> Option<Kept> {
        let shown = self.shown.read();
        let is_self_signed = shown.begins == Time(0);
        (!is_self_signed)
            .then(|| Kept { shown: shown.certified.cert.clone(), file: shown.file.clone() })
    }

    /// Goes on from an earlier run, unless the file has been written since.
    pub fn resume(&self, kept: Kept) -> Result<(), Error> {
        let file = self.shown.read().file.clone();
        self.adopt_if(kept.shown, Source::Grant, |kept, loaded| {
            kept.is_valid(clock::wall()) || kept.expires >= loaded.expires
        })?;
        if self.chain() != file {
            self.shown.write().file = kept.file;
        }
        if file.is_empty() { Ok(()) } else { self.adopt_file(file, &[]) }
    }

    fn adopt_if(
        &self,
        chain: Chain,
        source: Source,
        wins: impl Fn(&Shown, &Shown) -> bool,
    ) -> Result<(), Error> {
        let has_shared_hosts = self.shared_hosts.iter().all(|it| check_name(&chain, it).is_ok());
        let (begins, ends) = validity(&chain)?;
        self.check(&chain, &self.name, clock::wall().max(begins).min(ends))?;
        let expires = if check_name(&chain, &self.host).is_ok() { ends } else { Time(0) };
        let mut shown = self.shown.write();
        let file = if source == Source::File { &chain } else { &shown.file }.clone();
        let certified = CertifiedKey::new(chain, shown.certified.key.clone());
        certified.keys_match()?;
        let offered =
            Shown { certified: certified.into(), begins, expires, has_shared_hosts, file };
        if wins(&offered, &shown) {
            *shown = offered;
        }
        Ok(())
    }

    /// Whether the authority vouches for `chain` as that of `node`, at that time.
    pub fn check(&self, chain: &[CertificateDer<'_>], node: &str, at: Time) -> Result<(), Error> {
        check_name(chain, &dns_name(node, self.cluster))?;
        check_issuer(chain, &self.roots, at)
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.shown.read().certified.clone())
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.shown.read().certified.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

pub fn key_in(chain: &[CertificateDer<'_>]) -> Option<PublicKey> {
    Some(PublicKey(parse(chain).ok()?.subject_public_key_info().to_vec().into()))
}

fn parse<'a>(chain: &'a [CertificateDer<'_>]) -> Result<ParsedCertificate<'a>, Error> {
    chain.first().ok_or(Error::NoCertificatesPresented)?.try_into()
}

/// A certificate could hold a wildcard or a final dot, but would never be found to have that name.
pub(super) fn check_host(host: &str) -> Result<(), KeyError> {
    let is_name = ServerName::try_from(host).is_ok() && !host.ends_with('.');
    if is_name { Ok(()) } else { Err(KeyError::Host(host.into())) }
}

pub(super) fn check_issuer(
    chain: &[CertificateDer<'_>],
    roots: &RootCertStore,
    at: Time,
) -> Result<(), Error> {
    verify_server_cert_signed_by_trust_anchor(
        &parse(chain)?,
        roots,
        &chain[1..],
        UnixTime::since_unix_epoch(at.since(Time(0))),
        provider().signature_verification_algorithms.all,
    )
}

fn check_name(chain: &[CertificateDer<'_>], name: &str) -> Result<(), Error> {
    let name = ServerName::try_from(name).map_err(|_| CertificateError::NotValidForName)?;
    verify_server_name(&parse(chain)?, &name)
}

fn validity(chain: &[CertificateDer<'_>]) -> Result<(Time, Time), Error> {
    let parsed = x509_parser::parse_x509_certificate(chain.first().map_or(&[], |first| first));
    let validity = parsed.map_err(|_| CertificateError::BadEncoding)?.1.validity().clone();
    Ok((time(validity.not_before), time(validity.not_after)))
}
