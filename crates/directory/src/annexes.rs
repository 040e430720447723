//! What catalogs have held only since protocol 27.
//!
//! The encoding does not describe itself, so a released type can gain no field. But a listing says
//! which protocol is in force. From 27 on, whatever holds a listing ends with a list of annexes, and
//! before that it has the very bytes that earlier builds wrote.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use hopwire_model::Digest;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::catalog::Listing;
use crate::change_log::DatedChange;
use crate::since;

/// Whatever else catalogs come to hold is a new variant at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Annex {
    Changes(Vec<Arc<DatedChange>>),
    /// A field of the listing.
    PersonalStore(Digest),
}

/// The encoding of a catalog, or of the part of one that a node lacks.
#[derive(Clone, Debug)]
pub(crate) struct Annexed<T> {
    pub listing: Listing,
    pub body: T,
    pub annexes: Vec<Annex>,
}

impl Annex {
    pub fn changes_in(annexes: Vec<Self>) -> impl Iterator<Item = Arc<DatedChange>> {
        annexes.into_iter().flat_map(|annex| match annex {
            Self::Changes(changes) => changes,
            _ => Vec::new(),
        })
    }
}

fn has_annexes(listing: &Listing) -> bool {
    listing.protocol.in_force >= since::SCOPES
}

impl<T: Serialize> Serialize for Annexed<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let has_annexes = has_annexes(&self.listing);
        let mut parts = out.serialize_tuple(2 + usize::from(has_annexes))?;
        parts.serialize_element(&self.listing)?;
        parts.serialize_element(&self.body)?;
        if has_annexes {
            let of_listing = self.listing.personal_store.map(Annex::PersonalStore);
            parts.serialize_element(&Vec::from_iter(self.annexes.iter().chain(&of_listing)))?;
        }
        parts.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Annexed<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(3, Parts(PhantomData))
    }
}

struct Parts<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Parts<T> {
    type Value = Annexed<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a catalog")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let missing = |place| A::Error::invalid_length(place, &self);
        let mut listing: Listing = parts.next_element()?.ok_or_else(|| missing(0))?;
        let body = parts.next_element()?.ok_or_else(|| missing(1))?;
        let mut annexes: Vec<Annex> = match has_annexes(&listing) {
            true => parts.next_element()?.ok_or_else(|| missing(2))?,
            false => Vec::new(),
        };
        annexes.retain(|annex| match annex {
            Annex::PersonalStore(identity) => {
                listing.personal_store = Some(*identity);
                false
            }
            _ => true,
        });
        Ok(Annexed { listing, body, annexes })
    }
}
