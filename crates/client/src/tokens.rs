//! Issuing, listing and ending tokens.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::client::escaped;
use crate::{Client, Error};

/// What a cluster knows of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// Names the token, and is no secret.
    pub id: String,
    /// `operator`, `auditor` or `member`.
    pub role: String,
    /// Whom it stands for.
    pub name: String,
    /// `valid`, `expired` or `revoked`.
    pub state: String,
    /// In RFC 3339. `None` for the token that the cluster was founded with.
    pub issued: Option<String>,
    /// In RFC 3339. `None` for never.
    pub expires: Option<String>,
    /// Its scopes. `None` if it may do all that its role allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub may: Option<Vec<String>>,
    /// Who holds it, if that was said.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// The id of the scoped token that issued it, and with which it ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<String>,
}

/// What new tokens are to be like, besides their role and their names.
#[derive(Clone, Debug, Default)]
pub struct TokenOptions {
    /// Without one they never expire, or expire with the scoped token that issues them.
    pub lifetime: Option<Duration>,
    /// Their scopes, such as `send:account.accrue` or `read`. `None` allows all that their role does.
    pub may: Option<Vec<String>>,
    /// The person or system that will hold them, by an opaque id.
    pub subject: Option<String>,
}

/// A new token. Its secret cannot be asked for again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Issued {
    /// The secret.
    pub token: String,
    /// The rest.
    #[serde(flatten)]
    pub about: Token,
}

#[derive(Deserialize)]
struct Listed<T> {
    tokens: Vec<T>,
}

impl Client {
    /// Makes a token for each name. `role` is `operator`, `auditor` or `member`.
    pub async fn issue_tokens(
        &self,
        role: &str,
        names: &[impl AsRef<str>],
        lifetime: Option<Duration>,
    ) -> Result<Vec<Issued>, Error> {
        self.issue_tokens_with(role, names, &TokenOptions { lifetime, ..Default::default() }).await
    }

    /// The same, for tokens that may have scopes or a subject.
    pub async fn issue_tokens_with(
        &self,
        role: &str,
        names: &[impl AsRef<str>],
        TokenOptions { lifetime, may, subject }: &TokenOptions,
    ) -> Result<Vec<Issued>, Error> {
        let names: Vec<&str> = names.iter().map(AsRef::as_ref).collect();
        let seconds = lifetime.map(|lifetime| lifetime.as_secs());
        let mut body = json!({"role": role, "names": names, "expires_in_seconds": seconds});
        // A node from before scopes refuses a request that has either field, even as null.
        may.iter().for_each(|may| body["may"] = json!(may));
        subject.iter().for_each(|subject| body["subject"] = json!(subject));
        let body = body.to_string();
        let response = self.request_patiently(Method::POST, "/v1/tokens", body.into()).await?;
        Ok(response.success()?.json::<Listed<_>>()?.tokens)
    }

    /// Every token that was ever issued, oldest first. A scoped token gets itself and those that it issued.
    pub async fn tokens(&self) -> Result<Vec<Token>, Error> {
        Ok(self.fetch("/v1/tokens").await?.success()?.json::<Listed<_>>()?.tokens)
    }

    /// Makes a token expire after `grace`, unless it would anyway.
    pub async fn expire_token(&self, id: &str, grace: Duration) -> Result<Token, Error> {
        let path = format!("/v1/tokens/{}/expiry", escaped(id));
        let body = json!({"expires_in_seconds": grace.as_secs()}).to_string();
        self.request_patiently(Method::PUT, &path, body.into()).await?.success()?.json()
    }

    /// Revokes a token for good. Ten seconds later no node accepts it.
    pub async fn revoke_token(&self, id: &str) -> Result<Token, Error> {
        let path = format!("/v1/tokens/{}", escaped(id));
        self.request_patiently(Method::DELETE, &path, Bytes::new()).await?.success()?.json()
    }
}

impl fmt::Debug for Issued {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Issued").field("about", &self.about).finish_non_exhaustive()
    }
}
