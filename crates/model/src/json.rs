//! JSON from outside, read as it is written.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::map::Entry;
use serde_json::{Map, Value as Json};

use crate::value::DEPTH_MAX;

pub const BODY_BYTES_MAX: usize = 512 << 10;
const BODY_VALUES_MAX: usize = 1 << 16;

/// Why a request's body is not even parsed.
#[derive(Debug, thiserror::Error)]
pub enum Misshapen {
    #[error("send at most {BODY_BYTES_MAX} bytes here")]
    TooLong,
    #[error("arrays may nest {DEPTH_MAX} deep at most")]
    TooDeep,
    #[error("the body has more than {BODY_VALUES_MAX} values; send less at once")]
    TooManyValues,
}

/// A value in which every key is only a key, every string only a string, and no object names a
/// member twice.
///
/// [`Json`]'s own parser gives meanings to some keys, depending on the features that any crate in
/// the build asks for. Under one of them it parses a string as JSON, which no look at the shape of
/// the text has seen.
struct Literal(Json);

/// Builds a value by the rules of [`parse`].
pub(crate) struct Builder;

/// Readers disagree on which of two members of one name counts, so such text is an error. A byte
/// order mark is passed over.
pub fn parse(text: &[u8]) -> serde_json::Result<Json> {
    serde_json::from_slice(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text))
        .map(|Literal(value)| value)
}

/// A parsed `[` takes over a hundred times its size. So a body is parsed only if it is no deeper
/// than arguments can be, and has not too many values.
pub fn check_shape(body: &[u8]) -> Result<(), Misshapen> {
    if body.len() > BODY_BYTES_MAX {
        return Err(Misshapen::TooLong);
    }
    let (mut depth, mut values) = (0_usize, 0);
    let (mut is_in_string, mut is_escaped) = (false, false);
    for &byte in body {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            _ if is_in_string => {}
            b'[' | b'{' => (depth, values) = (depth + 1, values + 1),
            b']' | b'}' => depth = depth.saturating_sub(1),
            b',' => values += 1,
            _ => {}
        }
        if depth > 1 + DEPTH_MAX {
            return Err(Misshapen::TooDeep);
        }
    }
    (values <= BODY_VALUES_MAX).then_some(()).ok_or(Misshapen::TooManyValues)
}

impl<'de> Deserialize<'de> for Literal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Builder).map(Self)
    }
}

impl<'de> Visitor<'de> for Builder {
    type Value = Json;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut given: A) -> Result<Json, A::Error> {
        let mut values = Vec::new();
        while let Some(Literal(value)) = given.next_element()? {
            values.push(value);
        }
        Ok(Json::Array(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut given: A) -> Result<Json, A::Error> {
        let mut members = Map::new();
        while let Some(name) = given.next_key::<String>()? {
            match members.entry(name) {
                Entry::Vacant(member) => member.insert(given.next_value::<Literal>()?.0),
                Entry::Occupied(member) => {
                    return Err(Error::custom(format_args!(
                        "\"{:.80}\" is given twice",
                        member.key()
                    )));
                }
            };
        }
        Ok(Json::Object(members))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn ordinary_text_is_read_as_the_library_reads_it() {
        let text = br#"{"b": [null, true, -0, -1, 1.5, 1e3, 18446744073709551615], "a": 1,
            "\u00e9": {"": "\n"}, "c": 18446744073709551616}"#;
        let usual: Json = serde_json::from_slice(text).unwrap();
        assert_eq!(parse(text).unwrap().to_string(), usual.to_string());
    }

    #[test]
    fn no_member_is_named_twice() {
        for text in [r#"{"a":1,"a":1}"#, r#"{"a":1,"b":2,"\u0061":3}"#, r#"[{"b":{"a":1,"a":2}}]"#]
        {
            assert!(
                parse(text.as_bytes()).unwrap_err().to_string().contains(r#""a" is given twice"#)
            );
        }
        assert_eq!(parse(br#"{"a":{"a":1}}"#).unwrap(), json!({"a": {"a": 1}}));
    }

    #[test]
    fn a_byte_order_mark_is_passed_over() {
        assert_eq!(parse("\u{feff}{}\r\n".as_bytes()).unwrap(), json!({}));
    }

    #[test]
    fn no_key_has_a_meaning() {
        for key in ["$serde_json::private::RawValue", "$serde_json::private::Number"] {
            let value = json!({ key: "5", "within": [{ key: "[[]]" }] });
            let text = value.to_string();
            assert_eq!(parse(text.as_bytes()).unwrap(), value);
            assert_eq!(parse(text.replace('$', "\\u0024").as_bytes()).unwrap(), value);
        }
    }
}
