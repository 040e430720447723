//! Which members a change to an object is filed under.

use std::sync::Arc;

use compact_str::CompactString;
use hopwire_model::schema::Kind;
use hopwire_model::value::Token;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::definition::{field_at, names_members, scalars};

/// A short hash of a member's name. A collision only sends a node changes that it then discards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberTag(u32);

/// The kinds that are watched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audiences(Arc<[Audience]>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Audience {
    kind: CompactString,
    /// Of the owner and the readers, among the plain fields.
    positions: Vec<usize>,
}

impl MemberTag {
    pub fn of(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()) as u32)
    }
}

impl Audiences {
    pub fn of<'a>(watched: impl IntoIterator<Item = &'a Kind>) -> Self {
        let audience = |kind: &Kind| {
            let naming =
                kind.plain_fields().enumerate().filter(|(_, field)| names_members(kind, field));
            Audience { kind: kind.name.clone(), positions: naming.map(|it| it.0).collect() }
        };
        Self(watched.into_iter().map(audience).collect())
    }

    pub fn kinds(&self) -> impl Iterator<Item = &CompactString> {
        self.0.iter().map(|audience| &audience.kind)
    }

    pub fn has(&self, kind: &str) -> bool {
        self.kinds().any(|it| it == kind)
    }

    /// The owner and the readers that these plain fields name. None, unless `kind` is watched.
    pub fn names_in<'a>(&'a self, kind: &str, plain: &'a [u8]) -> impl Iterator<Item = &'a str> {
        let positions =
            self.0.iter().find(|it| it.kind == kind).map_or(&[][..], |it| &it.positions);
        let values = positions.iter().filter_map(|&it| field_at(plain, it)).flat_map(scalars);
        values.filter_map(|value| if let Token::String(name) = value { Some(name) } else { None })
    }
}
