//! What a node tells anyone of the cluster's former machines.

use std::collections::BTreeSet;

use hopwire_model::Digest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BarredUrls {
    /// The version of the catalog that this node has.
    pub version: u64,
    /// A digest of each URL, since anyone may ask.
    pub digests: BTreeSet<String>,
}

impl BarredUrls {
    pub fn has(&self, url: &str) -> bool {
        self.digests.contains(&digest_of(url))
    }
}

/// Spellings that differ in case, a last slash or the scheme's usual port have one digest.
pub fn digest_of(url: &str) -> String {
    let url = url.trim_end_matches('/').to_ascii_lowercase();
    let usual_port = if url.starts_with("https:") { ":443" } else { ":80" };
    Digest::of(url.strip_suffix(usual_port).unwrap_or(&url).as_bytes()).to_string()
}
