//! Reads the schema that a module declares, and checks that the rest of the system can rely on it.

use std::collections::BTreeSet;

use hopwire_model::schema::{Field, Kind, Message, Senders, Type};
use hopwire_model::value::DEPTH_MAX;
use hopwire_model::{ObjectId, Schema, letter};

use crate::InvalidModule;
use crate::limits::TALLIES_MAX;

const NAME_BYTES_MAX: usize = 64;
/// Of kinds in a program, and of fields, messages or parameters in one place.
const MEMBERS_MAX: usize = 128;
/// These follow an object's id in routes of the HTTP API, where a message's name goes.
const RESERVED_MESSAGES: [&str; 3] = ["history", "owner", "requests"];

type Checked = Result<(), String>;

pub(crate) fn parse(section: &[u8]) -> Result<Schema, InvalidModule> {
    let schema =
        serde_json::from_slice(section).map_err(|e| InvalidModule::Schema(e.to_string()))?;
    check_schema(&schema).map_err(InvalidModule::Schema)?;
    Ok(schema)
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(otherwise()) }
}

fn check_schema(schema: &Schema) -> Checked {
    check_names([schema.name.as_str()])?;
    require(!schema.kinds.is_empty(), || "it declares no kind of object".into())?;
    check_names(schema.kinds.iter().map(|kind| kind.name.as_str()))?;
    schema.kinds.iter().try_for_each(|kind| {
        check_kind(kind, schema).map_err(|fault| format!("in {}: {fault}", kind.name))
    })
}

fn check_kind(kind: &Kind, schema: &Schema) -> Checked {
    require(kind.name != letter::KIND, || "this kind is built in; choose another name".into())?;
    format!("{}:x", kind.name).parse::<ObjectId>().map_err(|error| error.to_string())?;
    require(kind.tally_count() <= TALLIES_MAX, || format!("more than {TALLIES_MAX} tallies"))?;
    check_names(kind.fields.iter().map(|field| field.name.as_str()))?;
    check_names(kind.messages.iter().map(|message| message.name.as_str()))?;
    kind.plain_fields().try_for_each(|field| check_field(field, schema))?;
    check_owner(kind)?;
    kind.messages.iter().try_for_each(|message| {
        check_message(message, schema).map_err(|fault| format!("in {}: {fault}", message.name))
    })
}

fn check_owner(kind: &Kind) -> Checked {
    let Some(owner) = &kind.owner else {
        let is_for_owner = kind.messages.iter().any(|message| message.senders == Senders::Owner);
        return require(!is_for_owner, || "a message is for the owner, but no field is".into());
    };
    let is_string = |field: &Field| field.name == *owner && field.r#type == Type::String;
    require(kind.fields.iter().any(is_string), || "the owner must be a string field".into())
}

fn check_message(message: &Message, schema: &Schema) -> Checked {
    let is_reserved = RESERVED_MESSAGES.contains(&message.name.as_str());
    require(!is_reserved, || "the HTTP API uses this name; choose another".into())?;
    check_names(message.parameters.iter().map(|parameter| parameter.name.as_str()))?;
    message.parameters.iter().try_for_each(|parameter| check_field(parameter, schema))?;
    message.result.iter().try_for_each(|result| check_type(result, schema, DEPTH_MAX))
}

fn check_field(field: &Field, schema: &Schema) -> Checked {
    check_type(&field.r#type, schema, DEPTH_MAX)?;
    let is_sound = field.default.is_none() || field.encode(None, &mut Vec::new()).is_ok();
    require(is_sound, || format!("the default of {} is not of its type", field.name))
}

fn check_type(r#type: &Type, schema: &Schema, depth: usize) -> Checked {
    match r#type {
        Type::Bool | Type::I32 | Type::I64 | Type::String => Ok(()),
        Type::Ref(kind) => require(schema.kind(kind).is_some(), || format!("no kind {kind:?}")),
        Type::Array(_) if depth == 0 => Err(format!("arrays nest more than {DEPTH_MAX} deep")),
        Type::Array(element) => check_type(element, schema, depth - 1),
        Type::Tally => Err("a tally can only be a field of an object".into()),
    }
}

fn check_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Checked {
    let mut seen = BTreeSet::new();
    for name in names {
        let is_name = (1..=NAME_BYTES_MAX).contains(&name.len())
            && name.bytes().all(|b| b.is_ascii_alphanumeric() || b"_-".contains(&b));
        require(is_name, || {
            format!("a name is 1 to {NAME_BYTES_MAX} letters, digits, '_' or '-', not {name:.80}")
        })?;
        require(seen.insert(name), || format!("{name} is declared twice"))?;
    }
    require(seen.len() <= MEMBERS_MAX, || format!("more than {MEMBERS_MAX} names in one list"))
}
