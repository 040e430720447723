//! Packs commands into entries of the log.
//!
//! An entry travels whole, and a peer takes no message above a limit. One that was too large would
//! stop its controller for as long as its leader led. Commands are independent of each other, so a
//! batch can be divided anywhere.

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_model::{Archive, KeyRange, Moment, StoreResult, decode_stored};

use super::{Command, StateMachine};

/// Each entry with the commands in it, in their order.
pub fn pack(mut commands: Vec<Command>, bytes_max: usize) -> Vec<(Bytes, Vec<Command>)> {
    if commands.is_empty() {
        return Vec::new();
    }
    let mut entry = Vec::with_capacity(256 * commands.len());
    encode_into(&commands, &mut entry);
    if entry.len() <= bytes_max || commands.len() == 1 {
        return vec![(entry.into(), commands)];
    }
    drop(entry);
    let later = commands.split_off(commands.len() / 2);
    [commands, later].into_iter().flat_map(|half| pack(half, bytes_max)).collect()
}

pub fn unpack(entry: &[u8]) -> StoreResult<Vec<Command>> {
    decode_stored(entry, "an entry of the log")
}

/// The checkpoint that a log leads to, with no replica around it. This is for the fuzzer.
pub fn replay<'a>(
    log: impl IntoIterator<Item = &'a [u8]>,
    archive: &mut impl Archive,
) -> StoreResult<Bytes> {
    let (mut state, now) = (StateMachine::new(Some(KeyRange::ALL)), Moment::default());
    for entry in log {
        for command in unpack(entry)? {
            state.apply(&command, archive, now)?;
        }
    }
    let checkpoint = state.save();
    assert_eq!(StateMachine::restore(&checkpoint, now)?.save(), checkpoint);
    Ok(checkpoint)
}
