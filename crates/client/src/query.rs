//! Asking a program's queries.

use http::Method;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::client::escaped;
use crate::{Client, Error, Response};

/// What a query said at one cut. It serializes as the API writes it, but for `id`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queried {
    /// Its result, or its refusal.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The cut. Read or ask more at it to see the same instant.
    pub at: String,
    /// The time of that cut, in RFC 3339.
    pub time: String,
}

/// How a query's program ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
pub enum Verdict {
    /// It said no, or trapped.
    Refused {
        /// The program's own code, or the name of a trap or limit.
        code: String,
        /// For people.
        message: String,
    },
    /// It returned.
    #[serde(untagged)]
    Returned {
        /// What it returned.
        result: Value,
    },
}

impl Client {
    /// Runs a query at the cut `at`, or else at one that covers everything acknowledged so far. It
    /// changes nothing and leaves no record. `arguments` is a JSON object.
    pub async fn query(
        &self,
        object: &str,
        query: &str,
        arguments: &Value,
        at: Option<&str>,
    ) -> Result<Queried, Error> {
        let at = at.map(|at| format!("?at={}", escaped(at))).unwrap_or_default();
        let path = format!("/v1/objects/{}/queries/{}{at}", escaped(object), escaped(query));
        let response =
            self.repeat(Method::POST, &path, arguments.to_string().into(), false).await?;
        match response.about(Some(object), None)? {
            refusal @ Response { status: 422, .. } => refusal.json(),
            response => response.success()?.json(),
        }
    }
}
