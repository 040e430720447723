//! The functions that a program may import. They are its only window on the world.

use std::ops::Range;

use bytes::Bytes;
use hopwire_model::schema::parse_programs_cut;
use hopwire_model::{Digest, HistoryId, ObjectId, PublicId, Role, Schema, Time};
use wasmparser::{FuncType, ValType};

use crate::footprint::Handle;
use crate::limits::{OBJECTS_MAX, RESULT_BYTES_MAX};
use crate::memory::{Cell, Memory};
use crate::refusal::Refusal;
use crate::run::{Phase, Run};
use crate::tally::{Overflow, Tally};
use crate::transaction::Transaction;
use crate::{Invocation, Need, post};

pub(crate) const MODULE: &str = "hopwire";
/// Only a JavaScript engine may import these.
pub(crate) const FOR_QUICKJS: [&str; 4] = ["entry", "is_id", "seed", "log"];
/// What a call to the host costs, besides one for each byte that it moves.
const FUEL_PER_CALL: u64 = 50;
const FUEL_PER_LOOKUP: u64 = 50;
const FUEL_PER_LETTER: u64 = 5_000;
/// What `fields` answers for an object that does not exist.
const ABSENT: u32 = u32::MAX;

/// Calls the macro `$each` with the signature of each function, for an engine to link it.
macro_rules! for_each_import {
    ($each:ident) => {
        $each!(arguments(buffer: u32, room: u32) u32);
        $each!(caller_name(buffer: u32, room: u32) u32);
        $each!(caller_role() u32);
        $each!(now() u64);
        $each!(request_time() u64);
        $each!(open(id: u32, id_length: u32, at: u32, at_length: u32) u32);
        $each!(prefetch(id: u32, id_length: u32, at: u32, at_length: u32));
        $each!(id(handle: u32, buffer: u32, room: u32) u32);
        $each!(fields(handle: u32, buffer: u32, room: u32) u32);
        $each!(create(handle: u32));
        $each!(put(handle: u32, fields: u32, length: u32));
        $each!(destroy(handle: u32));
        $each!(tally_add(handle: u32, index: u32, delta: i64));
        $each!(tally_try_add(handle: u32, index: u32, delta: i64, min: i64, max: i64) u32);
        $each!(tally_value(handle: u32, index: u32) i64);
        $each!(send(id: u32, id_length: u32, message: u32, message_length: u32,
                    arguments: u32, arguments_length: u32, due_ms: i64) u32);
        $each!(cancel(handle: u32) u32);
        $each!(reply(value: u32, length: u32));
        $each!(refuse(code: u32, code_length: u32, message: u32, message_length: u32));
        $each!(entry() u32);
        $each!(is_id(id: u32, id_length: u32) u32);
        $each!(seed() u64);
        $each!(log(line: u32, length: u32));
    };
}
pub(crate) use for_each_import;

pub(crate) fn signature(name: &str) -> Option<FuncType> {
    fn of<T>() -> ValType {
        if size_of::<T>() == 8 { ValType::I64 } else { ValType::I32 }
    }
    macro_rules! compare {
        ($name:ident($($parameter:ident: $type:ty),*) $($result:ty)?) => {
            if name == stringify!($name) {
                return Some(FuncType::new([$(of::<$type>()),*], [$(of::<$result>())?]));
            }
        };
    }
    for_each_import!(compare);
    None
}

/// The program that is calling.
pub(crate) struct Caller<'a, 'run> {
    pub run: &'a mut Run<'run>,
    pub memory: Memory<'a>,
}

/// The program must not go on. The reason is in the run's phase.
#[derive(Debug, thiserror::Error)]
#[error("the host stopped the program")]
pub(crate) struct Stopped;

type Answer<T> = Result<T, Stopped>;

fn stop(run: &mut Run, refusal: Refusal) -> Stopped {
    run.phase = Phase::Refused(refusal);
    Stopped
}

/// The program's memory, and a count of the work that one call does with it.
struct Window<'a> {
    memory: Memory<'a>,
    fuel: u64,
}

impl Window<'_> {
    fn span(&mut self, address: u32, length: usize) -> Result<Range<usize>, Refusal> {
        self.fuel += length as u64;
        let span = address as usize..(address as usize).saturating_add(length);
        if span.end > self.memory.program().len() {
            return Err(Refusal::misuse("an address is out of bounds"));
        }
        Ok(span)
    }

    fn read(&mut self, address: u32, length: u32) -> Result<&[u8], Refusal> {
        self.span(address, length as usize).map(|span| &self.memory.program()[span])
    }

    fn parse<T: std::str::FromStr>(&mut self, address: u32, length: u32) -> Option<T> {
        str::from_utf8(self.read(address, length).ok()?).ok()?.parse().ok()
    }

    /// Writes `bytes` if there is room for them all, and answers their length either way.
    fn offer(&mut self, bytes: &[u8], address: u32, room: u32) -> Result<u32, Refusal> {
        if bytes.len() <= room as usize {
            let span = self.span(address, bytes.len())?;
            self.memory.write(span.start, bytes);
        }
        Ok(bytes.len() as u32)
    }
}

/// Does one call's work, and charges for it. A program that is being moved may make no call.
fn serve<T>(
    Caller { run, memory }: Caller,
    work: impl FnOnce(&mut Transaction, &mut Window, &Schema) -> Result<T, Refusal>,
) -> Answer<T> {
    let Phase::Running = run.phase else { return Err(Stopped) };
    let mut window = Window { memory, fuel: FUEL_PER_CALL };
    let answer = work(&mut run.transaction, &mut window, &run.program.schema);
    let left = i64::from(window.memory.get(Cell::FUEL)) - window.fuel as i64;
    let refusal = match answer {
        Ok(answer) if left >= 0 => {
            window.memory.set(Cell::FUEL, left as i32);
            return Ok(answer);
        }
        Ok(_) => Refusal::OutOfFuel,
        Err(refusal) => refusal,
    };
    Err(stop(run, refusal))
}

pub fn arguments(caller: Caller, address: u32, room: u32) -> Answer<u32> {
    serve(caller, |transaction, window, _| {
        window.offer(&transaction.call().arguments, address, room)
    })
}

pub fn caller_name(caller: Caller, address: u32, room: u32) -> Answer<u32> {
    serve(caller, |transaction, window, _| {
        window.offer(transaction.call().caller.name.as_bytes(), address, room)
    })
}

pub fn caller_role(caller: Caller) -> Answer<u32> {
    serve(caller, |transaction, _, _| {
        Ok(match transaction.call().caller.role {
            Role::Member => 0,
            Role::Operator => 1,
            Role::Auditor => 2,
            Role::Monitor => 3,
        })
    })
}

pub fn now(caller: Caller) -> Answer<u64> {
    serve(caller, |transaction, _, _| {
        transaction.footprint.called_now = true;
        Ok(transaction.invocation.now.millisecond())
    })
}

/// Unlike `now`, it is the same in every run of a request, and ties the commit to no time.
pub fn request_time(caller: Caller) -> Answer<u64> {
    serve(caller, |transaction, _, _| Ok(transaction.invocation.time.millisecond()))
}

/// The only call at which a program can be suspended.
pub fn open(caller: Caller, id: u32, id_length: u32, at: u32, at_length: u32) -> Answer<Handle> {
    let Caller { run, mut memory } = caller;
    if let Some(arrived) = run.arrive(&mut memory) {
        return arrived.map_err(|refusal| stop(run, refusal));
    }
    let cut = Cut::new(at, at_length, run);
    let caller = Caller { run, memory: Memory(memory.0) };
    let found = serve(caller, |transaction, window, schema| {
        let need = parse_need((id, id_length), cut, transaction, window, schema)?;
        let footprint = &mut transaction.footprint;
        match footprint.find(&need) {
            None if footprint.len() >= OBJECTS_MAX => Err(Refusal::TooManyObjects),
            handle => Ok(handle.ok_or(need)),
        }
    })?;
    found.or_else(|need| {
        let Some(version) = run.world.read(&need) else {
            run.depart(&mut memory, need);
            return Ok(0);
        };
        run.transaction.footprint.insert(need, version).map_err(|refusal| stop(run, refusal))
    })
}

/// Only a hint, so whatever `open` would refuse is left for it to refuse.
pub fn prefetch(caller: Caller, id: u32, id_length: u32, at: u32, at_length: u32) -> Answer<()> {
    let cut = Cut::new(at, at_length, caller.run);
    serve(caller, |transaction, window, schema| {
        if let Ok(need) = parse_need((id, id_length), cut, transaction, window, schema) {
            transaction.footprint.prefetch(need);
        }
        Ok(())
    })
}

/// The text that a read is pinned to. It is empty for the present.
struct Cut {
    address: u32,
    length: u32,
    /// Not under version 1 of the rules, whose records have `invalid_identifier` for a time.
    may_be_a_time: bool,
    /// Transactions can share a time, so for a query this is its whole identifier.
    latest: HistoryId,
}

impl Cut {
    fn new(address: u32, length: u32, run: &Run) -> Self {
        let requested = HistoryId::cut_at(run.transaction.invocation.time);
        let latest = run.world.cut().map_or(requested, |cut| cut.min(requested));
        Self { address, length, may_be_a_time: run.program.is_script, latest }
    }
}

fn parse_need(
    (id, id_length): (u32, u32),
    cut: Cut,
    transaction: &mut Transaction,
    window: &mut Window,
    schema: &Schema,
) -> Result<Need, Refusal> {
    window.fuel += FUEL_PER_LOOKUP;
    let object: ObjectId = window.parse(id, id_length).ok_or(Refusal::InvalidId)?;
    if schema.kind(object.program_kind()).is_none() {
        return Err(Refusal::ForeignKind(object));
    }
    if cut.length == 0 {
        return Ok(Need { object, at: None });
    }
    let eras = &transaction.invocation.eras;
    let text = window.read(cut.address, cut.length).ok().and_then(|it| str::from_utf8(it).ok());
    let text = text.unwrap_or_default();
    if let Some(millisecond) = parse_programs_cut(text).filter(|_| cut.may_be_a_time) {
        let instant = Time::from_millisecond(millisecond.try_into().unwrap_or(0));
        let at = HistoryId { time: instant, serial: 0 }.previous();
        if at > cut.latest {
            // Whether it has passed depends on when the transaction commits.
            transaction.footprint.called_now = true;
            if instant.millisecond() > transaction.invocation.now.millisecond() {
                return Err(Refusal::FutureTime(text.into()));
            }
        }
        return Ok(Need { object, at: Some(at) });
    }
    let at: Option<PublicId> = text.parse().ok();
    // Records from before there were eras must be replayed with the verdicts that they got.
    let at = at.filter(|at| !at.has_tag() || !eras.is_empty()).ok_or(Refusal::InvalidIdentifier)?;
    if at.unchecked() > cut.latest {
        return Err(Refusal::FutureIdentifier(at));
    }
    let at = eras.resolve(at).map_err(|why| Refusal::AbandonedHistory(Box::new(why)))?;
    Ok(Need { object, at: Some(at) })
}

pub fn id(caller: Caller, handle: Handle, address: u32, room: u32) -> Answer<u32> {
    serve(caller, |transaction, window, _| {
        window.offer(transaction.footprint.get(handle)?.id().as_str().as_bytes(), address, room)
    })
}

pub fn fields(caller: Caller, handle: Handle, address: u32, room: u32) -> Answer<u32> {
    serve(caller, |transaction, window, schema| {
        let touched = transaction.footprint.get(handle)?;
        touched.check_is_understood(schema)?;
        touched.plain().map_or(Ok(ABSENT), |plain| window.offer(plain, address, room))
    })
}

pub fn create(caller: Caller, handle: Handle) -> Answer<()> {
    serve(caller, |transaction, _, _| transaction.footprint.create(handle, transaction.invocation))
}

pub fn put(caller: Caller, handle: Handle, address: u32, length: u32) -> Answer<()> {
    serve(caller, |transaction, window, schema| {
        transaction.footprint.put(handle, window.read(address, length)?, schema)
    })
}

pub fn destroy(caller: Caller, handle: Handle) -> Answer<()> {
    serve(caller, |transaction, _, _| transaction.footprint.get(handle)?.destroy())
}

/// `change` is also told whether the tally is kept from the caller.
fn change_tally<T>(
    caller: Caller,
    handle: Handle,
    (index, is_bounded): (u32, bool),
    change: impl FnOnce(&mut Tally, bool) -> Result<T, Overflow>,
) -> Answer<T> {
    serve(caller, |transaction, _, schema| {
        let sender = &transaction.call().caller;
        let member = (sender.role == Role::Member).then(|| sender.name.clone());
        let touched = transaction.footprint.get(handle)?;
        touched.check_unpinned()?;
        let is_kept =
            member.map_or(Ok(false), |it| touched.keeps_tally_from(index, &it, schema))?;
        // Whether an amount fits is a free question about the tally's value.
        if is_kept && is_bounded {
            return Err(Refusal::PrivateTally(touched.id().clone()));
        }
        let answer = change(&mut touched.tally(index, schema)?, is_kept);
        answer.map_err(|Overflow| Refusal::Overflow(touched.id().clone()))
    })
}

pub fn tally_add(caller: Caller, handle: Handle, index: u32, delta: i64) -> Answer<()> {
    change_tally(caller, handle, (index, false), |tally, is_kept| match is_kept {
        true => tally.add_unseen(delta),
        false => tally.add(delta),
    })
}

pub fn tally_try_add(
    caller: Caller,
    handle: Handle,
    index: u32,
    delta: i64,
    min: i64,
    max: i64,
) -> Answer<u32> {
    change_tally(caller, handle, (index, true), |tally, _| tally.try_add(delta, min..=max))
        .map(u32::from)
}

pub fn tally_value(caller: Caller, handle: Handle, index: u32) -> Answer<i64> {
    serve(caller, |transaction, _, schema| {
        let touched = transaction.footprint.get(handle)?;
        let value = touched.tally(index, schema)?.value();
        value.map_err(|Overflow| Refusal::Overflow(touched.id().clone()))
    })
}

#[expect(clippy::too_many_arguments, reason = "the guest passes each text as two numbers")]
pub fn send(
    caller: Caller,
    target: u32,
    target_length: u32,
    message: u32,
    message_length: u32,
    arguments: u32,
    arguments_length: u32,
    due_ms: i64,
) -> Answer<Handle> {
    serve(caller, |transaction, window, schema| {
        let target = window.parse(target, target_length).ok_or(Refusal::InvalidId)?;
        let message: String = window.parse(message, message_length).unwrap_or_default();
        window.fuel += FUEL_PER_LETTER;
        let arguments = window.read(arguments, arguments_length)?;
        post::send(transaction, (target, &message, arguments), due_ms.try_into().ok(), schema)
    })
}

pub fn cancel(caller: Caller, handle: Handle) -> Answer<u32> {
    serve(caller, |transaction, window, _| {
        window.fuel += transaction.footprint.get(handle)?.plain().map_or(0, <[u8]>::len) as u64;
        post::cancel(&mut transaction.footprint, handle).map(u32::from)
    })
}

pub fn reply(caller: Caller, address: u32, length: u32) -> Answer<()> {
    serve(caller, |transaction, window, _| {
        if length as usize > RESULT_BYTES_MAX {
            return Err(Refusal::TooLarge { what: "the result".into(), limit: RESULT_BYTES_MAX });
        }
        transaction.result = Bytes::copy_from_slice(window.read(address, length)?);
        Ok(())
    })
}

pub fn refuse(
    caller: Caller,
    code: u32,
    code_length: u32,
    message: u32,
    message_length: u32,
) -> Answer<()> {
    serve(caller, |_, window, _| {
        let code = window.span(code, code_length as usize)?;
        let message = window.span(message, message_length as usize)?;
        let memory = window.memory.program();
        Err(Refusal::by_program(&memory[code], &memory[message]))
    })
}

/// The message's place among all those of the schema.
pub fn entry(caller: Caller) -> Answer<u32> {
    let number = caller.run.entry as u32;
    serve(caller, |_, _, _| Ok(number))
}

pub fn is_id(caller: Caller, id: u32, id_length: u32) -> Answer<u32> {
    serve(caller, |_, window, _| {
        let text = str::from_utf8(window.read(id, id_length)?).ok();
        Ok(text.and_then(ObjectId::kind_of).is_some().into())
    })
}

/// For `Math.random`. It is the same in every run of a request, and follows from its record.
pub fn seed(caller: Caller) -> Answer<u64> {
    serve(caller, |transaction, _, _| {
        let Invocation { call, time, .. } = transaction.invocation;
        let Digest(hash) = Digest::of(&[&call.receipt_key().0[..], &time.0.to_le_bytes()].concat());
        Ok(u64::from_le_bytes(*hash.first_chunk().expect("a digest is longer than a seed")))
    })
}

pub fn log(caller: Caller, address: u32, length: u32) -> Answer<()> {
    let Caller { run, memory } = caller;
    let caller = Caller { run, memory: Memory(memory.0) };
    let line = serve(caller, |_, window, _| window.span(address, length as usize))?;
    run.world.log(&memory.program()[line]);
    Ok(())
}
