//! The encoding of the values that programs take, keep and return.
//!
//! A value is a tag byte and a payload, so it can be shown without a schema. Arguments, and an
//! object's plain fields, are values laid end to end in the order they are declared. Every value
//! has exactly one encoding, so equal values are equal bytes.

use std::cell::RefCell;

use serde::ser::{Error, SerializeSeq};
use serde::{Serialize, Serializer};
use serde_json::Value as Json;

use crate::schema::{EVERY_READER, READERS_MAX};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INTEGER: u8 = 3;
const STRING: u8 = 4;
const ARRAY: u8 = 5;

/// How deep arrays may nest.
pub const DEPTH_MAX: usize = 8;

/// One value, or the head of an array, whose elements follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token<'a> {
    Null,
    Bool(bool),
    Integer(i64),
    String(&'a str),
    Array { length: usize },
}

impl Token<'_> {
    pub fn write(self, bytes: &mut Vec<u8>) {
        match self {
            Self::Null => bytes.push(NULL),
            Self::Bool(truth) => bytes.push(if truth { TRUE } else { FALSE }),
            Self::Integer(number) => {
                write_tagged(INTEGER, ((number << 1) ^ (number >> 63)) as u64, bytes);
            }
            Self::String(text) => {
                write_tagged(STRING, text.len() as u64, bytes);
                bytes.extend_from_slice(text.as_bytes());
            }
            Self::Array { length } => write_tagged(ARRAY, length as u64, bytes),
        }
    }
}

fn write_tagged(tag: u8, mut number: u64, bytes: &mut Vec<u8>) {
    bytes.push(tag);
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Takes values off the front of untrusted bytes. `None` means that they are malformed.
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn token(&mut self) -> Option<Token<'a>> {
        Some(match *self.0.split_off_first()? {
            NULL => Token::Null,
            FALSE => Token::Bool(false),
            TRUE => Token::Bool(true),
            INTEGER => {
                let zigzag = self.varint()?;
                Token::Integer((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
            }
            STRING => {
                let length = self.length()?;
                Token::String(str::from_utf8(self.0.split_off(..length)?).ok()?)
            }
            ARRAY => Token::Array { length: self.length()? },
            _ => return None,
        })
    }

    /// The strings that the next value begins with, if it is an array.
    pub fn strings(mut self) -> impl Iterator<Item = &'a str> {
        let length = if let Some(Token::Array { length }) = self.token() { length } else { 0 };
        (0..length).map_while(move |_| match self.token()? {
            Token::String(text) => Some(text),
            _ => None,
        })
    }

    /// The next whole value.
    pub fn json(&mut self) -> Option<Json> {
        self.json_within(DEPTH_MAX)
    }

    /// The same, without building it: a tree of JSON values takes up to 70 times the memory.
    pub fn value(&mut self) -> Option<Encoded<'a>> {
        let all = self.0;
        self.skip_within(DEPTH_MAX)?;
        Some(Encoded(&all[..all.len() - self.0.len()]))
    }

    fn skip_within(&mut self, depth: usize) -> Option<()> {
        let Token::Array { length } = self.token()? else { return Some(()) };
        let depth = depth.checked_sub(1)?;
        (0..length).try_for_each(|_| self.skip_within(depth))
    }

    fn json_within(&mut self, depth: usize) -> Option<Json> {
        Some(match self.token()? {
            Token::Null => Json::Null,
            Token::Bool(truth) => truth.into(),
            Token::Integer(number) => number.into(),
            Token::String(text) => text.into(),
            Token::Array { length } => {
                let depth = depth.checked_sub(1)?;
                (0..length).map(|_| self.json_within(depth)).collect::<Option<_>>()?
            }
        })
    }

    fn length(&mut self) -> Option<usize> {
        usize::try_from(self.varint()?).ok().filter(|&length| length <= self.0.len())
    }

    /// LEB128, in its shortest form only.
    fn varint(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                let is_padded = byte == 0 && shift > 0;
                let overflows = shift == 63 && byte > 1;
                return (!is_padded && !overflows).then_some(number);
            }
        }
        None
    }
}

/// One well-formed value, which is written as JSON straight from its encoding.
#[derive(Clone, Copy)]
pub struct Encoded<'a>(&'a [u8]);

impl<'a> Encoded<'a> {
    pub fn reader(self) -> Reader<'a> {
        Reader(self.0)
    }
}

/// Writes the value that comes next.
struct Next<'a>(RefCell<Reader<'a>>);

impl Serialize for Encoded<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        Next(RefCell::new(Reader(self.0))).serialize(out)
    }
}

impl Serialize for Next<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let token = self.0.borrow_mut().token();
        match token.ok_or_else(|| S::Error::custom("a value is malformed"))? {
            Token::Null => out.serialize_unit(),
            Token::Bool(truth) => out.serialize_bool(truth),
            Token::Integer(number) => out.serialize_i64(number),
            Token::String(text) => out.serialize_str(text),
            Token::Array { length } => {
                let mut elements = out.serialize_seq(Some(length))?;
                (0..length).try_for_each(|_| elements.serialize_element(self))?;
                elements.end()
            }
        }
    }
}

/// As many values, each null unless it is the string `kept`, or could be a list of readers that lets
/// `kept` in. Of such a list only that name is left.
pub fn blank_all_but(values: &[u8], kept: &str) -> Vec<u8> {
    let (mut reader, mut blanked) = (Reader::new(values), Vec::new());
    while let Some(Encoded(value)) = reader.value() {
        let mut readers = Reader::new(value).strings().take(READERS_MAX);
        if readers.any(|reader| reader == kept || reader == EVERY_READER) {
            Token::Array { length: 1 }.write(&mut blanked);
            Token::String(kept).write(&mut blanked);
            continue;
        }
        let token = Reader::new(value).token().filter(|token| *token == Token::String(kept));
        token.unwrap_or(Token::Null).write(&mut blanked);
    }
    blanked
}

/// A program's result as JSON. No result is `null`.
pub fn render(bytes: &[u8]) -> Json {
    Reader::new(bytes).json().unwrap_or(Json::Null)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn values_are_shown_exactly_without_a_schema() {
        let mut bytes = Vec::new();
        Token::Array { length: 5 }.write(&mut bytes);
        Token::Integer(i64::MIN).write(&mut bytes);
        Token::Integer(i64::MAX).write(&mut bytes);
        Token::String("Zürich").write(&mut bytes);
        Token::Bool(true).write(&mut bytes);
        Token::Null.write(&mut bytes);
        assert_eq!(render(&bytes), json!([i64::MIN, i64::MAX, "Zürich", true, null]));
        assert_eq!(json!(Reader::new(&bytes).value()), render(&bytes));
    }

    #[test]
    fn truncated_padded_and_overdeep_values_are_malformed() {
        let overdeep = [[ARRAY, 1].repeat(DEPTH_MAX + 1), vec![NULL]].concat();
        let cases: [&[u8]; 5] =
            [&[STRING, 2, b'a'], &[STRING, 1, 0xff], &[INTEGER, 0x81, 0], &[9], &overdeep];
        for bytes in cases {
            assert_eq!(Reader::new(bytes).json(), None, "{bytes:?}");
            assert!(Reader::new(bytes).value().is_none(), "{bytes:?}");
        }
    }
}
