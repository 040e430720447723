//! What operators do with members' quotas.

use std::collections::BTreeMap;

use http::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::client::escaped;
use crate::{Client, Error};

/// How much a member may use: of each node, but for storage. `None` leaves a quota to the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// For its programs, and for the bytes that they send on and store.
    pub fuel_per_second: Option<u64>,
    /// For its open requests, and the answers that it has not read.
    pub memory_bytes: Option<u64>,
    /// Open at once.
    pub connections: Option<u64>,
    /// For all that it has ever added to the history, in the whole cluster.
    pub storage_bytes: Option<u64>,
}

/// All of a cluster's quotas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaList {
    /// In force for a member with none of its own.
    pub default: Quotas,
    /// What is set for all members.
    pub all: Quotas,
    /// What is set for single members, by name.
    pub members: BTreeMap<String, Quotas>,
    /// What each member had stored a few seconds ago, by name.
    pub stored_bytes: BTreeMap<String, u64>,
}

/// A member that has used most of its storage quota, or all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortOfStorage {
    /// Its name.
    pub member: String,
    /// A few seconds ago.
    pub stored_bytes: u64,
    /// Its new transactions are refused once it has stored this much.
    pub quota_bytes: u64,
}

impl Client {
    /// The default quotas, and all that have been set.
    pub async fn quotas(&self) -> Result<QuotaList, Error> {
        self.fetch("/v1/quotas").await?.success()?.json()
    }

    /// Replaces what is set for one member, or with `None` for all.
    pub async fn set_quotas(
        &self,
        member: Option<&str>,
        quotas: Quotas,
    ) -> Result<QuotaList, Error> {
        let path =
            member.map_or("/v1/quotas".into(), |name| format!("/v1/quotas/{}", escaped(name)));
        let body = json!(quotas).to_string();
        self.replace(Method::PUT, &path, body.into()).await?.success()?.json()
    }
}
