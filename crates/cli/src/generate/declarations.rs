//! The types that `connect` takes from a program's own source, for whoever does not have that.

use hopwire_model::schema::{Field, Index, Kind, Message, Type};

use super::{joined, property, quoted};

/// What is given may be read-only, and may leave out what has a default.
#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Given,
    Read,
}

pub fn source(kinds: &[Kind]) -> String {
    let handlers = joined(kinds, "", |kind| {
        joined(&kind.messages, "", |message| handler("Message", kind, message))
            + &joined(&kind.queries, "", |query| handler("Query", kind, query))
    });
    format!(
        r#"// Written by `hopwire generate --lang typescript`. Run that again when a program changes.
//
//     import type * as program from "./THIS-FILE.js";
//     const hopwire = connect<typeof program>();

import type {{ Declared }} from "@hopwire/client";

export declare const db: Declared.Database<{{
{}}}>;

export declare const handlers:{};
"#,
        joined(kinds, "", kind),
        if handlers.is_empty() { " never" } else { &handlers },
    )
}

fn kind(kind: &Kind) -> String {
    let field = |Field { name, r#type, .. }: &Field| {
        let key = if *r#type == Type::Readers { ", string" } else { "" };
        format!(
            "      {}: Declared.Field<{}{key}>;\n",
            property(name),
            spell(r#type, Direction::Read)
        )
    };
    let index = |Index { name, on, .. }: &Index| {
        format!(" {}: {{ on: [{}] }};", property(name), joined(on, ", ", quoted))
    };
    format!(
        "  {}: {{\n    fields: {{\n{}    }};\n    indexes: {{{} }};\n    watched: {};\n  }};\n",
        property(&kind.name),
        joined(&kind.fields, "", field),
        joined(&kind.indexes, "", index),
        kind.watched,
    )
}

fn handler(sort: &str, kind: &Kind, handler: &Message) -> String {
    format!(
        "\n  | Declared.{sort}<{}, {}, {}, {}>",
        quoted(&kind.name),
        quoted(&handler.name),
        record(&handler.parameters, Direction::Given),
        handler.result.as_ref().map_or("null".into(), |result| spell(result, Direction::Read)),
    )
}

fn record(members: &[Field], direction: Direction) -> String {
    if members.is_empty() {
        return "Record<string, never>".into();
    }
    let member = |Field { name, r#type, default }: &Field| match (direction, default) {
        (Direction::Given, Some(_)) => {
            format!("{}?: {} | undefined", property(name), spell(r#type, direction))
        }
        _ => format!("{}: {}", property(name), spell(r#type, direction)),
    };
    format!("{{ {} }}", joined(members, "; ", member))
}

fn spell(r#type: &Type, direction: Direction) -> String {
    let readonly = if direction == Direction::Given { "Readonly" } else { "" };
    match r#type {
        Type::Bool => "boolean".into(),
        Type::I32 => "number".into(),
        Type::I64 | Type::I128 | Type::Tally => "bigint".into(),
        Type::Personal => "`personal:${string}`".into(),
        Type::String | Type::Decimal => "string".into(),
        Type::Time => "Date".into(),
        Type::Readers => "string[]".into(),
        Type::Enum(words) => joined(words, " | ", quoted),
        Type::Id(kind) => format!("`{kind}:${{string}}`"),
        Type::Ref(kind) => format!("`{kind}:${{string}}` | null"),
        Type::Optional(inner) => format!("{} | null", spell(inner, direction)),
        Type::Array(element) => format!("{readonly}Array<{}>", spell(element, direction)),
        Type::Map(element) => format!("{readonly}Map<string, {}>", spell(element, direction)),
        Type::Record(members) => record(members, direction),
    }
}
