//! One instance of a program: running it, freezing it in the middle of a call, and thawing it.
//!
//! The module has been through Binaryen's asyncify, so it can write its own call stack into
//! memory (unwind) and build it again from there (rewind). Neither may leave a trace, or a run
//! with hops could differ from one without. So memory, globals and fuel are recorded at the call
//! to `open`, *before* unwinding, and are put back at that same call, *after* rewinding. In
//! between, the start of memory is borrowed to hold the stack.

use bytes::Bytes;
use hopwire_model::schema::{Kind, Message};
use std::sync::Arc;
use hopwire_model::Version;
use wasmtime::{AsContextMut, Caller, Error, Global, Instance, Memory, Store, StoreLimitsBuilder, TypedFunc, Val};

use crate::Need;
use crate::continuation::Frozen;
use crate::footprint::Handle;
use crate::host::{Host, Transaction};
use crate::limits::{FUEL_MAX, MEMORY_BYTES_MAX, PAGE_BYTES, TABLE_ELEMENTS_MAX};
use crate::patch::{self, Image};
use crate::place::{self, Files};
use crate::program::{InvalidModule, Program};
use crate::refusal::Refusal;

/// Asyncify's own global, and two of its values. Its other global, the address of the header,
/// is left at zero.
const STATE_GLOBAL: &str = "__asyncify_state";
const UNWINDING: i32 = 1;
const REWINDING: i32 = 2;
/// The address of the top of the unwound stack, then the address of the end of its room.
const HEADER_BYTES: usize = 8;
/// Moving visits each frame once, so this stops only a module that does not really unwind.
const MOVE_FUEL: u64 = 2 * FUEL_MAX;

/// Which message to run: the place of its kind in the schema, and its own place in that kind.
pub(crate) type Entry = (usize, usize);

pub(crate) struct Guest {
    store: Store<Host>,
    mover: Arc<Mover>,
    entries: Vec<Vec<TypedFunc<(), ()>>>,
}

pub(crate) struct Mover {
    memory: Memory,
    state: Global,
    globals: Vec<(Global, Val)>,
    image: Image,
}

pub(crate) type Thawing = (Transaction, Need, Version, Box<Frozen>, Vec<u8>);

pub(crate) enum Stop {
    Ended(Transaction, Result<(), Refusal>),
    Frozen(Transaction, Need, Frozen),
}

impl Guest {
    pub fn instantiate(program: &Program) -> Result<Self, InvalidModule> {
        let mut store = new_store(program);
        let instance = program.linker.instantiate(&mut store, &program.module).unwrap();
        let memory = instance.get_memory(&mut store, "memory").unwrap();
        let state = instance.get_global(&mut store, STATE_GLOBAL).unwrap();
        let globals = (program.globals.iter())
            .map(|name| {
                let global = instance.get_global(&mut store, name).unwrap();
                (global, global.get(&mut store))
            })
            .collect();
        let entries = program.schema.kinds.iter().map(|kind| entries(instance, &mut store, kind));
        let entries = entries.collect::<Result<_, _>>()?;
        let mover = Arc::new(Mover { memory, state, globals, image: Image::of(memory.data(&store)) });
        store.data_mut().memory = Some(memory);
        store.data_mut().mover = Some(mover.clone());
        Ok(Self { store, mover, entries })
    }

    pub fn is_reusable(&self) -> bool {
        self.mover.memory.data_size(&self.store) == self.mover.image.bytes()
    }

    pub fn begin(&mut self, entry: Entry, transaction: Transaction, world: &mut dyn crate::World) -> Stop {
        self.mover.image.restore(self.mover.memory.data_mut(&mut self.store));
        for (global, value) in &self.mover.globals {
            global.set(&mut self.store, *value).unwrap();
        }
        self.store.set_fuel(FUEL_MAX).unwrap();
        self.store.data_mut().transaction = Some(transaction);
        self.call(entry, world)
    }

    pub fn thaw(&mut self, entry: Entry, mut thawing: Thawing, world: &mut dyn crate::World) -> Option<Stop> {
        let (Mover { memory, image, .. }, frozen) = (&*self.mover, &thawing.3);
        let growth = u64::from(frozen.pages).checked_sub(memory.size(&self.store))?;
        if growth > 0 {
            memory.grow(&mut self.store, growth).ok()?;
        }
        self.mover.set_globals(&mut self.store, &frozen.globals);
        image.restore(memory.data_mut(&mut self.store));
        patch::apply(&frozen.memory, memory.data_mut(&mut self.store))?;
        thawing.4 = memory.data(&self.store)[..HEADER_BYTES + frozen.stack.len()].to_vec();
        self.mover.prepare_move(&mut self.store, REWINDING, &frozen.stack);
        self.store.data_mut().thawing = Some(thawing);
        Some(self.call(entry, world))
    }

    fn call(&mut self, (kind, message): Entry, world: &mut dyn crate::World) -> Stop {
        self.store.data_mut().world = Some(unsafe { std::mem::transmute(world) });
        let ended = self.entries[kind][message].call(&mut self.store, ());
        let Some((transaction, need, mut frozen)) = self.store.data_mut().freezing.take() else {
            let transaction = self.store.data_mut().transaction.take().unwrap();
            return Stop::Ended(transaction, ended.map_err(|error| (&error).into()));
        };
        let page = &self.mover.memory.data(&self.store)[..PAGE_BYTES];
        let top = u32::from_le_bytes(*page.first_chunk().unwrap()) as usize;
        frozen.stack = Bytes::copy_from_slice(&page[HEADER_BYTES..top]);
        Stop::Frozen(transaction, need, frozen)
    }
}

impl Mover {
    fn prepare_move(&self, mut store: impl AsContextMut<Data = Host>, state: i32, stack: &[u8]) {
        let top = HEADER_BYTES + stack.len();
        let memory = self.memory.data_mut(store.as_context_mut());
        memory[..4].copy_from_slice(&(top as u32).to_le_bytes());
        memory[4..HEADER_BYTES].copy_from_slice(&(PAGE_BYTES as u32).to_le_bytes());
        memory[HEADER_BYTES..top].copy_from_slice(stack);
        self.state.set(&mut store, Val::I32(state)).unwrap();
        store.as_context_mut().set_fuel(MOVE_FUEL).unwrap();
    }

    fn set_globals(&self, mut store: impl AsContextMut, bits: &[u64]) {
        for ((global, initial), bits) in self.globals.iter().zip(bits) {
            let value = if initial.i32().is_some() { Val::I32(*bits as i32) } else { Val::I64(*bits as i64) };
            global.set(&mut store, value).unwrap();
        }
    }
}

pub(crate) fn unwind(caller: &mut Caller<Host>, need: Need) -> Result<Handle, Error> {
    let mover = caller.data().mover.clone().unwrap();
    let globals = mover.globals.iter().map(|(g, _)| to_bits(&g.get(&mut *caller))).collect();
    let memory = mover.memory.data(&*caller);
    let frozen = Frozen {
        fuel: caller.get_fuel()?,
        pages: (memory.len() / PAGE_BYTES) as u32,
        memory: patch::between(&mover.image, memory).into(),
        globals,
        stack: Bytes::new(),
    };
    mover.prepare_move(&mut *caller, UNWINDING, &[]);
    let host = caller.data_mut();
    host.freezing = Some((host.transaction.take().unwrap(), need, frozen));
    Ok(0)
}

pub(crate) fn rewound(caller: &mut Caller<Host>) -> Result<Handle, Error> {
    let mover = caller.data().mover.clone().unwrap();
    let (transaction, need, version, frozen, borrowed) = caller.data_mut().thawing.take().unwrap();
    mover.memory.data_mut(&mut *caller)[..borrowed.len()].copy_from_slice(&borrowed);
    mover.set_globals(&mut *caller, &frozen.globals);
    caller.set_fuel(frozen.fuel)?;
    Ok(caller.data_mut().transaction.insert(transaction).footprint.insert(need, version)?)
}

fn new_store(program: &Program) -> Store<Host> {
    let limits = StoreLimitsBuilder::new()
        .memory_size(MEMORY_BYTES_MAX)
        .table_elements(TABLE_ELEMENTS_MAX)
        .tables(1)
        .trap_on_grow_failure(true)
        .build();
    let host = Host { schema: program.schema.clone(), limits, memory: None, transaction: None, mover: None, world: None, thawing: None, freezing: None };
    let mut store = Store::new(program.module.engine(), host);
    store.limiter(|host| &mut host.limits);
    store
}

fn entries(
    instance: Instance,
    store: &mut Store<Host>,
    kind: &Kind,
) -> Result<Vec<TypedFunc<(), ()>>, InvalidModule> {
    let entry = |message: &Message| {
        let name = format!("{}.{}", kind.name, message.name);
        instance.get_typed_func(&mut *store, &name).map_err(|_| InvalidModule::MissingExport(name))
    };
    kind.messages.iter().map(entry).collect()
}

fn to_bits(value: &Val) -> u64 {
    value.i32().map_or_else(|| value.unwrap_i64() as u64, |number| u64::from(number as u32))
}
