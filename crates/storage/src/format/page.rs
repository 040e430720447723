//! A block of a sorted file: keys and values, each with its length in front.

use hopwire_model::StoreResult;
use hopwire_model::encoding::encode_into;

use super::{take, take_each};

pub fn push(key: &[u8], value: &[u8], page: &mut Vec<u8>) {
    push_bytes(key, page);
    push_bytes(value, page);
}

/// Encodes as serde does, which would take a slice a byte at a time.
pub(super) fn push_bytes(bytes: &[u8], to: &mut Vec<u8>) {
    encode_into(&bytes.len(), to);
    to.extend_from_slice(bytes);
}

/// Takes the first key and value off the front of `page`.
pub fn pop<'a>(page: &mut &'a [u8]) -> StoreResult<(&'a [u8], &'a [u8])> {
    take(page)
}

pub fn find<'a>(page: &'a [u8], key: &[u8]) -> StoreResult<Option<&'a [u8]>> {
    for row in take_each::<(&[u8], &[u8])>(page) {
        let (found, value) = row?;
        if found == key {
            return Ok(Some(value));
        }
    }
    Ok(None)
}
