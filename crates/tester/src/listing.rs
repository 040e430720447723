//! The step `list`, which reads an index with the rows and searches that nodes use.

use hopwire_indexer::{Definition, Search, SearchError, Terms};
use hopwire_model::ObjectId;
use hopwire_model::schema::{Index, Kind};

use crate::stage::Stage;
use crate::words::parse_value;

#[derive(Debug, Default)]
pub(crate) struct Listing {
    pub terms: Terms,
    is_descending: bool,
}

impl Listing {
    /// `words` are those that follow the index's name in `hopwire list`.
    pub fn parse(words: &[&str]) -> Result<Self, String> {
        let (mut listing, mut words) = (Self::default(), words.iter().copied());
        while let Some(word) = words.next() {
            let mut bound = || words.next().map(parse_value).ok_or(format!("{word} needs a value"));
            match word {
                "--from" => listing.terms.from = Some(bound()?),
                "--to" => listing.terms.to = Some(bound()?),
                "--desc" => listing.is_descending = true,
                _ if word.starts_with("--") => {
                    return Err(format!("write --from VALUE, --to VALUE or --desc, not {word}"));
                }
                _ => listing.terms.is.push(parse_value(word)),
            }
        }
        Ok(listing)
    }

    pub fn find(
        &self,
        kind: &Kind,
        index: &Index,
        stage: &Stage,
    ) -> Result<Vec<ObjectId>, SearchError> {
        let definition = Definition::of(kind, index).expect("the module was inspected");
        let mut search = Search::new(kind, index, &self.terms)?;
        search.is_descending = self.is_descending;
        let rows =
            stage.living(&kind.name).flat_map(|(id, state)| definition.rows(id, &state.plain));
        let found = search.first_of(rows.filter(|row| search.finds(row)));
        Ok(found.iter().filter_map(|row| row.object(&kind.name)).collect())
    }
}
