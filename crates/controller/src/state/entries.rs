//! Packs commands into entries of the log.
//!
//! An entry travels whole, and a peer takes no message above a limit. One that was too large would
//! stop its controller for as long as its leader led. Commands are independent of each other, so a
//! batch can be divided anywhere.

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_model::{HistoryStore, KeyRange, Moment, StoreResult};
use hopwire_protocol::Positions;

use super::compression::{Frame, compress_entry};
use super::effects::{take, undecodable};
use super::{Command, StateMachine, Vote};

/// How [`Command::Yes`] begins.
const YES: u8 = 0;
/// And [`Command::Witness`].
const WITNESS: u8 = 16;

/// Each entry with the commands in it, in their order. `bytes_max` applies before compression.
pub fn pack(
    mut commands: Vec<Command>,
    bytes_max: usize,
    may_compress: bool,
) -> Vec<(Bytes, Vec<Command>)> {
    if commands.is_empty() {
        return Vec::new();
    }
    match entry_of(&commands, bytes_max, may_compress) {
        Some(mut entry) => {
            // The log keeps it for seconds.
            entry.shrink_to_fit();
            vec![(entry.into(), commands)]
        }
        None => {
            let later = commands.split_off(commands.len() / 2);
            let halves = [commands, later].into_iter();
            halves.flat_map(|half| pack(half, bytes_max, may_compress)).collect()
        }
    }
}

/// `None` if they must be divided.
fn entry_of(commands: &[Command], bytes_max: usize, may_compress: bool) -> Option<Vec<u8>> {
    let encode = |part: &[Command]| {
        let mut entry = Vec::with_capacity(256 * part.len());
        encode_into(part, &mut entry);
        (entry.len() <= bytes_max || commands.len() == 1).then_some(entry)
    };
    match commands {
        _ if !may_compress => encode(commands),
        [Command::Witness(positions), rest @ ..] => {
            compress_entry(Some(positions), &encode(rest)?).or_else(|| encode(commands))
        }
        _ => encode(commands).map(|plain| compress_entry(None, &plain).unwrap_or(plain)),
    }
}

/// Votes share the memory of the entry's plain form.
pub fn unpack(entry: &Bytes) -> StoreResult<Vec<Command>> {
    let Some((positions, frame)) = Frame::of_entry(entry) else { return unpack_plain(None, entry) };
    let plain = frame.decompress().ok_or_else(undecodable)?;
    unpack_plain(positions.map(Command::Witness), &plain)
}

fn unpack_plain(first: Option<Command>, entry: &Bytes) -> StoreResult<Vec<Command>> {
    let mut rest = &entry[..];
    let count = take::<usize>(&mut rest).ok_or_else(undecodable)?;
    let mut commands = Vec::with_capacity(count.min(rest.len()) + 1);
    commands.extend(first);
    for _ in 0..count {
        let command = match rest {
            [YES, vote @ ..] => {
                rest = vote;
                Vote::take(&mut rest, entry).map(Command::Yes)
            }
            _ => take(&mut rest).filter(|it| !matches!(it, Command::Yes(_))),
        };
        commands.push(command.ok_or_else(undecodable)?);
    }
    if rest.is_empty() { Ok(commands) } else { Err(undecodable()) }
}

/// Those of an entry's [`Command::Witness`]. The other commands are not read.
pub fn positions_in(mut entry: &[u8]) -> Option<Positions> {
    if let Some((positions, _)) = Frame::of_entry(entry) {
        return positions;
    }
    take::<usize>(&mut entry)?;
    take(&mut entry.strip_prefix(&[WITNESS])?)
}

/// About how long an entry is before compression. The work of applying it follows this.
pub fn plain_bytes(entry: &[u8]) -> usize {
    Frame::of_entry(entry).map_or(entry.len(), |(_, frame)| frame.plain_bytes)
}

/// The checkpoint that a log leads to, with no replica around it. This is for the fuzzer.
pub fn replay<'a>(
    log: impl IntoIterator<Item = &'a [u8]>,
    archive: &mut impl HistoryStore,
) -> StoreResult<Bytes> {
    let (mut state, now) = (StateMachine::new(Some(KeyRange::ALL)), Moment::default());
    for entry in log {
        for command in unpack(&Bytes::copy_from_slice(entry))? {
            state.apply(&command, archive, now)?;
        }
    }
    let checkpoint = state.save();
    assert_eq!(StateMachine::restore(&checkpoint, now)?.save(), checkpoint);
    Ok(checkpoint)
}
