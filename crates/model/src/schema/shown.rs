//! Writes a value as JSON by its type, straight from its encoding.

use std::cell::RefCell;

use serde::ser::{SerializeMap, SerializeSeq};
use serde::{Serialize, Serializer};

use super::{Type, scalars};
use crate::value::{Encoded, Reader, Token};

/// A value that is not of its type, or has none, is shown as it is encoded.
#[derive(Clone, Copy)]
pub struct Shown<'a> {
    r#type: Option<&'a Type>,
    value: Encoded<'a>,
}

impl<'a> Shown<'a> {
    pub fn new(r#type: Option<&'a Type>, value: Encoded<'a>) -> Self {
        Self { r#type, value }
    }

    pub fn r#type(self) -> Option<&'a Type> {
        self.r#type
    }
}

impl Serialize for Shown<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self.r#type.filter(|it| needs_type(it) && it.admits(&mut self.value.reader())) {
            Some(r#type) => Next(r#type, &RefCell::new(self.value.reader())).serialize(out),
            None => self.value.serialize(out),
        }
    }
}

/// Whether its JSON is not simply its encoding.
fn needs_type(r#type: &Type) -> bool {
    match r#type {
        Type::Time | Type::Map(_) | Type::Record(_) => true,
        Type::Optional(inner) | Type::Array(inner) => needs_type(inner),
        _ => false,
    }
}

/// Writes the value that comes next, which the type admits.
struct Next<'a, 'bytes>(&'a Type, &'a RefCell<Reader<'bytes>>);

impl Serialize for Next<'_, '_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self(r#type, reader) = *self;
        if !needs_type(r#type) {
            return reader.borrow_mut().value().serialize(out);
        }
        let token = reader.borrow_mut().token();
        match (r#type.required(), token) {
            (Type::Time, Some(Token::Integer(time))) => scalars::spell_time(time).serialize(out),
            (Type::Array(element), Some(Token::Array { length })) => {
                let mut array = out.serialize_seq(Some(length))?;
                (0..length).try_for_each(|_| array.serialize_element(&Next(element, reader)))?;
                array.end()
            }
            (Type::Map(element), Some(Token::Array { length })) => {
                let mut map = out.serialize_map(Some(length / 2))?;
                for _ in 0..length / 2 {
                    let key = reader.borrow_mut().value().expect("the type admits it");
                    map.serialize_entry(&key, &Next(element, reader))?;
                }
                map.end()
            }
            (Type::Record(members), Some(Token::Array { .. })) => {
                out.collect_map(members.iter().map(|it| (&it.name, Next(&it.r#type, reader))))
            }
            _ => out.serialize_unit(),
        }
    }
}
