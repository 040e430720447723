//! A memo says whom a transaction's adds to one object came from or went to, for its statement.
//!
//! It is an ordinary object with no owner, which the TypeScript SDK creates in that transaction, as
//! `sdk/typescript/src/statements.ts` lays it out. So it is found by its history identifier.

use serde::Deserialize;

use crate::value::Reader;
use crate::{Key, KeyRange, ObjectId};

/// As in the SDK's `pages.ts`.
const HOME_BYTES_MAX: usize = 96;

pub struct Memo {
    /// The object that was added to.
    pub of: ObjectId,
    /// The name of the handler that ran.
    pub message: String,
    pub postings: Vec<Posting>,
}

#[derive(Deserialize)]
pub struct Posting {
    /// By its place among the object's tallies, which no renaming changes.
    pub tally: u8,
    pub amount: i64,
    pub counterparty: Option<String>,
    pub reference: Option<String>,
}

impl Memo {
    /// From its plain fields.
    pub fn decode(plain: &[u8]) -> Option<Self> {
        let mut fields = Reader::new(plain);
        let of = fields.json()?.as_str()?.parse().ok()?;
        let message = fields.json()?.as_str()?.into();
        Some(Self { of, message, postings: serde_json::from_value(fields.json()?).ok()? })
    }

    /// Where the memos of an object lie: in its home, or else in one that is made from its id.
    pub fn keys_for(object: &ObjectId) -> KeyRange {
        let made = || object.as_str().replace(':', ".").replace('~', "");
        let mut home = object.home().map_or_else(made, String::from);
        home.truncate(HOME_BYTES_MAX);
        let first = Key::of("", Some(&home)).home();
        KeyRange { first, last: Key(first.0 | u64::from(u32::MAX)) }
    }
}
