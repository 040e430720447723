//! One instance of a program: running it, freezing it in the middle of a call, and thawing it.
//!
//! The module has been through Binaryen's asyncify, so it can write its own call stack into
//! memory (unwind) and build it again from there (rewind). Neither may leave a trace, or a run
//! with hops could differ from one without. So memory, globals and fuel are recorded at the call
//! to `open`, *before* unwinding, and are put back at that same call, *after* rewinding. In
//! between, the start of memory is borrowed to hold the stack.

use bytes::Bytes;
use hopwire_model::schema::{Kind, Message};
use wasmi::{
    F32, F64, Global, Instance, Memory, Store, StoreLimitsBuilder, TypedFunc, TypedResumableCall,
    TypedResumableCallHostTrap, Val,
};

use crate::Need;
use crate::continuation::Frozen;
use crate::footprint::Handle;
use crate::host::{Host, Pause, Transaction};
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
/// Memory is cleared before a run and compared after it, which takes none of the program's fuel.
const MEMORY_BYTES_PER_FUEL: usize = 8;

/// Which message to run: the place of its kind in the schema, and its own place in that kind.
pub(crate) type Entry = (usize, usize);

pub(crate) struct Guest {
    store: Store<Host>,
    memory: Memory,
    state: Global,
    /// Each mutable global, and its initial bits.
    globals: Vec<(Global, u64)>,
    image: Image,
    place: Option<Global>,
    files: Files,
    entries: Vec<Vec<TypedFunc<(), ()>>>,
    /// Since it was last taken, unwinding and rewinding included.
    fuel_burnt: u64,
}

/// A program that has called `open`, and is waiting for the answer.
pub(crate) struct Paused(TypedResumableCallHostTrap<()>);

/// Where a stretch of running ended.
pub(crate) enum Stop {
    Returned,
    Refused(Refusal),
    Wants(Need, Paused),
    Rewound(Paused),
}

impl Guest {
    pub fn instantiate(program: &Program) -> Result<Self, InvalidModule> {
        let mut store = new_store(program);
        let instance = (program.linker.instantiate_and_start(&mut store, &program.module))
            .map_err(|error| InvalidModule::Unlinkable(error.to_string()))?;
        let missing = |name: &str| InvalidModule::MissingExport(name.into());
        let memory = instance.get_memory(&store, "memory").filter(|m| m.size(&store) > 0);
        let memory = memory.ok_or_else(|| missing("memory"))?;
        store.data_mut().memory = Some(memory);
        let state = instance.get_global(&store, STATE_GLOBAL);
        let state = state.filter(|state| {
            state.ty(&store).mutability().is_mut() && state.get(&store).i32() == Some(0)
        });
        let global = |name: &String| {
            let global = instance.get_global(&store, name).ok_or_else(|| missing(name))?;
            Ok((global, to_bits(&global.get(&store))))
        };
        let entries = program.schema.kinds.iter().map(|kind| entries(instance, &store, kind));
        Ok(Self {
            memory,
            state: state.ok_or_else(|| missing(STATE_GLOBAL))?,
            globals: program.globals.iter().map(global).collect::<Result<_, InvalidModule>>()?,
            image: Image::of(memory.data(&store)),
            place: instance.get_global(&store, place::GLOBAL),
            files: program.files.clone(),
            entries: entries.collect::<Result<_, _>>()?,
            store,
            fuel_burnt: 0,
        })
    }

    /// Memory cannot shrink, so an instance that has grown cannot be made as new.
    pub fn is_reusable(&self) -> bool {
        self.memory.data_size(&self.store) == self.image.bytes()
    }

    /// The work done since the last call.
    pub fn take_fuel_burnt(&mut self) -> u64 {
        let upkeep = self.memory.data_size(&self.store) / MEMORY_BYTES_PER_FUEL;
        std::mem::take(&mut self.fuel_burnt) + upkeep as u64
    }

    /// The transaction that the program's calls to the host act on.
    pub fn transaction(&mut self) -> &mut Option<Transaction> {
        &mut self.store.data_mut().transaction
    }

    /// Runs a message from its beginning, on an instance as good as new.
    pub fn begin(&mut self, entry: Entry) -> Stop {
        self.image.restore(self.memory.data_mut(&mut self.store));
        for (global, bits) in &self.globals {
            set_bits(&mut self.store, *global, *bits);
        }
        self.set_fuel(FUEL_MAX);
        self.call(entry)
    }

    /// Lets `open` return `handle`, and runs on.
    pub fn answer(&mut self, paused: Paused, handle: Handle) -> Stop {
        self.run(|store| paused.0.resume(store, &[Val::I32(handle as i32)]))
    }

    /// `None` if the module does not unwind as asyncify's modules do.
    pub fn freeze(&mut self, paused: Paused) -> Option<Frozen> {
        let memory = self.memory.data(&self.store);
        let mut frozen = Frozen {
            fuel: self.fuel(),
            pages: (memory.len() / PAGE_BYTES) as u32,
            memory: patch::between(&self.image, memory).into(),
            globals: self.globals.iter().map(|(g, _)| to_bits(&g.get(&self.store))).collect(),
            stack: Bytes::new(),
        };
        self.prepare_move(UNWINDING, &[]);
        let Stop::Returned = self.answer(paused, 0) else { return None };
        let page = &self.memory.data(&self.store)[..PAGE_BYTES];
        let top = u32::from_le_bytes(*page.first_chunk()?) as usize;
        frozen.stack = Bytes::copy_from_slice(page.get(HEADER_BYTES..top)?);
        Some(frozen)
    }

    /// Brings the program back to its call to `open`. `None` if `frozen` is not its own.
    pub fn thaw(&mut self, entry: Entry, frozen: &Frozen) -> Option<Result<Paused, Refusal>> {
        let is_plausible = frozen.globals.len() == self.globals.len()
            && frozen.fuel <= FUEL_MAX
            && frozen.pages as usize <= MEMORY_BYTES_MAX / PAGE_BYTES
            && frozen.stack.len() <= PAGE_BYTES - HEADER_BYTES;
        if !is_plausible {
            return None;
        }
        let growth = u64::from(frozen.pages).checked_sub(self.memory.size(&self.store))?;
        self.memory.grow(&mut self.store, growth).ok()?;
        self.set_globals(&frozen.globals);
        self.image.restore(self.memory.data_mut(&mut self.store));
        patch::apply(&frozen.memory, self.memory.data_mut(&mut self.store))?;

        let borrowed = self.memory.data(&self.store)[..HEADER_BYTES + frozen.stack.len()].to_vec();
        self.prepare_move(REWINDING, &frozen.stack);
        let Stop::Rewound(paused) = self.call(entry) else {
            return Some(Err(Refusal::misuse("it did not rewind when asked")));
        };
        self.memory.data_mut(&mut self.store)[..borrowed.len()].copy_from_slice(&borrowed);
        self.set_globals(&frozen.globals);
        self.set_fuel(frozen.fuel);
        Some(Ok(paused))
    }

    /// Sets asyncify going, with fuel that is not the program's own.
    fn prepare_move(&mut self, state: i32, stack: &[u8]) {
        let top = HEADER_BYTES + stack.len();
        let memory = self.memory.data_mut(&mut self.store);
        memory[..4].copy_from_slice(&(top as u32).to_le_bytes());
        memory[4..HEADER_BYTES].copy_from_slice(&(PAGE_BYTES as u32).to_le_bytes());
        memory[HEADER_BYTES..top].copy_from_slice(stack);
        set_bits(&mut self.store, self.state, state as u64);
        self.set_fuel(MOVE_FUEL);
    }

    fn call(&mut self, (kind, message): Entry) -> Stop {
        let entry = self.entries[kind][message];
        self.run(|store| entry.call_resumable(store, ()))
    }

    fn run(
        &mut self,
        run: impl FnOnce(&mut Store<Host>) -> Result<TypedResumableCall<()>, wasmi::Error>,
    ) -> Stop {
        let before = self.fuel();
        let ended = run(&mut self.store);
        self.fuel_burnt += before - self.fuel();
        self.located(stop(ended))
    }

    fn located(&self, stop: Stop) -> Stop {
        let place = || self.files.spell(self.place?.get(&self.store).i32()?.cast_unsigned());
        match stop {
            Stop::Refused(refusal) if refusal.is_crash() => Stop::Refused(refusal.at(place())),
            stop => stop,
        }
    }

    fn set_globals(&mut self, bits: &[u64]) {
        for ((global, _), bits) in self.globals.iter().zip(bits) {
            set_bits(&mut self.store, *global, *bits);
        }
    }

    fn fuel(&self) -> u64 {
        self.store.get_fuel().expect("the engine meters fuel")
    }

    fn set_fuel(&mut self, fuel: u64) {
        self.store.set_fuel(fuel).expect("the engine meters fuel");
    }
}

fn new_store(program: &Program) -> Store<Host> {
    let limits = StoreLimitsBuilder::new()
        .memory_size(MEMORY_BYTES_MAX)
        .table_elements(TABLE_ELEMENTS_MAX)
        .tables(1)
        .trap_on_grow_failure(true)
        .build();
    let host = Host { schema: program.schema.clone(), limits, memory: None, transaction: None };
    let mut store = Store::new(program.module.engine(), host);
    store.limiter(|host| &mut host.limits);
    store
}

fn entries(
    instance: Instance,
    store: &Store<Host>,
    kind: &Kind,
) -> Result<Vec<TypedFunc<(), ()>>, InvalidModule> {
    let entry = |message: &Message| {
        let name = format!("{}.{}", kind.name, message.name);
        instance.get_typed_func(store, &name).map_err(|_| InvalidModule::MissingExport(name))
    };
    kind.messages.iter().map(entry).collect()
}

fn stop(ended: Result<TypedResumableCall<()>, wasmi::Error>) -> Stop {
    match ended {
        Ok(TypedResumableCall::Finished(())) => Stop::Returned,
        Ok(TypedResumableCall::OutOfFuel(_)) => Stop::Refused(Refusal::OutOfFuel),
        Ok(TypedResumableCall::HostTrap(call)) => match call.host_error().downcast_ref() {
            Some(Pause::Wants(need)) => Stop::Wants(need.clone(), Paused(call)),
            Some(Pause::Rewound) => Stop::Rewound(Paused(call)),
            None => Stop::Refused(call.host_error().into()),
        },
        Err(error) => Stop::Refused((&error).into()),
    }
}

fn to_bits(value: &Val) -> u64 {
    match value {
        Val::I32(number) => u64::from(*number as u32),
        Val::I64(number) => *number as u64,
        Val::F32(number) => number.to_bits().into(),
        Val::F64(number) => number.to_bits(),
        _ => unreachable!("a program's globals are numbers"),
    }
}

fn set_bits(store: &mut Store<Host>, global: Global, bits: u64) {
    let value = match global.get(&*store) {
        Val::I32(_) => Val::I32(bits as i32),
        Val::I64(_) => Val::I64(bits as i64),
        Val::F32(_) => Val::F32(F32::from_bits(bits as u32)),
        Val::F64(_) => Val::F64(F64::from_bits(bits)),
        _ => unreachable!("a program's globals are numbers"),
    };
    global.set(store, value).expect("the global is mutable, and keeps its type");
}
