//! The first catalog of a restored cluster.

use std::sync::Arc;

use hopwire_model::Placement;

use super::{Catalog, CatalogVersion, EVERY_MEMBER, Program};
use crate::{Credential, QuotaSettings};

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
}
