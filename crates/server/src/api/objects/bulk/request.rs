//! The body that brings many sends. It is read in one pass, unless something in it is no send.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use compact_str::CompactString;
use hopwire_model::Digest;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::api::problem::{Code, Problem};

const SENDS_MAX: usize = 1_000;

/// One that is JSON but no send spoils only itself.
pub type Parsed = Result<OneSend, Problem>;

#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what is read as a `List`")]
pub struct Sends {
    /// They run in no particular order, and each settles or fails by itself.
    #[schema(max_items = 1000)]
    sends: Vec<OneSend>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `sends`")]
struct List<T> {
    sends: Vec<T>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `object`, `message` and `key`")]
pub struct OneSend {
    #[schema(value_type = String, example = "account:acme-17")]
    pub object: CompactString,
    #[schema(value_type = String, example = "pay")]
    pub message: CompactString,
    /// The message's arguments, by name.
    #[serde(default, deserialize_with = "copy_of_text")]
    #[schema(value_type = Option<Object>)]
    pub arguments: Bytes,
    /// The idempotency key: new for each send, and kept for resends.
    #[schema(value_type = String)]
    pub key: CompactString,
    /// Its sender's token, if that is not the request's. For a bureau that acts for many members.
    #[serde(default, deserialize_with = "hash_of_token")]
    #[schema(value_type = String)]
    pub token: Option<Digest>,
}

/// Serde would also fill a struct from an array, by position.
struct ByName<T>(T);

pub fn parse(body: Vec<u8>) -> Result<Vec<Parsed>, Problem> {
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    if let Ok(Ok(ByName(List { sends }))) = str::from_utf8(text).map(serde_json::from_str) {
        return check_count(sends).map(|all| all.map(|ByName(send)| Ok(send)).collect());
    }
    let List::<&RawValue> { sends } = parse_object(text, r#"the body is not {"sends": [...]}"#)?;
    let parse = |send: &RawValue| parse_object(send.get().as_bytes(), "this is not a send");
    check_count(sends).map(|all| all.map(parse).collect())
}

fn check_count<T>(sends: Vec<T>) -> Result<impl Iterator<Item = T>, Problem> {
    if sends.len() > SENDS_MAX {
        let why = format!("send at most {SENDS_MAX} in one request, not {}", sends.len());
        return Err(Code::TooLarge.because(why));
    }
    Ok(sends.into_iter())
}

fn parse_object<'a, T: Deserialize<'a>>(text: &'a [u8], fault: &str) -> Result<T, Problem> {
    if text.trim_ascii_start().starts_with(b"[") {
        return Err(Code::MalformedJson.because(format_args!("{fault}: it is an array")));
    }
    serde_json::from_slice(text)
        .map_err(|error| Code::MalformedJson.because(format_args!("{fault}: {error}")))
}

/// A copy, or one send that outlived its request would keep the whole body, uncounted.
fn copy_of_text<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    let text = Option::<&RawValue>::deserialize(from)?.map_or("", RawValue::get);
    Ok(Bytes::copy_from_slice(text.as_bytes()))
}

/// Null is an error. A bureau that failed to find a member's token must not act in its own name.
fn hash_of_token<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Digest>, D::Error> {
    String::deserialize(from).map(|token| Some(Digest::of(token.trim().as_bytes())))
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByName<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Members<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Members<T> {
            type Value = T;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(members))
            }
        }

        deserializer.deserialize_map(Members(PhantomData)).map(Self)
    }
}
