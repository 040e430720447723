//! A row of an index, as bytes that sort as its values do.

use std::borrow::Borrow;
use std::sync::Arc;

use hopwire_model::ObjectId;
use hopwire_model::value::Token;
use serde::{Deserialize, Serialize};

/// The longest string that a search may give. A row keeps one byte more, so that every comparison
/// with such a string is exact.
pub const STRING_BYTES_MAX: usize = 256;
/// Ends a string, and a row's values. No name has it.
const END: u8 = 0;
/// Begins a string.
const STRING: u8 = 5;
/// Above the first byte of every value.
pub(crate) const ABOVE_ALL: u8 = 0xff;

/// The values, [`END`], and the object's name. It is also a cursor.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row(Arc<[u8]>);

/// The first values of some rows. With none, it begins every row.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Prefix(pub Box<[u8]>);

impl Row {
    pub(crate) fn new(mut values: Vec<u8>, object: &ObjectId) -> Self {
        values.push(END);
        values.extend_from_slice(object.name().as_bytes());
        Self(values.into())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The bytes of its first value, if that is a string or a null. It is never empty.
    pub(crate) fn first_string(&self) -> &[u8] {
        let end = self.0.iter().position(|&byte| byte == END).filter(|_| self.0[0] == STRING);
        &self.0[..=end.unwrap_or(0)]
    }

    pub(crate) fn name(&self) -> &[u8] {
        self.0.rsplit(|&byte| byte == END).next().unwrap_or_default()
    }

    pub(crate) fn home(&self) -> Option<&[u8]> {
        self.name().splitn(2, |&byte| byte == b'@').nth(1)
    }

    /// `None` if it is malformed.
    pub fn object(&self, kind: &str) -> Option<ObjectId> {
        format!("{kind}:{}", str::from_utf8(self.name()).ok()?).parse().ok()
    }
}

impl Borrow<[u8]> for Row {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl Prefix {
    /// If it is one string.
    pub fn text(&self) -> Option<String> {
        let [STRING, shifted @ .., END] = &*self.0 else { return None };
        Some(String::from_utf8_lossy(&Vec::from_iter(shifted.iter().map(|byte| byte - 1))).into())
    }
}

impl Borrow<[u8]> for Prefix {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

/// No value's bytes begin another's, so a row sorts by its first value, and then by its second.
pub(crate) fn push_value(value: Token, bytes: &mut Vec<u8>) {
    match value {
        Token::Null | Token::Array { .. } => bytes.push(1),
        Token::Bool(truth) => bytes.push(2 + u8::from(truth)),
        Token::Integer(number) => {
            bytes.push(4);
            bytes.extend((number ^ i64::MIN).to_be_bytes());
        }
        Token::String(text) => {
            bytes.push(STRING);
            // UTF-8 has no 0xff, so this frees the zero and keeps the order.
            bytes.extend(text.bytes().take(STRING_BYTES_MAX + 1).map(|byte| byte + 1));
            bytes.push(END);
        }
    }
}
