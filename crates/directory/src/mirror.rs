//! Keeps a node's copy of the catalog up to date, fetching only the modules, credentials and
//! logged changes that it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{Digest, Moment, Split, Time};
use serde::{Deserialize, Serialize};

use crate::annexes::{Annex, Annexed};
use crate::credentials::Dated;
use crate::{Catalog, CatalogVersion, Freshness, Program};

/// A parcel is closed once it holds this much, so a long history of versions travels in several.
const PARCEL_BYTES: usize = 1 << 20;
const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What a node need not be sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Held {
    /// In order.
    programs: Vec<Digest>,
    version: CatalogVersion,
}

/// Some of the programs that a node lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    programs: Vec<Arc<Program>>,
    /// Comes with the last of them.
    rest: Option<Box<Rest>>,
    pub version: CatalogVersion,
}

type Rest = Annexed<Since>;

/// The annexes, too, have only what came after the version `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Since {
    /// Those that changed after the version `after`.
    credentials: Vec<Dated>,
    after: CatalogVersion,
}

impl Parcel {
    pub fn pack(catalog: &Catalog, held: &Held) -> Self {
        Self::pack_up_to(PARCEL_BYTES, catalog, held)
    }

    pub fn whole(catalog: &Catalog) -> Self {
        Self::pack_up_to(usize::MAX, catalog, &Held::default())
    }

    fn pack_up_to(bytes_max: usize, catalog: &Catalog, held: &Held) -> Self {
        let mut lacking =
            catalog.programs.values().filter(|p| held.programs.binary_search(&p.hash).is_err());
        let (mut programs, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max
            && let Some(program) = lacking.next()
        {
            bytes += program.module.len();
            programs.push(Arc::clone(program));
        }
        let rest = lacking.next().is_none().then(|| Rest {
            listing: catalog.listing.clone(),
            body: Since {
                credentials: catalog.credentials.changed_after(held.version),
                after: held.version,
            },
            annexes: vec![Annex::Changes(catalog.changes.made_after(held.version))],
        });
        Self { programs, rest: rest.map(Box::new), version: catalog.version() }
    }
}

#[derive(Debug)]
pub(crate) struct Mirror {
    catalog: Arc<Catalog>,
    /// The catalog's programs, and those that have arrived for its next version.
    held: BTreeMap<Digest, Arc<Program>>,
    next_fetch: Moment,
    as_of: Time,
    /// Versions that were offered and have not arrived, each with the `as_of` that it will bring.
    awaited: BTreeMap<CatalogVersion, Time>,
}

impl Mirror {
    pub fn new(catalog: Catalog, now: Moment) -> Self {
        let (held, awaited) = (catalog.programs.clone(), BTreeMap::new());
        Self { catalog: Arc::new(catalog), held, next_fetch: now, as_of: Time(0), awaited }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub fn freshness(&self) -> Freshness {
        Freshness { version: self.catalog.version(), as_of: self.as_of }
    }

    /// The latest version that this process has heard of.
    pub fn newest(&self) -> CatalogVersion {
        self.awaited.keys().next_back().copied().unwrap_or(self.catalog.version())
    }

    pub fn note(&mut self, Freshness { version, as_of }: Freshness) {
        let known = if version > self.catalog.version() {
            self.awaited.entry(version).or_default()
        } else {
            &mut self.as_of
        };
        *known = as_of.max(*known);
    }

    /// If it is time to fetch from a replica that has `offered`: what not to send.
    pub fn begin_fetch(&mut self, offered: CatalogVersion, now: Moment) -> Option<Held> {
        (offered > self.catalog.version() && now >= self.next_fetch).then(|| {
            self.next_fetch = now + FETCH_AGAIN_AFTER;
            self.held()
        })
    }

    pub fn held(&self) -> Held {
        Held { programs: self.held.keys().copied().collect(), version: self.catalog.version() }
    }

    /// For another node, if its copy is older. That says nothing of how fresh either is.
    pub fn lend(&self, held: &Held) -> Option<Parcel> {
        (held.version < self.catalog.version()).then(|| Parcel::pack(&self.catalog, held))
    }

    /// Says whether that was news.
    pub fn learn(&mut self, split: Split) -> bool {
        let map = self.catalog.placement();
        map.is_being_born(split.child)
            && !map.has_keys(split.child)
            && Arc::make_mut(&mut self.catalog).learn(split)
    }

    /// Says whether the catalog changed.
    pub fn unpack(&mut self, parcel: Parcel, now: Moment) -> bool {
        let held_before = self.held.len();
        self.held.extend(parcel.programs.into_iter().map(|program| (program.hash, program)));
        if self.held.len() > held_before {
            self.next_fetch = now;
        }
        // The parcel may have been packed for an earlier process in this seat, which held more.
        let version = self.catalog.version();
        let is_whole = |rest: &Rest| {
            rest.body.after <= version
                && rest.listing.deployed.iter().all(|h| self.held.contains_key(h))
        };
        let newer = parcel.rest.map(|rest| *rest).filter(|rest| rest.listing.version > version);
        let Some(Rest { listing, body, annexes }) = newer.filter(is_whole) else {
            return false;
        };
        self.next_fetch = now;
        let arrived = self.awaited.extract_if(..=listing.version, |_, _| true);
        self.as_of = arrived.map(|(_, as_of)| as_of).fold(self.as_of, Time::max);
        let mut credentials = self.catalog.credentials.clone();
        credentials.adopt(body.credentials);
        let mut changes = self.catalog.changes.clone();
        changes.adopt(Annex::changes_in(annexes), version);
        let programs = listing.deployed.iter().map(|hash| (*hash, Arc::clone(&self.held[hash])));
        let mut catalog = Catalog { programs: programs.collect(), listing, credentials, changes };
        self.catalog.placement().learned().for_each(|split| _ = catalog.learn(split));
        self.catalog = Arc::new(catalog);
        true
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::encode;
    use hopwire_model::schema::Schema;

    use super::*;
    use crate::Credential;
    use crate::command::Change;
    use crate::credentials::tests::credential;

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
        let (mut catalog, mut mirror) = (Catalog::example(), Mirror::new(Catalog::example(), NOW));
        (0..5).for_each(|fill| deploy(&mut catalog, fill));
        assert_eq!(catch_up(&mut mirror, &catalog), [2, 2, 1]);
        assert_eq!(catch_up(&mut mirror, &catalog), [0; 0]);
        deploy(&mut catalog, 5);
        assert_eq!(catch_up(&mut mirror, &catalog), [1]);
    }

    #[test]
    fn a_parcel_packed_for_someone_who_held_more_is_not_adopted() {
        let (mut catalog, mut mirror) = (Catalog::example(), Mirror::new(Catalog::example(), NOW));
        deploy(&mut catalog, 0);
        let held = Held { programs: vec![Digest::of(&[0])], version: CatalogVersion(0) };
        assert!(!mirror.unpack(Parcel::pack(&catalog, &held), NOW));
        assert_eq!(catch_up(&mut mirror, &catalog), [1]);
    }

    #[test]
    fn a_revocation_travels_alone_and_only_to_a_node_that_has_the_rest() {
        let (mut catalog, mut mirror) = (Catalog::example(), Mirror::new(Catalog::example(), NOW));
        catalog.record((0..4_000).map(|firm| credential(&firm.to_string())).collect()).unwrap();
        catch_up(&mut mirror, &catalog);
        catalog.record(vec![Credential { revoked: true, ..credential("7") }]).unwrap();
        let parcel = Parcel::pack(&catalog, &mirror.begin_fetch(catalog.version(), NOW).unwrap());
        assert!(encode(&parcel).len() < encode(&catalog.listing).len() + 80);
        assert!(!Mirror::new(Catalog::example(), NOW).unpack(parcel.clone(), NOW));
        assert!(mirror.unpack(parcel, NOW) && **mirror.catalog() == catalog);
    }

    #[test]
    fn a_copy_is_only_as_fresh_as_the_latest_word_about_a_version_that_it_has() {
        let (mut catalog, mut mirror) = (Catalog::example(), Mirror::new(Catalog::example(), NOW));
        let offer =
            |version, as_of| Freshness { version: CatalogVersion(version), as_of: Time(as_of) };
        mirror.note(offer(0, 10));
        mirror.note(offer(1, 20));
        mirror.note(offer(2, 30));
        assert_eq!((mirror.freshness(), mirror.newest()), (offer(0, 10), CatalogVersion(2)));
        deploy(&mut catalog, 0);
        catch_up(&mut mirror, &catalog);
        assert_eq!((mirror.freshness(), mirror.newest()), (offer(1, 20), CatalogVersion(2)));
    }
}
