//! Keeping a token from machines that are no longer nodes of the cluster.
//!
//! A revoked machine keeps a valid certificate for days, so TLS does not tell it from a node.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use http::Method;

use crate::client::escaped;
use crate::endpoint::lock;
use crate::{Client, Error, Response};

/// URLs to which a client sends nothing. Clones share one set, so a change reaches running clients.
#[derive(Clone, Debug, Default)]
pub struct Barred(Arc<Mutex<BTreeSet<String>>>);

impl Barred {
    /// Replaces the set. The URLs are as [`Client::urls`] gives them.
    pub fn set(&self, urls: BTreeSet<String>) {
        *lock(&self.0) = urls;
    }

    pub(crate) fn has(&self, url: &str) -> bool {
        lock(&self.0).contains(url)
    }
}

impl Client {
    /// Sends nothing to the URLs that are in `barred` at the time, and nor do clients made from this one.
    #[must_use]
    pub fn avoiding(mut self, barred: &Barred) -> Self {
        self.barred = Some(barred.clone());
        self
    }

    /// Those that it knows now, barred or not, each as `scheme://host:port`.
    pub fn urls(&self) -> Vec<String> {
        self.endpoints.current().iter().map(|endpoint| endpoint.url.clone()).collect()
    }

    /// One try of `GET /barred`, without this client's token. `also` names a node that is about to be revoked.
    pub async fn ask_what_is_barred(&self, also: Option<&str>) -> Result<Response, Error> {
        let query = also.map(|name| format!("?also={}", escaped(name))).unwrap_or_default();
        let stranger = self.clone().with_token("none")?;
        stranger.request(Method::GET, &format!("/barred{query}"), None, "").await?.success()
    }

    pub(crate) fn is_barred(&self, url: &str) -> bool {
        self.barred.as_ref().is_some_and(|barred| barred.has(url))
    }

    pub(crate) fn check_is_not_barred(&self, url: &str) -> Result<(), Error> {
        let reason = "its machine is revoked or retired, so it is not shown the token; give the URL of another node";
        match self.is_barred(url) {
            true => Err(Error::Unreachable { url: url.into(), reason: reason.into() }),
            false => Ok(()),
        }
    }
}
