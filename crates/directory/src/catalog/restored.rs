//! The first catalog of a restored cluster.

use std::sync::Arc;

use super::{Catalog, CatalogVersion, EVERY_MEMBER, Program, VERSIONS_SKIPPED_A_TERM};
use crate::{Credential, QuotaSettings};

impl Catalog {
    /// Each program comes with whether it is in force. The versions go on from `old`, so a command
    /// that was given against the old catalog changes nothing here.
    pub fn restored(
        old: CatalogVersion,
        programs: impl IntoIterator<Item = (Program, bool)>,
        credentials: impl IntoIterator<Item = Credential>,
        quotas: impl IntoIterator<Item = (Option<String>, QuotaSettings)>,
    ) -> Self {
        let mut catalog = Self::default();
        // A higher one would say that this directory has accepted a loss.
        catalog.listing.version.0 = old.0 % VERSIONS_SKIPPED_A_TERM + 1;
        for credential in credentials {
            catalog.credentials.merge(credential, catalog.listing.version);
        }
        for (program, is_in_force) in programs {
            if is_in_force {
                let setting = catalog.next_setting(program.hash);
                catalog.put_in_force(program.schema.name.to_string(), setting, Arc::new(program));
            } else {
                catalog.listing.deployed.insert(program.hash);
                catalog.programs.insert(program.hash, Arc::new(program));
            }
        }
        for (member, settings) in quotas {
            let setting = catalog.next_setting(settings);
            catalog.listing.quotas.insert(member.unwrap_or_else(|| EVERY_MEMBER.into()), setting);
        }
        catalog
    }
}
