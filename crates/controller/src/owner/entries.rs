//! Packs rulings into entries of the log.
//!
//! An entry travels whole, and a peer takes no message above a limit. One that was too large would
//! stop its controller for as long as its leader led. Rulings are independent of each other, so a
//! batch can be divided anywhere.

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_model::{Archive, Moment, StoreResult, decode_stored};

use super::ledger::{Ledger, Ruling};

/// Each entry with the rulings in it, in their order.
pub fn pack(mut rulings: Vec<Ruling>, bytes_max: usize) -> Vec<(Bytes, Vec<Ruling>)> {
    if rulings.is_empty() {
        return Vec::new();
    }
    let mut entry = Vec::with_capacity(256 * rulings.len());
    encode_into(&rulings, &mut entry);
    if entry.len() <= bytes_max || rulings.len() == 1 {
        return vec![(entry.into(), rulings)];
    }
    drop(entry);
    let later = rulings.split_off(rulings.len() / 2);
    [rulings, later].into_iter().flat_map(|half| pack(half, bytes_max)).collect()
}

pub fn unpack(entry: &[u8]) -> StoreResult<Vec<Ruling>> {
    decode_stored(entry, "an entry of the log")
}

/// The checkpoint that a log leads to, with no replica around it. This is for the fuzzer.
pub fn replay<'a>(
    log: impl IntoIterator<Item = &'a [u8]>,
    archive: &mut impl Archive,
) -> StoreResult<Bytes> {
    let (mut ledger, now) = (Ledger::default(), Moment::default());
    for entry in log {
        for ruling in unpack(entry)? {
            ledger.apply(&ruling, archive, now)?;
        }
    }
    let checkpoint = ledger.save();
    assert_eq!(Ledger::restore(&checkpoint, now)?.save(), checkpoint);
    Ok(checkpoint)
}
