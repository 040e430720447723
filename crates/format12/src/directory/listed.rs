//! A catalog in the terms of a backup.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopwire_backup::{Era, Hash, Program, Quota, Token};
use hopwire_model::LoggedChange;

use super::catalog::{Catalog, Credential};
use super::format16::{Additions, Sixteen};
use crate::disk::Format;
use crate::encoding::decode;

/// What a [`hopwire_backup::Catalog`] has, less the settings, which only `cluster.toml` keeps.
#[derive(Clone, Default)]
pub struct Listed {
    pub version: u64,
    pub programs: Vec<Program>,
    pub modules: BTreeMap<Hash, Bytes>,
    pub tokens: Vec<Token>,
    pub quotas: Vec<Quota>,
    pub eras: Vec<Era>,
    pub changes: Vec<LoggedChange>,
}

impl Listed {
    pub(crate) fn cached(bytes: &[u8], format: Format) -> Option<Self> {
        match format {
            Format::Twelve => decode::<Catalog<()>>(bytes).map(Self::of),
            Format::Sixteen => decode::<Catalog<Sixteen>>(bytes).map(Self::of),
        }
    }

    pub(super) fn of<A: Additions>(Catalog { listing, programs, credentials }: Catalog<A>) -> Self {
        let listed = programs.values().map(|program| {
            let current = listing.current.get(&program.schema.name);
            Program {
                name: program.schema.name.clone(),
                hash: program.hash.into(),
                in_force: current
                    .is_some_and(|it| it.value == program.hash && !listing.withholds(it)),
            }
        });
        let token = |(Credential { hash, caller, issued, expires, revoked }, _)| Token {
            hash: hash.into(),
            role: caller.role,
            name: caller.name.into(),
            issued: issued.0,
            expires: expires.0,
            revoked,
            attributes: None,
        };
        let quotas = listing.quotas.iter().map(|(member, setting)| {
            let [fuel_per_second, memory_bytes, connections] = setting.value;
            let member = (!member.is_empty()).then(|| member.clone());
            Quota { member, fuel_per_second, memory_bytes, connections, storage_bytes: None }
        });
        Self {
            version: listing.version,
            programs: listed.collect(),
            modules: programs.values().map(|it| (it.hash.into(), it.module.clone())).collect(),
            tokens: credentials.into_values().map(token).collect(),
            quotas: quotas.collect(),
            eras: listing.additions.eras(),
            changes: Vec::new(),
        }
    }
}
