//! Guessing what a program will read, when it works through a long list and has not said so.
//!
//! Hop by hop, a list of 10,000 would take minutes. As with `prefetch`, a wrong guess changes no
//! verdict.

use hopwire_model::ObjectId;
use hopwire_model::value::{Reader, Token};

/// A shorter list is left to hops.
const LIST_LENGTH_MIN: usize = 256;

/// The ids in the first long list among `values` that has `wanted`, from there to the list's end.
pub(crate) fn rest_of_list(values: &[u8], wanted: &ObjectId) -> Option<Vec<ObjectId>> {
    let mut reader = (values.len() >= LIST_LENGTH_MIN).then(|| Reader::new(values))?;
    loop {
        let Token::Array { length: length @ LIST_LENGTH_MIN.. } = reader.token()? else { continue };
        let elements = std::iter::from_fn(|| reader.token()).take(length);
        let rest = elements.skip_while(|element| *element != Token::String(wanted.as_str()));
        let ids = Vec::from_iter(rest.filter_map(|element| match element {
            Token::String(id) => id.parse().ok(),
            _ => None,
        }));
        if !ids.is_empty() {
            return Some(ids);
        }
    }
}
