//! Keeps a node's certificate from expiring.
//!
//! Any node that has the authority's key is a *signer*. It certifies the key and host that its
//! current catalog lists for whoever asks, and so a revoked machine gets nothing. Links between
//! nodes need no valid certificate, so a node that was away for long renews like any other.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hopwire_model::{NodeId, Time};
use hopwire_protocol::CertificateStatus;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::host::Host;
use crate::peer::Channel;
use crate::wire::Wire;
use hopwire_machine::clock;
use hopwire_machine::config::{ClusterConfig, NodeAddress};
use hopwire_machine::data_dir::DataDir;
use hopwire_machine::tls::{self, Authority, Identity, KeyError, KeyFolder};

const EVERY: Duration = Duration::from_millis(250);
/// About once a minute.
const ROUNDS_PER_WARNING: u32 = 240;
/// About once an hour, since this warning goes on for weeks.
const ROUNDS_PER_AUTHORITY_WARNING: u32 = 60 * ROUNDS_PER_WARNING;
/// Signers answer at once, so only one that has just started should need more than a round.
const EAGER_ROUNDS: u32 = 40;
const ROUNDS_PER_PATIENT_REQUEST: u32 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub enum Certification {
    Request,
    /// In DER.
    Grant(Vec<u8>),
}

pub struct Renewal {
    me: NodeId,
    config: Arc<ClusterConfig>,
    keys: KeyFolder,
    identity: Arc<Identity>,
    authority: Mutex<Option<Authority>>,
}

impl Renewal {
    pub fn new(
        me: NodeId,
        config: Arc<ClusterConfig>,
        keys: KeyFolder,
        identity: Arc<Identity>,
        directory: &DataDir,
    ) -> Self {
        // One that is damaged, or was for another key, is only renewed sooner.
        directory.cached_certificate().into_iter().for_each(|kept| drop(identity.resume(kept)));
        Self { me, config, keys, identity, authority: Mutex::default() }
    }

    pub fn run(&self, host: &Host, directory: &DataDir) {
        let (mut shown, mut saved) = (self.identity.chain(), directory.cached_certificate());
        let (mut rounds, mut rounds_due, mut rounds_warned) = (0, 0, 0);
        while !host.pool.is_stopping() {
            if let Err(error) = self.read_folder(host)
                && rounds % ROUNDS_PER_WARNING == 0
            {
                warn!(%error, "cannot use a key or a certificate");
            }
            rounds = rounds.wrapping_add(1);
            rounds_due = if self.is_due(host) { self.request(host, rounds_due + 1) } else { 0 };
            let (chain, expires) = (self.identity.chain(), self.identity.expires());
            if chain != shown {
                info!(until = %clock::as_date(expires), "renewed this node's certificate");
                shown = chain;
            }
            let authority_expires = self.note_authority(host, &shown);
            match authority_expires.and_then(tls::authority_warning) {
                Some(warning) => {
                    if rounds_warned == 0 {
                        warn!("{warning}");
                    }
                    rounds_warned = (rounds_warned + 1) % ROUNDS_PER_AUTHORITY_WARNING;
                }
                None => rounds_warned = 0,
            }
            let expires = expires.min(authority_expires.unwrap_or(Time::MAX));
            let kept = self.identity.kept();
            if kept != saved {
                directory.cache_certificate(kept.as_ref());
                saved = kept;
            }
            host.node.note_certificate(CertificateStatus {
                expires,
                is_overdue: rounds_due >= EAGER_ROUNDS || expires <= clock::wall(),
                is_signer: self.authority.lock().is_some(),
            });
            thread::sleep(EVERY);
        }
    }

    pub fn handle_message(&self, host: &Host, from: NodeId, message: Certification) {
        match message {
            Certification::Request => {
                // In this order, the catalog is no older than the one that was vouched for.
                let is_current = host.node.time_if_current(clock::now).is_some();
                let catalog = host.node.catalog();
                if is_current && catalog.is_admitted(from) {
                    let (name, address) =
                        (catalog.placement().name(from), self.config.address_in(&catalog, from));
                    let key = self.config.key_in(&catalog, from);
                    if let Some(signed) = key.and_then(|key| self.sign(host, name, &address, key)) {
                        let grant = Wire::Certification(Certification::Grant(signed));
                        host.peers.send(from, Channel::Main, &grant, clock::now());
                    }
                }
            }
            Certification::Grant(certificate) => self.adopt(host, certificate),
        }
    }

    /// The operator may bring or take away the authority's key, or bring a certificate, at any time.
    fn read_folder(&self, host: &Host) -> Result<(), KeyError> {
        let authority = self.keys.authority_key().exists().then(|| Authority::load(&self.keys));
        match authority.transpose() {
            Ok(authority) => *self.authority.lock() = authority,
            Err(error) => {
                *self.authority.lock() = None;
                return Err(error);
            }
        }
        let name = self.config.name(self.me);
        let path = self.keys.certificate(name);
        if path.exists() {
            let adopted = self.identity.adopt_file(self.keys.chain(name)?, &clocks(host));
            adopted.map_err(|cause| KeyError::unfit(path, cause))?;
        }
        Ok(())
    }

    /// Returns when the authority behind `shown` ends. The operator may renew it in `ca.pem` at any time.
    /// While that file is unreadable or has only other authorities, the last answer stands.
    fn note_authority(&self, host: &Host, shown: &tls::Chain) -> Option<Time> {
        let found =
            self.keys.authorities().ok().and_then(|all| tls::authority_expires(shown, &all));
        let mut noted = host.metrics.authority_expires.lock();
        *noted = found.or(*noted);
        *noted
    }

    /// After a third of its life, which leaves twice as long to mend whatever is in the way.
    /// Also before its life, which shows that a clock that was ahead has signed it, and while
    /// it lacks a shared host.
    fn is_due(&self, host: &Host) -> bool {
        let latest = *times(host).end();
        self.identity.expires().since(latest) < self.config.certificate_lifetime * 2 / 3
            || !self.identity.has_shared_hosts()
            || host.node.time_if_current(clock::now).is_some_and(|now| now < self.identity.begins())
    }

    /// Returns `round`.
    fn request(&self, host: &Host, round: u32) -> u32 {
        let own = self.config.node(self.me);
        let key = own.key.as_ref().expect("a node starts only with the key that is listed");
        if let Some(certificate) = self.sign(host, &own.name, &own.address, key) {
            self.adopt(host, certificate);
        } else if round < EAGER_ROUNDS || round.is_multiple_of(ROUNDS_PER_PATIENT_REQUEST) {
            let (request, now) = (Wire::Certification(Certification::Request), clock::now());
            host.peers.others().for_each(|to| host.peers.send(to, Channel::Main, &request, now));
            host.pool.announce(now);
        }
        if round % ROUNDS_PER_WARNING == EAGER_ROUNDS {
            warn!(
                expires = %clock::as_date(self.identity.expires()),
                "nobody renews this node's certificate; put tls/ca.key on a node that is up, and has the same shared_hosts"
            );
        }
        round
    }

    fn sign(
        &self,
        host: &Host,
        name: &str,
        address: &NodeAddress,
        key: &hopwire_directory::PublicKey,
    ) -> Option<Vec<u8>> {
        let signed =
            self.authority.lock().as_ref()?.sign(&self.config, (name, address, key), times(host));
        let signed =
            signed.inspect_err(|error| warn!(node = name, %error, "cannot certify a node"));
        Some(signed.ok()?.into_contents())
    }

    fn adopt(&self, host: &Host, certificate: Vec<u8>) {
        if let Err(error) = self.identity.adopt(vec![certificate.into()], &clocks(host)) {
            warn!(%error, "was given a certificate that does not fit; check ca.pem and ca.key");
        }
    }
}

/// Clients go by true time. The wall clock may have been stepped, and the cluster's may be behind
/// after a long outage, but seldom both.
fn times(host: &Host) -> std::ops::RangeInclusive<Time> {
    let wall = clock::wall();
    let cluster = host.node.time_if_current(clock::now).unwrap_or(wall);
    wall.min(cluster)..=wall.max(cluster)
}

/// Those by which to choose a certificate. The wall clock alone is no reason to give one up.
fn clocks(host: &Host) -> Vec<Time> {
    let cluster = host.node.time_if_current(clock::now);
    cluster.map(|cluster| vec![cluster, clock::wall()]).unwrap_or_default()
}
