//! One instance of a program, for one transaction.

use wasmi::{
    Global, Instance, Store, StoreLimitsBuilder, TypedResumableCall, TypedResumableCallHostTrap,
    Val,
};

use crate::Need;
use crate::footprint::Handle;
use crate::host::{Host, Transaction, Wants};
use crate::limits::{FUEL_MAX, MEMORY_BYTES_MAX, TABLE_ELEMENTS_MAX};
use crate::place;
use crate::program::{InvalidModule, Program};
use crate::refusal::Refusal;

pub(crate) struct Guest<'a> {
    program: &'a Program,
    store: Store<Host>,
    instance: Instance,
    place: Option<Global>,
}

/// A program that has called `open`, and is waiting for the answer.
pub(crate) struct Paused(TypedResumableCallHostTrap<()>);

pub(crate) enum Stop {
    Returned,
    Refused(Refusal),
    Wants(Need, Paused),
}

impl<'a> Guest<'a> {
    pub fn instantiate(program: &'a Program) -> Result<Self, InvalidModule> {
        let limits = StoreLimitsBuilder::new()
            .memory_size(MEMORY_BYTES_MAX)
            .table_elements(TABLE_ELEMENTS_MAX)
            .tables(1)
            .trap_on_grow_failure(true)
            .build();
        let host = Host { schema: program.schema.clone(), limits, memory: None, transaction: None };
        let mut store = Store::new(program.module.engine(), host);
        store.limiter(|host| &mut host.limits);
        let instance = program.linker.instantiate_and_start(&mut store, &program.module)?;
        let memory = instance.get_memory(&store, "memory");
        store.data_mut().memory = Some(memory.ok_or_else(|| InvalidModule::new("no memory"))?);
        let place = instance.get_global(&store, place::GLOBAL);
        Ok(Self { program, store, instance, place })
    }

    pub fn check_has(&self, kind: &str, message: &str) -> Result<(), InvalidModule> {
        Ok(self
            .instance
            .get_typed_func::<(), ()>(&self.store, &format!("{kind}.{message}"))
            .map(drop)?)
    }

    /// The transaction that the program's calls to the host act on.
    pub fn transaction(&mut self) -> &mut Option<Transaction> {
        &mut self.store.data_mut().transaction
    }

    pub fn begin(&mut self, kind: &str, message: &str) -> Stop {
        let entry =
            self.instance.get_typed_func::<(), ()>(&self.store, &format!("{kind}.{message}"));
        self.store.set_fuel(FUEL_MAX).expect("the engine meters fuel");
        let ended = entry.expect("it was checked").call_resumable(&mut self.store, ());
        self.stop(ended)
    }

    /// Lets `open` return `handle`, and runs on.
    pub fn answer(&mut self, paused: Paused, handle: Handle) -> Stop {
        let ended = paused.0.resume(&mut self.store, &[Val::I32(handle as i32)]);
        self.stop(ended)
    }

    fn stop(&self, ended: Result<TypedResumableCall<()>, wasmi::Error>) -> Stop {
        let refusal = match ended {
            Ok(TypedResumableCall::Finished(())) => return Stop::Returned,
            Ok(TypedResumableCall::OutOfFuel(_)) => Refusal::OutOfFuel,
            Ok(TypedResumableCall::HostTrap(call)) => match call.host_error().downcast_ref() {
                Some(Wants(need)) => return Stop::Wants(need.clone(), Paused(call)),
                None => call.host_error().into(),
            },
            Err(error) => (&error).into(),
        };
        let files = &self.program.files;
        let place = || files.spell(self.place?.get(&self.store).i32()?.cast_unsigned());
        Stop::Refused(if refusal.is_crash() { refusal.at(place()) } else { refusal })
    }
}
