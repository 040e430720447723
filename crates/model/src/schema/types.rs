//! The types of fields, arguments and results: which encodings each admits, and how JSON becomes one.

use std::cell::Cell;

use compact_str::CompactString;
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::{Map, Value as Json};

use super::scalars::{self, DECIMAL_DIGITS_MAX, TIMES};
use super::{ArgumentError, Field};
use crate::ObjectId;
use crate::personal::Reference;
use crate::value::{DEPTH_MAX, Reader, Token};

pub const READERS_MAX: usize = 16;
/// Among an object's readers, it stands for every member.
pub const EVERY_READER: &str = "*";
/// No key of a map begins so. `serde_json` gives such keys meanings of its own, so a client in Rust
/// would misread the map, or fail on the whole page that holds it.
const RESERVED_KEYS: &str = "$serde_json::";

/// Catalogs store each variant by its position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Type {
    Bool,
    I32,
    I64,
    String,
    /// The id of an object of this kind, or null.
    Ref(CompactString),
    Array(#[serde(deserialize_with = "nested")] Box<Type>),
    /// Only for a field of an object.
    Tally,
    /// The id of an object of this kind.
    Id(CompactString),
    /// One of these strings.
    Enum(Vec<CompactString>),
    /// A string of digits.
    I128,
    /// A string of digits, perhaps with a point.
    Decimal,
    /// An integer: milliseconds since 1970.
    Time,
    Optional(#[serde(deserialize_with = "nested")] Box<Type>),
    /// An array of key, value, key, value, in the order of the keys' bytes.
    Map(#[serde(deserialize_with = "nested")] Box<Type>),
    /// An array of its members, in order.
    Record(#[serde(deserialize_with = "nested")] Vec<Field>),
    /// Only for a field of an object: an array of the members that may read it.
    Readers,
    /// A string that is a [`Reference`] to personal data. From protocol 27.
    Personal,
}

/// Decoding recurses once for each byte that says "array", and the binary encoding has no limit
/// of its own. This one is lax, so that deployment is left to explain the real one.
fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(input: D) -> Result<T, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth > 4 * DEPTH_MAX {
        return Err(de::Error::custom("arrays nest too deep"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(input);
    DEPTH.set(depth);
    inner
}

type Encoded = Result<(), ArgumentError>;

impl Type {
    /// Takes one value from `reader`, and says whether it is of this type.
    pub fn admits(&self, reader: &mut Reader) -> bool {
        let length = match reader.token() {
            Some(Token::Array { length }) => length,
            token => return token.is_some_and(|token| self.admits_scalar(token)),
        };
        match self.required() {
            Self::Array(element) => (0..length).all(|_| element.admits(reader)),
            Self::Readers => {
                length <= READERS_MAX && (0..length).all(|_| Self::String.admits(reader))
            }
            Self::Record(members) => {
                length == members.len() && members.iter().all(|member| member.r#type.admits(reader))
            }
            Self::Map(element) => {
                let mut last = None;
                length.is_multiple_of(2)
                    && (0..length / 2).all(|_| {
                        matches!(reader.token(), Some(Token::String(key))
                            if last.replace(key) < Some(key) && !key.starts_with(RESERVED_KEYS))
                            && element.admits(reader)
                    })
            }
            _ => false,
        }
    }

    /// Whether any part of it is [`Self::Personal`].
    pub fn holds_personal(&self) -> bool {
        match self {
            Self::Optional(inner) | Self::Array(inner) | Self::Map(inner) => inner.holds_personal(),
            Self::Record(members) => members.iter().any(|member| member.r#type.holds_personal()),
            _ => *self == Self::Personal,
        }
    }

    /// What it is when it is not null.
    pub(super) fn required(&self) -> &Self {
        if let Self::Optional(inner) = self { inner } else { self }
    }

    fn admits_scalar(&self, token: Token) -> bool {
        match (self, token) {
            (Self::Bool, Token::Bool(_))
            | (Self::I64, Token::Integer(_))
            | (Self::String, Token::String(_))
            | (Self::Ref(_) | Self::Optional(_), Token::Null) => true,
            (Self::I32, Token::Integer(number)) => i32::try_from(number).is_ok(),
            (Self::Ref(kind) | Self::Id(kind), Token::String(id)) => {
                ObjectId::kind_of(id) == Some(kind)
            }
            (Self::Enum(words), Token::String(text)) => words.iter().any(|word| word == text),
            (Self::I128, Token::String(text)) => {
                text.parse().is_ok_and(|it: i128| it.to_string() == text)
            }
            (Self::Decimal, Token::String(text)) => {
                scalars::decimal(text).is_some_and(|it| it == text)
            }
            (Self::Personal, Token::String(text)) => text.parse::<Reference>().is_ok(),
            (Self::Time, Token::Integer(time)) => TIMES.contains(&time),
            (Self::Optional(inner), _) => inner.admits_scalar(token),
            _ => false,
        }
    }

    pub(super) fn encode(&self, value: &Json, bytes: &mut Vec<u8>) -> Encoded {
        match (self.required(), value) {
            (Self::Array(element), Json::Array(values)) => {
                self.encode_array(element, values, bytes)
            }
            (Self::Readers, Json::Array(names)) if names.len() <= READERS_MAX => {
                self.encode_array(&Self::String, names, bytes)
            }
            (Self::Map(element), Json::Object(entries)) => encode_map(element, entries, bytes),
            (Self::Record(members), Json::Object(given))
                if given.keys().all(|name| members.iter().any(|member| member.name == name)) =>
            {
                Token::Array { length: members.len() }.write(bytes);
                let encode = |member: &Field| member.encode(given.get(member.name.as_str()), bytes);
                members.iter().try_for_each(encode).map_err(|error| error.within("."))?;
                // Defaults can make a short text into a great many bytes.
                (bytes.len() <= super::ARGUMENT_BYTES_MAX)
                    .then_some(())
                    .ok_or(ArgumentError::TooLarge)
            }
            _ => self.encode_scalar(value, bytes).ok_or_else(|| self.misfit()),
        }
    }

    fn encode_array(&self, element: &Self, values: &[Json], bytes: &mut Vec<u8>) -> Encoded {
        Token::Array { length: values.len() }.write(bytes);
        values.iter().enumerate().try_for_each(|(index, value)| {
            element.encode(value, bytes).map_err(|error| match error {
                ArgumentError::WrongType { name, .. } if name.is_empty() => self.misfit(),
                deeper => deeper.within(&format!("[{index}]")),
            })
        })
    }

    fn encode_scalar(&self, value: &Json, bytes: &mut Vec<u8>) -> Option<()> {
        let token = match (self.required(), value) {
            (_, Json::Null) => Token::Null,
            (_, Json::String(text)) => return self.encode_string(text, bytes),
            // A number with a fraction, or a long one, may have been rounded on its way here.
            (Self::I128 | Self::Decimal, Json::Number(number)) if !number.is_f64() => {
                return self.encode_string(&number.to_string(), bytes);
            }
            (Self::Time, _) | (_, Json::Array(_) | Json::Object(_)) => return None,
            (_, Json::Number(number)) => Token::Integer(number.as_i64()?),
            (_, Json::Bool(truth)) => Token::Bool(*truth),
        };
        self.admits_scalar(token).then(|| token.write(bytes))
    }

    pub(super) fn encode_string(&self, text: &str, bytes: &mut Vec<u8>) -> Option<()> {
        let spelled;
        let token = match self.required() {
            Self::I32 | Self::I64 => Token::Integer(text.parse().ok()?),
            Self::I128 => {
                spelled = text.parse::<i128>().ok()?.to_string();
                Token::String(&spelled)
            }
            Self::Decimal => {
                spelled = scalars::decimal(text)?;
                Token::String(&spelled)
            }
            Self::Time => Token::Integer(scalars::parse_time(text)?),
            _ => Token::String(text),
        };
        self.admits_scalar(token).then(|| token.write(bytes))
    }

    /// `value` as the API would show it, if it is of this type.
    pub fn respell(&self, value: &Json) -> Option<Json> {
        let mut bytes = Vec::new();
        self.encode(value, &mut bytes).ok()?;
        serde_json::to_value(super::Shown::new(Some(self), Reader::new(&bytes).value()?)).ok()
    }

    /// Whoever holds the value puts in its name.
    fn misfit(&self) -> ArgumentError {
        ArgumentError::WrongType { name: CompactString::default(), expected: self.description() }
    }

    fn description(&self) -> String {
        match self {
            Self::Bool => "true or false".into(),
            Self::I32 => "a whole number that fits in 32 bits".into(),
            Self::I64 | Self::Tally => "a whole number that fits in 64 bits".into(),
            Self::String => "a string".into(),
            Self::Ref(kind) | Self::Id(kind) => format!("an id such as \"{kind}:name\""),
            Self::Array(element) => format!("an array, each element {}", element.description()),
            Self::Enum(words) => format!("one of \"{}\"", words.join("\", \"")),
            Self::I128 => "a whole number that fits in 128 bits, in a string".into(),
            Self::Decimal => {
                format!("a string such as \"12.5\", of up to {DECIMAL_DIGITS_MAX} digits")
            }
            Self::Time => "a time such as \"2027-01-08T10:15:00Z\", in whole milliseconds".into(),
            Self::Optional(inner) => format!("null or {}", inner.description()),
            Self::Map(element) => format!("an object, each value {}", element.description()),
            Self::Record(members) => {
                let names = Vec::from_iter(members.iter().map(|member| member.name.as_str()));
                format!("an object with no members but {}", names.join(", "))
            }
            Self::Personal => {
                "a reference to personal data, as `personal.put` answers, and not the data".into()
            }
            Self::Readers => format!("an array of up to {READERS_MAX} names"),
        }
    }
}

fn encode_map(element: &Type, entries: &Map<String, Json>, bytes: &mut Vec<u8>) -> Encoded {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by_key(|(key, _)| *key);
    Token::Array { length: 2 * entries.len() }.write(bytes);
    entries.into_iter().try_for_each(|(key, value)| {
        if key.starts_with(RESERVED_KEYS) {
            let expected = format!("an object with no key that begins with {RESERVED_KEYS}");
            return Err(ArgumentError::WrongType { name: CompactString::default(), expected });
        }
        Token::String(key).write(bytes);
        element.encode(value, bytes).map_err(|error| error.within(&format!(".{key:.64}")))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn of(r#type: Json) -> Type {
        serde_json::from_value(r#type).unwrap()
    }

    fn order() -> Type {
        of(json!({"record": [
            {"name": "price", "type": "decimal"},
            {"name": "at", "type": {"optional": "time"}, "default": "null"},
            {"name": "fees", "type": {"map": "i128"}, "default": "{}"},
        ]}))
    }

    #[test]
    fn every_way_to_write_a_value_is_shown_one_way() {
        for (r#type, given, shown) in [
            (Type::Decimal, json!("001.500"), json!("1.5")),
            (Type::Decimal, json!("-0.00"), json!("0")),
            (Type::Decimal, json!("-00.050"), json!("-0.05")),
            (Type::Decimal, json!(100), json!("100")),
            (Type::I128, json!(u64::MAX), json!(u64::MAX.to_string())),
            (Type::I128, json!(i128::MIN.to_string()), json!(i128::MIN.to_string())),
            (Type::Time, json!("2027-01-08"), json!("2027-01-08T00:00:00.000Z")),
            (
                Type::Time,
                json!("1969-12-31 23:00:00.250000-00:30"),
                json!("1969-12-31T23:30:00.250Z"),
            ),
            (Type::Time, json!("0001-01-01"), json!("0001-01-01T00:00:00.000Z")),
            (order(), json!({"price": "2.0"}), json!({"price": "2", "at": null, "fees": {}})),
            (
                Type::Array(Type::Optional(order().into()).into()),
                json!([null, {"fees": {"b": 2, "a": 1}, "at": "2027-01-08", "price": 1}]),
                json!([null, {"price": "1", "at": "2027-01-08T00:00:00.000Z", "fees": {"a": "1", "b": "2"}}]),
            ),
        ] {
            assert_eq!(r#type.respell(&given).unwrap().to_string(), shown.to_string());
            assert_eq!(r#type.respell(&shown), Some(shown));
        }
    }

    #[test]
    fn nothing_is_rounded_or_guessed() {
        for (r#type, misfits) in [
            (
                Type::Decimal,
                json!([0.1, "1e3", ".5", "5.", "", "-", "1,000", "9".repeat(39), null]),
            ),
            (Type::I128, json!([1e30, "1.0", u128::MAX.to_string()])),
            (
                Type::Time,
                json!([0, "2027-01-08T10:15:00", "2027-01-08T10:15:00.0001Z", "2027-02-30"]),
            ),
            (Type::Time, json!(["2016-12-31T23:59:60Z", "9999-12-31T23:59:59-01:00"])),
            (Type::Time, json!(["0000-12-31T23:59:59.999Z", "0001-01-01T00:00:00+01:00"])),
            (of(json!({"map": "string"})), json!([{"$serde_json::private::RawValue": "1"}, []])),
            (of(json!({"enum": ["buy"]})), json!(["Buy", null])),
            (of(json!({"id": "order"})), json!(["trade:a", null])),
            (order(), json!([{}, {"price": "1", "prize": "1"}, ["1", null, []]])),
        ] {
            for misfit in misfits.as_array().unwrap() {
                assert_eq!(r#type.respell(misfit), None, "{misfit}");
            }
        }
    }

    #[test]
    fn an_error_gives_the_way_to_what_is_wrong() {
        let rows =
            Field { name: "rows".into(), r#type: Type::Array(order().into()), default: None };
        let error = |given| rows.encode(Some(&given), &mut Vec::new()).unwrap_err().to_string();
        assert_eq!(error(json!([{"price": 1}, {}])), "the argument \"rows[1].price\" is missing");
        let deep = error(json!([{"price": 1, "fees": {"levy": true}}]));
        assert!(deep.starts_with("the argument \"rows[0].fees.levy\" must be a whole"), "{deep}");
    }

    #[test]
    fn a_map_is_admitted_only_with_each_key_once_and_in_order() {
        let admits = |keys: [&str; 2]| {
            let mut bytes = Vec::new();
            Token::Array { length: 4 }.write(&mut bytes);
            for token in keys.into_iter().flat_map(|key| [Token::String(key), Token::Bool(true)]) {
                token.write(&mut bytes);
            }
            of(json!({"map": "bool"})).admits(&mut Reader::new(&bytes))
        };
        assert!(admits(["", "a"]) && !admits(["a", "a"]) && !admits(["b", "a"]));
        assert!(!admits(["$serde_json::private::RawValue", "a"]));
    }
}
