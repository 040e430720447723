//! The functions that a program may import. They are its only window on the world.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Call, ObjectId, PublicId, Role, Schema};
use wasmi::errors::LinkerError;
use wasmi::{Engine, Error, Linker, Memory, StoreLimits};

use crate::footprint::{Footprint, Handle};
use crate::limits::{OBJECTS_MAX, RESULT_BYTES_MAX};
use crate::refusal::Refusal;
use crate::{Invocation, Need, ids, post};

const MODULE: &str = "hopwire";
/// What a call to the host costs, besides one for each byte that it moves.
const FUEL_PER_CALL: u64 = 50;
const FUEL_PER_LOOKUP: u64 = 50;
const FUEL_PER_LETTER: u64 = 5_000;
/// What `fields` answers for an object that does not exist.
const ABSENT: u32 = u32::MAX;

/// The host's side of one instance.
pub(crate) struct Host {
    pub schema: Arc<Schema>,
    pub limits: StoreLimits,
    pub memory: Option<Memory>,
    pub transaction: Option<Transaction>,
}

pub(crate) struct Transaction {
    pub invocation: Invocation,
    pub footprint: Footprint,
    pub result: Bytes,
    /// In a delivery, the call in the letter, which the program is given in place of the courier's.
    pub enclosed: Option<Call>,
}

impl Transaction {
    pub fn call(&self) -> &Call {
        self.enclosed.as_ref().unwrap_or(&self.invocation.call)
    }
}

/// Why `open` handed control back. It travels as an error, from which wasmi can resume.
#[derive(Debug, thiserror::Error)]
#[error("the program is waiting for an object")]
pub(crate) struct Wants(pub Need);

impl wasmi::errors::HostError for Wants {}

type Caller<'a> = wasmi::Caller<'a, Host>;

pub(crate) fn linker(engine: &Engine) -> Result<Linker<Host>, LinkerError> {
    let mut linker = Linker::new(engine);
    linker
        .func_wrap(MODULE, "arguments", arguments)?
        .func_wrap(MODULE, "caller_name", caller_name)?
        .func_wrap(MODULE, "caller_role", caller_role)?
        .func_wrap(MODULE, "now", now)?
        .func_wrap(MODULE, "open", open)?
        .func_wrap(MODULE, "prefetch", prefetch)?
        .func_wrap(MODULE, "id", id)?
        .func_wrap(MODULE, "fields", fields)?
        .func_wrap(MODULE, "create", create)?
        .func_wrap(MODULE, "put", put)?
        .func_wrap(MODULE, "destroy", destroy)?
        .func_wrap(MODULE, "tally_add", tally_add)?
        .func_wrap(MODULE, "tally_try_add", tally_try_add)?
        .func_wrap(MODULE, "tally_value", tally_value)?
        .func_wrap(MODULE, "send", send)?
        .func_wrap(MODULE, "cancel", cancel)?
        .func_wrap(MODULE, "reply", reply)?
        .func_wrap(MODULE, "refuse", refuse)?;
    Ok(linker)
}

/// The program's memory, and a count of the work that one call does with it.
struct Window<'a> {
    memory: &'a mut [u8],
    fuel: u64,
}

impl Window<'_> {
    fn span(&mut self, address: u32, length: usize) -> Result<Range<usize>, Refusal> {
        self.fuel += length as u64;
        let span = address as usize..(address as usize).saturating_add(length);
        if span.end > self.memory.len() {
            return Err(Refusal::misuse("an address is out of bounds"));
        }
        Ok(span)
    }

    fn read(&mut self, address: u32, length: u32) -> Result<&[u8], Refusal> {
        self.span(address, length as usize).map(|span| &self.memory[span])
    }

    fn parse<T: std::str::FromStr>(&mut self, address: u32, length: u32) -> Option<T> {
        str::from_utf8(self.read(address, length).ok()?).ok()?.parse().ok()
    }

    fn object(&mut self, address: u32, length: u32) -> Result<ObjectId, Refusal> {
        let text = self.read(address, length).ok().and_then(|bytes| str::from_utf8(bytes).ok());
        text.and_then(ids::parse).ok_or(Refusal::InvalidId)
    }

    /// Writes `bytes` if there is room for them all, and answers their length either way.
    fn offer(&mut self, bytes: &[u8], address: u32, room: u32) -> Result<u32, Refusal> {
        if bytes.len() <= room as usize {
            let span = self.span(address, bytes.len())?;
            self.memory[span].copy_from_slice(bytes);
        }
        Ok(bytes.len() as u32)
    }
}

/// Does one call's work, and charges for it.
fn serve<T>(
    mut caller: Caller,
    work: impl FnOnce(&mut Transaction, &mut Window, &Schema) -> Result<T, Refusal>,
) -> Result<T, Error> {
    let memory = caller.data().memory.expect("no code runs before the memory is found");
    let (memory, host) = memory.data_and_store_mut(&mut caller);
    let transaction = host.transaction.as_mut().expect("code runs only for a transaction");
    let mut window = Window { memory, fuel: FUEL_PER_CALL };
    let answer = work(transaction, &mut window, &host.schema)?;
    let cost = window.fuel;
    let left = caller.get_fuel()?.checked_sub(cost).ok_or(Refusal::OutOfFuel)?;
    caller.set_fuel(left)?;
    Ok(answer)
}

fn arguments(caller: Caller, address: u32, room: u32) -> Result<u32, Error> {
    serve(caller, |transaction, window, _| {
        window.offer(&transaction.call().arguments, address, room)
    })
}

fn caller_name(caller: Caller, address: u32, room: u32) -> Result<u32, Error> {
    serve(caller, |transaction, window, _| {
        window.offer(transaction.call().caller.name.as_bytes(), address, room)
    })
}

fn caller_role(caller: Caller) -> Result<u32, Error> {
    serve(caller, |transaction, _, _| {
        Ok(match transaction.call().caller.role {
            Role::Member => 0,
            Role::Operator => 1,
            Role::Auditor => 2,
            Role::Monitor => 3,
        })
    })
}

fn now(caller: Caller) -> Result<u64, Error> {
    serve(caller, |transaction, _, _| Ok(transaction.invocation.now.millisecond()))
}

fn open(caller: Caller, id: u32, id_length: u32, at: u32, at_length: u32) -> Result<Handle, Error> {
    let found = serve(caller, |transaction, window, schema| {
        let need = parse_need((id, id_length), (at, at_length), transaction, window, schema)?;
        let footprint = &mut transaction.footprint;
        match footprint.find(&need) {
            None if footprint.len() >= OBJECTS_MAX => Err(Refusal::TooManyObjects),
            handle => Ok(handle.ok_or(need)),
        }
    })?;
    found.map_err(|need| Error::host(Wants(need)))
}

/// Only a hint, but it burns fuel.
fn prefetch(caller: Caller, id: u32, id_length: u32, at: u32, at_length: u32) -> Result<(), Error> {
    serve(caller, |transaction, window, schema| {
        drop(parse_need((id, id_length), (at, at_length), transaction, window, schema));
        Ok(())
    })
}

fn parse_need(
    (id, id_length): (u32, u32),
    (at, at_length): (u32, u32),
    transaction: &Transaction,
    window: &mut Window,
    schema: &Schema,
) -> Result<Need, Refusal> {
    window.fuel += FUEL_PER_LOOKUP;
    let object = window.object(id, id_length)?;
    if schema.kind(ids::program_kind(&object)).is_none() {
        return Err(Refusal::ForeignKind(object));
    }
    if at_length == 0 {
        return Ok(Need { object, at: None });
    }
    let Invocation { time, eras, .. } = &transaction.invocation;
    let at: Option<PublicId> = window.parse(at, at_length);
    // Records from before there were eras must be replayed with the verdicts that they got.
    let at = at.filter(|at| !at.has_tag() || !eras.is_empty()).ok_or(Refusal::InvalidIdentifier)?;
    if at.unchecked().time > *time {
        return Err(Refusal::FutureIdentifier(at));
    }
    let at = eras.resolve(at).map_err(|why| Refusal::AbandonedHistory(Box::new(why)))?;
    Ok(Need { object, at: Some(at) })
}

fn id(caller: Caller, handle: Handle, address: u32, room: u32) -> Result<u32, Error> {
    serve(caller, |transaction, window, _| {
        window.offer(transaction.footprint.get(handle)?.id().as_str().as_bytes(), address, room)
    })
}

fn fields(caller: Caller, handle: Handle, address: u32, room: u32) -> Result<u32, Error> {
    serve(caller, |transaction, window, _| match transaction.footprint.get(handle)?.plain() {
        Some(plain) => window.offer(plain, address, room),
        None => Ok(ABSENT),
    })
}

fn create(caller: Caller, handle: Handle) -> Result<(), Error> {
    serve(caller, |transaction, _, _| transaction.footprint.get(handle)?.create())
}

fn put(caller: Caller, handle: Handle, address: u32, length: u32) -> Result<(), Error> {
    serve(caller, |transaction, window, schema| {
        transaction.footprint.put(handle, window.read(address, length)?, schema)
    })
}

fn destroy(caller: Caller, handle: Handle) -> Result<(), Error> {
    serve(caller, |transaction, _, _| transaction.footprint.get(handle)?.destroy())
}

fn tally_add(caller: Caller, handle: Handle, index: u32, delta: i64) -> Result<(), Error> {
    serve(caller, |transaction, _, schema| {
        let touched = transaction.footprint.get(handle)?;
        let fits = touched.try_add(index, delta, (i64::MIN, i64::MAX), schema)?;
        fits.then_some(()).ok_or_else(|| Refusal::Overflow(touched.id().clone()))
    })
}

fn tally_try_add(
    caller: Caller,
    handle: Handle,
    index: u32,
    delta: i64,
    min: i64,
    max: i64,
) -> Result<u32, Error> {
    serve(caller, |transaction, _, schema| {
        transaction.footprint.get(handle)?.try_add(index, delta, (min, max), schema).map(u32::from)
    })
}

fn tally_value(caller: Caller, handle: Handle, index: u32) -> Result<i64, Error> {
    serve(caller, |transaction, _, schema| {
        let (start, delta) = transaction.footprint.get(handle)?.tally(index, schema)?;
        Ok(start + *delta)
    })
}

#[expect(clippy::too_many_arguments, reason = "the guest passes each text as two numbers")]
fn send(
    caller: Caller,
    target: u32,
    target_length: u32,
    message: u32,
    message_length: u32,
    arguments: u32,
    arguments_length: u32,
    due_ms: i64,
) -> Result<Handle, Error> {
    serve(caller, |transaction, window, schema| {
        let target = window.object(target, target_length)?;
        let message: String = window.parse(message, message_length).unwrap_or_default();
        window.fuel += FUEL_PER_LETTER;
        let arguments = window.read(arguments, arguments_length)?;
        post::send(transaction, (target, &message, arguments), due_ms.try_into().ok(), schema)
    })
}

fn cancel(caller: Caller, handle: Handle) -> Result<u32, Error> {
    serve(caller, |transaction, window, _| {
        window.fuel += transaction.footprint.get(handle)?.plain().map_or(0, <[u8]>::len) as u64;
        post::cancel(&mut transaction.footprint, handle).map(u32::from)
    })
}

fn reply(caller: Caller, address: u32, length: u32) -> Result<(), Error> {
    serve(caller, |transaction, window, _| {
        if length as usize > RESULT_BYTES_MAX {
            return Err(Refusal::TooLarge { what: "the result".into(), limit: RESULT_BYTES_MAX });
        }
        transaction.result = Bytes::copy_from_slice(window.read(address, length)?);
        Ok(())
    })
}

fn refuse(
    caller: Caller,
    code: u32,
    code_length: u32,
    message: u32,
    message_length: u32,
) -> Result<(), Error> {
    serve(caller, |_, window, _| {
        let code = window.span(code, code_length as usize)?;
        let message = window.span(message, message_length as usize)?;
        Err(Refusal::by_program(&window.memory[code], &window.memory[message]))
    })
}
