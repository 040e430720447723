//! Which rows of an index a client wants.

use compact_str::CompactString;
use hopwire_model::schema::{ArgumentError, EVERY_READER, Field, Index, Kind, Type};
use hopwire_model::value::{Reader, Token};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::row::{ABOVE_ALL, Prefix, Row, STRING_BYTES_MAX, push_value};

/// The values that a client gives.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// Those of the index's first fields.
    pub is: Vec<Json>,
    /// The least of the next field.
    pub from: Option<Json>,
    /// The next field is below this.
    pub to: Option<Json>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SearchError {
    #[error(
        "too many values: the index is on {0}. `is` fixes the first, and `from` and `to` bound the next"
    )]
    TooMany(String),
    #[error("the value for \"{field}\" must be {expected}")]
    WrongType { field: CompactString, expected: String },
    #[error(
        "the value for \"{0}\" is longer than {STRING_BYTES_MAX} bytes, which is all that an index can find"
    )]
    TooLong(CompactString),
}

/// A span of rows, and the end from which to take them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub(crate) from: Vec<u8>,
    /// It is left out.
    pub(crate) to: Vec<u8>,
    pub is_descending: bool,
    /// Only objects whose ids end in `@` and this.
    pub home: Option<String>,
    pub limit: usize,
}

impl Terms {
    /// Whether `member` may read every object that these can find.
    pub fn are_confined_to(&self, member: &str, kind: &Kind, index: &Index) -> bool {
        let (Some(first), Some(Json::String(name))) = (index.fields(kind).next(), self.is.first())
        else {
            return false;
        };
        match first.r#type {
            Type::Readers => name == member || name == EVERY_READER,
            _ => name == member && kind.owner.as_ref() == Some(&first.name),
        }
    }
}

impl Search {
    /// Ascending, with no limit.
    pub fn new(kind: &Kind, index: &Index, terms: &Terms) -> Result<Self, SearchError> {
        let push = |place: usize, value: &Json, bytes: &mut Vec<u8>| {
            let field = index.fields(kind).nth(place);
            push_json(field.ok_or_else(|| SearchError::TooMany(index.on.join(", ")))?, value, bytes)
        };
        let mut from = Vec::new();
        terms.is.iter().enumerate().try_for_each(|(place, it)| push(place, it, &mut from))?;
        let mut to = from.clone();
        terms.from.iter().try_for_each(|it| push(terms.is.len(), it, &mut from))?;
        match &terms.to {
            Some(value) => push(terms.is.len(), value, &mut to)?,
            None => to.push(ABOVE_ALL),
        }
        Ok(Self { from, to, is_descending: false, home: None, limit: usize::MAX })
    }

    /// Leaves out `row`, and all that comes before it. Whatever the bytes, that only narrows the search.
    pub fn resume_after(&mut self, row: &[u8]) {
        if self.is_descending {
            self.to = row.min(&self.to).to_vec();
        } else {
            self.from = [row, &[0]].concat().max(std::mem::take(&mut self.from));
        }
    }

    pub fn finds(&self, row: &Row) -> bool {
        (&self.from[..]..&self.to[..]).contains(&row.as_bytes()) && self.is_at_home(row)
    }

    /// Whether it could find a row that begins so.
    pub(crate) fn meets(&self, Prefix(prefix): &Prefix) -> bool {
        **prefix < *self.to && (*self.from < **prefix || self.from.starts_with(prefix))
    }

    pub(crate) fn is_at_home(&self, row: &Row) -> bool {
        self.home.as_ref().is_none_or(|home| row.home() == Some(home.as_bytes()))
    }

    /// The first `limit` of `rows`, in the search's order.
    pub fn first_of(&self, rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
        let mut rows = Vec::from_iter(rows);
        // They come as a few sorted runs, which this sort merges.
        rows.sort_by(|a, b| if self.is_descending { b.cmp(a) } else { a.cmp(b) });
        rows.truncate(self.limit);
        rows
    }
}

fn push_json(field: &Field, value: &Json, bytes: &mut Vec<u8>) -> Result<(), SearchError> {
    let encoded = field.encode_key(value).map_err(|error| match error {
        ArgumentError::WrongType { expected, .. } => {
            SearchError::WrongType { field: field.name.clone(), expected }
        }
        _ => SearchError::TooLong(field.name.clone()),
    })?;
    match Reader::new(&encoded).token().unwrap_or(Token::Null) {
        Token::String(text) if text.len() > STRING_BYTES_MAX => {
            return Err(SearchError::TooLong(field.name.clone()));
        }
        token => push_value(token, bytes),
    }
    Ok(())
}
