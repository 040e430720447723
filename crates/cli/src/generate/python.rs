//! A Python module with a dataclass for each kind and record, and a method for each handler.
//!
//! `hopwire.typed`, in the client, converts values by the annotations that are written here.

use std::collections::BTreeSet;

use heck::{ToSnakeCase, ToUpperCamelCase};
use hopwire_model::schema::{Field, Index, Kind, Message, Type};
use serde_json::Value as Json;

use super::{joined, quoted};

/// Python's keywords, and what an annotation or a default may name.
const RESERVED: &str = "and as assert async await break class continue def del elif else except \
    finally for from global if import in is lambda nonlocal not or pass raise return try while with \
    yield False None True self bool dict int list str datetime hopwire typed \
    Api AsyncApi Decimal Literal Mapping Sequence Unpack";

/// Those that are not used are left out.
const IMPORTS: [(&str, &[&str]); 5] = [
    ("collections.abc", &["Mapping", "Sequence"]),
    ("dataclasses", &["dataclass", "field"]),
    ("datetime", &["datetime"]),
    ("decimal", &["Decimal"]),
    ("typing", &["Literal", "Unpack"]),
];

/// The blocking client, or the one for asyncio.
#[derive(Clone, Copy)]
struct Flavour {
    prefix: &'static str,
    def: &'static str,
    wait: &'static str,
}

const FLAVOURS: [Flavour; 2] = [
    Flavour { prefix: "", def: "def", wait: "" },
    Flavour { prefix: "Async", def: "async def", wait: "await " },
];

/// The names that are taken in one scope.
struct Scope(BTreeSet<String>);

impl Scope {
    fn without(names: &str) -> Self {
        Self(RESERVED.split(' ').chain(names.split(' ')).map(String::from).collect())
    }

    fn take(&mut self, mut name: String) -> String {
        if !name.starts_with(|first: char| first.is_ascii_alphabetic()) {
            name.insert(0, 'n');
        }
        while !self.0.insert(name.clone()) {
            name.push('_');
        }
        name
    }
}

struct Module {
    classes: Scope,
    /// Records with the same members share a class, so what one call returns can be given to another.
    records: Vec<(Vec<Field>, String)>,
    imported: BTreeSet<&'static str>,
    body: String,
}

pub fn source(kinds: &[Kind]) -> String {
    let (records, imported, body) = Default::default();
    let mut module = Module { classes: Scope::without(""), records, imported, body };
    let states = Vec::from_iter(kinds.iter().map(|kind| module.class_name(&kind.name)));
    for (kind, state) in kinds.iter().zip(&states) {
        module.dataclass(state, &kind.fields);
    }
    for flavour @ Flavour { prefix, .. } in FLAVOURS {
        let mut attributes = Scope::without("");
        let lines = joined(kinds.iter().zip(&states), "", |(kind, state)| {
            let (attribute, handle) =
                (attributes.take(kind.name.to_string()), module.handle(kind, state, flavour));
            let (name, class) = (quoted(&kind.name), module.kind(kind, (state, &handle), flavour));
            format!("        self.{attribute} = {class}(client, {name}, {state}, {handle})\n")
        });
        module.body += &format!(
            "\n\nclass {prefix}Api:\n    def __init__(self, client: hopwire.{prefix}Client) -> None:\n{lines}"
        );
    }
    let imports = joined(IMPORTS, "", |(from, names)| {
        match joined(names.iter().filter(|name| module.imported.contains(*name)), ", ", |name| {
            (*name).into()
        }) {
            none if none.is_empty() => none,
            names => format!("from {from} import {names}\n"),
        }
    });
    format!(
        r#""""Written by `hopwire generate --lang python`. Run that again when a program changes."""

# fmt: off
# ruff: noqa: E501
{imports}
import hopwire
from hopwire import typed
{}"#,
        module.body
    )
}

impl Module {
    fn class_name(&mut self, words: &str) -> String {
        self.classes.take(words.to_upper_camel_case())
    }

    fn import(&mut self, name: &'static str) -> &'static str {
        self.imported.insert(name);
        name
    }

    fn dataclass(&mut self, class: &str, fields: &[Field]) {
        let lines = joined(attributes(fields), "", |(attribute, field)| {
            let annotation =
                self.annotation(&field.r#type, &format!("{class} {}", field.name), false);
            let default =
                field.shown_default().map(|value| match self.literal(&field.r#type, &value) {
                    made if made.ends_with([')', ']', '}']) => {
                        format!("default_factory=lambda: {made}")
                    }
                    constant => format!("default={constant}"),
                });
            let name = (attribute != field.name)
                .then(|| format!("metadata={{\"json\": {}}}", quoted(&field.name)));
            match joined(default.into_iter().chain(name), ", ", |option| option) {
                none if none.is_empty() => format!("    {attribute}: {annotation}\n"),
                options => {
                    format!("    {attribute}: {annotation} = {}({options})\n", self.import("field"))
                }
            }
        });
        let (decorator, lines) =
            (self.import("dataclass"), if lines.is_empty() { "    pass\n" } else { &lines });
        self.body +=
            &format!("\n\n@{decorator}(frozen=True, kw_only=True)\nclass {class}:\n{lines}");
    }

    /// Writes the class that has a method for each index, if there are any, and returns its name.
    fn kind(
        &mut self,
        kind: &Kind,
        (state, handle): (&str, &str),
        Flavour { prefix, def, wait }: Flavour,
    ) -> String {
        if kind.indexes.is_empty() {
            return format!("typed.{prefix}Kind");
        }
        let mut names = Scope::without("watch");
        let methods = joined(&kind.indexes, "\n", |Index { name, on, .. }| {
            let (mut scope, mut parameters) =
                (Scope::without("search start stop descending home limit after at"), String::new());
            let fields = on.iter().filter_map(|name| kind.fields.iter().find(|it| it.name == name));
            let values = joined(fields, ", ", |Field { name, r#type, .. }| {
                let key = if *r#type == Type::Readers { &Type::String } else { r#type };
                let (parameter, key) =
                    (scope.take(name.to_snake_case()), self.annotation(key, "", true));
                parameters += &format!("{parameter}: typed.Omitted | {key} = typed.OMITTED, ");
                parameter
            });
            let (method, name, unpack) =
                (names.take(name.to_snake_case()), quoted(name), self.import("Unpack"));
            format!(
                "    {def} {method}(self, {parameters}/, **search: {unpack}[hopwire.Search]) -> hopwire.Page[{state}]:
        return {wait}self._page({name}, [{values}], search)\n"
            )
        });
        let class = self.class_name(&format!("{prefix} {} kind", kind.name));
        self.body +=
            &format!("\n\nclass {class}(typed.{prefix}Kind[{state}, {handle}]):\n{methods}");
        class
    }

    /// Writes the class of one object's methods, and returns its name.
    fn handle(&mut self, kind: &Kind, state: &str, flavour: Flavour) -> String {
        let mut names = Scope::without("id get history");
        let methods = joined(kind.handlers(), "\n", |handler| {
            self.method(&names.take(handler.name.to_snake_case()), kind, handler, flavour)
        });
        let (prefix, methods) =
            (flavour.prefix, if methods.is_empty() { "    pass\n" } else { &methods });
        let class = self.class_name(&format!("{prefix} {} handle", kind.name));
        self.body += &format!("\n\nclass {class}(typed.{prefix}Handle[{state}]):\n{methods}");
        class
    }

    fn method(
        &mut self,
        method: &str,
        kind: &Kind,
        handler: &Message,
        Flavour { def, wait, .. }: Flavour,
    ) -> String {
        let (call, option, sort, answer) = match kind.query(&handler.name) {
            Some(_) => ("query", "at", "hopwire.Cut", "Queried"),
            None => ("send", "key", "str", "Committed"),
        };
        let (place, mut names) =
            (format!("{} {}", kind.name, handler.name), Scope::without(option));
        let mut parameters = String::new();
        let arguments = joined(&handler.parameters, ", ", |Field { name, r#type, default }| {
            let parameter = names.take(name.to_snake_case());
            let annotation = self.annotation(r#type, &format!("{place} {name}"), true);
            parameters += &match default {
                Some(_) => format!("{parameter}: typed.Omitted | {annotation} = typed.OMITTED, "),
                None => format!("{parameter}: {annotation}, "),
            };
            format!("{}: {parameter}", quoted(name))
        });
        let result = handler
            .result
            .as_ref()
            .map(|it| self.annotation(it, &format!("{place} result"), false));
        let (name, result) = (quoted(&handler.name), result.unwrap_or("None".into()));
        format!(
            "    {def} {method}(self, *, {parameters}{option}: {sort} | None = None) -> hopwire.{answer}[{result}]:
        return {wait}self._{call}({name}, {{{arguments}}}, {result}, {option})\n"
        )
    }

    /// A record that has no class yet is named for its `place`.
    fn annotation(&mut self, r#type: &Type, place: &str, is_given: bool) -> String {
        match r#type {
            Type::Bool => "bool".into(),
            Type::I32 | Type::I64 | Type::I128 | Type::Tally => "int".into(),
            Type::String | Type::Id(_) | Type::Personal => "str".into(),
            Type::Ref(_) => "str | None".into(),
            Type::Readers => "list[str]".into(),
            Type::Decimal => self.import("Decimal").into(),
            Type::Time => self.import("datetime").into(),
            Type::Enum(words) => {
                format!("{}[{}]", self.import("Literal"), joined(words, ", ", quoted))
            }
            Type::Optional(inner) => format!("{} | None", self.annotation(inner, place, is_given)),
            Type::Array(element) => {
                let array = if is_given { self.import("Sequence") } else { "list" };
                format!("{array}[{}]", self.annotation(element, place, is_given))
            }
            Type::Map(element) => {
                let map = if is_given { self.import("Mapping") } else { "dict" };
                format!("{map}[str, {}]", self.annotation(element, place, is_given))
            }
            Type::Record(members) => self.class_of(members).cloned().unwrap_or_else(|| {
                let class = self.class_name(place);
                self.dataclass(&class, members);
                self.records.push((members.clone(), class.clone()));
                class
            }),
        }
    }

    fn class_of(&self, members: &[Field]) -> Option<&String> {
        self.records.iter().find(|(known, _)| known == members).map(|(_, class)| class)
    }

    /// For a type that has been annotated already.
    fn literal(&self, r#type: &Type, value: &Json) -> String {
        match (r#type, value) {
            (_, Json::Null) => "None".into(),
            (_, Json::Bool(true)) => "True".into(),
            (_, Json::Bool(false)) => "False".into(),
            (Type::Optional(inner), _) => self.literal(inner, value),
            (Type::I128, Json::String(digits)) => digits.clone(),
            (Type::Decimal, _) => format!("Decimal({value})"),
            (Type::Time, _) => format!("datetime.fromisoformat({value})"),
            (Type::Array(element), Json::Array(values)) => {
                format!("[{}]", joined(values, ", ", |value| self.literal(element, value)))
            }
            (Type::Map(element), Json::Object(entries)) => {
                let entry =
                    |(key, value)| format!("{}: {}", quoted(key), self.literal(element, value));
                format!("{{{}}}", joined(entries, ", ", entry))
            }
            (Type::Record(members), _) => {
                let member = |(attribute, it): (String, &Field)| {
                    format!("{attribute}={}", self.literal(&it.r#type, &value[it.name.as_str()]))
                };
                let class = self.class_of(members).expect("it has been annotated");
                format!("{class}({})", joined(attributes(members), ", ", member))
            }
            _ => value.to_string(),
        }
    }
}

/// Each field with its name in a dataclass.
fn attributes(fields: &[Field]) -> impl Iterator<Item = (String, &Field)> {
    let mut scope = Scope::without("field");
    fields.iter().map(move |field| (scope.take(field.name.to_snake_case()), field))
}
