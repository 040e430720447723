//! A TypeScript program with a given schema, whose handlers are still to be written.

use hopwire_model::schema::{
    Condition, Conserved, Field, Index, Kind, Message, Retry, Senders, Type,
};
use serde_json::{Value as Json, json};

use super::collections::{Collection, without_pages};
use super::{joined, property, quoted};

pub fn source(kinds: &[Kind]) -> String {
    let handlers = joined(kinds, "", |kind| {
        let sort = |message: &Message| if message.creates { "create" } else { "message" };
        joined(&kind.messages, "", |message| handler(sort(message), kind, message))
            + &joined(&kind.queries, "", |query| handler("query", kind, query))
    });
    format!(
        r#"import {{ kind, refuse, schema, t }} from "hopwire";

// Keep the fields in this order. To take over, package.json must have the deployed program's name.
export const db = schema({{
{}}});

// Replace every use of this before you deploy.
const notWritten = (): never => refuse("not_written");
{handlers}"#,
        joined(without_pages(kinds), "", |it| kind(&it, kinds)),
    )
}

fn kind(kind: &Kind, all: &[Kind]) -> String {
    let field = |field: &Field| {
        let is_shared = kind.shared.iter().flatten().any(|name| name == field.name);
        let base = match &field.r#type {
            Type::Tally if is_shared => "t.sharedTally".into(),
            _ if kind.owner.as_ref() == Some(&field.name) => "t.owner".into(),
            r#type => spell(r#type),
        };
        let rule = kind.conserved.iter().find(|rule| rule.tally == field.name);
        let base = base + &joined(rule, "", conserved);
        let whole = Collection::in_field(field, all).map_or(base + &default(field), collection);
        let renamed = kind.renamed.iter().filter(|renamed| renamed.field == field.name);
        let was = joined(renamed, "", |renamed| format!(".was({})", quoted(&renamed.was)));
        format!("    {}: {whole}{was},\n", property(&field.name))
    };
    let indexes = joined(&kind.indexes, ", ", |it| index(it, kind));
    let options = [
        (!indexes.is_empty()).then(|| format!("indexes: {{ {indexes} }}")),
        kind.watched.then(|| "watched: true".into()),
        kind.memos.is_some().then(|| "statements: true".into()),
    ];
    let options = if options.iter().any(Option::is_some) {
        format!(", {}", object(options))
    } else {
        String::new()
    };
    format!(
        "  {}: kind({{\n{}  }}{options}),\n",
        property(&kind.name),
        joined(&kind.fields, "", field)
    )
}

fn conserved(Conserved { total, by, .. }: &Conserved) -> String {
    let by = joined(by, "", |by| format!(", {{ by: {} }}", quoted(by)));
    format!(".conserved({}{by})", quoted(total))
}

fn collection(Collection { item, order, .. }: Collection) -> String {
    let item = spell(&item.r#type) + &default(&item);
    match joined(order, ", ", quoted) {
        none if none.is_empty() => format!("t.queue({item})"),
        order => format!("t.sorted({item}, [{order}])"),
    }
}

fn index(Index { name, on, only }: &Index, kind: &Kind) -> String {
    let condition = |Condition { field: name, value }: &Condition| {
        let field = kind.fields.iter().find(|field| field.name == name)?;
        let value = serde_json::from_str(value).ok()?;
        Some(format!("{}: {}", property(name), literal(&field.r#type, &value)))
    };
    let only = (!only.is_empty()).then(|| format!("only: {}", object(only.iter().map(condition))));
    format!(
        "{}: {}",
        property(name),
        object([Some(format!("on: [{}]", joined(on, ", ", quoted))), only])
    )
}

fn handler(sort: &str, kind: &Kind, handler: &Message) -> String {
    let Message { name, parameters, result, senders, posted, retry, issues, .. } = handler;
    let options = object([
        (*senders != Senders::Operators).then(|| format!("from: {}", json!(senders))),
        (!parameters.is_empty()).then(|| format!("args: {}", members(parameters))),
        result.as_ref().map(|result| format!("returns: {}", spell(result))),
        (!issues.is_empty()).then(|| format!("issues: [{}]", joined(issues, ", ", quoted))),
        posted.then(|| match retry {
            Some(Retry { every_ms, times }) => {
                format!("posted: {{ retry: {{ every: \"{every_ms}ms\", times: {times} }} }}")
            }
            None => "posted: true".into(),
        }),
    ]);
    let kind = match property(&kind.name) {
        bare if bare == kind.name => format!(".{bare}"),
        quoted => format!("[{quoted}]"),
    };
    format!("\ndb.kinds{kind}.{sort}({}, {options}, notWritten);\n", quoted(name))
}

fn object(members: impl IntoIterator<Item = Option<String>>) -> String {
    match joined(members.into_iter().flatten(), ", ", |member| member) {
        none if none.is_empty() => "{}".into(),
        members => format!("{{ {members} }}"),
    }
}

fn members(fields: &[Field]) -> String {
    let member =
        |it: &Field| format!("{}: {}{}", property(&it.name), spell(&it.r#type), default(it));
    object(fields.iter().map(member).map(Some))
}

/// What is optional is null by default already.
fn default(field: &Field) -> String {
    let value = field.shown_default().filter(|value| !value.is_null());
    joined(value, "", |value| format!(".default({})", literal(&field.r#type, &value)))
}

fn spell(r#type: &Type) -> String {
    match r#type {
        Type::Bool => "t.bool".into(),
        Type::I32 => "t.i32".into(),
        Type::I64 => "t.i64".into(),
        Type::I128 => "t.i128".into(),
        Type::String => "t.string".into(),
        Type::Personal => "t.personal".into(),
        Type::Decimal => "t.decimal".into(),
        Type::Time => "t.time".into(),
        Type::Tally => "t.tally".into(),
        Type::Readers => "t.readers".into(),
        Type::Enum(words) => format!("t.enum({})", joined(words, ", ", quoted)),
        Type::Id(kind) => format!("t.id({})", quoted(kind)),
        Type::Ref(kind) => format!("t.optional(t.id({}))", quoted(kind)),
        Type::Optional(inner) => format!("t.optional({})", spell(inner)),
        Type::Array(element) => format!("t.array({})", spell(element)),
        Type::Map(element) => format!("t.map({})", spell(element)),
        Type::Record(fields) => format!("t.record({})", members(fields)),
    }
}

fn literal(r#type: &Type, value: &Json) -> String {
    match (r#type, value) {
        (_, Json::Null) => "null".into(),
        (Type::Optional(inner), _) => literal(inner, value),
        (Type::I64 | Type::I128, Json::String(digits)) => format!("{digits}n"),
        (Type::I64, _) => format!("{value}n"),
        (Type::Time, _) => format!("new Date({value})"),
        (Type::Array(element), Json::Array(values)) => {
            format!("[{}]", joined(values, ", ", |value| literal(element, value)))
        }
        (Type::Map(element), Json::Object(entries)) => {
            let entry = |(key, value)| format!("[{}, {}]", quoted(key), literal(element, value));
            format!("new Map([{}])", joined(entries, ", ", entry))
        }
        (Type::Record(fields), _) => object(fields.iter().map(|Field { name, r#type, .. }| {
            Some(format!("{}: {}", property(name), literal(r#type, &value[name.as_str()])))
        })),
        _ => value.to_string(),
    }
}
