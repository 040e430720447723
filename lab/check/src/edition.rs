//! Versions of a program that differ only in what they take from clients.
//!
//! Names, defaults and senders are all in a module's schema, and its code knows nothing of them. So
//! any module can be made into these, and whichever of them runs a request, the model is the same.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const SCHEMA_SECTION: &[u8] = b"hopwire.schema";
/// Of the same length, so that nothing in the module moves.
const RETIRED_SECTION: &[u8] = b"hopwire.former";

/// Members may send every message, but for what is said here. That applies to the messages that
/// neither create an object nor come in a letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edition {
    Plain,
    /// One more parameter, which clients leave out, with this default.
    Defaulted(i64),
    /// The same without a default.
    Demanding,
    /// The first parameter has another name.
    Renamed,
    ForOperators,
}

impl Edition {
    pub const LENIENT: [Self; 3] = [Self::Plain, Self::Defaulted(0), Self::Defaulted(1)];
    /// These reject a member's new requests.
    pub const STRICT: [Self; 3] = [Self::Demanding, Self::Renamed, Self::ForOperators];

    pub fn is_strict(self) -> bool {
        Self::STRICT.contains(&self)
    }

    pub fn of(self, module: &[u8]) -> Vec<u8> {
        redeclare(module, |kind| each(&mut kind["messages"]).for_each(|it| self.change(it)))
    }

    fn change(self, message: &mut Value) {
        message["senders"] = "members".into();
        if message["creates"] == true || message["posted"] == true {
            return;
        }
        let parameters = message["parameters"].as_array_mut().expect("a list");
        match self {
            Self::Plain => {}
            Self::Defaulted(default) => parameters
                .push(json!({ "name": "spare", "type": "i64", "default": default.to_string() })),
            Self::Demanding => parameters.push(json!({ "name": "spare", "type": "i64" })),
            Self::Renamed => parameters.iter_mut().take(1).for_each(|p| p["name"] = "other".into()),
            Self::ForOperators => message["senders"] = "operators".into(),
        }
    }
}

/// The same code, with each kind of its schema changed.
///
/// # Panics
/// If `module` has no schema.
pub fn redeclare(module: &[u8], change: impl FnMut(&mut Value)) -> Vec<u8> {
    let name = module.windows(SCHEMA_SECTION.len()).rposition(|name| name == SCHEMA_SECTION);
    let (before, rest) = module.split_at(name.expect("a module has a schema"));
    let rest = &rest[SCHEMA_SECTION.len()..];
    let mut schema = Value::deserialize(&mut serde_json::Deserializer::from_slice(rest))
        .expect("a schema is JSON");
    each(&mut schema["kinds"]).for_each(change);
    [before, RETIRED_SECTION, rest, &schema_section(&schema)].concat()
}

fn each(list: &mut Value) -> impl Iterator<Item = &mut Value> {
    list.as_array_mut().into_iter().flatten()
}

/// A custom section of WebAssembly, with its length in three bytes of LEB128.
fn schema_section(schema: &Value) -> Vec<u8> {
    let text = schema.to_string();
    let length = 1 + SCHEMA_SECTION.len() + text.len();
    let length = [length as u8 | 0x80, (length >> 7) as u8 | 0x80, (length >> 14) as u8];
    [&[0], &length[..], &[SCHEMA_SECTION.len() as u8], SCHEMA_SECTION, text.as_bytes()].concat()
}
