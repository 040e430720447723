//! The first catalog of a restored cluster.

use std::sync::Arc;

use hopwire_model::{Placement, Time};
use serde::{Deserialize, Serialize};

use super::{Catalog, CatalogVersion, EVERY_MEMBER, Program};
use crate::{Credential, QuotaSettings};

/// What a restore leaves for the operator who first opens its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unopened {
    suspends_tokens_before: Time,
}

impl Catalog {
    /// Each program comes with whether it is in force. The versions go on from `old`, so a command
    /// that was given against the old catalog changes nothing here.
    pub fn restored(
        placement: Arc<Placement>,
        old: CatalogVersion,
        programs: impl IntoIterator<Item = (Program, bool)>,
        credentials: impl IntoIterator<Item = Credential>,
        quotas: impl IntoIterator<Item = (Option<String>, QuotaSettings)>,
    ) -> Self {
        let mut catalog = Self::new(placement);
        catalog.listing.version.0 = old.0 + 1;
        for credential in credentials {
            catalog.credentials.merge(credential, catalog.listing.version);
        }
        for (program, is_in_force) in programs {
            if is_in_force { catalog.put_in_force(program) } else { catalog.keep(program) }
        }
        for (member, settings) in quotas {
            let setting = catalog.next_setting(settings);
            catalog.listing.quotas.insert(member.unwrap_or_else(|| EVERY_MEMBER.into()), setting);
        }
        catalog
    }

    /// Until the cluster is first opened, no token works that was issued before `suspends_tokens_before`.
    pub fn await_opening(&mut self, suspends_tokens_before: Time) {
        self.listing.unopened = Some(Unopened { suspends_tokens_before });
    }

    /// Whether a restore made the cluster, and nobody has opened it since.
    pub fn awaits_opening(&self) -> bool {
        self.listing.unopened.is_some()
    }

    /// Whether the token may have a revocation that the restore's sources lacked. The new founding
    /// token is the only one from time zero.
    pub fn suspends(&self, token: &Credential) -> bool {
        let before = self.listing.unopened.map_or(Time(0), |it| it.suspends_tokens_before);
        (Time(1)..before).contains(&token.issued)
    }
}
