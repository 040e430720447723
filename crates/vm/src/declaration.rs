//! Reads the schema that a module declares, and checks that the rest of the system can rely on it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hopwire_model::schema::{Conserved, Field, Kind, Message, Renamed, Retry, Senders, Type};
use hopwire_model::value::DEPTH_MAX;
use hopwire_model::{Call, ObjectId, Schema, letter};

use crate::InvalidModule;
use crate::limits::TALLIES_MAX;

const NAME_BYTES_MAX: usize = Call::MESSAGE_BYTES_MAX;
/// Of kinds in a program, and of fields, messages or parameters in one place.
const MEMBERS_MAX: usize = 128;
/// From a second to a year. Each try is a transaction, which is kept for ever.
const RETRY_EVERY_MS: RangeInclusive<u64> = 1_000..=366 * 86_400_000;
const RETRIES_MAX: u32 = 10_000;
const WORDS_MAX: usize = 512;
/// These follow an object's id in routes of the HTTP API, where a message's name goes.
const RESERVED_MESSAGES: [&str; 3] = ["history", "owner", "requests"];

type Checked = Result<(), String>;

/// From the custom section that holds it. Unless the module's version of the rules `conserves`, all
/// that the schema says of conserved tallies is ignored, as it was by the releases before them.
pub fn parse(section: &[u8], conserves: bool) -> Result<Schema, InvalidModule> {
    let mut schema: Schema =
        serde_json::from_slice(section).map_err(|e| InvalidModule::Schema(e.to_string()))?;
    if !conserves {
        // The builds that run such a module without protocol 27 could not decode this type.
        if schema.kinds.iter().any(uses_personal) {
            let needed = crate::limits::CONSERVING_ABI_VERSION;
            return Err(InvalidModule::Schema(format!("personal data needs ABI version {needed}")));
        }
        schema.forget_conservation();
        schema.kinds.iter_mut().for_each(|kind| kind.memos = None);
    }
    check_schema(&schema).map_err(InvalidModule::Schema)?;
    Ok(schema)
}

fn uses_personal(kind: &Kind) -> bool {
    let fields = kind.fields.iter().chain(kind.handlers().flat_map(|it| &it.parameters));
    let results = kind.handlers().flat_map(|it| &it.result);
    fields.map(|field| &field.r#type).chain(results).any(Type::holds_personal)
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
    check_names(kind.handlers().map(|handler| handler.name.as_str()))?;
    for query in &kind.queries {
        require(query.result.is_some() && !query.creates && !query.posted, || {
            format!(
                "the query {} must return a value, and neither create nor be posted",
                query.name
            )
        })?;
    }
    let (readers, values): (Vec<_>, Vec<_>) =
        kind.plain_fields().partition(|field| field.r#type == Type::Readers);
    values.iter().try_for_each(|field| check_field(field, schema, DEPTH_MAX))?;
    check_readers(kind, &readers)?;
    check_owner(kind)?;
    check_names(kind.indexes.iter().map(|index| index.name.as_str()))?;
    kind.check_indexes()?;
    check_renamed(kind)?;
    check_conserved(kind, schema)?;
    require(
        kind.memos.iter().all(|memos| memos != letter::KIND && schema.kind(memos).is_some()),
        || "its memos must be of a kind that the program declares".into(),
    )?;
    for name in kind.shared.iter().flatten() {
        let is_it = |field: &Field| field.name == *name && field.r#type == Type::Tally;
        require(kind.fields.iter().any(is_it), || {
            format!("{name:.80} is shared, but is no tally")
        })?;
    }
    kind.handlers().try_for_each(|message| {
        check_message(message, schema).map_err(|fault| format!("in {}: {fault}", message.name))
    })
}

fn check_renamed(kind: &Kind) -> Checked {
    check_names(kind.renamed.iter().map(|renamed| renamed.was.as_str()))?;
    let has = |name| kind.fields.iter().any(|field| field.name == name);
    kind.renamed.iter().try_for_each(|Renamed { field, was }| {
        require(has(field), || format!("{field:.80} is renamed, but is no field"))?;
        require(!has(was), || format!("{field} was called {was}, so no field can be called that"))
    })
}

fn check_conserved(kind: &Kind, schema: &Schema) -> Checked {
    let all = || schema.kinds.iter().flat_map(|kind| &kind.conserved);
    check_names(kind.conserved.iter().map(|rule| rule.tally.as_str()))?;
    for rule @ Conserved { tally, total, by } in &kind.conserved {
        check_names([total.as_str()])?;
        if let Some(by) = by.as_ref().filter(|by| kind.currency_field(by).is_none()) {
            return Err(format!(
                "{tally} is conserved by {by:.80}, which must be a field of the same kind that holds \
                 a string, an enum or an id, and is not optional"
            ));
        }
        require(kind.locate(rule).is_some(), || format!("{tally} is conserved, but is no tally"))?;
        require(all().all(|it| it.total != total || it.by.is_some() == by.is_some()), || {
            format!("either every tally of \"{total}\" is conserved by a field, or none is")
        })?;
    }
    require(kind.queries.iter().all(|query| query.issues.is_empty()), || {
        "a query changes nothing, so it cannot issue anything".into()
    })?;
    kind.messages.iter().try_for_each(|Message { name, issues, .. }| {
        check_names(issues.iter().map(|total| total.as_str()))?;
        let unknown = issues.iter().find(|total| !all().any(|rule| rule.total == **total));
        unknown.map_or(Ok(()), |total| {
            Err(format!("{name} issues \"{total}\", but no tally is conserved under that name"))
        })
    })
}

fn check_owner(kind: &Kind) -> Checked {
    let Some(owner) = &kind.owner else {
        let is_for_owner = kind.handlers().any(|message| message.senders == Senders::Owner);
        return require(!is_for_owner, || "a message is for the owner, but no field is".into());
    };
    let is_string = |field: &Field| field.name == *owner && field.r#type == Type::String;
    require(kind.fields.iter().any(is_string), || "the owner must be a string field".into())
}

fn check_readers(kind: &Kind, fields: &[&Field]) -> Checked {
    require(fields.len() <= 1, || "only one field can name the readers".into())?;
    for message in kind.handlers().filter(|message| message.senders == Senders::Readers) {
        require(!fields.is_empty(), || "a message is for the readers, but no field is".into())?;
        require(!message.creates, || "an object has no readers before it is created".into())?;
    }
    fields.iter().copied().try_for_each(check_default)
}

fn check_message(message: &Message, schema: &Schema) -> Checked {
    let is_reserved = RESERVED_MESSAGES.contains(&message.name.as_str());
    require(!is_reserved, || "the HTTP API uses this name; choose another".into())?;
    let is_sound = |it: Retry| RETRY_EVERY_MS.contains(&it.every_ms) && it.times <= RETRIES_MAX;
    require(message.retry.is_none_or(is_sound), || {
        format!("a letter is tried again after a second to a year, up to {RETRIES_MAX} times")
    })?;
    check_names(message.parameters.iter().map(|parameter| parameter.name.as_str()))?;
    message
        .parameters
        .iter()
        .try_for_each(|parameter| check_field(parameter, schema, DEPTH_MAX))?;
    message.result.iter().try_for_each(|result| check_type(result, schema, DEPTH_MAX))
}

fn check_field(field: &Field, schema: &Schema, depth: usize) -> Checked {
    check_type(&field.r#type, schema, depth)?;
    check_default(field)
}

fn check_default(field: &Field) -> Checked {
    let is_sound = field.default.is_none() || field.encode(None, &mut Vec::new()).is_ok();
    require(is_sound, || format!("the default of {} is not of its type", field.name))
}

fn check_type(r#type: &Type, schema: &Schema, depth: usize) -> Checked {
    match r#type {
        Type::Bool | Type::I32 | Type::I64 | Type::String => Ok(()),
        Type::I128 | Type::Decimal | Type::Time | Type::Personal => Ok(()),
        Type::Ref(kind) | Type::Id(kind) => {
            require(schema.kind(kind).is_some(), || format!("no kind {kind:?}"))
        }
        Type::Enum(words) => require((1..=WORDS_MAX).contains(&words.len()), || {
            format!("an enum has 1 to {WORDS_MAX} words")
        }),
        Type::Optional(inner) if matches!(**inner, Type::Optional(_) | Type::Ref(_)) => {
            Err("what is optional cannot be null already".into())
        }
        Type::Optional(inner) => check_type(inner, schema, depth),
        Type::Array(_) | Type::Map(_) | Type::Record(_) if depth == 0 => {
            Err(format!("records, maps and arrays nest more than {DEPTH_MAX} deep"))
        }
        Type::Array(element) | Type::Map(element) => check_type(element, schema, depth - 1),
        Type::Record(members) => {
            check_names(members.iter().map(|member| member.name.as_str()))?;
            members.iter().try_for_each(|member| check_field(member, schema, depth - 1))
        }
        Type::Readers => Err("readers can only be a field of an object".into()),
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

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_module_that_needs_protocol_27_can_declare_personal_data() {
        let schema = br#"{"name": "p", "kinds": [{"name": "k", "fields": [], "messages": [
            {"name": "m", "creates": false, "parameters": [{"name": "a", "type": {"array": "personal"}}]}
        ]}]}"#;
        assert!(super::parse(schema, true).is_ok() && super::parse(schema, false).is_err());
    }
}
