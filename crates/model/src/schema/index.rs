//! An order in which a kind's objects can be listed.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::{ArgumentError, Field, Kind, Type};

const INDEXES_MAX: usize = 8;
const FIELDS_MAX: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Index {
    pub name: CompactString,
    /// The fields to sort by. Ties go by id.
    pub on: Vec<CompactString>,
    /// An object is listed only while it meets all of these.
    #[serde(default)]
    pub only: Vec<Condition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Condition {
    pub field: CompactString,
    /// What the field must equal, as JSON text.
    pub value: String,
}

impl Kind {
    /// Says what is wrong with its indexes or with watching it, for a module to be rejected.
    pub fn check_indexes(&self) -> Result<(), String> {
        if self.indexes.len() > INDEXES_MAX {
            return Err(format!("more than {INDEXES_MAX} indexes"));
        }
        let has_readers = self.fields.iter().any(|field| field.r#type == Type::Readers);
        if self.watched && self.owner.is_none() && !has_readers {
            return Err("it is watched, but no field names an owner or readers to tell".into());
        }
        self.indexes.iter().try_for_each(|index| {
            index.check(self).map_err(|fault| format!("in the index {:.80}: {fault}", index.name))
        })
    }

    fn indexable(&self, name: &str) -> Result<&Field, String> {
        use Type::*;
        let field = self.fields.iter().find(|field| field.name == name);
        let field = field.ok_or_else(|| format!("there is no field {name:.80}"))?;
        match field.r#type.required() {
            Bool | I32 | I64 | String | Time | Enum(_) | Id(_) | Ref(_) | Readers => Ok(field),
            _ => Err(format!("{name} is not a bool, i32, i64, string, time, enum, id or readers")),
        }
    }
}

impl Index {
    /// Those that it sorts by.
    pub fn fields<'a>(&self, kind: &'a Kind) -> impl Iterator<Item = &'a Field> {
        self.on.iter().map_while(|name| kind.indexable(name).ok())
    }

    fn check(&self, kind: &Kind) -> Result<(), String> {
        if !(1..=FIELDS_MAX).contains(&self.on.len()) || self.only.len() > FIELDS_MAX {
            return Err(format!("`on` takes 1 to {FIELDS_MAX} fields, and `only` no more"));
        }
        for (place, name) in self.on.iter().enumerate() {
            kind.indexable(name)?;
            if self.on[..place].contains(name) {
                return Err(format!("it sorts by {name} twice"));
            }
        }
        self.only.iter().try_for_each(|condition| condition.encode(kind).map(drop))
    }
}

impl Condition {
    /// The value that its field must have, or for readers the name that must be among them.
    pub fn encode(&self, kind: &Kind) -> Result<Vec<u8>, String> {
        let field = kind.indexable(&self.field)?;
        let value = crate::json::parse(self.value.as_bytes()).ok();
        let encoded = value.and_then(|value| field.encode_key(&value).ok());
        encoded.ok_or_else(|| format!("{} cannot be {:.80}", field.name, self.value))
    }
}

impl Field {
    /// The encoding of a value that an index may hold of this field. Of readers it holds one name.
    pub fn encode_key(&self, value: &Json) -> Result<Vec<u8>, ArgumentError> {
        let r#type = if self.r#type == Type::Readers { &Type::String } else { &self.r#type };
        let mut bytes = Vec::new();
        r#type.encode(value, &mut bytes).map(|()| bytes)
    }
}
