//! Listing and setting the members' quotas.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::{Catalog, Command, QuotaSettings, Quotas};
use http::request::Parts;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::input::{self, InPath};
use super::{Api, Reply, Shared, catalog, ok, tokens};

/// Each holds on each node by itself. One that is null or left out is left to the default.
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
}

#[derive(Serialize, ToSchema)]
struct QuotaList<'a> {
    /// In force for a member with none of its own.
    default: Settings,
    /// What is set for all members.
    all: Settings,
    /// What is set for single members, by name.
    members: BTreeMap<&'a str, Settings>,
}

impl From<QuotaSettings> for Settings {
    fn from(QuotaSettings { fuel_per_second, memory_bytes, connections }: QuotaSettings) -> Self {
        let [fuel_per_second, memory_bytes, connections] =
            [fuel_per_second, memory_bytes, connections].map(|set| set.and_then(NonZeroU64::new));
        Self { fuel_per_second, memory_bytes, connections }
    }
}

impl From<Settings> for QuotaSettings {
    fn from(Settings { fuel_per_second, memory_bytes, connections }: Settings) -> Self {
        let [fuel_per_second, memory_bytes, connections] =
            [fuel_per_second, memory_bytes, connections].map(|set| set.map(NonZeroU64::get));
        Self { fuel_per_second, memory_bytes, connections }
    }
}

impl<'a> QuotaList<'a> {
    fn of(catalog: &'a Catalog) -> Self {
        let Quotas { fuel_per_second, memory_bytes, connections } = catalog.default_quotas();
        let [fuel_per_second, memory_bytes, connections] =
            [fuel_per_second, memory_bytes, connections].map(NonZeroU64::new);
        let (mut all, mut members) = (QuotaSettings::default(), BTreeMap::new());
        for (member, settings) in catalog.quota_settings() {
            match member {
                Some(member) => drop(members.insert(member, settings.into())),
                None => all = settings,
            }
        }
        let default = Settings { fuel_per_second, memory_bytes, connections };
        Self { default, all: all.into(), members }
    }
}

/// The default quotas, and all that have been set.
#[utoipa::path(
    get, path = "/v1/quotas", tag = "quotas", operation_id = "list_quotas",
    responses((status = 200, body = QuotaList, description = "Operators have no quotas")),
)]
pub async fn list(State(api): Shared) -> Reply {
    ok(&QuotaList::of(&*catalog::refreshed(&api).await?))
}

/// Replaces what is set for all members. `{}` brings back the built-in quotas.
#[utoipa::path(
    put, path = "/v1/quotas", tag = "quotas", params(input::Seen), request_body = Settings,
    responses((status = 200, body = QuotaList, description = "The directory has saved them")),
)]
pub async fn set_for_all(State(api): Shared, head: Parts, body: Body) -> Reply {
    set(&api, None, &head, body).await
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
    head: Parts,
    body: Body,
) -> Reply {
    tokens::check_names(std::slice::from_ref(&member))?;
    set(&api, Some(member), &head, body).await
}

async fn set(api: &Api, member: Option<String>, head: &Parts, body: Body) -> Reply {
    let settings: Settings =
        input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    catalog::replace(api, head, Command::SetQuotas { member, settings: settings.into() }).await?;
    ok(&QuotaList::of(&api.replica.catalog()))
}
