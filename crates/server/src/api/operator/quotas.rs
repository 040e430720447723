//! Listing and setting the members' quotas.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::{Catalog, Command, QuotaSettings, Quotas};
use hopwire_model::StoredBytes;
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{catalog, tokens};
use crate::api::input::{self, InPath};
use crate::api::{Api, Reply, Shared, ok};

/// An operator is warned of a member that has used this much of its storage quota.
const WARNING_PERCENT: u128 = 90;

/// All but storage hold on each node by itself. One that is null or left out is left to the default.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Settings {
    /// For programs, and for the bytes that they send on and store.
    #[schema(value_type = Option<u64>, minimum = 1)]
    fuel_per_second: Option<NonZeroU64>,
    /// For open requests, and answers that have not been read.
    #[schema(value_type = Option<u64>, minimum = 1)]
    memory_bytes: Option<NonZeroU64>,
    #[schema(value_type = Option<u64>, minimum = 1)]
    connections: Option<NonZeroU64>,
    /// For all that a member has ever added to the history, in the whole cluster. None is built in.
    #[schema(value_type = Option<u64>, minimum = 1)]
    storage_bytes: Option<NonZeroU64>,
}

/// A member that has used most of its storage quota, or all of it.
#[derive(Serialize, ToSchema)]
pub struct ShortOfStorage {
    member: String,
    pub stored_bytes: u64,
    pub quota_bytes: u64,
}

#[derive(Serialize, ToSchema)]
struct QuotaList<'a> {
    /// In force for a member with none of its own.
    default: Settings,
    /// What is set for all members.
    all: Settings,
    /// What is set for single members, by name.
    members: BTreeMap<&'a str, Settings>,
    /// What each member had stored a few seconds ago, by name.
    stored_bytes: BTreeMap<&'a str, u64>,
}

impl From<QuotaSettings> for Settings {
    fn from(set: QuotaSettings) -> Self {
        let [fuel_per_second, memory_bytes, connections, storage_bytes] =
            [set.fuel_per_second, set.memory_bytes, set.connections, set.storage_bytes]
                .map(|it| it.and_then(NonZeroU64::new));
        Self { fuel_per_second, memory_bytes, connections, storage_bytes }
    }
}

impl From<Settings> for QuotaSettings {
    fn from(set: Settings) -> Self {
        let [fuel_per_second, memory_bytes, connections, storage_bytes] =
            [set.fuel_per_second, set.memory_bytes, set.connections, set.storage_bytes]
                .map(|it| it.map(NonZeroU64::get));
        Self { fuel_per_second, memory_bytes, connections, storage_bytes }
    }
}

impl ShortOfStorage {
    pub fn all(catalog: &Catalog, stored: &StoredBytes) -> Vec<Self> {
        let short = stored.iter().filter_map(|(member, stored_bytes)| {
            let quota_bytes = catalog.quotas(member).storage_bytes?;
            (100 * u128::from(stored_bytes) >= WARNING_PERCENT * u128::from(quota_bytes))
                .then(|| Self { member: member.into(), stored_bytes, quota_bytes })
        });
        short.collect()
    }
}

impl<'a> QuotaList<'a> {
    fn of(catalog: &'a Catalog, stored: &'a StoredBytes) -> Self {
        let Quotas { fuel_per_second, memory_bytes, connections, storage_bytes } =
            catalog.default_quotas();
        let [fuel_per_second, memory_bytes, connections] =
            [fuel_per_second, memory_bytes, connections].map(Some);
        let (mut all, mut members) = (QuotaSettings::default(), BTreeMap::new());
        for (member, settings) in catalog.quota_settings() {
            match member {
                Some(member) => drop(members.insert(member, settings.into())),
                None => all = settings,
            }
        }
        let default = QuotaSettings { fuel_per_second, memory_bytes, connections, storage_bytes };
        Self {
            default: default.into(),
            all: all.into(),
            members,
            stored_bytes: stored.iter().collect(),
        }
    }
}

/// The default quotas, all that have been set, and what each member has stored.
#[utoipa::path(
    get, path = "/v1/quotas", tag = "quotas", operation_id = "list_quotas",
    responses((status = 200, body = QuotaList, description = "Operators have no quotas")),
)]
pub async fn list(State(api): Shared) -> Reply {
    ok(&QuotaList::of(&*catalog::refreshed(&api).await?, &api.node.stored()))
}

/// Replaces what is set for all members. `{}` brings back the built-in quotas.
#[utoipa::path(
    put, path = "/v1/quotas", tag = "quotas", params(input::Seen), request_body = Settings,
    responses((status = 200, body = QuotaList, description = "The directory has saved them")),
)]
pub async fn set_for_all(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    set(&api, None, &headers, body).await
}

/// Replaces what is set for one member. `{}` leaves it with the defaults.
#[utoipa::path(
    put, path = "/v1/quotas/{member}", tag = "quotas",
    params(("member" = String, Path, example = "acme"), input::Seen), request_body = Settings,
    responses((status = 200, body = QuotaList, description = "The directory has saved them")),
)]
pub async fn set_for_one(
    State(api): Shared,
    InPath(member): InPath<String>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    tokens::check_names(std::slice::from_ref(&member))?;
    set(&api, Some(member), &headers, body).await
}

async fn set(api: &Api, member: Option<String>, headers: &HeaderMap, body: Body) -> Reply {
    let settings: Settings =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    catalog::replace(api, headers, Command::SetQuotas { member, settings: settings.into() })
        .await?;
    ok(&QuotaList::of(&api.node.catalog(), &api.node.stored()))
}
