//! What operators ask: programs, members and health.

use bytes::Bytes;
use http::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::escaped;
use crate::{Client, Cluster, Deployed, Error, Response};

/// The time from one restore to the next.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Era {
    /// The cut to which the cluster was restored.
    pub after: String,
    /// What the era's history identifiers end with.
    pub tag: String,
}

impl Client {
    /// A client whose deployments, relocations, quotas and leaps replace only what has not changed
    /// from now on, and are otherwise `overtaken`. For a change that rests on what is read first.
    pub async fn as_of_now(&self) -> Result<Self, Error> {
        Ok(self.as_of(self.catalog_version().await?))
    }

    /// The same, from an earlier [`Self::catalog_version`] on.
    pub fn as_of(&self, version: u64) -> Self {
        let mut client = self.clone();
        client.seen = Some(version);
        client
    }

    /// It rises with every change of programs, tokens, quotas and addresses.
    pub async fn catalog_version(&self) -> Result<u64, Error> {
        #[derive(Deserialize)]
        struct Catalog {
            version: u64,
        }
        let Catalog { version } = self.fetch("/v1/catalog").await?.success()?.json()?;
        Ok(version)
    }

    /// Every try names one version of the catalog, so that none can arrive late and undo a later change.
    pub(crate) async fn replace(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Response, Error> {
        let client = if self.seen.is_some() { self.clone() } else { self.as_of_now().await? };
        client.request_patiently(method, path, body).await
    }

    /// Deploys a WebAssembly module. Deploying the same one again changes nothing.
    pub async fn deploy(&self, module: impl Into<Bytes>) -> Result<Deployed, Error> {
        self.replace(Method::POST, "/v1/programs", module.into()).await?.success()?.json()
    }

    /// The deployed programs, with their kinds and messages.
    pub async fn programs(&self) -> Result<Value, Error> {
        self.fetch("/v1/programs").await?.success()?.json()
    }

    /// Tells the cluster that the node called `name` is now at other addresses.
    pub async fn relocate(&self, name: &str, peer: &str, url: &str) -> Result<(), Error> {
        let path = format!("/v1/members/{}", escaped(name));
        let body = json!({"peer": peer, "url": url}).to_string();
        confirmed(self.replace(Method::PUT, &path, body.into()).await?, "peer")
    }

    /// Lets the cluster's time follow the wall clocks up to `to`, which is in RFC 3339.
    pub async fn allow_leap(&self, to: &str) -> Result<(), Error> {
        let body = json!({"to": to}).to_string();
        confirmed(self.replace(Method::PUT, "/v1/time/leap", body.into()).await?, "to")
    }

    /// Closes the cluster to sends, letters and members' reads, or opens it.
    pub async fn set_closed(&self, closed: bool) -> Result<(), Error> {
        let body = json!({"closed": closed}).to_string();
        confirmed(self.replace(Method::PUT, "/v1/closed", body.into()).await?, "closed")
    }

    /// The restores that led to this cluster, oldest first.
    pub async fn eras(&self) -> Result<Vec<Era>, Error> {
        #[derive(Deserialize)]
        struct Eras {
            eras: Vec<Era>,
        }
        let Eras { eras } = self.fetch("/v1/eras").await?.success()?.json()?;
        Ok(eras)
    }

    /// Every node's role and health.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        self.fetch("/v1/cluster").await?.success()?.json()
    }

    /// The status and counters of the node that answers.
    pub async fn node_status(&self) -> Result<Value, Error> {
        self.fetch("/v1/node").await?.success()?.json()
    }

    /// The metrics of the node that answers, in Prometheus's text format.
    pub async fn metrics(&self) -> Result<String, Error> {
        let response = self.fetch("/metrics").await?.success()?;
        Ok(String::from_utf8_lossy(&response.body).into_owned())
    }

    /// Whether the preferred node is up and has caught up. It asks once.
    pub async fn is_ready(&self) -> bool {
        let answer = self.request(Method::GET, "/readyz", None, Bytes::new()).await;
        answer.is_ok_and(|response| response.status == 200)
    }
}

/// A node's success has this member. A proxy may answer 200 too.
fn confirmed(response: Response, member: &str) -> Result<(), Error> {
    let body: Value = response.success()?.json()?;
    body.get(member).map(drop).ok_or_else(|| Error::Malformed(format!("it has no `{member}`")))
}
