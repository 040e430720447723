//! How a machine that joined proves so to a node whose catalog is too old to list it.
//!
//! The node that welcomes a machine signs its key, and hands on the signatures by which it came itself.
//! They lead back to a founder, whose key is in every `cluster.toml`. A certificate would not do, since
//! the authority must not be able to make a node.

use hopwire_directory::PublicKey;
use hopwire_model::encoding::{decode, encode};
use pem::Pem;
use rcgen::SigningKey;
use serde::{Deserialize, Serialize};
use tracing::warn;
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

use super::{KeyError, KeyFolder, PrivateKey, keys, provider};
use crate::config::ClusterId;

const PEM_TAG: &str = "HOPWIRE SPONSORS";

/// The founder comes first, and each has signed the key of the next. A founder has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sponsors(Vec<Sponsor>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Sponsor {
    key: PublicKey,
    signature: Vec<u8>,
}

impl Sponsors {
    /// Those of `newcomer`, if these are the sponsors of `own`.
    pub fn extended(
        mut self,
        own: &PrivateKey,
        newcomer: &PublicKey,
        cluster: ClusterId,
    ) -> Result<Self, KeyError> {
        let signature = own.0.sign(&statement(newcomer, cluster))?;
        self.0.push(Sponsor { key: own.public(), signature });
        Ok(self)
    }

    /// `key`, its sponsor's, and so on towards the founder's, for as long as the signatures hold.
    pub fn lineage<'a>(
        &'a self,
        key: &'a PublicKey,
        cluster: ClusterId,
    ) -> impl Iterator<Item = &'a PublicKey> {
        let mut sponsors = self.0.iter().rev();
        std::iter::successors(Some(key), move |key| {
            sponsors.next().filter(|it| it.has_signed(key, cluster)).map(|it| &it.key)
        })
    }
}

impl Sponsor {
    fn has_signed(&self, key: &PublicKey, cluster: ClusterId) -> bool {
        let Ok((_, own)) = SubjectPublicKeyInfo::from_der(&self.key.0) else { return false };
        let (own, statement) = (own.subject_public_key.data, statement(key, cluster));
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        algorithms.any(|it| it.verify_signature(&own, &statement, &self.signature).is_ok())
    }
}

/// Nothing that TLS has a key sign begins like this.
fn statement(key: &PublicKey, cluster: ClusterId) -> Vec<u8> {
    encode(&("hopwire: this key has joined the cluster", cluster, key))
}

impl KeyFolder {
    /// A node can do all but lend without them, so a damaged file does not stop it.
    pub fn sponsors(&self, node: &str) -> Sponsors {
        let path = self.sponsors_file(node);
        let block = keys::read(&path).ok().and_then(|text| pem::parse(text).ok());
        let sponsors = block.and_then(|it| decode(it.contents()).ok());
        if sponsors.is_none() && path.exists() {
            warn!(path = %path.display(), "cannot read this node's sponsors; restore the file, or replace the node");
        }
        sponsors.unwrap_or_default()
    }

    pub fn save_sponsors(&self, node: &str, sponsors: &Sponsors) -> Result<(), KeyError> {
        self.write(&self.sponsors_file(node), &pem::encode(&Pem::new(PEM_TAG, encode(sponsors))))
    }
}
