//! Which rows an object has in an index.

use compact_str::CompactString;
use hopwire_model::encoding::encode;
use hopwire_model::schema::{Field, Index, Kind, Type};
use hopwire_model::value::{Reader, Token};
use hopwire_model::{Digest, ObjectId};
use serde::Serialize;

use crate::row::{Row, push_value};

/// An index, by the positions of its fields. A deployment that leaves this alone rebuilds nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Definition {
    /// The same on every node.
    pub id: Digest,
    pub kind: CompactString,
    /// Whether it begins with the owner or the readers.
    pub(crate) is_by_member: bool,
    on: Vec<Column>,
    /// Each with the encoding of the value that it must have.
    only: Vec<(Column, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Column {
    /// Among the plain fields.
    position: usize,
    /// Encoded, for an object that was written before the field was added.
    default: Vec<u8>,
}

impl Definition {
    /// `None` for an index that no deployment would have admitted.
    pub fn of(kind: &Kind, index: &Index) -> Option<Self> {
        let on: Vec<_> = index.on.iter().map(|it| Column::of(kind, it)).collect::<Option<_>>()?;
        let only = index.only.iter().map(|condition| {
            Some((Column::of(kind, &condition.field)?, condition.encode(kind).ok()?))
        });
        let only: Vec<_> = only.collect::<Option<_>>()?;
        let id = Digest::of(&encode(&(&kind.name, &on, &only)));
        let first = index.fields(kind).next();
        let is_by_member = first.is_some_and(|field| names_members(kind, field));
        Some(Self { id, kind: kind.name.clone(), is_by_member, on, only })
    }

    /// The positions of the fields that it sorts by. A row has one place in all indexes that share them.
    pub fn order(&self) -> Vec<usize> {
        self.on.iter().map(|column| column.position).collect()
    }

    /// In order. An index on the readers has one for each, and any other has one at most.
    pub fn rows(&self, object: &ObjectId, plain: &[u8]) -> Vec<Row> {
        let holds = |(column, wanted): &(Column, Vec<u8>)| {
            column.values(plain).any(|value| Some(value) == Reader::new(wanted).token())
        };
        let mut rows = Vec::new();
        if self.only.iter().all(holds) {
            complete(&mut Vec::with_capacity(64), &self.on, plain, &mut |values| {
                rows.push(Row::new(values.to_vec(), object));
            });
        }
        rows.sort_unstable();
        rows.dedup();
        rows
    }
}

/// Gives `found` each way in which `columns` continue `values`.
fn complete(values: &mut Vec<u8>, columns: &[Column], plain: &[u8], found: &mut dyn FnMut(&[u8])) {
    let Some((first, rest)) = columns.split_first() else { return found(values) };
    let length = values.len();
    for value in first.values(plain) {
        push_value(value, values);
        complete(values, rest, plain, found);
        values.truncate(length);
    }
}

impl Column {
    fn of(kind: &Kind, name: &str) -> Option<Self> {
        let (position, field) = kind.plain_fields().enumerate().find(|(_, it)| it.name == name)?;
        let mut default = Vec::new();
        if field.encode(None, &mut default).is_err() && field.r#type != Type::Readers {
            Token::Null.write(&mut default);
        }
        Some(Self { position, default })
    }

    fn values<'a>(&'a self, plain: &'a [u8]) -> impl Iterator<Item = Token<'a>> {
        scalars(field_at(plain, self.position).unwrap_or(Reader::new(&self.default)))
    }
}

/// Whether `field` is the owner or the readers.
pub(crate) fn names_members(kind: &Kind, field: &Field) -> bool {
    field.r#type == Type::Readers || kind.owner.as_ref() == Some(&field.name)
}

/// `None` if the object was written without that field.
pub(crate) fn field_at(plain: &[u8], position: usize) -> Option<Reader<'_>> {
    let mut fields = Reader::new(plain);
    Some(std::iter::from_fn(|| fields.value()).nth(position)?.reader())
}

/// A single value, or else each name in a list of readers.
pub(crate) fn scalars(mut value: Reader) -> impl Iterator<Item = Token> {
    std::iter::from_fn(move || value.token()).filter(|it| !matches!(it, Token::Array { .. }))
}
