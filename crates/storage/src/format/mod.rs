//! What the bytes of a store's files mean. Nothing here does I/O.
//!
//! Every file is a sequence of blocks and then a table of [`contents`]. A segment's blocks hold
//! [`row`]s. The blocks of every other kind are sorted [`page`]s of [`index`] rows, and then the
//! pieces of a [`filter`].
//!
//! Bytes are parsed only after their hash has been checked, so those that do not parse were
//! written by another version.

pub mod contents;
pub mod filter;
pub mod index;
pub mod keyed;
pub mod mend;
pub mod page;
pub mod row;

use hopwire_model::encoding::decode_prefix;
use hopwire_model::{StoreError, StoreResult};
use serde::Deserialize;

/// Takes a value off the front of `bytes`.
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> StoreResult<T> {
    match decode_prefix(bytes) {
        Ok((value, rest)) => {
            *bytes = rest;
            Ok(value)
        }
        Err(_) => Err(undecodable()),
    }
}

fn undecodable() -> StoreError {
    StoreError::OtherVersion("a block is intact, but does not decode".into())
}
