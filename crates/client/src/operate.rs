//! What operators ask: programs, members and health.

use std::time::Duration;

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::client::escaped;
use crate::{Client, Cluster, Deployed, Error, Placement, Response};

/// The right of one machine to join a cluster.
#[derive(Clone, Deserialize, Serialize)]
pub struct Invitation {
    /// A secret.
    pub token: String,
    /// RFC 3339.
    pub expires: String,
}

/// The time from one restore to the next.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Era {
    /// The cut to which the cluster was restored.
    pub after: String,
    /// What the era's history identifiers end with.
    pub tag: String,
    /// The transactions from the cut up to here ran before the restore, under other identifiers.
    pub kept_through: Option<String>,
}

/// What an operator can accept, to open a restored cluster.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Risks {
    /// The old tokens work, though the restore's sources may lack their revocations.
    pub keep_tokens: bool,
    /// A program from before tallies were private shows their room to every member.
    pub share_tallies: bool,
    /// Its time may be behind.
    pub keep_time: bool,
}

/// What a deployment or a rollback may do, for which it would otherwise be refused.
#[derive(Clone, Copy, Debug, Default)]
pub struct Accepted {
    /// A deployment may widen a field.
    pub one_way: bool,
    /// A rollback may go to a version that lacks a later tally.
    pub past_tallies: bool,
    /// Either may conserve less than the version in force does.
    pub drop_rules: bool,
}

impl Accepted {
    /// It names only what is set, since a node of an earlier release refuses a name that it does not know.
    fn query(self) -> String {
        let all = [
            (self.one_way, "one_way=true"),
            (self.past_tallies, "past_tallies=true"),
            (self.drop_rules, "drop_rules=true"),
        ];
        let set = Vec::from_iter(all.into_iter().filter(|it| it.0).map(|it| it.1));
        if set.is_empty() { String::new() } else { format!("?{}", set.join("&")) }
    }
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
        self.deploy_accepting(module, Accepted::default()).await
    }

    /// The same, even if it widens a field. No narrower version can then be rolled back to.
    pub async fn deploy_one_way(&self, module: impl Into<Bytes>) -> Result<Deployed, Error> {
        self.deploy_accepting(module, Accepted { one_way: true, ..Accepted::default() }).await
    }

    /// The same, even if it does what is `accepted`.
    pub async fn deploy_accepting(
        &self,
        module: impl Into<Bytes>,
        accepted: Accepted,
    ) -> Result<Deployed, Error> {
        let path = format!("/v1/programs{}", accepted.query());
        self.replace(Method::POST, &path, module.into()).await?.success()?.json()
    }

    /// Fails as [`Self::deploy_accepting`] would, and changes nothing.
    pub async fn check_deployment(
        &self,
        module: impl Into<Bytes>,
        accepted: Accepted,
    ) -> Result<Deployed, Error> {
        let path = format!("/v1/programs?check=true{}", accepted.query().replace('?', "&"));
        self.replace(Method::POST, &path, module.into()).await?.success()?.json()
    }

    /// Puts the module with this hash, which was deployed before, in force again. Without
    /// `past_tallies` that is refused if it lacks a tally that a later version added.
    pub async fn roll_back(&self, hash: &str, past_tallies: bool) -> Result<Deployed, Error> {
        self.roll_back_accepting(hash, Accepted { past_tallies, ..Accepted::default() }).await
    }

    /// The same, even if it does what is `accepted`.
    pub async fn roll_back_accepting(
        &self,
        hash: &str,
        accepted: Accepted,
    ) -> Result<Deployed, Error> {
        let path = format!("/v1/modules/{}/rollback{}", escaped(hash), accepted.query());
        self.replace(Method::POST, &path, Bytes::new()).await?.success()?.json()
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

    /// Makes a token for `hopwire join`, with which one machine can join within `lasts`.
    pub async fn invite(&self, lasts: Duration) -> Result<Invitation, Error> {
        let body = json!({"expires_in_seconds": lasts.as_secs()});
        self.command(Method::POST, "/v1/invitations", &body).await
    }

    /// Shuts out for good the machine that runs the node called `name`.
    pub async fn revoke_machine(&self, name: &str) -> Result<(), Error> {
        let path = format!("/v1/members/{}/machine", escaped(name));
        self.replace(Method::DELETE, &path, Bytes::new()).await?.success().map(drop)
    }

    /// Gives any command that is safe to repeat, until some node gives a lasting answer.
    pub async fn command<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let body = serde_json::to_vec(body).map_err(|_| Error::InvalidText("body"))?;
        self.request_patiently(method, path, body.into()).await?.success()?.json()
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

    /// Opens the cluster. After a restore, that is refused for any risk that is not `accepted`.
    pub async fn open(&self, accepted: Risks) -> Result<(), Error> {
        let mut body = json!(accepted);
        body["closed"] = false.into();
        confirmed(self.replace(Method::PUT, "/v1/closed", body.to_string().into()).await?, "closed")
    }

    /// Closes the cluster, and returns the controllers on which a transaction may still commit.
    pub async fn halt(&self) -> Result<Vec<u16>, Error> {
        #[derive(Deserialize)]
        struct Closing {
            closed: bool,
            #[serde(default)]
            unsettled: Vec<u16>,
        }
        let body = json!({"closed": true}).to_string();
        let response = self.replace(Method::PUT, "/v1/closed", body.into()).await?;
        let Closing { closed, unsettled } = response.success()?.json()?;
        closed.then_some(unsettled).ok_or_else(|| Error::Malformed("it is not `closed`".into()))
    }

    /// Finishes an upgrade to this version of the protocol, and returns the one that is then in force.
    /// No node can go back to an older build afterwards.
    pub async fn finish_upgrade(&self, protocol: u32) -> Result<u32, Error> {
        #[derive(Serialize, Deserialize)]
        struct InForce {
            protocol: u32,
        }
        let answer: InForce =
            self.command(Method::PUT, "/v1/protocol", &InForce { protocol }).await?;
        Ok(answer.protocol)
    }

    /// After a migration, the cut up to which transactions have the hashes and rules of `FORMAT` 12.
    pub async fn format12_through(&self) -> Result<Option<String>, Error> {
        let body: Value = self.fetch("/v1/eras").await?.success()?.json()?;
        Ok(body["format12_through"].as_str().map(String::from))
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

    /// Every node's health, and its replicas'.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        self.fetch("/v1/cluster").await?.success()?.json()
    }

    /// Which nodes hold each group's replicas, and which of them leads.
    pub async fn placement(&self) -> Result<Placement, Error> {
        self.fetch("/v1/placement").await?.success()?.json()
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
