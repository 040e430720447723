//! Lets a node sign certificates without the authority's key.
//!
//! The authority signs years of *terms* in advance: short-lived intermediate certificates for one
//! signer's key. They are kept on the other nodes, as `SIGNER.terms`, and each is handed over when
//! it begins, if the signer is still admitted. So a stolen signer stops with its present term.

use std::time::Duration;

use hopwire_model::{NodeId, Time};
use rustls::pki_types::CertificateDer;

use super::authority::BACKDATED_BY;
use super::identity::validity;
use super::{Authority, KeyError, KeyFolder, keys};
use crate::clock;
use crate::config::ClusterConfig;

/// Writes the terms of `signer`, which must then be moved to other nodes than that one.
pub fn appoint(
    folder: &KeyFolder,
    config: &ClusterConfig,
    signer: NodeId,
    length: Duration,
) -> Result<(), KeyError> {
    let (authority, node) = (Authority::load(folder)?, config.node(signer));
    let key = node.key.as_ref().ok_or_else(|| KeyError::Unlisted(folder.node_key(&node.name)))?;
    // A certificate that is signed at the last moment of a term's turn still has its whole life.
    let (now, turn) = (clock::wall(), config.certificate_lifetime / 3);
    let terms = (0..length.div_duration_f64(turn).ceil() as u32).map(|number| {
        let begins = now + turn * number;
        authority.sign_term(key, begins..=begins + turn + config.certificate_lifetime)
    });
    let terms: Vec<_> = terms.collect::<Result<_, _>>()?;
    folder.write(&folder.terms(&node.name), &pem::encode_many(&terms))
}

impl KeyFolder {
    pub fn terms(&self, signer: &str) -> std::path::PathBuf {
        self.0.join(format!("{signer}.terms"))
    }

    /// The last that has begun.
    pub(crate) fn term_at(&self, signer: &str, now: Time) -> Option<CertificateDer<'static>> {
        let has_begun = |term: &CertificateDer<'_>| {
            validity(std::slice::from_ref(term)).is_ok_and(|(from, _)| from + BACKDATED_BY <= now)
        };
        keys::certificates(&self.terms(signer)).ok()?.into_iter().take_while(has_begun).last()
    }
}
