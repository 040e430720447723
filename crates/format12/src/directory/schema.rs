//! What a program declares, and whether one version of it may follow another.

use serde::Deserialize;
use serde_json::Value as Json;

#[derive(Deserialize)]
pub struct Schema {
    pub name: String,
    pub kinds: Vec<Kind>,
}

#[derive(Deserialize)]
pub struct Kind {
    pub name: String,
    fields: Vec<Field>,
    messages: Vec<Message>,
    owner: Option<String>,
}

#[derive(Deserialize)]
struct Message {
    name: String,
    creates: bool,
    parameters: Vec<Field>,
    _result: Option<Type>,
    _senders: u8,
    /// Whether the program may send it in a letter.
    posted: bool,
}

#[derive(Deserialize)]
struct Field {
    name: String,
    r#type: Type,
    default: Option<String>,
}

#[derive(PartialEq, Eq, Deserialize)]
enum Type {
    Bool,
    I32,
    I64,
    String,
    Ref(String),
    Array(Box<Type>),
    Tally,
}

impl Schema {
    /// Whether this version can take over from `current`. `past` is every version so far.
    pub fn may_replace(&self, current: &Self, past: &[&Self]) -> bool {
        current.kinds.iter().all(|old| {
            let past = || past.iter().filter_map(|schema| schema.kind(&old.name));
            let fewest_fields = past().map(|kind| kind.fields.len()).min();
            self.kind(&old.name).is_some_and(|new| {
                new.reads_objects_of(old, fewest_fields.unwrap_or(old.fields.len()))
                    && past().all(|earlier| new.takes_letters_of(earlier))
            })
        })
    }

    fn kind(&self, name: &str) -> Option<&Kind> {
        self.kinds.iter().find(|kind| kind.name == name)
    }
}

impl Kind {
    /// Every object has the first `always_stored` fields. For the rest it may rely on the default.
    fn reads_objects_of(&self, old: &Self, always_stored: usize) -> bool {
        let is_kept = |(index, was): (usize, &Field)| {
            self.fields.get(index).is_some_and(|kept| {
                kept.is_same(was)
                    && (index < always_stored || kept.default_json() == was.default_json())
            })
        };
        let mut added = self.fields.iter().skip(always_stored);
        let added_owner = added.find(|field| Some(&field.name) == self.owner.as_ref());
        old.fields.iter().enumerate().all(is_kept)
            && added_owner.and_then(Field::default_json).is_none_or(|name| name == "")
            && (old.owner.is_none() || self.owner == old.owner)
    }

    fn takes_letters_of(&self, earlier: &Self) -> bool {
        earlier.messages.iter().filter(|was| was.posted).all(|was| {
            self.messages.iter().find(|now| now.name == was.name).is_some_and(|now| {
                let split = now.parameters.split_at_checked(was.parameters.len());
                split.is_some_and(|(kept, added)| {
                    now.creates == was.creates
                        && kept.iter().zip(&was.parameters).all(|(kept, was)| kept.is_same(was))
                        && added.iter().all(|parameter| parameter.default.is_some())
                })
            })
        })
    }
}

impl Field {
    fn is_same(&self, other: &Self) -> bool {
        self.name == other.name && self.r#type == other.r#type
    }

    fn default_json(&self) -> Option<Json> {
        serde_json::from_str(self.default.as_ref()?).ok()
    }
}
