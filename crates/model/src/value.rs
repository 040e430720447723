//! The encoding of the values that programs take, keep and return.
//!
//! A value is a tag byte and a payload, so it can be shown without a schema. Arguments, and an
//! object's plain fields, are values laid end to end in the order they are declared. Every value
//! has exactly one encoding, so equal values are equal bytes.

use serde_json::Value as Json;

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

    /// The next whole value.
    pub fn json(&mut self) -> Option<Json> {
        self.json_within(DEPTH_MAX)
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
    }

    #[test]
    fn truncated_padded_and_overdeep_values_are_malformed() {
        let overdeep = [[ARRAY, 1].repeat(DEPTH_MAX + 1), vec![NULL]].concat();
        let cases: [&[u8]; 5] =
            [&[STRING, 2, b'a'], &[STRING, 1, 0xff], &[INTEGER, 0x81, 0], &[9], &overdeep];
        for bytes in cases {
            assert_eq!(Reader::new(bytes).json(), None, "{bytes:?}");
        }
    }
}
