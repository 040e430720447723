//! Wasmi, which shares no code generation with Wasmtime. It runs what cannot run as native code.

use std::sync::Arc;

use wasmi::{Caller, CompilationMode, Config, Linker, Module, Store, TrapCode};

use super::lent::Lent;
use super::{Code, Engine, Exit, Instance, Trap};
use crate::EngineFailure;
use crate::host::{self, Stopped, for_each_import};
use crate::memory::Memory;
use crate::meter::MEMORY_EXPORT;
use crate::run::Run;

pub(crate) struct Interpreter;

impl wasmi::errors::HostError for Stopped {}

fn failure(error: impl ToString) -> EngineFailure {
    EngineFailure(error.to_string())
}

impl Engine for Interpreter {
    fn compile(&self, metered: &[u8]) -> Result<Arc<dyn Code>, EngineFailure> {
        let mut config = Config::default();
        config.set_max_recursion_depth(1 << 16).set_max_stack_height(1 << 24);
        // Otherwise a function that cannot be translated would fail only when it is first called.
        config.compilation_mode(CompilationMode::Eager);
        Ok(Arc::new(Module::new(&wasmi::Engine::new(&config), metered).map_err(failure)?))
    }
}

impl Code for Module {
    fn instantiate(&self) -> Result<Box<dyn Instance>, EngineFailure> {
        let mut linker = Linker::new(self.engine());
        macro_rules! link {
            ($name:ident($($parameter:ident: $type:ty),*) $($result:ty)?) => {
                let import = |mut caller: Caller<Lent>, $($parameter: $type),*| {
                    let memory = caller.get_export(MEMORY_EXPORT).unwrap().into_memory().unwrap();
                    let (bytes, lent) = memory.data_and_store_mut(&mut caller);
                    let memory = Memory(bytes);
                    lent.with(|run| host::$name(host::Caller { run, memory }, $($parameter),*))
                        .map_err(wasmi::Error::host)
                };
                linker.func_wrap(host::MODULE, stringify!($name), import).map_err(failure)?;
            };
        }
        for_each_import!(link);
        let mut store = Store::new(self.engine(), Lent::default());
        let instance = linker.instantiate_and_start(&mut store, self).map_err(failure)?;
        let memory = instance.get_memory(&store, MEMORY_EXPORT).unwrap();
        Ok(Box::new(Interpreted { store, instance, memory }))
    }
}

struct Interpreted {
    store: Store<Lent>,
    instance: wasmi::Instance,
    memory: wasmi::Memory,
}

impl Instance for Interpreted {
    fn memory(&mut self) -> Memory<'_> {
        Memory(self.memory.data_mut(&mut self.store))
    }

    fn grow(&mut self, pages: u32) -> Result<(), EngineFailure> {
        self.memory.grow(&mut self.store, pages.into()).map(drop).map_err(failure)
    }

    fn call(&mut self, number: usize, run: &mut Run) -> Result<Exit, EngineFailure> {
        let entry =
            self.instance.get_typed_func::<(), ()>(&self.store, &number.to_string()).unwrap();
        #[expect(unsafe_code, reason = "the world is borrowed")]
        // SAFETY: the slot stays in the store, and the program runs on this thread.
        let called = unsafe {
            Lent::lend(&mut self.store, Store::data_mut, run, |store| entry.call(store, ()))
        };
        called.map_or_else(|error| exit(&error), |()| Ok(Exit::Returned))
    }
}

pub(super) fn exit(error: &wasmi::Error) -> Result<Exit, EngineFailure> {
    use TrapCode::*;
    Ok(Exit::Trapped(match error.as_trap_code() {
        Some(UnreachableCodeReached) => Trap::Unreachable,
        Some(MemoryOutOfBounds) => Trap::OutOfBounds,
        Some(IntegerDivisionByZero) => Trap::DivisionByZero,
        Some(IntegerOverflow | BadConversionToInteger) => Trap::Overflow,
        Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => Trap::BadIndirectCall,
        None if error.downcast_ref::<Stopped>().is_some() => return Ok(Exit::Stopped),
        _ => return Err(failure(error)),
    }))
}
