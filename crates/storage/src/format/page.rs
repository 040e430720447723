//! A block of a sorted file: keys and values, each with its length in front.

use hopwire_model::StoreResult;
use hopwire_model::encoding::encode_into;

use super::take;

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
#[inline]
pub fn pop<'a>(page: &mut &'a [u8]) -> StoreResult<(&'a [u8], &'a [u8])> {
    Ok((pop_bytes(page)?, pop_bytes(page)?))
}

/// Decodes as serde does, but with no call for the lengths that most rows have.
#[inline]
pub(super) fn pop_bytes<'a>(from: &mut &'a [u8]) -> StoreResult<&'a [u8]> {
    let parts = match **from {
        [length @ ..0x80, ref rest @ ..] => rest.split_at_checked(length.into()),
        [low, high @ ..0x80, ref rest @ ..] => {
            rest.split_at_checked(usize::from(high) << 7 | usize::from(low & 0x7f))
        }
        _ => None,
    };
    let Some((bytes, rest)) = parts else { return take(from) };
    *from = rest;
    Ok(bytes)
}

pub fn find<'a>(mut page: &'a [u8], key: &[u8]) -> StoreResult<Option<&'a [u8]>> {
    while !page.is_empty() {
        let (found, value) = pop(&mut page)?;
        if found == key {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_are_read_as_serde_reads_them(head: [u8; 3], length in 0..20_000_usize) {
            let bytes = Vec::from_iter(head.into_iter().chain(std::iter::repeat(7)).take(length));
            let (mut quick, mut usual) = (&bytes[..], &bytes[..]);
            prop_assert_eq!((pop_bytes(&mut quick).ok(), quick), (take(&mut usual).ok(), usual));
        }
    }
}
