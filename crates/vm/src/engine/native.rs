//! Wasmtime, which compiles with Cranelift.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use hopwire_model::Digest;
use wasmtime::{Caller, Config, InstancePre, Linker, Module, Store, TypedFunc};

use super::lent::Lent;
use super::{Code, Engine, Exit, Instance, Trap, cache};
use crate::EngineFailure;
use crate::host::{self, Stopped, for_each_import};
use crate::limits::{MEMORY_BYTES_MAX, PAGE_BYTES, SCRIPT_MEMORY_BYTES_MAX, STACK_BYTES_MAX};
use crate::memory::{BASE, Memory};
use crate::meter::MEMORY_EXPORT;
use crate::run::Run;

/// Counted frames do not bound Cranelift's, but only a contrived function's are over twice as large. This is half
/// of what Rust gives a thread.
const NATIVE_STACK_BYTES: usize = 4 * STACK_BYTES_MAX;

/// It never changes, and holds no code: that is freed with its program.
static LINKER: LazyLinker = LazyLock::new(|| Ok(linker(MEMORY_BYTES_MAX, false)?));
static QUICKJS_LINKER: LazyLinker = LazyLock::new(|| Ok(linker(SCRIPT_MEMORY_BYTES_MAX, true)?));

type LazyLinker = LazyLock<Result<Linker<Host>, EngineFailure>>;

pub(crate) const OUT_OF_STACK: &str = "the native stack ran out before the counted one";

pub(crate) struct Native;

/// Why this process cannot run native code, as when it may make no memory executable. It then interprets
/// every program, which gives the same verdicts more slowly.
pub fn obstacle_to_native_code() -> Option<&'static str> {
    /// A module that exports one empty function.
    const PROBE: &[u8] = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\
        \x07\x05\x01\x01f\0\0\x0a\x04\x01\x02\0\x0b";
    static FAILURE: LazyLock<Option<EngineFailure>> = LazyLock::new(|| Native.compile(PROBE).err());
    FAILURE.as_ref().map(|failure| failure.0.as_str())
}

#[derive(Default)]
struct Host {
    memory: Option<wasmtime::Memory>,
    run: Lent,
}

struct NativeInstance {
    store: Store<Host>,
    instance: wasmtime::Instance,
    memory: wasmtime::Memory,
    /// By number, each found when it is first called.
    entries: Vec<Option<TypedFunc<(), ()>>>,
}

fn linker(memory_bytes: usize, compiles_in_parallel: bool) -> wasmtime::Result<Linker<Host>> {
    let mut config = Config::new();
    config
        .cranelift_nan_canonicalization(true)
        .parallel_compilation(compiles_in_parallel)
        .max_wasm_stack(NATIVE_STACK_BYTES)
        // Leaving out the bounds checks would take 4 GiB of addresses an instance, and gains nothing.
        .memory_reservation((BASE + memory_bytes) as u64)
        .memory_guard_size(2 * PAGE_BYTES as u64)
        .memory_may_move(false)
        .memory_init_cow(false)
        .wasm_backtrace_max_frames(None)
        .generate_address_map(false);
    let mut linker = Linker::new(&wasmtime::Engine::new(&config)?);
    macro_rules! link {
        ($name:ident($($parameter:ident: $type:ty),*) $($result:ty)?) => {
            let import = |mut caller: Caller<Host>, $($parameter: $type),*| -> wasmtime::Result<_> {
                let memory = caller.data().memory.expect("no code runs before it is found");
                let (bytes, host) = memory.data_and_store_mut(&mut caller);
                Ok(host.run.with(|run| host::$name(host::Caller { run, memory: Memory(bytes) }, $($parameter),*))?)
            };
            linker.func_wrap(host::MODULE, stringify!($name), import)?;
        };
    }
    for_each_import!(link);
    Ok(linker)
}

impl Engine for Native {
    fn compile(&self, metered: &[u8]) -> Result<Arc<dyn Code>, EngineFailure> {
        let linker = LINKER.as_ref().map_err(Clone::clone)?;
        Ok(Arc::new(linker.instantiate_pre(&Module::new(linker.engine(), metered)?)?))
    }

    fn compile_once(&self, metered: &[u8]) -> Result<Arc<dyn Code>, EngineFailure> {
        static COMPILED: Mutex<BTreeMap<Digest, Arc<dyn Code>>> = Mutex::new(BTreeMap::new());
        let (linker, hash) = (QUICKJS_LINKER.as_ref().map_err(Clone::clone)?, Digest::of(metered));
        let mut compiled = COMPILED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(code) = compiled.get(&hash) {
            return Ok(code.clone());
        }
        let code = Arc::new(linker.instantiate_pre(&cache::compiled(linker.engine(), metered)?)?);
        compiled.insert(hash, code.clone());
        Ok(code)
    }
}

impl Code for InstancePre<Host> {
    fn instantiate(&self) -> Result<Box<dyn Instance>, EngineFailure> {
        let mut store = Store::new(self.module().engine(), Host::default());
        let instance = InstancePre::instantiate(self, &mut store)?;
        let memory = instance.get_memory(&mut store, MEMORY_EXPORT).expect("the meter exports it");
        store.data_mut().memory = Some(memory);
        Ok(Box::new(NativeInstance { store, instance, memory, entries: Vec::new() }))
    }
}

impl Instance for NativeInstance {
    fn memory(&mut self) -> Memory<'_> {
        Memory(self.memory.data_mut(&mut self.store))
    }

    fn grow(&mut self, pages: u32) -> Result<(), EngineFailure> {
        self.memory.grow(&mut self.store, pages.into())?;
        Ok(())
    }

    fn call(&mut self, number: usize, run: &mut Run) -> Result<Exit, EngineFailure> {
        let Self { store, instance, entries, .. } = self;
        if entries.len() <= number {
            entries.resize(number + 1, None);
        }
        let entry = match &mut entries[number] {
            Some(entry) => &*entry,
            empty => empty.insert(instance.get_typed_func(&mut *store, &number.to_string())?),
        };
        #[expect(unsafe_code, reason = "the world is borrowed")]
        // SAFETY: the slot stays in the store, and the program runs on this thread.
        let called = unsafe {
            Lent::lend(store, |store| &mut store.data_mut().run, run, |store| entry.call(store, ()))
        };
        called.map_or_else(exit, |()| Ok(Exit::Returned))
    }
}

fn exit(error: wasmtime::Error) -> Result<Exit, EngineFailure> {
    use wasmtime::Trap::*;
    Ok(Exit::Trapped(match error.downcast_ref() {
        Some(UnreachableCodeReached) => Trap::Unreachable,
        Some(MemoryOutOfBounds) => Trap::OutOfBounds,
        Some(IntegerDivisionByZero) => Trap::DivisionByZero,
        Some(IntegerOverflow | BadConversionToInteger) => Trap::Overflow,
        Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => Trap::BadIndirectCall,
        None if error.is::<Stopped>() => return Ok(Exit::Stopped),
        Some(StackOverflow) => return Err(EngineFailure(OUT_OF_STACK.into())),
        _ => return Err(error.into()),
    }))
}

impl From<wasmtime::Error> for EngineFailure {
    fn from(error: wasmtime::Error) -> Self {
        Self(format!("{error:#}"))
    }
}
