//! Keeps a node's copy of the catalog up to date, fetching only the modules that it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{Digest, Moment};
use serde::{Deserialize, Serialize};

use crate::catalog::Listing;
use crate::{Catalog, CatalogVersion, Program};

/// A parcel is closed once it holds this much, so a long history of versions travels in several.
const PARCEL_BYTES: usize = 1 << 20;
const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Some of the programs that a node lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    programs: Vec<Arc<Program>>,
    /// Comes with the last of them.
    listing: Option<Listing>,
    pub version: CatalogVersion,
}

impl Parcel {
    /// `held` is in order.
    pub fn pack(catalog: &Catalog, held: &[Digest]) -> Self {
        let mut lacking =
            catalog.programs.values().filter(|p| held.binary_search(&p.hash).is_err());
        let (mut programs, mut bytes) = (Vec::new(), 0);
        while bytes < PARCEL_BYTES
            && let Some(program) = lacking.next()
        {
            bytes += program.module.len();
            programs.push(Arc::clone(program));
        }
        let listing = lacking.next().is_none().then(|| catalog.listing.clone());
        Self { programs, listing, version: catalog.version() }
    }
}

#[derive(Debug)]
pub(crate) struct Mirror {
    catalog: Arc<Catalog>,
    /// The catalog's programs, and those that have arrived for its next version.
    held: BTreeMap<Digest, Arc<Program>>,
    next_fetch: Moment,
}

impl Mirror {
    pub fn new(catalog: Catalog, now: Moment) -> Self {
        Self { held: catalog.programs.clone(), catalog: Arc::new(catalog), next_fetch: now }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// If it is time to fetch from a replica that has `offered`: the programs not to send.
    pub fn begin_fetch(&mut self, offered: CatalogVersion, now: Moment) -> Option<Vec<Digest>> {
        (offered > self.catalog.version() && now >= self.next_fetch).then(|| {
            self.next_fetch = now + FETCH_AGAIN_AFTER;
            self.held.keys().copied().collect()
        })
    }

    /// Says whether the catalog changed.
    pub fn unpack(&mut self, parcel: Parcel, now: Moment) -> bool {
        let held_before = self.held.len();
        self.held.extend(parcel.programs.into_iter().map(|program| (program.hash, program)));
        if self.held.len() > held_before {
            self.next_fetch = now;
        }
        // The parcel may have been packed for an earlier process in this seat, which held more.
        let is_whole =
            |listing: &Listing| listing.deployed.iter().all(|h| self.held.contains_key(h));
        let newer = parcel.listing.filter(|listing| listing.version > self.catalog.version());
        let Some(listing) = newer.filter(is_whole) else { return false };
        self.next_fetch = now;
        let programs = listing.deployed.iter().map(|hash| (*hash, Arc::clone(&self.held[hash])));
        self.catalog = Arc::new(Catalog { programs: programs.collect(), listing });
        true
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::schema::Schema;

    use super::*;
    use crate::command::Change;

    const NOW: Moment = Moment(0);

    fn deploy(catalog: &mut Catalog, fill: u8) {
        let module = vec![fill; PARCEL_BYTES / 2].into();
        let program = Program { hash: Digest::of(&[fill]), schema: Schema::default(), module };
        catalog.apply(Change::Deploy(program), catalog.version()).unwrap();
    }

    /// The number of programs in each parcel that it took.
    fn catch_up(mirror: &mut Mirror, catalog: &Catalog) -> Vec<usize> {
        let mut sizes = Vec::new();
        while let Some(held) = mirror.begin_fetch(catalog.version(), NOW) {
            let parcel = Parcel::pack(catalog, &held);
            sizes.push(parcel.programs.len());
            mirror.unpack(parcel, NOW);
        }
        assert!(**mirror.catalog() == *catalog);
        sizes
    }

    #[test]
    fn each_module_travels_once_and_parcels_stay_small() {
        let (mut catalog, mut mirror) = (Catalog::default(), Mirror::new(Catalog::default(), NOW));
        (0..5).for_each(|fill| deploy(&mut catalog, fill));
        assert_eq!(catch_up(&mut mirror, &catalog), [2, 2, 1]);
        assert_eq!(catch_up(&mut mirror, &catalog), [0; 0]);
        deploy(&mut catalog, 5);
        assert_eq!(catch_up(&mut mirror, &catalog), [1]);
    }

    #[test]
    fn a_parcel_packed_for_someone_who_held_more_is_not_adopted() {
        let (mut catalog, mut mirror) = (Catalog::default(), Mirror::new(Catalog::default(), NOW));
        deploy(&mut catalog, 0);
        assert!(!mirror.unpack(Parcel::pack(&catalog, &[Digest::of(&[0])]), NOW));
        assert_eq!(catch_up(&mut mirror, &catalog), [1]);
    }
}
