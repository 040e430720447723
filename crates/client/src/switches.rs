//! What operators can switch off for a whole cluster.

use std::collections::BTreeMap;

use http::Method;
use serde_json::json;

use crate::client::escaped;
use crate::{Client, Error};

impl Client {
    /// Whether each switch is on, by name.
    pub async fn switches(&self) -> Result<BTreeMap<String, bool>, Error> {
        self.fetch("/v1/switches").await?.success()?.json()
    }

    /// Turns one on or off, such as `leases`, and returns them all.
    pub async fn set_switch(&self, name: &str, on: bool) -> Result<BTreeMap<String, bool>, Error> {
        let (path, body) = (format!("/v1/switches/{}", escaped(name)), json!({ "on": on }));
        self.replace(Method::PUT, &path, body.to_string().into()).await?.success()?.json()
    }
}
