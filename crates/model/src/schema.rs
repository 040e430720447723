//! What a program declares: its kinds of object, their fields, and the messages they take.
//! It is how JSON from a client becomes a program's arguments, and an object becomes JSON.

use std::cell::Cell;

use bytes::Bytes;
use compact_str::CompactString;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::Value as Json;

use crate::record::is_abridged;
use crate::value::{DEPTH_MAX, Reader, Token};
use crate::{ObjectId, State, letter};

pub const ARGUMENT_BYTES_MAX: usize = 512 * 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub name: CompactString,
    pub kinds: Vec<Kind>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kind {
    pub name: CompactString,
    /// Plain fields and tallies. Each is stored by its position among those of its own sort.
    pub fields: Vec<Field>,
    pub messages: Vec<Message>,
    /// The string field that names the member to whom an object belongs.
    pub owner: Option<CompactString>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub name: CompactString,
    /// Whether it creates the object that it is sent to.
    pub creates: bool,
    pub parameters: Vec<Field>,
    pub result: Option<Type>,
    #[serde(default)]
    pub senders: Senders,
    /// Whether the program may send it in a letter.
    #[serde(default)]
    pub posted: bool,
}

/// Who may send a message. Operators always may, and auditors never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Senders {
    #[default]
    Operators,
    /// The member that owns the object. One that is to be created must be named `...@MEMBER`.
    Owner,
    /// Any member, to any object.
    Members,
}

/// A field of an object, or a parameter of a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: CompactString,
    pub r#type: Type,
    /// JSON text for an argument that is left out, or a field added after the object was written.
    pub default: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Type {
    Bool,
    I32,
    I64,
    String,
    /// The id of an object of this kind, or null.
    Ref(CompactString),
    Array(#[serde(deserialize_with = "element")] Box<Type>),
    /// Only for a field of an object.
    Tally,
}

/// Decoding recurses once for each byte that says "array", and the binary encoding has no limit
/// of its own. This one is lax, so that deployment is left to explain the real one.
fn element<'de, D: Deserializer<'de>>(input: D) -> Result<Box<Type>, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth > 4 * DEPTH_MAX {
        return Err(de::Error::custom("arrays nest too deep"));
    }
    DEPTH.set(depth + 1);
    let element = Box::deserialize(input);
    DEPTH.set(depth);
    element
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ArgumentError {
    #[error("the arguments must be a JSON object, such as {{\"amount\": 5}}")]
    NotAnObject,
    #[error("there is no argument \"{name}\"; this message takes: {known}")]
    Unknown { name: String, known: String },
    #[error("the argument \"{0}\" is missing")]
    Missing(CompactString),
    #[error("the argument \"{name}\" must be {expected}")]
    WrongType { name: CompactString, expected: String },
    #[error("the arguments take more than {ARGUMENT_BYTES_MAX} bytes; send less at once")]
    TooLarge,
}

impl Schema {
    /// One that the program declares, or the built-in kind of letters.
    pub fn kind(&self, name: &str) -> Option<&Kind> {
        let declared = self.kinds.iter().find(|kind| kind.name == name);
        declared.or_else(|| (name == letter::KIND).then(letter::kind))
    }
}

impl Kind {
    pub fn message(&self, name: &str) -> Option<&Message> {
        self.messages.iter().find(|message| message.name == name)
    }

    pub fn plain_fields(&self) -> impl Iterator<Item = &Field> {
        self.fields.iter().filter(|field| field.r#type != Type::Tally)
    }

    pub fn tally_count(&self) -> usize {
        self.fields.len() - self.plain_fields().count()
    }

    /// Whether an object with these plain fields belongs to `member`. One that was written before
    /// its kind had an owner belongs to nobody.
    pub fn is_owned_by(&self, plain: &[u8], member: &str) -> bool {
        let mut values = Reader::new(plain);
        for field in self.plain_fields() {
            if Some(&field.name) == self.owner.as_ref() {
                return values.token() == Some(Token::String(member));
            }
            field.r#type.admits(&mut values);
        }
        false
    }

    /// False if a newer version, with more fields, wrote `state`.
    pub fn names_all_of(&self, state: &State) -> bool {
        let mut plain = Reader::new(&state.plain);
        self.plain_fields().for_each(|_| _ = plain.value());
        plain.is_empty() && state.tallies.len() <= self.tally_count()
    }

    /// An object's fields by name, tallies among them.
    pub fn render_fields(&self, state: &State) -> Json {
        serde_json::json!(self.show_fields(state))
    }

    /// The same, to be written out without being built.
    pub fn show_fields<'a>(&'a self, state: &'a State) -> Named<'a> {
        Named { fields: &self.fields, values: &state.plain, tallies: Some(&state.tallies) }
    }
}

/// An object's fields or a call's arguments, which are written as one JSON object.
pub struct Named<'a> {
    fields: &'a [Field],
    values: &'a [u8],
    /// Only an object has them, and only its fields fall back on their defaults.
    tallies: Option<&'a [i64]>,
}

impl Serialize for Named<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let (mut values, mut tallies) = (Reader::new(self.values), self.tallies.map(<[_]>::iter));
        let mut map = out.serialize_map(Some(self.fields.len()))?;
        for field in self.fields {
            map.serialize_key(&field.name)?;
            match (&field.r#type, &mut tallies) {
                (Type::Tally, Some(tallies)) => {
                    map.serialize_value(tallies.next().unwrap_or(&0))?
                }
                (_, tallies) => match values.value() {
                    None if tallies.is_some() => map.serialize_value(&field.default_json())?,
                    value => map.serialize_value(&value)?,
                },
            }
        }
        map.end()
    }
}

impl Message {
    /// Checks named arguments, and encodes them so that equal arguments are equal bytes.
    /// `null` stands for no arguments.
    pub fn encode_arguments(&self, arguments: &Json) -> Result<Bytes, ArgumentError> {
        let mut names = match arguments {
            Json::Object(named) => Some(named.keys()).into_iter().flatten(),
            Json::Null => None.into_iter().flatten(),
            _ => return Err(ArgumentError::NotAnObject),
        };
        if let Some(name) = names.find(|name| !self.parameters.iter().any(|p| p.name == **name)) {
            let known: Vec<_> = self.parameters.iter().map(|p| p.name.as_str()).collect();
            let known = if known.is_empty() { "nothing".into() } else { known.join(", ") };
            return Err(ArgumentError::Unknown { name: name.chars().take(64).collect(), known });
        }
        let mut bytes = Vec::with_capacity(64);
        for parameter in &self.parameters {
            parameter.encode(arguments.get(parameter.name.as_str()), &mut bytes)?;
        }
        if bytes.len() > ARGUMENT_BYTES_MAX {
            return Err(ArgumentError::TooLarge);
        }
        Ok(bytes.into())
    }

    /// As JSON text, in the order declared, so that it is the same text in every build.
    pub fn spell_arguments(&self, arguments: &[u8]) -> String {
        let mut reader = Reader::new(arguments);
        let spell =
            |field: &Field| format!("\"{}\":{}", field.name, reader.json().unwrap_or_default());
        format!("{{{}}}", self.parameters.iter().map(spell).collect::<Vec<_>>().join(","))
    }

    /// Each is null if only their hash was kept.
    pub fn render_arguments(&self, arguments: &[u8]) -> Json {
        serde_json::json!(self.show_arguments(arguments))
    }

    /// The same, to be written out without being built.
    pub fn show_arguments<'a>(&'a self, arguments: &'a [u8]) -> Named<'a> {
        let values = if is_abridged(arguments) { &[] } else { arguments };
        Named { fields: &self.parameters, values, tallies: None }
    }
}

impl Field {
    pub(crate) fn default_json(&self) -> Option<Json> {
        serde_json::from_str(self.default.as_ref()?).ok()
    }

    /// Appends the encoding of `given`, or else of the default.
    pub fn encode(&self, given: Option<&Json>, bytes: &mut Vec<u8>) -> Result<(), ArgumentError> {
        let Some(value) = given else {
            let missing = || ArgumentError::Missing(self.name.clone());
            return self.encode(Some(&self.default_json().ok_or_else(missing)?), bytes);
        };
        self.r#type.encode(value, bytes).ok_or_else(|| ArgumentError::WrongType {
            name: self.name.clone(),
            expected: self.r#type.description(),
        })
    }
}

impl Type {
    /// Takes one value from `reader`, and says whether it is of this type.
    pub fn admits(&self, reader: &mut Reader) -> bool {
        match (self, reader.token()) {
            (Self::Array(element), Some(Token::Array { length })) => {
                (0..length).all(|_| element.admits(reader))
            }
            (_, token) => token.is_some_and(|token| self.admits_scalar(token)),
        }
    }

    fn admits_scalar(&self, token: Token) -> bool {
        match (self, token) {
            (Self::Bool, Token::Bool(_))
            | (Self::I64, Token::Integer(_))
            | (Self::String, Token::String(_))
            | (Self::Ref(_), Token::Null) => true,
            (Self::I32, Token::Integer(number)) => i32::try_from(number).is_ok(),
            (Self::Ref(kind), Token::String(id)) => ObjectId::kind_of(id) == Some(kind),
            _ => false,
        }
    }

    fn encode(&self, value: &Json, bytes: &mut Vec<u8>) -> Option<()> {
        let token = match (self, value) {
            (Self::Array(element), Json::Array(values)) => {
                Token::Array { length: values.len() }.write(bytes);
                return values.iter().try_for_each(|value| element.encode(value, bytes));
            }
            (Self::I32 | Self::I64, Json::String(digits)) => Token::Integer(digits.parse().ok()?),
            (_, Json::Number(number)) => Token::Integer(number.as_i64()?),
            (_, Json::String(text)) => Token::String(text),
            (_, Json::Bool(truth)) => Token::Bool(*truth),
            (_, Json::Null) => Token::Null,
            (_, Json::Array(_) | Json::Object(_)) => return None,
        };
        self.admits_scalar(token).then(|| token.write(bytes))
    }

    fn description(&self) -> String {
        match self {
            Self::Bool => "true or false".into(),
            Self::I32 => "a whole number that fits in 32 bits".into(),
            Self::I64 | Self::Tally => "a whole number that fits in 64 bits".into(),
            Self::String => "a string".into(),
            Self::Ref(kind) => format!("an id such as \"{kind}:name\""),
            Self::Array(element) => format!("an array, each element {}", element.description()),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn schema() -> Schema {
        let schema = json!({"name": "bank", "kinds": [{
            "name": "account",
            "fields": [
                {"name": "firm", "type": "string"},
                {"name": "balance", "type": "tally"},
                {"name": "limit", "type": "i64", "default": "7"},
            ],
            "messages": [{"name": "pay", "creates": false, "parameters": [
                {"name": "to", "type": {"ref": "account"}},
                {"name": "amount", "type": "i64"},
                {"name": "tags", "type": {"array": "i32"}, "default": "[]"},
            ]}],
        }]});
        serde_json::from_value(schema).unwrap()
    }

    fn encode(arguments: Json) -> Result<Bytes, ArgumentError> {
        schema().kinds[0].messages[0].encode_arguments(&arguments)
    }

    #[test]
    fn equal_arguments_are_equal_bytes_however_they_are_spelled() {
        let plain = json!({"to": "account:a", "amount": -5, "tags": []});
        let bytes = encode(json!({"amount": "-5", "to": "account:a"})).unwrap();
        assert_eq!(schema().kinds[0].messages[0].render_arguments(&bytes), plain);
        assert_eq!(encode(plain), Ok(bytes));
    }

    #[test]
    fn the_hash_of_abridged_arguments_is_not_read_as_arguments() {
        let schema = schema();
        for number in 0..3000_u32 {
            let abridged = [&[0xff][..], &crate::Digest::of(&number.to_le_bytes()).0].concat();
            let shown = schema.kinds[0].messages[0].render_arguments(&abridged);
            assert_eq!(shown, json!({"to": null, "amount": null, "tags": null}));
        }
    }

    #[test]
    fn arguments_that_do_not_fit_the_message_are_errors() {
        for arguments in [
            json!([]),
            json!({"to": "account:a"}),
            json!({"to": "order:a", "amount": 1}),
            json!({"to": "account:a", "amount": 1.5}),
            json!({"to": "account:a", "amount": u64::MAX}),
            json!({"to": "account:a", "amount": "9223372036854775808"}),
            json!({"to": "account:a", "amount": 1, "memo": ""}),
            json!({"to": "account:a", "amount": 1, "tags": [1_i64 << 31]}),
            json!({"to": "account:a", "amount": 1, "tags": vec![0; ARGUMENT_BYTES_MAX]}),
        ] {
            assert!(encode(arguments.clone()).is_err(), "{arguments}");
        }
    }

    #[test]
    fn a_field_added_later_shows_its_default() {
        let mut plain = Vec::new();
        Token::String("acme").write(&mut plain);
        let state = State { plain: plain.into(), tallies: [3].as_slice().into() };
        let fields = schema().kinds[0].render_fields(&state);
        assert_eq!(fields, json!({"firm": "acme", "balance": 3, "limit": 7}));
    }

    #[test]
    fn a_field_or_tally_from_a_newer_version_is_noticed() {
        let is_named = |fields: usize, tallies: usize| {
            let mut plain = Vec::new();
            (0..fields).for_each(|_| Token::Null.write(&mut plain));
            let state = State { plain: plain.into(), tallies: vec![0; tallies].into() };
            schema().kinds[0].names_all_of(&state)
        };
        assert!(is_named(1, 0) && is_named(2, 1));
        assert!(!is_named(3, 1) && !is_named(2, 2));
    }

    #[test]
    fn only_the_owner_field_says_whose_an_object_is() {
        let field = |name: &str, r#type| Field { name: name.into(), r#type, default: None };
        let fields = vec![
            field("friends", Type::Array(Box::new(Type::String))),
            field("balance", Type::Tally),
            field("firm", Type::String),
        ];
        let kind = Kind { fields, owner: Some("firm".into()), ..Kind::default() };
        let mut plain = Vec::new();
        Token::Array { length: 1 }.write(&mut plain);
        Token::String("bolt").write(&mut plain);
        assert!(!kind.is_owned_by(&plain, "acme"));
        Token::String("acme").write(&mut plain);
        assert!(kind.is_owned_by(&plain, "acme") && !kind.is_owned_by(&plain, "bolt"));
        assert!(!Kind { owner: None, ..kind }.is_owned_by(&plain, "acme"));
    }
}
