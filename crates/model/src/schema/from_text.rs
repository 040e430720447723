//! Encoding arguments while their JSON is read, without building it first.
//!
//! Only strings and arrays are taken from the text here. Every other value is built and given to
//! [`Type::encode`], and no error is explained, so the rules of the types stay in one place.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::Value as Json;
use smallvec::{SmallVec, smallvec};

use super::{ARGUMENT_BYTES_MAX, Field, Message, Type};
use crate::json::Builder;
use crate::value::Token;

impl Message {
    /// What [`Self::encode_arguments`] makes of `text` once that is parsed. After `None`, parse it
    /// and ask that, since it explains what is wrong and also takes `null` and a byte order mark.
    pub fn encode_arguments_in(&self, text: &[u8]) -> Option<Bytes> {
        let mut json = serde_json::Deserializer::from_str(str::from_utf8(text).ok()?);
        let mut given = Vec::with_capacity(text.len());
        let places = json.deserialize_map(Arguments(&self.parameters, &mut given)).ok()?;
        json.end().ok()?;
        let mut bytes = Vec::with_capacity(given.len());
        for (parameter, place) in self.parameters.iter().zip(places) {
            match place {
                Some(place) => bytes.extend_from_slice(&given[place]),
                None => parameter.encode(None, &mut bytes).ok()?,
            }
        }
        (bytes.len() <= ARGUMENT_BYTES_MAX).then(|| bytes.into())
    }
}

/// Appends the arguments in the order in which they come, and says where each parameter's is.
struct Arguments<'a>(&'a [Field], &'a mut Vec<u8>);

/// Appends one value of this type.
struct Value<'a>(&'a Type, &'a mut Vec<u8>);

fn misfit<E: Error>() -> E {
    E::custom("it does not fit")
}

impl<'de> Visitor<'de> for Arguments<'_> {
    type Value = SmallVec<[Option<Range<usize>>; 8]>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("arguments by name")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut given: A) -> Result<Self::Value, A::Error> {
        let Self(parameters, bytes) = self;
        let mut places: Self::Value = smallvec![None; parameters.len()];
        while let Some(name) = given.next_key::<&str>()? {
            let index = parameters.iter().position(|parameter| parameter.name == name);
            let index = index.filter(|&index| places[index].is_none()).ok_or_else(misfit)?;
            let start = bytes.len();
            given.next_value_seed(Value(&parameters[index].r#type, bytes))?;
            places[index] = Some(start..bytes.len());
        }
        Ok(places)
    }
}

impl Value<'_> {
    fn encode<E: Error>(self, built: impl Into<Json>) -> Result<(), E> {
        self.0.encode(&built.into(), self.1).map_err(|_| misfit())
    }
}

impl<'de> DeserializeSeed<'de> for Value<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Value<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an argument")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        self.encode(Json::Null)
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<(), E> {
        self.encode(value)
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<(), E> {
        self.encode(value)
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<(), E> {
        self.encode(value)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        self.0.encode_string(text, self.1).ok_or_else(misfit)
    }

    fn visit_map<A: MapAccess<'de>>(self, given: A) -> Result<(), A::Error> {
        self.encode(Builder.visit_map(given)?)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut given: A) -> Result<(), A::Error> {
        let Type::Array(element) = self.0.required() else {
            return self.encode(Builder.visit_seq(given)?);
        };
        let (bytes, mut length) = (self.1, 0);
        let start = bytes.len();
        while given.next_element_seed(Value(element, bytes))?.is_some() {
            length += 1;
        }
        // The length goes first, but is known last.
        let end = bytes.len();
        Token::Array { length }.write(bytes);
        bytes[start..].rotate_left(end - start);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn message(parameters: Json) -> Message {
        serde_json::from_value(json!({"name": "pay", "parameters": parameters})).unwrap()
    }

    fn once_parsed(message: &Message, text: &str) -> Option<Bytes> {
        message.encode_arguments(&crate::json::parse(text.as_bytes()).ok()?).ok()
    }

    #[test]
    fn every_value_is_encoded_as_every_type_just_as_it_is_once_parsed() {
        let record = json!({"record": [{"name": "a", "type": "i64", "default": "7"}]});
        let plain = json!([
            "bool", "i32", "i64", "string", "i128", "decimal", "time", "readers", record,
            {"ref": "order"}, {"id": "order"}, {"enum": ["buy"]}, {"map": "i64"},
        ]);
        let types = plain.as_array().unwrap().iter().flat_map(|it| {
            let nested = json!({"optional": {"array": {"array": it}}});
            [it.clone(), json!({"optional": it}), json!({"array": it}), nested]
        });
        let values = r#"null true 0 -0 -1 1.0 1e2 4294967296 18446744073709551615
            18446744073709551616 "" "12" "1.50" "buy" "b\u0075y" "order:1" "trade:1" "2027-01-08"
            "\ud800" {} {"a":1} {"a":1,"a":1} {"b":2,"a":"1"} tru"#;
        let values = Vec::from_iter(values.split_whitespace().flat_map(|it| {
            let long = format!("[{}]", [it; 200].join(","));
            [it.into(), format!("[{it}]"), format!("[[{it},{it}],[]]"), long]
        }));
        for r#type in types {
            let message = message(json!([{"name": "x", "type": r#type}]));
            let fits = |value: &&String| {
                let text = format!(r#"{{"x": {value}}}"#);
                let encoded = message.encode_arguments_in(text.as_bytes());
                assert_eq!(encoded, once_parsed(&message, &text), "{type} from {text}");
                encoded.is_some()
            };
            assert!(values.iter().filter(fits).count() > 0, "{type}");
        }
    }

    #[test]
    fn arguments_may_come_in_any_order_but_each_only_once() {
        let message = message(json!([
            {"name": "a", "type": "i64"},
            {"name": "b", "type": "string", "default": "\"none\""},
            {"name": "c", "type": {"array": "i64"}},
        ]));
        for (text, fits) in [
            (r#"{"a": 1, "b": "x", "c": [2]}"#, true),
            (r#" {"c": [2, 3], "b": "x", "a": 1} "#, true),
            (r#"{"c": [], "a": 1}"#, true),
            (r#"{"c": []}"#, false),
            (r#"{"c": [], "a": 1, "a": 1}"#, false),
            (r#"{"c": [], "a": 1, "d": 1}"#, false),
            (r#"{"c": [], "a": 1} 2"#, false),
            (r#"[1, "x", []]"#, false),
        ] {
            let encoded = message.encode_arguments_in(text.as_bytes());
            assert_eq!((encoded.is_some(), encoded), (fits, once_parsed(&message, text)), "{text}");
        }
    }
}
