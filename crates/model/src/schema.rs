//! What a program declares: its kinds of object, their fields, and the messages they take.
//! It is how JSON from a client becomes a program's arguments, and an object becomes JSON.

mod conserved;
mod from_text;
mod index;
mod scalars;
mod shown;
mod types;

use bytes::Bytes;
use compact_str::CompactString;
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value as Json;

pub use self::conserved::{Conserved, ConservedTally, CurrencyField, RuleDropped};
pub use self::index::{Condition, Index};
pub use self::scalars::{parse_programs_cut, spell_time};
pub use self::shown::Shown;
pub use self::types::{EVERY_READER, READERS_MAX, Type};
use crate::record::is_abridged;
use crate::value::{Reader, Token};
use crate::{Call, State, letter};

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
    /// The tallies whose room any member may ask about. The others are private to the owner. `None` in
    /// a module that was built before tallies could be private, which keeps none so.
    pub shared: Option<Vec<CompactString>>,
    /// Handlers that run at a cut, change nothing and leave no record.
    #[serde(default)]
    pub queries: Vec<Message>,
    #[serde(default)]
    pub indexes: Vec<Index>,
    /// Whether members can follow its changes.
    #[serde(default)]
    pub watched: bool,
    #[serde(default)]
    pub renamed: Vec<Renamed>,
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "conserved::only_in_json")]
    pub conserved: Vec<Conserved>,
    /// The kind of the objects that hold its [memos](crate::memo), if it has statements.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "conserved::only_in_json")]
    pub memos: Option<CompactString>,
}

/// A name that a field had in an earlier version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renamed {
    pub field: CompactString,
    pub was: CompactString,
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
    pub retry: Option<Retry>,
    /// The [totals](Conserved::total) that it may change.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "conserved::only_in_json")]
    pub issues: Vec<CompactString>,
}

/// A letter that is refused is delivered again after `every_ms`, up to `times` more times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retry {
    pub every_ms: u64,
    pub times: u32,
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
    /// Any member that may read the object.
    Readers,
}

/// A field of an object, a parameter of a message, or a member of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: CompactString,
    pub r#type: Type,
    /// JSON text for an argument that is left out, or a field added after the object was written.
    pub default: Option<String>,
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

impl ArgumentError {
    /// Puts a step before the way to what is wrong, which grows from the inside out.
    fn within(mut self, step: &str) -> Self {
        if let Self::Missing(name) | Self::WrongType { name, .. } = &mut self {
            name.insert_str(0, step);
        }
        self
    }
}

impl Schema {
    /// What `call` returned, by the type that this version gives it. `None` if it returned nothing.
    pub fn show_result<'a>(&'a self, call: &Call, result: &'a [u8]) -> Option<Shown<'a>> {
        let value = Reader::new(result).value()?;
        let message = self.kind(call.object.kind()).and_then(|kind| kind.handler(&call.message));
        Some(Shown::new(message.and_then(|message| message.result.as_ref()), value))
    }

    /// The same as JSON, in which no result is null.
    pub fn render_result(&self, call: &Call, result: &[u8]) -> Json {
        serde_json::json!(self.show_result(call, result))
    }

    /// One that the program declares, or the built-in kind of letters.
    pub fn kind(&self, name: &str) -> Option<&Kind> {
        let declared = self.kinds.iter().find(|kind| kind.name == name);
        declared.or_else(|| (name == letter::KIND).then(letter::kind))
    }

    /// Whether it has tallies that would be private, if it were built again.
    pub fn predates_private_tallies(&self) -> bool {
        self.kinds
            .iter()
            .any(|it| it.owner.is_some() && it.tally_count() > 0 && it.shared.is_none())
    }
}

impl Kind {
    pub fn message(&self, name: &str) -> Option<&Message> {
        self.messages.iter().find(|message| message.name == name)
    }

    pub fn query(&self, name: &str) -> Option<&Message> {
        self.queries.iter().find(|query| query.name == name)
    }

    /// A message or a query. No two of them have one name.
    pub fn handler(&self, name: &str) -> Option<&Message> {
        self.handlers().find(|handler| handler.name == name)
    }

    /// The messages, and then the queries.
    pub fn handlers(&self) -> impl Iterator<Item = &Message> {
        self.messages.iter().chain(&self.queries)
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
        self.owner_in(plain) == Some(member)
    }

    /// Whether `member` owns an object with these plain fields, or is among its readers.
    pub fn is_readable_by(&self, plain: &[u8], member: &str) -> bool {
        self.is_owned_by(plain, member)
            || self.readers_in(plain).any(|reader| reader == member || reader == EVERY_READER)
    }

    /// Whether the room in this tally is kept from a member, in an object that is [another's](Self::is_anothers).
    pub fn is_private_tally(&self, index: usize) -> bool {
        let tally = self.fields.iter().filter(|field| field.r#type == Type::Tally).nth(index);
        tally.zip(self.shared.as_ref()).is_some_and(|(tally, shared)| !shared.contains(&tally.name))
    }

    /// Whether an object with these plain fields belongs to some firm, and `member` may not read it.
    /// One that names no owner and no reader belongs to no firm.
    pub fn is_anothers(&self, plain: &[u8], member: &str) -> bool {
        !self.is_readable_by(plain, member)
            && self
                .owner_in(plain)
                .into_iter()
                .chain(self.readers_in(plain))
                .any(|firm| !firm.is_empty())
    }

    pub fn owner_in<'a>(&self, plain: &'a [u8]) -> Option<&'a str> {
        let name = self.owner.as_ref()?;
        let Token::String(owner) = self.seek(plain, |field| field.name == *name)?.token()? else {
            return None;
        };
        Some(owner)
    }

    pub fn readers_in<'a>(&self, plain: &'a [u8]) -> impl Iterator<Item = &'a str> {
        self.seek(plain, |field| field.r#type == Type::Readers)
            .into_iter()
            .flat_map(Reader::strings)
    }

    /// A reader that has come to the first such field.
    fn seek<'a>(&self, plain: &'a [u8], is_it: impl Fn(&Field) -> bool) -> Option<Reader<'a>> {
        let mut values = Reader::new(plain);
        for _ in 0..self.plain_fields().position(is_it)? {
            values.value()?;
        }
        Some(values)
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
                    None if tallies.is_some() => map.serialize_value(&field.shown_default())?,
                    value => map.serialize_value(
                        &value.map(|value| Shown::new(Some(&field.r#type), value)),
                    )?,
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
        let spell = |field: &Field| {
            let value = reader.value().map(|value| Shown::new(Some(&field.r#type), value));
            format!(
                "\"{}\":{}",
                field.name,
                serde_json::to_string(&value).expect("it is well formed")
            )
        };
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
    pub fn default_json(&self) -> Option<Json> {
        serde_json::from_str(self.default.as_ref()?).ok()
    }

    /// The default as the program sees it: with all of a record's members, and each value in its one spelling.
    pub fn shown_default(&self) -> Option<Json> {
        self.r#type.respell(&self.default_json()?)
    }

    /// Appends the encoding of `given`, or else of the default.
    pub fn encode(&self, given: Option<&Json>, bytes: &mut Vec<u8>) -> Result<(), ArgumentError> {
        let Some(value) = given else {
            let missing = || ArgumentError::Missing(self.name.clone());
            return self.encode(Some(&self.default_json().ok_or_else(missing)?), bytes);
        };
        self.r#type.encode(value, bytes).map_err(|error| error.within(&self.name))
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
    fn a_default_is_shown_as_it_would_be_once_stored() {
        let terms = json!({"record": [{"name": "fee", "type": "decimal", "default": "\"1.50\""}]});
        for (r#type, default, shown) in [
            (terms, json!({}), json!({"fee": "1.5"})),
            (json!({"map": "i64"}), json!({"usd": "2"}), json!({"usd": 2})),
            (json!("i64"), json!("7"), json!(7)),
            (json!("time"), json!("2027-01-08"), json!("2027-01-08T00:00:00.000Z")),
            (json!({"optional": "i32"}), json!(null), json!(null)),
            (json!("readers"), json!([]), json!([])),
        ] {
            let field = json!({"name": "added", "type": r#type, "default": default.to_string()});
            let kind =
                Kind { fields: vec![serde_json::from_value(field).unwrap()], ..Kind::default() };
            assert_eq!(kind.render_fields(&State::default()), json!({"added": shown}));
        }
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
