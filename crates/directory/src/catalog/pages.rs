//! A catalog for a new machine, with its modules in pages. All of them would not fit in one answer.

use hopwire_model::Digest;

use super::Catalog;

/// A page is closed once its modules take this much.
const PAGE_BYTES: usize = 4 << 20;

impl Catalog {
    /// The first page has all the rest of the catalog. A later one has only the programs `from` that hash on.
    pub fn page(&self, from: Option<Digest>) -> Self {
        let mut page = match from {
            None => self.without_programs(),
            Some(_) => Self::new(self.placement().clone()).founded_at(self.protocol().in_force),
        };
        let mut bytes = 0;
        for (&hash, program) in self.programs.range(from.unwrap_or_default()..) {
            page.programs.insert(hash, program.clone());
            bytes += program.module.len();
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        page
    }

    /// Where its next page begins. It is of no other use until there is none.
    pub fn first_lacked_program(&self) -> Option<Digest> {
        self.listing.deployed.iter().copied().find(|hash| !self.programs.contains_key(hash))
    }

    /// Leaves out those that were deployed after this catalog was made.
    pub fn take_programs_of(&mut self, page: &Self) {
        let named = page.programs.iter().filter(|(hash, _)| self.listing.deployed.contains(hash));
        self.programs.extend(named.map(|(&hash, program)| (hash, program.clone())));
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::{decode, encode};
    use hopwire_model::schema::Schema;

    use super::*;
    use crate::Program;

    #[test]
    fn small_pages_add_up_to_the_catalog_of_the_first_whatever_is_deployed_meanwhile() {
        let deploy = |catalog: &mut Catalog, fill: u8| {
            let (hash, module) = (Digest::of(&[fill]), vec![fill; PAGE_BYTES / 4].into());
            catalog.put_in_force(Program { hash, schema: Schema::default(), module });
        };
        let sent = |page: Catalog| {
            let bytes = encode(&page);
            assert!(bytes.len() < PAGE_BYTES + 2_000);
            decode::<Catalog>(&bytes).unwrap()
        };
        let mut catalog = Catalog::example();
        (0..14).for_each(|fill| deploy(&mut catalog, fill));
        let (first, mut gathered) = (catalog.clone(), sent(catalog.page(None)));
        (14..20).for_each(|fill| deploy(&mut catalog, fill));
        while let Some(lacked) = gathered.first_lacked_program() {
            gathered.take_programs_of(&sent(catalog.page(Some(lacked))));
        }
        assert!(gathered == first);
    }
}
